use latchdb_checker::Check;
use latchdb_checker::history::{Answer, Operation, Request, Threshold};

use crate::builder::*;

#[test]
fn rejects_yes_before_deciding_update_is_sent() {
    let history = History::default().add_acknowledged("wins:a", build_tally("m1"));
    history.add_at_least("wins:a", 1, Answer::Yes).assert_passes(Check::AnswersAreJustified);
    let early_yes = history.add_at_least("wins:a", 2, Answer::Yes).add_acknowledged("wins:a", build_tally("m2"));
    early_yes.assert_violates(Check::AnswersAreJustified);
}

#[test]
fn accepts_unknown_update_as_present_or_absent() {
    let history = History::default().add_unknown("shots:a", build_increment(5, 1)).begin_final_reads();
    history.add_at_least("shots:a", 5, Answer::Yes).assert_valid();
    history.add_at_least("shots:a", 1, Answer::Pending).assert_valid();
}

#[test]
fn rejects_effect_of_refused_update() {
    let history = History::default().add_refused("best:a", Operation::Max(9), "REFUSED");
    history.add_at_least("best:a", 9, Answer::Pending).assert_passes(Check::RefusedUpdatesHaveNoEffect);
    history.add_at_least("best:a", 9, Answer::Yes).assert_violates(Check::RefusedUpdatesHaveNoEffect);
    history.add_acknowledged("best:a", Operation::Max(9)).add_at_least("best:a", 9, Answer::Yes).assert_valid();
}

#[test]
fn rejects_dot_or_event_that_counts_twice() {
    for (key, operation) in [("shots:a", build_increment(1, 1)), ("wins:a", build_tally("m1"))] {
        let history = History::default().add_unknown(key, operation.clone()).add_acknowledged(key, operation);
        history.add_progress(key, 1).assert_passes(Check::RetriesCountOnce);
        history.add_progress(key, 2).assert_violates(Check::RetriesCountOnce);
        history.add_progress(key, 3).assert_violates(Check::AnswersAreJustified);
    }
}

#[test]
fn rejects_acknowledged_increment_that_is_dropped_for_its_reused_dot() {
    let history = History::default()
        .add_acknowledged("shots:a", build_increment(5, 1))
        .add_acknowledged("shots:a", build_increment(7, 1))
        .begin_final_reads();
    history.add_progress("shots:a", 12).assert_valid();
    history.add_progress("shots:a", 7).assert_violates(Check::AcknowledgedUpdatesPersist);
}

#[test]
fn counts_larger_amount_of_repeated_event() {
    let history = History::default()
        .add_acknowledged("wins:a", Operation::Tally { event_id: "m1".into(), amount: 2 })
        .add_acknowledged("wins:a", build_tally("m1"))
        .begin_final_reads();
    history.add_progress("wins:a", 2).assert_valid();
    history.add_progress("wins:a", 1).assert_violates(Check::AcknowledgedUpdatesPersist);
    history.add_progress("wins:a", 3).assert_violates(Check::RetriesCountOnce);
}

#[test]
fn saturates_counter_and_limits_progress_to_cap() {
    let history = History::default()
        .add_acknowledged("shots:a", build_increment(i64::MAX as u64, 1))
        .add_acknowledged("shots:a", build_increment(1, 2))
        .begin_final_reads();
    history.add_progress("shots:a", 100).add_at_least("shots:a", i64::MAX, Answer::Yes).assert_valid();
    history.add_progress("shots:a", 101).assert_violates(Check::RepliesAreWellFormed);
}

#[test]
fn rejects_lost_acknowledged_update() {
    let history = History::default().add_acknowledged("players:p/ada/lap", Operation::Min(40));
    let request = Request::Condition(build_threshold("players:p/ada/lap", Threshold::AtMost(45)));
    history.add_query(request.clone(), Answer::Pending).assert_valid();
    let converged = history.begin_final_reads();
    converged.add_query(request.clone(), Answer::Yes).assert_passes(Check::AcknowledgedUpdatesPersist);
    converged.add_query(request, Answer::Pending).assert_violates(Check::AcknowledgedUpdatesPersist);
    converged.add_at_least("players:p", 1, Answer::Pending).assert_violates(Check::AcknowledgedUpdatesPersist);
}

