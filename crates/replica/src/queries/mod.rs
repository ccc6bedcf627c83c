//! Takes query requests from arrival to their response: first the session's token must be covered, then, with `WAIT`,
//! every answer must be decided. An answer that a queued bulk section of the token could change waits for that section.
//!
//! The work of a turn is bounded, whatever the number and the size of the requests. See `journal/bounded-turns.md`.

mod immediate;
mod lagging;
mod pass;
mod spanning;
mod withheld;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;

use latchdb_command::{
    Answer, CommandError, ErrorCode, PackedQueries, ReasonCode, Response, ResponseBody, SessionToken, StreamId,
};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::{FeedWait, QueryBudget, WatchId, find_redelivery_time, find_unknown_name_error};

use self::lagging::{LaggingQueries, LaggingQuery, find_empty_page_error, has_outdated_result};
use self::pass::Pass;
use self::spanning::SkippedPositions;
use self::withheld::{WithheldQueries, predict_withholding};
use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;

/// How long a request waits for a replica that is behind its token, unless its `WAIT` is longer.
const LAG_TIMEOUT: Micros = 2 * SECOND;
/// No watch reports that this replica was cut off, or that a cursor has other events to deliver again next.
const FEED_POLL_INTERVAL: Micros = SECOND;
/// Paces the repetitions of a query that this replica may be unable to answer.
const SHORT_WAIT: Micros = 250 * MILLISECOND;
/// A request that waits for bulk sections is also polled with backoff, because its answers may be final before all are joined.
const MIN_POLL_INTERVAL: Micros = 10 * MILLISECOND;
/// About half a millisecond of evaluation, for each queue. An element of a list costs about as much as a query.
const QUERIES_PER_TURN: usize = 8192;
/// The cost of a request, counted in queries.
const REQUEST_COST: usize = 8;
/// The cost of adding a watch and of removing it later.
const WATCH_COST: usize = 8;
const REQUESTS_PER_TURN: usize = QUERIES_PER_TURN / REQUEST_COST;
const WOKEN_QUEUE_INDEX: usize = 0;

/// An entry of a queue. Cancellation leaves it there, and the driver may reuse the ID, so it has a serial number too.
type QueueEntry = (RequestId, u64);

struct OpenQuery {
    serial_number: u64,
    is_evaluated: bool,
    /// When the token was covered, so that the request joined a queue.
    queued_at: Micros,
    received_at: Micros,
    queries: PackedQueries,
    pass: Pass,
    feed_wait: FeedWait,
    /// See `ReplicatedState::list_unjoined_tokens`.
    unjoined_tokens: Vec<Arc<SessionToken>>,
    skipped_positions: SkippedPositions,
    /// With `wait_number`, the key of an entry in `withheld`.
    awaited_position: Option<(StreamId, u64)>,
    /// Until this time, undecided answers are not returned.
    wait_until: Micros,
    /// Until this time, `LAGGING` is not returned.
    lag_until: Micros,
    /// For how long the token had been waiting at the submission. It shortens no wait for this replica's own sections.
    token_age: Micros,
    /// The entry of this request in `deadlines`.
    deadline: Option<Micros>,
    watches: Vec<WatchId>,
    /// With each of `watches`, the key of an entry in `watchers`.
    wait_number: u64,
}

impl OpenQuery {
    /// Returns when it stops waiting for its token, or for a name that the schema lacks.
    fn get_lag_deadline(&self) -> Micros {
        self.lag_until.saturating_sub(self.token_age).max(self.wait_until)
    }
}

/// The requests to evaluate. Separate queues keep a hot key, or large pages, from starving new requests.
#[derive(Default)]
struct EvaluationQueues([VecDeque<QueueEntry>; 3]);

impl EvaluationQueues {
    fn push_request(&mut self, id: RequestId, request: &OpenQuery) {
        let [woken, new, large] = &mut self.0;
        // A threshold on a short key takes 8 bytes.
        let size = request.queries.get_page_element_count() as usize + request.queries.as_bytes().len() / 8;
        let queue = match request.is_evaluated {
            _ if size > QUERIES_PER_TURN => large,
            true => woken,
            false => new,
        };
        queue.push_back((id, request.serial_number));
    }

    fn count_woken_requests(&self) -> usize {
        self.0[WOKEN_QUEUE_INDEX].len()
    }
}

