//! Checks all-of and any-of queries.
//!
//! Each threshold is an *operand*. The sweeps of the operand's key record in its flags what is possible and what is
//! known, and the answer is then compared with the combination of those flags.

use std::sync::atomic::{AtomicU8, Ordering};

use hashbrown::HashMap;

use crate::claim::{Claim, ClaimCollector};
use crate::history::{Answer, Condition, Event, Query, Request, Threshold};
use crate::record::Record;
use crate::{Check, Report};

/// The upper bound at the time of the answer satisfies the threshold.
pub(super) const MAY_BE_YES: u8 = 1;
/// The upper bound at the time of the answer is closed.
pub(super) const MAY_BE_FINAL: u8 = 1 << 1;
/// The acknowledgements and answers of the whole history satisfy the threshold.
pub(super) const EVER_YES: u8 = 1 << 2;
pub(super) const SESSION_FLAGS: KnownFlags = KnownFlags { yes: 1 << 3, is_final: 1 << 4 };
pub(super) const FINAL_READ_FLAGS: KnownFlags = KnownFlags { yes: 1 << 5, is_final: 1 << 6 };

/// The flags that say that a lower bound satisfies the threshold, and that it is final.
#[derive(Clone, Copy)]
pub(super) struct KnownFlags {
    pub yes: u8,
    pub is_final: u8,
}

pub(super) fn set_flags<const N: usize>(flags: &AtomicU8, values: [(u8, bool); N]) {
    let mask = values.iter().filter(|(_, is_set)| *is_set).fold(0, |mask, (flag, _)| mask | flag);
    flags.fetch_or(mask, Ordering::Relaxed);
}

enum Expression<'a> {
    Operand { key: &'a str, path: &'a [String], threshold: &'a Threshold, flags: AtomicU8 },
    Combination { is_all_of: bool, children: Vec<Expression<'a>> },
}

impl<'a> Expression<'a> {
    fn new(condition: &'a Condition) -> Expression<'a> {
        match condition {
            Condition::Threshold { key, path, threshold } => {
                Expression::Operand { key, path, threshold, flags: AtomicU8::new(0) }
            }
            Condition::AllOf(children) | Condition::AnyOf(children) => Expression::Combination {
                is_all_of: matches!(condition, Condition::AllOf(_)),
                children: children.iter().map(Expression::new).collect(),
            },
        }
    }

    /// Adds the operands, and the answers that `answer` implies for them: a yes to all-of is a yes to each operand.
    fn collect_claims<'c>(&'c self, record: Record<'c>, answer: &Answer, collector: &mut ClaimCollector<'c, '_>) {
        match self {
            Expression::Operand { key, path, threshold, flags } => {
                collector.add_claim(record, key, path, Claim::Operand { threshold, flags });
                match answer {
                    Answer::Yes => collector.add_claim(record, key, path, Claim::Yes(threshold)),
                    Answer::Never => collector.add_claim(record, key, path, Claim::Never(threshold)),
                    _ => {}
                }
            }
            Expression::Combination { is_all_of, children } => {
                let is_implied = children.len() == 1 || *is_all_of == (*answer == Answer::Yes);
                let child_answer = if is_implied { answer } else { &Answer::Pending };
                children.iter().for_each(|child| child.collect_claims(record, child_answer, collector));
            }
        }
    }

    /// Whether the expression has the result `is_yes`, if the operands whose flags satisfy `has_result` have it.
    fn evaluate_result(&self, is_yes: bool, has_result: &impl Fn(u8) -> bool) -> bool {
        match self {
            Expression::Operand { flags, .. } => has_result(flags.load(Ordering::Relaxed)),
            Expression::Combination { is_all_of, children } => {
                let mut results = children.iter().map(|child| child.evaluate_result(is_yes, has_result));
                if *is_all_of == is_yes { results.all(|result| result) } else { results.any(|result| result) }
            }
        }
    }

    fn must_be_decided(&self, known: KnownFlags) -> bool {
        let are_operands_decided = match self {
            Expression::Operand { flags, .. } => flags.load(Ordering::Relaxed) & (known.yes | known.is_final) != 0,
            Expression::Combination { children, .. } => children.iter().all(|child| child.must_be_decided(known)),
        };
        are_operands_decided
            || self.evaluate_result(true, &|flags| flags & known.yes != 0)
            || self.evaluate_result(false, &|flags| flags & known.is_final != 0 && flags & MAY_BE_YES == 0)
    }
}

struct CompoundQuery<'a> {
    record: Record<'a>,
    condition: &'a Condition,
    answer: &'a Answer,
    expression: Expression<'a>,
}

