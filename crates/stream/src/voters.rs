//! The replicas that form the majorities of a region.
//!
//! Adding or removing a member changes no vote: an added member has none, and a removed one counts as unreachable. Votes
//! change in two steps, which the catalog orders. Between them, a majority needs both the old and the new voters, and a
//! [`VoterHandover`](crate::VoterHandover) copies what the old majorities have checkpointed to a new one.

use latchdb_command::ReplicaId;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Voters {
    /// The first one breaks a tie. It may include removed replicas.
    pub current: Vec<ReplicaId>,
    /// The voters that replace `current` when the change in progress finishes.
    pub next: Option<Vec<ReplicaId>>,
}

impl Voters {
    pub fn new(current: Vec<ReplicaId>) -> Voters {
        Voters { current, next: None }
    }

    /// Has no effect during another change.
    pub fn begin_change(&mut self, next: Vec<ReplicaId>) {
        self.next.get_or_insert(next);
    }

    /// Requires a finished `VoterHandover`.
    pub fn finish_change(&mut self) {
        if let Some(next) = self.next.take() {
            self.current = next;
        }
    }

    pub(crate) fn list_sets(&self) -> impl Iterator<Item = &[ReplicaId]> {
        std::iter::once(&self.current).chain(&self.next).map(Vec::as_slice)
    }
}
