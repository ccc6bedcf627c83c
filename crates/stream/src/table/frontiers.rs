//! Relates frontiers and session tokens to the table. They omit the retired streams that they imply.

use latchdb_command::{Frontier, RegionSet, StreamId};

use super::{StreamState, StreamTable};
use crate::stream_map::StreamMap;

/// The position of a forgotten stream. No message may carry it, since a receiver would take its batches as committed.
pub(crate) const FORGOTTEN_SEQUENCE: u64 = 1 << 62;

/// Returns the ID under which session tokens name the lossy or unverified `Close` of `stream`, and conversely. No stream
/// has that ID; see `is_unused_id`.
pub fn get_close_alias(stream: StreamId) -> StreamId {
    StreamId(stream.0 ^ (1 << 35))
}

/// Returns the ID under which a session token covers only the urgent sections of `stream`, and conversely.
pub fn get_urgent_alias(stream: StreamId) -> StreamId {
    StreamId(stream.0 ^ (1 << 34))
}

/// Returns the ID under which session tokens name `stream` once it is stale, and conversely.
fn get_stale_alias(stream: StreamId) -> StreamId {
    StreamId(stream.0 ^ (1 << 33))
}

impl StreamTable {
    /// Returns the stream whose ID, urgent alias or stale alias is `id`.
    pub fn resolve_stream(&self, id: StreamId) -> Option<&StreamState> {
        self.get_stream(id).or_else(|| self.get_stream(get_urgent_alias(id))).or_else(|| self.resolve_stale_alias(id))
    }

    pub(super) fn resolve_stale_alias(&self, id: StreamId) -> Option<&StreamState> {
        self.get_stream(get_stale_alias(id))
    }

    fn is_forgotten_id(&self, id: StreamId) -> bool {
        self.is_forgotten(id) || self.is_forgotten(get_urgent_alias(id))
    }

    /// An urgent or stale alias has the sequence of its stream. The alias of a `Close` is at 1 once that is applied.
    pub fn get_sequence(&self, stream: StreamId) -> u64 {
        match self.resolve_stream(stream) {
            Some(state) => state.sequence,
            None if self.is_forgotten_id(stream) => FORGOTTEN_SEQUENCE,
            None => self.is_applied_close_alias(stream).into(),
        }
    }

    pub(super) fn is_applied_close_alias(&self, id: StreamId) -> bool {
        self.is_closed(get_close_alias(id))
    }

    /// Whether a new stream may have the ID `stream`: it is not that of a known stream, or an alias of one.
    pub fn is_unused_id(&self, stream: StreamId) -> bool {
        [stream, get_close_alias(stream)]
            .iter()
            .all(|&id| self.resolve_stream(id).is_none() && !self.is_forgotten_id(id))
    }

    /// Whether `sequence`, from a session frontier, is that of a batch which a lossy `Close` has given up.
    pub fn is_lost_position(&self, stream: StreamId, sequence: u64) -> bool {
        !self.lossy_indexes.is_empty()
            && self
                .resolve_stream(stream)
                .and_then(|state| state.close.as_ref())
                .is_some_and(|close| close.loss.is_some() && sequence > close.length)
    }

    /// Whether `sequence`, from a session frontier, precedes a loss and implies a retired stream that this loss has affected.
    pub fn is_stale_position(&self, stream: StreamId, sequence: u64) -> bool {
        self.resolve_stream(stream).is_some_and(|state| {
            state.first_stale_sequence.is_some_and(|first| sequence >= first)
                && stream != get_stale_alias(state.descriptor.stream)
        })
    }

    /// Whether `sequence`, from a session frontier, is that of a batch beyond an unverified `Close`, which only an undetected
    /// rollback can have lost.
    pub fn is_rolled_back_position(&self, id: StreamId, sequence: u64) -> bool {
        let length = match self.resolve_stream(id) {
            Some(state) if state.close.is_none() => None,
            Some(state) => self.find_unverified_length(state.descriptor.stream),
            None => self.find_unverified_length(id).or_else(|| self.find_unverified_length(get_urgent_alias(id))),
        };
        length.is_some_and(|length| sequence > length)
    }

    /// Whether this table has every batch that `sequence`, from a session frontier, covers or implies.
    pub fn covers_session_position(&self, stream: StreamId, sequence: u64) -> bool {
        self.get_sequence(stream) >= sequence
            && !self.is_lost_position(stream, sequence)
            && !self.is_stale_position(stream, sequence)
            && !self.is_rolled_back_position(stream, sequence)
    }

