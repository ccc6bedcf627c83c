//! Frees memory in batches: it selects keys, waits until a file has them, and then releases them.
//!
//! A cursor rotates through the keyspaces while the store is over its threshold, and once in each period of `routine`. A
//! closed key leaves with its entry once no group needs its events, and until then keeps a stub. An open tally and a split map keep a stub.
//! An abandoned round, an open key of a sealed keyspace, and an idle tally with an acknowledged event, leave like a closed
//! one. The tables are compacted at the end of their keyspace.
//!
//! A scan reads the files that existed at its start, so whatever its walk has yet to report stays in memory. That excludes
//! all later growth, so even scans that never pause cannot make memory fill. A checkpoint gets such a key as it leaves.

use std::sync::Arc;

use latchdb_command::Timestamp;
use latchdb_disk::ColdError;
use latchdb_lattice::LatticeType;
use latchdb_schema::{SealState, Trigger};

use super::flush::{Flush, FlushResult, FlushedKey, Victim, are_events_acknowledged};
use super::routine::{ABANDONMENT_PERIOD_COUNT, DORMANCY_PERIOD_COUNT, is_routine_victim};
use super::{ColdLane, Series, Task};
use crate::feed::EventState;
use crate::finality::outcome::{can_fire_for_round, is_firing_when_sealed, is_round_incomplete};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Access, CATALOG_INDEX, Keyspace, Layout, Residency, Summary, get_cell_index};
use crate::query::watch::WatchId;
use crate::snapshot::scan::KeyHasher;
use crate::table::{Entry, EntryId, PrefetchQueue};
use crate::{Epoch, GROUP_LENGTH, STEP_BUDGET, Store};

/// A batch frees this fraction of the threshold, or has `MAX_BATCH_KEY_COUNT` keys.
const BATCH_DIVISOR: u64 = 32;
const MAX_BATCH_KEY_COUNT: usize = 64 << 10;
/// Each batch waits for a sync. In a store that is at least `MIN_LARGE_EXCESS_BYTES` above its threshold, a batch
/// therefore frees this fraction of the excess if that is more, up to the size of the threshold.
const EXCESS_DIVISOR: u64 = 8;
const MIN_LARGE_EXCESS_BYTES: u64 = 1 << 20;
/// Unless eviction is urgent, a key stays for between one and two of these periods after its last change or load.
const IDLE_PERIOD: Timestamp = 1_000_000;
/// Unless nothing else can be evicted, a tally with less stays, because each eviction rewrites all its events.
const MIN_TALLY_BYTES: usize = 64;
/// About the memory of an entry with its cell.
pub(super) const ENTRY_BYTES: usize = 80;
/// A table is compacted once removed entries take this fraction of it, or the latter if nothing else can be freed.
const COMPACTION_DIVISOR: usize = 4;
const FULL_SCAN_COMPACTION_DIVISOR: usize = 16;
/// The costs of examining, selecting and releasing a key, in units of `STEP_BUDGET`.
const EXAMINATION_COST: usize = 3;
const SELECTION_COST: usize = 150;
const RELEASE_COST: usize = 250;
/// A measurement of the memory visits every keyspace, so a small batch of eviction pays for at most this many.
const MEASURED_KEYSPACE_COUNT: usize = 64;
const STEP_COST: usize = STEP_BUDGET / 3;
const _: () = assert!(STEP_COST / RELEASE_COST <= GROUP_LENGTH);

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Selecting {
        victims: Vec<Victim>,
        freed_bytes: usize,
    },
    Writing(Task<FlushResult>),
    Releasing(Vec<FlushedKey>),
    Compacting,
}

