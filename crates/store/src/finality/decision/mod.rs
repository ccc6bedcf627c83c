//! Decisions that need an order but no agreement: which ruling settles a round, and which keys win a race.
//!
//! An origin logs a *proposal* on a counted stream, and every replica keeps the lowest one of each key. A proposal is
//! *decided* once the keyspace's finality watermark has reached its timestamp, because no lower one can then arrive.
//! Proposals are in tables of their own, so a final key never changes.
//!
//! See `journal/rulings.md` and `journal/races.md`.

mod finish;
mod races;
mod ranks;
mod rulings;
mod table;
mod transfer;

use std::collections::BTreeMap;

use latchdb_command::{Ruling, Timestamp};
use latchdb_encoding::{Reader, put_bytes, put_varint};
use latchdb_schema::Trigger;

use self::finish::BackfillStage;
pub use self::finish::UnappliedIncrements;
use self::races::Candidates;
pub use self::ranks::{FinisherRanks, RankGroup};
pub use self::rulings::includes_ruling;
use self::table::{ProposalTable, StoredProposal};
pub use self::transfer::ProposalScan;
use crate::Store;
use crate::keyspace::{Keyspace, Keyspaces, Observers};
use crate::query::watch::WatchId;
use crate::table::HashedName;

/// The cost of deciding or freeing one proposal, in units of `STEP_BUDGET`.
const PROPOSAL_COST: usize = 200;

/// A proposal for one key, as batches, snapshots and moves carry it.
#[derive(Clone, Copy, Debug)]
pub struct Proposal<'a> {
    /// The trigger of a claim, or `None` for a ruling.
    pub trigger_index: Option<u32>,
    /// In a batch, 0 stands for the batch's timestamp.
    pub timestamp: Timestamp,
    /// A packed ruling, or bytes that order the claims of one timestamp.
    pub content: &'a [u8],
}

impl<'a> Proposal<'a> {
    #[cold]
    pub fn encode(self, output: &mut Vec<u8>) {
        put_varint(output, self.trigger_index.map_or(0, |index| u64::from(index) + 1));
        put_varint(output, self.timestamp);
        put_bytes(output, self.content);
    }

    #[inline(always)]
    pub fn decode(reader: &mut Reader<'a>, batch_timestamp: Timestamp) -> Option<Proposal<'a>> {
        let (trigger_index, timestamp) = (reader.read_u32()?.checked_sub(1), reader.read_varint()?);
        let timestamp = if timestamp == 0 { batch_timestamp } else { timestamp };
        Some(Proposal { trigger_index, timestamp, content: reader.read_bytes()? })
    }
}

/// The index of a keyspace, and that of a race's trigger or `None` for the keyspace's rulings.
type Subject = (u32, Option<u32>);

/// What the keys that a replica has evaluated for a race still need. Later finishers do not prolong it.
#[derive(Clone, Copy)]
pub enum RaceWait {
    Evaluating,
    /// The claims of the candidates below `end_sequence`.
    Claiming {
        end_sequence: u64,
    },
    /// The finality of `timestamp`, which none of those claims exceeds.
    Deciding {
        timestamp: Timestamp,
    },
}

#[derive(Default)]
struct Selection {
    proposals: ProposalTable,
    /// Only a race has any.
    candidates: Candidates,
}

#[derive(Default)]
pub struct Decisions {
    selections: BTreeMap<Subject, Selection>,
    decision_count: u64,
    can_replace_rulings: bool,
    /// By trigger index.
    race_backfills: BTreeMap<u32, BackfillStage>,
}

impl Decisions {
    pub fn get_memory_bytes(&self) -> usize {
        let selections = self.selections.values();
        selections
            .map(|selection| selection.proposals.get_memory_bytes() + selection.candidates.get_memory_bytes())
            .sum()
    }

    /// Returns the number of keys that await a claim or a decision.
    pub fn count_undecided_keys(&self) -> usize {
        let selections = self.selections.values();
        selections
            .map(|selection| selection.proposals.get_undecided_count() + selection.candidates.get_key_count())
            .sum()
    }

    /// Returns the timestamp of the newest undecided proposal.
    pub fn find_awaited_timestamp(&self) -> Option<Timestamp> {
        self.selections.values().filter_map(|selection| selection.proposals.find_awaited_timestamp()).max()
    }

    fn iter_keyspace_selections(&self, keyspace_index: u32) -> impl Iterator<Item = (&Subject, &Selection)> {
        self.selections.range((keyspace_index, None)..(keyspace_index + 1, None))
    }

    /// Returns the timestamp of the oldest undecided proposal of `keyspace`.
    pub fn find_oldest_undecided_timestamp(&self, keyspace: &Keyspace) -> Option<Timestamp> {
        let selections = self.iter_keyspace_selections(keyspace.index);
        selections.filter_map(|(_, selection)| selection.proposals.find_oldest_undecided_timestamp()).min()
    }

