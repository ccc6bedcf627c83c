//! Replica processes, their disks and the network between them, driven by one event queue.

mod cold_damage;
mod disks;
mod driver;
mod lifecycle;
mod network;
mod node;
mod processor;
mod tcp;
mod traffic;

use std::collections::{BTreeSet, VecDeque};
use std::hash::Hasher;

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, AdminResponse, MemberDefinition};
use latchdb_command::{CommandError, PackedUpdates, Request, Response, SPANNING_REGION_NAME, UpdateTokens};
use latchdb_replica::{Genesis, Input, Lane, Replica, RequestId, Settings, UpdateContext, encode_initial_catalog};
use xxhash_rust::xxh3::Xxh3;

pub use cold_damage::reports_cold_damage;
pub use lifecycle::StopKind;
pub use network::{Conditions, Link, MAX_NODE_COUNT, NarrowLinks, Network, NodeIndex, list_links, list_two_way_links};
pub use node::Node;
pub use processor::{ProcessorModel, ProcessorUsage};
pub use tcp::TcpLoss;
#[cfg(test)]
pub use traffic::NodeTraffic;
pub use traffic::TrafficMeter;

use crate::coverage::Coverage;
use crate::faults::FaultTimer;
use crate::invariants::Invariants;
use crate::operator::Task;
use crate::random::Random;
use crate::time::{EventQueue, MILLISECOND, Micros, SECOND};
use crate::violation::Violation;
use crate::workload::ClientTimer;

/// Every request is answered within this time plus its `wait_ms`.
const REPLY_TIMEOUT: Micros = 5 * SECOND;

pub enum Timer {
    Client(ClientTimer),
    Fault(FaultTimer),
    Operator(Task),
}

#[derive(Debug)]
pub enum Reply {
    Response(Response),
    Admin(Result<AdminResponse, CommandError>),
    /// No process was running, so the request had no effect.
    ConnectionRefused,
    /// The process stopped before it answered.
    ConnectionLost,
}

/// What the cluster passes to the clients and to the fault injector.
pub enum Notice {
    Timer(Timer),
    Reply {
        id: RequestId,
        reply: Reply,
    },
    /// `node` has sent the message that `Cluster::watch_sends` waited for.
    WatchedSend {
        node: NodeIndex,
    },
    ShutdownReady {
        node: NodeIndex,
    },
    /// The replicas report that what the disk of `node` has lost has two copies again.
    Repaired {
        node: NodeIndex,
    },
}

enum Event {
    Timer(Timer),
    /// `input` travels from `source` over the network.
    Arrival {
        source: NodeIndex,
        destination: NodeIndex,
        input: Input,
    },
    /// A message whose reception takes processor time.
    Packets {
        model: ProcessorModel,
        link: Link,
        lane: Lane,
        message: Bytes,
        is_coalesced: bool,
    },
    Process {
        node: NodeIndex,
        start_count: u32,
        event: ProcessEvent,
    },
}

enum ProcessEvent {
    Turn,
    WriteLog,
    WriteCheckpoint,
    ExecuteColdJob,
    Received(Input),
    LogWritten(Input),
    CheckpointWritten(Input),
    Resume,
}

/// Counts down the messages on one lane.
struct SendWatch {
    lane: Lane,
    remaining_count: u32,
}

/// Changes an arriving message, as a fault in the memory of its sender or its receiver would.
pub type MessageCorrupter = Box<dyn FnMut(&mut Bytes)>;

pub struct Cluster {
    now: Micros,
    queue: EventQueue<Event>,
    notices: VecDeque<Notice>,
    random: Random,
    genesis: Genesis,
    /// Those of the next process that starts.
    pub settings: Settings,
    region_names: Vec<String>,
    site_names: Vec<String>,
    nodes: Vec<Node>,
    invariants: Invariants,
    next_request_id: RequestId,
    send_watch: Option<SendWatch>,
    /// The longest time between an input and the turn that it causes. Inputs within it share a turn.
    pub max_turn_delay: Micros,
    /// With a model, replicas take virtual time, and the checks of every turn are skipped.
    pub processor_model: Option<ProcessorModel>,
    /// Hashes every message with its time, to detect nondeterminism.
    fingerprint: Xxh3,
    reply_fingerprint: Xxh3,
    is_tracing: bool,
    turn_count: u64,
    /// The number of messages on the repair lane, and of batches that were written to a log.
    pub repair_message_count: u64,
    pub logged_batch_count: u64,
    pub network: Network,
    pub message_corrupter: Option<MessageCorrupter>,
    /// The links on whose repair lane a keepalive has been sent.
    pub keepalive_links: BTreeSet<Link>,
    /// The links that lose every gossip message.
    pub links_without_gossip: Vec<Link>,
    pub traffic: Option<TrafficMeter>,
    pub coverage: Coverage,
}

