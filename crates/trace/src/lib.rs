//! Records when sampled batches pass each stage. Nothing reads the trace back, so it changes no decision of a replica.
//!
//! The trace shows which stage and which machine cause a slow answer. It is off by default, because it costs CPU time
//! and disk writes. Turn it on at every replica to explain a latency (`journal/stage-trace.md`). While it is off, each
//! function here only loads one word.
//!
//! `benchmarks/stage_trace/trace_format.py` reads the files, and repeats the numbers of [`Kind`] and [`HopCode`].

mod engine;
mod file;
mod messages;
mod record;
mod replies;
mod seals;
mod syncs;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

pub use engine::{
    begin_turn, end_turn, end_turn_part, record_at_turn_end, record_batch_requests, record_request, set_intervals,
};
pub use file::{TraceOptions, start_trace};
pub use messages::{HopCode, Tag, record_queued, record_read, record_written, set_read_time, take_tag};
pub use record::Kind;
pub use replies::{record_answer, record_reply};
pub use seals::{record_applied, record_commit, record_cut, record_watermarks};
pub use syncs::{LogKind, SyncGuard, begin_sync};

use crate::record::Record;

/// A stream and a sequence.
pub type Position = (u64, u64);

/// A turn or a sync of at least this duration has its own record.
const SLOW_OPERATION_US: u64 = 8_000;

/// One batch in this many is sampled. It is 0 while the trace is off.
static SAMPLE_DIVISOR: AtomicU64 = AtomicU64::new(0);

#[inline]
pub fn is_enabled() -> bool {
    SAMPLE_DIVISOR.load(Relaxed) != 0
}

fn hash_position((stream, sequence): Position) -> u64 {
    let mixed = (stream ^ sequence).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let mixed = (mixed ^ mixed >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93);
    mixed ^ mixed >> 32
}

/// Replicas with the same divisor sample the same batches.
#[inline]
pub fn is_sampled(position: Position) -> bool {
    let divisor = SAMPLE_DIVISOR.load(Relaxed);
    divisor != 0 && hash_position(position).is_multiple_of(divisor)
}

/// Returns `CLOCK_MONOTONIC` in microseconds, or 0 while the trace is off.
#[inline]
pub fn read_clock() -> u64 {
    if !is_enabled() {
        return 0;
    }
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

#[inline]
pub fn record_stage(kind: Kind, position: Position) {
    if is_sampled(position) {
        Record::new(read_clock(), kind, position).submit();
    }
}

/// Appends `item`, and drops the oldest one if `queue` has `max_length`.
fn push_bounded<T>(queue: &mut std::collections::VecDeque<T>, item: T, max_length: usize) {
    if queue.len() == max_length {
        queue.pop_front();
    }
    queue.push_back(item);
}
