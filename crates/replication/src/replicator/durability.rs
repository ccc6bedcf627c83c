//! Tracks what this replica's log and checkpoint hold.

use latchdb_command::Frontier;
use rand::RngExt;

use super::{LogFailure, Replicator};
use crate::clock::{Micros, SECOND};
use crate::holder::Record;
use crate::outbox::SyncTicket;

const LOG_RETRY_INTERVAL: Micros = SECOND;

impl Replicator {
    /// Loads a record from the log of an earlier process. Returns `false` if it is malformed.
    pub fn replay_record(&mut self, record: Record) -> bool {
        if !self.context.membership.is_valid_record(&record) {
            return false;
        }
        match record {
            Record::Removed(removed) => self.remove_members(&removed),
            Record::Probe => {}
            record => {
                self.inbox.schedule_stream(record.get_position().0);
                self.held.apply_record(record);
            }
        }
        true
    }

    pub(super) fn write_removals(&mut self) {
        let record = Record::Removed(self.context.membership.list_removed());
        self.removal_ticket = Some(self.context.outbox.write_record(record));
    }

    /// Whether the log has every removal that this replica knows of.
    pub fn are_removals_durable(&self) -> bool {
        self.removal_ticket.is_none()
    }

    /// Reports that the records up to `ticket` are on disk, except those whose failure was reported.
    pub fn handle_sync(&mut self, ticket: SyncTicket) {
        if self.log_failure.take_if(|failure| failure.probe_ticket.is_some_and(|probe| probe <= ticket)).is_some() {
            self.context.status.can_vote = true;
            if self.removal_ticket.is_some() {
                self.write_removals();
            }
        }
        self.removal_ticket.take_if(|removal| self.log_failure.is_none() && *removal <= ticket);
        self.context.outbox.handle_sync(ticket);
        self.deliver_loopback();
    }

    /// Reports that a write or sync of the log failed. The disk may now lack records that memory has, which is what a
    /// restart can cause too, so the replica continues as a new incarnation.
    pub fn handle_sync_failure(&mut self) {
        self.context.outbox.handle_sync_failure();
        self.origin.abandon_stream(&mut self.context);
        // An incarnation that could never vote has vouched for no record. Keeping it spares the origins a new stream for
        // each failed retry.
        if std::mem::replace(&mut self.context.status.can_vote, false) {
            self.context.status.incarnation = self.context.random.random_range(1..=u64::MAX);
        }
        self.log_failure = Some(LogFailure { retry_at: self.context.now + LOG_RETRY_INTERVAL, probe_ticket: None });
    }

    /// Reports that a checkpoint at `frontier` is on disk.
    pub fn handle_checkpoint(&mut self, frontier: Frontier) {
        self.context.checkpoint = frontier;
    }

    /// Whether the protocol is waiting for a checkpoint of this replica.
    pub fn is_checkpoint_urgent(&self) -> bool {
        self.context.now < self.context.checkpoint_urgent_until
    }
}
