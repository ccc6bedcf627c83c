//! The query requests that wait for queued bulk sections.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use latchdb_command::{Answer, PackedQueries, Query, QueryPacker, StreamId};
use latchdb_replication::Micros;
use latchdb_store::QueryBudget;

use crate::interface::RequestId;
use crate::state::ReplicatedState;

type Position = (StreamId, u64);

/// A request with fewer queries costs less to evaluate than to predict.
const MIN_PREDICTED_QUERY_COUNT: u32 = 8;
const MAX_SCANNED_QUERY_COUNT: usize = 256;

/// Returns `true` only if a queued section could change a result of `queries`. It evaluates at most one of them: the first
/// that reads a queued keyspace, if its answer can be `Yes`.
pub(super) fn predict_withholding(state: &mut ReplicatedState, queries: &PackedQueries, received_at: Micros) -> bool {
    if queries.get_count() < MIN_PREDICTED_QUERY_COUNT {
        return false;
    }
    let query = match queries.iter().take(MAX_SCANNED_QUERY_COUNT).find(|query| state.has_queued_operand(query)) {
        Some(query @ (Query::Condition(_) | Query::SessionCheck { .. })) => query,
        query => return query.is_some(),
    };
    let (mut packer, mut budget) = (QueryPacker::default(), QueryBudget::default());
    packer.push(&query).is_ok()
        && state.evaluate_queries(&packer.finish(), received_at, None, &mut budget) != [Ok(Answer::Yes)]
}

/// Indexes each request by one position that it waits for, and by its wait number.
#[derive(Default)]
pub(super) struct WithheldQueries(BTreeMap<(Position, u64), RequestId>);

impl WithheldQueries {
    pub fn insert_request(&mut self, position: Position, wait_number: u64, id: RequestId) {
        self.0.insert((position, wait_number), id);
    }

    pub fn remove_request(&mut self, position: Position, wait_number: u64) {
        self.0.remove(&(position, wait_number));
    }

    /// Returns up to `max_count` requests whose position is joined. The other requests cost one call of `is_queued` for
    /// each stream.
    pub fn list_joined_requests(
        &self,
        max_count: usize,
        mut is_queued: impl FnMut(Position) -> bool,
    ) -> Vec<RequestId> {
        let (mut ids, mut entries) = (Vec::new(), self.0.range(..));
        while ids.len() < max_count
            && let Some((&(position, _), &id)) = entries.next()
        {
            if is_queued(position) {
                entries = self.0.range((Excluded(((position.0, u64::MAX), u64::MAX)), Unbounded));
            } else {
                ids.push(id);
            }
        }
        ids
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queued_requests_cost_one_check_for_each_stream() {
        let mut withheld = WithheldQueries::default();
        (0..3000).for_each(|id| withheld.insert_request((StreamId(id % 3), id / 3), id, id));
        withheld.remove_request((StreamId(1), 0), 1);
        let mut check_count = 0;
        let ids = withheld.list_joined_requests(usize::MAX, |(stream, sequence)| {
            check_count += 1;
            stream == StreamId(0) || sequence >= 2
        });
        assert_eq!(ids, [4, 2, 5]);
        assert_eq!(check_count, ids.len() + 3);
        assert_eq!(withheld.list_joined_requests(2, |_| false), [0, 3]);
    }
}
