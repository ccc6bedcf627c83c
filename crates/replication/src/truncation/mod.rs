//! Collects the checkpoint frontiers of the region in rounds, for the truncation rule.
//!
//! While its log is filling, a holder asks only the members with the oldest checkpoints for new ones. Every holder selects
//! the same members, so the region checkpoints in rotation.

pub(crate) mod catch_up;
pub(crate) mod disk;
pub(crate) mod shutdown_record;

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, ReplicaId};
use latchdb_stream::{CheckpointRound, HeldStreams, TruncatedBatches, Truncation, VoterHandover};
use rand::RngExt;

use crate::clock::{Micros, SECOND};
use crate::close::forgetter::{Forgetter, MAX_STEP_STREAM_COUNT};
use crate::member_poll::MemberPoll;
use crate::message::Message;
use crate::outbox::{Outbox, Output};
use crate::view::{ClusterView, Random};

/// A small log is kept while another region is unreachable, and for this long after. Its replicas can then replay it
/// even if this region restarts meanwhile, after which a state delta would have every key.
const RETENTION_PERIOD: Micros = 10 * SECOND;
const MAX_RETAINED_BYTES: usize = 64 << 20;
/// One member in this many checkpoints at a time.
const ROTATION_LENGTH: usize = 8;
/// Checkpoints are requested at this share of a limit. A lower one costs disk writes, and a higher one leaves them less time.
const FILLING_PERCENT: u64 = 40;
const OVERDUE_PERCENT: u64 = 50;

#[derive(Default)]
pub(crate) struct Truncator {
    /// Collects the checkpoint frontier of each member.
    poll: MemberPoll<Frontier>,
    /// The senders of a report in the current round that counts only in strict majorities.
    pledged_reporters: Vec<ReplicaId>,
    /// The members that are asked for a checkpoint if they report this frontier again in the current round.
    oldest_reports: BTreeMap<ReplicaId, Frontier>,
    truncation: Truncation,
    truncated_batches: TruncatedBatches,
    /// Only the coordinator of a voter change has one.
    handover: Option<VoterHandover>,
    retained_until: Micros,
    memory_budget_bytes: Option<usize>,
}

impl Truncator {
    pub fn set_memory_budget(&mut self, byte_count: usize) {
        self.memory_budget_bytes = Some(byte_count);
    }

    /// An origin refuses updates when its own batches fill a third of the log limit, so truncation hurries before that.
    fn is_log_filling(&self, view: &ClusterView, held: &HeldStreams) -> bool {
        self.has_log_reached(view, held, FILLING_PERCENT)
    }

    /// Whether the log has grown well beyond the size at which it asked for checkpoints.
    pub fn is_overdue(&self, view: &ClusterView, held: &HeldStreams) -> bool {
        self.has_log_reached(view, held, OVERDUE_PERCENT)
    }

    fn has_log_reached(&self, view: &ClusterView, held: &HeldStreams, percent: u64) -> bool {
        let limit_bytes = view.settings.log_limit_bytes.min(self.memory_budget_bytes.unwrap_or(usize::MAX));
        compute_log_fill_percent(view, held) >= percent
            || held.get_byte_count(|_| true) > limit_bytes / 100 * percent as usize
    }

    pub fn handle_report(&mut self, source: ReplicaId, round: u64, frontier: Frontier) {
        self.poll.record_reply(source, round, frontier);
    }

    pub fn handle_pledged_report(&mut self, source: ReplicaId, round: u64, frontier: Frontier) {
        if round == self.poll.get_round_id() && !self.pledged_reporters.contains(&source) {
            self.pledged_reporters.push(source);
        }
        self.handle_report(source, round, frontier);
    }

    /// Discards the reports of the current round, and the progress of the handover.
    pub fn cancel_round(&mut self) {
        self.poll.begin_round(self.poll.get_round_id().wrapping_add(1));
        self.pledged_reporters.clear();
        self.handover = None;
    }

    /// Starts or continues a handover if `is_needed`, and abandons it otherwise.
    pub fn update_handover(&mut self, view: &ClusterView, is_needed: bool) {
        self.handover = is_needed.then(|| self.handover.take().unwrap_or_else(|| VoterHandover::new(&view.table)));
    }

    pub fn is_handover_finished(&self) -> bool {
        self.handover.as_ref().is_some_and(VoterHandover::is_finished)
    }

