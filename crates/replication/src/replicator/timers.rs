//! Runs the work that is due at a time, and not in response to an input.

use bytes::Bytes;
use latchdb_command::ReplicaId;

use super::Replicator;
use crate::clock::{MILLISECOND, Micros};
use crate::detector::send_probes;
use crate::entry::Descriptor;
use crate::holder::Record;
use crate::overload::OverloadEstimate;

/// A longer interval between two timer runs means that this process was paused.
const STALL_THRESHOLD: Micros = 300 * MILLISECOND;
/// Spreads retirements so that a region writes about one every two seconds.
const RETIREMENT_INTERVAL_PER_MEMBER: Micros = 500 * MILLISECOND;

impl Replicator {
    fn get_heartbeat_time(&self) -> Option<Micros> {
        // The source of a state delta must dominate this region's streams, so this one holds still meanwhile.
        let is_silent = self.is_own_region_paused() || self.context.status.is_leaving || self.is_log_overfull;
        self.origin.get_heartbeat_time(&self.context).filter(|_| !is_silent)
    }

    pub fn run_timers(&mut self) {
        if self.context.now >= self.next_timer_at {
            self.run_periodic_work();
        }
        if self.get_heartbeat_time().is_some_and(|time| time <= self.context.now) {
            self.origin.append_batch(&mut self.context, Bytes::new(), false);
        }
        self.origin.hedge_batches(&mut self.context);
        self.deliver_loopback();
        self.flush_frames();
    }

    /// Sends the frames that are due.
    pub fn flush_frames(&mut self) {
        self.gatherer.flush_frames(&mut self.context);
        self.deliver_loopback();
        self.broadcaster.flush_frames(&mut self.context, self.origin.get_primary_mirror());
    }

    fn run_periodic_work(&mut self) {
        self.context.status.is_backlogged = self.is_backlogged();
        self.fitness.update_rating(&mut self.context, self.catch_up.is_serving());
        self.context.overload = OverloadEstimate::sample(&self.context);
        let is_current =
            self.catch_up.is_caught_up() && self.inbox.get_paused_regions().is_empty() && !self.is_backlogged();
        let own_region_bytes = self.get_own_region_bytes();
        let context = &mut self.context;
        let stall = context.now - self.next_timer_at;
        if stall > STALL_THRESHOLD {
            context.detector.handle_local_stall(stall, context.now);
        }
        self.next_timer_at = context.now + context.settings.timer_interval_ms * MILLISECOND;
        if let Some(failure) = self
            .log_failure
            .as_mut()
            .filter(|failure| failure.probe_ticket.is_none() && context.now >= failure.retry_at)
        {
            failure.probe_ticket = Some(context.outbox.write_record(Record::Probe));
        }
        let (held_bytes, limit_bytes) = (self.held.get_byte_count(|_| true), context.settings.log_limit_bytes);
        let is_log_full = held_bytes > limit_bytes;
        self.is_log_overfull = held_bytes > limit_bytes.saturating_add(limit_bytes / 2);
        context.status.can_mirror = !context.status.is_leaving && !is_log_full;
        if context.membership.is_majority(context.region, |member| context.is_live(member))
            || !self.catch_up.is_serving()
        {
            self.majority_bytes = None;
        } else {
            self.majority_bytes.get_or_insert(own_region_bytes);
        }

        let relays = self.broadcaster.list_probed_relays();
        let partners: Vec<ReplicaId> = self.closer.list_open_streams().flat_map(Descriptor::list_replicas).collect();
        let neighbors = [self.broadcaster.list_neighbors(context), self.gatherer.list_neighbors(context)].concat();
        send_probes(context, &partners, &neighbors, &relays);
        self.gatherer.update_route_count(context, own_region_bytes);
        if context.status.is_leaving && !self.origin.has_uncommitted_batches() {
            self.origin.abandon_stream(context);
        }
        if self.catch_up.is_caught_up() || self.origin.get_descriptor().is_some() {
            self.origin.maintain_stream(context, &self.held);
        }
        self.origin.retransmit_batches(context);
        self.closer.run_timers(context, &self.held, &mut self.origin, is_current);
        if is_current {
            self.origin.request_admission(context);
        }
        if context.now >= self.next_retirement_at {
            let member_count = context.membership.get_region_members(context.region).len() as u64;
            self.next_retirement_at = context.draw_deadline(RETIREMENT_INTERVAL_PER_MEMBER * member_count);
            self.origin.retire_closed_streams(context);
            self.broadcaster.prune_closed_streams(context);
        }

        self.gossiper.run_timers(context, &relays, self.inbox.is_blocked());
        self.repairer.run_timers(context, &mut self.inbox, &self.held);
        let has_unclosed_streams = self.closer.list_open_streams().any(|open| !context.is_running(open.holders[0]));
        self.catch_up.run_timers(context, &relays, has_unclosed_streams);
        self.truncator.run_timers(context, &mut self.held);
    }

    pub fn get_next_deadline(&self) -> Micros {
        let deadlines = [
            self.get_heartbeat_time(),
            self.origin.get_hedge_time(),
            self.broadcaster.get_deadline(&self.context),
            self.gatherer.get_deadline(&self.context),
            self.inbox.has_work().then_some(0),
        ];
        deadlines.into_iter().flatten().fold(self.next_timer_at, Micros::min)
    }
}
