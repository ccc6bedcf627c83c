//! A sequential session.

use std::collections::{HashMap, VecDeque};
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use latchdb_checker::history::{Answer, Condition, Dot, Event, Operation, Query, Request, SessionOrder};
use latchdb_client::{AdminRequest, AdminResponse};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::endpoint::{Endpoint, NEW_TOKEN, QueryBatch, QueryReply};
use crate::generator::{Generator, PlannedUpdate};
use crate::recorder::Recorder;
use crate::scan::{ShardScan, start_scan};
use crate::schema::FEEDS;

/// Most requests are abandoned early, so that a fault does not stop the load.
const SHORT_TIMEOUT: Duration = Duration::from_millis(500);
/// Longer than a replica may take to reply.
const LONG_TIMEOUT: Duration = Duration::from_secs(6);
/// The number of its own recent queries that a session repeats, and of updates that it may send again.
const MEMORY_LENGTH: usize = 24;
/// How often an update is sent although its key belongs to another shard, which must refuse it.
const MISROUTING_PROBABILITY: f64 = 0.01;

pub(crate) struct Session<'a> {
    recorder: &'a Recorder,
    endpoints: &'a [Endpoint],
    /// Whether the client library assigns dots, retries and hedges. Otherwise the session does, and records each attempt.
    is_failover: bool,
    rng: ChaCha8Rng,
    id: u64,
    step: u64,
    token: String,
    endpoint_index: usize,
    /// The next dot of this session's writer in each region and shard.
    next_dots: HashMap<(String, usize), Dot>,
    /// Queries about this session's updates, and queries that it has asked.
    own_requests: VecDeque<Request>,
    /// Earlier requests that may have taken effect, each with the replica that received it.
    sent_updates: VecDeque<(usize, Vec<PlannedUpdate>)>,
    scan: Vec<ShardScan>,
}

