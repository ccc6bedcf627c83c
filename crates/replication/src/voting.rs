//! Whether this process may vote, and as which incarnation. Only `VotingState` changes `PeerStatus::can_vote` and
//! `PeerStatus::incarnation` of this replica.
//!
//! | Vote | Vouches that | Needs |
//! |---|---|---|
//! | On a batch or a `Close` | The log has every record of this incarnation | A working log. A failed write ends the incarnation. |
//! | On truncation | The checkpoint has what any earlier process has reported | A catch-up with every majority, with the predecessor, or after a pledge with every strict majority |

use latchdb_command::Frontier;
use latchdb_stream::{LogId, ProcessTag};

use crate::failure_detection::health::PeerStatus;

/// Whether a process counts toward the majorities of truncation. No transition leads back.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum TruncationVote {
    #[default]
    CatchingUp,
    Active,
    /// It has left a shutdown record, and `has_caught_up` before or since.
    Resigned {
        has_caught_up: bool,
    },
}

/// Why a process has its current incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum IncarnationSource {
    #[default]
    Random,
    Start,
    LogFailure,
    ShutdownRecord,
    Rotation,
}

#[derive(Default)]
pub(crate) struct VotingState {
    truncation_vote: TruncationVote,
    /// The frontier of the `ShutdownRecord` whose vote has come back to this process.
    predecessor_frontier: Option<Frontier>,
    /// Whether the reported checkpoints count only in strict majorities.
    pub is_pledged: bool,
    /// The frontier of the pledge that has come back to this process.
    pub pledge_frontier: Option<Frontier>,
    source: IncarnationSource,
    /// The incarnation that this process had before it took a reserved one. Further witnesses still answer that.
    initial_incarnation: Option<u64>,
    /// The unused tags for the incarnations that follow failed writes. No disk copy from before this process includes them.
    spare_tags: Vec<ProcessTag>,
}

impl VotingState {
    fn take_tag(&mut self, status: &mut PeerStatus, tag: ProcessTag, source: IncarnationSource) {
        status.incarnation = LogId::from_incarnation(status.incarnation).create_tagged_incarnation(tag);
        (self.spare_tags, self.source) = (tag.list_spare_tags(), source);
    }

    /// Takes the `tag` that the start of this process has stored.
    pub fn load_tag(&mut self, status: &mut PeerStatus, tag: ProcessTag) {
        assert_eq!(self.source, IncarnationSource::Random, "a tag was loaded after the first incarnation had ended");
        self.take_tag(status, tag, IncarnationSource::Start);
    }

    /// An incarnation that could never vote has vouched for no record. Keeping it spares the origins a new stream for each
    /// failed retry.
    pub fn handle_log_failure(&mut self, status: &mut PeerStatus, draw_bits: impl FnOnce() -> u64) {
        if std::mem::replace(&mut status.can_vote, false) {
            let log_id = LogId::from_incarnation(status.incarnation);
            status.incarnation = match self.spare_tags.pop() {
                Some(tag) => log_id.create_tagged_incarnation(tag),
                None => log_id.create_incarnation(draw_bits()),
            };
            self.source = IncarnationSource::LogFailure;
        }
    }

    pub fn handle_log_recovery(&self, status: &mut PeerStatus) {
        assert!(!status.can_vote, "the log recovered without a failure");
        assert_eq!(self.source, IncarnationSource::LogFailure, "an incarnation would vote after it has lost records");
        status.can_vote = true;
    }

    /// Whether a witness that returns a shutdown record to `incarnation` returns it to this process.
    pub fn is_addressed(&self, status: &PeerStatus, incarnation: u64) -> bool {
        incarnation == status.incarnation || Some(incarnation) == self.initial_incarnation
    }

    pub fn can_take_reserved_incarnation(&self, status: &PeerStatus) -> bool {
        status.can_vote && self.initial_incarnation.is_none()
    }

    pub fn take_reserved_incarnation(&mut self, status: &mut PeerStatus, reserved: u64) {
        assert!(
            self.can_take_reserved_incarnation(status),
            "incarnation {reserved} is the second reserved one, or the log has failed"
        );
        self.initial_incarnation = Some(std::mem::replace(&mut status.incarnation, reserved));
        self.source = IncarnationSource::ShutdownRecord;
    }

    /// Whether the streams of the current incarnation could not reveal a rollback of the disk.
    pub fn needs_rotation(&self, status: &PeerStatus) -> bool {
        self.source == IncarnationSource::ShutdownRecord || ProcessTag::from_incarnation(status.incarnation).is_none()
    }

    /// Takes the stored `tag`. Returns the old and the new incarnation.
    pub fn rotate_incarnation(&mut self, status: &mut PeerStatus, tag: ProcessTag) -> [u64; 2] {
        let previous = status.incarnation;
        assert!(status.can_vote, "incarnation {previous} would keep counting in quorums after its log has failed");
        self.take_tag(status, tag, IncarnationSource::Rotation);
        [previous, status.incarnation]
    }

    pub fn can_vote_on_truncation(&self) -> bool {
        self.truncation_vote == TruncationVote::Active
    }

    /// Whether this process has yet to match a member of every majority.
    pub fn is_catching_up(&self) -> bool {
        matches!(self.truncation_vote, TruncationVote::CatchingUp | TruncationVote::Resigned { has_caught_up: false })
    }

    /// Call it once `may_report_checkpoint` holds.
    pub fn finish_catch_up(&mut self) {
        self.truncation_vote = match self.truncation_vote {
            TruncationVote::CatchingUp => TruncationVote::Active,
            TruncationVote::Resigned { has_caught_up: false } => TruncationVote::Resigned { has_caught_up: true },
            vote => panic!("the catch-up finished again in state {vote:?}"),
        };
    }

    /// Leaves the vote on truncation to the successor of this process.
    pub fn resign_vote(&mut self) {
        assert!(!self.has_resigned(), "a process has left two shutdown records");
        self.truncation_vote = TruncationVote::Resigned { has_caught_up: !self.is_catching_up() };
    }

    pub fn has_resigned(&self) -> bool {
        matches!(self.truncation_vote, TruncationVote::Resigned { .. })
    }

    /// Lets this process count itself toward `may_report_checkpoint` once it has applied `frontier`.
    pub fn inherit_vote(&mut self, frontier: Frontier) {
        self.predecessor_frontier = Some(frontier);
    }

    pub fn get_predecessor_frontier(&self) -> Option<&Frontier> {
        self.predecessor_frontier.as_ref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replicator::testing::build_view;

    #[test]
    fn process_that_has_resigned_gains_no_vote_by_catching_up() {
        let mut voting = VotingState::default();
        voting.resign_vote();
        voting.finish_catch_up();
        assert!(!voting.can_vote_on_truncation() && !voting.is_catching_up());
    }

    #[test]
    fn only_the_first_of_consecutive_log_failures_ends_an_incarnation() {
        let (mut voting, mut status) = (VotingState::default(), build_view(&[3]).status);
        voting.load_tag(&mut status, ProcessTag::from_random_bits(1));
        let first = status.incarnation;
        let [second, third] = [(); 2].map(|()| {
            voting.handle_log_failure(&mut status, || 0);
            status.incarnation
        });
        assert!(first != second && second == third && !voting.can_take_reserved_incarnation(&status));
        voting.handle_log_recovery(&mut status);
        assert!(status.can_vote);
    }
}
