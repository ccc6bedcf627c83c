//! Decides whether this replica may accept updates, and appends their batches.

use bytes::Bytes;
use latchdb_command::{ReplicaId, StreamId, Timestamp};
use latchdb_stream::{Descriptor, Scope};

use super::Replicator;
use crate::clock::Micros;

/// Between these percentages of an origin's share of the log, its bulk updates are refused gradually. The rest is reserved
/// for urgent ones. Truncation hurries from 75%.
const BULK_SHEDDING_LOG_PERCENTS: std::ops::Range<usize> = 80..90;

/// Why a replica accepts no updates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::IntoStaticStr)]
pub enum Refusal {
    #[strum(to_string = "the log of this replica cannot be written")]
    LogFailed,
    #[strum(to_string = "this replica is shutting down")]
    Leaving,
    #[strum(to_string = "this region is being removed; use another region")]
    Draining,
    #[strum(to_string = "this replica is catching up")]
    CatchingUp,
    #[strum(to_string = "this replica started empty, and has not yet reached enough members of its region")]
    Unregistered,
    #[strum(
        to_string = "this region has not started. If it is new, run `latchdb bootstrap --cluster-directory DIRECTORY` with the \
         output directory of `init` or `restore`. If it has lost every data directory, use `latchdb restore`"
    )]
    RegionNotStarted,
    #[strum(to_string = "this region was added, and has not yet reached another region")]
    RegionNotAdmitted,
    #[strum(to_string = "no replica in another failure group of this region is reachable")]
    NoMirror,
    #[strum(
        to_string = "keyspace option survives = \"region\" needs a spanning member in another region, and none is reachable"
    )]
    NoSpanningMirror,
    #[strum(to_string = "no origin of this region is available, and this replica has not become one yet")]
    NoOrigin,
    #[strum(to_string = "this region has only one failure group left; add replicas in other failure groups")]
    SingleFailureGroup,
    #[strum(to_string = "this replica reaches only a minority of its region, which is near minority_backlog_bytes")]
    MinorityBacklog,
    #[strum(to_string = "the untruncated log has reached log_limit_bytes")]
    LogFull,
}

impl Replicator {
    pub(super) fn is_own_region_paused(&self) -> bool {
        self.inbox.get_paused_regions().contains(self.view.region)
    }

    /// Returns the genesis stream of this replica's region, until its `Close` has started the region.
    pub fn find_open_genesis(&self) -> Option<Descriptor> {
        self.view.table.find_open_genesis(self.view.region)
    }

    /// Sets `ReplicatorOptions::may_vote_on_genesis` for the rest of this incarnation.
    pub fn permit_genesis_vote(&mut self) {
        self.held.permit_genesis_vote();
    }

    /// Returns why updates may be neither appended nor forwarded, if that is so.
    pub fn find_refusal(&self) -> Option<Refusal> {
        if self.is_draining {
            Some(Refusal::Draining)
        } else if self.find_open_genesis().is_some() {
            // An update from before the start would belong to no history.
            self.find_local_refusal().or(Some(Refusal::RegionNotStarted))
        } else {
            // No other region would notice the loss of an update from before the admission.
            self.find_temporary_refusal().or_else(|| (!self.is_region_admitted()).then_some(Refusal::RegionNotAdmitted))
        }
    }

    /// Whether the watermarks wait for any stream of this region. Those of an added region must first be admitted by another.
    pub(super) fn is_region_admitted(&self) -> bool {
        self.view.table.list_counted_streams(self.view.region, Scope::Global).next().is_some()
    }

    /// A draining replica refuses updates, but keeps its role and commits heartbeats.
    pub fn set_draining(&mut self, is_draining: bool) {
        self.is_draining = is_draining;
    }

    /// Call with `true` once no member of this region can accept an update again. Its streams then get no successor.
    pub fn set_drained(&mut self, is_drained: bool) {
        self.origin.set_drained(is_drained);
    }

