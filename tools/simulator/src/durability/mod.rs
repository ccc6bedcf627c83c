//! Checks that every applied update has two copies, from the durable bytes of the disks.
//!
//! No replica can prevent the loss of a disk, so the lost contents keep counting as a copy until the replicas report
//! that they have made another. From then on, the real disks must suffice.

mod contents;
mod copies;

use std::collections::BTreeSet;

use latchdb_command::{Frontier, ReplicaId, StreamId};
use latchdb_replica::Replica;

pub use contents::{DiskContents, write_file};
pub use copies::Copies;

use crate::cluster::{Node, NodeIndex};
use crate::violation::{Violation, violation};

/// What a disk held before a fault that is not reported as repaired yet.
pub struct DiskLoss {
    pub contents: DiskContents,
    /// The value of `Node::start_count` at the fault. Only a later process can know of it.
    pub start_count: u32,
}

pub fn get_stream_region(nodes: &[Node], stream: StreamId) -> usize {
    nodes[usize::from(stream.get_origin().0)].region
}

pub fn has_removed(replica: &Replica, node: NodeIndex) -> bool {
    node < replica.get_members().len() && !replica.get_replicator().get_membership().is_member(ReplicaId(node as u16))
}

/// Returns the contents that count as copies. What `observer` knows to be gone does not: the disks of the replicas that it
/// has removed, and what its own disk lost before it started.
fn list_disks<'a>(nodes: &'a [Node], observer: Option<&Replica>) -> Vec<(NodeIndex, &'a DiskContents)> {
    let observer_node = observer.map(|replica| NodeIndex::from(replica.get_id().0));
    let counted =
        nodes.iter().enumerate().filter(|&(node, _)| observer.is_none_or(|replica| !has_removed(replica, node)));
    Vec::from_iter(counted.flat_map(|(node, state)| {
        let is_unknown = move |loss: &&DiskLoss| observer_node != Some(node) || loss.start_count == state.start_count;
        let lost_contents = state.disk_losses.iter().filter(is_unknown).map(|loss| &loss.contents);
        state.get_counted_contents().into_iter().chain(lost_contents).map(move |contents| (node, contents))
    }))
}

/// Whether two failure groups have the batch at `position`, whatever became of the batches before it.
pub fn is_batch_stored_twice(nodes: &[Node], position: (StreamId, u64), observer: Option<&Replica>) -> bool {
    let owners = list_disks(nodes, observer).into_iter().filter(|(_, contents)| {
        contents.list_checkpoints().any(|checkpoint| checkpoint.get_sequence(position.0) >= position.1)
            || contents.list_logged_batches().any(|logged| logged == position)
    });
    BTreeSet::from_iter(owners.map(|(node, _)| (nodes[node].region, &nodes[node].definition.failure_group))).len() >= 2
}

/// Fails as `check` unless `required` has two copies, as far as `observer` can know.
pub fn check_copies(
    nodes: &[Node],
    required: &Frontier,
    observer: Option<&Replica>,
    check: &'static str,
) -> Result<(), Violation> {
    let observer_node = observer.map(|replica| NodeIndex::from(replica.get_id().0));
    let disks = list_disks(nodes, observer);
    let streams = required.get_positions().iter().map(|position| position.0);
    for region in BTreeSet::from_iter(streams.map(|stream| get_stream_region(nodes, stream))) {
        let mut required = required.clone();
        required.retain(|stream, _| get_stream_region(nodes, stream) == region);
        if let Some(description) = Copies::new(&disks, &required).find_missing_copy(nodes) {
            let prefix = observer_node.map(|node| format!("at n{node}: ")).unwrap_or_default();
            return Err(violation!(check, "{prefix}{description}"));
        }
    }
    Ok(())
}
