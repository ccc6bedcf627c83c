//! Tracks whether this replica's log works, and what its checkpoint covers.

use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{LogHistory, Record};

use crate::clock::{Micros, SECOND};
use crate::outbox::{Outbox, SyncTicket};
use crate::view::ClusterView;

const LOG_RETRY_INTERVAL: Micros = SECOND;

/// A log that cannot be written.
struct LogFailure {
    retry_at: Micros,
    /// The record whose sync ends the failure.
    probe_ticket: Option<SyncTicket>,
}

#[derive(Default)]
pub(crate) struct DiskState {
    pub history: LogHistory,
    log_failure: Option<LogFailure>,
    /// The record of the newest removal, until it is synced.
    removal_ticket: Option<SyncTicket>,
    /// A record that follows the start of a voter change in the log, until it is synced.
    voter_change_ticket: Option<SyncTicket>,
    checkpoint: Frontier,
    /// Until then, the protocol is waiting for this replica's next checkpoint.
    checkpoint_urgent_until: Micros,
}

impl DiskState {
    pub fn is_log_working(&self) -> bool {
        self.log_failure.is_none()
    }

    pub fn write_removals(&mut self, outbox: &mut Outbox, removed: Vec<ReplicaId>) {
        self.removal_ticket = Some(outbox.write_record(Record::Removed(removed)));
    }

    pub fn are_removals_durable(&self) -> bool {
        self.removal_ticket.is_none()
    }

    /// The caller logs its catalog, which has the change, before any record.
    pub fn write_voter_change(&mut self, outbox: &mut Outbox) {
        self.voter_change_ticket = Some(outbox.write_record(Record::Probe));
    }

    pub fn is_voter_change_durable(&self) -> bool {
        self.voter_change_ticket.is_none()
    }

    pub fn handle_sync(&mut self, view: &ClusterView, outbox: &mut Outbox, ticket: SyncTicket) {
        let ended = self.log_failure.take_if(|failure| failure.probe_ticket.is_some_and(|probe| probe <= ticket));
        if ended.is_some() && self.removal_ticket.is_some() {
            self.write_removals(outbox, view.membership.list_removed());
        }
        self.removal_ticket.take_if(|removal| self.log_failure.is_none() && *removal <= ticket);
        self.voter_change_ticket.take_if(|change| self.log_failure.is_none() && *change <= ticket);
        outbox.handle_sync(ticket);
    }

    pub fn handle_sync_failure(&mut self, now: Micros, outbox: &mut Outbox) {
        outbox.handle_sync_failure();
        self.log_failure = Some(LogFailure { retry_at: now + LOG_RETRY_INTERVAL, probe_ticket: None });
    }

    /// Tests whether a failed log works again, if that is due.
    pub fn retry_log(&mut self, now: Micros, outbox: &mut Outbox) {
        if let Some(failure) = self.log_failure.as_mut().filter(|failure| now >= failure.retry_at) {
            failure.probe_ticket.get_or_insert_with(|| outbox.write_record(Record::Probe));
        }
    }

    pub fn get_checkpoint(&self) -> &Frontier {
        &self.checkpoint
    }

    pub fn set_checkpoint(&mut self, frontier: Frontier) {
        self.checkpoint = frontier;
    }

    pub fn request_checkpoint(&mut self, view: &ClusterView) {
        self.checkpoint_urgent_until = view.now + 2 * view.get_max_timer_interval();
    }

    pub fn is_checkpoint_urgent(&self, now: Micros) -> bool {
        now < self.checkpoint_urgent_until
    }
}