    pub(super) fn find_temporary_refusal(&self) -> Option<Refusal> {
        if let Some(refusal) = self.find_local_refusal() {
            Some(refusal)
        } else if self.find_forwarding_target().is_some() {
            None
        } else if self.is_forwarding() && self.view.status.role.is_eligible {
            Some(Refusal::NoOrigin)
        } else if self.origin.is_unmirrored() {
            Some(Refusal::SingleFailureGroup)
        } else if !self.origin.has_mirror(&self.view) {
            Some(if self.view.is_spanning() { Refusal::NoSpanningMirror } else { Refusal::NoMirror })
        } else if self.is_minority_backlog_full() {
            Some(Refusal::MinorityBacklog)
        } else {
            self.is_own_log_full().then_some(Refusal::LogFull)
        }
    }

    /// Returns the refusal that holds in either role, if any.
    pub(super) fn find_local_refusal(&self) -> Option<Refusal> {
        if !self.disk.is_log_working() {
            Some(Refusal::LogFailed)
        } else if self.view.status.is_leaving {
            Some(Refusal::Leaving)
        } else if !self.catch_up.is_serving() || self.is_own_region_paused() || self.is_awaiting_merge() {
            Some(Refusal::CatchingUp)
        } else if self.find_open_genesis().is_some_and(|genesis| !self.held.is_acceptor(&genesis, false)) {
            Some(Refusal::RegionNotStarted)
        } else {
            self.is_awaiting_registration().then_some(Refusal::Unregistered)
        }
    }

    /// Returns the size of this replica's own untruncated batches, and its limit.
    fn get_own_log_usage(&self) -> (usize, usize) {
        (self.held.get_byte_count(|origin| origin == self.view.replica), self.view.settings.log_limit_bytes / 3)
    }

    fn is_own_log_full(&self) -> bool {
        let (byte_count, limit_bytes) = self.get_own_log_usage();
        byte_count > limit_bytes
    }

    /// Returns the percentage of requests whose bulk updates this replica's log has room for.
    pub fn get_bulk_log_percent(&self) -> usize {
        let (byte_count, limit_bytes) = self.get_own_log_usage();
        let used_basis_points = byte_count * 10_000 / limit_bytes.max(1);
        let free_basis_points = (100 * BULK_SHEDDING_LOG_PERCENTS.end).saturating_sub(used_basis_points);
        (free_basis_points / BULK_SHEDDING_LOG_PERCENTS.len()).min(100)
    }

    /// Whether a hub has asked for a pause of bulk updates, because a link to another region cannot carry them.
    pub fn is_bulk_paused(&self) -> bool {
        self.view.now < self.broadcaster.bulk_paused_until
    }

    pub(super) fn get_own_region_bytes(&self) -> u64 {
        self.view.table.get_region_bytes()[usize::from(self.view.region.0)]
    }

    fn get_minority_backlog_bytes(&self) -> u64 {
        self.majority_bytes.map_or(0, |bytes| self.get_own_region_bytes().saturating_sub(bytes))
    }

    fn is_minority_backlog_full(&self) -> bool {
        self.get_minority_backlog_bytes() > self.view.settings.minority_backlog_bytes
    }

    /// The last fifth of `minority_backlog_bytes` is reserved for urgent updates, because only a heal frees any of it.
    pub fn is_minority_reserve_reached(&self) -> bool {
        self.get_minority_backlog_bytes() > self.view.settings.minority_backlog_bytes / 5 * 4
    }

    /// Whether the next batch may carry updates to the sealable keys of `scope`.
    pub fn is_admitted(&self, scope: Scope) -> bool {
        self.origin.get_stream().is_some_and(|own| own.is_admitted(&self.view.table, scope))
    }

    /// Whether the watermarks of `scope` wait for this replica's stream.
    pub fn is_counted(&self, scope: Scope) -> bool {
        self.get_own_stream().is_some_and(|stream| self.view.table.is_counted(stream, scope))
    }

