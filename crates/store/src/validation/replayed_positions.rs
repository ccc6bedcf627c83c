//! Gives the winners of a race their positions again after a restore or a loss of logs.
//!
//! A replay repeats updates in any order, but not their claims. An acknowledgement shows that its key had won, so until
//! `accept-loss`, it comes with a claim below every other undecided one. Like any replayed update, that claim needs a globally
//! admitted stream, which keeps the suspension from ending before it is applied.

use latchdb_command::{Path, Timestamp};
use latchdb_schema::Trigger;

use super::{Preparation, ValidationOutcome};
use crate::codec::payload::Change;
use crate::finality::decision::Proposal;
use crate::keyspace::Keyspace;

impl Preparation<'_> {
    /// Returns the timestamp of the claim of an acknowledged key, if the acknowledgement can be a replayed one.
    pub(super) fn find_replayed_claim_timestamp(&self, keyspace: &Keyspace) -> Option<Timestamp> {
        if self.context.is_privileged || keyspace.is_moving {
            return None;
        }
        self.store.gate.find_replay_timestamp(keyspace, self.store.get_release_timestamp())
    }

    /// Adds that claim for the key `name`, which meets the condition of `trigger` and has no position.
    pub(super) fn put_replayed_claim(
        &mut self,
        keyspace: &Keyspace,
        trigger: &Trigger,
        name: &[u8],
        timestamp: Timestamp,
    ) -> Result<(), ValidationOutcome> {
        self.check_home_region(keyspace)?;
        if !(self.is_admitted(keyspace) && self.context.is_admitted_globally) {
            return Err(ValidationOutcome::Deferred);
        }
        // All these claims have one timestamp, so their content ranks them in the order of the acknowledgements.
        let content = [self.store.wall_clock.to_be_bytes(), (self.builder.get_size() as u64).to_be_bytes()].concat();
        let claim = Proposal { trigger_index: Some(trigger.index), timestamp, content: &content };
        self.builder.put_record(keyspace.index, name, Path::ROOT, &Change::Proposal(claim), None);
        self.builder.mark_sealable();
        Ok(())
    }
}
