//! The roles of a region's members in the fan-out trees, in order of preference.
//!
//! A message costs far more CPU than its bytes, so a large region does not send all-to-all. Each failure group is split
//! into **columns**, and a **forwarder** passes a frame to the rest of its column. The loss of a group therefore removes
//! whole columns, and no forwarder of the others.
//!
//! Each hub of the cluster has its own tree in every region. Its **root** is that hub in the hub's region, and a **relay**
//! elsewhere. Roles are taken from the end of each failure group, because origins are taken from its start.

use latchdb_command::{RegionId, ReplicaId};
use latchdb_stream::Membership;

use crate::settings::ReplicationSettings;

/// Every batch travels on this many disjoint paths, so that no single failure or retransmission delays it.
pub(crate) const HUB_COUNT: usize = 2;
/// A replica sends a frame to at most about this many peers, which takes a quarter of a hub's tick. Up to this size, the
/// origins of a region send to every member.
const MAX_FAN_OUT: usize = 12;

struct Column {
    /// Hubs and origins come last.
    members: Vec<ReplicaId>,
    /// The number of members that are neither.
    free_count: usize,
    /// The preferred forwarder of each hub, by region.
    forwarders: Vec<[Option<ReplicaId>; HUB_COUNT]>,
}

impl Column {
    /// A relay forwards for its own column. Every other tree gets the least loaded member that is not in the tree of the
    /// other hub. `roots` are indexed by region.
    fn new(mut members: Vec<ReplicaId>, origins: &[ReplicaId], hubs: &[ReplicaId], roots: &[Vec<ReplicaId>]) -> Column {
        let rank_role = |member: ReplicaId| (origins.contains(&member), hubs.contains(&member));
        members.sort_by_key(|&member| rank_role(member));
        let free_count = members.partition_point(|&member| rank_role(member) == (false, false));
        // In a column that has both roots, only they are sure to be in different failure groups.
        let find_relays = |pair: &Vec<ReplicaId>| {
            let count = if pair.iter().all(|root| members.contains(root)) { members.len() } else { free_count };
            [0, 1].map(|hub_index| pair.get(hub_index).copied().filter(|root| members[..count].contains(root)))
        };
        let mut forwarders = Vec::from_iter(roots.iter().map(find_relays));
        for (source, hub_index) in (0..roots.len()).flat_map(|source| [(source, 0), (source, 1)]) {
            let other_tree = [forwarders[source][1 - hub_index], roots[source].get(1 - hub_index).copied()];
            let rank_member = |&member: &ReplicaId| {
                let tree_count = forwarders.iter().filter(|pair| pair.contains(&Some(member))).count();
                let root_count = roots.iter().filter(|pair| pair.contains(&member)).count();
                (other_tree.contains(&Some(member)), rank_role(member), tree_count + root_count)
            };
            forwarders[source][hub_index] =
                forwarders[source][hub_index].or(members.iter().copied().min_by_key(rank_member));
        }
        Column { members, free_count, forwarders }
    }
}

#[derive(Default)]
pub(crate) struct Grid {
    /// The members of each failure group, last first.
    groups: Vec<Vec<ReplicaId>>,
    columns: Vec<Column>,
    /// This many members at the start of each failure group are its preferred origins.
    pub origin_quota: usize,
    member_count: usize,
    region_index: usize,
    region_count: usize,
}

impl Grid {
    pub fn new(membership: &Membership, region: RegionId, settings: &ReplicationSettings) -> Grid {
        let member_count = membership.get_region_members(region).len();
        // A larger region has more clients, whose packets saturate six origins. See `journal/few-origins.md`.
        let origin_quota = settings.origins_per_failure_group.map_or((member_count / 10).clamp(2, 4), usize::from);
        let mut groups = membership.list_failure_groups(region);
        let origins = Vec::from_iter(groups.iter().flat_map(|group| group.iter().take(origin_quota)).copied());
        groups.iter_mut().for_each(|group| group.reverse());
        let (region_index, region_count) = (usize::from(region.0), membership.get_region_count());
        let mut grid = Grid { groups, origin_quota, member_count, region_index, region_count, ..Grid::default() };
        let list_roots = |source| grid.rank_roots(source).into_iter().take(HUB_COUNT).collect();
        let roots: Vec<Vec<ReplicaId>> = membership.list_regions().map(list_roots).collect();
        let build_column = |members| Column::new(members, &origins, &roots[region_index], &roots);
        grid.columns =
            split_into_columns(&grid.groups, HUB_COUNT * region_count).into_iter().map(build_column).collect();
        grid
    }

    /// Whether the region's own batches pass its hubs too.
    pub fn has_forwarders(&self) -> bool {
        self.member_count > MAX_FAN_OUT
    }

    /// Returns the least number of frames that the senders on one path to a member send in all.
    pub fn get_degree(&self) -> usize {
        (if self.has_forwarders() { 2 * self.member_count.isqrt() } else { self.member_count }).saturating_sub(1)
    }

