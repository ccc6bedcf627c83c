//! Runs the checks of one key.

use hashbrown::HashSet;

use super::feeds::Firing;
use super::lower_bound::{check_all_sessions, check_whole_history};
use super::upper_bound::check_justification;
use crate::claim::{Claim, KeyClaim};
use crate::history::{Operation, Outcome};
use crate::model::Contribution;
use crate::schema::Keyspace;
use crate::{Check, Report};

/// Checks `claims`, which are all the claims of one key in order of start time. Returns the triggers that must fire.
pub(super) fn check_key<'a>(keyspace: &'a Keyspace, claims: &mut [KeyClaim<'a>], report: &mut Report) -> Vec<Firing> {
    report.key_count += 1;
    let is_answer = |claim: &&KeyClaim| !matches!(claim.claim, Claim::Write { .. });
    let last_answer_us = claims.iter().filter(is_answer).map(|claim| claim.record.get_end_us()).max();
    if last_answer_us.is_none() && keyspace.triggers.is_empty() {
        return Vec::new();
    }
    mark_first_records(claims, last_answer_us, report);
    let upper_bound = check_justification(keyspace, claims, report);
    for claim in claims.iter().filter(|claim| Some(claim.record.get_start_us()) <= last_answer_us) {
        if let Claim::Write { outcome: Outcome::Refused(_), .. } = claim.claim {
            report.count_observation_if(Check::RefusedUpdatesHaveNoEffect, upper_bound.is_raised_by(claim));
        }
    }
    check_all_sessions(keyspace, claims, report);
    check_whole_history(keyspace, claims, &upper_bound, report)
}

/// Sets `is_first`, and counts the other records of each dot or event ID that an answer could reveal.
fn mark_first_records(claims: &mut [KeyClaim], last_answer_us: Option<u64>, report: &mut Report) {
    let mut identities = HashSet::new();
    for claim in claims {
        if let Claim::Write { operation, outcome, is_first } = &mut claim.claim
            && matches!(operation, Operation::Tally { .. } | Operation::Increment { .. })
            && !matches!(outcome, Outcome::Refused(_))
        {
            *is_first = Contribution::from_retryable(operation).is_none_or(|id| identities.insert((claim.path, id)));
            let is_observable = Some(claim.record.get_start_us()) <= last_answer_us;
            report.count_observation_if(Check::RetriesCountOnce, !*is_first && is_observable);
        }
    }
}
