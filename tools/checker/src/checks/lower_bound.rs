//! Checks that each answer reflects the acknowledgements and answers that it must reflect.
//!
//! Those are, for a query, the earlier ones of its session; for a final read, the earlier ones of every session; and
//! for the outcome of a final key, all of them, earlier or later.

use super::compound::{EVER_YES, FINAL_READ_FLAGS, KnownFlags, SESSION_FLAGS, set_flags};
use super::feeds::{Firing, FiringDetector};
use super::rulings::check_rulings;
use super::sweep::{MAX_VIOLATIONS_PER_SWEEP, Sweep, build_timeline, find_deciding_fact};
use super::upper_bound::may_take_effect;
use crate::claim::{Claim, KeyClaim};
use crate::history::{Event, Operation, Outcome, Update};
use crate::model::KeyBound;
use crate::schema::Keyspace;
use crate::{Check, Report};

/// The promises that an answer breaks by omitting an update, an answer, or an outcome.
#[derive(Clone, Copy)]
struct Promises {
    update: Check,
    answer: Check,
    outcome: Check,
}

const SESSION_PROMISES: Promises =
    Promises { update: Check::ReadYourWrites, answer: Check::MonotonicReads, outcome: Check::MonotonicReads };
const FINAL_READ_PROMISES: Promises = Promises {
    update: Check::AcknowledgedUpdatesPersist,
    answer: Check::AnswersPersist,
    outcome: Check::AnswersPersist,
};
const OUTCOME_PROMISES: Promises = Promises {
    update: Check::OutcomesIncludeAcknowledged,
    answer: Check::YesExcludesNo,
    outcome: Check::OutcomesAreIdentical,
};

pub(super) fn check_all_sessions<'a>(keyspace: &'a Keyspace, claims: &[KeyClaim<'a>], report: &mut Report) {
    let get_session_id = |claim: &KeyClaim| claim.record.get_session().map(|session| session.id);
    // The token of a `FEEDACK` is not documented to cover the firing that it implies.
    let is_write_or_read = |claim: &KeyClaim| {
        matches!(claim.claim, Claim::Write { .. })
            || !matches!(claim.record.event, Event::Update(Update { operation: Operation::FeedAck { .. }, .. }))
    };
    let by_session = build_timeline(claims, |claim| get_session_id(claim).filter(|_| is_write_or_read(claim)));
    for session in by_session.chunk_by(|left, right| left.0 == right.0).filter(|session| session.len() > 1) {
        let claims = session.iter().map(|&(_, claim)| claim);
        let facts = build_timeline(claims.clone(), |claim| {
            claim.record.get_session().filter(|_| is_fact(claim)).map(|order| order.complete_step)
        });
        let reads = build_timeline(claims, |claim| {
            claim.record.get_session().filter(|_| is_open_read(claim)).map(|order| order.invoke_step)
        });
        let mut knowledge = Knowledge::new(keyspace, &facts);
        for (step, read) in reads {
            knowledge.advance_to(step, |_, _| {});
            knowledge.check_read(read, SESSION_PROMISES, report);
            knowledge.describe_operand(read, SESSION_FLAGS, knowledge.bound.is_final);
        }
    }
}

/// Checks the final reads and the outcomes, and returns the triggers that must have fired.
pub(super) fn check_whole_history<'a>(
    keyspace: &'a Keyspace,
    claims: &[KeyClaim<'a>],
    upper_bound: &KeyBound<'a>,
    report: &mut Report,
) -> Vec<Firing> {
    let last_write_us =
        claims.iter().filter(|claim| may_take_effect(claim)).map(|claim| claim.record.get_end_us()).max();
    let facts = build_timeline(claims, |claim| is_fact(claim).then(|| claim.record.get_end_us()));
    // A converged value that no later update changes must also reflect what later queries reveal.
    let final_reads = build_timeline(claims, |claim| {
        let start_us = claim.record.get_start_us();
        let position = if Some(start_us) > last_write_us { u64::MAX } else { start_us };
        (claim.record.is_final_read() && is_open_read(claim)).then_some(position)
    });

    let mut detector = FiringDetector::new(keyspace, claims, upper_bound);
    let mut knowledge = Knowledge::new(keyspace, &facts);
    for (time_us, read) in final_reads {
        knowledge.advance_to(time_us, |bound, time_us| detector.detect_firings(bound, time_us));
        if knowledge.check_read(read, FINAL_READ_PROMISES, report)
            && matches!(read.claim, Claim::Undecided(_) | Claim::NotFinal)
        {
            knowledge.check_key_is_open(read, report);
        }
        knowledge.describe_operand(read, FINAL_READ_FLAGS, knowledge.bound.is_closed());
    }

    knowledge.advance_to(u64::MAX, |bound, time_us| detector.detect_firings(bound, time_us));
    for claim in claims {
        if let Claim::Operand { threshold, flags } = claim.claim {
            set_flags(flags, [(EVER_YES, knowledge.bound.satisfies_threshold(claim.path, threshold))]);
        } else if claim.claim.is_outcome() {
            report.count_observation_if(Check::ClosedKeysBecomeFinal, claim.record.is_final_read());
            knowledge.check_read(claim, OUTCOME_PROMISES, report);
        }
    }
    check_rulings(claims, &knowledge.bound, report);
    detector.into_firings()
}

