//! Joins two states of a region of which neither can reach the other, because batches of both are in no log any more.
//!
//! That takes two lost disks. Every key without a counter is joined exactly. A counter column of each state gets the
//! increments in those batches of the other that still exist, and the greater sum is taken: no answer of either state is
//! lowered, and nothing counts twice. That result depends on the inputs, so one replica computes it, and every other one adopts
//! it. An adopter keeps a column that is greater, so whatever it has of the two frontiers must be within one of them.
//!
//! If no two states allow that, the others first add a merge dependency. None of those can then adopt the result before
//! it is merged too.
//!
//! A session may have read the exact sum from a process that had both sides, and has ended. If each side has updates that
//! no batch supplies, the excess of one side therefore becomes stale. Every token that remains valid is within the other.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;

use latchdb_command::{Frontier, RegionId, ReplicaId, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use super::forgotten::ForgottenStreams;
use super::{StreamIdSet, StreamState, StreamTable};
use crate::validation::are_in_range;
use crate::watermark::StreamBounds;

/// Of the streams that one state has forgotten and another has never known, this many stand for all.
const MAX_SAMPLE_SIZE: usize = 256;

type Position = (StreamId, u64);
type BatchRange = (StreamId, RangeInclusive<u64>);

/// The streams of one region in one table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionState {
    /// Sorted by stream.
    states: Vec<StreamState>,
    genesis_index: usize,
}

impl RegionState {
    /// Omits the recovery dependencies, which no other entry depends on.
    pub fn select(streams: &[StreamState], region: RegionId) -> RegionState {
        let is_included = |state: &&StreamState| {
            state.region == region
                && !state.is_recovery_dependency()
                && (state.sequence > 0 || state.descriptor.is_genesis())
        };
        let mut states = Vec::from_iter(streams.iter().filter(is_included).cloned());
        states.sort_unstable_by_key(|state| state.descriptor.stream);
        let genesis_index = states.iter().position(|state| state.descriptor.is_genesis()).unwrap_or(0);
        RegionState { states, genesis_index }
    }

    /// Whether no sequence could overflow.
    pub fn is_valid(&self) -> bool {
        self.states.iter().all(|state| are_in_range([state.sequence]))
    }

    fn find_stream(&self, stream: StreamId) -> Option<&StreamState> {
        self.states.get(self.states.binary_search_by_key(&stream, |state| state.descriptor.stream).ok()?)
    }

    fn find_forgotten(&self) -> Option<&ForgottenStreams> {
        self.states.get(self.genesis_index)?.forgotten.as_deref()
    }

    fn is_forgotten(&self, stream: StreamId) -> bool {
        self.find_forgotten().is_some_and(|forgotten| forgotten.ids.contains(stream))
    }

    /// Returns the number of applied entries of `stream`, or `u64::MAX` if it is forgotten.
    fn get_sequence(&self, stream: StreamId) -> u64 {
        if self.is_forgotten(stream) { u64::MAX } else { self.find_stream(stream).map_or(0, |state| state.sequence) }
    }

    /// Whether both have applied the same updates. They may differ in empty batches.
    pub fn has_same_updates(&self, other: &RegionState) -> bool {
        let states = [self, other];
        list_streams(&states).into_iter().all(|stream| {
            let timestamps = list_update_timestamps(&states, stream);
            timestamps[0] == timestamps[1]
        })
    }

    /// Returns the batches that this state has applied, and `other` has not, except those of forgotten streams.
    pub fn list_excess_batches(&self, other: &RegionState) -> impl Iterator<Item = BatchRange> {
        self.states.iter().filter_map(|state| {
            let stream = state.descriptor.stream;
            let sequences = other.get_sequence(stream).checked_add(1)?..=state.get_batch_count().min(state.sequence);
            (!sequences.is_empty()).then_some((stream, sequences))
        })
    }