#[derive(Default)]
pub struct Eviction {
    phase: Phase,
    keyspace_index: usize,
    /// `None` at the end of the keyspace.
    cursor: Option<EntryId>,
    /// The number of groups for which `FlushedKey::is_settled` holds.
    group_count: usize,
    /// The groups whose pending events keep no key of this batch in memory. See `sweep`.
    deferred_groups: Vec<u32>,
    /// What the current rotation has freed.
    rotation_bytes: u64,
    /// The batches and the compactions since eviction last measured the memory, and what they have freed.
    unmeasured_count: usize,
    unmeasured_bytes: u64,
    /// Whether the previous rotation freed less than a batch, although eviction was urgent.
    is_full_scan: bool,
    /// After a failure, or a rotation that freed less than a batch, eviction waits for this time or this much memory.
    resume_at: (Timestamp, u64),
    /// The epochs that began with the previous and the current idle period, and the end of the latter.
    period_epochs: [Epoch; 2],
    period_end: Timestamp,
    /// Why the last batch could not be written.
    write_error: Option<std::io::Error>,
}

impl Eviction {
    pub fn is_full_scan(&self) -> bool {
        self.is_full_scan
    }
}

impl Store {
    fn can_evict_from(&self, keyspace: &Keyspace) -> bool {
        let is_tally = matches!(keyspace.get_type(), LatticeType::Tally { .. });
        (keyspace.definition.is_sealable || is_tally || keyspace.has_tally_maps() || self.can_open_keys_leave(keyspace))
            && keyspace.index != CATALOG_INDEX
            && !keyspace.is_retired()
    }

    /// A repair brings the keys of a sealed keyspace before its seal takes effect here.
    fn can_open_keys_leave(&self, keyspace: &Keyspace) -> bool {
        let is_sealed = match keyspace.get_seal_state() {
            SealState::Open => false,
            SealState::Sealing if self.is_sealed_in_snapshot(keyspace) => true,
            SealState::Sealing => self.cold.pacing.is_recovering() && !keyspace.get_type().has_counter(),
            SealState::Sealed => true,
        };
        is_sealed
            && self.cold.can_evict_sealed_keyspaces
            && (keyspace.layout == Layout::Cell || self.cold.can_evict_sealed_numbers)
    }

    /// Whether an open key that last changed in `epoch` may leave. Its next update then costs a read at every replica. The
    /// shorter memory is, the sooner that is worth it.
    fn is_open_key_idle(&self, keyspace: &Keyspace, epoch: Epoch) -> bool {
        let idle_epoch = match self.cold.is_over_threshold() {
            true if self.cold.is_urgent() && self.is_bulk_loading(keyspace) => Epoch::MAX,
            true if self.cold.eviction.is_full_scan => self.cold.eviction.period_epochs[0],
            true => self.cold.routine.get_idle_epoch(1),
            false => self.cold.routine.get_idle_epoch(ABANDONMENT_PERIOD_COUNT),
        };
        epoch < idle_epoch
    }

    fn is_round_abandoned(&self, keyspace: &Keyspace, cell: &Cell, epoch: Epoch) -> bool {
        self.cold.can_evict_sealed_keyspaces
            && self.is_open_key_idle(keyspace, epoch)
            && is_round_incomplete(&keyspace.definition, cell)
    }

    /// Whether the open tally `entry` may leave to free its acknowledged or deferred events, which a stub would keep in the feeds.
    fn can_acknowledged_tally_leave(&self, keyspace: &Keyspace, entry: Entry<'_>) -> bool {
        let (key, feeds) = (|| self.keyspaces.hash_name(entry.name), &self.observers.feeds);
        let is_pending = |&group_index: &u32| feeds.get_feed(group_index).get_event_state(key()) == EventState::Pending;
        self.cold.can_evict_acknowledged_tallies
            && keyspace.count_groups() > 0
            && self.cold.is_over_threshold()
            && self.is_open_key_idle(keyspace, entry.epoch)
            && (keyspace.iter_acknowledgements(key(), feeds).count() > 0
                || self.cold.eviction.deferred_groups.iter().any(is_pending))
    }

    pub fn get_eviction_error(&self) -> Option<&std::io::Error> {
        self.cold.eviction.write_error.as_ref().filter(|_| self.cold.is_over_threshold())
    }

    pub(super) fn get_batch_bytes(&self) -> u64 {
        self.cold.threshold_bytes / BATCH_DIVISOR + 1
    }