/// Returns `None` if the request of `entry` was cancelled.
fn find_request(open: &mut BTreeMap<RequestId, OpenQuery>, entry: QueueEntry) -> Option<&mut OpenQuery> {
    open.get_mut(&entry.0).filter(|request| request.serial_number == entry.1)
}

/// Returns the time until a request with empty pages is evaluated again, which is no later than their next redelivery.
fn compute_feed_poll_delay(results: &[Result<Answer, CommandError>], wall_clock: Micros) -> Micros {
    let redelivery_times = results.iter().filter_map(|result| match result {
        Ok(Answer::Feed { cursor, .. }) => find_redelivery_time(cursor),
        _ => None,
    });
    redelivery_times
        .filter(|time| *time > wall_clock)
        .map(|time| time - wall_clock)
        .fold(FEED_POLL_INTERVAL, Micros::min)
}

pub(crate) struct QueryPipeline {
    /// A hash table would move every request in the turn in which it grows.
    open: BTreeMap<RequestId, OpenQuery>,
    lagging: LaggingQueries,
    /// The requests that wait for their `unjoined_tokens`.
    withheld: WithheldQueries,
    checked_version: u64,
    queues: EvaluationQueues,
    last_serial_number: u64,
    watchers: BTreeMap<(WatchId, u64), RequestId>,
    last_wait_number: u64,
    /// The watches that may still have requests to wake, each with the number of the last wait before it was triggered.
    triggered: VecDeque<(WatchId, u64)>,
    deadlines: BTreeSet<(Micros, RequestId)>,
    max_waiting_requests: usize,
    query_count: u64,
}

impl QueryPipeline {
    pub fn new(max_waiting_requests: usize) -> QueryPipeline {
        QueryPipeline {
            open: BTreeMap::new(),
            lagging: LaggingQueries::default(),
            withheld: WithheldQueries::default(),
            checked_version: 0,
            queues: EvaluationQueues::default(),
            last_serial_number: 0,
            watchers: BTreeMap::new(),
            last_wait_number: 0,
            triggered: VecDeque::new(),
            deadlines: BTreeSet::new(),
            max_waiting_requests,
            query_count: 0,
        }
    }

    /// Returns the number of queries evaluated so far.
    pub fn get_query_count(&self) -> u64 {
        self.query_count
    }

    pub fn get_open_count(&self) -> usize {
        self.open.len()
    }

