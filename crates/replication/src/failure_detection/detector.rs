//! Failure detection by probes. A peer is live only if a recent probe made the round trip: a probe of this replica, or
//! of the origin that reports the members to it.

use std::cell::Cell;

use latchdb_command::ReplicaId;
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::clock::{MILLISECOND, Micros};
use crate::failure_detection::health::{PeerStatus, RESPONSE_TIMEOUT};

/// The time for a peer whose connection was reset to answer over a new one: three round trips on a loaded host.
const RECONNECT_TIMEOUT: Micros = 300 * MILLISECOND;
/// A peer is overdue when a probe has had no reply for two round trips and this margin, which few pauses of a host exceed.
const OVERDUE_MARGIN: Micros = 50 * MILLISECOND;
/// A base round trip follows a longer route over about this many replies, so that a queue of a few seconds barely raises it.
const BASE_ROUND_TRIP_SAMPLE_COUNT: u64 = 64;
/// No route takes longer. A first reply may have waited for a connection or for a heal.
const MAX_BASE_ROUND_TRIP: Micros = 800 * MILLISECOND;

pub(crate) struct ProbeTarget {
    pub replica: ReplicaId,
    pub interval: Micros,
    /// How long after a probe was sent its reply keeps the peer live.
    pub lease: Micros,
}

/// What the sender's own probes have shown of one member.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberReport {
    replica: ReplicaId,
    status: PeerStatus,
    age: Micros,
    remaining_lease: Micros,
}

impl MemberReport {
    pub(crate) fn get_replica(&self) -> ReplicaId {
        self.replica
    }

    pub(crate) fn add_age(&mut self, duration: Micros) {
        self.age = self.age.saturating_add(duration);
        self.remaining_lease = self.remaining_lease.saturating_sub(duration);
    }
}

/// How soon a learner probes a member with which it shares no stream and no tree, lowest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ProbePriority {
    #[default]
    Reported,
    /// The reporter has stopped reporting the member, whose lease has not ended yet.
    Omitted,
    Unreachable,
    /// Something waits for a reply of the member itself.
    Awaited,
    /// The lease is about to end, or an event on a connection to the member has caused the probe.
    Immediate,
}

#[derive(Default)]
struct Peer {
    status: PeerStatus,
    /// When the last probe was sent that the peer has answered.
    confirmed_at: Micros,
    /// When `status` held, if the last member report has the peer.
    reported_at: Option<Micros>,
    /// The latest time that `is_confirmed_since` was asked about. No report replaces a probe until one has passed it.
    awaited_at: Cell<Micros>,
    /// The highest priority that was requested since the last probe.
    requested_priority: Cell<ProbePriority>,
    /// Whether a report has counted since the last reply.
    is_lease_reported: bool,
    /// Whether the lease is from a report, and the last report lacks the peer.
    is_omitted: bool,
    /// Whether that omission counts as a late probe.
    is_suspected: bool,
    /// Whether every report has had the peer since one did while it was live, and a probe of it had no reply.
    is_report_disputed: bool,
    /// When the `MemberReport` of the peer last appeared or changed, other than by aging.
    changed_at: Micros,
    round_trip: Micros,
    /// About the shortest recent round trip, which excludes queues.
    base_round_trip: Option<Micros>,
    live_until: Micros,
    probed_at: Micros,
    /// When the first connection failed after the last reply.
    disconnected_at: Option<Micros>,
    /// When the oldest probe was sent that is known to have no reply.
    unanswered_since: Option<Micros>,
    next_probe_at: Micros,
    /// The current probe interval plus the failure timeout.
    lease: Micros,
}

impl Peer {
    fn record_round_trip(&mut self, round_trip: Micros) {
        let sample = round_trip.min(MAX_BASE_ROUND_TRIP);
        let base = self.base_round_trip.map_or(sample, |base| base.min(sample));
        self.base_round_trip = Some(base + (sample - base) / BASE_ROUND_TRIP_SAMPLE_COUNT);
        self.round_trip = round_trip;
    }