    /// Returns the memory that the selection of the current batch aims to free.
    fn get_selection_bytes(&self) -> u64 {
        match self.cold.memory_bytes.saturating_sub(self.cold.threshold_bytes) {
            excess_bytes @ MIN_LARGE_EXCESS_BYTES.. => {
                self.get_batch_bytes().max(self.cold.threshold_bytes.min(excess_bytes / EXCESS_DIVISOR))
            }
            _ => self.get_batch_bytes(),
        }
    }

    /// Whether memory is about to be freed.
    pub(super) fn is_evicting(&self) -> bool {
        match self.cold.eviction.phase {
            _ if self.cold.eviction.write_error.is_some() => false,
            Phase::Idle => self.is_eviction_due(),
            _ => true,
        }
    }

    /// A routine rotation has time to wait, and would otherwise skip the keys that a scan has yet to report.
    fn is_waiting_for_scan(&self) -> bool {
        !self.cold.is_over_threshold()
            && self.observers.scans.is_keyspace_awaited(&self.keyspaces[self.cold.eviction.keyspace_index])
    }

    fn is_eviction_due(&self) -> bool {
        let (time, memory_bytes) = self.cold.eviction.resume_at;
        (self.cold.is_over_threshold() || self.cold.routine.is_rotation_due())
            && !self.cold.pacing.is_deferring()
            && (self.wall_clock >= time || self.cold.memory_bytes >= memory_bytes)
    }

    fn pause_eviction(&mut self) {
        // A rotation takes about 10 nanoseconds for each key, so this limits futile ones to 1% of the time.
        let time = self.wall_clock.saturating_add(IDLE_PERIOD + self.get_key_count());
        self.cold.eviction.resume_at = (time, self.cold.memory_bytes + self.get_batch_bytes());
    }

    pub(super) fn advance_eviction(&mut self) -> Option<usize> {
        if self.cold.disk.is_some() && self.wall_clock >= self.cold.eviction.period_end {
            let (epoch, eviction) = (self.advance_epoch(), &mut self.cold.eviction);
            eviction.period_epochs = [eviction.period_epochs[1], epoch];
            eviction.period_end = self.wall_clock.saturating_add(IDLE_PERIOD);
            self.cold.late_increments.remove_expired_pins(self.wall_clock);
        }
        self.advance_routine_period();
        let is_ready = match &self.cold.eviction.phase {
            Phase::Idle => self.is_eviction_due(),
            Phase::Writing(task) => task.is_finished(),
            Phase::Selecting { .. } | Phase::Releasing(_) | Phase::Compacting => true,
        };
        let is_ready = is_ready
            && !self.is_waiting_for_scan()
            && (self.cold.is_urgent()
                || self.cold.is_over_threshold() && self.cold.pacing.is_recovering()
                || self.cold.routine.take_step(self.wall_clock, self.cold.is_over_threshold()));
        self.cold.eviction.phase = match is_ready.then(|| std::mem::take(&mut self.cold.eviction.phase))? {
            Phase::Idle => self.begin_batch(),
            Phase::Writing(task) => self.finish_flush(task.take_result()?),
            _ if self.keyspaces[self.cold.eviction.keyspace_index].is_retired() => {
                self.cold.eviction.cursor = None;
                Phase::Idle
            }
            Phase::Selecting { victims, freed_bytes } => self.select_victims(victims, freed_bytes),
            Phase::Releasing(keys) => self.release_keys(keys),
            Phase::Compacting if self.compact_tables(self.cold.eviction.keyspace_index) => Phase::Compacting,
            Phase::Compacting => {
                self.refresh_memory_bytes();
                self.begin_next_keyspace()
            }
        };
        Some(STEP_COST)
    }

    /// Call it after a batch or a compaction.
    fn refresh_memory_bytes(&mut self) {
        self.cold.eviction.unmeasured_count += 1;
        if self.cold.eviction.unmeasured_count * MEASURED_KEYSPACE_COUNT >= self.keyspaces.get_resident_indexes().len()
            || self.cold.eviction.unmeasured_bytes >= self.get_batch_bytes() / 2
        {
            (self.cold.eviction.unmeasured_count, self.cold.eviction.unmeasured_bytes) = (0, 0);
            self.measure_memory();
        }
    }

