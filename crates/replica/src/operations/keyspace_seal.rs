//! Seals every key of a keyspace, written or not.
//!
//! A request only proposes `BeginSeal`, under which no origin accepts a change to the keyspace. The member that runs
//! `Completion` then waits on a barrier, and proposes `FinishSeal` with its own frontier. Each replica applies that
//! change once it has reached the frontier, so a session token covers it. See `journal/keyspace-seal.md`.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_schema::{Schema, SchemaChange, SealState};

use super::completion::Completion;
use super::{CatalogOperation, Step, convert_schema_error};
use crate::catalog::{CatalogChange, format_catalog_key};
use crate::outbox::Outbox;
use crate::state::{LOSS_WIRE_VERSION, ReplicatedState};

/// Whether acknowledged updates may be missing, and can still be replayed.
pub(super) fn is_finality_held(state: &ReplicatedState) -> bool {
    state.get_store().get_hold_release_key().is_some() || state.list_unaccepted_losses().next().is_some()
}

/// No member may hold such a stream, so a barrier does not wait to see whether it closes with a loss.
pub(super) fn has_open_stream_of_removed_origin(state: &ReplicatedState) -> bool {
    let membership = state.get_membership();
    let mut streams = membership.list_regions().flat_map(|region| state.get_table().list_open_streams(region));
    streams.any(|open| !open.descriptor.is_genesis() && !membership.is_member(open.descriptor.stream.get_origin()))
}

/// Returns the keyspace of a `BeginSeal` that is the only proposal for the next catalog version. A partition can keep it
/// undecided for hours after the end of a season, so that keyspace refuses updates already.
///
/// After a loss, only `accept-loss` lets the proposal be decided, so the keyspace must first accept the replay. Before
/// `LOSS_WIRE_VERSION`, the replay precedes any sign of the loss.
pub(super) fn find_proposed_seal(state: &ReplicatedState) -> Option<String> {
    let proposals = state.get_store().list_catalog_values(&format_catalog_key(state.get_catalog().get_version() + 1));
    let [proposal] = &proposals[..] else { return None };
    let Ok(CatalogChange::Schema(changes)) = postcard::from_bytes(proposal) else { return None };
    let [SchemaChange::BeginSeal { keyspace }] = &changes[..] else { return None };
    let may_need_replay =
        is_finality_held(state) || state.is_loss_suspected() || state.get_wire_version() < LOSS_WIRE_VERSION;
    (!may_need_replay).then(|| keyspace.clone())
}

impl CatalogOperation {
    pub(super) fn plan_seal(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        keyspace: String,
    ) -> Result<Step, CommandError> {
        let schema = state.get_store().get_schema();
        match schema.find_keyspace(keyspace.as_bytes()).map(|definition| (definition.seal_state, definition.is_retired))
        {
            Some((SealState::Sealed, _)) => return Ok(Step::Done),
            // `FinishSeal` is deferred, so it may have taken effect at other replicas before the retirement.
            Some((SealState::Sealing, true)) if !self.awaited_changes.is_empty() => {
                let message = format!("keyspace {keyspace:?} was retired during its seal");
                return Err(CommandError::new(ErrorCode::Unknown, message));
            }
            _ => {}
        }
        let seal_state = schema.find_seal_state(&keyspace).map_err(convert_schema_error)?;
        if is_finality_held(state) {
            let code = if seal_state == SealState::Open { ErrorCode::Malformed } else { ErrorCode::Unknown };
            let message =
                format!("keyspace {keyspace:?} cannot become final until `replica accept-loss`: run that first");
            return Err(CommandError::new(code, message));
        }
        self.awaited_changes = vec![SchemaChange::FinishSeal { keyspace: keyspace.clone() }];
        Ok(match seal_state {
            SealState::Open => {
                Step::Propose(CatalogChange::Schema(vec![SchemaChange::BeginSeal { keyspace }]), Vec::new())
            }
            _ => self.await_completion(state, outbox, "the keyspace refuses updates, and its seal"),
        })
    }

    /// Makes a timeout name the missing replicas while a partition keeps `BeginSeal` undecided.
    pub(super) fn explain_proposed_seal(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        let subject = match (&self.request, state.get_store().get_proposed_seal()) {
            (AdminRequest::SealKeyspace { keyspace }, Some(proposed)) if keyspace == proposed => {
                "the keyspace refuses updates here, but replicas behind a partition accept them until you stop their \
                 clients. Its seal"
            }
            _ => "the keyspace still accepts updates, and its seal",
        };
        if let Step::Wait(error) = self.await_completion(state, outbox, subject) {
            self.timeout_error = error;
        }
    }
}

impl Completion<'_> {
    pub(super) fn plan_seals(&mut self) -> Option<CatalogChange> {
        let keyspaces = self.state.get_store().list_sealing_keyspaces();
        if keyspaces.is_empty() {
            return None;
        }
        let are_seals_held = self.state.get_catalog().are_seals_held();
        if is_finality_held(self.state) {
            let is_replay_refused = !are_seals_held && !self.state.list_unfilled_acceptance_keys().is_empty();
            return (is_replay_refused && self.state.get_wire_version() >= LOSS_WIRE_VERSION)
                .then_some(CatalogChange::HoldSeals);
        }
        if are_seals_held {
            return Some(CatalogChange::Void);
        }
        if has_open_stream_of_removed_origin(self.state)
            || self.task.poll_barrier(self.state, self.outbox, None).is_some()
        {
            return None;
        }
        let changes =
            keyspaces.into_iter().map(|keyspace| SchemaChange::FinishSeal { keyspace: keyspace.name.clone() });
        Some(CatalogChange::Activate { changes: changes.collect(), frontier: self.state.get_table().get_frontier() })
    }
}

/// Returns `change` as a backup records it. A restored cluster has other streams, so it cannot wait for the frontier of
/// a `FinishSeal`. That change therefore takes effect at once if it has in `schema`, and is dropped otherwise.
pub(crate) fn resolve_deferred_seals(change: &CatalogChange, schema: &Schema) -> CatalogChange {
    let is_applied = |change: &&SchemaChange| matches!(change, SchemaChange::FinishSeal { keyspace } if schema.find_seal_state(keyspace) == Ok(SealState::Sealed));
    match change {
        CatalogChange::Activate { changes, .. } if change.is_finishing_seals() => {
            CatalogChange::Schema(changes.iter().filter(is_applied).cloned().collect())
        }
        other => other.clone(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn backup_has_a_finished_seal_only_if_its_snapshot_has() {
        let mut schema = Schema::parse("keyspaces.wins.type = 'tally'", &[]).unwrap();
        schema.apply_change(&SchemaChange::BeginSeal { keyspace: "wins".to_owned() }).unwrap();
        let finish = SchemaChange::FinishSeal { keyspace: "wins".to_owned() };
        let deferred = CatalogChange::Activate { changes: vec![finish.clone()], frontier: Default::default() };
        assert_eq!(resolve_deferred_seals(&deferred, &schema), CatalogChange::Schema(Vec::new()));
        schema.apply_change(&finish).unwrap();
        assert_eq!(resolve_deferred_seals(&deferred, &schema), CatalogChange::Schema(vec![finish]));
    }
}
