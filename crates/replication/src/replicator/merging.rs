//! Ends a deadlock in which every member lacks batches of a region that none can supply. `latchdb-stream` has the rules.
//!
//! The first member of the cluster surveys all members while it cannot catch up. Once they are deadlocked, the region
//! refuses updates, so that their states come to rest. The first member then collects what is left of the batches that
//! only it or only its source has applied, and joins the state of that source into its own.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use latchdb_command::{RegionId, RegionSet, ReplicaId, StreamId};
use latchdb_stream::{Batch, Close, Descriptor, Entry, RegionReport, RegionState, RegionSurvey, StreamState};
use rand::RngExt;

use super::Replicator;
use super::losses::RecoveryRequest;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::member_poll::MemberPoll;
use crate::message::Message;

/// How long a region needs a state delta before it is surveyed, and how long it must not need one for the survey to end.
const SURVEY_DELAY: Micros = 2 * SECOND;
const SURVEY_INTERVAL: Micros = 500 * MILLISECOND;
const SURVEY_TIMEOUT: Micros = 2 * SECOND;
/// How long a deadlocked region refuses updates after a survey, and how long that survey permits a merge.
const MERGE_TIMEOUT: Micros = 3 * SECOND;
/// The batches of a `ReportRegion` exceed this by at most one batch.
const PAGE_BYTES: usize = 1 << 20;

type BatchRange = (StreamId, RangeInclusive<u64>);

struct MergePlan {
    source: ReplicaId,
    /// The surveyed states of this replica and of `source`.
    states: [RegionState; 2],
    deadline: Micros,
    /// Whether a survey has found no further batch that only one of `states` has applied.
    has_all_batches: bool,
}

fn has_same_updates(left: &[RegionState; 2], right: &[RegionState; 2]) -> bool {
    left.iter().zip(right).all(|(left, right)| left.has_same_updates(right))
}

/// The batches that the members have supplied for a merge.
#[derive(Default)]
struct CollectedBatches(BTreeMap<(StreamId, u64), Batch>);

impl CollectedBatches {
    fn list_batches(&self, (stream, sequences): &BatchRange) -> impl Iterator<Item = &Batch> + use<'_> {
        self.0.range((*stream, *sequences.start())..=(*stream, *sequences.end())).map(|(_, batch)| batch)
    }

    /// Returns the batches that only one of `states` has applied, and that are not collected.
    fn list_missing_ranges(&self, [own, source]: &[RegionState; 2]) -> Vec<BatchRange> {
        let mut missing = Vec::new();
        for range in own.list_excess_batches(source).chain(source.list_excess_batches(own)) {
            let (stream, mut first, last) = (range.0, *range.1.start(), *range.1.end());
            for sequence in self.list_batches(&range).map(|batch| batch.sequence).chain([last + 1]) {
                missing.extend((first < sequence).then(|| (stream, first..=sequence - 1)));
                first = sequence + 1;
            }
        }
        missing
    }
}

struct StalledRegion {
    region: RegionId,
    /// When it last needed a state delta, and had none on offer.
    stalled_at: Micros,
    poll: MemberPoll<RegionReport>,
    /// The entries that the current round asks for.
    queried: BTreeSet<(StreamId, u64)>,
    is_deadlocked: bool,
    /// Whether a report of this survey had a batch.
    has_new_batches: bool,
    plan: Option<MergePlan>,
}

#[derive(Default)]
pub(super) struct MergeState {
    stalled: Option<StalledRegion>,
    refusal_end: Micros,
    /// They outlast `stalled`, until the state delta is installed.
    collected: BTreeMap<RegionId, CollectedBatches>,
}

impl Replicator {
    pub(super) fn is_awaiting_merge(&self) -> bool {
        self.view.now < self.merging.refusal_end
    }

