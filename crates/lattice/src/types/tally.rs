//! A sum that counts each event once.

use std::ops::Range;

use arrayvec::ArrayVec;
use latchdb_encoding::{Reader, put_varint};
use triomphe::Arc;
use xxhash_rust::xxh3::xxh3_128;

use super::counter::add_amount;
use super::event_list::{EventList, SHORT_EVENT_BYTES, read_event};
use crate::checksum::combine_words;
use crate::decode::{DecodeError, read_bounded, read_list};
use crate::lattice::{Stamp, get_address_range, get_arc_size};
use crate::pieces::{PieceWriter, Position, Split};
use crate::trie::{Descent, Entry, Trie};
use crate::{Lattice, MAX_TOTAL};

const UNIT_EVENTS_TAG: u8 = 0;
const WEIGHTED_EVENTS_TAG: u8 = 1;
const CAPPED_TAG: u8 = 2;
const FROZEN_TAG: u8 = 3;

/// A map from event hashes to amounts, in which the larger amount of an event wins.
///
/// The parameter is the cap, in `1..=MAX_TOTAL`. When the total reaches it, the tally drops its events and absorbs
/// all further ones. With the cap `MAX_TOTAL`, it keeps them, and only its total saturates. An event with amount 1 takes
/// about 8 bytes, and any other 16.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tally(State);

/// Each element has one representation, because the conditions for `Small` never become true again once false.
#[derive(Clone, Debug, PartialEq, Eq)]
enum State {
    /// Within `EventList::MAX_LENGTH` and `EventList::MAX_TOTAL`.
    Small(EventList),
    Large(Arc<Events>),
    /// Releases up to 0.4.0 also give a saturated tally this state.
    Capped(u64),
    /// The total of a final tally whose events storage version 1 dropped. Only decoding creates it.
    ///
    /// It is above every other state. With `Capped` above it instead, join would not be associative.
    Frozen(u64),
}

/// An event is in at most one of the two tries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Events {
    total: u64,
    unit: Trie<UnitEvent>,
    weighted: Trie<WeightedEvent>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct UnitEvent(u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct WeightedEvent {
    hash: u64,
    amount: u64,
}

impl Entry for UnitEvent {
    const LEAF_CAPACITY: usize = 256;

    fn get_hash(&self) -> u64 {
        self.0
    }

    fn get_checksum(&self) -> u64 {
        self.0
    }
}

impl Entry for WeightedEvent {
    const LEAF_CAPACITY: usize = 128;

    fn get_hash(&self) -> u64 {
        self.hash
    }

    fn get_checksum(&self) -> u64 {
        self.hash ^ self.amount
    }
}

/// The [`Descent`] of each trie of `Events` that has not reached its leaf.
pub(crate) struct EventDescent<'a>(Option<Descent<'a, UnitEvent>>, Option<Descent<'a, WeightedEvent>>);

impl EventDescent<'_> {
    /// See [`Descent::advance_level`].
    #[inline]
    pub fn advance_level(&mut self, mut visit_range: impl FnMut(Range<*const u8>)) -> bool {
        self.0.take_if(|descent| !descent.advance_level(&mut visit_range));
        self.1.take_if(|descent| !descent.advance_level(&mut visit_range));
        self.0.is_some() || self.1.is_some()
    }
}

