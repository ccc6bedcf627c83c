//! Detects a change of a closed value or a round that no join has made, such as a flipped bit.
//!
//! The value is verified before it is read, joined or written to a file. A mismatch stops the process, so its files still
//! have the right value, and the next start loads that.

use std::cell::RefCell;

use latchdb_lattice::Value;

use super::Keyspace;
use super::cell::Cell;

/// Bounds the work that a verification adds to one query.
const MAX_CLOSED_VALUE_BYTES: usize = 8 << 10;
/// Bounds the work that it adds to one `FILL`.
const MAX_OPEN_ROUND_BYTES: usize = 1 << 10;
/// Stands for a cell without a checksum.
const NO_CHECKSUM: u32 = 0;

thread_local! {
    static DIGEST_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[inline(always)]
fn needs_checksum(cell: &Cell) -> bool {
    match cell.get_close_timestamp() {
        Some(_) => cell.value.get_heap_size() <= MAX_CLOSED_VALUE_BYTES,
        None => matches!(cell.value, Value::Slots(_)) && cell.value.get_heap_size() <= MAX_OPEN_ROUND_BYTES,
    }
}

/// Freezing a value and indexing its standings do not change the result, which is never `NO_CHECKSUM`.
#[inline(never)]
fn compute_checksum(cell: &Cell) -> u32 {
    let close_timestamp = cell.get_close_timestamp();
    let digest =
        DIGEST_BUFFER.with_borrow_mut(|buffer| cell.value.compute_digest_in(close_timestamp.is_some(), buffer));
    let bits = digest as u64 ^ close_timestamp.map_or(0, |timestamp| !timestamp);
    (bits as u32 ^ (bits >> u32::BITS) as u32).max(1)
}

impl Keyspace {
    /// # Panics
    /// If the cell differs from its checksum.
    #[inline(always)]
    pub fn get_verified_cell(&self, cell_index: u32) -> &Cell {
        let (cell, checksum) = (&self.cells[cell_index], self.checksums.get_element(cell_index));
        if checksum != NO_CHECKSUM && checksum != compute_checksum(cell) {
            self.report_corruption();
        }
        cell
    }

    #[cold]
    fn report_corruption(&self) -> ! {
        panic!(
            "a value of keyspace {:?} differs from its checksum, so the memory of this machine is faulty. The data \
             directory is intact: start the replica again",
            self.definition.name
        )
    }

    /// Call it after each change to the cell, which was verified before that change.
    #[inline(always)]
    pub(super) fn update_checksum(&mut self, cell_index: u32) {
        let cell = &self.cells[cell_index];
        let checksum = if needs_checksum(cell) { compute_checksum(cell) } else { NO_CHECKSUM };
        self.checksums.replace_element(cell_index, checksum);
    }
}

#[cfg(test)]
mod tests {
    use latchdb_lattice::{Max, Set};
    use latchdb_schema::Schema;

    use super::*;

    fn build_keyspace(cell: Cell) -> Keyspace {
        let schema = Schema::parse("keyspaces.best = { type = 'max', sealable = true }", &[]).unwrap();
        let mut keyspace = Keyspace::new(1, schema.get_keyspaces()[0].clone());
        keyspace.cells.push(cell);
        keyspace.update_checksum(0);
        keyspace
    }

    fn build_closed_cell(number: i64, close_timestamp: u64) -> Cell {
        let mut cell = Cell::new(Max::new(number).into());
        cell.close_at(close_timestamp);
        cell
    }

    fn is_change_detected(cell: Cell, changed: Cell) -> bool {
        let mut keyspace = build_keyspace(cell);
        keyspace.cells[0] = changed;
        std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| _ = keyspace.get_verified_cell(0))).is_err()
    }

    /// A known issue: see `journal/bugs/corruption_of_large_or_open_value.md`.
    #[test]
    #[should_panic(expected = "the change is not detected")]
    fn change_of_an_open_value_is_detected() {
        let [cell, changed] = [2, 3].map(|number| Cell::new(Max::new(number).into()));
        assert!(is_change_detected(cell, changed), "the change is not detected");
    }

    /// A known issue, like the previous one.
    #[test]
    #[should_panic(expected = "the change is not detected")]
    fn change_of_a_large_closed_value_is_detected() {
        let [cell, changed] = [0..1000u32, 1..1001].map(|members| {
            let mut set = Set::default();
            members.for_each(|member| _ = set.insert(&member.to_le_bytes()));
            let mut cell = Cell::new(set.into());
            cell.close_at(100);
            cell
        });
        assert!(is_change_detected(cell, changed), "the change is not detected");
    }

    #[test]
    fn change_of_a_closed_value_or_of_its_timestamp_is_detected() {
        let is_detected = |changed| is_change_detected(build_closed_cell(2, 100), changed);
        let cells = [build_closed_cell(2, 100), build_closed_cell(3, 100), build_closed_cell(2, 101)];
        assert_eq!(cells.map(is_detected), [false, true, true]);
        assert!(is_detected(Cell::new(Max::new(2).into())));
    }
}
