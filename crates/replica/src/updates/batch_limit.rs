//! Limits the work and the size of a batch, which its origin validates in one turn and every replica joins in one turn.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::update_order::divide_updates;
use latchdb_command::{Update, get_keyspace};
use latchdb_schema::{Keyspace, Schema};

use super::{MAX_BATCH_UPDATE_COUNT, UpdatePipeline};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::{RequestKind, SubRequest};

/// An update costs 1, 1 more for this many triggers of its keyspace, and 1 more for each record that it adds for a group.
const TRIGGERS_PER_COST_UNIT: usize = 4;
/// What live standings add to the cost of an update.
const STANDINGS_COST: u32 = 15;

fn compute_join_cost(keyspace: &Keyspace) -> u32 {
    let standings_cost = keyspace.get_standings_limits().map_or(0, |_| STANDINGS_COST);
    1 + (keyspace.trigger_indexes.len() / TRIGGERS_PER_COST_UNIT) as u32 + standings_cost
}

/// Caches the greatest `compute_join_cost` of a keyspace, with the catalog version that it was computed for.
#[derive(Default)]
pub(super) struct MaxJoinCost(Option<(u32, u32)>);

impl MaxJoinCost {
    fn get_cost(&mut self, state: &ReplicatedState) -> u32 {
        let version = state.get_catalog().get_version();
        self.0.take_if(|cached| cached.0 != version);
        let keyspaces = state.get_store().get_schema().get_keyspaces().iter().filter(|keyspace| !keyspace.is_retired);
        self.0.get_or_insert_with(|| (version, keyspaces.map(compute_join_cost).fold(1, u32::max))).1
    }
}

/// An update adds a mark for each inactive group. In a baseline, it also adds an acknowledgement for every group.
fn compute_update_cost(schema: &Schema, keyspace: &Keyspace, kind: RequestKind) -> u32 {
    let triggers = keyspace.trigger_indexes.iter().map(|&index| &schema.get_triggers()[index as usize]);
    let groups = triggers.flat_map(|trigger| schema.iter_groups(trigger));
    let record_count: u32 =
        groups.map(|group| u32::from(!group.is_active) + u32::from(kind == RequestKind::Baseline)).sum();
    compute_join_cost(keyspace) + record_count
}

/// Returns the number of leading updates of `sub_request` that fit one batch, and their cost.
fn measure_prefix(schema: &Schema, sub_request: &SubRequest) -> (u32, u32) {
    let (mut update_count, mut cost) = (0, 0);
    let mut costs_by_keyspace = BTreeMap::new();
    for update in sub_request.updates.iter() {
        if cost >= MAX_BATCH_UPDATE_COUNT {
            break;
        }
        cost += schema.find_keyspace(get_keyspace(update.key)).map_or(1, |keyspace| {
            *costs_by_keyspace
                .entry(keyspace.index)
                .or_insert_with(|| compute_update_cost(schema, keyspace, sub_request.kind))
        });
        update_count += 1;
    }
    (update_count, cost)
}

impl UpdatePipeline {
    /// Returns the number of queued sub-requests for the next batch, after dividing one that exceeds a batch by itself.
    pub(super) fn limit_next_batch(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> usize {
        let store = state.get_store();
        let max_ordinary_cost = self.max_join_cost.get_cost(state) as usize + store.list_marking_groups().len();
        let group_count = store.get_schema().get_groups().len();
        let get_max_update_cost = |sub_request: &SubRequest| {
            max_ordinary_cost + if sub_request.kind == RequestKind::Baseline { group_count } else { 0 }
        };
        // The usual queue fits a batch whatever its keyspaces are, so its updates are not decoded.
        let add_sub_request = |cost: usize, sub_request: &SubRequest| {
            Some(cost + sub_request.updates.get_count() as usize * get_max_update_cost(sub_request))
                .filter(|&cost| cost <= MAX_BATCH_UPDATE_COUNT as usize)
        };
        if self.queue.iter().try_fold(0, add_sub_request).is_some() {
            return self.queue.len();
        }
        let (mut sub_request_count, mut batch_cost) = (0, 0);
        while batch_cost < MAX_BATCH_UPDATE_COUNT
            && let Some(sub_request) = self.queue.get(sub_request_count)
        {
            let uniform_count = sub_request.updates.get_count().min(MAX_BATCH_UPDATE_COUNT);
            let (update_count, cost) = match get_max_update_cost(sub_request) > 1 {
                true => measure_prefix(state.get_store().get_schema(), sub_request),
                false => (uniform_count, uniform_count),
            };
            let excess_count = sub_request.updates.get_count() - update_count;
            if excess_count > 0 && sub_request_count > 0 {
                break;
            }
            // The last sub-request of any batch can double its cost, so a smaller excess is not worth a copy.
            let max_excess_cost = excess_count as usize * get_max_update_cost(sub_request);
            if max_excess_cost >= MAX_BATCH_UPDATE_COUNT as usize {
                self.divide_first_sub_request(state, outbox, update_count);
            }
            batch_cost += cost;
            sub_request_count += 1;
        }
        sub_request_count
    }

    /// The updates after the first `prefix_count` move to the end of the queue, or are blocked if their order matters.
    fn divide_first_sub_request(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, prefix_count: u32) {
        let schema = state.get_store().get_schema();
        let is_round =
            |key: &[u8]| schema.find_keyspace(get_keyspace(key)).and_then(Keyspace::get_slot_count).is_some();
        let mut division = divide_updates(&self.queue[0].updates, prefix_count, is_round);
        // A finisher could overtake one of the prefix. Blocking only the updates of races would leave gaps in a writer's window.
        let race_keyspaces = BTreeSet::from_iter(state.get_store().iter_race_keyspaces().map(str::as_bytes));
        let (updates, prefix_length) = (&self.queue[0].updates, prefix_count as usize);
        let is_in_race = |update: Update<'_>| race_keyspaces.contains(get_keyspace(update.key));
        if !race_keyspaces.is_empty()
            && updates.iter().take(prefix_length).any(is_in_race)
            && updates.iter().skip(prefix_length).any(is_in_race)
        {
            division.blocked.append(&mut division.independent);
            division.blocked.sort_unstable();
        }
        let first = self.open.select_updates(&self.queue[0], &division.first);
        self.queue_bytes += first.updates.as_bytes().len();
        let whole = std::mem::replace(&mut self.queue[0], first);
        self.queue_bytes -= whole.updates.as_bytes().len();
        if !division.independent.is_empty() {
            let independent = self.open.select_updates(&whole, &division.independent);
            self.queue_bytes += independent.updates.as_bytes().len();
            self.queue.push_back(independent);
        }
        if !division.blocked.is_empty() {
            let blocked = self.open.select_updates(&whole, &division.blocked);
            self.open.block_sub_request(blocked);
        }
        self.open.resolve_sub_request(state, outbox, &whole, []);
    }
}
