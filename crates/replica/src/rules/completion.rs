//! Decides the catalog changes of rules, and the seal of a derived keyspace. `tools/models/src/derived_seal.rs` checks them.
//!
//! 1. After a loss or a restore of any shard, `RerunRules` makes every event pending again.
//! 2. `FinishRules` follows once each rule of a target has finished in every shard, and has started after each loss of this one.
//! 3. A derived keyspace is then sealed.
//!
//! Any member may take these steps. A few do, each after a delay of its own, so that their proposals rarely compete.

use std::collections::BTreeSet;

use latchdb_command::rule_status::RuleState;
use latchdb_command::{CommandError, RegionId};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_schema::{Keyspace, RuleWrites, SchemaChange, SealState, Trigger};

use super::assignment::Assignment;
use super::progress::{Progress, is_recovering, list_loss_ids};
use super::ranks::{iter_undecided_triggers, plan_decision};
use super::reports::ShardReports;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

const CHECK_INTERVAL: Micros = 50 * MILLISECOND;
/// Between the requests for reports that only look for losses, and between those that a target waits for.
const IDLE_REPORT_INTERVAL: Micros = SECOND;
const AWAITED_REPORT_INTERVAL: Micros = 200 * MILLISECOND;
const COORDINATORS_PER_REGION: usize = 2;
const RANK_DELAY: Micros = 1500 * MILLISECOND;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum DueStep {
    Propose(Vec<SchemaChange>),
    SealKeyspaces(Vec<String>),
}

#[derive(Default)]
pub(super) struct Completion {
    next_check_at: Micros,
    /// The step of the last check, and since when it has been due.
    due_step: Option<(DueStep, Micros)>,
}

/// Returns this member's position among those that take the steps, or `None` if it is not one.
fn find_rank(state: &ReplicatedState, live_regions: &[RegionId]) -> Option<usize> {
    let region_index = live_regions.iter().position(|&region| region == state.get_region())?;
    let members = state.list_reachable_members(state.get_region());
    let member_index = members.iter().take(COORDINATORS_PER_REGION).position(|&member| member == state.get_id())?;
    Some(member_index * live_regions.len() + region_index)
}

/// Whether some region has members, of which none is reachable.
pub(super) fn is_region_down(state: &ReplicatedState) -> bool {
    let (membership, replicator) = (state.get_membership(), state.get_replicator());
    membership.list_regions().map(|region| membership.get_region_members(region)).any(|members| {
        !members.is_empty() && members.iter().all(|&member| replicator.is_reported_reachable(member) == Some(false))
    })
}

impl Completion {
    pub fn run_timers(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        progress: &Progress,
        reports: &mut ShardReports,
    ) -> Option<DueStep> {
        if state.get_time() < self.next_check_at {
            return None;
        }
        self.next_check_at = state.get_time() + CHECK_INTERVAL;
        let (schema, live_regions) = (state.get_store().get_schema(), Assignment::new(state).live_regions);
        let is_finished = |trigger| progress.get_rule_state(state, trigger) == RuleState::Finished;
        let mut targets = Vec::from_iter(schema.get_keyspaces().iter().filter(|target| {
            target.rule_writes == RuleWrites::Possible
                && !target.is_retired
                && target.moved_to.is_none()
                && schema.iter_writing_triggers(target.index).all(is_finished)
        }));
        let rank = find_rank(state, &live_regions);
        // Every replica can then explain what a target waits for.
        let needs_reports = !targets.is_empty() || iter_undecided_triggers(schema).next().is_some();
        if rank.is_some() || needs_reports {
            let is_awaited = rank.is_some() && needs_reports;
            reports.send_requests(
                state,
                outbox,
                if is_awaited { AWAITED_REPORT_INTERVAL } else { IDLE_REPORT_INTERVAL },
            );
        }
        // See `CatalogChange::needs_global_finality`. Such a proposal would hold up those of the spanning targets.
        targets.retain(|target| {
            (target.is_spanning() || !is_region_down(state)) && reports.list_blockers(state, target).is_empty()
        });
        let step = rank.and_then(|_| plan_step(state, reports, &targets));
        let previous_time =
            self.due_step.take().filter(|(previous, _)| Some(previous) == step.as_ref()).map(|due| due.1);
        let (step, due_at) = self.due_step.insert((step?, previous_time.unwrap_or(state.get_time())));
        (state.get_time() >= *due_at + rank? as Micros * RANK_DELAY).then(|| step.clone())
    }
}

/// The rules of each of `finished_targets` have finished in every shard.
fn plan_step(state: &ReplicatedState, reports: &ShardReports, finished_targets: &[&Keyspace]) -> Option<DueStep> {
    // The catalog cannot change before the acceptance.
    if state.is_loss_suspected() || state.list_unaccepted_losses().next().is_some() {
        return None;
    }
    if let Some(change) = plan_decision(state, reports) {
        return Some(DueStep::Propose(vec![change]));
    }
    let schema = state.get_store().get_schema();
    let loss_ids = BTreeSet::from_iter(list_loss_ids(state).into_iter().chain(reports.iter_loss_ids()));
    let loss_ids = Vec::from_iter(loss_ids.difference(schema.get_rerun_loss_ids()).copied());
    if !loss_ids.is_empty() && schema.iter_rules().next().is_some() {
        let change = SchemaChange::RerunRules { loss_ids };
        return schema.clone().apply_change(&change).is_ok().then(|| DueStep::Propose(vec![change]));
    }
    if is_recovering(state) {
        return None;
    }
    if !finished_targets.is_empty() {
        let changes = finished_targets.iter().map(|target| SchemaChange::FinishRules { keyspace: target.name.clone() });
        return Some(DueStep::Propose(changes.collect()));
    }
    let derived =
        schema.get_keyspaces().iter().filter(|keyspace| keyspace.is_derived_seal_due() && keyspace.moved_to.is_none());
    let names = Vec::from_iter(derived.map(|keyspace| keyspace.name.clone()));
    (!names.is_empty()).then_some(DueStep::SealKeyspaces(names))
}

/// Fails while a rule can write to the keyspace `name`, which must then be neither sealed nor retired. The error comes with
/// whether that may end soon, without an operator.
pub(crate) fn check_target_finished(state: &ReplicatedState, name: &str) -> Result<(), (CommandError, bool)> {
    let schema = state.get_store().get_schema();
    let Some(target) = schema.find_keyspace(name.as_bytes()).filter(|target| !target.is_retired) else { return Ok(()) };
    let is_closing = |trigger: &Trigger| {
        let source = &schema.get_keyspaces()[trigger.keyspace_index as usize];
        source.is_retired || source.is_derived || source.seal_state != SealState::Open
    };
    if let Err(error) = schema.check_no_rule_writes(name) {
        return Err((
            CommandError::new_malformed(error.to_string()),
            schema.iter_writing_triggers(target.index).all(is_closing),
        ));
    }
    if target.rule_writes == RuleWrites::Finished && is_recovering(state) {
        let message = format!("the rules that write to keyspace {name:?} must run again, after `replica accept-loss`");
        return Err((CommandError::new_malformed(message), true));
    }
    Ok(())
}
