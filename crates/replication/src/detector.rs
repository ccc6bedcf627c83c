//! Failure detection by probes. A peer is live only if a recent probe made the round trip.

use latchdb_command::ReplicaId;
use rand::RngExt;

use crate::clock::{MILLISECOND, Micros};
use crate::health::PeerStatus;

/// The time for a peer whose connection was reset to answer over a new one.
const RECONNECT_TIMEOUT: Micros = 300 * MILLISECOND;
/// A peer is overdue, and then silent, when a probe has had no reply for two round trips and these margins.
const OVERDUE_MARGIN: Micros = 50 * MILLISECOND;
const SILENCE_MARGIN: Micros = 200 * MILLISECOND;

pub(crate) struct ProbeTarget {
    pub replica: ReplicaId,
    pub interval: Micros,
    /// How long after a probe was sent its reply keeps the peer live.
    pub lease: Micros,
}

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
    /// Indexed by `ReplicaId`, with `None` for a replica that has never been probed.
    peers: Vec<Option<Peer>>,
}

impl FailureDetector {
    fn get_peer(&self, replica: ReplicaId) -> Option<&Peer> {
        self.peers.get(usize::from(replica.0))?.as_ref()
    }

    fn get_peer_mut(&mut self, replica: ReplicaId) -> Option<&mut Peer> {
        self.peers.get_mut(usize::from(replica.0))?.as_mut()
    }

    fn get_or_insert_peer(&mut self, replica: ReplicaId) -> &mut Peer {
        let index = usize::from(replica.0);
        self.peers.resize_with(self.peers.len().max(index + 1), || None);
        self.peers[index].get_or_insert_default()
    }

    pub fn get_live_status(&self, replica: ReplicaId, now: Micros) -> Option<PeerStatus> {
        self.get_peer(replica).filter(|peer| now < peer.live_until).map(|peer| peer.status)
    }

    /// Returns the duration of the last probe that `replica` answered.
    pub fn get_last_round_trip(&self, replica: ReplicaId) -> Option<Micros> {
        self.get_peer(replica).filter(|peer| peer.status.incarnation != 0).map(|peer| peer.round_trip)
    }

    /// Whether a probe of `replica` is late. That is known well before its failure timeout, and may be a lost packet.
    pub fn is_overdue(&self, replica: ReplicaId, now: Micros) -> bool {
        self.is_probe_late(replica, now, OVERDUE_MARGIN)
    }

    /// Whether a probe of `replica` is so late that it should pass no frames on, even if it is still live.
    pub fn is_silent(&self, replica: ReplicaId, now: Micros) -> bool {
        self.is_probe_late(replica, now, SILENCE_MARGIN)
    }

    fn is_probe_late(&self, replica: ReplicaId, now: Micros, margin: Micros) -> bool {
        self.get_peer(replica)
            .is_some_and(|peer| peer.unanswered_since.is_some_and(|since| now > since + 2 * peer.round_trip + margin))
    }

    /// Returns the incarnation of `replica` that answered last, or 0.
    pub fn get_last_incarnation(&self, replica: ReplicaId) -> u64 {
        self.get_peer(replica).map_or(0, |peer| peer.status.incarnation)
    }

    /// Whether the status of `replica` is known to be newer than `time`.
    pub fn is_confirmed_since(&self, replica: ReplicaId, time: Micros) -> bool {
        self.get_peer(replica).is_some_and(|peer| peer.confirmed_at > time)
    }

    pub fn is_probed(&self, replica: ReplicaId) -> bool {
        self.get_peer(replica).is_some()
    }

    /// Returns whether a probe of `target.replica` is due, and then records it as sent.
    pub fn poll_probe(&mut self, target: &ProbeTarget, now: Micros, random: &mut impl RngExt) -> bool {
        let peer = self.get_or_insert_peer(target.replica);
        let is_due = now >= peer.next_probe_at || peer.next_probe_at > now + target.interval;
        if is_due {
            peer.next_probe_at = now + target.interval - random.random_range(0..=target.interval / 4);
            peer.lease = target.lease;
            peer.probed_at = now;
            peer.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    pub fn handle_reply(&mut self, source: ReplicaId, sent_at: Micros, status: PeerStatus, now: Micros) {
        if let Some(peer) = self.get_peer_mut(source).filter(|peer| sent_at >= peer.confirmed_at) {
            peer.status = status;
            peer.confirmed_at = sent_at;
            peer.round_trip = now.saturating_sub(sent_at);
            peer.live_until = sent_at + peer.lease;
            peer.unanswered_since = (peer.probed_at > sent_at).then_some(peer.probed_at);
        }
    }

    /// A probe from a process that is not known to be live is answered by one in return.
    pub fn handle_probe(&mut self, source: ReplicaId, incarnation: u64, now: Micros) {
        if let Some(peer) = self.get_peer_mut(source).filter(|peer| peer.status.incarnation != incarnation) {
            peer.next_probe_at = peer.next_probe_at.min(now);
        }
    }

    /// Probes `replica` at the next timer run, unless a probe is on its way.
    pub fn request_probe(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.get_peer_mut(replica).filter(|peer| peer.unanswered_since.is_none()) {
            peer.next_probe_at = now;
        }
    }

    pub fn handle_disconnect(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.get_peer_mut(replica).filter(|peer| peer.live_until > now + RECONNECT_TIMEOUT) {
            peer.live_until = now + RECONNECT_TIMEOUT;
            peer.next_probe_at = now;
        }
    }

    /// Discards the status of `replica`, which describes a process that has ended, and probes for the new one.
    pub fn handle_restart(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.get_peer_mut(replica) {
            *peer = Peer { confirmed_at: now, lease: peer.lease, ..Peer::default() };
        }
    }

    /// Excuses the peers for `duration`, in which this process did not run.
    pub fn handle_local_stall(&mut self, duration: Micros, now: Micros) {
        for peer in self.peers.iter_mut().flatten().filter(|peer| peer.live_until + duration > now) {
            peer.live_until = peer.live_until.max(now + RECONNECT_TIMEOUT);
            peer.unanswered_since = None;
            peer.next_probe_at = now;
        }
    }
}
