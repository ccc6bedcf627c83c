//! Lets a session read keyspaces with `survives = "region"` while its token has positions of an unreachable region.
//!
//! Only the spanning region's streams change these keyspaces, so a request that reads no other keyspace skips the positions of
//! ordinary regions. The token of its reply keeps them. The model `spanning_sessions` checks these rules.

use std::sync::Arc;

use latchdb_command::{Frontier, PackedQueries, Query, SessionToken, StreamId, Timestamp};

use crate::state::ReplicatedState;

/// The positions of a session token that a request has not waited for.
#[derive(Default)]
pub(super) struct SkippedPositions(Frontier);

impl SkippedPositions {
    /// Skips those of `positions` that `state` lacks, or returns the first that `queries` depend on. `state` must have the
    /// catalog version of their token.
    pub fn skip_positions(
        &mut self,
        state: &ReplicatedState,
        queries: &PackedQueries,
        positions: &[(StreamId, u64)],
    ) -> Result<(), (StreamId, u64)> {
        let missing = positions.iter().copied().filter(|&position| !state.covers_position(position));
        let Some(first) = missing.clone().next() else { return Ok(()) };
        if !depends_only_on_spanning_region(state, queries) {
            return Err(first);
        }
        let membership = state.get_membership();
        let is_ordinary = |origin| membership.is_known(origin) && !membership.is_spanning(origin);
        if let Some(position) = missing.clone().find(|position| !is_ordinary(position.0.get_origin())) {
            return Err(position);
        }
        self.0 = missing.collect();
        Ok(())
    }

    /// Returns `token` with the skipped positions. Its issuer then no longer covers it.
    pub fn extend_token(&self, mut token: Arc<SessionToken>) -> Arc<SessionToken> {
        if !token.frontier.dominates(&self.0) {
            let extended = Arc::make_mut(&mut token);
            extended.frontier.join(&self.0);
            extended.issuer = 0;
        }
        token
    }
}

/// Whether `query` reads a keyspace that the other regions can change without this replica learning of it.
pub(super) fn is_cut_off_from_keyspace(state: &ReplicatedState, query: &Query<'_>) -> bool {
    let (store, membership) = (state.get_store(), state.get_membership());
    let is_connected = |member| {
        !membership.is_same_site(member, state.get_id()) || state.get_replicator().is_accepting_updates(member)
    };
    membership.get_spanning_region().is_some_and(|region| {
        store.has_operand_in(query, &|keyspace_index| !store.depends_on_ordinary_regions(keyspace_index))
            && !state.list_reachable_members(region).into_iter().any(is_connected)
    })
}

/// The end of a suspension of finality, or of a hold after a loss, depends on every region. The client libraries send a
/// request without queries to test whether a replica covers a token.
fn depends_only_on_spanning_region(state: &ReplicatedState, queries: &PackedQueries) -> bool {
    let (store, region) = (state.get_store(), state.get_membership().get_spanning_region());
    let is_ordinary = |keyspace_index| store.depends_on_ordinary_regions(keyspace_index);
    region.is_some()
        && queries.get_count() > 0
        && !queries.iter().any(|query| store.has_operand_in(&query, &is_ordinary))
        && store.get_suspension_release_key().is_none()
        && state.list_blocking_losses(Timestamp::MAX, region).is_empty()
}
