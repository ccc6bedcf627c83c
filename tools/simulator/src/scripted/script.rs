//! Drives a simulated cluster step by step.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_command::admin::{AdminRequest, MemberDefinition, Status};
use latchdb_command::{
    Answer, ClusterId, CommandError, ErrorCode, Operation, Path, Query, QueryPacker, Request, Response, ResponseBody,
    SessionToken, Update, UpdatePacker,
};
use latchdb_disk::FileSystem;
use latchdb_replica::{Genesis, Replica, RequestId, Settings, WireVersions};
use xxhash_rust::xxh3::xxh3_64;

use crate::cluster::{Cluster, NodeIndex, Notice, Reply, StopKind, list_two_way_links};
use crate::random::Random;
use crate::scenario::define_members;
use crate::time::{MILLISECOND, Micros, SECOND};

const SCHEMA: &str = "[keyspaces.best]\ntype = \"max\"\n[keyspaces.rounds]\ntype = \"slots(1)\"\n";
const POLL_INTERVAL: Micros = 20 * MILLISECOND;
/// The check of the disks decodes a whole segment after each append.
const MAX_SEGMENT_BYTES: u64 = 16 << 10;
pub const TIMEOUT: Micros = 10 * SECOND;

pub struct Script {
    pub cluster: Cluster,
    replies: BTreeMap<RequestId, Reply>,
    /// The number of keys that were written. The next update has the key that follows them.
    pub key_count: usize,
}

/// Runs `test` on several clusters that differ in their delays. Each has started and become idle.
pub fn run_scripts(region_sizes: &[usize], settings: &Settings, test: impl Fn(&mut Script)) {
    for seed in 0..4 {
        println!("seed {seed}");
        let mut script = Script::new(seed, define_members(region_sizes), SCHEMA.to_owned(), settings);
        script.start_processes();
        test(&mut script);
    }
}

impl Script {
    pub fn new(seed: u64, members: Vec<MemberDefinition>, schema: String, settings: &Settings) -> Script {
        Script::from_genesis(
            seed,
            Genesis { cluster_id: ClusterId(1), event_seed: 1, members, schema, shard: None },
            settings,
        )
    }

    pub fn from_genesis(seed: u64, genesis: Genesis, settings: &Settings) -> Script {
        let settings =
            Settings { log_segment_bytes: MAX_SEGMENT_BYTES.min(settings.log_segment_bytes), ..settings.clone() };
        let is_old_release = settings.wire_versions.newest < WireVersions::SUPPORTED.newest;
        let mut cluster = Cluster::new(Random::new(seed), genesis, settings, false);
        if is_old_release {
            // That of a new cluster would activate the newest version.
            (0..cluster.get_node_count()).for_each(|node| cluster.get_node_mut(node).join_catalog.clear());
        }
        Script { cluster, replies: BTreeMap::new(), key_count: 0 }
    }

    /// Starts every replica, and waits until the cluster is idle.
    pub fn start_processes(&mut self) {
        (0..self.cluster.get_node_count()).for_each(|node| self.cluster.start_process(node, 0).unwrap());
        self.wait_until(|script| {
            script.list_statuses().all(|status| status.is_ready && status.restart_blocker.is_none())
        });
        self.run_for(2 * SECOND);
    }

    pub fn run_for(&mut self, duration: Micros) {
        let end = self.cluster.get_time() + duration;
        while let Some(notice) = self.cluster.advance_to_notice(end).unwrap() {
            if let Notice::Reply { id, reply } = notice {
                self.replies.insert(id, reply);
            }
        }
    }

