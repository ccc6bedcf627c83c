//! Selects the events of one built-in group that this replica runs next.
//!
//! One cursor follows the new events of this replica's part. A second one repeatedly passes over those that are still pending
//! after `RETRY_INTERVAL`: first in that part, and then, unless the replica has a backlog of its own, in all parts.

use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_store::Shard;

use crate::state::ReplicatedState;

/// A page ends with the event that reaches this number of updates, which bounds the work of one turn.
pub(super) const PAGE_UPDATE_COUNT: usize = 1024;
/// Each read merges the partitions of the part, which costs as much as about 100 events.
const READ_INTERVAL: Micros = 2 * MILLISECOND;
/// With this many pages in flight, reads are `READ_INTERVAL` times a multiple of it apart, so that a long commit needs few.
const PAGES_PER_INTERVAL: u32 = 8;
const MAX_NEW_PAGE_COUNT: u32 = 64;
const MAX_RETRY_PAGE_COUNT: u32 = 4;
const RETRY_INTERVAL: Micros = SECOND;
/// The delay after a repeated page of which every event has failed.
const RETRY_BACKOFF: Micros = 250 * MILLISECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum PageKind {
    New,
    Retry,
}

pub(super) struct Page {
    pub group_index: u32,
    pub kind: PageKind,
    pub keys: Vec<Vec<u8>>,
}

/// How the delivery of a page has ended.
pub(super) struct PageResult {
    pub kind: PageKind,
    pub event_count: usize,
    pub failed_count: usize,
    /// Whether an update has failed, and not only the rendering of an event.
    pub has_failed_update: bool,
}

/// A pass over the pending events after the sequence number `position`, up to `end`.
#[derive(Clone, Copy)]
struct RetryPass {
    position: u64,
    end: u64,
    is_takeover: bool,
}

pub(super) struct GroupReader {
    group_index: u32,
    part: Shard,
    /// Every event of `part` up to this sequence number has been read.
    position: u64,
    next_read_at: Micros,
    new_page_count: u32,
    retry_pass: Option<RetryPass>,
    next_retry_at: Micros,
    retry_page_count: u32,
    /// When the last pass started, with `position` at that time.
    last_pass: (Micros, u64),
}

impl GroupReader {
    pub fn new(group_index: u32) -> GroupReader {
        GroupReader {
            group_index,
            part: Shard::ALL,
            position: 0,
            next_read_at: 0,
            new_page_count: 0,
            retry_pass: None,
            next_retry_at: 0,
            retry_page_count: 0,
            last_pass: (0, 0),
        }
    }

    pub fn set_part(&mut self, part: Shard) {
        if (self.part.index, self.part.count) != (part.index, part.count) {
            (self.part, self.position) = (part, 0);
        }
    }

    fn get_read_time(&self, state: &ReplicatedState) -> Option<Micros> {
        let has_new_events = self.position != state.get_store().get_last_event_sequence(self.group_index);
        (has_new_events && self.new_page_count < MAX_NEW_PAGE_COUNT).then_some(self.next_read_at)
    }

    fn get_retry_time(&self, state: &ReplicatedState) -> Option<Micros> {
        match self.retry_pass {
            Some(_) => (self.retry_page_count < MAX_RETRY_PAGE_COUNT).then_some(self.next_retry_at),
            None => (self.retry_page_count == 0 && state.get_store().count_pending_events(self.group_index) > 0)
                .then_some(self.last_pass.0 + RETRY_INTERVAL),
        }
    }

    pub fn get_deadline(&self, state: &ReplicatedState) -> Option<Micros> {
        self.get_read_time(state).into_iter().chain(self.get_retry_time(state)).min()
    }

    /// The caller passes the result of each page to `handle_result`.
    pub fn read_page(&mut self, state: &ReplicatedState) -> Option<Page> {
        let is_due = |time: Option<Micros>| time.is_some_and(|time| time <= state.get_time());
        if is_due(self.get_retry_time(state))
            && let Some(page) = self.read_retry_page(state)
        {
            self.retry_page_count += 1;
            return Some(page);
        }
        if !is_due(self.get_read_time(state)) {
            return None;
        }
        let end = state.get_store().get_last_event_sequence(self.group_index);
        let page;
        (page, self.position) = self.list_events(state, PageKind::New, self.part, self.position, end);
        if self.position == end {
            self.next_read_at =
                state.get_time() + READ_INTERVAL * Micros::from(1 + self.new_page_count / PAGES_PER_INTERVAL);
        }
        self.new_page_count += u32::from(page.is_some());
        page
    }

    fn read_retry_page(&mut self, state: &ReplicatedState) -> Option<Page> {
        let pass = self.retry_pass.take().unwrap_or_else(|| {
            let (_, end) = std::mem::replace(&mut self.last_pass, (state.get_time(), self.position));
            RetryPass { position: 0, end, is_takeover: false }
        });
        let part = if pass.is_takeover { Shard::ALL } else { self.part };
        // Its own events that are in flight would be read again.
        if pass.is_takeover && pass.position == 0 && self.retry_page_count > 0 {
            return None;
        }
        let (page, position) = self.list_events(state, PageKind::Retry, part, pass.position, pass.end);
        let can_take_over = !pass.is_takeover && self.part.count > 1 && self.new_page_count < MAX_NEW_PAGE_COUNT / 2;
        self.retry_pass = match position < pass.end {
            true => Some(RetryPass { position, ..pass }),
            false => can_take_over.then_some(RetryPass { position: 0, is_takeover: true, ..pass }),
        };
        page
    }

    /// Returns the first pending events of `part` after `start` and up to `end`, and the position that follows them.
    fn list_events(
        &self,
        state: &ReplicatedState,
        kind: PageKind,
        part: Shard,
        start: u64,
        end: u64,
    ) -> (Option<Page>, u64) {
        let (store, schema) = (state.get_store(), state.get_store().get_schema());
        let trigger = &schema.get_triggers()[schema.get_groups()[self.group_index as usize].trigger_index as usize];
        let source = &schema.get_keyspaces()[trigger.keyspace_index as usize];
        let updates_per_event = trigger.rule.as_ref().map_or(1, |rule| {
            rule.target_indexes.len() * source.get_slot_count().filter(|_| rule.is_per_slot()).unwrap_or(1) as usize
        });
        let (limit, mut position) = (PAGE_UPDATE_COUNT.div_ceil(updates_per_event), start);
        let events = store.iter_pending_events(self.group_index, part, start).take_while(|event| event.0 <= end);
        let keys = Vec::from_iter(events.take(limit).map(|(sequence, name)| {
            position = sequence;
            [source.name.as_bytes(), b":", name].concat()
        }));
        let position = if keys.len() < limit { end } else { position };
        ((!keys.is_empty()).then_some(Page { group_index: self.group_index, kind, keys }), position)
    }

    /// The page may be of an earlier reader of the group.
    pub fn handle_result(&mut self, now: Micros, result: &PageResult) {
        if result.kind == PageKind::New {
            self.new_page_count = self.new_page_count.saturating_sub(1);
            return;
        }
        self.retry_page_count = self.retry_page_count.saturating_sub(1);
        let backoff = RETRY_BACKOFF * result.failed_count as Micros / result.event_count as Micros;
        self.next_retry_at = self.next_retry_at.max(now) + backoff;
        // The owner of those events has the same problem.
        self.retry_pass.take_if(|pass| pass.is_takeover && result.has_failed_update);
    }
}
