//! Fetches later parts of a large backlog, from further suppliers if there are any, while the first part is in flight.
//!
//! One fetch at a time would leave the link idle for a round trip after each, and use the window of only one connection.
//! Frames that were queued during a cut also divide its backlog into several runs.

use latchdb_command::ReplicaId;

use super::{CHUNK_BYTES, FetchRange, FetchReply, MAX_FETCH_BYTES};

const MAX_LOOKAHEAD_COUNT: usize = 3;
/// The expected size of a part. Entries vary in size, and a fetch that ends before its last entry costs a round trip.
const PART_BYTES: usize = MAX_FETCH_BYTES / 2;

#[derive(Default)]
pub(super) struct Lookahead {
    /// The totals of the full chunks so far.
    entry_count: usize,
    byte_count: usize,
    /// What remains of each fetch, with its supplier, in the order of the stream.
    fetches: Vec<(ReplicaId, FetchRange)>,
    /// The last entry of the last part.
    requested_sequence: u64,
    part_count: usize,
}

impl Lookahead {
    pub fn handle_reply(&mut self, reply: &FetchReply) {
        if reply.byte_count >= CHUNK_BYTES {
            self.entry_count += reply.entry_count;
            self.byte_count += reply.byte_count;
        }
        self.fetches.retain_mut(|(supplier, range)| {
            (*supplier, range.first) != (reply.source, reply.first)
                || range.skip_chunk(reply.entry_count, reply.byte_count).map(|remainder| *range = remainder).is_some()
        });
    }

    /// Forgets the fetches that start at `first` or earlier. Returns the one that starts at `first`.
    pub fn take_fetch(&mut self, first: u64) -> Option<(ReplicaId, FetchRange)> {
        self.fetches.extract_if(.., |(_, range)| range.first <= first).filter(|(_, range)| range.first == first).last()
    }

    pub fn forget_fetches(&mut self) {
        self.fetches.clear();
        self.requested_sequence = 0;
    }

    /// Returns the last entry of a part that starts at `first`. It precedes the fetches in flight after it.
    pub fn find_part_end(&self, first: u64) -> u64 {
        let entry_count = (PART_BYTES * self.entry_count).checked_div(self.byte_count);
        let end = entry_count.map_or(u64::MAX, |count| first + count.saturating_sub(1) as u64);
        self.fetches
            .iter()
            .map(|(_, range)| range.first)
            .filter(|&next| next > first)
            .fold(end, |end, next| end.min(next - 1))
    }

    /// Returns one more fetch for the entries after `current`, if there is room for it. `suppliers` take turns, and
    /// `find_run` returns the first and the last entry of the first missing run from its argument on.
    pub fn add_fetch(
        &mut self,
        current: FetchRange,
        suppliers: &[ReplicaId],
        find_run: impl Fn(u64) -> (u64, u64),
    ) -> Option<(ReplicaId, FetchRange)> {
        let (first, last) = find_run(self.requested_sequence.max(current.last) + 1);
        let last = last.min(self.find_part_end(first));
        if self.byte_count == 0 || self.fetches.len() >= MAX_LOOKAHEAD_COUNT || first > last {
            return None;
        }
        let supplier = suppliers[self.part_count.checked_rem(suppliers.len())?];
        (self.requested_sequence, self.part_count) = (last, self.part_count + 1);
        Some(
            *self
                .fetches
                .push_mut((supplier, FetchRange { first, last, max_bytes: MAX_FETCH_BYTES as u32, ..current })),
        )
    }
}
