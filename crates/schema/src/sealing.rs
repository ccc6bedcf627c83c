//! Rounds that need a `SEAL`, and the seal of a whole keyspace.

use latchdb_lattice::{LatticeType, Slots};
use serde::{Deserialize, Serialize};

use crate::{Keyspace, Schema, SchemaError};

/// The progress of `schema seal`. It only advances. It also depends on the frontier, so `Schema::apply_change` must not test it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SealState {
    Open,
    /// Every key is closed, but updates that other replicas have accepted may still arrive.
    Sealing,
    /// Every key is final.
    Sealed,
}

impl Keyspace {
    /// Returns the `n` of `slots(n)` as the schema file states it, or `None` for another type.
    pub fn get_slot_count(&self) -> Option<u32> {
        let LatticeType::Slots { slot_count } = self.lattice_type else { return None };
        Some(slot_count - u32::from(self.requires_seal))
    }

    /// Whether `BeginSeal` is applied, and neither `FinishSeal` nor a retirement is.
    pub fn is_sealing(&self) -> bool {
        self.seal_state == SealState::Sealing && !self.is_retired
    }

    /// Returns the type as the schema file states it.
    pub fn get_declared_type(&self) -> LatticeType {
        self.get_slot_count().map_or_else(|| self.lattice_type.clone(), |slot_count| LatticeType::Slots { slot_count })
    }

    /// Appends the slot that `SEAL` fills. The close timestamp of the array is then the maximum of the earliest `SEAL`
    /// and of each slot's earliest write.
    pub(crate) fn add_seal_slot(&mut self) -> Result<(), SchemaError> {
        match &mut self.lattice_type {
            LatticeType::Slots { slot_count } if *slot_count < Slots::SLOT_LIMIT && !self.requires_seal => {
                *slot_count += 1;
                self.requires_seal = true;
                Ok(())
            }
            other => Err(SchemaError::InvalidKeyspace {
                keyspace: self.name.clone(),
                reason: format!(
                    "requires_seal does not apply to type {other}: expected slots(n) with n below {}",
                    Slots::SLOT_LIMIT
                ),
            }),
        }
    }
}

impl Schema {
    /// Fails for a keyspace that cannot be sealed.
    pub fn find_seal_state(&self, name: &str) -> Result<SealState, SchemaError> {
        let keyspace = self.require_keyspace(name)?;
        keyspace.check_modifiable().map(|()| keyspace.seal_state)
    }

    pub(crate) fn get_modifiable_keyspace(&mut self, name: &str) -> Result<&mut Keyspace, SchemaError> {
        let keyspace = self.require_keyspace(name)?;
        keyspace.check_modifiable()?;
        let index = keyspace.index as usize;
        Ok(&mut self.keyspaces[index])
    }

    /// Records a seal that is no catalog change: the watermark has reached the close timestamp of the keyspace at `index`.
    pub fn mark_sealed(&mut self, index: u32) {
        self.keyspaces[index as usize].seal_state = SealState::Sealed;
    }

    pub(crate) fn advance_seal(&mut self, name: &str, state: SealState) -> Result<(), SchemaError> {
        let keyspace = self.get_modifiable_keyspace(name)?;
        keyspace.seal_state = keyspace.seal_state.max(state);
        Ok(())
    }
}