    /// Returns the time until `condition` held.
    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut Script) -> bool) -> Micros {
        let started_at = self.cluster.get_time();
        while !condition(self) {
            if self.cluster.get_time() >= started_at + TIMEOUT {
                self.print_replicas();
            }
            assert!(self.cluster.get_time() < started_at + TIMEOUT, "the condition did not hold within {TIMEOUT} us");
            self.run_for(POLL_INTERVAL);
        }
        self.cluster.get_time() - started_at
    }

    fn print_replicas(&self) {
        for node in self.cluster.list_running_nodes() {
            println!("n{node} FINAL {:?}", self.get_status(node));
            let table = self.cluster.get_replica(node).unwrap().get_replicator().get_table();
            table.list_active_streams().for_each(|state| println!("n{node} FINAL {state:?}"));
        }
    }

    pub fn get_status(&self, node: NodeIndex) -> Status {
        self.cluster.get_replica(node).unwrap().get_status(None)
    }

    pub fn list_statuses(&self) -> impl Iterator<Item = Status> {
        self.cluster.list_running_nodes().map(|node| self.get_status(node))
    }

    /// Waits until every running replica has every key, and checks their digests. Returns the time that this took.
    pub fn wait_for_keys(&mut self) -> Micros {
        let key_count = self.key_count as u64;
        let duration = self.wait_until(|script| script.list_statuses().all(|status| status.key_count >= key_count));
        let nodes = Vec::from_iter(self.cluster.list_running_nodes());
        let mut digests: Vec<_> =
            nodes.iter().map(|&node| self.cluster.get_replica_mut(node).map(Replica::compute_digest)).collect();
        digests.dedup();
        assert_eq!(digests.len(), 1, "the digests differ");
        duration
    }

    pub fn cut(&mut self, left: &[NodeIndex], right: &[NodeIndex]) {
        self.cluster.network.cut_links(&list_two_way_links(left, right));
    }

    pub fn heal(&mut self, left: &[NodeIndex], right: &[NodeIndex]) {
        self.cluster.network.restore_links(&list_two_way_links(left, right));
    }

    /// Cuts off `pair` one replica at a time, so that `others` close their streams, and seals do not wait for them.
    pub fn isolate_pair(&mut self, pair: [NodeIndex; 2], others: &[NodeIndex]) {
        self.cut(&pair[..1], &pair[1..]);
        for node in pair {
            self.cut(others, &[node]);
            self.run_for(3 * SECOND);
        }
        self.heal(&pair[..1], &pair[1..]);
        self.run_for(3 * SECOND);
    }

    /// Adds `replicas` by a request at `node`, and creates their machines without starting them.
    pub fn add_replicas(&mut self, node: NodeIndex, replicas: Vec<MemberDefinition>) {
        let addition = AdminRequest::AddReplicas { replicas: replicas.clone() };
        self.wait_until(|script| script.run_admin_request(node, addition.clone()).is_ok());
        let join_catalog = self.cluster.get_replica(node).unwrap().encode_join_catalog();
        self.cluster.add_nodes(replicas, &join_catalog);
    }

    pub fn destroy_node(&mut self, node: NodeIndex) {
        self.cluster.stop_process(node, StopKind::PowerLoss).unwrap();
        self.cluster.lose_node(node);
    }

    pub fn restart_node(&mut self, node: NodeIndex) {
        self.cluster.stop_process(node, StopKind::Kill).unwrap();
        self.cluster.start_process(node, 0).unwrap();
    }

    /// Makes the stopped `node` forget the entries of other regions since its checkpoint, as if it had crashed before it
    /// wrote them.
    pub fn delete_remote_log(&mut self, node: NodeIndex) {
        let disk = &self.cluster.get_node(node).disk;
        let names = disk.list_files().unwrap().into_iter().filter(|name| name.starts_with("remote-"));
        names.for_each(|name| disk.remove_file(&name).unwrap());
        disk.sync_directory().unwrap();
    }

    pub fn restart_without_remote_log(&mut self, node: NodeIndex) {
        self.cluster.stop_process(node, StopKind::Kill).unwrap();
        self.delete_remote_log(node);
        self.cluster.start_process(node, 0).unwrap();
    }

    fn submit_updates(
        &mut self,
        node: NodeIndex,
        keyspace: &str,
        key_count: usize,
        operation: Operation<'_>,
    ) -> RequestId {
        let mut packer = UpdatePacker::default();
        for _ in 0..key_count {
            self.key_count += 1;
            // Scrambled names keep state deltas from compressing to nothing.
            let key = format!("{keyspace}:{:x}", xxh3_64(&self.key_count.to_le_bytes()));
            packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
        }
        self.cluster.submit_request(node, Request::Updates(packer.finish()))
    }

    pub fn submit_update(&mut self, node: NodeIndex, key: &str, operation: Operation<'_>) -> RequestId {
        let mut packer = UpdatePacker::default();
        packer.push(&Update { key: key.as_bytes(), path: Path::ROOT, operation }).unwrap();
        self.cluster.submit_request(node, Request::Updates(packer.finish()))
    }

    /// Returns the error code of the update, if it is not acknowledged.
    pub fn run_update(&mut self, node: NodeIndex, key: &str, operation: Operation<'_>) -> Option<ErrorCode> {
        let id = self.submit_update(node, key, operation);
        match self.wait_for_response(id).body {
            ResponseBody::Updates { failures } => failures.first().map(|(_, error)| error.code),
            body => panic!("key {key} got {body:?}"),
        }
    }

    /// Answers `query` in a new session.
    pub fn run_query(&mut self, node: NodeIndex, query: &Query<'_>) -> Result<Answer, CommandError> {
        let mut packer = QueryPacker::default();
        packer.push(query).unwrap();
        let id =
            self.cluster.submit_request(node, Request::Queries { queries: packer.finish(), after: None, wait_ms: 0 });
        match self.wait_for_response(id).body {
            ResponseBody::Queries(mut results) => results.remove(0),
            ResponseBody::Failed(error) => Err(error),
            body => panic!("{query:?} got {body:?}"),
        }
    }

    /// Creates `key_count` keys in one request.
    pub fn submit_scores(&mut self, node: NodeIndex, key_count: usize) -> RequestId {
        self.submit_updates(node, "best", key_count, Operation::Max(1))
    }

    /// Creates and closes one key.
    pub fn submit_round(&mut self, node: NodeIndex) -> RequestId {
        self.submit_updates(node, "rounds", 1, Operation::Fill { index: 0, value: b"result" })
    }

    /// Closes one key at `node`, and returns the time until it is final there.
    pub fn time_seal(&mut self, node: NodeIndex) -> Micros {
        let started_at = self.cluster.get_time();
        let update = self.submit_round(node);
        self.wait_for_acknowledgement(update);
        self.wait_until(|script| script.get_status(node).closed_key_count == 0);
        self.cluster.get_time() - started_at
    }

    pub fn submit_query(&mut self, node: NodeIndex, token: Arc<SessionToken>) -> RequestId {
        let mut packer = QueryPacker::default();
        packer.push(&Query::Progress { key: b"best:0", path: Path::ROOT }).unwrap();
        self.cluster.submit_request(node, Request::Queries { queries: packer.finish(), after: Some(token), wait_ms: 0 })
    }

    pub fn has_reply(&self, id: RequestId) -> bool {
        self.replies.contains_key(&id)
    }

    pub fn wait_for_reply(&mut self, id: RequestId) -> Reply {
        self.wait_until(|script| script.has_reply(id));
        self.replies.remove(&id).unwrap()
    }

    pub fn wait_for_response(&mut self, id: RequestId) -> Response {
        match self.wait_for_reply(id) {
            Reply::Response(response) => response,
            reply => panic!("request {id} got {reply:?}"),
        }
    }

    /// Returns the session token of the acknowledgement.
    pub fn wait_for_acknowledgement(&mut self, id: RequestId) -> Arc<SessionToken> {
        let response = self.wait_for_response(id);
        assert_eq!(response.body, ResponseBody::Updates { failures: Vec::new() });
        response.token
    }

    pub fn run_admin_request(&mut self, node: NodeIndex, request: AdminRequest) -> Result<(), CommandError> {
        let id = self.cluster.submit_admin_request(node, request);
        match self.wait_for_reply(id) {
            Reply::Admin(result) => result.map(drop),
            reply => panic!("request {id} got {reply:?}"),
        }
    }
}