    /// Whether this state may have an update that `other` lacks, in a range for which `has_batches` is false.
    fn has_unavailable_updates(&self, other: &RegionState, has_batches: impl Fn(&BatchRange) -> bool) -> bool {
        let has_updates = |stream| {
            let [own, other] =
                [self, other].map(|state| state.find_stream(stream).map_or(0, StreamState::get_update_timestamp));
            own > other
        };
        self.list_excess_batches(other).any(|range| has_updates(range.0) && !has_batches(&range))
            || self.find_forgotten().is_some_and(|forgotten| {
                let empty = StreamIdSet::default();
                let mut excess = forgotten.ids.list_difference(other.find_forgotten().map_or(&empty, |own| &own.ids));
                excess.any(|stream| other.find_stream(stream).is_none_or(|state| state.close.is_none()))
            })
    }

    /// Lowers the positions of `frontier` that this state has not applied.
    pub fn limit_frontier(&self, frontier: &Frontier, is_in_region: impl Fn(StreamId) -> bool) -> Frontier {
        let limit_position = |&(stream, sequence): &Position| {
            (stream, if is_in_region(stream) { sequence.min(self.get_sequence(stream)) } else { sequence })
        };
        frontier.get_positions().iter().map(limit_position).collect()
    }

    fn list_successors(&self, stream: StreamId) -> impl Iterator<Item = StreamId> {
        std::iter::successors(Some(stream), |&stream| match self.find_stream(stream) {
            Some(state) => Some(state.close.as_ref()?.successor?.stream),
            None => self.find_forgotten()?.successors.get(&stream).copied(),
        })
    }
}

/// Returns the streams of `states`, without those that all have forgotten.
fn list_streams(states: &[&RegionState]) -> BTreeSet<StreamId> {
    let empty = StreamIdSet::default();
    let forgotten = Vec::from_iter(states.iter().map(|state| state.find_forgotten().map_or(&empty, |own| &own.ids)));
    let differences = forgotten
        .iter()
        .flat_map(|ids| [(ids, &forgotten[0]), (&forgotten[0], ids)])
        .flat_map(|(left, right)| left.list_difference(right).take(MAX_SAMPLE_SIZE));
    states.iter().flat_map(|state| &state.states).map(|state| state.descriptor.stream).chain(differences).collect()
}

/// Returns for each of `states` a number that increases exactly with the updates that it has of `stream`.
fn list_update_timestamps(states: &[&RegionState], stream: StreamId) -> Vec<Timestamp> {
    // The timestamp of a genesis stream includes those of the forgotten streams.
    let get_timestamp = |state: &StreamState| {
        if state.descriptor.is_genesis() { state.get_batch_count() } else { state.update_timestamp }
    };
    let closed = states.iter().filter_map(|state| state.find_stream(stream)).find(|state| state.close.is_some());
    let last_timestamp = closed.map_or(Timestamp::MAX, get_timestamp);
    let get_own = |state: &&RegionState| match state.find_stream(stream) {
        None if state.is_forgotten(stream) => last_timestamp,
        own => own.map_or(0, get_timestamp),
    };
    states.iter().map(get_own).collect()
}

/// One member's answer in a `RegionSurvey`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionReport {
    pub state: RegionState,
    /// Those of the queried entries that the member can supply.
    pub available: Vec<Position>,
    /// The streams whose next entry waits for the `Close` of another.
    pub blocked: Vec<StreamId>,
}

/// The reports of every member of the cluster, to a query for the entries in `queried`.
pub struct RegionSurvey {
    pub queried: BTreeSet<Position>,
    pub reports: BTreeMap<ReplicaId, RegionReport>,
}

impl RegionSurvey {
    fn list_states(&self) -> Vec<&RegionState> {
        self.reports.values().map(|report| &report.state).collect()
    }

    fn is_unavailable(&self, position: Position) -> bool {
        self.queried.contains(&position) && self.reports.values().all(|report| !report.available.contains(&position))
    }

