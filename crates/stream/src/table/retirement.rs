//! Retires closed streams, so that frontiers and session tokens omit them.
//!
//! A batch can outlive the `Close` that it has retired, and the updates before that. It is then applied after a lossy
//! `Close`, and its stream is **stale** from that batch on: those positions implied more in the tokens from before the
//! loss than they do now. A batch from before the loss that retires a stale stream makes its own stream stale too.
//!
//! Later tokens name a stale stream under an alias, so a stale position under the stream's own ID is never covered.

use latchdb_command::{RegionId, StreamId};

use super::{StreamState, StreamTable};

/// The wire version since which `Control::retired` repeats an intact stream.
const REPEATED_RETIREMENT_WIRE_VERSION: u16 = 6;

impl StreamState {
    /// Whether this stream has no lossy `Close`, and is not stale.
    pub(super) fn is_intact(&self) -> bool {
        self.first_stale_sequence.is_none() && self.close.as_ref().is_none_or(|close| close.loss.is_none())
    }
}

impl StreamTable {
    /// Returns `Control::retired` for the next batch of a stream of `region`.
    pub(crate) fn list_due_retirements(&self, region: RegionId, wire_version: u16) -> Vec<StreamId> {
        let closed = self.list_active_streams().filter(|state| state.region == region && state.close.is_some());
        let can_repeat_streams = wire_version >= REPEATED_RETIREMENT_WIRE_VERSION;
        let repeat_stream = |state: &StreamState| {
            std::iter::repeat_n(state.descriptor.stream, if can_repeat_streams && state.is_intact() { 2 } else { 1 })
        };
        // Two replicas with different recovery dependencies must be able to apply each other's batches.
        closed.filter(|state| !state.is_recovery_dependency()).flat_map(repeat_stream).collect()
    }

    /// Applies `Control::retired` of the batch at `sequence` of the stream at `index`.
    pub(super) fn apply_retirements(&mut self, index: usize, sequence: u64, retired_streams: &[StreamId]) {
        for occurrences in retired_streams.chunk_by(StreamId::eq) {
            let (retired, was_intact) = (occurrences[0], occurrences.len() > 1);
            // A forgotten stream is intact.
            let Some(&retired_index) = self.indexes.get(&retired) else { continue };
            if was_intact && !self.streams[retired_index].is_intact() {
                self.streams[index].first_stale_sequence.get_or_insert(sequence);
            }
            self.streams[index].retirements.push((sequence, retired));
            self.retirement_counts[retired_index] += 1;
            self.active.remove(&retired);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{Close, Descriptor, Entry, Loss};
    use crate::membership::Membership;
    use crate::origin::{BatchContent, OwnStream};
    use crate::table::get_urgent_alias;

    const REGION: RegionId = RegionId(0);

    fn build_close(descriptor: Descriptor, length: u64, loss: Option<Loss>) -> Entry {
        Entry::Close(Box::new(Close {
            descriptor,
            length,
            successor: None,
            loss,
            is_unverified: false,
            admitted: Vec::new(),
        }))
    }

    /// Returns the first batch of `descriptor`, which retires the closed streams of `table`.
    fn build_batch(table: &StreamTable, descriptor: Descriptor, wire_version: u16) -> Entry {
        let mut own = OwnStream::new(descriptor, &build_membership());
        own.retire_closed_streams(table, wire_version);
        Entry::Batch(own.append_batch(table, BatchContent::default()).clone())
    }

    fn build_membership() -> Membership {
        let mut membership = Membership::default();
        ["a", "b", "c"].into_iter().for_each(|group| _ = membership.add_member(REGION, group));
        membership
    }

    fn build_descriptor(generation: u64) -> Descriptor {
        let genesis = build_membership().get_genesis_descriptor(REGION);
        Descriptor { stream: StreamId::new(genesis.stream.get_origin(), 100 + generation), generation, ..genesis }
    }

    /// Returns a table in which each of three streams retires the previous one, and a table that has lost the first batch.
    fn build_tables(wire_version: u16) -> [StreamTable; 2] {
        let membership = build_membership();
        let [mut original, mut survivor] = [(); 2].map(|()| StreamTable::new(&membership, 1));
        let lost = build_descriptor(1);
        original.apply_entry(&build_batch(&original, lost, wire_version), &membership);
        original.apply_entry(&build_close(lost, 1, None), &membership);
        survivor.apply_entry(&build_close(lost, 0, Some(Loss::Detected)), &membership);
        for descriptor in [2, 3].map(build_descriptor) {
            for entry in [build_batch(&original, descriptor, wire_version), build_close(descriptor, 1, None)] {
                original.apply_entry(&entry, &membership);
                survivor.apply_entry(&entry, &membership);
            }
        }
        [original, survivor]
    }

    fn covers_token(table: &StreamTable, issuer: &StreamTable) -> bool {
        let frontier = issuer.get_session_frontier();
        frontier.get_positions().iter().all(|&(stream, sequence)| table.covers_session_position(stream, sequence))
    }

    #[test]
    fn token_that_implies_a_lost_batch_through_two_retirements_is_never_covered() {
        let ([original, mut survivor], [_, earlier_survivor]) = (build_tables(6), build_tables(6));
        assert!(survivor.dominates(&original.get_session_frontier()));
        assert!(!covers_token(&survivor, &original));
        assert!(!survivor.covers_session_position(get_urgent_alias(build_descriptor(3).stream), 1));

        let (membership, successor) = (build_membership(), build_descriptor(4));
        survivor.apply_entry(&build_batch(&survivor, successor, 6), &membership);
        assert_eq!(survivor.get_session_frontier().get_positions(), [(successor.stream, 1)]);
        assert_eq!(survivor.count_newer_retired_streams(REGION, 0), 0, "a stale stream can be forgotten");
        let adopter = survivor.build_peer_table(&membership, survivor.get_streams());
        assert!(covers_token(&adopter, &survivor) && covers_token(&adopter, &earlier_survivor));
        assert!(!covers_token(&adopter, &original));
    }

    /// Such a batch does not tell whether it was written before or after the loss.
    #[test]
    fn batch_of_wire_version_5_ends_no_session() {
        let [original, survivor] = build_tables(5);
        assert!(covers_token(&survivor, &original));
    }
}
