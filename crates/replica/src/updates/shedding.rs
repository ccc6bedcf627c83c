//! Decides which updates an overloaded replica refuses.
//!
//! Each resource has a lower limit for bulk updates than for urgent ones, so that no urgent update is refused while bulk
//! ones are still accepted. `journal/overload.md` has the alternatives.
//!
//! | Resource | Bulk updates are refused | Urgent updates too |
//! |---|---|---|
//! | Queue size | From `BULK_QUEUE_PERCENT` of its limit | At its limit |
//! | Queue time | After `overload_timeout`, under sustained overload | After `QUEUE_TIMEOUT`, or sooner if they alone overload it |
//! | Joins | By their time in the queue, or while the backlog grows | While that of urgent sections grows |
//! | Joins of a large region | Above the rate of `BulkLimiter`, those of the heaviest senders | Never |
//! | Log | Gradually, as `Replicator::get_bulk_log_percent` falls | At its limit, by `Refusal::LogFull` |
//! | A minority's backlog | From 80% of its limit | At its limit, by `Refusal::MinorityBacklog` |
//! | A link between regions | While its backlog waits at the hub | Never: a narrower link is a partition |
//! | Memory | By validation, with `MemoryPressure::High` | With `MemoryPressure::Exhausted` |
//!
//! The backlog of a heal ends by itself, so neither the joins nor the queue time refuse an urgent update during one.

use latchdb_command::{BACKLOGGED, CommandError, LINK_FULL, LOG_NEARLY_FULL, QUEUE_FULL, ReasonCode};
use latchdb_replication::{MILLISECOND, Micros, Refusal, SECOND};

use super::bulk_limiter::{BulkLimiter, Sender};
use crate::settings::Settings;
use crate::state::ReplicatedState;

/// The update queue is overloaded once every batch for this long has left updates in it.
const BURST_DURATION: Micros = 250 * MILLISECOND;
/// Overload lasts this long after its last sign. Otherwise each pause of the clients would permit a new burst.
const RECOVERY_DURATION: Micros = SECOND;
/// An update that has waited this long for a batch is shed, even without sustained overload.
const QUEUE_TIMEOUT: Micros = SECOND;
const BULK_QUEUE_PERCENT: usize = 75;
/// It is no `OVERLOADED`, because another origin would accept the urgent updates.
const TRAILING_REGION: CommandError =
    CommandError::new_refused(ReasonCode::Backlogged, "this replica applies updates more slowly than its peers");

/// The updates of a request that are refused, with their error.
pub(super) enum Shedding {
    Bulk(CommandError),
    All(CommandError),
}

/// How long the updates of a new request may wait for a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct QueueTimeouts {
    pub bulk: Micros,
    pub urgent: Micros,
}

/// Tells overload from a burst of up to `MAX_BURST_DURATION`, so that a burst can queue and overload cannot.
#[derive(Default)]
struct OverloadDetector<const MAX_BURST_DURATION: Micros> {
    /// Since when every batch has left updates in the queue.
    saturated_since: Option<Micros>,
    overloaded_until: Micros,
}

impl<const MAX_BURST_DURATION: Micros> OverloadDetector<MAX_BURST_DURATION> {
    fn record_queue(&mut self, now: Micros, is_queue_empty: bool) {
        self.saturated_since = (!is_queue_empty).then(|| self.saturated_since.unwrap_or(now));
        if self.saturated_since.is_some_and(|since| now >= since + MAX_BURST_DURATION || self.is_queue_saturated(now)) {
            self.overloaded_until = now + RECOVERY_DURATION;
        }
    }

    fn is_queue_saturated(&self, now: Micros) -> bool {
        now < self.overloaded_until
    }
}

/// The bulk window keeps the backlog of an origin short. One that grows nevertheless has its cause at other origins.
fn check_joins(state: &ReplicatedState) -> Option<Shedding> {
    let replicator = state.get_replicator();
    replicator.is_region_backlogged().then(|| {
        // The other replicas have capacity, and the libraries limit only their retries after `OVERLOADED`.
        let error = if replicator.is_lagging_after_absence() { Refusal::CatchingUp.to_error() } else { BACKLOGGED };
        match replicator.is_urgent_backlog_growing() && !replicator.is_healing() {
            true if replicator.has_learners() && replicator.trails_region() => Shedding::All(TRAILING_REGION),
            true => Shedding::All(error),
            false => Shedding::Bulk(error),
        }
    })
}

pub(super) struct LoadShedder {
    queue_overload: OverloadDetector<BURST_DURATION>,
    /// Sees only the urgent updates that have outlasted the bulk ones of their time.
    urgent_overload: OverloadDetector<QUEUE_TIMEOUT>,
    bulk_limiter: BulkLimiter,
    /// Each request adds `get_bulk_log_percent`, and one whose bulk updates are accepted takes 100.
    log_credit_percent: usize,
    max_queue_bytes: usize,
    /// Replaces `QUEUE_TIMEOUT` under sustained overload.
    overload_timeout: Micros,
}

impl LoadShedder {
    pub fn new(settings: &Settings) -> LoadShedder {
        LoadShedder {
            queue_overload: OverloadDetector::default(),
            urgent_overload: OverloadDetector::default(),
            bulk_limiter: BulkLimiter::default(),
            log_credit_percent: 0,
            max_queue_bytes: settings.update_queue_bytes,
            overload_timeout: settings.overload_queue_timeout_ms.saturating_mul(MILLISECOND).min(QUEUE_TIMEOUT),
        }
    }

