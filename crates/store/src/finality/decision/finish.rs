//! Keeps an update from finishing a key at an origin that cannot give that key its position in a race.
//!
//! An origin cannot do so while its stream is not counted, because it logs no claim. Nor can it before the keys that met
//! the condition when the race was added have their claims, because those rank first. Nor can it before it has applied the
//! update's session token, which may cover the claim of a key that has to rank first.

use std::collections::BTreeMap;

use latchdb_command::{Operation, Path, RegionId, StreamId, Update};
use latchdb_lattice::{self as lattice, LatticeType, MAX_TOTAL, Max, Threshold};
use latchdb_schema::Trigger;

use super::Decisions;
use super::races::get_subject;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Layout, Requirement, Target, is_firing_when_final};
use crate::{Store, ValidationOutcome};

/// By trigger index and name, the most that some updates add to the quantity that `at_least` compares.
type PendingIncrements = BTreeMap<(u32, Vec<u8>), i64>;

/// The increments of the updates that an origin has accepted while it could finish no key, and has not applied yet.
#[derive(Debug, Default)]
pub struct UnappliedIncrements {
    batches: Vec<((StreamId, u64), PendingIncrements)>,
    /// Those of the batch that is being built.
    unappended: PendingIncrements,
}

impl UnappliedIncrements {
    fn compute_total(&self, key: &(u32, Vec<u8>)) -> i64 {
        let all_increments = self.batches.iter().map(|(_, increments)| increments).chain([&self.unappended]);
        all_increments.filter_map(|increments| increments.get(key).copied()).fold(0, i64::saturating_add)
    }

    /// Records that the updates that were validated since the last call are batch `sequence` of `stream`.
    pub fn record_append(&mut self, stream: StreamId, sequence: u64) {
        if !self.unappended.is_empty() {
            self.batches.push(((stream, sequence), std::mem::take(&mut self.unappended)));
        }
    }

    /// Removes the increments of the batches for which `is_decided` returns `true`: those that are applied or
    /// discarded.
    pub fn remove_decided_batches(&mut self, is_decided: impl Fn(StreamId, u64) -> bool) {
        self.batches.retain(|&((stream, sequence), _)| !is_decided(stream, sequence));
    }
}

/// The progress of a race's backfill at this replica.
#[derive(Clone, Copy)]
pub(super) enum BackfillStage {
    Scanning,
    /// The scan has requested the loads before `cutoff`.
    Loading {
        cutoff: u64,
    },
    /// The scan has found the candidates below `end_sequence`.
    Claiming {
        end_sequence: u64,
    },
}

impl Decisions {
    /// Call it when the race of the trigger with `trigger_index` gets its first group. A start does so too, since its
    /// checkpoint may be from the middle of a backfill.
    pub fn begin_race_backfill(&mut self, trigger_index: u32) {
        self.race_backfills.insert(trigger_index, BackfillStage::Scanning);
    }

    /// Whether `trigger` has `first`, and fewer keys than that have a claim.
    pub(crate) fn is_race_open(&self, trigger: &Trigger) -> bool {
        trigger.winner_count.is_some_and(|winner_count| {
            let selection = self.selections.get(&get_subject(trigger));
            selection.is_none_or(|selection| selection.proposals.get_key_count() < winner_count as usize)
        })
    }

    /// Whether `trigger` has `first`, and fewer keys than that have won.
    pub(crate) fn is_race_undecided(&self, trigger: &Trigger) -> bool {
        trigger.winner_count.is_some_and(|winner_count| {
            let selection = self.selections.get(&get_subject(trigger));
            selection.is_none_or(|selection| selection.proposals.get_decided_count() < winner_count)
        })
    }

    /// Whether the race of `trigger` is open, and the key `name` has no claim in it.
    pub(crate) fn can_enter_race(&self, trigger: &Trigger, name: &[u8]) -> bool {
        self.is_race_open(trigger)
            && self
                .selections
                .get(&get_subject(trigger))
                .is_none_or(|selection| selection.proposals.find_proposal(name).is_none())
    }
}

impl Keyspace {
    /// Returns `cell`, a result of `read_key`, with `update` applied at `path`.
    fn preview_update(&self, cell: &Cell, path: Path<'_>, update: &lattice::Update<'_>) -> Cell {
        let mut copy = cell.clone();
        self.apply_to_copy(&mut copy, path, update);
        copy
    }

    /// Applies `update` at `path` of `copy`, which was cloned from a result of `read_key`.
    pub(crate) fn apply_to_copy(&self, copy: &mut Cell, path: Path<'_>, update: &lattice::Update<'_>) {
        if let (Layout::Counter, &lattice::Update::Increment { amount, .. }) = (self.layout, update) {
            let total = copy.value.get_number(self.get_type()).unwrap_or(0);
            copy.value = Max::new(total.saturating_add_unsigned(amount)).into();
        } else {
            copy.value.apply_update(self.get_type(), path.iter(), update).expect("the update is valid for the type");
        }
    }

