//! Decides which log records no replica can need any more.
//!
//! Two states of a region's counter column can be merged only by replaying batches, unless one dominates the other.
//! So some checkpoint must always dominate *every* truncated batch of the region. That a majority has checkpointed
//! each batch is not enough, since three majorities need not share a member. Truncation takes three steps:
//!
//! 1. Find a frontier that a majority has checkpointed.
//! 2. Afterwards, read the checkpoints of a majority. Their join covers every frontier that passed step 1 before.
//! 3. Wait until a majority has checkpointed that join, then truncate to the frontier of step 1.
//!
//! The majority of whichever truncation passed step 1 last therefore dominates them all.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId};
use rand::RngExt;

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;
use crate::holder::{HeldStreams, Record};
use crate::message::Message;
use crate::outbox::Output;

const ROUND_INTERVAL: Micros = 250 * MILLISECOND;
/// Bounds the queries per second in a large region.
const ROUND_INTERVAL_PER_MEMBER: Micros = 50 * MILLISECOND;
/// A small log is kept while another region is unreachable, and for this long after. Its replicas can then replay it
/// even if this region restarts meanwhile, after which a state delta would have every key.
const RETENTION_PERIOD: Micros = 10 * SECOND;
const MAX_RETAINED_BYTES: usize = 64 << 20;

/// A frontier that has passed step 1.
struct Pending {
    frontier: Frontier,
    /// The result of step 2, and the replicas that it came from.
    required: Option<(Frontier, Vec<ReplicaId>)>,
}

#[derive(Default)]
pub(crate) struct Truncator {
    round: u64,
    round_ends_at: Micros,
    reports: BTreeMap<ReplicaId, Frontier>,
    pending: Option<Pending>,
    retained_until: Micros,
}

impl Truncator {
    pub fn handle_query(context: &mut Context, source: ReplicaId, round: u64, is_urgent: bool) {
        if is_urgent {
            context.request_checkpoint();
        }
        let frontier = get_regional_checkpoint(context);
        context.outbox.send_message(source, Message::ReportCheckpoint { round, frontier });
    }

    pub fn handle_report(&mut self, source: ReplicaId, round: u64, frontier: Frontier) {
        if round == self.round {
            self.reports.insert(source, frontier);
        }
    }

    pub fn run_timers(&mut self, context: &mut Context, held: &mut HeldStreams) {
        if context.now < self.round_ends_at {
            return;
        }
        if context.has_unreachable_region() {
            self.retained_until = context.now + RETENTION_PERIOD;
        }
        let is_retained = context.now < self.retained_until
            && !is_log_filling(context, held)
            && held.get_byte_count(|_| true) < MAX_RETAINED_BYTES;
        let reports = std::mem::take(&mut self.reports);
        if !is_retained && is_quorum(context, |member| reports.contains_key(&member)) {
            self.finish_round(context, held, &reports);
        }
        let members = context.membership.get_region_members(context.region).to_vec();
        self.round = context.random.random();
        self.round_ends_at = context.now + ROUND_INTERVAL.max(ROUND_INTERVAL_PER_MEMBER * members.len() as u64);
        let is_urgent = is_log_filling(context, held);
        if is_urgent
            || held.has_truncatable_records(context, &context.table.expand_frontier(&get_regional_checkpoint(context)))
        {
            context.outbox.multicast_message(members, Message::QueryCheckpoint { round: self.round, is_urgent });
        }
    }

    fn finish_round(&mut self, context: &mut Context, held: &mut HeldStreams, reports: &BTreeMap<ReplicaId, Frontier>) {
        let expanded: BTreeMap<ReplicaId, Frontier> =
            reports.iter().map(|(&member, frontier)| (member, context.table.expand_frontier(frontier))).collect();
        if let Some(pending) = &mut self.pending {
            // What only an absent replica has applied may never reach a majority, so step 2 is then repeated.
            pending.required.take_if(|(_, sources)| sources.iter().any(|source| !reports.contains_key(source)));
            let (required, _) = pending.required.get_or_insert_with(|| {
                (
                    reports.values().flat_map(Frontier::get_positions).copied().collect(),
                    reports.keys().copied().collect(),
                )
            });
            let has_checkpointed = |member| expanded.get(&member).is_some_and(|frontier| frontier.dominates(required));
            if !is_quorum(context, has_checkpointed) {
                return;
            }
            held.truncate(&pending.frontier);
            context.outbox.push_output(Output::Truncate { frontier: std::mem::take(&mut pending.frontier) });
        }
        self.pending = Some(Pending { frontier: find_checkpointed_frontier(context, held, &expanded), required: None })
            .filter(|pending| held.has_truncatable_records(context, &pending.frontier));
    }
}

/// Returns the frontier of this replica's checkpoint, over the streams of its region.
fn get_regional_checkpoint(context: &Context) -> Frontier {
    let mut frontier = context.checkpoint.clone();
    frontier.retain(|stream, _| context.is_local(stream.get_origin()));
    frontier
}

/// An origin refuses updates when its own batches fill a third of the log limit, so truncation hurries before that.
fn is_log_filling(context: &Context, held: &HeldStreams) -> bool {
    held.get_byte_count(|_| true) > context.settings.log_limit_bytes / 4
}

/// A quorum is a majority that includes this replica and spans two failure groups, if the region still has two.
fn is_quorum(context: &Context, is_included: impl Fn(ReplicaId) -> bool) -> bool {
    let own_group = context.membership.get_failure_group(context.replica);
    let is_witness = |peer| is_included(peer) && context.membership.get_failure_group(peer) != own_group;
    is_included(context.replica)
        && (context.has_single_failure_group() || context.list_local_peers().any(is_witness))
        && context.membership.is_majority(context.region, is_included)
}

/// Returns, over the held streams, what every responding replica has checkpointed. A replica that is slightly behind
/// can then still replay batches instead of taking a state delta. Near the log limit, a quorum is enough.
fn find_checkpointed_frontier(
    context: &Context,
    held: &HeldStreams,
    reports: &BTreeMap<ReplicaId, Frontier>,
) -> Frontier {
    let mut included: Vec<ReplicaId> = reports.keys().copied().collect();
    if is_log_filling(context, held) {
        let sum_positions = |member: &ReplicaId| {
            held.list_streams().map(|(stream, _)| reports[member].get_sequence(stream)).sum::<u64>()
        };
        included.sort_by_key(|member| std::cmp::Reverse(sum_positions(member)));
        let quorum_size =
            (1..included.len()).find(|&size| is_quorum(context, |member| included[..size].contains(&member)));
        included.truncate(quorum_size.unwrap_or(included.len()));
    }
    let positions = held.list_streams().map(|(stream, _)| {
        let position = included.iter().map(|member| reports[member].get_sequence(stream)).min().unwrap_or(0);
        let is_close_covered = context.table.get_close(stream).is_some_and(|close| close.length < position);
        (stream, if is_close_covered { u64::MAX } else { position })
    });
    let superseded_removals =
        (Record::REMOVED_STREAM, context.membership.list_removed().len().saturating_sub(1) as u64);
    positions.chain([superseded_removals]).collect()
}