    /// Whether `sequence`, from an expanded frontier, includes the `Close` of `stream`.
    pub(crate) fn includes_close(&self, stream: StreamId, sequence: u64) -> bool {
        self.is_closed(stream) && sequence >= self.get_sequence(stream)
    }

    /// Returns the positions of the streams that are not retired, which imply those of the others.
    pub fn get_frontier(&self) -> Frontier {
        self.list_active_streams().map(StreamState::get_position).collect()
    }

    /// Returns the frontier for a session token. A lossy or unverified `Close` may have the sequence of a lost batch that
    /// some session has seen, so it appears under an alias instead. So does a stale stream.
    ///
    /// A stale stream cannot become stale again, so the streams that it has retired appear too.
    pub fn get_session_frontier(&self) -> Frontier {
        let list_positions = |state: &StreamState| {
            let stream = state.descriptor.stream;
            let id = if state.first_stale_sequence.is_some() { get_stale_alias(stream) } else { stream };
            let aliased = state.close.as_ref().filter(|close| close.is_unverified || close.loss.is_some());
            let close_position = aliased.map(|_| (get_close_alias(stream), 1));
            close_position.into_iter().chain([(id, aliased.map_or(state.sequence, |close| close.length))])
        };
        let affected = self.collect_affected_streams(self.list_active_streams().filter(|state| !state.is_intact()));
        let intact = self.list_active_streams().filter(|state| state.is_intact());
        intact.chain(affected.into_values()).flat_map(list_positions).collect()
    }

    /// Returns the position of every stream that is not forgotten.
    pub fn get_full_frontier(&self) -> Frontier {
        self.streams.iter().map(StreamState::get_position).collect()
    }

    pub fn dominates(&self, frontier: &Frontier) -> bool {
        frontier.get_positions().iter().all(|&(stream, sequence)| self.get_sequence(stream) >= sequence)
    }

    /// Returns the streams of `regions` that no batch within `frontier` is known to have retired, directly or through
    /// another retired stream. Each comes before those that it retired.
    ///
    /// The cost follows the size of the result: a retired stream is visited only if none of its retirements is implied.
    pub fn list_unimplied_streams(&self, frontier: &Frontier, regions: RegionSet) -> Vec<&StreamState> {
        let mut unimplied = Vec::from_iter(self.list_active_streams().filter(|state| regions.contains(state.region)));
        let mut remaining_counts = StreamMap::default();
        let mut visited_count = 0;
        while let Some(&state) = unimplied.get(visited_count) {
            visited_count += 1;
            let sequence = frontier.get_sequence(state.descriptor.stream);
            for (_, retired) in state.retirements.iter().rev().take_while(|retirement| retirement.0 > sequence) {
                let Some(&index) = self.indexes.get(retired) else { continue };
                match remaining_counts.remove(retired).unwrap_or(self.retirement_counts[index]) - 1 {
                    0 => unimplied.push(&self.streams[index]),
                    count => remaining_counts.extend([(*retired, count)]),
                }
            }
        }
        unimplied
    }

    /// Adds to `frontier` those of `streams` that it is known to imply. Of a region's forgotten streams, that is all
    /// or none.
    pub fn expand_frontier(&self, frontier: &Frontier, streams: impl IntoIterator<Item = StreamId>) -> Frontier {
        let named = frontier.list_streams().filter_map(|stream| self.get_stream(stream));
        let regions: RegionSet = named.map(|state| state.region).collect();
        let unimplied = self.list_unimplied_streams(frontier, regions);
        let lacks_forgotten_stream = |state: &&&StreamState| {
            let sequence = frontier.get_sequence(state.descriptor.stream);
            state.retirements.iter().any(|&(retired_at, retired)| retired_at > sequence && self.is_forgotten(retired))
        };
        let covered_regions =
            regions.difference(unimplied.iter().filter(lacks_forgotten_stream).map(|state| state.region).collect());
        let find_position = |stream| match self.get_stream(stream) {
            Some(state) => regions.contains(state.region).then(|| state.get_position()),
            None => {
                covered_regions.contains(self.find_forgotten_region(stream)?).then_some((stream, FORGOTTEN_SEQUENCE))
            }
        };
        let mut implied: StreamMap<u64> = streams.into_iter().filter_map(find_position).collect();
        for state in unimplied {
            implied.remove(&state.descriptor.stream);
        }
        frontier.get_positions().iter().copied().chain(implied).collect()
    }
}
