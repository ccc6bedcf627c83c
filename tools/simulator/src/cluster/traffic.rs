//! Counts the messages of each node.

use std::collections::{BTreeMap, BTreeSet};

use super::network::{Link, NodeIndex};

/// What one node has sent, and what was addressed to it. A message counts even if it is lost.
#[derive(Clone, Default)]
pub struct NodeTraffic {
    pub message_count: usize,
    pub byte_count: usize,
    pub peers: BTreeSet<NodeIndex>,
}

#[derive(Default)]
pub struct TrafficMeter {
    pub nodes: BTreeMap<NodeIndex, NodeTraffic>,
}

impl TrafficMeter {
    pub(super) fn record_message(&mut self, (source, destination): Link, byte_count: usize) {
        for (node, peer) in [(source, destination), (destination, source)] {
            let traffic = self.nodes.entry(node).or_default();
            traffic.message_count += 1;
            traffic.byte_count += byte_count;
            traffic.peers.insert(peer);
        }
    }
}