    fn begin_batch(&mut self) -> Phase {
        let Eviction { keyspace_index, cursor, is_full_scan, .. } = self.cold.eviction;
        if cursor.is_some() {
            self.cold.eviction.deferred_groups = self.list_deferrable_groups(&self.keyspaces[keyspace_index]);
            return Phase::Selecting { victims: Vec::new(), freed_bytes: 0 };
        }
        let divisor = if is_full_scan { FULL_SCAN_COMPACTION_DIVISOR } else { COMPACTION_DIVISOR };
        if self.can_evict_from(&self.keyspaces[keyspace_index]) && self.begin_compactions(keyspace_index, divisor) {
            return Phase::Compacting;
        }
        self.begin_next_keyspace()
    }

    fn begin_next_keyspace(&mut self) -> Phase {
        let indexes = self.keyspaces.get_resident_indexes();
        let later_indexes = &indexes[indexes.partition_point(|&index| index <= self.cold.eviction.keyspace_index)..];
        let next_index = later_indexes.iter().copied().find(|&index| self.can_evict_from(&self.keyspaces[index]));
        let eviction = &mut self.cold.eviction;
        if let Some(next_index) = next_index {
            (eviction.keyspace_index, eviction.cursor) = (next_index, Some(0));
            return Phase::Idle;
        }
        eviction.keyspace_index = CATALOG_INDEX as usize;
        let should_stop_waiting = std::mem::take(&mut eviction.rotation_bytes) < self.get_batch_bytes();
        let is_full_scan = should_stop_waiting && self.cold.is_urgent();
        let was_full_scan = std::mem::replace(&mut self.cold.eviction.is_full_scan, is_full_scan);
        // A repair does not wait for paused eviction, so its first full scan follows at once.
        let is_scan_due = is_full_scan && !was_full_scan && self.cold.pacing.is_recovering();
        self.cold.routine.finish_rotation();
        if should_stop_waiting && self.cold.is_over_threshold() && !is_scan_due {
            self.pause_eviction();
        }
        Phase::Idle
    }

