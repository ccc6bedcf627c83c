//! The definition of "two copies".
//!
//! Batches have two copies if they can be recovered after the loss of any one failure group. Recovery starts from one
//! checkpoint, or from none, and replays logs without a gap. It cannot combine two checkpoints for one region, because
//! the counter columns of two concurrent states have no join.

use std::collections::BTreeSet;

use latchdb_command::{Frontier, StreamId};

use super::contents::DiskContents;
use crate::cluster::{MAX_NODE_COUNT, Node, NodeIndex};

/// Has one bit for each `NodeIndex`.
type NodeSet = u64;
const _: () = assert!(MAX_NODE_COUNT <= NodeSet::BITS as usize);

/// The copies that some disks have of the batches up to a frontier of one region.
pub struct Copies<'a> {
    disks: &'a [(NodeIndex, &'a DiskContents)],
    /// For each stream and each of its required batches, the nodes whose logs have that batch.
    loggers: Vec<(StreamId, Vec<NodeSet>)>,
}

impl<'a> Copies<'a> {
    pub fn new(disks: &'a [(NodeIndex, &'a DiskContents)], required: &Frontier) -> Copies<'a> {
        let positions = required.get_positions().iter();
        let mut loggers = Vec::from_iter(positions.map(|&(stream, count)| (stream, vec![0; count as usize])));
        for &(node, contents) in disks {
            for (stream, sequence) in contents.list_logged_batches() {
                if let Ok(index) = loggers.binary_search_by_key(&stream, |entry| entry.0)
                    && let Some(node_set) = loggers[index].1.get_mut(sequence as usize - 1)
                {
                    *node_set |= 1 << node;
                }
            }
        }
        Copies { disks, loggers }
    }

    /// Unless the disks of the survivors recover every batch, returns the last one of each stream that their logs lack.
    pub fn find_unrecoverable_batches(&self, is_survivor: impl Fn(NodeIndex) -> bool) -> Option<Frontier> {
        let survivors = || self.disks.iter().filter(|disk| is_survivor(disk.0));
        let survivor_set = survivors().fold(0, |node_set: NodeSet, disk| node_set | 1 << disk.0);
        let unlogged = Frontier::from_iter(self.loggers.iter().filter_map(|(stream, node_sets)| {
            Some((*stream, node_sets.iter().rposition(|node_set| node_set & survivor_set == 0)? as u64 + 1))
        }));
        let mut checkpoints = survivors().flat_map(|disk| disk.1.list_checkpoints());
        (!unlogged.is_empty() && !checkpoints.any(|checkpoint| checkpoint.dominates(&unlogged))).then_some(unlogged)
    }

    /// Describes a failure group without which the batches could not be recovered.
    pub fn find_missing_copy(&self, nodes: &[Node]) -> Option<String> {
        let get_group = |node: NodeIndex| (nodes[node].region, &nodes[node].definition.failure_group);
        BTreeSet::from_iter((0..nodes.len()).map(get_group)).into_iter().find_map(|group| {
            let batches = self.find_unrecoverable_batches(|node| get_group(node) != group)?;
            Some(format!("outside failure group {group:?}, no log and no single checkpoint has {batches:?}"))
        })
    }
}
