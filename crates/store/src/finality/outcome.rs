//! Whether a key is final, how it has ended, and which triggers it fires.

use latchdb_command::{CommandError, ErrorCode};
use latchdb_lattice::{Slots, Value};
use latchdb_schema::{Keyspace as Definition, SealState, Trigger, TriggerCondition};

use crate::Store;
use crate::finality::decision::Decisions;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Observers, is_firing_when_final};
use crate::ranked::get_score;
use crate::store::build_key_error;
use crate::table::HashedName;

/// How a final key has ended. A key of any type but `slots(n)` ends as `Sealed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoundOutcome {
    Sealed,
    Conflict,
    /// The keyspace was sealed while a slot was empty.
    Incomplete,
}

impl RoundOutcome {
    /// Returns the outcome of a final key without an empty slot.
    pub(crate) fn from_conflict(has_conflict: bool) -> RoundOutcome {
        if has_conflict { RoundOutcome::Conflict } else { RoundOutcome::Sealed }
    }
}

/// Whether `condition`, which is not a threshold, holds for a closed key once it is final and has any ruling it needs.
pub fn can_fire_for_round(condition: &TriggerCondition, has_conflict: bool) -> bool {
    *condition == TriggerCondition::Decided || has_conflict != (*condition == TriggerCondition::Sealed)
}

/// Returns the outcome that `cell` has if it is final.
fn compute_outcome(definition: &Definition, cell: &Cell) -> RoundOutcome {
    match (definition.get_slot_count(), get_slots(cell)) {
        (None, _) => RoundOutcome::Sealed,
        // Slot `slot_count` holds the `SEAL`, which the seal of the keyspace replaces.
        (Some(slot_count), Some(slots))
            if slots.get_filled_count() > slot_count
                || slots.get_filled_count() == slot_count && !slots.is_filled(slot_count) =>
        {
            RoundOutcome::from_conflict(slots.has_conflict())
        }
        _ => RoundOutcome::Incomplete,
    }
}

/// Whether `cell` is an open round that the seal of its keyspace leaves with an empty slot.
pub fn is_round_incomplete(definition: &Definition, cell: &Cell) -> bool {
    cell.get_close_timestamp().is_none() && compute_outcome(definition, cell) == RoundOutcome::Incomplete
}

/// Does what `is_firing_when_final` does, also for a round that only the seal of its keyspace makes final.
pub fn is_firing_when_sealed(definition: &Definition, trigger: &Trigger, cell: &Cell) -> bool {
    is_firing_when_final(&definition.lattice_type, trigger, cell)
        && (trigger.condition.as_threshold().is_some()
            || trigger.condition == TriggerCondition::Disputed
            || !is_round_incomplete(definition, cell))
}

pub fn get_slots(cell: &Cell) -> Option<&Slots> {
    if let Value::Slots(slots) = &cell.value { Some(slots) } else { None }
}

pub fn iter_disputed_indexes(cell: &Cell) -> impl ExactSizeIterator<Item = u32> {
    get_slots(cell).map_or(&[][..], Slots::get_disputed_indexes).iter().copied()
}

pub fn build_incomplete_round_error(key: &[u8]) -> CommandError {
    build_key_error(ErrorCode::Never, key, "has an empty slot, and its keyspace is sealed")
}

impl Keyspace {
    #[inline(always)]
    pub fn is_final(&self, cell: &Cell) -> bool {
        cell.is_final(self.watermark) || self.definition.seal_state == SealState::Sealed
    }

    /// Returns `None` until `cell` is final.
    pub fn find_outcome(&self, cell: &Cell) -> Option<RoundOutcome> {
        self.is_final(cell).then(|| compute_outcome(&self.definition, cell))
    }

    /// Whether `cell`, the value of the key `name`, meets the condition of `trigger`. In a race, the key must also win.
    #[inline(always)]
    pub fn meets_condition(&self, trigger: &Trigger, name: &[u8], cell: &Cell, decisions: &Decisions) -> bool {
        match trigger.condition.as_threshold() {
            Some(_) => is_firing_when_final(self.get_type(), trigger, cell),
            None if trigger.get_max_rank().is_some() => {
                self.find_trigger_rank(trigger, get_score(self.get_type(), cell)).is_some()
            }
            None => {
                let has_winning_ruling = || decisions.find_winning_ruling(self, name, cell).is_some();
                self.meets_round_condition(trigger, (self.find_outcome(cell), cell.has_conflict()), has_winning_ruling)
            }
        }
    }

