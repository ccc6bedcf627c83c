//! Takes and gives up the role of an origin.

use latchdb_command::{ReplicaId, Timestamp};
use latchdb_stream::{Descriptor, Record};

use super::Replicator;
use crate::clock::{MILLISECOND, Micros};
use crate::commit::mirrors::{can_mirror, has_fast_mirrors, select_mirrors};
use crate::commit::role::{is_unimpaired, is_working_origin};
use crate::failure_detection::health::{RESPONSE_TIMEOUT, find_region_bytes};
use crate::message::Message;

impl Replicator {
    /// Whether this replica has the role of an origin. A learner may have a stream for a moment, as the successor in a
    /// `Close` that it has proposed.
    pub fn is_origin(&self) -> bool {
        self.view.status.role.is_origin
    }

    /// Whether this replica is a learner of a region that always has some. A smaller region needs each member's checkpoints.
    pub fn is_regular_learner(&self) -> bool {
        !self.is_origin() && crate::commit::role::has_learners(&self.view)
    }

    /// Whether `replica` was an origin that accepts updates when it last answered a probe.
    pub fn is_working_origin(&self, replica: ReplicaId) -> bool {
        is_working_origin(&self.view, replica)
    }

    /// Whether `replica` was a working origin that accepts updates to sealable keys.
    pub fn is_admitted_origin(&self, replica: ReplicaId) -> bool {
        self.is_working_origin(replica)
            && self.view.get_live_status(replica).is_some_and(|status| status.role.is_admitted)
    }

    /// Whether a message to `replica` is likely to be answered.
    pub fn is_responsive(&self, replica: ReplicaId) -> bool {
        self.view.is_live(replica) && !self.view.detector.is_silent(replica, self.view.now)
    }

    /// Whether the last status of `replica` says that it accepts updates.
    pub fn is_accepting_updates(&self, replica: ReplicaId) -> bool {
        self.view.get_live_status(replica).is_some_and(|status| status.role.accepts_updates)
    }

    /// Returns the live peers that this replica probes regularly. A message to one of them opens no connection.
    pub fn list_connected_peers(&self) -> Vec<ReplicaId> {
        self.prober.get_regular_peers().iter().copied().filter(|&peer| self.view.is_live(peer)).collect()
    }

    /// Whether `replica`, of this region, is silent, and has no stream that its mirrors have left open.
    pub fn has_lost_streams(&self, replica: ReplicaId) -> bool {
        let mut streams = self.view.table.list_open_streams(self.view.region);
        self.view.detector.is_silent(replica, self.view.now)
            && streams.all(|state| state.descriptor.stream.get_origin() != replica)
    }

    /// Returns the origin to which this replica forwards updates, unless it appends them itself.
    pub fn find_forwarding_target(&self) -> Option<ReplicaId> {
        self.roles.get_target().filter(|&target| self.is_forwarding() && self.view.is_live(target))
    }

    /// Returns the working origins of this region, first the one that logs this replica's updates.
    pub fn list_origins(&self) -> Vec<ReplicaId> {
        let members = self.view.membership.get_region_members(self.view.region).iter().copied();
        let mut origins = Vec::from_iter(members.filter(|&member| self.is_working_origin(member)));
        let first = self.find_forwarding_target().unwrap_or(self.view.replica);
        let first_index = origins.iter().position(|&origin| origin == first).unwrap_or(0);
        origins.rotate_left(first_index);
        origins
    }

    /// Makes this replica's stream show without delay that it has passed `timestamp`, for which an answer waits.
    pub fn await_finality(&mut self, timestamp: Timestamp) {
        self.origin.await_finality(timestamp);
    }

    pub fn set_schema_current(&mut self, is_current: bool) {
        self.view.status.role.is_schema_current = is_current;
    }

    /// Whether this learner's origin or a spanning member has had the newest schema after `time`. This replica has that schema
    /// too, because it handles a probe reply only once it has the sender's catalog.
    pub fn is_schema_confirmed_since(&self, time: Micros) -> bool {
        let (view, membership) = (&self.view, &self.view.membership);
        let spanning_members =
            membership.get_spanning_region().into_iter().flat_map(|region| membership.get_region_members(region));
        self.roles.get_target().into_iter().chain(spanning_members.copied()).any(|peer| {
            view.detector.is_confirmed_since(peer, time)
                && view.get_live_status(peer).is_some_and(|status| status.role.is_schema_current)
        })
    }

