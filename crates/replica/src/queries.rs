//! Takes query requests from arrival to their response: first the session's token must be covered, then, with `WAIT`,
//! every answer must be decided.

use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;

use latchdb_command::{Answer, CommandError, ErrorCode, PackedQueries, ResponseBody, SessionToken, StreamId};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::WatchId;

use crate::interface::RequestId;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

/// How long a request waits for a replica that is behind its token, unless its `WAIT` is longer.
const LAG_TIMEOUT: Micros = 2 * SECOND;
/// No watch reports that a feed has an event to deliver again, or that this replica was cut off.
const FEED_POLL_INTERVAL: Micros = SECOND;
/// Paces the repetitions of a query that this replica may be unable to answer.
const SHORT_WAIT: Micros = 250 * MILLISECOND;
/// A batch that a session has waited this long for is no longer on its way by broadcast.
const FETCH_DELAY: Micros = 300 * MILLISECOND;
/// About half a millisecond of evaluation, for each queue. An element of a list costs about as much as a query.
const QUERIES_PER_TURN: u32 = 8192;
/// The cost of a request, counted in queries.
const REQUEST_COST: u32 = 8;

/// An entry of a queue. Cancellation leaves it there, and the driver may reuse the ID, so it has a serial number too.
type QueueEntry = (RequestId, u64);

struct OpenQuery {
    serial_number: u64,
    is_evaluated: bool,
    received_at: Micros,
    queries: PackedQueries,
    /// Until this time, undecided answers are not returned.
    wait_until: Micros,
    /// Until this time, `LAGGING` is not returned.
    lag_until: Micros,
    /// The entry of this request in `deadlines`.
    deadline: Option<Micros>,
    watches: Vec<WatchId>,
}

/// A request whose token is not covered yet.
struct LaggingQuery {
    entry: QueueEntry,
    token: Option<Arc<SessionToken>>,
    /// The positions of the token before this index are covered.
    position_index: usize,
    fetch_at: Micros,
    /// A state delta can install a key before the acknowledgement that was committed with it, so events wait for its end.
    has_feed_events: bool,
}

impl LaggingQuery {
    /// Returns the first position of the token that is not covered, once this replica has caught up after its start.
    fn find_missing_position(&self, state: &ReplicatedState) -> Option<(StreamId, u64)> {
        let token = self.token.as_ref().filter(|_| state.get_replicator().is_serving())?;
        token.frontier.get_positions().get(self.position_index).copied()
    }

    fn fetch_missing_entries(&self, state: &mut ReplicatedState) {
        if let Some((stream, sequence)) =
            self.find_missing_position(state).filter(|_| state.get_time() >= self.fetch_at)
        {
            state.request_entries(stream, sequence);
        }
    }

    /// Returns why the request is refused, unless it may keep waiting until `lag_until`.
    fn find_refusal(&self, state: &ReplicatedState, lag_until: Micros) -> Option<&'static str> {
        // Only a forced close can end a stream before a batch that some replica has applied.
        let is_lost = |(stream, _)| state.get_table().get_close(stream).is_some();
        if self.find_missing_position(state).is_some_and(is_lost) {
            Some("the session token covers updates that were lost with destroyed disks: start a new session")
        } else if state.get_time() < lag_until {
            None
        } else if state.get_replicator().is_serving() && !self.has_feed_events {
            Some(
                "this replica is behind the session token: retry, or try another replica. If updates were lost with \
                 destroyed disks, no replica will reach the token: start a new session",
            )
        } else {
            Some("this replica is catching up")
        }
    }

    fn is_covered(&mut self, state: &ReplicatedState) -> bool {
        if !state.get_replicator().is_serving() || (self.has_feed_events && state.is_installing()) {
            return false;
        }
        let Some(token) = self.token.as_ref().filter(|token| token.issuer != state.get_issuer()) else { return true };
        let table = state.get_table();
        let remaining = &token.frontier.get_positions()[self.position_index..];
        self.position_index += remaining
            .iter()
            .take_while(|&&(stream, sequence)| {
                table.get_sequence(stream) >= sequence && !table.is_lost_position(stream, sequence)
            })
            .count();
        self.position_index == token.frontier.get_positions().len()
            && token.catalog_version <= state.get_catalog().get_version()
    }
}