    /// Evaluates a condition that is not a threshold, for a key with `outcome`.
    pub fn meets_round_condition(
        &self,
        trigger: &Trigger,
        (outcome, has_conflict): (Option<RoundOutcome>, bool),
        has_winning_ruling: impl FnOnce() -> bool,
    ) -> bool {
        match (&trigger.condition, outcome) {
            (TriggerCondition::Disputed, _) => has_conflict,
            (_, None | Some(RoundOutcome::Incomplete)) => false,
            (TriggerCondition::Decided, _) if has_conflict => has_winning_ruling(),
            (condition, _) => can_fire_for_round(condition, has_conflict),
        }
    }

    /// Whether the result of `meets_condition` can no longer change.
    pub fn is_condition_settled(&self, trigger: &Trigger, cell: &Cell) -> bool {
        if trigger.get_max_rank().is_some() {
            return self.definition.seal_state == SealState::Sealed && trigger.ranks.is_some();
        }
        self.find_outcome(cell)
            .is_some_and(|outcome| outcome != RoundOutcome::Conflict || trigger.condition != TriggerCondition::Decided)
    }
}

impl Observers {
    /// Adds the event of `key`, which meets the condition of `trigger`, unless the key has yet to win its race.
    #[inline(always)]
    pub fn fire_trigger(&mut self, trigger: &Trigger, key: HashedName<'_>) {
        if trigger.winner_count.is_none_or(|count| self.decisions.enter_race(trigger, count, key.name)) {
            self.add_event(trigger.index, key);
        } else if self.feeds.has_suspended_races() && !self.decisions.has_lost_race(trigger, key.name) {
            self.feeds.add_suspended_finisher(trigger, key);
        }
    }
}

impl Store {
    /// Returns the keyspaces between `BeginSeal` and `FinishSeal`.
    pub fn list_sealing_keyspaces(&self) -> Vec<&Definition> {
        let definitions = self.keyspaces.iter_resident().map(|keyspace| &keyspace.definition);
        definitions.filter(|definition| definition.is_sealing()).collect()
    }

    pub fn get_requested_seals(&self) -> &[String] {
        &self.keyspaces.requested_seals
    }

    /// Makes the open keyspaces `names` refuse changes until their `BeginSeal`. No answer depends on that.
    pub fn set_requested_seals(&mut self, names: Vec<String>) {
        if names != self.keyspaces.requested_seals {
            self.keyspaces.modify_resident_from(0, |keyspace| {
                keyspace.is_seal_requested = names.contains(&keyspace.definition.name);
            });
            self.keyspaces.requested_seals = names;
        }
    }

    /// Whether a batch from outside the spanning region can change an answer. `keyspace_index` counts the catalog.
    pub fn depends_on_ordinary_regions(&self, keyspace_index: u32) -> bool {
        let keyspace = &self.keyspaces[keyspace_index as usize];
        !keyspace.definition.is_spanning() || keyspace.is_moving || keyspace.definition.is_sealing()
    }

    /// `keyspace_index` counts the catalog, as in a batch.
    pub fn is_keyspace_sealing(&self, keyspace_index: u32) -> bool {
        self.keyspaces[keyspace_index as usize].definition.is_sealing()
    }

    /// Reports that every key of the keyspace `name` is final. Only a trigger on an outcome makes that visit the keys.
    pub(crate) fn announce_seal(&mut self, name: &str) {
        let definition = self.schema.find_keyspace(name.as_bytes()).expect("the keyspace was sealed");
        let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(definition.index)];
        self.observers.watches.trigger_table(keyspace.get_table_id());
        for trigger in
            keyspace.triggers.iter().filter(|trigger| trigger.condition.is_outcome() && !trigger.has_undecided_ranks())
        {
            self.maintenance.add_backfill(trigger.index);
        }
    }
}
