//! Schedules **routine** rotations of eviction, which run below the threshold.
//!
//! They move idle data to disk, so that checkpoints and restarts do not grow with it. Memory is not short then, so they
//! take only what is cheap to write and unlikely to be read. See `journal/endurance.md`.

use std::collections::VecDeque;

use latchdb_command::Timestamp;
use latchdb_lattice::LatticeType;

use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Residency, Summary};
use crate::{Epoch, Store};

/// A period is one microsecond longer for each key in memory, which holds rotations to about 1% of the engine thread.
const MIN_PERIOD: Timestamp = 30_000_000;
/// An incomplete round counts as abandoned after this many periods without a change.
pub const ABANDONMENT_PERIOD_COUNT: usize = 10;
/// After this many, even a single later event joins the record of its tally, which then costs a digest no read.
pub const DORMANCY_PERIOD_COUNT: usize = 60;
/// The load of a larger value, such as a final leaderboard, would delay its next query noticeably.
const MAX_VALUE_BYTES: usize = 1 << 20;
/// The eviction of a tally rewrites its record, so above this total it waits until the later events are this fraction.
const SMALL_TALLY_TOTAL: u32 = 512;
const TALLY_GROWTH_DIVISOR: i64 = 16;
/// Steps that an idle engine has not taken stay available for this long. While updates wait, it is the interval of the steps.
const MAX_STEP_DELAY: Timestamp = 20_000;

#[derive(Default)]
pub struct Routine {
    /// No rotation starts in a smaller store. `None` disables them.
    min_memory_bytes: Option<u64>,
    /// The epochs that began with the recent periods, newest first.
    period_epochs: VecDeque<Epoch>,
    period_end: Timestamp,
    is_rotation_due: bool,
    step_interval: Timestamp,
    next_step_at: Timestamp,
    /// See `Store::set_update_backlog`.
    has_update_backlog: bool,
}

impl Routine {
    pub fn is_rotation_due(&self) -> bool {
        self.is_rotation_due
    }

    /// Returns whether a rotation may take a step at `now`, and counts that step.
    pub fn take_step(&mut self, now: Timestamp, is_over_threshold: bool) -> bool {
        let earliest_time = match (self.has_update_backlog, is_over_threshold) {
            (false, true) => return true,
            (true, false) if now < self.next_step_at.saturating_add(MAX_STEP_DELAY) => return false,
            (true, _) => now,
            (false, false) => now.saturating_sub(MAX_STEP_DELAY),
        };
        let is_due = now >= self.next_step_at;
        if is_due {
            self.next_step_at = self.next_step_at.max(earliest_time) + self.step_interval;
        }
        is_due
    }

    pub fn finish_rotation(&mut self) {
        self.is_rotation_due = false;
    }

    /// Returns the epoch below which an entry has been neither changed nor loaded for `period_count` whole periods.
    pub fn get_idle_epoch(&self, period_count: usize) -> Epoch {
        self.period_epochs.get(period_count).copied().unwrap_or(0)
    }
}

/// Whether a routine rotation may take `cell`, if eviction can take it at all.
pub fn is_routine_victim(keyspace: &Keyspace, cell: &Cell, residency: Residency) -> bool {
    let has_grown_enough = match (keyspace.get_type(), residency) {
        (
            lattice_type @ LatticeType::Tally { .. },
            Residency::Stub(Summary::Tally { total: total @ SMALL_TALLY_TOTAL.. }),
        ) => {
            keyspace.is_final(cell)
                || cell.value.get_number(lattice_type).unwrap_or(0) >= i64::from(total) / TALLY_GROWTH_DIVISOR
        }
        _ => true,
    };
    has_grown_enough && cell.value.get_heap_size() <= MAX_VALUE_BYTES
}

impl Store {
    /// Makes the store evict idle data below its threshold too, while it has `min_memory_bytes` or more.
    pub fn enable_routine_eviction(&mut self, min_memory_bytes: u64) {
        self.cold.routine.min_memory_bytes = Some(min_memory_bytes);
    }

    /// Limits eviction below the threshold to one step, of about 100 microseconds, in each `step_interval`.
    pub fn pace_routine_eviction(&mut self, step_interval: Timestamp) {
        self.cold.routine.step_interval = step_interval;
    }

    /// While `has_update_backlog`, eviction takes one step in each `step_interval` above the threshold, and fewer below it.
    /// Urgent eviction is not limited. Call it in every turn.
    pub fn set_update_backlog(&mut self, has_update_backlog: bool) {
        self.cold.routine.has_update_backlog = has_update_backlog && self.cold.routine.step_interval > 0;
    }

    pub(super) fn advance_routine_period(&mut self) {
        if self.cold.disk.is_none() || self.wall_clock < self.cold.routine.period_end {
            return;
        }
        let (epoch, key_count, routine) = (self.advance_epoch(), self.get_key_count(), &mut self.cold.routine);
        routine.period_epochs.truncate(DORMANCY_PERIOD_COUNT);
        routine.period_epochs.push_front(epoch);
        routine.period_end = self.wall_clock.saturating_add(MIN_PERIOD + key_count);
        routine.is_rotation_due |= routine.min_memory_bytes.is_some_and(|bytes| self.cold.memory_bytes >= bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the steps of 2,200 turns of one millisecond, in each of which three are attempted.
    fn count_steps(has_update_backlog: bool, is_over_threshold: bool) -> usize {
        let mut routine = Routine { step_interval: 2_000, has_update_backlog, ..Routine::default() };
        let turn_times = (0..2_200_000).step_by(1_000).flat_map(|now| [now; 3]);
        turn_times.filter(|&now| routine.take_step(now, is_over_threshold)).count()
    }

    #[test]
    fn eviction_yields_to_an_update_backlog_and_keeps_advancing() {
        assert_eq!([count_steps(false, false), count_steps(true, false)], [1_100, 100]);
        assert_eq!([count_steps(false, true), count_steps(true, true)], [6_600, 1_100]);
    }
}