impl Events {
    #[inline]
    pub(crate) fn begin_descent(&self, hash: u64) -> EventDescent<'_> {
        EventDescent(Some(self.unit.begin_descent(hash)), Some(self.weighted.begin_descent(hash)))
    }

    /// Adds an event with amount 1 after one search. Returns whether it was absent.
    #[inline]
    fn insert_unit_event(&mut self, hash: u64) -> bool {
        let is_new = self.weighted.get(hash, &[]).is_none() && self.unit.insert_with(hash, &[], || UnitEvent(hash));
        self.total = add_amount(self.total, is_new.into());
        is_new
    }

    fn get_amount(&self, hash: u64) -> u64 {
        match self.weighted.get(hash, &[]) {
            Some(event) => event.amount,
            None => self.unit.get(hash, &[]).is_some().into(),
        }
    }

    /// `amount` is greater than `old_amount`.
    fn raise_amount(&mut self, hash: u64, old_amount: u64, amount: u64) {
        self.total = add_amount(self.total, amount - old_amount);
        if amount == 1 {
            self.unit.insert_with(hash, &[], || UnitEvent(hash));
            return;
        }
        if old_amount == 1 {
            self.unit.remove(hash, &[]);
        }
        self.weighted.upsert(hash, &[], |event| match event {
            Some(event) => {
                event.amount = amount;
                None
            }
            None => Some(WeightedEvent { hash, amount }),
        });
    }

    /// Yields the events whose hash is `start` or greater, as `(hash, amount)` in hash order. Skips the leaves whose stamp
    /// is before `since`.
    fn iter_from_hash(&self, start: u64, since: Stamp) -> impl Iterator<Item = (u64, u64)> {
        merge_events(self.unit.iter_changes_from_hash(start, since), self.weighted.iter_changes_from_hash(start, since))
    }
}

fn merge_events<'a>(
    unit: impl Iterator<Item = &'a UnitEvent>,
    weighted: impl Iterator<Item = &'a WeightedEvent>,
) -> impl Iterator<Item = (u64, u64)> {
    let (mut unit, mut weighted) = (unit.peekable(), weighted.peekable());
    std::iter::from_fn(move || match unit.next_if(|event| weighted.peek().is_none_or(|other| event.0 < other.hash)) {
        Some(event) => Some((event.0, 1)),
        None => weighted.next().map(|event| (event.hash, event.amount)),
    })
}

impl Tally {
    /// Returns the tally without a cap that has `events`, each a hash and an amount. If the hashes ascend, a small one takes
    /// a single allocation.
    pub fn from_ascending_events(mut events: impl Iterator<Item = (u64, u64)>) -> Tally {
        let (mut list, mut total) = (ArrayVec::<(u64, u64), { EventList::MAX_LENGTH }>::new(), 0);
        let first_other = events.find(|&(hash, amount)| {
            let is_listed = (1..=EventList::MAX_TOTAL - total).contains(&amount)
                && list.last().is_none_or(|last| last.0 < hash)
                && list.try_push((hash, amount)).is_ok();
            total += if is_listed { amount } else { 0 };
            !is_listed
        });
        let mut tally = Tally(State::Small(EventList::from_events(&list, total)));
        if let Some(first_other) = first_other {
            [first_other].into_iter().chain(events).for_each(|(hash, amount)| _ = tally.add(hash, amount, MAX_TOTAL));
        }
        tally
    }

    /// Returns the sum of the amounts, which is at most the cap.
    #[inline]
    pub fn get_total(&self) -> u64 {
        match &self.0 {
            State::Small(list) => list.get_total(),
            State::Large(events) => events.total,
            State::Capped(total) | State::Frozen(total) => *total,
        }
    }

    /// Counts the event with `amount`, unless it already has that much. Returns whether `self` changed.
    #[inline]
    pub fn add(&mut self, event_hash: u64, amount: u64, cap: u64) -> bool {
        let cap = cap.min(MAX_TOTAL);
        if let State::Small(list) = &mut self.0 {
            let position = list.get_hashes().binary_search(&event_hash);
            let old_amount = position.map_or(0, |index| list.get_amount(index));
            if old_amount >= amount {
                return false;
            }
            let total = add_amount(list.get_total(), amount - old_amount);
            let length = list.get_length() + usize::from(position.is_err());
            if total < cap && total <= EventList::MAX_TOTAL && length <= EventList::MAX_LENGTH {
                match position {
                    Ok(index) => list.raise_amount(index, amount),
                    Err(index) => list.insert_event(index, event_hash, amount),
                }
                return true;
            }
        }
        if let State::Large(events) = &mut self.0
            && amount == 1
            && events.total + 1 < cap
        {
            return Arc::make_mut(events).insert_unit_event(event_hash);
        }
        self.add_beyond_list(event_hash, amount, cap)
    }