    pub fn run_timers(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        random: &mut Random,
        held: &mut HeldStreams,
        forgetter: &mut Forgetter,
        checkpoint: &Frontier,
    ) {
        self.truncated_batches.free_batches();
        let unchanged = self
            .oldest_reports
            .extract_if(.., |member, frontier| self.poll.get_replies().get(member) == Some(frontier));
        for (member, _) in unchanged {
            outbox.send_message(member, Message::QueryCheckpoint { round: self.poll.get_round_id(), is_urgent: true });
        }
        if !self.poll.poll_request(view.now, view.get_round_interval()) {
            return;
        }
        if view.has_unreachable_region() {
            self.retained_until = view.now + RETENTION_PERIOD;
        }
        let is_table_filling = forgetter.get_local_streams().len() == MAX_STEP_STREAM_COUNT;
        let is_urgent = is_table_filling || self.is_log_filling(view, held);
        let is_retained =
            view.now < self.retained_until && !is_urgent && held.get_byte_count(|_| true) < MAX_RETAINED_BYTES;
        let reports = &self.poll.begin_round(random.random());
        let round = CheckpointRound {
            replica: view.replica,
            membership: &view.membership,
            table: &view.table,
            reports,
            pledged_reporters: &std::mem::take(&mut self.pledged_reporters),
            is_urgent,
            forgettable_streams: forgetter.get_local_streams(),
        };
        self.handover.iter_mut().for_each(|handover| handover.finish_round(&round));
        if !is_retained && let Some(frontier) = self.truncation.finish_round(&round, held, &mut self.truncated_batches)
        {
            forgetter.handle_truncation(view, |stream| frontier.get_sequence(stream) == u64::MAX);
            outbox.push_output(Output::Truncate { frontier });
        }
        let mut members = view.membership.get_region_members(view.region).to_vec();
        // Every learner of a minority holds records, and would dial all of the majority.
        members.retain(|&member| view.is_live(member) || !view.get_grid().has_forwarders());
        let is_urgent = is_table_filling || self.is_log_filling(view, held);
        self.oldest_reports = if is_urgent { select_oldest_reports(view, held, reports) } else { BTreeMap::new() };
        if let Some(handover) = &self.handover {
            let outdated = reports.iter().filter(|(_, frontier)| handover.is_outdated(&view.table, frontier));
            self.oldest_reports.extend(outdated.map(|(&member, frontier)| (member, frontier.clone())));
        }
        if is_urgent
            || self.handover.is_some()
            || !forgetter.get_local_streams().is_empty()
            || held.has_truncatable_records(&view.table, &view.table.expand_frontier(checkpoint, held.list_streams()))
        {
            let is_urgent = is_rotation_too_slow(view, held);
            outbox.multicast_message(members, Message::QueryCheckpoint { round: self.poll.get_round_id(), is_urgent });
        }
    }
}

/// Returns how much of its limit the fullest origin has used, of those whose batches this replica holds.
pub(crate) fn compute_log_fill_percent(view: &ClusterView, held: &HeldStreams) -> u64 {
    let origins = BTreeSet::from_iter(held.list_streams().map(|stream| stream.get_origin()));
    let sizes = origins.into_iter().map(|origin| held.get_byte_count(|other| other == origin));
    sizes.max().unwrap_or(0) as u64 * 100 / (view.settings.log_limit_bytes as u64 / 3).max(1)
}

/// All members are then asked at once. That also happens if the oldest one cannot checkpoint.
fn is_rotation_too_slow(view: &ClusterView, held: &HeldStreams) -> bool {
    let limit_bytes = view.settings.log_limit_bytes;
    // Each origin of a region of three logs a third of its updates, and a majority is nearly all members anyway.
    let max_percent = if view.membership.get_region_members(view.region).len() <= 3 { OVERDUE_PERCENT } else { 75 };
    held.get_byte_count(|origin| origin == view.replica) > limit_bytes / 300 * max_percent as usize
        || held.get_byte_count(|_| true) > limit_bytes / 4 * 3
}

fn select_oldest_reports(
    view: &ClusterView,
    held: &HeldStreams,
    reports: &BTreeMap<ReplicaId, Frontier>,
) -> BTreeMap<ReplicaId, Frontier> {
    let mut by_age = Vec::from_iter(reports);
    by_age.sort_by_cached_key(|(_, frontier)| {
        let expanded = view.table.expand_frontier(frontier, held.list_streams());
        held.list_streams().map(|stream| u128::from(expanded.get_sequence(stream))).sum::<u128>()
    });
    by_age.truncate(reports.len().div_ceil(ROTATION_LENGTH));
    by_age.into_iter().map(|(&member, frontier)| (member, frontier.clone())).collect()
}
