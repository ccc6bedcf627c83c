//! The conditions of schema changes that depend on the cluster.

use latchdb_command::CommandError;
use latchdb_schema::SchemaChange;

use crate::membership::region_departure::check_home_regions;
use crate::state::ReplicatedState;

/// The first wire version with the settings of `find_new_setting`.
const NEW_SETTINGS_WIRE_VERSION: u16 = 8;

fn find_new_setting(change: &SchemaChange) -> Option<&'static str> {
    match change {
        SchemaChange::SetDerived { .. } => Some("derived"),
        SchemaChange::AddRule { .. } => Some("updates"),
        SchemaChange::SetClosesAt { .. } => Some("closes_at"),
        SchemaChange::SetSealAfter { .. } => Some("seal_after"),
        _ => None,
    }
}

pub(super) fn check_schema_changes(state: &ReplicatedState, changes: &[SchemaChange]) -> Result<(), CommandError> {
    if state.get_wire_version() < NEW_SETTINGS_WIRE_VERSION
        && let Some(setting) = changes.iter().find_map(find_new_setting)
    {
        let message = format!("{setting} needs `latchdb replica activate-version {NEW_SETTINGS_WIRE_VERSION}`");
        return Err(CommandError::new_malformed(message));
    }
    let is_moving_ended_races = matches!(changes.first(), Some(SchemaChange::BeginMove { source, .. })
        if state.get_store().have_untagged_races_ended(source));
    if state.get_catalog().is_sharded() && !is_moving_ended_races {
        state.get_store().get_schema().check_sharded_races(changes).map_err(super::convert_schema_error)?;
    }
    check_home_regions(state, changes)
}
