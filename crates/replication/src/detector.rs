//! Failure detection by probes. A peer is live only if a recent probe made the round trip.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use rand::RngExt;

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;
use crate::message::{Message, PeerStatus};

/// Bounds the probes per second to the peers that share no stream with this replica.
const PROBE_INTERVAL_PER_PEER: Micros = 50 * MILLISECOND;
/// The time for a peer whose connection was reset to answer over a new one.
const RECONNECT_TIMEOUT: Micros = 300 * MILLISECOND;
/// How long after its last frame to a peer a replica keeps probing that peer as a neighbor.
pub(crate) const NEIGHBOR_PERIOD: Micros = 10 * SECOND;
/// A probe is overdue after two round trips and this margin.
const OVERDUE_MARGIN: Micros = 50 * MILLISECOND;

#[derive(Default)]
struct Peer {
    status: PeerStatus,
    /// When the probe that `status` answers was sent.
    confirmed_at: Micros,
    round_trip: Micros,
    live_until: Micros,
    probed_at: Micros,
    /// When the oldest probe was sent that is known to have no reply.
    unanswered_since: Option<Micros>,
    next_probe_at: Micros,
    /// The current probe interval plus the failure timeout.
    lease: Micros,
}

#[derive(Default)]
pub(crate) struct FailureDetector {
    peers: BTreeMap<ReplicaId, Peer>,
}

impl FailureDetector {
    pub fn get_live_status(&self, replica: ReplicaId, now: Micros) -> Option<PeerStatus> {
        self.peers.get(&replica).filter(|peer| now < peer.live_until).map(|peer| peer.status)
    }

    /// Returns the duration of the last probe of `replica`, if it is live.
    pub fn get_round_trip(&self, replica: ReplicaId, now: Micros) -> Option<Micros> {
        self.peers.get(&replica).filter(|peer| now < peer.live_until).map(|peer| peer.round_trip)
    }

    /// Whether a probe of `replica` is late. That is known well before its failure timeout, and may be a lost packet.
    pub fn is_overdue(&self, replica: ReplicaId, now: Micros) -> bool {
        self.peers.get(&replica).is_some_and(|peer| {
            peer.unanswered_since.is_some_and(|since| now > since + 2 * peer.round_trip + OVERDUE_MARGIN)
        })
    }

    /// Returns the incarnation of `replica` that answered last, or 0.
    pub fn get_last_incarnation(&self, replica: ReplicaId) -> u64 {
        self.peers.get(&replica).map_or(0, |peer| peer.status.incarnation)
    }

    /// Whether the status of `replica` is known to be newer than `time`.
    pub fn is_confirmed_since(&self, replica: ReplicaId, time: Micros) -> bool {
        self.peers.get(&replica).is_some_and(|peer| peer.confirmed_at > time)
    }

    pub fn is_probed(&self, replica: ReplicaId) -> bool {
        self.peers.contains_key(&replica)
    }

    pub fn handle_reply(&mut self, source: ReplicaId, sent_at: Micros, status: PeerStatus, now: Micros) {
        if let Some(peer) = self.peers.get_mut(&source).filter(|peer| sent_at >= peer.confirmed_at) {
            peer.status = status;
            peer.confirmed_at = sent_at;
            peer.round_trip = now.saturating_sub(sent_at);
            peer.live_until = sent_at + peer.lease;
            peer.unanswered_since = (peer.probed_at > sent_at).then_some(peer.probed_at);
        }
    }

    /// A probe from a process that is not known to be live is answered by one in return.
    pub fn handle_probe(&mut self, source: ReplicaId, incarnation: u64, now: Micros) {
        if let Some(peer) = self.peers.get_mut(&source)
            && peer.status.incarnation != incarnation
        {
            peer.next_probe_at = peer.next_probe_at.min(now);
        }
    }

    /// Probes `replica` at the next timer run, unless a probe is on its way.
    pub fn request_probe(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.peers.get_mut(&replica).filter(|peer| peer.unanswered_since.is_none()) {
            peer.next_probe_at = now;
        }
    }

    pub fn handle_disconnect(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.peers.get_mut(&replica).filter(|peer| peer.live_until > now + RECONNECT_TIMEOUT) {
            peer.live_until = now + RECONNECT_TIMEOUT;
            peer.next_probe_at = now;
        }
    }

    /// Discards the status of `replica`, which describes a process that has ended, and probes for the new one.
    pub fn handle_restart(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.peers.get_mut(&replica) {
            *peer = Peer { confirmed_at: now, lease: peer.lease, ..Peer::default() };
        }
    }

    /// Excuses the peers for `duration`, in which this process did not run.
    pub fn handle_local_stall(&mut self, duration: Micros, now: Micros) {
        for peer in self.peers.values_mut().filter(|peer| peer.live_until + duration > now) {
            peer.live_until = peer.live_until.max(now + RECONNECT_TIMEOUT);
            peer.next_probe_at = now;
        }
    }
}

/// Probes the peers that are due: the `partners` that share a stream most often, then the `neighbors` that pass frames
/// on, then the rest of the region and of `relays`. A peer that is not live is probed like a neighbor.
pub(crate) fn send_probes(
    context: &mut Context,
    partners: &[ReplicaId],
    neighbors: &[ReplicaId],
    relays: &[ReplicaId],
) {
    let base_interval = context.settings.probe_interval_ms * MILLISECOND;
    let timeout = context.settings.failure_timeout_ms * MILLISECOND;
    let targets: Vec<ReplicaId> = context.list_local_peers().chain(relays.iter().copied()).collect();
    let slow_interval = base_interval.max(PROBE_INTERVAL_PER_PEER * targets.len() as u64);
    let now = context.now;
    let mut destinations = Vec::new();
    for target in targets {
        let interval = if partners.contains(&target) {
            base_interval
        } else if neighbors.contains(&target) || !context.is_live(target) {
            slow_interval.min(3 * base_interval)
        } else {
            slow_interval
        };
        let timeout = if context.is_local(target) { timeout } else { 2 * timeout };
        let peer = context.detector.peers.entry(target).or_default();
        if now >= peer.next_probe_at || peer.next_probe_at > now + interval {
            peer.next_probe_at = now + interval - context.random.random_range(0..=interval / 4);
            peer.lease = timeout + interval - base_interval;
            peer.probed_at = now;
            peer.unanswered_since.get_or_insert(now);
            destinations.push(target);
        }
    }
    let probe = Message::Probe { incarnation: context.status.incarnation, sent_at: context.now };
    context.outbox.multicast_message(destinations, probe);
}
