//! Chooses the source of a state delta.

use latchdb_command::{RegionId, RegionSet, ReplicaId};
use latchdb_replication::{Health, PeerProgress};
use latchdb_stream::Membership;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use crate::host::Host;

/// The number of sources that a whole region tries in the same order.
const SHARED_SOURCE_COUNT: usize = 2;
/// In a small region, every connection to the source is needed for its bandwidth.
const MIN_OWNER_COUNT: usize = 8;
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
    let candidates = if !local.is_empty() && attempt < SHARED_SOURCE_COUNT {
        if failure_count == 0 { prefer_learners(host, select_fittest(host, local)) } else { local }
    } else if region != host.get_region()
        && attempt < SHARED_SOURCE_COUNT
        && let Some(shared) = find_shared_source(membership, region, host.get_region(), attempt)
    {
        // Right after a heal, no probe has returned yet.
        Vec::from_iter(Some(shared).filter(|&source| failure_count == 0 || is_usable(source)))
    } else {
        ahead.iter().map(|progress| progress.peer).collect()
    };
    candidates.choose(random).copied()
}

/// Returns the member of `source_region` to which every member of `receiver_region` sends its request number `attempt`.
pub(crate) fn find_shared_source(
    membership: &Membership,
    source_region: RegionId,
    receiver_region: RegionId,
    attempt: usize,
) -> Option<ReplicaId> {
    let members = membership.get_region_members(source_region);
    let index = (usize::from(receiver_region.0) * SHARED_SOURCE_COUNT + attempt).checked_rem(members.len())?;
    Some(members[index])
}

/// A source scans in the time that its joins leave, so a slow machine takes many times longer than a fast one.
fn select_fittest(host: &impl Host, mut replicas: Vec<ReplicaId>) -> Vec<ReplicaId> {
    let best = replicas.iter().map(|&replica| host.get_replicator().rate_replica(replica)).min();
    replicas.retain(|&replica| Some(host.get_replicator().rate_replica(replica)) == best);
    replicas
}

/// Origins are the busiest replicas, and a scan would delay their updates.
fn prefer_learners(host: &impl Host, replicas: Vec<ReplicaId>) -> Vec<ReplicaId> {
    let origins = host.get_replicator().list_origins();
    let learners = Vec::from_iter(replicas.iter().copied().filter(|replica| !origins.contains(replica)));
    if learners.is_empty() { replicas } else { learners }
}

/// Returns the replica that should serve `region` in place of `addressee`, which the requesters there have chosen
/// without knowing its speed. No two regions have the same candidates, and the peers can predict the result.
pub(crate) fn select_delegate(host: &impl Host, addressee: ReplicaId, region: RegionId) -> ReplicaId {
    let membership = host.get_membership();
    let members = membership.get_region_members(host.get_region()).iter().copied();
    let candidates = members.skip(usize::from(region.0)).step_by(membership.get_region_count());
    select_fittest(host, [addressee].into_iter().chain(candidates).collect())[0]
}

/// Returns the member of this region that will probably serve `region`.
pub(crate) fn predict_source(host: &impl Host, region: RegionId) -> Option<ReplicaId> {
    let addressee = find_shared_source(host.get_membership(), host.get_region(), region, 0)?;
    Some(select_delegate(host, addressee, region))
}

/// Returns the owners for a delta of the regions `lagging`. An owner sends as much as it receives, so they omit slow
/// members, and those that will serve these regions at the same time.
pub(crate) fn select_owners(host: &impl Host, lagging: RegionSet) -> Vec<ReplicaId> {
    let members = host.get_membership().get_region_members(host.get_region());
    let sources = Vec::from_iter(lagging.iter().filter_map(|region| predict_source(host, region)));
    let get_rank = |member: &ReplicaId| {
        let health = host.get_replicator().rate_replica(*member);
        (health == Health::Unreachable, sources.contains(member), health.max(Health::Normal))
    };
    let mut owners = members.to_vec();
    owners.sort_by_cached_key(get_rank);
    let fit_count = owners.partition_point(|member| get_rank(member) == (false, false, Health::Normal));
    owners.truncate(fit_count.max(members.len() / 2).max(MIN_OWNER_COUNT));
    owners
}
