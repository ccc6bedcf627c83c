//! Sends one request to one replica, and hedges it to others while it is unanswered.

use std::future::poll_fn;
use std::ops::ControlFlow;
use std::pin::Pin;
use std::sync::LazyLock;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use latchdb_command::{CommandError, ErrorCode};
use latchdb_protocol::BatchRequest;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::{AttemptResult, LatencyClass, Pool, Route};

/// The original attempt and two hedges: one for each failure group of a minimal region. While a replica is stalled, this
/// limits only the attempts in flight.
const MAX_ATTEMPTS_PER_EXCHANGE: usize = 3;

/// Other replicas forward an increment to the owner of its writer, so a hedge only adds to that replica's load. The writer
/// moves once its owner has been silent for at least this long.
const WRITER_FAILOVER_DELAY: Duration = Duration::from_millis(200);

/// What another replica can answer without the first one.
pub(crate) enum IndependentPart {
    Whole,
    /// The updates that are not increments.
    Partial(BatchRequest),
    Empty,
    /// Like `Empty`, also after `WRITER_FAILOVER_DELAY`. Another replica could accept what the first rejects.
    Forbidden,
}

struct Attempt {
    route: Route,
    is_partial: bool,
    reply_receiver: oneshot::Receiver<AttemptResult>,
}

impl Attempt {
    fn start(route: Route, request: &BatchRequest, class: Option<LatencyClass>) -> Attempt {
        Attempt { reply_receiver: route.connection.send_request(request, class), route, is_partial: false }
    }
}

impl Pool {
    /// Sends `request` on `route`. With a `class`, it is hedged within that route's region, so it must be idempotent.
    ///
    /// Unless `handle_result` breaks, it is called exactly once for every attempt: with `UNKNOWN` for those
    /// still in flight at `deadline`. A caller can therefore tell whether every attempt was refused.
    pub(crate) async fn run_exchange(
        &self,
        route: Route,
        request: &BatchRequest,
        class: Option<LatencyClass>,
        deadline: Instant,
        mut handle_result: impl FnMut(AttemptResult) -> ControlFlow<()>,
    ) {
        let handle_result = |result, _| handle_result(result);
        self.run_divisible_exchange(route, request, class, deadline, || IndependentPart::Whole, handle_result).await
    }

    /// Like `run_exchange`, but hedges only the result of `select_part` until a replica has been stalled for
    /// `WRITER_FAILOVER_DELAY`. `handle_result` is also told whether its attempt was an `IndependentPart::Partial`.
    pub(crate) async fn run_divisible_exchange(
        &self,
        route: Route,
        request: &BatchRequest,
        class: Option<LatencyClass>,
        deadline: Instant,
        select_part: impl FnOnce() -> IndependentPart,
        mut handle_result: impl FnMut(AttemptResult, bool) -> ControlFlow<()>,
    ) {
        self.counters.request_count.fetch_add(1, Ordering::Relaxed);
        self.hedge_budget.record_request(count_items(request));
        let (started_at, mut part) = (Instant::now(), LazyLock::new(select_part));
        let hedge_class = class.filter(|_| self.get_options().is_hedging_enabled);
        let mut hedge_delay = hedge_class
            .map(|class| route.connection.access_health(|health| health.select_hedge_delay(class, started_at)));
        let mut used_routes = vec![route.clone()];
        let mut attempts = vec![Attempt::start(route, request, class)];
        while !attempts.is_empty() {
            let wakeup_at = hedge_delay.map_or(deadline, |delay| deadline.min(Instant::now() + delay));
            if let Ok((result, attempt)) = timeout_at(wakeup_at, receive_result(&mut attempts)).await {
                if handle_result(result, attempt.is_partial).is_break() {
                    if class == Some(LatencyClass::Read) {
                        record_first_read(&attempt.route, &attempts, started_at);
                    }
                    return;
                }
            } else if let Some(class) = hedge_class.filter(|_| wakeup_at < deadline) {
                let is_stalled = detect_stalls(&attempts, class);
                let hedge = match &*part {
                    IndependentPart::Forbidden => None,
                    _ if is_stalled && started_at.elapsed() >= WRITER_FAILOVER_DELAY => Some((request, false)),
                    IndependentPart::Whole => Some((request, false)),
                    IndependentPart::Partial(partial) => Some((partial, true)),
                    IndependentPart::Empty => None,
                };
                if let Some((hedge, is_partial)) = hedge
                    && let Some(route) =
                        self.admit_hedge(&attempts, &used_routes, class, count_items(hedge), is_stalled)
                {
                    used_routes.push(route.clone());
                    attempts.push(Attempt { is_partial, ..Attempt::start(route, hedge, Some(class)) });
                    if is_partial {
                        *part = IndependentPart::Empty;
                    }
                }
                hedge_delay = hedge_delay.map(|delay| delay * 3 / 2);
            } else {
                let request_timeout = self.get_options().request_timeout;
                let _ = attempts.drain(..).try_for_each(|attempt| {
                    let name = &attempt.route.get_identity().name;
                    let reason = format!("no reply from replica {name} within request_timeout {request_timeout:?}");
                    handle_result(Err(CommandError::new(ErrorCode::Unknown, reason)), attempt.is_partial)
                });
            }
        }
    }

