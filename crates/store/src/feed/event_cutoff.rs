//! Tells when a feed has the events of all earlier updates, while later ones keep arriving.

use latchdb_command::Timestamp;
use latchdb_schema::{Group, SealState, Trigger};

use crate::Store;
use crate::keyspace::Keyspaces;

impl Store {
    /// Returns the greatest close timestamp of a key of `trigger` whose outcome is not processed yet, or 0.
    pub fn get_last_close_timestamp(&self, trigger: &Trigger) -> Timestamp {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
        keyspace.closed_keys.last().map_or(0, |&(timestamp, _)| timestamp)
    }

    /// Whether `group` has every event of the applied updates, except those of keys that have closed after `close_timestamp`.
    pub fn has_events_through(&self, group: &Group, close_timestamp: Timestamp) -> bool {
        let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
        let is_awaiting_finality = keyspace.get_seal_state() == SealState::Sealing
            || keyspace.closed_keys.first().is_some_and(|&(timestamp, _)| timestamp <= close_timestamp);
        !(is_awaiting_finality && trigger.condition.is_outcome()
            || self.maintenance.is_backfilling(trigger.index)
            || self.observers.decisions.has_due_proposals(keyspace)
            || self.has_cold_backfill(group)
            || keyspace.has_unevaluated_keys())
    }
}
