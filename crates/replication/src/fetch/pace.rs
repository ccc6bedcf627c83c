//! Tells a slow link from a lost fetch. Repeating a fetch whose chunks are queued slows the link further, without end.

use latchdb_command::ReplicaId;

use super::{CHUNK_BYTES, FetchRange, FetchReply, MIN_FETCH_BYTES};
use crate::clock::{Micros, SECOND};

/// The timeout is this many times the recent wait for a chunk, within `MAX_TIMEOUT`.
const TIMEOUT_FACTOR: Micros = 3;
const MAX_TIMEOUT: Micros = 5 * SECOND;
const MAX_LATE_FETCH_COUNT: usize = 4;

/// A large fetch that has timed out, and may still be answered.
struct LateFetch {
    supplier: ReplicaId,
    range: FetchRange,
    /// When it was sent, or when its last chunk arrived.
    awaited_since: Micros,
    /// Until this time, it counts as arriving.
    expected_until: Micros,
}

#[derive(Default)]
pub(super) struct Pace {
    /// When the current fetch was sent, or when the last chunk arrived.
    awaited_since: Micros,
    /// The longest recent wait for a full chunk. Each further chunk lowers it.
    chunk_delay: Micros,
    late_fetches: Vec<LateFetch>,
}

impl Pace {
    pub fn get_min_timeout(&self) -> Micros {
        (TIMEOUT_FACTOR * self.chunk_delay).min(MAX_TIMEOUT)
    }

    /// Returns what the link carries in a second, and at least one chunk. A fetch cannot be cancelled, so a larger one would
    /// delay a state delta that replaces it.
    pub fn get_max_fetch_bytes(&self) -> u32 {
        let chunk_count = SECOND.checked_div(self.chunk_delay).unwrap_or(1).max(1);
        u32::try_from(chunk_count * CHUNK_BYTES as u64).unwrap_or(u32::MAX)
    }

    pub fn record_fetch(&mut self, now: Micros) {
        self.awaited_since = now;
    }

    pub fn record_timeout(&mut self, supplier: ReplicaId, range: FetchRange) {
        if range.max_bytes as usize > MIN_FETCH_BYTES {
            self.late_fetches
                .insert(0, LateFetch { supplier, range, awaited_since: self.awaited_since, expected_until: 0 });
            self.late_fetches.truncate(MAX_LATE_FETCH_COUNT);
        }
    }

    /// Whether a fetch that has timed out is being answered after all.
    pub fn is_late_fetch_arriving(&self, now: Micros) -> bool {
        self.late_fetches.iter().any(|fetch| now < fetch.expected_until)
    }

    pub fn handle_reply(&mut self, now: Micros, reply: &FetchReply) {
        let is_answered = |fetch: &LateFetch| (fetch.supplier, fetch.range.first) == (reply.source, reply.first);
        let late_fetch = self.late_fetches.iter().position(is_answered).map(|index| self.late_fetches.remove(index));
        if reply.byte_count < CHUNK_BYTES {
            return;
        }
        let awaited_since = std::mem::replace(&mut self.awaited_since, now);
        let delay = now - late_fetch.as_ref().map_or(awaited_since, |fetch| fetch.awaited_since);
        self.chunk_delay = delay.clamp(1, MAX_TIMEOUT).max(self.chunk_delay / 4 * 3);
        if let Some(range) = late_fetch.and_then(|fetch| fetch.range.skip_chunk(reply.entry_count, reply.byte_count)) {
            let expected_until = now + self.get_min_timeout();
            self.late_fetches
                .insert(0, LateFetch { supplier: reply.source, range, awaited_since: now, expected_until });
        }
    }
}
