//! The last `RuleReport` of each other shard. An old report can only delay a decision.

use std::collections::BTreeMap;

use latchdb_command::CommandError;
use latchdb_command::admin::AdminRequest;
use latchdb_command::rule_status::{RuleReport, RuleState};
use latchdb_replication::Micros;
use latchdb_schema::Keyspace;

use super::delivery::SHARD_TIMEOUT;
use super::progress::list_loss_ids;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

#[derive(Default)]
struct ShardState {
    /// The ID of the request without a response.
    request_id: Option<u64>,
    requested_at: Option<Micros>,
    result: Option<Result<RuleReport, CommandError>>,
}

#[derive(Default)]
pub(super) struct ShardReports {
    request_count: u64,
    shards: BTreeMap<usize, ShardState>,
}

fn iter_other_shards(state: &ReplicatedState) -> impl Iterator<Item = usize> {
    let assignment = state.get_catalog().get_shard();
    assignment.into_iter().flat_map(|own| (0..own.map.get_shard_count()).filter(|&index| index != own.index))
}

impl ShardReports {
    /// Asks each other shard whose last request is `interval` old.
    pub fn send_requests(&mut self, state: &ReplicatedState, outbox: &mut Outbox, interval: Micros) {
        for index in iter_other_shards(state) {
            let shard = self.shards.entry(index).or_default();
            let delay = if shard.request_id.is_some() { SHARD_TIMEOUT } else { interval };
            if shard.requested_at.is_none_or(|time| state.get_time() >= time + delay) {
                self.request_count += 1;
                // The IDs of `Deliveries` are even.
                let id = 2 * self.request_count + 1;
                (shard.request_id, shard.requested_at) = (Some(id), Some(state.get_time()));
                outbox.send_shard_request(id, index, AdminRequest::GetRuleReport);
            }
        }
    }

    pub fn handle_result(&mut self, id: u64, result: Result<RuleReport, CommandError>) {
        if let Some(shard) = self.shards.values_mut().find(|shard| shard.request_id == Some(id)) {
            (shard.request_id, shard.result) = (None, Some(result));
        }
    }

    /// Yields the losses and restores of the other shards.
    pub fn iter_loss_ids(&self) -> impl Iterator<Item = u64> {
        let reports = self.shards.values().filter_map(|shard| shard.result.as_ref()?.as_ref().ok());
        reports.flat_map(|report| report.loss_ids.iter().copied())
    }

    /// Yields the index of each other shard, with its last report or a sentence on why it has none.
    pub fn iter_reports(&self, state: &ReplicatedState) -> impl Iterator<Item = (usize, Result<&RuleReport, String>)> {
        iter_other_shards(state).map(|index| {
            let report = match self.shards.get(&index).and_then(|shard| shard.result.as_ref()) {
                None => Err("It has not reported on its rules yet.".to_owned()),
                Some(Err(error)) => Err(format!("It does not report on its rules: {}", error.message)),
                Some(Ok(report)) => Ok(report),
            };
            (index, report)
        })
    }

    /// Returns a sentence for each other shard whose rules may still write to `target` in this one.
    pub fn list_blockers(&self, state: &ReplicatedState, target: &Keyspace) -> Vec<String> {
        let describe_shard = |(index, report): (usize, Result<_, _>)| {
            let reason = report.map_or_else(Some, |report| find_blocker(state, target, report))?;
            Some(format!("Shard {index}: {reason}"))
        };
        self.iter_reports(state).filter_map(describe_shard).collect()
    }
}

fn find_blocker(state: &ReplicatedState, target: &Keyspace, report: &RuleReport) -> Option<String> {
    let schema = state.get_store().get_schema();
    // The report can precede a move of `target`.
    let find_original_name = |name: &str| Some(schema.get_original_name(schema.find_keyspace(name.as_bytes())?));
    let is_target = |name: &String| find_original_name(name) == find_original_name(&target.name);
    let mut rules = report.rules.iter().filter(|rule| rule.targets.iter().any(is_target));
    if let Some(rule) = rules.find(|rule| rule.state != RuleState::Finished) {
        return Some(rule.description.clone());
    }
    let mut triggers = schema.iter_writing_triggers(target.index);
    if let Some(trigger) = triggers.find(|trigger| {
        !schema.get_keyspaces()[trigger.keyspace_index as usize].is_retired
            && report.rules.iter().all(|rule| rule.trigger != trigger.name)
    }) {
        return Some(format!("It lacks rule {:?}: repeat the interrupted `latchdb schema` command.", trigger.name));
    }
    let is_rerun = list_loss_ids(state).iter().all(|id| report.rerun_loss_ids.contains(id));
    (!is_rerun).then(|| "Its rules have yet to run again after the loss or the restore of this shard.".to_owned())
}
