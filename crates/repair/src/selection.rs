//! Chooses the source of a state delta.

use latchdb_command::{RegionId, ReplicaId};
use latchdb_replication::PeerProgress;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::host::Host;

/// The number of sources that a whole region tries in the same order.
const SHARED_SOURCE_COUNT: usize = 2;
/// The shared sources, and then any peer that is ahead.
pub(crate) const ATTEMPTS_PER_REGION: usize = SHARED_SOURCE_COUNT + 1;

/// Prefers a peer in this region that is nearly current in `region`, then the sources that the whole region shares.
pub(crate) fn select_source(
    host: &impl Host,
    random: &mut ChaCha8Rng,
    region: RegionId,
    failure_count: usize,
) -> Option<ReplicaId> {
    let membership = host.get_membership();
    let own_bytes = host.get_table().get_region_bytes()[usize::from(region.0)];
    let is_usable =
        |peer: ReplicaId| membership.is_member(peer) && host.get_replicator().is_reachable(peer) != Some(false);
    let ahead: Vec<&PeerProgress> = host
        .get_replicator()
        .list_peer_progress()
        .filter(|progress| is_usable(progress.peer) && progress.get_bytes(region) > own_bytes)
        .collect();
    let highest_bytes = ahead.iter().map(|progress| progress.get_bytes(region)).max().unwrap_or(own_bytes);
    let nearly_current =
        ahead.iter().filter(|progress| progress.get_bytes(region) >= own_bytes.midpoint(highest_bytes));
    let local: Vec<ReplicaId> =
        nearly_current.map(|progress| progress.peer).filter(|&peer| host.is_local(peer)).collect();
    let attempt = failure_count % ATTEMPTS_PER_REGION;
    let members = membership.get_region_members(region);
    let candidates = if !local.is_empty() && attempt < SHARED_SOURCE_COUNT {
        if failure_count == 0 { select_fittest(host, local) } else { local }
    } else if region != host.get_region() && attempt < SHARED_SOURCE_COUNT && !members.is_empty() {
        let shared = members[(usize::from(host.get_region().0) * SHARED_SOURCE_COUNT + attempt) % members.len()];
        // Right after a heal, no probe has returned yet.
        Vec::from_iter(Some(shared).filter(|&source| failure_count == 0 || is_usable(source)))
    } else {
        ahead.iter().map(|progress| progress.peer).collect()
    };
    candidates.choose(random).copied()
}

/// A source scans in the time that its joins leave, so a slow machine takes many times longer than a fast one.
fn select_fittest(host: &impl Host, mut replicas: Vec<ReplicaId>) -> Vec<ReplicaId> {
    let best = replicas.iter().map(|&replica| host.get_replicator().rate_replica(replica)).min();
    replicas.retain(|&replica| Some(host.get_replicator().rate_replica(replica)) == best);
    replicas
}

/// Returns the replica that should serve `region` in place of this one, which the requesters there have chosen without
/// knowing its speed. No two regions have the same candidates.
pub(crate) fn select_delegate(host: &impl Host, random: &mut ChaCha8Rng, region: RegionId) -> ReplicaId {
    let membership = host.get_membership();
    let members = membership.get_region_members(host.get_region()).iter().copied();
    let candidates = members.skip(usize::from(region.0)).step_by(membership.get_region_count());
    let fittest = select_fittest(host, candidates.chain([host.get_id()]).collect());
    if fittest.contains(&host.get_id()) {
        host.get_id()
    } else {
        fittest.choose(random).copied().unwrap_or(host.get_id())
    }
}
