//! Holds the reply to a `RULE` until a ruling on its key has won, and is logged here if it is another one.
//!
//! The ruling may be in a batch, so it is not validated again: a refusal would then promise that it has no effect.

use std::collections::BTreeSet;

use latchdb_command::{CommandError, NO_RULING_HAS_WON, Update};

use super::UpdatePipeline;
use super::waits::{WaitKind, WaitReason};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::{OpenRequests, RequestKind, SubRequest};

/// Returns `None` until `update` can be answered.
fn find_result(state: &ReplicatedState, update: &Update<'_>) -> Option<Result<(), CommandError>> {
    state.get_store().find_ruling_result(update).filter(|result| result.is_ok() || state.has_ruling_copy(update.key))
}

/// Answers each ruling of `sub_request` with its result, or with `NO_RULING_HAS_WON`.
pub(super) fn answer_rulings(
    state: &mut ReplicatedState,
    outbox: &mut Outbox,
    open: &mut OpenRequests,
    sub_request: &SubRequest,
) {
    let failures = Vec::from_iter((0..).zip(sub_request.updates.iter()).filter_map(|(offset, update)| {
        Some((offset, find_result(state, &update).unwrap_or(Err(NO_RULING_HAS_WON)).err()?))
    }));
    open.resolve_sub_request(state, outbox, sub_request, failures);
}

/// What the last check of all awaited rulings has seen.
#[derive(Default)]
pub(super) struct RulingChecks {
    /// `Store::get_decision_count`, or `None` if a sub-request has been added since.
    checked_count: Option<u64>,
    /// The version of the stream table, if a sub-request then waited for the copy of a winner.
    checked_version: Option<u64>,
}

impl RulingChecks {
    pub fn has_unchecked_sub_requests(&self) -> bool {
        self.checked_count.is_none()
    }
}

impl UpdatePipeline {
    pub(super) fn await_rulings(&mut self, sub_request: SubRequest) {
        self.waits.insert_wait(sub_request, WaitReason::Ruling);
        self.rulings.checked_count = None;
    }

    /// Answers the sub-requests whose rulings are all decided, and those that may not wait.
    pub(super) fn resolve_rulings(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        let decision_count = state.get_store().get_decision_count();
        let version = state.get_table().get_version();
        if self.rulings.checked_count.replace(decision_count) == Some(decision_count)
            && self.rulings.checked_version.is_none_or(|checked| checked == version)
        {
            return;
        }
        let answerable = self.waits.take_waits(WaitKind::Ruling, |wait| {
            wait.sub_request.kind == RequestKind::Overdue
                || wait.sub_request.updates.iter().all(|update| find_result(state, &update).is_some())
        });
        answerable.into_iter().for_each(|wait| self.answer_wait(state, outbox, wait));
        let updates = self.waits.get_waits(WaitKind::Ruling).iter().flat_map(|wait| wait.sub_request.updates.iter());
        let losers = updates.filter(|update| matches!(state.get_store().find_ruling_result(update), Some(Err(_))));
        let keys = BTreeSet::from_iter(losers.map(|update| update.key.to_vec()));
        self.rulings.checked_version = (!keys.is_empty()).then_some(version);
        state.request_ruling_copies(keys);
    }
}
