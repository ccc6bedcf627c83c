//! Forwards the updates of closed keys apart from the others of their sub-request.
//!
//! They wait for seals at their receiver, which can take their whole timeout. They finish no race, so they must hold neither
//! the later finishers of their connection nor the confirmation of their request's ranks.

use std::collections::BTreeSet;

use latchdb_command::{Operation, ReplicaId};

use super::UpdatePipeline;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::{RequestKind, SubRequest};

/// Returns the keys of `sub_request` that await finality, except those with a `FEEDACK`, whose replay can rank its key.
fn list_late_keys<'a>(state: &ReplicatedState, sub_request: &'a SubRequest) -> BTreeSet<&'a [u8]> {
    let store = state.get_store();
    if !matches!(sub_request.kind, RequestKind::Ordinary | RequestKind::Overdue) || !store.has_undecided_races() {
        return BTreeSet::new();
    }
    let keys = sub_request.updates.iter().map(|update| update.key);
    let mut late_keys = BTreeSet::from_iter(keys.filter(|key| store.is_key_awaiting_finality(key)));
    if !late_keys.is_empty() {
        for update in sub_request.updates.iter().filter(|update| matches!(update.operation, Operation::FeedAck { .. }))
        {
            late_keys.remove(update.key);
        }
    }
    late_keys
}

impl UpdatePipeline {
    pub(super) fn forward_by_finality(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: SubRequest,
        target: ReplicaId,
    ) {
        for part in self.separate_late_updates(state, outbox, sub_request) {
            self.forwarder.send_sub_request(state, outbox, &self.open, part, target);
        }
    }

    /// Returns the sub-requests that replace `sub_request`, which must have no excluded updates.
    pub(super) fn separate_late_updates(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        mut sub_request: SubRequest,
    ) -> Vec<SubRequest> {
        let late_keys = list_late_keys(state, &sub_request);
        if late_keys.is_empty() {
            return vec![sub_request];
        }
        let (mut late_offsets, mut other_offsets) = (Vec::new(), Vec::new());
        for (update, offset) in sub_request.updates.iter().zip(0..) {
            if late_keys.contains(update.key) { &mut late_offsets } else { &mut other_offsets }.push(offset);
        }
        self.race_reports.watch_sub_request(state, &mut sub_request);
        let others = (!other_offsets.is_empty()).then(|| self.open.select_updates(&sub_request, &other_offsets));
        let late = self.open.select_updates(&sub_request, &late_offsets);
        let late = self.open.begin_finality_wait(late);
        self.open.resolve_sub_request(state, outbox, &sub_request, []);
        others.into_iter().chain([late]).collect()
    }
}
