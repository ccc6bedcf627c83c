//! The applied state of one stream, as checkpoints and state deltas carry it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use latchdb_command::{RegionId, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use super::forgotten::{ForgottenStreams, StreamIdSet};
use crate::checksummed::Checksummed;
use crate::entry::{Close, Descriptor};
use crate::membership::Membership;
use crate::validation::are_in_range;
use crate::watermark::{Scope, StreamBounds};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedState", into = "EncodedState")]
pub struct StreamState {
    pub descriptor: Descriptor,
    pub region: RegionId,
    /// The number of applied entries, `Close` included.
    pub sequence: u64,
    pub close: Checksummed<Option<Close>>,
    /// The bounds of the last applied batch, by scope.
    pub(super) bounds: [StreamBounds; 2],
    /// The timestamps of the last batch with any update, and of the last with a sealable one.
    pub(super) update_timestamp: Timestamp,
    pub(super) sealable_timestamp: Timestamp,
    pub(super) byte_count: u64,
    /// The streams that this one admitted, with its bounds at that batch.
    pub(super) admissions: Vec<(StreamId, [StreamBounds; 2])>,
    /// The streams that this one retired, with the sequence of that batch. One that a rollback has shortened since is also
    /// listed under the alias of its `Close`.
    pub(super) retirements: Vec<(u64, StreamId)>,
    /// The first batch that has retired a stream of which updates were lost afterwards, or whose increments a merge may
    /// have dropped.
    pub(super) first_stale_sequence: Option<u64>,
    /// Only in a genesis stream, whose size and update timestamps then include those of the forgotten streams.
    pub(super) forgotten: Option<Arc<ForgottenStreams>>,
}

#[derive(Serialize, Deserialize)]
struct EncodedState {
    position: (Descriptor, RegionId, u64),
    ending: EncodedEnding,
    totals: ([StreamBounds; 2], Timestamp, Timestamp, u64),
    admissions: Vec<(StreamId, [StreamBounds; 2])>,
    retirements: Vec<(u64, StreamId)>,
}

/// In postcard, the first two variants are the `Option<Close>` that storage version 1 has here.
#[derive(Serialize, Deserialize)]
enum EncodedEnding {
    Open,
    Closed(Close),
    ClosedGenesis(Close, ForgottenStreams),
    /// Since wire version 6. No genesis stream is stale.
    Stale(Option<Close>, u64),
    /// Since wire version 6.
    ClosedGenesisWithLengths(Close, ForgottenStreams, BTreeMap<StreamId, u64>),
}

impl From<StreamState> for EncodedState {
    fn from(state: StreamState) -> EncodedState {
        let ending = match (Option::clone(&state.close), state.forgotten) {
            (close, None) if let Some(sequence) = state.first_stale_sequence => EncodedEnding::Stale(close, sequence),
            (None, _) => EncodedEnding::Open,
            (Some(close), None) => EncodedEnding::Closed(close),
            (Some(close), Some(forgotten)) if !forgotten.unverified_lengths.is_empty() => {
                let lengths = forgotten.unverified_lengths.clone();
                EncodedEnding::ClosedGenesisWithLengths(close, Arc::unwrap_or_clone(forgotten), lengths)
            }
            (Some(close), Some(forgotten)) => EncodedEnding::ClosedGenesis(close, Arc::unwrap_or_clone(forgotten)),
        };
        EncodedState {
            position: (state.descriptor, state.region, state.sequence),
            ending,
            totals: (state.bounds, state.update_timestamp, state.sealable_timestamp, state.byte_count),
            admissions: state.admissions,
            retirements: state.retirements,
        }
    }
}

impl From<EncodedState> for StreamState {
    fn from(EncodedState { position, ending, totals, admissions, retirements }: EncodedState) -> StreamState {
        let (descriptor, region, sequence) = position;
        let mut state = StreamState { sequence, admissions, retirements, ..StreamState::new(descriptor, region) };
        (state.bounds, state.update_timestamp, state.sealable_timestamp, state.byte_count) = totals;
        let (close, forgotten) = match ending {
            EncodedEnding::Open => (None, None),
            EncodedEnding::Closed(close) => (Some(close), None),
            EncodedEnding::ClosedGenesis(close, forgotten) => (Some(close), Some(Arc::new(forgotten))),
            EncodedEnding::ClosedGenesisWithLengths(close, forgotten, unverified_lengths) => {
                (Some(close), Some(Arc::new(ForgottenStreams { unverified_lengths, ..forgotten })))
            }
            EncodedEnding::Stale(close, sequence) => {
                state.first_stale_sequence = Some(sequence);
                (close, None)
            }
        };
        StreamState { close: close.into(), forgotten, ..state }
    }
}

