//! The events of a small tally.

use arrayvec::ArrayVec;
use latchdb_encoding::{Reader, put_varint};

use crate::checksum::{combine_words, sum_words};

const INLINE_CAPACITY: usize = 2;
/// The heap capacity grows in steps of this many words, so most insertions do not reach the allocator.
const CAPACITY_STEP: usize = 4;
/// An amount word holds the index of its event in this many low bits, and the amount in the others.
const INDEX_BITS: u32 = 8;
/// An encoded hash, and an amount below 128.
pub const SHORT_EVENT_BYTES: usize = size_of::<u64>() + 1;

/// Events in ascending order of hash, in 24 bytes plus at most one allocation.
///
/// Equal lists have equal representations: unused elements are zero, the capacity depends only on the content, and a
/// list is `Inline` whenever it fits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum EventList {
    Inline {
        length: u8,
        amounts: [u16; INLINE_CAPACITY],
        hashes: [u64; INLINE_CAPACITY],
    },
    /// `words` holds an amount word for each of the `weighted_count` events whose amount is not 1, in index order, and
    /// then the `length` hashes.
    Heap {
        length: u8,
        weighted_count: u8,
        total: u32,
        words: Box<[u64]>,
    },
}

impl Default for EventList {
    #[inline]
    fn default() -> EventList {
        EventList::Inline { length: 0, amounts: [0; INLINE_CAPACITY], hashes: [0; INLINE_CAPACITY] }
    }
}

#[inline]
fn get_event_index(amount_word: u64) -> usize {
    amount_word as usize % (1 << INDEX_BITS)
}

/// Returns the position in `amount_words` of the word for the event at `index`, or the position at which to insert it.
#[inline]
fn search_amount_words(amount_words: &[u64], index: usize) -> Result<usize, usize> {
    amount_words.binary_search_by_key(&index, |&word| get_event_index(word))
}

/// Inserts `word` at `position` among the first `used_count` of `words`.
#[inline]
fn insert_word(words: &mut Box<[u64]>, used_count: usize, position: usize, word: u64) {
    if used_count == words.len() {
        let mut grown = Vec::with_capacity(used_count + CAPACITY_STEP);
        grown.extend_from_slice(words);
        grown.extend([0; CAPACITY_STEP]);
        *words = grown.into();
    }
    words.copy_within(position..used_count, position + 1);
    words[position] = word;
}

/// Reads one event of an encoded tally, as `(hash, amount)`.
#[inline(always)]
pub fn read_event(input: &mut Reader<'_>, has_amounts: bool) -> Option<(u64, u64)> {
    Some((input.read_fixed()?, if has_amounts { input.read_varint()? } else { 1 }))
}

impl EventList {
    pub const MAX_LENGTH: usize = 128;
    pub const MAX_TOTAL: u64 = u32::MAX as u64;

    /// `events` are `(hash, amount)` in ascending order of hash, with positive amounts whose sum is `total`. They are
    /// within `MAX_LENGTH` and `MAX_TOTAL`.
    #[inline]
    pub fn from_events(events: &[(u64, u64)], total: u64) -> EventList {
        let length = events.len() as u8;
        if events.len() <= INLINE_CAPACITY && events.iter().all(|event| event.1 <= u16::MAX.into()) {
            let events: [_; INLINE_CAPACITY] =
                std::array::from_fn(|index| events.get(index).copied().unwrap_or((0, 0)));
            let (amounts, hashes) = (events.map(|event| event.1 as u16), events.map(|event| event.0));
            return EventList::Inline { length, amounts, hashes };
        }
        let weighted_count = events.iter().filter(|event| event.1 > 1).count();
        let mut words = vec![0; (weighted_count + events.len()).next_multiple_of(CAPACITY_STEP)];
        // Writing every amount word needs no branch. The hashes overwrite the one that is left over.
        let mut position = 0;
        for (index, &(_, amount)) in events.iter().enumerate() {
            words[position] = amount << INDEX_BITS | index as u64;
            position += usize::from(amount > 1);
        }
        words[weighted_count..].iter_mut().zip(events).for_each(|(word, event)| *word = event.0);
        EventList::Heap { length, weighted_count: weighted_count as u8, total: total as u32, words: words.into() }
    }