    /// Probes the spanning members ahead of their interval, because a request waits for `is_schema_confirmed_since`.
    pub fn request_schema_confirmation(&mut self) {
        let (region, view) = (self.view.membership.get_spanning_region(), &mut self.view);
        for &member in region.into_iter().flat_map(|region| view.membership.get_region_members(region)) {
            if view.detector.is_probed(member) {
                view.detector.request_probe(member, view.now);
            }
        }
    }

    pub(super) fn is_forwarding(&self) -> bool {
        !self.is_origin() && self.origin.get_stream().is_none()
    }

    /// Whether the current stream has a mirror, or a new one would.
    pub fn is_mirror_available(&self) -> bool {
        let view = &self.view;
        self.origin.has_mirror(view) || select_mirrors(view).into_iter().any(|mirror| can_mirror(view, mirror))
    }

    /// Whether a mirror of this replica's stream has answered since `time`, and is not silent. If none is, they may have closed
    /// the stream already, which takes them less time than their leases here take to end.
    pub fn has_responsive_mirror_since(&self, time: Micros) -> bool {
        let is_responsive = |mirror| self.is_responsive(mirror) && self.view.detector.get_status_time(mirror) >= time;
        (self.origin.get_descriptor())
            .is_some_and(|descriptor| descriptor.holders[1..].iter().any(|mirror| is_responsive(mirror.replica)))
    }

    /// Returns the peers that are probed most often.
    pub(super) fn list_probe_partners(&self) -> Vec<ReplicaId> {
        let holders = self.closer.list_open_streams().flat_map(Descriptor::list_replicas);
        holders.chain(self.roles.list_probed_peers(&self.view)).collect()
    }

    /// Whether this replica is no origin, and mirrors new streams only as a last resort, because its syncs are slow or blocked.
    pub fn has_slow_disk(&self) -> bool {
        self.view.status.role.has_slow_disk
    }

    /// Rates `replica` as the receiver of updates from another region. Greater is better.
    pub fn rate_update_receiver(&self, replica: ReplicaId) -> impl Ord + use<> {
        let accepts_updates = self.view.get_live_status(replica).is_some_and(|status| status.role.accepts_updates);
        (accepts_updates, self.is_working_origin(replica), is_unimpaired(&self.view, replica))
    }

    /// Whether this replica has yet to apply batches that most of its region has had for 3.5 s.
    pub fn lacks_old_batches(&self) -> bool {
        self.peer_progress.is_outdated(self.get_applied_bytes())
    }

    /// Like `lacks_old_batches`, but a queued bulk section counts as missing.
    pub fn lacks_old_joins(&self) -> bool {
        self.peer_progress.is_outdated(self.get_joined_bytes())
    }

    fn get_applied_bytes(&self) -> u64 {
        self.view.table.get_region_bytes().iter().sum()
    }

    fn get_joined_bytes(&self) -> u64 {
        self.get_applied_bytes().saturating_sub(self.bulk_backlog_bytes as u64)
    }

    /// Whether clients are better off at another replica of the region. Unlike a backlog, a lag includes batches that have not
    /// arrived, and a replay that is gaining.
    pub fn is_lagging(&self) -> bool {
        self.lag.get_lag() > self.view.settings.failure_timeout_ms * MILLISECOND
    }

    /// Whether the whole region has recently had the backlog of a partition, whose work may still delay this replica.
    pub fn is_healing(&self) -> bool {
        self.view.heal.is_recovering(self.view.now)
    }

    /// Whether this replica serves, but still lags because of an absence.
    pub fn is_lagging_after_absence(&self) -> bool {
        self.lag.is_catching_up() && self.is_lagging()
    }

