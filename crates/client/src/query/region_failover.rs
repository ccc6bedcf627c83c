//! Moves a query out of a region that replies `LAGGING`, and starts the session's next queries where it was answered.
//!
//! A replica holds a query for 2 s before that reply, so a request cannot try every replica of a large region.

use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

use crate::transport::{Pool, lock_mutex};

/// After this many `LAGGING` replies of one region, each region that has not replied so gets one attempt.
const MAX_LAGGING_COUNT: usize = 3;
/// After this time, a query tries the preferred region again.
const FAILOVER_DURATION: Duration = Duration::from_secs(30);

/// The last failover of a session.
#[derive(Clone)]
pub(crate) struct FailoverRecord {
    lagging_region: String,
    answering_region: String,
    end_time: Instant,
}

/// The state of one request.
pub(super) struct RegionFailover<'a> {
    record: &'a Mutex<Option<FailoverRecord>>,
    /// The region of the first attempt, or that which the session has left.
    first_region: Option<String>,
    target_region: Option<String>,
    /// The region of each attempt that has got `LAGGING`.
    lagging_regions: Vec<String>,
}

impl<'a> RegionFailover<'a> {
    pub(super) fn new(record: &'a Mutex<Option<FailoverRecord>>) -> RegionFailover<'a> {
        let current = lock_mutex(record).clone().filter(|record| Instant::now() < record.end_time);
        let (first_region, target_region) =
            current.map(|record| (record.lagging_region, record.answering_region)).unzip();
        RegionFailover { record, first_region, target_region, lagging_regions: Vec::new() }
    }

    /// Returns the region of the next attempt. `None` leaves the choice to `pool`.
    pub(super) fn select_region(&self, pool: &Pool) -> Option<String> {
        let lagging_count =
            self.lagging_regions.iter().filter(|region| Some(*region) == self.lagging_regions.first()).count();
        if self.target_region.is_none() && lagging_count < MAX_LAGGING_COUNT {
            return None;
        }
        let mut regions = pool.list_connected_routes().into_iter().map(|route| route.get_identity().region.clone());
        regions.find(|region| match &self.target_region {
            Some(target_region) => region == target_region,
            None => !self.lagging_regions.contains(region),
        })
    }

    /// Returns whether an attempt in `region` has left the first region.
    pub(super) fn begin_attempt(&mut self, region: &str) -> bool {
        self.first_region.get_or_insert_with(|| region.to_owned()) != region
    }

    pub(super) fn record_answer(&mut self, region: &str) {
        if let Some(lagging_region) = self.lagging_regions.first().filter(|first| *first != region).cloned() {
            let (answering_region, end_time) = (region.to_owned(), Instant::now() + FAILOVER_DURATION);
            self.target_region = Some(answering_region.clone());
            *lock_mutex(self.record) = Some(FailoverRecord { lagging_region, answering_region, end_time });
        }
    }

    pub(super) fn record_failure(&mut self, region: &str, is_lagging: bool) {
        if self.target_region.take().is_some() {
            *lock_mutex(self.record) = None;
        }
        // Any failure ends the attempts in a region that only this failover has selected.
        if is_lagging || self.lagging_regions.first().is_some_and(|first| first != region) {
            self.lagging_regions.push(region.to_owned());
        }
    }
}
