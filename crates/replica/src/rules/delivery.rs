//! Sends the updates of a page of events to their shards, and then acknowledges each event whose updates have all succeeded.
//!
//! An event that has failed simply stays pending, and its reader returns to it.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::admin::{AdminRequest, Binary};
use latchdb_command::{CommandError, ErrorCode, Operation, PackedUpdates, Path, Update, UpdatePacker, get_keyspace};
use latchdb_replication::{MILLISECOND, Micros, SECOND};
use latchdb_schema::Trigger;
use latchdb_store::RenderError;

use super::is_state_usable;
use super::reader::{GroupReader, Page, PageResult};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::UpdatePipeline;
use crate::updates::open_requests::Requester;

/// It exceeds the timeout of the receiver, and of the link to it.
pub(super) const SHARD_TIMEOUT: Micros = 10 * SECOND;
/// Beyond this many requests to one other shard, its updates fail at once, so that it cannot fill the window of a reader.
const MAX_SHARD_REQUEST_COUNT: usize = 48;
const LOAD_POLL_INTERVAL: Micros = 5 * MILLISECOND;
const LOAD_TIMEOUT: Micros = 2 * SECOND;
const ERROR_LIFETIME: Micros = 15 * SECOND;
const NO_REPLY: CommandError = CommandError::new_static(ErrorCode::Unknown, "the shard has not replied");

struct OpenPage {
    page: Page,
    trigger_index: u32,
    /// The events whose keys are being loaded, by index in `page.keys`. They fail at `load_deadline`.
    unrendered_indexes: Vec<usize>,
    load_deadline: Micros,
    /// By index in `page.keys`.
    is_failed: Vec<bool>,
    has_failed_update: bool,
    open_request_count: usize,
    /// They are sent one at a time. One round can have more bytes than a shard queues, and would otherwise always be refused.
    full_requests: Vec<Request>,
    is_acknowledging: bool,
}

impl OpenPage {
    fn is_idle(&self) -> bool {
        self.open_request_count == 0 && self.unrendered_indexes.is_empty()
    }
}

struct OpenRequest {
    page_id: u64,
    /// For each update, the index of its event in the page.
    event_indexes: Vec<u32>,
    /// The other shard to which it was sent, and when it times out.
    remote: Option<(usize, Micros)>,
}

/// The other shard to which the updates belong, the updates, and `OpenRequest::event_indexes`.
type Request = (Option<usize>, PackedUpdates, Vec<u32>);

/// The updates of one page for one shard.
#[derive(Default)]
struct RequestBuilder {
    packer: UpdatePacker,
    event_indexes: Vec<u32>,
    full_requests: Vec<(PackedUpdates, Vec<u32>)>,
}

impl RequestBuilder {
    fn push_update(&mut self, update: &Update<'_>, event_index: usize) {
        self.packer.push(update).expect("the update is valid, and the packer is not full");
        self.event_indexes.push(event_index as u32);
        if self.packer.is_full() {
            self.full_requests.push((self.packer.finish(), std::mem::take(&mut self.event_indexes)));
        }
    }
}

#[derive(Default)]
pub(super) struct Deliveries {
    last_id: u64,
    pages: BTreeMap<u64, OpenPage>,
    requests: BTreeMap<u64, OpenRequest>,
    /// The pages with unrendered events, each after the time of its next attempt.
    loading_pages: VecDeque<(Micros, u64)>,
    /// The pages that have become idle.
    finished_page_ids: Vec<u64>,
    /// By trigger index, with its time.
    last_errors: BTreeMap<u32, (Micros, String)>,
    pub acknowledged_count: u64,
    pub rejected_count: u64,
}

impl Deliveries {
    /// Returns an even number. The IDs of `ShardReports` are odd.
    fn allocate_id(&mut self) -> u64 {
        self.last_id += 2;
        self.last_id
    }

    pub fn deliver_page(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        page: Page,
    ) {
        let schema = state.get_store().get_schema();
        let trigger = &schema.get_triggers()[schema.get_groups()[page.group_index as usize].trigger_index as usize];
        // A later group has every event of an earlier one, which therefore only needs its acknowledgements.
        let is_current = schema.find_rule_group(trigger).is_some_and(|group| group.index == page.group_index);
        let open_page = OpenPage {
            trigger_index: trigger.index,
            unrendered_indexes: (0..page.keys.len()).filter(|_| is_current).collect(),
            load_deadline: state.get_time() + LOAD_TIMEOUT,
            is_failed: vec![false; page.keys.len()],
            has_failed_update: false,
            open_request_count: 0,
            full_requests: Vec::new(),
            is_acknowledging: false,
            page,
        };
        let page_id = self.allocate_id();
        self.pages.insert(page_id, open_page);
        self.render_page(state, outbox, updates, page_id);
    }

