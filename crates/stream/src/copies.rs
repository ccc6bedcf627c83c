//! Decides whether a frontier has **two copies**, so that it survives the loss of any one failure group.
//!
//! A commit puts a batch into the logs of two failure groups, and truncation replaces those by the checkpoints of a
//! majority. A lost or removed disk breaks that, and this module says which copies restore it.
//!
//! Logs and checkpoints are not interchangeable. Batches from many logs can be replayed together, but two checkpoints
//! of a region merge only if one dominates. So a batch that is still in some log needs a second log until a majority
//! has checkpointed it, and the batches that are in no log need two checkpoints that each cover all of them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId, StreamId};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::entry::{Close, Descriptor};
use crate::membership::Membership;
use crate::message::DiskReport;
use crate::stream_map::StreamMap;
use crate::table::{FORGOTTEN_SEQUENCE, StreamTable};

/// The number of equivalent retired streams whose `Close` one audit can have copied.
const MAX_SAMPLE_SIZE: usize = 256;

/// What one replica must write.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum MissingCopy {
    /// The committed batches within `sequences` that the log of `source` has.
    Batches {
        descriptor: Descriptor,
        source: ReplicaId,
        sequences: Range<u64>,
    },
    Close(Box<Close>),
    Checkpoint,
    /// A checkpoint of truncated batches that have two copies, but have lost their majority.
    MajorityCheckpoint,
}

/// The disks of one region that count. A member without a report is assumed to have nothing.
pub struct RegionDisks<'a> {
    membership: &'a Membership,
    table: &'a StreamTable,
    region: RegionId,
    reports: BTreeMap<ReplicaId, DiskReport>,
}

/// The batches of one stream that lack a log in two failure groups.
struct LogGaps {
    /// In the logs of at most one group.
    unmirrored: RangeSet<u64>,
    /// In no log.
    unlogged: RangeSet<u64>,
}

