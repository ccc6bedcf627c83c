//! Decides whether this replica may accept updates, and appends their batches.

use bytes::Bytes;
use latchdb_command::StreamId;

use super::Replicator;
use crate::clock::Micros;
use crate::origin::Refusal;
use crate::watermark::Scope;

impl Replicator {
    pub(super) fn is_own_region_paused(&self) -> bool {
        self.inbox.get_paused_regions().contains(self.context.region)
    }

    /// Returns why no batch with updates may be appended, if that is so.
    pub fn find_refusal(&self) -> Option<Refusal> {
        let context = &self.context;
        if self.log_failure.is_some() {
            Some(Refusal::LogFailed)
        } else if context.status.is_leaving {
            Some(Refusal::Leaving)
        } else if !self.catch_up.is_serving() || self.is_own_region_paused() {
            Some(Refusal::CatchingUp)
        } else if self.origin.is_unmirrored() {
            Some(Refusal::SingleFailureGroup)
        } else if !self.origin.has_mirror(context) {
            Some(Refusal::NoMirror)
        } else if self.is_minority_backlog_full() {
            Some(Refusal::MinorityBacklog)
        } else if self.held.get_byte_count(|origin| origin == context.replica) > context.settings.log_limit_bytes / 3 {
            Some(Refusal::LogFull)
        } else {
            None
        }
    }

    pub(super) fn get_own_region_bytes(&self) -> u64 {
        self.context.table.get_region_bytes()[usize::from(self.context.region.0)]
    }

    fn is_minority_backlog_full(&self) -> bool {
        let limit = self.context.settings.minority_backlog_bytes;
        self.majority_bytes.is_some_and(|bytes| self.get_own_region_bytes() > bytes + limit)
    }

    /// Whether the next batch may carry updates to the sealable keys of `scope`.
    pub fn is_admitted(&self, scope: Scope) -> bool {
        self.origin.is_admitted(&self.context, scope)
    }

    /// Whether this replica has shown a watermark that it has not reached, and therefore accepts no sealable update.
    pub fn is_behind_promise(&self) -> bool {
        Scope::BOTH.into_iter().any(|scope| self.origin.is_behind_promise(&self.context, scope))
    }

    /// Returns when `append_batch` may be called, or `None` until earlier batches are committed and broadcast.
    pub fn get_append_time(&self) -> Option<Micros> {
        self.origin.get_append_time(&self.context).filter(|_| !self.gatherer.is_window_full())
    }

    /// Appends `payload`, which was validated with no call to `apply_entries` or `adopt_streams` since. Returns the
    /// position to pass to `StreamTable::get_batch_outcome`.
    pub fn append_batch(&mut self, payload: Bytes, has_sealable_update: bool) -> (StreamId, u64) {
        let position = self.origin.append_batch(&mut self.context, payload, has_sealable_update);
        self.deliver_loopback();
        position
    }
}
