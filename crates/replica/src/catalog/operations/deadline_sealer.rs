//! Logs the seals of `closes_at` and `seal_after` when they are due, by the own clock and by `ClockPoll`.
//!
//! Clocks decide only when a seal is logged. Every origin that may update the keyspace does so by itself, so a region that is cut off
//! also stops accepting updates on time. See `journal/deadlines.md`, and the model `deadlines`.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{CommandError, Operation, Path, Update, UpdatePacker};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_schema::{Keyspace, RuleWrites, SealState};
use latchdb_store::format_close_key;
use latchdb_stream::Scope;
use rand_chacha::ChaCha8Rng;

use super::clock_poll::ClockPoll;
use super::keyspace_close::{can_close_by_timestamp, find_home_region};
use super::seal_requests::find_unfilled_request_key;
use super::task::Task;
use super::window_marks::WindowMarks;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::UpdatePipeline;

const ORIGIN_POLL_INTERVAL: Micros = 100 * MILLISECOND;
/// A learner dates its rounds only because it can become an origin.
const LEARNER_POLL_INTERVAL: Micros = SECOND;
/// How long the other origins leave a due round to the first one, so that its `SEAL` is usually logged once.
const TAKEOVER_DELAY: Micros = 600 * MILLISECOND;

/// The start of the appeal window of the rounds that this replica saw full between two polls.
struct Window {
    /// The end of `Store::get_full_round_range` at `observed_at`.
    end_sequence: u64,
    observed_at: Micros,
}

pub(super) struct DeadlineSealer {
    pub task: Task,
    pub clocks: ClockPoll,
    pub marks: WindowMarks,
    /// By schema index, oldest first.
    windows: BTreeMap<u32, VecDeque<Window>>,
}

/// Whether this replica is an origin that may log an update of `keyspace` now.
fn can_log_update(state: &ReplicatedState, keyspace: &Keyspace) -> bool {
    let is_admitted = match keyspace.home_region {
        None => state.get_replicator().is_admitted(Scope::Global),
        Some(_) => {
            find_home_region(state, keyspace) == Some(state.get_region())
                && state.get_replicator().is_admitted(Scope::Regional)
        }
    };
    is_admitted && !keyspace.is_retiring && !state.get_store().is_keyspace_moving(keyspace)
}

fn is_open(state: &ReplicatedState, keyspace: &Keyspace) -> bool {
    keyspace.seal_state == SealState::Open && state.get_store().find_awaited_close_timestamp(keyspace).is_none()
}

/// Whether this replica will log the `SEAL` of a full round once its appeal window has ended.
pub(crate) fn has_open_appeal_window(state: &ReplicatedState) -> bool {
    state.get_store().iter_timed_keyspaces().any(|keyspace| {
        !state.get_store().get_full_round_range(keyspace.index).is_empty()
            && is_open(state, keyspace)
            && can_log_update(state, keyspace)
    })
}

fn is_first_origin(state: &ReplicatedState, keyspace: &Keyspace) -> bool {
    let replicator = state.get_replicator();
    !state.get_membership().list_members().take_while(|&member| member != state.get_id()).any(|member| {
        (keyspace.home_region.is_none() || state.is_local(member))
            && replicator.is_admitted_origin(member)
            && replicator.is_responsive(member)
    })
}

/// Returns the key and the value with which this replica closes `keyspace`, if it may and the own clock has passed `closes_at`.
fn find_closing_fill<'a>(state: &ReplicatedState, keyspace: &'a Keyspace) -> Option<(Vec<u8>, &'a [u8])> {
    if keyspace.closes_at? > state.read_wall_clock()
        || !is_open(state, keyspace)
        || keyspace.rule_writes == RuleWrites::Possible
    {
        return None;
    }
    if can_close_by_timestamp(state, keyspace) {
        return can_log_update(state, keyspace).then(|| (format_close_key(keyspace), &[][..]));
    }
    let can_request =
        state.get_replicator().is_admitted(Scope::Global) && !state.get_store().is_keyspace_moving(keyspace);
    Some((find_unfilled_request_key(state, &keyspace.name).filter(|_| can_request)?, keyspace.name.as_bytes()))
}

impl DeadlineSealer {
    /// The other tasks draw from stream 0 of `random`.
    pub fn new(marks: WindowMarks, mut random: ChaCha8Rng) -> DeadlineSealer {
        random.set_stream(1);
        DeadlineSealer { task: Task::new(&mut random), clocks: ClockPoll::default(), marks, windows: BTreeMap::new() }
    }