    /// Returns a copy of `entry` if it should be evicted, with the memory that this frees.
    fn examine_entry(&self, keyspace: &Keyspace, id: EntryId, entry: Entry<'_>) -> Option<(Victim, usize)> {
        let (cell, residency) = (&*keyspace.read_exact_entry(entry), keyspace.get_residency(entry));
        let (mut freed_bytes, is_closed) = (cell.value.get_heap_size(), cell.get_close_timestamp().is_some());
        let is_split = self.should_split_map(keyspace, cell, residency);
        let (can_have_stub, can_leave) = match keyspace.get_type() {
            _ if residency == Residency::Unknown => (false, false),
            _ if !self.cold.is_over_threshold() && !is_routine_victim(keyspace, cell, residency) => (false, false),
            _ if is_split => self.examine_split_map(keyspace, entry, cell),
            lattice_type if is_closed => {
                [!lattice_type.has_counter() || self.can_evict_counters(keyspace, cell); 2].into()
            }
            // A key that had to be loaded first would enter the race later than the others.
            _ if !keyspace.is_final(cell) && self.has_undecided_race(keyspace, entry.name) => (false, false),
            // As a stub, a key costs no read in a digest or at a start.
            LatticeType::Tally { .. } => {
                let is_dormant = residency != Residency::Unstored
                    && !cell.is_bottom()
                    && entry.epoch < self.cold.routine.get_idle_epoch(DORMANCY_PERIOD_COUNT);
                let min_bytes = if self.cold.eviction.is_full_scan { 1 } else { MIN_TALLY_BYTES };
                (
                    residency == Residency::Stored || is_dormant || freed_bytes >= min_bytes,
                    self.can_open_keys_leave(keyspace) || self.can_acknowledged_tally_leave(keyspace, entry),
                )
            }
            _ if !self.can_open_keys_leave(keyspace) => (false, self.is_round_abandoned(keyspace, cell, entry.epoch)),
            _ if keyspace.layout != Layout::Cell => (false, true),
            _ => (freed_bytes > 0 && !is_round_incomplete(&keyspace.definition, cell), true),
        };
        let can_leave = can_leave && !keyspace.definition.is_ranked;
        // A new record would make the load of the key start again.
        let is_eligible = (can_have_stub || can_leave)
            && !keyspace.cold.requests.borrow().has_name(entry.name)
            && !self.is_entry_awaited(id, entry);
        let (key, feeds) = (is_eligible.then(|| self.keyspaces.hash_name(entry.name))?, &self.observers.feeds);
        let (mut group_indexes, mut lost_trigger_indexes, mut epoch) = (Vec::new(), Vec::new(), entry.epoch);
        let is_leaving = can_leave && {
            for (group_index, acknowledged_epoch) in keyspace.iter_acknowledgements(key, feeds) {
                group_indexes.push(group_index);
                epoch = epoch.max(acknowledged_epoch);
            }
            group_indexes.sort_unstable();
            let is_lost = |trigger: &&Trigger| {
                self.observers.decisions.has_lost_race(trigger, entry.name)
                    || self.has_lost_source_race(keyspace, trigger, entry.name)
                    || self.is_presumed_loser(keyspace, trigger, entry.name)
            };
            lost_trigger_indexes.extend(keyspace.triggers.iter().filter(is_lost).map(|trigger| trigger.index));
            let is_fired = |trigger: &Trigger| match residency {
                _ if lost_trigger_indexes.contains(&trigger.index) => false,
                Residency::Stub(_) if trigger.condition.as_threshold().is_some() => feeds.has_event(trigger.index, key),
                Residency::Stub(summary) => {
                    can_fire_for_round(&trigger.condition, summary == Summary::Closed { has_conflict: true })
                }
                _ => is_firing_when_sealed(&keyspace.definition, trigger, cell),
            };
            are_events_acknowledged(&keyspace.triggers, &group_indexes, &self.cold.eviction.deferred_groups, is_fired)
                && !self.is_key_marked(keyspace, entry.name)
        };
        if is_leaving {
            freed_bytes += ENTRY_BYTES + entry.name.len() + keyspace.get_totals_bytes(entry.name);
        } else if !can_have_stub || is_closed && freed_bytes == 0 {
            return None;
        }
        if self.is_key_pinned(keyspace, key) {
            return None;
        }
        let (name, stamp) = (entry.name.to_vec(), self.cold.stamps.convert_epoch(epoch));
        let victim = Victim {
            entry_id: id,
            hash: key.hash,
            name,
            stamp,
            cell: cell.clone(),
            recent_mask: keyspace.find_recent_mask(entry),
            is_complete: residency.is_complete(),
            may_have_record: residency != Residency::Unstored || keyspace.layout != Layout::Cell,
            is_split,
            group_indexes,
            can_leave,
            lost_trigger_indexes,
        };
        Some((victim, freed_bytes))
    }

    /// An increment is not a join. Unless `late_increments` loads the key for it, none may follow in a column that the record
    /// of the closed `cell` has.
    ///
    /// A move copies into a column that gets no increment. A key that closed before its end has no other column, unless
    /// the suspension of a restore has let it accept a replay.
    fn can_evict_counters(&self, keyspace: &Keyspace, cell: &Cell) -> bool {
        let copy_timestamp = keyspace.definition.moved_from.map(|source| source.copy_timestamp);
        let is_copied =
            |timestamp| keyspace.lacks_keys && !self.gate.is_suspended_by_restore() && cell.is_final(timestamp);
        keyspace.is_final(cell)
            || self.cold.late_increments.is_enabled() && self.cold.is_over_threshold()
            || keyspace.definition.is_receiving_keys()
            || copy_timestamp.is_some_and(is_copied)
            || self.is_final_in_snapshot(keyspace, cell)
    }

    /// Whether a scan has yet to report `entry`, which is in the current keyspace.
    fn is_entry_awaited(&self, id: EntryId, entry: Entry<'_>) -> bool {
        self.observers.scans.is_entry_awaited(&self.keyspaces[self.cold.eviction.keyspace_index], id, entry.epoch)
    }

