//! Forgets retired streams, so that the table does not grow with the age of the cluster.
//!
//! Each replica forgets by itself. The IDs of the forgotten streams are kept exactly, so such a stream counts as fully
//! applied in any frontier, its entries and ballots are refused, and no unknown stream is mistaken for it. Forgetting
//! changes no watermark, now or after any later entry, given these rules:
//!
//! | A stream stays | Because |
//! |---|---|
//! | Until its `Close` has passed truncation, which the caller checks | A replica that lacks it needs a dominating state |
//! | Until it is **settled**: what it inherits no longer matters to any stream after it | A late admission or `Close` can lower that, and is ignored afterwards |
//! | While an open stream of its region has a lower generation | That stream's `Close` may name it, and pass its writers on through it |
//! | For good, if it is a genesis stream, has a lossy `Close`, is stale, or has admitted another region | Tokens, `accept-loss` and that region's table refer to it |
//!
//! A remaining stream keeps its last retirement of a forgotten one. A frontier that implies all such retirements
//! **covers** the forgotten streams.

use std::collections::BTreeSet;
use std::sync::Arc;

use latchdb_command::{RegionId, StreamId};

use super::forgotten::{ForgottenStreams, StreamIdSet};
use super::{StreamState, StreamTable};
use crate::entry::Loss;
use crate::stream_map::StreamMap;
use crate::watermark::{Scope, StreamBounds};

impl StreamTable {
    pub(super) fn get_forgotten_streams(&self, region: RegionId) -> Option<&ForgottenStreams> {
        self.streams[*self.genesis_indexes.get(usize::from(region.0))?].forgotten.as_deref()
    }

    /// Returns the region of `stream` if it is forgotten.
    pub(super) fn find_forgotten_region(&self, stream: StreamId) -> Option<RegionId> {
        self.list_regions()
            .find(|&region| self.get_forgotten_streams(region).is_some_and(|forgotten| forgotten.ids.contains(stream)))
    }

    pub fn is_forgotten(&self, stream: StreamId) -> bool {
        !self.indexes.contains_key(&stream) && self.find_forgotten_region(stream).is_some()
    }

    /// Returns the length of `stream` if its `Close` is unverified, even if the stream is forgotten.
    pub(super) fn find_unverified_length(&self, stream: StreamId) -> Option<u64> {
        match self.get_stream(stream) {
            Some(state) => state.close.as_ref().filter(|close| close.is_unverified).map(|close| close.length),
            None => self
                .get_forgotten_streams(self.find_forgotten_region(stream)?)?
                .unverified_lengths
                .get(&stream)
                .copied(),
        }
    }

    /// Returns the forgotten streams of each region that has any.
    pub fn list_forgotten_sets(&self) -> impl Iterator<Item = &StreamIdSet> {
        self.list_regions().filter_map(|region| Some(&self.get_forgotten_streams(region)?.ids))
    }

    /// Returns a forgotten stream of `region`. In `expand_frontier`, it stands for all of them.
    pub fn find_forgotten_stream(&self, region: RegionId) -> Option<StreamId> {
        self.get_forgotten_streams(region)?.ids.list_streams().next()
    }

    /// Returns `stream` and the successors of applied `Close` entries after it. The last one is open, unless a `Close`
    /// has no successor, or that is forgotten.
    pub fn list_successors(&self, stream: StreamId) -> impl Iterator<Item = StreamId> {
        // A successor has a greater generation, so there is no cycle.
        std::iter::successors(Some(stream), |&stream| self.find_next_successor(stream))
    }

    pub fn find_open_successor(&self, stream: StreamId) -> Option<StreamId> {
        self.list_successors(stream).find(|&successor| !self.is_closed(successor))
    }

    fn find_next_successor(&self, stream: StreamId) -> Option<StreamId> {
        match self.get_close(stream) {
            Some(close) => Some(close.successor?.stream),
            None => self.get_forgotten_streams(self.find_forgotten_region(stream)?)?.successors.get(&stream).copied(),
        }
    }

