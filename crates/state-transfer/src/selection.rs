//! Chooses the source of a state delta.

use std::collections::BTreeSet;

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
/// Counters are about a fifth of a large delta, so with this many, all shares have about the same size.
pub(crate) const MAX_SECONDARY_SOURCE_COUNT: usize = 4;
/// The shared sources, and then any peer that is ahead.
pub(crate) const ATTEMPTS_PER_REGION: usize = SHARED_SOURCE_COUNT + 1;

/// Prefers a peer in this region that is nearly current in `region`, then the sources that the whole region shares.
/// A spanning member first tries the ordinary replicas of its site.
/// Returns the source, and the candidates for its secondary sources. One of `failed_sources` is the last choice.
pub(crate) fn select_source(
    host: &impl Host,
    random: &mut ChaCha8Rng,
    region: RegionId,
    failure_count: usize,
    failed_sources: &BTreeSet<ReplicaId>,
) -> Option<(ReplicaId, Vec<ReplicaId>)> {
    let membership = host.get_membership();
    let own_bytes = host.get_table().get_region_bytes()[usize::from(region.0)];
    let is_usable =
        |peer: ReplicaId| membership.is_member(peer) && host.get_replicator().is_reachable(peer) != Some(false);
    let mut ahead: Vec<&PeerProgress> = host
        .get_replicator()
        .list_peer_progress()
        .filter(|progress| is_usable(progress.peer) && progress.get_bytes(region) > own_bytes)
        .collect();
    if ahead.iter().any(|progress| !failed_sources.contains(&progress.peer)) {
        ahead.retain(|progress| !failed_sources.contains(&progress.peer));
    }
    let highest_bytes = ahead.iter().map(|progress| progress.get_bytes(region)).max().unwrap_or(own_bytes);
    let nearly_current =
        ahead.iter().filter(|progress| progress.get_bytes(region) >= own_bytes.midpoint(highest_bytes));
    let (local, mut same_site): (Vec<ReplicaId>, Vec<_>) =
        nearly_current.map(|progress| progress.peer).partition(|&peer| host.is_local(peer));
    same_site.retain(|&peer| membership.is_spanning(host.get_id()) && membership.is_same_site(peer, host.get_id()));
    let attempt = failure_count % ATTEMPTS_PER_REGION;
    let candidates = if !same_site.is_empty() && failure_count == 0 {
        select_fittest(host, same_site)
    } else if !local.is_empty() && failure_count == 0 {
        return select_local_sources(host, local);
    } else if !local.is_empty() && attempt < SHARED_SOURCE_COUNT {
        local
    } else if region != host.get_region()
        && let Some(shared) = (attempt..SHARED_SOURCE_COUNT)
            .filter_map(|attempt| find_shared_source(membership, region, host.get_region(), attempt))
            .find(|shared| !failed_sources.contains(shared))
    {
        // Right after a heal, no probe has returned yet.
        Vec::from_iter(Some(shared).filter(|&source| failure_count == 0 || is_usable(source)))
    } else {
        ahead.iter().map(|progress| progress.peer).collect()
    };
    let source = *candidates.choose(random)?;
    let mut servers = list_servers(membership, membership.get_region(source), host.get_region());
    servers.retain(|server| !failed_sources.contains(server));
    Some((source, if host.is_local(source) { Vec::new() } else { servers }))
}