    /// Does what `add` does, if the tally is not small or the event makes it large or capped.
    fn add_beyond_list(&mut self, event_hash: u64, amount: u64, cap: u64) -> bool {
        let Some(old_amount) = self.get_amount(event_hash).filter(|&old_amount| old_amount < amount) else {
            return false;
        };
        if cap < MAX_TOTAL && add_amount(self.get_total(), amount - old_amount) >= cap {
            self.0 = State::Capped(cap);
            return true;
        }
        match &mut self.0 {
            State::Small(list) => {
                let mut events = Events::default();
                list.iter_events_from(0).for_each(|(hash, amount)| events.raise_amount(hash, 0, amount));
                events.raise_amount(event_hash, old_amount, amount);
                self.0 = State::Large(Arc::new(events));
            }
            State::Large(events) => Arc::make_mut(events).raise_amount(event_hash, old_amount, amount),
            State::Capped(_) | State::Frozen(_) => unreachable!("get_amount returned an amount"),
        }
        true
    }

    /// Returns the event's amount, 0 if it is absent, or `None` if the events have been dropped.
    #[inline]
    pub fn get_amount(&self, event_hash: u64) -> Option<u64> {
        match &self.0 {
            State::Small(list) => {
                Some(list.get_hashes().binary_search(&event_hash).map_or(0, |index| list.get_amount(index)))
            }
            State::Large(events) => Some(events.get_amount(event_hash)),
            State::Capped(_) | State::Frozen(_) => None,
        }
    }

    /// Returns whether the total is known to account for the event. A tally at its cap accounts for every event. A
    /// frozen tally ignores events, but cannot tell which ones it counted, so it returns `false`.
    #[inline]
    pub fn contains(&self, event_hash: u64, amount: u64) -> bool {
        matches!(self.0, State::Capped(_)) || self.get_amount(event_hash).unwrap_or(0) >= amount
    }

    /// Yields `(hash, amount)` in the order of the hashes. Returns `None` if the events have been dropped.
    pub fn iter_events(&self) -> Option<impl Iterator<Item = (u64, u64)>> {
        let (list, events) = match &self.0 {
            State::Small(list) => (Some(list), None),
            State::Large(events) => (None, Some(events)),
            State::Capped(_) | State::Frozen(_) => return None,
        };
        let mut small = list.map(|list| list.iter_events_from(0));
        let mut large = events.map(|events| events.iter_from_hash(0, 0));
        Some(std::iter::from_fn(move || small.as_mut().map_or_else(|| large.as_mut()?.next(), Iterator::next)))
    }

    /// Returns whether the tally has lost its events without reaching its cap.
    pub fn is_frozen(&self) -> bool {
        matches!(self.0, State::Frozen(_))
    }

    /// Returns a hash of the events of a small tally that has any.
    #[inline]
    pub(crate) fn hash_small_events(&self) -> Option<u128> {
        let State::Small(list) = &self.0 else { return None };
        let hash_event = |(hash, amount)| xxh3_128(&(u128::from(hash) << 64 | u128::from(amount)).to_le_bytes());
        list.iter_events_from(0).map(hash_event).reduce(u128::wrapping_add)
    }

    /// Returns the memory that `compute_checksum` reads: the events of a small tally, or the header of a large one.
    #[inline]
    pub(crate) fn get_search_range(&self) -> Range<*const u8> {
        match &self.0 {
            State::Small(list) => get_address_range(list.get_heap_words()),
            State::Large(events) => get_address_range(std::slice::from_ref::<Events>(events)),
            State::Capped(_) | State::Frozen(_) => get_address_range::<u64>(&[]),
        }
    }

    #[inline]
    pub(crate) fn get_large_events(&self) -> Option<&Events> {
        if let State::Large(events) = &self.0 { Some(events) } else { None }
    }

    /// Calls [`Trie::release_leaf`], and returns whether there was a leaf.
    pub(crate) fn release_leaf(&mut self) -> bool {
        let State::Large(events) = &mut self.0 else { return false };
        Arc::get_mut(events)
            .is_some_and(|events| events.unit.release_leaf().is_some() || events.weighted.release_leaf().is_some())
    }

