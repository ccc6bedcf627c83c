//! Runs the rules of the schema, and ends the writes to their targets. `journal/rules.md` has the reasons.
//!
//! An origin reads the pending events of a rule's built-in group, sends their updates, and acknowledges each event once all its
//! updates are. Inputs are final and updates are idempotent, so nothing here is stored, and no origin needs to run alone.
//!
//! | Module | Job |
//! |---|---|
//! | `assignment` | Divides the events among the origins |
//! | `reader` | Selects the next events of one group |
//! | `delivery` | Sends their updates to each shard, and then their acknowledgements |
//! | `progress` | Tells whether a rule has finished in this shard |
//! | `reports` | Asks the other shards the same |
//! | `ranks` | Decides the ranks of the triggers with `rank_at_most` |
//! | `completion` | Decides when rules start again after a loss, and when a target is finished and sealed |

mod assignment;
mod completion;
mod delivery;
mod progress;
mod ranks;
mod reader;
mod reports;

use std::collections::BTreeMap;

use bytes::Bytes;
use latchdb_command::admin::AdminResponse;
use latchdb_command::rule_status::{RuleReport, RuleState, RuleStatus};
use latchdb_command::{CommandError, ErrorCode, MEMORY_FULL, PackedUpdates};
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_schema::{Group, Keyspace, RuleWrites, SealState};

use self::assignment::Assignment;
use self::completion::{Completion, is_region_down};
pub(crate) use self::completion::{DueStep, check_target_finished};
use self::delivery::Deliveries;
use self::progress::Progress;
use self::reader::GroupReader;
use self::reports::ShardReports;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::UpdatePipeline;

/// The first wire version with rules and derived keyspaces.
const RULES_WIRE_VERSION: u16 = 8;
const ASSIGNMENT_INTERVAL: Micros = 100 * MILLISECOND;
/// Turns grow with the load, and a rule that sent one page in each would fall behind the clients.
const MAX_PAGES_PER_TURN: usize = 4;
/// A store that is full of pending events can evict them only after their updates, so `memory_limit_bytes` does not stop those. The
/// updates that no event in memory bounds, which come from other shards or from cold keys, stop at this share of it.
const MEMORY_LIMIT_PERCENT: u64 = 115;

#[derive(Default)]
pub(crate) struct Rules {
    memory_limit_bytes: Option<u64>,
    is_memory_full: bool,
    /// By the index of a built-in group. It is empty at a replica that runs no rule.
    readers: BTreeMap<u32, GroupReader>,
    next_assignment_at: Micros,
    assigned_catalog_version: u32,
    deliveries: Deliveries,
    progress: Progress,
    reports: ShardReports,
    completion: Completion,
}

/// Whether the store may be read for a decision.
fn is_state_usable(state: &ReplicatedState) -> bool {
    state.get_replicator().is_serving() && !state.is_installing() && state.get_wire_version() >= RULES_WIRE_VERSION
}

impl Rules {
    pub fn new(memory_limit_bytes: Option<u64>) -> Rules {
        Rules { memory_limit_bytes, ..Rules::default() }
    }

    /// Parses the updates of `AdminRequest::ApplyRuleUpdates`. Their shard may have activated its wire version before this one.
    pub fn admit_remote_updates(&self, state: &ReplicatedState, bytes: Bytes) -> Result<PackedUpdates, CommandError> {
        if state.get_wire_version() < RULES_WIRE_VERSION {
            return Err(CommandError::new(
                ErrorCode::Lagging,
                format!("wire version {RULES_WIRE_VERSION} is not active"),
            ));
        }
        if self.is_memory_full { Err(MEMORY_FULL) } else { PackedUpdates::parse(bytes) }
    }

    /// `can_start` is false once the replica shuts down.
    pub fn run_turn(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        can_start: bool,
    ) {
        for (id, failures) in updates.open.take_rule_results() {
            self.deliveries.handle_result(state.get_time(), id, Ok(failures));
        }
        self.deliveries.resume_loading_pages(state, outbox, updates);
        self.deliveries.send_acknowledgements(state, outbox, updates, &mut self.readers);
        if !can_start || !is_state_usable(state) {
            self.progress.cancel_searches();
            return self.readers.clear();
        }
        self.progress.advance_searches(state);
        for reader in self.readers.values_mut() {
            for _ in 0..MAX_PAGES_PER_TURN {
                let Some(page) = reader.read_page(state) else { break };
                self.deliveries.deliver_page(state, outbox, updates, page);
            }
        }
    }

    pub fn get_deadline(&self, state: &ReplicatedState, updates: &UpdatePipeline) -> Option<Micros> {
        let deadlines = [
            self.progress.get_deadline(),
            self.deliveries.get_deadline(),
            updates.open.has_rule_results().then_some(0),
        ];
        self.readers.values().map(|reader| reader.get_deadline(state)).chain(deadlines).flatten().min()
    }

