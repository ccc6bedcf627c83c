//! Operator requests that change the schema or add members.
//!
//! Each step plans against the current catalog, so a request that timed out or lost a race can simply be repeated.

use std::collections::BTreeSet;

use latchdb_command::admin::{AdminRequest, AdminResponse, Binary, MemberDefinition};
use latchdb_command::{CommandError, ErrorCode, Operation, PackedUpdates, Path, ReplicaId, Update, UpdatePacker};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_schema::SchemaChange;
use rand_chacha::ChaCha8Rng;

use crate::catalog::{CatalogChange, format_catalog_key};
use crate::interface::RequestId;
use crate::open_requests::Requester;
use crate::outbox::Outbox;
use crate::peer_reports::ReportCollector;
use crate::state::ReplicatedState;
use crate::timing::draw_deadline;
use crate::updates::UpdatePipeline;
use crate::wire::{PeerReport, encode_value};

const OPERATION_TIMEOUT: Micros = 4 * SECOND;
/// How long a final schema change waits for the other members to confirm it, within `OPERATION_TIMEOUT`.
const CONFIRMATION_TIMEOUT: Micros = 2 * SECOND;
const RETRY_DELAY: Micros = 150 * MILLISECOND;
const MAX_OPERATION_COUNT: usize = 16;
const ACKNOWLEDGEMENTS_PER_STEP: usize = 2048;

/// The names of a trigger and of one of its groups.
type GroupName = (String, String);

enum Step {
    Done,
    Wait,
    Propose(CatalogChange, Vec<String>),
    /// Acknowledges old events for the groups without backfill. The listed groups have no other old events.
    Acknowledge(PackedUpdates, Vec<GroupName>),
}

struct CatalogOperation {
    id: RequestId,
    request: AdminRequest,
    deadline: Micros,
    next_step_at: Micros,
    /// The version that this operation has proposed, with the change and its description.
    proposal: Option<(u32, CatalogChange, Vec<String>)>,
    /// While updates are in flight: the groups that their success adds to `acknowledged_groups`.
    in_flight: Option<Vec<GroupName>>,
    /// The groups whose old events are all acknowledged. Another request can add an inactive group at any time.
    acknowledged_groups: BTreeSet<GroupName>,
    /// Starts once the schema is final here. A peer answers only when it has this replica's catalog version.
    collector: Option<ReportCollector>,
    report: Vec<String>,
}

pub(crate) struct Operations {
    running: Vec<CatalogOperation>,
    random: ChaCha8Rng,
}

impl Operations {
    pub fn new(random: ChaCha8Rng) -> Operations {
        Operations { running: Vec::new(), random }
    }

    pub fn submit_request(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        id: RequestId,
        request: AdminRequest,
    ) {
        if self.running.len() >= MAX_OPERATION_COUNT {
            return outbox.send_admin_response(
                id,
                Err(CommandError::new(ErrorCode::Overloaded, "too many catalog changes are in progress")),
            );
        }
        self.running.push(CatalogOperation {
            id,
            request,
            deadline: state.get_time() + OPERATION_TIMEOUT,
            next_step_at: state.get_time(),
            proposal: None,
            in_flight: None,
            acknowledged_groups: BTreeSet::new(),
            collector: None,
            report: Vec::new(),
        });
    }

