//! Raises and clears the alarms that follow from the state of replication.

use std::net::SocketAddr;

use latchdb_command::admin::Redundancy;
use latchdb_replication::Refusal;

use crate::monitoring::alarms::Alarms;
use crate::state::ReplicatedState;

const SINGLE_COPY_ALARM: &str = "some updates are on disk in only one reachable failure group of this region: replace no \
                                 disk until they are copied, which needs a running replica in a second failure group";
const SLOW_DISK_ALARM: &str = "syncs of the log are blocked, or much slower than at the other origins of this region: \
                               this replica forwards its updates, and mirrors a new stream only if no other can";

/// A cluster on loopback addresses is a local one, whose operator knows that it has one site.
fn describe_placement_error(state: &ReplicatedState) -> Option<String> {
    let is_loopback = |address: &str| {
        address.starts_with("localhost:")
            || address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_loopback())
    };
    let mut members =
        state.get_replicator().list_colocated_members().map(|member| state.get_catalog().get_member(member));
    let name = &members.find(|member| !is_loopback(&member.peer_address))?.name;
    Some(format!(
        "the round trip to the spanning member {name:?} of another region is that within one site: if both stand in one \
         site, its outage can stop seals and lose acknowledged updates"
    ))
}

pub(crate) fn check_replication(state: &ReplicatedState, alarms: &mut Alarms) {
    let replicator = state.get_replicator();
    if replicator.find_refusal() != Some(Refusal::LogFailed) {
        alarms.clear_alarm("log_failed");
    }
    let describe_clone = |member| {
        let name = state.get_member_name(member);
        format!("two processes are running as replica {name:?}: stop the one that is not at its peer_address")
    };
    for (kind, description) in [
        ("single_copy", (replicator.get_redundancy() == Redundancy::SingleCopy).then(|| SINGLE_COPY_ALARM.to_owned())),
        ("slow_disk", replicator.has_slow_disk().then(|| SLOW_DISK_ALARM.to_owned())),
        ("cloned_replica", replicator.find_cloned_member().map(describe_clone)),
        ("spanning_placement", describe_placement_error(state)),
    ] {
        match description {
            Some(description) => alarms.raise_alarm(kind, description),
            None => alarms.clear_alarm(kind),
        }
    }
}
