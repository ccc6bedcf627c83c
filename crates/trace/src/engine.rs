//! The turns of the engine, and the waits of update requests for them.

use std::collections::VecDeque;
use std::sync::Mutex;

use crate::record::{Kind, Record};
use crate::{Position, SLOW_OPERATION_US, is_enabled, is_sampled, push_bounded, read_clock};

const MAX_REQUEST_WAITS: usize = 1024;

struct TurnState {
    /// These get the time of the end of the turn.
    deferred_records: Vec<Record>,
    /// The engine's time of each recent update request, and how long it had waited for that turn.
    request_waits: VecDeque<(u64, u64)>,
    /// The start of the turn on the engine's clock, and on the trace's.
    engine_time: u64,
    start_time: u64,
    intervals: [u64; 4],
}

static TURN: Mutex<TurnState> = Mutex::new(TurnState {
    deferred_records: Vec::new(),
    request_waits: VecDeque::new(),
    engine_time: 0,
    start_time: 0,
    intervals: [0; 4],
});

#[inline]
pub fn begin_turn(engine_time: u64) {
    if is_enabled() {
        let mut turn = TURN.lock().unwrap();
        (turn.engine_time, turn.start_time) = (engine_time, read_clock());
    }
}

/// Gives the deferred records the current time. Call it when the outputs of the turn so far leave the engine.
#[inline]
pub fn end_turn_part() {
    if is_enabled() {
        let time = read_clock();
        TURN.lock().unwrap().deferred_records.drain(..).for_each(|record| Record { time, ..record }.submit());
    }
}

#[inline]
pub fn end_turn(measure_cpu_us: impl FnOnce() -> u64) {
    if !is_enabled() {
        return;
    }
    end_turn_part();
    let time = read_clock();
    let duration = time.saturating_sub(TURN.lock().unwrap().start_time);
    if duration >= SLOW_OPERATION_US {
        Record { value: measure_cpu_us(), ..Record::new(time, Kind::SlowTurn, (0, duration)) }.submit();
    }
}

pub(crate) fn defer_record(record: Record) {
    TURN.lock().unwrap().deferred_records.push(record);
}

#[inline]
pub fn record_at_turn_end(kind: Kind, position: Position) {
    if is_sampled(position) {
        defer_record(Record::new(0, kind, position));
    }
}

/// Notes that an update request has waited `wait_us` for this turn. Call it only if the trace is enabled.
pub fn record_request(wait_us: u64) {
    let turn = &mut *TURN.lock().unwrap();
    push_bounded(&mut turn.request_waits, (turn.engine_time, wait_us), MAX_REQUEST_WAITS);
}

/// `received_times` has the engine's time of each request of the batch at `position`.
#[inline]
pub fn record_batch_requests(position: Position, received_times: impl Iterator<Item = u64>) {
    if !is_sampled(position) {
        return;
    }
    let turn = TURN.lock().unwrap();
    let requests = Vec::from_iter(received_times.map(|received_at| {
        let waits = turn.request_waits.iter().filter(|&&(engine_time, _)| engine_time == received_at);
        let wait_us = compute_mean(waits.map(|&(_, wait_us)| wait_us));
        (turn.start_time.saturating_sub(turn.engine_time.saturating_sub(received_at) + wait_us), wait_us)
    }));
    if let Some(&(time, value)) = requests.iter().min() {
        Record { value, ..Record::new(time, Kind::OldestRequest, position) }.submit();
        let time = compute_mean(requests.iter().map(|&(time, _)| time));
        let value = compute_mean(requests.iter().map(|&(_, wait_us)| wait_us));
        Record { value, ..Record::new(time, Kind::MeanRequest, position) }.submit();
    }
}

fn compute_mean(values: impl Iterator<Item = u64>) -> u64 {
    let (sum, count) = values.fold((0, 0), |(sum, count), value| (sum + u128::from(value), count + 1));
    sum.checked_div(count).unwrap_or(0) as u64
}

/// `get_intervals` returns the batch interval, and the broadcast, wide-area and heartbeat ticks.
#[inline]
pub fn set_intervals(get_intervals: impl FnOnce() -> [u64; 4]) {
    if is_enabled() {
        TURN.lock().unwrap().intervals = get_intervals();
    }
}

pub(crate) fn record_intervals() {
    let intervals = TURN.lock().unwrap().intervals;
    for (value, hop) in intervals.into_iter().zip(0..) {
        Record { value, hop, ..Record::new(read_clock(), Kind::Interval, (0, 0)) }.submit();
    }
}