    /// Whether the events are in tries, whose leaves have stamps.
    pub(crate) fn is_large(&self) -> bool {
        matches!(self.0, State::Large(_))
    }

    fn has_events(&self) -> bool {
        matches!(self.0, State::Small(_) | State::Large(_)) && !self.is_bottom()
    }

    /// Joins the encoded tally at the start of `input`, and advances `input` past it. Returns whether `self` changed.
    #[inline]
    pub(crate) fn join_encoded(&mut self, input: &mut Reader<'_>, cap: u64) -> Result<bool, DecodeError> {
        let has_amounts = match read_bounded(input, "tally tag", u64::from(FROZEN_TAG) + 1)? as u8 {
            UNIT_EVENTS_TAG => false,
            WEIGHTED_EVENTS_TAG => true,
            CAPPED_TAG => return Ok(self.join_with(&Tally(State::Capped(cap)), &cap)),
            _ => return Ok(self.join_with(&Tally(State::Frozen(read_bounded(input, "frozen total", cap)?)), &cap)),
        };
        if let State::Small(list) = &mut self.0
            && let Some(is_changed) = list.join_encoded(input, has_amounts, cap)
        {
            return Ok(is_changed);
        }
        let mut is_changed = false;
        read_list(input, |input| {
            let (hash, amount) = read_event(input, has_amounts).ok_or(DecodeError::Malformed)?;
            is_changed |= self.add(hash, amount, cap);
            Ok(())
        })?;
        Ok(is_changed)
    }
}

fn get_events_tag(has_amounts: bool) -> u8 {
    if has_amounts { WEIGHTED_EVENTS_TAG } else { UNIT_EVENTS_TAG }
}

/// Writes the events that `iter_from` yields from a hash on.
#[inline(always)]
fn write_events<I: Iterator<Item = (u64, u64)>>(
    writer: &mut PieceWriter<'_>,
    has_amounts: bool,
    iter_from: impl FnOnce(u64) -> I,
) -> bool {
    writer.output.push(get_events_tag(has_amounts));
    writer.write_list(
        |start| iter_from(start.hash).map(|event| (Position { hash: event.0, index: 0 }, event)),
        |writer, (hash, amount)| {
            writer.output.extend_from_slice(&hash.to_le_bytes());
            if has_amounts {
                put_varint(writer.output, amount);
            }
            true
        },
    )
}

impl Split for Tally {
    #[inline]
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        let is_written_frozen = writer.omissions.event_hashes && self.has_events();
        match &self.0 {
            State::Large(events) if writer.omissions.saturated_events && events.total == MAX_TOTAL => {
                writer.output.push(CAPPED_TAG);
                true
            }
            State::Small(list) if !is_written_frozen => {
                let has_amounts = list.get_total() > list.get_length() as u64;
                if list.has_short_amounts() && writer.can_write_whole(list.get_length() * SHORT_EVENT_BYTES) {
                    writer.output.push(get_events_tag(has_amounts));
                    list.write_short_events(writer.output, has_amounts);
                    return true;
                }
                write_events(writer, has_amounts, |start| {
                    list.iter_events_from(if start == 0 {
                        0
                    } else {
                        list.get_hashes().partition_point(|&hash| hash < start)
                    })
                })
            }
            State::Large(events) if !is_written_frozen => {
                let (since, has_amounts) = (writer.omissions.changed_before, !events.weighted.is_empty());
                let Some(filter) = writer.leaf_filter.take() else {
                    return write_events(writer, has_amounts, |start| events.iter_from_hash(start, since));
                };
                // If one of the two tries ended early, the cursor could pass its remaining events.
                write_events(writer, has_amounts, |start| {
                    merge_events(
                        filter.iter_entries(&events.unit, start, false),
                        filter.iter_entries(&events.weighted, start, false),
                    )
                })
            }
            State::Capped(_) => {
                writer.output.push(CAPPED_TAG);
                true
            }
            _ => {
                writer.output.push(FROZEN_TAG);
                put_varint(writer.output, self.get_total());
                true
            }
        }
    }
}

impl Default for Tally {
    #[inline]
    fn default() -> Tally {
        Tally(State::Small(EventList::default()))
    }
}