    fn has_undecided_race(&self, keyspace: &Keyspace, name: &[u8]) -> bool {
        // A checkpoint, a state delta and a move bring the claims after the keys, which may not fit in memory.
        let may_lack_claims = keyspace.watermark == 0 || self.cold.pacing.is_repair_short_of_memory();
        !may_lack_claims
            && keyspace.triggers.iter().any(|trigger| self.observers.decisions.can_enter_race(trigger, name))
    }

    /// The destination of a move decides no claim before the move ends. It gets exactly the claims of its source.
    fn has_lost_source_race(&self, keyspace: &Keyspace, trigger: &Trigger, name: &[u8]) -> bool {
        let original = self.find_source_trigger(keyspace, trigger);
        original.is_some_and(|original| self.observers.decisions.has_lost_race(original, name))
    }

    /// No race is decided before the end of a repair or a restore. `Keyspace::load_claimed_key` corrects a wrong guess.
    fn is_presumed_loser(&self, keyspace: &Keyspace, trigger: &Trigger, name: &[u8]) -> bool {
        self.cold.can_evict_presumed_losers
            && self.cold.is_over_threshold()
            && self.cold.pacing.is_recovering()
            && keyspace.layout == Layout::Cell
            && self.observers.decisions.is_race_full_without(trigger, name)
    }

    /// A checkpoint has the marks of only those keys that have an entry.
    fn is_key_marked(&self, keyspace: &Keyspace, name: &[u8]) -> bool {
        self.inactive_groups
            .iter()
            .any(|group| group.keyspace_index == keyspace.index && group.marked_keys.contains(name))
    }

    fn select_victims(&mut self, mut victims: Vec<Victim>, mut freed_bytes: usize) -> Phase {
        let Eviction { keyspace_index, cursor, period_epochs: [idle_epoch, _], .. } = self.cold.eviction;
        let (keyspace, batch_bytes) = (&self.keyspaces[keyspace_index], self.get_selection_bytes() as usize);
        let epochs = 0..match self.cold.is_over_threshold() {
            true if self.cold.is_urgent() => Epoch::MAX,
            true => idle_epoch,
            false => self.cold.routine.get_idle_epoch(1),
        };
        let (mut cursor, mut budget, mut cell_indexes) = (cursor.unwrap_or(0), STEP_COST, Vec::new());
        let is_at_end = keyspace.table.visit_entries(&mut cursor, epochs, &mut budget, |id, entry| {
            let Some((victim, size)) = self.examine_entry(keyspace, id, entry) else { return EXAMINATION_COST };
            victims.push(victim);
            cell_indexes.extend((keyspace.layout == Layout::Cell).then(|| get_cell_index(entry)));
            freed_bytes += size;
            SELECTION_COST + size / 16
        });
        let keyspace = &mut self.keyspaces[keyspace_index];
        for cell_index in cell_indexes {
            keyspace.cold.selected.insert(cell_index, Default::default());
            if keyspace.cold.get_residency(cell_index) == Residency::Unstored {
                keyspace.cold.set_residency(cell_index, Residency::Stored);
            }
        }
        self.cold.eviction.cursor = (!is_at_end).then_some(cursor);
        if !is_at_end && freed_bytes < batch_bytes && victims.len() < MAX_BATCH_KEY_COUNT {
            return Phase::Selecting { victims, freed_bytes };
        }
        if victims.is_empty() { Phase::Idle } else { self.begin_flush(victims) }
    }