    pub(super) fn run_merge_timers(&mut self) {
        let (view, now) = (&self.view, self.view.now);
        if view.membership.list_members().next() != Some(view.replica) {
            return;
        }
        // The request for a recovery dependency awaits a snapshot of a region that does not exist.
        let regions = (self.find_evicted_regions().union(self.inbox.get_regions_awaiting_snapshot()))
            .intersection(view.membership.list_regions().collect());
        self.merging.stalled.take_if(|stalled| now >= stalled.stalled_at + SURVEY_DELAY);
        if self.merging.stalled.is_none() && self.inbox.get_paused_regions().is_empty() {
            self.merging.collected.clear();
        }
        let Some(region) = regions.iter().next() else { return };
        let stalled = self.merging.stalled.get_or_insert_with(|| StalledRegion {
            region,
            stalled_at: now,
            poll: MemberPoll::new_scheduled(0, now + SURVEY_DELAY),
            queried: BTreeSet::new(),
            is_deadlocked: false,
            has_new_batches: false,
            plan: None,
        });
        if regions.contains(stalled.region) {
            stalled.stalled_at = now;
        }
        if self.inbox.get_snapshot_positions().is_empty()
            && !view.has_unreachable_region()
            && stalled.poll.poll_request(now, SURVEY_TIMEOUT)
        {
            let (queried, reports) =
                (std::mem::take(&mut stalled.queried), stalled.poll.begin_round(self.random.random()));
            stalled.queried = RegionSurvey { queried, reports }.list_missing_entries();
            stalled.has_new_batches = false;
            let collected = self.merging.collected.entry(stalled.region).or_default();
            let ranges = stalled.plan.as_ref().map(|plan| collected.list_missing_ranges(&plan.states));
            let query = Message::QueryRegion {
                survey_id: stalled.poll.get_round_id(),
                region: stalled.region,
                entries: stalled.queried.iter().copied().collect(),
                is_deadlocked: stalled.is_deadlocked,
                ranges: ranges.unwrap_or_default(),
            };
            self.outbox.multicast_message(view.membership.list_members().collect(), query);
        }
    }

    /// Returns a page of the batches in `ranges` that are in the log, the cache or the inbox.
    fn read_batch_page(&self, ranges: &[BatchRange]) -> Vec<Batch> {
        let batches = ranges.iter().flat_map(|(stream, sequences)| {
            let is_in_range = |batch: &&Batch| sequences.contains(&batch.sequence);
            (self.held.list_batches(*stream, sequences.clone()))
                .chain(self.cache.list_batches_backward(*stream, *sequences.end()).take_while(is_in_range))
                .chain(self.inbox.list_batches(*stream).filter(is_in_range))
        });
        let mut byte_count = 0;
        let is_within_page = |batch: &&Batch| {
            byte_count += batch.get_size();
            byte_count - batch.get_size() < PAGE_BYTES
        };
        batches.take_while(is_within_page).cloned().collect()
    }

    pub(super) fn report_region(
        &mut self,
        source: ReplicaId,
        survey_id: u64,
        region: RegionId,
        mut entries: Vec<(StreamId, u64)>,
        is_deadlocked: bool,
        ranges: &[BatchRange],
    ) {
        if is_deadlocked && region == self.view.region {
            self.merging.refusal_end = self.view.now + MERGE_TIMEOUT;
        }
        // A merge relies on a reported merge dependency. After a restart without it, this replica would adopt the
        // result.
        let merge_dependencies = self.view.table.get_streams().iter().filter(|state| state.is_merge_dependency());
        if !self.checkpoint_frontier(&merge_dependencies.map(StreamState::get_position).collect()) {
            return;
        }
        // A logged batch need not be known as committed here, since a fetch says so.
        entries.retain(|&(stream, sequence)| {
            self.held.find_close(&self.view.table, stream).is_some_and(|close| close.length + 1 == sequence)
                || self.cache.get_batch(stream, sequence).is_some()
                || self.held.list_batches(stream, sequence..=sequence).next().is_some()
                || self.inbox.get_entry(stream, sequence).is_some()
        });
        let state = RegionState::select(self.view.table.get_streams(), region);
        let report =
            Box::new(RegionReport { state, available: entries, blocked: self.inbox.list_blocked_streams().collect() });
        let batches = self.read_batch_page(ranges);
        self.outbox.send_message(source, Message::ReportRegion { survey_id, report, batches });
    }

    pub(super) fn handle_region_report(
        &mut self,
        source: ReplicaId,
        survey_id: u64,
        report: RegionReport,
        batches: Vec<Batch>,
    ) {
        let view = &self.view;
        let Some(stalled) = &mut self.merging.stalled else { return };
        if !stalled.poll.record_reply(source, survey_id, report) {
            return;
        }
        stalled.has_new_batches |= !batches.is_empty();
        let collected = self.merging.collected.entry(stalled.region).or_default();
        collected.0.extend(batches.into_iter().map(|batch| ((batch.stream, batch.sequence), batch)));
        if !BTreeSet::from_iter(view.membership.list_members()).iter().eq(stalled.poll.get_replies().keys()) {
            return;
        }
        stalled.poll.schedule_request(view.now + if stalled.has_new_batches { 0 } else { SURVEY_INTERVAL });
        let survey = RegionSurvey { queried: stalled.queried.clone(), reports: stalled.poll.get_replies().clone() };
        let was_deadlocked = std::mem::replace(&mut stalled.is_deadlocked, survey.is_deadlocked());
        if let Some(member) = survey.select_pinned_member(view.replica).filter(|_| was_deadlocked) {
            let merge_dependency =
                Descriptor::new_recovery_dependency(&view.membership, stalled.region, self.random.random()).stream;
            self.outbox.send_message(member, Message::AddMergeDependency(merge_dependency));
        }
        let queried_plan = stalled.plan.take();
        stalled.plan = survey.select_source(view.replica).filter(|_| was_deadlocked).map(|source| {
            let states = [view.replica, source].map(|member| survey.reports[&member].state.clone());
            // Heartbeats extend the states, so the collection ends only if it keeps the ranges of the first survey.
            let queried_states = queried_plan.map(|plan| plan.states).filter(|old| has_same_updates(old, &states));
            let has_all_batches = queried_states.is_some() && !stalled.has_new_batches;
            let states = queried_states.unwrap_or(states);
            MergePlan { source, states, deadline: view.now + MERGE_TIMEOUT, has_all_batches }
        });
    }

