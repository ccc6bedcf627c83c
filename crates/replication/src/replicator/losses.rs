//! Lets the survivors of two lost disks reach one frontier. `latchdb-stream` describes lost streams and recovery
//! dependencies.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId, StreamId};
use latchdb_stream::{Close, Descriptor, Entry, Reply, StreamState};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::Replicator;
use crate::clock::{MILLISECOND, Micros};
use crate::message::Message;
use crate::recovery::lost_streams::LostStreamFinder;
use crate::view::Random;

const DURABLE_LENGTH_QUERY_INTERVAL: Micros = 500 * MILLISECOND;

/// A state delta from a source that need not be ahead of this replica.
pub struct RecoveryRequest {
    pub source: ReplicaId,
    pub region: RegionId,
    /// What the source must have applied.
    pub frontier: Frontier,
}

#[derive(Default)]
pub(super) struct LossRecovery {
    finder: LostStreamFinder,
    /// The streams that the caller's frontiers name.
    awaited_streams: Vec<StreamId>,
    /// The regions of which the store has keys that neither the frontier nor a recovery dependency covers.
    unmarked_regions: RegionSet,
    /// The recovery dependencies that this process has named in forced promises, and has not added to its table.
    promised_recovery_dependencies: BTreeMap<RegionId, Descriptor>,
    next_query_at: Micros,
}

impl Replicator {
    /// Sets the streams for which the caller waits. One that no member knows gets a lossy `Close`.
    pub fn set_awaited_streams(&mut self, streams: Vec<StreamId>) {
        self.recovery.awaited_streams = streams;
    }

    /// Sets the regions of which the store has keys that neither the frontier nor a recovery dependency covers.
    pub fn set_unmarked_regions(&mut self, regions: RegionSet) {
        self.recovery.unmarked_regions = regions;
    }

    /// Returns the recovery dependency that a lossy `Close` of `stream` must admit, so that finality waits for this
    /// replica's keys.
    pub(super) fn promise_recovery_dependency(&mut self, stream: StreamId) -> Option<Descriptor> {
        let region = self.view.membership.get_stream_region(stream);
        let create_recovery_dependency =
            || Descriptor::new_recovery_dependency(&self.view.membership, region, self.random.random());
        (self.recovery.unmarked_regions.contains(region)).then(|| {
            *self.recovery.promised_recovery_dependencies.entry(region).or_insert_with(create_recovery_dependency)
        })
    }

    /// Returns the regions in which a `Close` has admitted a promised recovery dependency of this process.
    pub fn find_regions_with_due_recovery_dependency(&self) -> RegionSet {
        let recovery_dependencies = self.recovery.promised_recovery_dependencies.iter();
        recovery_dependencies
            .filter(|(_, recovery_dependency)| !self.view.table.is_unused_id(recovery_dependency.stream))
            .map(|(&region, _)| region)
            .collect()
    }

    /// Whether a recovery dependency would cover every key that this replica has downloaded.
    pub fn can_add_recovery_dependency(&self) -> bool {
        self.inbox.get_paused_regions() == self.inbox.get_regions_awaiting_snapshot()
    }

    /// Records in the table that the store has keys of lost batches of `region`.
    pub fn add_recovery_dependency(&mut self, region: RegionId) {
        let descriptor = (self.recovery.promised_recovery_dependencies.remove(&region)).unwrap_or_else(|| {
            Descriptor::new_recovery_dependency(&self.view.membership, region, self.random.random())
        });
        tracing::warn!(region = region.0, "offering the keys of lost batches to the other replicas");
        let regions = RegionSet::from_iter([region]);
        self.view.table.adopt_streams(&[StreamState::new_recovery_dependency(descriptor, region)], regions);
        self.redundancy.invalidate_regions(regions);
    }

    /// Adopts the recovery dependencies of the table `streams`, after the installation of a whole state delta of one
    /// source.
    pub(super) fn adopt_recovery_dependencies(&mut self, streams: &[StreamState]) {
        let recovery_dependencies =
            Vec::from_iter(streams.iter().filter(|state| state.is_recovery_dependency()).cloned());
        self.view.table.adopt_streams(&recovery_dependencies, RegionSet::ALL);
        self.redundancy.invalidate_regions(recovery_dependencies.iter().map(|state| state.region).collect());
    }

