//! A client that keeps resending updates, which replicas then acknowledge without logging them again.
//!
//! Each update has a key of its own, so the batches that contain it can be found on the disks.

use std::collections::BTreeMap;

use latchdb_checker::history::Operation;
use latchdb_command::{Request, Response, ResponseBody};
use latchdb_replica::RequestId;

use super::generator::UpdateItem;
use super::keyspaces::RESENT_KEYSPACE;
use super::translate::pack_updates;
use crate::cluster::{Cluster, NodeIndex, Reply};
use crate::random::Random;
use crate::violation::Violation;

pub struct Resender {
    random: Random,
    id: u32,
    key_count: u64,
    /// The node and the key suffix of each unanswered request.
    attempts: BTreeMap<RequestId, (NodeIndex, String)>,
    pub is_running: bool,
}

impl Resender {
    pub fn new(mut random: Random) -> Resender {
        Resender { id: random.draw_u64() as u32, random, key_count: 1, attempts: BTreeMap::new(), is_running: false }
    }

    pub fn is_idle(&self) -> bool {
        self.attempts.is_empty()
    }

    /// Sends a new update or a recent one to `node`.
    pub fn send_update(&mut self, cluster: &mut Cluster, node: NodeIndex) {
        self.key_count += u64::from(self.random.draw_percent(30));
        let key_number = self.key_count + 1 - self.random.draw_logarithmic(1..=self.key_count);
        let key_suffix = format!("<{:x}-{key_number}>", self.id);
        // A batch omits the prefix that a key shares with the previous one, so keys differ before `key_suffix`.
        let key = format!("{}:{key_number}{key_suffix}", RESENT_KEYSPACE.name);
        let item = UpdateItem { keyspace: RESENT_KEYSPACE, key, path: Vec::new(), operation: Operation::Max(1) };
        let id = cluster.submit_request(node, Request::Updates(pack_updates(&[item])));
        cluster.trace_event(node, || format!("request {id}: {key_suffix}"));
        self.attempts.insert(id, (node, key_suffix));
    }

    /// Ignores the replies to the requests of others.
    pub fn handle_reply(&mut self, cluster: &mut Cluster, id: RequestId, reply: &Reply) -> Result<(), Violation> {
        if let Some((node, key_suffix)) = self.attempts.remove(&id)
            && let Reply::Response(Response { body: ResponseBody::Updates { failures }, .. }) = reply
            && failures.is_empty()
            && !cluster.get_node(node).is_lost
        {
            cluster.coverage.count_event("check.copies_at_acknowledgement");
            cluster.check_acknowledgement(node, &key_suffix)?;
        }
        Ok(())
    }
}
