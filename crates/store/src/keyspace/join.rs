//! Every change to a key. Each follows one order: give the old state to the scans that need it, stamp and write the
//! entry, then notify watches and feeds.

use std::borrow::Cow;
use std::collections::BTreeSet;

use latchdb_command::{Path, RegionId, RegionSet, Timestamp};
use latchdb_encoding::Reader;
use latchdb_lattice::{Counter, Lattice, LatticeType, Update, inline_counter};
use latchdb_schema::Keyspace as Definition;

use super::{Keyspace, Layout, Residency, Target, get_cell_index, get_inline_number};
use crate::Epoch;
use crate::cold::Growth;
use crate::feed::Feeds;
use crate::finality::decision::Decisions;
use crate::keyspace::cell::Cell;
use crate::query::watch::{WatchId, Watches};
use crate::ranked::ScoreChange;
use crate::snapshot::scan::{FIRST_EPOCH, Scans};
use crate::table::short_slice::copy_short_slice;
use crate::table::{Entry, EntryId, HashedName, PrefetchQueue};

/// Holds five columns of a typical counter, so that few entries are ever relocated.
const INITIAL_COUNTER_BYTES: usize = 10;

/// What must learn of a change to a key.
pub struct Observers {
    /// The stamp of the changes that are made now.
    pub epoch: Epoch,
    /// Increases with every change.
    pub version: u64,
    pub scans: Scans,
    pub watches: Watches,
    pub feeds: Feeds,
    pub decisions: Decisions,
    /// The indexes of the keyspaces that may have `closed_keys`. Each turn visits only these.
    pub closing_keyspaces: BTreeSet<u32>,
}

impl Observers {
    pub fn add_event(&mut self, trigger_index: u32, key: HashedName<'_>) {
        if let Some(partition) = self.feeds.add_event(trigger_index, key, self.epoch) {
            self.watches.trigger_shards(trigger_index, partition as u32);
        }
    }
}

