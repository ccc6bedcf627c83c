//! Holds the reply to a `RULE` until a ruling on its key has won, and is logged here if it is another one.
//!
//! The ruling may be in a batch, so it is not validated again: a refusal would then promise that it has no effect.

use std::collections::BTreeSet;

use latchdb_command::{CommandError, NO_RULING_HAS_WON, Update};

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::{OpenRequests, RequestKind, SubRequest};

/// Returns `None` until `update` can be answered.
fn find_result(state: &ReplicatedState, update: &Update<'_>) -> Option<Result<(), CommandError>> {
    state.get_store().find_ruling_result(update).filter(|result| result.is_ok() || state.has_ruling_copy(update.key))
}

#[derive(Default)]
pub(crate) struct AwaitedRulings {
    sub_requests: Vec<SubRequest>,
    /// `Store::get_decision_count` at the last check of all sub-requests, or `None` if one has been added since.
    checked_count: Option<u64>,
    /// The version of the stream table at that check, if a sub-request then waited for the copy of a winner.
    checked_version: Option<u64>,
}

impl AwaitedRulings {
    pub fn add_sub_request(&mut self, sub_request: SubRequest) {
        self.sub_requests.push(sub_request);
        self.checked_count = None;
    }

    pub fn has_unchecked_sub_requests(&self) -> bool {
        self.checked_count.is_none()
    }

    /// Answers the sub-requests whose rulings are all decided, and those that may not wait.
    pub fn resolve_sub_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let decision_count = state.get_store().get_decision_count();
        let version = state.get_table().get_version();
        if self.checked_count.replace(decision_count) == Some(decision_count)
            && self.checked_version.is_none_or(|checked| checked == version)
        {
            return;
        }
        self.answer_sub_requests(state, outbox, open, |state, sub_request| {
            sub_request.kind == RequestKind::Overdue
                || sub_request.updates.iter().all(|update| find_result(state, &update).is_some())
        });
        let updates = self.sub_requests.iter().flat_map(|sub_request| sub_request.updates.iter());
        let losers = updates.filter(|update| matches!(state.get_store().find_ruling_result(update), Some(Err(_))));
        let keys = BTreeSet::from_iter(losers.map(|update| update.key.to_vec()));
        self.checked_version = (!keys.is_empty()).then_some(version);
        state.request_ruling_copies(keys);
    }

    pub fn expire_sub_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        self.answer_sub_requests(state, outbox, open, |state, sub_request| {
            state.get_time() >= sub_request.deadlines.ruling
        });
    }

    fn answer_sub_requests(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        open: &mut OpenRequests,
        is_selected: impl Fn(&ReplicatedState, &SubRequest) -> bool,
    ) {
        for sub_request in
            Vec::from_iter(self.sub_requests.extract_if(.., |sub_request| is_selected(state, sub_request)))
        {
            let failures = Vec::from_iter((0..).zip(sub_request.updates.iter()).filter_map(|(offset, update)| {
                Some((offset, find_result(state, &update).unwrap_or(Err(NO_RULING_HAS_WON)).err()?))
            }));
            open.resolve_sub_request(state, outbox, &sub_request, failures);
        }
    }
}