/// The requests to evaluate. Separate queues keep a hot key, or large pages, from starving new requests.
#[derive(Default)]
struct EvaluationQueues([VecDeque<QueueEntry>; 3]);

impl EvaluationQueues {
    fn push_request(&mut self, id: RequestId, request: &OpenQuery) {
        let [woken, new, large] = &mut self.0;
        let queue = match request.is_evaluated {
            _ if request.queries.get_page_element_count() > QUERIES_PER_TURN => large,
            true => woken,
            false => new,
        };
        queue.push_back((id, request.serial_number));
    }
}

/// Returns `None` if the request of `entry` was cancelled.
fn find_request(open: &mut HashMap<RequestId, OpenQuery>, entry: QueueEntry) -> Option<&mut OpenQuery> {
    open.get_mut(&entry.0).filter(|request| request.serial_number == entry.1)
}

pub(crate) struct QueryPipeline {
    /// Never iterated, so its order cannot reach an output.
    open: HashMap<RequestId, OpenQuery>,
    lagging: Vec<LaggingQuery>,
    checked_version: u64,
    queues: EvaluationQueues,
    last_serial_number: u64,
    watchers: BTreeSet<(WatchId, RequestId)>,
    deadlines: BTreeSet<(Micros, RequestId)>,
    max_waiting_requests: usize,
    query_count: u64,
}

