//! Routes the messages of a `ShutdownRecord`.

use latchdb_command::ReplicaId;
use latchdb_stream::{Holder, LogId, ProcessTag};
use rand::RngExt;

use super::Replicator;
use crate::clock::Micros;
use crate::failure_detection::health::RESPONSE_TIMEOUT;
use crate::message::Message;
use crate::truncation::shutdown_record::{ReturnedShutdownRecords, ShutdownRecord};

#[derive(Default)]
pub(super) struct ShutdownRecordState {
    /// When this process began to stop.
    leaving_since: Option<Micros>,
    /// The shutdown record of this process, which is stopping, and the witnesses that have not been sent it.
    outgoing: Option<(ShutdownRecord, Vec<ReplicaId>)>,
    /// The tag for the reserved incarnation, until the caller has tried to store it. The shutdown record is not sent
    /// before.
    unstored_tag: Option<ProcessTag>,
    returned: ReturnedShutdownRecords,
}

impl Replicator {
    /// Call it at each timer run, since a peer may fail or begin to stop during the handover.
    pub(super) fn begin_shutdown_record(&mut self) {
        if self.view.status.is_leaving {
            self.shutdown_records.leaving_since.get_or_insert(self.view.now);
        }
        if self.view.status.is_leaving
            && self.shutdown_records.outgoing.is_none()
            && self.catch_up.is_caught_up()
            && let Some(shutdown_record) =
                ShutdownRecord::create_if_needed(&self.view, self.voting.can_vote_on_truncation(), self.random.random())
        {
            self.voting.resign_vote();
            self.shutdown_records.outgoing = Some((shutdown_record.clone(), shutdown_record.witnesses));
            self.shutdown_records.unstored_tag = Some(ProcessTag::from_random_bits(self.random.random()));
            // Such a process has failed to write that file or its log.
            if !self.view.status.can_vote || ProcessTag::from_incarnation(self.view.status.incarnation).is_none() {
                self.handle_tag_write(false);
            }
        }
    }

    /// Returns the contents for the file of the log ID, if a shutdown record or a rotation waits for them. Then call
    /// `handle_tag_write`.
    pub fn find_unstored_tags(&self) -> Option<(LogId, Vec<ProcessTag>)> {
        let tag = self.shutdown_records.unstored_tag.or(self.rotation.unstored_tag);
        let tags = tag.map(|tag| [&self.disk.history.process_tags[..], &[tag]].concat());
        tags.map(|tags| (LogId::from_incarnation(self.view.status.incarnation), tags))
    }

    /// If the tag `is_stored`, the reserved incarnation has it, so that its streams reveal an older copy of this disk.
    pub fn handle_tag_write(&mut self, is_stored: bool) {
        self.finish_rotation(is_stored && self.shutdown_records.unstored_tag.is_none());
        let (Some(tag), Some((shutdown_record, _))) =
            (self.shutdown_records.unstored_tag.take(), &mut self.shutdown_records.outgoing)
        else {
            return;
        };
        if is_stored {
            self.disk.history.add_process(tag);
            shutdown_record.reserved_incarnation =
                LogId::from_incarnation(shutdown_record.reserved_incarnation).create_tagged_incarnation(tag);
        }
        self.outbox.multicast_message(shutdown_record.witnesses.clone(), Message::RequestProbe);
    }

    /// Whether a reachable witness has not been sent the shutdown record of this process, or one may yet be needed:
    /// while a member is down, an origin whose mirror has just stopped may name this process before it learns that this
    /// is stopping too.
    pub(super) fn is_shutdown_record_pending(&self) -> bool {
        let is_recent =
            self.shutdown_records.leaving_since.is_some_and(|since| self.view.now < since + RESPONSE_TIMEOUT);
        (is_recent && self.find_unreachable_peer().is_some())
            || self.is_shutdown_record_deferred()
            || self
                .shutdown_records
                .outgoing
                .iter()
                .flat_map(|(_, unsent)| unsent)
                .any(|&witness| self.view.is_live(witness))
    }

    /// Whether this process is stopping, and leaves a shutdown record once it has caught up. Until then it asks its
    /// peers for their frontiers, which has used up the shutdown record of its predecessor, and would use up its own.
    fn is_shutdown_record_deferred(&self) -> bool {
        self.view.status.is_leaving
            && self.shutdown_records.outgoing.is_none()
            && ShutdownRecord::create_if_needed(&self.view, self.voting.can_vote_on_truncation(), 0).is_some()
    }

    /// Answers the probe that the process `prober` has sent at `probed_at`.
    pub(super) fn send_shutdown_record(&mut self, prober: Holder, probed_at: Micros) {
        if let Some((shutdown_record, unsent)) = &mut self.shutdown_records.outgoing
            && shutdown_record.witnesses.contains(&prober.replica)
            && self.shutdown_records.unstored_tag.is_none()
        {
            unsent.retain(|&witness| witness != prober.replica);
            let message = Message::StoreShutdownRecord {
                incarnation: prober.incarnation,
                probed_at,
                shutdown_record: shutdown_record.clone(),
            };
            self.outbox.send_message(prober.replica, message);
        }
    }

    pub(super) fn store_shutdown_record(
        &mut self,
        stopping_replica: ReplicaId,
        probed_at: Micros,
        mut shutdown_record: ShutdownRecord,
    ) {
        if self.view.is_local(stopping_replica) {
            shutdown_record.has_vote &= shutdown_record.has_majority(&self.view, stopping_replica);
            self.view.shutdown_records.store_shutdown_record(stopping_replica, probed_at, shutdown_record);
        }
    }

    /// Call for each request of a process for this replica's frontier.
    pub(super) fn return_shutdown_record(&mut self, requester: Holder) {
        if let Some(shutdown_record) = self.view.shutdown_records.handle_catch_up(self.view.now, requester) {
            let message = Message::ReturnShutdownRecord { incarnation: requester.incarnation, shutdown_record };
            self.outbox.send_message(requester.replica, message);
        }
    }

    /// A witness returns a shutdown record to one incarnation, so no second process takes the reserved one, and none
    /// takes it twice.
    pub(super) fn receive_shutdown_record(
        &mut self,
        witness: ReplicaId,
        incarnation: u64,
        shutdown_record: ShutdownRecord,
    ) {
        if !self.voting.is_addressed(&self.view.status, incarnation) {
            return;
        }
        let (returned, view) = (&mut self.shutdown_records.returned, &self.view);
        returned.insert_shutdown_record(witness, shutdown_record.clone());
        if returned.is_vote_returned(&shutdown_record) {
            self.voting.inherit_vote(shutdown_record.frontier.clone());
        }
        let is_in_other_group = |witness| {
            !(view.membership.is_member(witness) && view.membership.is_same_failure_group(witness, view.replica))
        };
        if !self.voting.can_take_reserved_incarnation(&view.status)
            || !returned.is_returned(&shutdown_record, is_in_other_group)
        {
            return;
        }
        let [own_log, reserved_log] =
            [self.view.status.incarnation, shutdown_record.reserved_incarnation].map(LogId::from_incarnation);
        let is_same_log = own_log == reserved_log
            && ProcessTag::from_incarnation(shutdown_record.reserved_incarnation)
                .is_none_or(|tag| self.disk.history.process_tags.contains(&tag));
        // A stream of this process names its present incarnation.
        if is_same_log && self.origin.get_active_generation() == 0 {
            self.voting.take_reserved_incarnation(&mut self.view.status, shutdown_record.reserved_incarnation);
            self.outbox.multicast_message(self.view.list_local_peers().collect(), Message::RequestProbe);
        }
    }
}