    /// Returns the retired streams of `region` that do not stay for good, with their indexes.
    fn list_transient_streams(&self, region: RegionId) -> impl Iterator<Item = (usize, &StreamState)> {
        let is_in_region = move |stream| self.get_stream(stream).is_some_and(|state| state.region == region);
        self.streams.iter().enumerate().filter(move |&(index, state)| {
            state.region == region
                && self.retirement_counts[index] > 0
                && !state.descriptor.is_genesis()
                && state.close.is_some()
                && state.is_intact()
                && state.admissions.iter().all(|&(admitted, _)| is_in_region(admitted))
        })
    }

    /// Returns the number of streams that stay for as long as a stream of `region` with `generation` is open.
    pub fn count_newer_retired_streams(&self, region: RegionId, generation: u64) -> usize {
        self.list_transient_streams(region).filter(|(_, state)| state.descriptor.generation > generation).count()
    }

    /// Returns the streams of `region` that may be forgotten once their `Close` has passed truncation, oldest first.
    /// The newest `retained_count` retired streams are omitted.
    pub fn list_forgettable_streams(&self, region: RegionId, retained_count: usize) -> Vec<StreamId> {
        let mut retired = Vec::from_iter(self.list_transient_streams(region));
        if retired.len() <= retained_count {
            return Vec::new();
        }
        retired.sort_by_key(|(_, state)| (state.descriptor.generation, state.descriptor.stream));
        retired.truncate(retired.len() - retained_count);
        let open_generation = self.list_open_streams(region).map(|state| state.descriptor.generation).min();
        let is_unsettled = self.find_unsettled_streams();
        retired.retain(|&(index, state)| {
            !is_unsettled[index] && open_generation.is_none_or(|lowest| state.descriptor.generation <= lowest)
        });
        retired.iter().map(|(_, state)| state.descriptor.stream).collect()
    }

    /// Returns for each index whether a new path to that stream could change what is counted, or with which bounds.
    fn find_unsettled_streams(&self) -> Vec<bool> {
        // A stream passes on the join of `bounds` and what it inherits. The latter can only fall.
        let depends_on_paths = |index: usize, bounds: [StreamBounds; 2]| {
            Scope::BOTH.into_iter().zip(bounds).any(|(scope, own)| {
                self.counted.get_path_bounds(index, scope).is_none_or(|inherited| own.join(inherited) != own)
            })
        };
        let (mut sources, mut worklist) = (vec![Vec::new(); self.streams.len()], Vec::new());
        for (index, state) in self.streams.iter().enumerate() {
            // An unaccepted loss limits finality as if its stream were open.
            let is_counted = state.close.as_ref().is_none_or(|close| close.loss.is_some_and(Loss::needs_acceptance));
            if is_counted && depends_on_paths(index, state.bounds) {
                worklist.push(index);
            }
            for (target, _) in state.list_edges().filter(|&(_, bounds)| depends_on_paths(index, bounds)) {
                match self.indexes.get(&target) {
                    Some(&target_index) => sources[target_index].push(index),
                    None if self.is_forgotten(target) => {}
                    None => worklist.push(index),
                }
            }
        }
        let mut is_unsettled = vec![false; self.streams.len()];
        while let Some(index) = worklist.pop() {
            is_unsettled[index] = true;
            worklist.append(&mut sources[index]);
        }
        is_unsettled
    }