    #[inline]
    pub fn get_hashes(&self) -> &[u64] {
        match self {
            EventList::Inline { length, hashes, .. } => &hashes[..usize::from(*length)],
            EventList::Heap { length, weighted_count, words, .. } => {
                &words[usize::from(*weighted_count)..][..usize::from(*length)]
            }
        }
    }

    #[inline]
    pub fn compute_checksum(&self) -> u64 {
        let (header, words) = match self {
            EventList::Inline { length, amounts: [first, second], hashes } => {
                (u64::from(*length) | u64::from(*first) << 16 | u64::from(*second) << 32, hashes.as_slice())
            }
            EventList::Heap { length, weighted_count, total, words } => {
                (u64::from(*length) | u64::from(*weighted_count) << 8 | u64::from(*total) << 16, &**words)
            }
        };
        combine_words([header, sum_words(words.iter().copied())])
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        let (EventList::Inline { length, .. } | EventList::Heap { length, .. }) = self;
        usize::from(*length)
    }

    #[inline]
    pub fn get_total(&self) -> u64 {
        match self {
            EventList::Inline { amounts, .. } => amounts.iter().copied().map(u64::from).sum(),
            EventList::Heap { total, .. } => (*total).into(),
        }
    }

    /// Returns the amount of the event at `index`.
    #[inline(always)]
    pub fn get_amount(&self, index: usize) -> u64 {
        match self {
            EventList::Inline { amounts, .. } => amounts[index].into(),
            EventList::Heap { weighted_count, words, .. } => {
                let position = search_amount_words(&words[..usize::from(*weighted_count)], index);
                position.map_or(1, |position| words[position] >> INDEX_BITS)
            }
        }
    }

    /// Yields the events from index `start` on, as `(hash, amount)`.
    #[inline(always)]
    pub fn iter_events_from(&self, start: usize) -> impl Iterator<Item = (u64, u64)> {
        let (inline_amounts, amount_words) = match self {
            EventList::Inline { amounts, .. } => (amounts.as_slice(), [].as_slice()),
            EventList::Heap { weighted_count, words, .. } => ([].as_slice(), &words[..usize::from(*weighted_count)]),
        };
        let mut position =
            if start == 0 { 0 } else { amount_words.partition_point(|&word| get_event_index(word) < start) };
        (start..).zip(&self.get_hashes()[start..]).map(move |(index, &hash)| {
            let word = amount_words.get(position).filter(|&&word| get_event_index(word) == index);
            position += usize::from(word.is_some());
            let heap_amount = word.map_or(1, |word| word >> INDEX_BITS);
            (hash, inline_amounts.get(index).map_or(heap_amount, |&amount| amount.into()))
        })
    }

    /// Returns whether each amount is certain to be a varint of one byte.
    #[inline(always)]
    pub fn has_short_amounts(&self) -> bool {
        self.get_total() - self.get_length() as u64 + 1 < 0x80
    }

    /// Appends the list that `join_encoded` reads, with records of a fixed size. `has_short_amounts` holds.
    #[inline(always)]
    pub fn write_short_events(&self, output: &mut Vec<u8>, has_amounts: bool) {
        let hashes = self.get_hashes();
        put_varint(output, hashes.len() as u64);
        let start = output.len();
        if !has_amounts {
            return hashes.iter().for_each(|hash| output.extend_from_slice(&hash.to_le_bytes()));
        }
        output.resize(start + hashes.len() * SHORT_EVENT_BYTES, 1);
        let records = output[start..].as_chunks_mut::<SHORT_EVENT_BYTES>().0;
        for ([hash_bytes @ .., _], hash) in records.iter_mut().zip(hashes) {
            *hash_bytes = hash.to_le_bytes();
        }
        let mut set_amount = |index: usize, amount: u64| records[index][SHORT_EVENT_BYTES - 1] = amount as u8;
        match self {
            EventList::Inline { amounts, .. } => {
                (0..hashes.len()).for_each(|index| set_amount(index, amounts[index].into()));
            }
            EventList::Heap { weighted_count, words, .. } => {
                let amount_words = &words[..usize::from(*weighted_count)];
                amount_words.iter().for_each(|&word| set_amount(get_event_index(word), word >> INDEX_BITS));
            }
        }
    }

