//! The start of a new region, for which its replicas need the operator's permit.

use latchdb_command::admin::AdminResponse;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_replication::Refusal;

use crate::alarms::Alarms;
use crate::state::ReplicatedState;

const ALARM: &str = "region_not_started";

pub(crate) fn start_region(state: &mut ReplicatedState) -> Result<AdminResponse, CommandError> {
    let Some(genesis) = state.get_replicator().find_open_genesis() else { return Ok(AdminResponse::Done(Vec::new())) };
    state.permit_genesis_vote();
    let names = genesis.holders.map(|holder| state.get_catalog().get_member(holder.replica).name.as_str());
    Err(CommandError::new(ErrorCode::Refused, format!("the region needs the votes of {}", names.join(", "))))
}

pub(crate) fn check_region_start(state: &ReplicatedState, alarms: &mut Alarms) {
    let replicator = state.get_replicator();
    let is_voter = replicator.find_open_genesis().is_some_and(|genesis| genesis.find_holder(state.get_id()).is_some());
    match replicator.find_refusal() {
        Some(refusal @ Refusal::RegionNotStarted) if is_voter => alarms.raise_alarm(ALARM, refusal.to_string()),
        _ => alarms.clear_alarm(ALARM),
    }
}
