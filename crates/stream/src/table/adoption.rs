//! Takes over the streams of another table, and derives everything else from them anew.

use latchdb_command::{Frontier, RegionSet};

use super::{StreamIdSet, StreamState, StreamTable};
use crate::counted::CountedStreams;
use crate::stream_map::StreamMap;
use crate::watermark::{Scope, StreamBounds};

impl StreamTable {
    /// Returns the regions in which the table `streams` of another replica has applied all that this table has,
    /// except for recovery dependencies.
    pub fn find_dominating_regions(&self, streams: &[StreamState]) -> RegionSet {
        let forgotten = streams
            .iter()
            .filter_map(StreamState::get_forgotten_ids)
            .flat_map(|ids| self.streams.iter().filter(|own| ids.contains(own.descriptor.stream)));
        let positions: Frontier = streams.iter().chain(forgotten).map(StreamState::get_position).collect();
        let lacks_forgotten_stream = |own: &StreamState| {
            let Some(own_ids) = own.get_forgotten_ids() else { return false };
            let genesis = streams.iter().find(|state| state.descriptor.stream == own.descriptor.stream);
            let empty = StreamIdSet::default();
            let ids = genesis.and_then(StreamState::get_forgotten_ids).unwrap_or(&empty);
            own_ids.list_difference(ids).any(|stream| positions.get_sequence(stream) == 0)
        };
        // A snapshot from before a loss may have a batch at the sequence of a lossy `Close`.
        let lacks_lossy_close = |own: &StreamState| {
            let is_open = |state: &StreamState| state.descriptor == own.descriptor && state.close.is_none();
            own.close.as_ref().is_some_and(|close| close.loss.is_some()) && streams.iter().any(is_open)
        };
        let ahead = self.streams.iter().filter(|own| !own.is_recovery_dependency()).filter(|own| {
            own.sequence > positions.get_sequence(own.descriptor.stream)
                || lacks_forgotten_stream(own)
                || lacks_lossy_close(own)
        });
        RegionSet(!ahead.map(|own| own.region).collect::<RegionSet>().0)
    }

    /// Replaces the streams of `regions` with those of a table that dominates this one there.
    pub fn adopt_streams(&mut self, streams: &[StreamState], regions: RegionSet) {
        let adopted = || streams.iter().filter(|state| regions.contains(state.region));
        for state in adopted() {
            let index = self.insert_stream(state.descriptor, state.region);
            let own = &mut self.streams[index];
            if own.is_recovery_dependency() {
                continue;
            }
            assert!(state.sequence >= own.sequence, "adopted state is behind in {:?}", state.descriptor);
            *own = state.clone();
            self.observe_timestamps(index);
        }
        // An admission may name a stream of a region that is not adopted.
        let indexes: StreamMap<&StreamState> = streams.iter().map(|state| (state.descriptor.stream, state)).collect();
        for state in adopted() {
            for target in state.list_edges().filter_map(|(target, _)| indexes.get(&target)) {
                self.insert_stream(target.descriptor, target.region);
            }
        }
        self.rebuild_derived_state();
    }

    /// Drops the states of the forgotten streams, and derives the other fields from the remaining ones.
    pub(super) fn rebuild_derived_state(&mut self) {
        let genesis_streams = Vec::from_iter(self.genesis_indexes.iter().map(|&index| self.streams[index].clone()));
        self.streams.retain(|state| {
            let forgotten = genesis_streams[usize::from(state.region.0)].get_forgotten_ids();
            forgotten.is_none_or(|ids| !ids.contains(state.descriptor.stream))
        });
        self.streams.shrink_to_fit();
        self.indexes = self.streams.iter().map(|state| state.descriptor.stream).zip(0..).collect();
        self.genesis_indexes = genesis_streams.iter().map(|state| self.indexes[&state.descriptor.stream]).collect();
        self.region_bytes.fill(0);
        for index in 0..self.streams.len() {
            self.region_bytes[usize::from(self.streams[index].region.0)] += self.streams[index].byte_count;
        }
        self.recount_retirements();
        self.recount_streams();
    }

    fn recount_retirements(&mut self) {
        self.retirement_counts = vec![0; self.streams.len()];
        let retirements = self.streams.iter().flat_map(|state| &state.retirements);
        for &index in retirements.filter_map(|(_, retired)| self.indexes.get(retired)) {
            self.retirement_counts[index] += 1;
        }
        let active_indexes = (0..self.streams.len()).filter(|&index| self.retirement_counts[index] == 0);
        self.active = active_indexes.map(|index| (self.streams[index].descriptor.stream, index)).collect();
    }

    /// Derives the counted streams anew, after a change other than by `apply_entry`.
    pub(super) fn recount_streams(&mut self) {
        let mut counted = CountedStreams::default();
        self.unresolved_admissions.clear();
        let get_bounds = |index: usize| self.streams[index].bounds;
        self.streams.iter().for_each(|state| counted.add_stream(state.region));
        for (index, state) in self.streams.iter().enumerate() {
            if state.close.is_some() {
                counted.close_stream(index);
            }
            for (target, bounds) in state.list_edges() {
                match self.indexes.get(&target) {
                    Some(&target_index) => counted.add_edge(index, target_index, bounds, get_bounds),
                    None if self.is_forgotten(target) => {}
                    None => self.unresolved_admissions.push((index, target, bounds)),
                }
            }
            for (root, inherited) in state.forgotten.iter().flat_map(|forgotten| &forgotten.roots) {
                for (scope, bounds) in Scope::BOTH.into_iter().zip(inherited) {
                    bounds
                        .iter()
                        .for_each(|&bounds| counted.offer_bounds(self.indexes[root], scope, bounds, get_bounds));
                }
            }
        }
        for (region_index, &root) in self.genesis_indexes.iter().enumerate() {
            counted.offer_bounds(root, Scope::Regional, StreamBounds::default(), get_bounds);
            if region_index < self.initial_region_count {
                counted.offer_bounds(root, Scope::Global, StreamBounds::default(), get_bounds);
            }
        }
        self.counted = counted;
        let is_lossy = |&index: &usize| self.streams[index].close.as_ref().is_some_and(|close| close.loss.is_some());
        self.lossy_indexes = (0..self.streams.len()).filter(is_lossy).collect();
        self.update_history_ids();
        self.version += 1;
        self.refresh_watermarks();
    }
}
