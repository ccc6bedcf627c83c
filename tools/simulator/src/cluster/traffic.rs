//! Counts the messages of each node.

use std::collections::{BTreeMap, BTreeSet};

use super::network::{Link, NodeIndex};

/// What one node has sent, and what was addressed to it. A message counts even if it is lost.
#[derive(Clone, Default)]
pub struct NodeTraffic {
    pub message_count: usize,
    pub byte_count: usize,
    pub peers: BTreeSet<NodeIndex>,
    pub kinds: BTreeMap<String, (usize, usize, BTreeSet<NodeIndex>)>, //TEMP
}

#[derive(Default)]
pub struct TrafficMeter {
    pub nodes: BTreeMap<NodeIndex, NodeTraffic>,
}

impl TrafficMeter {
    pub(super) fn record_message(&mut self, (source, destination): Link, message: &[u8]) {
        for (node, peer) in [(source, destination), (destination, source)] {
            let traffic = self.nodes.entry(node).or_default();
            traffic.message_count += 1;
            traffic.byte_count += message.len();
            traffic.peers.insert(peer);
            if node == 34 {
                let d = latchdb_replica::describe_message(message);
                let k = String::from_iter(d.split(|c: char| !c.is_alphanumeric()).skip(2).take(2))
                    + if node == source { ">" } else { "<" };
                let e = traffic.kinds.entry(k).or_default();
                e.0 += 1;
                e.1 += message.len();
                e.2.insert(peer);
            } //TEMP
        }
    }
}
