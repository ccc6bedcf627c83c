use latchdb_checker::Check;
use latchdb_checker::history::{Answer, Event, Operation, Request, SessionOrder};

use crate::builder::*;

#[test]
fn rejects_read_that_omits_own_write() {
    let history = History::default().set_session(1).add_acknowledged("best:a", Operation::Max(9));
    history.add_at_least("best:a", 9, Answer::Yes).assert_passes(Check::ReadYourWrites);
    history.add_at_least("best:a", 9, Answer::Pending).assert_violates(Check::ReadYourWrites);
    history.add_at_least("best:a", 9, Answer::Error("LAGGING".into())).assert_valid();
    history.set_session(2).add_at_least("best:a", 9, Answer::Pending).assert_valid();
}

#[test]
fn rejects_read_that_moves_backward_across_query_kinds() {
    let history = History::default().add_acknowledged("shots:a", build_increment(5, 1)).set_session(1);
    let history = history.add_at_least("shots:a", 4, Answer::Yes);
    history.add_progress("shots:a", 5).assert_passes(Check::MonotonicReads);
    history.add_progress("shots:a", 0).assert_violates(Check::MonotonicReads);
    history.set_session(2).add_progress("shots:a", 0).assert_valid();
}

#[test]
fn adds_own_later_increment_to_earlier_read() {
    let history = History::default().add_acknowledged("shots:a", build_increment(5, 1)).set_session(1);
    let history = history.add_progress("shots:a", 5);
    let with_new_dot = history.clone().add_acknowledged("shots:a", build_increment(2, 2));
    with_new_dot.add_progress("shots:a", 7).assert_valid();
    with_new_dot.add_progress("shots:a", 5).assert_violates(Check::ReadYourWrites);
    history.add_acknowledged("shots:a", build_increment(5, 1)).add_progress("shots:a", 5).assert_valid();
}

#[test]
fn rejects_filled_slot_or_outcome_that_disappears() {
    let history = History::default()
        .add_acknowledged("rounds:a", build_fill(0, "x"))
        .add_acknowledged("rounds:a", build_fill(1, "y"))
        .set_session(1);
    let request = Request::Filled { key: "rounds:a".into() };
    let with_slot = history.add_query(request.clone(), Answer::Filled(vec![1]));
    with_slot.add_query(request, Answer::Filled(vec![0])).assert_violates(Check::MonotonicReads);
    with_slot.add_final("rounds:a", Answer::Pending).assert_valid();
    let with_late_update = history.clone().add_refused("rounds:a", build_fill(1, "z"), "SEALED");
    with_late_update.add_final("rounds:a", Answer::Pending).assert_violates(Check::MonotonicReads);
    let with_outcome = history.add_final("rounds:a", build_list(&["x", "y"]));
    with_outcome.add_final("rounds:a", Answer::Pending).assert_violates(Check::MonotonicReads);
}

#[test]
fn orders_session_by_steps_and_not_by_time() {
    let build_history = |update_steps: (u64, u64), query_step| {
        let history = History::default().add_at_least("best:a", 9, Answer::Pending);
        let mut history = history.add_acknowledged("best:a", Operation::Max(9));
        let [Event::Query(query), Event::Update(update)] = &mut history.events[..] else { unreachable!() };
        update.session = Some(SessionOrder { id: 1, invoke_step: update_steps.0, complete_step: update_steps.1 });
        query.session = Some(SessionOrder::sequential(1, query_step));
        history
    };
    build_history((1, 2), 3).assert_violates(Check::ReadYourWrites);
    build_history((1, 3), 2).assert_valid();
}
