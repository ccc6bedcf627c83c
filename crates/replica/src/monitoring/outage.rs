//! Reports which regions are unreachable, and whether the keyspaces with `survives = "region"` still work.

use std::collections::BTreeMap;

use latchdb_command::RegionId;
use latchdb_replication::FullKeyspaces;
use latchdb_schema::Keyspace;
use latchdb_stream::{Scope, StreamState};

use crate::state::ReplicatedState;

/// Returns the names of the other regions in which no ordinary member is reachable.
pub(super) fn list_unreachable_regions(state: &ReplicatedState) -> Vec<String> {
    let (membership, mut is_unreachable) = (state.get_membership(), BTreeMap::<RegionId, bool>::new());
    for member in membership.list_members().filter(|&member| !membership.is_spanning(member)) {
        *is_unreachable.entry(membership.get_region(member)).or_insert(true) &=
            state.get_replicator().is_reported_reachable(member) == Some(false);
    }
    is_unreachable.retain(|_, is_unreachable| *is_unreachable);
    is_unreachable.keys().map(|region| state.get_catalog().get_regions()[usize::from(region.0)].clone()).collect()
}

/// Whether a reachable member of `region` accepts updates.
pub(super) fn has_working_origin(state: &ReplicatedState, region: RegionId) -> bool {
    state.list_reachable_members(region).into_iter().any(|member| state.get_replicator().is_working_origin(member))
}

/// Whether a member of `region` to which this replica can forward updates appends them, or forwards them to an origin.
pub(super) fn has_accepting_member(state: &ReplicatedState, region: RegionId) -> bool {
    state.list_reachable_members(region).into_iter().any(|member| state.get_replicator().is_accepting_updates(member))
}

/// Whether the keys of `keyspace` can grow at no member of its remote home `region` that accepts updates.
pub(super) fn is_home_full(state: &ReplicatedState, region: RegionId, keyspace: &Keyspace) -> bool {
    let (replicator, members) = (state.get_replicator(), state.list_reachable_members(region));
    let members = members.into_iter().filter(|member| replicator.is_accepting_updates(*member));
    match members.map(|member| replicator.find_full_keyspaces(member)).min().flatten() {
        Some(FullKeyspaces::All) => true,
        Some(FullKeyspaces::Bulk) => !state.get_store().is_key_urgent(format!("{}:_", keyspace.name).as_bytes()),
        None => false,
    }
}

/// Whether another ordinary `region` may accept updates to the sealable keys of which it is the home.
///
/// The status of a member does not suffice: it is also not admitted while only `Scope::Global` waits, and a large region has
/// origins that this replica does not probe. So the newest stream of each reachable origin is tested too.
pub(super) fn has_regionally_admitted_origin(state: &ReplicatedState, region: RegionId) -> bool {
    let (table, mut newest_streams) = (state.get_table(), BTreeMap::new());
    let mut streams = Vec::from_iter(table.list_open_streams(region));
    streams.sort_by_key(|stream| stream.descriptor.generation);
    newest_streams.extend(streams.into_iter().map(|stream| (stream.descriptor.stream.get_origin(), stream)));
    let is_admitted = |stream: &StreamState| {
        let inherited = table.get_inherited_bounds(stream.descriptor.stream, Scope::Regional);
        inherited.is_some_and(|inherited| table.get_watermark(Scope::Regional, region) >= inherited.watermark)
    };
    has_admitted_origin(state, region)
        || newest_streams.into_iter().any(|(origin, stream)| {
            is_admitted(stream) && state.get_replicator().is_reported_reachable(origin) != Some(false)
        })
}

/// Whether a reachable member of `region` accepts updates to sealable keys too.
pub(super) fn has_admitted_origin(state: &ReplicatedState, region: RegionId) -> bool {
    state.list_reachable_members(region).into_iter().any(|member| state.get_replicator().is_admitted_origin(member))
}
