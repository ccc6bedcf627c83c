//! Decides when a blocked sub-request may be validated. `latchdb_command::update_order` has the rule that this keeps.
//!
//! A *blocked* sub-request depends on earlier updates of its request. It is released once no other sub-request is in
//! progress, apart from those that wait for the finality of other keys.

use std::collections::BTreeMap;

use latchdb_command::{CommandError, PackedUpdates};

use super::open_requests::SubRequest;

/// What follows the resolution of a sub-request.
pub(super) enum NextStep {
    Wait,
    Unblock(Box<SubRequest>),
    Respond,
}

/// The unresolved sub-requests of one request. Each is running, waiting for finality, or blocked.
pub(super) struct SubRequestOrder {
    running_count: u32,
    /// The sub-requests that wait for finality, and the number of their updates to each key.
    awaiting_count: u32,
    awaited_keys: BTreeMap<Vec<u8>, u32>,
    /// A stack: a sub-request that is blocked later was split from updates that precede those of the sub-requests below it.
    blocked: Vec<SubRequest>,
}

impl SubRequestOrder {
    /// A request starts as one running sub-request.
    pub fn new() -> SubRequestOrder {
        SubRequestOrder { running_count: 1, awaiting_count: 0, awaited_keys: BTreeMap::new(), blocked: Vec::new() }
    }

    pub fn add_running_sub_request(&mut self) {
        self.running_count += 1;
    }

    fn remove_running_sub_request(&mut self) {
        self.running_count = self.running_count.checked_sub(1).expect("the sub-request was running");
    }

    pub fn block_sub_request(&mut self, sub_request: SubRequest) {
        self.remove_running_sub_request();
        assert!(self.running_count > 0, "no resolution would release the blocked sub-request");
        self.blocked.push(sub_request);
    }

    pub fn begin_finality_wait(&mut self, updates: &PackedUpdates) {
        self.remove_running_sub_request();
        self.awaiting_count += 1;
        updates.iter().for_each(|update| *self.awaited_keys.entry(update.key.to_vec()).or_default() += 1);
    }

    pub fn end_finality_wait(&mut self, updates: &PackedUpdates) {
        self.awaiting_count = self.awaiting_count.checked_sub(1).expect("the sub-request was waiting for finality");
        self.add_running_sub_request();
        for update in updates.iter() {
            *self.awaited_keys.get_mut(update.key).expect("begin_finality_wait has counted the key") -= 1;
        }
    }

    /// Resolves a running sub-request. A sub-request in the result is running. `failures` is for `SubRequest::select_updates`.
    pub fn resolve_sub_request(&mut self, failures: &mut Vec<(u32, CommandError)>) -> NextStep {
        self.remove_running_sub_request();
        let unblocked = match (self.running_count, self.awaiting_count) {
            (0, 0) if self.blocked.is_empty() => return NextStep::Respond,
            (0, 0) => self.blocked.pop(),
            (0, _) => self.take_independent_updates(failures),
            _ => None,
        };
        self.running_count += u32::from(unblocked.is_some());
        unblocked.map(Box::new).map_or(NextStep::Wait, NextStep::Unblock)
    }

    /// Removes the updates to keys for which no sub-request waits, from the last blocked sub-request that has any.
    fn take_independent_updates(&mut self, failures: &mut Vec<(u32, CommandError)>) -> Option<SubRequest> {
        let is_awaited = |key: &[u8]| self.awaited_keys.get(key).is_some_and(|&count| count > 0);
        let has_independent_update = |sub_request: &SubRequest| {
            sub_request.awaited_group.is_some() || sub_request.updates.iter().any(|update| !is_awaited(update.key))
        };
        let index = self.blocked.iter().rposition(has_independent_update)?;
        if self.blocked[index].awaited_group.is_some() {
            return Some(self.blocked.remove(index));
        }
        let (mut dependent_offsets, mut independent_offsets) = (Vec::new(), Vec::new());
        for (update, offset) in self.blocked[index].updates.iter().zip(0..) {
            if is_awaited(update.key) { &mut dependent_offsets } else { &mut independent_offsets }.push(offset);
        }
        let sub_request = self.blocked.remove(index);
        if dependent_offsets.is_empty() {
            return Some(sub_request);
        }
        self.blocked.insert(index, sub_request.select_updates(&dependent_offsets, failures));
        Some(sub_request.select_updates(&independent_offsets, failures))
    }
}