    pub fn submit_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        id: RequestId,
        queries: PackedQueries,
        token: Option<Arc<SessionToken>>,
        wait_ms: u32,
    ) {
        if token.as_ref().is_some_and(|token| token.cluster_id != state.get_cluster_id()) {
            return outbox.send_response(
                state,
                id,
                ResponseBody::Failed(CommandError::new_malformed("the session token is from another cluster")),
            );
        }
        self.last_serial_number += 1;
        let serial_number = self.last_serial_number;
        let mut request = LaggingQuery::new((id, serial_number), token, false, state.get_time());
        let mut skipped_positions = SkippedPositions::default();
        let is_covered = request.is_covered(state, &queries, &mut skipped_positions);
        if self.open.len() >= self.max_waiting_requests && (wait_ms > 0 || !is_covered) {
            let error = CommandError::new_overloaded(
                ReasonCode::WaitingLimit,
                "the number of waiting queries has reached max_waiting_requests",
            );
            outbox.count_refusals(&error, 1);
            return outbox.send_response(state, id, ResponseBody::Failed(error));
        }
        let wait_until = state.get_time() + u64::from(wait_ms) * MILLISECOND;
        let lag_until = wait_until.max(state.get_time() + LAG_TIMEOUT);
        let open = OpenQuery {
            serial_number,
            is_evaluated: false,
            queued_at: state.get_time(),
            received_at: state.get_time(),
            queries,
            pass: Pass::default(),
            feed_wait: FeedWait::default(),
            unjoined_tokens: if is_covered { state.list_unjoined_tokens(request.token.take()) } else { Vec::new() },
            skipped_positions,
            awaited_position: None,
            wait_until,
            lag_until,
            token_age: 0,
            deadline: None,
            watches: Vec::new(),
            wait_number: 0,
        };
        if is_covered {
            self.queues.push_request(id, &open);
        } else {
            self.lagging.push_request(request);
        }
        self.open.insert(id, open);
    }

    pub fn cancel_request(&mut self, state: &mut ReplicatedState, id: RequestId) {
        self.stop_waiting(state, id);
        self.open.remove(&id);
    }

    pub fn shorten_wait(&mut self, now: Micros, id: RequestId) {
        let Some(request) = self.open.get_mut(&id) else { return };
        request.wait_until = request.wait_until.min(now + SHORT_WAIT);
        request.lag_until = request.lag_until.min(now + LAG_TIMEOUT);
        if let Some(deadline) = &mut request.deadline {
            self.deadlines.remove(&(*deadline, id));
            *deadline = request.wait_until.min(*deadline);
            self.deadlines.insert((*deadline, id));
        }
    }

    pub fn backdate_request(&mut self, id: RequestId, delay: Micros) {
        if let Some(request) = self.open.get_mut(&id) {
            request.token_age = delay;
        }
    }

    fn stop_waiting(&mut self, state: &mut ReplicatedState, id: RequestId) {
        let Some(request) = self.open.get_mut(&id) else { return };
        if let Some(deadline) = request.deadline.take() {
            self.deadlines.remove(&(deadline, id));
        }
        if let Some(position) = request.awaited_position.take() {
            self.withheld.remove_request(position, request.wait_number);
        }
        for watch in request.watches.drain(..) {
            self.watchers.remove(&(watch, request.wait_number));
            if self.watchers.range((watch, 0)..=(watch, u64::MAX)).next().is_none() {
                state.remove_watch(watch);
            }
        }
    }

    fn wake_request(&mut self, state: &mut ReplicatedState, id: RequestId) {
        self.stop_waiting(state, id);
        self.queues.push_request(id, &self.open[&id]);
    }

    /// Starts a check of every lagging request, whose timeout may have passed. The next turns continue it.
    pub fn check_lagging_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.lagging.schedule_checks();
        self.continue_lag_checks(state, outbox);
    }

    /// Releases some lagging requests whose token is now covered, and refuses some that have waited too long.
    fn continue_lag_checks(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        let version = state.get_table().get_version();
        if std::mem::replace(&mut self.checked_version, version) != version {
            self.lagging.schedule_recent_checks();
        }
        self.lagging.check_requests(state.get_time(), |request| {
            let Some(open) = find_request(&mut self.open, request.entry) else { return false };
            let (id, _) = request.entry;
            if request.is_covered(state, &open.queries, &mut open.skipped_positions) {
                open.unjoined_tokens.extend(state.list_unjoined_tokens(request.token.take()));
                open.queued_at = state.get_time();
                self.queues.push_request(id, open);
            } else if let Some(reason) = request.find_refusal(state, open.get_lag_deadline()) {
                self.open.remove(&id);
                outbox.send_response(state, id, ResponseBody::Failed(CommandError::new(ErrorCode::Lagging, reason)));
            } else {
                request.fetch_missing_entries(state);
                return true;
            }
            false
        });
    }

    /// Wakes one request of each triggered watch in rotation, so that a watch with many does not delay the others.
    fn wake_requests(&mut self, state: &mut ReplicatedState) {
        self.triggered.extend(state.take_triggered_watches().into_iter().map(|watch| (watch, self.last_wait_number)));
        for _ in self.queues.count_woken_requests()..REQUESTS_PER_TURN {
            let Some((watch, last_wait_number)) = self.triggered.pop_front() else { break };
            if let Some((_, &id)) = self.watchers.range((watch, 0)..=(watch, last_wait_number)).next() {
                self.wake_request(state, id);
                self.triggered.push_back((watch, last_wait_number));
            }
        }
        for _ in 0..REQUESTS_PER_TURN {
            let Some(&(_, id)) = self.deadlines.first().filter(|(deadline, _)| *deadline <= state.get_time()) else {
                break;
            };
            self.wake_request(state, id);
        }
    }

    /// Checks a bounded number of requests. Their deadlines wake any that remain when the turns stop.
    fn wake_withheld_requests(&mut self, state: &mut ReplicatedState) {
        for id in self.withheld.list_joined_requests(REQUESTS_PER_TURN, |position| state.is_position_queued(position)) {
            let request = self.open.get_mut(&id).expect("stop_waiting removes a request from withheld");
            if let Some(position) = request.awaited_position {
                self.withheld.remove_request(position, request.wait_number);
            }
            request.awaited_position = state.find_queued_position(&request.unjoined_tokens);
            match request.awaited_position {
                Some(position) => self.withheld.insert_request(position, request.wait_number, id),
                None => self.wake_request(state, id),
            }
        }
    }

    pub fn run_turn(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.continue_lag_checks(state, outbox);
        self.wake_withheld_requests(state);
        self.wake_requests(state);
        (0..self.queues.0.len()).for_each(|queue_index| self.evaluate_queue(state, outbox, queue_index));
    }

    /// Evaluates the waiting requests whose answers the urgent sections may have decided. A new request would mostly wait for the
    /// bulk sections of the same turn.
    pub fn answer_woken_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.wake_requests(state);
        self.evaluate_queue(state, outbox, WOKEN_QUEUE_INDEX);
    }

    fn evaluate_queue(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, queue_index: usize) {
        let mut cost = 0;
        while cost < QUERIES_PER_TURN
            && let Some(entry) = self.queues.0[queue_index].pop_front()
        {
            cost += REQUEST_COST;
            // Only the first request of a queue has partial results, which bounds their memory.
            if self.evaluate_step(state, outbox, entry, &mut cost).is_continue() {
                self.queues.0[queue_index].push_front(entry);
            }
        }
    }

    /// Evaluates the next queries of a request, and adds their cost to `cost`. Breaks if it is answered or has to wait.
    fn evaluate_step(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        entry: QueueEntry,
        cost: &mut usize,
    ) -> ControlFlow<()> {
        let Some(request) = find_request(&mut self.open, entry) else { return ControlFlow::Break(()) };
        let (id, _) = entry;
        let is_waiting = state.get_time() < request.wait_until;
        if !request.is_evaluated && !is_waiting && state.get_time() >= request.queued_at + REQUEST_TIMEOUT {
            self.open.remove(&id);
            let error =
                CommandError::new_overloaded(ReasonCode::WaitingLimit, "the query waited too long for its evaluation");
            outbox.count_refusals(&error, 1);
            outbox.send_response(state, id, ResponseBody::Failed(error));
            return ControlFlow::Break(());
        }
        let queries = request.pass.remaining.as_ref().unwrap_or(&request.queries);
        let mut feed_wait = std::mem::take(&mut request.feed_wait);
        feed_wait.is_timed_out = state.get_time() >= request.received_at + LAG_TIMEOUT;
        let mut budget = QueryBudget {
            remaining_cost: QUERIES_PER_TURN,
            reply_bytes: request.pass.reply_bytes,
            feed_wait,
            partial_page: request.pass.partial_page.take(),
            may_lack_updates: request.unjoined_tokens.iter().any(|token| !state.has_joined_token(token)),
        };
        let watches = is_waiting.then_some(&mut request.watches);
        // The results before a withheld one would be discarded. A waiting request needs its watches.
        let is_withheld =
            budget.may_lack_updates && !is_waiting && predict_withholding(state, queries, request.received_at);
        let mut results = match is_withheld {
            true => Vec::new(),
            false => state.evaluate_queries(queries, request.received_at, watches, &mut budget),
        };
        *cost += QUERIES_PER_TURN - budget.remaining_cost;
        if !std::mem::replace(&mut request.is_evaluated, true) {
            self.query_count += u64::from(request.queries.get_count());
        }
        let has_events = |result: &_| matches!(result, Ok(Answer::Feed { events, .. }) if !events.is_empty());
        if (state.is_installing() && results.iter().any(has_events)) || state.get_replicator().is_suspended() {
            request.watches.clear();
            request.pass = Pass::default();
            self.lagging.push_request(LaggingQuery::new(entry, None, true, state.get_time()));
            return ControlFlow::Break(());
        }
        request.unjoined_tokens.retain(|token| !state.has_joined_token(token));
        let find_changeable_result = |_| state.find_changeable_result(queries, &results);
        let withheld_index =
            is_withheld.then_some(0).or(request.unjoined_tokens.first().and_then(find_changeable_result));
        // A queued section can request further loads, so the wait of a feed page starts once it is joined.
        if withheld_index.is_none() {
            request.feed_wait = budget.feed_wait;
        }
        if withheld_index.is_some() && state.get_time() >= request.lag_until {
            self.open.remove(&id);
            let message = "this replica is behind the session token: retry, or try another replica";
            outbox.send_response(state, id, ResponseBody::Failed(CommandError::new(ErrorCode::Lagging, message)));
            return ControlFlow::Break(());
        }
        // The store answers `LAGGING` for a value that it is still loading, sorting or indexing. That can begin just
        // before the end of a wait.
        let load_until = request.lag_until.max(request.wait_until + SHORT_WAIT);
        let may_wait = |error: &CommandError| {
            let deadline =
                if find_unknown_name_error(error).is_some() { request.get_lag_deadline() } else { load_until };
            error.code == ErrorCode::Lagging && state.get_time() < deadline
        };
        let lagging_index = results.iter().position(|result| result.as_ref().is_err_and(may_wait));
        let lagging_index = lagging_index.into_iter().chain(withheld_index).min();
        let is_empty_page =
            |result: &Result<_, _>| matches!(result, Ok(Answer::Feed { events, .. }) if events.is_empty());
        let has_empty_page = results.iter().any(is_empty_page);
        if has_empty_page {
            let mut failed_count = 0;
            for (query, result) in queries.iter().zip(&mut results).filter(|entry| is_empty_page(entry.1)) {
                if let Some(error) = find_empty_page_error(state, &query) {
                    *result = Err(error);
                    failed_count += 1;
                }
            }
            // Client libraries repeat a request that fails as a whole at another replica.
            if failed_count == results.len()
                && let Some(Err(error)) = results.pop()
            {
                self.open.remove(&id);
                outbox.send_response(state, id, ResponseBody::Failed(error));
                return ControlFlow::Break(());
            }
        }
        let find_undecided = || results.iter().position(|result| result.as_ref().is_ok_and(Answer::is_undecided));
        let Some(index) = lagging_index.into_iter().chain(is_waiting.then(find_undecided).flatten()).min() else {
            request.watches.clear();
            if has_outdated_result(state, queries, &results) {
                self.open.remove(&id);
                let message = "this replica is seconds behind its region: retry, or try another replica";
                outbox.send_response(state, id, ResponseBody::Failed(CommandError::new(ErrorCode::Lagging, message)));
                return ControlFlow::Break(());
            }
            if let Some(results) = request.pass.add_results(&request.queries, results, budget.reply_bytes) {
                let token = state.get_token_covering(&request.unjoined_tokens);
                let token = request.skipped_positions.extend_token(token);
                self.open.remove(&id);
                outbox.push_response(id, Response { body: ResponseBody::Queries(results), token });
                return ControlFlow::Break(());
            }
            request.pass.partial_page = budget.partial_page;
            return ControlFlow::Continue(());
        };
        let remaining = queries.skip_queries(index as u32);
        // A hot key would wake a withheld request in every turn.
        if !is_waiting && withheld_index.is_none() {
            let mut budget = QueryBudget { feed_wait: request.feed_wait.clone(), ..QueryBudget::default() };
            state.evaluate_queries(&remaining, request.received_at, Some(&mut request.watches), &mut budget);
        }
        request.pass = Pass::resume_at(remaining);
        *cost += request.watches.len() * WATCH_COST;
        // A name that is missing from the schema has no watch, so a lagging request is also polled.
        let backoff = ((state.get_time() - request.received_at) / 2).clamp(MIN_POLL_INTERVAL, SHORT_WAIT);
        let deadline = match lagging_index {
            Some(_) if withheld_index.is_some() => request.lag_until.min(state.get_time() + backoff),
            Some(_) if request.feed_wait.needs_polling => load_until.min(state.get_time() + backoff),
            Some(_) => load_until.min(state.get_time() + SHORT_WAIT),
            None => request.wait_until,
        };
        let deadline = if has_empty_page {
            deadline.min(state.get_time() + compute_feed_poll_delay(&results, state.read_wall_clock()))
        } else {
            deadline
        };
        self.last_wait_number += 1;
        (request.deadline, request.wait_number) = (Some(deadline), self.last_wait_number);
        self.deadlines.insert((deadline, id));
        request.awaited_position = withheld_index.and_then(|_| state.find_queued_position(&request.unjoined_tokens));
        if let Some(position) = request.awaited_position {
            self.withheld.insert_request(position, request.wait_number, id);
        }
        for &watch in &request.watches {
            state.add_watch(watch);
            self.watchers.insert((watch, request.wait_number), id);
        }
        ControlFlow::Break(())
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        let is_idle =
            self.queues.0.iter().all(VecDeque::is_empty) && self.triggered.is_empty() && self.lagging.is_checked();
        if is_idle { self.deadlines.first().map(|first| first.0) } else { Some(0) }
    }
}
