//! Validation in a keyspace that has keys on disk.

use latchdb_command::{Operation, Update};

use super::{Preparation, ValidationOutcome};
use crate::keyspace::{Keyspace, Requirement, Target};

impl<'a> Preparation<'a> {
    /// Defers an update until its key is loaded. The stub of an open tally or a split map accepts an event that its record may have,
    /// since joining that again changes nothing, but it refuses none.
    #[inline(never)]
    pub(super) fn prepare_unless_cold(
        &mut self,
        update: &Update<'a>,
        keyspace: &Keyspace,
        target: &Target<'a>,
    ) -> Result<(), ValidationOutcome> {
        let requirement = match update.operation {
            Operation::Tally { .. }
                if !self.store.is_marking_keys(keyspace) && !self.store.has_two_event_hashes(keyspace) =>
            {
                Requirement::OpenTally
            }
            Operation::FeedAck { trigger, group }
                if !self.context.is_baseline && self.has_event(trigger, group, target) =>
            {
                Requirement::Events
            }
            _ => Requirement::Value,
        };
        let is_cold = match requirement {
            Requirement::Value => self.store.request_updated_value(keyspace, target, update),
            _ => keyspace.request_if_cold(target, requirement),
        };
        if is_cold {
            return Err(ValidationOutcome::Loading);
        }
        match self.prepare_update(update, target) {
            Err(ValidationOutcome::Rejected(_) | ValidationOutcome::Deferred | ValidationOutcome::Late { .. })
                if self.store.request_updated_value(keyspace, target, update) =>
            {
                Err(ValidationOutcome::Loading)
            }
            result => result,
        }
    }

    fn has_event(&self, trigger: &str, group: &str, target: &Target<'_>) -> bool {
        let group = self.store.schema.find_group(trigger, group);
        group.is_some_and(|group| self.store.observers.feeds.has_event(group.trigger_index, target.key))
    }
}
