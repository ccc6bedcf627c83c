//! Pages of feed events.

use latchdb_command::{Answer, CommandError, FeedEvent};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{ELEMENT_BYTES, Evaluation};
use crate::Store;
use crate::feed::Shard;
use crate::table_id::TableId;
use crate::watch::WatchId;

/// Bounds the work of one page, whatever its `COUNT`.
const MAX_PAGE_EVENTS: usize = 4096;

impl Evaluation<'_> {
    pub(super) fn evaluate_feed(
        &mut self,
        trigger: &str,
        group: &str,
        shard: Shard,
        cursor: &[u8],
        count: u32,
    ) -> Result<Answer, CommandError> {
        let store = self.store;
        // Even the replica itself reads an inactive group only through `list_unacknowledged_keys`.
        let (group, keyspace) = store.find_group(trigger, group, false)?;
        self.check_reply_size()?;
        let feed = &store.observers.feeds[group.index as usize];
        // Counting the merge as output bounds the work of a request with many short pages.
        self.reply_bytes += feed.get_partition_count() * size_of::<u64>();
        let limit = MAX_PAGE_EVENTS.min(count as usize);
        let (mut events, mut last_sequence) = (Vec::new(), None);
        for (sequence, name) in feed.list_events(shard, feed.parse_cursor(cursor, shard)?).take(limit) {
            let key = keyspace.format_key(name);
            // A trigger's name has no slash, so no two events have the same input.
            let hash = xxh3_128_with_seed(&[trigger.as_bytes(), b"/", &key].concat(), store.event_seed);
            self.reply_bytes += key.len() + 2 * ELEMENT_BYTES;
            events.push(FeedEvent { key, event_id: format!("{hash:032x}") });
            last_sequence = Some(sequence);
        }
        if events.is_empty() {
            self.add_watch(WatchId::new(TableId::Group(group.index), 0));
        }
        Ok(Answer::Feed { cursor: feed.format_cursor(last_sequence.filter(|_| events.len() == limit), shard), events })
    }
}

impl Store {
    /// Returns up to `limit` fired and unacknowledged keys of a group, active or not, or `None` while maintenance has
    /// yet to add some of them. A group that is unknown or retired has none.
    pub fn list_unacknowledged_keys(&self, trigger: &str, group: &str, limit: usize) -> Option<Vec<Vec<u8>>> {
        let Ok((group, keyspace)) = self.find_group(trigger, group, true) else { return Some(Vec::new()) };
        if self.maintenance.is_backfilling(group.index) || keyspace.find_unprocessed_key().is_some() {
            return None;
        }
        let events = self.observers.feeds[group.index as usize].list_events(Shard::ALL, 0);
        Some(events.take(limit).map(|(_, name)| keyspace.format_key(name)).collect())
    }
}
