//! `schema drop-group` and `schema drop-trigger`.
//!
//! Without `discard_events`, a barrier brings every update that was acknowledged before the request, and none of their events may
//! be pending. Updates continue meanwhile, so the events of later ones can still be dropped.

use latchdb_command::{CommandError, ErrorCode};

use super::keyspace_seal::is_finality_held;
use super::schema_checks::check_schema_changes;
use super::{CatalogOperation, Step, convert_schema_error, propose_schema_changes};
use crate::outbox::Outbox;
use crate::state::ReplicatedState;

impl CatalogOperation {
    pub(super) fn plan_drop(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        (trigger, group): (&str, Option<&str>),
        discard_events: bool,
        is_dry_run: bool,
    ) -> Result<Step, CommandError> {
        let Some(change) = state.get_store().get_schema().plan_drop(trigger, group).map_err(convert_schema_error)?
        else {
            return Ok(Step::Done);
        };
        check_schema_changes(state, std::slice::from_ref(&change))?;
        if !discard_events && let Some(error) = self.poll_pending_events(state, outbox, trigger, group)? {
            return Ok(Step::Wait(error));
        }
        if is_dry_run {
            self.task.report.push(format!("would have {change}"));
            return Ok(Step::Done);
        }
        Ok(propose_schema_changes(vec![change]))
    }

    /// Fails if an event is pending. Until that is known, returns the reply for a timeout.
    fn poll_pending_events(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        trigger_name: &str,
        group: Option<&str>,
    ) -> Result<Option<CommandError>, CommandError> {
        let (store, schema) = (state.get_store(), state.get_store().get_schema());
        let (trigger, group_indexes) = schema.list_dropped_groups(trigger_name, group).map_err(convert_schema_error)?;
        if group_indexes.is_empty() {
            return Ok(None);
        }
        if is_finality_held(state) {
            return Err(CommandError::new_malformed(format!(
                "replayed updates can fire trigger {trigger_name:?} until `replica accept-loss`: run that first, or pass \
                 --discard-events"
            )));
        }
        let counts = group_indexes
            .iter()
            .map(|&index| (store.count_pending_events(index), &schema.get_groups()[index as usize]));
        let backlogs =
            counts.filter(|&(count, _)| count > 0).map(|(count, group)| format!("{count} for group {:?}", group.name));
        let backlogs = Vec::from_iter(backlogs).join(", ");
        let missing_names = self.task.poll_barrier(state, outbox, None);
        if !backlogs.is_empty() {
            let error = CommandError::new_malformed(format!(
                "trigger {trigger_name:?} has unacknowledged events: {backlogs}. Acknowledge them, or pass --discard-events"
            ));
            return if missing_names.is_some() { Ok(Some(error)) } else { Err(error) };
        }
        let obstacle = match missing_names {
            Some(names) => format!("without these replicas: {names}. Start or remove them"),
            None if store.has_fired_all_events(trigger) && !state.is_installing() => return Ok(None),
            None => "while a seal, a ruling, a race or a new group is undecided. Repeat the request".to_owned(),
        };
        let message = format!(
            "cannot count the unacknowledged events of trigger {trigger_name:?} {obstacle}, or pass --discard-events"
        );
        Ok(Some(CommandError::new(ErrorCode::Refused, message)))
    }
}
