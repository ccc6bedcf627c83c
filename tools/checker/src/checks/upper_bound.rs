//! Checks that each answer is justified by the updates that were sent before it arrived and were not refused.

use super::compound::{MAY_BE_FINAL, MAY_BE_YES, set_flags};
use super::sweep::{MAX_VIOLATIONS_PER_SWEEP, Sweep, build_timeline, find_deciding_fact};
use crate::claim::{Claim, KeyClaim};
use crate::history::{Event, Operation, Outcome, Query, Request, Update};
use crate::model::KeyBound;
use crate::schema::Keyspace;
use crate::{Check, Report};

/// Returns the join of all updates that were not refused.
pub(super) fn check_justification<'a>(
    keyspace: &'a Keyspace,
    claims: &[KeyClaim<'a>],
    report: &mut Report,
) -> KeyBound<'a> {
    let writes = build_timeline(claims, |claim| may_take_effect(claim).then(|| claim.record.get_start_us()));
    let answers = build_timeline(claims, |claim| {
        let needs_check = claim.is_informative() || matches!(claim.claim, Claim::Operand { .. });
        needs_check.then(|| claim.record.get_end_us().saturating_add(1))
    });
    let mut sweep = Sweep::new(&writes);
    let mut bound = KeyBound::new(keyspace);
    let mut violation_count = 0;
    for (position, answer) in answers {
        sweep.advance_to(position).iter().for_each(|(_, write)| bound.join_write(write, true));
        if let Claim::Operand { threshold, flags } = answer.claim {
            set_flags(
                flags,
                [(MAY_BE_YES, bound.satisfies_threshold(answer.path, threshold)), (MAY_BE_FINAL, bound.is_closed())],
            );
        } else if violation_count < MAX_VIOLATIONS_PER_SWEEP {
            report.count_observation(get_justification_check(answer));
            report.count_observation_if(Check::PendingUntilClosed, needs_closure(answer));
            if !bound.permits_claim(answer) {
                violation_count += 1;
                report_unjustified_answer(keyspace, claims, &bound, answer, report);
            }
        }
    }
    sweep.advance_to(u64::MAX).iter().for_each(|(_, write)| bound.join_write(write, true));
    bound
}

pub(super) fn may_take_effect(claim: &KeyClaim) -> bool {
    matches!(claim.claim, Claim::Write { outcome: Outcome::Acknowledged | Outcome::Unknown(_), .. })
}

fn needs_closure(answer: &KeyClaim) -> bool {
    answer.claim.is_outcome() || matches!(answer.claim, Claim::LateUpdate { .. })
}

fn get_justification_check(answer: &KeyClaim) -> Check {
    match answer.record.event {
        Event::Query(Query { request: Request::Feed { .. }, .. })
        | Event::Update(Update { operation: Operation::FeedAck { .. }, .. }) => Check::FeedEventsAreJustified,
        _ => Check::AnswersAreJustified,
    }
}

/// Names the broken promise by finding a faulty store that would have given the answer.
fn report_unjustified_answer<'a>(
    keyspace: &'a Keyspace,
    claims: &[KeyClaim<'a>],
    bound: &KeyBound<'a>,
    answer: &KeyClaim<'a>,
    report: &mut Report,
) {
    let is_earlier_write = |claim: &&KeyClaim| {
        matches!(claim.claim, Claim::Write { .. }) && claim.record.get_start_us() <= answer.record.get_end_us()
    };
    let (possible, refused): (Vec<&KeyClaim>, Vec<_>) =
        claims.iter().filter(is_earlier_write).partition(|claim| may_take_effect(claim));
    let (first, repeated): (Vec<&KeyClaim>, Vec<_>) =
        possible.iter().partition(|claim| matches!(claim.claim, Claim::Write { is_first: true, .. }));
    let find_cause = |writes: [&[&KeyClaim<'a>]; 2], is_deduplicated| {
        let join = |bound: &mut KeyBound<'a>, write: &KeyClaim<'a>| bound.join_write(write, is_deduplicated);
        find_deciding_fact(keyspace, &writes.concat(), join, |bound| bound.permits_claim(answer))
            .map(|cause| cause.record)
    };

    let mut evidence = vec![answer.record.to_evidence("answer")];
    let check = if let Some(cause) = find_cause([&possible, &refused], true) {
        evidence.push(cause.to_evidence("refused update that would explain it"));
        Check::RefusedUpdatesHaveNoEffect
    } else if let Some(cause) = find_cause([&first, &repeated], false) {
        evidence.push(cause.to_evidence("repeated update that would explain it"));
        Check::RetriesCountOnce
    } else {
        evidence.extend(possible.last().map(|write| write.record.to_evidence("last update sent before it")));
        match get_justification_check(answer) {
            Check::AnswersAreJustified if needs_closure(answer) && !bound.is_closed() => Check::PendingUntilClosed,
            check => check,
        }
    };
    let message = format!(
        "key {:?} at path {:?}: the {} updates that were sent before the answer and not refused give at most {}",
        answer.key,
        answer.path,
        possible.len(),
        bound.describe_target(answer)
    );
    report.add_violation(check, message, evidence);
}
