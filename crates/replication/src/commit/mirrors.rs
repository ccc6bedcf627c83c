//! Chooses the two mirrors of a new stream.

use latchdb_command::ReplicaId;
use latchdb_stream::Holder;

use crate::commit::role::is_working_origin;
use crate::failure_detection::health::SLOW_ROUND_TRIP;
use crate::view::ClusterView;

/// Compares two pairs of mirrors. Greater is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MirrorRating {
    pub working_count: usize,
    member_count: usize,
    /// A mirror whose log has failed is a new incarnation, and only a stream that names it counts its vote in a quorum of two.
    original_count: usize,
}

pub(crate) fn rate_mirrors(view: &ClusterView, mirrors: [Holder; 2]) -> MirrorRating {
    let count_mirrors =
        |predicate: &dyn Fn(Holder) -> bool| mirrors.into_iter().filter(|&mirror| predicate(mirror)).count();
    MirrorRating {
        working_count: count_mirrors(&|mirror| can_mirror(view, mirror)),
        member_count: count_mirrors(&|mirror| view.membership.is_member(mirror.replica)),
        original_count: count_mirrors(&|mirror| {
            mirror.incarnation != 0 && mirror.incarnation == view.detector.get_last_incarnation(mirror.replica)
        }),
    }
}

pub(crate) fn can_mirror(view: &ClusterView, holder: Holder) -> bool {
    view.is_running(holder) && view.get_live_status(holder.replica).is_some_and(|status| status.can_mirror)
}

/// Whether every origin can find a mirror among the peers whose disks are not slow.
pub(crate) fn has_fast_mirrors(view: &ClusterView) -> bool {
    let is_fast_mirror = |peer| {
        peer != view.replica
            && view.get_live_status(peer).is_some_and(|status| status.can_mirror && !status.role.has_slow_disk)
    };
    let first_mirror = view.list_local_peers().find(|&peer| is_fast_mirror(peer));
    first_mirror.is_some_and(|first| view.membership.spans_failure_groups(first, is_fast_mirror))
}

/// Whether a new stream would have two working mirrors that are clearly nearer than `mirrors`.
pub(crate) fn has_nearer_mirrors(view: &ClusterView, mirrors: [Holder; 2]) -> bool {
    let sum_distances = |pair: [Holder; 2]| pair.iter().map(|mirror| view.get_distance(mirror.replica)).sum::<u64>();
    let is_better = |best| {
        rate_mirrors(view, best).working_count == 2 && sum_distances(best) + SLOW_ROUND_TRIP < sum_distances(mirrors)
    };
    view.is_spanning() && is_better(select_mirrors(view))
}

/// Selects two mirrors in two other failure groups, working ones if possible, and of those the nearest.
///
/// The replicas that have the same index in three groups prefer each other. With such triples, few pairs of failures
/// hit two holders of one stream. Origins go before learners, which would need a new stream to propose a `Close`.
pub(crate) fn select_mirrors(view: &ClusterView) -> [Holder; 2] {
    let mut groups = view.membership.list_failure_groups(view.region);
    let own_group = groups.iter().position(|group| group.contains(&view.replica)).unwrap_or(0);
    groups.rotate_left(own_group);
    let own_index =
        groups.first().and_then(|group| group.iter().position(|&member| member == view.replica)).unwrap_or(0);
    let is_overdue = |holder: Holder| view.detector.is_overdue(holder.replica, view.now);
    let select_from_group = |group: &Vec<ReplicaId>| {
        let candidates = group.iter().cycle().skip(own_index % group.len()).take(group.len());
        let processes = candidates.filter_map(|&replica| {
            let status = view.get_live_status(replica).filter(|status| status.can_vote && !status.is_leaving)?;
            Some(Holder { replica, incarnation: status.incarnation })
                .filter(|&process| !view.shutdown_records.is_superseded(view.now, process))
        });
        // A replica that is only cut off returns as the same process, which then counts in a quorum of two.
        let replica = group[own_index % group.len()];
        let unreachable = Holder { replica, incarnation: view.detector.get_last_incarnation(replica) };
        let find_reservation = |&replica: &ReplicaId| {
            Some(Holder { replica, incarnation: view.shutdown_records.find_reservation(view.now, replica)? })
        };
        // A process whose log is full still counts in a quorum of two, and mirrors again once it has truncated.
        let rank_process = |&process: &Holder| {
            (!can_mirror(view, process), is_overdue(process), !is_working_origin(view, process.replica))
        };
        processes.min_by_key(rank_process).or_else(|| group.iter().find_map(find_reservation)).unwrap_or(unreachable)
    };
    let mut mirrors: Vec<Holder> = groups.iter().skip(1).map(select_from_group).collect();
    mirrors.sort_by_key(|&mirror| {
        (!can_mirror(view, mirror), !view.is_running(mirror), is_overdue(mirror), view.get_distance(mirror.replica))
    });
    if let [only] = mirrors[..] {
        // A removed third holder could not vote, so after any restart the `Close` would need every member of the cluster.
        mirrors.push(Holder { incarnation: 0, ..only });
    }
    // In a region of one failure group, removed members stand in for the others.
    let initial_members = view.membership.get_initial_members(view.region).iter();
    let removed = initial_members.filter(|&&initial_member| !view.membership.is_member(initial_member));
    mirrors.extend(removed.map(|&replica| Holder { replica, incarnation: 0 }));
    [mirrors[0], mirrors[1]]
}
