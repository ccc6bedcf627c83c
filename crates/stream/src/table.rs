//! The applied state of every stream. It is a function of the frontier, except for which streams are forgotten.

mod adoption;
mod finality;
mod forgetting;
mod forgotten;
mod frontiers;
mod merging;
mod placeholders;
mod retirement;
mod state;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use latchdb_command::{RegionId, ReplicaId, StreamId, Timestamp};

pub use self::finality::BlockingStream;
pub use self::forgotten::StreamIdSet;
pub(crate) use self::frontiers::FORGOTTEN_SEQUENCE;
pub use self::frontiers::{get_close_alias, get_urgent_alias};
pub use self::merging::{RegionReport, RegionState, RegionSurvey};
pub use self::state::{StreamState, are_valid_streams};
use crate::counted::CountedStreams;
use crate::entry::{Batch, Close, Descriptor, Entry};
use crate::membership::Membership;
use crate::stream_map::StreamMap;
use crate::watermark::{Scope, StreamBounds};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchOutcome {
    Undecided,
    Applied,
    /// The stream closed before this batch, so no replica will ever apply it.
    Discarded,
    /// The batch is applied or discarded, and its stream is forgotten.
    Forgotten,
}

/// Random bits of the first stream of a region, which the `Close` of its genesis stream names.
type HistoryId = [u8; 4];
const UNKNOWN_HISTORY: HistoryId = [0; 4];

fn compute_history_id(genesis_close: &Close) -> HistoryId {
    genesis_close.successor.map_or(UNKNOWN_HISTORY, |first| (first.stream.0 as u32).max(1).to_le_bytes())
}

#[derive(Debug, Default)]
pub struct StreamTable {
    streams: Vec<StreamState>,
    indexes: StreamMap<usize>,
    /// The streams that are not retired.
    active: BTreeMap<StreamId, usize>,
    /// Parallel to `streams`: the number of applied batches that have retired each.
    retirement_counts: Vec<u32>,
    /// The genesis stream of each region. Those of the first `initial_region_count` regions are the global roots.
    genesis_indexes: Vec<usize>,
    initial_region_count: usize,
    /// By region, identifies the `Close` of its genesis stream, which may be only bound and not applied yet.
    history_ids: Vec<HistoryId>,
    /// The streams whose `Close` has a `Loss`.
    lossy_indexes: Vec<usize>,
    counted: CountedStreams,
    /// The admissions of another region's streams that this table has no descriptor of, because the table that it adopted
    /// them from had forgotten those. Each has the index of its stream, and counts like the stream that it names.
    unresolved_admissions: Vec<(usize, StreamId, [StreamBounds; 2])>,
    global_bounds: StreamBounds,
    regional_bounds: Vec<StreamBounds>,
    region_bytes: Vec<u64>,
    max_timestamp: Timestamp,
    update_timestamp: Timestamp,
    sealable_timestamp: Timestamp,
    version: u64,
    refreshed_version: u64,
}

impl StreamTable {
    pub fn new(membership: &Membership, initial_region_count: usize) -> StreamTable {
        let mut table = StreamTable { initial_region_count, ..StreamTable::default() };
        table.add_regions(membership);
        table
    }

    /// Adds the genesis streams of the regions that are new in `membership`.
    pub fn add_regions(&mut self, membership: &Membership) {
        for region in membership.list_regions().skip(self.genesis_indexes.len()) {
            let index = self.insert_stream(membership.get_genesis_descriptor(region), region);
            self.genesis_indexes.push(index);
            self.region_bytes.push(0);
            self.history_ids.push(UNKNOWN_HISTORY);
        }
        self.recount_streams();
    }

    fn insert_stream(&mut self, descriptor: Descriptor, region: RegionId) -> usize {
        *self.indexes.entry(descriptor.stream).or_insert_with(|| {
            self.active.insert(descriptor.stream, self.streams.len());
            self.streams.push(StreamState::new(descriptor, region));
            self.retirement_counts.push(0);
            self.counted.add_stream(region);
            self.streams.len() - 1
        })
    }

    pub fn get_stream(&self, stream: StreamId) -> Option<&StreamState> {
        self.indexes.get(&stream).map(|&index| &self.streams[index])
    }

    pub fn list_lossy_closes(&self) -> impl Iterator<Item = &Close> {
        self.lossy_indexes.iter().filter_map(|&index| self.streams[index].close.as_ref())
    }

    pub fn get_close(&self, stream: StreamId) -> Option<&Close> {
        self.get_stream(stream)?.close.as_ref()
    }

    /// Whether the `Close` of `stream` is applied. Unlike `get_close`, this includes forgotten streams.
    pub fn is_closed(&self, stream: StreamId) -> bool {
        self.get_stream(stream).map_or_else(|| self.is_forgotten(stream), |state| state.close.is_some())
    }

