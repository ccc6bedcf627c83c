//! The replicas that form the majorities of a region.
//!
//! Adding or removing a member changes no vote: an added member has none, and a removed one counts as unreachable. Votes
//! change in two steps, which the catalog orders. Between them, a majority needs both the old and the new voters, and a
//! [`VoterHandover`](crate::VoterHandover) copies what the old majorities have checkpointed to a new one.

use latchdb_command::ReplicaId;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Voters {
    /// It may include removed replicas.
    pub current: Vec<ReplicaId>,
    /// The voters that replace `current` when the change in progress finishes.
    pub next: Option<Vec<ReplicaId>>,
    /// The member of `current` whose side loses a tie. Without one, the side of the first voter wins.
    tie_loser: Option<ReplicaId>,
    /// The same for `next`.
    next_tie_loser: Option<ReplicaId>,
}

/// Decides which of two sides with exactly half of the votes each is the majority.
#[derive(Clone, Copy)]
pub(crate) enum TieBreak {
    Winner(ReplicaId),
    /// While the loser is unreachable, the reachable voters win every tie, whichever of them is missing.
    Loser(ReplicaId),
    /// Either side then intersects every strict majority, but not the other side.
    BothSides,
}

impl TieBreak {
    pub fn is_won(self, is_included: impl Fn(ReplicaId) -> bool) -> bool {
        match self {
            TieBreak::Winner(voter) => is_included(voter),
            TieBreak::Loser(voter) => !is_included(voter),
            TieBreak::BothSides => true,
        }
    }
}

impl Voters {
    pub fn new(current: Vec<ReplicaId>) -> Voters {
        Voters { current, next: None, tie_loser: None, next_tie_loser: None }
    }

    pub fn get_tie_loser(&self) -> Option<ReplicaId> {
        self.tie_loser
    }

    /// Keeps the tie loser, if `next` has it. Has no effect during another change.
    pub fn begin_change(&mut self, next: Vec<ReplicaId>) {
        self.set_next(next, self.tie_loser);
    }

    /// Like `begin_change`, to the same voters.
    pub fn begin_tie_loser_change(&mut self, tie_loser: ReplicaId) {
        self.set_next(self.current.clone(), Some(tie_loser));
    }

    fn set_next(&mut self, next: Vec<ReplicaId>, tie_loser: Option<ReplicaId>) {
        if self.next.is_none() {
            // Both sides of a tie would lack a loser that is no voter.
            self.next_tie_loser = tie_loser.filter(|loser| next.contains(loser));
            self.next = Some(next);
        }
    }

    /// Requires a finished `VoterHandover`.
    pub fn finish_change(&mut self) {
        if let Some(next) = self.next.take() {
            (self.current, self.tie_loser) = (next, self.next_tie_loser.take());
        }
    }

    /// Returns each set that a majority must outvote.
    pub(crate) fn list_sets(&self) -> impl Iterator<Item = (&[ReplicaId], Option<TieBreak>)> {
        let next = self.next.as_ref().map(|next| (next, self.next_tie_loser));
        std::iter::once((&self.current, self.tie_loser)).chain(next).map(|(voters, tie_loser)| {
            (voters.as_slice(), tie_loser.map(TieBreak::Loser).or(voters.first().copied().map(TieBreak::Winner)))
        })
    }
}
