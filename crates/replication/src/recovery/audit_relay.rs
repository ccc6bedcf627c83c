//! Collects the disk reports of the region for the audits of an origin's learners.
//!
//! After a restart, every member audits the region. If each asked all others, each pair of members would open connections.
//! An origin has those connections already, and serves all its learners with one round of queries.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use latchdb_stream::DiskReport;
use rand::RngExt;

use crate::clock::Micros;
use crate::failure_detection::health::RESPONSE_TIMEOUT;
use crate::member_poll::MemberPoll;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::{ClusterView, Random};

#[derive(Default)]
pub(crate) struct AuditRelay {
    poll: MemberPoll<DiskReport>,
    /// The audit ID of each learner whose request preceded the current round.
    served_audits: BTreeMap<ReplicaId, u64>,
    /// The same for the next round. A report of the current one may be older than these audits.
    waiting_audits: BTreeMap<ReplicaId, u64>,
    round_deadline: Micros,
}

impl AuditRelay {
    pub fn handle_request(&mut self, learner: ReplicaId, audit_id: u64) {
        self.waiting_audits.insert(learner, audit_id);
    }

    pub fn get_round_id(&self) -> u64 {
        self.poll.get_round_id()
    }

    pub fn handle_report(&mut self, source: ReplicaId, round_id: u64, report: DiskReport) {
        self.poll.record_reply(source, round_id, report);
    }

    pub fn run_timers(&mut self, view: &ClusterView, outbox: &mut Outbox, random: &mut Random) {
        let members = view.membership.get_region_members(view.region).iter().copied();
        let reporters = members.filter(|&member| view.get_live_status(member).is_some_and(|status| status.can_vote));
        if !self.served_audits.is_empty() {
            if view.now < self.round_deadline && !self.poll.has_all_replies(reporters.clone()) {
                return;
            }
            let reports = Vec::from_iter(self.poll.take_replies());
            for (learner, audit_id) in std::mem::take(&mut self.served_audits) {
                outbox.send_message(learner, Message::ReportRegionDisks { audit_id, reports: reports.clone() });
            }
        }
        if !self.waiting_audits.is_empty() && view.now >= self.round_deadline {
            self.served_audits = std::mem::take(&mut self.waiting_audits);
            self.round_deadline = view.now + view.overload.scale_timeout(RESPONSE_TIMEOUT);
            self.poll.begin_round(random.random());
            outbox.multicast_message(reporters.collect(), Message::QueryDisk { audit_id: self.poll.get_round_id() });
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::Output;
    use crate::replicator::testing::build_view;

    #[test]
    fn request_during_a_round_gets_no_report_of_that_round() {
        let (view, mut relay, mut random) = (build_view(&[3]), AuditRelay::default(), Random::seed_from_u64(0));
        let mut outbox = Outbox::new(view.replica);
        relay.handle_request(ReplicaId(0), 1);
        relay.run_timers(&view, &mut outbox, &mut random);
        relay.handle_report(view.replica, relay.get_round_id(), DiskReport::default());
        relay.handle_request(ReplicaId(2), 2);
        relay.run_timers(&view, &mut outbox, &mut random);

        let Some(Output::Send { destinations, message }) = outbox.pop_output() else { panic!("no reply was sent") };
        let reports = vec![(view.replica, DiskReport::default())];
        assert_eq!((destinations, message), (vec![ReplicaId(0)], Message::ReportRegionDisks { audit_id: 1, reports }));
        assert!(outbox.pop_output().is_none());
    }
}
