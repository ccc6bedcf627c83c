//! The replicas of a cluster, by region and failure group.
//!
//! A site is a geographic region. An ordinary region lies in one site, and is its ID. The spanning region has a failure group
//! in each of several sites.

use std::ops::Range;

use latchdb_command::{RegionId, ReplicaId, SPANNING_REGION_NAME, StreamId};

use crate::entry::{Descriptor, Holder};
use crate::voters::{TieBreak, Voters};

/// The vote of one failure group. Every group size up to 16 divides it, so that small regions tie exactly.
const GROUP_WEIGHT: u64 = 720_720;

#[derive(Clone, Debug)]
struct Member {
    failure_group: usize,
    is_removed: bool,
}

#[derive(Clone, Debug, Default)]
struct Region {
    /// Members that are not removed, in order of creation.
    members: Vec<ReplicaId>,
    /// The first member of each failure group.
    initial_members: Vec<ReplicaId>,
    failure_groups: Vec<String>,
    /// The `members` of each failure group that has any.
    group_members: Vec<Vec<ReplicaId>>,
    /// `None` before wire version 5, in which `members` are the voters.
    voters: Option<Voters>,
}

#[derive(Clone, Debug, Default)]
pub struct Membership {
    members: Vec<Member>,
    member_regions: Vec<RegionId>,
    regions: Vec<Region>,
    spanning_region: Option<RegionId>,
    /// The site of each failure group of `spanning_region`, if a region has its name.
    spanning_sites: Vec<Option<RegionId>>,
}

impl Membership {
    /// Adds the next replica. `region` is an existing region or the next one, which needs members in three failure
    /// groups before the membership is used.
    pub fn add_member(&mut self, region: RegionId, failure_group: &str) -> ReplicaId {
        let replica = ReplicaId(self.members.len() as u16);
        if usize::from(region.0) == self.regions.len() {
            self.regions.push(Region::default());
        }
        let entry = &mut self.regions[usize::from(region.0)];
        let failure_group = entry.failure_groups.iter().position(|name| name == failure_group).unwrap_or_else(|| {
            entry.failure_groups.push(failure_group.to_owned());
            entry.initial_members.push(replica);
            entry.failure_groups.len() - 1
        });
        entry.members.push(replica);
        self.members.push(Member { failure_group, is_removed: false });
        self.member_regions.push(region);
        self.update_group_members(region);
        replica
    }

    /// Identifies the spanning region and its sites by `region_names`, which is indexed by `RegionId`. Call it after adding members.
    pub fn assign_sites(&mut self, region_names: &[impl AsRef<str>]) {
        let find_region = |name: &str| {
            region_names.iter().position(|other| other.as_ref() == name).map(|index| RegionId(index as u8))
        };
        self.spanning_region = find_region(SPANNING_REGION_NAME);
        let groups = self.spanning_region.iter().flat_map(|region| &self.regions[usize::from(region.0)].failure_groups);
        self.spanning_sites = groups.map(|name| find_region(name)).collect();
    }

    pub fn get_spanning_region(&self) -> Option<RegionId> {
        self.spanning_region
    }

    pub fn is_spanning(&self, replica: ReplicaId) -> bool {
        Some(self.get_region(replica)) == self.spanning_region
    }

    /// Returns the ordinary region in which `replica` stands, or the spanning region if its site has none.
    pub fn get_site(&self, replica: ReplicaId) -> RegionId {
        let site = if self.is_spanning(replica) { self.spanning_sites[self.get_failure_group(replica)] } else { None };
        site.unwrap_or(self.get_region(replica))
    }

    /// Whether `left` and `right` are close to each other, and fail together in the outage of a site.
    pub fn is_same_site(&self, left: ReplicaId, right: ReplicaId) -> bool {
        if self.is_spanning(left) && self.is_spanning(right) {
            return self.is_same_failure_group(left, right);
        }
        self.get_site(left) == self.get_site(right)
    }

    /// Returns whether `replica` was a member.
    pub fn remove_member(&mut self, replica: ReplicaId) -> bool {
        if !self.is_member(replica) {
            return false;
        }
        self.members[usize::from(replica.0)].is_removed = true;
        let region = self.get_region(replica);
        self.regions[usize::from(region.0)].members.retain(|&member| member != replica);
        self.update_group_members(region);
        true
    }

    pub fn get_voters(&self, region: RegionId) -> Option<&Voters> {
        self.regions[usize::from(region.0)].voters.as_ref()
    }

