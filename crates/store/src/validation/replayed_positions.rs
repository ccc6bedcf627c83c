//! Gives the winners of a race their positions again after a restore or a loss of logs.
//!
//! A replay repeats updates in any order, but not their claims. An acknowledgement shows that its key had won, so until
//! `accept-loss`, it comes with a claim below every other undecided one. Like any replayed update, that claim needs a globally
//! admitted stream, which keeps the suspension from ending before it is applied.
//!
//! These claims rank like those of finishers: by the timestamp of their batch, which exceeds that of each batch that their session
//! or their sender has seen, and then by their order in the request.

use hashbrown::HashMap;
use latchdb_command::{Operation, Path, Timestamp, Update};
use latchdb_schema::{RuleWrites, Trigger};

use super::{Preparation, ValidationOutcome};
use crate::Store;
use crate::codec::payload::Change;
use crate::finality::decision::Proposal;
use crate::keyspace::{Keyspace, Requirement, Target};

/// Why the earlier replayed acknowledgements of a keyspace are not in the batch.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Postponement {
    /// All go to the home region in one request, which keeps their order.
    Forwarded,
    Waiting,
}

/// Keeps the order of the replayed acknowledgements of one request.
#[derive(Default)]
pub(super) struct ReplayOrder {
    batch_timestamp: Timestamp,
    /// By keyspace index.
    postponements: HashMap<u32, Postponement>,
}

impl ReplayOrder {
    pub fn new(batch_timestamp: Timestamp) -> ReplayOrder {
        ReplayOrder { batch_timestamp, ..ReplayOrder::default() }
    }
}

impl Store {
    /// Whether a restore or a loss of logs is not accepted yet, so that an acknowledgement can come with a claim.
    pub fn is_replay_open(&self) -> bool {
        self.gate.is_replay_open()
    }

    /// Returns the timestamp of the claims that acknowledgements get in the races of `keyspace`.
    fn find_replayed_claim_timestamp(&self, keyspace: &Keyspace) -> Option<Timestamp> {
        self.gate.find_replay_timestamp(keyspace, self.get_release_timestamp()).filter(|_| !keyspace.is_moving)
    }

    /// Whether `update` is an acknowledgement that may come with a claim, if a client has sent it.
    #[inline(always)]
    pub(crate) fn is_replayed_acknowledgement(&self, update: &Update<'_>, keyspace: &Keyspace) -> bool {
        matches!(update.operation, Operation::FeedAck { trigger: name, .. }
            if keyspace.triggers.iter().any(|trigger| trigger.winner_count.is_some() && trigger.name == name))
            && self.find_replayed_claim_timestamp(keyspace).is_some()
    }

    /// Whether `update` is an acknowledgement that could now give its key a position.
    pub fn may_replay_position(&self, update: &Update<'_>) -> bool {
        let Operation::FeedAck { trigger: name, .. } = update.operation else { return false };
        let Some(target) = self.keyspaces.locate_key(update.key, false) else { return false };
        let (keyspace, decisions) = (&self.keyspaces[target.keyspace_index as usize], &self.observers.decisions);
        self.is_replayed_acknowledgement(update, keyspace)
            && keyspace.triggers.iter().any(|trigger| {
                trigger.name == name
                    && decisions.has_undecided_positions(trigger)
                    && decisions.find_position(trigger, target.key.name).is_none()
            })
    }
}

impl Preparation<'_> {
    /// Whether the acknowledgements of this request show that their keys have won.
    #[inline(always)]
    pub(super) fn can_replay_positions(&self) -> bool {
        !self.context.is_privileged && !self.context.is_baseline
    }

    /// Whether a replayed acknowledgement has to wait for an earlier one. Its key is loaded meanwhile.
    #[cold]
    pub(super) fn is_replay_blocked(&self, keyspace: &Keyspace, target: &Target<'_>) -> bool {
        let is_blocked = self.replay_order.postponements.get(&keyspace.index) == Some(&Postponement::Waiting);
        if is_blocked && keyspace.cold.has_files() {
            keyspace.request_if_cold(target, Requirement::Value);
        }
        is_blocked
    }

    /// Records the `outcome` of a replayed acknowledgement. Replaces it if that could overtake an earlier one.
    #[cold]
    pub(super) fn record_replay_outcome(
        &mut self,
        update: &Update<'_>,
        keyspace: &Keyspace,
        outcome: &mut ValidationOutcome,
    ) {
        let postponement = match outcome {
            ValidationOutcome::Rejected(error) => {
                // The later ones are blocked, and their caller then refuses those that would overtake the retry.
                if error.code.is_transient() && self.store.may_replay_position(update) {
                    self.replay_order.postponements.insert(keyspace.index, Postponement::Waiting);
                }
                return;
            }
            ValidationOutcome::Forward(_) => Postponement::Forwarded,
            _ => Postponement::Waiting,
        };
        let earlier = self.replay_order.postponements.insert(keyspace.index, postponement);
        if earlier.is_some_and(|earlier| earlier != postponement) {
            *outcome = ValidationOutcome::Blocked;
        }
    }

    /// Adds that claim, if updates are being replayed, and `target` has finished the race of `trigger` without a decision. Its
    /// event may be acknowledged already, by an import. Returns whether it has added one.
    pub(super) fn put_replayed_claim(
        &mut self,
        keyspace: &Keyspace,
        trigger: &Trigger,
        target: &Target<'_>,
    ) -> Result<bool, ValidationOutcome> {
        if trigger.winner_count.is_none() || !self.can_replay_positions() {
            return Ok(false);
        }
        let Some(timestamp) = self.store.find_replayed_claim_timestamp(keyspace) else {
            return Ok(false);
        };
        let (decisions, name) = (&self.store.observers.decisions, target.key.name);
        // A rule repeats the updates of a replayed result only after the acceptance, which is too late for this claim.
        let may_have_finished = keyspace.definition.rule_writes == RuleWrites::Possible
            || keyspace.find_entry(target).is_some()
                && keyspace.meets_condition(trigger, name, &keyspace.read_key(target), decisions);
        if decisions.find_position(trigger, name).is_some()
            || decisions.has_lost_race(trigger, name)
            || !may_have_finished
        {
            return Ok(false);
        }
        self.check_home_region(keyspace)?;
        if !(self.is_admitted(keyspace) && self.context.is_admitted_globally) {
            return Err(ValidationOutcome::Deferred);
        }
        self.check_claim_permission(keyspace)?;
        // All these claims have one timestamp, so their content ranks them in the order of the acknowledgements.
        let content =
            [self.replay_order.batch_timestamp, self.builder.get_size() as u64].map(u64::to_be_bytes).concat();
        let claim = Proposal { trigger_index: Some(trigger.index), timestamp, content: &content };
        self.builder.put_record(keyspace.index, name, Path::ROOT, &Change::Proposal(claim), None);
        self.builder.mark_sealable();
        Ok(true)
    }
}
