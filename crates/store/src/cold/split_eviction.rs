//! Decides when a `map(tally)` is split, and when its later events move to disk.

use latchdb_lattice::Value;

use super::split_record::iter_members;
use crate::Store;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Residency, Summary};
use crate::table::Entry;

/// A map is split once its events take this fraction of it, and this much. Its totals then need memory of their own.
const EVENT_SHARE_DIVISOR: usize = 2;
const MIN_EVENT_BYTES: usize = 2 << 10;
/// The size of the events is estimated from this many members, and is at least what the members do not explain.
const SAMPLE_MEMBER_COUNT: usize = 64;
const MAX_MEMBER_BYTES: usize = 256;
/// Each flush rewrites the totals, so it waits until the later events take this fraction of their size.
const GROWTH_DIVISOR: usize = 4;
const FULL_SCAN_GROWTH_DIVISOR: usize = 16;
/// Loading a map with fewer members takes a few milliseconds. In a small store, the limit is one for each `BYTES_PER_MEMBER`.
const MIN_INDEXED_MEMBER_COUNT: u64 = 4096;
const THRESHOLD_BYTES_PER_MEMBER: u64 = 1 << 10;

fn estimate_event_bytes(value: &Value) -> usize {
    let (member_count, sample) = (value.count_members(), iter_members(value).take(SAMPLE_MEMBER_COUNT));
    let sample_bytes: usize = sample.map(|(_, tally)| tally.get_heap_size()).sum();
    let estimate = sample_bytes * member_count / member_count.clamp(1, SAMPLE_MEMBER_COUNT);
    estimate.max(value.get_heap_size().saturating_sub(member_count * MAX_MEMBER_BYTES))
}

impl Store {
    /// Lets large keys have auxiliary records. Release 0.5.0 would reject those.
    pub fn enable_auxiliary_records(&mut self) {
        self.cold.can_write_auxiliary_records = true;
    }

    /// Returns the size from which a map gets a rank index, or `None` if no file may have one.
    pub(super) fn find_min_indexed_member_count(&self) -> Option<usize> {
        let count = (self.cold.threshold_bytes / THRESHOLD_BYTES_PER_MEMBER).clamp(2, MIN_INDEXED_MEMBER_COUNT);
        self.cold.can_write_auxiliary_records.then_some(count as usize)
    }

    /// Whether a flush of `cell` would write it as a split map.
    pub(super) fn should_split_map(&self, keyspace: &Keyspace, cell: &Cell, residency: Residency) -> bool {
        match residency {
            Residency::Stub(Summary::Members) => true,
            _ if !(self.cold.can_write_auxiliary_records && keyspace.can_split_maps() && residency.is_complete()) => {
                false
            }
            _ if !self.cold.is_over_threshold() => false,
            // In a store without room for its totals, any split helps as little as any other.
            _ if self.cold.threshold_bytes < MIN_EVENT_BYTES as u64 => estimate_event_bytes(&cell.value) > 0,
            _ => {
                estimate_event_bytes(&cell.value)
                    >= MIN_EVENT_BYTES.max(cell.value.get_heap_size() / EVENT_SHARE_DIVISOR)
            }
        }
    }

    /// For a key that `should_split_map`, returns whether its events should move to disk, and whether it may leave memory.
    pub(super) fn examine_split_map(&self, keyspace: &Keyspace, entry: Entry<'_>, cell: &Cell) -> (bool, bool) {
        let divisor = if self.cold.eviction.is_full_scan() { FULL_SCAN_GROWTH_DIVISOR } else { GROWTH_DIVISOR };
        let has_grown = cell.value.get_heap_size() > keyspace.get_totals_bytes(entry.name) / divisor;
        // The members of a final key can still be arriving.
        let is_receiving_keys = self.cold.pacing.is_catching_up() || keyspace.lacks_keys;
        let is_idle =
            entry.epoch < self.cold.routine.get_idle_epoch(1) || keyspace.is_final(cell) && !is_receiving_keys;
        // A key of a keyspace with a new threshold trigger is being loaded.
        let is_eligible = keyspace.can_split_maps();
        (is_eligible && has_grown && self.cold.is_over_threshold(), is_eligible && is_idle)
    }
}

impl Keyspace {
    /// Returns the memory of the totals of the key `name`, or 0 unless it is a split map.
    pub(super) fn get_totals_bytes(&self, name: &[u8]) -> usize {
        self.cold.split_maps.find_map(name).map_or(0, |map| map.totals.get_heap_size())
    }
}
