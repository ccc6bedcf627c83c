//! Recomputes a schedule on several threads.

use std::ops::Range;

use crate::workload::{Lane, Schedule, ScheduledUpdate};

/// Keeps one lane's updates of one window within the processor's cache at ordinary rates.
const WINDOW_US: u64 = 20_000;

/// Calls `visit` with the updates of `lanes` during `range_us`, in chunks.
pub(super) fn replay_lanes(
    schedule: &Schedule,
    lanes: &[Lane],
    range_us: Range<u64>,
    mut visit: impl FnMut(Lane, &[ScheduledUpdate]),
) {
    let mut updates = Vec::new();
    for start_us in range_us.clone().step_by(WINDOW_US as usize) {
        for &lane in lanes {
            updates.clear();
            schedule.append_updates(lane, start_us..range_us.end.min(start_us + WINDOW_US), &mut updates);
            visit(lane, &updates);
        }
    }
}

/// Divides the duration of the run among the processor's cores, and returns the result of `replay` for each part.
pub(super) fn replay_in_parallel<T: Send>(schedule: &Schedule, replay: impl Fn(Range<u64>) -> T + Sync) -> Vec<T> {
    let thread_count = std::thread::available_parallelism().map_or(1, |count| count.get().min(16)) as u64;
    let get_boundary_us = |part: u64| schedule.plan.workload.get_end_us() * part / thread_count;
    std::thread::scope(|scope| {
        let replay = &replay;
        let ranges = (0..thread_count).map(|part| get_boundary_us(part)..get_boundary_us(part + 1));
        let threads = Vec::from_iter(ranges.map(|range_us| scope.spawn(move || replay(range_us))));
        threads.into_iter().map(|thread| thread.join().expect("a replay thread panicked")).collect()
    })
}