    pub fn handle_report(&mut self, source: ReplicaId, collector_id: u64, report: &PeerReport) {
        for collector in self.running.iter_mut().filter_map(|operation| operation.collector.as_mut()) {
            collector.handle_report(source, collector_id, report);
        }
    }

    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, updates: &mut UpdatePipeline) {
        for (id, result) in updates.open.take_operation_results() {
            if let Some(operation) = self.running.iter_mut().find(|operation| operation.id == id) {
                operation
                    .acknowledged_groups
                    .extend(operation.in_flight.take().filter(|_| result.is_ok()).unwrap_or_default());
                if result.is_err() || operation.proposal.is_some() {
                    operation.next_step_at = draw_deadline(&mut self.random, state.get_time(), RETRY_DELAY);
                }
            }
        }
        self.running.retain_mut(|operation| {
            let response = match operation.advance(state, outbox, updates, &mut self.random) {
                Ok(true) => Ok(AdminResponse::Done(std::mem::take(&mut operation.report))),
                Ok(false) if state.get_time() < operation.deadline => return true,
                Ok(false) => {
                    Err(CommandError::new(ErrorCode::Unknown, "the change is not final yet; repeat the request"))
                }
                Err(error) => Err(error),
            };
            outbox.send_admin_response(operation.id, response);
            false
        });
    }
}

impl CatalogOperation {
    /// Returns whether the operation is complete.
    fn advance(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        random: &mut ChaCha8Rng,
    ) -> Result<bool, CommandError> {
        if self.collector.is_some() {
            return Ok(self.poll_confirmations(state, outbox));
        }
        if let Some((version, change, description)) =
            self.proposal.take_if(|proposal| proposal.0 <= state.get_catalog().get_version())
        {
            if state.get_catalog().get_changes()[version as usize - 1] == change {
                self.report.extend(description);
                self.next_step_at = state.get_time();
            } else {
                self.next_step_at = draw_deadline(random, state.get_time(), RETRY_DELAY);
            }
        }
        if self.in_flight.is_some() || state.get_time() < self.next_step_at || !state.get_replicator().is_serving() {
            return Ok(false);
        }
        if self.proposal.is_none() {
            match self.plan_step(state)? {
                Step::Done if matches!(self.request, AdminRequest::ApplySchema { .. }) => {
                    self.collector = Some(ReportCollector::new(random, |_| true));
                    self.deadline = self.deadline.min(state.get_time() + CONFIRMATION_TIMEOUT);
                    return Ok(self.poll_confirmations(state, outbox));
                }
                Step::Done => return Ok(true),
                Step::Wait => {}
                Step::Propose(change, description) => {
                    self.proposal = Some((state.get_catalog().get_version() + 1, change, description))
                }
                Step::Acknowledge(acknowledgements, groups) => {
                    self.in_flight = Some(groups);
                    updates.submit_request(state, outbox, Requester::Operation(self.id), acknowledgements);
                }
            }
        }
        if let Some((version, change, _)) = &self.proposal {
            let (key, value) = (format_catalog_key(*version), encode_value(change));
            let mut packer = UpdatePacker::default();
            packer.push(&Update {
                key: &key,
                path: Path::ROOT,
                operation: Operation::Fill { index: 0, value: &value },
            })?;
            self.in_flight = Some(Vec::new());
            updates.submit_request(state, outbox, Requester::Operation(self.id), packer.finish());
        }
        Ok(false)
    }

    /// Returns whether the wait has ended. The change is final, so a timeout only adds a line to the report.
    fn poll_confirmations(&mut self, state: &ReplicatedState, outbox: &mut Outbox) -> bool {
        let Some(collector) = &mut self.collector else { return true };
        let missing_peers = collector.list_missing_peers(state);
        if missing_peers.is_empty() {
            return true;
        }
        if state.get_time() < self.deadline {
            collector.send_requests(state, outbox);
            return false;
        }
        let names: Vec<_> =
            missing_peers.iter().map(|&peer| state.get_catalog().get_member(peer).name.as_str()).collect();
        self.report.push(format!("the schema is final, but not yet confirmed by: {}", names.join(", ")));
        true
    }

