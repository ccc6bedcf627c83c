//! Advances the stream table, by committed entries or by a state delta.

use latchdb_command::{RegionId, RegionSet, ReplicaId};

use super::Replicator;
use crate::clock::{MILLISECOND, Micros};
use crate::entry::{Batch, Entry};
use crate::repair::PeerProgress;
use crate::table::StreamState;

/// How long a replica may apply without a break before it stops holding seals back, and before it sheds updates.
const PROMISE_TIMEOUT: Micros = 100 * MILLISECOND;
const BACKLOG_TIMEOUT: Micros = 500 * MILLISECOND;
/// A replica that is always busy, but never this many entries behind on a stream, is keeping up.
const BACKLOG_ENTRY_COUNT: u64 = 16;

impl Replicator {
    /// Whether `apply_entries` may have more to do.
    pub fn has_applicable_entries(&self) -> bool {
        self.inbox.has_work()
    }

    /// Whether updates should be shed. One slow machine gains nothing by refusing its own small share of what it must
    /// apply, so a third of the region must be backlogged with it.
    pub fn is_overloaded(&self) -> bool {
        let is_backlogged =
            |&peer: &ReplicaId| self.context.get_live_status(peer).is_some_and(|status| status.is_backlogged);
        self.is_backlogged()
            && 3 * (1 + self.context.list_local_peers().filter(is_backlogged).count())
                > self.context.list_local_peers().count()
    }

    /// Whether applying has had no break for long enough to delay answers.
    pub fn is_falling_behind(&self) -> bool {
        self.backlogged_since.is_some_and(|since| self.context.now > since + PROMISE_TIMEOUT)
    }

    /// Whether this replica cannot apply batches as fast as the cluster commits them.
    pub fn is_backlogged(&self) -> bool {
        self.backlogged_since.is_some_and(|since| self.context.now > since + BACKLOG_TIMEOUT)
            && self.inbox.has_backlog(&self.context, &self.held, BACKLOG_ENTRY_COUNT)
    }

    /// Applies about `max_bytes` of entries to the stream table, and passes each to `visit` with its region. The caller
    /// joins the payloads into its state before it reads the table again.
    pub fn apply_entries(&mut self, max_bytes: usize, mut visit: impl FnMut(RegionId, Entry)) {
        let mut byte_count = 0;
        while byte_count < max_bytes
            && let Some(entry) = self.inbox.pop_applicable_entry(&self.context, &self.held)
        {
            byte_count += entry.get_size();
            self.context.table.apply_entry(&entry, &self.context.membership);
            let region = self.context.membership.get_stream_region(entry.get_stream());
            match &entry {
                Entry::Batch(batch) => self.cache_batch(region, batch),
                Entry::Close(_) => self.counters.closed_streams += 1,
            }
            visit(region, entry);
        }
        self.context.table.refresh_watermarks();
        self.backlogged_since = self.inbox.has_work().then(|| self.backlogged_since.unwrap_or(self.context.now));
        self.origin.is_promising_ahead = !self.inbox.get_paused_regions().is_empty() || self.is_falling_behind();
    }

    fn cache_batch(&mut self, region: RegionId, batch: &Batch) {
        self.cache.insert_batch(region, batch.clone(), self.context.settings.cache_bytes_per_region);
    }

    /// Returns the regions in which this replica, with `key_count` keys, is so far behind that it needs a state delta.
    pub fn find_lagging_regions(&self, key_count: u64) -> RegionSet {
        self.repairer.find_lagging_regions(&self.context, key_count)
    }

    /// Returns the peers that gossiped recently.
    pub fn list_peer_progress(&self) -> impl Iterator<Item = &PeerProgress> {
        self.repairer.list_peer_progress()
    }

    /// Stops applying the streams of `regions`, and resumes all others.
    pub fn set_paused_regions(&mut self, regions: RegionSet) {
        self.inbox.set_paused_regions(regions, &self.held);
    }

    /// Takes over the positions in `regions` from the table of a snapshot that is fully installed.
    pub fn adopt_streams(&mut self, streams: &[StreamState], regions: RegionSet) {
        self.context.table.adopt_streams(streams, regions);
        self.set_paused_regions(self.inbox.get_paused_regions());
    }
}
