//! Divides a lane's schedule into send intervals, and waits until each is due.

use std::ops::Range;

use super::context::Context;
use crate::workload::{Lane, SplitMix};

/// A generator that is behind its schedule combines at most this many send intervals into one request.
const MAX_COMBINED_INTERVALS: u64 = 16;

pub(super) struct Window {
    pub range_us: Range<u64>,
    /// When its requests were due.
    pub due_us: u64,
}

/// The start and the due time of the next window.
pub(super) struct Pacer {
    start_us: u64,
    due_us: u64,
}

impl Pacer {
    /// Each lane has its own phase, so that the replicas do not all receive their requests at once.
    pub fn new(context: &Context, lane: Lane) -> Pacer {
        let phase_us = SplitMix::new(lane.region as u64, lane.index as u64).draw_below(context.send_interval_us);
        Pacer { start_us: 0, due_us: 1 + phase_us }
    }

    /// Blocks until the next window is due. Returns `None` at the end of the schedule.
    pub fn wait_for_window(&mut self, context: &Context) -> Option<Window> {
        let (start_us, due_us, interval_us) = (self.start_us, self.due_us, context.send_interval_us);
        if start_us >= context.get_end_us() {
            return None;
        }
        std::thread::sleep(context.get_duration_until(due_us, 0));
        let missed_count =
            (context.get_elapsed_us().saturating_sub(due_us) / interval_us).min(MAX_COMBINED_INTERVALS - 1);
        let end_us = (due_us + missed_count * interval_us).min(context.get_end_us());
        *self = Pacer { start_us: end_us, due_us: end_us + interval_us };
        Some(Window { range_us: start_us..end_us, due_us })
    }
}
