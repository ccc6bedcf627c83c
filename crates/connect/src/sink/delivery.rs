//! One attempt to deliver an event: its verdict, its body, and the call to the destination.

use std::fmt::Display;
use std::pin::pin;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use latchdb_client::{Client, FeedEvent};
use latchdb_command::quote_bytes;
use prometheus_client::metrics::counter::Counter;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;

use super::call_queue::CallQueue;
use super::destination::{DeliveryError, Destination};
use super::event::{EventBody, EventSource};
use super::event_states::{EventStates, STUCK_EVENT_TIMEOUT};
use super::rate_limiter::ThrottleScope;
use super::standby::OVERDUE_TIMEOUT;
use super::verdict::VerdictDecider;
use crate::cluster::Cluster;
use crate::monitoring::{Health, Monitor};

/// An event can wait for one call and then needs its own. With faster calls, both end long before it is overdue.
const SLOW_CALL_THRESHOLD: Duration = OVERDUE_TIMEOUT.checked_div(4).unwrap();

/// The permit of a retry, if the call is one, and the permit of the call.
type CallPermits<'a> = (Option<SemaphorePermit<'a>>, OwnedSemaphorePermit);

pub struct Deliverer {
    destination: Destination,
    /// Its health fails while no verdict can be reached.
    verdicts: Option<(VerdictDecider, Arc<Health>)>,
    call_permits: Arc<Semaphore>,
    /// Retries get half of the calls, so that events which time out leave the other half to new ones.
    retry_permits: Semaphore,
    /// Fails while the destination is unreachable. One that rejects single events is healthy.
    health: Arc<Health>,
    /// Fails while some event is stuck, whatever the cause.
    event_health: Arc<Health>,
    pub event_states: EventStates,
    /// When a call last exceeded `SLOW_CALL_THRESHOLD`.
    slow_call_time: Mutex<Option<Instant>>,
    delivered: Counter,
    withheld: Counter,
    throttled: Counter,
    failed: Counter,
}

impl Deliverer {
    pub fn new(
        name: &str,
        destination: Destination,
        verdicts: Option<VerdictDecider>,
        monitor: &mut Monitor,
    ) -> Deliverer {
        let [delivered, withheld, throttled, failed] =
            ["delivered", "withheld", "throttled", "failed"].map(|result| monitor.add_event_counter(name, result));
        let health = monitor.add_component(format!("sinks.{name}.destination"));
        let verdicts = verdicts.map(|decider| (decider, monitor.add_component(format!("sinks.{name}.verdicts"))));
        let call_permits = Arc::new(Semaphore::new(destination.get_concurrency()));
        let retry_permits = Semaphore::new(destination.get_concurrency().div_ceil(2));
        let deliverer = Deliverer {
            destination,
            verdicts,
            call_permits,
            retry_permits,
            health,
            event_health: monitor.add_component(format!("sinks.{name}.events")),
            event_states: EventStates::default(),
            slow_call_time: Mutex::default(),
            delivered,
            withheld,
            throttled,
            failed,
        };
        deliverer.reset_health();
        deliverer
    }

    pub fn is_destination_reachable(&self) -> bool {
        !self.health.has_lasting_failure()
    }

    pub fn reset_health(&self) {
        self.verdicts.iter().for_each(|(_, health)| health.record_success());
        self.health.record_success();
        self.event_states.forget_failures();
        self.event_health.record_success();
    }

    pub fn update_event_health(&self) {
        let is_blocked = self
            .destination
            .get_rate_limiter()
            .is_some_and(|limiter| limiter.get_blocked_duration() >= STUCK_EVENT_TIMEOUT);
        match self.event_states.find_stuck_event(Instant::now()) {
            Some(event_id) => {
                self.event_health.record_failure(&format_args!("every attempt for event {event_id} fails"))
            }
            None if is_blocked => self.event_health.record_failure(&"the destination throttles every call"),
            None => self.event_health.record_success(),
        }
    }

    /// Returns how long the first event of a feed can stay pending at a leader with slow calls.
    pub fn get_slow_delivery_timeout(&self) -> Duration {
        OVERDUE_TIMEOUT + 2 * self.destination.get_call_timeout()
    }

    /// Whether a call is slow, or was so recently that the events behind it may still be pending.
    pub fn has_slow_calls(&self) -> bool {
        let slow_call_time = *self.slow_call_time.lock().expect("a panic aborts the process");
        slow_call_time.is_some_and(|time| time.elapsed() < self.destination.get_call_timeout() + OVERDUE_TIMEOUT)
    }

