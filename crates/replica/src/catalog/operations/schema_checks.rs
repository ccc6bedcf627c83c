//! The conditions of schema changes that depend on the cluster.

use latchdb_command::CommandError;
use latchdb_schema::SchemaChange;

use crate::membership::region_departure::check_home_regions;
use crate::state::ReplicatedState;

pub(super) fn check_schema_changes(state: &ReplicatedState, changes: &[SchemaChange]) -> Result<(), CommandError> {
    let is_moving_ended_races = matches!(changes.first(), Some(SchemaChange::BeginMove { source, .. })
        if state.get_store().have_untagged_races_ended(source));
    if state.get_catalog().is_sharded() && !is_moving_ended_races {
        state.get_store().get_schema().check_sharded_races(changes).map_err(super::convert_schema_error)?;
    }
    check_home_regions(state, changes)
}