    /// Returns the state delta that ends a deadlock, or brings a recovery dependency.
    pub fn find_recovery_request(&self, random: &mut Random) -> Option<RecoveryRequest> {
        self.find_merge_request().or_else(|| {
            let mut sources = self.repairer.list_recovery_dependency_sources(&self.view);
            if sources.iter().any(|&(source, _)| self.view.is_local(source)) {
                sources.retain(|&(source, _)| self.view.is_local(source));
            }
            let (&(source, recovery_dependency), membership) = (sources.choose(random)?, &self.view.membership);
            // A recovery dependency needs only the keys of its source, which may be behind. Every source dominates in
            // an absent region.
            let absent_regions = RegionSet::ALL.difference(membership.list_regions().collect());
            let region = absent_regions.iter().next().unwrap_or(membership.get_stream_region(recovery_dependency));
            Some(RecoveryRequest { source, region, frontier: self.view.table.get_full_frontier() })
        })
    }

    /// Whether this replica can apply, close or supply the first entry of `stream`, now or later.
    fn is_known_stream(&self, stream: StreamId) -> bool {
        let table = &self.view.table;
        let is_open_placeholder =
            table.get_stream(stream).is_some_and(|state| state.descriptor.is_placeholder() && state.close.is_none());
        (!table.is_unused_id(stream) && !is_open_placeholder)
            || self
                .recovery
                .promised_recovery_dependencies
                .values()
                .any(|recovery_dependency| recovery_dependency.stream == stream)
            || self.held.can_begin_or_close(stream, self.view.replica)
            || self.inbox.get_entry(stream, 1).is_some()
    }

    pub(super) fn report_known_streams(&mut self, source: ReplicaId, round_id: u64, mut streams: Vec<StreamId>) {
        streams.retain(|&stream| self.is_known_stream(stream));
        let incarnation = self.view.status.incarnation;
        self.outbox.send_message(source, Message::ReportKnownStreams { round_id, incarnation, streams });
    }

    pub(super) fn handle_known_streams(
        &mut self,
        source: ReplicaId,
        round_id: u64,
        incarnation: u64,
        known: &[StreamId],
    ) {
        self.recovery.finder.handle_reply(self.view.now, source, round_id, incarnation, known);
    }

    pub(super) fn run_loss_recovery(&mut self) {
        self.close_lost_streams();
        self.query_durable_lengths();
        self.run_merge_timers();
    }

    fn close_lost_streams(&mut self) {
        let awaited = (self.inbox.list_missing_dependencies())
            .chain(self.view.table.list_open_placeholders())
            .chain(self.held.list_streams())
            .chain(self.recovery.awaited_streams.iter().copied());
        let unknown = BTreeSet::from_iter(awaited.filter(|&stream| !self.is_known_stream(stream)));
        for stream in self.recovery.finder.find_lost_streams(&self.view, &mut self.outbox, &mut self.random, unknown) {
            tracing::warn!(origin = stream.get_origin().0, "closing a stream that no member knows");
            self.receive_entry(self.view.replica, Entry::Close(Box::new(Close::new_lost_stream(stream))));
        }
    }

    /// Asks every member for the batches on its disk, if a forced promise keeps this replica from applying them.
    fn query_durable_lengths(&mut self) {
        if self.view.now < self.recovery.next_query_at {
            return;
        }
        let (view, paused_regions) = (&self.view, self.inbox.get_paused_regions());
        let is_blocked = |&stream: &StreamId| {
            self.held.find_batch_limit(&view.table, stream).is_some()
                && (self.held.find_close(&view.table, stream).is_some()
                    || paused_regions.contains(view.membership.get_stream_region(stream)))
        };
        let streams = Vec::from_iter(self.held.list_streams().filter(is_blocked));
        if !streams.is_empty() {
            self.recovery.next_query_at = view.now + DURABLE_LENGTH_QUERY_INTERVAL;
            let peers = view.membership.list_members().filter(|&member| member != view.replica).collect();
            self.outbox.multicast_message(peers, Message::QueryDurableLengths(streams));
        }
    }

