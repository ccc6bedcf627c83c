//! Asks each restarted peer whether its disk has the records of its earlier processes, since a rollback keeps the log ID.

use std::collections::BTreeMap;

use latchdb_command::ReplicaId;
use latchdb_replication::{MemberPoll, Micros};
use latchdb_stream::{Holder, LogId};

use super::{PeerLog, REQUEST_INTERVAL};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;

/// Bounds each list of the processes of a peer that keeps restarting.
const MAX_PROCESS_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct PeerProcesses {
    /// The known processes, by peer and then oldest first. Each stays until a successor has answered for it.
    pub(super) incarnations: Vec<(ReplicaId, u64)>,
    /// For each log, the processes whose records it still had when their successors answered, oldest first.
    intact_processes: BTreeMap<PeerLog, Vec<Holder>>,
    /// The answers to `PeerMessage::QueryCopy`, by sender and log.
    copy_poll: MemberPoll<bool, (ReplicaId, PeerLog)>,
    next_query_at: Micros,
}

impl PeerProcesses {
    pub(super) fn new(mut incarnations: Vec<(ReplicaId, u64)>) -> PeerProcesses {
        incarnations.sort_by_key(|&(peer, _)| peer);
        PeerProcesses { incarnations, ..PeerProcesses::default() }
    }

    fn list_incarnations(&self, peer: ReplicaId) -> impl Iterator<Item = u64> {
        let processes = &self.incarnations[self.incarnations.partition_point(|process| process.0 < peer)..];
        processes.iter().take_while(move |process| process.0 == peer).map(|&(_, incarnation)| incarnation)
    }

    /// Returns the last known process of a log, or one without a `ProcessTag` if none is known.
    pub(super) fn find_last_process(&self, (replica, log_id): PeerLog) -> Holder {
        let last = self.list_incarnations(replica).filter(|&known| LogId::from_incarnation(known) == log_id).last();
        Holder { replica, incarnation: last.unwrap_or(log_id.create_incarnation(0)) }
    }

    /// Whether `peer` is reachable, and has answered for each of its earlier processes.
    pub(super) fn has_answered(&self, state: &ReplicatedState, peer: ReplicaId) -> bool {
        state.get_replicator().find_incarnation(peer).is_some_and(|current| self.list_incarnations(peer).eq([current]))
    }

    pub(super) fn query_restarted_peers(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        peers: impl Iterator<Item = ReplicaId>,
    ) {
        let is_due = state.get_time() >= self.next_query_at;
        for peer in peers {
            let Some(incarnation) = state.get_replicator().find_incarnation(peer) else { continue };
            if self.list_incarnations(peer).all(|known| known != incarnation) {
                let known = Vec::from_iter(self.list_incarnations(peer));
                // The oldest process and the newest ones stay.
                let dropped = if known.len() >= MAX_PROCESS_COUNT { &known[1..2] } else { &[] };
                self.incarnations.retain(|(replica, other)| *replica != peer || !dropped.contains(other));
                let index = self.incarnations.partition_point(|process| process.0 <= peer);
                self.incarnations.insert(index, (peer, incarnation));
            }
            // A peer that learns of its rollback at once can keep the copies that it makes afterwards.
            let earlier = Vec::from_iter(self.list_incarnations(peer).filter(|&known| is_due && known != incarnation));
            for incarnation in earlier {
                self.next_query_at = state.get_time() + REQUEST_INTERVAL;
                outbox.send_message(state, peer, PeerMessage::QueryProcess { incarnation });
            }
        }
    }

    /// Handles the answer to `PeerMessage::QueryProcess`. After a rollback, returns the log of `incarnation`, and the name
    /// that stands for its lost contents.
    pub(super) fn handle_process_report(
        &mut self,
        peer: ReplicaId,
        incarnation: u64,
        is_rolled_back: bool,
    ) -> Option<[PeerLog; 2]> {
        // That name derives from the first lost process, so the answers count only in order.
        let oldest_index = self.incarnations.iter().position(|process| process.0 == peer);
        self.incarnations.remove(oldest_index.filter(|&index| self.incarnations[index].1 == incarnation)?);
        let log = (peer, LogId::from_incarnation(incarnation));
        if !is_rolled_back {
            let processes = self.intact_processes.entry(log).or_default();
            processes.push(Holder { replica: peer, incarnation });
            processes.drain(..processes.len().saturating_sub(MAX_PROCESS_COUNT));
            return None;
        }
        let renamed = (peer, LogId::from_rolled_back_process(incarnation));
        if let Some(processes) = self.intact_processes.remove(&log) {
            self.intact_processes.insert(renamed, processes);
        }
        Some([log, renamed])
    }

    /// Asks whether one replica of the lost `logs` has copied the other's log from an earlier process than the lost one, which
    /// is all that a loss record can name. Returns `None` until those that are reachable have answered.
    pub(super) fn poll_copies(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        logs: [PeerLog; 2],
    ) -> Option<bool> {
        let (is_due, mut result) = (self.copy_poll.is_request_due(state.get_time()), Some(false));
        for (copier, log) in [(logs[0].0, logs[1]), (logs[1].0, logs[0])] {
            let can_answer = state.get_replicator().find_incarnation(copier).is_some();
            match (self.copy_poll.get_replies().get(&(copier, log)), self.intact_processes.get(&log)) {
                (Some(true), _) => return Some(true),
                (None, Some(processes)) if can_answer => {
                    result = None;
                    if is_due {
                        self.copy_poll.schedule_request(state.get_time() + REQUEST_INTERVAL);
                        outbox.send_message(
                            state,
                            copier,
                            PeerMessage::QueryCopy { log, processes: processes.clone() },
                        );
                    }
                }
                _ => {}
            }
        }
        result
    }

    pub fn handle_copy_report(&mut self, copier: ReplicaId, log: PeerLog, is_copied: bool) {
        self.copy_poll.insert_reply((copier, log), is_copied);
    }

    /// Forgets the answers about each log that `is_needed` rejects, and those about copies that concern another pair than `queried_pair`.
    pub(super) fn retain_answers(&mut self, is_needed: impl Fn(&PeerLog) -> bool, queried_pair: Option<&[PeerLog; 2]>) {
        self.intact_processes.retain(|log, _| is_needed(log));
        self.copy_poll.retain_replies(|(_, log)| queried_pair.is_some_and(|pair| pair.contains(log)));
    }
}

/// Answers a `PeerMessage::QueryCopy`.
pub(crate) fn build_copy_report(state: &ReplicatedState, log: PeerLog, processes: &[Holder]) -> PeerMessage {
    let mut copies = state.get_replicator().get_log_history().copies.iter();
    PeerMessage::ReportCopy { log, is_copied: copies.any(|copy| processes.contains(&copy.process)) }
}
