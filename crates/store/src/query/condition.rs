//! Thresholds, their monotone combinations, and progress.

use latchdb_command::{Answer, CommandError, Condition, ErrorCode, Path, Query, Threshold};
use latchdb_lattice::{self as lattice, LatticeType, Value, inline_counter};
use latchdb_schema::SealState;

use super::{Evaluation, get_watch};
use crate::keyspace::{Layout, Target, get_inline_number};
use crate::query::watch::WatchId;
use crate::store::convert_type_error;

/// Ordered so that all-of is the minimum and any-of is the maximum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Verdict {
    Never,
    Pending,
    /// No later state can tell.
    Unknown,
    Yes,
}

impl Verdict {
    #[inline(always)]
    pub fn convert_to_answer(self) -> Result<Answer, CommandError> {
        match self {
            Verdict::Never => Err(CommandError::new(ErrorCode::Never, "the final value does not meet the condition")),
            Verdict::Pending => Ok(Answer::Pending),
            Verdict::Unknown => Err(CommandError::new_malformed(
                "the tally may lack event IDs, because release 0.1.0 sealed it or its total has saturated",
            )),
            Verdict::Yes => Ok(Answer::Yes),
        }
    }
}

/// Whether `value`, which is a tally or bottom, has counted the event. `has_old_origins` tells whether release 0.4.0 or an
/// earlier one may have accepted updates to it. Returns `None` if that is unknown.
fn has_event(value: &Value, event_hash: u64, has_old_origins: bool) -> Option<bool> {
    let Value::Tally(tally) = value else { return Some(false) };
    // An origin of release 0.4.0 acknowledges an event of a saturated tally without logging it, so its absence proves nothing.
    let amount = tally
        .get_amount(event_hash)
        .filter(|&amount| amount > 0 || !has_old_origins || tally.get_total() < lattice::MAX_TOTAL);
    amount.map(|amount| amount > 0)
}

impl Evaluation<'_> {
    /// Returns whether `query` holds, if it is an `ATLEAST` on a number in the key table of an open keyspace, which has no cold ones.
    #[inline(always)]
    pub(super) fn evaluate_inline_threshold(&mut self, query: &Query<'_>, target: &Target<'_>) -> Option<bool> {
        let &Query::Condition(Condition::Threshold { path, threshold: Threshold::AtLeast(bound), .. }) = query else {
            return None;
        };
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        if !path.is_root()
            || keyspace.lacks_keys
            || keyspace.definition.seal_state != SealState::Open
            || !matches!(keyspace.layout, Layout::Counter | Layout::Max)
        {
            return None;
        }
        let (_, entry) = keyspace.find_entry(target)?;
        let number = match keyspace.layout {
            Layout::Counter => inline_counter::get_total(entry.value) as i64,
            _ => get_inline_number(entry.value),
        };
        if number < bound {
            self.add_watch(get_watch(*target));
        }
        Some(number >= bound)
    }

    #[inline(always)]
    pub(super) fn evaluate_threshold(
        &mut self,
        target: Target<'_>,
        path: Path<'_>,
        threshold: Threshold<'_>,
    ) -> Result<Verdict, CommandError> {
        let threshold = match threshold {
            Threshold::AtLeast(bound) => lattice::Threshold::AtLeast(bound),
            Threshold::AtMost(bound) => lattice::Threshold::AtMost(bound),
            Threshold::Contains(member) => lattice::Threshold::Contains(member),
        };
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        let path_type = keyspace.get_type().resolve_path(path.iter()).map_err(convert_type_error)?;
        let (cell, is_met);
        if let (lattice::Threshold::Contains(event_id), LatticeType::Tally { cap: None }) = (threshold, path_type) {
            cell = keyspace.read_key(&target);
            let tally = cell.value.get_path(keyspace.get_type(), path.iter());
            // Release 0.4.0 cannot start in a cluster with those IDs.
            let has_old_origins = !self.store.has_trigger_event_ids;
            is_met = match has_event(tally, self.store.select_event_hash(keyspace, tally, event_id), has_old_origins) {
                Some(is_counted) => is_counted,
                None => return Ok(Verdict::Unknown),
            };
        } else {
            path_type.check_threshold(&threshold).map_err(convert_type_error)?;
            cell = keyspace.read_summary(&target);
            is_met = cell.value.get_path(keyspace.get_type(), path.iter()).meets_threshold(path_type, &threshold);
        }
        Ok(if is_met {
            Verdict::Yes
        } else if keyspace.is_final(&cell) {
            Verdict::Never
        } else {
            self.check_moved_key(target)?;
            self.add_watch(get_watch(target));
            Verdict::Pending
        })
    }

    /// Answers an `ALLOF` or `ANYOF`. A decided operand has no watch, but becomes an error if its keyspace is retired.
    pub(super) fn evaluate_combination(&mut self, condition: &Condition<'_>) -> Result<Answer, CommandError> {
        let verdict = self.evaluate_condition(condition)?;
        if verdict == Verdict::Pending {
            self.add_watch(WatchId::RETIREMENT);
        }
        verdict.convert_to_answer()
    }

    /// Evaluates every operand, so that an invalid one is an error whatever the state of the others.
    fn evaluate_condition(&mut self, condition: &Condition<'_>) -> Result<Verdict, CommandError> {
        let (operands, identity, combine): (_, _, fn(_, _) -> _) = match *condition {
            Condition::Threshold { key, path, threshold } => {
                let keyspaces = &self.store.keyspaces;
                let target = keyspaces.locate_key(key, self.is_privileged);
                let target = target.ok_or_else(|| keyspaces.reject_key(key, self.is_privileged))?;
                return self.evaluate_threshold(target, path, threshold);
            }
            Condition::AllOf(ref operands) => (operands, Verdict::Yes, Verdict::min),
            Condition::AnyOf(ref operands) => (operands, Verdict::Never, Verdict::max),
        };
        self.lookup_count += operands.len();
        let watch_count = self.watches.as_ref().map_or(0, |watches| watches.len());
        let result = operands
            .iter()
            .try_fold(identity, |verdict, operand| Ok(combine(verdict, self.evaluate_condition(operand)?)));
        if let Some(watches) = self.watches.as_mut().filter(|_| result != Ok(Verdict::Pending)) {
            watches.truncate(watch_count);
        }
        result
    }

    pub(super) fn evaluate_progress(&mut self, target: Target<'_>, path: Path<'_>) -> Result<Answer, CommandError> {
        let keyspace = &self.store.keyspaces[target.keyspace_index as usize];
        let path_type = keyspace.get_type().resolve_path(path.iter()).map_err(convert_type_error)?;
        let cell = keyspace.read_summary(&target);
        let value = cell.value.get_path(keyspace.get_type(), path.iter());
        let progress = value.get_progress(path_type, keyspace.definition.progress_cap);
        // A newer schema may have added a `progress_cap`.
        let progress = progress.map_err(|error| self.store.keyspaces.reject_unknown_name(convert_type_error(error)))?;
        match progress {
            Some(lower_bound) => Ok(Answer::Progress(lower_bound)),
            // A `max` without a value has no lower bound, and meets no threshold.
            None => self.evaluate_threshold(target, path, Threshold::AtLeast(i64::MIN))?.convert_to_answer(),
        }
    }
}

