//! Whether a rule has finished in this shard. Every input of that only advances until a loss, so any replica can tell.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use latchdb_command::quote_bytes;
use latchdb_command::rule_status::RuleState;
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_schema::{RuleWrites, SealState, Trigger};
use latchdb_store::MoveCursor;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::is_state_usable;
use crate::state::ReplicatedState;

/// Rulings often come in a series, and each would start the search again.
const SEARCH_DELAY: Micros = 200 * MILLISECOND;
/// About twice the duration of a step of `Store::find_unruled_dispute`.
const STEP_INTERVAL: Micros = MILLISECOND / 2;

/// The search of a sealed source for a round in conflict that has no ruling.
#[derive(Default)]
struct DisputeSearch {
    /// `None` between two searches, since a cursor keeps cold files open.
    cursor: Option<MoveCursor>,
    /// The result of the last complete search.
    disputed_key: Option<Vec<u8>>,
    /// When that ended, with `Store::get_decision_count`.
    ended_at: Option<(Micros, u64)>,
}

#[derive(Default)]
pub(super) struct Progress {
    /// By the schema index of the source.
    searches: BTreeMap<u32, DisputeSearch>,
    next_step_at: Micros,
}

/// Identifies the restore of this shard, and each stream that it has closed with a loss.
pub(super) fn list_loss_ids(state: &ReplicatedState) -> Vec<u64> {
    let cluster_id = state.get_cluster_id().0;
    let stream_ids = state.list_losses().map(|loss| xxh3_64_with_seed(&loss.stream.0.to_le_bytes(), cluster_id));
    stream_ids.chain(state.get_catalog().is_restored().then_some(cluster_id)).collect()
}

/// Whether this shard may lack acknowledged updates that its rules have yet to send again.
pub(super) fn is_recovering(state: &ReplicatedState) -> bool {
    let rerun_loss_ids = state.get_store().get_schema().get_rerun_loss_ids();
    state.get_store().get_suspension_release_key().is_some()
        || state.list_unaccepted_losses().next().is_some()
        || list_loss_ids(state).iter().any(|id| !rerun_loss_ids.contains(id))
}

impl Progress {
    /// Starts a search in each sealed source that has an unfinished target in this shard, and again after a ruling. A source
    /// whose targets are finished has been searched before.
    pub fn start_searches(&mut self, state: &ReplicatedState) {
        let (store, schema) = (state.get_store(), state.get_store().get_schema());
        let mut previous_searches = std::mem::take(&mut self.searches);
        for (trigger, _) in schema.iter_rules() {
            let source = &schema.get_keyspaces()[trigger.keyspace_index as usize];
            if source.seal_state == SealState::Sealed && !source.is_retired && has_unfinished_target(state, trigger) {
                self.searches
                    .entry(source.index)
                    .or_insert_with(|| previous_searches.remove(&source.index).unwrap_or_default());
            }
        }
        for search in self.searches.values_mut() {
            if search.ended_at.is_none_or(|(time, decision_count)| {
                search.disputed_key.is_some()
                    && decision_count != store.get_decision_count()
                    && state.get_time() >= time + SEARCH_DELAY
            }) {
                search.cursor.get_or_insert_default();
            }
        }
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.searches.values().any(|search| search.cursor.is_some()).then_some(self.next_step_at)
    }

    /// Does a step of each running search.
    pub fn advance_searches(&mut self, state: &ReplicatedState) {
        if self.get_deadline().is_none_or(|deadline| state.get_time() < deadline) {
            return;
        }
        self.next_step_at = state.get_time() + STEP_INTERVAL;
        let store = state.get_store();
        for (&index, search) in &mut self.searches {
            let source = &store.get_schema().get_keyspaces()[index as usize];
            if let Some(cursor) = &mut search.cursor
                && !source.is_retired
                && let ControlFlow::Break(disputed_key) = store.find_unruled_dispute(source, cursor)
            {
                *search = DisputeSearch {
                    cursor: None,
                    disputed_key,
                    ended_at: Some((state.get_time(), store.get_decision_count())),
                };
            }
        }
    }

    /// `start_searches` starts them again.
    pub fn cancel_searches(&mut self) {
        self.searches.values_mut().for_each(|search| search.cursor = None);
    }

    pub fn get_rule_state(&self, state: &ReplicatedState, trigger: &Trigger) -> RuleState {
        let (store, schema) = (state.get_store(), state.get_store().get_schema());
        let source = &schema.get_keyspaces()[trigger.keyspace_index as usize];
        let search = self.searches.get(&source.index);
        let is_searched =
            search.is_some_and(|search| search.ended_at.is_some()) || !has_unfinished_target(state, trigger);
        let is_drained = |group| store.has_all_events(group) && store.count_pending_events(group.index) == 0;
        if is_recovering(state) {
            RuleState::Recovering
        } else if source.is_retired {
            RuleState::Finished
        } else if source.seal_state != SealState::Sealed {
            RuleState::Open
        } else if search.is_some_and(|search| search.disputed_key.is_some()) {
            RuleState::Disputed
        } else if is_searched && is_state_usable(state) && schema.find_rule_group(trigger).is_some_and(is_drained) {
            RuleState::Finished
        } else {
            RuleState::Pending
        }
    }

    pub fn describe_rule(&self, state: &ReplicatedState, trigger: &Trigger) -> (RuleState, String) {
        let (store, schema, rule_state) =
            (state.get_store(), state.get_store().get_schema(), self.get_rule_state(state, trigger));
        let source = &schema.get_keyspaces()[trigger.keyspace_index as usize];
        let disputed_key = self.searches.get(&source.index).and_then(|search| search.disputed_key.as_deref());
        let predicate = match rule_state {
            RuleState::Recovering => "waits for `latchdb replica accept-loss`, and then runs again".to_owned(),
            RuleState::Open => format!("waits for the seal of keyspace {:?}", source.name),
            RuleState::Disputed => {
                format!("waits for a ruling on key {}", quote_bytes(disputed_key.unwrap_or_default()))
            }
            RuleState::Pending => format!("is handling the last events of keyspace {:?}", source.name),
            RuleState::Finished => "has finished".to_owned(),
        };
        let backlog = match schema.find_rule_group(trigger).map_or(0, |group| store.count_pending_events(group.index)) {
            0 => String::new(),
            count => format!(" It has {count} pending events."),
        };
        (rule_state, format!("Rule {:?} {predicate}.{backlog}", trigger.name))
    }
}

fn has_unfinished_target(state: &ReplicatedState, trigger: &Trigger) -> bool {
    let keyspaces = state.get_store().get_schema().get_keyspaces();
    let mut targets =
        trigger.rule.iter().flat_map(|rule| &rule.target_indexes).map(|&index| &keyspaces[index as usize]);
    targets.any(|target| target.rule_writes == RuleWrites::Possible)
}