    pub fn get_max_queue_bytes(&self) -> usize {
        self.max_queue_bytes
    }

    /// Call once for each new request, with the size of the updates that are ahead of it.
    pub fn check_request(
        &mut self,
        state: &ReplicatedState,
        sender: Sender,
        queue_bytes: usize,
        request_bytes: usize,
    ) -> Option<Shedding> {
        if queue_bytes > self.max_queue_bytes {
            return Some(Shedding::All(QUEUE_FULL));
        }
        let is_in_reserve =
            queue_bytes > 0 && queue_bytes + request_bytes > self.max_queue_bytes / 100 * BULK_QUEUE_PERCENT;
        (check_joins(state).or(is_in_reserve.then_some(Shedding::Bulk(QUEUE_FULL))))
            .or_else(|| self.check_log(state))
            .or_else(|| state.get_replicator().is_bulk_paused().then_some(Shedding::Bulk(LINK_FULL)))
            .or_else(|| {
                let (now, appended_bytes) = (state.get_time(), state.get_appended_bulk_bytes());
                let is_admitted = self.bulk_limiter.admit_request(now, appended_bytes, sender, request_bytes);
                (!is_admitted).then_some(Shedding::Bulk(BACKLOGGED))
            })
    }

    /// Call it with the timers.
    pub fn update_bulk_limit(&mut self, state: &mut ReplicatedState) {
        if self.bulk_limiter.is_step_due(state.get_time()) {
            let (rate_limit, stream_bytes) = (state.find_cluster_rate_limit(), state.take_stream_bytes());
            self.bulk_limiter.run_step(state.get_time(), rate_limit, stream_bytes, state.get_appended_bulk_bytes());
        }
    }

    fn check_log(&mut self, state: &ReplicatedState) -> Option<Shedding> {
        let replicator = state.get_replicator();
        if replicator.find_forwarding_target().is_some() || replicator.find_refusal().is_some() {
            return None;
        }
        if replicator.is_minority_reserve_reached() {
            return Some(Shedding::Bulk(Refusal::MinorityBacklog.to_error()));
        }
        self.log_credit_percent += replicator.get_bulk_log_percent();
        let is_refused = self.log_credit_percent < 100;
        self.log_credit_percent %= 100;
        is_refused.then_some(Shedding::Bulk(LOG_NEARLY_FULL))
    }

    /// Call after each batch, and whenever the queue is empty or waits for joins, with the arrival time of the first queued request.
    pub fn record_queue(&mut self, now: Micros, first_received_at: Option<Micros>) {
        self.queue_overload.record_queue(now, first_received_at.is_none());
        let bulk_timeout = self.get_queue_timeouts(now).bulk;
        self.urgent_overload.record_queue(now, first_received_at.is_none_or(|time| now < time + bulk_timeout));
    }

    pub fn is_queue_saturated(&self, now: Micros) -> bool {
        self.queue_overload.is_queue_saturated(now)
    }

    pub fn get_queue_timeouts(&self, now: Micros) -> QueueTimeouts {
        let select_timeout =
            |is_saturated, timeout| if is_saturated { QUEUE_TIMEOUT.min(timeout) } else { QUEUE_TIMEOUT };
        QueueTimeouts {
            bulk: select_timeout(self.is_queue_saturated(now), self.overload_timeout),
            urgent: select_timeout(self.urgent_overload.is_queue_saturated(now), 2 * self.overload_timeout),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each batch leaves a request of `age_ms` in the queue. Returns the bulk and the urgent timeout at the end.
    fn record_batches(shedder: &mut LoadShedder, times_ms: std::ops::Range<u64>, age_ms: Option<u64>) -> [u64; 2] {
        for time_ms in times_ms.clone() {
            shedder
                .record_queue(time_ms * MILLISECOND, age_ms.map(|age_ms| time_ms.saturating_sub(age_ms) * MILLISECOND));
        }
        let timeouts = shedder.get_queue_timeouts(times_ms.end * MILLISECOND);
        [timeouts.bulk / MILLISECOND, timeouts.urgent / MILLISECOND]
    }

    #[test]
    fn bursts_and_stalls_are_not_overload() {
        let mut shedder = LoadShedder::new(&Settings::default());
        record_batches(&mut shedder, 0..200, Some(0));
        record_batches(&mut shedder, 200..201, None);
        assert_eq!(record_batches(&mut shedder, 900..1100, Some(0)), [1000, 1000]);
    }

    #[test]
    fn overload_outlasts_a_briefly_empty_queue_and_then_ends() {
        let mut shedder = LoadShedder::new(&Settings::default());
        record_batches(&mut shedder, 0..300, Some(0));
        record_batches(&mut shedder, 300..1000, None);
        record_batches(&mut shedder, 1000..1001, Some(0));
        assert_eq!(record_batches(&mut shedder, 1001..1900, None), [50, 1000]);
        assert!(!shedder.is_queue_saturated(2000 * MILLISECOND));
    }

    #[test]
    fn urgent_updates_get_a_short_timeout_only_if_they_alone_overload_the_queue() {
        let mut shedder = LoadShedder::new(&Settings::default());
        assert_eq!(record_batches(&mut shedder, 0..5000, Some(49)), [50, 1000]);
        assert_eq!(record_batches(&mut shedder, 5000..5900, Some(300)), [50, 1000]);
        assert_eq!(record_batches(&mut shedder, 5900..6100, Some(300)), [50, 100]);
        assert_eq!(record_batches(&mut shedder, 6100..7200, Some(49)), [50, 1000]);
    }
}