    /// Returns the scopes on which readiness and the timeouts of updates depend. A spanning origin needs only its own: it may
    /// inherit a global watermark that it cannot reach until a failed site returns.
    pub fn list_required_scopes(&self) -> impl Iterator<Item = Scope> {
        Scope::BOTH.into_iter().filter(|&scope| scope == Scope::Regional || !self.view.is_spanning())
    }

    /// Whether the next batch may carry updates to every sealable key of the required scopes that can still change.
    pub(super) fn is_fully_admitted(&self) -> bool {
        let is_region_destroyed = self.view.get_watermark(Scope::Regional) == Timestamp::MAX;
        self.list_required_scopes()
            .all(|scope| self.is_admitted(scope) || (scope == Scope::Regional && is_region_destroyed))
    }

    /// Whether this replica, or the origin to which it forwards, may append updates to sealable keys.
    pub fn accepts_sealable_updates(&self) -> bool {
        let target_status = self.find_forwarding_target().and_then(|target| self.view.get_live_status(target));
        target_status.map_or_else(|| self.is_fully_admitted(), |status| status.role.is_admitted)
    }

    /// Whether this replica has announced a watermark that it has not reached, and therefore accepts no sealable update.
    pub fn is_behind_announced_watermark(&self) -> bool {
        let Some(own) = self.origin.get_stream() else { return false };
        self.list_required_scopes().any(|scope| own.is_behind_announced_watermark(&self.view.table, scope))
    }

    /// Returns the stream to which `append_batch` appends.
    pub fn get_own_stream(&self) -> Option<StreamId> {
        self.origin.get_descriptor().map(|descriptor| descriptor.stream)
    }

    /// Returns the position of the last batch in this replica's current stream.
    pub fn get_last_appended(&self) -> Option<(StreamId, u64)> {
        self.origin.get_stream().map(|own| (own.get_descriptor().stream, own.get_last_sequence()))
    }

    /// Whether this process has opened `stream`, and has abandoned it with only uncommitted heartbeats.
    pub fn has_abandoned_empty_stream(&self, stream: StreamId) -> bool {
        let is_own = |held: Descriptor| held.stream == stream && held.holders[0] == self.view.get_identity();
        self.get_own_stream() != Some(stream)
            && self.view.table.get_sequence(stream) == 0
            && self.held.list_batches(stream, 1..=u64::MAX).all(|batch| batch.payload.is_empty())
            && self.held.list_descriptors().any(is_own)
    }

    /// Whether this replica serves, but reaches no majority of its region.
    pub fn is_in_minority(&self) -> bool {
        self.majority_bytes.is_some()
    }

    /// Returns when `append_batch` may be called, or `None` until earlier batches are committed and broadcast.
    ///
    /// The first batch of a stream is an empty heartbeat. Its commit makes the stream known to a mirror, and the mirror's
    /// catalog to the origin, before any update is validated. A barrier on the catalog relies on that.
    pub fn get_append_time(&self) -> Option<Micros> {
        self.origin.get_append_time(&self.view).filter(|_| self.origin.is_established() && self.get_window_bytes() > 0)
    }

    /// Returns the minimum interval between two turns that forward updates to `target`.
    pub fn get_forward_interval(&self, target: ReplicaId) -> Micros {
        if self.view.membership.is_spanning(target) { self.view.get_spanning_forward_interval() } else { 0 }
    }

    /// Returns the size beyond which the next batch takes no further request.
    pub fn get_window_bytes(&self) -> usize {
        // The send window of a large region already shrinks on a saturated network.
        match self.view.get_grid().has_forwarders() {
            true => self.broadcaster.get_window_bytes(&self.view, self.is_replaying()),
            false => self.origin.get_window_bytes(self.view.now),
        }
    }

    /// Appends `payload`, which was validated with no call to `apply_entries` or `adopt_streams` since. Returns the
    /// position to pass to `StreamTable::get_batch_outcome`.
    pub fn append_batch(&mut self, payload: Bytes, has_sealable_update: bool) -> (StreamId, u64) {
        let position = self.origin.append_batch(&self.view, &mut self.outbox, payload, has_sealable_update);
        self.deliver_loopback();
        position
    }
}