    /// Returns the other members of the column of `replica`. Origins come first, because seals wait for them.
    pub fn list_column_peers(&self, replica: ReplicaId) -> Vec<ReplicaId> {
        let columns = self.columns.iter().filter(|column| column.members.contains(&replica));
        columns.flat_map(|column| column.members.iter().rev().copied()).filter(|&peer| peer != replica).collect()
    }

    /// Numbers the trees in this region, from 0 for that of its own first hub.
    fn get_first_tree_index(&self, source: RegionId) -> usize {
        HUB_COUNT * ((usize::from(source.0) + self.region_count - self.region_index) % self.region_count)
    }

    /// Returns the members in the order in which they become roots for the frames of the region `source`.
    pub fn rank_roots(&self, source: RegionId) -> Vec<ReplicaId> {
        self.rank_members(self.get_first_tree_index(source), self.origin_quota)
    }

    /// Returns the members in the order in which the replica at `index` of another region probes them.
    pub fn rank_contacts(&self, index: usize) -> Vec<ReplicaId> {
        self.rank_members(index, 0)
    }

    /// Returns one member of each failure group in turn, from the position `start` of that sequence. The first
    /// `reserved_count` members of a larger group come after its others. If any are reserved, a hub is no relay.
    fn rank_members(&self, start: usize, reserved_count: usize) -> Vec<ReplicaId> {
        let rotate_group = |position: usize| {
            let mut group = self.groups[position % self.groups.len()].clone();
            let count = if group.len() > reserved_count { group.len() - reserved_count } else { group.len() };
            let has_hub = reserved_count > 0 && position % self.groups.len() < HUB_COUNT;
            let (round, hub_count) = (position / self.groups.len(), usize::from(has_hub && count > 1));
            group[..count]
                .rotate_left(round.checked_sub(hub_count).map_or(0, |index| hub_count + index % (count - hub_count)));
            group
        };
        let groups = Vec::from_iter((start..start + self.groups.len()).map(rotate_group));
        let depth = groups.iter().map(Vec::len).max().unwrap_or(0);
        (0..depth).flat_map(|index| groups.iter().filter_map(move |group| group.get(index).copied())).collect()
    }

    /// Returns one member of every column for a hub of `source`: the preferred one, unless another has a lower rating.
    /// The other hub's forwarder is the last substitute. No rating is lower than the default. `rate_peer` also says whether
    /// a member is an origin.
    pub fn select_forwarders<R: Ord + Default>(
        &self,
        source: RegionId,
        hub_index: usize,
        rate_peer: impl Fn(ReplicaId) -> (R, bool),
    ) -> Vec<ReplicaId> {
        let tree_index = self.get_first_tree_index(source) + hub_index;
        let select_forwarder = |column: &Column| {
            let pair = column.forwarders[usize::from(source.0)];
            if pair[0] != pair[1] && pair[hub_index].is_some_and(|preferred| rate_peer(preferred) == Default::default())
            {
                return pair[hub_index];
            }
            // The trees of a failed forwarder go to different substitutes.
            let substitutes = &column.members[tree_index % column.free_count.max(1)..column.free_count];
            let candidates = pair[hub_index].iter().chain(substitutes).chain(&column.members).copied();
            candidates.min_by_key(|&candidate| {
                let (rating, is_origin) = rate_peer(candidate);
                (rating, Some(candidate) == pair[1 - hub_index], is_origin)
            })
        };
        self.columns.iter().filter_map(select_forwarder).collect()
    }
}

