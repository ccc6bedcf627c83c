//! The shape of the fan-out in a region.
//!
//! A message costs far more CPU than its bytes, so a large region does not send all-to-all. Its members form a grid:
//! an entry goes along a row to one member of each column, and from there down the column. With 40 members that is 11
//! messages a tick instead of 39. Each column lies in one failure group where sizes allow, so the loss of a group
//! removes whole columns and no forwarder of the others.

use latchdb_command::{RegionId, ReplicaId};

use crate::membership::Membership;

/// Up to this size a region is one column, and needs one hop.
const MAX_SINGLE_COLUMN_SIZE: usize = 12;

#[derive(Default)]
pub(crate) struct Grid {
    /// Row by row.
    members: Vec<ReplicaId>,
    column_count: usize,
}

impl Grid {
    pub fn new(membership: &Membership, region: RegionId) -> Grid {
        let groups = membership.list_failure_groups(region);
        let depth = groups.iter().map(Vec::len).max().unwrap_or(0);
        let members: Vec<ReplicaId> =
            (0..depth).flat_map(|index| groups.iter().filter_map(move |group| group.get(index).copied())).collect();
        let side = members.len().isqrt();
        let column_count = match members.len() {
            ..=MAX_SINGLE_COLUMN_SIZE => 1,
            _ if groups.len() > side => side,
            _ => side - side % groups.len(),
        };
        Grid { members, column_count }
    }

    pub fn has_rows(&self) -> bool {
        self.column_count > 1
    }

    /// Returns the number of messages that a member sends in one tick.
    pub fn get_degree(&self) -> usize {
        (self.column_count + self.members.len().div_ceil(self.column_count.max(1))).saturating_sub(2)
    }

    pub fn find_index(&self, replica: ReplicaId) -> usize {
        self.members.iter().position(|&member| member == replica).unwrap_or(0)
    }

    /// Returns the members of `column`, starting at `row` and wrapping around.
    fn list_column(&self, column: usize, row: usize) -> impl Iterator<Item = ReplicaId> + Clone {
        let members = self.members.iter().copied().skip(column).step_by(self.column_count);
        members.clone().skip(row).chain(members.take(row))
    }

    pub fn list_column_peers(&self, replica: ReplicaId) -> impl Iterator<Item = ReplicaId> {
        self.list_column(self.find_index(replica) % self.column_count, 0).filter(move |&peer| peer != replica)
    }

    /// Returns one member of every other column: the one in the row of `replica`, or the next that is live.
    pub fn select_forwarders(&self, replica: ReplicaId, is_live: impl Fn(ReplicaId) -> bool) -> Vec<ReplicaId> {
        let index = self.find_index(replica);
        let other_columns = (0..self.column_count).filter(|&column| column != index % self.column_count);
        let select_forwarder = |column| {
            let mut candidates = self.list_column(column, index / self.column_count);
            candidates.clone().find(|&candidate| is_live(candidate)).or_else(|| candidates.next())
        };
        other_columns.filter_map(select_forwarder).collect()
    }

    /// Returns the members in the order in which the origin at `origin_index` of another region prefers them as relays.
    /// Consecutive relays are in different failure groups. The first ones share a row, so that their forwarders see both
    /// copies of an entry and send only one.
    pub fn rank_relays(&self, origin_index: usize) -> Vec<ReplicaId> {
        let mut relays = self.members.clone();
        if !relays.is_empty() {
            let start = origin_index % relays.len();
            let row_start = start - start % self.column_count;
            let row_end = relays.len().min(row_start + self.column_count);
            relays[row_start..row_end].rotate_left(start - row_start);
            relays.rotate_left(row_start);
        }
        relays
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    fn build_grid(size: usize, group_count: usize) -> Grid {
        let mut membership = Membership::default();
        for index in 0..size {
            membership.add_member(RegionId(0), &(index % group_count).to_string());
        }
        Grid::new(&membership, RegionId(0))
    }

    #[test]
    fn reaches_every_live_member_exactly_once() {
        for (size, group_count) in [(3, 3), (12, 3), (13, 3), (40, 3), (41, 5), (30, 30), (200, 3)] {
            let grid = build_grid(size, group_count);
            let is_live = |replica: ReplicaId| replica.0 % 7 != 6;
            for &sender in grid.members.iter().filter(|&&member| is_live(member)) {
                let forwarders = grid
                    .select_forwarders(sender, is_live)
                    .into_iter()
                    .chain([sender])
                    .filter(|&member| is_live(member));
                let reached = forwarders.flat_map(|forwarder| grid.list_column_peers(forwarder).chain([forwarder]));
                let mut reached: Vec<ReplicaId> = reached.filter(|&member| is_live(member)).collect();
                reached.sort();
                let expected: Vec<ReplicaId> =
                    (0..size as u16).map(ReplicaId).filter(|&member| is_live(member)).collect();
                assert_eq!(reached, expected, "size {size}, sender {sender:?}");
            }
        }
    }

    #[test]
    fn spreads_primary_relays_over_the_region() {
        let grid = build_grid(40, 3);
        let primaries: BTreeSet<ReplicaId> = (0..40).map(|origin_index| grid.rank_relays(origin_index)[0]).collect();
        assert_eq!((primaries.len(), grid.get_degree()), (40, 11));
    }
}
