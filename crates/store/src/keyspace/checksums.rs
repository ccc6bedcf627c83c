//! Detects a change of a cell that no join has made, such as a flipped bit.
//!
//! The cell is verified before it is read, joined or written to a file. A mismatch stops the process, so its files still
//! have the right value, and the next start loads that. A large value verifies its elements itself.

use latchdb_lattice::{Lattice, combine_words, require_integrity};

use super::Keyspace;
use super::cell::Cell;

/// An unused cell has the checksum 0, which `Keyspace::checksums` need not store.
#[inline(always)]
fn compute_checksum(cell: &Cell) -> u32 {
    if cell.is_bottom() {
        return 0;
    }
    let close_timestamp = cell.get_close_timestamp().map_or(0, |timestamp| !timestamp);
    combine_words([cell.value.compute_checksum(), close_timestamp]) as u32
}

impl Keyspace {
    /// # Panics
    /// If the cell differs from its checksum.
    #[inline(always)]
    pub fn get_verified_cell(&self, cell_index: u32) -> &Cell {
        let cell = &self.cells[cell_index];
        require_integrity(self.checksums.get_element(cell_index) == compute_checksum(cell));
        cell
    }

    /// The caller calls `update_checksum` after its change.
    pub fn get_verified_cell_mut(&mut self, cell_index: u32) -> &mut Cell {
        self.get_verified_cell(cell_index);
        &mut self.cells[cell_index]
    }

    /// Call it after each change to the cell, which was verified before that change.
    #[inline(always)]
    pub fn update_checksum(&mut self, cell_index: u32) {
        self.checksums.replace_element(cell_index, compute_checksum(&self.cells[cell_index]));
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

    #[test]
    fn change_of_an_open_value_is_detected() {
        let [cell, changed] = [2, 3].map(|number| Cell::new(Max::new(number).into()));
        assert!(is_change_detected(cell, changed), "the change is not detected");
    }

    #[test]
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

    /// A known issue: see `journal/bugs/corruption_of_close_or_catalog.md`.
    #[test]
    #[should_panic(expected = "the change is not detected")]
    fn change_of_a_decoded_keyspace_definition_is_detected() {
        let mut keyspace = build_keyspace(Cell::new(Max::new(2).into()));
        keyspace.definition.is_sealable = false;
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| keyspace.accepts_seal()));
        assert!(result.is_err(), "the change is not detected");
    }

    #[test]
    fn change_of_a_closed_value_or_of_its_timestamp_is_detected() {
        let is_detected = |changed| is_change_detected(build_closed_cell(2, 100), changed);
        let cells = [build_closed_cell(2, 100), build_closed_cell(3, 100), build_closed_cell(2, 101)];
        assert_eq!(cells.map(is_detected), [false, true, true]);
        assert!(is_detected(Cell::new(Max::new(2).into())));
    }
}