impl<'a> Session<'a> {
    pub fn new(recorder: &'a Recorder, session_index: u32) -> Session<'a> {
        let id = recorder.allocate_id();
        let mut rng = ChaCha8Rng::seed_from_u64(recorder.options.seed);
        rng.set_stream(u64::from(recorder.options.recorder_index) << u32::BITS | u64::from(session_index));
        let (endpoints, is_failover) = match session_index % 4 {
            0 | 1 => (&recorder.endpoints, false),
            2 => (&recorder.plain_endpoints, false),
            _ => (&recorder.failover_endpoints, true),
        };
        Session {
            scan: start_scan(recorder, FEEDS[session_index as usize % FEEDS.len()], rng.random_range(1..=3)),
            endpoint_index: rng.random_range(0..endpoints.len()),
            recorder,
            endpoints,
            is_failover,
            rng,
            id,
            step: 0,
            token: NEW_TOKEN.to_owned(),
            next_dots: HashMap::new(),
            own_requests: VecDeque::new(),
            sent_updates: VecDeque::new(),
        }
    }

    /// Sends requests until the recorder stops. Returns the feed scan, which the final reads finish.
    pub async fn run_until_stopped(mut self) -> Vec<ShardScan> {
        while !self.recorder.is_stopping.load(Ordering::Relaxed) {
            if self.rng.random_bool(0.15) {
                self.endpoint_index = self.choose_endpoint();
            }
            match self.rng.random_range(0..100) {
                0..45 => self.send_new_updates().await,
                45..50 => self.repeat_old_updates().await,
                50..94 => self.send_queries().await,
                _ => self.consume_feed().await,
            }
            tokio::time::sleep(self.recorder.options.pause.mul_f64(self.rng.random_range(0.0..2.0))).await;
        }
        self.scan
    }

    async fn send_new_updates(&mut self) {
        let (recorder, endpoint) = (self.recorder, &self.endpoints[self.endpoint_index]);
        // An unknown increment whose dot the client chose cannot be settled, and would blur the others' exact total.
        let permanent_name = if self.is_failover { "failover" } else { "permanent" };
        let mut updates = Vec::new();
        for _ in 0..self.rng.random_range(1..=6) {
            let (run_name, time_us) = (&recorder.options.run_name, recorder.log.get_time_us());
            let mut generator =
                Generator { rng: &mut self.rng, run_name, region: &endpoint.region, time_us, permanent_name };
            let mut plan = generator.generate_plan();
            // An increment with a dot of the wrong shard could never be settled.
            while !endpoint.serves_key(&plan.update.key)
                && (matches!(plan.update.operation, Operation::Increment { .. })
                    || !generator.rng.random_bool(MISROUTING_PROBABILITY))
            {
                plan = generator.generate_plan();
            }
            if let Operation::Increment { dot, .. } = &mut plan.update.operation
                && !self.is_failover
            {
                *dot = self.allocate_dot(endpoint).await;
                if dot.is_none() {
                    self.endpoint_index = self.choose_endpoint();
                    return;
                }
            }
            recorder.add_requests(&plan.requests);
            plan.requests.into_iter().for_each(|request| push_bounded(&mut self.own_requests, request));
            updates.push(plan.update);
        }
        self.send_with_retries(updates).await;
        // Reading at once at another replica is the hardest case for read-your-writes.
        if self.rng.random_bool(0.2) {
            self.endpoint_index = self.choose_endpoint();
            self.send_queries().await;
        }
    }

    /// Sends an earlier request again, long after its first attempt, as a queue or a delayed packet would.
    async fn repeat_old_updates(&mut self) {
        if let Some((endpoint_index, updates)) = self.sent_updates.pop_front() {
            let target_index = self.choose_retry_endpoint(endpoint_index);
            self.send_attempts(&[target_index], &updates).await;
        }
    }

    /// Some failed updates are never retried, so that the checker can test what `refused` and `unknown` promise.
    async fn send_with_retries(&mut self, mut updates: Vec<PlannedUpdate>) {
        let first_index = self.endpoint_index;
        let mut target_indexes = vec![first_index];
        if self.is_failover {
            self.send_attempts(&target_indexes, &updates).await;
            return;
        }
        if self.rng.random_bool(0.15) {
            target_indexes.push(self.choose_retry_endpoint(first_index));
        }
        if self.rng.random_bool(0.2) {
            push_bounded(&mut self.sent_updates, (first_index, updates.clone()));
        }
        loop {
            let mut are_settled = self.send_attempts(&target_indexes, &updates).await.into_iter();
            updates.retain(|_| are_settled.next() == Some(false));
            if updates.iter().any(|update| matches!(update.operation, Operation::Increment { .. })) {
                // The replica that owns the writer may have failed.
                self.next_dots.remove(&get_writer_scope(&self.endpoints[first_index]));
            }
            if updates.is_empty() || self.rng.random_bool(0.5) || self.recorder.is_stopping.load(Ordering::Relaxed) {
                return;
            }
            target_indexes = vec![self.choose_retry_endpoint(first_index)];
        }
    }

    /// Sends `updates` to each target concurrently. Returns for each update whether a retry would be pointless.
    async fn send_attempts(&mut self, target_indexes: &[usize], updates: &[PlannedUpdate]) -> Vec<bool> {
        let (session, timeout) = (self.begin_step(), self.choose_timeout());
        let (recorder, endpoints) = (self.recorder, self.endpoints);
        let attempts =
            target_indexes.iter().map(|&index| recorder.send_updates(&endpoints[index], session, updates, timeout));
        let mut are_settled = vec![false; updates.len()];
        for (results, token) in join_all(attempts).await {
            self.token = endpoints[0].join_tokens(&self.token, &[token]);
            are_settled.iter_mut().zip(results).for_each(|(is_settled, result)| *is_settled |= result);
        }
        are_settled
    }

    async fn send_queries(&mut self) {
        let endpoint = &self.endpoints[self.endpoint_index];
        let draw_count = self.rng.random_range(1..=8)
            * endpoint.shard.as_ref().map_or(1, |shard| shard.map.get_shard_count() as i32);
        let mut requests: Vec<_> = (0..draw_count).filter_map(|_| self.choose_request()).collect();
        requests.retain(|request| endpoint.serves_request(request));
        if requests.is_empty() {
            return;
        }
        let conditions = requests.iter().filter_map(|request| match request {
            Request::Condition(condition @ Condition::Threshold { .. }) => Some(condition.clone()),
            _ => None,
        });
        if let Some(compound) = combine_conditions(conditions.collect(), &mut self.rng) {
            requests.push(Request::Condition(compound));
        }
        let wait_ms = if self.rng.random_bool(0.1) { self.rng.random_range(1..100) } else { 0 };
        self.send_query_batch(&requests, &[], Duration::from_millis(wait_ms)).await;
        for request in requests.sample(&mut self.rng, 2) {
            push_bounded(&mut self.own_requests, request.clone());
        }
    }

    async fn consume_feed(&mut self) {
        let shard_index = self.rng.random_range(0..self.scan.len());
        let ShardScan { request, serving_shard, cursor } = self.scan[shard_index].clone();
        while self.endpoints[self.endpoint_index].shard.as_ref().is_some_and(|shard| shard.index != serving_shard) {
            self.endpoint_index = self.choose_endpoint();
        }
        let mut reply = self.send_query_batch(&[request], &cursor, Duration::ZERO).await;
        let (
            Some(Query { request: Request::Feed { trigger, group, .. }, answer: Answer::Feed(events), .. }),
            Some(cursor),
        ) = (reply.queries.pop(), reply.feed_cursor)
        else {
            return;
        };
        self.scan[shard_index].cursor = cursor;
        // Each consumer of an event makes the same choice, so that some events remain for the final reads.
        let is_chosen = |key: &str| key.bytes().last().is_some_and(|byte| byte % 2 == 0);
        let acknowledgements = events.into_iter().filter(|event| is_chosen(&event.key)).map(|event| {
            let operation = Operation::FeedAck { trigger: trigger.clone(), group: group.clone() };
            PlannedUpdate { key: event.key, path: vec![], operation }
        });
        let acknowledgements: Vec<_> = acknowledgements.collect();
        if !acknowledgements.is_empty() {
            self.send_with_retries(acknowledgements).await;
        }
    }

    async fn send_query_batch(&mut self, requests: &[Request], feed_cursor: &[u8], wait: Duration) -> QueryReply {
        let (session, timeout) = (self.begin_step(), self.choose_timeout());
        let batch = QueryBatch { requests, feed_cursor, token: &self.token, wait };
        let reply = self.endpoints[self.endpoint_index].send_queries(&self.recorder.log, batch, timeout).await;
        for query in &reply.queries {
            self.recorder.log.append_event(&Event::Query(Query { session, ..query.clone() }));
        }
        self.token = reply.token.clone();
        if reply.queries.iter().all(|query| matches!(query.answer, Answer::Error(_))) {
            self.endpoint_index = self.choose_endpoint();
            // During a partition, no replica may be able to serve this token.
            if self.rng.random_bool(0.3) {
                (self.id, self.token) = (self.recorder.allocate_id(), NEW_TOKEN.to_owned());
            }
        }
        reply
    }

    async fn allocate_dot(&mut self, endpoint: &Endpoint) -> Option<Dot> {
        let scope = get_writer_scope(endpoint);
        if !self.next_dots.contains_key(&scope) || self.rng.random_bool(0.001) {
            let reply = endpoint.send_admin(AdminRequest::CreateWriter, SHORT_TIMEOUT).await;
            let Ok(AdminResponse::Writer { writer_id, .. }) = reply else { return None };
            self.next_dots.insert(scope.clone(), Dot { writer_id: writer_id.parse().ok()?, sequence: 1 });
        }
        let next_dot = self.next_dots.get_mut(&scope)?;
        let dot = *next_dot;
        next_dot.sequence += 1;
        Some(dot)
    }

    fn begin_step(&mut self) -> Option<SessionOrder> {
        self.step += 1;
        Some(SessionOrder::sequential(self.id, self.step))
    }

    fn choose_request(&mut self) -> Option<Request> {
        if self.own_requests.is_empty() || self.rng.random_bool(0.4) {
            return self.recorder.choose_recent_request(&mut self.rng);
        }
        self.own_requests.get(self.rng.random_range(0..self.own_requests.len())).cloned()
    }

    fn choose_timeout(&mut self) -> Duration {
        match self.rng.random_range(0..100) {
            0..2 => Duration::from_millis(1),
            2..7 => LONG_TIMEOUT,
            _ => SHORT_TIMEOUT,
        }
    }

    fn choose_endpoint(&mut self) -> usize {
        self.rng.random_range(0..self.endpoints.len())
    }

    /// A replica in the shard of the first attempt, and mostly in its region. Another region must not count an increment again.
    fn choose_retry_endpoint(&mut self, first_index: usize) -> usize {
        let endpoints = self.endpoints;
        let is_any_region = self.rng.random_bool(0.25);
        let is_candidate = |index: &usize| {
            let (candidate, first) = (&endpoints[*index], &endpoints[first_index]);
            candidate.get_shard_index() == first.get_shard_index()
                && (is_any_region || candidate.region == first.region)
        };
        let candidates: Vec<usize> = (0..endpoints.len()).filter(is_candidate).collect();
        candidates[self.rng.random_range(0..candidates.len())]
    }
}

fn get_writer_scope(endpoint: &Endpoint) -> (String, usize) {
    (endpoint.region.clone(), endpoint.get_shard_index())
}

/// Combines two or more thresholds into a tree of all-of and any-of.
fn combine_conditions(conditions: Vec<Condition>, rng: &mut ChaCha8Rng) -> Option<Condition> {
    let is_compound = conditions.len() > 1;
    let combine = |left, right| {
        if rng.random() { Condition::AllOf(vec![left, right]) } else { Condition::AnyOf(vec![left, right]) }
    };
    conditions.into_iter().take(4).reduce(combine).filter(|_| is_compound)
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MEMORY_LENGTH {
        queue.pop_front();
    }
    queue.push_back(item);
}
