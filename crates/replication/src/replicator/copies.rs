//! Reports whether the applied state has two copies, and writes the copies that peers request.

use latchdb_command::admin::Redundancy;
use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{Ballot, CopiedLog, Descriptor, Holder, MissingCopy, Request};

use super::Replicator;
use crate::clock::Micros;
use crate::failure_detection::readiness::ServiceLevel;
use crate::message::Message;

impl Replicator {
    /// Returns whether the applied entries of this region, and of destroyed regions, are on disk in two failure groups.
    pub fn get_redundancy(&self) -> Redundancy {
        match self.redundancy.get_redundancy(&self.view) {
            Redundancy::TwoCopies if self.catch_up.is_state_damaged || self.is_suspended() => Redundancy::Unverified,
            redundancy => redundancy,
        }
    }

    /// Whether `replicas` can be removed. Repeat the call at every timer run until it returns `true`: meanwhile this
    /// region copies whatever would lose its second copy.
    pub fn has_two_copies_without(&mut self, replicas: &[ReplicaId]) -> bool {
        self.redundancy.exclude_replicas(&self.view, replicas);
        self.redundancy.get_redundancy(&self.view) == Redundancy::TwoCopies
    }

    /// Whether a state has two copies that consists of the applied entries of all regions, and of updates up to
    /// `unapplied`. A disk may have been lost since the last evidence, so no client's update is acknowledged on this alone.
    pub fn has_two_copies_of_state(&self, unapplied: &Frontier) -> bool {
        self.redundancy.covers_state(&self.view, unapplied)
    }

    /// Returns a number that `get_confirmed_audit_number` reaches once disk reports from after this call show two copies
    /// of the applied batches of this region.
    pub fn request_audit(&mut self) -> u64 {
        self.redundancy.request_audit()
    }

    pub fn get_confirmed_audit_number(&self) -> u64 {
        self.redundancy.get_confirmed_number()
    }

    /// Returns a reachable member of this region, perhaps this one, that has not verified two copies of what it has
    /// applied. That may be more than this replica has.
    pub fn find_unverified_member(&self) -> Option<ReplicaId> {
        let is_unverified =
            |&peer: &ReplicaId| self.view.get_live_status(peer).is_some_and(|status| !status.has_two_copies);
        (self.get_redundancy() != Redundancy::TwoCopies)
            .then_some(self.view.replica)
            .or_else(|| self.view.list_local_peers().find(is_unverified))
    }

    /// See `RedundancyMonitor::find_holder_of_unapplied_stream`.
    pub fn find_holder_of_unapplied_stream(&self) -> Option<ReplicaId> {
        self.redundancy.find_holder_of_unapplied_stream(&self.view)
    }

    /// Whether `peer` is reachable, and has reported two copies of its state in answer to a probe from after `time`.
    pub fn has_reported_two_copies_since(&self, peer: ReplicaId, time: Micros) -> bool {
        self.view.get_live_status(peer).is_some_and(|status| status.has_two_copies)
            && self.view.detector.is_confirmed_since(peer, time)
    }

    /// Whether `has_reported_two_copies_since` holds for every other member of this region.
    pub fn have_peers_reported_two_copies_since(&self, time: Micros) -> bool {
        // Each call also schedules the probe of its peer, so none is skipped.
        self.view.list_local_peers().filter(|&peer| !self.has_reported_two_copies_since(peer, time)).count() == 0
    }

    /// Describes the current log of `peer`, if every batch in it that may be acknowledged is known to have two copies.
    pub fn find_copied_log(&self, peer: ReplicaId) -> Option<CopiedLog> {
        let status = self.view.get_live_status(peer)?;
        let is_copied = self.get_redundancy() == Redundancy::TwoCopies
            && (status.has_two_copies || self.catch_up.has_matched(peer))
            && !self.may_have_uncopied_batches(peer);
        let streams = self.view.table.list_active_streams().filter(|state| state.region == self.view.region);
        let generation = streams.map(|state| state.descriptor.generation).max().filter(|&highest| highest > 0)?;
        is_copied
            .then_some(CopiedLog { process: Holder { replica: peer, incarnation: status.incarnation }, generation })
    }

    /// Returns until when the last answer of another failure group shows that this replica can commit updates, or 0 if it
    /// refuses them. Unlike the leases of its peers, that time does not move while this process is paused.
    pub fn get_commit_deadline(&self) -> Micros {
        let deadline = self.view.get_other_group_status_time() + self.view.get_failure_timeout();
        if self.find_refusal().is_none() { deadline } else { 0 }
    }

    /// Tells the replicas that can close the stream `descriptor` of it. The ballot is below all of theirs.
    pub fn request_close(&mut self, descriptor: Descriptor) {
        let membership = &self.view.membership;
        let mut proposers = descriptor.list_replicas();
        proposers.retain(|&holder| membership.is_member(holder));
        if proposers.is_empty() {
            let members = membership.get_region_members(membership.get_stream_region(descriptor.stream));
            proposers = if members.is_empty() { vec![self.view.replica] } else { members.to_vec() };
        }
        let request = Request::Prepare { descriptor, ballot: Ballot::default(), forced: None, is_last_vote: false };
        self.outbox.multicast_message(proposers, Message::Request(request));
    }

    /// While `is_damaged`, this replica does not report two copies, or offer its disk as one of them.
    pub fn set_state_damaged(&mut self, is_damaged: bool) {
        self.catch_up.is_state_damaged = is_damaged;
        self.view.status.has_two_copies &= !is_damaged;
    }

    /// While `is_suspended`, this replica does not serve, as if it were catching up.
    pub fn set_suspended(&mut self, is_suspended: bool) {
        self.catch_up.is_suspended = is_suspended;
    }