impl Keyspace {
    /// Queues what the events of `targets` need if they fire.
    #[inline(always)]
    pub fn queue_event_addresses(&self, targets: &[Target<'_>], observers: &Observers, queue: &mut PrefetchQueue) {
        for trigger in &self.triggers {
            targets.iter().for_each(|target| observers.feeds.prefetch_event(trigger.index, target.key, queue));
        }
    }

    #[inline(always)]
    fn prefetch_events(&self, targets: &[Target<'_>], observers: &Observers) {
        let mut queue = PrefetchQueue::default();
        self.queue_event_addresses(targets, observers, &mut queue);
        queue.issue_prefetches();
    }

    /// Adds each of `increments`, as `(column, amount)`, to its target. The keyspace has `Layout::Counter`.
    #[inline(never)]
    pub fn join_increments(
        &mut self,
        targets: &[Target<'_>],
        increments: impl Iterator<Item = (u8, u64)>,
        observers: &mut Observers,
    ) {
        self.prefetch_events(targets, observers);
        self.modify_words(
            targets.iter().zip(increments),
            observers,
            |word, (column, amount)| inline_counter::add_to_word(word, column, amount),
            |keyspace, target, (column, amount), observers| keyspace.add_to_counter(target, column, amount, observers),
        );
    }

    /// Joins each of `numbers` into its target. The keyspace has `Layout::Max` or `Layout::Min`.
    #[inline(never)]
    pub fn join_extrema(
        &mut self,
        targets: &[Target<'_>],
        numbers: impl Iterator<Item = i64>,
        observers: &mut Observers,
    ) {
        self.prefetch_events(targets, observers);
        let layout = self.layout;
        let raise_word =
            |word, number| Some(if layout.has_reached(word as i64, number) { word } else { number as u64 });
        self.modify_words(targets.iter().zip(numbers), observers, raise_word, Keyspace::join_number);
    }

    /// Applies `operands` to inline values. The usual change is to the first 8 bytes of the target's candidate, which no
    /// scan needs: `raise_word` maps them, as a little-endian word, to their new value. `join_operand` makes every
    /// other change, and those for which `raise_word` returns `None`.
    #[inline(always)]
    fn modify_words<'t, 'n: 't, T: Copy>(
        &mut self,
        operands: impl Iterator<Item = (&'t Target<'n>, T)>,
        observers: &mut Observers,
        raise_word: impl Fn(u64, T) -> Option<u64>,
        mut join_operand: impl FnMut(&mut Keyspace, &Target<'_>, T, &mut Observers),
    ) {
        let is_observed = self.is_observed(observers);
        for (target, operand) in operands {
            if self.scores.is_none()
                && let Some((id, entry)) = self.table.open_word(target)
                && !observers.scans.is_entry_needed(self.index, id, entry.get_epoch())
                && let Some(word) = raise_word(entry.get_word(), operand)
            {
                if word != entry.get_word() {
                    entry.set_word(word, observers.epoch);
                    self.count_change(observers);
                    if is_observed {
                        self.notify_observers(&target.key, id, observers);
                    }
                }
            } else {
                self.track_score(target, ScoreChange::Possible, |keyspace| {
                    join_operand(keyspace, target, operand, observers)
                });
            }
        }
    }

    /// Returns `None`, and changes no value, if the keyspace has no cells or `update` is not valid for its type.
    #[inline(always)]
    pub fn join_cell_update(
        &mut self,
        target: &Target<'_>,
        path: Path<'_>,
        update: &Update<'_>,
        observers: &mut Observers,
    ) -> Option<()> {
        if self.layout != Layout::Cell {
            return None;
        }
        let mut is_valid = true;
        let growth =
            if let Update::Tally { event_hash, .. } = *update { Growth::Event { event_hash } } else { Growth::Unknown };
        self.modify_cell(target, observers, growth, |cell, definition| {
            let result = cell.value.apply_update(&definition.lattice_type, path.iter(), update);
            is_valid = result.is_ok();
            result == Ok(true)
        });
        if is_valid && self.cold.has_files() {
            self.defer_late_increment(target, path, update);
        }
        is_valid.then_some(())
    }

    /// Returns `None` if the keyspace does not accept `SEAL`.
    pub fn join_seal(&mut self, target: &Target<'_>, timestamp: Timestamp, observers: &mut Observers) -> Option<()> {
        self.accepts_seal()
            .then(|| self.modify_cell(target, observers, Growth::Unknown, |cell, _| cell.close_at(timestamp)))
    }

    /// Joins a cell or a piece of one, which is encoded as for `Layout::Cell`. Returns `None` if it is corrupt.
    #[cold]
    pub fn join_encoded_cell(&mut self, target: &Target<'_>, payload: &[u8], observers: &mut Observers) -> Option<()> {
        match self.layout {
            Layout::Cell => self.join_payloads(&[*target], &[payload], RegionSet::ALL, &mut Vec::new(), observers),
            Layout::Counter => {
                let (mut cell, column) = (Cell::default(), self.find_copy_column()?);
                cell.join_payload(payload, &self.definition, Counter::ALL_COLUMNS)?;
                let total = cell.value.get_number(self.get_type()).map_or(0, i64::unsigned_abs);
                let known = self.find_entry(target).map(|(_, entry)| inline_counter::decode(entry.value));
                let amount = total.saturating_sub(known.map_or(0, |counter| counter.get_column(column)));
                self.track_score(target, ScoreChange::Possible, |keyspace| {
                    keyspace.add_to_counter(target, column, amount, observers)
                });
                Some(())
            }
            Layout::Max | Layout::Min => {
                let mut cell = Cell::default();
                cell.join_payload(payload, &self.definition, Counter::ALL_COLUMNS)?;
                let number = cell.value.get_number(self.get_type())?;
                self.join_extrema(&[*target], std::iter::once(number), observers);
                Some(())
            }
        }
    }

    /// Gives `target` the value of `entry` in `source`, the same keyspace of another store, unless it has a value.
    pub fn copy_entry(&mut self, target: &Target<'_>, source: &Keyspace, entry: Entry<'_>, observers: &mut Observers) {
        if self.find_entry(target).is_some() {
            return;
        }
        if self.layout == Layout::Cell {
            self.modify_cell(target, observers, Growth::Unknown, |cell, _| {
                cell.clone_from(&source.read_entry(entry));
                true
            });
        } else {
            self.insert_inline_value(target, entry.value, observers);
        }
    }

    /// Adds `target`, which has no entry, with the inline number `value`.
    pub(super) fn insert_inline_value(&mut self, target: &Target<'_>, value: &[u8], observers: &Observers) {
        self.track_score(target, ScoreChange::Possible, |keyspace| {
            keyspace.table.insert_entry(target.key, value.len(), observers.epoch).1[..value.len()]
                .copy_from_slice(value)
        });
    }

    pub fn accepts_seal(&self) -> bool {
        self.definition.is_sealable && !matches!(self.get_type(), LatticeType::Slots { .. })
    }

    /// Joins the payloads of snapshot records into their targets, or returns `None` if one is corrupt. `buffer` is
    /// scratch space.
    #[inline(never)]
    pub fn join_payloads(
        &mut self,
        targets: &[Target<'_>],
        payloads: &[&[u8]],
        adopted: RegionSet,
        buffer: &mut Vec<u8>,
        observers: &mut Observers,
    ) -> Option<()> {
        if matches!(self.layout, Layout::Counter | Layout::Cell) {
            self.prefetch_events(targets, observers);
        }
        let adopted = adopted.union(self.find_copy_column().map(RegionId).into_iter().collect());
        let mut is_valid = true;
        match self.layout {
            Layout::Counter => self.modify_words(
                targets.iter().zip(payloads),
                observers,
                |word, payload| inline_counter::join_into_word(word, payload, adopted.0),
                |keyspace, target, payload, observers| {
                    keyspace.join_counter(target, payload, adopted, buffer, observers)
                },
            ),
            Layout::Max | Layout::Min => {
                let numbers = payloads.iter().map(|payload| Reader::new(payload).read_signed());
                self.join_extrema(
                    targets,
                    numbers.inspect(|number| is_valid = number.is_some()).map_while(|number| number),
                    observers,
                );
            }
            Layout::Cell => {
                for (target, payload) in targets.iter().zip(payloads) {
                    if observers.epoch < FIRST_EPOCH
                        && self.cold.has_files()
                        && self.track_score(target, ScoreChange::Possible, |keyspace| {
                            keyspace.install_stub(target, payload, observers)
                        })
                    {
                        continue;
                    }
                    let epoch = observers.epoch;
                    // The pieces of a stamped snapshot differ in their stamps, and that of a key must not fall.
                    if epoch < FIRST_EPOCH && target.candidate.get_id().is_some() {
                        observers.epoch = self.find_entry(target).map_or(epoch, |(_, entry)| entry.epoch.max(epoch));
                    }
                    self.modify_cell(target, observers, Growth::Unknown, |cell, definition| {
                        let outcome = cell.join_payload(payload, definition, adopted.0);
                        is_valid &= outcome.is_some();
                        outcome != Some(false)
                    });
                    observers.epoch = epoch;
                }
            }
        }
        is_valid.then_some(())
    }

    /// Gives `entry` to the scans that need it, and returns whether there were any. The caller must then stamp it.
    #[inline(always)]
    pub(super) fn preserve_entry(&self, id: EntryId, entry: Entry<'_>, observers: &mut Observers) -> bool {
        let is_needed = observers.scans.is_entry_needed(self.index, id, entry.epoch);
        if is_needed {
            observers.scans.preserve_entry(self, id, entry);
        }
        is_needed
    }

    #[inline(never)]
    fn add_to_counter(&mut self, target: &Target<'_>, column: u8, amount: u64, observers: &mut Observers) {
        if amount == 0 {
            return;
        }
        let mut id = match self.find_entry(target) {
            Some((id, entry)) => {
                self.preserve_entry(id, entry, observers);
                id
            }
            None => self.insert_number(target.key, INITIAL_COUNTER_BYTES, observers).0,
        };
        while inline_counter::add(&mut self.table.stamp_entry(id, observers.epoch), column, amount).is_none() {
            id = self.table.relocate_entry(target.key, id, self.table.get_entry(id).value.len() + 1, observers.epoch);
        }
        self.report_change(&target.key, id, observers);
    }

    #[inline(never)]
    fn join_counter(
        &mut self,
        target: &Target<'_>,
        other: &[u8],
        adopted: RegionSet,
        joined: &mut Vec<u8>,
        observers: &mut Observers,
    ) {
        let found = self.find_entry(target);
        if !inline_counter::join_columns(found.map_or(&[], |(_, entry)| entry.value), other, adopted.0, joined) {
            return;
        }
        let (id, mut value) = match found {
            Some((mut id, entry)) => {
                self.preserve_entry(id, entry, observers);
                if entry.value.len() < joined.len() {
                    id = self.table.relocate_entry(target.key, id, joined.len(), observers.epoch);
                }
                (id, self.table.stamp_entry(id, observers.epoch))
            }
            None => self.insert_number(target.key, joined.len().max(INITIAL_COUNTER_BYTES), observers),
        };
        // Columns only grow, so the joined form covers every nonzero byte of the old one.
        copy_short_slice(&mut value[..joined.len()], joined);
        drop(value);
        self.report_change(&target.key, id, observers);
    }

    #[inline(never)]
    fn join_number(&mut self, target: &Target<'_>, number: i64, observers: &mut Observers) {
        let (id, mut value) = match self.find_entry(target) {
            Some((_, entry)) if self.layout.has_reached(get_inline_number(entry.value), number) => return,
            Some((id, entry)) => {
                self.preserve_entry(id, entry, observers);
                (id, self.table.stamp_entry(id, observers.epoch))
            }
            None => self.insert_number(target.key, size_of::<i64>(), observers),
        };
        value[..8].copy_from_slice(&number.to_le_bytes());
        drop(value);
        self.report_change(&target.key, id, observers);
    }

    /// `raise_cell` returns whether it may have changed the cell.
    #[inline(always)]
    fn modify_cell(
        &mut self,
        target: &Target<'_>,
        observers: &mut Observers,
        growth: Growth,
        raise_cell: impl FnMut(&mut Cell, &Definition) -> bool,
    ) {
        self.track_cell_score(
            target,
            #[inline(always)]
            |keyspace| keyspace.modify_unranked_cell(target, observers, growth, raise_cell),
        );
    }

    #[inline(always)]
    fn modify_unranked_cell(
        &mut self,
        target: &Target<'_>,
        observers: &mut Observers,
        growth: Growth,
        mut raise_cell: impl FnMut(&mut Cell, &Definition) -> bool,
    ) {
        let mut previous_epoch = 0;
        let (found_id, cell_index) = match self.find_entry(target) {
            Some((id, entry)) => {
                let cell_index = get_cell_index(entry);
                previous_epoch = entry.epoch;
                // Whether the cell changes is not known yet. If it does not, a state delta carries it needlessly.
                if self.preserve_entry(id, entry, observers) {
                    self.table.stamp_entry(id, observers.epoch);
                }
                (Some(id), cell_index)
            }
            None if self.cold.may_contain(target.key) => {
                let (id, cell_index) = self.insert_unknown_entry(target.key, observers);
                (Some(id), cell_index)
            }
            None => (None, self.allocate_cell()),
        };
        self.get_verified_cell(cell_index);
        let cell = &mut self.cells[cell_index];
        let (old_heap_bytes, old_close_timestamp) = (cell.value.get_heap_size(), cell.get_close_timestamp());
        let standings = self.definition.get_standings_limits().map(|limits| (limits, cell.value.count_members()));
        cell.value.set_stamp(observers.epoch);
        if !raise_cell(cell, &self.definition) || cell.is_bottom() {
            if found_id.is_none() {
                self.cold.cell_indexes.free_index(cell_index as usize);
            }
            return self.update_checksum(cell_index);
        }
        if let Some((limits, old_member_count)) = standings {
            cell.value.update_standings(limits, old_member_count);
        }
        cell.close_if_full(&self.definition.lattice_type);
        let close_timestamp = cell.get_close_timestamp();
        self.heap_bytes = self.heap_bytes + cell.value.get_heap_size() - old_heap_bytes;
        self.update_checksum(cell_index);
        let id = match found_id {
            Some(id) => {
                self.table.stamp_entry(id, observers.epoch);
                id
            }
            None => self.insert_cell_entry(target.key, cell_index, observers),
        };
        if close_timestamp != old_close_timestamp {
            self.update_closed_keys(id, old_close_timestamp, close_timestamp);
            self.report_closed_keys(observers);
        }
        self.track_full_round(target.key.name, cell_index);
        self.track_cold_change(target.key, cell_index, (previous_epoch, growth), raise_cell);
        self.count_change(observers);
        self.notify_with_cell(&target.key, &self.cells[cell_index], self.cold.get_residency(cell_index), observers);
    }

    /// Call it after `closed_keys` may have gained a key.
    pub(crate) fn report_closed_keys(&self, observers: &mut Observers) {
        observers.closing_keyspaces.extend((!self.closed_keys.is_empty()).then_some(self.index));
    }

    #[inline(always)]
    fn count_change(&mut self, observers: &mut Observers) {
        self.change_count += 1;
        observers.version += 1;
    }

    #[inline(always)]
    fn report_change(&mut self, key: &HashedName<'_>, id: EntryId, observers: &mut Observers) {
        self.count_change(observers);
        if self.is_observed(observers) {
            self.notify_observers(key, id, observers);
        }
    }

    /// Returns `false` only if `notify_observers` would have no effect on any key.
    #[inline(always)]
    fn is_observed(&self, observers: &Observers) -> bool {
        observers.watches.may_watch_table(self.get_table_id()) || !self.triggers.is_empty()
    }

    /// Triggers the key's watch, and adds an event for every trigger that has fired. A feed ignores repeated events.
    #[inline(never)]
    pub fn notify_observers(&self, key: &HashedName<'_>, id: EntryId, observers: &mut Observers) {
        // Only triggers read the value.
        let entry = (!self.triggers.is_empty()).then(|| self.table.get_entry(id));
        let cell = entry.map_or(Cow::default(), |entry| self.read_entry(entry));
        self.notify_with_cell(
            key,
            &cell,
            entry.map_or(Residency::Unstored, |entry| self.get_residency(entry)),
            observers,
        );
    }

    #[inline(always)]
    fn notify_with_cell(&self, key: &HashedName<'_>, cell: &Cell, residency: Residency, observers: &mut Observers) {
        observers.watches.trigger_watch(WatchId::new(self.get_table_id(), key.hash));
        match residency {
            Residency::Stub(summary) => self.fire_stub_events(key, cell, summary, observers),
            Residency::Unknown => self.reserve_candidacies(key, cell, observers),
            Residency::Unstored | Residency::Stored => {}
        }
        if !self.triggers.is_empty()
            && let Some(timestamp) = cell.get_close_timestamp().filter(|&timestamp| timestamp > self.watermark)
        {
            observers.feeds.record_closed_key_change(timestamp);
        }
        for trigger in &self.triggers {
            if residency.is_complete() && self.meets_condition(trigger, key.name, cell, &observers.decisions) {
                observers.fire_trigger(trigger, *key);
            }
        }
    }
}
