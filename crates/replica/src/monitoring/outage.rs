//! Reports which regions are unreachable, and whether the keyspaces with `survives = "region"` still work.

use std::collections::BTreeMap;

use latchdb_command::RegionId;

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

/// Whether a reachable member of `region` accepts updates to sealable keys too.
pub(super) fn has_admitted_origin(state: &ReplicatedState, region: RegionId) -> bool {
    state.list_reachable_members(region).into_iter().any(|member| state.get_replicator().is_admitted_origin(member))
}