    pub fn get_batch_outcome(&self, stream: StreamId, sequence: u64) -> BatchOutcome {
        match self.get_stream(stream).or_else(|| self.resolve_stale_alias(stream)) {
            Some(state) if sequence <= state.get_batch_count() => BatchOutcome::Applied,
            Some(state) if state.close.is_some() => BatchOutcome::Discarded,
            None if self.is_forgotten(stream) => BatchOutcome::Forgotten,
            // The alias of a `Close` reaches a barrier through the positions of a state delta.
            None if self.is_applied_close_alias(stream) => BatchOutcome::Discarded,
            _ => BatchOutcome::Undecided,
        }
    }

    /// Returns every stream that is not forgotten.
    pub fn get_streams(&self) -> &[StreamState] {
        &self.streams
    }

    pub fn list_active_streams(&self) -> impl Iterator<Item = &StreamState> {
        self.active.values().map(|&index| &self.streams[index])
    }

    /// Returns a stream that must be applied through its `Close` before `entry`.
    pub fn find_missing_dependency(&self, entry: &Entry) -> Option<StreamId> {
        let Entry::Batch(Batch { control: Some(control), .. }) = entry else { return None };
        control.list_retirements().map(|(stream, _)| stream).find(|&stream| !self.is_closed(stream))
    }

    /// Applies the next entry of its stream. Call `refresh_watermarks` after a run of entries.
    pub fn apply_entry(&mut self, entry: &Entry, membership: &Membership) {
        let region = membership.get_stream_region(entry.get_stream());
        let index = match entry {
            Entry::Batch(batch) => self.apply_batch(batch, region, membership),
            Entry::Close(close) => {
                let index = self.insert_stream(close.descriptor, region);
                self.streams[index].close = Some(Close::clone(close)).into();
                self.lossy_indexes.extend(close.loss.map(|_| index));
                self.counted.close_stream(index);
                for &target in close.list_named_streams() {
                    self.add_edge(index, target, region, self.streams[index].bounds);
                }
                if close.descriptor.is_genesis() {
                    self.update_history_ids();
                }
                index
            }
        };
        let state = &mut self.streams[index];
        assert_eq!(entry.get_sequence(), state.sequence + 1, "entry out of order in {:?}", state.descriptor);
        state.sequence += 1;
        state.byte_count += entry.get_size() as u64;
        self.region_bytes[usize::from(region.0)] += entry.get_size() as u64;
        self.version += 1;
    }

    fn apply_batch(&mut self, batch: &Batch, region: RegionId, membership: &Membership) -> usize {
        let index = match batch.control.as_ref().and_then(|control| control.descriptor) {
            Some(descriptor) => self.insert_stream(descriptor, region),
            None => self.indexes[&batch.stream],
        };
        let bounds = Scope::BOTH.map(|scope| batch.get_bounds(scope));
        if let Some(control) = &batch.control {
            for admitted in &control.admitted {
                let admitted_region = membership.get_stream_region(admitted.stream);
                self.add_edge(index, *admitted, admitted_region, bounds);
                // A replica that adopts only this region may not have forgotten the stream of another.
                if admitted_region != region || !self.is_forgotten(admitted.stream) {
                    self.streams[index].admissions.push((admitted.stream, bounds));
                }
            }
            self.apply_retirements(index, batch.sequence, control);
        }
        let state = &mut self.streams[index];
        assert!(state.close.is_none(), "batch {} follows the close of {:?}", batch.sequence, state.descriptor);
        state.bounds = bounds;
        self.counted.raise_bounds(index, region, bounds);
        if !batch.payload.is_empty() {
            state.update_timestamp = batch.timestamp;
        }
        if batch.has_sealable_update {
            state.sealable_timestamp = batch.timestamp;
        }
        self.observe_timestamps(index);
        index
    }

    /// Records that the stream at index `source` names `target`, a stream of `region`, when it has `bounds`.
    fn add_edge(&mut self, source: usize, target: Descriptor, region: RegionId, bounds: [StreamBounds; 2]) {
        if !self.is_forgotten(target.stream) {
            let target = self.insert_stream(target, region);
            self.counted.add_edge(source, target, bounds, |index| self.streams[index].bounds);
        }
    }

    /// Returns the timestamp of the last applied batch in the open streams of `origin`, or 0.
    pub fn get_origin_timestamp(&self, origin: ReplicaId) -> Timestamp {
        let active = self.active.range(StreamId::new(origin, 0)..=StreamId::new(origin, u64::MAX));
        let open = active.map(|(_, &index)| &self.streams[index]).filter(|state| state.close.is_none());
        open.map(StreamState::get_timestamp).max().unwrap_or(0)
    }

