//! Chooses the source of a state delta.

use latchdb_command::{RegionId, ReplicaId};
use latchdb_replication::PeerProgress;
use rand::seq::IndexedRandom;

use crate::node::Node;

/// The number of sources that a whole region tries in the same order.
const SHARED_SOURCE_COUNT: usize = 2;
/// The shared sources, and then any peer that is ahead.
pub(super) const ATTEMPTS_PER_REGION: usize = SHARED_SOURCE_COUNT + 1;

/// Prefers a peer in this region that is nearly current in `region`, then the sources that the whole region shares.
pub(super) fn select_source(node: &mut Node, region: RegionId, failure_count: usize) -> Option<ReplicaId> {
    let membership = node.replicator.get_membership();
    let own_bytes = node.replicator.get_table().get_region_bytes()[usize::from(region.0)];
    let is_usable = |peer: ReplicaId| membership.is_member(peer) && node.replicator.is_reachable(peer) != Some(false);
    let ahead: Vec<&PeerProgress> = node
        .replicator
        .list_peer_progress()
        .filter(|progress| is_usable(progress.peer) && progress.get_bytes(region) > own_bytes)
        .collect();
    let highest_bytes = ahead.iter().map(|progress| progress.get_bytes(region)).max().unwrap_or(own_bytes);
    let nearly_current =
        ahead.iter().filter(|progress| progress.get_bytes(region) >= own_bytes.midpoint(highest_bytes));
    let local: Vec<ReplicaId> =
        nearly_current.map(|progress| progress.peer).filter(|&peer| node.is_local(peer)).collect();
    let attempt = failure_count % ATTEMPTS_PER_REGION;
    let members = membership.get_region_members(region);
    let candidates = if !local.is_empty() && attempt < SHARED_SOURCE_COUNT {
        if failure_count == 0 { select_fittest(node, local) } else { local }
    } else if region != node.region && attempt < SHARED_SOURCE_COUNT && !members.is_empty() {
        let shared = members[(usize::from(node.region.0) * SHARED_SOURCE_COUNT + attempt) % members.len()];
        // Right after a heal, no probe has returned yet.
        Vec::from_iter(Some(shared).filter(|&source| failure_count == 0 || is_usable(source)))
    } else {
        ahead.iter().map(|progress| progress.peer).collect()
    };
    candidates.choose(&mut node.random).copied()
}

/// A source scans in the time that its joins leave, so a slow machine takes many times longer than a fast one.
fn select_fittest(node: &Node, mut replicas: Vec<ReplicaId>) -> Vec<ReplicaId> {
    let best = replicas.iter().map(|&replica| node.replicator.rate_replica(replica)).min();
    replicas.retain(|&replica| Some(node.replicator.rate_replica(replica)) == best);
    replicas
}

/// Returns the replica that should serve `region` in place of this one, which the requesters there have chosen without
/// knowing its speed. No two regions have the same candidates.
pub(super) fn select_delegate(node: &mut Node, region: RegionId) -> ReplicaId {
    let membership = node.replicator.get_membership();
    let members = membership.get_region_members(node.region).iter().copied();
    let candidates = members.skip(usize::from(region.0)).step_by(membership.get_region_count());
    let fittest = select_fittest(node, candidates.chain([node.id]).collect());
    if fittest.contains(&node.id) { node.id } else { fittest.choose(&mut node.random).copied().unwrap_or(node.id) }
}