impl Lattice for Tally {
    type Parameters = u64;

    fn join_with(&mut self, other: &Tally, &cap: &u64) -> bool {
        match (&self.0, &other.0) {
            (State::Frozen(total), State::Frozen(other_total)) if total >= other_total => false,
            (State::Frozen(_) | State::Capped(_), State::Small(_) | State::Large(_) | State::Capped(_)) => false,
            (State::Small(list), State::Small(other_list)) if list == other_list => false,
            (_, State::Small(list)) if !self.is_bottom() => list
                .iter_events_from(0)
                .fold(false, |is_changed, (hash, amount)| self.add(hash, amount, cap) | is_changed),
            (_, State::Large(events)) if !self.is_bottom() => events
                .iter_from_hash(0, 0)
                .fold(false, |is_changed, (hash, amount)| self.add(hash, amount, cap) | is_changed),
            _ => {
                self.clone_from(other);
                !other.is_bottom()
            }
        }
    }

    #[inline]
    fn is_bottom(&self) -> bool {
        matches!(&self.0, State::Small(list) if list.get_length() == 0)
    }

    #[inline]
    fn set_stamp(&mut self, stamp: Stamp) {
        if let State::Large(events) = &mut self.0
            && events.unit.get_stamp() != stamp
        {
            let events = Arc::make_mut(events);
            events.unit.set_stamp(stamp);
            events.weighted.set_stamp(stamp);
        }
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        match &self.0 {
            State::Small(list) => list.compute_checksum(),
            State::Large(events) => {
                combine_words([events.total, events.unit.compute_checksum(), events.weighted.compute_checksum()])
            }
            State::Capped(total) => *total,
            State::Frozen(total) => !total,
        }
    }

    #[inline]
    fn get_heap_size(&self) -> usize {
        match &self.0 {
            State::Small(list) => size_of_val(list.get_heap_words()),
            State::Large(events) => {
                get_arc_size::<Events>() + events.unit.get_heap_size() + events.weighted.get_heap_size()
            }
            State::Capped(_) | State::Frozen(_) => 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn tally_from_events_equals_the_one_that_adds_them() {
        let ascending =
            [0, 1, 2, 3, 128, 129, 300].map(|count| Vec::from_iter((0..count).map(|hash| (hash, 1 + hash % 3))));
        let others =
            [vec![(2, 1), (1, 1), (2, 5)], vec![(1, 0), (2, 1)], vec![(1, EventList::MAX_TOTAL), (2, 1), (3, 1)]];
        for events in ascending.into_iter().chain(others) {
            let mut expected = Tally::default();
            events.iter().for_each(|&(hash, amount)| _ = expected.add(hash, amount, MAX_TOTAL));
            assert_eq!(Tally::from_ascending_events(events.iter().copied()), expected, "{events:?}");
        }
    }

    #[test]
    fn repeated_event_of_a_large_tally_stamps_no_leaf() {
        let mut tally = Tally::default();
        for (numbers, stamp) in [(0..1000, 1), (1000..2000, 2), (0..2000, 3)] {
            for number in numbers {
                tally.set_stamp(stamp);
                assert_eq!(tally.add(combine_words([number]), 1, MAX_TOTAL), stamp < 3);
            }
        }
        assert_eq!(tally.get_large_events().unwrap().iter_from_hash(0, 3).count(), 0);
    }

    #[test]
    fn flipped_bit_in_an_event_of_a_large_tally_is_detected() {
        for bit in 0..u64::BITS {
            let mut tally = Tally::default();
            (0..1000).for_each(|number| _ = tally.add(combine_words([number]), 1, MAX_TOTAL));
            let (State::Large(events), hash) = (&mut tally.0, combine_words([500])) else { unreachable!() };
            Arc::make_mut(events).unit.corrupt_entry(hash, &[], |event| event.0 ^= 1 << bit);
            assert!(is_corruption_reported(|| events.iter_from_hash(0, 0).count()));
            assert!(is_corruption_reported(|| tally.add(hash, 1, MAX_TOTAL)));
        }
    }
}
