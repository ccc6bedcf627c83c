//! Records each request to seal a keyspace, so that it stops updates at once, and completes without its requester.
//!
//! A `BeginSeal` can do neither: a partition keeps it undecided for hours after the end of a season, and it can lose to another
//! change. A request is the keyspace's name in the first unfilled of the numbered catalog keys. Every value of such a key counts,
//! final or not, so concurrent requests need no decision.

use latchdb_schema::SealState;
use latchdb_store::CATALOG_KEYSPACE;

use super::keyspace_seal::is_finality_held;
use super::loss_acceptance::is_key_final;
use crate::state::ReplicatedState;

fn format_request_key(index: usize) -> Vec<u8> {
    format!("{CATALOG_KEYSPACE}:seal-request-{index}").into_bytes()
}

/// Yields the requested keyspaces that are still open, for each filled key from `first_index` on.
fn iter_open_keyspaces(state: &ReplicatedState, first_index: usize) -> impl Iterator<Item = Vec<String>> {
    let store = state.get_store();
    let is_open = |name: &String| {
        let keyspace = store.get_schema().find_keyspace(name.as_bytes());
        keyspace.is_none_or(|keyspace| !keyspace.is_retired && keyspace.seal_state == SealState::Open)
    };
    (first_index..)
        .map(|index| store.list_catalog_values(&format_request_key(index)))
        .take_while(|values| !values.is_empty())
        .map(move |values| {
            values.into_iter().filter_map(|value| String::from_utf8(value).ok()).filter(is_open).collect()
        })
}

/// Whether `keyspace` is open, and has a request.
pub(super) fn is_seal_requested(state: &ReplicatedState, keyspace: &str) -> bool {
    iter_open_keyspaces(state, 0).flatten().any(|name| name == keyspace)
}

/// Returns the key to fill with the name of the open `keyspace`, if it still needs a request.
pub(super) fn find_unfilled_request_key(state: &ReplicatedState, keyspace: &str) -> Option<Vec<u8>> {
    (!is_seal_requested(state, keyspace)).then(|| format_request_key(iter_open_keyspaces(state, 0).count()))
}

impl ReplicatedState {
    /// Returns the schema file with every request, also one that waits for `accept-loss` and is not passed to the store.
    pub(crate) fn format_schema(&self) -> String {
        let keyspaces = self.get_store().get_schema().get_keyspaces().iter();
        let closed = keyspaces.filter(|keyspace| self.get_store().find_awaited_close_timestamp(keyspace).is_some());
        let requested_seals =
            Vec::from_iter(iter_open_keyspaces(self, 0).flatten().chain(closed.map(|keyspace| keyspace.name.clone())));
        self.get_store().get_schema().format_toml_with_seal_requests(&requested_seals)
    }
}

/// Passes the requests to the store.
#[derive(Default)]
pub(super) struct SealRequestReader {
    /// The earlier keys are final, and name no open keyspace.
    first_index: usize,
}

impl SealRequestReader {
    pub fn run_timers(&mut self, state: &mut ReplicatedState) {
        let requests = Vec::from_iter(iter_open_keyspaces(state, self.first_index));
        let is_complete = |&(index, names): &(usize, &Vec<String>)| {
            names.is_empty() && is_key_final(state, &format_request_key(index))
        };
        self.first_index += (self.first_index..).zip(&requests).take_while(is_complete).count();
        // After a loss, a seal waits for `accept-loss`, and its keyspace must accept the replay before that.
        let is_suspended = !requests.is_empty() && (is_finality_held(state) || state.is_loss_suspected());
        state.set_requested_seals(if is_suspended { Vec::new() } else { requests.concat() });
    }
}
