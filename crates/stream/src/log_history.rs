//! What a replica records about its own log, so that it can tell which of its earlier records may be lost.

use latchdb_command::ReplicaId;
use serde::{Deserialize, Serialize};

use crate::entry::{Descriptor, Holder};
use crate::log_id::{LogId, ProcessTag};

/// A stream that stays open for this many starts of a holder counts as lost there.
const MAX_PROCESS_COUNT: usize = 16_384;
const MAX_COPY_COUNT_PER_PEER: usize = 16;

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
}

fn get_log(holder: Holder) -> (ReplicaId, LogId) {
    (holder.replica, LogId::from_incarnation(holder.incarnation))
}

impl LogHistory {
    pub fn add_process(&mut self, tag: ProcessTag) {
        self.process_tags.push(tag);
        self.process_tags.drain(..self.process_tags.len().saturating_sub(MAX_PROCESS_COUNT));
    }

    pub fn add_copy(&mut self, copy: CopiedLog) {
        self.copies.retain(|other| other.process != copy.process);
        self.copies.push(copy);
        let is_same_peer = |other: &CopiedLog| other.process.replica == copy.process.replica;
        if self.copies.iter().filter(|other| is_same_peer(other)).count() > MAX_COPY_COUNT_PER_PEER {
            self.copies.extract_if(.., |other| is_same_peer(other)).next();
        }
    }

    /// Whether `descriptor` names a process that has written to the log of `process`, and that this history lacks. The log
    /// is then an older copy.
    pub(crate) fn is_rolled_back(&self, process: Holder, descriptor: &Descriptor) -> bool {
        descriptor.list_known_holders().any(|holder| self.lacks_process(process, holder))
    }

    /// Whether `earlier` has recorded its start in the log of `process`, and this history lacks it.
    pub fn lacks_process(&self, process: Holder, earlier: Holder) -> bool {
        get_log(earlier) == get_log(process)
            && ProcessTag::from_incarnation(earlier.incarnation)
                .is_some_and(|tag| !self.process_tags.iter().any(|stored| stored.includes_tag(tag)))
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