    /// Returns a route if a hedge is allowed.
    fn admit_hedge(
        &self,
        attempts: &[Attempt],
        used_routes: &[Route],
        class: LatencyClass,
        item_count: u32,
        is_stalled: bool,
    ) -> Option<Route> {
        // A replica that has refused is asked again, since it usually recovers long before a stalled one times out.
        let pending_routes: Vec<Route> = attempts.iter().map(|attempt| attempt.route.clone()).collect();
        let excluded = if is_stalled { &pending_routes } else { used_routes };
        // A query that two replicas hold waits for a backlog that the whole region has.
        let is_allowed =
            excluded.len() < MAX_ATTEMPTS_PER_EXCHANGE && (class == LatencyClass::Update || attempts.len() < 2);
        let route = is_allowed.then(|| self.select_hedge_route(excluded, class))??;
        self.hedge_budget.try_withdraw(item_count, is_stalled).then(|| {
            self.counters.hedge_count.fetch_add(1, Ordering::Relaxed);
            route
        })
    }
}

fn count_items(request: &BatchRequest) -> u32 {
    match request {
        BatchRequest::Updates(updates, _) => updates.get_count(),
        BatchRequest::Queries { queries, .. } => queries.get_count(),
        BatchRequest::Admin(_) => 1,
    }
}

/// Marks the replicas of the overdue `attempts` that have stalled, and returns whether any has.
fn detect_stalls(attempts: &[Attempt], class: LatencyClass) -> bool {
    attempts.iter().fold(false, |is_stalled, attempt| {
        is_stalled | attempt.route.connection.access_health(|health| health.detect_stall(class, Instant::now()))
    })
}

/// Offers `route`, which has answered a read, as the substitute of the replicas that still have it `pending`.
fn record_first_read(route: &Route, pending: &[Attempt], started_at: Instant) {
    for attempt in pending {
        let now = Instant::now();
        route.connection.access_health(|health| health.clear_read_substitute());
        attempt.route.connection.access_health(|health| health.record_faster_read(route.index, now - started_at, now));
    }
}

/// Removes the first attempt that completes, and returns it with its result.
async fn receive_result(attempts: &mut Vec<Attempt>) -> (AttemptResult, Attempt) {
    poll_fn(|context| {
        for index in 0..attempts.len() {
            if let Poll::Ready(result) = Pin::new(&mut attempts[index].reply_receiver).poll(context) {
                let build_error = |_| Err(CommandError::new(ErrorCode::Unknown, "the connection task has stopped"));
                return Poll::Ready((result.unwrap_or_else(build_error), attempts.swap_remove(index)));
            }
        }
        Poll::Pending
    })
    .await
}
