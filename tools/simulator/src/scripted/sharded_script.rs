//! Drives the clusters of several shards in step, and carries the requests of their rules between them.

use latchdb_command::shards::{ShardAssignment, ShardMap};
use latchdb_command::{ClusterId, CommandError, ErrorCode};
use latchdb_replica::{Genesis, Input, RequestId, Settings};

use super::script::Script;
use crate::cluster::{NodeIndex, Reply};
use crate::scenario::define_members;
use crate::time::{MILLISECOND, Micros, SECOND};

const LINK_DELAY: Micros = 5 * MILLISECOND;
const TIMEOUT: Micros = 60 * SECOND;

/// An `Output::ShardRequest` that a replica of the shard `destination` has received as `request_id`.
struct OpenRequest {
    source: usize,
    node: NodeIndex,
    /// A later process must not get the response.
    incarnation: u64,
    id: u64,
    destination: usize,
    request_id: RequestId,
}

/// Like the server, a replica sends to a running replica of its own region, if there is one.
pub struct ShardedScript {
    pub shards: Vec<Script>,
    map: ShardMap,
    open_requests: Vec<OpenRequest>,
    /// The source and the destination shard of the requests that are lost.
    pub cut_links: Vec<(usize, usize)>,
}

fn find_incarnation(script: &Script, node: NodeIndex) -> Option<u64> {
    script.cluster.get_replica(node).map(|replica| replica.get_replicator().get_incarnation())
}

impl ShardedScript {
    pub fn start(seed: u64, shard_count: usize, region_sizes: &[usize], schema: &str) -> ShardedScript {
        println!("seed {seed}");
        let cluster_ids = Vec::from_iter((1..=shard_count as u64).map(ClusterId));
        let map = ShardMap::divide_evenly(&cluster_ids).unwrap();
        let start_shard = |(index, cluster_id)| {
            let shard = (shard_count > 1).then(|| ShardAssignment { index, map: map.clone() });
            let genesis = Genesis {
                cluster_id,
                event_seed: 1,
                members: define_members(region_sizes),
                schema: schema.to_owned(),
                shard,
            };
            let mut script = Script::from_genesis(seed * 16 + index as u64, genesis, &Settings::default());
            script.start_processes();
            script
        };
        let shards = cluster_ids.into_iter().enumerate().map(start_shard).collect();
        ShardedScript { shards, map, open_requests: Vec::new(), cut_links: Vec::new() }
    }

    pub fn find_shard(&self, key: &str) -> usize {
        self.map.find_shard(key.as_bytes())
    }

    /// Returns the shard that owns `key`. The others stand still while it runs alone.
    pub fn get_owner(&mut self, key: &str) -> &mut Script {
        let index = self.find_shard(key);
        &mut self.shards[index]
    }

    pub fn run_for(&mut self, duration: Micros) {
        for _ in 0..duration.div_ceil(LINK_DELAY) {
            (0..self.shards.len()).for_each(|source| self.send_requests(source));
            self.shards.iter_mut().for_each(|script| script.run_for(LINK_DELAY));
            self.send_responses();
        }
    }

    #[track_caller]
    pub fn wait_until(&mut self, mut condition: impl FnMut(&mut ShardedScript) -> bool) {
        let is_met = (0..TIMEOUT / (100 * MILLISECOND)).any(|_| {
            self.run_for(100 * MILLISECOND);
            condition(self)
        });
        let statuses = self.shards.iter().flat_map(Script::list_statuses);
        assert!(is_met, "timeout with the rules {:?}", Vec::from_iter(statuses.map(|status| status.rules)));
    }

    fn send_requests(&mut self, source: usize) {
        for node in Vec::from_iter(self.shards[source].cluster.list_running_nodes()) {
            let incarnation = find_incarnation(&self.shards[source], node).expect("the node is running");
            let process = self.shards[source].cluster.get_node_mut(node).process.as_mut().expect("the node is running");
            for (id, destination, request) in std::mem::take(&mut process.shard_requests) {
                let cluster = &mut self.shards[destination].cluster;
                let get_distance =
                    |&other: &NodeIndex| (cluster.get_region(other) != cluster.get_region(node), other.abs_diff(node));
                if let Some(receiver) = cluster.list_running_nodes().min_by_key(get_distance)
                    && !self.cut_links.contains(&(source, destination))
                {
                    let request_id = cluster.submit_admin_request(receiver, request);
                    self.open_requests.push(OpenRequest { source, node, incarnation, id, destination, request_id });
                }
            }
        }
    }

    fn send_responses(&mut self) {
        let is_answered = |open: &mut OpenRequest| self.shards[open.destination].has_reply(open.request_id);
        for open in Vec::from_iter(self.open_requests.extract_if(.., is_answered)) {
            let response = Box::new(match self.shards[open.destination].wait_for_reply(open.request_id) {
                Reply::Admin(response) => response,
                _ => Err(CommandError::new(ErrorCode::Unknown, "the connection has failed")),
            });
            if find_incarnation(&self.shards[open.source], open.node) == Some(open.incarnation) {
                self.shards[open.source]
                    .cluster
                    .deliver_input(open.node, Input::ShardResponse { id: open.id, response });
            }
        }
    }
}
