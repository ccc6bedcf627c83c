//! The roles of a region's members in the fan-out trees, in order of preference.
//!
//! A message costs far more CPU than its bytes, so a large region does not send all-to-all. Each failure group is split
//! into **columns**, and a **forwarder** passes a frame to the rest of its column. The loss of a group therefore removes
//! whole columns, and no forwarder of the others.
//!
//! Each hub of the cluster has its own tree in every region. Its **root** is that hub in the hub's region, and a **relay**
//! elsewhere. Roles are taken from the end of each failure group, because origins are taken from its start.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, ReplicaId};
use latchdb_stream::Membership;

use crate::failure_detection::health::Health;
use crate::settings::ReplicationSettings;

/// Every batch travels on this many disjoint paths, so that no single failure or retransmission delays it.
pub(crate) const HUB_COUNT: usize = 2;
/// A forwarder sends to at most about this many peers, which bounds its burst and its connections. Up to this size, the
/// origins of a region send to every member.
const MAX_FAN_OUT: usize = 12;

/// How well a member would work as a forwarder.
#[derive(Clone, Copy, Default)]
pub(crate) struct ForwarderRating {
    pub health: Health,
    /// Whether it misses probes, or is not routable.
    pub has_failed: bool,
    /// Whether it is an origin or a hub now.
    pub has_role: bool,
}

/// A column for the frames of one source region.
struct Column {
    /// Hubs and origins come last.
    members: Vec<ReplicaId>,
    /// The number of members that are neither.
    free_count: usize,
    /// The preferred forwarder of each hub.
    forwarders: [ReplicaId; HUB_COUNT],
}

