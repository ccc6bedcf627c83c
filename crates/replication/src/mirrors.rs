//! Chooses the two mirrors of a new stream.

use latchdb_command::ReplicaId;

use crate::context::Context;
use crate::entry::Holder;

/// Compares two pairs of mirrors. Greater is better.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct MirrorRating {
    pub working_count: usize,
    member_count: usize,
    /// A mirror whose log has failed is a new incarnation, and only a stream that names it gets a certain vote.
    certain_count: usize,
}

pub(crate) fn rate_mirrors(context: &Context, mirrors: [Holder; 2]) -> MirrorRating {
    let count_mirrors =
        |predicate: &dyn Fn(Holder) -> bool| mirrors.into_iter().filter(|&mirror| predicate(mirror)).count();
    MirrorRating {
        working_count: count_mirrors(&|mirror| can_mirror(context, mirror)),
        member_count: count_mirrors(&|mirror| context.membership.is_member(mirror.replica)),
        certain_count: count_mirrors(&|mirror| {
            mirror.incarnation != 0 && mirror.incarnation == context.detector.get_last_incarnation(mirror.replica)
        }),
    }
}

pub(crate) fn can_mirror(context: &Context, holder: Holder) -> bool {
    context.is_running(holder) && context.get_live_status(holder.replica).is_some_and(|status| status.can_mirror)
}

/// Selects two mirrors in two other failure groups, working ones if possible.
///
/// The replicas that have the same index in three groups prefer each other. With such triples, few pairs of failures
/// hit two holders of one stream.
pub(crate) fn select_mirrors(context: &Context) -> [Holder; 2] {
    let mut groups = context.membership.list_failure_groups(context.region);
    let own_group = groups.iter().position(|group| group.contains(&context.replica)).unwrap_or(0);
    groups.rotate_left(own_group);
    let own_index =
        groups.first().and_then(|group| group.iter().position(|&member| member == context.replica)).unwrap_or(0);
    let select_from_group = |group: &Vec<ReplicaId>| {
        let candidates = group.iter().cycle().skip(own_index % group.len()).take(group.len());
        let processes = candidates.filter_map(|&replica| {
            let status = context.get_live_status(replica).filter(|status| status.can_vote && !status.is_leaving)?;
            Some(Holder { replica, incarnation: status.incarnation })
        });
        // A replica that is only cut off returns as the same process, whose vote on the `Close` is then certain.
        let replica = group[own_index % group.len()];
        let unreachable = Holder { replica, incarnation: context.detector.get_last_incarnation(replica) };
        // A process whose log is full is still a certain vote on the `Close`, and mirrors again once it has truncated.
        processes
            .min_by_key(|&process| {
                (!can_mirror(context, process), context.detector.is_overdue(process.replica, context.now))
            })
            .unwrap_or(unreachable)
    };
    let mut mirrors: Vec<Holder> = groups.iter().skip(1).map(select_from_group).collect();
    mirrors.sort_by_key(|&mirror| (!can_mirror(context, mirror), !context.is_running(mirror)));
    // While a destroyed failure group has no replacement, a removed member stands in for it.
    let founders = context.membership.get_founders(context.region).iter();
    let removed = founders.filter(|&&founder| !context.membership.is_member(founder));
    mirrors.extend(removed.map(|&replica| Holder { replica, incarnation: 0 }));
    [mirrors[0], mirrors[1]]
}
