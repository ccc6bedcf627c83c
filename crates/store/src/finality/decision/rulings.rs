//! Rulings, which give one value to each disputed slot of a round that is final in conflict.
//!
//! A ruling can outlive the lost results of its round, whose replay may then dispute other slots. Such a ruling is
//! *stale*, and decides nothing. The next one names its slots too, and replaces it because it has more.

use std::collections::BTreeMap;

use latchdb_command::{CommandError, ErrorCode, Operation, Path, Ruling, Timestamp, Update};

use crate::Store;
use crate::codec::payload::{Change, PayloadBuilder};
use crate::finality::outcome::{RoundOutcome, build_incomplete_round_error, get_slots, iter_disputed_indexes};
use crate::keyspace::Keyspace;
use crate::keyspace::cell::Cell;
use crate::store::build_key_error;

use super::{Decisions, Proposal};

/// The number of slot indexes that an error message lists.
const MAX_LISTED_INDEX_COUNT: usize = 16;

impl Decisions {
    /// Returns the lowest ruling of the key `name`, decided or not, with its timestamp.
    fn find_lowest_ruling(&self, keyspace: &Keyspace, name: &[u8]) -> Option<(Timestamp, Ruling<'_>)> {
        let lowest = self.selections.get(&(keyspace.index, None))?.proposals.find_proposal(name)?;
        Some((lowest.timestamp, Ruling::parse(&lowest.content)?))
    }

    /// Whether the key `name` has a ruling, which may be stale or undecided.
    pub fn has_ruling(&self, keyspace: &Keyspace, name: &[u8]) -> bool {
        self.find_lowest_ruling(keyspace, name).is_some()
    }

    /// Returns the timestamp of the lowest ruling of the key `name` with the value `cell`, unless that is stale.
    pub fn find_ruling_timestamp(&self, keyspace: &Keyspace, name: &[u8], cell: &Cell) -> Option<Timestamp> {
        let (timestamp, ruling) = self.find_lowest_ruling(keyspace, name)?;
        (!is_stale(ruling, cell)).then_some(timestamp)
    }

    pub fn find_winning_ruling(&self, keyspace: &Keyspace, name: &[u8], cell: &Cell) -> Option<Ruling<'_>> {
        let (timestamp, ruling) = self.find_lowest_ruling(keyspace, name)?;
        (timestamp <= keyspace.watermark && !is_stale(ruling, cell)).then_some(ruling)
    }

    /// Adds to `ruling` the undisputed slots of `cell` that the lowest ruling of the key `name` names, with their values.
    pub fn extend_ruling<'a>(
        &self,
        keyspace: &Keyspace,
        name: &[u8],
        cell: &Cell,
        ruling: Ruling<'_>,
        buffer: &'a mut Vec<u8>,
    ) -> Ruling<'a> {
        let lowest = self.find_lowest_ruling(keyspace, name).filter(|_| self.can_replace_rulings);
        let named = lowest.iter().flat_map(|(_, lowest)| lowest.iter());
        let values = named.filter_map(|(index, _)| Some((index, get_slots(cell)?.find_value(index)?)));
        let slots = BTreeMap::from_iter(values.chain(ruling.iter()));
        Ruling::pack(slots, buffer)
    }
}

fn is_stale(ruling: Ruling<'_>, cell: &Cell) -> bool {
    let mut named = ruling.iter();
    !iter_disputed_indexes(cell).all(|disputed| named.any(|(index, _)| index == disputed))
}

/// Whether `winner` gives each slot of `ruling` the same value.
pub fn includes_ruling(winner: Ruling<'_>, ruling: Ruling<'_>) -> bool {
    let mut slots = winner.iter();
    ruling.iter().all(|slot| slots.any(|other| other == slot))
}

fn format_indexes(mut indexes: impl ExactSizeIterator<Item = u32>) -> String {
    let listed = Vec::from_iter(indexes.by_ref().take(MAX_LISTED_INDEX_COUNT));
    match indexes.len() {
        0 => format!("{listed:?}"),
        omitted_count => format!("{listed:?} and {omitted_count} more"),
    }
}

impl Keyspace {
    /// Checks that `cell`, the value of `key`, is final in conflict, and that `ruling` names exactly its disputed slots.
    pub fn check_ruling(&self, key: &[u8], cell: &Cell, ruling: Ruling<'_>) -> Result<(), CommandError> {
        let iter_named_indexes = || ruling.iter().map(|(index, _)| index);
        let (code, problem) = match self.find_outcome(cell) {
            None => (ErrorCode::Lagging, "is not final at this replica, so more slots may be disputed".to_owned()),
            Some(RoundOutcome::Incomplete) => return Err(build_incomplete_round_error(key)),
            Some(RoundOutcome::Sealed) => (ErrorCode::Malformed, "is final without a disputed slot".to_owned()),
            Some(RoundOutcome::Conflict) if iter_disputed_indexes(cell).eq(iter_named_indexes()) => return Ok(()),
            Some(RoundOutcome::Conflict) => {
                let (disputed, named) = (
                    format_indexes(iter_disputed_indexes(cell)),
                    format_indexes(Vec::from_iter(iter_named_indexes()).into_iter()),
                );
                (ErrorCode::Malformed, format!("has the disputed slots {disputed}, but the ruling names {named}"))
            }
        };
        Err(build_key_error(code, key, &problem))
    }
}

impl Store {
    /// Call once wire version 5 is active. An earlier release would keep a stale ruling instead of its replacement.
    pub fn enable_ruling_replacement(&mut self) {
        self.observers.decisions.can_replace_rulings = true;
    }

    /// Adds to `builder` the lowest ruling of `key`, with its own timestamp.
    pub fn prepare_ruling_copy(&self, key: &[u8], builder: &mut PayloadBuilder) {
        let Some(target) = self.keyspaces.locate_key(key, false) else { return };
        let selection = self.observers.decisions.selections.get(&(target.keyspace_index, None));
        if let Some(lowest) = selection.and_then(|selection| selection.proposals.find_proposal(target.key.name)) {
            let copy = Proposal { trigger_index: None, timestamp: lowest.timestamp, content: &lowest.content };
            builder.put_record(target.keyspace_index, target.key.name, Path::ROOT, &Change::Proposal(copy), None);
            builder.mark_sealable();
        }
    }

    /// Returns the reply to an update with the exception `AwaitsRuling`, or `None` until a ruling on its key has won.
    pub fn find_ruling_result(&self, update: &Update<'_>) -> Option<Result<(), CommandError>> {
        let Operation::Rule(ruling) = update.operation else { return None };
        let target = self.keyspaces.locate_key(update.key, false)?;
        let keyspace = &self.keyspaces[target.keyspace_index as usize];
        let cell = keyspace.read_key(&target);
        let winner = self.observers.decisions.find_winning_ruling(keyspace, target.key.name, &cell)?;
        Some(match includes_ruling(winner, ruling) {
            true => Ok(()),
            false => Err(build_key_error(ErrorCode::Sealed, update.key, "is decided by another ruling: use OUTCOME")),
        })
    }
}
