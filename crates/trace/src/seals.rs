//! Virtual seals: each multiple of `SEAL_INTERVAL_US` is traced as if a key had closed at that timestamp.
//!
//! A batch *crosses* a seal if it is its stream's first whose timestamp, or whose watermark, has reached the seal.
//! Each pair in this module has the timestamp first, and the watermark second.

use std::collections::VecDeque;
use std::sync::Mutex;

use crate::engine::{defer_record, record_at_turn_end};
use crate::messages::record_first_read;
use crate::record::{Kind, Record};
use crate::{Position, is_enabled, is_sampled, push_bounded, read_clock};

pub(crate) const SEAL_INTERVAL_US: u64 = 50_000;
const CROSSING_SLOT_COUNT: usize = 256;
const MAX_UNCOMMITTED_CROSSINGS: usize = 64;

struct SealState {
    /// The last seals that an own batch has crossed.
    own_seals: [u64; 2],
    own_crossings: VecDeque<Position>,
    /// The last applied batch that has crossed each recent seal.
    applied_crossings: [[(u64, Position); CROSSING_SLOT_COUNT]; 2],
    reached_seals: [u64; 2],
}

static SEALS: Mutex<SealState> = Mutex::new(SealState {
    own_seals: [0; 2],
    own_crossings: VecDeque::new(),
    applied_crossings: [[(0, (0, 0)); CROSSING_SLOT_COUNT]; 2],
    reached_seals: [0; 2],
});

/// Returns the recent seals after `previous_seal` and up to `last_seal`, with their slots.
fn list_seals(previous_seal: u64, last_seal: u64) -> impl Iterator<Item = (u64, usize)> {
    let first_seal = previous_seal.max(last_seal.saturating_sub(CROSSING_SLOT_COUNT as u64)) + 1;
    (first_seal..=last_seal).map(|seal| (seal, seal as usize % CROSSING_SLOT_COUNT))
}

/// `get_bounds` returns the timestamp and the global watermark of the new own batch.
#[inline]
pub fn record_cut(position: Position, byte_count: usize, get_bounds: impl FnOnce() -> [u64; 2]) {
    if !is_enabled() {
        return;
    }
    let (time, bounds, state) = (read_clock(), get_bounds(), &mut *SEALS.lock().unwrap());
    if is_sampled(position) {
        Record { value: byte_count as u64, ..Record::new(time, Kind::Cut, position) }.submit();
    }
    for (index, kind) in [Kind::TimestampCut, Kind::WatermarkCut].into_iter().enumerate() {
        if state.own_seals[index] < bounds[index] / SEAL_INTERVAL_US {
            state.own_seals[index] = bounds[index] / SEAL_INTERVAL_US;
            Record { value: bounds[index], ..Record::new(time, kind, position) }.submit();
            push_bounded(&mut state.own_crossings, position, MAX_UNCOMMITTED_CROSSINGS);
        }
    }
}

/// `peer` is the holder whose acknowledgement completes the commit.
#[inline]
pub fn record_commit(position: Position, peer: u16) {
    if is_sampled(position) {
        Record { peer, ..Record::new(read_clock(), Kind::Commit, position) }.submit();
    }
    if is_enabled() && SEALS.lock().unwrap().own_crossings.contains(&position) {
        Record { peer, ..Record::new(read_clock(), Kind::CrossingCommit, position) }.submit();
    }
}

/// Records that the batch at `position` raises its stream's bounds from `previous_bounds` to `bounds`.
/// Call it only if the trace is enabled.
pub fn record_applied(position: Position, previous_bounds: [u64; 2], bounds: [u64; 2]) {
    record_at_turn_end(Kind::Applied, position);
    for (index, crossings) in SEALS.lock().unwrap().applied_crossings.iter_mut().enumerate() {
        for (seal, slot) in list_seals(previous_bounds[index] / SEAL_INTERVAL_US, bounds[index] / SEAL_INTERVAL_US) {
            crossings[slot] = (seal, position);
        }
    }
}

/// `get_watermarks` returns this replica's global watermark and its finality watermark.
#[inline]
pub fn record_watermarks(get_watermarks: impl FnOnce() -> [u64; 2]) {
    if !is_enabled() {
        return;
    }
    let (watermarks, state) = (get_watermarks(), &mut *SEALS.lock().unwrap());
    for (index, kind) in [Kind::WatermarkReached, Kind::FinalityReached].into_iter().enumerate() {
        let last_seal = watermarks[index] / SEAL_INTERVAL_US;
        for (seal, slot) in list_seals(std::mem::replace(&mut state.reached_seals[index], last_seal), last_seal) {
            let (crossed_seal, position) = state.applied_crossings[index][slot];
            if crossed_seal != seal {
                continue;
            }
            let record = Record { value: seal, ..Record::new(read_clock(), kind, position) };
            // The origin's next batch carries the watermark even before the turn ends.
            match kind {
                Kind::WatermarkReached => record.submit(),
                _ => defer_record(record),
            }
            record_first_read(position);
        }
    }
}
