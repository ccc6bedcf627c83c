//! Finds out, on demand, whether a member in another site has applied the batches of an origin up to a timestamp.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId, Timestamp};

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::view::ClusterView;

const REQUEST_INTERVAL: Micros = 50 * MILLISECOND;
const QUERY_TIMEOUT: Micros = 2 * SECOND;

struct CopyQuery {
    timestamp: Timestamp,
    /// The applied positions of the origin's streams, which cover its batch with `timestamp`.
    frontier: Frontier,
    deadline: Micros,
}

#[derive(Default)]
pub(crate) struct SiteCopies {
    /// By origin.
    copied_timestamps: BTreeMap<ReplicaId, Timestamp>,
    queries: BTreeMap<ReplicaId, CopyQuery>,
    next_request_at: Micros,
    pub answered_query_count: u64,
}

/// Returns the live ones of `probed_peers` in other sites: relays, which get a batch first, and spanning members.
pub(crate) fn list_remote_peers(view: &ClusterView, probed_peers: &[ReplicaId]) -> Vec<ReplicaId> {
    probed_peers.iter().copied().filter(|&peer| !view.is_same_site(peer) && view.is_live(peer)).collect()
}

impl SiteCopies {
    pub fn is_copied(&self, origin: ReplicaId, timestamp: Timestamp) -> bool {
        timestamp <= self.copied_timestamps.get(&origin).copied().unwrap_or(0)
    }

    /// The batch of `origin` with `timestamp` must be applied here. A running query is not extended, so that it ends.
    pub fn start_query(&mut self, view: &ClusterView, origin: ReplicaId, timestamp: Timestamp) {
        self.queries.entry(origin).or_insert_with(|| {
            let mut frontier = view.table.get_frontier();
            frontier.retain(|stream, _| stream.get_origin() == origin);
            CopyQuery { timestamp, frontier, deadline: view.now + QUERY_TIMEOUT }
        });
    }

    /// Returns the members to ask for gossip now.
    pub fn poll_destinations(&mut self, view: &ClusterView, probed_peers: &[ReplicaId]) -> Vec<ReplicaId> {
        self.queries.retain(|_, query| view.now < query.deadline);
        if self.queries.is_empty() || view.now < self.next_request_at {
            return Vec::new();
        }
        self.next_request_at = view.now + REQUEST_INTERVAL;
        list_remote_peers(view, probed_peers)
    }

    pub fn record_frontier(&mut self, view: &ClusterView, peer: ReplicaId, frontier: &Frontier) {
        let is_answered =
            |_: &ReplicaId, query: &mut CopyQuery| !view.is_same_site(peer) && frontier.dominates(&query.frontier);
        for (origin, query) in self.queries.extract_if(.., is_answered) {
            let copied_timestamp = self.copied_timestamps.entry(origin).or_default();
            *copied_timestamp = query.timestamp.max(*copied_timestamp);
            self.answered_query_count += 1;
        }
    }
}
