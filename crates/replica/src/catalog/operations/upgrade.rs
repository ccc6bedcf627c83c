//! Activates a wire version once every member has reported that it supports it.
//!
//! The proposal is for the catalog that it was planned against, so a member that is added meanwhile is asked too.

use std::collections::BTreeMap;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode, ReplicaId};
use rand_chacha::ChaCha8Rng;

use super::completion::is_completing_member;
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

fn has_voter_among(state: &ReplicatedState, replicas: &[ReplicaId]) -> bool {
    let mut voters = state.get_catalog().list_voters().flat_map(|(_, voters)| &voters.current);
    !replicas.is_empty() && voters.any(|voter| replicas.contains(voter))
}

/// Returns the request that the first member makes by itself to bring an old catalog to the version that it sends.
pub(super) fn find_automatic_activation(
    state: &ReplicatedState,
    removed_before_voters: &[ReplicaId],
) -> Option<AdminRequest> {
    ((lacks_voters(state) || has_voter_among(state, removed_before_voters))
        && state.get_wire_version() == VOTERS_WIRE_VERSION
        && state.get_replicator().is_serving()
        && is_completing_member(state))
    .then_some(AdminRequest::ActivateWireVersion { version: VOTERS_WIRE_VERSION, is_dry_run: false })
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

    /// Adds a line to `report` if it is done without a change. `removed_before_voters` has the removals that every member
    /// has confirmed before the catalog named voters. It outlives a request that times out.
    pub fn plan_step(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        report: &mut Vec<String>,
        removed_before_voters: &mut Vec<ReplicaId>,
    ) -> Result<Step, CommandError> {
        let (version, active_version) = (self.version, state.get_wire_version());
        if !self.is_dry_run && has_voter_among(state, removed_before_voters) {
            return Ok(Step::Propose(CatalogChange::DropInitialVoters(removed_before_voters.clone()), Vec::new()));
        }
        if version < active_version {
            return Err(CommandError::new_malformed(format!(
                "cannot activate wire version {version}: version {active_version} is active, which cannot be undone"
            )));
        }
        if version == active_version && !lacks_voters(state) {
            report.extend(report.is_empty().then(|| format!("wire version {version} is active")));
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
            report.push(format!("every member supports wire version {version}"));
            return Ok(Step::Done);
        }
        if lacks_voters(state) {
            *removed_before_voters = self.requested_removals.clone().unwrap_or_default();
        }
        let description = vec![format!("activated wire version {version}")];
        Ok(Step::Propose(CatalogChange::ActivateWireVersion(version), description))
    }
}