impl StreamState {
    pub(crate) fn new(descriptor: Descriptor, region: RegionId) -> StreamState {
        StreamState {
            descriptor,
            region,
            sequence: 0,
            close: None.into(),
            bounds: Default::default(),
            update_timestamp: 0,
            sealable_timestamp: 0,
            byte_count: 0,
            admissions: Vec::new(),
            retirements: Vec::new(),
            first_stale_sequence: None,
            forgotten: None,
        }
    }

    /// Returns the genesis stream of `region` in a cluster that starts from a backup taken at `timestamp`. The restored
    /// data counts as its one batch. No replica can supply that batch, so an empty replica requests a state delta.
    pub fn new_restored(membership: &Membership, region: RegionId, timestamp: Timestamp) -> StreamState {
        StreamState {
            sequence: 1,
            bounds: [StreamBounds { timestamp, watermark: 0 }; 2],
            update_timestamp: timestamp,
            sealable_timestamp: timestamp,
            byte_count: 1,
            ..StreamState::new(membership.get_genesis_descriptor(region), region)
        }
    }

    /// Returns the admitted streams and the successor, each with this stream's bounds at the entry that names it.
    pub(super) fn list_edges(&self) -> impl Iterator<Item = (StreamId, [StreamBounds; 2])> {
        let named = self.close.iter().flat_map(Close::list_named_streams).map(|target| (target.stream, self.bounds));
        self.admissions.iter().copied().chain(named)
    }

    /// A genesis stream has the forgotten streams of its region.
    pub fn get_forgotten_ids(&self) -> Option<&StreamIdSet> {
        Some(&self.forgotten.as_ref()?.ids)
    }

    pub fn get_position(&self) -> (StreamId, u64) {
        (self.descriptor.stream, self.sequence)
    }

    pub fn get_batch_count(&self) -> u64 {
        self.close.as_ref().map_or(self.sequence, |close| close.length)
    }

    /// Returns the size of the applied entries.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_count
    }

    pub fn get_timestamp(&self) -> Timestamp {
        self.bounds[0].timestamp
    }

    /// Returns the watermark that the last applied batch announced.
    pub fn get_announced_watermark(&self, scope: Scope) -> Timestamp {
        self.bounds[scope.get_index()].watermark
    }

    /// Returns the timestamp of the last applied batch that is not empty.
    pub fn get_update_timestamp(&self) -> Timestamp {
        self.update_timestamp
    }
}

/// Whether the table `streams` of a snapshot names only known replicas, lists every stream that it refers to, and has
/// no number that could overflow.
pub fn are_valid_streams(streams: &[StreamState], membership: &Membership) -> bool {
    let ids: BTreeSet<StreamId> = streams.iter().map(|state| state.descriptor.stream).collect();
    let byte_count = streams.iter().map(|state| state.byte_count).fold(0, u64::saturating_add);
    let forgotten = Vec::from_iter(streams.iter().filter_map(StreamState::get_forgotten_ids));
    let is_known = |stream: StreamId| ids.contains(&stream) || forgotten.iter().any(|ids| ids.contains(stream));
    ids.len() == streams.len()
        && are_in_range([byte_count])
        && streams.iter().all(|state| {
            membership.is_valid_descriptor(&state.descriptor)
                && membership.get_stream_region(state.descriptor.stream) == state.region
                && are_in_range([
                    state.sequence,
                    state.get_timestamp(),
                    state.update_timestamp,
                    state.sealable_timestamp,
                ])
                && state.close.as_ref().is_none_or(|close| membership.is_valid_close(close))
                && state.list_edges().all(|(target, _)| is_known(target))
                && state.forgotten.iter().flat_map(|forgotten| forgotten.roots.keys()).all(|root| ids.contains(root))
        })
}
