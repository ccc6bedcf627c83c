//! Validation in the source and the destination of a move.

use latchdb_command::{CommandError, Operation, Path, ReasonCode, Update};
use latchdb_encoding::Reader;

use super::{Preparation, ValidationOutcome};
use crate::codec::payload::Change;
use crate::finality::decision::Proposal;
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
    /// Whether `keyspace` is part of a move, and this request cannot be the replay of a loss to its source.
    #[inline(always)]
    pub(super) fn is_closed_by_move(&self, keyspace: &Keyspace) -> bool {
        let context = self.context;
        keyspace.is_moving
            && (context.is_privileged
                || context.is_baseline
                || !context.is_admitted_globally
                || !self.store.gate.is_move_source_reopened(keyspace))
    }

    /// Accepts only the updates of `Store::read_moved_keys`. No key of the destination is final before all of them are
    /// applied, so they are not subject to its home region or to sealing.
    #[cold]
    pub(super) fn prepare_copy(
        &mut self,
        update: &Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        let change = match update.operation {
            _ if !(self.context.is_privileged && keyspace.definition.is_receiving_keys()) => None,
            _ if !self.context.is_admitted_globally => return Err(ValidationOutcome::Deferred),
            Operation::Join { payload } => Some(Change::Join { payload }),
            Operation::JoinProposal { payload } => Proposal::decode(&mut Reader::new(payload), 0).map(Change::Proposal),
            Operation::FeedAck { trigger, group } => (keyspace.triggers.iter().find(|own| own.name == trigger))
                .and_then(|trigger| self.store.schema.iter_groups(trigger).find(|own| own.name == group))
                .map(|group| Change::FeedAck { group_index: group.index }),
            _ => None,
        };
        let change = change.ok_or(CommandError::new_refused(
            ReasonCode::KeyspaceUnavailable,
            "keyspace is part of a move that has not finished here",
        ))?;
        self.builder.put_record(keyspace.index, target.key.name, Path::ROOT, &change, None);
        Ok(())
    }
}
