//! Reads the wall clocks of other failure groups, which must confirm the own one. Of two clocks, at least one is right.
//!
//! The hybrid clock cannot serve here, because it follows the fastest replica.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{ReplicaId, Timestamp};
use latchdb_replication::{Micros, SECOND};
use serde::{Deserialize, Serialize};

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

/// That leaves a right clock if one peer is silent and another is wrong.
const PEER_COUNT: usize = 3;
/// Clocks that were wrong at different times must not confirm each other.
const READING_LIFETIME: Micros = 5 * SECOND;

/// A reply repeats it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockQuery {
    issuer: u64,
    /// By the monotonic clock of the process `issuer`.
    sent_at: Micros,
}

#[derive(Clone, Copy)]
struct Reading {
    requested_at: Micros,
    wall_clock: Timestamp,
}

#[derive(Default)]
pub(super) struct ClockPoll {
    /// Those of the last query.
    peers: Vec<ReplicaId>,
    /// The readings of each peer, which ascend in both fields.
    readings: BTreeMap<ReplicaId, VecDeque<Reading>>,
    next_query_at: Micros,
}

/// Returns peers of distinct failure groups that cannot have the clock of this replica, nearest first.
fn select_peers(state: &ReplicatedState) -> Vec<ReplicaId> {
    let (membership, own_id) = (state.get_membership(), state.get_id());
    let mut candidates = state.get_replicator().list_connected_peers();
    // A spanning member can run on the machine of any other member of its site.
    candidates.retain(|&peer| {
        !membership.is_same_site(peer, own_id) || !(membership.is_spanning(peer) || membership.is_spanning(own_id))
    });
    candidates
        .sort_by_key(|&peer| (!state.get_replicator().is_responsive(peer), !membership.is_same_site(peer, own_id)));
    let mut peers = Vec::new();
    for candidate in candidates {
        let is_independent = |&other: &ReplicaId| !membership.is_same_failure_group(other, candidate);
        if peers.len() < PEER_COUNT && peers.iter().chain([&own_id]).all(is_independent) {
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
        if !self.peers.is_empty() {
            let query = ClockQuery { issuer: state.get_issuer(), sent_at: state.get_time() };
            outbox.multicast_message(state, self.peers.clone(), &PeerMessage::QueryClock(query));
        }
    }

    pub fn record_reading(
        &mut self,
        state: &ReplicatedState,
        peer: ReplicaId,
        query: ClockQuery,
        wall_clock: Timestamp,
    ) {
        if query.issuer != state.get_issuer() {
            return;
        }
        let readings = self.readings.entry(peer).or_default();
        if readings.back().is_none_or(|last| last.requested_at < query.sent_at) {
            // A peer that has restarted can have an earlier time.
            readings.truncate(readings.partition_point(|reading| reading.wall_clock <= wall_clock));
            readings.push_back(Reading { requested_at: query.sent_at, wall_clock });
        }
    }

    /// Keeps the readings that were requested at `instant` or later.
    pub fn forget_readings(&mut self, instant: Micros) {
        let instant = instant.min(self.next_query_at.saturating_sub(READING_LIFETIME));
        self.readings.retain(|_, readings| {
            readings.drain(..readings.partition_point(|reading| reading.requested_at < instant));
            !readings.is_empty()
        });
    }

    /// Whether each peer of the last query has answered one that was sent at `instant` or later.
    pub fn has_readings_since(&self, instant: Micros) -> bool {
        let find_last = |peer| self.readings.get(peer)?.back();
        !self.peers.is_empty()
            && self.peers.iter().all(|peer| find_last(peer).is_some_and(|last| last.requested_at >= instant))
    }

    /// Returns the last reading of each peer, if it was requested at `instant` or later.
    pub fn list_readings_since(&self, instant: Micros) -> Vec<(ReplicaId, Timestamp)> {
        let readings = self.readings.iter().filter_map(|(&peer, readings)| Some((peer, readings.back()?)));
        readings.filter(|(_, last)| last.requested_at >= instant).map(|(peer, last)| (peer, last.wall_clock)).collect()
    }

    /// Whether a recent reading of `peer` has reached `time`.
    pub fn has_peer_reached(&self, now: Micros, peer: ReplicaId, time: Timestamp) -> bool {
        let readings = self.list_readings_since(now.saturating_sub(READING_LIFETIME));
        readings.into_iter().any(|(other, wall_clock)| other == peer && wall_clock >= time)
    }

    /// Yields the readings of each peer that has a recent one, with the time that this shows.
    fn iter_clocks(&self, now: Micros) -> impl Iterator<Item = (&VecDeque<Reading>, Timestamp)> {
        self.readings.values().filter_map(move |readings| {
            let last = readings.back().filter(|last| last.requested_at + READING_LIFETIME >= now)?;
            Some((readings, last.wall_clock))
        })
    }

    /// Whether the clock of a peer has reached `time`.
    pub fn is_time_confirmed(&self, now: Micros, time: Timestamp) -> bool {
        self.iter_clocks(now).any(|(_, wall_clock)| wall_clock >= time)
    }

    /// Returns the latest instant since which the clock of a peer has advanced by `duration`, whatever its offset is.
    pub fn find_elapsed_instant(&self, now: Micros, duration: Micros) -> Option<Micros> {
        let find_instant = |(readings, wall_clock): (&VecDeque<Reading>, Timestamp)| {
            let count = readings.partition_point(|reading| reading.wall_clock.saturating_add(duration) <= wall_clock);
            Some(readings[count.checked_sub(1)?].requested_at)
        };
        self.iter_clocks(now).filter_map(find_instant).max()
    }
}
