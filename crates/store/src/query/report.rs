//! The explanation of a key's sealing state, for operators.

use latchdb_command::{CommandError, RegionId, Timestamp};
use latchdb_lattice::Slots;
use latchdb_schema::SealState;

use super::cold::build_loading_error;
use crate::Store;
use crate::keyspace::Requirement;
use crate::outcome::get_slots;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyState {
    NotSealable,
    Open {
        missing_slots: Vec<u32>,
    },
    Closed {
        close_timestamp: Timestamp,
        home_region: Option<RegionId>,
    },
    Sealing {
        missing_slots: Vec<u32>,
    },
    /// A round that the seal of its keyspace has made final without a value.
    Incomplete {
        missing_slots: Vec<u32>,
    },
    Final,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyReport {
    pub state: KeyState,
    pub slot_count: Option<u32>,
}

impl Store {
    /// Also describes keys of the catalog.
    pub fn describe_key(&self, key: &[u8]) -> Result<KeyReport, CommandError> {
        let target = self.keyspaces.locate_key(key, true).ok_or_else(|| self.keyspaces.reject_key(key, true))?;
        let keyspace = &self.keyspaces[target.keyspace_index as usize];
        if keyspace.request_if_cold(&target, Requirement::Events) {
            return Err(build_loading_error(key));
        }
        let cell = keyspace.read_key(&target);
        let slot_count = keyspace.definition.get_slot_count();
        let may_lack_slots = slot_count.is_some() && cell.get_close_timestamp().is_none();
        if may_lack_slots && keyspace.request_if_cold(&target, Requirement::Value) {
            return Err(build_loading_error(key));
        }
        let mut filled_indexes = get_slots(&cell).into_iter().flat_map(Slots::iter_filled_indexes).peekable();
        let is_missing = |index: &u32| filled_indexes.next_if_eq(index).is_none();
        let missing_slots = Vec::from_iter((0..slot_count.unwrap_or(0)).filter(is_missing));
        let state = match cell.get_close_timestamp() {
            None if keyspace.is_final(&cell) && !missing_slots.is_empty() => KeyState::Incomplete { missing_slots },
            _ if keyspace.is_final(&cell) => KeyState::Final,
            None if keyspace.definition.seal_state == SealState::Sealing => KeyState::Sealing { missing_slots },
            _ if !keyspace.definition.is_sealable => KeyState::NotSealable,
            Some(close_timestamp) => KeyState::Closed { close_timestamp, home_region: keyspace.home_region },
            None => KeyState::Open { missing_slots },
        };
        Ok(KeyReport { state, slot_count })
    }
}