    /// Returns `false` only if `update` makes no value meet the condition of `trigger` that does not meet it already.
    pub(crate) fn may_finish_key(&self, trigger: &Trigger, update: &Update<'_>) -> bool {
        let lattice_update = match update.operation {
            Operation::Max(number) => lattice::Update::Max(number),
            Operation::Min(number) => lattice::Update::Min(number),
            Operation::Add { member } => lattice::Update::Add { member },
            operation => return !matches!(operation, Operation::Seal | Operation::Rule(_) | Operation::FeedAck { .. }),
        };
        if self.get_type().check_update(update.path.iter(), &lattice_update).is_err() {
            return false;
        }
        let cell = self.preview_update(&Cell::default(), update.path, &lattice_update);
        is_firing_when_final(self.get_type(), trigger, &cell)
            || self.find_additive_quantity(trigger, &cell).is_some_and(|(quantity, _)| quantity > 0)
    }

    /// Returns the quantity that `trigger` compares in `cell` and its bound, if several updates can add up to that bound.
    fn find_additive_quantity(&self, trigger: &Trigger, cell: &Cell) -> Option<(i64, i64)> {
        let Threshold::AtLeast(bound) = trigger.condition.as_threshold()? else { return None };
        let target_type = self.get_type().resolve_path(trigger.iter_path()).ok()?;
        let quantity =
            cell.value.get_path(self.get_type(), trigger.iter_path()).get_progress(target_type, Some(MAX_TOTAL));
        Some((quantity.ok()??, bound)).filter(|_| *target_type != LatticeType::Max)
    }
}

impl Store {
    /// Whether the keys that preceded some race may not all have their claims yet.
    pub fn has_race_backfills(&self) -> bool {
        !self.observers.decisions.race_backfills.is_empty()
    }

    /// Call it only once the checkpoint is loaded.
    pub(crate) fn advance_race_backfills(&mut self) {
        let mut backfills = std::mem::take(&mut self.observers.decisions.race_backfills);
        backfills.retain(|&trigger_index, stage| {
            let trigger = &self.schema.get_triggers()[trigger_index as usize];
            let keyspace = &self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
            let selection = self.observers.decisions.selections.get(&get_subject(trigger));
            let sequences = selection.map_or(0..0, |selection| selection.candidates.get_sequence_range());
            let loads = keyspace.cold.requests.borrow();
            if matches!(stage, BackfillStage::Scanning) && !self.is_scanning_for_race(keyspace, trigger) {
                *stage = BackfillStage::Loading { cutoff: loads.get_cutoff() };
            }
            if matches!(*stage, BackfillStage::Loading { cutoff } if !loads.has_trigger_loads_before(cutoff)) {
                *stage = BackfillStage::Claiming { end_sequence: sequences.end };
            }
            !keyspace.is_retired()
                && !matches!(*stage, BackfillStage::Claiming { end_sequence } if sequences.start >= end_sequence)
        });
        self.observers.decisions.race_backfills = backfills;
    }

    fn is_scanning_for_race(&self, keyspace: &Keyspace, trigger: &Trigger) -> bool {
        keyspace.is_moving
            || self.maintenance.is_backfilling(trigger.index)
            || self.is_group_awaiting_sweep(keyspace, trigger.group_indexes[0])
    }

    /// Defers `update` of the key `target` if it could finish that key in a race whose order this origin cannot record.
    /// Otherwise the caller must add it to the batch. `can_order` tells whether the origin's stream is counted in the
    /// keyspace's scope, and the token of `update` is applied.
    #[inline(never)]
    pub(crate) fn admit_race_update(
        &self,
        target: &Target<'_>,
        (path, update): (Path<'_>, &lattice::Update<'_>),
        can_order: bool,
        unapplied: &mut UnappliedIncrements,
    ) -> Result<(), ValidationOutcome> {
        let (keyspace, decisions) = (&self.keyspaces[target.keyspace_index as usize], &self.observers.decisions);
        let unordered_races = keyspace.triggers.iter().filter(|trigger| {
            (!can_order || decisions.race_backfills.contains_key(&trigger.index))
                && decisions.can_enter_race(trigger, target.key.name)
        });
        let mut increments = Vec::new();
        for trigger in unordered_races {
            if keyspace.request_if_cold(target, Requirement::Value) {
                return Err(ValidationOutcome::Loading);
            }
            let cell = keyspace.read_key(target);
            if is_firing_when_final(keyspace.get_type(), trigger, &cell) {
                continue;
            }
            let updated = keyspace.preview_update(&cell, path, update);
            if is_firing_when_final(keyspace.get_type(), trigger, &updated) {
                return Err(ValidationOutcome::Deferred);
            }
            if let [Some((old_quantity, _)), Some((quantity, bound))] =
                [&cell, &updated].map(|cell| keyspace.find_additive_quantity(trigger, cell))
                && quantity > old_quantity
            {
                let key = (trigger.index, target.key.name.to_vec());
                if quantity.saturating_add(unapplied.compute_total(&key)) >= bound {
                    return Err(ValidationOutcome::Deferred);
                }
                increments.push((key, quantity - old_quantity));
            }
        }
        increments.into_iter().for_each(|(key, increment)| *unapplied.unappended.entry(key).or_default() += increment);
        Ok(())
    }

