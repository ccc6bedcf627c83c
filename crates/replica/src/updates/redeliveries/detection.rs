//! Tells the requests of a flood of redelivered events from all others, by their first events and by their rate.

use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::EventSample;

use crate::state::ReplicatedState;
use crate::updates::open_requests::{RequestKind, SubRequest};

/// A flood has more than one event in this interval, beyond those of `BURST_DURATION`.
const EVENT_INTERVAL: Micros = 100;
const BURST_DURATION: Micros = 200 * MILLISECOND;
/// A flood counts as ended at most this long after its last event.
const MAX_FLOOD_DURATION: Micros = SECOND;
/// A request waits this long at most for the cold keys of its sample.
const LOAD_TIMEOUT: Micros = 100 * MILLISECOND;
/// New wins have cold keys too. After a wait for such a key, none begins for this many times as long, except in a flood.
const LOAD_BACKOFF_FACTOR: Micros = 50;

pub(super) enum Classification {
    Ordinary(SubRequest),
    Flood(SubRequest),
}

/// The time at which the events so far would end, at one for each `EVENT_INTERVAL`.
#[derive(Default)]
struct RateMeter(Micros);

impl RateMeter {
    /// Returns whether the events of `sub_request` are part of a flood.
    fn record_events(&mut self, now: Micros, sub_request: &SubRequest) -> bool {
        let duration = Micros::from(sub_request.count_updates()) * EVENT_INTERVAL;
        self.0 = (self.0.max(now) + duration).min(now + MAX_FLOOD_DURATION);
        self.is_flood(now)
    }

    fn is_flood(&self, now: Micros) -> bool {
        self.0 > now + BURST_DURATION
    }
}

#[derive(Default)]
pub(super) struct FloodDetector {
    redelivered_events: RateMeter,
    cold_events: RateMeter,
    /// The sub-requests that wait for the keys of their samples, each with its deadline.
    loading: Vec<(SubRequest, Micros)>,
    /// The result of `Store::get_load_count` when they were last sampled.
    load_count: u64,
    next_load_at: Micros,
}

impl FloodDetector {
    /// Returns `None` if the new `sub_request` waits for `classify_loaded_sub_requests`.
    pub fn classify_sub_request(&mut self, state: &ReplicatedState, sub_request: SubRequest) -> Option<Classification> {
        let (now, store, region) = (state.get_time(), state.get_store(), state.get_region());
        if sub_request.kind != RequestKind::Ordinary
            || sub_request.race_report_id.is_some()
            || sub_request.ranks.is_some()
            || state.get_replicator().get_own_stream().is_none()
        {
            return Some(Classification::Ordinary(sub_request));
        }
        let sample = store.sample_request(&sub_request.updates, region, false);
        if sample == EventSample::Ordinary || state.get_replicator().find_refusal().is_some() {
            return Some(Classification::Ordinary(sub_request));
        }
        if sample == EventSample::Cold
            && self.cold_events.record_events(now, &sub_request)
            && (now >= self.next_load_at || self.redelivered_events.is_flood(now))
        {
            store.sample_request(&sub_request.updates, region, true);
            self.loading.push((sub_request, now + LOAD_TIMEOUT));
            return None;
        }
        Some(self.classify_sample(now, sample, sub_request))
    }

    fn classify_sample(&mut self, now: Micros, sample: EventSample, sub_request: SubRequest) -> Classification {
        match sample == EventSample::Redelivered && self.redelivered_events.record_events(now, &sub_request) {
            true => Classification::Flood(sub_request),
            false => Classification::Ordinary(sub_request),
        }
    }

    pub fn classify_loaded_sub_requests(&mut self, state: &ReplicatedState) -> Vec<Classification> {
        let (now, store, mut classifications) = (state.get_time(), state.get_store(), Vec::new());
        let Some(&(_, first_deadline)) = self.loading.first() else { return classifications };
        if std::mem::replace(&mut self.load_count, store.get_load_count()) == store.get_load_count()
            && now < first_deadline
        {
            return classifications;
        }
        for (sub_request, deadline) in std::mem::take(&mut self.loading) {
            match store.sample_request(&sub_request.updates, state.get_region(), now < deadline) {
                EventSample::Cold if now < deadline => self.loading.push((sub_request, deadline)),
                sample => {
                    if sample != EventSample::Redelivered {
                        let duration = (now + LOAD_TIMEOUT - deadline).clamp(MILLISECOND, LOAD_TIMEOUT);
                        self.next_load_at = now + LOAD_BACKOFF_FACTOR * duration;
                    }
                    classifications.push(self.classify_sample(now, sample, sub_request));
                }
            }
        }
        classifications
    }
}
