//! Clients that retry, hedge, consume feeds and carry their sessions from replica to replica.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use latchdb_checker::history::{self, Dot, Event, Operation, Outcome, SessionOrder};
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::{Answer, CommandError, ErrorCode, Request, Response, ResponseBody, SessionToken, UpdateTokens};
use latchdb_replica::RequestId;
use latchdb_stream::StreamTable;

use super::dots::interpret_outcome;
use super::generator::{Generator, UpdateItem};
use super::keyspaces::{ADDED_FEED_GROUP, FEED_GROUP, Keyspace};
use super::names::KeyspaceNames;
use super::referee::{RefereeAction, choose_referee_action};
use super::rule::list_derived_queries;
use super::survival::ReplyBases;
use super::translate::{convert_answer, pack_queries, pack_updates};
use crate::cluster::{Cluster, NodeIndex, Reply, Timer};
use crate::random::Random;
use crate::time::{MILLISECOND, Micros};
use crate::violation::{Violation, ensure, violation};

const MAX_ATTEMPT_COUNT: u32 = 4;
const REDELIVERY_COUNT: usize = 30;

#[derive(Clone, Debug)]
pub struct ClientOptions {
    pub client_count: usize,
    /// The longest pause of one client between two bursts of requests.
    pub max_idle_time: Micros,
    pub hedge_percent: u32,
    /// The share of answers after which the client repeats its query, or reads its write, at another replica.
    pub follow_up_percent: u32,
    /// The length by which slot values are extended.
    pub slot_padding_bytes: usize,
    /// Whether `max_waiting_requests` is below its default, so that a final read may get `OVERLOADED`.
    pub is_waiting_limited: bool,
    /// Whether the schema has `format_rule_tables`.
    pub has_rule: bool,
}

pub enum ClientTimer {
    StartBurst { client: usize, phase_number: u32 },
    SendUpdates { client: usize, items: Vec<UpdateItem>, attempt_number: u32 },
    Redeliver(UpdateItem),
    Cancel { id: RequestId },
}

#[derive(Default)]
struct Client {
    region: usize,
    /// `None` until a replica has issued a writer ID.
    next_dot: Option<Dot>,
    token: Option<Arc<SessionToken>>,
    /// The session's logical clock.
    step: u64,
}

#[derive(Clone)]
struct FeedScan {
    keyspace: &'static Keyspace,
    cursor: Vec<u8>,
}

#[derive(Clone, Default)]
struct QueryCall {
    requests: Vec<history::Request>,
    wait_ms: u32,
    is_final_read: bool,
    feed_scan: Option<FeedScan>,
}

enum Purpose {
    CreateWriter,
    Updates { items: Vec<UpdateItem>, attempt_number: u32 },
    Queries { call: QueryCall, sent_token: Option<Arc<SessionToken>> },
}

struct Attempt {
    client: usize,
    node: NodeIndex,
    invoke_time: Micros,
    invoke_step: u64,
    /// The number of batches with updates that were logged before the request.
    first_batch_index: usize,
    purpose: Purpose,
}

pub struct Clients {
    random: Random,
    pub options: ClientOptions,
    generator: Generator,
    clients: Vec<Client>,
    attempts: BTreeMap<RequestId, Attempt>,
    /// Odd while clients start new requests and retries.
    phase_number: u32,
    scan_count: u64,
    /// The number of generated updates that a final read has covered.
    verified_item_count: usize,
    bases: ReplyBases,
    pub names: KeyspaceNames,
    pub history: Vec<Event>,
}