impl Cluster {
    /// Initializes the data directory of each member of `genesis`, and starts no process.
    pub fn new(mut random: Random, genesis: Genesis, settings: Settings, is_tracing: bool) -> Cluster {
        let members = genesis.members.clone();
        let mut cluster = Cluster {
            now: 0,
            queue: EventQueue::new(),
            notices: VecDeque::new(),
            network: Network::new(random.fork(), members.len()),
            max_turn_delay: random.choose_item(&[0, 0, 200, 2 * MILLISECOND]),
            processor_model: None,
            random,
            invariants: Invariants::new(&settings),
            genesis,
            settings,
            region_names: Vec::new(),
            site_names: Vec::new(),
            nodes: Vec::new(),
            next_request_id: 0,
            send_watch: None,
            message_corrupter: None,
            fingerprint: Xxh3::new(),
            reply_fingerprint: Xxh3::new(),
            is_tracing,
            turn_count: 0,
            repair_message_count: 0,
            keepalive_links: BTreeSet::new(),
            links_without_gossip: Vec::new(),
            logged_batch_count: 0,
            traffic: None,
            coverage: Coverage::default(),
        };
        let join_catalog = encode_initial_catalog(&members);
        cluster.add_nodes(members, &join_catalog);
        cluster
    }

    /// Discards every machine and pending event, and initializes the members of `genesis` instead.
    pub fn replace_machines(&mut self, genesis: Genesis) {
        *self = Cluster {
            now: self.now,
            next_request_id: self.next_request_id,
            fingerprint: self.fingerprint.clone(),
            reply_fingerprint: self.reply_fingerprint.clone(),
            turn_count: self.turn_count,
            coverage: std::mem::take(&mut self.coverage),
            ..Cluster::new(self.random.fork(), genesis, self.settings.clone(), self.is_tracing)
        };
    }

    pub fn get_time(&self) -> Micros {
        self.now
    }

    pub fn get_fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    /// Returns a hash of every reply and its time.
    pub fn get_reply_fingerprint(&self) -> u64 {
        self.reply_fingerprint.finish()
    }

    pub fn get_invariants(&self) -> &Invariants {
        &self.invariants
    }

    pub fn get_node(&self, node: NodeIndex) -> &Node {
        &self.nodes[node]
    }

    pub fn get_node_mut(&mut self, node: NodeIndex) -> &mut Node {
        &mut self.nodes[node]
    }

    pub fn get_name(&self, node: NodeIndex) -> &str {
        &self.nodes[node].definition.name
    }

    pub fn get_definition(&self, node: NodeIndex) -> &MemberDefinition {
        &self.nodes[node].definition
    }

    pub fn get_region(&self, node: NodeIndex) -> usize {
        self.nodes[node].region
    }

    pub fn get_site(&self, node: NodeIndex) -> usize {
        self.nodes[node].site
    }

    pub fn is_spanning(&self, node: NodeIndex) -> bool {
        self.nodes[node].definition.region == SPANNING_REGION_NAME
    }

