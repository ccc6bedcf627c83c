//! Holds the acknowledgement of an update whose key has finished a race, until a claim records the key's position.
//!
//! The claim can be in a later batch than the update. Without this wait, a crash between the two would leave an acknowledged
//! finisher behind every key that finishes before the restart. A provisional claim can be overtaken too, until it is confirmed.

use latchdb_command::{CommandError, ErrorCode, Operation};

use super::UpdatePipeline;
use super::waits::{WaitKind, WaitReason};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::{OpenRequests, SubRequest};

const NOT_CLAIMED: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "the key has finished a race, and its position is not logged yet; retry the same update",
);

/// The offset and the key of each update of a sub-request that may still await a claim.
pub(super) type UnclaimedKeys = Vec<(u32, Vec<u8>)>;

/// Makes the token of the acknowledgement of `sub_request` cover the claims of its keys. During a replay, that token
/// omits other regions, one of which may have logged them.
fn cover_claims(state: &mut ReplicatedState, sub_request: &SubRequest) {
    let store = state.get_store();
    if state.is_in_replay_period()
        && store.has_undecided_races()
        && sub_request.updates.iter().any(|update| store.is_awaiting_position(update.key))
    {
        state.claim_frontier(&state.get_session_frontier());
    }
}

/// The origin that has assigned the ranks of `sub_request` waits for their confirmation, which needs this acknowledgement.
/// That confirmation would pass the claims that an earlier attempt has left, so those are awaited.
fn is_awaiting_claim(state: &ReplicatedState, sub_request: &SubRequest, key: &[u8]) -> bool {
    state.get_store().is_awaiting_claim(key)
        || match &sub_request.ranks {
            None => state.is_awaiting_confirmation(key),
            Some(ranks) => state.is_awaiting_earlier_group(key, ranks.group),
        }
}

/// Fails the updates of `keys` that still await a claim, and acknowledges the rest of `sub_request`.
pub(super) fn answer_claims(
    state: &mut ReplicatedState,
    outbox: &mut Outbox,
    open: &mut OpenRequests,
    sub_request: &SubRequest,
    mut keys: UnclaimedKeys,
) {
    keys.retain(|(_, key)| is_awaiting_claim(state, sub_request, key));
    cover_claims(state, sub_request);
    open.resolve_sub_request(state, outbox, sub_request, keys.into_iter().map(|(offset, _)| (offset, NOT_CLAIMED)));
}

impl UpdatePipeline {
    /// Acknowledges `sub_request`, whose updates the store contains, once none of them awaits a claim.
    pub(super) fn acknowledge_sub_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        sub_request: SubRequest,
    ) {
        let mut keys = Vec::new();
        if state.get_store().has_race_candidates() || state.has_provisional_claims() {
            let updates = Vec::from_iter(sub_request.updates.iter());
            let selected = sub_request.list_offsets().map(|offset| (offset, &updates[offset as usize]));
            let awaiting = selected.filter(|(_, update)| {
                !matches!(update.operation, Operation::FeedAck { .. })
                    && is_awaiting_claim(state, &sub_request, update.key)
            });
            keys.extend(awaiting.map(|(offset, update)| (offset, update.key.to_vec())));
        }
        if keys.is_empty() {
            answer_claims(state, outbox, &mut self.open, &sub_request, keys);
        } else {
            self.waits.insert_wait(sub_request, WaitReason::Claims(keys));
        }
    }

    /// Acknowledges the sub-requests whose claims have been applied.
    pub(super) fn resolve_claims(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox) {
        let store = state.get_store();
        let version = store.get_version() + store.get_load_count() + state.get_table().get_version();
        if std::mem::replace(&mut self.claims_checked_version, version) == version {
            return;
        }
        let claimed = self.waits.take_waits(WaitKind::Claims, |wait| {
            let WaitReason::Claims(keys) = &mut wait.reason else { unreachable!("the list has only waits for claims") };
            while keys.pop_if(|(_, key)| !is_awaiting_claim(state, &wait.sub_request, key)).is_some() {}
            keys.is_empty()
        });
        claimed.into_iter().for_each(|wait| self.answer_wait(state, outbox, wait));
    }
}