    fn request_probe(&mut self, now: Micros) {
        self.next_probe_at = self.next_probe_at.min(now);
        self.await_reply(self.confirmed_at, ProbePriority::Immediate);
    }

    /// Asks for a reply to a probe from after `time`, unless there is one.
    fn await_reply(&self, time: Micros, priority: ProbePriority) {
        if self.confirmed_at <= time {
            self.awaited_at.update(|awaited_at| awaited_at.max(time));
            self.requested_priority.update(|requested| requested.max(priority));
        }
    }

    /// A report counts only for a process that has answered this replica. If that process has left a probe unanswered, the
    /// report counts only after a failure that the reports have not disputed, such as a partition.
    fn handle_report(&mut self, report: &MemberReport, sent_at: Micros, now: Micros) {
        let reported_at = sent_at.saturating_sub(report.age);
        if self.status.incarnation != report.status.incarnation {
            return self.await_reply(self.confirmed_at, ProbePriority::Awaited);
        }
        if self.unanswered_since.or(self.disconnected_at).is_some() {
            self.is_report_disputed |= now < self.live_until;
            if self.is_report_disputed || self.disconnected_at.is_some_and(|time| time >= reported_at) {
                return;
            }
            (self.unanswered_since, self.disconnected_at) = (None, None);
        }
        if reported_at > self.confirmed_at {
            self.status = report.status;
        }
        (self.reported_at, self.is_lease_reported) = (Some(reported_at.max(self.confirmed_at)), true);
        self.live_until = self.live_until.max(sent_at.saturating_add(report.remaining_lease));
    }
}

#[derive(Default)]
pub(crate) struct FailureDetector {
    /// Indexed by `ReplicaId`, with `None` for a replica that has never been probed.
    peers: Vec<Option<Box<Peer>>>,
}

impl FailureDetector {
    fn get_peer(&self, replica: ReplicaId) -> Option<&Peer> {
        self.peers.get(usize::from(replica.0))?.as_deref()
    }

    fn get_peer_mut(&mut self, replica: ReplicaId) -> Option<&mut Peer> {
        self.peers.get_mut(usize::from(replica.0))?.as_deref_mut()
    }

    fn get_or_insert_peer(&mut self, replica: ReplicaId) -> &mut Peer {
        let index = usize::from(replica.0);
        self.peers.resize_with(self.peers.len().max(index + 1), || None);
        self.peers[index].get_or_insert_default()
    }

    pub fn get_live_status(&self, replica: ReplicaId, now: Micros) -> Option<PeerStatus> {
        self.get_peer(replica).filter(|peer| now < peer.live_until).map(|peer| peer.status)
    }

    /// Returns the last status of `replica`, even if it has arrived too late to keep it live.
    pub fn get_last_status(&self, replica: ReplicaId) -> Option<PeerStatus> {
        self.get_peer(replica).map(|peer| peer.status).filter(|status| status.incarnation != 0)
    }

    /// Returns the duration of the last probe that `replica` answered.
    pub fn get_last_round_trip(&self, replica: ReplicaId) -> Option<Micros> {
        self.get_peer(replica).filter(|peer| peer.status.incarnation != 0).map(|peer| peer.round_trip)
    }

    /// Returns the round trip to `replica` without queues, or `None` before its first reply.
    pub fn get_base_round_trip(&self, replica: ReplicaId) -> Option<Micros> {
        self.get_peer(replica)?.base_round_trip
    }

    /// Whether a probe of `replica` is late. That is known well before its failure timeout, and may be a lost packet.
    pub fn is_overdue(&self, replica: ReplicaId, now: Micros) -> bool {
        self.is_probe_late(replica, now, OVERDUE_MARGIN)
    }

    /// Whether a probe of `replica` is so late that it should pass no frames on, even if it is still live.
    pub fn is_silent(&self, replica: ReplicaId, now: Micros) -> bool {
        self.is_probe_late(replica, now, RESPONSE_TIMEOUT)
    }