#[test]
fn rejects_yes_that_is_lost_after_convergence() {
    let history = History::default().add_unknown("best:a", Operation::Max(9));
    let converged = history.add_at_least("best:a", 9, Answer::Yes).begin_final_reads();
    converged.add_at_least("best:a", 10, Answer::Pending).assert_passes(Check::AnswersPersist);
    converged.add_at_least("best:a", 8, Answer::Pending).assert_violates(Check::AnswersPersist);
}

#[test]
fn rejects_final_reads_that_differ_in_either_order() {
    let history = History::default().add_unknown("shots:a", build_increment(5, 1)).begin_final_reads();
    history.add_progress("shots:a", 5).add_progress("shots:a", 0).assert_violates(Check::AnswersPersist);
    history.add_progress("shots:a", 0).add_progress("shots:a", 5).assert_violates(Check::AnswersPersist);
}

#[test]
fn rejects_member_that_was_added_at_another_path() {
    let history = History::default().add_acknowledged("players:p/ada/badges", Operation::Add { member: "gold".into() });
    let build_request = |target| Request::Condition(build_threshold(target, Threshold::Contains("gold".into())));
    history.add_query(build_request("players:p/ada/badges"), Answer::Yes).assert_valid();
    history.add_query(build_request("players:p/bob/badges"), Answer::Yes).assert_violates(Check::AnswersAreJustified);
}

#[test]
fn checks_whether_a_tally_contains_an_event() {
    let history = History::default().set_session(1).add_acknowledged("laps:a", build_tally("m1"));
    let build_request =
        |event_id: &str| Request::Condition(build_threshold("laps:a", Threshold::Contains(event_id.into())));
    history.add_query(build_request("m1"), Answer::Yes).add_query(build_request("m2"), Answer::Pending).assert_valid();
    history.add_query(build_request("m2"), Answer::Yes).assert_violates(Check::AnswersAreJustified);
    assert!(!history.add_query(build_request("m1"), Answer::Pending).build_report().is_valid());
}

#[test]
fn rejects_success_of_request_that_does_not_fit_type() {
    let history = History::default();
    history.clone().add_refused("wins:a", Operation::Max(1), "WRONGTYPE").assert_valid();
    history.clone().add_acknowledged("wins:a", Operation::Max(1)).assert_violates(Check::RepliesAreWellFormed);
    history.clone().add_acknowledged("rounds:a", Operation::Seal).assert_violates(Check::RepliesAreWellFormed);
    history.clone().add_acknowledged("absent:a", Operation::Max(1)).assert_violates(Check::RepliesAreWellFormed);
    history.add_at_least("rounds:a", 1, Answer::Pending).assert_violates(Check::RepliesAreWellFormed);
    history.add_at_least("wins:a", 1, Answer::Progress(0)).assert_violates(Check::RepliesAreWellFormed);
}

#[test]
fn reports_every_check_as_unexercised_for_empty_history() {
    assert_eq!(History::default().build_report().list_unexercised_checks(), Check::ALL);
}

#[test]
fn rejects_member_that_only_zero_amount_created() {
    let history = History::default().add_acknowledged("arenas:a/north", build_increment(0, 1)).begin_final_reads();
    history.add_at_least("arenas:a", 1, Answer::Pending).add_at_least("arenas:a/south", 0, Answer::Yes).assert_valid();
    history.add_at_least("arenas:a", 1, Answer::Yes).assert_violates(Check::AnswersAreJustified);
}

#[test]
fn requires_progress_of_maximum_to_be_true_lower_bound() {
    let build_request = |key: &str| Request::Progress { key: key.into(), path: vec![] };
    let history = History::default().set_session(1);
    history.add_query(build_request("best:a"), Answer::Pending).assert_valid();
    history.add_query(build_request("shots:a"), Answer::Pending).assert_violates(Check::RepliesAreWellFormed);
    let negative = history.add_acknowledged("best:a", Operation::Max(-3));
    negative.add_progress("best:a", -3).assert_valid();
    negative.add_progress("best:a", 0).assert_violates(Check::AnswersAreJustified);
    negative.add_query(build_request("best:a"), Answer::Pending).assert_violates(Check::ReadYourWrites);
}
