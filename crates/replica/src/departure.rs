//! A region leaves in three steps, none of which can lose an update.
//!
//! 1. `BeginDrain` makes its members refuse updates. They still commit heartbeats, so seals continue.
//! 2. After a barrier, `FinishDrain` names a frontier that covers every update that they accepted.
//! 3. Once two failure groups of another region have checkpointed that frontier, the members are removed.

use latchdb_command::{CommandError, Frontier, RegionId};

use crate::state::ReplicatedState;

#[derive(Debug)]
pub(crate) struct Departure {
    /// The number of replicas that had been created at `BeginDrain`. Later ones rebuild the region, and stay.
    pub member_count: usize,
    /// `None` before `FinishDrain`.
    pub frontier: Option<Frontier>,
}

/// Returns the region `name`, if this replica can remove it.
pub(crate) fn find_other_region(state: &ReplicatedState, name: &str) -> Result<RegionId, CommandError> {
    let index = state.get_catalog().get_regions().iter().position(|region| region == name);
    match index.map(|index| RegionId(index as u8)) {
        None => Err(format!("no region is named {name:?}")),
        Some(region) if region == state.get_region() => {
            Err(format!("send the request to a replica outside region {name:?}"))
        }
        Some(_) if state.get_replicator().has_single_failure_group() => {
            Err("send the request to a region that has at least two failure groups".to_owned())
        }
        Some(region) => Ok(region),
    }
    .map_err(CommandError::new_malformed)
}

/// Returns whether this replica's checkpoint has the updates of every drained region that still has members. Otherwise
/// it requests one that does.
pub(crate) fn checkpoint_drained_updates(state: &mut ReplicatedState) -> bool {
    let (membership, mut frontier) = (state.get_membership(), Frontier::default());
    let regions = membership.list_regions().filter(|&region| !membership.get_region_members(region).is_empty());
    for drained in regions.filter_map(|region| state.get_catalog().get_departure(region)?.frontier.as_ref()) {
        frontier.join(drained);
    }
    state.checkpoint_frontier(&frontier)
}
