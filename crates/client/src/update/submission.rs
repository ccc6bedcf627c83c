//! Drives a batch of updates through its attempts until every update has an outcome.
//!
//! Two invariants make an increment count once. Its dot changes only while every attempt so far has been refused and
//! none is in flight. And it is sent only to the region of its writer.

use std::collections::{BTreeMap, HashSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use latchdb_command::{
    CommandError, Dot, ErrorCode, Operation, PackedUpdates, Query, QueryPacker, ReasonCode, Response, ResponseBody,
    SessionToken, UpdatePacker, UpdateTokens, get_keyspace,
};
use latchdb_protocol::{BatchReply, BatchRequest, SessionStart};
use tokio::time::Instant;

use super::batch::{DotSource, ItemHistory, pack_selection, repack_update};
use super::seal_order::{SealOrder, add_fills, list_fills_after_unknown, list_late_fills, may_have_late_fill};
use super::writers::Writer;
use crate::session::join_optional_token;
use crate::shards::Shared;
use crate::transport::{
    AttemptResult, IndependentPart, LatencyClass, RetrySchedule, Route, extract_error, find_failure_token,
};
use crate::{BatchOutcome, UpdateBatch, UpdateFailure};

/// Every command replies within this time.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
enum ItemStatus {
    Unsent,
    Acknowledged,
    /// Holds the last error. The item is retried while that is transient.
    Failed(Arc<CommandError>),
}

impl ItemStatus {
    fn is_awaiting_finality(&self) -> bool {
        matches!(self, ItemStatus::Failed(error) if error.is_awaiting_finality())
    }

    fn is_overloaded(&self) -> bool {
        matches!(self, ItemStatus::Failed(error) if error.code == ErrorCode::Overloaded
            || error.reason == Some(ReasonCode::MinorityBacklog))
    }

    /// A permanent error can leave the outcome unknown. After `EXPIRED`, the caller may repeat the increment with another dot.
    fn blocks_seal(&self, may_have_effect: bool) -> bool {
        let is_unsettled = |code| code == ErrorCode::Expired || may_have_effect && code != ErrorCode::Sealed;
        self.is_retryable() || matches!(self, ItemStatus::Failed(error) if is_unsettled(error.code))
    }

    fn is_retryable(&self) -> bool {
        match self {
            ItemStatus::Unsent => true,
            ItemStatus::Acknowledged => false,
            ItemStatus::Failed(error) => error.code.is_transient(),
        }
    }
}

struct Submission {
    updates: PackedUpdates,
    session_tokens: UpdateTokens,
    histories: Vec<ItemHistory>,
    writers: Vec<Arc<Writer>>,
    statuses: Vec<ItemStatus>,
    order: SealOrder,
    /// The result of `SealOrder::list_held_indexes` for `statuses`.
    held_indexes: Vec<usize>,
    /// The ascending indexes of the fills that get no further attempt, because that could dispute a closed round.
    late_fills: Vec<usize>,
    /// The region that has replied that seals wait. Another one could accept such an update, and the session would then
    /// cover both sides of a partition.
    finality_region: Option<String>,
    /// Whether another wait for seals would end within `request_timeout`. A replica that is cut short looks stalled.
    can_await_finality: bool,
    /// The ascending indexes of the items that get no further attempt, because `OverloadBudget` is spent.
    shed_indexes: Vec<usize>,
    token: Option<Arc<SessionToken>>,
    /// See `BatchOutcome::item_tokens`. It is empty unless `is_merged`.
    item_tokens: Vec<Option<Arc<SessionToken>>>,
    is_merged: bool,
    required_token: Option<Arc<SessionToken>>,
}

pub(super) async fn run_submission(shared: &Shared, mut batch: UpdateBatch) -> BatchOutcome {
    let updates = batch.packer.finish();
    let order = SealOrder::new(&updates);
    // A retry of another cluster's updates keeps a token that no replica here covers.
    let required_token =
        batch.required_token.find_part(shared.pool.get_cluster_id()).or(batch.required_token.get_parts().first());
    let mut submission = Submission {
        updates,
        session_tokens: batch.session_tokens,
        held_indexes: order.list_held_indexes(|_| true),
        late_fills: Vec::new(),
        shed_indexes: Vec::new(),
        finality_region: None,
        can_await_finality: true,
        order,
        statuses: vec![ItemStatus::Unsent; batch.histories.len()],
        item_tokens: vec![None; if batch.is_merged { batch.histories.len() } else { 0 }],
        is_merged: batch.is_merged,
        histories: batch.histories,
        writers: batch.writers,
        token: None,
        required_token: required_token.cloned(),
    };
    let mut schedule = RetrySchedule::new(&shared.pool, Duration::ZERO);
    while !submission.statuses.is_empty() {
        if let Err(error) = submission.run_round(shared, &mut schedule).await {
            submission.record_unsent_items(0..submission.statuses.len(), error);
        }
        submission.can_await_finality = Instant::now() + REPLY_TIMEOUT <= schedule.deadline;
        if !shared.pool.overload_budget.record_attempt(submission.is_refused_as_overloaded())
            && !submission.abandon_overloaded_keyspaces()
        {
            break;
        }
        if !(0..submission.statuses.len()).any(|index| submission.needs_attempt(index))
            || !schedule.wait_for_retry().await
        {
            break;
        }
    }
    submission.build_outcome()
}

impl Submission {
    /// Whether some item was shed, and giving up would leave no outcome unknown that a retry could settle.
    fn is_refused_as_overloaded(&self) -> bool {
        let is_unsettled =
            |(status, history): (&ItemStatus, &ItemHistory)| history.may_have_effect && status.is_retryable();
        let is_newly_shed =
            |index: usize| self.statuses[index].is_overloaded() && self.shed_indexes.binary_search(&index).is_err();
        (0..self.statuses.len()).any(is_newly_shed) && !self.statuses.iter().zip(&self.histories).any(is_unsettled)
    }

    /// Ends the attempts of each keyspace that has a shed item, so that no update overtakes an earlier one. Returns whether
    /// other items remain, such as a result that one slow replica has refused beside shed statistics.
    fn abandon_overloaded_keyspaces(&mut self) -> bool {
        if self.statuses.iter().all(|status| status.is_overloaded() || !status.is_retryable()) {
            return false;
        }
        let keyspaces = Vec::from_iter(self.updates.iter().map(|update| get_keyspace(update.key)));
        let shed_items = keyspaces.iter().zip(&self.statuses).filter(|item| item.1.is_overloaded());
        let shed_keyspaces = HashSet::<&[u8]>::from_iter(shed_items.map(|item| *item.0));
        self.shed_indexes = (0..keyspaces.len()).filter(|&index| shed_keyspaces.contains(keyspaces[index])).collect();
        true
    }

    fn needs_attempt(&self, index: usize) -> bool {
        self.statuses[index].is_retryable()
            && self.held_indexes.binary_search(&index).is_err()
            && self.late_fills.binary_search(&index).is_err()
            && self.shed_indexes.binary_search(&index).is_err()
            && (self.can_await_finality || !self.statuses[index].is_awaiting_finality())
    }

    /// Whether the item at `index` needs another attempt, and may have it in `region`.
    fn is_sendable(&self, index: usize, region: &str) -> bool {
        self.needs_attempt(index)
            && (!self.statuses[index].is_awaiting_finality() || self.finality_region.as_deref() == Some(region))
            && match self.histories[index] {
                ItemHistory { dot_source: DotSource::Writer(writer_index), may_have_effect: true, .. } => {
                    self.writers[usize::from(writer_index)].is_accepted_in(region)
                }
                _ => true,
            }
    }

    /// Sends one replica the items that it can accept, and then those that were held for them. An error means that nothing was sent.
    async fn run_round(&mut self, shared: &Shared, schedule: &mut RetrySchedule<'_>) -> Result<(), CommandError> {
        let all_indexes = 0..self.statuses.len();
        let route = shared
            .pool
            .select_update_route(schedule, |region| all_indexes.clone().any(|index| self.is_sendable(index, region)))
            .await?;
        let region = &route.get_identity().region;
        let mut released = self.held_indexes.clone();
        let mut indexes: Vec<usize> = all_indexes.filter(|&index| self.is_sendable(index, region)).collect();
        let unassigned_indexes = self.assign_dots(shared, &route, schedule.deadline).await;
        if !unassigned_indexes.is_empty() {
            indexes.retain(|index| unassigned_indexes.binary_search(index).is_err());
            released.retain(|index| unassigned_indexes.binary_search(index).is_err());
            self.update_held_indexes();
        }
        self.omit_uncovered_fills(shared, &route, &mut indexes, schedule.deadline).await;
        if !indexes.is_empty() {
            self.exchange_items(shared, route.clone(), indexes, schedule.deadline).await;
        }
        released.retain(|&index| self.is_sendable(index, region));
        if !released.is_empty() && Instant::now() < schedule.deadline {
            self.exchange_items(shared, route.clone(), released, schedule.deadline).await;
        }
        Ok(())
    }

    /// Refuses the late fills among `indexes`, and removes them, unless the replica of `route` covers `required_token`
    /// for their keyspace.
    async fn omit_uncovered_fills(
        &mut self,
        shared: &Shared,
        route: &Route,
        indexes: &mut Vec<usize>,
        deadline: Instant,
    ) {
        let has_late_fill = |_: &_| indexes.iter().any(|&index| self.histories[index].is_late_fill);
        let Some(token) = self.required_token.clone().filter(has_late_fill) else { return };
        let is_late_fill = |index: usize| self.histories[index].is_late_fill && indexes.binary_search(&index).is_ok();
        let mut fills_by_keyspace = BTreeMap::new();
        for (index, update) in self.updates.iter().enumerate().filter(|item| is_late_fill(item.0)) {
            fills_by_keyspace.entry(get_keyspace(update.key)).or_insert((update.key, Vec::new())).1.push(index);
        }
        let checks = fills_by_keyspace.into_values().map(|(key, fill_indexes)| {
            let check = check_token_coverage(shared, route, &token, key, deadline);
            async move { if check.await { Vec::new() } else { fill_indexes } }
        });
        let uncovered_indexes = HashSet::<usize>::from_iter(join_all(checks).await.into_iter().flatten());
        let message = "not sent, because the replica lacks the earlier fills of its key";
        let error = Arc::new(CommandError::new_refused(ReasonCode::Lagging, message));
        for index in indexes.extract_if(.., |index| uncovered_indexes.contains(index)) {
            self.record_failure(index, &error);
        }
    }

    async fn exchange_items(&mut self, shared: &Shared, route: Route, mut indexes: Vec<usize>, deadline: Instant) {
        let is_acknowledged = |index: usize| matches!(self.statuses[index], ItemStatus::Acknowledged);
        self.order.add_seals(&mut indexes, is_acknowledged);
        add_fills(&self.updates, &mut indexes, is_acknowledged);
        let (updates, region) = (self.select_updates(&indexes), route.get_identity().region.clone());
        // A hedge would take a late fill to a replica that may not cover `required_token`.
        let may_hedge =
            self.required_token.is_none() || !indexes.iter().any(|&index| self.histories[index].is_late_fill);
        let tokens = match indexes.len() == self.statuses.len() {
            true => self.session_tokens.clone(),
            false => self.session_tokens.select_tokens(indexes.iter().map(|&index| index as u32)),
        };
        let request = BatchRequest::Updates(updates.clone(), Some(tokens.clone()));
        let class = may_hedge.then_some(LatencyClass::Update);
        let select_part = || select_independent_part(&updates, &tokens);
        let handle_result = |result, is_partial: bool| {
            if !is_partial {
                return self.record_attempt(&indexes, result);
            }
            let partial_indexes = list_independent_offsets(&updates).into_iter().map(|offset| indexes[offset]);
            let _ = self.record_attempt(&Vec::from_iter(partial_indexes), result);
            ControlFlow::Continue(())
        };
        shared.pool.run_divisible_exchange(route, &request, class, deadline, select_part, handle_result).await;
        if indexes.iter().any(|&index| self.statuses[index].is_awaiting_finality()) {
            self.finality_region = Some(region);
        }
        self.restrict_late_fills();
        self.update_held_indexes();
    }

    /// Sets `late_fills`, and makes the other fills that may follow the close of their round subject to `required_token`.
    fn restrict_late_fills(&mut self) {
        let is_acknowledged = |index: usize| matches!(self.statuses[index], ItemStatus::Acknowledged);
        self.late_fills = list_late_fills(&self.updates, is_acknowledged, |index| self.statuses[index].is_retryable());
        if let Some(token) = self.token.as_ref().filter(|_| !self.late_fills.is_empty()) {
            join_optional_token(&mut self.required_token, token);
            self.late_fills.iter().for_each(|&index| self.histories[index].is_late_fill = true);
        }
        self.late_fills.retain(
            |&index| matches!(&self.statuses[index], ItemStatus::Failed(error) if error.code == ErrorCode::Unknown),
        );
        if self.is_merged {
            return;
        }
        let has_unknown_attempt = |index: usize| self.histories[index].may_have_effect;
        let is_retryable = |index: usize| self.statuses[index].is_retryable();
        for (index, is_contradiction) in list_fills_after_unknown(&self.updates, has_unknown_attempt, is_retryable) {
            if let Some(token) = self.session_tokens.find_token(index as u32) {
                join_optional_token(&mut self.required_token, token);
                self.histories[index].is_late_fill = true;
            }
            self.late_fills.extend(is_contradiction.then_some(index));
        }
        self.late_fills.sort_unstable();
    }

    fn update_held_indexes(&mut self) {
        self.held_indexes = self
            .order
            .list_held_indexes(|index| self.statuses[index].blocks_seal(self.histories[index].may_have_effect));
    }

    /// Gives a dot of a current writer of `route` to every retryable increment that has had no effect. Returns the ascending
    /// indexes of those whose keyspace has got no writer, which must not be sent.
    async fn assign_dots(&mut self, shared: &Shared, route: &Route, deadline: Instant) -> Vec<usize> {
        let needs_dot = |index: usize| match self.histories[index] {
            ItemHistory { dot_source: DotSource::Caller, .. } | ItemHistory { may_have_effect: true, .. } => false,
            _ if !self.statuses[index].is_retryable() => false,
            ItemHistory { dot_source: DotSource::Unassigned, .. } => true,
            ItemHistory { dot_source: DotSource::Writer(index), .. } => {
                !self.writers[usize::from(index)].is_current(route)
            }
        };
        if !(0..self.histories.len()).any(needs_dot) {
            return Vec::new();
        }

        // Everything that can fail comes first, so that a failure reserves no sequence.
        let mut keyspaces: Vec<(&[u8], usize)> = Vec::new();
        let mut keyspace_indexes = vec![None; self.histories.len()];
        for (index, update) in self.updates.iter().enumerate().filter(|item| needs_dot(item.0)) {
            let keyspace = get_keyspace(update.key);
            let keyspace_index = find_or_append(&mut keyspaces, |entry| entry.0 == keyspace, || (keyspace, 0));
            keyspaces[keyspace_index].1 += 1;
            keyspace_indexes[index] = Some(keyspace_index as u16);
        }
        let mut writer_indexes = Vec::new();
        let mut sequence_counts = Vec::new();
        let mut failures = Vec::new();
        for (keyspace, increment_count) in keyspaces {
            let writer = match shared.writers.get_writer(&shared.pool, route, keyspace, deadline).await {
                Ok(writer) => writer,
                Err(error) => {
                    let keyspace_index = Some(writer_indexes.len() as u16);
                    let indexes =
                        (0..keyspace_indexes.len()).filter(|&index| keyspace_indexes[index] == keyspace_index);
                    failures.push((Vec::from_iter(indexes), error));
                    writer_indexes.push(None);
                    continue;
                }
            };
            let writer_index =
                find_or_append(&mut self.writers, |known| Arc::ptr_eq(known, &writer), || writer.clone());
            writer_indexes.push(Some(writer_index));
            sequence_counts.resize(self.writers.len(), 0);
            sequence_counts[writer_index] += increment_count;
        }

        let mut sequences: Vec<_> =
            self.writers.iter().zip(sequence_counts).map(|(writer, count)| writer.reserve_sequences(count)).collect();
        let mut packer = UpdatePacker::default();
        for ((mut update, history), keyspace_index) in
            self.updates.iter().zip(&mut self.histories).zip(keyspace_indexes)
        {
            if let (Operation::Increment { dot, .. }, Some(keyspace_index)) = (&mut update.operation, keyspace_index)
                && let Some(writer_index) = writer_indexes[usize::from(keyspace_index)]
            {
                let sequence = sequences[writer_index].next().expect("one sequence was reserved for each increment");
                *dot = Dot { writer_id: self.writers[writer_index].id, sequence };
                history.dot_source = DotSource::Writer(writer_index as u16);
            }
            repack_update(&mut packer, &update);
        }
        self.updates = packer.finish();
        let mut unassigned_indexes = Vec::new();
        for (indexes, error) in failures {
            self.record_unsent_items(indexes.iter().copied(), error);
            unassigned_indexes.extend(indexes);
        }
        unassigned_indexes.sort_unstable();
        unassigned_indexes
    }

    fn select_updates(&self, ascending_indexes: &[usize]) -> PackedUpdates {
        if ascending_indexes.len() == self.statuses.len() {
            return self.updates.clone();
        }
        pack_selection(&self.updates, ascending_indexes.iter().copied()).finish()
    }

    /// Merges the result of one attempt that carried the items at `indexes`. Breaks once all are acknowledged.
    ///
    /// A refusal does not end the exchange, because an attempt that is still in flight may yet take effect.
    fn record_attempt(&mut self, indexes: &[usize], result: AttemptResult) -> ControlFlow<()> {
        match result {
            Ok(BatchReply::Response(Response { body: ResponseBody::Updates { failures }, token }))
                if failures.last().is_none_or(|failure| (failure.0 as usize) < indexes.len()) =>
            {
                // The token of a replica that only refused would tie the session to that replica's state for nothing.
                if failures.len() < indexes.len() || failures.iter().any(|failure| failure.1.code.reveals_state()) {
                    join_optional_token(&mut self.token, &token);
                }
                let mut failures = failures.into_iter().peekable();
                // Under overload, most items have the same error.
                let mut last_error: Option<Arc<CommandError>> = None;
                for (position, &index) in indexes.iter().enumerate() {
                    let failure = failures.next_if(|failure| failure.0 as usize == position);
                    if failure.as_ref().is_none_or(|failure| failure.1.code.reveals_state()) {
                        self.record_item_token(index, &token);
                    }
                    match failure {
                        Some((_, error)) => {
                            last_error.take_if(|last| **last != error);
                            self.record_failure(index, last_error.get_or_insert_with(|| Arc::new(error)))
                        }
                        None => self.statuses[index] = ItemStatus::Acknowledged,
                    }
                }
            }
            result => {
                if let Some(token) = find_failure_token(&result) {
                    join_optional_token(&mut self.token, token);
                    indexes.iter().for_each(|&index| self.record_item_token(index, token));
                }
                let error = Arc::new(extract_error(result));
                indexes.iter().for_each(|&index| self.record_failure(index, &error));
            }
        }
        let is_acknowledged = |&index: &usize| matches!(self.statuses[index], ItemStatus::Acknowledged);
        if indexes.iter().all(is_acknowledged) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }

    /// Call it before the status of the item changes. The repetition of an acknowledged item reveals nothing to its caller.
    fn record_item_token(&mut self, index: usize, token: &Arc<SessionToken>) {
        if self.is_merged && !matches!(self.statuses[index], ItemStatus::Acknowledged) {
            join_optional_token(&mut self.item_tokens[index], token);
        }
    }

    fn record_failure(&mut self, index: usize, error: &Arc<CommandError>) {
        let history = &mut self.histories[index];
        history.may_have_effect |= error.code == ErrorCode::Unknown;
        let mut error = error.clone();
        if let DotSource::Writer(writer_index) = history.dot_source {
            self.writers[usize::from(writer_index)].record_failure(&error);
            match error.code {
                // No other increment has this dot.
                ErrorCode::Duplicate => self.statuses[index] = ItemStatus::Acknowledged,
                // The next attempt has another writer.
                ErrorCode::Expired if !history.may_have_effect => {
                    error = Arc::new(CommandError::new(ErrorCode::Refused, error.message.clone()));
                }
                _ => {}
            }
        }
        if self.statuses[index].is_retryable() {
            self.statuses[index] = ItemStatus::Failed(error);
        }
    }

    /// Records why the items at `indexes` could not be sent. The error of an earlier attempt is kept unless this one is permanent.
    fn record_unsent_items(&mut self, indexes: impl Iterator<Item = usize>, error: CommandError) {
        let error = Arc::new(match error.code {
            // Only a request for a writer ID was lost, not an update.
            ErrorCode::Unknown => CommandError::new(ErrorCode::Refused, error.message),
            _ => error,
        });
        for index in indexes {
            if matches!(self.statuses[index], ItemStatus::Unsent) || !error.code.is_transient() {
                self.record_failure(index, &error);
            }
        }
    }

    fn build_outcome(mut self) -> BatchOutcome {
        for index in std::mem::take(&mut self.held_indexes) {
            if self.statuses[index].is_retryable() {
                let message = "not sent, because an update of its key before the SEAL is refused or unknown";
                self.statuses[index] =
                    ItemStatus::Failed(Arc::new(CommandError::new_refused(ReasonCode::EarlierUpdate, message)));
            }
        }
        let Submission { updates, histories, writers, statuses, token, item_tokens, required_token, .. } = self;
        let mut failures = Vec::new();
        if statuses.iter().any(|status| !matches!(status, ItemStatus::Acknowledged)) {
            for ((index, update), (status, history)) in
                (0..).zip(updates.iter()).zip(statuses.into_iter().zip(&histories))
            {
                let error = match status {
                    ItemStatus::Acknowledged => continue,
                    ItemStatus::Failed(error) => Arc::unwrap_or_clone(error),
                    ItemStatus::Unsent => CommandError::new(
                        ErrorCode::Refused,
                        "not sent: no usable replica was tried within request_timeout",
                    ),
                };
                // Once another ruling has won, no earlier attempt of this one can.
                let is_losing_ruling =
                    error.code == ErrorCode::Sealed && matches!(update.operation, Operation::Rule(_));
                failures.push(UpdateFailure { index, is_unknown: history.may_have_effect && !is_losing_ruling, error });
            }
        }
        let (token, required_token) = (token.into_iter().collect(), required_token.into_iter().collect());
        BatchOutcome { updates, histories, writers, failures, token, item_tokens, required_token }
    }
}

/// Returns whether the replica of `route` has the positions of `token` that the keyspace of `key` depends on.
///
/// A query of a keyspace with `survives = "region"` waits for no ordinary region. `SessionCheck` needs no right `read`.
async fn check_token_coverage(
    shared: &Shared,
    route: &Route,
    token: &Arc<SessionToken>,
    key: &[u8],
    deadline: Instant,
) -> bool {
    let mut packer = QueryPacker::default();
    packer.push(&Query::SessionCheck { key }).expect("the key is that of a validated update");
    let queries = packer.finish();
    let request = BatchRequest::Queries { queries, wait_ms: 0, session: Some(SessionStart::After(token.clone())) };
    let mut is_covered = false;
    let handle_result = |result| {
        is_covered = matches!(result, Ok(BatchReply::Response(Response { body: ResponseBody::Queries(_), .. })));
        ControlFlow::Break(())
    };
    shared.pool.run_exchange(route.clone(), &request, None, deadline, handle_result).await;
    is_covered
}

fn list_independent_offsets(updates: &PackedUpdates) -> Vec<usize> {
    let independent =
        updates.iter().enumerate().filter(|item| !matches!(item.1.operation, Operation::Increment { .. }));
    independent.map(|(offset, _)| offset).collect()
}

/// Whether the updates of one keyspace can go to several origins. A replica orders the race finishers among them, but a hedge
/// would let a second replica give them other ranks. Only updates with a path can share a keyspace with increments.
fn may_divide_race(updates: &PackedUpdates) -> bool {
    let mut writers_by_keyspace = BTreeMap::new();
    updates.iter().any(|update| {
        let writer_id = match update.operation {
            Operation::Increment { dot, .. } => Some(dot.writer_id),
            _ if update.path.is_root() => return false,
            _ => None,
        };
        *writers_by_keyspace.entry(get_keyspace(update.key)).or_insert(writer_id) != writer_id
    })
}

fn select_independent_part(updates: &PackedUpdates, tokens: &UpdateTokens) -> IndependentPart {
    let offsets = list_independent_offsets(updates);
    if may_have_late_fill(updates) || may_divide_race(updates) {
        IndependentPart::Forbidden
    } else if offsets.len() == updates.get_count() as usize {
        IndependentPart::Whole
    } else if offsets.is_empty() {
        IndependentPart::Empty
    } else {
        let tokens = tokens.select_tokens(offsets.iter().map(|&offset| offset as u32));
        let updates = pack_selection(updates, offsets.into_iter()).finish();
        IndependentPart::Partial(BatchRequest::Updates(updates, Some(tokens)))
    }
}

/// Returns the index of the first element that matches, after appending one if there is none.
#[inline]
pub(super) fn find_or_append<T>(
    elements: &mut Vec<T>,
    is_match: impl Fn(&T) -> bool,
    build_element: impl FnOnce() -> T,
) -> usize {
    elements.iter().position(is_match).unwrap_or_else(|| {
        elements.push(build_element());
        elements.len() - 1
    })
}