    /// Returns the step that this replica should take now for the targets of the rules.
    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> Option<DueStep> {
        self.deliveries.expire_requests(state.get_time());
        let schema = state.get_store().get_schema();
        let has_work = schema.iter_rules().next().is_some() || ranks::iter_undecided_triggers(schema).next().is_some();
        if !is_state_usable(state) || !has_work {
            self.readers.clear();
            return None;
        }
        let catalog_version = state.get_catalog().get_version();
        if state.get_time() >= self.next_assignment_at || catalog_version != self.assigned_catalog_version {
            (self.next_assignment_at, self.assigned_catalog_version) =
                (state.get_time() + ASSIGNMENT_INTERVAL, catalog_version);
            self.is_memory_full = self
                .memory_limit_bytes
                .is_some_and(|limit| state.measure_memory() / MEMORY_LIMIT_PERCENT > limit / 100);
            self.assign_readers(state);
        }
        self.progress.start_searches(state);
        self.completion.run_timers(state, outbox, &self.progress, &mut self.reports)
    }

    fn is_paused(&self, state: &ReplicatedState, group: &Group) -> bool {
        self.is_memory_full && state.get_store().has_cold_backfill(group)
    }

    fn assign_readers(&mut self, state: &ReplicatedState) {
        let (schema, assignment) = (state.get_store().get_schema(), Assignment::new(state));
        let mut previous_readers = std::mem::take(&mut self.readers);
        for (trigger, _) in schema.iter_rules() {
            let source = &schema.get_keyspaces()[trigger.keyspace_index as usize];
            let Some(part) = assignment.find_part(state, source).filter(|_| !source.is_retired) else { continue };
            for group in schema.iter_groups(trigger).filter(|group| group.is_built_in() && group.is_active) {
                if self.is_paused(state, group) {
                    continue;
                }
                let mut reader = previous_readers.remove(&group.index).unwrap_or_else(|| GroupReader::new(group.index));
                reader.set_part(part);
                self.readers.insert(group.index, reader);
            }
        }
    }

    pub fn handle_shard_response(&mut self, now: Micros, id: u64, response: Result<AdminResponse, CommandError>) {
        match response {
            Ok(AdminResponse::Imported { failures }) => self.deliveries.handle_result(now, id, Ok(failures)),
            Ok(AdminResponse::RuleReport(report)) => self.reports.handle_result(id, Ok(report)),
            Ok(_) => {}
            Err(error) => {
                self.reports.handle_result(id, Err(error.clone()));
                self.deliveries.handle_result(now, id, Err(error));
            }
        }
    }

    /// Returns the numbers of acknowledged updates, and of those that a final key has rejected.
    pub fn get_update_counts(&self) -> [u64; 2] {
        [self.deliveries.acknowledged_count, self.deliveries.rejected_count]
    }

    /// Omits the rules that neither read nor write an existing keyspace.
    pub fn list_statuses(&self, state: &ReplicatedState) -> Vec<RuleStatus> {
        let schema = state.get_store().get_schema();
        let is_retired = |&index: &u32| schema.get_keyspaces()[index as usize].is_retired;
        let rules = (schema.iter_rules()).filter(|(trigger, rule)| {
            !(is_retired(&trigger.keyspace_index) && rule.target_indexes.iter().all(is_retired))
        });
        let statuses = rules.map(|(trigger, rule)| {
            let (rule_state, mut description) = self.progress.describe_rule(state, trigger);
            if let Some(error) = self.deliveries.find_recent_error(state, trigger) {
                description += &format!(" Its last error: {error}");
            }
            if schema.find_rule_group(trigger).is_some_and(|group| self.is_paused(state, group)) {
                description += " Its backfill is paused, because the store exceeds memory_limit_bytes.";
            }
            let targets = rule.target_indexes.iter().map(|&index| schema.get_keyspaces()[index as usize].name.clone());
            RuleStatus { trigger: trigger.name.clone(), targets: targets.collect(), state: rule_state, description }
        });
        statuses.collect()
    }

    pub fn build_report(&self, state: &ReplicatedState) -> RuleReport {
        RuleReport {
            loss_ids: progress::list_loss_ids(state),
            rerun_loss_ids: state.get_store().get_schema().get_rerun_loss_ids().iter().copied().collect(),
            rules: self.list_statuses(state),
            top_scores: ranks::list_top_scores(state),
        }
    }

    /// Returns one sentence for each rule that can still write to `keyspace`, or that has events of it pending.
    pub fn explain_keyspace(&self, state: &ReplicatedState, keyspace: &Keyspace) -> Vec<String> {
        let schema = state.get_store().get_schema();
        let is_target = keyspace.rule_writes == RuleWrites::Possible && keyspace.seal_state == SealState::Open;
        let has_backlog = |name: &str| {
            let trigger = schema.find_trigger(name).filter(|trigger| trigger.keyspace_index == keyspace.index);
            let group = trigger.and_then(|trigger| schema.find_rule_group(trigger));
            group.is_some_and(|group| state.get_store().count_pending_events(group.index) > 0)
        };
        let statuses = self.list_statuses(state).into_iter().filter(|status| {
            is_target && status.state != RuleState::Finished && status.targets.contains(&keyspace.name)
                || has_backlog(&status.trigger)
        });
        let mut sentences = Vec::from_iter(statuses.map(|status| status.description));
        if is_target && sentences.is_empty() {
            sentences.extend(self.reports.list_blockers(state, keyspace));
        }
        if is_target && sentences.is_empty() && !keyspace.is_spanning() && is_region_down(state) {
            sentences.push("Its rules have finished, but it waits for an unreachable region.".to_owned());
        }
        sentences.extend(ranks::list_blockers(state, &self.reports, keyspace));
        sentences
    }
}
