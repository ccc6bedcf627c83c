//! `DISPUTED` and `OUTCOME`, and the values of a final round.

use latchdb_command::{Answer, CommandError, ErrorCode, Ruling};
use latchdb_lattice::Slots;

use super::final_value::{MapOrder, convert_page};
use super::{ELEMENT_BYTES, Evaluation, get_watch};
use crate::finality::outcome::{RoundOutcome, build_incomplete_round_error, get_slots, iter_disputed_indexes};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Target};
use crate::store::build_key_error;

/// What a query answers for a round that is final in conflict.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum OnConflict {
    Fail,
    ApplyRuling,
}

/// Returns the index and the value of each slot of the full round `cell`. `ruling` is required if it has a conflict.
pub(super) fn list_final_slots<'a>(
    keyspace: &Keyspace,
    cell: &'a Cell,
    ruling: Option<Ruling<'a>>,
) -> Vec<(u32, &'a [u8])> {
    let mut slots = Vec::from_iter(get_slots(cell).into_iter().flat_map(Slots::iter_slot_values));
    slots.pop_if(|(index, _)| Some(*index) == keyspace.definition.get_slot_count());
    for (index, value) in ruling.into_iter().flat_map(Ruling::iter) {
        slots.get_mut(index as usize).into_iter().for_each(|slot| slot.1 = value);
    }
    slots
}

impl Evaluation<'_> {
    pub(super) fn evaluate_disputed(&mut self, key: &[u8], target: Target<'_>) -> Result<Answer, CommandError> {
        let cell = self.get_slots_keyspace(key, target, "DISPUTED")?.read_key(&target);
        self.check_reply_size()?;
        self.reply_bytes += iter_disputed_indexes(&cell).len() * ELEMENT_BYTES;
        Ok(Answer::Disputed(iter_disputed_indexes(&cell).collect()))
    }

    /// Answers `OUTCOME`, or `FINAL` of a round.
    pub(super) fn evaluate_round(
        &mut self,
        key: &[u8],
        target: Target<'_>,
        on_conflict: OnConflict,
        cursor: Option<u64>,
        count: Option<u32>,
    ) -> Result<Answer, CommandError> {
        let keyspace = self.get_slots_keyspace(key, target, "OUTCOME")?;
        let cell = keyspace.read_key(&target);
        let outcome = keyspace.find_outcome(&cell);
        if outcome == Some(RoundOutcome::Conflict) && on_conflict == OnConflict::ApplyRuling {
            // The search for the winner reads a ruling, which can name every slot, also if the answer is pending.
            self.check_reply_size()?;
            self.lookup_count += get_slots(&cell).map_or(0, Slots::get_filled_count) as usize;
        }
        let ruling = match outcome {
            Some(RoundOutcome::Sealed) => None,
            Some(RoundOutcome::Incomplete) => return Err(build_incomplete_round_error(key)),
            Some(RoundOutcome::Conflict) if on_conflict == OnConflict::Fail => {
                return Err(build_key_error(ErrorCode::Conflict, key, "has a slot with two values: use CONFLICTS"));
            }
            Some(RoundOutcome::Conflict)
                if let Some(ruling) =
                    self.store.observers.decisions.find_winning_ruling(keyspace, target.key.name, &cell) =>
            {
                Some(ruling)
            }
            Some(RoundOutcome::Conflict) | None => {
                self.add_watch(get_watch(target));
                return Ok(Answer::Pending);
            }
        };
        self.check_reply_size()?;
        let slots = list_final_slots(keyspace, &cell, ruling);
        self.reply_bytes += slots.len() * ELEMENT_BYTES;
        let start = usize::try_from(cursor.unwrap_or(0)).unwrap_or(usize::MAX);
        let items = slots.iter().skip(start).map(|&(_, value)| (value, None, None));
        let count = count.map_or(usize::MAX, |count| count as usize);
        self.build_page(key, keyspace.get_type(), MapOrder::Unranked, items, start, (count, count))
            .map(|page| convert_page(page, cursor))
    }
}
