//! The watermarks of the table, and the counted streams that determine them.

use latchdb_command::{RegionId, RegionSet, ReplicaId, StreamId, Timestamp};

use super::{StreamState, StreamTable};
use crate::entry::Descriptor;
use crate::membership::Membership;
use crate::watermark::{Scope, StreamBounds};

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

impl StreamTable {
    /// Returns the table of another replica with this `membership`, which has `streams`.
    pub fn build_peer_table(&self, membership: &Membership, streams: &[StreamState]) -> StreamTable {
        let mut table = StreamTable::new(membership, self.initial_region_count);
        table.adopt_streams(streams, RegionSet::ALL);
        table
    }

    pub fn refresh_watermarks(&mut self) {
        if std::mem::replace(&mut self.refreshed_version, self.version) == self.version {
            return;
        }
        if self.unresolved_admissions.iter().any(|(_, admitted, _)| self.indexes.contains_key(admitted)) {
            return self.recount_streams();
        }
        let unresolved_bounds = self.unresolved_admissions.iter().filter_map(|&(index, _, [bounds, _])| {
            Some(self.counted.get_path_bounds(index, Scope::Global)?.join(bounds))
        });
        let mut global_bounds = unresolved_bounds.fold(StreamBounds::MAX, StreamBounds::meet);
        self.regional_bounds.clear();
        for [global, regional] in self.counted.compute_lowest_bounds() {
            global_bounds = global_bounds.meet(global);
            // A region without counted streams is destroyed, and nothing can change its keys any more.
            self.regional_bounds.push(regional);
        }
        // Without any counted stream, a later one could start from any bounds.
        self.global_bounds = if global_bounds == StreamBounds::MAX { StreamBounds::default() } else { global_bounds };
    }

    /// Returns the counted streams of `region`, each with its own bounds or the inherited ones, whichever are greater.
    pub fn list_counted_streams(
        &self,
        region: RegionId,
        scope: Scope,
    ) -> impl Iterator<Item = (&StreamState, StreamBounds)> {
        self.counted.list_counted_streams(region, scope).map(|(index, bounds)| (&self.streams[index], bounds))
    }

    /// Returns the counted stream of `region` with the newest batch, if the open successor of its genesis stream trails
    /// that by more than `max_lag_us`.
    pub fn find_genesis_substitute(&self, region: RegionId, max_lag_us: u64) -> Option<&StreamState> {
        let genesis = &self.streams[self.genesis_indexes[usize::from(region.0)]];
        let successor = self.get_stream(self.find_open_successor(genesis.descriptor.stream)?)?;
        let counted = self.list_counted_streams(region, Scope::Regional).map(|(state, _)| state);
        let newest = counted.max_by_key(|state| state.get_timestamp())?;
        (newest.get_timestamp() > successor.get_timestamp() + max_lag_us).then_some(newest)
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
        if self.lacks_restored_counters(region) { 0 } else { self.get_lowest_bounds(scope, region).watermark }
    }

    /// A restore puts the total of every counter into the first region's column, whatever its home region is. So the
    /// restored batch of `region` is complete only with that of the first region.
    fn lacks_restored_counters(&self, region: RegionId) -> bool {
        let count_batches =
            |region_index: u8| self.streams[self.genesis_indexes[usize::from(region_index)]].get_batch_count();
        count_batches(0) < count_batches(region.0)
    }

    pub(super) fn get_lowest_bounds(&self, scope: Scope, region: RegionId) -> StreamBounds {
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
}