impl QueryPipeline {
    pub fn new(max_waiting_requests: usize) -> QueryPipeline {
        QueryPipeline {
            open: HashMap::new(),
            lagging: Vec::new(),
            checked_version: 0,
            queues: EvaluationQueues::default(),
            last_serial_number: 0,
            watchers: BTreeSet::new(),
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
        let mut request = LaggingQuery {
            entry: (id, serial_number),
            token,
            position_index: 0,
            fetch_at: state.get_time() + FETCH_DELAY,
            has_feed_events: false,
        };
        let is_covered = request.is_covered(state);
        if self.open.len() >= self.max_waiting_requests && (wait_ms > 0 || !is_covered) {
            let error = CommandError::new(
                ErrorCode::Overloaded,
                "the number of waiting queries has reached max_waiting_requests",
            );
            return outbox.send_response(state, id, ResponseBody::Failed(error));
        }
        let wait_until = state.get_time() + u64::from(wait_ms) * MILLISECOND;
        let lag_until = wait_until.max(state.get_time() + LAG_TIMEOUT);
        let open = OpenQuery {
            serial_number,
            is_evaluated: false,
            received_at: state.get_time(),
            queries,
            wait_until,
            lag_until,
            deadline: None,
            watches: Vec::new(),
        };
        if is_covered {
            self.queues.push_request(id, &open);
        } else {
            self.lagging.push(request);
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

    fn stop_waiting(&mut self, state: &mut ReplicatedState, id: RequestId) {
        let Some(request) = self.open.get_mut(&id) else { return };
        if let Some(deadline) = request.deadline.take() {
            self.deadlines.remove(&(deadline, id));
        }
        for watch in request.watches.drain(..) {
            self.watchers.remove(&(watch, id));
            if self.watchers.range((watch, 0)..=(watch, RequestId::MAX)).next().is_none() {
                state.remove_watch(watch);
            }
        }
    }

    fn wake_request(&mut self, state: &mut ReplicatedState, id: RequestId) {
        self.stop_waiting(state, id);
        self.queues.push_request(id, &self.open[&id]);
    }

    /// Releases the lagging requests whose token is now covered, and refuses those that have waited too long.
    pub fn check_lagging_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        self.checked_version = state.get_table().get_version();
        self.lagging.retain_mut(|request| {
            let Some(open) = find_request(&mut self.open, request.entry) else { return false };
            let (id, _) = request.entry;
            if request.is_covered(state) {
                self.queues.push_request(id, open);
            } else if let Some(reason) = request.find_refusal(state, open.lag_until) {
                self.open.remove(&id);
                outbox.send_response(state, id, ResponseBody::Failed(CommandError::new(ErrorCode::Lagging, reason)));
            } else {
                request.fetch_missing_entries(state);
                return true;
            }
            false
        });
    }

    pub fn run_turn(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        if self.checked_version != state.get_table().get_version() {
            self.check_lagging_requests(state, outbox);
        }
        for watch in state.take_triggered_watches() {
            while let Some(&(_, id)) = self.watchers.range((watch, 0)..=(watch, RequestId::MAX)).next() {
                self.wake_request(state, id);
            }
        }
        let expired: Vec<_> = self
            .deadlines
            .range(..=(state.get_time(), RequestId::MAX))
            .take(QUERIES_PER_TURN as usize)
            .copied()
            .collect();
        expired.into_iter().for_each(|(_, id)| self.wake_request(state, id));
        for queue_index in 0..self.queues.0.len() {
            let mut cost = 0;
            while cost < QUERIES_PER_TURN
                && let Some(entry) = self.queues.0[queue_index].pop_front()
            {
                cost += REQUEST_COST;
                self.evaluate_request(state, outbox, entry, &mut cost);
            }
        }
    }

    /// Answers the request or makes it wait, and adds its queries and list elements to `cost`.
    fn evaluate_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        entry: QueueEntry,
        cost: &mut u32,
    ) {
        let Some(request) = find_request(&mut self.open, entry) else { return };
        let (id, _) = entry;
        let is_waiting = state.get_time() < request.wait_until;
        let (mut results, list_size) =
            state.evaluate_queries(&request.queries, request.received_at, is_waiting.then_some(&mut request.watches));
        *cost += request.queries.get_count() + list_size as u32;
        if !std::mem::replace(&mut request.is_evaluated, true) {
            self.query_count += u64::from(request.queries.get_count());
        }
        let has_events = |result: &_| matches!(result, Ok(Answer::Feed { events, .. }) if !events.is_empty());
        if state.is_installing() && results.iter().any(has_events) {
            request.watches.clear();
            return self.lagging.push(LaggingQuery {
                entry,
                token: None,
                position_index: 0,
                fetch_at: state.get_time() + FETCH_DELAY,
                has_feed_events: true,
            });
        }
        // The store answers `LAGGING` for a final value that it is still sorting.
        let is_lagging = state.get_time() < request.lag_until
            && results.iter().any(|result| result.as_ref().is_err_and(|error| error.code == ErrorCode::Lagging));
        if is_lagging && !is_waiting {
            state.evaluate_queries(&request.queries, request.received_at, Some(&mut request.watches));
        }
        let is_empty_page = |result: &_| matches!(result, Ok(Answer::Feed { events, .. }) if events.is_empty());
        let has_empty_page = results.iter().any(is_empty_page);
        if has_empty_page && state.get_replicator().is_in_minority() {
            let message =
                "this replica reaches only a minority of its region, and may lack events: try another replica";
            let error = CommandError::new(ErrorCode::Lagging, message);
            // Client libraries repeat a request that fails as a whole at another replica.
            if results.iter().all(is_empty_page) {
                self.open.remove(&id);
                return outbox.send_response(state, id, ResponseBody::Failed(error));
            }
            results.iter_mut().filter(|result| is_empty_page(result)).for_each(|result| *result = Err(error.clone()));
        }
        if is_lagging || (is_waiting && results.iter().any(|result| result.as_ref().is_ok_and(Answer::is_undecided))) {
            // A name that is missing from the schema has no watch, so a lagging request is also polled.
            let deadline =
                if is_lagging { request.lag_until.min(state.get_time() + SHORT_WAIT) } else { request.wait_until };
            let deadline = if has_empty_page { deadline.min(state.get_time() + FEED_POLL_INTERVAL) } else { deadline };
            request.deadline = Some(deadline);
            self.deadlines.insert((deadline, id));
            for &watch in &request.watches {
                state.add_watch(watch);
                self.watchers.insert((watch, id));
            }
        } else {
            self.open.remove(&id);
            outbox.send_response(state, id, ResponseBody::Queries(results));
        }
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        if self.queues.0.iter().all(VecDeque::is_empty) { self.deadlines.first().map(|first| first.0) } else { Some(0) }
    }
}
