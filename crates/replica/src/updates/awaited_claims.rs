//! Holds the acknowledgement of an update whose key has finished a race, until a claim records the key's position.
//!
//! The claim is in a later batch than the update. Without this wait, a crash between the two would leave an acknowledged
//! finisher behind every key that finishes before the restart.

use std::borrow::Cow;

use latchdb_command::{CommandError, ErrorCode};

use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::timing::REQUEST_TIMEOUT;
use crate::updates::open_requests::{OpenRequests, Part};

const NOT_CLAIMED: CommandError = CommandError {
    code: ErrorCode::Unknown,
    message: Cow::Borrowed("the key has finished a race, and its position is not logged yet; retry the same update"),
};

/// The offset and the key of each update of a part that may still await a claim.
type UnclaimedKeys = Vec<(u32, Vec<u8>)>;

#[derive(Default)]
pub(super) struct AwaitedClaims {
    parts: Vec<(Part, UnclaimedKeys)>,
    /// The store's version plus its load count at the last check of all parts.
    checked_version: u64,
}

/// Makes the token of the acknowledgement of `part` cover the claims of its keys. During a replay, that token omits other
/// regions, one of which may have logged them.
fn cover_claims(state: &mut ReplicatedState, part: &Part) {
    let store = state.get_store();
    if state.is_in_replay_period()
        && store.has_undecided_races()
        && part.updates.iter().any(|update| store.is_awaiting_position(update.key))
    {
        state.claim_frontier(&state.get_session_frontier());
    }
}

impl AwaitedClaims {
    /// Acknowledges `part`, whose updates the store contains, once none of them awaits a claim.
    pub fn acknowledge_part(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        open: &mut OpenRequests,
        part: Part,
    ) {
        let (store, mut keys) = (state.get_store(), Vec::new());
        if store.has_race_candidates() {
            let updates = Vec::from_iter(part.updates.iter());
            let selected = part.list_offsets().map(|offset| (offset, &updates[offset as usize]));
            let awaiting = selected.filter(|(_, update)| store.is_update_awaiting_claim(update));
            keys.extend(awaiting.map(|(offset, update)| (offset, update.key.to_vec())));
        }
        if keys.is_empty() {
            cover_claims(state, &part);
            open.resolve_part(state, outbox, &part, []);
        } else {
            self.parts.push((part, keys));
        }
    }

    /// Acknowledges the parts whose claims have been applied.
    pub fn resolve_parts(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let store = state.get_store();
        let version = store.get_version() + store.get_load_count();
        if std::mem::replace(&mut self.checked_version, version) == version {
            return;
        }
        let claimed = self.parts.extract_if(.., |(_, keys)| {
            while keys.pop_if(|(_, key)| !store.is_awaiting_claim(key)).is_some() {}
            keys.is_empty()
        });
        for (part, _) in Vec::from_iter(claimed) {
            cover_claims(state, &part);
            open.resolve_part(state, outbox, &part, []);
        }
    }

    pub fn expire_parts(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, open: &mut OpenRequests) {
        let now = state.get_time();
        for (part, mut keys) in self.parts.extract_if(.., |(part, _)| now >= part.received_at + REQUEST_TIMEOUT) {
            keys.retain(|(_, key)| state.get_store().is_awaiting_claim(key));
            cover_claims(state, &part);
            open.resolve_part(state, outbox, &part, keys.into_iter().map(|(offset, _)| (offset, NOT_CLAIMED)));
        }
    }
}