    /// Continues the pages whose keys were cold. A loaded key may soon be evicted again, so it must not wait for the next pass.
    pub fn resume_loading_pages(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
    ) {
        while let Some((_, page_id)) = self.loading_pages.pop_front_if(|(time, _)| *time <= state.get_time()) {
            self.render_page(state, outbox, updates, page_id);
        }
    }

    /// Sends the updates of those unrendered events of a page whose keys are in memory.
    fn render_page(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        page_id: u64,
    ) {
        let (store, assignment, now) = (state.get_store(), state.get_catalog().get_shard(), state.get_time());
        let OpenPage { page, trigger_index, unrendered_indexes, load_deadline, is_failed, .. } =
            self.pages.get_mut(&page_id).expect("a page with unrendered events is open");
        let (schema, mut builders) = (store.get_schema(), BTreeMap::<Option<usize>, RequestBuilder>::new());
        let trigger = &schema.get_triggers()[*trigger_index as usize];
        if !is_state_usable(state) || schema.get_keyspaces()[trigger.keyspace_index as usize].is_retired {
            unrendered_indexes.drain(..).for_each(|event_index| is_failed[event_index] = true);
        }
        unrendered_indexes.retain(|&event_index| {
            let key = &page.keys[event_index];
            let result = store.render_rule_event(trigger, &key[get_keyspace(key).len() + 1..], |update| {
                let shard =
                    assignment.filter(|own| !own.owns_key(update.key)).map(|own| own.map.find_shard(update.key));
                // Two results for one slot should make a dispute, and not depend on their order in the page.
                let operation = match update.operation {
                    Operation::Fill { index, value } => Operation::ConcurrentFill { index, value },
                    other => other,
                };
                builders.entry(shard).or_default().push_update(&Update { operation, ..*update }, event_index);
            });
            let is_loading = result == Err(RenderError::Unavailable) && now < *load_deadline;
            is_failed[event_index] = result.is_err() && !is_loading;
            if let Err(RenderError::Invalid(reason)) = result {
                self.last_errors.insert(trigger.index, (now, reason));
            }
            is_loading
        });
        if !unrendered_indexes.is_empty() {
            self.loading_pages.push_back((now + LOAD_POLL_INTERVAL, page_id));
        }
        self.send_requests(state, outbox, updates, page_id, builders);
    }

    /// The key `None` of `builders` is this replica's shard.
    fn send_requests(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        page_id: u64,
        builders: impl IntoIterator<Item = (Option<usize>, RequestBuilder)>,
    ) {
        let (page, mut requests) = (self.pages.get_mut(&page_id).expect("the page is open"), Vec::new());
        for (shard, RequestBuilder { mut packer, event_indexes, full_requests }) in builders {
            page.full_requests.extend(full_requests.into_iter().map(|(packed, indexes)| (shard, packed, indexes)));
            requests.extend((!event_indexes.is_empty()).then(|| (shard, packer.finish(), event_indexes)));
        }
        requests.extend(page.full_requests.pop());
        page.open_request_count += requests.len();
        if page.is_idle() {
            self.finished_page_ids.push(page_id);
        }
        for (shard, packed, event_indexes) in requests {
            let (id, remote) = (self.allocate_id(), shard.map(|shard| (shard, state.get_time() + SHARD_TIMEOUT)));
            self.requests.insert(id, OpenRequest { page_id, event_indexes, remote });
            match shard {
                None => updates.submit_request(state, outbox, Requester::Rule(id), packed),
                Some(shard) if self.count_shard_requests(shard) > MAX_SHARD_REQUEST_COUNT => {
                    self.handle_result(state.get_time(), id, Err(NO_REPLY))
                }
                Some(shard) => {
                    let request = AdminRequest::ApplyRuleUpdates { updates: Binary(packed.as_bytes().clone()) };
                    outbox.send_shard_request(id, shard, request)
                }
            }
        }
    }

    fn count_shard_requests(&self, shard: usize) -> usize {
        self.requests.values().filter(|request| request.remote.is_some_and(|remote| remote.0 == shard)).count()
    }

