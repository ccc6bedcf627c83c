//! Retires closed streams, so that frontiers and session tokens omit them.
//!
//! A batch can outlive the `Close` that it has retired, and the updates before that. It is then applied after a lossy
//! `Close`, and its stream is **stale** from that batch on: those positions implied more in the tokens from before the
//! loss than they do now. A batch from before the loss that retires a stale stream makes its own stream stale too.
//!
//! Later tokens name a stale stream under an alias, so a stale position under the stream's own ID is never covered.
//!
//! The batch records a **fingerprint** of each stream that it retires. That also reveals a second loss in the same streams, and
//! a shorter `Close` after an undetected rollback. Such a shortened stream counts as intact, and can be forgotten, so the stream
//! that has retired it keeps a record of it.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, StreamId};

use super::{StreamState, StreamTable, get_close_alias};
use crate::entry::Control;

/// The low bits of a fingerprint are the length of its stream, and the others are `compute_loss_hash`.
const FINGERPRINT_LENGTH_BITS: u32 = 40;

/// Whether a stream with `length` batches had more where it had `fingerprint`.
fn is_shortened(length: u64, fingerprint: u64) -> bool {
    length < fingerprint % (1 << FINGERPRINT_LENGTH_BITS)
}

impl StreamState {
    /// Whether this stream has no lossy `Close`, and is not stale.
    pub(super) fn is_intact(&self) -> bool {
        self.first_stale_sequence.is_none() && self.close.as_ref().is_none_or(|close| close.loss.is_none())
    }
}

impl StreamTable {
    /// Returns `Control::retired` for the next batch of a stream of `region`.
    pub(crate) fn list_due_retirements(&self, region: RegionId) -> Vec<StreamId> {
        let closed = self.list_active_streams().filter(|state| state.region == region && state.close.is_some());
        let encode_retirement = |state: &StreamState| {
            let fingerprint = self.compute_loss_hash(state) << FINGERPRINT_LENGTH_BITS | state.get_batch_count();
            [state.descriptor.stream, state.descriptor.stream, StreamId(fingerprint)]
        };
        // Two replicas with different recovery dependencies must be able to apply each other's batches.
        closed.filter(|state| !state.is_recovery_dependency()).flat_map(encode_retirement).collect()
    }