    /// Whether the watermark of `keyspace` has reached a proposal that `decide_proposals` has not reported yet.
    pub fn has_due_proposals(&self, keyspace: &Keyspace) -> bool {
        let mut selections = self.iter_keyspace_selections(keyspace.index);
        selections.any(|(_, selection)| selection.proposals.has_due_proposal(keyspace.watermark))
    }

    /// Whether `trigger` is a race with a free position, and a key awaits a claim or a decision in it.
    pub fn has_undecided_positions(&self, trigger: &Trigger) -> bool {
        let subject = (Keyspaces::convert_schema_index(trigger.keyspace_index) as u32, Some(trigger.index));
        self.selections.get(&subject).zip(trigger.winner_count).is_some_and(|(selection, winner_count)| {
            selection.proposals.get_decided_count() < winner_count
                && selection.proposals.get_undecided_count() + selection.candidates.get_key_count() > 0
        })
    }

    /// Advances `wait` once the keys are evaluated for the race of `trigger`. Returns whether any may lack its decision.
    pub fn advance_race_wait(&self, trigger: &Trigger, watermark: Timestamp, wait: &mut RaceWait) -> bool {
        let Some(selection) = self.selections.get(&races::get_subject(trigger)) else { return false };
        let sequences = selection.candidates.get_sequence_range();
        if matches!(wait, RaceWait::Evaluating) {
            *wait = RaceWait::Claiming { end_sequence: sequences.end };
        }
        if matches!(*wait, RaceWait::Claiming { end_sequence } if sequences.start >= end_sequence) {
            *wait = RaceWait::Deciding { timestamp: selection.proposals.find_awaited_timestamp().unwrap_or(0) };
        }
        self.has_undecided_positions(trigger)
            && !matches!(*wait, RaceWait::Deciding { timestamp } if timestamp <= watermark)
    }

    /// Yields the keys of a keyspace that await a claim or a decision.
    pub fn iter_undecided_names(&self, keyspace_index: u32) -> impl Iterator<Item = &[u8]> {
        self.iter_keyspace_selections(keyspace_index).flat_map(|(_, selection)| {
            selection.candidates.iter_names().chain(selection.proposals.iter_undecided_names())
        })
    }
}

impl Keyspace {
    /// Returns `None` if `proposal` is not valid for this keyspace.
    #[cold]
    pub fn join_proposal(
        &mut self,
        key: HashedName<'_>,
        proposal: Proposal<'_>,
        observers: &mut Observers,
    ) -> Option<()> {
        let (name, Proposal { trigger_index, timestamp, content }) = (key.name, proposal);
        let winner_count = match trigger_index {
            Some(index) => self.iter_stored_triggers().find(|trigger| trigger.index == index)?.winner_count?,
            None => Ruling::parse(content).and(self.definition.get_slot_count()).and(Some(0))?,
        };
        let selection = observers.decisions.selections.entry((self.index, trigger_index)).or_default();
        let ruling = trigger_index.is_none().then(|| Ruling::parse(content)).flatten();
        let slot_count = ruling.map_or(0, |ruling| ruling.iter().count() as u32);
        let stored = StoredProposal { timestamp, content: content.into(), name: name.into(), slot_count };
        let is_changed = selection.proposals.join_proposal(stored, observers.epoch);
        observers.version += u64::from(is_changed);
        selection.remove_candidate(name, winner_count);
        if is_changed && selection.proposals.get_decided_count() < winner_count {
            self.load_claimed_key(key, observers);
        }
        Some(())
    }
}

impl Store {
    /// Returns a number that increases whenever a proposal is decided.
    pub fn get_decision_count(&self) -> u64 {
        self.observers.decisions.decision_count
    }

    /// Reports the proposals that the watermarks have reached to their watches and feeds, and frees those of retired
    /// keyspaces.
    pub(crate) fn decide_proposals(&mut self, budget: &mut usize) {
        let mut decided_keys = Vec::new();
        self.observers.decisions.selections.retain(|&(keyspace_index, _), selection| {
            let keyspace = &self.keyspaces[keyspace_index as usize];
            while *budget > 0 {
                let proposal_count = if keyspace.is_retired() {
                    selection.proposals.release_block().or_else(|| selection.candidates.remove_last().then_some(1))
                } else {
                    let name = selection.proposals.decide_next(keyspace.watermark);
                    name.map(|name| decided_keys.push((keyspace_index, name))).and(Some(1))
                };
                let Some(proposal_count) = proposal_count else { return !keyspace.is_retired() };
                *budget = budget.saturating_sub(proposal_count * PROPOSAL_COST);
            }
            true
        });
        self.observers.decisions.decision_count += decided_keys.len() as u64;
        for (keyspace_index, name) in decided_keys {
            let (keyspace, key) = (&self.keyspaces[keyspace_index as usize], self.keyspaces.hash_name(&name));
            // A cold key keeps its entry while it can fire an event that a group has not acknowledged.
            match keyspace.table.find_entry(key) {
                Some((id, _)) => keyspace.notify_observers(&key, id, &mut self.observers),
                None => self.observers.watches.trigger_watch(WatchId::new(keyspace.get_table_id(), key.hash)),
            }
        }
    }
}
