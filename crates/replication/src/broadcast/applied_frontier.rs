//! Tells the receivers of frames what this replica has applied of other regions.
//!
//! Such entries are on a disk of this region, so a receiver whose own sync is late applies them with its next frame. An entry
//! that is only synced does not qualify, because a checkpoint that lacks it deletes its file. See `journal/remote-log-waits.md`.

use latchdb_command::Frontier;
use latchdb_stream::Entry;

use crate::message::{Hop, Message};

/// The wire version that introduces `Message::FrameWithFrontier`.
pub(crate) const FRAME_FRONTIER_WIRE_VERSION: u16 = 8;

pub(super) fn list_last_positions(entries: &[Entry]) -> Frontier {
    entries.iter().map(|entry| (entry.get_stream(), entry.get_sequence())).collect()
}

#[derive(Default)]
pub(crate) struct AppliedFrontier {
    /// It may name a member or a history that the router's message header lacks.
    unpublished: Option<Frontier>,
    published: Frontier,
}

impl AppliedFrontier {
    pub fn set_frontier(&mut self, frontier: Frontier) {
        self.unpublished = Some(frontier);
    }

    /// Call it when the engine has published its message header.
    pub fn publish_frontier(&mut self) {
        if let Some(frontier) = self.unpublished.take() {
            self.published = frontier;
        }
    }

    pub fn dominates(&self, positions: &Frontier) -> bool {
        self.published.dominates(positions)
    }

    /// With `is_applied`, a member of this region has applied `entries`, and the frame reports only those.
    pub fn build_tree_frame(&self, hop: Hop, entries: Vec<Entry>, is_applied: bool) -> Message {
        match is_applied {
            true => Message::FrameWithFrontier { hop, frontier: list_last_positions(&entries), entries },
            false => self.build_frame(hop, entries),
        }
    }

    pub fn build_frame(&self, hop: Hop, entries: Vec<Entry>) -> Message {
        if matches!(hop, Hop::Forwarder(_) | Hop::Leaf) && !self.published.is_empty() {
            Message::FrameWithFrontier { hop, entries, frontier: self.published.clone() }
        } else {
            Message::Frame { hop, entries, commit: None }
        }
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::{ReplicaId, StreamId};

    use super::*;

    #[test]
    fn frontier_is_sent_only_after_its_header_and_within_the_region() {
        let (mut applied, frontier) =
            (AppliedFrontier::default(), Frontier::from(vec![(StreamId::new(ReplicaId(3), 1), 7)]));
        let build_plain_frame = |hop| Message::Frame { hop, entries: Vec::new(), commit: None };
        applied.set_frontier(frontier.clone());
        assert_eq!(applied.build_frame(Hop::Leaf, Vec::new()), build_plain_frame(Hop::Leaf));
        applied.publish_frontier();
        let expected = Message::FrameWithFrontier { hop: Hop::Leaf, entries: Vec::new(), frontier };
        assert_eq!(applied.build_frame(Hop::Leaf, Vec::new()), expected);
        assert_eq!(applied.build_frame(Hop::Relay(0), Vec::new()), build_plain_frame(Hop::Relay(0)));
    }
}
