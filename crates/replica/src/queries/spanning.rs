//! Lets a session read keyspaces with `survives = "region"` while its token has positions of an unreachable region.
//!
//! Only the spanning region's streams change these keyspaces, so a request that reads no other keyspace skips the positions of
//! ordinary regions. The token of its reply keeps them. The model `spanning_sessions` checks these rules.

use std::sync::Arc;

use latchdb_command::{Frontier, PackedQueries, Query, SessionToken, StreamId, Timestamp};

use crate::state::ReplicatedState;

/// The positions of a session token that a request has not waited for.
#[derive(Default)]
pub(super) struct SkippedPositions {
    positions: Frontier,
    /// Set while the request waits. It makes the cost of a repeated check independent of the size of the request.
    last_check: Option<Box<CheckProgress>>,
}

struct CheckProgress {
    /// This many last positions of the token were not yet found to be covered or of an ordinary region.
    unchecked_position_count: usize,
    /// The queries from the first that was found to read an ordinary keyspace.
    ordinary_queries: Option<PackedQueries>,
}

impl SkippedPositions {
    /// Skips those of `positions` that `state` lacks, or returns one that `queries` depend on. `state` must have the
    /// catalog version of their token, and `positions` must be a suffix of those of the previous call.
    pub fn skip_positions(
        &mut self,
        state: &ReplicatedState,
        queries: &PackedQueries,
        positions: &[(StreamId, u64)],
    ) -> Result<(), (StreamId, u64)> {
        let missing = positions.iter().copied().filter(|&position| !state.covers_position(position));
        let Some(first) = missing.clone().next() else { return Ok(()) };
        if !may_skip_positions(state, queries) {
            return Err(first);
        }
        let progress = self.last_check.get_or_insert_with(|| {
            Box::new(CheckProgress { unchecked_position_count: positions.len(), ordinary_queries: None })
        });
        let membership = state.get_membership();
        let is_ordinary = |origin| membership.is_known(origin) && !membership.is_spanning(origin);
        let is_required =
            |&position: &(StreamId, u64)| !is_ordinary(position.0.get_origin()) && !state.covers_position(position);
        let unchecked = &positions[positions.len().saturating_sub(progress.unchecked_position_count)..];
        let required_index = unchecked.iter().position(is_required);
        progress.unchecked_position_count = required_index.map_or(0, |index| unchecked.len() - index);
        if let Some(index) = required_index {
            return Err(unchecked[index]);
        }
        // Only a scan of all queries in this state permits skipping, because a seal or a move can begin at any time.
        let suffix = progress.ordinary_queries.take().and_then(|suffix| find_ordinary_queries(state, &suffix));
        progress.ordinary_queries = suffix.or_else(|| find_ordinary_queries(state, queries));
        if progress.ordinary_queries.is_some() {
            return Err(first);
        }
        *self = SkippedPositions { positions: missing.collect(), last_check: None };
        Ok(())
    }

    /// Returns `token` with the skipped positions. Its issuer then no longer covers it.
    pub fn extend_token(&self, mut token: Arc<SessionToken>) -> Arc<SessionToken> {
        if !token.frontier.dominates(&self.positions) {
            let extended = Arc::make_mut(&mut token);
            extended.frontier.join(&self.positions);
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

/// Returns the suffix of `queries` from the first that reads a keyspace which depends on ordinary regions.
fn find_ordinary_queries(state: &ReplicatedState, queries: &PackedQueries) -> Option<PackedQueries> {
    let store = state.get_store();
    let is_ordinary = |keyspace_index| store.depends_on_ordinary_regions(keyspace_index);
    let index = queries.iter().position(|query| store.has_operand_in(&query, &is_ordinary))?;
    Some(queries.skip_queries(index as u32))
}

/// The end of a suspension of finality, or of a hold after a loss, depends on every region. The client libraries send a
/// request without queries to test whether a replica covers a token.
fn may_skip_positions(state: &ReplicatedState, queries: &PackedQueries) -> bool {
    let (store, region) = (state.get_store(), state.get_membership().get_spanning_region());
    region.is_some()
        && queries.get_count() > 0
        && store.get_suspension_release_key().is_none()
        && state.list_blocking_losses(Timestamp::MAX, region).is_empty()
}
