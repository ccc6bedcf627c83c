//! Triggers with `first`, which fire only for the first keys to meet their condition.
//!
//! The updates themselves carry no order. The origin of every counted stream logs a *claim* for each key
//! that meets the condition and has none, until `first` keys have one. The keys with the lowest claims win.
//! A finisher that shares its request with other updates comes with its claim: see `validation/finisher_order.rs`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use latchdb_command::{Path, RegionId, Timestamp};
use latchdb_schema::Trigger;

use super::{Decisions, Proposal, Selection};
use crate::Store;
use crate::codec::payload::{Change, PayloadBuilder};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, is_firing_when_final};

/// Keeps a batch of claims below 1 MiB, and its join below a millisecond.
const MAX_BATCH_CLAIM_COUNT: u16 = 1000;
/// The memory of one candidate with a short name.
const CANDIDATE_BYTES: usize = 128;

/// The keys that need a claim, in the order in which they met the condition here. With the keys that have a claim, they
/// are at most `first`: any further key could only lose.
#[derive(Default)]
pub(super) struct Candidates {
    names: BTreeMap<u64, Arc<[u8]>>,
    sequences: BTreeMap<Arc<[u8]>, u64>,
    next_sequence: u64,
    /// For each cold key that may have met the condition, the sequence numbers at which it may have, each with the part of
    /// its value that was in memory then. Its load selects one or none.
    reservations: BTreeMap<Vec<u8>, Vec<(u64, Cell)>>,
    reserved_sequences: BTreeSet<u64>,
}

impl Candidates {
    pub fn iter_names(&self) -> impl Iterator<Item = &[u8]> {
        self.names.values().map(|name| &**name)
    }

    /// Yields the candidates that no cold key can precede.
    fn iter_claimable_names(&self) -> impl Iterator<Item = &[u8]> {
        let end_sequence = self.reserved_sequences.first().copied().unwrap_or(u64::MAX);
        self.names.range(..end_sequence).map(|(_, name)| &**name)
    }

    fn allocate_sequence(&mut self) -> u64 {
        self.next_sequence += 1;
        self.next_sequence - 1
    }

    fn take_reservations(&mut self, name: &[u8]) -> Vec<(u64, Cell)> {
        let reservations = self.reservations.remove(name).unwrap_or_default();
        reservations.iter().for_each(|(sequence, _)| _ = self.reserved_sequences.remove(sequence));
        reservations
    }

    pub fn get_key_count(&self) -> usize {
        self.names.len()
    }

    /// Returns the range from the sequence number of the oldest candidate to that of the next one to be added.
    pub fn get_sequence_range(&self) -> Range<u64> {
        self.names.first_key_value().map_or(self.next_sequence, |(&first, _)| first)..self.next_sequence
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.names.len() + self.reserved_sequences.len()) * CANDIDATE_BYTES
    }

    /// Returns whether there was a candidate.
    pub fn remove_last(&mut self) -> bool {
        self.names.pop_last().and_then(|(_, name)| self.sequences.remove(&name)).is_some()
    }
}

impl Selection {
    fn count_qualifying_keys(&self) -> usize {
        self.proposals.get_key_count() + self.candidates.names.len()
    }

    /// Whether the key `name` would become a candidate if it met the condition now.
    fn has_capacity_for(&self, name: &[u8], winner_count: u32) -> bool {
        self.count_qualifying_keys() < winner_count as usize
            && self.proposals.find_proposal(name).is_none()
            && !self.candidates.sequences.contains_key(name)
    }

    fn insert_candidate(&mut self, name: &[u8], sequence: u64, winner_count: u32) {
        let name = Arc::from(name);
        self.candidates.sequences.insert(Arc::clone(&name), sequence);
        self.candidates.names.insert(sequence, name);
        if self.count_qualifying_keys() > winner_count as usize {
            self.candidates.remove_last();
        }
    }

    /// Call it after a claim for `name` is joined.
    pub(super) fn remove_candidate(&mut self, name: &[u8], winner_count: u32) {
        self.candidates.take_reservations(name);
        if let Some(sequence) = self.candidates.sequences.remove(name) {
            self.candidates.names.remove(&sequence);
        } else if self.count_qualifying_keys() > winner_count as usize {
            self.candidates.remove_last();
        }
    }
}

pub(super) fn get_subject(trigger: &Trigger) -> super::Subject {
    (Keyspaces::convert_schema_index(trigger.keyspace_index) as u32, Some(trigger.index))
}