    fn update_lag(&mut self) {
        let (view, joined_bytes) = (&self.view, self.get_joined_bytes());
        let statuses = view.list_local_peers().filter_map(|peer| view.get_live_status(peer));
        let peer_bytes = Vec::from_iter(statuses.map(|status| status.joined_bytes));
        let has_live_peer = !peer_bytes.is_empty();
        // A replica that is starved of CPU reads every probe reply after its lease has ended.
        let get_last_bytes = |peer| Some(view.detector.get_last_status(peer)?.joined_bytes);
        let known_bytes = if has_live_peer {
            peer_bytes.clone()
        } else {
            view.list_local_peers().filter_map(get_last_bytes).collect()
        };
        let status_time = view.list_local_peers().map(|peer| view.detector.get_status_time(peer)).max().unwrap_or(0);
        let peer_sample = (status_time, find_region_bytes(known_bytes));
        self.peer_progress.add_sample(view.now, joined_bytes, peer_sample, has_live_peer);
        let is_loading = !self.is_serving() || !self.inbox.get_paused_regions().is_empty();
        self.lag.add_sample(view.now, joined_bytes, peer_bytes, is_loading, view.settings.get_lasting_backlog_bytes());
        if self.should_report_joins() {
            self.view.status.joined_bytes = joined_bytes;
        }
    }

    fn update_disk_speed(&mut self) {
        let (written, synced) = self.outbox.get_sync_progress();
        let delay = self.roles.sync_meter.measure_delay(self.view.now, written, synced);
        self.view.status.role.sync_delay_us = delay.try_into().unwrap_or(u32::MAX);
        self.view.status.role.has_slow_disk = self.roles.detect_slow_disk(&self.view);
        self.view.status.can_mirror &= !(self.has_slow_disk() && has_fast_mirrors(&self.view));
        // An idle log would otherwise be judged by its last sync forever.
        if self.roles.is_last_sync_slow(&self.view) && written == synced {
            self.outbox.write_record(Record::Probe);
        }
    }

    fn update_stalls(&mut self) {
        if self.is_healing() {
            self.roles.stalls.skip_sample(self.view.now);
        } else {
            self.roles.stalls.add_sample(self.view.now, self.next_timer_at, self.roles.sync_meter.get_current_delay());
        }
        self.view.round_trip = self.health.round_trip;
        self.view.status.round_trip_us = (self.view.round_trip + self.roles.stalls.get_mean_stall()) as u32;
    }

    pub(super) fn update_role(&mut self) {
        self.update_disk_speed();
        self.update_stalls();
        self.update_lag();
        let has_failed = self.origin.take_stream_loss() | self.roles.stall_meter.take_repeated_stall();
        // A change of role delays more updates than a busy origin does. With this delay, a commit takes the response timeout.
        let is_overwhelmed = self.is_serving()
            && (self.is_lagging() || self.is_inbox_backlogged() || self.health.own_delay > RESPONSE_TIMEOUT / 2);
        let is_full = self.has_reached_memory_limit();
        let is_demoted = self.roles.update_demotion(&self.view, is_overwhelmed, is_full, has_failed);
        let has_mirror = self.is_mirror_available();
        self.view.status.role.is_eligible = has_mirror
            && !is_demoted
            && self.view.status.can_mirror
            && !self.has_slow_disk()
            && self.find_local_refusal().is_none()
            && self.get_bulk_log_percent() > 0;
        self.view.status.role.is_admitted = self.is_fully_admitted();
        // Only a stream of its own proves that a holder has caught up since it lost the log of an open stream.
        let has_lost_log = self.closer.list_open_streams().any(|open| open.has_lost_log(self.view.get_identity()));
        let is_origin = self.roles.select_role(&self.view, has_mirror) || has_lost_log;
        if std::mem::replace(&mut self.view.status.role.is_origin, is_origin) != is_origin {
            tracing::info!(is_origin, "changed role");
        }
        self.view.status.role.is_additional = is_origin && self.roles.is_additional_origin();
        // The mirrors close the stream, so one of them must have its first batch.
        if self.roles.should_give_up_stream(&self.view) && (self.origin.is_established() || self.has_slow_disk()) {
            if self.origin.get_stream().is_some() {
                // Its uncommitted batches and its writers' increments wait until a mirror knows.
                self.outbox.multicast_message(self.view.list_local_peers().collect(), Message::RequestProbe);
            }
            self.origin.abandon_stream();
        }
        self.view.status.role.accepts_updates = self.find_temporary_refusal().is_none();
    }
}