    /// Joins the encoded list of events at the start of `input` with at most one allocation, advances `input` past it, and
    /// returns whether `self` changed. Returns `None`, and changes neither, if the input is not canonical, or if the
    /// result would reach `cap` or exceed `MAX_LENGTH` or `MAX_TOTAL`.
    #[inline]
    pub fn join_encoded(&mut self, input: &mut Reader<'_>, has_amounts: bool, cap: u64) -> Option<bool> {
        let (mut remainder, mut total) = (input.clone(), self.get_total());
        let mut joined = ArrayVec::<(u64, u64), { Self::MAX_LENGTH }>::new();
        let mut own_events = self.iter_events_from(0);
        let mut next_own = own_events.next();
        for _ in 0..remainder.read_varint()? {
            let (hash, amount) = read_event(&mut remainder, has_amounts)?;
            if !(1..=Self::MAX_TOTAL).contains(&amount) || joined.last().is_some_and(|last| last.0 >= hash) {
                return None;
            }
            let mut old_amount = 0;
            while let Some(own) = next_own.filter(|own| own.0 <= hash) {
                if own.0 == hash {
                    old_amount = own.1;
                } else {
                    joined.try_push(own).ok()?;
                }
                next_own = own_events.next();
            }
            joined.try_push((hash, amount.max(old_amount))).ok()?;
            total += amount.saturating_sub(old_amount);
        }
        next_own.into_iter().chain(own_events).try_for_each(|own| joined.try_push(own)).ok()?;
        if total >= cap || total > Self::MAX_TOTAL {
            return None;
        }
        let is_changed = total > self.get_total();
        if is_changed {
            *self = EventList::from_events(&joined, total);
        }
        *input = remainder;
        Some(is_changed)
    }

    /// `index` keeps the hashes ascending, `amount` is positive, and the result is within `MAX_LENGTH` and `MAX_TOTAL`.
    #[inline]
    pub fn insert_event(&mut self, index: usize, hash: u64, amount: u64) {
        if let EventList::Inline { length, amounts, hashes } = self
            && usize::from(*length) < INLINE_CAPACITY
            && let Ok(amount) = u16::try_from(amount)
        {
            (amounts[1], hashes[1]) = if index == 0 { (amounts[0], hashes[0]) } else { (0, 0) };
            (amounts[index], hashes[index]) = (amount, hash);
            *length += 1;
        } else {
            self.insert_heap_event(index, hash, amount);
        }
    }

    fn insert_heap_event(&mut self, index: usize, hash: u64, amount: u64) {
        let EventList::Heap { length, weighted_count, total, words } = self else {
            self.move_to_heap();
            return self.insert_heap_event(index, hash, amount);
        };
        let hash_offset = usize::from(*weighted_count);
        words[..hash_offset].iter_mut().for_each(|word| *word += u64::from(get_event_index(*word) >= index));
        insert_word(words, hash_offset + usize::from(*length), hash_offset + index, hash);
        *length += 1;
        *total += 1;
        if amount > 1 {
            self.raise_amount(index, amount);
        }
    }

    /// `amount` is greater than that of the event at `index`, and the result is within `MAX_TOTAL`.
    pub fn raise_amount(&mut self, index: usize, amount: u64) {
        let increase = amount - self.get_amount(index);
        match (&mut *self, u16::try_from(amount)) {
            (EventList::Inline { amounts, .. }, Ok(amount)) => amounts[index] = amount,
            (EventList::Inline { .. }, Err(_)) => {
                self.move_to_heap();
                self.raise_amount(index, amount);
            }
            (EventList::Heap { length, weighted_count, total, words }, _) => {
                let (word, hash_offset) = (amount << INDEX_BITS | index as u64, usize::from(*weighted_count));
                match search_amount_words(&words[..hash_offset], index) {
                    Ok(position) => words[position] = word,
                    Err(position) => {
                        insert_word(words, hash_offset + usize::from(*length), position, word);
                        *weighted_count += 1;
                    }
                }
                *total += increase as u32;
            }
        }
    }

    /// The caller must then make a change that does not fit `Inline`.
    fn move_to_heap(&mut self) {
        let heap = EventList::Heap { length: 0, weighted_count: 0, total: 0, words: Box::new([0; CAPACITY_STEP]) };
        for (index, (hash, amount)) in std::mem::replace(self, heap).iter_events_from(0).enumerate() {
            self.insert_heap_event(index, hash, amount);
        }
    }

    /// Returns the allocation, which is empty for an inline list.
    #[inline]
    pub fn get_heap_words(&self) -> &[u64] {
        if let EventList::Heap { words, .. } = self { words } else { &[] }
    }
}