    fn begin_flush(&mut self, victims: Vec<Victim>) -> Phase {
        let keyspace = &self.keyspaces[self.cold.eviction.keyspace_index];
        self.cold.eviction.group_count = keyspace.count_groups();
        let has_maps = matches!(keyspace.get_type(), LatticeType::Map(_));
        let flush = Flush {
            disk: self.cold.disk.clone().expect("only a store with a disk is over its threshold"),
            file_number: self.cold.files.allocate_number(),
            // The number of a file that is not written stays unused.
            auxiliary_file_number: if has_maps { self.cold.files.allocate_number() } else { 0 },
            min_indexed_member_count: self.find_min_indexed_member_count(),
            is_keyspace_closed: keyspace.get_seal_state() != SealState::Open,
            layout: self.cold.filter_cache.select_layout(&[]),
            series: Series::new(keyspace).with_stamps(&self.cold.stamps),
            triggers: keyspace.triggers.clone(),
            deferred_groups: self.cold.eviction.deferred_groups.clone(),
            hasher: KeyHasher::new(&self.schema, keyspace),
            stamps: self.cold.can_stamp_pieces.then(|| self.cold.stamps.clone()),
            can_stamp_events: self.cold.can_stamp_events,
        };
        // The threads of the background lane have a low priority, which would delay this on a saturated machine.
        let lane = if self.cold.is_urgent() { ColdLane::Repair } else { ColdLane::Background };
        Phase::Writing(self.cold.jobs.spawn_job(lane, move || flush.write_files(victims)))
    }

    fn finish_flush(&mut self, result: Result<FlushResult, ColdError>) -> Phase {
        let FlushResult { files, keys, mut new_key_count, mut digest_increase, lookup_errors } = match result {
            Ok(result) => {
                self.cold.eviction.write_error = None;
                result
            }
            Err(error) => {
                self.cold.eviction.write_error = Some(match error {
                    ColdError::Io(error) => error,
                    damage => std::io::Error::other(damage),
                });
                FlushResult::default()
            }
        };
        lookup_errors.iter().for_each(|error| self.cold.jobs.report_error(error));
        if keys.is_empty() && lookup_errors.is_empty() {
            self.pause_eviction();
        }
        for file in files.into_iter().map(Arc::new) {
            self.cold.counters.flushed_bytes += file.get_size();
            self.cold.filter_cache.count_new_file(&file);
            let keyspace = &mut self.keyspaces[self.cold.eviction.keyspace_index];
            if keyspace.is_retired() {
                self.cold.files.add_obsolete_files([file]);
            } else {
                if !keyspace.cold.has_files() {
                    keyspace.cold.totals.swept_group_count = self.cold.eviction.group_count;
                }
                keyspace.cold.files.push(file);
                keyspace.cold.has_new_files = true;
                self.cold.late_increments.track_keyspace(keyspace);
                keyspace.cold.overlap_count += new_key_count;
                keyspace
                    .cold
                    .totals
                    .add_flush(std::mem::take(&mut new_key_count), std::mem::take(&mut digest_increase));
                self.plan_merge(self.cold.eviction.keyspace_index);
            }
        }
        if !keys.is_empty() {
            self.reopen_sweeps(self.cold.eviction.keyspace_index, self.cold.eviction.deferred_groups.clone());
        }
        Phase::Releasing(keys)
    }

    fn release_keys(&mut self, mut keys: Vec<FlushedKey>) -> Phase {
        let start = keys.len().saturating_sub(STEP_COST / RELEASE_COST);
        self.prefetch_released_keys(&keys[start..]);
        keys.drain(start..).for_each(|key| self.release_key(key));
        if !keys.is_empty() {
            return Phase::Releasing(keys);
        }
        self.keyspaces[self.cold.eviction.keyspace_index].cold.selected.clear();
        self.refresh_memory_bytes();
        Phase::Idle
    }

    fn prefetch_released_keys(&self, keys: &[FlushedKey]) {
        let (keyspace_index, mut queue) = (self.cold.eviction.keyspace_index, PrefetchQueue::default());
        keys.iter().for_each(|key| queue.push_address(key.name.as_ptr()));
        queue.issue_prefetches();
        let mut targets =
            Vec::from_iter(keys.iter().map(|key| self.keyspaces.locate_name(keyspace_index as u32, &key.name)));
        self.keyspaces.prefetch_targets(&mut targets, |_| Access::Summary);
        self.keyspaces[keyspace_index].queue_event_addresses(&targets, &self.observers, &mut queue);
        queue.issue_prefetches();
    }

