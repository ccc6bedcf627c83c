//! Ends a deadlock in which every member lacks batches of a region that none can supply. `latchdb-stream` has the rules.
//!
//! The first member of the cluster surveys all members while it cannot catch up. Once they are deadlocked, the region
//! refuses updates, so that their states come to rest. The first member then joins the state of another into its own.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{RegionId, RegionSet, ReplicaId, StreamId};
use latchdb_stream::{Close, Descriptor, Entry, RegionReport, RegionState, RegionSurvey, StreamState};
use rand::RngExt;

use super::Replicator;
use super::losses::RecoveryRequest;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::message::Message;

/// How long a region needs a state delta before it is surveyed, and how long it must not need one for the survey to end.
const SURVEY_DELAY: Micros = 2 * SECOND;
const SURVEY_INTERVAL: Micros = 500 * MILLISECOND;
const SURVEY_TIMEOUT: Micros = 2 * SECOND;
/// How long a deadlocked region refuses updates after a survey, and how long that survey permits a merge.
const MERGE_TIMEOUT: Micros = 3 * SECOND;

struct MergePlan {
    source: ReplicaId,
    /// The surveyed states of this replica and of `source`.
    states: [RegionState; 2],
    deadline: Micros,
}

struct StalledRegion {
    region: RegionId,
    /// When it last needed a state delta, and had none on offer.
    stalled_at: Micros,
    survey_id: u64,
    survey: RegionSurvey,
    next_survey_at: Micros,
    is_deadlocked: bool,
    plan: Option<MergePlan>,
}

#[derive(Default)]
pub(super) struct MergeState {
    stalled: Option<StalledRegion>,
    refusal_end: Micros,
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
        let regions = self.find_evicted_regions().union(self.inbox.get_regions_awaiting_snapshot());
        self.merging.stalled.take_if(|stalled| now >= stalled.stalled_at + SURVEY_DELAY);
        let Some(region) = regions.iter().next() else { return };
        let stalled = self.merging.stalled.get_or_insert_with(|| StalledRegion {
            region,
            stalled_at: now,
            survey_id: 0,
            survey: RegionSurvey { queried: BTreeSet::new(), reports: BTreeMap::new() },
            next_survey_at: now + SURVEY_DELAY,
            is_deadlocked: false,
            plan: None,
        });
        if regions.contains(stalled.region) {
            stalled.stalled_at = now;
        }
        if now >= stalled.next_survey_at
            && self.inbox.get_snapshot_positions().is_empty()
            && !view.has_unreachable_region()
        {
            (stalled.survey_id, stalled.next_survey_at) = (self.random.random(), now + SURVEY_TIMEOUT);
            stalled.survey.queried = stalled.survey.list_missing_entries();
            stalled.survey.reports.clear();
            let query = Message::QueryRegion {
                survey_id: stalled.survey_id,
                region: stalled.region,
                entries: stalled.survey.queried.iter().copied().collect(),
                is_deadlocked: stalled.is_deadlocked,
            };
            self.outbox.multicast_message(view.membership.list_members().collect(), query);
        }
    }

    pub(super) fn report_region(
        &mut self,
        source: ReplicaId,
        survey_id: u64,
        region: RegionId,
        mut entries: Vec<(StreamId, u64)>,
        is_deadlocked: bool,
    ) {
        if is_deadlocked && region == self.view.region {
            self.merging.refusal_end = self.view.now + MERGE_TIMEOUT;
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
        self.outbox.send_message(source, Message::ReportRegion { survey_id, report });
    }

    pub(super) fn handle_region_report(&mut self, source: ReplicaId, survey_id: u64, report: RegionReport) {
        let view = &self.view;
        let Some(stalled) = self.merging.stalled.as_mut().filter(|stalled| stalled.survey_id == survey_id) else {
            return;
        };
        let survey = &mut stalled.survey;
        if survey.reports.insert(source, report).is_some()
            || !view.membership.list_members().eq(survey.reports.keys().copied())
        {
            return;
        }
        stalled.next_survey_at = view.now + SURVEY_INTERVAL;
        let was_deadlocked = std::mem::replace(&mut stalled.is_deadlocked, survey.is_deadlocked());
        stalled.plan = survey.select_source(view.replica).filter(|_| was_deadlocked).map(|source| MergePlan {
            source,
            states: [view.replica, source].map(|member| survey.reports[&member].state.clone()),
            deadline: view.now + MERGE_TIMEOUT,
        });
    }

    fn find_merge_plan(&self) -> Option<(RegionId, &MergePlan)> {
        let stalled = self.merging.stalled.as_ref()?;
        Some((stalled.region, stalled.plan.as_ref().filter(|plan| self.view.now < plan.deadline)?))
    }

    /// Returns the state delta that ends a deadlock. Its frontier has the entries that both replicas have applied.
    pub(super) fn find_merge_request(&self) -> Option<RecoveryRequest> {
        let (region, plan) = self.find_merge_plan()?;
        let is_in_region = |stream| self.view.membership.get_stream_region(stream) == region;
        let frontier = plan.states[1].limit_frontier(&self.view.table.get_full_frontier(), is_in_region);
        Some(RecoveryRequest { source: plan.source, region, frontier })
    }

    /// Returns the region in which the table `streams` of a snapshot may be merged with this one, if there is one.
    pub(super) fn find_mergeable_regions(&self, streams: &[StreamState]) -> RegionSet {
        let is_surveyed = |&(region, plan): &(RegionId, &MergePlan)| {
            let mut tables = [self.view.table.get_streams(), streams].into_iter().zip(&plan.states);
            tables.all(|(streams, surveyed)| RegionState::select(streams, region).has_same_updates(surveyed))
        };
        self.find_merge_plan().filter(is_surveyed).map(|(region, _)| region).into_iter().collect()
    }

    /// Joins the table `streams` of a snapshot into this one in `region`, and reports that as a loss.
    pub(super) fn merge_streams(&mut self, streams: &[StreamState], region: RegionId) {
        tracing::warn!(region = region.0, "merged two states that each had batches which no log has");
        let merged = self.view.table.merge_streams(streams, region);
        let lost = Descriptor::new_marker(&self.view.membership, region, self.random.random());
        self.view.table.adopt_streams(&merged, RegionSet::from_iter([region]));
        self.view
            .table
            .apply_entry(&Entry::Close(Box::new(Close::new_lost_stream(lost.stream))), &self.view.membership);
        self.view.table.refresh_watermarks();
        self.merging.stalled = None;
    }
}
