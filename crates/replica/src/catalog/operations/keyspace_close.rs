//! `schema seal` of a sealable keyspace, which fills its close key and waits for finality like the `SEAL` of one key.

use std::collections::BTreeSet;

use latchdb_command::{CommandError, ErrorCode, Frontier, RegionId, Timestamp};
use latchdb_schema::Keyspace;
use latchdb_store::format_close_key;
use latchdb_stream::Scope;

use super::Step;
use super::loss_acceptance::plan_fills;
use crate::state::ReplicatedState;

pub(super) const CLOSE_KEY_WIRE_VERSION: u16 = 8;

pub(super) fn find_home_region(state: &ReplicatedState, keyspace: &Keyspace) -> Option<RegionId> {
    let name = keyspace.home_region.as_ref()?;
    state.get_catalog().get_regions().iter().position(|region| region == name).map(|index| RegionId(index as u8))
}

/// Whether the watermark covers every update of `keyspace`, and some replica can fill its close key. Otherwise its seal needs the
/// barrier of `keyspace_seal`.
pub(super) fn can_close_by_timestamp(state: &ReplicatedState, keyspace: &Keyspace) -> bool {
    let has_members = |region| !state.get_membership().get_region_members(region).is_empty();
    keyspace.is_sealable
        && (keyspace.home_region.is_none() || find_home_region(state, keyspace).is_some_and(has_members))
}

/// Whether a restore, or a loss that can include updates of `keyspace`, is not accepted yet.
pub(super) fn is_keyspace_held(state: &ReplicatedState, keyspace: &Keyspace) -> bool {
    state.get_store().get_suspension_release_key().is_some()
        || !state.list_blocking_losses(Timestamp::MAX, find_home_region(state, keyspace)).is_empty()
}

pub(super) fn plan_close(state: &ReplicatedState, keyspace: &Keyspace) -> Result<Step, CommandError> {
    let Some(timestamp) = state.get_store().find_awaited_close_timestamp(keyspace) else {
        return plan_fills([format_close_key(keyspace)], b"");
    };
    let streams = state.get_table().list_blocking_streams(timestamp, find_home_region(state, keyspace));
    let names = BTreeSet::from_iter(streams.iter().map(|stream| state.get_member_name(stream.get_origin())));
    let progress = match Vec::from_iter(names).join(", ") {
        names if names.is_empty() => "waits for the activation of a new group, which needs every member".to_owned(),
        names => format!("waits for these replicas: {names}"),
    };
    let message = format!("the keyspace refuses updates here, and its seal {progress}; repeat the request");
    Ok(Step::Wait(CommandError::new(ErrorCode::Unknown, message)))
}

/// Returns positions with which another replica has the finality watermark that `keyspace` has here.
pub(super) fn build_finality_frontier(state: &ReplicatedState, keyspace: &Keyspace) -> Frontier {
    let (table, home_region) = (state.get_table(), find_home_region(state, keyspace));
    let scope = if home_region.is_some() { Scope::Regional } else { Scope::Global };
    let regions = table.list_regions().filter(|&region| home_region.is_none_or(|home| home == region));
    let streams = regions.flat_map(|region| table.list_counted_streams(region, scope));
    streams
        .map(|(stream, _)| (stream.descriptor.stream, stream.sequence))
        .filter(|&(_, sequence)| sequence > 0)
        .collect()
}