#[cfg(test)]
mod tests {
    use latchdb_lattice::{Counter, Reader, Update};

    use super::*;

    #[test]
    fn saturated_tally_keeps_its_events_and_has_the_digest_of_release_0_4_0() {
        let (lattice_type, capped_type) = (LatticeType::Tally { cap: None }, LatticeType::Tally { cap: Some(5) });
        let (mut saturated, mut capped) = (Value::default(), Value::default());
        for (event_hash, amount) in [(1, 5), (2, lattice::MAX_TOTAL), (3, 1)] {
            saturated.apply_update(&lattice_type, [], &Update::Tally { event_hash, amount }).unwrap();
            capped.apply_update(&capped_type, [], &Update::Tally { event_hash, amount }).unwrap();
        }
        assert!((1..=3).all(|event_hash| has_event(&saturated, event_hash, true) == Some(true)));
        assert_eq!(has_event(&saturated, 4, false), Some(false));
        assert_eq!(saturated.get_number(&lattice_type), Some(i64::MAX));
        for as_frozen in [false, true] {
            assert_eq!(saturated.compute_digest(as_frozen), capped.compute_digest(as_frozen));
        }
    }

    #[test]
    fn tally_without_event_ids_answers_neither_yes_nor_never() {
        let lattice_type = LatticeType::Tally { cap: None };
        let (mut saturated, mut frozen, mut encoding) = (Value::default(), Value::default(), Vec::new());
        saturated
            .apply_update(&lattice_type, [], &Update::Tally { event_hash: 1, amount: lattice::MAX_TOTAL })
            .unwrap();
        let (capped_type, mut capped) = (LatticeType::Tally { cap: Some(1) }, Value::default());
        capped.apply_update(&capped_type, [], &Update::Tally { event_hash: 1, amount: 1 }).unwrap();
        capped.encode(&mut encoding);
        // Release 0.4.0 wrote a saturated tally like a capped one.
        let legacy = Value::decode(&lattice_type, &mut Reader::new(&encoding)).unwrap();
        // Storage version 1 wrote the next tag and the total for a sealed tally.
        *encoding.last_mut().unwrap() += 1;
        encoding.push(5);
        frozen.join_encoded(&lattice_type, &mut Reader::new(&encoding), Counter::ALL_COLUMNS).unwrap();
        assert!(matches!(&frozen, Value::Tally(tally) if tally.is_frozen()));
        let cases = [(&saturated, true), (&legacy, true), (&legacy, false), (&frozen, true), (&frozen, false)];
        for (value, has_old_origins) in cases {
            assert_eq!(has_event(value, 2, has_old_origins), None);
        }
    }
}