    pub(super) fn report_durable_lengths(&mut self, source: ReplicaId, streams: Vec<StreamId>) {
        if !self.disk.is_log_working() {
            return;
        }
        let table = &self.view.table;
        let checkpoint = table.expand_frontier(self.disk.get_checkpoint(), streams.iter().copied());
        let mut lengths = Vec::new();
        for stream in streams {
            let state = table.get_stream(stream);
            let length = self.held.get_durable_length(stream, &checkpoint);
            if length < state.map_or_else(|| table.get_sequence(stream), StreamState::get_batch_count) {
                self.disk.request_checkpoint(&self.view);
            }
            let close = table.get_close(stream);
            lengths.push((stream, close.map_or(length, |close| close.length.min(length))));
            // The requester may have a longer `Close`, which this one has superseded.
            if let Some(close) = close {
                self.outbox.send_message(source, Message::Reply(Reply::Closed(Box::new(close.clone()))));
            }
        }
        self.outbox.send_after_sync(source, Message::ReportDurableLengths(lengths));
    }

    pub(super) fn handle_durable_lengths(&mut self, lengths: Vec<(StreamId, u64)>) {
        for (stream, length) in lengths {
            self.held.raise_batch_limit(stream, length);
            self.inbox.schedule_stream(stream);
        }
    }

    /// Returns the regions in which the table `streams` of a snapshot has applied all that this replica has, or
    /// may be merged with it, and has no batch that a forced close may discard.
    pub fn find_dominating_regions(&self, streams: &[StreamState]) -> RegionSet {
        let table = &self.view.table;
        let may_be_discarded = |&stream: &StreamId| {
            let state = streams.iter().find(|state| state.descriptor.stream == stream);
            let promised_limit =
                self.held.find_batch_limit(table, stream).map(|limit| limit.max(table.get_sequence(stream)));
            let close = self.held.find_close(table, stream).filter(|close| close.loss.is_some());
            let mut limits = promised_limit.into_iter().chain(close.map(|close| close.length));
            state.is_some_and(|state| {
                !state.is_recovery_dependency() && limits.any(|limit| state.get_batch_count() > limit)
            })
        };
        let excluded = self.held.list_streams().filter(may_be_discarded);
        let excluded = excluded.map(|stream| self.view.membership.get_stream_region(stream)).collect();
        table.find_dominating_regions(streams).union(self.find_mergeable_regions(streams)).difference(excluded)
    }
}

#[cfg(test)]
mod tests {
    use latchdb_stream::{Holder, Record};

    use super::*;
    use crate::Output;
    use crate::clock::SECOND;
    use crate::fetch::inbox::Pause;
    use crate::replicator::testing::build_replicator;

    /// The request for a recovery dependency awaits a snapshot of region 1, which does not exist.
    #[test]
    fn only_an_existing_region_is_surveyed_for_a_merge() {
        for (region, expected_query_count) in [(RegionId(0), 1), (RegionId(1), 0)] {
            let mut replicator = build_replicator(&[4]);
            replicator.remove_members(&[ReplicaId(0)]);
            let regions = RegionSet::from_iter([region]);
            replicator.set_pause(Pause { regions, awaiting_snapshot: regions, ..Pause::default() });
            for _ in 0..3 {
                replicator.run_merge_timers();
                replicator.view.now += SECOND;
            }
            let outputs = std::iter::from_fn(|| replicator.outbox.pop_output());
            let is_query =
                |output: &Output| matches!(output, Output::Send { message: Message::QueryRegion { .. }, .. });
            assert_eq!(outputs.filter(is_query).count(), expected_query_count, "{region:?}");
        }
    }

    #[test]
    fn unapplied_close_may_be_superseded_after_one_visible_loss_only_if_a_holder_has_incarnation_0() {
        for (incarnations, expected) in [([1, 1, 0], true), ([1, 1, 1], false)] {
            let mut replicator = build_replicator(&[4]);
            replicator.remove_members(&[ReplicaId(0)]);
            let holders = [0, 1, 2]
                .map(|index| Holder { replica: ReplicaId(index), incarnation: incarnations[usize::from(index)] });
            let descriptor = Descriptor { stream: StreamId::new(ReplicaId(0), 7), generation: 1, holders };
            let close = Close {
                descriptor,
                length: 5,
                successor: None,
                loss: None,
                is_unverified: false,
                admitted: Vec::new(),
            };
            replicator.held.apply_record(Record::Close(Box::new(close)));
            replicator.run_timers();
            assert_eq!(replicator.closer.list_open_streams().any(|open| *open == descriptor), expected, "{holders:?}");
        }
    }
}
