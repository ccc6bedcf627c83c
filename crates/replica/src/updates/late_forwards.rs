//! Forwards the updates of closed keys apart from the others of their sub-request.
//!
//! They wait for seals at their receiver, which can take their whole timeout. They finish no race, so they must hold neither
//! the later finishers of their connection nor the confirmation of their request's ranks.
//!
//! A key can be closed only at the receiver. The other updates therefore go as `RequestKind::WithoutFinalityWait`, and those
//! that would wait are forwarded again, apart.

use std::collections::BTreeSet;

use latchdb_command::{CommandError, NOT_FINAL, Operation, ReplicaId, get_keyspace};

use super::UpdatePipeline;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::{OpenRequests, RequestKind, SubRequest};

fn is_of_client(sub_request: &SubRequest) -> bool {
    matches!(sub_request.kind, RequestKind::Ordinary | RequestKind::Overdue)
}

/// Returns the updates of an answered `sub_request` that this replica has kept from waiting for finality, with the later failed
/// ones of their keys, and removes their `failures`. The receiver has logged none of them.
pub(super) fn take_late_updates(
    open: &mut OpenRequests,
    sub_request: &SubRequest,
    failures: &mut Vec<(u32, CommandError)>,
) -> Option<SubRequest> {
    let kind = open.get_original_kind(sub_request);
    let has_changed_kind = sub_request.kind == RequestKind::WithoutFinalityWait && kind != sub_request.kind;
    if !has_changed_kind || !failures.iter().any(|failure| failure.1 == NOT_FINAL) {
        return None;
    }
    let (updates, mut late_keys) = (Vec::from_iter(sub_request.updates.iter()), BTreeSet::new());
    let late_failures = failures.extract_if(.., |(offset, error)| {
        let key = updates[*offset as usize].key;
        late_keys.extend((*error == NOT_FINAL).then_some(key));
        late_keys.contains(key)
            && error.code.is_transient()
            && !matches!(updates[*offset as usize].operation, Operation::Rule(_))
    });
    let offsets = Vec::from_iter(late_failures.map(|failure| failure.0));
    if offsets.is_empty() {
        return None;
    }
    let mut late = open.select_updates(sub_request, &offsets);
    late.kind = kind;
    Some(open.begin_finality_wait(late))
}

/// Returns the keys of `sub_request` that await finality or have a `RULE`, except those with a `FEEDACK`, whose replay can rank its key.
fn list_late_keys<'a>(state: &ReplicatedState, sub_request: &'a SubRequest) -> BTreeSet<&'a [u8]> {
    let store = state.get_store();
    if !is_of_client(sub_request) || !store.has_undecided_races() {
        return BTreeSet::new();
    }
    let is_round = |key| {
        store.get_schema().find_keyspace(get_keyspace(key)).is_some_and(|keyspace| keyspace.get_slot_count().is_some())
    };
    let late_updates = sub_request.updates.iter().filter(|update| {
        store.is_key_awaiting_finality(update.key)
            || matches!(update.operation, Operation::Rule(_)) && is_round(update.key)
    });
    let mut late_keys = BTreeSet::from_iter(late_updates.map(|update| update.key));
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
            return vec![self.forbid_finality_wait(state, sub_request)];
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
        others.map(|others| self.forbid_finality_wait(state, others)).into_iter().chain([late]).collect()
    }

    /// Changes the kind of `sub_request` if later finishers wait for its reply.
    fn forbid_finality_wait(&mut self, state: &ReplicatedState, mut sub_request: SubRequest) -> SubRequest {
        if is_of_client(&sub_request) {
            self.race_reports.watch_sub_request(state, &mut sub_request);
            if sub_request.race_keyspaces.is_some() || sub_request.ranks.is_some() {
                sub_request.kind = RequestKind::WithoutFinalityWait;
            }
        }
        sub_request
    }
}
