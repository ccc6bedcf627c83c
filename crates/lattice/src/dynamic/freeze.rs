//! Freeing the metadata of a value that can no longer grow.

use crate::pieces::{Cursor, Omissions, append_piece};
use crate::{Lattice, LatticeType, Value};

const STEP_SIZE: usize = 2 << 10;

/// The progress of [`Value::freeze_step`]. The default is the start of a value.
#[derive(Clone, Debug, Default)]
pub struct FreezeCursor(Cursor);

impl Value {
    /// Calls [`Tally::freeze`](crate::Tally::freeze) and [`Slots::freeze`](crate::Slots::freeze) throughout the value.
    /// It changes the answer to no query. Call it only on a value that contains every update at any replica.
    pub fn freeze(&mut self, lattice_type: &LatticeType) {
        let mut cursor = FreezeCursor::default();
        while !self.freeze_step(lattice_type, &mut cursor) {}
    }

    /// Does [`freeze`](Value::freeze) for a few hundred members. Returns whether the whole value is frozen.
    pub fn freeze_step(&mut self, lattice_type: &LatticeType, cursor: &mut FreezeCursor) -> bool {
        match (&mut *self, lattice_type) {
            (Value::Tally(tally), _) => _ = tally.freeze(),
            (Value::Slots(slots), LatticeType::Slots { slot_count }) => _ = slots.freeze(*slot_count),
            _ if lattice_type.is_freezable() => {
                // A frozen tally is above its unfrozen form, so joining a frozen piece freezes that part of the value.
                let mut piece = Vec::new();
                let omissions = Omissions { event_hashes: true, slot_timestamps: false };
                let is_finished = append_piece(self, &mut piece, &mut cursor.0, STEP_SIZE, omissions);
                let frozen = Value::decode(lattice_type, &mut piece.as_slice()).expect("the value has lattice_type");
                self.join_with(&frozen, lattice_type);
                return is_finished;
            }
            _ => {}
        }
        true
    }
}
