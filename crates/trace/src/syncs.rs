//! The writes and syncs of the two logs.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use crate::record::{Kind, Record};
use crate::{Position, SLOW_OPERATION_US, is_enabled, is_sampled, read_clock};

#[derive(Clone, Copy)]
pub enum LogKind {
    Local,
    Remote,
}

/// The time in writes, and their number, by `LogKind`.
static TOTALS: [[AtomicU64; 2]; 2] = [const { [const { AtomicU64::new(0) }; 2] }; 2];

pub struct SyncGuard {
    log: LogKind,
    start_time: u64,
    positions: Vec<Position>,
}

/// Records a write of the batches at `positions`, with its sync. It ends when the result is dropped.
#[inline]
pub fn begin_sync(log: LogKind, positions: impl Iterator<Item = Position>) -> Option<SyncGuard> {
    is_enabled().then(|| SyncGuard {
        log,
        start_time: read_clock(),
        positions: positions.filter(|&position| is_sampled(position)).collect(),
    })
}

impl Drop for SyncGuard {
    fn drop(&mut self) {
        let end_time = read_clock();
        let (start_kind, end_kind) = match self.log {
            LogKind::Local => (Kind::LogStart, Kind::LogEnd),
            LogKind::Remote => (Kind::RemoteWriteStart, Kind::RemoteWriteEnd),
        };
        for &position in &self.positions {
            Record::new(self.start_time, start_kind, position).submit();
            Record::new(end_time, end_kind, position).submit();
        }
        let ([total_duration, count], duration) =
            (&TOTALS[self.log as usize], end_time.saturating_sub(self.start_time));
        total_duration.fetch_add(duration, Relaxed);
        count.fetch_add(1, Relaxed);
        if duration >= SLOW_OPERATION_US {
            Record { hop: self.log as u8, ..Record::new(end_time, Kind::SlowSync, (0, duration)) }.submit();
        }
    }
}

pub(crate) fn record_totals() {
    for (totals, hop) in TOTALS.iter().zip(0..) {
        let [duration, value] = totals.each_ref().map(|total| total.load(Relaxed));
        Record { value, hop, ..Record::new(read_clock(), Kind::SyncTotal, (0, duration)) }.submit();
    }
}
