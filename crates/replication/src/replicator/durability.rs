//! Routes the results of log and checkpoint I/O.

use latchdb_command::Frontier;
use latchdb_stream::{HeldStreams, Holder, LogHistory, LogId, ProcessTag, Record};
use rand::RngExt;

use super::Replicator;
use crate::outbox::SyncTicket;
use crate::truncation::compute_log_fill_percent;

impl Replicator {
    /// Loads a record from the log of an earlier process. Returns `false` if it is malformed.
    pub fn replay_record(&mut self, record: Record) -> bool {
        if !self.view.membership.is_valid_record(&record) {
            return false;
        }
        match record {
            Record::Removed(removed) => self.remove_members(&removed),
            Record::Probe => {}
            record => {
                if let Record::Close(close) = &record {
                    self.view.table.bind_logged_history(close, &self.view.membership);
                }
                self.inbox.schedule_stream(record.get_position().0);
                self.held.apply_record(record);
            }
        }
        true
    }

    /// Loads the processes that the file of the log ID lists. If that has `own_tag` too, this process takes it as its
    /// incarnation. Call it after `replay_record`, and before any message is handled or sent.
    pub fn load_process_tags(&mut self, process_tags: Vec<ProcessTag>, own_tag: Option<ProcessTag>) {
        self.record_initial_lengths();
        self.disk.history.process_tags = process_tags;
        if let Some(tag) = own_tag {
            self.voting.load_tag(&mut self.view.status, tag);
        }
    }

    /// Whether the process `incarnation` has written to this log, and the disk is a copy from before its last write.
    pub fn is_rolled_back(&self, incarnation: u64) -> bool {
        self.disk.history.lacks_process(self.view.get_identity(), Holder { replica: self.view.replica, incarnation })
    }

    /// Returns the incarnation of this process, and then those that have recorded their start in its log, newest first.
    pub fn list_incarnations(&self) -> impl Iterator<Item = u64> {
        let log_id = LogId::from_incarnation(self.view.status.incarnation);
        let recorded =
            self.disk.history.process_tags.iter().rev().map(move |&tag| log_id.create_tagged_incarnation(tag));
        std::iter::once(self.view.status.incarnation).chain(recorded)
    }

    pub fn get_log_history(&self) -> &LogHistory {
        &self.disk.history
    }

    pub fn get_log_history_mut(&mut self) -> &mut LogHistory {
        &mut self.disk.history
    }

    /// Whether the log has every removal that this replica knows of.
    pub fn are_removals_durable(&self) -> bool {
        self.disk.are_removals_durable()
    }

    /// Reports that the records up to `ticket` are on disk, except those whose failure was reported.
    pub fn handle_sync(&mut self, ticket: SyncTicket) {
        self.disk.handle_sync(&self.view, &mut self.outbox, ticket);
        self.redundancy.synced_reports.handle_sync(ticket);
        if self.disk.is_log_working() && !self.view.status.can_vote {
            self.voting.handle_log_recovery(&mut self.view.status);
            self.held.handle_log_recovery();
        }
        self.deliver_loopback();
    }

    /// Reports that a write or sync of the log failed. The disk may now lack records that memory has, which is what a
    /// restart can cause too, so the replica continues as a new incarnation.
    pub fn handle_sync_failure(&mut self) {
        self.disk.handle_sync_failure(self.view.now, &mut self.outbox);
        self.redundancy.synced_reports.handle_sync_failure();
        self.origin.abandon_stream();
        self.voting.handle_log_failure(&mut self.view.status, || self.random.random());
    }

    /// Reports that a checkpoint at `frontier` is on disk.
    pub fn handle_checkpoint(&mut self, frontier: Frontier) {
        self.disk.set_checkpoint(frontier);
    }

    /// Whether the protocol is waiting for a checkpoint of this replica.
    pub fn is_checkpoint_urgent(&self) -> bool {
        self.disk.is_checkpoint_urgent(self.view.now)
    }

    pub fn is_truncation_overdue(&self) -> bool {
        self.truncator.is_overdue(&self.view, &self.held)
    }

    /// The untruncated log is also in memory. Truncation aims to keep it below `byte_count`, which causes no refusal.
    pub fn set_log_memory_budget(&mut self, byte_count: usize) {
        self.truncator.set_memory_budget(byte_count);
    }

    /// At 100, an origin whose batches this replica holds refuses updates.
    pub fn get_log_fill_percent(&self) -> u64 {
        compute_log_fill_percent(&self.view, &self.held)
    }

    /// Returns the contents of the log. A batch in it may have been acknowledged even if no running process knows that
    /// it is committed.
    pub fn get_held_streams(&self) -> &HeldStreams {
        &self.held
    }
}
