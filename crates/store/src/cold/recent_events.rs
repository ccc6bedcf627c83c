//! Remembers which events the tallies in memory gain while a peer is absent, so that a state delta omits the others.
//!
//! An event has no room for a stamp. So each changed tally gets a **mark** of 8 bytes instead: when it last changed before
//! the tracking began, and a mask with one bit for each later event, chosen by its hash. The mask selects every later
//! event, and a few earlier ones. A tally without a mark is sent whole.

use latchdb_lattice::{Lattice, LatticeType, Tally, Value};

use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Layout, get_cell_index};
use crate::table::{Entry, SparseArray};
use crate::{Epoch, Store};

/// The low bits of a mark are its mask. The others count the epochs from the earlier change to the start of the tracking.
const MASK_BIT_COUNT: u32 = 56;
const FULL_MASK: u64 = (1 << MASK_BIT_COUNT) - 1;
/// The leaves of a larger tally have stamps, and filtering it would exceed the step of a scan.
const MAX_FILTERED_BYTES: usize = 16 << 10;

fn get_mask_bit(event_hash: u64) -> u64 {
    1 << (event_hash % u64::from(MASK_BIT_COUNT))
}

/// What a tally in memory has gained.
#[derive(Clone, Copy)]
pub enum Growth {
    /// The events of its cold record, which has their stamps.
    ColdRecord,
    Event {
        event_hash: u64,
    },
    Unknown,
}

/// Divides the events of one tally, other than those of its cold record, by their age.
#[derive(Clone, Copy)]
pub struct RecentMask {
    /// No event outside the mask has changed after this epoch.
    pub earlier_epoch: Epoch,
    bits: u64,
}

impl RecentMask {
    pub fn may_be_recent(&self, event_hash: u64) -> bool {
        self.bits & get_mask_bit(event_hash) != 0
    }
}

/// The marks of one keyspace of tallies.
#[derive(Default)]
pub struct RecentEvents {
    /// `None` while nothing is tracked.
    start_epoch: Option<Epoch>,
    /// By cell index. A cell without a mark has 0.
    marks: SparseArray<u64>,
}

impl RecentEvents {
    /// Call it after each change to a cell, whose entry had `previous_epoch` until then.
    #[inline(always)]
    pub fn record_growth(&mut self, cell_index: u32, previous_epoch: Epoch, growth: Growth) {
        if let Some(start_epoch) = self.start_epoch {
            self.extend_mark(cell_index, start_epoch.saturating_sub(previous_epoch), growth);
        }
    }

    #[inline(never)]
    fn extend_mark(&mut self, cell_index: u32, epoch_count: Epoch, growth: Growth) {
        let mark = match self.marks.get_element(cell_index) {
            0 if epoch_count == 0 => FULL_MASK,
            0 => u64::from(epoch_count.min(u8::MAX.into())) << MASK_BIT_COUNT,
            mark => mark,
        };
        let added_bits = match growth {
            Growth::ColdRecord => 0,
            Growth::Event { event_hash } => get_mask_bit(event_hash),
            Growth::Unknown => FULL_MASK,
        };
        self.marks.set_element(cell_index, mark | added_bits);
    }

    /// Returns the memory that `record_growth` and `select_changes` read, for the caller to prefetch.
    #[inline(always)]
    pub fn find_mark(&self, cell_index: u32) -> Option<&u64> {
        self.marks.find_element(cell_index)
    }

    /// Call it when a compaction moves a cell.
    pub fn move_mark(&mut self, old_index: u32, index: u32) {
        let mark = self.marks.replace_element(old_index, 0);
        self.marks.replace_element(index, mark);
    }

    /// Returns `None` if any event of the cell may be recent.
    #[inline(always)]
    fn find_mask(&self, cell_index: u32) -> Option<RecentMask> {
        let (start_epoch, mark) = (self.start_epoch?, self.marks.get_element(cell_index));
        let mask =
            RecentMask { earlier_epoch: start_epoch - (mark >> MASK_BIT_COUNT) as Epoch, bits: mark & FULL_MASK };
        (mark != 0 && mask.bits != FULL_MASK).then_some(mask)
    }

    /// Returns a part of `cell` with every event that has changed in `since` or later, unless its cold record has that
    /// change. Returns `None` if only the whole cell is certain to have them.
    #[inline(always)]
    pub fn select_changes(&self, cell_index: u32, cell: &Cell, since: Epoch) -> Option<Cell> {
        let mask = self.find_mask(cell_index).filter(|mask| mask.earlier_epoch < since)?;
        let events = iter_open_events(cell).filter(|_| cell.value.get_heap_size() <= MAX_FILTERED_BYTES)?;
        Some(build_tally_cell(events.filter(|&(event_hash, _)| mask.may_be_recent(event_hash))))
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.marks.get_memory_bytes()
    }
}

/// Yields `(hash, amount)` in the order of the hashes, if `cell` is an open tally that has its events.
pub(super) fn iter_open_events(cell: &Cell) -> Option<impl Iterator<Item = (u64, u64)>> {
    match &cell.value {
        Value::Tally(tally) if cell.get_close_timestamp().is_none() => tally.iter_events(),
        _ => None,
    }
}

/// `events` are some of those of `iter_open_events`, so they reach no cap.
pub(super) fn build_tally_cell(events: impl Iterator<Item = (u64, u64)>) -> Cell {
    let tally = Tally::from_ascending_events(events);
    Cell::new(if tally.is_bottom() { Value::Bottom } else { Value::Tally(tally) })
}

impl Keyspace {
    pub(super) fn find_recent_mask(&self, entry: Entry<'_>) -> Option<RecentMask> {
        (self.layout == Layout::Cell).then(|| self.cold.recent_events.find_mask(get_cell_index(entry)))?
    }
}

impl Store {
    /// Makes state deltas omit the earlier events of the tallies that change while `is_tracking`. Call it regularly.
    pub fn track_recent_events(&mut self, is_tracking: bool) {
        let was_tracking = std::mem::replace(&mut self.cold.is_tracking_events, is_tracking);
        if is_tracking == was_tracking {
            return;
        }
        let start_epoch = is_tracking.then(|| self.advance_epoch());
        for index in self.keyspaces.get_resident_indexes().to_vec() {
            let keyspace = &mut self.keyspaces[index];
            if matches!(keyspace.get_type(), LatticeType::Tally { .. }) {
                keyspace.cold.recent_events = RecentEvents { start_epoch, marks: SparseArray::default() };
            }
        }
    }
}