    /// A key that was loaded or closed since its selection, or a closed one that has changed, is no longer selected.
    fn release_key(&mut self, FlushedKey { name, summary, number, group_indexes, is_settled, totals, .. }: FlushedKey) {
        let (key, keyspace) = (self.keyspaces.hash_name(&name), &self.keyspaces[self.cold.eviction.keyspace_index]);
        let found = keyspace.table.find_entry(key).filter(|&(id, entry)| !self.is_entry_awaited(id, entry));
        let found = found.filter(|_| !self.is_key_pinned(keyspace, key));
        let Some((id, entry)) = found else { return };
        let (cell_index, layout) = (get_cell_index(entry), keyspace.layout);
        let close_timestamp = keyspace.read_entry(entry).get_close_timestamp();
        let is_number_unchanged = number.map(|number| layout.trim_number(&number) == layout.trim_number(entry.value));
        let can_leave = |(group_index, epoch)| {
            group_indexes.binary_search(&group_index).is_ok()
                && !self.observers.scans.is_acknowledgement_awaited(keyspace, epoch)
        };
        let mut deferred_groups = self.cold.eviction.deferred_groups.clone();
        deferred_groups.retain(|index| group_indexes.binary_search(index).is_err());
        let is_removable = is_settled
            && !keyspace.definition.is_ranked
            && deferred_groups.iter().all(|&index| self.is_group_awaiting_sweep(keyspace, index))
            && keyspace.count_groups() == self.cold.eviction.group_count
            && keyspace.iter_acknowledgements(key, &self.observers.feeds).all(can_leave)
            && !self.is_key_marked(keyspace, &name);
        let keyspace = &mut self.keyspaces[self.cold.eviction.keyspace_index];
        let later_events = match is_number_unchanged {
            Some(is_unchanged) => (is_unchanged && is_removable).then(Cell::default),
            None => keyspace.cold.selected.remove(&cell_index),
        };
        let Some(later_events) = later_events else { return };
        let is_removable = is_removable && later_events.is_bottom();
        for group_index in deferred_groups.into_iter().filter(|_| is_removable) {
            self.repeat_sweep(group_index, close_timestamp);
            self.observers.feeds.skip_event(group_index, key);
        }
        let keyspace = &mut self.keyspaces[self.cold.eviction.keyspace_index];
        let later_cell = (summary == Some(Summary::Members)).then(|| later_events.clone());
        let evicted = match summary {
            _ if is_removable => keyspace.evict_key(key, id, &mut self.observers),
            Some(Summary::Closed { .. }) if !later_events.is_bottom() => return,
            // A tally at its cap takes no memory, and absorbs further events. A saturated one has its events.
            Some(summary @ Summary::Tally { .. })
                if keyspace.cells[cell_index].value.get_number(keyspace.get_type())
                    == Some(keyspace.get_tally_cap())
                    && keyspace.cells[cell_index].value.get_heap_size() == 0 =>
            {
                keyspace.evict_value((key, id), keyspace.cells[cell_index].value.clone(), summary, &mut self.observers)
            }
            Some(summary) => keyspace.evict_value((key, id), later_events.value, summary, &mut self.observers),
            None => return,
        };
        keyspace.cold.cached_keys.remove_key(key);
        let mut totals_bytes = 0;
        if let Some(Cell { value: later_value, .. }) = later_cell {
            let maps = &mut keyspace.cold.split_maps;
            let old_totals = if is_removable {
                maps.remove_map(&name)
            } else {
                maps.insert_map(&name, totals.clone(), &later_value)
            };
            totals_bytes = if is_removable { old_totals.get_heap_size() } else { 0 };
            [old_totals, totals].into_iter().for_each(|totals| self.maintenance.release_value(totals));
            // The reads of the old totals have ended.
            self.observers.watches.trigger_watch(WatchId::new(keyspace.get_table_id(), key.hash));
            self.cold.counters.load_count += 1;
        }
        let freed_bytes = (totals_bytes + evicted.get_heap_size() + usize::from(is_removable) * ENTRY_BYTES) as u64;
        self.cold.eviction.rotation_bytes += freed_bytes;
        self.cold.eviction.unmeasured_bytes += freed_bytes;
        self.cold.loads.raise_allowance(freed_bytes, self.get_batch_bytes());
        self.maintenance.release_value(evicted);
    }
}