    /// Returns whether `voters` differ from the previous ones of `region`.
    pub fn set_voters(&mut self, region: RegionId, voters: &Voters) -> bool {
        self.regions[usize::from(region.0)].voters.replace(voters.clone()).as_ref() != Some(voters)
    }

    pub fn is_member(&self, replica: ReplicaId) -> bool {
        self.members.get(usize::from(replica.0)).is_some_and(|member| !member.is_removed)
    }

    /// Whether `replica` is or was a member.
    pub fn is_known(&self, replica: ReplicaId) -> bool {
        usize::from(replica.0) < self.members.len()
    }

    pub fn get_region(&self, replica: ReplicaId) -> RegionId {
        self.member_regions[usize::from(replica.0)]
    }

    pub fn get_stream_region(&self, stream: StreamId) -> RegionId {
        self.get_region(stream.get_origin())
    }

    /// Returns the region of every replica ever created, indexed by `ReplicaId`.
    pub fn get_member_regions(&self) -> &[RegionId] {
        &self.member_regions
    }

    /// Returns the index of the failure group of `replica` within its region.
    pub fn get_failure_group(&self, replica: ReplicaId) -> usize {
        self.members[usize::from(replica.0)].failure_group
    }

    pub fn get_region_members(&self, region: RegionId) -> &[ReplicaId] {
        &self.regions[usize::from(region.0)].members
    }

    /// Returns the number of members that are not removed.
    pub fn get_member_count(&self) -> usize {
        self.regions.iter().map(|region| region.members.len()).sum()
    }

    pub fn get_region_count(&self) -> usize {
        self.regions.len()
    }

