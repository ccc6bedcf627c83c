//! Activates a wire version once every member has reported that it supports it.
//!
//! The proposal is for the catalog that it was planned against, so a member that is added meanwhile is asked too.

use std::collections::BTreeMap;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode, ReplicaId};
use latchdb_store::CATALOG_KEYSPACE;
use rand_chacha::ChaCha8Rng;

use super::completion::is_completing_member;
use super::task::Task;
use super::{NOT_FINAL, Step};
use crate::catalog::{CatalogChange, VOTERS_WIRE_VERSION};
use crate::membership::peer_reports::ReportCollector;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerReport;

/// Whether the catalog is that of release 0.1.0 or 0.2.0. Its replicas send the oldest supported version, but keep their
/// voting rule and their event hash: to change those other than by a catalog change would make them differ between replicas.
fn lacks_voters(state: &ReplicatedState) -> bool {
    state.get_catalog().get_activated_wire_version() < VOTERS_WIRE_VERSION
}

/// Returns the catalog key which records that every member had logged the removal of `replica` before the catalog named voters.
fn format_removal_key(state: &ReplicatedState, replica: ReplicaId) -> Vec<u8> {
    format!("{CATALOG_KEYSPACE}:removed-before-voters-{}-{}", state.get_cluster_id(), replica.0).into_bytes()
}

fn is_removal_recorded(state: &ReplicatedState, replica: ReplicaId) -> bool {
    state.get_store().find_catalog_close_timestamp(&format_removal_key(state, replica)).is_some()
}

/// Returns the voters for `CatalogChange::DropInitialVoters`.
fn list_droppable_voters(state: &ReplicatedState) -> Vec<ReplicaId> {
    let membership = state.get_membership();
    if membership.get_removed_count() == 0 {
        return Vec::new();
    }
    let voters = state.get_catalog().list_voters().flat_map(|(_, voters)| &voters.current).copied();
    voters.filter(|&voter| !membership.is_member(voter) && is_removal_recorded(state, voter)).collect()
}

/// Returns the request that a member makes by itself to bring an old catalog to the version that it sends. The activation needs
/// every member, so the first one proposes it. The first reachable member of any region can drop the removed voters.
pub(super) fn find_automatic_activation(state: &ReplicatedState) -> Option<AdminRequest> {
    let is_first_reachable = || {
        let members = state.get_membership().get_region_members(state.get_region()).iter();
        (members.take_while(|&&member| member != state.get_id()))
            .all(|&member| state.get_replicator().is_reachable(member) == Some(false))
    };
    let activated_version = state.get_catalog().get_activated_wire_version();
    // Each step is a request of its own. With the reports of an earlier step, a rekeying could begin without a member.
    let (version, is_proposer) = if lacks_voters(state) {
        (VOTERS_WIRE_VERSION, is_completing_member(state))
    } else if !list_droppable_voters(state).is_empty() {
        (activated_version, is_first_reachable())
    } else {
        (state.get_wire_version(), activated_version < state.get_wire_version() && is_completing_member(state))
    };
    (is_proposer && state.get_replicator().is_serving())
        .then_some(AdminRequest::ActivateWireVersion { version, is_dry_run: false })
}

pub(super) struct VersionActivation {
    version: u16,
    is_dry_run: bool,
    collector: ReportCollector,
    /// The newest wire version of each member that has reported.
    newest_versions: BTreeMap<ReplicaId, u16>,
    /// The replicas that were removed before the first request for a report. Each report confirms that its member has
    /// logged them.
    requested_removals: Option<Vec<ReplicaId>>,
}

impl VersionActivation {
    pub fn new(version: u16, is_dry_run: bool, random: &mut ChaCha8Rng) -> VersionActivation {
        let collector = ReportCollector::new(random, |report| report.are_removals_durable);
        VersionActivation { version, is_dry_run, collector, newest_versions: BTreeMap::new(), requested_removals: None }
    }

    pub fn handle_report(&mut self, source: ReplicaId, collector_id: u64, report: &PeerReport) {
        if self.collector.is_expected(source, collector_id, report) {
            self.newest_versions.insert(source, report.newest_wire_version);
        }
        self.collector.handle_report(source, collector_id, report);
    }

    /// Adds a line to the report of `task` if it is done without a change.
    pub fn plan_step(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        task: &mut Task,
    ) -> Result<Step, CommandError> {
        let (version, active_version) = (self.version, state.get_catalog().get_activated_wire_version());
        let droppable_voters = list_droppable_voters(state);
        if !self.is_dry_run && !droppable_voters.is_empty() {
            return Ok(Step::Propose(CatalogChange::DropInitialVoters(droppable_voters), Vec::new()));
        }
        if version < active_version.max(VOTERS_WIRE_VERSION) {
            return Err(CommandError::new_malformed(format!(
                "cannot activate wire version {version}: version {} is active, which cannot be undone",
                state.get_wire_version()
            )));
        }
        if version == active_version && state.get_store().is_rekeying() {
            let message = format!(
                "wire version {version} is active, and the tallies from before release 0.3.0 accept no event until every \
                 member has it; repeat the request"
            );
            return Ok(Step::Wait(CommandError::new(ErrorCode::Unknown, message)));
        }
        if version == active_version {
            task.report.extend(task.report.is_empty().then(|| format!("wire version {version} is active")));
            return Ok(Step::Done);
        }
        // It may be an earlier attempt, and a refusal would tell the operator that a downgrade is still safe.
        if state.has_catalog_proposal() {
            return Ok(Step::Wait(NOT_FINAL));
        }
        self.requested_removals.get_or_insert_with(|| state.get_membership().list_removed());
        self.newest_versions.insert(state.get_id(), state.get_supported_wire_versions().newest);
        let format_names = |predicate: &dyn Fn(Option<&u16>) -> bool| {
            let members = state.get_membership().list_members();
            let selected = members.filter(|member| predicate(self.newest_versions.get(member)));
            Vec::from_iter(selected.map(|member| state.get_member_name(member))).join(", ")
        };
        let missing_names = format_names(&|newest| newest.is_none());
        if !missing_names.is_empty() {
            self.collector.send_requests(state, outbox);
            return Ok(Step::Wait(CommandError::new(
                ErrorCode::Refused,
                format!(
                    "cannot activate wire version {version} without these replicas: {missing_names}. Start or remove them"
                ),
            )));
        }
        let outdated_names = format_names(&|newest| newest < Some(&version));
        if !outdated_names.is_empty() {
            return Err(CommandError::new_malformed(format!(
                "cannot activate wire version {version}, which these replicas do not support: {outdated_names}"
            )));
        }
        if self.is_dry_run {
            task.report.push(format!("every member supports wire version {version}"));
            return Ok(Step::Done);
        }
        if lacks_voters(state) {
            let removals = self.requested_removals.iter().flatten();
            task.accompanying_keys = removals.map(|&replica| format_removal_key(state, replica)).collect();
            // The catalog would take a later version as its first change for that of a new cluster, and skip the rekeying.
            return Ok(Step::Propose(CatalogChange::ActivateWireVersion(VOTERS_WIRE_VERSION), Vec::new()));
        }
        let description = vec![format!("activated wire version {version}")];
        Ok(Step::Propose(CatalogChange::ActivateWireVersion(version), description))
    }
}
