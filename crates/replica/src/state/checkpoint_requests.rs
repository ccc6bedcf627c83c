//! The checkpoints that a catalog operation waits for. Its keyspaces refuse updates meanwhile, so they start without a delay.

use latchdb_command::Frontier;

use super::ReplicatedState;

impl ReplicatedState {
    /// Like `checkpoint_frontier`, but the checkpoint starts at once.
    pub fn expedite_checkpoint(&mut self, frontier: &Frontier) -> bool {
        let is_covered = self.checkpoint_frontier(frontier);
        if !is_covered && self.get_table().dominates(frontier) {
            self.expedited_frontier = Some(frontier.clone());
        }
        is_covered
    }

    /// Returns whether the last checkpoint lacks the frontier of a call of `expedite_checkpoint` since the previous poll.
    pub fn poll_expedited_checkpoint(&mut self) -> bool {
        self.expedited_frontier.take().is_some_and(|frontier| !self.checkpoint_frontier(&frontier))
    }
}
