//! Counts the messages of each node.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_replica::describe_message;

use super::network::{Link, NodeIndex};

/// What one node has sent, and what was addressed to it. A message counts even if it is lost.
#[derive(Clone, Default)]
pub struct NodeTraffic {
    pub message_count: usize,
    pub byte_count: usize,
    pub peers: BTreeSet<NodeIndex>,
}

/// Formatting a message costs more than simulating it, so only one in this many is classified.
const SAMPLE_INTERVAL: usize = 61;

/// The estimated totals of one kind of message.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KindTraffic {
    pub message_count: usize,
    pub byte_count: usize,
    pub batch_count: usize,
}

/// Returns the variant in a result of `describe_message`, and for a frame also its hop.
fn parse_kind(description: &str) -> String {
    let words = description.split(|character: char| !character.is_alphabetic());
    let mut names = words.filter(|word| word.starts_with(char::is_uppercase) && *word != "Replication");
    match names.next().unwrap_or_default() {
        name @ ("Frame" | "Request" | "Reply") => format!("{name} {}", names.next().unwrap_or_default()),
        name => name.to_owned(),
    }
}

#[derive(Default)]
pub struct TrafficMeter {
    /// Messages are classified only if it is set.
    pub kinds: Option<BTreeMap<String, KindTraffic>>,
    pub message_count: usize,
    pub nodes: BTreeMap<NodeIndex, NodeTraffic>,
}

impl TrafficMeter {
    pub(super) fn record_message(&mut self, (source, destination): Link, message: &[u8]) {
        let byte_count = message.len();
        self.message_count += 1;
        if let Some(kinds) = self.kinds.as_mut().filter(|_| self.message_count.is_multiple_of(SAMPLE_INTERVAL)) {
            let description = describe_message(message);
            let traffic = kinds.entry(parse_kind(&description)).or_default();
            traffic.message_count += SAMPLE_INTERVAL;
            traffic.byte_count += SAMPLE_INTERVAL * byte_count;
            traffic.batch_count += SAMPLE_INTERVAL * description.matches("Batch { stream").count();
        }
        for (node, peer) in [(source, destination), (destination, source)] {
            let traffic = self.nodes.entry(node).or_default();
            traffic.message_count += 1;
            traffic.byte_count += byte_count;
            traffic.peers.insert(peer);
        }
    }
}
