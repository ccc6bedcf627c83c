//! Coalesces plain commands into requests, and writes their replies in order.
//!
//! A pipeline behaves as if its commands ran one at a time, while it shares commits between them:
//!
//! - The replica keeps the order of each key's updates within a request. A group of updates is submitted at once,
//!   unless it conflicts with a group in flight. It is then held, and collects later updates, until none is in flight.
//! - A group is held too while a finisher of it could overtake one in flight: see `RaceOrder`.
//! - An update is refused if it would overtake the retry of an earlier one: see `RetryBarrier`.
//! - A group of queries is submitted when every group with an earlier command is answered. Reads therefore include
//!   earlier writes and never move backward.
//! - The queries that did not fit the reply to their group are submitted again, once the earlier replies are written.
//! - An update may overtake earlier queries that are not answered yet, but only if they do not read its key, and its
//!   keyspace exists.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hashbrown::HashMap;
use latchdb_command::limits::{MAX_ITEM_BYTES, MAX_PAGE_COUNT, MAX_REQUEST_ITEMS};
use latchdb_command::{
    CommandError, Operation, PackedQueries, PackedUpdates, Query, QueryPacker, Request, Response, ResponseBody,
    SessionToken, ShardedToken, Update, UpdatePacker, UpdateTokens,
};
use latchdb_protocol::{ReplyWriter, RespVersion};
use latchdb_replica::{Input, RequestId, UpdateContext};

use super::backlog_barriers::BacklogBarriers;
use super::context::Context;
use super::failed_updates::{Barriers, FailedUpdates};
use super::group::{Group, GroupIndex, GroupState};
use super::race_order::RaceOrder;
use super::read_set::ReadSet;
use super::update_order::UpdatesInFlight;
use crate::engine::{Delivery, Event, RequestKind};
use crate::metrics::Listener;

/// Bounds the memory of a response whose answers may each be a page.
const MAX_LARGE_ANSWERS_PER_GROUP: u32 = 64;
/// Groups that were deferred or held for longer tell the engine, so that the timeouts of a pipeline do not add up.
const MAX_UNREPORTED_DELAY: Duration = Duration::from_millis(100);
/// An estimate of the memory that a pending command uses besides its arguments.
const COMMAND_OVERHEAD_BYTES: usize = 64;

#[derive(Clone, Copy)]
struct QueryGroup {
    index: GroupIndex,
    /// Every other group below this index must be answered first.
    dependency_end: GroupIndex,
    /// The end of `WAIT`, which includes the time behind earlier commands.
    wait_deadline: Option<Instant>,
    /// When its last query was read.
    received_at: Instant,
    large_answer_count: u32,
}

#[derive(Clone, Copy)]
struct UpdateGroup {
    index: GroupIndex,
    is_order_sensitive: bool,
    /// When its first update was read.
    received_at: Instant,
    /// Whether it conflicts with a group in flight.
    is_held: bool,
}

enum PendingReply {
    /// One reply for each of the next `count` items of `group`.
    Items {
        group: GroupIndex,
        count: u32,
        is_set_addition: bool,
        after: Option<ShardedToken>,
    },
    /// One reply for the next `count` updates of `group`.
    Combined {
        group: GroupIndex,
        count: u32,
        after: Option<ShardedToken>,
    },
    Literal(Vec<u8>),
}

#[derive(Default)]
pub(super) struct Pipeline {
    groups: VecDeque<Group>,
    first_group: GroupIndex,
    group_by_request: HashMap<RequestId, GroupIndex>,
    /// Each reply with the bytes that it is charged.
    replies: VecDeque<(PendingReply, usize)>,
    charged_bytes: usize,
    /// The sum of `Submission::update_token_bytes`. A command without `AFTER` can add a large token to a request.
    update_token_bytes: usize,
    updates: UpdatePacker,
    open_updates: Option<UpdateGroup>,
    updates_in_flight: UpdatesInFlight,
    failed_updates: FailedUpdates,
    update_tokens: UpdateTokens,
    races: RaceOrder,
    /// While `open_updates` is set, the token of the connection. It applies to updates without `AFTER`.
    connection_token: Option<Arc<SessionToken>>,
    /// When the first and the last of the latest consecutive groups of updates were refused.
    refusal_period: Option<(Instant, Instant)>,
    /// When an update last waited for seals until its timeout.
    finality_timeout_at: Option<Instant>,
    queries: QueryPacker,
    open_queries: Option<QueryGroup>,
    deferred_queries: VecDeque<(QueryGroup, PackedQueries)>,
    /// The last group of queries that was submitted. Every earlier one is answered.
    submitted_queries: Option<(QueryGroup, PackedQueries)>,
    /// Built when an update first follows unanswered queries, so that a pipeline of queries hashes no key. It may
    /// hold answered groups too.
    unanswered_reads: Option<ReadSet>,
}