/// A region in which every second member is one of the `root_count` roots is one column. Forwarders would add a hop and
/// whole copies of each frame, and have nobody to spread them over.
fn split_into_columns(groups: &[Vec<ReplicaId>], root_count: usize) -> Vec<Vec<ReplicaId>> {
    let members = groups.concat();
    if members.len() <= MAX_FAN_OUT.max(2 * root_count) {
        return vec![members];
    }
    let mut columns = Vec::new();
    for group in groups {
        let count = ((group.len() + MAX_FAN_OUT / 2) / MAX_FAN_OUT).max(1);
        columns.extend((0..count).map(|index| group.iter().copied().skip(index).step_by(count).collect()));
    }
    columns
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    const REGION: RegionId = RegionId(0);
    const GROUP_SIZES: [&[usize]; 6] = [&[7, 7, 7], &[14, 13, 13], &[9; 5], &[1; 30], &[20, 2, 1], &[67, 67, 66]];

    /// Returns five regions. The members of a failure group are consecutive.
    fn build_membership(group_sizes: &[usize]) -> Membership {
        let mut membership = Membership::default();
        for region in 0..5 {
            for (group, &size) in group_sizes.iter().enumerate() {
                (0..size).for_each(|_| _ = membership.add_member(RegionId(region), &group.to_string()));
            }
        }
        membership
    }

    #[test]
    fn reaches_every_live_member_once_through_its_own_failure_group() {
        for membership in GROUP_SIZES.map(build_membership) {
            let (grid, is_dead) =
                (Grid::new(&membership, REGION, &Default::default()), |replica: ReplicaId| replica.0 % 7 == 6);
            let mut expected = membership.get_region_members(REGION).to_vec();
            expected.retain(|&member| !is_dead(member));
            for (source, hub_index) in membership.list_regions().flat_map(|source| [(source, 0), (source, 1)]) {
                let mut reached = grid.select_forwarders(source, hub_index, |member| (is_dead(member), false));
                reached.retain(|&forwarder| !is_dead(forwarder));
                for forwarder in reached.clone() {
                    let leaves = grid.list_column_peers(forwarder);
                    assert!(leaves.iter().all(|&leaf| membership.is_same_failure_group(leaf, forwarder)));
                    reached.extend(leaves.into_iter().filter(|&leaf| !is_dead(leaf)));
                }
                reached.sort();
                assert_eq!(reached, expected);
            }
        }
    }

    #[test]
    fn trees_of_two_hubs_share_no_member() {
        for size in 13..100 {
            let membership = build_membership(&[0, 1, 2].map(|group| (size + 2 - group) / 3));
            let grid = Grid::new(&membership, REGION, &Default::default());
            for source in membership.list_regions() {
                let [first, second] = [0, 1].map(|hub_index| {
                    let forwarders = grid.select_forwarders(source, hub_index, |_| ((), false));
                    BTreeSet::from_iter(forwarders.into_iter().chain([grid.rank_roots(source)[hub_index]]))
                });
                assert!(first.is_disjoint(&second), "size {size}: {first:?} and {second:?}");
            }
        }
    }

    #[test]
    fn ranks_three_failure_groups_first() {
        for membership in GROUP_SIZES.into_iter().chain([&[1, 1, 1][..], &[5, 1, 1]]).map(build_membership) {
            let grid = Grid::new(&membership, REGION, &Default::default());
            let roots = membership.list_regions().map(|source| grid.rank_roots(source));
            for ranking in roots.chain((0..40).map(|index| grid.rank_contacts(index))) {
                let groups = ranking[..3].iter().map(|&member| membership.get_failure_group(member));
                assert_eq!(BTreeSet::from_iter(groups).len(), 3);
                assert!(BTreeSet::from_iter(&ranking).into_iter().eq(membership.get_region_members(REGION)));
            }
        }
    }

    #[test]
    fn spreads_the_trees_of_five_regions_over_the_members_without_another_role() {
        let membership = build_membership(&[14, 13, 13]);
        let grid = Grid::new(&membership, REGION, &Default::default());
        let tree_counts = count_trees(&membership, &grid);
        assert_eq!(grid.rank_roots(REGION)[..HUB_COUNT], [ReplicaId(13), ReplicaId(26)]);
        let unused = Vec::from_iter((0..40).filter(|member| !tree_counts.contains_key(member)));
        assert_eq!(unused, [0, 1, 2, 3, 13, 14, 15, 16, 17, 26, 27, 28, 29, 30]);
        assert_eq!(tree_counts.values().max(), Some(&2));
    }

    /// Returns the number of trees in which each member is a forwarder.
    fn count_trees(membership: &Membership, grid: &Grid) -> BTreeMap<u16, usize> {
        let mut tree_counts = BTreeMap::new();
        for (source, hub_index) in membership.list_regions().flat_map(|source| [(source, 0), (source, 1)]) {
            for forwarder in grid.select_forwarders(source, hub_index, |_| ((), false)) {
                *tree_counts.entry(forwarder.0).or_default() += 1;
            }
        }
        tree_counts
    }

    #[test]
    fn roots_of_a_small_region_send_to_every_member_and_its_hubs_are_no_relays() {
        let membership = build_membership(&[5, 4, 4]);
        let grid = Grid::new(&membership, REGION, &Default::default());
        assert_eq!(grid.list_column_peers(ReplicaId(2)).len(), 12);
        let expected = [(2, 1), (3, 2), (4, 1), (7, 2), (8, 1), (11, 1), (12, 2)];
        assert_eq!(count_trees(&membership, &grid), BTreeMap::from(expected));
    }

    #[test]
    fn learner_that_becomes_an_origin_stops_forwarding() {
        let grid = Grid::new(&build_membership(&[14, 13, 13]), REGION, &Default::default());
        let promoted = grid.select_forwarders(REGION, 0, |_| ((), false))[0];
        assert!(!grid.select_forwarders(REGION, 0, |member| ((), member == promoted)).contains(&promoted));
    }

    #[test]
    fn spreads_contacts_over_the_region() {
        let grid = Grid::new(&build_membership(&[14, 13, 13]), REGION, &Default::default());
        let contacts = BTreeSet::from_iter((0..40).map(|index| grid.rank_contacts(index)[0]));
        assert_eq!((contacts.len(), grid.get_degree()), (40, 11));
    }
}