    fn plan_step(&self, state: &mut ReplicatedState) -> Result<Step, CommandError> {
        let schema = state.get_store().get_schema();
        let describe_error = |error: latchdb_schema::SchemaError| CommandError::new_malformed(error.to_string());
        let changes = match &self.request {
            AdminRequest::AddReplicas { replicas } => return plan_additions(state, replicas),
            AdminRequest::ApplySchema { schema: text, backfill } => {
                schema.plan_changes(text, state.get_catalog().get_regions(), *backfill).map_err(describe_error)?
            }
            AdminRequest::RetireKeyspace { keyspace } => {
                Vec::from_iter(schema.plan_retirement(keyspace).map_err(describe_error)?)
            }
            _ => Vec::new(),
        };
        if !changes.is_empty() {
            let description = changes.iter().map(ToString::to_string).collect();
            return Ok(Step::Propose(CatalogChange::Schema(changes), description));
        }
        if matches!(self.request, AdminRequest::ApplySchema { .. }) {
            self.plan_activation(state)
        } else {
            Ok(Step::Done)
        }
    }

    /// Acknowledges the events that fired before a group without backfill was added, and then activates the group.
    fn plan_activation(&self, state: &mut ReplicatedState) -> Result<Step, CommandError> {
        let groups = state.get_store().get_schema().list_inactive_groups();
        if groups.is_empty() {
            return Ok(Step::Done);
        }
        // Once the change is final here, every update that a counted stream acknowledged before it is applied here.
        if state.get_catalog().has_deferred_activations() || !state.is_last_change_final() {
            return Ok(Step::Wait);
        }
        if groups.iter().all(|group| self.acknowledged_groups.contains(group)) {
            let changes: Vec<_> =
                groups.into_iter().map(|(trigger, group)| SchemaChange::ActivateGroup { trigger, group }).collect();
            let description = changes.iter().map(ToString::to_string).collect();
            return Ok(Step::Propose(
                CatalogChange::Activate { changes, frontier: state.get_visible_frontier() },
                description,
            ));
        }
        let mut packer = UpdatePacker::default();
        for (trigger, group) in &groups {
            let Some(keys) = state.get_store().list_unacknowledged_keys(trigger, group, ACKNOWLEDGEMENTS_PER_STEP)
            else {
                return Ok(Step::Wait);
            };
            for key in &keys {
                packer.push(&Update { key, path: Path::ROOT, operation: Operation::FeedAck { trigger, group } })?;
            }
            if packer.get_count() as usize >= ACKNOWLEDGEMENTS_PER_STEP {
                return Ok(Step::Acknowledge(packer.finish(), Vec::new()));
            }
        }
        Ok(Step::Acknowledge(packer.finish(), groups))
    }
}

fn plan_additions(state: &ReplicatedState, replicas: &[MemberDefinition]) -> Result<Step, CommandError> {
    let membership = state.get_membership();
    let is_present = |replica: &MemberDefinition| {
        state
            .get_catalog()
            .find_member(&replica.name)
            .is_some_and(|id| membership.is_member(id) && state.get_catalog().get_member(id) == replica)
    };
    let added: Vec<MemberDefinition> = replicas.iter().filter(|replica| !is_present(replica)).cloned().collect();
    if added.is_empty() {
        return Ok(Step::Done);
    }
    state.get_catalog().validate_members(&added).map_err(CommandError::new_malformed)?;
    let description =
        added.iter().map(|replica| format!("added replica {} to region {}", replica.name, replica.region)).collect();
    Ok(Step::Propose(CatalogChange::AddReplicas(added), description))
}

/// Returns what the directory of a new replica needs.
pub(crate) fn describe_join(state: &ReplicatedState) -> Result<AdminResponse, CommandError> {
    if !state.get_replicator().is_serving() {
        return Err(CommandError::new(ErrorCode::Refused, "this replica is catching up"));
    }
    let streams = state.get_table().list_active_streams();
    let unstarted = streams.filter(|stream| stream.descriptor.is_genesis() && stream.close.is_none());
    let founders = unstarted.flat_map(|stream| stream.descriptor.holders);
    Ok(AdminResponse::JoinCatalog {
        catalog: Binary(encode_value(&state.get_catalog().get_changes())),
        founders: founders.map(|founder| state.get_catalog().get_member(founder.replica).name.clone()).collect(),
    })
}