/// Members that return together divide the fittest of `peers` among themselves, so that none serves two while another
/// serves none. The last members are used last, since they carry the broadcast.
fn select_local_sources(host: &impl Host, peers: Vec<ReplicaId>) -> Option<(ReplicaId, Vec<ReplicaId>)> {
    let is_requester = |member: &ReplicaId| {
        *member == host.get_id() || host.get_replicator().rate_source(*member) >= Health::Congested
    };
    let requesters = Vec::from_iter(host.get_local_members().iter().copied().filter(is_requester));
    let rank = requesters.iter().position(|&member| member == host.get_id())?;
    if let ([_, _, _], &[first, second]) = (host.get_local_members(), &peers[..]) {
        // The only two sources also carry the updates of this replica, so neither has time for the whole scan.
        let is_first_fitter = rank_source(host, first) <= rank_source(host, second);
        return Some(if is_first_fitter { (first, vec![second]) } else { (second, vec![first]) });
    }
    let mut fittest = select_fittest(host, peers);
    fittest.sort_unstable();
    let mut sources = fittest.iter().copied().skip(rank % fittest.len()).step_by(requesters.len());
    Some((sources.next()?, sources.collect()))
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

/// Returns the members of `source_region` that are set aside for `receiver_region`. No two regions have the same.
fn list_servers(membership: &Membership, source_region: RegionId, receiver_region: RegionId) -> Vec<ReplicaId> {
    let offset = usize::from(receiver_region.0) - usize::from(receiver_region > source_region);
    let members = membership.get_region_members(source_region).iter().copied();
    members.skip(offset).step_by((membership.get_region_count() - 1).max(1)).collect()
}

/// Lower is better. A source scans in the time that its joins leave, so a slow machine takes many times longer than a
/// fast one. Origins are the busiest replicas, and a scan would delay their updates.
fn rank_source(host: &impl Host, replica: ReplicaId) -> (Health, bool) {
    (host.get_replicator().rate_source(replica), host.get_replicator().is_working_origin(replica))
}

fn select_fittest(host: &impl Host, mut replicas: Vec<ReplicaId>) -> Vec<ReplicaId> {
    let best = replicas.iter().map(|&replica| rank_source(host, replica)).min();
    replicas.retain(|&replica| Some(rank_source(host, replica)) == best);
    replicas
}

/// Returns the one of `candidates` that should serve another region in place of `addressee`, which the requesters there
/// have chosen without knowing its speed. The peers can predict the result.
pub(crate) fn select_delegate(host: &impl Host, addressee: ReplicaId, candidates: &[ReplicaId]) -> ReplicaId {
    let members = host.get_local_members().iter().copied().filter(|member| candidates.contains(member));
    select_fittest(host, [addressee].into_iter().chain(members).collect())[0]
}

/// Returns the first few of `candidates` that are healthy, and as fit as `source`. A region that serves `receiver_count`
/// regions at once divides its secondary sources among them, so that enough members remain as owners.
pub(crate) fn select_secondary_sources(
    host: &impl Host,
    source: ReplicaId,
    candidates: &[ReplicaId],
    receiver_count: usize,
) -> Vec<ReplicaId> {
    let worst_rank = rank_source(host, source).min((Health::Normal, true));
    let members = host.get_local_members().iter().copied().filter(|member| candidates.contains(member));
    // A rating outlasts a short backlog by 10 s, and a region of three has no other members to choose.
    let is_needed = |member| host.get_local_members().len() <= 3 && host.get_replicator().is_keeping_up(member);
    members
        .filter(|&member| member != source && (rank_source(host, member) <= worst_rank || is_needed(member)))
        .take(MAX_SECONDARY_SOURCE_COUNT / receiver_count.max(1))
        .collect()
}

/// Returns the members of this region that will probably serve `region`, which is one of `receiver_count`.
pub(crate) fn predict_sources(host: &impl Host, region: RegionId, receiver_count: usize) -> Vec<ReplicaId> {
    let (membership, own_region) = (host.get_membership(), host.get_region());
    let Some(addressee) = find_shared_source(membership, own_region, region, 0) else { return Vec::new() };
    let servers = list_servers(membership, own_region, region);
    let source = select_delegate(host, addressee, &servers);
    [vec![source], select_secondary_sources(host, source, &servers, receiver_count)].concat()
}

/// Returns the owners for a delta of the regions `lagging`. An owner sends as much as it receives, so they omit slow
/// members, and those that will serve these regions at the same time: on a saturated machine, short connections starve
/// long ones.
pub(crate) fn select_owners(host: &impl Host, lagging: RegionSet) -> Vec<ReplicaId> {
    let members = host.get_local_members();
    let sources =
        Vec::from_iter(lagging.iter().flat_map(|region| predict_sources(host, region, lagging.iter().count())));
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
