use latchdb_checker::Check;
use latchdb_checker::history::{Answer, Condition, Operation, Request};

use crate::builder::*;

fn add_compound(history: &History, combine: fn(Vec<Condition>) -> Condition, answer: Answer) -> History {
    let condition = combine(vec![build_at_least("best:a", 5), build_at_least("best:b", 5)]);
    history.add_query(Request::Condition(condition), answer)
}

#[test]
fn requires_every_operand_of_all_of_and_one_of_any_of() {
    let history = History::default().add_unknown("best:a", Operation::Max(5));
    add_compound(&history, Condition::AnyOf, Answer::Yes).assert_passes(Check::AnswersAreJustified);
    add_compound(&history, Condition::AllOf, Answer::Yes).assert_violates(Check::AnswersAreJustified);
    add_compound(&History::default(), Condition::AnyOf, Answer::Yes).assert_violates(Check::AnswersAreJustified);
}

#[test]
fn requires_final_keys_for_never() {
    let history = History::default().add_acknowledged("best:a", Operation::Seal);
    add_compound(&history, Condition::AllOf, Answer::Never).assert_valid();
    add_compound(&history, Condition::AnyOf, Answer::Never).assert_violates(Check::PendingUntilClosed);
    let satisfied = history.add_acknowledged("best:a", Operation::Max(5));
    add_compound(&satisfied, Condition::AllOf, Answer::Never).assert_violates(Check::YesExcludesNo);
}

#[test]
fn rejects_pending_when_known_operands_decide_condition() {
    let history = History::default().set_session(1).add_acknowledged("best:a", Operation::Max(5));
    add_compound(&history, Condition::AllOf, Answer::Pending).assert_valid();
    add_compound(&history, Condition::AnyOf, Answer::Pending).assert_violates(Check::MonotonicReads);
    add_compound(&history.begin_final_reads(), Condition::AnyOf, Answer::Pending)
        .assert_violates(Check::AnswersPersist);
    let sealed = History::default().add_acknowledged("best:a", Operation::Seal).begin_final_reads();
    add_compound(&sealed, Condition::AnyOf, Answer::Pending).assert_valid();
    add_compound(&sealed, Condition::AllOf, Answer::Pending).assert_violates(Check::AnswersPersist);
}

#[test]
fn rejects_compound_yes_that_is_taken_back() {
    let history = History::default().add_unknown("best:a", Operation::Max(5)).add_unknown("best:b", Operation::Max(5));
    let history = history.set_session(1);
    let all_of = add_compound(&history, Condition::AllOf, Answer::Yes);
    all_of.add_at_least("best:b", 5, Answer::Pending).assert_violates(Check::MonotonicReads);
    let any_of = add_compound(&history, Condition::AnyOf, Answer::Yes);
    any_of.add_at_least("best:b", 5, Answer::Pending).assert_valid();
    add_compound(&any_of, Condition::AnyOf, Answer::Pending).assert_violates(Check::MonotonicReads);
    let sealed = any_of.add_acknowledged("best:a", Operation::Seal).add_acknowledged("best:b", Operation::Seal);
    add_compound(&sealed, Condition::AnyOf, Answer::Never).assert_violates(Check::YesExcludesNo);
}
