//! The shape of the fan-out in a region.
//!
//! A message costs far more CPU than its bytes, so a large region does not send all-to-all. Its members form a grid:
//! a frame goes to the **forwarders** in one row, and from there down the columns. Each region's frames have a row of
//! their own, so a member forwards for one region at most. Each column lies in one failure group where sizes allow, so
//! the loss of a group removes whole columns and no forwarder of the others.

use latchdb_command::{RegionId, ReplicaId};
use latchdb_stream::Membership;

use crate::health::Health;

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

    /// Returns the number of a member's peers in its row and its column.
    pub fn get_degree(&self) -> usize {
        (self.column_count + self.members.len().div_ceil(self.column_count.max(1))).saturating_sub(2)
    }

    pub fn find_index(&self, replica: ReplicaId) -> usize {
        self.members.iter().position(|&member| member == replica).unwrap_or(0)
    }

    pub fn find_row(&self, replica: ReplicaId) -> usize {
        self.find_index(replica) / self.column_count
    }

    pub fn find_column(&self, replica: ReplicaId) -> usize {
        self.find_index(replica) % self.column_count
    }

    /// Returns the number of full rows.
    pub fn get_route_count(&self) -> usize {
        (self.members.len() / self.column_count).clamp(1, usize::from(u8::MAX))
    }

    /// Returns the row that carries the frames of `route` in the region `source`.
    pub fn get_route_row(&self, source: RegionId, route: u8) -> usize {
        (usize::from(source.0) + usize::from(route)) % self.get_route_count()
    }

    fn list_column(&self, column: usize) -> impl DoubleEndedIterator<Item = ReplicaId> {
        self.members.iter().copied().skip(column).step_by(self.column_count)
    }

    pub fn list_column_peers(&self, replica: ReplicaId) -> impl Iterator<Item = ReplicaId> {
        self.list_column(self.find_column(replica)).filter(move |&peer| peer != replica)
    }

    /// Returns one member of every column: the one in `row`, unless it is slow. Substitutes come from the last
    /// full row upward, because the first rows have frames of their own, and hubs come from the very end.
    pub fn select_forwarders(&self, row: usize, rate_peer: impl Fn(ReplicaId) -> Health) -> Vec<ReplicaId> {
        let select_forwarder = |column| {
            let substitutes = self.list_column(column).collect::<Vec<_>>();
            let (full_rows, last_row) = substitutes.split_at(self.get_route_count().min(substitutes.len()));
            let candidates = substitutes.get(row).into_iter().chain(full_rows.iter().rev()).chain(last_row);
            candidates.copied().min_by_key(|&candidate| rate_peer(candidate).max(Health::Normal))
        };
        (0..self.column_count).filter_map(select_forwarder).collect()
    }

    /// Returns the hub of `route`. Hubs of consecutive routes are in different failure groups where sizes allow.
    pub fn select_hub(&self, route: u8, rate_peer: impl Fn(ReplicaId) -> Health) -> ReplicaId {
        let mut candidates: Vec<ReplicaId> = self.members.iter().rev().copied().collect();
        candidates.sort_by_cached_key(|&candidate| rate_peer(candidate));
        candidates[usize::from(route) % candidates.len()]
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
            let rate_peer = |peer| if is_live(peer) { Health::Normal } else { Health::Unreachable };
            for row in 0..size.div_ceil(grid.column_count) {
                let forwarders = grid.select_forwarders(row, rate_peer).into_iter().filter(|&member| is_live(member));
                let reached = forwarders.flat_map(|forwarder| grid.list_column_peers(forwarder).chain([forwarder]));
                let mut reached: Vec<ReplicaId> = reached.filter(|&member| is_live(member)).collect();
                reached.sort();
                let expected: Vec<ReplicaId> =
                    (0..size as u16).map(ReplicaId).filter(|&member| is_live(member)).collect();
                assert_eq!(reached, expected, "size {size}, row {row}");
            }
        }
    }

    #[test]
    fn gives_each_member_at_most_one_role_for_five_regions() {
        let grid = build_grid(40, 3);
        let rows = (0..5).map(|region| grid.get_route_row(RegionId(region), 0));
        let mut members: Vec<ReplicaId> =
            rows.flat_map(|row| grid.select_forwarders(row, |_| Health::Normal)).collect();
        members.push(grid.select_hub(0, |_| Health::Normal));
        assert_eq!((members.len(), BTreeSet::from_iter(members).len()), (31, 31));
    }

    #[test]
    fn replaces_a_slow_member_by_one_without_a_role() {
        let grid = build_grid(40, 3);
        let rate_peer = |peer: ReplicaId| if [0, 39].contains(&peer.0) { Health::Slow } else { Health::Normal };
        assert_eq!(grid.select_forwarders(0, rate_peer)[..2], [ReplicaId(30), ReplicaId(1)]);
        assert_eq!(grid.select_hub(0, rate_peer), ReplicaId(38));
        assert_eq!(grid.select_forwarders(0, |_| Health::Slow)[0], ReplicaId(0));
    }

    #[test]
    fn spreads_primary_relays_over_the_region() {
        let grid = build_grid(40, 3);
        let primaries: BTreeSet<ReplicaId> = (0..40).map(|origin_index| grid.rank_relays(origin_index)[0]).collect();
        assert_eq!((primaries.len(), grid.get_degree()), (40, 11));
    }
}