    pub fn run_step(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
    ) -> Result<(), CommandError> {
        let indexes = Vec::from_iter(state.get_store().iter_timed_keyspaces().map(|keyspace| keyspace.index));
        self.windows.retain(|index, _| indexes.contains(index));
        self.marks.store_marks(state);
        if indexes.is_empty() {
            return Ok(());
        }
        indexes.into_iter().for_each(|index| state.dequeue_sealed_rounds(index));
        if self.clocks.is_query_due(state.get_time()) {
            self.poll_clocks(state, outbox);
        }
        if self.task.poll_ready(state, outbox, updates)? {
            let mut packer = self.pack_due_seals(state)?;
            if packer.get_count() > 0 {
                state.record_activity();
                self.task.submit_updates(state, outbox, updates, packer.finish());
            }
        }
        Ok(())
    }

    /// Starts a window for the new rounds, and asks for the time if a window or a deadline needs it.
    fn poll_clocks(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        let (now, mut is_needed) = (state.get_time(), false);
        for keyspace in state.get_store().iter_timed_keyspaces() {
            is_needed |= find_closing_fill(state, keyspace).is_some();
            let Some(seal_after) = keyspace.seal_after else { continue };
            let range = state.get_store().get_full_round_range(keyspace.index);
            let windows = self.windows.entry(keyspace.index).or_default();
            windows.drain(..windows.partition_point(|window| window.end_sequence <= range.start));
            if range.end > windows.back().map_or(range.start, |window| window.end_sequence) {
                windows.push_back(Window { end_sequence: range.end, observed_at: now });
            }
            let has_ended_window = windows.front().is_some_and(|window| window.observed_at + seal_after <= now)
                || !range.is_empty()
                    && self.marks.iter_elapsed_marks(state, (keyspace.index, seal_after)).next().is_some();
            is_needed |= self.marks.update_marks(state, &self.clocks, (keyspace.index, seal_after))
                || windows.back().is_some_and(|window| !self.clocks.has_readings_since(window.observed_at))
                || has_ended_window && is_open(state, keyspace) && can_log_update(state, keyspace);
        }
        let oldest_windows = self.windows.values().filter_map(VecDeque::front);
        self.clocks.forget_readings(oldest_windows.map(|window| window.observed_at).min().unwrap_or(now));
        if is_needed {
            let is_origin = state.get_replicator().get_own_stream().is_some();
            self.clocks.send_queries(
                state,
                outbox,
                if is_origin { ORIGIN_POLL_INTERVAL } else { LEARNER_POLL_INTERVAL },
            );
        }
    }

    /// Deadlines have a request of their own, which thus waits behind at most one with rounds.
    fn pack_due_seals(&mut self, state: &ReplicatedState) -> Result<UpdatePacker, CommandError> {
        let (store, now, mut packer) = (state.get_store(), state.get_time(), UpdatePacker::default());
        for keyspace in store.iter_timed_keyspaces() {
            if keyspace.closes_at.is_some_and(|time| self.clocks.is_time_confirmed(now, time))
                && let Some((key, value)) = find_closing_fill(state, keyspace)
            {
                packer.push(&Update { key: &key, path: Path::ROOT, operation: Operation::Fill { index: 0, value } })?;
            }
        }
        if packer.get_count() > 0 {
            return Ok(packer);
        }
        for (&index, windows) in self.windows.iter().filter(|(_, windows)| !windows.is_empty()) {
            let keyspace = &store.get_schema().get_keyspaces()[index as usize];
            let Some(seal_after) = keyspace.seal_after else { continue };
            if !is_open(state, keyspace) || !can_log_update(state, keyspace) {
                continue;
            }
            let delay = seal_after + if is_first_origin(state, keyspace) { 0 } else { TAKEOVER_DELAY };
            let confirmed_instant = self.clocks.find_elapsed_instant(now, seal_after);
            let due_count = windows.partition_point(|window| {
                window.observed_at + delay <= now && Some(window.observed_at) <= confirmed_instant
            });
            if let Some(window) = windows.range(..due_count).next_back() {
                store.pack_round_seals(index, window.end_sequence, &mut packer);
            } else {
                self.marks.pack_due_seals(state, &self.clocks, (index, seal_after, delay), &mut packer);
            }
        }
        Ok(packer)
    }
}
