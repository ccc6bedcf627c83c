//! Outputs, and messages that wait for the log to be synced.

use std::collections::VecDeque;

use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::Record;

use crate::message::Message;

/// Numbers the log records of one process.
pub type SyncTicket = u64;

#[derive(Debug)]
pub enum Output {
    Send {
        destinations: Vec<ReplicaId>,
        message: Message,
    },
    /// Append `record` to the log, and report `ticket` once it and all earlier records are synced.
    Write {
        record: Record,
        ticket: SyncTicket,
    },
    /// The records whose `Record::get_position` is within `frontier` are obsolete.
    Truncate {
        frontier: Frontier,
    },
    /// A member was removed.
    MembershipChanged,
}

pub(crate) struct Outbox {
    replica: ReplicaId,
    outputs: VecDeque<Output>,
    /// Messages from this replica to itself.
    loopback: VecDeque<Message>,
    awaiting_sync: VecDeque<(SyncTicket, ReplicaId, Message)>,
    written_ticket: SyncTicket,
    synced_ticket: SyncTicket,
}

impl Outbox {
    pub fn new(replica: ReplicaId) -> Outbox {
        let (outputs, loopback, awaiting_sync) = Default::default();
        Outbox { replica, outputs, loopback, awaiting_sync, written_ticket: 0, synced_ticket: 0 }
    }

    pub fn push_output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send_message(&mut self, destination: ReplicaId, message: Message) {
        self.multicast_message(vec![destination], message);
    }

    pub fn multicast_message(&mut self, mut destinations: Vec<ReplicaId>, message: Message) {
        if let Some(index) = destinations.iter().position(|&destination| destination == self.replica) {
            destinations.remove(index);
            self.loopback.push_back(message.clone());
        }
        if !destinations.is_empty() {
            self.outputs.push_back(Output::Send { destinations, message });
        }
    }

    pub fn write_record(&mut self, record: Record) -> SyncTicket {
        self.written_ticket += 1;
        self.outputs.push_back(Output::Write { record, ticket: self.written_ticket });
        self.written_ticket
    }

    /// Returns the tickets of the last written record and of the last synced one.
    pub fn get_sync_progress(&self) -> (SyncTicket, SyncTicket) {
        (self.written_ticket, self.synced_ticket)
    }

    /// Sends `message` once every record written so far is on disk.
    pub fn send_after_sync(&mut self, destination: ReplicaId, message: Message) {
        if self.synced_ticket == self.written_ticket {
            self.send_message(destination, message);
        } else {
            self.awaiting_sync.push_back((self.written_ticket, destination, message));
        }
    }

    pub fn handle_sync(&mut self, ticket: SyncTicket) {
        self.synced_ticket = self.synced_ticket.max(ticket);
        while let Some((_, destination, message)) = self.awaiting_sync.pop_front_if(|waiting| waiting.0 <= ticket) {
            self.send_message(destination, message);
        }
    }

    /// Drops the messages that vouch for records which may not have reached the disk.
    pub fn handle_sync_failure(&mut self) {
        self.awaiting_sync.clear();
    }

    pub fn pop_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }
}
