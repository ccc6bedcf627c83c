use latchdb_checker::Check;
use latchdb_checker::history::{Answer, Event, FeedEvent, GroupAddition, KeyspaceSeal, Operation, Outcome, Request};

use crate::builder::*;

const KEY: &str = "matches:a";

fn build_ruling(value: &str) -> Operation {
    Operation::Rule { slots: vec![(1, value.into())] }
}

fn build_full_round() -> History {
    History::default()
        .set_session(1)
        .add_acknowledged(KEY, build_fill(0, "x"))
        .add_acknowledged(KEY, build_fill(1, "y"))
}

fn build_conflict() -> History {
    build_full_round().add_acknowledged(KEY, build_fill(1, "z")).add_acknowledged(KEY, Operation::Seal)
}

fn add_outcome(history: &History, answer: Answer) -> History {
    history.add_query(Request::Outcome { key: KEY.into() }, answer)
}

fn add_keyspace_seal(history: History, keyspace: &str) -> History {
    let (keyspace, outcome, (_, invoke_us, complete_us)) =
        (keyspace.into(), Outcome::Acknowledged, history.get_next_position());
    history.add_event(Event::KeyspaceSeal(KeyspaceSeal { keyspace, invoke_us, complete_us, outcome }))
}

fn add_race_page(history: &History, events: &[(&str, u32)]) -> History {
    let request =
        Request::Feed { trigger: "race".into(), group: "payer".into(), shard_index: 0, shard_count: 1, scan_id: 1 };
    let build_event =
        |&(key, position): &(&str, u32)| FeedEvent { key: key.into(), event_id: key.into(), position: Some(position) };
    history.add_query(request, Answer::Feed(events.iter().map(build_event).collect()))
}

#[test]
fn rejects_outcome_during_the_appeal_window() {
    let full_round = History::default().add_acknowledged("appeals:a", build_fill(0, "x"));
    let mut history = full_round.add_final("appeals:a", build_list(&["x"]));
    history.assert_violates(Check::PendingUntilClosed);
    let Some(Event::Query(query)) = history.events.last_mut() else { unreachable!("a query was added") };
    query.complete_us += 1_000_000;
    history.assert_valid();
}

#[test]
fn rejects_outcome_of_full_round_that_lacks_its_required_seal() {
    let answer = build_list(&["x", "y"]);
    add_outcome(&build_full_round().add_unknown(KEY, Operation::Seal), answer.clone()).assert_valid();
    add_outcome(&build_full_round(), answer).assert_violates(Check::PendingUntilClosed);
}

#[test]
fn rejects_invented_or_omitted_dispute() {
    let add_disputed = |history: History, indexes: &[u32]| {
        history.add_query(Request::Disputed { key: KEY.into() }, Answer::Disputed(indexes.to_vec()))
    };
    add_disputed(build_conflict(), &[1]).assert_valid();
    add_disputed(build_conflict(), &[]).assert_violates(Check::ReadYourWrites);
    add_disputed(build_full_round(), &[1]).assert_violates(Check::AnswersAreJustified);
}

#[test]
fn rejects_outcome_of_conflict_that_no_ruling_explains() {
    let answer = build_list(&["x", "z"]);
    let check = Check::RulingsDecideConflicts;
    add_outcome(&build_conflict().add_unknown(KEY, build_ruling("z")), answer.clone()).assert_passes(check);
    add_outcome(&build_conflict(), answer.clone()).assert_violates(check);
    add_outcome(&build_conflict().add_unknown(KEY, build_ruling("y")), answer.clone()).assert_violates(check);
    add_outcome(&build_conflict().add_refused(KEY, build_ruling("z"), "REFUSED"), answer).assert_violates(check);
    build_conflict().add_refused(KEY, build_ruling("z"), "SEALED").assert_violates(check);
}