#[derive(Default)]
pub(crate) struct Grid {
    /// The members of each failure group, last first.
    groups: Vec<Vec<ReplicaId>>,
    /// By source region.
    columns: Vec<Vec<Column>>,
    /// This many members at the start of each failure group are its preferred origins.
    pub origin_quota: usize,
    member_count: usize,
    is_spanning: bool,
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
        let is_spanning = membership.get_spanning_region() == Some(region);
        let mut grid =
            Grid { groups, origin_quota, member_count, is_spanning, region_index, region_count, ..Grid::default() };
        if member_count > 0 {
            grid.columns = grid.assign_forwarders(membership, &origins);
        }
        grid
    }

    /// A relay forwards for its own column. Every other column gets its least loaded member that is not in the tree of the
    /// other hub.
    ///
    /// A load is a number of half frames a tick: a root sends whole frames, and a forwarder normally half of each. A hub
    /// also receives from every origin, and an origin counts like a hub, so that both forward only in a small region.
    fn assign_forwarders(&self, membership: &Membership, origins: &[ReplicaId]) -> Vec<Vec<Column>> {
        let find_roots = |source| [0, 1].map(|hub_index| self.rank_roots(source)[hub_index % self.member_count]);
        let roots = Vec::from_iter(membership.list_regions().map(find_roots));
        let partitions = Vec::from_iter((0..self.region_count).map(|source| self.split_into_columns(source)));
        let hubs = roots[self.region_index];
        let hub_load = HUB_COUNT * (self.region_count - 1 + partitions[self.region_index].len()) + origins.len();
        let mut loads = BTreeMap::from_iter(self.groups.concat().into_iter().map(|member| {
            let is_relay = |&source: &usize| source != self.region_index && roots[source].contains(&member);
            let relay_load: usize =
                (0..self.region_count).filter(is_relay).map(|source| partitions[source].len() - 1).sum();
            let role_count = usize::from(origins.contains(&member)) + usize::from(hubs.contains(&member));
            (member, HUB_COUNT * relay_load + hub_load * role_count)
        }));
        let mut columns = Vec::from_iter((0..self.region_count).map(|_| Vec::new()));
        let rank_role = |member: &ReplicaId| (origins.contains(member), hubs.contains(member));
        let mut vacancies = Vec::new();
        for (source, partition) in partitions.into_iter().enumerate() {
            for (column_index, mut members) in partition.into_iter().enumerate() {
                members.sort_by_key(rank_role);
                let free_count = members.partition_point(|member| rank_role(member) == (false, false));
                // In a column that spans failure groups, only the roots are sure to be in different ones.
                let eligible_count = if members.len() == self.member_count { members.len() } else { free_count };
                for (hub_index, root) in roots[source].into_iter().enumerate() {
                    if members[..eligible_count].contains(&root) {
                        loads.entry(root).and_modify(|load| *load += members.len());
                    } else {
                        vacancies.push((members.len(), source, column_index, hub_index));
                    }
                }
                columns[source].push(Column { members, free_count, forwarders: roots[source] });
            }
        }
        vacancies.sort_by_key(|vacancy| std::cmp::Reverse(vacancy.0));
        for (added_load, source, column_index, hub_index) in vacancies {
            let column: &mut Column = &mut columns[source][column_index];
            let other_tree = [column.forwarders[1 - hub_index], roots[source][1 - hub_index]];
            let candidates = column.members.iter().copied();
            let forwarder = candidates.min_by_key(|member| (other_tree.contains(member), loads[member]));
            column.forwarders[hub_index] = forwarder.expect("a column has a member");
            loads.entry(column.forwarders[hub_index]).and_modify(|load| *load += added_load);
        }
        columns
    }

    /// Columns have about the square root of the number of members. Those for the region's own frames are larger if its
    /// hubs also send to other regions.
    fn split_into_columns(&self, source: usize) -> Vec<Vec<ReplicaId>> {
        if !self.has_forwarders() {
            return vec![self.groups.concat()];
        }
        let is_root_busy = source == self.region_index && self.region_count > 1;
        let size = if is_root_busy { MAX_FAN_OUT } else { MAX_FAN_OUT.min(self.member_count.isqrt() + 1) };
        let mut columns = Vec::new();
        for group in &self.groups {
            let count = ((group.len() + size / 2) / size).max(1);
            columns.extend((0..count).map(|index| group.iter().copied().skip(index).step_by(count).collect()));
        }
        columns
    }

    /// Whether the region's own batches pass its hubs too.
    pub fn has_forwarders(&self) -> bool {
        self.member_count > MAX_FAN_OUT && !self.is_spanning
    }

    /// Returns the least number of frames that the senders on one path to a member send in all.
    pub fn get_degree(&self) -> usize {
        (if self.has_forwarders() { 2 * self.member_count.isqrt() } else { self.member_count }).saturating_sub(1)
    }

    /// Returns the other members of the column of `replica` for the frames of `source`. Its origins come first, because
    /// seals wait for them. Its forwarders come last: one that gets a frame drops its own copy, although the sender may pause
    /// before the next peer. In a region of one column they are the relays, and come first, so that they send no duplicate.
    pub fn list_column_peers(&self, source: RegionId, replica: ReplicaId) -> Vec<ReplicaId> {
        let Some(column) = self.list_columns(source).find(|column| column.members.contains(&replica)) else {
            return Vec::new();
        };
        let mut peers = Vec::from_iter(column.members.iter().rev().copied().filter(|&peer| peer != replica));
        peers.sort_by_key(|peer| column.forwarders.contains(peer) == self.has_forwarders());
        peers
    }

    /// Whether `replica` is in the first column for the frames of `source` whose preferred forwarders are not all `is_failed`.
    pub fn is_in_first_column(
        &self,
        source: RegionId,
        replica: ReplicaId,
        is_failed: impl Fn(ReplicaId) -> bool,
    ) -> bool {
        let mut earlier = self.list_columns(source).take_while(|column| !column.members.contains(&replica));
        earlier.all(|column| column.forwarders.into_iter().all(&is_failed))
    }

    fn list_columns(&self, source: RegionId) -> impl Iterator<Item = &Column> {
        self.columns.get(usize::from(source.0)).into_iter().flatten()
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

    /// Returns one member of every column for a hub of `source`: the better of its first two candidates that have not failed.
    ///
    /// The preferred forwarder is first, and the other hub's is last. The order of the others differs between trees. If every tree
    /// could move to the healthiest member, that of a busy column would send all frames, and become its slowest.
    pub fn select_forwarders(
        &self,
        source: RegionId,
        hub_index: usize,
        rate_peer: impl Fn(ReplicaId) -> ForwarderRating,
    ) -> Vec<ReplicaId> {
        let tree_index = self.get_first_tree_index(source) + hub_index;
        let select_forwarder = |Column { members, free_count, forwarders }: &Column| {
            let (preferred, other, free) = (forwarders[hub_index], forwarders[1 - hub_index], &members[..*free_count]);
            let rank_candidate = |&candidate: &ReplicaId| {
                let ForwarderRating { health, has_failed, has_role } = rate_peer(candidate);
                let is_role_planned = candidate == preferred && !free.contains(&candidate);
                (has_failed, health, candidate == other, has_role && !is_role_planned)
            };
            if rank_candidate(&preferred) == Default::default() {
                return Some(preferred);
            }
            let mut substitutes = Vec::from_iter(members.iter().copied().filter(|member| !forwarders.contains(member)));
            let spare_count = substitutes.partition_point(|member| free.contains(member));
            substitutes[..spare_count].rotate_left(tree_index % spare_count.max(1));
            let candidates = || [preferred].into_iter().chain(substitutes.iter().copied()).chain([other]);
            let working = candidates().filter(|&candidate| !rate_peer(candidate).has_failed);
            working.take(2).min_by_key(rank_candidate).or_else(|| candidates().min_by_key(rank_candidate))
        };
        self.list_columns(source).filter_map(select_forwarder).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    const REGION: RegionId = RegionId(0);
    const GROUP_SIZES: [&[usize]; 6] = [&[5, 4, 4], &[14, 13, 13], &[9; 5], &[1; 30], &[20, 2, 1], &[67, 67, 66]];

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
            let rate_peer = |member| ForwarderRating { has_failed: is_dead(member), ..Default::default() };
            let mut expected = membership.get_region_members(REGION).to_vec();
            expected.retain(|&member| !is_dead(member));
            for (source, hub_index) in membership.list_regions().flat_map(|source| [(source, 0), (source, 1)]) {
                let mut reached = grid.select_forwarders(source, hub_index, rate_peer);
                reached.retain(|&forwarder| !is_dead(forwarder));
                for forwarder in reached.clone() {
                    let leaves = grid.list_column_peers(source, forwarder);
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
                    let forwarders = grid.select_forwarders(source, hub_index, |_| ForwarderRating::default());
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
        assert_eq!(tree_counts.values().max(), Some(&3));
    }

    /// Returns the number of trees in which each member is a forwarder.
    fn count_trees(membership: &Membership, grid: &Grid) -> BTreeMap<u16, usize> {
        let mut tree_counts = BTreeMap::new();
        for (source, hub_index) in membership.list_regions().flat_map(|source| [(source, 0), (source, 1)]) {
            for forwarder in grid.select_forwarders(source, hub_index, |_| ForwarderRating::default()) {
                *tree_counts.entry(forwarder.0).or_default() += 1;
            }
        }
        tree_counts
    }

    #[test]
    fn origins_of_a_small_region_forward_too_and_its_hubs_are_no_relays() {
        let membership = build_membership(&[5, 4, 4]);
        let grid = Grid::new(&membership, REGION, &Default::default());
        let tree_counts = count_trees(&membership, &grid);
        assert!(tree_counts.len() > 7 && tree_counts.values().all(|&count| count <= 5), "{tree_counts:?}");
        let roots = Vec::from_iter(membership.list_regions().flat_map(|source| grid.rank_roots(source)[..2].to_vec()));
        assert!(roots[HUB_COUNT..].iter().all(|relay| !roots[..HUB_COUNT].contains(relay)));
    }

    #[test]
    fn learner_that_becomes_an_origin_stops_forwarding() {
        let grid = Grid::new(&build_membership(&[14, 13, 13]), REGION, &Default::default());
        let promoted = grid.select_forwarders(REGION, 0, |_| ForwarderRating::default())[0];
        let rate_peer = |member| ForwarderRating { has_role: member == promoted, ..Default::default() };
        assert!(!grid.select_forwarders(REGION, 0, rate_peer).contains(&promoted));
    }

    #[test]
    fn only_healthy_member_of_a_column_replaces_at_most_one_forwarder_of_a_source() {
        let membership = build_membership(&[14, 13, 13]);
        let grid = Grid::new(&membership, REGION, &Default::default());
        for (&healthy, &planned_count) in &count_trees(&membership, &grid) {
            let rate_peer = |member: ReplicaId| ForwarderRating {
                health: if member.0 == healthy { Health::Normal } else { Health::Congested },
                ..Default::default()
            };
            let count_source_trees = |source| {
                let trees = [0, 1].map(|hub_index| grid.select_forwarders(source, hub_index, rate_peer));
                trees.iter().filter(|forwarders| forwarders.contains(&ReplicaId(healthy))).count()
            };
            let counts = Vec::from_iter(membership.list_regions().map(count_source_trees));
            assert!(counts.iter().all(|&count| count <= 1), "member {healthy} is in {counts:?} trees");
            assert!(counts.iter().sum::<usize>() >= planned_count);
        }
    }

    #[test]
    fn spreads_contacts_over_the_region() {
        let grid = Grid::new(&build_membership(&[14, 13, 13]), REGION, &Default::default());
        let contacts = BTreeSet::from_iter((0..40).map(|index| grid.rank_contacts(index)[0]));
        assert_eq!((contacts.len(), grid.get_degree()), (40, 11));
    }
}
