//! The start of a new region, for which its replicas need the operator's permit, and after a restore the restored data.

use latchdb_command::admin::AdminResponse;
use latchdb_command::{CommandError, ErrorCode, Frontier, ReplicaId};
use latchdb_replication::Refusal;
use latchdb_stream::Descriptor;

use crate::monitoring::alarms::Alarms;
use crate::state::ReplicatedState;

const ALARM: &str = "region_not_started";
const MISSING_RESTORED_DATA: &str = "this region has not started, because this replica lacks the restored data and \
    reaches no replica that has it. Put the `data` directory that `latchdb restore` wrote at its data_directory";

/// Returns the members that can propose the `Close` of `genesis`: its holders, or once all are removed, their successors.
pub(crate) fn list_region_genesis_proposers(state: &ReplicatedState, genesis: &Descriptor) -> Vec<ReplicaId> {
    let membership = state.get_membership();
    let mut holders = Vec::from_iter(genesis.holders.map(|holder| holder.replica));
    holders.retain(|&holder| membership.is_member(holder));
    let region = membership.get_stream_region(genesis.stream);
    if holders.is_empty() { membership.get_region_members(region).to_vec() } else { holders }
}

fn lacks_restored_data(state: &ReplicatedState) -> bool {
    state.get_catalog().is_restored() && state.get_table().lacks_restored_batch(state.get_region())
}

fn describe_needed_votes(state: &ReplicatedState, genesis: &Descriptor) -> String {
    let names =
        Vec::from_iter(list_region_genesis_proposers(state, genesis).into_iter().map(|id| state.get_member_name(id)));
    format!("the region needs the votes of {}", names.join(", "))
}

pub(crate) fn start_region(state: &mut ReplicatedState) -> Result<AdminResponse, CommandError> {
    let Some(genesis) = state.get_replicator().find_open_genesis() else { return Ok(AdminResponse::Done(Vec::new())) };
    state.permit_genesis_vote();
    let reason = if lacks_restored_data(state) {
        MISSING_RESTORED_DATA.to_owned()
    } else {
        describe_needed_votes(state, &genesis)
    };
    Err(CommandError::new(ErrorCode::Refused, reason))
}

/// Returns why this replica, which could start its region, does not. A start that is merely in progress has no reason.
fn find_start_obstacle(state: &ReplicatedState, genesis: &Descriptor) -> Option<String> {
    let (replicator, genesis_proposers) = (state.get_replicator(), list_region_genesis_proposers(state, genesis));
    if replicator.find_refusal() != Some(Refusal::RegionNotStarted) || !genesis_proposers.contains(&state.get_id()) {
        None
    } else if lacks_restored_data(state) {
        Some(MISSING_RESTORED_DATA.to_owned())
    } else if !replicator.get_held_streams().is_acceptor(genesis, false) {
        Some(Refusal::RegionNotStarted.to_string())
    } else {
        let is_unreachable = |&genesis_proposer: &ReplicaId| replicator.is_reachable(genesis_proposer) == Some(false);
        (replicator.has_probed_peers() && genesis_proposers.iter().any(is_unreachable))
            .then(|| format!("this region has not started: {}", describe_needed_votes(state, genesis)))
    }
}

pub(crate) fn check_region_start(state: &mut ReplicatedState, alarms: &mut Alarms) {
    let open_genesis = state.get_replicator().find_open_genesis();
    match open_genesis.and_then(|genesis| find_start_obstacle(state, &genesis)) {
        Some(description) => alarms.raise_alarm(ALARM, description),
        None => alarms.clear_alarm(ALARM),
    }
    // Only the holders log the `Close`. Without it, the log of any other replica would not name its history at a restart.
    let genesis = state.get_membership().get_genesis_descriptor(state.get_region());
    if open_genesis.is_none() && genesis.find_holder(state.get_id()).is_none() && state.get_replicator().is_serving() {
        let position = (genesis.stream, state.get_table().get_sequence(genesis.stream));
        state.checkpoint_frontier(&Frontier::from(vec![position]));
    }
}
