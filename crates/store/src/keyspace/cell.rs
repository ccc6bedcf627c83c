//! The value of a key that does not fit in its table entry.

use latchdb_command::Timestamp;
use latchdb_encoding::{Reader, put_varint};
use latchdb_lattice::{Lattice, LatticeType, Value};
use latchdb_schema::Keyspace as Definition;

use crate::Epoch;

/// The cost of one `Releaser::poll`, in units of `STEP_BUDGET`.
pub const RELEASE_COST: usize = 1000;

/// The close timestamp of a key that is not closed.
const OPEN: Timestamp = Timestamp::MAX;

/// Aligned so that it lies in one cache line.
#[derive(Clone, Debug, PartialEq)]
#[repr(align(32))]
pub struct Cell {
    pub value: Value,
    /// The earliest `Seal`, or the latest of the slots' earliest writes. It only falls.
    close_timestamp: Timestamp,
}

const _: () = assert!(size_of::<Cell>() == 32);

impl Default for Cell {
    fn default() -> Cell {
        Cell::new(Value::Bottom)
    }
}

impl Cell {
    #[inline(always)]
    pub const fn new(value: Value) -> Cell {
        Cell { value, close_timestamp: OPEN }
    }

    #[inline(always)]
    pub fn get_close_timestamp(&self) -> Option<Timestamp> {
        Some(self.close_timestamp).filter(|&timestamp| timestamp != OPEN)
    }

    #[inline(always)]
    pub fn is_final(&self, watermark: Timestamp) -> bool {
        self.get_close_timestamp().is_some_and(|timestamp| timestamp <= watermark)
    }

    #[inline(always)]
    pub fn is_bottom(&self) -> bool {
        self.value.is_bottom() && self.close_timestamp == OPEN
    }

    /// Returns a cell without a value.
    pub fn copy_close_timestamp(&self) -> Cell {
        Cell { value: Value::Bottom, close_timestamp: self.close_timestamp }
    }

    /// Returns whether the close timestamp fell.
    #[inline(always)]
    pub fn close_at(&mut self, timestamp: Timestamp) -> bool {
        let is_earlier = timestamp < self.close_timestamp;
        self.close_timestamp = self.close_timestamp.min(timestamp);
        is_earlier
    }

    /// Closes a slot array that is full. Call it after every change to the value.
    #[inline(always)]
    pub fn close_if_full(&mut self, lattice_type: &LatticeType) {
        if let (Value::Slots(slots), LatticeType::Slots { slot_count }) = (&self.value, lattice_type) {
            self.close_at(slots.get_close_timestamp(*slot_count).unwrap_or(OPEN));
        }
    }

    pub fn has_conflict(&self) -> bool {
        matches!(&self.value, Value::Slots(slots) if slots.has_conflict())
    }

    /// Joins another part of the same key, in time proportional to the smaller part.
    pub fn join_cell(&mut self, mut other: Cell, lattice_type: &LatticeType) {
        if other.value.get_heap_size() > self.value.get_heap_size() {
            std::mem::swap(self, &mut other);
        }
        self.close_at(other.close_timestamp);
        self.value.join_with(&other.value, lattice_type);
        self.close_if_full(lattice_type);
    }

    /// Like `join_cell`, for a value that is stored afterwards. The elements of the smaller part get the stamp `epoch`.
    pub fn join_stamped_cell(&mut self, mut other: Cell, epoch: Epoch, lattice_type: &LatticeType) {
        self.value.set_stamp(epoch);
        other.value.set_stamp(epoch);
        self.join_cell(other, lattice_type);
    }

    /// Starts the encoding of a cell, which continues with its value or with one piece of it.
    ///
    /// Every piece repeats the close timestamp, so that a frozen tally never arrives at a key that is still open.
    #[inline(always)]
    pub fn put_header(close_timestamp: Option<Timestamp>, output: &mut Vec<u8>) {
        put_varint(output, close_timestamp.unwrap_or(OPEN).wrapping_add(1));
    }

    /// Reads what `put_header` wrote, as an argument for `close_at`.
    #[inline(always)]
    pub fn read_header(reader: &mut Reader<'_>) -> Option<Timestamp> {
        Some(reader.read_varint()?.wrapping_sub(1))
    }

    /// Joins the encoded cell `payload`, but of each counter only the columns in `column_mask`. Returns whether `self`
    /// changed, or `None` if `payload` is corrupt or not valid for `definition`. Part of it may then have been joined.
    #[inline(always)]
    pub fn join_payload(&mut self, payload: &[u8], definition: &Definition, column_mask: u32) -> Option<bool> {
        let mut reader = Reader::new(payload);
        let close_timestamp = Cell::read_header(&mut reader)?;
        if close_timestamp != OPEN && !definition.is_sealable {
            return None;
        }
        let is_closed_earlier = self.close_at(close_timestamp);
        let is_changed = self.value.join_encoded(&definition.lattice_type, &mut reader, column_mask).ok()?;
        reader.is_empty().then_some(is_changed || is_closed_earlier)
    }
}
