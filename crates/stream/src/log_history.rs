//! What a replica records about its own log, so that it can tell which of its earlier records may be lost.

use std::collections::BTreeSet;

use latchdb_command::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::entry::{Descriptor, Holder};
use crate::log_id::{LogId, ProcessTag};

/// A stream that stays open for this many starts of a holder counts as lost there.
const MAX_PROCESS_COUNT: usize = 16_384;
const MAX_COPY_COUNT_PER_PEER: usize = 16;
/// Exceeds the number of streams that a region keeps, so that no witness can report a discarded incarnation again.
const MAX_ROLLBACK_COUNT: usize = 256;

/// This replica has caught up with the log of the peer `process`, and has then found two copies of what it had applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CopiedLog {
    pub process: Holder,
    /// The highest generation of the streams of its region that it knew then.
    pub generation: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogHistory {
    /// The processes that have written to this log, oldest first. Each is on disk before any peer hears of it.
    pub process_tags: Vec<ProcessTag>,
    /// Oldest first.
    pub copies: Vec<CopiedLog>,
    /// The incarnations of which the disk has lost records, oldest first. Each of `copies` follows those rollbacks.
    pub rolled_back_incarnations: Vec<u64>,
    /// The sources of those of `copies` that this process has made. They follow every rollback of its disk.
    own_copy_sources: BTreeSet<Holder>,
}

fn get_log(holder: Holder) -> (ReplicaId, LogId) {
    (holder.replica, LogId::from_incarnation(holder.incarnation))
}

impl LogHistory {
    pub fn from_process_tags(process_tags: Vec<ProcessTag>) -> LogHistory {
        LogHistory { process_tags, ..LogHistory::default() }
    }

    pub fn add_process(&mut self, tag: ProcessTag) {
        self.process_tags.push(tag);
        self.process_tags.drain(..self.process_tags.len().saturating_sub(MAX_PROCESS_COUNT));
    }

    /// Records a copy that this process has made.
    pub fn add_copy(&mut self, copy: CopiedLog) {
        self.copies.retain(|other| other.process != copy.process);
        self.copies.push(copy);
        let is_same_peer = |other: &CopiedLog| other.process.replica == copy.process.replica;
        if self.copies.iter().filter(|other| is_same_peer(other)).count() > MAX_COPY_COUNT_PER_PEER {
            let oldest = self.copies.extract_if(.., |other| is_same_peer(other)).next();
            self.own_copy_sources.retain(|&source| oldest.is_none_or(|oldest| oldest.process != source));
        }
        self.own_copy_sources.insert(copy.process);
    }

    /// Whether this process has called `add_copy` for `source`.
    pub fn has_own_copy(&self, source: Holder) -> bool {
        self.own_copy_sources.contains(&source)
    }

    /// Notes that the disk has lost records of `incarnation`, and returns whether that is new. The logs that it had recorded
    /// as copied have then changed since.
    pub fn record_rollback(&mut self, incarnation: u64) -> bool {
        let incarnations = &mut self.rolled_back_incarnations;
        if incarnations.contains(&incarnation) {
            return false;
        }
        incarnations.push(incarnation);
        incarnations.drain(..incarnations.len().saturating_sub(MAX_ROLLBACK_COUNT));
        self.copies.retain(|copy| self.own_copy_sources.contains(&copy.process));
        true
    }

    /// Whether `descriptor` names a process that has written to the log of `process`, and that this history lacks. The log
    /// is then an older copy.
    pub(crate) fn is_rolled_back(&self, process: Holder, descriptor: &Descriptor) -> bool {
        descriptor.list_known_holders().any(|holder| self.lacks_process(process, holder))
    }

    /// Whether `earlier` has written to the log of `process`, and that log has lost its start, or later records of it.
    pub fn lacks_process(&self, process: Holder, earlier: Holder) -> bool {
        let is_missing = |tag| !self.process_tags.iter().any(|stored| stored.includes_tag(tag));
        get_log(earlier) == get_log(process)
            && (ProcessTag::from_incarnation(earlier.incarnation).is_some_and(is_missing)
                || self.rolled_back_incarnations.contains(&earlier.incarnation))
    }

    /// Whether this replica has copied the log of `holder` since a stream with `generation` was opened. Another process
    /// with that log ID may have had an older copy of it, so it counts only for a `holder` that names no recorded process.
    pub(crate) fn has_copied(&self, holder: Holder, generation: u64) -> bool {
        let is_source = |process: Holder| match ProcessTag::from_incarnation(holder.incarnation) {
            Some(_) => process == holder,
            None => [get_log(process), (process.replica, LogId::from_rolled_back_process(process.incarnation))]
                .contains(&get_log(holder)),
        };
        self.copies.iter().any(|copy| is_source(copy.process) && copy.generation >= generation)
    }
}