    /// `result` has the updates that are not acknowledged, or the error of all.
    pub fn handle_result(&mut self, now: Micros, id: u64, result: Result<Vec<(u32, CommandError)>, CommandError>) {
        let Some(OpenRequest { page_id, event_indexes, remote }) = self.requests.remove(&id) else { return };
        let page = self.pages.get_mut(&page_id).expect("a page outlives its requests");
        let update_count = event_indexes.len();
        let failures =
            result.unwrap_or_else(|error| (0..update_count as u32).map(|index| (index, error.clone())).collect());
        let (mut rejection, mut transient_error) = (None, None);
        // A target is retired only after its rules, so such an update repeats an earlier one.
        for (index, error) in
            failures.iter().filter(|(_, error)| error.code != ErrorCode::Retired || page.is_acknowledging)
        {
            // No retry can change a final key. A derived keyspace becomes final only after its rules, so this is a slot of a
            // full round, or follows a restore.
            if error.code == ErrorCode::Sealed && !page.is_acknowledging {
                self.rejected_count += 1;
                rejection = Some((*index, error));
            } else if let Some(&event_index) = event_indexes.get(*index as usize) {
                (page.is_failed[event_index as usize], page.has_failed_update) = (true, true);
                transient_error = Some(error);
            }
        }
        if let Some((index, error)) = rejection {
            let key = event_indexes.get(index as usize).map(|&event_index| &page.page.keys[event_index as usize]);
            let source_key = key.map(|key| latchdb_command::quote_bytes(key));
            tracing::warn!(source_key, error = %error.message, "a final key has rejected the update of a rule");
        }
        if let Some(error) = transient_error {
            // Each of these could wait for its own timeout.
            let shard = remote.map(|(shard, _)| shard);
            for (_, _, indexes) in page.full_requests.extract_if(.., |request| request.0 == shard) {
                indexes.into_iter().for_each(|event_index| page.is_failed[event_index as usize] = true);
            }
            let prefix = remote.map(|(shard, _)| format!("shard {shard}: ")).unwrap_or_default();
            self.last_errors.insert(page.trigger_index, (now, format!("{prefix}{}", error.message)));
        }
        if !page.is_acknowledging {
            self.acknowledged_count += update_count.saturating_sub(failures.len()) as u64;
        }
        page.open_request_count -= 1;
        if page.is_idle() {
            self.finished_page_ids.push(page_id);
        }
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.finished_page_ids.first().map(|_| 0).or(self.loading_pages.front().map(|&(time, _)| time))
    }

    /// Acknowledges the events of each page whose updates have their results, and ends each page whose acknowledgements have.
    pub fn send_acknowledgements(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        readers: &mut BTreeMap<u32, GroupReader>,
    ) {
        while let Some(page_id) = self.finished_page_ids.pop() {
            let open_page = self.pages.get_mut(&page_id).expect("a finished page is open");
            if !open_page.full_requests.is_empty() {
                self.send_requests(state, outbox, updates, page_id, []);
                continue;
            }
            let OpenPage { page, is_failed, has_failed_update, .. } = &*open_page;
            if open_page.is_acknowledging {
                let failed_count = is_failed.iter().filter(|&&is_failed| is_failed).count();
                let result = PageResult {
                    kind: page.kind,
                    event_count: page.keys.len(),
                    failed_count,
                    has_failed_update: *has_failed_update,
                };
                readers.entry(page.group_index).and_modify(|reader| reader.handle_result(state.get_time(), &result));
                self.pages.remove(&page_id);
                continue;
            }
            // It names the group that was read. A later one follows a loss, which may have undone these updates.
            let schema = state.get_store().get_schema();
            let operation = Operation::FeedAck {
                trigger: &schema.get_triggers()[open_page.trigger_index as usize].name,
                group: &schema.get_groups()[page.group_index as usize].name,
            };
            let mut builder = RequestBuilder::default();
            for (event_index, key) in page.keys.iter().enumerate().filter(|(index, _)| !is_failed[*index]) {
                builder.push_update(&Update { key, path: Path::ROOT, operation }, event_index);
            }
            open_page.is_acknowledging = true;
            self.send_requests(state, outbox, updates, page_id, [(None, builder)]);
        }
    }

    pub fn expire_requests(&mut self, now: Micros) {
        let expired = self.requests.iter().filter(|(_, request)| request.remote.is_some_and(|remote| remote.1 <= now));
        for id in Vec::from_iter(expired.map(|(&id, _)| id)) {
            self.handle_result(now, id, Err(NO_REPLY));
        }
    }

    /// Returns `None` once the rule has no pending event.
    pub fn find_recent_error(&self, state: &ReplicatedState, trigger: &Trigger) -> Option<&str> {
        let (time, error) = self.last_errors.get(&trigger.index)?;
        let group = state.get_store().get_schema().find_rule_group(trigger)?;
        (state.get_time() < time + ERROR_LIFETIME && state.get_store().count_pending_events(group.index) > 0)
            .then_some(error)
    }
}