    /// Returns `None` if `stop` has interrupted a wait for the rate limit.
    async fn call_destination(
        &self,
        body: &EventBody<'_>,
        is_retry: bool,
        stop: &CancellationToken,
    ) -> Option<Result<(), DeliveryError>> {
        let mut call = pin!(self.call_within_limit(body, is_retry, stop));
        loop {
            if let Ok(result) = tokio::time::timeout(SLOW_CALL_THRESHOLD, &mut call).await {
                return result;
            }
            *self.slow_call_time.lock().expect("a panic aborts the process") = Some(Instant::now());
        }
    }

    /// Repeats a throttled call itself. At the end of its queue, the event would look overdue to a standby.
    async fn call_within_limit(
        &self,
        body: &EventBody<'_>,
        is_retry: bool,
        stop: &CancellationToken,
    ) -> Option<Result<(), DeliveryError>> {
        let Some(limiter) = self.destination.get_rate_limiter() else {
            return Some(self.destination.deliver_event(body, is_retry).await);
        };
        loop {
            stop.run_until_cancelled(limiter.acquire_slot()).await?;
            match self.destination.deliver_event(body, is_retry).await {
                Err(DeliveryError::Throttled { error, retry_after }) => {
                    match limiter.record_throttling(body.event_id, retry_after) {
                        ThrottleScope::Destination => {
                            self.throttled.inc();
                            self.health.record_success();
                            self.health.log_warning(&error.context("reducing the rate of calls"));
                        }
                        ThrottleScope::Event(delay) => {
                            return Some(Err(DeliveryError::Throttled { error, retry_after: Some(delay) }));
                        }
                    }
                }
                result => return Some(result.inspect(|()| limiter.record_success(body.event_id))),
            }
        }
    }

    /// `sequence_number` is `None` for a retry, which joins the end of `queue`.
    pub async fn acquire_permits(
        &self,
        queue: &CallQueue,
        sequence_number: Option<u64>,
    ) -> anyhow::Result<CallPermits<'_>> {
        let retry_permit = if sequence_number.is_none() { Some(self.retry_permits.acquire().await?) } else { None };
        let sequence_number = sequence_number.unwrap_or_else(|| queue.allocate_sequence_number());
        Ok((retry_permit, queue.acquire_permit(&self.call_permits, sequence_number).await))
    }

    /// Returns whether the event is delivered or withheld, and so must be acknowledged. `stop` interrupts everything but
    /// the call to the destination. `permit_request` is a call of `acquire_permits`, which is awaited after the verdict.
    pub async fn attempt_delivery(
        &self,
        cluster: &Cluster,
        client: &Client,
        source: &EventSource,
        event: &FeedEvent,
        permit_request: impl Future<Output = anyhow::Result<CallPermits<'_>>>,
        stop: &CancellationToken,
    ) -> bool {
        let preparation = async {
            if let Some((verdicts, health)) = &self.verdicts {
                let result = Box::pin(verdicts.is_payable(cluster, client, event)).await;
                health.record_result(&result);
                if !result? {
                    return Ok(None);
                }
            }
            let permits = permit_request.await?;
            anyhow::Ok(Some((Box::pin(source.build_body(client, event)).await?, permits)))
        };
        let result = match stop.run_until_cancelled(preparation).await {
            None => return false,
            Some(Ok(None)) => {
                tracing::info!("withheld event {} of key {}", event.event_id, quote_bytes(&event.key));
                self.withheld.inc();
                return true;
            }
            Some(Ok(Some((body, permits)))) => {
                let Some(result) = Box::pin(self.call_destination(&body, permits.0.is_some(), stop)).await else {
                    return false;
                };
                result
            }
            Some(Err(error)) => {
                self.record_failure(event, &error);
                return false;
            }
        };
        match &result {
            Ok(()) => {
                self.delivered.inc();
                self.health.record_success();
            }
            Err(DeliveryError::Rejected(error)) => {
                self.record_failure(event, error);
                self.health.record_success();
            }
            Err(DeliveryError::Throttled { error, retry_after }) => {
                self.record_failure(event, error);
                self.health.record_success();
                stop.run_until_cancelled(tokio::time::sleep(retry_after.unwrap_or_default())).await;
            }
            Err(DeliveryError::Unreachable(error)) => {
                self.record_failure(event, error);
                self.health.record_failure(error);
            }
        }
        result.is_ok()
    }

    pub fn record_failure(&self, event: &FeedEvent, error: &dyn Display) {
        self.failed.inc();
        self.event_states.record_failure(&event.event_id, Instant::now());
        self.health.log_warning(&format_args!(
            "event {} of key {}: {error:#}",
            event.event_id,
            quote_bytes(&event.key)
        ));
    }
}
