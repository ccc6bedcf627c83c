//! What remains of the forgotten streams of one region.

use std::collections::BTreeMap;

use latchdb_command::StreamId;
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use crate::watermark::StreamBounds;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct ForgottenStreams {
    pub ids: StreamIdSet,
    /// By scope, what each remaining stream inherits through forgotten ones.
    pub roots: BTreeMap<StreamId, [Option<StreamBounds>; 2]>,
    /// For each forgotten successor of a remaining stream, the first remaining stream on its chain of successors.
    pub successors: BTreeMap<StreamId, StreamId>,
    /// The length of each stream whose `Close` was unverified. `EncodedEnding` stores it.
    #[serde(skip)]
    pub unverified_lengths: BTreeMap<StreamId, u64>,
}

/// An exact set. A process gives its streams consecutive IDs, so they take one range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedRanges", into = "EncodedRanges")]
pub struct StreamIdSet(RangeInclusiveSet<u64>);

/// The first ID of each range, and the number of further ones.
type EncodedRanges = Vec<(u64, u64)>;

impl From<StreamIdSet> for EncodedRanges {
    fn from(ids: StreamIdSet) -> EncodedRanges {
        ids.0.iter().map(|range| (*range.start(), range.end() - range.start())).collect()
    }
}

impl From<EncodedRanges> for StreamIdSet {
    fn from(ranges: EncodedRanges) -> StreamIdSet {
        StreamIdSet(ranges.into_iter().map(|(first, count)| first..=first.saturating_add(count)).collect())
    }
}

impl StreamIdSet {
    pub fn contains(&self, stream: StreamId) -> bool {
        self.0.contains(&stream.0)
    }

    pub fn list_streams(&self) -> impl Iterator<Item = StreamId> {
        self.0.iter().cloned().flatten().map(StreamId)
    }

    pub fn get_range_count(&self) -> usize {
        self.0.len()
    }

    pub(super) fn insert_stream(&mut self, stream: StreamId) {
        self.0.insert(stream.0..=stream.0);
    }

    pub(super) fn insert_streams(&mut self, other: &StreamIdSet) {
        self.0.extend(other.0.iter().cloned());
    }

    /// Returns the streams that `other` lacks.
    pub(super) fn list_difference<'a>(&'a self, other: &'a StreamIdSet) -> impl Iterator<Item = StreamId> {
        self.0.iter().flat_map(|range| other.0.gaps(range)).flatten().map(StreamId)
    }
}