impl<'a> RegionDisks<'a> {
    pub fn new(
        membership: &'a Membership,
        table: &'a StreamTable,
        region: RegionId,
        mut reports: BTreeMap<ReplicaId, DiskReport>,
    ) -> RegionDisks<'a> {
        reports.retain(|reporter, _| membership.get_region_members(region).contains(reporter));
        RegionDisks { membership, table, region, reports }
    }

    /// Returns the copies that `frontier` lacks, which are none only if it has two. Each comes with the reporter
    /// that should write it, if there is one.
    ///
    /// Only the streams of `region` are considered, which may be another region whose own disks are lost. `frontier` is
    /// applied in the table.
    pub fn find_missing_copies(&self, region: RegionId, frontier: &Frontier) -> Vec<(Option<ReplicaId>, MissingCopy)> {
        // No log counts for a forgotten stream, so only a checkpoint that covers all of them is a copy.
        let forgotten = self.table.find_forgotten_stream(region).map(|stream| (stream, FORGOTTEN_SEQUENCE));
        let frontier = &frontier.get_positions().iter().copied().chain(forgotten).collect();
        let streams = self.select_streams(region, frontier);
        let expand_frontier = |frontier: &Frontier| {
            self.table.expand_frontier(&self.join_frontiers(region, [frontier]), streams.iter().copied())
        };
        let mut reports = self.reports.clone();
        reports.values_mut().for_each(|report| report.checkpoint = expand_frontier(&report.checkpoint));
        RegionDisks { reports, ..*self }.list_expanded_copies(region, &expand_frontier(frontier))
    }

    /// Returns these disks as they count once every reporter votes. Only an alarm may rely on that.
    pub fn assume_voters(&self) -> RegionDisks<'a> {
        let mut reports = self.reports.clone();
        reports.values_mut().for_each(|report| report.is_voter = true);
        RegionDisks { reports, ..*self }
    }

    /// Returns the streams of `region` that decide whether `frontier` has two copies.
    ///
    /// Streams that no log or frontier names are equivalent if the same frontiers imply them, and both or neither have
    /// batches, so a sample stands for each such class. Those that every frontier implies exclude no owner.
    fn select_streams(&self, region: RegionId, frontier: &Frontier) -> BTreeSet<StreamId> {
        let mut selected = BTreeSet::from_iter(self.reports.values().flat_map(|report| report.log.keys().copied()));
        let (mut classes, mut class_ids) = (StreamMap::default(), BTreeMap::new());
        for (index, frontier) in self.reports.values().map(|report| &report.checkpoint).chain([frontier]).enumerate() {
            selected.extend(frontier.list_streams());
            for state in self.table.list_unimplied_streams(frontier, RegionSet::from_iter([region])) {
                let (class_id, _) = classes.entry(state.descriptor.stream).or_insert((0, state.get_batch_count() > 0));
                let next_id = class_ids.len() + 1;
                *class_id = *class_ids.entry((*class_id, index)).or_insert(next_id);
            }
        }
        let mut sample_sizes = BTreeMap::new();
        for (stream, class) in classes {
            let sample_size = sample_sizes.entry(class).or_insert(0);
            if *sample_size < MAX_SAMPLE_SIZE && selected.insert(stream) {
                *sample_size += 1;
            }
        }
        selected
    }

    /// `frontier` and the checkpoints list the retired streams to consider.
    fn list_expanded_copies(&self, region: RegionId, frontier: &Frontier) -> Vec<(Option<ReplicaId>, MissingCopy)> {
        let frontier = self.join_frontiers(region, [frontier]);
        let states = frontier
            .get_positions()
            .iter()
            .filter_map(|&(stream, sequence)| Some((self.table.get_stream(stream)?, sequence)));
        let mut missing = Vec::new();
        // As in truncation, the majority must cover what other reporters have checkpointed too. Otherwise two audits
        // could rely on two majorities that share only the next disk to be lost.
        let checkpoints = self.reports.values().map(|report| &report.checkpoint);
        let joined = self.join_frontiers(region, checkpoints.chain([&frontier]));
        let mut owners = self.list_checkpoint_owners(&joined, |gaps| gaps.unmirrored);
        owners.retain(|owner| self.reports[owner].is_voter);
        if !self.membership.is_majority(self.region, |member| owners.contains(&member))
            || !self.spans_two_groups(&owners)
        {
            missing.extend(
                states.clone().flat_map(|(state, sequence)| self.list_batch_copies(state.descriptor, sequence)),
            );
            let owners = self.list_checkpoint_owners(&frontier, |gaps| gaps.unlogged);
            if !self.spans_two_groups(&owners) {
                // These checkpoints will have every `Close` too.
                missing.extend(
                    self.select_writers(owners, None).into_iter().map(|writer| (writer, MissingCopy::Checkpoint)),
                );
                return missing;
            }
            if region == self.region {
                let owners = self.list_checkpoint_owners(&joined, |gaps| gaps.unlogged);
                missing.extend(
                    self.complete_majority(owners)
                        .into_iter()
                        .map(|writer| (Some(writer), MissingCopy::MajorityCheckpoint)),
                );
            }
        }
        let closes = states
            .filter_map(|(state, sequence)| state.close.as_ref().filter(|close| close.length < sequence).cloned());
        missing.extend(closes.flat_map(|close| self.list_close_copies(close)));
        missing
    }

    fn join_frontiers<'b>(&self, region: RegionId, frontiers: impl IntoIterator<Item = &'b Frontier>) -> Frontier {
        let positions = frontiers.into_iter().flat_map(Frontier::get_positions).copied();
        positions.filter(|&(stream, _)| self.membership.get_stream_region(stream) == region).collect()
    }

    fn list_logs(&self, stream: StreamId) -> impl Iterator<Item = (ReplicaId, RangeSet<u64>)> {
        let logs = self.reports.iter().filter_map(move |(&owner, report)| Some((owner, report.log.get(&stream)?)));
        logs.map(|(owner, logged)| (owner, logged.batches.iter().filter(|range| !range.is_empty()).cloned().collect()))
    }

    /// Considers the batches of `stream` up to the entry at `sequence`.
    fn find_log_gaps(&self, stream: StreamId, sequence: u64) -> LogGaps {
        let logs = Vec::from_iter(self.list_logs(stream));
        let (mut logged, mut mirrored) = (RangeSet::new(), RangeSet::new());
        for (index, (owner, batches)) in logs.iter().enumerate() {
            logged.extend(batches.iter().cloned());
            for (_, others) in
                logs[..index].iter().filter(|other| !self.membership.is_same_failure_group(*owner, other.0))
            {
                mirrored.extend(batches.intersection(others));
            }
        }
        let sequences = 1..self.table.get_close(stream).map_or(sequence, |close| close.length.min(sequence)) + 1;
        LogGaps { unmirrored: mirrored.gaps(&sequences).collect(), unlogged: logged.gaps(&sequences).collect() }
    }

    /// Returns the reporters whose checkpoint has the batches of `frontier` that `select_batches` returns.
    fn list_checkpoint_owners(
        &self,
        frontier: &Frontier,
        select_batches: fn(LogGaps) -> RangeSet<u64>,
    ) -> Vec<ReplicaId> {
        let find_last_batch = |&(stream, sequence): &(StreamId, u64)| {
            Some((stream, select_batches(self.find_log_gaps(stream, sequence)).last()?.end - 1))
        };
        let frontier = frontier.get_positions().iter().filter_map(find_last_batch).collect();
        self.reports
            .iter()
            .filter(|(_, report)| report.checkpoint.dominates(&frontier))
            .map(|(&owner, _)| owner)
            .collect()
    }

    fn list_batch_copies(
        &self,
        descriptor: Descriptor,
        sequence: u64,
    ) -> impl Iterator<Item = (Option<ReplicaId>, MissingCopy)> {
        let gaps = self.find_log_gaps(descriptor.stream, sequence);
        self.list_logs(descriptor.stream).filter_map(move |(source, batches)| {
            let sequences = batches.intersection(&gaps.unmirrored).reduce(|first, last| first.start..last.end)?;
            let writer = self.select_writer(&[source], Some(descriptor));
            Some((writer, MissingCopy::Batches { descriptor, source, sequences }))
        })
    }

    /// Any replica can supply a `Close` from its table, so a checkpoint is as good as a log.
    fn list_close_copies(&self, close: Close) -> impl Iterator<Item = (Option<ReplicaId>, MissingCopy)> {
        let stream = close.descriptor.stream;
        let has_close = |report: &DiskReport| {
            report.checkpoint.get_sequence(stream) > close.length
                || report.log.get(&stream).is_some_and(|logged| logged.has_close)
        };
        let owners = self.reports.iter().filter(|(_, report)| has_close(report)).map(|(&owner, _)| owner).collect();
        let writers = self.select_writers(owners, Some(close.descriptor));
        writers.into_iter().map(move |writer| (writer, MissingCopy::Close(Box::new(close.clone()))))
    }

    fn spans_two_groups(&self, owners: &[ReplicaId]) -> bool {
        owners.iter().any(|&owner| !self.membership.is_same_failure_group(owner, owners[0]))
    }

    /// Returns the reporters that make `owners` a majority, or all that there are. Without it, successive disk losses
    /// could leave a majority that lacks a truncated batch, and that truncates others.
    fn complete_majority(&self, mut owners: Vec<ReplicaId>) -> Vec<ReplicaId> {
        let owner_count = owners.len();
        for reporter in self.reports.keys() {
            if !owners.contains(reporter)
                && !self.membership.is_majority(self.region, |member| owners.contains(&member))
            {
                owners.push(*reporter);
            }
        }
        owners.split_off(owner_count)
    }

    /// Returns one writer for each failure group that `owners` are short of two.
    fn select_writers(&self, mut owners: Vec<ReplicaId>, descriptor: Option<Descriptor>) -> Vec<Option<ReplicaId>> {
        let mut writers = Vec::new();
        while !self.spans_two_groups(&owners) && !writers.contains(&None) {
            let writer = self.select_writer(&owners, descriptor);
            owners.extend(writer);
            writers.push(writer);
        }
        writers
    }

    /// Returns a reporter outside the failure groups of `owners`. The holders of the stream come first, so that one
    /// whose disk was wiped refills its own log. Other streams are spread over the region.
    fn select_writer(&self, owners: &[ReplicaId], descriptor: Option<Descriptor>) -> Option<ReplicaId> {
        let mut candidates = Vec::from_iter(self.reports.keys().copied());
        candidates
            .retain(|&candidate| owners.iter().all(|&owner| !self.membership.is_same_failure_group(owner, candidate)));
        let Some(descriptor) = descriptor else { return candidates.first().copied() };
        let holder = descriptor.list_replicas().into_iter().find(|holder| candidates.contains(holder));
        holder.or_else(|| Some(candidates[descriptor.stream.0.checked_rem(candidates.len() as u64)? as usize]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::entry::{Batch, Control, Entry};
    use crate::table::StreamState;

    /// Closes the open stream, and retires it in the first batch of its successor.
    fn replace_stream(table: &mut StreamTable, membership: &Membership) {
        let StreamState { descriptor, sequence: length, .. } = *table.list_open_streams(RegionId(0)).next().unwrap();
        let generation = descriptor.generation + 1;
        let next = Descriptor { stream: StreamId::new(ReplicaId(0), generation), generation, ..descriptor };
        let close =
            Close { descriptor, length, successor: Some(next), loss: None, is_unverified: false, admitted: Vec::new() };
        table.apply_entry(&Entry::Close(close.into()), membership);
        let control = Control { descriptor: Some(next), admitted: Vec::new(), retired: vec![descriptor.stream] };
        let batch = Batch {
            stream: next.stream,
            sequence: 1,
            timestamp: generation,
            watermark_lags: [0; 2],
            has_sealable_update: false,
            checksum: None,
            control: Some(control.into()),
            payload: Default::default(),
        };
        table.apply_entry(&Entry::Batch(batch), membership);
    }

    #[test]
    fn audit_samples_retired_streams_and_still_finds_their_missing_copy() {
        let mut membership = Membership::default();
        let members = ["a", "b"].map(|group| membership.add_member(RegionId(0), group));
        membership.add_member(RegionId(0), "c");
        let mut table = StreamTable::new(&membership, 1);
        (0..2000).for_each(|_| replace_stream(&mut table, &membership));
        let frontier = table.get_frontier();
        // Both members have logged the open stream, so only retired streams can lack a copy.
        let logged = crate::LoggedEntries { batches: Vec::from_iter(Some(1..2)), has_close: false };
        let log = BTreeMap::from_iter(frontier.list_streams().map(|stream| (stream, logged.clone())));
        for (checkpoint, stream_count, expected) in [
            (frontier.clone(), 1, Vec::new()),
            (Frontier::default(), 1 + MAX_SAMPLE_SIZE + 1, vec![(Some(members[1]), MissingCopy::Checkpoint)]),
        ] {
            let build_report = |checkpoint| DiskReport { checkpoint, is_voter: true, log: log.clone() };
            let reports = members.into_iter().zip([frontier.clone(), checkpoint].map(build_report)).collect();
            let disks = RegionDisks::new(&membership, &table, RegionId(0), reports);
            assert_eq!(disks.select_streams(RegionId(0), &frontier).len(), stream_count);
            assert_eq!(disks.find_missing_copies(RegionId(0), &frontier), expected);
        }
    }

    #[test]
    fn truncated_batch_needs_two_checkpoints_and_then_a_majority() {
        let mut membership = Membership::default();
        let members = ["a", "b", "c", "d", "e"].map(|group| membership.add_member(RegionId(0), group));
        let mut table = StreamTable::new(&membership, 1);
        table.adopt_streams(&[StreamState::new_restored(&membership, RegionId(0), 5)], RegionSet::ALL);
        let find_missing_copies = |owner_count: u16, reporter_count: usize| {
            let build_report = |&member: &ReplicaId| {
                let checkpoint = if member.0 < owner_count { table.get_frontier() } else { Frontier::default() };
                (member, DiskReport { checkpoint, is_voter: true, log: BTreeMap::new() })
            };
            let reports = members[..reporter_count].iter().map(build_report).collect();
            RegionDisks::new(&membership, &table, RegionId(0), reports)
                .find_missing_copies(RegionId(0), &table.get_frontier())
        };
        assert_eq!(find_missing_copies(1, 1), [(None, MissingCopy::Checkpoint)]);
        assert_eq!(find_missing_copies(1, 5), [(Some(members[1]), MissingCopy::Checkpoint)]);
        assert_eq!(find_missing_copies(2, 2), []);
        assert_eq!(find_missing_copies(2, 5), [(Some(members[2]), MissingCopy::MajorityCheckpoint)]);
        assert_eq!(find_missing_copies(3, 5), []);
    }
}
