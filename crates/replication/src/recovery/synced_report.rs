//! Lets a replica with a slow disk answer an audit without waiting for two syncs, which would outlast a repeated increment.
//!
//! It keeps the report that it would have built after each write. Once exactly that write is synced, the disk has whatever is
//! in both that report and the present one: the former omits the later writes, and the latter what was truncated since.

use std::collections::VecDeque;
use std::ops::Range;

use latchdb_stream::DiskReport;

use crate::clock::{Micros, SECOND};
use crate::outbox::SyncTicket;

/// A faster disk reports in time after its syncs. A slower one may have failed, and must finish a sync first.
const SLOW_SYNC_DELAYS: Range<Micros> = SECOND..6 * SECOND;
const MAX_REPORT_COUNT: usize = 1024;

#[derive(Default)]
pub(crate) struct SyncedReports {
    /// Each with the last ticket that was written when it was built, in ascending order.
    reports: VecDeque<(SyncTicket, DiskReport)>,
}

impl SyncedReports {
    /// `ticket` is that of the last written record.
    pub fn record_write(&mut self, ticket: SyncTicket, sync_delay: Micros, build_report: impl FnOnce() -> DiskReport) {
        if SLOW_SYNC_DELAYS.contains(&sync_delay)
            && self.reports.len() < MAX_REPORT_COUNT
            && self.reports.back().is_none_or(|last| last.0 < ticket)
        {
            self.reports.push_back((ticket, build_report()));
        }
    }

    pub fn handle_sync(&mut self, ticket: SyncTicket) {
        while self.reports.pop_front_if(|report| report.0 < ticket).is_some() {}
    }

    pub fn handle_sync_failure(&mut self) {
        self.reports.clear();
    }

    /// Returns the part of `current` that the records up to `synced_ticket` have, if that is known.
    pub fn find_synced_part(
        &self,
        current: &DiskReport,
        synced_ticket: SyncTicket,
        sync_delay: Micros,
    ) -> Option<DiskReport> {
        let (ticket, earlier) = self.reports.front()?;
        if *ticket != synced_ticket || !SLOW_SYNC_DELAYS.contains(&sync_delay) {
            return None;
        }
        let mut report = DiskReport { is_voter: current.is_voter && earlier.is_voter, ..current.clone() };
        for (stream, logged) in &mut report.log {
            let synced = earlier.log.get(stream).cloned().unwrap_or_default();
            let intersections = logged.batches.iter().flat_map(|range| {
                synced.batches.iter().map(|other| range.start.max(other.start)..range.end.min(other.end))
            });
            logged.batches = intersections.filter(|range| !range.is_empty()).collect();
            logged.has_close &= synced.has_close;
        }
        Some(report)
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::StreamId;
    use latchdb_stream::LoggedEntries;

    use super::*;

    const SYNC_DELAY: Micros = 2 * SECOND;

    fn build_report(batches: Range<u64>, has_close: bool) -> DiskReport {
        DiskReport {
            log: [(StreamId(1), LoggedEntries { batches: vec![batches], has_close })].into(),
            ..DiskReport::default()
        }
    }

    #[test]
    fn report_has_only_the_entries_that_are_synced_and_not_truncated() {
        let (mut reports, current) = (SyncedReports::default(), build_report(2..9, true));
        reports.record_write(1, SYNC_DELAY, || build_report(1..3, false));
        reports.record_write(2, SYNC_DELAY, || build_report(1..5, false));
        assert_eq!(reports.find_synced_part(&current, 0, SYNC_DELAY), None);
        reports.handle_sync(2);
        assert_eq!(reports.find_synced_part(&current, 2, SYNC_DELAY), Some(build_report(2..5, false)));
        assert_eq!(reports.find_synced_part(&current, 2, SLOW_SYNC_DELAYS.end), None);
        reports.handle_sync_failure();
        assert_eq!(reports.find_synced_part(&current, 2, SYNC_DELAY), None);
    }
}