impl Decisions {
    /// Records that the key `name` meets the condition of `trigger`, and returns whether it has won.
    #[inline(never)]
    pub fn enter_race(&mut self, trigger: &Trigger, winner_count: u32, name: &[u8]) -> bool {
        let selection = self.selections.entry(get_subject(trigger)).or_default();
        if selection.has_capacity_for(name, winner_count) {
            let sequence = selection.candidates.allocate_sequence();
            selection.insert_candidate(name, sequence, winner_count);
        }
        self.find_position(trigger, name).is_some()
    }

    /// Logs no further claim for `trigger`, which is dropped.
    pub fn end_race(&mut self, trigger: &Trigger) {
        self.race_backfills.remove(&trigger.index);
        self.selections
            .entry(get_subject(trigger))
            .and_modify(|selection| selection.candidates = Candidates::default());
    }

    /// Records that the cold key `name`, of which `cell` is in memory, may have met the condition of `trigger`. No later
    /// candidate gets a claim before `resolve_reservations`, so the caller must request its load.
    pub fn reserve_candidacy(&mut self, trigger: &Trigger, name: &[u8], cell: &Cell) {
        let Some(winner_count) = trigger.winner_count else { return };
        let selection = self.selections.entry(get_subject(trigger)).or_default();
        let last_reservation = selection.candidates.reservations.get_mut(name).and_then(|list| list.last_mut());
        if let Some((sequence, reserved_cell)) = last_reservation
            && *sequence + 1 == selection.candidates.next_sequence
        {
            reserved_cell.clone_from(cell);
        } else if selection.has_capacity_for(name, winner_count) {
            let sequence = selection.candidates.allocate_sequence();
            selection.candidates.reservations.entry(name.to_vec()).or_default().push((sequence, cell.clone()));
            selection.candidates.reserved_sequences.insert(sequence);
        }
    }

    /// Gives the key `name` the first of its reserved sequence numbers at which it had met a condition, if any. Call it
    /// before its loaded `record` is joined.
    pub fn resolve_reservations(&mut self, keyspace: &Keyspace, name: &[u8], record: Option<&Cell>) {
        for trigger in &keyspace.triggers {
            let Some(selection) = self.selections.get_mut(&get_subject(trigger)) else { continue };
            let reservations = selection.candidates.take_reservations(name);
            let index = reservations.partition_point(|(_, cell)| {
                let mut joined = record.cloned().unwrap_or_default();
                joined.join_cell(cell.clone(), keyspace.get_type());
                !is_firing_when_final(keyspace.get_type(), trigger, &joined)
            });
            if let Some((&(sequence, _), winner_count)) = reservations.get(index).zip(trigger.winner_count) {
                // Its part in memory may have met the condition by itself since, which made it a later candidate.
                if let Some(later) = selection.candidates.sequences.remove(name) {
                    selection.candidates.names.remove(&later);
                }
                selection.insert_candidate(name, sequence, winner_count);
            }
        }
    }

    /// Adds a claim for each candidate of `trigger` to `builder`, so that a later ordered claim passes none. Returns `false`,
    /// and adds nothing, if they exceed `MAX_BATCH_CLAIM_COUNT` or a cold key may precede one.
    pub(crate) fn claim_all_candidates(
        &self,
        keyspace: &Keyspace,
        trigger: &Trigger,
        builder: &mut PayloadBuilder,
    ) -> bool {
        let Some(Selection { candidates, .. }) = self.selections.get(&get_subject(trigger)) else { return true };
        let candidate_count = candidates.get_key_count();
        if candidate_count == 0 || builder.claimed_trigger_indexes.contains(&trigger.index) {
            return true;
        }
        if candidate_count > MAX_BATCH_CLAIM_COUNT.into() || candidates.iter_claimable_names().count() < candidate_count
        {
            return false;
        }
        candidates.iter_names().for_each(|name| builder.put_ordered_claim(keyspace, Some(trigger.index), name, None));
        builder.claimed_trigger_indexes.insert(trigger.index);
        true
    }

    /// Returns the position of the key `name`, from 1, if it has won the race of `trigger`.
    pub fn find_position(&self, trigger: &Trigger, name: &[u8]) -> Option<u32> {
        let winner_count = trigger.winner_count?;
        let position = self.selections.get(&get_subject(trigger))?.proposals.find_position(name);
        position.filter(|&position| position <= winner_count)
    }

