//! The conditions of schema changes that depend on the cluster.

use latchdb_command::{CommandError, get_keyspace};
use latchdb_schema::SchemaChange;

use crate::membership::region_departure::check_home_regions;
use crate::state::ReplicatedState;

/// The first wire version with the settings of `find_new_setting`.
const NEW_SETTINGS_WIRE_VERSION: u16 = 8;

fn find_new_setting(change: &SchemaChange) -> Option<&'static str> {
    match change {
        SchemaChange::SetDerived { .. } => Some("derived"),
        SchemaChange::AddRule { .. } => Some("updates"),
        SchemaChange::SetRanked { .. } => Some("ranked"),
        SchemaChange::SetClosesAt { .. } => Some("closes_at"),
        SchemaChange::SetSealAfter { .. } => Some("seal_after"),
        SchemaChange::DropGroup { .. } => Some("drop-group"),
        SchemaChange::DropTrigger { .. } => Some("drop-trigger"),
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
    check_targets_not_closed(state, changes)?;
    let is_moving_ended_races = matches!(changes.first(), Some(SchemaChange::BeginMove { source, .. })
        if state.get_store().have_untagged_races_ended(source));
    if state.get_catalog().is_sharded() && !is_moving_ended_races {
        state.get_store().get_schema().check_sharded_races(changes).map_err(super::convert_schema_error)?;
    }
    check_home_regions(state, changes)
}

/// The schema shows a keyspace as open until its close is final, but it already rejects the updates of a new rule.
fn check_targets_not_closed(state: &ReplicatedState, changes: &[SchemaChange]) -> Result<(), CommandError> {
    let store = state.get_store();
    let definitions = changes.iter().filter_map(|change| match change {
        SchemaChange::AddRule { definition, .. } => Some(definition),
        _ => None,
    });
    let keys = definitions.flat_map(|definition| &definition.updates).map(|entry| entry.texts.key.as_bytes());
    let mut targets = keys.filter_map(|key| store.get_schema().find_keyspace(get_keyspace(key)));
    match targets.find(|target| store.find_awaited_close_timestamp(target).is_some()) {
        None => Ok(()),
        Some(target) => Err(CommandError::new_malformed(format!(
            "keyspace {:?} is being sealed, and accepts no update",
            target.name
        ))),
    }
}
