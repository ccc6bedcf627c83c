//! Checks that a round with a dispute is decided only by a ruling.

use super::upper_bound::may_take_effect;
use crate::claim::{Claim, KeyClaim};
use crate::history::Operation;
use crate::model::{KeyBound, RoundClaim, Ruling};
use crate::{Check, Report};

/// `lower_bound` covers every acknowledgement and answer among `claims`, which are all the claims of one key.
pub(super) fn check_rulings(claims: &[KeyClaim], lower_bound: &KeyBound, report: &mut Report) {
    for answer in claims {
        let (outcome, loser) = match answer.claim {
            Claim::Round(RoundClaim::Outcome(values)) => (values, None),
            Claim::Round(RoundClaim::Decided) => (&[][..], None),
            Claim::Round(RoundClaim::Overruled(ruling)) => (&[][..], Some(ruling)),
            _ => continue,
        };
        let indexes =
            Vec::from_iter(lower_bound.iter_disputed_indexes().chain(lower_bound.iter_overridden_indexes(outcome)));
        if indexes.is_empty() && !lower_bound.has_disputed_slot() && !lower_bound.is_conflict_outcome {
            continue;
        }
        let is_possible_winner = |ruling: &Ruling| {
            Some(ruling) != loser
                && indexes.iter().all(|index| ruling.iter().any(|(named, _)| named == index))
                && ruling.iter().all(|(index, value)| outcome.get(*index as usize).is_none_or(|other| other == value))
        };
        let mut earlier_updates = (claims.iter())
            .filter(|claim| may_take_effect(claim) && claim.record.get_start_us() <= answer.record.get_end_us());
        report.count_observation(Check::RulingsDecideConflicts);
        if !earlier_updates.any(|update| {
            matches!(update.claim, Claim::Write { operation: Operation::Rule { slots }, .. } if is_possible_winner(slots))
        }) {
            let message = format!("key {:?} has the disputed slots {indexes:?}, and no ruling explains the reply", answer.key);
            report.add_violation(Check::RulingsDecideConflicts, message, vec![answer.record.to_evidence("reply")]);
        }
    }
}