fn is_fact(claim: &KeyClaim) -> bool {
    claim.is_informative() || matches!(claim.claim, Claim::Write { outcome: Outcome::Acknowledged, .. })
}

/// Whether `claim` is the answer to a query, and is not an outcome.
fn is_open_read(claim: &KeyClaim) -> bool {
    matches!(claim.record.event, Event::Query(_)) && !claim.claim.is_outcome()
}

/// The lower bound that a prefix of a timeline establishes.
struct Knowledge<'t, 'c, 'a> {
    keyspace: &'a Keyspace,
    sweep: Sweep<'t, 'c, 'a>,
    bound: KeyBound<'a>,
    has_update: bool,
    has_answer: bool,
    outcome_count: usize,
    violation_count: usize,
}

impl<'t, 'c, 'a> Knowledge<'t, 'c, 'a> {
    fn new(keyspace: &'a Keyspace, facts: &'t [(u64, &'c KeyClaim<'a>)]) -> Self {
        let (sweep, bound) = (Sweep::new(facts), KeyBound::new(keyspace));
        Knowledge { keyspace, sweep, bound, has_update: false, has_answer: false, outcome_count: 0, violation_count: 0 }
    }

    fn advance_to(&mut self, position: u64, mut observe_bound: impl FnMut(&KeyBound<'a>, u64)) {
        for &(fact_position, fact) in self.sweep.advance_to(position) {
            self.bound.join_claim(fact);
            match fact.claim {
                Claim::Write { .. } => self.has_update = true,
                claim if claim.is_outcome() => self.outcome_count += 1,
                _ => self.has_answer = true,
            }
            observe_bound(&self.bound, fact_position);
        }
    }

    /// Returns whether `read` was checked and reflects the bound.
    fn check_read(&mut self, read: &KeyClaim<'a>, promises: Promises, report: &mut Report) -> bool {
        if self.violation_count >= MAX_VIOLATIONS_PER_SWEEP {
            return false;
        }
        // An outcome is among the facts that it is compared with.
        let has_other_outcome = self.outcome_count > usize::from(read.claim.is_outcome());
        report.count_observation_if(promises.update, self.has_update);
        report.count_observation_if(promises.answer, self.has_answer);
        let is_counted = promises.outcome == promises.answer && self.has_answer;
        report.count_observation_if(promises.outcome, has_other_outcome && !is_counted);
        if self.bound.is_reflected_by(read) {
            return true;
        }
        let omitted = self.find_fact(|bound| !bound.is_reflected_by(read));
        let check = match omitted.map(|fact| fact.claim) {
            Some(Claim::Write { .. }) => promises.update,
            Some(claim) if claim.is_outcome() => promises.outcome,
            _ => promises.answer,
        };
        self.report_omission(check, read, omitted, report);
        false
    }

    fn check_key_is_open(&mut self, read: &KeyClaim<'a>, report: &mut Report) {
        if self.bound.is_closed() {
            report.count_observation(Check::ClosedKeysBecomeFinal);
            self.report_omission(Check::ClosedKeysBecomeFinal, read, self.find_fact(KeyBound::is_closed), report);
        }
    }

    fn describe_operand(&self, read: &KeyClaim, known: KnownFlags, is_final: bool) {
        if let Claim::Operand { threshold, flags } = read.claim {
            set_flags(
                flags,
                [(known.yes, self.bound.satisfies_threshold(read.path, threshold)), (known.is_final, is_final)],
            );
        }
    }

    /// Finds the fact that makes `predicate` hold, preferring an update over an answer that merely revealed it.
    fn find_fact(&self, predicate: impl Fn(&KeyBound<'a>) -> bool) -> Option<&'c KeyClaim<'a>> {
        let facts: Vec<_> = self.sweep.get_passed_facts().iter().map(|&(_, fact)| fact).collect();
        let updates: Vec<_> = facts.iter().copied().filter(|fact| matches!(fact.claim, Claim::Write { .. })).collect();
        find_deciding_fact(self.keyspace, &updates, KeyBound::join_claim, &predicate)
            .or_else(|| find_deciding_fact(self.keyspace, &facts, KeyBound::join_claim, &predicate))
    }

    fn report_omission(&mut self, check: Check, read: &KeyClaim, omitted: Option<&KeyClaim>, report: &mut Report) {
        self.violation_count += 1;
        let message = format!(
            "key {:?} at path {:?}: the acknowledgements and answers that the answer must reflect give at least {}",
            read.key,
            read.path,
            self.bound.describe_target(read)
        );
        let mut evidence = vec![read.record.to_evidence("answer")];
        evidence.extend(omitted.map(|fact| fact.record.to_evidence("event that it contradicts")));
        report.add_violation(check, message, evidence);
    }
}