    /// Forgets those of `truncated` that are forgettable streams of `region`. Their `Close` has passed truncation.
    pub fn forget_streams(&mut self, region: RegionId, truncated: &BTreeSet<StreamId>) {
        let mut streams = self.list_forgettable_streams(region, 0);
        streams.retain(|stream| truncated.contains(stream));
        if streams.is_empty() {
            return;
        }
        let mut forgotten = self.get_forgotten_streams(region).cloned().unwrap_or_default();
        streams.iter().for_each(|&stream| forgotten.ids.insert_stream(stream));
        let lengths = streams.iter().filter_map(|&stream| Some((stream, self.find_unverified_length(stream)?)));
        forgotten.unverified_lengths.extend(lengths);
        self.add_roots(&mut forgotten, &streams);
        self.bypass_successors(&mut forgotten, &streams);
        let genesis_index = self.genesis_indexes[usize::from(region.0)];
        for index in 0..self.streams.len() {
            let state = &self.streams[index];
            if state.region != region {
                continue;
            }
            if forgotten.ids.contains(state.descriptor.stream) {
                let StreamState { byte_count, update_timestamp, sealable_timestamp, .. } = *state;
                let genesis = &mut self.streams[genesis_index];
                genesis.byte_count += byte_count;
                genesis.update_timestamp = genesis.update_timestamp.max(update_timestamp);
                genesis.sealable_timestamp = genesis.sealable_timestamp.max(sealable_timestamp);
            } else {
                self.streams[index].retirements = self.bypass_retirements(state, &forgotten);
                self.streams[index].admissions.retain(|&(admitted, _)| !forgotten.ids.contains(admitted));
            }
        }
        self.streams[genesis_index].forgotten = Some(Arc::new(forgotten));
        self.rebuild_derived_state();
    }

    /// Replaces the edges that leave `streams` with roots.
    fn add_roots(&self, forgotten: &mut ForgottenStreams, streams: &[StreamId]) {
        for index in streams.iter().map(|stream| self.indexes[stream]) {
            for (target, bounds) in self.streams[index].list_edges() {
                for (scope, root) in Scope::BOTH.into_iter().zip(forgotten.roots.entry(target).or_default()) {
                    let offered = self.counted.get_path_bounds(index, scope);
                    let offered = offered.map(|inherited| inherited.join(bounds[scope.get_index()]));
                    *root = offered.into_iter().chain(*root).reduce(StreamBounds::meet);
                }
            }
        }
        forgotten.roots.retain(|&stream, _| !forgotten.ids.contains(stream));
    }

    /// Keeps the chains of successors that lead from a remaining stream through `streams`, which are oldest first.
    fn bypass_successors(&self, forgotten: &mut ForgottenStreams, streams: &[StreamId]) {
        let mut exits = StreamMap::default();
        let find_exit = |exits: &StreamMap<Option<StreamId>>, mut stream| {
            while forgotten.ids.contains(stream) {
                stream = exits.get(&stream).copied().unwrap_or_else(|| self.find_next_successor(stream))?;
            }
            Some(stream)
        };
        for &stream in streams.iter().rev() {
            exits.insert(stream, find_exit(&exits, stream));
        }
        let remaining = self.streams.iter().filter(|state| !forgotten.ids.contains(state.descriptor.stream));
        let named = remaining.filter_map(|state| Some(state.close.as_ref()?.successor?.stream));
        let named = named.filter(|&successor| forgotten.ids.contains(successor));
        forgotten.successors = named.filter_map(|successor| Some((successor, find_exit(&exits, successor)?))).collect();
    }

    /// Returns the retirements of `state`, in which each forgotten stream is replaced with the remaining ones that it
    /// implies. The last retirement of a forgotten stream is kept.
    fn bypass_retirements(&self, state: &StreamState, forgotten: &ForgottenStreams) -> Vec<(u64, StreamId)> {
        let last_forgotten = state.retirements.iter().rfind(|retirement| forgotten.ids.contains(retirement.1));
        let (mut retirements, mut visited) = (Vec::from_iter(last_forgotten.copied()), BTreeSet::new());
        for &(sequence, retired) in &state.retirements {
            let mut worklist = vec![retired];
            while let Some(stream) = worklist.pop() {
                if !visited.insert(stream) {
                    continue;
                }
                if !forgotten.ids.contains(stream) {
                    retirements.push((sequence, stream));
                } else if let Some(bypassed) = self.get_stream(stream) {
                    worklist.extend(bypassed.retirements.iter().map(|retirement| retirement.1));
                }
            }
        }
        retirements.sort_unstable();
        retirements
    }
}
