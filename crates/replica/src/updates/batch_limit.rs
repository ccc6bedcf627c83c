//! Limits the work of a batch, which its origin validates in one turn and every replica joins in one turn.

use latchdb_command::{PackedUpdates, get_keyspace};
use latchdb_schema::Schema;

use super::{MAX_BATCH_UPDATE_COUNT, UpdatePipeline};
use crate::open_requests::Part;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

/// An update costs 1, and 1 more for this many triggers of its keyspace.
const TRIGGERS_PER_COST_UNIT: usize = 4;

/// Returns the number of leading `updates` that fit one batch, and their cost.
fn measure_prefix(schema: &Schema, updates: &PackedUpdates) -> (u32, u32) {
    let (mut update_count, mut cost) = (0, 0);
    for update in updates.iter() {
        if cost >= MAX_BATCH_UPDATE_COUNT {
            break;
        }
        let keyspace = schema.find_keyspace(get_keyspace(update.key));
        cost += 1 + keyspace.map_or(0, |keyspace| keyspace.trigger_indexes.len() / TRIGGERS_PER_COST_UNIT) as u32;
        update_count += 1;
    }
    (update_count, cost)
}

impl UpdatePipeline {
    /// Returns the number of queued parts for the next batch. The rest of a part that exceeds a batch by itself moves to
    /// the end of the queue, unless the part can close a key: only then does the order of its updates matter.
    pub(super) fn limit_next_batch(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) -> usize {
        let max_update_cost = 1 + state.get_store().get_max_trigger_count() / TRIGGERS_PER_COST_UNIT;
        // The usual queue fits a batch whatever its keyspaces are, so its updates are not decoded.
        let add_part = |cost: usize, part: &Part| {
            Some(cost + part.updates.get_count() as usize * max_update_cost)
                .filter(|&cost| cost <= MAX_BATCH_UPDATE_COUNT as usize)
        };
        if self.queue.iter().try_fold(0, add_part).is_some() {
            return self.queue.len();
        }
        let (mut part_count, mut batch_cost) = (0, 0);
        while batch_cost < MAX_BATCH_UPDATE_COUNT
            && let Some(updates) = self.queue.get(part_count).map(|part| &part.updates)
        {
            let uniform_count = updates.get_count().min(MAX_BATCH_UPDATE_COUNT);
            let (update_count, cost) = match max_update_cost > 1 {
                true => measure_prefix(state.get_store().get_schema(), updates),
                false => (uniform_count, uniform_count),
            };
            let excess_count = updates.get_count() - update_count;
            if excess_count > 0 && part_count > 0 {
                break;
            }
            // The last part of any batch can double its cost, so a smaller excess is not worth a copy.
            if excess_count >= update_count.max(1) && !updates.iter().any(|update| update.operation.can_close_key()) {
                self.divide_first_part(state, outbox, update_count);
            }
            batch_cost += cost;
            part_count += 1;
        }
        part_count
    }

    fn divide_first_part(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, update_count: u32) {
        let offsets = Vec::from_iter(self.queue[0].list_offsets());
        let (first_offsets, last_offsets) = offsets.split_at(update_count as usize);
        let [first, last] =
            [first_offsets, last_offsets].map(|offsets| self.open.select_updates(&self.queue[0], offsets));
        self.queue_bytes += first.updates.as_bytes().len() + last.updates.as_bytes().len();
        let whole = std::mem::replace(&mut self.queue[0], first);
        self.queue_bytes -= whole.updates.as_bytes().len();
        self.queue.push_back(last);
        self.open.resolve_part(state, outbox, &whole, []);
    }
}
