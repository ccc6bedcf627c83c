//! Seals every key of a keyspace, written or not. A sealable one usually needs only `keyspace_close`.
//!
//! For any other, a request is recorded, and proposes `BeginSeal`, under which no origin accepts a change to the keyspace. The member that runs
//! `Completion` then waits on a barrier and for checkpoints, and proposes `FinishSeal` with its own frontier. Each replica applies that
//! change once it has reached the frontier, so a session token covers it. See `journal/keyspace-seal.md`.

use std::ops::ControlFlow;

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_schema::{Schema, SchemaChange, SealState};

use super::completion::Completion;
use super::keyspace_close::{
    CLOSE_KEY_WIRE_VERSION, build_finality_frontier, can_close_by_timestamp, is_keyspace_held, plan_close,
};
use super::loss_acceptance::plan_fills;
use super::seal_requests::{find_unfilled_request_key, is_seal_requested};
use super::{CatalogOperation, Step};
use crate::catalog::CatalogChange;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

/// Whether acknowledged updates may be missing, and can still be replayed.
pub(super) fn is_finality_held(state: &ReplicatedState) -> bool {
    state.get_store().get_suspension_release_key().is_some() || state.list_unaccepted_losses().next().is_some()
}

/// No member may hold such a stream, so a barrier does not wait to see whether it closes with a loss.
pub(super) fn has_open_stream_of_removed_origin(state: &ReplicatedState) -> bool {
    let membership = state.get_membership();
    let mut streams = membership.list_regions().flat_map(|region| state.get_table().list_open_streams(region));
    streams.any(|open| !open.descriptor.is_genesis() && !membership.is_member(open.descriptor.stream.get_origin()))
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
            Some((SealState::Sealed, _)) => {
                let sealable = schema.find_keyspace(keyspace.as_bytes()).filter(|definition| definition.is_sealable);
                self.confirmed_frontier = sealable.map(|definition| build_finality_frontier(state, definition));
                return Ok(Step::Done);
            }
            // `FinishSeal` is deferred, so it may have taken effect at other replicas before the retirement.
            Some((SealState::Sealing, true)) if !self.awaited_changes.is_empty() => {
                let message = format!("keyspace {keyspace:?} was retired during its seal");
                return Err(CommandError::new(ErrorCode::Unknown, message));
            }
            _ => {}
        }
        // The request that an earlier step has submitted can still take effect.
        let code = if self.awaited_changes.is_empty() { ErrorCode::Malformed } else { ErrorCode::Unknown };
        let seal_state =
            schema.find_seal_state(&keyspace).map_err(|error| CommandError::new(code, error.to_string()))?;
        let definition = schema.find_keyspace(keyspace.as_bytes()).expect("the keyspace has a seal state");
        let is_closed = state.get_store().find_awaited_close_timestamp(definition).is_some();
        let uses_close_key = is_closed
            || seal_state == SealState::Open
                && state.get_wire_version() >= CLOSE_KEY_WIRE_VERSION
                && can_close_by_timestamp(state, definition)
                && !is_seal_requested(state, &keyspace);
        let is_held = if uses_close_key { is_keyspace_held(state, definition) } else { is_finality_held(state) };
        if is_held {
            let code = if seal_state == SealState::Open && !is_closed { code } else { ErrorCode::Unknown };
            let message =
                format!("keyspace {keyspace:?} cannot become final until `replica accept-loss`: run that first");
            return Err(CommandError::new(code, message));
        }
        self.awaited_changes = vec![SchemaChange::FinishSeal { keyspace: keyspace.clone() }];
        Ok(match seal_state {
            _ if uses_close_key => plan_close(state, definition)?,
            SealState::Open if let Some(key) = find_unfilled_request_key(state, &keyspace) => {
                plan_fills([key], keyspace.as_bytes())?
            }
            SealState::Open => {
                Step::Propose(CatalogChange::Schema(vec![SchemaChange::BeginSeal { keyspace }]), Vec::new())
            }
            _ => self.await_completion(state, outbox, "the keyspace refuses updates, and its seal"),
        })
    }

    /// Makes a timeout name the missing replicas while a partition keeps `BeginSeal` undecided.
    pub(super) fn explain_proposed_seal(&mut self, state: &ReplicatedState, outbox: &mut Outbox) {
        let subject = match &self.request {
            AdminRequest::SealKeyspace { keyspace } if state.get_store().get_requested_seals().contains(keyspace) => {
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
    /// Begins a requested seal whose own proposal was never logged, or has lost to another change.
    pub(super) fn plan_requested_seal(&mut self) -> Option<CatalogChange> {
        let store = self.state.get_store();
        let is_open = |name: &&String| store.get_schema().find_seal_state(name) == Ok(SealState::Open);
        let keyspace = store.get_requested_seals().iter().find(is_open)?.clone();
        (self.state.get_time() >= self.task.backoff_until && !self.state.has_catalog_proposal())
            .then(|| CatalogChange::Schema(vec![SchemaChange::BeginSeal { keyspace }]))
    }

    /// Runs the barrier of a change that ends the replay of lost updates. Until it is complete, or while `is_held`, breaks with
    /// what must be proposed instead. Every member logs that change, so its updates must survive two lost disks too.
    pub(super) fn poll_final_barrier(&mut self, is_held: bool) -> ControlFlow<Option<CatalogChange>> {
        let are_seals_held = self.state.get_catalog().are_seals_held();
        if is_held {
            let is_replay_refused = !are_seals_held && !self.state.list_unfilled_acceptance_keys().is_empty();
            return ControlFlow::Break(is_replay_refused.then_some(CatalogChange::HoldSeals));
        }
        if are_seals_held {
            return ControlFlow::Break(Some(CatalogChange::Void));
        }
        if has_open_stream_of_removed_origin(self.state)
            || self.task.poll_barrier(self.state, self.outbox, None).is_some()
            || !self.task.poll_checkpoint_quorum(self.state, self.outbox)
        {
            return ControlFlow::Break(None);
        }
        ControlFlow::Continue(())
    }

    pub(super) fn plan_seals(&mut self) -> Option<CatalogChange> {
        if self.state.get_store().list_sealing_keyspaces().is_empty() {
            return None;
        }
        if let ControlFlow::Break(change) = self.poll_final_barrier(is_finality_held(self.state)) {
            return change;
        }
        let keyspaces = self.state.get_store().list_sealing_keyspaces();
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