#[test]
fn rejects_two_winning_rulings_and_a_forgotten_one() {
    let ruled = build_conflict().add_acknowledged(KEY, build_ruling("y"));
    ruled.clone().add_refused(KEY, build_ruling("z"), "SEALED").assert_valid();
    ruled.clone().add_acknowledged(KEY, build_ruling("z")).assert_violates(Check::OutcomesAreIdentical);
    add_outcome(&ruled, Answer::Pending).assert_violates(Check::MonotonicReads);
    ruled.add_acknowledged(KEY, build_fill(0, "w")).assert_violates(Check::OutcomesIncludeAcknowledged);
}

#[test]
fn rejects_final_answer_that_the_seal_of_a_keyspace_does_not_justify() {
    let sealed = add_keyspace_seal(History::default(), "laps");
    sealed.add_at_least("laps:a", 1, Answer::Never).assert_passes(Check::PendingUntilClosed);
    History::default().add_at_least("laps:a", 1, Answer::Never).assert_violates(Check::PendingUntilClosed);
    let late_update = sealed.add_at_least("laps:a", 1, Answer::Never).add_acknowledged("laps:a", build_tally("1"));
    late_update.assert_violates(Check::OutcomesIncludeAcknowledged);
    sealed.begin_final_reads().add_at_least("laps:a", 1, Answer::Pending).assert_violates(Check::ClosedKeysBecomeFinal);

    add_outcome(&add_keyspace_seal(History::default(), "matches"), Answer::Never).assert_valid();
    let full_round = add_keyspace_seal(build_full_round(), "matches");
    add_outcome(&full_round, Answer::Never).assert_violates(Check::OutcomesIncludeAcknowledged);
}

#[test]
fn rejects_race_with_ambiguous_excess_or_missing_winners() {
    let keys = ["laps:a", "laps:b", "laps:c"];
    let history = keys.iter().fold(History::default(), |history, key| history.add_acknowledged(key, build_tally("1")));
    let check = Check::RaceWinnersAreIdentical;
    let first_page = add_race_page(&history.begin_final_reads(), &[("laps:b", 1)]);
    add_race_page(&add_race_page(&first_page, &[("laps:a", 2)]), &[]).assert_passes(check);
    add_race_page(&first_page, &[]).assert_violates(Check::FeedsAreComplete);
    for event in [("laps:a", 1), ("laps:b", 2), ("laps:c", 3)] {
        add_race_page(&first_page, &[event]).assert_violates(check);
    }
}

#[test]
fn counts_a_finisher_that_no_group_receives_among_the_winners() {
    let history = History::default().add_acknowledged("laps:old", build_tally("1"));
    let (trigger, group, (_, invoke_us, complete_us)) = ("race".into(), "payer".into(), history.get_next_position());
    let addition =
        GroupAddition { trigger, group, has_backfill: false, invoke_us, complete_us, outcome: Outcome::Acknowledged };
    let history = history.add_event(Event::GroupAddition(addition)).add_acknowledged("laps:a", build_tally("1"));
    let history = history.add_acknowledged("laps:b", build_tally("1")).begin_final_reads();
    add_race_page(&add_race_page(&history, &[("laps:a", 2)]), &[]).assert_passes(Check::FeedsAreComplete);
    add_race_page(&history, &[]).assert_violates(Check::FeedsAreComplete);
}

#[test]
fn counts_no_finisher_among_the_winners_that_another_group_must_receive() {
    let history = History::default().add_acknowledged("sprints:old", build_tally("1"));
    let (trigger, group, (_, invoke_us, complete_us)) = ("sprint".into(), "payer".into(), history.get_next_position());
    let addition =
        GroupAddition { trigger, group, has_backfill: false, invoke_us, complete_us, outcome: Outcome::Acknowledged };
    let history = history.add_event(Event::GroupAddition(addition)).add_acknowledged("sprints:a", build_tally("1"));
    // No page shows that `sprints:old` has won, although `auditor` would have to receive it.
    let request =
        Request::Feed { trigger: "sprint".into(), group: "payer".into(), shard_index: 0, shard_count: 1, scan_id: 1 };
    history.begin_final_reads().add_query(request, Answer::Feed(Vec::new())).assert_violates(Check::FeedsAreComplete);
}