    /// Returns for each member the next entry of each stream in which another member is ahead.
    fn list_next_entries(&self) -> Vec<Vec<Position>> {
        let states = self.list_states();
        let mut entries = vec![Vec::new(); states.len()];
        for stream in list_streams(&states) {
            let highest = states.iter().map(|state| state.get_sequence(stream)).max().unwrap_or(0);
            for (state, own) in states.iter().zip(&mut entries) {
                let is_closed = state.find_stream(stream).is_some_and(|state| state.close.is_some());
                let sequence = state.get_sequence(stream);
                own.extend((sequence < highest && !is_closed).then(|| (stream, sequence + 1)));
            }
        }
        entries
    }

    /// Returns the entries to query next.
    pub fn list_missing_entries(&self) -> BTreeSet<Position> {
        self.list_next_entries().into_iter().flatten().collect()
    }

    /// Whether every member lacks an entry that none can supply. Truncation rules that out for one lost disk.
    pub fn is_deadlocked(&self) -> bool {
        self.list_next_entries().iter().all(|entries| entries.iter().any(|&position| self.is_unavailable(position)))
    }

    /// Returns a member whose state `replica` may join with its own, if the region `is_deadlocked`.
    pub fn select_source(&self, replica: ReplicaId) -> Option<ReplicaId> {
        self.plan_merge(replica).filter(|(_, obstacle)| obstacle.is_none()).map(|(source, _)| source)
    }

    /// Returns a member that must add a merge dependency before `select_source` can have a result.
    pub fn select_pinned_member(&self, replica: ReplicaId) -> Option<ReplicaId> {
        self.plan_merge(replica)?.1
    }

    /// Returns the best source, and a member that might adopt the result of that merge with a greater column, if any.
    fn plan_merge(&self, replica: ReplicaId) -> Option<(ReplicaId, Option<ReplicaId>)> {
        let states = self.is_deadlocked().then(|| self.list_states())?;
        let timestamps: BTreeMap<StreamId, Vec<Timestamp>> =
            list_streams(&states).into_iter().map(|stream| (stream, list_update_timestamps(&states, stream))).collect();
        let next_entries = self.list_next_entries();
        // A member that can still replay an update would leave the state that it has reported.
        let is_settled = |(index, report): (usize, &RegionReport)| {
            next_entries[index].iter().all(|&(stream, sequence)| {
                let has_every_update = timestamps[&stream].iter().all(|&other| other <= timestamps[&stream][index]);
                has_every_update || self.is_unavailable((stream, sequence)) || report.blocked.contains(&stream)
            })
        };
        if !self.reports.values().enumerate().all(is_settled) {
            return None;
        }
        let own = self.reports.keys().position(|&member| member == replica)?;
        let is_useful = |source: usize| {
            let mut missing = next_entries[own].iter().filter(|&&position| self.is_unavailable(position));
            missing.any(|&(stream, sequence)| states[source].get_sequence(stream) >= sequence)
        };
        let is_adoptable = |source: usize, adopter: usize| {
            let is_foreign_merge_dependency = |state: &StreamState| {
                state.is_merge_dependency()
                    && [own, source].iter().all(|&input| states[input].get_sequence(state.descriptor.stream) == 0)
            };
            let is_within = |input: usize| {
                timestamps.values().all(|values| values[adopter].min(values[own].max(values[source])) <= values[input])
            };
            is_within(own) || is_within(source) || states[adopter].states.iter().any(is_foreign_merge_dependency)
        };
        let members = Vec::from_iter(self.reports.keys().copied());
        let find_obstacle = |source: usize| (0..states.len()).find(|&adopter| !is_adoptable(source, adopter));
        let mut plans =
            (0..states.len()).filter(|&source| is_useful(source)).map(|source| (source, find_obstacle(source)));
        let (source, obstacle) = plans.clone().find(|(_, obstacle)| obstacle.is_none()).or_else(|| plans.next())?;
        Some((members[source], obstacle.map(|adopter| members[adopter])))
    }
}

