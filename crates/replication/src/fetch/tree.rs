//! The tree along which a region shares the backlog of one stream of another region.
//!
//! Only the root fetches across regions. Each origin has another tree, which spreads a region's backlog over connections
//! and members. Replicas that disagree on the live members still agree on their order, so no fetch waits in a cycle.

use latchdb_command::{ReplicaId, StreamId};

/// A member sends a stream this many times, and a region of 40 is three hops deep.
const CHILD_COUNT: usize = 3;

pub(super) struct ReplayTree {
    /// In breadth-first order.
    members: Vec<ReplicaId>,
}

impl ReplayTree {
    /// `leaves` come last.
    pub fn new(stream: StreamId, members: impl Iterator<Item = ReplicaId>, leaves: &[ReplicaId]) -> ReplayTree {
        let mut members = Vec::from_iter(members);
        // Fibonacci hashing spreads consecutive IDs evenly over a circle, and the origin selects where the order starts.
        // With a random order for each stream, some members would be parents much more often than others.
        let origin = u32::from(stream.get_origin().0);
        members.sort_by_cached_key(|member| {
            (leaves.contains(member), (u32::from(member.0) + origin).wrapping_mul(0x9e37_79b9))
        });
        ReplayTree { members }
    }

    fn find_index(&self, replica: ReplicaId) -> Option<usize> {
        self.members.iter().position(|&member| member == replica)
    }

    /// Returns `None` for the root, and for a replica outside the tree.
    pub fn find_parent(&self, replica: ReplicaId) -> Option<ReplicaId> {
        Some(self.members[self.find_index(replica)?.checked_sub(1)? / CHILD_COUNT])
    }

    /// Whether `member` is the parent of `child` for some set of live members.
    pub fn may_be_parent(&self, member: ReplicaId, child: ReplicaId) -> bool {
        self.find_index(member) < self.find_index(child)
    }

    /// Returns the parent of `member`. The root gets a child, because it may be the only member that lacks the backlog.
    pub fn find_neighbor(&self, member: ReplicaId) -> Option<ReplicaId> {
        self.find_parent(member).or(self.members.get(1).copied())
    }
}
