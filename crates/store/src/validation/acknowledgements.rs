//! Acknowledgements of feed events: those that a request has, and those that the updates of a baseline imply.

use latchdb_command::{ErrorCode, Path, Update};
use latchdb_lattice as lattice;
use latchdb_schema::{SealState, Trigger, TriggerCondition};

use super::Preparation;
use super::admission::check_keyspace_writable;
use super::outcome::{ValidationOutcome, reject_update};
use crate::codec::payload::Change;
use crate::feed::EventState;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Target};

impl Preparation<'_> {
    /// An acknowledgement changes no value, so every region accepts it, whatever the keyspace's home and sealing.
    /// Only one that must survive a region is forwarded.
    #[inline(never)]
    pub(super) fn prepare_acknowledgement(
        &mut self,
        update: &Update<'_>,
        target: &Target<'_>,
        trigger_name: &str,
        group_name: &str,
    ) -> Result<(), ValidationOutcome> {
        let may_be_inactive = self.context.is_privileged || self.context.is_baseline;
        let (group, keyspace) = self.store.find_group(trigger_name, group_name, may_be_inactive)?;
        let trigger = &self.store.schema.get_triggers()[group.trigger_index as usize];
        if keyspace.index != target.keyspace_index {
            let problem = format!("is not in keyspace {:?} of trigger {trigger_name:?}", keyspace.definition.name);
            return Err(reject_update(ErrorCode::Malformed, update.key, &problem));
        }
        if group.is_built_in() && !self.context.is_rule {
            self.check_event_invalid(update, target, trigger, group.index)?;
        }
        if self.is_acknowledged_at_home(keyspace) {
            self.check_home_region(keyspace)?;
        }
        let has_claim = self.put_replayed_claim(keyspace, trigger, target)?;
        match self.store.observers.feeds.get_feed(group.index).get_event_state(target.key) {
            _ if has_claim => {}
            // The updates that fire the event follow, and their batch must have the acknowledgement.
            EventState::Acknowledged if self.context.is_baseline => {}
            _ if self.context.is_baseline => self.check_baseline_key(update, keyspace, target)?,
            EventState::Acknowledged if self.context.is_state_durable => return Ok(()),
            EventState::Acknowledged | EventState::Pending => {}
            // See `feed/suspended_events.rs`.
            EventState::Absent if self.context.is_privileged && !group.is_active => {}
            EventState::Absent if self.is_awaiting_replayed_ruling(keyspace, trigger, target) => {}
            EventState::Absent => {
                // Maintenance may not have added the event yet.
                let cell = keyspace.read_key(target);
                let (decisions, name) = (&self.store.observers.decisions, target.key.name);
                // `schema seal` makes an unwritten key final, but fires no event for it.
                let is_met =
                    keyspace.find_entry(target).is_some() && keyspace.meets_condition(trigger, name, &cell, decisions);
                if !is_met || trigger.winner_count.is_some() && decisions.find_position(trigger, name).is_none() {
                    // Another replica may have delivered the event, so only one that cannot fire is rejected permanently.
                    let (code, problem) = if decisions.has_lost_race(trigger, name) {
                        (ErrorCode::Malformed, format!("is not among the first keys of trigger {trigger_name:?}"))
                    } else if !is_met && keyspace.is_condition_settled(trigger, &cell) {
                        (ErrorCode::Malformed, format!("is final and has not fired trigger {trigger_name:?}"))
                    } else {
                        (ErrorCode::Lagging, format!("has not fired trigger {trigger_name:?} at this replica"))
                    };
                    return Err(reject_update(code, update.key, &problem));
                }
            }
        }
        self.builder.put_record(
            keyspace.index,
            target.key.name,
            update.path,
            &Change::FeedAck { group_index: group.index },
            None,
        );
        Ok(())
    }

    /// Whether the lost cluster can have fired `trigger` for `target` by a ruling, which a restored cluster decides only after
    /// `accept-loss`. The acknowledgement has to precede that, or the event would be delivered.
    fn is_awaiting_replayed_ruling(&self, keyspace: &Keyspace, trigger: &Trigger, target: &Target<'_>) -> bool {
        self.store.gate.is_suspended_by_restore() && trigger.condition == TriggerCondition::Decided && {
            let cell = keyspace.read_key(target);
            cell.has_conflict() && (cell.get_close_timestamp().is_some() || keyspace.is_final(&cell))
        }
    }

    /// Fails if the key of `update` rejects the changes of a baseline, so that its event is not one that those fire.
    #[cold]
    fn check_baseline_key(
        &self,
        update: &Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
    ) -> Result<(), ValidationOutcome> {
        if !self.is_sealed_without_home(keyspace) {
            self.check_home_region(keyspace)?;
        }
        let cell = keyspace.read_key(target);
        let is_closed = cell.get_close_timestamp().is_some() || keyspace.get_seal_state() != SealState::Open;
        if keyspace.is_final(&cell) || (is_closed && !self.store.accepts_replayed_updates(keyspace, &cell)) {
            return Err(reject_update(
                ErrorCode::Sealed,
                update.key,
                "is closed, so no imported row can fire its event",
            ));
        }
        check_keyspace_writable(self.store, update, keyspace)?;
        // The rows can wait for the admission too, or be refused without it.
        if (keyspace.definition.is_sealable || self.store.has_open_race(keyspace)) && !self.is_admitted(keyspace) {
            return Err(ValidationOutcome::Deferred);
        }
        Ok(())
    }

    /// Acknowledges, for every group, the thresholds that `lattice_update` meets on an empty key. An outcome would hold
    /// for any key of a sealed keyspace.
    ///
    /// An update that enters the batch repeats acknowledgements that this replica has applied, because another replica
    /// may apply this batch before theirs.
    #[cold]
    pub(super) fn acknowledge_baseline(
        &mut self,
        update: &Update<'_>,
        lattice_update: &lattice::Update<'_>,
        keyspace: &Keyspace,
        target: &Target<'_>,
        is_contained: bool,
    ) {
        let mut cell = Cell::default();
        let _ = cell.value.apply_update(keyspace.get_type(), update.path.iter(), lattice_update);
        let decisions = &self.store.observers.decisions;
        for trigger in &keyspace.triggers {
            let is_fired = trigger.condition.as_threshold().is_some()
                && keyspace.meets_condition(trigger, target.key.name, &cell, decisions);
            for &group_index in &trigger.group_indexes {
                let state = self.store.observers.feeds.get_feed(group_index).get_event_state(target.key);
                let is_needed = if state == EventState::Acknowledged { !is_contained } else { is_fired };
                if is_needed {
                    let change = Change::FeedAck { group_index };
                    self.builder.put_record(keyspace.index, target.key.name, Path::ROOT, &change, None);
                }
            }
        }
    }
}