    /// A state delta in transit was checked against a table without `merge_dependency`, so the next survey must ask
    /// again.
    pub(super) fn add_merge_dependency(&mut self, merge_dependency: StreamId) {
        if self.view.table.is_unused_id(merge_dependency) && self.inbox.get_snapshot_positions().is_empty() {
            let region = self.view.membership.get_stream_region(merge_dependency);
            let regions = RegionSet::from_iter([region]);
            self.view.table.adopt_streams(
                &[StreamState::new_merge_dependency(Descriptor::new_placeholder(merge_dependency), region)],
                regions,
            );
            self.redundancy.invalidate_regions(regions);
        }
    }

    fn find_merge_plan(&self) -> Option<(RegionId, &MergePlan)> {
        let stalled = self.merging.stalled.as_ref()?;
        Some((
            stalled.region,
            stalled.plan.as_ref().filter(|plan| plan.has_all_batches && self.view.now < plan.deadline)?,
        ))
    }

    /// Returns the state delta that ends a deadlock. Its frontier has the entries that both replicas have applied.
    pub(super) fn find_merge_request(&self) -> Option<RecoveryRequest> {
        let (region, plan) = self.find_merge_plan()?;
        let is_in_region = |stream| self.view.membership.get_stream_region(stream) == region;
        let frontier = plan.states[1].limit_frontier(&self.view.table.get_full_frontier(), is_in_region);
        Some(RecoveryRequest { source: plan.source, region, frontier })
    }

    /// Returns the states of `region` in this table and in the table `streams` of a snapshot.
    fn select_states(&self, streams: &[StreamState], region: RegionId) -> [RegionState; 2] {
        [self.view.table.get_streams(), streams].map(|streams| RegionState::select(streams, region))
    }

    /// Returns the region in which the table `streams` of a snapshot may be merged with this one, if there is one.
    pub(super) fn find_mergeable_regions(&self, streams: &[StreamState]) -> RegionSet {
        let is_surveyed = |&(region, plan): &(RegionId, &MergePlan)| {
            has_same_updates(&self.select_states(streams, region), &plan.states)
        };
        self.find_merge_plan().filter(is_surveyed).map(|(region, _)| region).into_iter().collect()
    }

    /// Returns the regions in which the adoption of the table `streams` of a snapshot would be a merge. With each come the
    /// collected batches that only this replica has applied, and those that only the snapshot has.
    pub fn list_merged_batches(&self, streams: &[StreamState]) -> Vec<(RegionId, [Vec<Batch>; 2])> {
        let is_merged = |region| !self.view.table.find_dominating_regions(streams).contains(region);
        let regions =
            self.merging.collected.iter().filter(|&(&region, batches)| !batches.0.is_empty() && is_merged(region));
        let select_batches = |(&region, collected): (&RegionId, &CollectedBatches)| {
            let [own, snapshot] = &self.select_states(streams, region);
            let batches = [(own, snapshot), (snapshot, own)].map(|(state, other)| {
                state.list_excess_batches(other).flat_map(|range| collected.list_batches(&range)).cloned().collect()
            });
            (region, batches)
        };
        regions.map(select_batches).collect()
    }

    /// Joins the table `streams` of a snapshot into this one in `region`, and reports that as a loss.
    pub(super) fn merge_streams(&mut self, streams: &[StreamState], region: RegionId) {
        tracing::warn!(region = region.0, "merged two states that each had batches which no log has");
        let collected = self.merging.collected.get(&region);
        let merged = self.view.table.merge_streams(streams, region, |range| {
            collected
                .is_some_and(|batches| batches.list_batches(range).count() as u64 > range.1.end() - range.1.start())
        });
        let lost = Descriptor::new_recovery_dependency(&self.view.membership, region, self.random.random());
        self.view.table.adopt_streams(&merged, RegionSet::from_iter([region]));
        self.view
            .table
            .apply_entry(&Entry::Close(Box::new(Close::new_lost_stream(lost.stream))), &self.view.membership);
        self.view.table.refresh_watermarks();
        self.merging.stalled = None;
    }
}