    fn observe_timestamps(&mut self, index: usize) {
        let state = &self.streams[index];
        self.max_timestamp = self.max_timestamp.max(state.get_timestamp());
        self.update_timestamp = self.update_timestamp.max(state.update_timestamp);
        self.sealable_timestamp = self.sealable_timestamp.max(state.sealable_timestamp);
    }

    fn update_history_ids(&mut self) {
        for region in self.list_regions() {
            let genesis = &self.streams[self.genesis_indexes[usize::from(region.0)]];
            let history_id = genesis.close.as_ref().map_or(UNKNOWN_HISTORY, compute_history_id);
            if history_id != UNKNOWN_HISTORY {
                self.history_ids[usize::from(region.0)] = history_id;
            }
        }
    }

    /// Returns the streams of `region` that have holders, and no applied `Close`.
    pub fn list_open_streams(&self, region: RegionId) -> impl Iterator<Item = &StreamState> {
        let open = self.counted.get_open_streams(region).iter().map(|&index| &self.streams[index]);
        open.filter(|state| !state.descriptor.is_placeholder())
    }

    /// Returns the genesis stream of `region`, unless it is closed.
    pub fn find_open_genesis(&self, region: RegionId) -> Option<Descriptor> {
        let genesis = &self.streams[self.genesis_indexes[usize::from(region.0)]];
        genesis.close.is_none().then_some(genesis.descriptor)
    }

    /// Returns the genesis streams of the regions that have started, and that count only through an admission.
    pub(crate) fn list_added_regions(&self) -> impl Iterator<Item = Descriptor> {
        let added = self.genesis_indexes.iter().skip(self.initial_region_count).map(|&index| &self.streams[index]);
        added.filter(|genesis| genesis.close.is_some()).map(|genesis| genesis.descriptor)
    }

    /// Returns the regions of which this table has streams.
    pub fn list_regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.genesis_indexes.len() as u8).map(RegionId)
    }

    /// Returns the argument for a peer's `bind_histories`.
    pub fn get_history_ids(&self) -> &[u8] {
        self.history_ids.as_flattened()
    }

    /// Returns the last bits of the ID of the stream that starts the history of `region`, if that is known.
    pub fn find_history_id(&self, region: RegionId) -> Option<u32> {
        Some(self.history_ids[usize::from(region.0)]).filter(|&id| id != UNKNOWN_HISTORY).map(u32::from_le_bytes)
    }

    /// Adopts those of a peer's `history_ids` that are unknown here, so that no later message can bring entries of
    /// another history. Call it before that peer's message is handled.
    ///
    /// Fails with a region whose genesis stream has another `Close` at the peer, and then adopts nothing.
    pub fn bind_histories(&mut self, history_ids: &[u8]) -> Result<(), RegionId> {
        let peer_ids = history_ids.as_chunks().0;
        let mut pairs = self.history_ids.iter().zip(peer_ids);
        if let Some(index) = pairs.position(|(own, other)| own != other && ![own, other].contains(&&UNKNOWN_HISTORY)) {
            return Err(RegionId(index as u8));
        }
        for (own, other) in self.history_ids.iter_mut().zip(peer_ids).filter(|(own, _)| **own == UNKNOWN_HISTORY) {
            *own = *other;
        }
        Ok(())
    }

    /// Adopts the history that a logged `close` starts, if any. The other records of that log belong to it.
    pub fn bind_logged_history(&mut self, close: &Close, membership: &Membership) {
        let own = &mut self.history_ids[usize::from(membership.get_stream_region(close.descriptor.stream).0)];
        if close.descriptor.is_genesis() && *own == UNKNOWN_HISTORY {
            *own = compute_history_id(close);
        }
    }

    /// Whether `region` is an initial one, and lacks the batch that a restore would have put into its genesis stream.
    pub fn lacks_restored_batch(&self, region: RegionId) -> bool {
        let index = usize::from(region.0);
        index < self.initial_region_count && self.streams[self.genesis_indexes[index]].sequence == 0
    }

    /// Returns the size of the applied entries of each region.
    pub fn get_region_bytes(&self) -> &[u64] {
        &self.region_bytes
    }

    pub fn get_max_timestamp(&self) -> Timestamp {
        self.max_timestamp
    }

    /// Returns the timestamp of the newest applied update.
    pub fn get_update_timestamp(&self) -> Timestamp {
        self.update_timestamp
    }

    /// Returns the timestamp of the newest applied update to a sealable key, which bounds every close timestamp.
    pub fn get_sealable_timestamp(&self) -> Timestamp {
        self.sealable_timestamp
    }

    /// Returns a number that increases with every change.
    pub fn get_version(&self) -> u64 {
        self.version
    }
}
