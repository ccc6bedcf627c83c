//! Bounds the true time by the wall clocks of several failure groups, of which one may be wrong by any amount.
//!
//! Of two readings, at least one is right. The second highest is therefore not after the true time, and the second lowest is not
//! before the time at which they were requested. The hybrid clock cannot serve here, because it follows the fastest replica.

use latchdb_command::{ReplicaId, Timestamp};
use latchdb_replication::{Micros, SECOND};
use serde::{Deserialize, Serialize};

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

/// With the own clock, that leaves two right ones if one peer is silent and another is wrong.
const PEER_COUNT: usize = 3;
/// Clocks that were wrong at different times must not confirm each other.
const READING_LIFETIME: Micros = 5 * SECOND;

/// A reply repeats it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockQuery {
    issuer: u64,
    /// By the monotonic clock of the process `issuer`.
    pub sent_at: Micros,
}

struct Reading {
    peer: ReplicaId,
    requested_at: Micros,
    wall_clock: Timestamp,
}

#[derive(Default)]
pub(super) struct ClockPoll {
    peers: Vec<ReplicaId>,
    /// The newest of each of `peers`.
    readings: Vec<Reading>,
    next_query_at: Micros,
}

/// Returns peers that share a failure group neither with each other nor with this replica, nearest first.
fn select_peers(state: &ReplicatedState) -> Vec<ReplicaId> {
    let (membership, own_id) = (state.get_membership(), state.get_id());
    // A spanning member can run on the machine of any other member of its site.
    let may_share_clock = |left, right| {
        membership.is_same_failure_group(left, right)
            || membership.is_same_site(left, right) && membership.is_spanning(left) != membership.is_spanning(right)
    };
    let mut candidates = state.get_replicator().list_connected_peers();
    candidates
        .sort_by_key(|&peer| (!state.get_replicator().is_responsive(peer), !membership.is_same_site(peer, own_id)));
    let mut peers = Vec::new();
    for candidate in candidates {
        if peers.len() < PEER_COUNT && !peers.iter().chain([&own_id]).any(|&other| may_share_clock(other, candidate)) {
            peers.push(candidate);
        }
    }
    peers
}

impl ClockPoll {
    pub fn is_query_due(&self, now: Micros) -> bool {
        now >= self.next_query_at
    }

    pub fn send_queries(&mut self, state: &ReplicatedState, outbox: &mut Outbox, interval: Micros) {
        self.next_query_at = state.get_time() + interval;
        self.peers = select_peers(state);
        self.readings.retain(|reading| self.peers.contains(&reading.peer));
        if !self.peers.is_empty() {
            let query = ClockQuery { issuer: state.get_issuer(), sent_at: state.get_time() };
            outbox.multicast_message(state, self.peers.clone(), &PeerMessage::QueryClock(query));
        }
    }

    /// Returns whether the reading is recorded.
    pub fn record_reading(
        &mut self,
        state: &ReplicatedState,
        peer: ReplicaId,
        query: ClockQuery,
        wall_clock: Timestamp,
    ) -> bool {
        let is_newer = |reading: &Reading| reading.peer != peer || reading.requested_at < query.sent_at;
        let is_recorded =
            query.issuer == state.get_issuer() && self.peers.contains(&peer) && self.readings.iter().all(is_newer);
        if is_recorded {
            self.readings.retain(|reading| reading.peer != peer);
            self.readings.push(Reading { peer, requested_at: query.sent_at, wall_clock });
        }
        is_recorded
    }

    /// Returns the own wall clock and the valid readings that were requested at `since` or later, in ascending order.
    fn list_sorted_times(&self, state: &ReplicatedState, since: Micros) -> Vec<Timestamp> {
        let since = since.max(state.get_time().saturating_sub(READING_LIFETIME));
        let readings = self.readings.iter().filter(|reading| reading.requested_at >= since);
        let mut times = Vec::from_iter(readings.map(|reading| reading.wall_clock).chain([state.read_wall_clock()]));
        times.sort_unstable();
        times
    }

    /// Returns a time that has certainly passed.
    pub fn find_passed_time(&self, state: &ReplicatedState) -> Option<Timestamp> {
        self.list_sorted_times(state, 0).into_iter().nth_back(1)
    }

    /// Returns an upper bound on the true time at which the own monotonic clock showed `instant`.
    pub fn find_time_after(&self, state: &ReplicatedState, instant: Micros) -> Option<Timestamp> {
        self.list_sorted_times(state, instant).into_iter().nth(1)
    }
}