fn count_region_bytes<'a>(streams: impl IntoIterator<Item = &'a StreamState>, region: RegionId) -> u64 {
    streams.into_iter().filter(|state| state.region == region).map(|state| state.byte_count).sum()
}

impl StreamTable {
    /// Returns the table `streams` of a snapshot, in which `region` has every entry of this table too.
    /// `has_batches` tells whether the counters were completed with a range of batches.
    pub fn merge_streams(
        &self,
        streams: &[StreamState],
        region: RegionId,
        has_batches: impl Fn(&BatchRange) -> bool,
    ) -> Vec<StreamState> {
        let inputs = [streams, &self.streams].map(|streams| RegionState::select(streams, region));
        let mut merged = BTreeMap::from_iter(streams.iter().map(|state| (state.descriptor.stream, state.clone())));
        for own in self.streams.iter().filter(|own| own.region == region) {
            let state = merged.entry(own.descriptor.stream).or_insert_with(|| own.clone());
            if state.sequence < own.sequence {
                state.clone_from(own);
            }
        }
        let pairs = [(&inputs[0], &inputs[1]), (&inputs[1], &inputs[0])];
        if pairs.iter().all(|(input, other)| input.has_unavailable_updates(other, &has_batches)) {
            let [first, second] = pairs.map(|(input, other)| Vec::from_iter(input.list_excess_batches(other)));
            for (stream, sequences) in std::cmp::min_by_key(first, second, Vec::len) {
                if let Some(state) = merged
                    .get_mut(&stream)
                    .filter(|state| !state.descriptor.is_genesis() && !state.descriptor.is_placeholder())
                {
                    state.first_stale_sequence =
                        state.first_stale_sequence.into_iter().chain([*sequences.start()]).min();
                }
            }
        }
        let mut forgotten = ForgottenStreams::default();
        for input in inputs.iter().filter_map(RegionState::find_forgotten) {
            forgotten.ids.insert_streams(&input.ids);
            forgotten.unverified_lengths.extend(&input.unverified_lengths);
            for (&root, inherited) in &input.roots {
                for (lowest, bounds) in forgotten.roots.entry(root).or_default().iter_mut().zip(inherited) {
                    *lowest = lowest.iter().chain(bounds).copied().reduce(StreamBounds::meet);
                }
            }
        }
        forgotten.roots.retain(|&root, _| !forgotten.ids.contains(root));
        merged.retain(|&stream, _| !forgotten.ids.contains(stream));
        let named = merged.values().filter_map(|state| Some(state.close.as_ref()?.successor?.stream));
        for successor in named.filter(|&successor| forgotten.ids.contains(successor)) {
            let mut later = inputs.iter().flat_map(|input| input.list_successors(successor));
            forgotten
                .successors
                .extend(later.find(|&stream| !forgotten.ids.contains(stream)).map(|exit| (successor, exit)));
        }
        let genesis_stream = self.streams[self.genesis_indexes[usize::from(region.0)]].descriptor.stream;
        // The result must be larger than both inputs, whatever they have forgotten, so that peers select it as their source.
        let input_bytes = [streams, &self.streams].map(|streams| count_region_bytes(streams, region));
        let missing_bytes =
            input_bytes[0].max(input_bytes[1]).saturating_sub(count_region_bytes(merged.values(), region));
        merged.entry(genesis_stream).and_modify(|genesis| {
            genesis.byte_count += missing_bytes + 1;
            for state in inputs.iter().filter_map(|input| input.find_stream(genesis_stream)) {
                genesis.update_timestamp = genesis.update_timestamp.max(state.update_timestamp);
                genesis.sealable_timestamp = genesis.sealable_timestamp.max(state.sealable_timestamp);
            }
            genesis.forgotten = (forgotten.ids.get_range_count() > 0).then(|| Arc::new(forgotten));
        });
        merged.into_values().collect()
    }
}
