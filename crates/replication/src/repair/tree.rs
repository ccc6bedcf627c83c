//! The tree along which a region shares the backlog of one stream of another region.
//!
//! Only the root fetches across regions. Each stream has another tree, which spreads a region's backlog over connections
//! and members. Replicas that disagree on the live members still agree on their order, so no fetch waits in a cycle.

use latchdb_command::{ReplicaId, StreamId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// A member sends a stream this many times, and a region of 40 is three hops deep.
const CHILD_COUNT: usize = 3;

pub(super) struct ReplayTree {
    /// In breadth-first order.
    members: Vec<ReplicaId>,
}

impl ReplayTree {
    pub fn new(stream: StreamId, members: impl Iterator<Item = ReplicaId>) -> ReplayTree {
        let mut members = Vec::from_iter(members);
        let compute_rank =
            |member: ReplicaId| Xoshiro256PlusPlus::seed_from_u64(stream.0 ^ u64::from(member.0)).random::<u64>();
        members.sort_by_cached_key(|&member| (compute_rank(member), member));
        ReplayTree { members }
    }

    /// Returns `None` for the root, and for a replica outside the tree.
    pub fn find_parent(&self, replica: ReplicaId) -> Option<ReplicaId> {
        let index = self.members.iter().position(|&member| member == replica)?;
        Some(self.members[index.checked_sub(1)? / CHILD_COUNT])
    }

    /// Returns the parent of `member`. The root gets a child, because it may be the only member that lacks the backlog.
    pub fn find_neighbor(&self, member: ReplicaId) -> Option<ReplicaId> {
        self.find_parent(member).or(self.members.get(1).copied())
    }
}
