//! Holds the reply to a `RULE` until a ruling on its key has won.
//!
//! The ruling may be in a batch, so it is not validated again: a refusal would then promise that it has no effect.

use latchdb_command::NO_RULING_HAS_WON;

use crate::open_requests::{OpenRequests, Part};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::RULING_TIMEOUT;

#[derive(Default)]
pub(crate) struct AwaitedRulings {
    parts: Vec<Part>,
    /// `Store::get_decision_count` at the last check of all parts, or `None` if one has been added since.
    checked_count: Option<u64>,
}

impl AwaitedRulings {
    pub fn add_part(&mut self, part: Part) {
        self.parts.push(part);
        self.checked_count = None;
    }

    pub fn has_unchecked_parts(&self) -> bool {
        self.checked_count.is_none()
    }

    /// Answers the parts whose rulings are all decided.
    pub fn resolve_parts(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let decision_count = state.get_store().get_decision_count();
        if self.checked_count.replace(decision_count) != Some(decision_count) {
            self.answer_parts(state, outbox, open, |state, part| {
                part.updates.iter().all(|update| state.get_store().find_ruling_result(&update).is_some())
            });
        }
    }

    pub fn expire_parts(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        self.answer_parts(state, outbox, open, |state, part| state.get_time() >= part.received_at + RULING_TIMEOUT);
    }

    fn answer_parts(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        open: &mut OpenRequests,
        is_selected: impl Fn(&ReplicatedState, &Part) -> bool,
    ) {
        for part in Vec::from_iter(self.parts.extract_if(.., |part| is_selected(state, part))) {
            let failures = Vec::from_iter((0..).zip(part.updates.iter()).filter_map(|(offset, update)| {
                Some((offset, state.get_store().find_ruling_result(&update).unwrap_or(Err(NO_RULING_HAS_WON)).err()?))
            }));
            open.resolve_part(state, outbox, &part, failures);
        }
    }
}
