//! Pages of feed events, and their number.

use latchdb_command::admin::FeedBacklog;
use latchdb_command::{Answer, CommandError, ErrorCode, FeedEvent};
use latchdb_schema::{Keyspace as Definition, SealState, Trigger};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::{ELEMENT_BYTES, Evaluation};
use crate::Store;
use crate::feed::{Cursor, PARTITION_COUNT, Shard};
use crate::keyspace::{Keyspace, Keyspaces};
use crate::query::watch::WatchId;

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
        // Even the replica itself reads an inactive group only through `list_old_events`.
        let (group, keyspace) = store.find_group(trigger, group, false)?;
        self.check_reply_size()?;
        let feed = store.observers.feeds.get_feed(group.index);
        // Counting the merge of partitions as output bounds the work of a request with many short pages.
        self.reply_bytes += PARTITION_COUNT.min(feed.get_pending_count() as usize) * size_of::<u64>();
        let (mut cursor, mut events) = (Cursor::parse(cursor, feed, shard)?, Vec::new());
        let (limit, mut lacks_position) = (MAX_PAGE_EVENTS.min(count as usize), false);
        for name in cursor.read_page(limit, store.wall_clock) {
            let key = keyspace.format_key(name);
            self.reply_bytes += key.len() + 2 * ELEMENT_BYTES;
            let trigger = &store.schema.get_triggers()[group.trigger_index as usize];
            let position = store.find_event_position(trigger, keyspace, name);
            lacks_position |= position.is_none() && trigger.get_max_rank().is_some();
            events.push(FeedEvent { key, event_id: store.format_event_id(trigger, keyspace, name), position });
        }
        // A consumer that reads until an empty page must not stop early, and a session must see the events of its updates.
        let is_incomplete = events.len() < limit
            && (events.is_empty() || !self.feed_wait.is_timed_out)
            && store.has_due_events(group, keyspace, &mut self.feed_wait)
            || events.is_empty() && store.is_evaluating_existing_keys(group, keyspace)
            || lacks_position;
        if events.is_empty() || is_incomplete {
            self.add_watch(WatchId::for_shard(group.trigger_index, shard));
        }
        if is_incomplete {
            if shard.count > 1 && feed.list_events(shard, 0).next().is_none() {
                store.record_starved_part(group.index);
            }
            self.feed_wait.needs_polling = true;
            let message = format!("this replica is still evaluating trigger {trigger:?} on existing keys");
            return Err(CommandError::new(ErrorCode::Lagging, message));
        }
        Ok(Answer::Feed { cursor: cursor.format_text(), events })
    }
}

impl Store {
    pub(super) fn format_event_id(&self, trigger: &Trigger, keyspace: &Keyspace, name: &[u8]) -> String {
        let (keyspace_name, separator) = match self.has_trigger_event_ids {
            true => ("", ""),
            false => (self.schema.get_original_name(&keyspace.definition), ":"),
        };
        // A trigger's name has no slash, so no two events have the same input.
        let input = [trigger.name.as_bytes(), b"/", keyspace_name.as_bytes(), separator.as_bytes(), name].concat();
        format!("{:032x}", xxh3_128_with_seed(&input, self.event_seed))
    }

    fn iter_backlogs<'a>(&'a self, keyspace: &'a Keyspace) -> impl Iterator<Item = FeedBacklog> {
        keyspace.triggers.iter().flat_map(move |trigger| {
            self.schema.iter_groups(trigger).filter(|group| group.is_active).map(move |group| FeedBacklog {
                trigger: trigger.name.clone(),
                group: group.name.clone(),
                event_count: self.observers.feeds.get_feed(group.index).get_pending_count(),
            })
        })
    }

    /// Returns the backlog of every active group, except in retired keyspaces.
    pub fn list_backlogs(&self) -> impl Iterator<Item = FeedBacklog> {
        let keyspaces = self.keyspaces.iter_resident().filter(|keyspace| !keyspace.is_retired());
        keyspaces.flat_map(|keyspace| self.iter_backlogs(keyspace))
    }

    /// Returns the non-empty backlogs of the keyspace with `schema_index`.
    pub fn list_keyspace_backlogs(&self, schema_index: u32) -> Vec<FeedBacklog> {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(schema_index)];
        self.iter_backlogs(keyspace).filter(|backlog| backlog.event_count > 0).collect()
    }

    /// Returns `list_keyspace_backlogs`, or `None` while the applied updates can still
    /// add an event: a group is inactive, a trigger is being evaluated, an outcome is not final, or a proposal is undecided.
    pub fn find_complete_backlogs(&self, schema_index: u32) -> Option<Vec<FeedBacklog>> {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(schema_index)];
        keyspace
            .triggers
            .iter()
            .all(|trigger| self.has_fired_all_events(trigger))
            .then(|| self.list_keyspace_backlogs(schema_index))
    }

    /// Whether the applied updates can add no further event of `trigger`.
    pub fn has_fired_all_events(&self, trigger: &Trigger) -> bool {
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
        self.schema.iter_groups(trigger).all(|group| group.is_active)
            && !self.maintenance.is_backfilling(trigger.index)
            && !keyspace.has_unevaluated_keys()
            && (!trigger.condition.is_outcome() || keyspace.closed_keys.is_empty())
            && keyspace.get_seal_state() != SealState::Sealing
            && !(keyspace.get_seal_state() == SealState::Sealed && trigger.has_undecided_ranks())
            && self.observers.decisions.iter_undecided_names(keyspace.index).next().is_none()
    }

    /// Returns whether every event of the keyspace is acknowledged, or `None` if that depends on events that can still be
    /// added. Those can wait for the acknowledgements of the pending ones, which therefore decide at once.
    pub fn check_backlogs_empty(&self, schema_index: u32) -> Option<bool> {
        Some(
            self.list_keyspace_backlogs(schema_index).is_empty()
                && self.find_complete_backlogs(schema_index)?.is_empty(),
        )
    }

    /// Returns the keyspaces between `BeginRetirement` and its completion.
    pub fn list_retiring_keyspaces(&self) -> Vec<&Definition> {
        let definitions = self.keyspaces.iter_resident().map(|keyspace| &keyspace.definition);
        definitions.filter(|definition| definition.is_retiring).collect()
    }
}
