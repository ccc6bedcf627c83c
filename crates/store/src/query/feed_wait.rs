//! Decides whether a feed has every event of the updates that were applied before a request.
//!
//! Events are derived from the keys in bounded steps, some of which read cold files. A request waits only for the steps
//! that were due at its first evaluation, so a steady load cannot starve it.

use std::collections::BTreeMap;

use latchdb_schema::{Group, SealState, TriggerCondition};

use crate::Store;
use crate::keyspace::Keyspace;

/// What a request keeps between the evaluations of its feed queries.
#[derive(Clone, Debug, Default)]
pub struct FeedWait {
    /// The result of `LoadRequests::get_cutoff`, by group index.
    load_cutoffs: BTreeMap<u32, u64>,
    /// The same for the queries on ranked keyspaces, by the index of the keyspace and by whether it was sealed.
    score_load_cutoffs: BTreeMap<(u32, bool), u64>,
    /// The `Store::get_version` whose changes the totals of a split map must include.
    pub(super) min_version: Option<u64>,
    /// Makes a page with any event the answer, even if more events are due.
    pub is_timed_out: bool,
    /// Whether a page has waited for a step, whose end triggers no watch.
    pub needs_polling: bool,
}

impl FeedWait {
    /// Whether a load that precedes the request can change the `ScoreIndex` of `keyspace`. An incomplete index requests more.
    pub(super) fn has_due_score_loads(&mut self, keyspace: &Keyspace, is_index_complete: bool) -> bool {
        let phase = (keyspace.index, keyspace.definition.seal_state == SealState::Sealed);
        let mut requests = keyspace.cold.requests.borrow_mut();
        let has_loads = requests.count_trigger_loads() > 0
            && (!is_index_complete
                || requests
                    .has_trigger_loads_before(*self.score_load_cutoffs.entry(phase).or_insert(requests.get_cutoff())));
        requests.is_feed_waiting |= has_loads;
        has_loads
    }
}

impl Store {
    /// Whether `run_maintenance` has yet to evaluate keys in memory for the trigger of `group`.
    fn has_unevaluated_entries(&self, group: &Group, keyspace: &Keyspace) -> bool {
        let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
        let needs_proposals = trigger.winner_count.is_some() || trigger.condition == TriggerCondition::Decided;
        self.maintenance.is_backfilling(trigger.index)
            || (trigger.get_max_rank().is_some() && keyspace.has_unranked_keys())
            || (trigger.condition.is_outcome() && keyspace.find_unprocessed_key().is_some())
            || (needs_proposals && self.observers.decisions.has_due_proposals(keyspace))
    }

    /// Whether `group` is about to get further events, with no input other than its own reads.
    pub(super) fn has_due_events(&self, group: &Group, keyspace: &Keyspace, wait: &mut FeedWait) -> bool {
        // Evaluating an entry can request a load, so the cutoff is taken afterwards.
        if self.has_unevaluated_entries(group, keyspace) {
            wait.load_cutoffs.remove(&group.index);
            return true;
        }
        let mut requests = keyspace.cold.requests.borrow_mut();
        let cutoff = *wait.load_cutoffs.entry(group.index).or_insert(requests.get_cutoff());
        let has_loads = requests.has_trigger_loads_before(cutoff);
        requests.is_feed_waiting |= has_loads;
        has_loads
    }

    /// Whether keys that precede `group`, or the seal of its keyspace, can still add events to it. That can depend on the
    /// group's acknowledgements or on other replicas, so a page with events must not wait for it.
    pub(super) fn is_evaluating_existing_keys(&self, group: &Group, keyspace: &Keyspace) -> bool {
        let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
        let has_old_qualifying_keys =
            keyspace.definition.seal_state == SealState::Sealed || self.maintenance.is_race_awaited(trigger.index);
        (self.is_group_awaiting_sweep(keyspace, group.index) && !self.is_sweep_awaiting_finality(keyspace, group.index))
            || (keyspace.definition.seal_state == SealState::Sealed && trigger.has_undecided_ranks())
            || (has_old_qualifying_keys && self.observers.decisions.has_undecided_positions(trigger))
    }
}