    pub fn is_suspended(&self) -> bool {
        self.catch_up.is_suspended
    }

    /// Whether the applied entries may lack a second copy that this region can write.
    pub fn is_awaiting_copies(&self) -> bool {
        self.catch_up.is_caught_up()
            && !(self.catch_up.is_state_damaged || self.is_suspended())
            && !self.view.membership.has_single_failure_group(self.view.replica)
            && self.get_redundancy() != Redundancy::TwoCopies
    }

    /// Whether this replica has applied entries of an unreachable region that its checkpoint lacks.
    pub fn has_unsaved_entries_of_unreachable_region(&self) -> bool {
        let view = &self.view;
        let is_unsaved = |&(stream, sequence): &_| {
            let members = view.membership.get_region_members(view.membership.get_stream_region(stream));
            self.disk.get_checkpoint().get_sequence(stream) < sequence
                && !members.iter().any(|&member| view.is_live(member))
        };
        view.has_unreachable_region() && view.table.get_frontier().get_positions().iter().any(is_unsaved)
    }

    /// Whether the applied `frontier` has entries of another region that the checkpoint lacks.
    pub fn has_unsaved_remote_entries(&self, frontier: &Frontier) -> bool {
        let mut remote = frontier.clone();
        remote.retain(|stream, _| !self.view.is_local(stream.get_origin()));
        !self.view.table.expand_frontier(self.disk.get_checkpoint(), remote.list_streams()).dominates(&remote)
    }

    /// Whether every region is reachable, and peers in two failure groups of this one serve and are not leaving. With
    /// `since`, they have reported that after this time, so they will not rely on this replica if it has been leaving since.
    pub fn have_peers_kept_running(&self, since: Option<Micros>) -> bool {
        let view = &self.view;
        let is_staying = |&peer: &ReplicaId| {
            view.get_live_status(peer)
                .is_some_and(|status| !status.is_leaving && status.readiness.offered_level != ServiceLevel::Unavailable)
                && since.is_none_or(|time| view.detector.is_confirmed_since(peer, time))
        };
        let peers = Vec::from_iter(view.list_local_peers().filter(is_staying));
        !view.has_unreachable_region()
            && peers.iter().any(|&peer| !view.membership.is_same_failure_group(peer, peers[0]))
    }

    /// Returns whether the checkpoint covers `frontier`. Otherwise requests one, once `frontier` is applied.
    pub fn checkpoint_frontier(&mut self, frontier: &Frontier) -> bool {
        let checkpoint = self.view.table.expand_frontier(self.disk.get_checkpoint(), frontier.list_streams());
        let is_covered = checkpoint.dominates(frontier);
        if !is_covered && self.view.table.dominates(frontier) {
            self.disk.request_checkpoint(&self.view);
        }
        is_covered
    }

    /// Logs each applied `Close` of a stream that names an earlier process of this replica, unless the checkpoint has it.
    ///
    /// After `find_copied_log`, this replica votes like a holder that has lost nothing, so its own disk must prevent a second
    /// `Close`. Call it before an audit starts, since the own report of that follows a sync.
    pub(super) fn log_inherited_closes(&mut self) {
        let (view, checkpoint) = (&self.view, self.disk.get_checkpoint());
        if !self.disk.is_log_working() || self.get_redundancy() == Redundancy::TwoCopies {
            return;
        }
        let is_earlier_process = |holder: Holder| holder.replica == view.replica && !view.is_own_process(holder);
        for state in view.table.list_unimplied_streams(checkpoint, [view.region].into_iter().collect()) {
            if let Some(close) = &*state.close
                && checkpoint.get_sequence(state.descriptor.stream) < state.sequence
                && state.descriptor.list_known_holders().any(is_earlier_process)
                && let Some(record) = self.held.store_close_copy(Box::new(close.clone()))
            {
                self.outbox.write_record(record);
            }
        }
    }

    pub(super) fn report_disk(&mut self, auditor: ReplicaId, audit_id: u64) {
        if self.disk.is_log_working() && !self.catch_up.is_state_damaged {
            let report = self.held.build_disk_report(self.disk.get_checkpoint(), self.voting.can_vote_on_truncation());
            let ((written, synced), sync_delay) =
                (self.outbox.get_sync_progress(), self.view.status.role.sync_delay_us.into());
            match self
                .redundancy
                .synced_reports
                .find_synced_part(&report, synced, sync_delay)
                .filter(|_| synced < written)
            {
                Some(report) => self.outbox.send_message(auditor, Message::ReportDisk { audit_id, report }),
                None => self.outbox.send_after_sync(auditor, Message::ReportDisk { audit_id, report }),
            }
        }
    }

    /// Call it after records have been written. Without that call, `report_disk` waits for their sync.
    pub(super) fn record_disk_report(&mut self) {
        if self.disk.is_log_working() {
            let (written, sync_delay) = (self.outbox.get_sync_progress().0, self.view.status.role.sync_delay_us.into());
            self.redundancy.synced_reports.record_write(written, sync_delay, || {
                self.held.build_disk_report(self.disk.get_checkpoint(), self.voting.can_vote_on_truncation())
            });
        }
    }

    pub(super) fn write_copy(&mut self, copy: MissingCopy) {
        match copy {
            MissingCopy::Batches { descriptor, source, sequences } => {
                self.refiller.begin_transfer(&self.view, &mut self.outbox, &self.held, source, descriptor, sequences);
            }
            MissingCopy::Close(close) => {
                self.inbox.schedule_stream(close.descriptor.stream);
                if let Some(record) = self.held.store_close_copy(close) {
                    self.outbox.write_record(record);
                }
            }
            MissingCopy::Checkpoint | MissingCopy::MajorityCheckpoint => self.disk.request_checkpoint(&self.view),
        }
    }
}