    /// Returns `roots`, and every stream that a stale one of the result has retired.
    pub(super) fn collect_affected_streams<'a>(
        &'a self,
        roots: impl IntoIterator<Item = &'a StreamState>,
    ) -> BTreeMap<StreamId, &'a StreamState> {
        let (mut visited, mut pending) = (BTreeMap::new(), Vec::from_iter(roots));
        while let Some(state) = pending.pop() {
            if visited.insert(state.descriptor.stream, state).is_none() && state.first_stale_sequence.is_some() {
                pending.extend(state.retirements.iter().filter_map(|&(_, retired)| self.get_stream(retired)));
            }
        }
        visited
    }

    /// Returns 0 for an intact stream. Otherwise the result changes with any further loss in the streams that it implies.
    fn compute_loss_hash(&self, state: &StreamState) -> u64 {
        if state.is_intact() {
            return 0;
        }
        let mut hasher = crc32fast::Hasher::new();
        // An intact stream may be forgotten at another replica.
        for (stream, state) in self.collect_affected_streams([state]).iter().filter(|(_, state)| !state.is_intact()) {
            let shortened = state.retirements.iter().filter_map(|&(_, id)| {
                let retired = get_close_alias(id);
                Some((retired, self.find_unverified_length(retired)?))
            });
            // Forgetting reorders `retirements`.
            for (stream, sequence) in [(*stream, state.sequence)].into_iter().chain(BTreeMap::from_iter(shortened)) {
                hasher.update([stream.0, sequence].map(u64::to_le_bytes).as_flattened());
            }
        }
        (u64::from(hasher.finalize()) % (1 << (u64::BITS - FINGERPRINT_LENGTH_BITS))).max(1)
    }

    /// Whether the closed `stream` implies less here than it did where it had `fingerprint`.
    fn has_loss_since(&self, stream: StreamId, fingerprint: u64) -> bool {
        let state = self.get_stream(stream);
        let length = state.map(StreamState::get_batch_count).or_else(|| self.find_unverified_length(stream));
        let loss_hash = state.map_or(0, |state| self.compute_loss_hash(state));
        length.is_some_and(|length| is_shortened(length, fingerprint))
            || (loss_hash != 0 && loss_hash != fingerprint >> FINGERPRINT_LENGTH_BITS)
    }

    /// Applies `Control::retired` of the batch at `sequence` of the stream at `index`.
    pub(super) fn apply_retirements(&mut self, index: usize, sequence: u64, control: &Control) {
        for (retired, fingerprint) in control.list_retirements() {
            if fingerprint.is_some_and(|fingerprint| self.has_loss_since(retired, fingerprint)) {
                self.streams[index].first_stale_sequence.get_or_insert(sequence);
            }
            if let Some((fingerprint, length)) = fingerprint.zip(self.find_unverified_length(retired))
                && is_shortened(length, fingerprint)
            {
                self.streams[index].retirements.push((sequence, get_close_alias(retired)));
            }
            let Some(&retired_index) = self.indexes.get(&retired) else { continue };
            self.streams[index].retirements.push((sequence, retired));
            self.retirement_counts[retired_index] += 1;
            self.active.remove(&retired);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{Batch, Close, Descriptor, Entry, Loss};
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
        own.retire_closed_streams(table);
        let mut batch = own.append_batch(table, BatchContent::default()).clone();
        if let Some(control) = batch.control.as_mut().filter(|_| wire_version < 6).map(std::sync::Arc::make_mut) {
            // A stored batch of these versions names each stream once, without a fingerprint.
            control.retired = control.list_retirements().map(|(stream, _)| stream).collect();
            batch.checksum = None;
        }
        Entry::Batch(batch)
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

    /// Returns a table that has `batch_count` batches of the first stream, and then its `Close`.
    fn build_shortened_table(batch_count: u64, loss: Option<Loss>) -> StreamTable {
        let (membership, descriptor) = (build_membership(), build_descriptor(1));
        let (mut table, mut own) = (StreamTable::new(&membership, 1), OwnStream::new(descriptor, &membership));
        let first = own.append_batch(&table, BatchContent::default()).clone();
        for sequence in 1..=batch_count {
            let control = first.control.clone().filter(|_| sequence == 1);
            table.apply_entry(&Entry::Batch(Batch { sequence, control, ..first.clone() }), &membership);
        }
        let Entry::Close(mut close) = build_close(descriptor, batch_count, loss) else { unreachable!() };
        close.is_unverified = loss.is_none();
        table.apply_entry(&Entry::Close(close), &membership);
        table
    }

    /// Appends a stream of one batch, which retires the closed streams of `tables[0]`, to each of `tables`.
    fn append_stream(tables: &mut [StreamTable], generation: u64) {
        let descriptor = build_descriptor(generation);
        for entry in [build_batch(&tables[0], descriptor, 6), build_close(descriptor, 1, None)] {
            tables.iter_mut().for_each(|table| table.apply_entry(&entry, &build_membership()));
        }
    }

    /// Asserts that only `tables[0]` covers its own token, before and after each of two further retirements.
    fn assert_token_is_refused(tables: &mut [StreamTable]) {
        for generation in 5..8 {
            assert!(tables.iter().all(|table| covers_token(table, table)), "before generation {generation}");
            assert!(!covers_token(&tables[1], &tables[0]), "before generation {generation}");
            append_stream(tables, generation);
        }
    }

    #[test]
    fn token_is_refused_if_an_undetected_rollback_shortens_a_stream_that_it_implies() {
        assert_token_is_refused(&mut [2, 1].map(|batch_count| build_shortened_table(batch_count, None)));
    }

    #[test]
    fn token_from_between_two_losses_is_refused_if_the_second_shortens_a_lossy_stream() {
        assert_token_is_refused(
            &mut [2, 1].map(|batch_count| build_shortened_table(batch_count, Some(Loss::Detected))),
        );
    }

    #[test]
    fn token_from_between_two_losses_is_refused_although_the_first_has_made_its_stream_stale() {
        let histories = [(3, None), (2, Some(Loss::Detected)), (1, Some(Loss::Detected))];
        let mut tables = histories.map(|(batch_count, loss)| build_shortened_table(batch_count, loss));
        (2..4).for_each(|generation| append_stream(&mut tables, generation));
        assert_token_is_refused(&mut tables[1..]);
    }

    /// Returns a table without a loss, one that has lost the first stream, and one in which a rollback has also shortened the second.
    fn build_tables_with_loss_and_rollback() -> [StreamTable; 3] {
        let mut tables = [(1, None), (0, Some(Loss::Detected)), (0, Some(Loss::Detected))]
            .map(|(batch_count, loss)| build_shortened_table(batch_count, loss));
        let (membership, descriptor) = (build_membership(), build_descriptor(2));
        let batch = Entry::Batch(
            OwnStream::new(descriptor, &membership).append_batch(&tables[0], BatchContent::default()).clone(),
        );
        for (table, length) in tables.iter_mut().zip([1, 1, 0]) {
            if length == 1 {
                table.apply_entry(&batch, &membership);
            }
            let Entry::Close(mut close) = build_close(descriptor, length, None) else { unreachable!() };
            close.is_unverified = length == 0;
            table.apply_entry(&Entry::Close(close), &membership);
        }
        (3..5).for_each(|generation| append_stream(&mut tables, generation));
        tables
    }

    #[test]
    fn token_is_refused_if_an_undetected_rollback_shortens_a_stream_that_a_stale_one_has_retired() {
        assert_token_is_refused(&mut build_tables_with_loss_and_rollback()[1..]);
    }

    #[test]
    fn replicas_agree_on_stale_streams_if_only_one_has_forgotten_a_shortened_stream() {
        let (genesis, shortened) = (build_membership().get_genesis_descriptor(REGION), build_descriptor(2).stream);
        let mut tables = [(); 2].map(|()| build_tables_with_loss_and_rollback().into_iter().last().unwrap());
        tables.iter_mut().for_each(|table| table.apply_entry(&build_close(genesis, 0, None), &build_membership()));
        tables[1].forget_streams(REGION, &[shortened].into());
        assert!(tables[1].is_forgotten(shortened));
        append_stream(&mut tables, 5);
        assert!(tables.iter().all(|table| table.get_stream(build_descriptor(5).stream).unwrap().is_intact()));
    }

    /// A known issue: see `journal/bugs/second_loss_hides_behind_retirement.md`.
    #[test]
    #[should_panic(expected = "the token is covered")]
    fn token_is_refused_if_its_issuer_has_forgotten_the_stream_that_a_rollback_shortens() {
        let [_, mut issuer, mut survivor] = build_tables_with_loss_and_rollback();
        let close = build_close(build_membership().get_genesis_descriptor(REGION), 0, None);
        [&mut issuer, &mut survivor].into_iter().for_each(|table| table.apply_entry(&close, &build_membership()));
        issuer.forget_streams(REGION, &[build_descriptor(2).stream].into());
        assert!(!covers_token(&survivor, &issuer), "the token is covered");
    }

    /// Such a batch does not tell whether it was written before or after the loss.
    #[test]
    fn batch_of_wire_version_5_ends_no_session() {
        let [original, survivor] = build_tables(5);
        assert!(covers_token(&survivor, &original));
    }
}
