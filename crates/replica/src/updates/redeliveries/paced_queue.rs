//! Releases sub-requests at a fixed rate of updates.

use std::collections::VecDeque;

use latchdb_replication::{MILLISECOND, Micros, SECOND};

use crate::updates::open_requests::SubRequest;

/// A sub-request leaves this long before its deadline at the latest, which leaves time for a commit.
const DEADLINE_MARGIN: Micros = SECOND;
/// The small sub-requests of this interval share a turn.
const TURN_INTERVAL: Micros = MILLISECOND;

/// `UPDATE_INTERVAL` is the time for each update.
#[derive(Default)]
pub(super) struct PacedQueue<const UPDATE_INTERVAL: Micros> {
    /// In the order of their deadlines.
    sub_requests: VecDeque<SubRequest>,
    next_release_at: Micros,
}

impl<const UPDATE_INTERVAL: Micros> PacedQueue<UPDATE_INTERVAL> {
    pub fn insert_sub_requests(&mut self, sub_requests: impl IntoIterator<Item = SubRequest>) {
        for sub_request in sub_requests {
            let index =
                self.sub_requests.partition_point(|other| other.deadlines.update <= sub_request.deadlines.update);
            self.sub_requests.insert(index, sub_request);
        }
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.sub_requests.front().map(|_| self.next_release_at + TURN_INTERVAL)
    }

    /// Returns the first sub-request with `true` if the rate permits it, or with `false` if it cannot wait any longer.
    pub fn pop_sub_request(&mut self, now: Micros) -> Option<(SubRequest, bool)> {
        let is_due = now >= self.next_release_at;
        let sub_request = self.sub_requests.pop_front_if(|first| is_due || first.is_expired(now + DEADLINE_MARGIN))?;
        if is_due {
            self.next_release_at = self.next_release_at.max(now.saturating_sub(2 * TURN_INTERVAL))
                + Micros::from(sub_request.count_updates()) * UPDATE_INTERVAL;
        }
        Some((sub_request, is_due))
    }
}
