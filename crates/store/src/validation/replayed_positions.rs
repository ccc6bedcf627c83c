//! Gives the winners of a race their positions again after a restore or a loss of logs.
//!
//! A replay repeats updates in any order, but not their claims. An acknowledgement shows that its key had won, so until
//! `accept-loss`, it comes with a claim below every other undecided one. Like any replayed update, that claim needs a globally
//! admitted stream, which keeps the suspension from ending before it is applied.

use latchdb_command::Path;
use latchdb_schema::Trigger;

use super::{Preparation, ValidationOutcome};
use crate::codec::payload::Change;
use crate::finality::decision::Proposal;
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
    /// Adds that claim, if updates are being replayed, and `target` has finished the race of `trigger` without a decision. Its
    /// event may be acknowledged already, by an import. Returns whether it has added one.
    pub(super) fn put_replayed_claim(
        &mut self,
        keyspace: &Keyspace,
        trigger: &Trigger,
        target: &Target<'_>,
    ) -> Result<bool, ValidationOutcome> {
        if trigger.winner_count.is_none()
            || self.context.is_privileged
            || self.context.is_baseline
            || keyspace.is_moving
        {
            return Ok(false);
        }
        let Some(timestamp) = self.store.gate.find_replay_timestamp(keyspace, self.store.get_release_timestamp())
        else {
            return Ok(false);
        };
        let (decisions, name) = (&self.store.observers.decisions, target.key.name);
        if decisions.find_position(trigger, name).is_some()
            || decisions.has_lost_race(trigger, name)
            || keyspace.find_entry(target).is_none()
            || !keyspace.meets_condition(trigger, name, &keyspace.read_key(target), decisions)
        {
            return Ok(false);
        }
        self.check_home_region(keyspace)?;
        if !(self.is_admitted(keyspace) && self.context.is_admitted_globally) {
            return Err(ValidationOutcome::Deferred);
        }
        // All these claims have one timestamp, so their content ranks them in the order of the acknowledgements.
        let content = [self.store.wall_clock.to_be_bytes(), (self.builder.get_size() as u64).to_be_bytes()].concat();
        let claim = Proposal { trigger_index: Some(trigger.index), timestamp, content: &content };
        self.builder.put_record(keyspace.index, name, Path::ROOT, &Change::Proposal(claim), None);
        self.builder.mark_sealable();
        Ok(true)
    }
}