impl CompoundQuery<'_> {
    fn find_violation(&self) -> Option<(Check, &'static str)> {
        let expression = &self.expression;
        match self.answer {
            Answer::Yes if !expression.evaluate_result(true, &|flags| flags & MAY_BE_YES != 0) => {
                Some((Check::AnswersAreJustified, "the updates sent before the answer do not satisfy the condition"))
            }
            Answer::Never if !expression.evaluate_result(false, &|flags| flags & MAY_BE_FINAL != 0) => {
                Some((Check::PendingUntilClosed, "the keys that can be final do not decide the condition"))
            }
            Answer::Never
                if !expression.evaluate_result(false, &|flags| flags & (MAY_BE_FINAL | EVER_YES) == MAY_BE_FINAL) =>
            {
                Some((Check::YesExcludesNo, "the keys that can be final are known to satisfy their thresholds"))
            }
            Answer::Pending if expression.must_be_decided(SESSION_FLAGS) => {
                Some((Check::MonotonicReads, "the earlier updates and answers of the session decide the condition"))
            }
            Answer::Pending if expression.must_be_decided(FINAL_READ_FLAGS) => {
                Some((Check::AnswersPersist, "the acknowledged updates and the answers decide the condition"))
            }
            _ => None,
        }
    }
}

pub(super) struct CompoundQueries<'a> {
    queries: Vec<CompoundQuery<'a>>,
}

impl<'a> CompoundQueries<'a> {
    pub fn new(shared_records: &[Record<'a>]) -> CompoundQueries<'a> {
        let queries = shared_records.iter().filter_map(|&record| match record.event {
            Event::Query(Query { answer: Answer::Error(_), .. }) => None,
            Event::Query(Query { request: Request::Condition(condition), answer, .. }) => {
                Some(CompoundQuery { record, condition, answer, expression: Expression::new(condition) })
            }
            _ => None,
        });
        CompoundQueries { queries: queries.collect() }
    }

    pub fn collect_claims<'c>(&'c self, collector: &mut ClaimCollector<'c, '_>) {
        for CompoundQuery { record, answer, expression, .. } in &self.queries {
            match answer {
                Answer::Yes | Answer::Never | Answer::Pending => expression.collect_claims(*record, answer, collector),
                _ => collector.report_wrong_answer_kind(*record),
            }
        }
    }

    /// Call this after every key has been checked.
    pub fn check_answers(&self, report: &mut Report) {
        for query in &self.queries {
            report.count_observation_if(Check::AnswersAreJustified, *query.answer == Answer::Yes);
            if let Some((check, message)) = query.find_violation() {
                report.add_violation(check, message.to_owned(), vec![query.record.to_evidence("answer")]);
            }
        }
        self.check_repeated_conditions(report);
    }

    /// A yes to any-of implies nothing about one operand, so the answers to equal conditions are compared directly.
    fn check_repeated_conditions(&self, report: &mut Report) {
        let mut decided: Vec<_> = self.queries.iter().filter(|query| *query.answer != Answer::Pending).collect();
        decided.sort_by_key(|query| query.record.get_end_us());
        let (mut first_overall, mut first_in_session) = (HashMap::new(), HashMap::new());
        for query in decided {
            first_overall.entry(query.condition).or_insert(query);
            if let Some(session) = query.record.get_session() {
                first_in_session.entry((query.condition, session.id)).or_insert((session.complete_step, query));
            }
        }
        for query in &self.queries {
            let Some(&first) = first_overall.get(query.condition) else { continue };
            let earlier_in_session = query.record.get_session().and_then(|session| {
                first_in_session.get(&(query.condition, session.id)).filter(|(step, _)| *step < session.invoke_step)
            });
            let (check, other) = match (query.answer, earlier_in_session) {
                (Answer::Pending, Some(&(_, earlier))) => (Check::MonotonicReads, earlier),
                (Answer::Pending, None) => {
                    if !query.record.is_final_read() || query.record.get_start_us() <= first.record.get_end_us() {
                        continue;
                    }
                    (Check::AnswersPersist, first)
                }
                (answer, _) if answer != first.answer => (Check::YesExcludesNo, first),
                _ => continue,
            };
            let evidence =
                vec![query.record.to_evidence("answer"), other.record.to_evidence("event that it contradicts")];
            report.add_violation(check, "the same condition was decided earlier".to_owned(), evidence);
        }
    }
}