    /// Whether the race of `trigger` has enough other claims and candidates, so that only a claim from another replica can
    /// make the key `name` a winner.
    pub fn is_race_full_without(&self, trigger: &Trigger, name: &[u8]) -> bool {
        self.selections.get(&get_subject(trigger)).zip(trigger.winner_count).is_some_and(|(selection, winner_count)| {
            selection.count_qualifying_keys() >= winner_count as usize
                && selection.proposals.find_proposal(name).is_none()
                && !selection.candidates.sequences.contains_key(name)
        })
    }

    /// Whether other keys than `name` have won every position in the race of `trigger`.
    pub fn has_lost_race(&self, trigger: &Trigger, name: &[u8]) -> bool {
        let race = self.selections.get(&get_subject(trigger)).zip(trigger.winner_count);
        race.is_some_and(|(selection, winner_count)| selection.proposals.get_decided_count() >= winner_count)
            && self.find_position(trigger, name).is_none()
    }
}

impl Store {
    /// Yields the claims that an origin may log, each as a keyspace, a trigger index and a name. `is_counted` tells
    /// whether its stream is counted for the keyspaces with a given home region, or with none.
    fn iter_due_claims(
        &self,
        is_counted: impl Fn(Option<RegionId>) -> bool,
    ) -> impl Iterator<Item = (&Keyspace, Option<u32>, &[u8])> {
        (self.observers.decisions.selections.iter())
            .filter(|(_, selection)| !selection.candidates.names.is_empty())
            .map(|(&(index, trigger_index), selection)| (&self.keyspaces[index as usize], trigger_index, selection))
            .filter(move |(keyspace, ..)| keyspace.accepts_claims() && is_counted(keyspace.home_region))
            .flat_map(|(keyspace, trigger_index, selection)| {
                selection.candidates.iter_claimable_names().map(move |name| (keyspace, trigger_index, name))
            })
    }

    /// Returns the number of finishers that await a claim by an origin of `home_region`, even if none can follow.
    pub fn count_due_claims(&self, home_region: RegionId) -> usize {
        (self.observers.decisions.selections.iter())
            .filter(|&(&(index, _), _)| self.keyspaces[index as usize].home_region == Some(home_region))
            .map(|(_, selection)| selection.candidates.get_key_count())
            .sum()
    }

    /// Whether the candidates of some race need more than one batch of claims.
    pub(crate) fn has_claim_backlog(&self) -> bool {
        let mut selections = self.observers.decisions.selections.values();
        selections.any(|selection| selection.candidates.get_key_count() > MAX_BATCH_CLAIM_COUNT.into())
    }

    /// Whether `prepare_claims` would add a claim.
    pub fn has_due_claims(&self, is_counted: impl Fn(Option<RegionId>) -> bool) -> bool {
        self.iter_due_claims(is_counted).next().is_some()
    }

    /// Whether an applied update or proposal of `keyspace` has yet to get a claim or a decision, and can get one. The
    /// hold after a restore permits no decision.
    pub(crate) fn is_deciding_proposals(&self, keyspace: &Keyspace) -> bool {
        keyspace.accepts_claims()
            && self.observers.decisions.iter_keyspace_selections(keyspace.index).any(|(_, selection)| {
                selection.candidates.get_key_count() > 0
                    || !self.gate.is_suspended_by_restore() && selection.proposals.get_undecided_count() > 0
            })
    }

    /// Adds claims to `builder`. It adds the same ones again until their batch is applied.
    pub fn prepare_claims(&self, is_counted: impl Fn(Option<RegionId>) -> bool, builder: &mut PayloadBuilder) {
        for (index, (keyspace, trigger_index, name)) in (0..MAX_BATCH_CLAIM_COUNT).zip(self.iter_due_claims(is_counted))
        {
            let claim = Proposal { trigger_index, timestamp: 0, content: &index.to_be_bytes() };
            builder.put_record(keyspace.index, name, Path::ROOT, &Change::Proposal(claim), None);
            builder.mark_sealable();
        }
    }
}

impl Keyspace {
    /// The watermark of a destroyed home region is infinite, so each claim would be decided as soon as it is applied.
    /// The source of a move accepts them, and its copy waits for their decision.
    pub(crate) fn accepts_claims(&self) -> bool {
        let has_known_scope = self.home_region.is_some() == self.definition.home_region.is_some();
        let is_receiving_keys = self.is_moving && self.definition.moved_to.is_none();
        has_known_scope && !self.is_retired() && !is_receiving_keys && self.watermark != Timestamp::MAX
    }
}
