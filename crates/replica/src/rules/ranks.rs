//! Decides the ranks of each trigger with `rank_at_most`, once its keyspace is final in every shard.
//!
//! Final scores never change, so the report of any replica of another shard suffices, and all shards reach the same result. The
//! catalog records it, so that the trigger's events survive a later outage of another shard.

use std::collections::BTreeMap;

use latchdb_schema::{Keyspace, Schema, SchemaChange, SealState, TopScores, Trigger, merge_top_scores};

use super::is_state_usable;
use super::reports::ShardReports;
use crate::state::ReplicatedState;

/// Yields the triggers with `rank_at_most` of the keyspaces that are sealed here.
fn iter_final_triggers(schema: &Schema) -> impl Iterator<Item = &Trigger> {
    let is_final =
        |keyspace: &&Keyspace| keyspace.is_ranked && keyspace.seal_state == SealState::Sealed && !keyspace.is_retired;
    let triggers = schema.get_keyspaces().iter().filter(is_final).flat_map(|keyspace| schema.iter_triggers(keyspace));
    triggers.filter(|trigger| trigger.get_max_rank().is_some())
}

pub(super) fn iter_undecided_triggers(schema: &Schema) -> impl Iterator<Item = &Trigger> {
    iter_final_triggers(schema).filter(|trigger| trigger.has_undecided_ranks())
}

fn find_own_scores(state: &ReplicatedState, trigger: &Trigger) -> Option<TopScores> {
    let keyspace = &state.get_store().get_schema().get_keyspaces()[trigger.keyspace_index as usize];
    is_state_usable(state).then(|| state.get_store().find_top_scores(keyspace, trigger.get_max_rank()?))?
}

/// Returns `RuleReport::top_scores`.
pub(super) fn list_top_scores(state: &ReplicatedState) -> BTreeMap<String, TopScores> {
    let triggers = iter_final_triggers(state.get_store().get_schema());
    triggers.filter_map(|trigger| Some((trigger.name.clone(), find_own_scores(state, trigger)?))).collect()
}

/// Returns the decision of one trigger. An inactive group would take the events of that decision for old ones.
pub(super) fn plan_decision(state: &ReplicatedState, reports: &ShardReports) -> Option<SchemaChange> {
    let schema = state.get_store().get_schema();
    let mut triggers =
        iter_undecided_triggers(schema).filter(|trigger| schema.iter_groups(trigger).all(|group| group.is_active));
    triggers.find_map(|trigger| {
        let remote_scores =
            reports.iter_reports(state).map(|(_, report)| report.ok()?.top_scores.get(&trigger.name).cloned());
        let mut shard_scores = remote_scores.collect::<Option<Vec<_>>>()?;
        shard_scores.push(find_own_scores(state, trigger)?);
        let scores = merge_top_scores(shard_scores, trigger.get_max_rank()?);
        Some(SchemaChange::DecideRanks { trigger: trigger.name.clone(), scores })
    })
}

/// Returns a sentence for each other shard that a trigger of the sealed `keyspace` waits for.
pub(super) fn list_blockers(state: &ReplicatedState, reports: &ShardReports, keyspace: &Keyspace) -> Vec<String> {
    let triggers = iter_undecided_triggers(state.get_store().get_schema());
    let sentences = triggers.filter(|trigger| trigger.keyspace_index == keyspace.index).flat_map(|trigger| {
        reports.iter_reports(state).filter_map(|(index, report)| {
            let reason = match report {
                Ok(report) if report.top_scores.contains_key(&trigger.name) => return None,
                Ok(_) => "It has not sealed the keyspace, or lacks the trigger.".to_owned(),
                Err(reason) => reason,
            };
            Some(format!("Trigger {:?} waits for the scores of shard {index}. {reason}", trigger.name))
        })
    });
    sentences.collect()
}