    fn is_probe_late(&self, replica: ReplicaId, now: Micros, margin: Micros) -> bool {
        self.get_peer(replica).is_some_and(|peer| {
            peer.is_suspected || peer.unanswered_since.is_some_and(|since| now > since + 2 * peer.round_trip + margin)
        })
    }

    /// Returns the incarnation of `replica` that answered last, or 0.
    pub fn get_last_incarnation(&self, replica: ReplicaId) -> u64 {
        self.get_peer(replica).map_or(0, |peer| peer.status.incarnation)
    }

    /// Whether the status of `replica` is known to be newer than `time`. If not, it will be probed.
    pub fn is_confirmed_since(&self, replica: ReplicaId, time: Micros) -> bool {
        self.get_peer(replica).is_some_and(|peer| {
            peer.await_reply(time, ProbePriority::Awaited);
            peer.confirmed_at > time
        })
    }

    /// Returns a lower bound on the time of the last status of `replica`, or 0.
    pub fn get_status_time(&self, replica: ReplicaId) -> Micros {
        self.get_peer(replica).map_or(0, |peer| peer.reported_at.unwrap_or(peer.confirmed_at))
    }

    pub fn is_probed(&self, replica: ReplicaId) -> bool {
        self.get_peer(replica).is_some()
    }

    /// Makes each peer for which `has_no_probes` holds an unprobed one, once its lease has ended. It would otherwise count as
    /// unreachable forever.
    pub fn forget_expired_peers(&mut self, now: Micros, has_no_probes: impl Fn(ReplicaId) -> bool) {
        for (slot, index) in self.peers.iter_mut().zip(0..=u16::MAX) {
            slot.take_if(|peer| now >= peer.live_until && has_no_probes(ReplicaId(index)));
        }
    }

    /// Returns those of `members` that answer this replica's own probes.
    pub fn build_reports(&self, members: impl Iterator<Item = ReplicaId>, now: Micros) -> Vec<MemberReport> {
        members.filter_map(|member| self.build_report(member, now)).collect()
    }

    pub fn build_report(&self, replica: ReplicaId, now: Micros) -> Option<MemberReport> {
        let peer = self.get_peer(replica).filter(|peer| !peer.is_lease_reported && !self.is_silent(replica, now))?;
        let (age, remaining_lease) = (now.saturating_sub(peer.confirmed_at), peer.live_until.checked_sub(now)?);
        Some(MemberReport { replica, status: peer.status, age, remaining_lease })
    }

    pub fn get_change_time(&self, replica: ReplicaId) -> Micros {
        self.get_peer(replica).map_or(0, |peer| peer.changed_at)
    }

