//! Sends and answers probes.

use latchdb_command::ReplicaId;
use latchdb_stream::Holder;

use super::Replicator;
use crate::clock::{Micros, SECOND};
use crate::failure_detection::health::PeerStatus;
use crate::failure_detection::member_changes::{MemberChanges, ReportVersion};
use crate::failure_detection::member_monitor::list_unreachable_members;
use crate::fetch::gossip::build_gossip;
use crate::message::Message;

/// With many members, a learner renews a reply that names an unreachable member at this age. Each origin would otherwise get the
/// regular probes of every learner for as long as one member is down.
const MAX_REPLY_AGE: Micros = 2 * SECOND;

/// The form in which a learner asks for the report of the members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReportRequest {
    Whole,
    Changes(ReportVersion),
}

impl Replicator {
    /// Whether an unanswered request to `peer`, of this region, is repeated now.
    pub fn should_repeat_request(&self, peer: ReplicaId) -> bool {
        self.view.should_repeat_request(peer)
    }

    pub(super) fn send_probes(&mut self, relays: &[ReplicaId]) {
        let partners = self.list_probe_partners();
        // Such a reply can block a restart, and only a later reply of the same partner ends that.
        let max_reply_age = if self.view.has_many_members() { MAX_REPLY_AGE } else { 0 };
        for &partner in partners.iter().filter(|&&partner| self.members.has_reported_unreachable_member(partner)) {
            self.view.detector.require_direct_probe(partner, self.view.now.saturating_sub(max_reply_age));
        }
        let neighbors = Vec::from_iter(self.broadcaster.list_neighbors());
        self.prober.select_anchors(&self.view, self.find_forwarding_target(), self.is_serving());
        let plan = self.prober.plan_probes(&self.view, &partners, &neighbors, relays);
        let reporter = self.prober.find_reporter(&self.view);
        let (now, detector) = (self.view.now, &mut self.view.detector);
        for peer in plan.omitted {
            let is_unreachable = reporter.is_some_and(|reporter| self.members.is_reported_unreachable(reporter, peer));
            detector.adopt_suspicion(peer, is_unreachable, now);
        }
        let is_remote = |peer| self.view.membership.get_region(peer) != self.view.region;
        detector.forget_expired_peers(now, |peer| is_remote(peer) && !relays.contains(&peer));
        plan.suspects.into_iter().for_each(|suspect| detector.request_probe(suspect, now));
        let due = plan.targets.iter().filter(|target| detector.poll_probe(target, now, &mut self.random));
        let destinations = Vec::from_iter(due.map(|target| target.replica));
        self.broadcaster.record_probes(&destinations);
        self.multicast_probe(destinations);
    }

    pub(super) fn multicast_probe(&mut self, mut destinations: Vec<ReplicaId>) {
        let (now, incarnation) = (self.view.now, self.view.status.incarnation);
        let reporter = self.prober.find_reporter(&self.view);
        let reporters = Vec::from_iter(destinations.extract_if(.., |peer| Some(*peer) == reporter));
        let base = self.prober.report_cache.get_version();
        let report_probe = Message::IncrementalProbe { incarnation, sent_at: now, base };
        self.outbox
            .multicast_message(destinations, Message::Probe { incarnation, sent_at: now, requests_report: false });
        self.outbox.multicast_message(reporters, report_probe);
    }

    pub(super) fn handle_probe(&mut self, prober: Holder, sent_at: Micros, request: Option<ReportRequest>) {
        let (view, now, Holder { replica: source, incarnation }) = (&self.view, self.view.now, prober);
        let status = PeerStatus { active_generation: self.origin.get_active_generation(), ..view.status };
        let members =
            (request == Some(ReportRequest::Whole)).then(|| view.detector.build_reports(view.list_local_peers(), now));
        let clock = self.origin.clock.read_for_peer(now, self.catch_up.is_serving());
        let unreachable = list_unreachable_members(view);
        let reply = Message::ProbeReply { incarnation, sent_at, status, clock, members, unreachable };
        self.announce_rotation(source);
        self.announce_memory_limit(source, sent_at);
        let (view, outbox) = (&self.view, &mut self.outbox);
        outbox.send_message(source, reply);
        if let Some(ReportRequest::Changes(base)) = request {
            let changes = MemberChanges::new(view, base);
            outbox.send_message(source, Message::ReportMemberChanges { incarnation, sent_at, changes });
        }
        if request.is_some() {
            outbox.send_message(source, Message::Gossip(build_gossip(view)));
        }
        self.members.handle_probe(view, source, incarnation);
        self.send_shutdown_record(prober, sent_at);
        self.view.detector.handle_probe(source, incarnation, now);
        if self.view.detector.poll_early_probe(source, now) {
            self.multicast_probe(vec![source]);
        }
    }
}