    /// Returns the home of every keyspace of the workload that has one.
    pub fn get_home_region(&self) -> &'static str {
        crate::scenario::get_home_region(&self.genesis.members)
    }

    /// Returns the nodes whose site satisfies `is_selected`, and the others. It omits lost nodes.
    pub fn split_by_site(&self, is_selected: impl Fn(usize) -> bool) -> [Vec<NodeIndex>; 2] {
        self.list_nodes().partition(|&node| is_selected(self.get_site(node))).into()
    }

    pub fn get_region_name(&self, region: usize) -> &str {
        &self.region_names[region]
    }

    pub fn get_region_count(&self) -> usize {
        self.region_names.len()
    }

    /// Returns the number of nodes that were ever added.
    pub fn get_node_count(&self) -> usize {
        self.nodes.len()
    }

    pub fn get_replica(&self, node: NodeIndex) -> Option<&Replica> {
        self.nodes[node].process.as_ref().map(|process| &process.replica)
    }

    pub fn get_replica_mut(&mut self, node: NodeIndex) -> Option<&mut Replica> {
        self.nodes[node].process.as_mut().map(|process| &mut process.replica)
    }

    /// Returns the nodes that are not lost.
    pub fn list_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        (0..self.nodes.len()).filter(|&node| !self.nodes[node].is_lost)
    }

    pub fn list_region_nodes(&self, region: usize) -> Vec<NodeIndex> {
        self.list_nodes().filter(|&node| self.get_region(node) == region).collect()
    }

    /// Returns the nodes that are not lost and have a process, paused or not.
    pub fn list_running_nodes(&self) -> impl Iterator<Item = NodeIndex> {
        self.list_nodes().filter(|&node| self.nodes[node].process.is_some())
    }

    pub fn trace_event(&self, node: NodeIndex, describe: impl FnOnce() -> String) {
        if self.is_tracing {
            println!("{:>11.6} n{node:<2} {}", self.now as f64 / SECOND as f64, describe());
        }
    }

    pub fn trace_phase(&self, describe: impl FnOnce() -> String) {
        if self.is_tracing {
            println!("{:>11.6} === {}", self.now as f64 / SECOND as f64, describe());
        }
    }

    pub fn set_timer(&mut self, delay: Micros, timer: Timer) {
        self.queue.push_event(self.now + delay, Event::Timer(timer));
    }

    /// Raises `Notice::WatchedSend` once `message_count` more messages have been sent on `lane`.
    pub fn watch_sends(&mut self, lane: Lane, message_count: u32) {
        self.send_watch = Some(SendWatch { lane, remaining_count: message_count });
    }

    pub fn submit_request(&mut self, node: NodeIndex, request: Request) -> RequestId {
        let wait_ms = if let Request::Queries { wait_ms, .. } = request { wait_ms } else { 0 };
        self.submit_input(node, Micros::from(wait_ms) * MILLISECOND, |id| Input::Request { id, request })
    }

    pub fn submit_updates(&mut self, node: NodeIndex, updates: PackedUpdates, tokens: UpdateTokens) -> RequestId {
        let context = UpdateContext { tokens, ..Default::default() };
        self.submit_input(node, 0, |id| Input::UpdatesWithContext { id, updates, context })
    }

    pub fn submit_admin_request(&mut self, node: NodeIndex, request: AdminRequest) -> RequestId {
        self.trace_event(node, || format!("request {}: {request:?}", self.next_request_id + 1));
        self.submit_input(node, 0, |id| Input::Admin { id, request })
    }

    fn submit_input(
        &mut self,
        node: NodeIndex,
        wait: Micros,
        build_input: impl FnOnce(RequestId) -> Input,
    ) -> RequestId {
        self.next_request_id += 1;
        let id = self.next_request_id;
        match &mut self.nodes[node].process {
            None => self.notices.push_back(Notice::Reply { id, reply: Reply::ConnectionRefused }),
            Some(process) => {
                process.request_deadlines.insert(id, process.clock.get_reading(self.now) + REPLY_TIMEOUT + wait);
                self.deliver_input(node, build_input(id));
            }
        }
        id
    }

    /// Disconnects from the query `id`, which then gets no reply.
    pub fn cancel_request(&mut self, id: RequestId) {
        let mut processes = self.nodes.iter_mut().map(|node| node.process.as_mut());
        if let Some(node) =
            processes.position(|process| process.is_some_and(|p| p.request_deadlines.remove(&id).is_some()))
        {
            self.deliver_input(node, Input::CancelRequest { id });
        }
    }

    /// Runs until the next notice, or returns `None` at the time `limit`.
    pub fn advance_to_notice(&mut self, limit: Micros) -> Result<Option<Notice>, Violation> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return Ok(Some(notice));
            }
            let Some((time, event)) = self.queue.pop_event(limit) else {
                self.now = limit;
                return Ok(None);
            };
            self.now = time;
            match event {
                Event::Timer(timer) => return Ok(Some(Notice::Timer(timer))),
                Event::Arrival { source, destination, input } => self.handle_arrival(source, destination, input),
                Event::Packets { model, link, lane, message, is_coalesced } => {
                    self.receive_packets(model, link, lane, message, is_coalesced)
                }
                Event::Process { node, start_count, event } => {
                    if self.nodes[node].start_count == start_count && self.nodes[node].process.is_some() {
                        self.handle_process_event(node, event)?;
                    }
                }
            }
        }
    }

    /// Checks the invariants that are too expensive for every turn.
    pub fn check_periodic_invariants(&mut self) -> Result<(), Violation> {
        self.check_reported_redundancy()?;
        self.invariants.check_cluster(&mut self.nodes, self.now, &mut self.coverage)
    }

    /// Suspends the checks of the streams of `region`, before a fault beyond the fault model.
    pub fn suspend_region_checks(&mut self, region: usize, may_lose_entries: bool) {
        self.invariants.damaged_region = Some(region);
        self.invariants.lossy_region = may_lose_entries.then_some(region);
    }

    /// Resumes those checks. The cluster must have converged.
    pub fn resume_region_checks(&mut self) {
        let processes = self.nodes.iter().filter(|node| !node.is_lost).filter_map(|node| node.process.as_ref());
        let tables = Vec::from_iter(processes.map(|process| process.replica.get_replicator().get_table()));
        self.invariants.resume_region_checks(&tables);
    }
}