    /// Replaces the earlier reports of `members` with those that answer a probe from `sent_at`. Both are in ascending order.
    pub fn handle_reports<'a>(
        &mut self,
        members: &[ReplicaId],
        reports: impl Iterator<Item = &'a MemberReport>,
        sent_at: Micros,
        now: Micros,
    ) {
        let mut reports = reports.peekable();
        for &member in members {
            while reports.next_if(|report| report.replica < member).is_some() {}
            let Some(peer) = self.get_peer_mut(member) else { continue };
            peer.reported_at = None;
            if let Some(report) = reports.next_if(|report| report.replica == member) {
                (peer.is_omitted, peer.is_suspected) = (false, false);
                peer.handle_report(report, sent_at, now);
            } else {
                (peer.is_omitted, peer.is_report_disputed) = (peer.is_lease_reported, false);
            }
        }
    }

    /// Whether the last report lacks `replica`, whose lease is from an earlier one.
    pub fn is_omitted(&self, replica: ReplicaId) -> bool {
        self.get_peer(replica).is_some_and(|peer| peer.is_omitted)
    }

    /// Makes the omitted `replica` silent without a probe, and ends its lease if the reporter has found it unreachable.
    pub fn adopt_suspicion(&mut self, replica: ReplicaId, is_unreachable: bool, now: Micros) {
        if let Some(peer) = self.get_peer_mut(replica) {
            peer.is_suspected = true;
            if is_unreachable {
                peer.live_until = peer.live_until.min(now);
            }
        }
    }

    pub fn get_probe_priority(&self, replica: ReplicaId, now: Micros) -> ProbePriority {
        let Some(peer) = self.get_peer(replica) else { return ProbePriority::Immediate };
        let priority = if now >= peer.live_until {
            ProbePriority::Unreachable
        } else if peer.is_omitted {
            ProbePriority::Omitted
        } else if peer.reported_at.is_some() && now + RECONNECT_TIMEOUT < peer.live_until {
            ProbePriority::Reported
        } else {
            ProbePriority::Immediate
        };
        priority.max(peer.requested_priority.get())
    }

    pub fn get_next_probe_time(&self, replica: ReplicaId) -> Micros {
        self.get_peer(replica).map_or(0, |peer| peer.next_probe_at)
    }

    /// Returns the time of the reported status of `replica`, if it needs no probe of this replica yet. A probe that may
    /// need a new connection starts in time to renew the lease.
    pub fn get_report_time(&self, replica: ReplicaId, now: Micros) -> Option<Micros> {
        let peer = self.get_peer(replica)?;
        let is_awaited = peer.unanswered_since.is_some() || peer.confirmed_at <= peer.awaited_at.get();
        peer.reported_at.filter(|_| !is_awaited && now + RECONNECT_TIMEOUT < peer.live_until)
    }

    /// Returns whether a probe of `target.replica` is due, and then records it as sent.
    pub fn poll_probe(&mut self, target: &ProbeTarget, now: Micros, random: &mut impl RngExt) -> bool {
        let peer = self.get_or_insert_peer(target.replica);
        let is_due = now >= peer.next_probe_at || peer.next_probe_at > now + target.interval;
        if is_due {
            peer.next_probe_at = now + target.interval - random.random_range(0..=target.interval / 4);
            peer.lease = target.lease;
            peer.probed_at = now;
            peer.requested_priority.take();
            peer.unanswered_since.get_or_insert(now);
        }
        is_due
    }

    /// Like `poll_probe`, for a peer that is being sent a reply. A probe that is due soon shares the reply's packet, so two
    /// replicas that probe each other exchange three packets and not four.
    pub fn poll_early_probe(&mut self, replica: ReplicaId, now: Micros) -> bool {
        let Some(peer) = self.get_peer_mut(replica) else { return false };
        let is_due_soon = (peer.probed_at.midpoint(peer.next_probe_at)..peer.next_probe_at).contains(&now);
        if !is_due_soon || peer.unanswered_since.or(peer.reported_at).is_some() {
            return false;
        }
        peer.next_probe_at += now - std::mem::replace(&mut peer.probed_at, now);
        peer.unanswered_since = Some(now);
        true
    }

    pub fn handle_reply(&mut self, source: ReplicaId, sent_at: Micros, status: PeerStatus, now: Micros) {
        // The transport repeats a reply whose acknowledgement was lost. It would count as a long round trip, and hide a cut.
        let is_new = |peer: &&mut Peer| {
            let is_repeated = sent_at == peer.confirmed_at && status == peer.status && peer.unanswered_since.is_some();
            sent_at >= peer.confirmed_at && !(is_repeated && peer.base_round_trip.is_some())
        };
        if let Some(peer) = self.get_peer_mut(source).filter(is_new) {
            peer.status = status;
            peer.confirmed_at = sent_at;
            peer.record_round_trip(now.saturating_sub(sent_at));
            peer.live_until = sent_at + peer.lease;
            (peer.reported_at, peer.disconnected_at) = (None, None);
            (peer.changed_at, peer.is_lease_reported) = (now, false);
            (peer.is_omitted, peer.is_suspected, peer.is_report_disputed) = (false, false, false);
            if sent_at > peer.awaited_at.get() {
                peer.requested_priority.take();
            }
            peer.unanswered_since = (peer.probed_at > sent_at).then_some(peer.probed_at);
        }
    }

    /// A probe from a process that is not known to be live is answered by one in return.
    pub fn handle_probe(&mut self, source: ReplicaId, incarnation: u64, now: Micros) {
        match self.get_peer_mut(source) {
            Some(peer) if peer.status.incarnation != incarnation => peer.request_probe(now),
            Some(peer) if now >= peer.live_until || peer.is_omitted => {
                peer.await_reply(peer.confirmed_at, ProbePriority::Immediate)
            }
            _ => {}
        }
    }

    /// Probes `replica` at the next timer run, unless a probe is on its way.
    pub fn request_probe(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.get_peer_mut(replica).filter(|peer| peer.unanswered_since.is_none()) {
            peer.request_probe(now);
        }
    }

    /// Keeps a report from replacing the next probe of `replica`, unless it has answered a probe from after `time`.
    pub fn require_direct_probe(&mut self, replica: ReplicaId, time: Micros) {
        if let Some(peer) = self.get_peer_mut(replica).filter(|peer| peer.confirmed_at <= time) {
            peer.await_reply(peer.confirmed_at, ProbePriority::Awaited);
        }
    }

    /// If the connection of the probe that follows a reset fails too, the process has ended.
    pub fn handle_disconnect(&mut self, replica: ReplicaId, now: Micros) {
        let Some(peer) = self.get_peer_mut(replica).filter(|peer| peer.live_until > now) else { return };
        let is_refused = peer.probed_at > *peer.disconnected_at.get_or_insert(now);
        peer.live_until = peer.live_until.min(if is_refused { now } else { now + RECONNECT_TIMEOUT });
        peer.changed_at = now;
        peer.request_probe(now);
    }

    /// Discards the status of `replica`, which describes a process that has ended, and probes for the new one.
    pub fn handle_restart(&mut self, replica: ReplicaId, now: Micros) {
        if let Some(peer) = self.get_peer_mut(replica) {
            *peer =
                Peer { confirmed_at: now, lease: peer.lease, base_round_trip: peer.base_round_trip, ..Peer::default() };
        }
    }

    /// Excuses the peers for `duration`, in which this process did not run.
    pub fn handle_local_stall(&mut self, duration: Micros, now: Micros) {
        for peer in self.peers.iter_mut().flatten().filter(|peer| peer.live_until + duration > now) {
            peer.live_until = peer.live_until.max(now + RECONNECT_TIMEOUT);
            peer.unanswered_since = None;
            (peer.next_probe_at, peer.changed_at) = (now, now);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::view::Random;

    #[test]
    fn repeated_reply_does_not_end_a_silence() {
        let (mut detector, mut random) = (FailureDetector::default(), Random::seed_from_u64(0));
        let target = ProbeTarget { replica: ReplicaId(1), interval: 200 * MILLISECOND, lease: 2000 * MILLISECOND };
        let (status, now) = (PeerStatus { incarnation: 1, ..PeerStatus::default() }, 900 * MILLISECOND);
        assert!(detector.poll_probe(&target, 1, &mut random));
        detector.handle_reply(target.replica, 1, status, 100 * MILLISECOND);
        assert!(detector.poll_probe(&target, 300 * MILLISECOND, &mut random));
        detector.handle_reply(target.replica, 1, status, now);
        assert!(detector.is_silent(target.replica, now));
    }

    #[test]
    fn probe_that_is_due_soon_is_sent_with_a_reply_and_not_again() {
        let (mut detector, mut random) = (FailureDetector::default(), Random::seed_from_u64(0));
        let target = ProbeTarget { replica: ReplicaId(1), interval: 200, lease: 1_000 };
        assert!(detector.poll_probe(&target, 0, &mut random));
        detector.handle_reply(target.replica, 0, PeerStatus::default(), 1);
        assert_eq!([50, 140, 141].map(|now| detector.poll_early_probe(target.replica, now)), [false, true, false]);
        assert_eq!([200, 340].map(|now| detector.poll_probe(&target, now, &mut random)), [false, true]);
    }
}
