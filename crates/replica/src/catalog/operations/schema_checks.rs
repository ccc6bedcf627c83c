//! The conditions of schema changes that depend on the cluster.

use latchdb_command::CommandError;
use latchdb_schema::SchemaChange;

use crate::membership::region_departure::check_home_regions;
use crate::state::ReplicatedState;

const PROGRESS_ABOVE_WIRE_VERSION: u16 = 6;

pub(super) fn check_schema_changes(state: &ReplicatedState, changes: &[SchemaChange]) -> Result<(), CommandError> {
    if state.get_wire_version() < PROGRESS_ABOVE_WIRE_VERSION
        && changes.iter().any(|change| matches!(change, SchemaChange::AddProgressAbove { .. }))
    {
        let message = format!("progress_above needs `latchdb replica activate-version {PROGRESS_ABOVE_WIRE_VERSION}`");
        return Err(CommandError::new_malformed(message));
    }
    check_home_regions(state, changes)
}
