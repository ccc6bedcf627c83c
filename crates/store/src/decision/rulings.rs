//! Rulings, which give one value to each disputed slot of a round that is final in conflict.

use latchdb_command::{CommandError, ErrorCode, Operation, Path, Ruling, Timestamp, Update};

use crate::Store;
use crate::cell::Cell;
use crate::codec::payload::{Change, PayloadBuilder};
use crate::keyspace::Keyspace;
use crate::outcome::{RoundOutcome, build_incomplete_round_error, iter_disputed_indexes};
use crate::store::build_key_error;

use super::{Decisions, Proposal};

/// The number of slot indexes that an error message lists.
const MAX_LISTED_INDEX_COUNT: usize = 16;

impl Decisions {
    /// Returns the timestamp of the lowest ruling of the key `name`, decided or not.
    pub fn find_ruling_timestamp(&self, keyspace: &Keyspace, name: &[u8]) -> Option<Timestamp> {
        Some(self.contests.get(&(keyspace.index, None))?.proposals.find_proposal(name)?.timestamp)
    }

    pub fn find_winning_ruling(&self, keyspace: &Keyspace, name: &[u8]) -> Option<Ruling<'_>> {
        let lowest = self.contests.get(&(keyspace.index, None))?.proposals.find_proposal(name)?;
        (lowest.timestamp <= keyspace.watermark).then(|| Ruling::parse(&lowest.content))?
    }
}

fn format_indexes(mut indexes: impl Iterator<Item = u32>) -> String {
    let listed = Vec::from_iter(indexes.by_ref().take(MAX_LISTED_INDEX_COUNT));
    match indexes.count() {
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
                let (disputed, named) =
                    (format_indexes(iter_disputed_indexes(cell)), format_indexes(iter_named_indexes()));
                (ErrorCode::Malformed, format!("has the disputed slots {disputed}, but the ruling names {named}"))
            }
        };
        Err(build_key_error(code, key, &problem))
    }
}

impl Store {
    /// Adds to `builder` the lowest ruling of `key`, with its own timestamp.
    pub fn prepare_ruling_copy(&self, key: &[u8], builder: &mut PayloadBuilder) {
        let Some(target) = self.keyspaces.locate_key(key, false) else { return };
        let contest = self.observers.decisions.contests.get(&(target.keyspace_index, None));
        if let Some(lowest) = contest.and_then(|contest| contest.proposals.find_proposal(target.key.name)) {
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
        let winner = self.observers.decisions.find_winning_ruling(keyspace, target.key.name)?;
        Some(match winner.iter().eq(ruling.iter()) {
            true => Ok(()),
            false => Err(build_key_error(ErrorCode::Sealed, update.key, "is decided by another ruling: use OUTCOME")),
        })
    }
}
