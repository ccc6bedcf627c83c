//! The applied state of every stream. All of it is a function of the frontier.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::counted::CountedStreams;
use crate::entry::{Batch, Close, Descriptor, Entry};
use crate::membership::Membership;
use crate::stream_map::StreamMap;
use crate::validation::are_in_range;
use crate::watermark::{Scope, StreamBounds};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StreamState {
    pub descriptor: Descriptor,
    pub region: RegionId,
    /// The number of applied entries, `Close` included.
    pub sequence: u64,
    pub close: Option<Close>,
    /// The bounds of the last applied batch, by scope.
    bounds: [StreamBounds; 2],
    /// The timestamps of the last batch with any update, and of the last with a sealable one.
    update_timestamp: Timestamp,
    sealable_timestamp: Timestamp,
    byte_count: u64,
    /// The streams that this one admitted, with its bounds at that batch.
    admissions: Vec<(StreamId, [StreamBounds; 2])>,
    /// The streams that this one retired, with the sequence of that batch.
    retirements: Vec<(u64, StreamId)>,
}

impl StreamState {
    fn new(descriptor: Descriptor, region: RegionId) -> StreamState {
        StreamState {
            descriptor,
            region,
            sequence: 0,
            close: None,
            bounds: Default::default(),
            update_timestamp: 0,
            sealable_timestamp: 0,
            byte_count: 0,
            admissions: Vec::new(),
            retirements: Vec::new(),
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
    fn list_edges(&self) -> impl Iterator<Item = (StreamId, [StreamBounds; 2])> {
        let successor = self.close.and_then(|close| close.successor).map(|next| (next.stream, self.bounds));
        self.admissions.iter().copied().chain(successor)
    }

    fn compute_history_id(&self) -> HistoryId {
        let successor = self.close.and_then(|close| close.successor);
        successor.map_or(UNKNOWN_HISTORY, |first| (first.stream.0 as u32).max(1).to_le_bytes())
    }

    pub fn get_position(&self) -> (StreamId, u64) {
        (self.descriptor.stream, self.sequence)
    }

    pub fn get_batch_count(&self) -> u64 {
        self.close.map_or(self.sequence, |close| close.length)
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
                && state.close.is_none_or(|close| membership.is_valid_close(&close))
                && state.list_edges().all(|(target, _)| ids.contains(&target))
        })
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchOutcome {
    Undecided,
    Applied,
    /// The stream closed before this batch, so no replica will ever apply it.
    Discarded,
}

/// A counted stream that holds a finality watermark back.
#[derive(Clone, Debug)]
pub struct BlockingStream {
    pub descriptor: Descriptor,
    pub lag_us: u64,
}

impl BlockingStream {
    pub fn get_origin(&self) -> ReplicaId {
        self.descriptor.stream.get_origin()
    }
}

/// Returns the ID under which session tokens name the lossy `Close` of `stream`, and conversely. No stream has that
/// ID; see `is_unused_id`.
fn get_close_alias(stream: StreamId) -> StreamId {
    StreamId(stream.0 ^ (1 << 35))
}

/// Returns the ID under which a session token covers only the urgent sections of `stream`, and conversely.
pub fn get_urgent_alias(stream: StreamId) -> StreamId {
    StreamId(stream.0 ^ (1 << 34))
}

/// Random bits of the first stream of a region. It is `UNKNOWN_HISTORY` until the `Close` that names it is applied.
type HistoryId = [u8; 4];
const UNKNOWN_HISTORY: HistoryId = [0; 4];

#[derive(Debug, Default)]
pub struct StreamTable {
    streams: Vec<StreamState>,
    indexes: StreamMap<usize>,
    /// The streams that are not retired.
    active: BTreeMap<StreamId, usize>,
    /// Parallel to `streams`: the number of applied batches that have retired each.
    retirement_counts: Vec<u32>,
    /// By origin, the last timestamp over its closed streams.
    closed_timestamps: BTreeMap<ReplicaId, Timestamp>,
    /// The genesis stream of each region. Those of the first `initial_region_count` regions are the global roots.
    genesis_indexes: Vec<usize>,
    initial_region_count: usize,
    /// By region, identifies the `Close` of its genesis stream.
    history_ids: Vec<HistoryId>,
    /// The streams whose `Close` has a `Loss`.
    lossy_indexes: Vec<usize>,
    counted: CountedStreams,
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

    /// Returns the stream whose ID or urgent alias is `id`.
    pub fn resolve_stream(&self, id: StreamId) -> Option<&StreamState> {
        self.get_stream(id).or_else(|| self.get_stream(get_urgent_alias(id)))
    }

    /// An urgent alias has the sequence of its stream. The alias of a lossy `Close` is at 1 once that is applied.
    pub fn get_sequence(&self, stream: StreamId) -> u64 {
        match self.resolve_stream(stream) {
            Some(state) => state.sequence,
            None => self.get_close(get_close_alias(stream)).is_some_and(|close| close.loss.is_some()).into(),
        }
    }

    /// Whether a new stream may have the ID `stream`: it is not that of a known stream, or an alias of one.
    pub fn is_unused_id(&self, stream: StreamId) -> bool {
        [stream, get_close_alias(stream)].iter().all(|&id| self.resolve_stream(id).is_none())
    }

    pub fn list_lossy_closes(&self) -> impl Iterator<Item = &Close> {
        self.lossy_indexes.iter().filter_map(|&index| self.streams[index].close.as_ref())
    }

    /// Whether `sequence`, from a session frontier, is that of a batch which a lossy `Close` has given up.
    pub fn is_lost_position(&self, stream: StreamId, sequence: u64) -> bool {
        !self.lossy_indexes.is_empty()
            && self
                .resolve_stream(stream)
                .and_then(|state| state.close)
                .is_some_and(|close| close.loss.is_some() && sequence > close.length)
    }

    pub fn get_close(&self, stream: StreamId) -> Option<Close> {
        self.get_stream(stream)?.close
    }

    pub fn get_batch_outcome(&self, stream: StreamId, sequence: u64) -> BatchOutcome {
        match self.get_stream(stream) {
            Some(state) if sequence <= state.get_batch_count() => BatchOutcome::Applied,
            Some(state) if state.close.is_some() => BatchOutcome::Discarded,
            _ => BatchOutcome::Undecided,
        }
    }

    /// Returns every stream, retired ones included.
    pub fn get_streams(&self) -> &[StreamState] {
        &self.streams
    }

    pub(crate) fn list_active_indexes(&self) -> impl Iterator<Item = usize> {
        self.active.values().copied()
    }

    pub fn list_active_streams(&self) -> impl Iterator<Item = &StreamState> {
        self.list_active_indexes().map(|index| &self.streams[index])
    }

    /// Returns the positions of the streams that are not retired, which imply those of the others.
    pub fn get_frontier(&self) -> Frontier {
        self.list_active_streams().map(StreamState::get_position).collect()
    }

    /// Returns the frontier for a session token. A lossy `Close` may have the sequence of a lost batch that some session
    /// has seen, so it appears under an alias instead.
    pub fn get_session_frontier(&self) -> Frontier {
        let get_position = |state: &StreamState| match &state.close {
            Some(close) if close.loss.is_some() => (get_close_alias(state.descriptor.stream), 1),
            _ => (state.descriptor.stream, state.sequence),
        };
        self.list_active_streams().map(get_position).collect()
    }

    /// Returns the position of every stream, retired ones included.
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

    /// Adds to `frontier` those of `streams` that it is known to imply.
    pub fn expand_frontier(&self, frontier: &Frontier, streams: impl IntoIterator<Item = StreamId>) -> Frontier {
        let named = frontier.list_streams().filter_map(|stream| self.get_stream(stream));
        let regions: RegionSet = named.map(|state| state.region).collect();
        let states = streams.into_iter().filter_map(|stream| self.get_stream(stream));
        let mut implied: StreamMap<u64> =
            states.filter(|state| regions.contains(state.region)).map(StreamState::get_position).collect();
        for state in self.list_unimplied_streams(frontier, regions) {
            implied.remove(&state.descriptor.stream);
        }
        frontier.get_positions().iter().copied().chain(implied).collect()
    }

    /// Returns a stream that must be applied through its `Close` before `entry`.
    pub fn find_missing_dependency(&self, entry: &Entry) -> Option<StreamId> {
        let Entry::Batch(Batch { control: Some(control), .. }) = entry else { return None };
        control.retired.iter().copied().find(|&stream| self.get_close(stream).is_none())
    }

    /// Applies the next entry of its stream. Call `refresh_watermarks` after a run of entries.
    pub fn apply_entry(&mut self, entry: &Entry, membership: &Membership) {
        let region = membership.get_stream_region(entry.get_stream());
        let index = match entry {
            Entry::Batch(batch) => self.apply_batch(batch, region, membership),
            Entry::Close(close) => {
                let index = self.insert_stream(close.descriptor, region);
                self.streams[index].close = Some(**close);
                self.lossy_indexes.extend(close.loss.map(|_| index));
                self.counted.close_stream(index);
                self.record_closed_timestamp(index);
                if let Some(successor) = close.successor {
                    self.add_edge(index, successor, region, self.streams[index].bounds);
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
                self.add_edge(index, *admitted, membership.get_stream_region(admitted.stream), bounds);
                self.streams[index].admissions.push((admitted.stream, bounds));
            }
            for retired in &control.retired {
                self.streams[index].retirements.push((batch.sequence, *retired));
                self.retirement_counts[self.indexes[retired]] += 1;
                self.active.remove(retired);
            }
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
        let target = self.insert_stream(target, region);
        self.counted.add_edge(source, target, bounds, |index| self.streams[index].bounds);
    }

    fn record_closed_timestamp(&mut self, index: usize) {
        let state = &self.streams[index];
        if state.close.is_some() {
            let timestamp = self.closed_timestamps.entry(state.descriptor.stream.get_origin()).or_default();
            *timestamp = state.get_timestamp().max(*timestamp);
        }
    }

    /// Returns the timestamp of the last applied batch of `origin`, or 0.
    pub fn get_origin_timestamp(&self, origin: ReplicaId) -> Timestamp {
        let active = self.active.range(StreamId::new(origin, 0)..=StreamId::new(origin, u64::MAX));
        let timestamps = active.map(|(_, &index)| self.streams[index].get_timestamp());
        timestamps.chain(self.closed_timestamps.get(&origin).copied()).max().unwrap_or(0)
    }

    fn observe_timestamps(&mut self, index: usize) {
        let state = &self.streams[index];
        self.max_timestamp = self.max_timestamp.max(state.get_timestamp());
        self.update_timestamp = self.update_timestamp.max(state.update_timestamp);
        self.sealable_timestamp = self.sealable_timestamp.max(state.sealable_timestamp);
    }

    /// Returns the regions in which the table `streams` of another replica has applied all that this table has.
    pub fn find_dominating_regions(&self, streams: &[StreamState]) -> RegionSet {
        let positions: Frontier = streams.iter().map(StreamState::get_position).collect();
        let ahead = self.streams.iter().filter(|own| own.sequence > positions.get_sequence(own.descriptor.stream));
        RegionSet(!ahead.map(|own| own.region).collect::<RegionSet>().0)
    }

    /// Replaces the streams of `regions` with those of a table that dominates this one there.
    pub fn adopt_streams(&mut self, streams: &[StreamState], regions: RegionSet) {
        let adopted = || streams.iter().filter(|state| regions.contains(state.region));
        for state in adopted() {
            let index = self.insert_stream(state.descriptor, state.region);
            let own = &mut self.streams[index];
            assert!(state.sequence >= own.sequence, "adopted state is behind in {:?}", state.descriptor);
            let region_bytes = &mut self.region_bytes[usize::from(state.region.0)];
            *region_bytes = *region_bytes - own.byte_count + state.byte_count;
            *own = state.clone();
            self.record_closed_timestamp(index);
            self.observe_timestamps(index);
        }
        // An admission may name a stream of a region that is not adopted.
        let indexes: StreamMap<&StreamState> = streams.iter().map(|state| (state.descriptor.stream, state)).collect();
        for state in adopted() {
            for (target, _) in state.list_edges() {
                self.insert_stream(indexes[&target].descriptor, indexes[&target].region);
            }
        }
        self.recount_retirements();
        self.recount_streams();
    }

    fn recount_retirements(&mut self) {
        self.retirement_counts.fill(0);
        let retirements = self.streams.iter().flat_map(|state| &state.retirements);
        for &index in retirements.filter_map(|(_, retired)| self.indexes.get(retired)) {
            self.retirement_counts[index] += 1;
        }
        let active_indexes = (0..self.streams.len()).filter(|&index| self.retirement_counts[index] == 0);
        self.active = active_indexes.map(|index| (self.streams[index].descriptor.stream, index)).collect();
    }

    /// Derives the counted streams anew, after a change other than by `apply_entry`.
    fn recount_streams(&mut self) {
        let mut counted = CountedStreams::default();
        let get_bounds = |index: usize| self.streams[index].bounds;
        self.streams.iter().for_each(|state| counted.add_stream(state.region));
        for (index, state) in self.streams.iter().enumerate() {
            if state.close.is_some() {
                counted.close_stream(index);
            }
            for (target, bounds) in state.list_edges() {
                counted.add_edge(index, self.indexes[&target], bounds, get_bounds);
            }
        }
        for (region_index, &root) in self.genesis_indexes.iter().enumerate() {
            counted.add_root(root, Scope::Regional, get_bounds);
            if region_index < self.initial_region_count {
                counted.add_root(root, Scope::Global, get_bounds);
            }
        }
        self.counted = counted;
        let is_lossy = |&index: &usize| self.streams[index].close.is_some_and(|close| close.loss.is_some());
        self.lossy_indexes = (0..self.streams.len()).filter(is_lossy).collect();
        self.update_history_ids();
        self.version += 1;
        self.refresh_watermarks();
    }

    fn update_history_ids(&mut self) {
        self.history_ids = self.genesis_indexes.iter().map(|&index| self.streams[index].compute_history_id()).collect();
    }

    pub fn refresh_watermarks(&mut self) {
        if std::mem::replace(&mut self.refreshed_version, self.version) == self.version {
            return;
        }
        let mut global_bounds = StreamBounds::MAX;
        self.regional_bounds.clear();
        for [global, regional] in self.counted.compute_lowest_bounds() {
            global_bounds = global_bounds.meet(global);
            // A region without counted streams is destroyed, and nothing can change its keys any more.
            self.regional_bounds.push(regional);
        }
        // Without any counted stream, a later one could start from any bounds.
        self.global_bounds = if global_bounds == StreamBounds::MAX { StreamBounds::default() } else { global_bounds };
    }

    /// Returns the streams of `region` that have no applied `Close`.
    pub fn list_open_streams(&self, region: RegionId) -> impl Iterator<Item = &StreamState> {
        self.counted.get_open_streams(region).iter().map(|&index| &self.streams[index])
    }

    /// Returns the counted streams of `region`, each with its own bounds or the inherited ones, whichever are greater.
    pub fn list_counted_streams(
        &self,
        region: RegionId,
        scope: Scope,
    ) -> impl Iterator<Item = (&StreamState, StreamBounds)> {
        self.counted.list_counted_streams(region, scope).map(|(index, bounds)| (&self.streams[index], bounds))
    }

    /// Returns the genesis stream of `region`, unless it is closed.
    pub fn find_open_genesis(&self, region: RegionId) -> Option<Descriptor> {
        let genesis = &self.streams[self.genesis_indexes[usize::from(region.0)]];
        genesis.close.is_none().then_some(genesis.descriptor)
    }

    /// Returns the regions of which this table has streams.
    pub fn list_regions(&self) -> impl Iterator<Item = RegionId> + use<> {
        (0..self.genesis_indexes.len() as u8).map(RegionId)
    }

    pub fn is_counted(&self, stream: StreamId, scope: Scope) -> bool {
        self.get_inherited_bounds(stream, scope).is_some()
    }

    /// Returns what `stream` inherits, or `None` if it is not counted.
    pub fn get_inherited_bounds(&self, stream: StreamId, scope: Scope) -> Option<StreamBounds> {
        self.counted.get_inherited_bounds(*self.indexes.get(&stream)?, scope)
    }

    /// Returns the bounds of `stream` or the inherited ones, whichever are greater, or `None` if it is not counted.
    pub fn get_counted_bounds(&self, stream: StreamId, scope: Scope) -> Option<StreamBounds> {
        Some(self.get_inherited_bounds(stream, scope)?.join(self.get_stream(stream)?.bounds[scope.get_index()]))
    }

    /// Returns what `get_counted_bounds` would if `stream` were still open.
    pub fn get_last_counted_bounds(&self, stream: StreamId, scope: Scope) -> Option<StreamBounds> {
        let index = *self.indexes.get(&stream)?;
        Some(self.counted.get_path_bounds(index, scope)?.join(self.streams[index].bounds[scope.get_index()]))
    }

    /// Returns the timestamp up to which every batch of the counted streams of `scope` is applied. `region` selects the
    /// streams of `Scope::Regional`.
    pub fn get_watermark(&self, scope: Scope, region: RegionId) -> Timestamp {
        self.get_lowest_bounds(scope, region).timestamp
    }

    /// Returns the close timestamp up to which the keys of `scope` are final.
    pub fn get_finality_watermark(&self, scope: Scope, region: RegionId) -> Timestamp {
        self.get_lowest_bounds(scope, region).watermark
    }

    fn get_lowest_bounds(&self, scope: Scope, region: RegionId) -> StreamBounds {
        match scope {
            Scope::Global => self.global_bounds,
            Scope::Regional => self.regional_bounds[usize::from(region.0)],
        }
    }

    /// Returns the streams that keep a key with `close_timestamp` from being final, most lagging first.
    ///
    /// A stream whose timestamp is behind holds back the watermark of every origin, so if there are any such streams,
    /// only they are returned.
    pub fn list_blocking_streams(
        &self,
        close_timestamp: Timestamp,
        home_region: Option<RegionId>,
    ) -> Vec<BlockingStream> {
        let scope = if home_region.is_some() { Scope::Regional } else { Scope::Global };
        let counted = || {
            let regions = self.list_regions().filter(|&region| home_region.is_none_or(|home| home == region));
            regions.flat_map(|region| self.list_counted_streams(region, scope))
        };
        let is_timestamp_behind = counted().any(|(_, bounds)| bounds.timestamp < close_timestamp);
        let mut blocking: Vec<BlockingStream> = counted()
            .map(|(state, bounds)| {
                (state.descriptor, if is_timestamp_behind { bounds.timestamp } else { bounds.watermark })
            })
            .filter(|&(_, bound)| bound < close_timestamp)
            .map(|(descriptor, bound)| BlockingStream {
                descriptor,
                lag_us: self.get_max_timestamp().saturating_sub(bound),
            })
            .collect();
        blocking.sort_by_key(|stream| std::cmp::Reverse(stream.lag_us));
        blocking
    }

    /// Returns the argument for a peer's `find_diverged_region`.
    pub fn get_history_ids(&self) -> &[u8] {
        self.history_ids.as_flattened()
    }

    /// Returns a region whose genesis stream has another `Close` at the peer that sent `history_ids`. That takes a
    /// second set of holders that may vote on it, such as copies of newly initialized data directories.
    pub fn find_diverged_region(&self, history_ids: &[u8]) -> Option<RegionId> {
        let mut pairs = self.history_ids.iter().zip(history_ids.as_chunks().0);
        let index = pairs.position(|(own, other)| own != other && ![own, other].contains(&&UNKNOWN_HISTORY))?;
        Some(RegionId(index as u8))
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

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::entry::Control;

    fn build_membership() -> Membership {
        let mut membership = Membership::default();
        for failure_group in ["a", "b", "c"] {
            membership.add_member(RegionId(0), failure_group);
        }
        membership
    }

    /// Returns a random entry that may follow in `table`. Admissions name any stream, so paths join and form cycles.
    fn draw_entry(table: &StreamTable, random: &mut ChaCha8Rng, timestamp: Timestamp) -> Entry {
        let open = Vec::from_iter(table.get_streams().iter().filter(|state| state.close.is_none()));
        let state = open[random.random_range(0..open.len())];
        let new_stream = StreamId::new(state.descriptor.stream.get_origin(), timestamp);
        let new = Descriptor { stream: new_stream, generation: timestamp, ..state.descriptor };
        let known = table.get_streams()[random.random_range(0..table.get_streams().len())].descriptor;
        let admitted = match random.random_range(0..8) {
            0 | 1 => {
                return Entry::Close(Box::new(Close {
                    descriptor: state.descriptor,
                    length: state.sequence,
                    successor: Some(new),
                    loss: None,
                }));
            }
            2 => vec![new],
            3 => vec![known],
            _ => Vec::new(),
        };
        // Concurrent batches may retire the same stream.
        let closed = table.get_streams().iter().filter(|other| other.region == state.region && other.close.is_some());
        let retired = closed.filter(|_| random.random_ratio(1, 6)).map(|other| other.descriptor.stream).collect();
        Entry::Batch(Batch {
            stream: state.descriptor.stream,
            sequence: state.sequence + 1,
            timestamp,
            watermark_lags: state.bounds.map(|bounds| random.random_range(0..=timestamp - bounds.watermark)),
            has_sealable_update: false,
            control: Some(Control { admitted, retired, ..Control::default() }.into()),
            payload: Default::default(),
        })
    }

    /// Applies the definition: relaxes every edge until nothing changes.
    fn compute_counted_bounds(table: &StreamTable, scope: Scope) -> BTreeMap<StreamId, StreamBounds> {
        let root_count = if scope == Scope::Global { table.initial_region_count } else { table.genesis_indexes.len() };
        let roots = table.genesis_indexes[..root_count].iter().map(|&index| table.streams[index].descriptor.stream);
        let mut inherited = BTreeMap::from_iter(roots.map(|root| (root, StreamBounds::default())));
        let get_state = |stream| table.get_stream(stream).unwrap();
        let mut previous = BTreeMap::new();
        while previous != inherited {
            previous = inherited.clone();
            for (state, known) in previous.iter().map(|(&stream, &known)| (get_state(stream), known)) {
                for (target, bounds) in state.list_edges() {
                    if scope == Scope::Global || get_state(target).region == state.region {
                        let offered = known.join(bounds[scope.get_index()]);
                        inherited.entry(target).and_modify(|lowest| *lowest = lowest.meet(offered)).or_insert(offered);
                    }
                }
            }
        }
        let open = inherited.into_iter().filter(|&(stream, _)| get_state(stream).close.is_none());
        open.map(|(stream, bounds)| (stream, bounds.join(get_state(stream).bounds[scope.get_index()]))).collect()
    }

    #[test]
    fn counted_streams_match_their_definition_after_every_entry_and_after_adoption() {
        let mut membership = build_membership();
        for (region, failure_group) in [1, 2].into_iter().flat_map(|region| ["a", "b", "c"].map(|name| (region, name)))
        {
            membership.add_member(RegionId(region), failure_group);
        }
        for seed in 0..30 {
            let (mut table, mut random) = (StreamTable::new(&membership, 2), ChaCha8Rng::seed_from_u64(seed));
            // The follower skips the entries of its paused regions, and adopts those regions when it resumes them.
            let (mut follower, mut paused_regions) = (StreamTable::new(&membership, 2), RegionSet::EMPTY);
            for timestamp in 1..100 {
                let entry = draw_entry(&table, &mut random, timestamp);
                table.apply_entry(&entry, &membership);
                table.refresh_watermarks();
                if !paused_regions.contains(membership.get_stream_region(entry.get_stream())) {
                    follower.apply_entry(&entry, &membership);
                    follower.refresh_watermarks();
                }
                if random.random_ratio(1, 10) {
                    let previous_regions = std::mem::replace(&mut paused_regions, RegionSet(random.random_range(0..8)));
                    follower.adopt_streams(table.get_streams(), previous_regions.difference(paused_regions));
                }
                let mut adopter = StreamTable::new(&membership, 2);
                adopter.adopt_streams(table.get_streams(), RegionSet::ALL);
                for (table, scope) in
                    [&table, &adopter, &follower].into_iter().flat_map(|table| Scope::BOTH.map(|scope| (table, scope)))
                {
                    let expected = compute_counted_bounds(table, scope);
                    let counted = table.list_regions().flat_map(|region| table.list_counted_streams(region, scope));
                    assert_eq!(
                        BTreeMap::from_iter(counted.map(|(state, bounds)| (state.descriptor.stream, bounds))),
                        expected
                    );
                    let lowest = table.list_regions().map(|region| table.get_lowest_bounds(scope, region));
                    assert_eq!(
                        lowest.reduce(StreamBounds::meet),
                        expected.into_values().reduce(StreamBounds::meet),
                        "seed {seed}"
                    );
                }
            }
        }
    }

    /// Applies the definition: follows every retirement within `frontier` until nothing changes.
    fn compute_implied_frontier(table: &StreamTable, frontier: &Frontier) -> Frontier {
        let retirements = table.get_streams().iter().flat_map(|state| {
            state.retirements.iter().filter(|retirement| retirement.0 <= frontier.get_sequence(state.descriptor.stream))
        });
        let mut implied: Frontier = retirements.map(|&(_, retired)| (retired, table.get_sequence(retired))).collect();
        implied.join(frontier);
        if implied == *frontier { implied } else { compute_implied_frontier(table, &implied) }
    }

    #[test]
    fn implied_streams_and_origin_timestamps_match_their_definitions() {
        let membership = build_membership();
        for seed in 0..30 {
            let (mut table, mut random) = (StreamTable::new(&membership, 1), ChaCha8Rng::seed_from_u64(seed));
            let mut frontiers = Vec::new();
            for timestamp in 1..100 {
                table.apply_entry(&draw_entry(&table, &mut random, timestamp), &membership);
                let mut partial = table.get_full_frontier();
                partial.retain(|_, _| random.random_ratio(1, 4));
                frontiers.extend([table.get_frontier(), partial]);
            }
            let mut adopter = StreamTable::new(&membership, 1);
            adopter.adopt_streams(table.get_streams(), RegionSet::ALL);
            for table in [&table, &adopter] {
                for frontier in &frontiers {
                    let expanded = table.expand_frontier(frontier, table.get_full_frontier().list_streams());
                    assert_eq!(expanded, compute_implied_frontier(table, frontier), "seed {seed}");
                }
                let unimplied = table.list_unimplied_streams(&table.get_frontier(), RegionSet::ALL);
                assert_eq!(unimplied, Vec::from_iter(table.list_active_streams()));
                assert_eq!(table.get_origin_timestamp(ReplicaId(0)), table.get_max_timestamp());
                assert_eq!(table.get_origin_timestamp(ReplicaId(1)), 0);
            }
        }
    }

    #[test]
    fn scan_returns_the_table_of_its_start_while_entries_are_applied() {
        let membership = build_membership();
        let (mut table, mut random) = (StreamTable::new(&membership, 1), ChaCha8Rng::seed_from_u64(0));
        let mut apply_entries = |table: &mut StreamTable, entry_count| {
            for _ in 0..entry_count {
                table.apply_entry(&draw_entry(table, &mut random, table.get_version()), &membership);
            }
        };
        apply_entries(&mut table, 3500);
        let mut expected = table.get_streams().to_vec();
        let (mut scan, mut streams) = crate::TableScan::begin(&table);
        assert!(scan.get_step_count() == 2 && streams.len() < expected.len() / 2);
        apply_entries(&mut table, 500);
        while let Some(retired) = scan.read_step(&table) {
            streams.extend(retired.into_iter().cloned());
        }
        streams.sort_by_key(StreamState::get_position);
        expected.sort_by_key(StreamState::get_position);
        assert_eq!(streams, expected);
    }

    #[test]
    fn rejects_a_snapshot_whose_numbers_could_overflow() {
        let membership = build_membership();
        let valid = StreamState::new_restored(&membership, RegionId(0), 5);
        assert!(are_valid_streams(std::slice::from_ref(&valid), &membership));
        for state in [
            StreamState { sequence: u64::MAX, ..valid.clone() },
            StreamState { byte_count: u64::MAX, ..valid.clone() },
            StreamState::new_restored(&membership, RegionId(0), u64::MAX),
        ] {
            assert!(!are_valid_streams(&[state], &membership));
        }
    }
}