    /// Returns the home region of the keyspace of `update` if an origin in `region` validates it, and it could finish its
    /// key in an open race, possibly together with updates that this store lacks. A replayed acknowledgement ranks its key too.
    pub fn find_race_scope(&self, update: &Update<'_>, region: RegionId) -> Option<Option<RegionId>> {
        let target = self.keyspaces.locate_key(update.key, false)?;
        let keyspace = &self.keyspaces[target.keyspace_index as usize];
        let may_finish = |trigger| {
            self.observers.decisions.can_enter_race(trigger, target.key.name)
                && keyspace.may_finish_key(trigger, update)
        };
        let is_validated_here = keyspace.home_region.is_none_or(|home_region| home_region == region);
        let may_rank = keyspace.triggers.iter().any(may_finish) || self.is_replayed_acknowledgement(update, keyspace);
        (is_validated_here && may_rank).then_some(keyspace.home_region)
    }

    /// Whether a key that finishes now could still win a race of `keyspace`.
    pub(crate) fn has_open_race(&self, keyspace: &Keyspace) -> bool {
        keyspace.triggers.iter().any(|trigger| self.observers.decisions.is_race_open(trigger))
    }

    /// Yields the names of the keyspaces with a race that a key which finishes now could still win.
    pub fn iter_open_race_keyspaces(&self) -> impl Iterator<Item = &str> {
        let keyspaces = self.keyspaces.iter_resident().filter(|keyspace| self.has_open_race(keyspace));
        keyspaces.map(|keyspace| keyspace.definition.name.as_str())
    }

    /// Yields the names of the keyspaces with a race that has a position which is not decided.
    pub fn iter_race_keyspaces(&self) -> impl Iterator<Item = &str> {
        let is_undecided = |trigger| self.observers.decisions.is_race_undecided(trigger);
        let keyspaces =
            self.keyspaces.iter_resident().filter(move |keyspace| keyspace.triggers.iter().any(is_undecided));
        keyspaces.map(|keyspace| keyspace.definition.name.as_str())
    }

    /// Whether any race has a position that is not decided.
    pub fn has_undecided_races(&self) -> bool {
        self.iter_race_keyspaces().next().is_some()
    }

    /// Whether `key` meets the condition of a race in which it has neither won nor lost yet.
    pub fn is_awaiting_position(&self, key: &[u8]) -> bool {
        let Some(target) = self.keyspaces.locate_key(key, false) else { return false };
        let (keyspace, decisions) = (&self.keyspaces[target.keyspace_index as usize], &self.observers.decisions);
        keyspace.triggers.iter().any(|trigger| {
            decisions.has_undecided_positions(trigger)
                && decisions.find_position(trigger, target.key.name).is_none()
                && is_firing_when_final(keyspace.get_type(), trigger, &keyspace.read_summary(&target))
        })
    }

    /// Returns `false` only if `is_awaiting_claim` holds for no key.
    pub fn has_race_candidates(&self) -> bool {
        let is_loading = |keyspace: &Keyspace| keyspace.cold.requests.borrow().count_trigger_loads() > 0;
        self.observers.decisions.selections.values().any(|selection| selection.candidates.get_key_count() > 0)
            || self.cold.is_in_use()
                && self
                    .keyspaces
                    .iter_with_cold_files()
                    .any(|keyspace| is_loading(keyspace) && self.has_open_race(keyspace))
    }

    /// Whether `key` meets the condition of a race, or is being loaded to find out, and no applied claim records yet whether it
    /// has a position.
    pub fn is_awaiting_claim(&self, key: &[u8]) -> bool {
        let Some(target) = self.keyspaces.locate_key(key, false) else { return false };
        let (keyspace, decisions) = (&self.keyspaces[target.keyspace_index as usize], &self.observers.decisions);
        keyspace.triggers.iter().any(|trigger| {
            let selection = decisions.selections.get(&get_subject(trigger));
            let may_have_finished = keyspace.cold.requests.borrow().has_name(target.key.name)
                || selection.is_some_and(|selection| selection.candidates.get_key_count() > 0)
                    && is_firing_when_final(keyspace.get_type(), trigger, &keyspace.read_summary(&target));
            may_have_finished && keyspace.accepts_claims() && decisions.can_enter_race(trigger, target.key.name)
        })
    }
}
