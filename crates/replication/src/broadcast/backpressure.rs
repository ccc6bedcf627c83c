//! Finds the links to other regions that cannot carry one copy of this region's frames, and computes for how long the origins
//! must refuse bulk updates. See `journal/narrow-links.md`.
//!
//! The transport's congestion window keeps the queue of the network short, so the excess waits at the sender, which sees it at
//! once. A pause as long as that backlog's delay never drains the link.

use std::collections::BTreeMap;

use latchdb_command::{RegionId, RegionSet};
use latchdb_stream::Entry;

use crate::clock::{MILLISECOND, Micros, SECOND};

/// A shorter backlog is the last frame, and keeps the link busy.
const TARGET_DELAY: Micros = 4 * MILLISECOND;
/// A link is narrow once the frames have exceeded its capacity for this long, or have a backlog of `MAX_DELAY`. Any other
/// backlog is from the time in which it also carried a second copy, and drains by itself.
const MIN_EXCESS_DURATION: Micros = 300 * MILLISECOND;
const MAX_DELAY: Micros = 600 * MILLISECOND;
/// A link stays narrow for this long after its last backlog.
const NARROW_DURATION: Micros = 2 * SECOND;
/// A transport that no longer reports has no backlog, or gets no feedback.
const BACKLOG_LIFETIME: Micros = 100 * MILLISECOND;
pub(crate) const MAX_PAUSE: Micros = 100 * MILLISECOND;
const RATE_PERIOD: Micros = 200 * MILLISECOND;
/// About the encoded size of a batch without its payload.
const BATCH_HEADER_BYTES: u64 = 24;

/// What the transport reports of a link whose congestion window limits it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkBacklog {
    /// How long a new frame waits at the sender.
    pub delay: Micros,
    /// Without parity and packet headers.
    pub capacity_bytes_per_second: u64,
}

/// Returns the size of the urgent section of a batch's payload.
pub(crate) type UrgentBytesCounter = fn(&[u8]) -> usize;

#[derive(Clone, Copy, Default)]
struct Traffic {
    total_bytes: u64,
    urgent_bytes: u64,
}

struct NarrowLink {
    backlog: LinkBacklog,
    reported_at: Micros,
}

#[derive(Default)]
pub(crate) struct Backpressure {
    /// Without it, every payload counts as urgent.
    pub count_urgent_bytes: Option<UrgentBytesCounter>,
    links: BTreeMap<RegionId, NarrowLink>,
    /// The first and the last time of each link's current excess.
    excess_periods: BTreeMap<RegionId, [Micros; 2]>,
    period_started_at: Micros,
    current_period: Traffic,
    /// The bytes a second in the last period.
    rates: Traffic,
}

impl Backpressure {
    /// Call it for each frame of the first hub.
    pub fn record_frame(&mut self, now: Micros, entries: &[Entry]) {
        for entry in entries {
            let Entry::Batch(batch) = entry else { continue };
            let urgent_bytes = self.count_urgent_bytes.map_or(batch.payload.len(), |count| count(&batch.payload));
            self.current_period.total_bytes += BATCH_HEADER_BYTES + batch.payload.len() as u64;
            self.current_period.urgent_bytes += BATCH_HEADER_BYTES + urgent_bytes as u64;
        }
        let duration = now.saturating_sub(self.period_started_at);
        if duration >= RATE_PERIOD {
            let Traffic { total_bytes, urgent_bytes } = std::mem::take(&mut self.current_period);
            let [total_bytes, urgent_bytes] = [total_bytes, urgent_bytes].map(|bytes| bytes * SECOND / duration);
            (self.rates, self.period_started_at) = (Traffic { total_bytes, urgent_bytes }, now);
        }
    }

    pub fn record_backlog(&mut self, now: Micros, region: RegionId, backlog: LinkBacklog) {
        let has_excess = self.rates.total_bytes > backlog.capacity_bytes_per_second && backlog.delay > TARGET_DELAY;
        let [started_at, seen_at] = self.excess_periods.entry(region).or_insert([now; 2]);
        if !has_excess || now > *seen_at + BACKLOG_LIFETIME {
            *started_at = now;
        }
        *seen_at = now;
        let is_narrow = now >= *started_at + MIN_EXCESS_DURATION || self.list_narrow_regions(now).contains(region);
        // On a link that is mostly idle, a short backlog is one burst. Its pauses would keep the link narrow for good.
        let is_busy = 2 * self.rates.total_bytes > backlog.capacity_bytes_per_second;
        let max_delay = if !is_narrow {
            MAX_DELAY
        } else if is_busy {
            TARGET_DELAY
        } else {
            MAX_PAUSE
        };
        if backlog.delay > max_delay {
            self.links.insert(region, NarrowLink { backlog, reported_at: now });
        } else if let Some(link) = self.links.get_mut(&region) {
            link.backlog = backlog;
        }
    }

    pub fn list_narrow_regions(&self, now: Micros) -> RegionSet {
        let narrow = self.links.iter().filter(|(_, link)| now < link.reported_at + NARROW_DURATION);
        narrow.map(|(&region, _)| region).collect()
    }

    pub fn find_narrow_capacity(&self, now: Micros, region: RegionId) -> Option<u64> {
        let link = self.links.get(&region).filter(|link| now < link.reported_at + NARROW_DURATION)?;
        Some(link.backlog.capacity_bytes_per_second)
    }

    /// Returns for how long the link to `region` needs a pause of bulk updates. One that cannot carry the urgent updates
    /// either is a partition, which stops no update.
    pub fn get_pause(&self, now: Micros, region: RegionId) -> Micros {
        let is_relievable = |link: &&NarrowLink| {
            now < link.reported_at + BACKLOG_LIFETIME
                && self.rates.urgent_bytes < link.backlog.capacity_bytes_per_second
        };
        let link = self.links.get(&region).filter(is_relievable);
        link.map_or(0, |link| link.backlog.delay.saturating_sub(TARGET_DELAY).min(MAX_PAUSE))
    }
}
