//! Takes the steps that `rules::completion` finds due, and keeps operators from ending a keyspace before its rules.

use latchdb_command::admin::AdminRequest;
use latchdb_command::{CommandError, ErrorCode};
use latchdb_replication::{Micros, SECOND};
use latchdb_schema::SealState;

use super::task::Task;
use super::{MAX_OPERATION_COUNT, Operations, Step};
use crate::catalog::CatalogChange;
use crate::outbox::Outbox;
use crate::rules::{DueStep, check_target_finished};
use crate::state::ReplicatedState;
use crate::updates::UpdatePipeline;

/// A proposal that waits for an unreachable region is then planned again, perhaps without the targets that need that region.
const PROPOSAL_TIMEOUT: Micros = 5 * SECOND;

/// Returns a step that waits for the due seal of a derived keyspace whose events `request` counts, since that can fire more.
fn plan_seal_wait(state: &ReplicatedState, request: &AdminRequest) -> Option<Step> {
    let schema = state.get_store().get_schema();
    let keyspace = match request {
        AdminRequest::RetireKeyspace { keyspace, discard_events: false } => {
            schema.find_keyspace(keyspace.as_bytes())?
        }
        AdminRequest::DropTrigger { trigger, discard_events: false, .. } => {
            &schema.get_keyspaces()[schema.find_trigger(trigger)?.keyspace_index as usize]
        }
        _ => return None,
    };
    let can_fire = schema.iter_triggers(keyspace).any(|trigger| trigger.condition.is_outcome());
    (can_fire && keyspace.is_derived_seal_due() && !keyspace.is_retiring).then(|| {
        let message = format!("the seal of the derived keyspace {:?} is due, and can fire events", keyspace.name);
        Step::Wait(CommandError::new(ErrorCode::Refused, message))
    })
}

/// Returns a step that waits for the rules of the keyspace that `request` ends, or fails if they cannot finish without an operator.
pub(super) fn plan_rule_wait(state: &ReplicatedState, request: &AdminRequest) -> Result<Option<Step>, CommandError> {
    let is_open = |name: &String| state.get_store().get_schema().find_seal_state(name) == Ok(SealState::Open);
    let keyspace = match request {
        AdminRequest::SealKeyspace { keyspace } | AdminRequest::CheckKeyspace { keyspace } if is_open(keyspace) => {
            keyspace
        }
        AdminRequest::RetireKeyspace { keyspace, .. } => keyspace,
        _ => return Ok(plan_seal_wait(state, request)),
    };
    match check_target_finished(state, keyspace) {
        Ok(()) => Ok(plan_seal_wait(state, request)),
        Err((error, true)) => Ok(Some(Step::Wait(error))),
        Err((error, false)) => Err(error),
    }
}

impl Operations {
    /// `due_step` must have been planned against the current catalog.
    pub fn run_rule_step(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        updates: &mut UpdatePipeline,
        due_step: Option<DueStep>,
    ) {
        match due_step {
            Some(DueStep::Propose(changes)) if self.rule_task.is_none() && !state.has_catalog_proposal() => {
                let mut task = Task::new(&mut self.random);
                task.propose_change(state, CatalogChange::Schema(changes), Vec::new());
                self.rule_task = Some((task, state.get_time() + PROPOSAL_TIMEOUT));
            }
            Some(DueStep::SealKeyspaces(names)) => {
                for request in names.into_iter().map(|keyspace| AdminRequest::SealKeyspace { keyspace }) {
                    if self.running.len() < MAX_OPERATION_COUNT / 2
                        && self.running.iter().all(|other| other.request != request)
                    {
                        self.start_operation(state, None, request);
                    }
                }
            }
            _ => {}
        }
        self.rule_task.take_if(|(task, deadline)| {
            state.get_time() >= *deadline || task.poll_ready(state, outbox, updates) != Ok(false)
        });
    }
}