impl Pipeline {
    pub fn is_empty(&self) -> bool {
        self.replies.is_empty()
    }

    /// Whether it has nothing to submit or to write, and no barrier to end.
    pub fn is_unused(&self) -> bool {
        self.replies.is_empty() && self.groups.is_empty() && self.failed_updates.is_empty()
    }

    pub fn get_charged_bytes(&self) -> usize {
        self.charged_bytes + self.update_token_bytes
    }

    pub fn get_heap_size(&self) -> usize {
        self.charged_bytes + self.failed_updates.get_heap_size()
    }

    /// Returns for how long every update has been refused.
    pub fn get_refusal_duration(&self) -> Duration {
        self.refusal_period.map_or(Duration::ZERO, |(start, end)| end - start)
    }

    /// Writes a reply that needs no request, after the replies to all earlier commands.
    pub fn push_literal(&mut self, context: &mut Context<'_>, write_reply: impl FnOnce(&mut ReplyWriter<'_>)) {
        if self.replies.is_empty() {
            return write_reply(&mut context.get_writer());
        }
        let mut bytes = Vec::new();
        write_reply(&mut ReplyWriter::new(&mut bytes, context.version));
        let byte_count = bytes.len();
        self.push_reply(PendingReply::Literal(bytes), byte_count);
    }

    /// Whether `push_update` has to wait for a response.
    #[inline]
    pub fn is_update_blocked(&mut self, context: &Context<'_>, update: &Update<'_>) -> bool {
        self.is_open_group_held() && self.is_open_group_full() || self.is_read_pending(context, update.key)
    }

    /// Whether `push_combined_updates` has to wait for a response.
    pub fn are_combined_updates_blocked(&mut self, context: &Context<'_>, updates: &[Update<'_>]) -> bool {
        self.is_open_group_held() && self.can_pack_updates(updates) == Ok(false)
            || updates.iter().any(|update| self.is_read_pending(context, update.key))
    }

    #[inline]
    fn is_open_group_held(&self) -> bool {
        self.open_updates.is_some_and(|open| open.is_held) || self.races.is_group_held()
    }

    #[inline]
    fn is_open_group_full(&self) -> bool {
        self.updates.is_full() || self.update_tokens.is_full()
    }

    /// Whether the open group has room for all `updates`. Fails if no request has.
    fn can_pack_updates(&self, updates: &[Update<'_>]) -> Result<bool, CommandError> {
        let mut packer = UpdatePacker::default();
        updates.iter().try_for_each(|update| packer.push(update))?;
        Ok(!self.is_open_group_full()
            && self.updates.get_count() + packer.get_count() <= MAX_REQUEST_ITEMS
            && packer.get_byte_count() <= MAX_ITEM_BYTES)
    }

    #[inline]
    fn find_first_unanswered_queries(&mut self) -> Option<GroupIndex> {
        let is_answered =
            |index: GroupIndex| index < self.first_group || self.groups[index - self.first_group].is_answered();
        self.submitted_queries.take_if(|(group, _)| is_answered(group.index));
        let closed = self.submitted_queries.as_ref().or(self.deferred_queries.front());
        closed.map(|(group, _)| group).or(self.open_queries.as_ref()).map(|group| group.index)
    }

    /// Whether an update to `key` has to wait, because an earlier query could see it. The replica evaluates a submitted
    /// query later if it waits for its session, for a cold key or with `WAIT`.
    #[inline]
    fn is_read_pending(&mut self, context: &Context<'_>, key: &[u8]) -> bool {
        let Some(first_unanswered) = self.find_first_unanswered_queries() else {
            return false;
        };
        let reads = self.unanswered_reads.get_or_insert_with(|| {
            let mut reads = ReadSet::new(context.gateway.engine.triggers.read().unwrap().clone());
            for (group, queries) in self.submitted_queries.iter().chain(&self.deferred_queries) {
                queries.iter().for_each(|query| reads.insert_query(&query, group.index));
            }
            if let Some(group) = self.open_queries {
                self.queries.iter().for_each(|query| reads.insert_query(&query, group.index));
            }
            reads
        });
        reads.is_read_from(key, first_unanswered) || reads.is_keyspace_unknown(key)
    }

    /// `is_update_blocked` must be `false`. `byte_count` is the size of the command.
    #[inline]
    pub fn push_update(
        &mut self,
        context: &Context<'_>,
        update: &Update<'_>,
        after: Option<ShardedToken>,
        byte_count: usize,
    ) -> Result<(), CommandError> {
        check_session(context, &after)?;
        let group = self.open_update_group(context, byte_count);
        self.pack_update(context, update, &after)?;
        self.push_item_reply(group, matches!(update.operation, Operation::Add { .. }), after, byte_count);
        Ok(())
    }

    /// Adds `update` to the open group, which is held if `update` conflicts with a group in flight.
    #[inline]
    fn pack_update(
        &mut self,
        context: &Context<'_>,
        update: &Update<'_>,
        after: &Option<ShardedToken>,
    ) -> Result<(), CommandError> {
        self.updates.push(update)?;
        self.races.record_update(update);
        let token = match after {
            None => self.connection_token.as_ref(),
            Some(session) => session.find_part(context.gateway.identity.cluster_id),
        };
        self.update_tokens.push_token(self.updates.get_count() - 1, token);
        self.failed_updates.record_open_update(self.updates.get_count() - 1, context.arrivals.get_executed_bytes());
        let open = self.open_updates.as_mut().expect("open_update_group has opened a group");
        open.is_order_sensitive |= update.operation.is_order_sensitive();
        if !open.is_held && !self.updates_in_flight.is_empty() && self.updates_in_flight.conflicts_with(update) {
            open.is_held = true;
        }
        Ok(())
    }

    /// Adds a command whose `updates` take one reply together. An error leaves none of them pending.
    pub fn push_combined_updates(
        &mut self,
        context: &Context<'_>,
        updates: &[Update<'_>],
        after: Option<ShardedToken>,
        byte_count: usize,
    ) -> Result<(), CommandError> {
        let count = updates.len() as u32;
        if !self.can_pack_updates(updates)? {
            self.submit_updates(context);
        }
        check_session(context, &after)?;
        let group = self.open_update_group(context, byte_count);
        for update in updates {
            self.pack_update(context, update, &after)
                .expect("the updates fit an empty packer, and this one has room for them");
        }
        self.get_group(group).item_count += count;
        self.push_reply(PendingReply::Combined { group, count, after }, byte_count);
        Ok(())
    }

    #[inline]
    pub fn push_query(
        &mut self,
        context: &Context<'_>,
        query: &Query<'_>,
        wait_ms: u32,
        after: Option<ShardedToken>,
        byte_count: usize,
    ) -> Result<(), CommandError> {
        if after.is_none()
            && let Err(error) = context.session.require_started()
        {
            // The client may have a session on its connection to the right shard.
            let ownership = context.gateway.start_ownership_check(Listener::Resp);
            return ownership.map_or(Ok(()), |mut ownership| ownership.check_query(query)).and(Err(error));
        }
        let received_at = context.arrivals.get_arrival_time(byte_count);
        let mut open = match self.open_queries {
            // A request waits for all of its queries, so a query with `WAIT` is alone in its group.
            Some(open)
                if wait_ms == 0
                    && open.wait_deadline.is_none()
                    && open.large_answer_count < MAX_LARGE_ANSWERS_PER_GROUP
                    && self.queries.get_page_element_count() < MAX_PAGE_COUNT
                    && !self.queries.is_full()
                    && self.groups[open.index - self.first_group].after == after =>
            {
                open
            }
            _ => {
                self.defer_queries();
                check_session(context, &after)?;
                let index = self.create_group(after.clone());
                let wait_deadline = (wait_ms > 0).then(|| received_at + Duration::from_millis(wait_ms.into()));
                *self.open_queries.insert(QueryGroup {
                    index,
                    dependency_end: index,
                    wait_deadline,
                    received_at,
                    large_answer_count: 0,
                })
            }
        };
        self.queries.push(query)?;
        open.received_at = received_at;
        open.dependency_end = self.first_group + self.groups.len();
        open.large_answer_count += u32::from(!matches!(query, Query::Condition(_) | Query::Progress { .. }));
        self.open_queries = Some(open);
        if let Some(reads) = &mut self.unanswered_reads {
            reads.insert_query(query, open.index);
        }
        self.push_item_reply(open.index, false, after, byte_count);
        Ok(())
    }

    /// Submits the groups that may be submitted. Without `may_submit_queries`, queries stay deferred.
    pub fn submit_groups(&mut self, context: &Context<'_>, may_submit_queries: bool) {
        if self.open_updates.is_some_and(|open| !open.is_held || self.updates_in_flight.is_empty())
            && !self.races.is_group_held()
        {
            self.submit_updates(context);
        }
        self.defer_queries();
        while let Some(&(next, _)) = self.deferred_queries.front().filter(|_| may_submit_queries) {
            let mut dependencies = (self.first_group..next.dependency_end).zip(&self.groups);
            if dependencies
                .any(|(index, group)| index != next.index && !group.is_answered() || group.has_unwritten_prefix())
            {
                break;
            }
            let (_, queries) = self.deferred_queries.pop_front().expect("the queue has a front");
            let after = match &self.get_group(next.index).after {
                Some(session) => session.find_part(context.gateway.identity.cluster_id).cloned(),
                None => context.session.get_required_token(),
            };
            let wait_ms = next.wait_deadline.map_or(0, |deadline| {
                deadline.saturating_duration_since(Instant::now()).as_micros().div_ceil(1000) as u32
            });
            self.submitted_queries = Some((next, queries.clone()));
            self.submit_group(context, next.index, Request::Queries { queries, after, wait_ms }, Delivery::default());
            let delay = next.received_at.elapsed();
            if delay > MAX_UNREPORTED_DELAY
                && let GroupState::Submitted(submission) = &self.get_group(next.index).state
            {
                let input = Input::BackdateQueries { id: submission.ticket.id, delay: delay.as_micros() as u64 };
                context.gateway.engine.push_event(Event::Input(input));
            }
        }
        match (self.find_first_unanswered_queries(), &mut self.unanswered_reads) {
            (None, reads) => *reads = None,
            // Pending commands cannot name this many keys, so most entries belong to answered groups.
            (Some(first), Some(reads)) if reads.get_key_count() > self.charged_bytes / 8 => {
                reads.remove_groups_before(first);
            }
            _ => {}
        }
    }

    /// Call `submit_groups` afterwards.
    pub fn record_resolved_races(&mut self, id: RequestId) {
        self.races.remove_request(id);
    }

    /// Ignores the response to a request that was cancelled.
    pub fn complete_request(&mut self, context: &mut Context<'_>, id: RequestId, response: Response) {
        let Some(index) = self.group_by_request.remove(&id) else { return };
        self.races.complete_request(id);
        if let GroupState::Submitted(submission) = &self.groups[index - self.first_group].state {
            self.update_token_bytes -= submission.update_token_bytes;
        }
        self.get_group(index).complete_request(context, response);
        if self.open_updates.is_some() {
            self.connection_token = context.session.find_token();
        }
        if let Some(answered_count) = self.get_group(index).discard_overloaded_suffix() {
            let (group, queries) = self.submitted_queries.take().expect("only one group of queries is in flight");
            self.deferred_queries.push_front((group, queries.skip_queries(answered_count)));
        }
        if self.get_group(index).has_finality_timeout() {
            self.finality_timeout_at = Some(Instant::now());
            if let Some(open) = self.open_updates {
                self.get_group(open.index).is_overdue = true;
            }
        }
        if let Some(updates) = self.updates_in_flight.remove_group(index) {
            self.record_update_errors(context, index, &updates);
            // A new connection would let the refused updates overtake the retries that they wait for.
            if self.get_group(index).is_refused_by_barriers() {
                return;
            }
            self.refusal_period = self.get_group(index).is_refused().then(|| {
                let now = Instant::now();
                (self.refusal_period.map_or(now, |(start, _)| start), now)
            });
        }
    }

    fn record_update_errors(&mut self, context: &Context<'_>, index: GroupIndex, updates: &PackedUpdates) {
        let errors = self.groups[index - self.first_group].list_update_errors();
        if !errors.is_empty() || !self.failed_updates.is_empty() {
            let keyspaces = context.gateway.engine.triggers.read().unwrap().clone();
            self.failed_updates.record_outcomes(&keyspaces, index, updates, errors);
        }
    }

    /// Call it after `write_replies`, before more input is read.
    #[inline]
    pub fn record_written_groups(&mut self, context: &Context<'_>) {
        let submitted_bytes = self.open_updates.is_none().then(|| context.arrivals.get_executed_bytes());
        self.failed_updates.record_written_groups(self.first_group, context.arrivals.get_read_bytes(), submitted_bytes);
    }

    /// See `FailedUpdates::find_open_barriers`.
    #[inline]
    pub fn find_open_barriers(&mut self) -> Option<&mut BacklogBarriers> {
        self.failed_updates.find_open_barriers()
    }

    /// Returns the unanswered requests of queries.
    pub fn list_query_ids(&self) -> impl Iterator<Item = RequestId> {
        self.groups.iter().filter_map(|group| match &group.state {
            GroupState::Submitted(submission) => submission.get_query_id(),
            _ => None,
        })
    }

    /// Answers the waiting query that is submitted, if there is one, with `error`. Returns whether there was one.
    pub fn cancel_waiting_query(&mut self, context: &Context<'_>, error: &CommandError) -> bool {
        let waiting = self.groups.iter_mut().find_map(|group| match &group.state {
            GroupState::Submitted(submission) if submission.kind == RequestKind::WaitingQueries => {
                Some((submission.ticket.id, group))
            }
            _ => None,
        });
        let Some((id, group)) = waiting else { return false };
        group.state = GroupState::Answered(ResponseBody::Failed(error.clone()), None);
        self.group_by_request.remove(&id);
        context.gateway.engine.cancel_requests([id]);
        true
    }

    /// Writes replies until one is not answered yet.
    pub fn write_replies(&mut self, output: &mut Vec<u8>, version: RespVersion) {
        while let Some((reply, byte_count)) = self.replies.front_mut() {
            let writer = &mut ReplyWriter::new(output, version);
            let is_written = match *reply {
                PendingReply::Items { group, ref mut count, is_set_addition, ref after } => {
                    let group = &mut self.groups[group - self.first_group];
                    *count -= group.write_prefix(writer, *count, after);
                    *count == 0 || group.write_items(writer, *count, is_set_addition, after)
                }
                PendingReply::Combined { group, count, ref after } => {
                    self.groups[group - self.first_group].write_combined(writer, count, after)
                }
                PendingReply::Literal(ref bytes) => {
                    output.extend_from_slice(bytes);
                    true
                }
            };
            if !is_written {
                break;
            }
            self.charged_bytes -= *byte_count;
            self.replies.pop_front();
        }
        while self.groups.pop_front_if(|group| group.is_finished()).is_some() {
            self.first_group += 1;
        }
    }

    fn get_group(&mut self, index: GroupIndex) -> &mut Group {
        &mut self.groups[index - self.first_group]
    }

    fn create_group(&mut self, after: Option<ShardedToken>) -> GroupIndex {
        self.groups.push_back(Group::new(after));
        self.first_group + self.groups.len() - 1
    }

    #[inline]
    fn open_update_group(&mut self, context: &Context<'_>, byte_count: usize) -> GroupIndex {
        match self.open_updates {
            Some(open) if !self.is_open_group_full() => open.index,
            _ => {
                self.submit_updates(context);
                self.races.open_group(&context.gateway.engine.triggers.read().unwrap());
                self.connection_token = context.session.find_token();
                let (index, received_at) = (self.create_group(None), context.arrivals.get_arrival_time(byte_count));
                self.finality_timeout_at.take_if(|timeout_at| *timeout_at < received_at);
                self.get_group(index).is_overdue = self.finality_timeout_at.is_some();
                self.open_updates = Some(UpdateGroup { index, is_order_sensitive: false, received_at, is_held: false });
                index
            }
        }
    }

    fn submit_updates(&mut self, context: &Context<'_>) {
        let Some(open) = self.open_updates.take() else { return };
        assert!(!open.is_held || self.updates_in_flight.is_empty(), "a held group would overtake a group in flight");
        let updates = self.updates.finish();
        let delay = Some(open.received_at.elapsed()).filter(|&delay| delay > MAX_UNREPORTED_DELAY);
        let Barriers { refused_indexes, failed_updates } =
            self.failed_updates.take_barriers(&updates, open.received_at);
        let update_context = UpdateContext {
            failed_updates,
            is_overdue: self.get_group(open.index).is_overdue,
            delay: delay.unwrap_or_default().as_micros() as u64,
            tokens: std::mem::take(&mut self.update_tokens),
            needs_race_report: self.races.has_race_updates(),
            connection_schema: self.races.find_connection_schema(),
            ..UpdateContext::default()
        };
        let delivery = Delivery { update_context, refused_indexes, ..Delivery::default() };
        self.submit_group(context, open.index, Request::Updates(updates.clone()), delivery);
        let id = match &self.get_group(open.index).state {
            GroupState::Submitted(submission) => Some(submission.ticket.id),
            _ => None,
        };
        self.races.close_group(id);
        if self.get_group(open.index).is_answered() {
            self.record_update_errors(context, open.index, &updates);
        } else {
            self.updates_in_flight.insert_group(open.index, updates, open.is_order_sensitive);
        }
    }

    fn defer_queries(&mut self) {
        if let Some(open) = self.open_queries.take() {
            self.deferred_queries.push_back((open, self.queries.finish()));
        }
    }

    fn submit_group(&mut self, context: &Context<'_>, index: GroupIndex, request: Request, delivery: Delivery) {
        let group = &mut self.groups[index - self.first_group];
        // A group is empty if its only command exceeded a limit.
        group.state = match (group.item_count > 0).then(|| context.submit_request(request, delivery)) {
            Some(Ok(submission)) => {
                self.group_by_request.insert(submission.ticket.id, index);
                self.update_token_bytes += submission.update_token_bytes;
                GroupState::Submitted(submission)
            }
            Some(Err(error)) => GroupState::Answered(ResponseBody::Failed(error), None),
            None => GroupState::Answered(ResponseBody::Queries(Vec::new()), None),
        };
    }

    #[inline]
    fn push_item_reply(
        &mut self,
        group: GroupIndex,
        is_set_addition: bool,
        after: Option<ShardedToken>,
        byte_count: usize,
    ) {
        self.get_group(group).item_count += 1;
        match self.replies.back_mut() {
            Some((
                PendingReply::Items {
                    group: last_group,
                    count,
                    is_set_addition: is_last_set_addition,
                    after: last_after,
                },
                charged_bytes,
            )) if (*last_group, *is_last_set_addition) == (group, is_set_addition) && *last_after == after => {
                *count += 1;
                *charged_bytes += byte_count + COMMAND_OVERHEAD_BYTES;
                self.charged_bytes += byte_count + COMMAND_OVERHEAD_BYTES;
            }
            _ => self.push_reply(PendingReply::Items { group, count: 1, is_set_addition, after }, byte_count),
        }
    }

    fn push_reply(&mut self, reply: PendingReply, byte_count: usize) {
        self.charged_bytes += byte_count + COMMAND_OVERHEAD_BYTES;
        self.replies.push_back((reply, byte_count + COMMAND_OVERHEAD_BYTES));
    }
}

/// Rejects a token of another cluster.
#[inline]
fn check_session(context: &Context<'_>, after: &Option<ShardedToken>) -> Result<(), CommandError> {
    after.as_ref().map_or(Ok(()), |after| context.gateway.accept_session_parts(after).map(drop))
}