    pub fn list_regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.regions.len() as u8).map(RegionId)
    }

    pub fn list_members(&self) -> impl Iterator<Item = ReplicaId> {
        self.regions.iter().flat_map(|region| region.members.iter().copied())
    }

    pub fn list_removed(&self) -> Vec<ReplicaId> {
        (0..self.members.len() as u16).map(ReplicaId).filter(|&replica| !self.is_member(replica)).collect()
    }

    pub fn get_removed_count(&self) -> usize {
        self.members.len() - self.get_member_count()
    }

    /// Returns `list_removed` as sorted ranges, of which there is at most one more than there are members.
    pub fn list_removed_ranges(&self) -> Vec<Range<ReplicaId>> {
        let mut ends = Vec::from_iter(self.list_members().chain([ReplicaId(self.members.len() as u16)]));
        ends.sort_unstable();
        let starts = [ReplicaId(0)].into_iter().chain(ends.iter().map(|member| ReplicaId(member.0 + 1)));
        ends.iter().zip(starts).map(|(&end, start)| start..end).filter(|range| !range.is_empty()).collect()
    }

    /// Returns the members within `ranges`, which are another replica's `list_removed_ranges`.
    pub fn select_members(&self, ranges: &[Range<ReplicaId>]) -> Vec<ReplicaId> {
        let is_selected = |member: &ReplicaId| {
            ranges.get(ranges.partition_point(|range| range.end <= *member)).is_some_and(|range| range.contains(member))
        };
        self.list_members().filter(is_selected).collect()
    }

    /// Returns the members of each failure group of `region` that has any.
    pub fn list_failure_groups(&self, region: RegionId) -> Vec<Vec<ReplicaId>> {
        self.regions[usize::from(region.0)].group_members.clone()
    }

    fn update_group_members(&mut self, region: RegionId) {
        let mut groups = vec![Vec::new(); self.regions[usize::from(region.0)].failure_groups.len()];
        for &member in self.get_region_members(region) {
            groups[self.get_failure_group(member)].push(member);
        }
        groups.retain(|group| !group.is_empty());
        self.regions[usize::from(region.0)].group_members = groups;
    }

    /// Whether `left` and `right` can fail together.
    pub fn is_same_failure_group(&self, left: ReplicaId, right: ReplicaId) -> bool {
        self.get_region(left) == self.get_region(right) && self.get_failure_group(left) == self.get_failure_group(right)
    }

    /// Whether the other failure groups in the region of `replica` are destroyed, so that no update can reach two.
    pub fn has_single_failure_group(&self, replica: ReplicaId) -> bool {
        self.get_region_members(self.get_region(replica)).iter().all(|&peer| self.is_same_failure_group(replica, peer))
    }

    /// Whether a member of another failure group in the region of `replica` satisfies `is_included`, or none exists.
    pub fn spans_failure_groups(&self, replica: ReplicaId, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        let mut members = self.get_region_members(self.get_region(replica)).iter();
        self.has_single_failure_group(replica)
            || members.any(|&peer| is_included(peer) && !self.is_same_failure_group(replica, peer))
    }

    /// Returns the first member that each failure group of `region` had, removed or not.
    pub fn get_initial_members(&self, region: RegionId) -> &[ReplicaId] {
        &self.regions[usize::from(region.0)].initial_members
    }

    pub fn get_genesis_descriptor(&self, region: RegionId) -> Descriptor {
        let initial_members = self.get_initial_members(region);
        let holders = [0, 1, 2].map(|index| Holder { replica: initial_members[index], incarnation: 0 });
        Descriptor { stream: StreamId::new(initial_members[0], 0), generation: 0, holders }
    }

    /// Whether the members of `region` that satisfy `is_included` intersect every other such set, including those from
    /// before a removal.
    ///
    /// They must outvote the rest of each set of `Voters` that still has a member, or be all members, which remains
    /// possible after any number of removals.
    pub fn is_majority(&self, region: RegionId, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        self.has_majority(region, is_included, |tie_break| tie_break)
    }

    /// Like `is_majority`, but no voter breaks a tie.
    pub fn is_strict_majority(&self, region: RegionId, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        self.has_majority(region, is_included, |_| None)
    }

    /// Whether the members of `region` that satisfy `is_included` intersect every strict majority.
    pub fn has_half_of_votes(&self, region: RegionId, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        self.has_majority(region, is_included, |_| Some(TieBreak::BothSides))
    }

    /// Like `is_strict_majority`, if every member were a voter. Such a set need not intersect a majority.
    pub fn is_majority_of_members(&self, region: RegionId, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        self.has_most_votes(self.get_region_members(region), is_included, None)
    }

    fn has_majority(
        &self,
        region: RegionId,
        is_included: impl Fn(ReplicaId) -> bool,
        choose_tie_break: fn(Option<TieBreak>) -> Option<TieBreak>,
    ) -> bool {
        let members = self.get_region_members(region);
        let has_most_votes = |(voters, tie_break): (&[ReplicaId], Option<TieBreak>)| {
            self.has_most_votes(voters, &is_included, choose_tie_break(tie_break))
        };
        let Some(voters) = self.get_voters(region) else {
            return has_most_votes((members, members.first().copied().map(TieBreak::Winner)));
        };
        let mut sets = voters.list_sets().filter(|(set, _)| set.iter().any(|&voter| self.is_member(voter))).peekable();
        members.iter().all(|&member| is_included(member)) || (sets.peek().is_some() && sets.all(has_most_votes))
    }

    /// Each failure group has one vote, which its `voters` share, so the loss of the largest group leaves a majority.
    /// A removed voter keeps its share, and is never included.
    fn has_most_votes(
        &self,
        voters: &[ReplicaId],
        is_included: impl Fn(ReplicaId) -> bool,
        tie_break: Option<TieBreak>,
    ) -> bool {
        let Some(&first) = voters.first() else { return false };
        let mut group_sizes = vec![0; self.regions[usize::from(self.get_region(first).0)].failure_groups.len()];
        voters.iter().for_each(|&voter| group_sizes[self.get_failure_group(voter)] += 1);
        let get_weight = |&voter: &ReplicaId| GROUP_WEIGHT / group_sizes[self.get_failure_group(voter)];
        let is_present = |voter: ReplicaId| self.is_member(voter) && is_included(voter);
        let included_weight: u64 = voters.iter().filter(|&&voter| is_present(voter)).map(get_weight).sum();
        let wins_tie = tie_break.is_some_and(|tie_break| tie_break.is_won(is_present));
        2 * included_weight + u64::from(wins_tie) > voters.iter().map(get_weight).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_region(group_sizes: &[usize]) -> Membership {
        let mut membership = Membership::default();
        for (group, &size) in group_sizes.iter().enumerate() {
            for _ in 0..size {
                membership.add_member(RegionId(0), &group.to_string());
            }
        }
        membership
    }

    #[test]
    fn exactly_one_side_of_a_split_is_a_majority_with_any_tie_loser() {
        for group_sizes in [&[2, 2, 2][..], &[2, 1, 1], &[1, 1, 1, 1], &[3, 2, 2]] {
            let mut membership = build_region(group_sizes);
            let members = membership.get_region_members(RegionId(0)).to_vec();
            for (&loser, is_dropped) in members.iter().flat_map(|loser| [(loser, false), (loser, true)]) {
                let mut voters = Voters::new(members.clone());
                voters.begin_tie_loser_change(loser);
                voters.finish_change();
                voters.begin_change(members.iter().copied().filter(|&voter| !is_dropped || voter != loser).collect());
                voters.finish_change();
                assert_eq!(voters.get_tie_loser(), (!is_dropped).then_some(loser));
                membership.set_voters(RegionId(0), &voters);
                let is_majority = |bits: u32| membership.is_majority(RegionId(0), |member| bits >> member.0 & 1 == 1);
                for bits in 0..1 << members.len() {
                    assert_ne!(is_majority(bits), is_majority(!bits), "{voters:?}, side {bits:b}");
                }
            }
        }
    }

    #[test]
    fn only_the_reserved_name_makes_a_region_spanning() {
        let mut membership = build_region(&[1, 1, 1]);
        let [local, first, second] = ["eu", "us", "ap"].map(|group| membership.add_member(RegionId(1), group));
        membership.assign_sites(&["eu", "spanning"]);
        assert_eq!((membership.get_spanning_region(), membership.get_site(local)), (None, RegionId(1)));
        assert!(membership.is_same_site(first, second) && !membership.is_same_site(local, ReplicaId(0)));

        membership.assign_sites(&["eu", SPANNING_REGION_NAME]);
        assert_eq!((membership.get_spanning_region(), membership.get_site(local)), (Some(RegionId(1)), RegionId(0)));
        assert!(!membership.is_same_site(first, second) && membership.is_same_site(local, ReplicaId(0)));
    }

    #[test]
    fn removed_ranges_select_exactly_the_removed_members() {
        for removed_bits in 0..1u32 << 6 {
            let mut membership = build_region(&[2, 2, 2]);
            for index in (0..6).filter(|index| removed_bits >> index & 1 == 1) {
                membership.remove_member(ReplicaId(index));
            }
            let ranges = membership.list_removed_ranges();
            assert!(ranges.len() <= membership.get_member_count() + 1);
            assert_eq!(build_region(&[2, 2, 3]).select_members(&ranges), membership.list_removed());
            assert_eq!(membership.get_removed_count(), removed_bits.count_ones() as usize);
        }
    }

    #[test]
    fn majority_survives_loss_of_any_failure_group() {
        let membership = build_region(&[5, 1, 1]);
        for lost_group in 0..3 {
            assert!(membership.is_majority(RegionId(0), |member| membership.get_failure_group(member) != lost_group));
        }
    }

    #[test]
    fn exactly_one_side_of_every_split_is_a_majority() {
        for group_sizes in [&[2, 1, 1][..], &[2, 2, 2], &[3, 2, 1, 1], &[1, 1, 1, 1]] {
            let membership = build_region(group_sizes);
            for side in 0..1u32 << group_sizes.iter().sum::<usize>() {
                let is_majority = |bits: u32| membership.is_majority(RegionId(0), |member| bits >> member.0 & 1 == 1);
                assert_ne!(is_majority(side), is_majority(!side), "group_sizes {group_sizes:?}, side {side:b}");
            }
        }
    }

    #[test]
    fn no_removal_or_addition_makes_a_minority_a_majority() {
        for group_sizes in [&[2, 1, 1][..], &[2, 2, 2], &[3, 2, 1, 1], &[1, 1, 1, 1]] {
            let mut original = build_region(group_sizes);
            let members = original.get_region_members(RegionId(0)).to_vec();
            original.set_voters(RegionId(0), &Voters::new(members.clone()));
            for (&removed, added_group) in members.iter().flat_map(|member| [(member, "0"), (member, "new")]) {
                let mut changed = original.clone();
                changed.remove_member(removed);
                changed.add_member(RegionId(0), added_group);
                for side in 0..2u32 << members.len() {
                    let is_included = |member: ReplicaId| side >> member.0 & 1 == 1;
                    assert!(
                        !changed.is_majority(RegionId(0), is_included)
                            || original.is_majority(RegionId(0), is_included),
                        "group_sizes {group_sizes:?}, removed {removed:?}, side {side:b}"
                    );
                }
            }
        }
    }

    #[test]
    fn all_members_are_a_majority_once_most_voters_are_removed() {
        let mut membership = build_region(&[1, 1, 1]);
        membership.set_voters(RegionId(0), &Voters::new([0, 1, 2].map(ReplicaId).to_vec()));
        let added = membership.add_member(RegionId(0), "0");
        membership.remove_member(ReplicaId(0));
        membership.remove_member(ReplicaId(1));
        assert!(membership.is_majority(RegionId(0), |_| true));
        assert!(!membership.is_majority(RegionId(0), |member| member != added));
        assert!(!membership.is_majority(RegionId(0), |member| member == added));
    }
}
