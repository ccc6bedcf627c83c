//! Removes replicas. Removal is not a catalog change, because it must work while seals are stuck.

use latchdb_command::admin::AdminResponse;
use latchdb_command::{CommandError, ErrorCode, ReplicaId};
use latchdb_replication::Micros;
use rand_chacha::ChaCha8Rng;

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::peer_reports::ReportCollector;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::wire::PeerReport;

/// A removal that has taken effect here, and whose response waits until it is on two disks.
struct PendingRemoval {
    id: RequestId,
    names: Vec<String>,
    deadline: Micros,
    collector: ReportCollector,
}

pub(crate) struct Removals {
    pending: Vec<PendingRemoval>,
    random: ChaCha8Rng,
}

impl Removals {
    pub fn new(random: ChaCha8Rng) -> Removals {
        Removals { pending: Vec::new(), random }
    }

    pub fn submit_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        id: RequestId,
        names: Vec<String>,
        is_destroyed: bool,
    ) {
        if let Err(error) = remove_replicas(state, &names, is_destroyed) {
            return outbox.send_admin_response(id, Err(error));
        }
        let collector = ReportCollector::new(&mut self.random, |report| report.are_removals_durable);
        self.pending.push(PendingRemoval { id, names, deadline: state.get_time() + REQUEST_TIMEOUT, collector });
    }

    pub fn handle_report(&mut self, source: ReplicaId, collector_id: u64, report: &PeerReport) {
        self.pending.iter_mut().for_each(|removal| removal.collector.handle_report(source, collector_id, report));
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.pending.retain_mut(|removal| {
            let response = if is_durable(state, &removal.collector) {
                Ok(AdminResponse::Done(removal.names.iter().map(|name| format!("removed replica {name}")).collect()))
            } else if state.get_time() >= removal.deadline {
                let message = "the removal is not yet logged in two failure groups; repeat the request";
                Err(CommandError::new(ErrorCode::Unknown, message))
            } else {
                removal.collector.send_requests(state, outbox);
                return true;
            };
            outbox.send_admin_response(removal.id, response);
            false
        });
    }
}

/// Whether the removal is logged here and in another failure group, if the cluster still has one.
fn is_durable(state: &ReplicatedState, collector: &ReportCollector) -> bool {
    let membership = state.get_membership();
    let is_independent = |&peer: &ReplicaId| {
        !state.is_local(peer) || membership.get_failure_group(peer) != membership.get_failure_group(state.get_id())
    };
    let mut witnesses = membership.list_members().filter(is_independent).peekable();
    state.get_replicator().are_removals_durable()
        && (witnesses.peek().is_none() || witnesses.any(|witness| collector.has_report(witness)))
}

/// Unless their disks are declared destroyed, no open stream may depend on them, and three failure groups must remain.
fn remove_replicas(state: &mut ReplicatedState, names: &[String], is_destroyed: bool) -> Result<(), CommandError> {
    let refuse = |message: String| Err(CommandError::new(ErrorCode::Refused, message));
    let membership = state.get_membership();
    let find_member = |name: &String| {
        state
            .get_catalog()
            .find_member(name)
            .ok_or_else(|| CommandError::new_malformed(format!("no replica is named {name:?}")))
    };
    let replicas: Vec<ReplicaId> = names.iter().map(find_member).collect::<Result<_, _>>()?;
    // The last survivor of a region cannot catch up until the destroyed replicas are removed.
    let may_remove = state.get_replicator().is_serving() || (is_destroyed && state.get_replicator().has_probed_peers());
    if !may_remove {
        return refuse("this replica is catching up".to_owned());
    }
    for (name, &replica) in names.iter().zip(&replicas).filter(|(_, replica)| membership.is_member(**replica)) {
        if state.get_replicator().is_reachable(replica) == Some(true) {
            return refuse(format!("replica {name:?} is running; stop it first"));
        }
        let region = membership.get_region(replica);
        if region != state.get_region() && !state.list_reachable_members(region).is_empty() {
            return refuse(format!(
                "send the request to a replica in the region of {name:?}, which can tell whether it is running"
            ));
        }
        if is_destroyed {
            continue;
        }
        if membership.list_failure_groups(region).iter().filter(|group| **group != [replica]).count() < 3 {
            return refuse(format!(
                "without {name:?} its region would have fewer than 3 failure groups; add a replica first"
            ));
        }
        let mut streams = state.get_table().list_active_streams();
        if streams.any(|stream| {
            stream.close.is_none()
                && stream.descriptor.holders.iter().any(|holder| holder.replica == replica && holder.incarnation != 0)
        }) {
            return refuse(format!(
                "replica {name:?} still holds an open stream; retry shortly, or declare its disk destroyed"
            ));
        }
    }
    state.remove_members(&replicas);
    Ok(())
}