impl Clients {
    pub fn new(mut random: Random, options: ClientOptions, keyspaces: &[(&'static Keyspace, u32)]) -> Clients {
        let mut generator = Generator::new(random.fork(), options.slot_padding_bytes);
        keyspaces.iter().for_each(|&(keyspace, weight)| generator.add_keyspace(keyspace, weight));
        let clients = (0..options.client_count).map(|_| Client::default());
        Clients {
            random,
            generator,
            clients: clients.collect(),
            options,
            attempts: BTreeMap::new(),
            phase_number: 0,
            scan_count: 0,
            verified_item_count: 0,
            bases: ReplyBases::default(),
            names: KeyspaceNames::default(),
            history: Vec::new(),
        }
    }

    pub fn add_keyspace(&mut self, keyspace: &'static Keyspace) {
        self.generator.add_keyspace(keyspace, 4);
    }

    pub fn list_keyspaces(&self) -> impl Iterator<Item = &'static Keyspace> {
        self.generator.list_keyspaces()
    }

    pub fn list_tokens(&self) -> impl Iterator<Item = &SessionToken> {
        self.clients.iter().filter_map(|client| client.token.as_deref())
    }

    pub fn start_workload(&mut self, cluster: &mut Cluster) {
        self.phase_number += 1;
        (0..self.options.client_count).for_each(|client| self.schedule_burst(cluster, client));
    }

    /// Stops new requests and retries, and disconnects from waiting queries.
    pub fn stop_workload(&mut self, cluster: &mut Cluster) {
        self.phase_number += u32::from(self.is_running());
        for id in Vec::from_iter(self.attempts.keys().copied()) {
            self.cancel_query(cluster, id);
        }
    }

    /// Gives each client a new session.
    pub fn end_sessions(&mut self) {
        (0..self.clients.len()).for_each(|client| self.end_session(client));
    }

    fn end_session(&mut self, client: usize) {
        for event in &mut self.history {
            if let Event::Update(history::Update { session, .. }) | Event::Query(history::Query { session, .. }) = event
            {
                session.take_if(|session| session.id == client as u64);
            }
        }
        self.clients[client].token = None;
    }

    /// Forgets the replies in `period` that may show a key as closed. An update that closed it may be lost, and a replica
    /// then accepts further ones.
    pub fn forget_final_answers(&mut self, period: RangeInclusive<Micros>) {
        self.history.retain_mut(|event| match event {
            Event::Query(query) if period.contains(&query.complete_us) => query.answer == history::Answer::Yes,
            Event::Update(update) if period.contains(&update.complete_us) => {
                if let Operation::FeedAck { .. } | Operation::Rule { .. } = update.operation {
                    update.outcome = Outcome::Unknown("LOST".to_owned());
                }
                !matches!(&update.outcome, Outcome::Refused(code) if code == ErrorCode::Sealed.as_str())
            }
            _ => true,
        });
    }

    /// Makes the outcome of the rulings that `replica_name` has answered since `time` unknown. Two cut-off failure groups
    /// of a home region decide rulings by themselves, and those are lost with them.
    pub fn forget_rulings(&mut self, replica_name: &str, time: Micros) {
        for event in &mut self.history {
            if let Event::Update(update @ history::Update { operation: Operation::Rule { .. }, .. }) = event
                && update.replica == replica_name
                && update.complete_us >= time
            {
                update.outcome = Outcome::Unknown("LOST".to_owned());
            }
        }
    }

    /// Forgets the replies since `time`, and ends every session.
    pub fn give_up_history(&mut self, time: Micros) {
        self.end_sessions();
        self.forget_replies(|event| match event {
            Event::Query(history::Query { complete_us, .. })
            | Event::Update(history::Update { complete_us, .. })
            | Event::Retirement(history::Retirement { complete_us, .. })
            | Event::KeyspaceSeal(history::KeyspaceSeal { complete_us, .. }) => *complete_us >= time,
            _ => false,
        });
    }

    /// Forgets the replies that may rest on a batch which the converged `table` lacks, and ends the sessions that saw one.
    pub fn forget_lost_replies(&mut self, cluster: &Cluster, table: &StreamTable) {
        let bases = std::mem::take(&mut self.bases);
        self.forget_replies(|event| bases.is_lost(cluster, table, event));
        self.bases = bases;
        let is_lost = |&(stream, sequence): &_| !table.covers_session_position(stream, sequence);
        for client in 0..self.clients.len() {
            if self.clients[client].token.take_if(|token| token.frontier.get_positions().iter().any(is_lost)).is_some()
            {
                self.end_session(client);
            }
        }
    }

    /// Forgets the answers that `is_lost` selects, and makes the outcome of such updates unknown. Each client gets a new writer.
    fn forget_replies(&mut self, is_lost: impl Fn(&Event) -> bool) {
        let mut lost_updates = Vec::new();
        self.history.retain_mut(|event| {
            if !is_lost(event) {
                return true;
            }
            let may_have_effect = match event {
                Event::Query(_) => false,
                // An overruled ruling may be in a batch, and wins if the earlier one is lost.
                Event::Update(history::Update { outcome, operation: Operation::Rule { .. }, .. })
                    if matches!(&*outcome, Outcome::Refused(code) if code == ErrorCode::Sealed.as_str()) =>
                {
                    *outcome = Outcome::Unknown("LOST".to_owned());
                    true
                }
                Event::Update(history::Update { outcome, .. })
                | Event::Retirement(history::Retirement { outcome, .. })
                | Event::KeyspaceSeal(history::KeyspaceSeal { outcome, .. }) => {
                    !matches!(std::mem::replace(outcome, Outcome::Unknown("LOST".to_owned())), Outcome::Refused(_))
                }
                _ => true,
            };
            if let (Event::Update(update), true) = (event, may_have_effect) {
                lost_updates.push(update.clone());
            }
            may_have_effect
        });
        self.record_possible_winners(&lost_updates);
        self.clients.iter_mut().for_each(|client| client.next_dot = None);
        self.verified_item_count = 0;
    }

    /// A claim can survive the loss of its key's updates. The key then keeps its position, but has no event until they are
    /// replayed. So each key of a race with one of `lost_updates` counts as a winner that may have been acknowledged.
    fn record_possible_winners(&mut self, lost_updates: &[history::Update]) {
        let mut acknowledgements = BTreeMap::new();
        for (keyspace, trigger) in self.list_triggers().into_iter().filter(|(keyspace, _)| keyspace.has_race()) {
            for update in lost_updates {
                if update.key.split(':').next() == Some(keyspace.name) {
                    for group in [FEED_GROUP, ADDED_FEED_GROUP] {
                        let operation = Operation::FeedAck { trigger: trigger.to_owned(), group: group.to_owned() };
                        let acknowledgement =
                            history::Update { session: None, invoke_us: 0, operation, ..update.clone() };
                        acknowledgements.insert((update.key.clone(), trigger, group), acknowledgement);
                    }
                }
            }
        }
        self.history.extend(acknowledgements.into_values().map(Event::Update));
    }

    /// Sends some earlier updates again within `max_delay`, each to a replica of any region.
    pub fn redeliver_updates(&mut self, cluster: &mut Cluster, max_delay: Micros) {
        for _ in 0..REDELIVERY_COUNT {
            let Some(item) = self.random.choose_from(self.generator.get_items()) else { return };
            let timer = ClientTimer::Redeliver(item.clone());
            cluster.set_timer(self.random.draw_range(1..=max_delay), Timer::Client(timer));
        }
    }

    fn is_running(&self) -> bool {
        self.phase_number % 2 == 1
    }

    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn is_awaiting(&self, id: RequestId) -> bool {
        self.attempts.contains_key(&id)
    }

    fn schedule_burst(&mut self, cluster: &mut Cluster, client: usize) {
        let timer = ClientTimer::StartBurst { client, phase_number: self.phase_number };
        cluster.set_timer(self.random.draw_range(1..=self.options.max_idle_time), Timer::Client(timer));
    }

    pub fn handle_timer(&mut self, cluster: &mut Cluster, timer: ClientTimer) {
        match timer {
            ClientTimer::StartBurst { client, phase_number } if phase_number == self.phase_number => {
                self.start_burst(cluster, client);
                self.schedule_burst(cluster, client);
            }
            ClientTimer::SendUpdates { client, items, attempt_number } if self.is_running() => {
                self.send_updates(cluster, client, items, attempt_number);
            }
            ClientTimer::Redeliver(item) if self.is_running() => {
                let node = self.choose_node(cluster, None);
                self.send_updates_to(cluster, 0, node, vec![item], MAX_ATTEMPT_COUNT);
            }
            ClientTimer::Cancel { id } => self.cancel_query(cluster, id),
            ClientTimer::StartBurst { .. } | ClientTimer::SendUpdates { .. } | ClientTimer::Redeliver(_) => {}
        }
    }

    fn cancel_query(&mut self, cluster: &mut Cluster, id: RequestId) {
        if let Some(Attempt { purpose: Purpose::Queries { .. }, .. }) = self.attempts.get(&id) {
            self.attempts.remove(&id);
            cluster.cancel_request(id);
        }
    }

    /// Sends a few requests within a short time, each to its own replica, so that they race.
    fn start_burst(&mut self, cluster: &mut Cluster, client: usize) {
        let Some(mut next_dot) = self.clients[client].next_dot else {
            let node = self.choose_node(cluster, None);
            let id = cluster.submit_admin_request(node, AdminRequest::CreateWriter);
            return self.begin_attempt(cluster, id, client, node, Purpose::CreateWriter);
        };
        for _ in 0..self.random.draw_range(1..=3) {
            let item_count = self.random.draw_logarithmic(1..=4);
            let items = (0..item_count).map(|_| self.generator.generate_update(&mut next_dot)).collect();
            let timer = ClientTimer::SendUpdates { client, items, attempt_number: 1 };
            cluster.set_timer(self.random.draw_logarithmic(10..=50 * MILLISECOND), Timer::Client(timer));
        }
        self.clients[client].next_dot = (!self.random.draw_percent(2)).then_some(next_dot);
        let requests: Vec<_> =
            (0..self.random.draw_range(0..=3)).filter_map(|_| self.generator.generate_query()).collect();
        if !requests.is_empty() {
            let wait_ms = if self.random.draw_percent(50) { self.random.draw_logarithmic(1..=3_000) as u32 } else { 0 };
            self.send_queries(cluster, client, QueryCall { requests, wait_ms, ..QueryCall::default() });
        }
        if self.random.draw_percent(15) {
            let triggers = self.list_triggers();
            if let Some(trigger) = self.random.choose_from(triggers) {
                self.start_feed_scan(cluster, client, trigger, FEED_GROUP, false);
            }
        }
    }

    fn list_triggers(&self) -> Vec<(&'static Keyspace, &'static str)> {
        let keyspaces = self.list_keyspaces();
        keyspaces.flat_map(|keyspace| keyspace.triggers.iter().map(move |trigger| (keyspace, trigger.0))).collect()
    }

    fn start_feed_scan(
        &mut self,
        cluster: &mut Cluster,
        client: usize,
        (keyspace, trigger): (&'static Keyspace, &str),
        group: &str,
        is_final_read: bool,
    ) {
        self.scan_count += 1;
        let (shard_count, scan_id) = (self.random.draw_range(1..=2) as u32, self.scan_count);
        let wait_ms = if is_final_read { 0 } else { self.random.choose_item(&[0, 300]) };
        for shard_index in 0..shard_count {
            let (trigger, group) = (trigger.to_owned(), group.to_owned());
            let requests = vec![history::Request::Feed { trigger, group, shard_index, shard_count, scan_id }];
            let feed_scan = Some(FeedScan { keyspace, cursor: Vec::new() });
            self.send_queries(cluster, client, QueryCall { requests, wait_ms, is_final_read, feed_scan });
        }
    }

    /// Chooses a running replica if there is one, in `region` if that is given.
    fn choose_node(&mut self, cluster: &Cluster, region: Option<usize>) -> NodeIndex {
        let is_in_region = |&node: &NodeIndex| region.is_none_or(|region| cluster.get_region(node) == region);
        (self.random.choose_from(cluster.list_running_nodes().filter(is_in_region)))
            .or_else(|| (0..cluster.get_node_count()).find(is_in_region))
            .unwrap_or(0)
    }

    fn begin_attempt(&mut self, cluster: &Cluster, id: RequestId, client: usize, node: NodeIndex, purpose: Purpose) {
        self.clients[client].step += 1;
        let invoke_step = self.clients[client].step;
        let (invoke_time, first_batch_index) =
            (cluster.get_time(), cluster.get_invariants().list_update_batches().len());
        self.attempts.insert(id, Attempt { client, node, invoke_time, invoke_step, first_batch_index, purpose });
    }

    fn send_updates(&mut self, cluster: &mut Cluster, client: usize, items: Vec<UpdateItem>, attempt_number: u32) {
        // A few increments go to the wrong region, which must refuse them.
        let is_bound = items.iter().any(UpdateItem::is_bound_to_region) && !self.random.draw_percent(3);
        let node = self.choose_node(cluster, is_bound.then_some(self.clients[client].region));
        if attempt_number == 1 && self.random.draw_percent(self.options.hedge_percent) {
            cluster.coverage.count_event("client.hedge");
            let timer = ClientTimer::SendUpdates { client, items: items.clone(), attempt_number: MAX_ATTEMPT_COUNT };
            cluster.set_timer(self.random.draw_logarithmic(10..=500 * MILLISECOND), Timer::Client(timer));
        }
        self.send_updates_to(cluster, client, node, items, attempt_number);
    }

    fn send_updates_to(
        &mut self,
        cluster: &mut Cluster,
        client: usize,
        node: NodeIndex,
        items: Vec<UpdateItem>,
        attempt_number: u32,
    ) {
        let sent_items = self.names.rename_updates(&mut self.random, &items);
        let tokens = UpdateTokens::from_token(self.clients[client].token.clone());
        let id = cluster.submit_updates(node, pack_updates(&sent_items), tokens);
        for item in &sent_items {
            cluster.trace_event(node, || format!("request {id}: {} {:?} {:?}", item.key, item.path, item.operation));
        }
        self.begin_attempt(cluster, id, client, node, Purpose::Updates { items, attempt_number });
    }

    fn send_queries(&mut self, cluster: &mut Cluster, client: usize, call: QueryCall) {
        let node = self.choose_node(cluster, None);
        let id = self.send_queries_to(cluster, client, node, call);
        if self.is_running() && self.random.draw_percent(5) {
            let delay = self.random.draw_logarithmic(100..=1_000 * MILLISECOND);
            cluster.set_timer(delay, Timer::Client(ClientTimer::Cancel { id }));
        }
    }

    fn send_queries_to(&mut self, cluster: &mut Cluster, client: usize, node: NodeIndex, call: QueryCall) -> RequestId {
        let sent_token = self.clients[client].token.clone();
        let requests = self.names.rename_queries(&mut self.random, &call.requests);
        let queries = pack_queries(&requests, call.feed_scan.as_ref().map_or(&[], |scan| &scan.cursor));
        let id = cluster
            .submit_request(node, Request::Queries { queries, after: sent_token.clone(), wait_ms: call.wait_ms });
        cluster
            .trace_event(node, || format!("request {id}: {requests:?} wait_ms {} after {sent_token:?}", call.wait_ms));
        self.begin_attempt(cluster, id, client, node, Purpose::Queries { call, sent_token });
        id
    }

    /// Queries the final value of every key that can have one, in a new session whose token covers no lost batch.
    pub fn query_final_values(&mut self, cluster: &mut Cluster) {
        let mut requests = Vec::new();
        for item in self.generator.get_items().iter().filter(|item| item.keyspace.is_closable()) {
            let request = item.derive_final_query();
            if !requests.contains(&request) {
                requests.push(request);
            }
        }
        if !requests.is_empty() {
            let client = self.clients.len();
            self.clients.push(Client::default());
            self.send_queries(cluster, client, QueryCall { requests, ..QueryCall::default() });
        }
    }

    /// Makes the next `send_final_reads` read back every update of the schedule.
    pub fn repeat_final_reads(&mut self) {
        self.verified_item_count = 0;
    }

    /// Reads back every update since the previous call, and scans every feed. The cluster must have converged.
    pub fn send_final_reads(&mut self, cluster: &mut Cluster) {
        let items = &self.generator.get_items()[self.verified_item_count..];
        self.verified_item_count += items.len();
        let mut requests = Vec::new();
        for item in items {
            let final_query = item.keyspace.is_closable().then(|| item.derive_final_query());
            let derived_queries = if self.options.has_rule { list_derived_queries(item) } else { Vec::new() };
            for request in final_query.into_iter().chain([item.derive_query()]).chain(derived_queries) {
                if !requests.contains(&request) {
                    requests.push(request);
                }
            }
        }
        if !requests.is_empty() {
            self.send_queries(cluster, 0, QueryCall { requests, is_final_read: true, ..QueryCall::default() });
        }
        for trigger in self.list_triggers() {
            self.start_feed_scan(cluster, 0, trigger, FEED_GROUP, true);
            if self.list_group_additions(trigger.0).any(|outcome| *outcome == Outcome::Acknowledged) {
                self.start_feed_scan(cluster, 0, trigger, ADDED_FEED_GROUP, true);
            }
        }
    }

    /// Returns the outcomes of the attempts to add `ADDED_FEED_GROUP` to the triggers of `keyspace`.
    pub fn list_group_additions(&self, keyspace: &Keyspace) -> impl Iterator<Item = &Outcome> {
        self.history.iter().filter_map(|event| match event {
            Event::GroupAddition(addition) if keyspace.triggers.iter().any(|trigger| trigger.0 == addition.trigger) => {
                Some(&addition.outcome)
            }
            _ => None,
        })
    }

    /// Fills `key`, which is in the `slots(1)` `keyspace`, at one of `nodes`.
    pub fn send_probe_update(
        &mut self,
        cluster: &mut Cluster,
        nodes: &[NodeIndex],
        keyspace: &'static Keyspace,
        key: &str,
    ) {
        let operation = Operation::Fill { index: 0, value: "probe".to_owned() };
        let item = UpdateItem { keyspace, key: key.to_owned(), path: Vec::new(), operation };
        let node = self.random.choose_item(nodes);
        self.send_updates_to(cluster, 0, node, vec![item], MAX_ATTEMPT_COUNT);
    }

    /// Waits up to `wait_ms` at each of `nodes` for `key` to become final.
    pub fn send_probe_queries(&mut self, cluster: &mut Cluster, nodes: &[NodeIndex], key: &str, wait_ms: u32) {
        // A new session, since an older token may cover batches that only an unreachable replica has applied.
        let client = self.clients.len();
        self.clients.push(Client::default());
        for &node in nodes {
            let requests = vec![history::Request::Final { key: key.to_owned(), path: Vec::new() }];
            self.send_queries_to(cluster, client, node, QueryCall { requests, wait_ms, ..QueryCall::default() });
        }
    }

    pub fn handle_reply(&mut self, cluster: &mut Cluster, id: RequestId, mut reply: Reply) -> Result<(), Violation> {
        let attempt = self.attempts.remove(&id).expect("the caller has checked `is_awaiting`");
        let client = &mut self.clients[attempt.client];
        client.step += 1;
        let session =
            SessionOrder { id: attempt.client as u64, invoke_step: attempt.invoke_step, complete_step: client.step };
        if let Reply::Response(response) = &mut reply {
            self.names.restore_names(&mut response.body);
            self.bases.record_reply(cluster, attempt.node, &response.token.frontier, attempt.first_batch_index);
        }
        match (&attempt.purpose, reply) {
            (Purpose::CreateWriter, Reply::Admin(Ok(AdminResponse::Writer { writer_id, .. }))) => {
                let writer_id =
                    writer_id.parse().map_err(|_| violation!("malformed_reply", "writer_id {writer_id:?}"))?;
                client.next_dot = Some(Dot { writer_id, sequence: 1 });
                client.region = cluster.get_region(attempt.node);
            }
            (Purpose::CreateWriter, _) => {}
            (Purpose::Updates { items, attempt_number }, reply) => {
                let mut outcomes = self.interpret_update_reply(attempt.client, items.len(), reply)?;
                for (item, outcome) in items.iter().zip(&mut outcomes) {
                    if let Operation::Increment { dot: Some(dot), .. } = item.operation {
                        *outcome = interpret_outcome(dot, *outcome, &mut cluster.coverage)?;
                    }
                }
                self.record_updates(cluster, &attempt, session, items, &outcomes);
                self.follow_updates(cluster, attempt.client, items, &outcomes, *attempt_number);
            }
            (Purpose::Queries { call, sent_token }, Reply::Response(response)) => {
                let results = self.interpret_query_response(attempt.client, call, sent_token.as_deref(), response)?;
                self.record_queries(cluster, &attempt, session, call, &results);
                self.follow_queries(cluster, &attempt, call, &results);
                if self.is_running() {
                    self.referee_rounds(cluster, attempt.client, call, &results);
                }
            }
            (Purpose::Queries { .. }, _) => {}
        }
        Ok(())
    }

    fn join_token(&mut self, client: usize, reply_token: &SessionToken) {
        let token = self.clients[client].token.get_or_insert_with(|| Arc::new(reply_token.clone()));
        Arc::make_mut(token).join(reply_token);
    }

    /// Returns the error code of each item, or `None` for an acknowledged item.
    fn interpret_update_reply(
        &mut self,
        client: usize,
        item_count: usize,
        reply: Reply,
    ) -> Result<Vec<Option<ErrorCode>>, Violation> {
        let response = match reply {
            Reply::Response(response) => response,
            Reply::ConnectionRefused => return Ok(vec![Some(ErrorCode::Refused); item_count]),
            Reply::ConnectionLost => return Ok(vec![Some(ErrorCode::Unknown); item_count]),
            Reply::Admin(response) => return Err(violation!("malformed_reply", "updates got {response:?}")),
        };
        let outcomes = match response.body {
            ResponseBody::Failed(error) => vec![Some(error.code); item_count],
            ResponseBody::Queries(results) => return Err(violation!("malformed_reply", "updates got {results:?}")),
            ResponseBody::Updates { failures } => {
                let is_ordered = failures.is_sorted_by(|left, right| left.0 < right.0);
                let is_in_range = failures.last().is_none_or(|failure| (failure.0 as usize) < item_count);
                ensure!(is_ordered && is_in_range, "malformed_reply", "{item_count} updates got {failures:?}");
                let mut outcomes = vec![None; item_count];
                failures.iter().for_each(|(index, error)| outcomes[*index as usize] = Some(error.code));
                outcomes
            }
        };
        // These are the only tokens that a client must join. Joining more could hide a violation of G4.
        if outcomes.iter().any(|outcome| outcome.is_none_or(ErrorCode::reveals_state)) {
            self.join_token(client, &response.token);
        }
        Ok(outcomes)
    }

    fn record_updates(
        &mut self,
        cluster: &mut Cluster,
        attempt: &Attempt,
        session: SessionOrder,
        items: &[UpdateItem],
        outcomes: &[Option<ErrorCode>],
    ) {
        for (item, &error_code) in items.iter().zip(outcomes) {
            let (outcome, counter) = match error_code {
                None => (Outcome::Acknowledged, "update.acknowledged"),
                Some(code @ ErrorCode::Unknown) => (Outcome::Unknown(code.as_str().to_owned()), "update.unknown"),
                Some(code @ ErrorCode::Sealed) => (Outcome::Refused(code.as_str().to_owned()), "update.sealed"),
                Some(code) => (Outcome::Refused(code.as_str().to_owned()), "update.refused"),
            };
            cluster.coverage.count_event(counter);
            self.history.push(Event::Update(history::Update {
                session: Some(session),
                replica: cluster.get_name(attempt.node).to_owned(),
                invoke_us: attempt.invoke_time,
                complete_us: cluster.get_time(),
                key: item.key.clone(),
                path: item.path.clone(),
                operation: item.operation.clone(),
                outcome,
            }));
        }
    }

    /// Retries the items that may succeed elsewhere, and reads the others back.
    fn follow_updates(
        &mut self,
        cluster: &mut Cluster,
        client: usize,
        items: &[UpdateItem],
        outcomes: &[Option<ErrorCode>],
        attempt_number: u32,
    ) {
        if !self.is_running() {
            return;
        }
        let (mut retried_items, mut call) = (Vec::new(), QueryCall::default());
        for (item, outcome) in items.iter().zip(outcomes) {
            match outcome {
                Some(ErrorCode::Unknown | ErrorCode::Refused | ErrorCode::Overloaded) => {
                    retried_items.push(item.clone())
                }
                None if matches!(item.operation, Operation::FeedAck { .. }) => {}
                None | Some(ErrorCode::Sealed) if matches!(item.operation, Operation::Rule { .. }) => {
                    call.requests.push(item.derive_query())
                }
                None if item.keyspace.is_closable() && self.random.draw_percent(50) => {
                    call.requests.push(item.derive_final_query());
                    call.wait_ms = 2_000;
                }
                None => call.requests.push(item.derive_query()),
                Some(ErrorCode::Sealed) => call.requests.push(item.derive_final_query()),
                Some(_) => {}
            }
        }
        if !retried_items.is_empty() && attempt_number < MAX_ATTEMPT_COUNT {
            cluster.coverage.count_event("client.retry");
            let timer = ClientTimer::SendUpdates { client, items: retried_items, attempt_number: attempt_number + 1 };
            cluster.set_timer(self.random.draw_logarithmic(MILLISECOND..=1_000 * MILLISECOND), Timer::Client(timer));
        }
        if !call.requests.is_empty() && self.random.draw_percent(self.options.follow_up_percent) {
            self.send_queries(cluster, client, call);
        }
    }

    fn interpret_query_response(
        &mut self,
        client: usize,
        call: &QueryCall,
        sent_token: Option<&SessionToken>,
        response: Response,
    ) -> Result<Vec<Result<Answer, CommandError>>, Violation> {
        match response.body {
            ResponseBody::Queries(results) if results.len() == call.requests.len() => {
                match (sent_token, &mut self.clients[client].token) {
                    (Some(sent_token), Some(token)) => Arc::make_mut(token).advance(sent_token, &response.token),
                    _ => self.join_token(client, &response.token),
                }
                Ok(results)
            }
            ResponseBody::Failed(error) => {
                let is_overload_expected = error.code == ErrorCode::Overloaded && self.options.is_waiting_limited;
                let is_expected = !call.is_final_read || is_overload_expected;
                ensure!(is_expected, "final_read_failed", "a converged replica answered {error}");
                Ok(vec![Err(error); call.requests.len()])
            }
            body => Err(violation!("malformed_reply", "{} queries got {body:?}", call.requests.len())),
        }
    }

    fn record_queries(
        &mut self,
        cluster: &mut Cluster,
        attempt: &Attempt,
        session: SessionOrder,
        call: &QueryCall,
        results: &[Result<Answer, CommandError>],
    ) {
        for (request, result) in call.requests.iter().zip(results) {
            cluster.coverage.count_event(classify_result(result));
            self.history.push(Event::Query(history::Query {
                session: Some(session),
                replica: cluster.get_name(attempt.node).to_owned(),
                invoke_us: attempt.invoke_time,
                complete_us: cluster.get_time(),
                is_final_read: call.is_final_read,
                request: request.clone(),
                answer: convert_answer(result),
            }));
        }
    }

    fn referee_rounds(
        &mut self,
        cluster: &mut Cluster,
        client: usize,
        call: &QueryCall,
        results: &[Result<Answer, CommandError>],
    ) {
        for (request, result) in call.requests.iter().zip(results) {
            match choose_referee_action(&mut self.random, request, result) {
                Some(RefereeAction::Query(request)) => {
                    self.send_queries(cluster, client, QueryCall { requests: vec![request], ..QueryCall::default() });
                }
                Some(RefereeAction::Rule { key, rulings }) => {
                    for ruling in rulings {
                        if let Some(item) = self.generator.add_update(&key, ruling) {
                            self.send_updates(cluster, client, vec![item], 1);
                        }
                    }
                }
                None => {}
            }
        }
    }

    /// Continues a feed scan and acknowledges some of its events, or repeats the queries at another replica.
    fn follow_queries(
        &mut self,
        cluster: &mut Cluster,
        &Attempt { client, node, .. }: &Attempt,
        call: &QueryCall,
        results: &[Result<Answer, CommandError>],
    ) {
        match (&call.feed_scan, &call.requests[0], &results[0]) {
            (Some(scan), history::Request::Feed { trigger, group, .. }, Ok(Answer::Feed { cursor, events }))
                if !events.is_empty() =>
            {
                if self.is_running() && self.random.draw_percent(60) {
                    let key = String::from_utf8_lossy(&events[0].key).into_owned();
                    let operation = Operation::FeedAck { trigger: trigger.clone(), group: group.clone() };
                    let item = UpdateItem { keyspace: scan.keyspace, key, path: Vec::new(), operation };
                    self.send_updates(cluster, client, vec![item], 1);
                }
                if self.is_running() || call.is_final_read {
                    let feed_scan = Some(FeedScan { keyspace: scan.keyspace, cursor: cursor.clone() });
                    // A cursor restarts at another replica, so a scan that always moves would never end.
                    let node = if self.random.draw_percent(10) { self.choose_node(cluster, None) } else { node };
                    self.send_queries_to(cluster, client, node, QueryCall { feed_scan, ..call.clone() });
                }
            }
            (None, _, Ok(_)) if self.is_running() && self.random.draw_percent(self.options.follow_up_percent) => {
                self.send_queries(cluster, client, QueryCall { wait_ms: 0, ..call.clone() });
            }
            _ => {}
        }
    }
}

/// Returns the coverage counter for `result`.
fn classify_result(result: &Result<Answer, CommandError>) -> &'static str {
    match result {
        Ok(Answer::Pending) => "answer.pending",
        Ok(Answer::Yes) => "answer.yes",
        Ok(Answer::Progress(_) | Answer::Filled(_) | Answer::Disputed(_)) => "answer.lower_bound",
        Ok(Answer::Feed { events, .. }) if events.is_empty() => "answer.empty_feed",
        Ok(Answer::Feed { .. }) => "answer.feed_events",
        Ok(_) => "answer.final",
        Err(error) => match error.code {
            ErrorCode::Never => "answer.never",
            ErrorCode::Conflict => "answer.conflict",
            ErrorCode::Lagging => "answer.lagging",
            ErrorCode::Retired => "answer.retired",
            _ => "answer.other_error",
        },
    }
}
