//! Holds the acknowledgement of an update whose key has finished a race, until a claim records the key's position.
//!
//! The claim can be in a later batch than the update. Without this wait, a crash between the two would leave an acknowledged
//! finisher behind every key that finishes before the restart. A provisional claim can be overtaken too, until it is confirmed.

use latchdb_command::{CommandError, ErrorCode, Operation};

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::updates::open_requests::{OpenRequests, SubRequest};

const NOT_CLAIMED: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "the key has finished a race, and its position is not logged yet; retry the same update",
);

/// The offset and the key of each update of a sub-request that may still await a claim.
type UnclaimedKeys = Vec<(u32, Vec<u8>)>;

#[derive(Default)]
pub(super) struct AwaitedClaims {
    sub_requests: Vec<(SubRequest, UnclaimedKeys)>,
    /// The versions of the store and the stream table, plus the load count, at the last check of all sub-requests.
    checked_version: u64,
}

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

impl AwaitedClaims {
    /// Acknowledges `sub_request`, whose updates the store contains, once none of them awaits a claim.
    pub fn acknowledge_sub_request(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        open: &mut OpenRequests,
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
            cover_claims(state, &sub_request);
            open.resolve_sub_request(state, outbox, &sub_request, []);
        } else {
            self.sub_requests.push((sub_request, keys));
        }
    }

    /// Acknowledges the sub-requests whose claims have been applied.
    pub fn resolve_sub_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let store = state.get_store();
        let version = store.get_version() + store.get_load_count() + state.get_table().get_version();
        if std::mem::replace(&mut self.checked_version, version) == version {
            return;
        }
        let claimed = self.sub_requests.extract_if(.., |(sub_request, keys)| {
            while keys.pop_if(|(_, key)| !is_awaiting_claim(state, sub_request, key)).is_some() {}
            keys.is_empty()
        });
        for (sub_request, _) in Vec::from_iter(claimed) {
            cover_claims(state, &sub_request);
            open.resolve_sub_request(state, outbox, &sub_request, []);
        }
    }

    pub fn expire_sub_requests(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let now = state.get_time();
        for (sub_request, mut keys) in self.sub_requests.extract_if(.., |(sub_request, _)| sub_request.is_expired(now))
        {
            keys.retain(|(_, key)| is_awaiting_claim(state, &sub_request, key));
            cover_claims(state, &sub_request);
            open.resolve_sub_request(
                state,
                outbox,
                &sub_request,
                keys.into_iter().map(|(offset, _)| (offset, NOT_CLAIMED)),
            );
        }
    }
}
