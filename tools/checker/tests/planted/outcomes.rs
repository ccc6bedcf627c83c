use latchdb_checker::Check;
use latchdb_checker::history::{Answer, FinalValue, Operation, Request};

use crate::builder::*;

fn build_full_round() -> History {
    History::default().add_acknowledged("rounds:a", build_fill(0, "x")).add_acknowledged("rounds:a", build_fill(1, "y"))
}

fn add_conflicts(history: &History, slots: &[(u32, &[&str])]) -> History {
    let slots = slots.iter().map(|(index, values)| (*index, values.iter().map(|&value| value.into()).collect()));
    history.add_query(Request::Conflicts { key: "rounds:a".into() }, Answer::Conflicts(slots.collect()))
}

fn build_ranking(scores: &[(&str, i64)]) -> Answer {
    let entries = scores.iter().map(|&(member, score)| (member.into(), FinalValue::Integer(score)));
    Answer::Final(FinalValue::Entries(entries.collect()))
}

fn add_rank(history: &History, key: &str, member: &str, answer: Answer) -> History {
    history.add_query(Request::Rank { key: key.into(), path: vec![], member: member.into() }, answer)
}

#[test]
fn rejects_outcome_before_key_is_closed() {
    let round = History::default().add_acknowledged("rounds:a", build_fill(0, "x"));
    round.add_final("rounds:a", build_list(&["x", "y"])).assert_violates(Check::PendingUntilClosed);
    round.clone().add_refused("rounds:a", build_fill(0, "z"), "SEALED").assert_violates(Check::PendingUntilClosed);
    let disputed = round.add_acknowledged("rounds:a", build_fill(0, "z"));
    disputed.add_final("rounds:a", Answer::Conflict).assert_violates(Check::PendingUntilClosed);
    History::default().add_at_least("best:a", 1, Answer::Never).assert_violates(Check::PendingUntilClosed);
    build_full_round().add_final("rounds:a", build_list(&["x", "y"])).assert_passes(Check::PendingUntilClosed);
}

#[test]
fn rejects_sealed_round_that_omits_acknowledged_dispute() {
    let sealed = build_full_round().add_final("rounds:a", build_list(&["x", "y"]));
    sealed
        .clone()
        .add_refused("rounds:a", build_fill(1, "z"), "SEALED")
        .assert_passes(Check::OutcomesIncludeAcknowledged);
    sealed.add_acknowledged("rounds:a", build_fill(1, "z")).assert_violates(Check::OutcomesIncludeAcknowledged);
}

#[test]
fn rejects_outcomes_that_differ_between_replicas() {
    let history = build_full_round().add_unknown("rounds:a", build_fill(1, "z"));
    let conflict = history.add_final("rounds:a", Answer::Conflict);
    add_conflicts(&conflict, &[(1, &["y", "z"])]).assert_passes(Check::OutcomesAreIdentical);
    add_conflicts(&conflict, &[]).assert_violates(Check::OutcomesAreIdentical);
    conflict.add_final("rounds:a", build_list(&["x", "y"])).assert_violates(Check::OutcomesAreIdentical);

    let counter =
        History::default().add_unknown("shots:a", build_increment(5, 1)).add_unknown("shots:a", Operation::Seal);
    counter.add_final("shots:a", build_integer(0)).add_final("shots:a", build_integer(0)).assert_valid();
    let differing = counter.add_final("shots:a", build_integer(5)).add_final("shots:a", build_integer(0));
    differing.assert_violates(Check::OutcomesAreIdentical);
}

#[test]
fn rejects_invented_or_incomplete_conflict() {
    build_full_round().add_final("rounds:a", Answer::Conflict).assert_violates(Check::AnswersAreJustified);
    let history = build_full_round().add_acknowledged("rounds:a", build_fill(1, "z"));
    add_conflicts(&history, &[(1, &["w", "y", "z"])]).assert_violates(Check::AnswersAreJustified);
    add_conflicts(&history, &[(1, &["z", "y"])]).assert_violates(Check::RepliesAreWellFormed);
    for extra in [build_fill(1, "w"), build_fill(0, "w")] {
        let extended = history.clone().add_acknowledged("rounds:a", extra);
        add_conflicts(&extended, &[(1, &["y", "z"])]).assert_violates(Check::OutcomesIncludeAcknowledged);
    }
}

#[test]
fn rejects_no_after_or_before_yes() {
    let history =
        History::default().add_unknown("best:a", Operation::Max(9)).add_acknowledged("best:a", Operation::Seal);
    let with_yes = history.add_at_least("best:a", 8, Answer::Yes);
    with_yes.add_at_least("best:a", 10, Answer::Never).assert_passes(Check::YesExcludesNo);
    with_yes.add_at_least("best:a", 7, Answer::Never).assert_violates(Check::YesExcludesNo);
    with_yes.add_final("best:a", Answer::Final(FinalValue::Empty)).assert_violates(Check::YesExcludesNo);
    history
        .add_at_least("best:a", 8, Answer::Never)
        .add_at_least("best:a", 9, Answer::Yes)
        .assert_violates(Check::YesExcludesNo);
}

#[test]
fn rejects_final_maximum_that_nobody_wrote() {
    let history =
        History::default().add_unknown("best:a", Operation::Max(9)).add_acknowledged("best:a", Operation::Seal);
    history.add_final("best:a", build_integer(8)).assert_violates(Check::AnswersAreJustified);
}

#[test]
fn rejects_closed_key_that_stays_pending() {
    build_full_round().add_final("rounds:a", Answer::Pending).assert_valid();
    let converged = build_full_round().begin_final_reads();
    converged.add_final("rounds:a", build_list(&["x", "y"])).assert_passes(Check::ClosedKeysBecomeFinal);
    converged.add_final("rounds:a", Answer::Pending).assert_violates(Check::ClosedKeysBecomeFinal);
    let sealed = History::default().add_acknowledged("best:a", Operation::Seal).begin_final_reads();
    sealed.add_at_least("best:a", 1, Answer::Pending).assert_violates(Check::ClosedKeysBecomeFinal);
}

#[test]
fn checks_order_and_ranks_of_final_leaderboard() {
    let history = History::default()
        .add_acknowledged("board:a/cy", Operation::Max(9))
        .add_acknowledged("board:a/bob", Operation::Max(5))
        .add_acknowledged("board:a/ada", Operation::Max(5))
        .add_unknown("board:a/di", Operation::Max(7))
        .add_acknowledged("board:a", Operation::Seal);
    let add_ranking = |scores| history.add_final("board:a", build_ranking(scores));
    add_ranking(&[("cy", 9), ("bob", 5), ("ada", 5)]).assert_violates(Check::RepliesAreWellFormed);
    add_ranking(&[("cy", 9), ("ada", 5)]).assert_violates(Check::OutcomesIncludeAcknowledged);
    add_rank(&history, "board:a", "bob", Answer::Rank { rank: 2, score: 5 })
        .assert_violates(Check::OutcomesIncludeAcknowledged);
    add_rank(&history, "board:a", "bob", Answer::Rank { rank: 5, score: 5 })
        .assert_violates(Check::AnswersAreJustified);
    add_rank(&history, "board:a", "bob", Answer::Never).assert_violates(Check::OutcomesIncludeAcknowledged);

    let ranked = add_ranking(&[("cy", 9), ("ada", 5), ("bob", 5)]);
    add_rank(&add_rank(&ranked, "board:a", "bob", Answer::Rank { rank: 3, score: 5 }), "board:a", "di", Answer::Never)
        .assert_valid();
    add_rank(&ranked, "board:a", "bob", Answer::Rank { rank: 4, score: 5 })
        .assert_violates(Check::OutcomesAreIdentical);
    ranked.add_final("board:a/di", build_integer(7)).assert_violates(Check::OutcomesAreIdentical);
}

#[test]
fn rejects_ranks_of_several_tallies_at_their_cap() {
    let build_event = || Operation::Tally { event_id: "match".into(), amount: 1 };
    let single = History::default().add_acknowledged("quests:a/ada", build_event());
    let tied = single.clone().add_acknowledged("quests:a/bob", build_event());
    let [single, tied] = [single, tied].map(|history| history.add_acknowledged("quests:a", Operation::Seal));
    add_rank(&single, "quests:a", "ada", Answer::Rank { rank: 1, score: 1 }).assert_valid();
    add_rank(&tied, "quests:a", "ada", Answer::Rank { rank: 1, score: 1 })
        .assert_violates(Check::OutcomesIncludeAcknowledged);
    add_rank(&tied, "quests:a", "bob", Answer::Rank { rank: 2, score: 1 }).assert_violates(Check::RepliesAreWellFormed);
    tied.add_final("quests:a", build_ranking(&[("ada", 1), ("bob", 1)])).assert_violates(Check::RepliesAreWellFormed);
}

#[test]
fn accepts_only_displaced_members_as_missing_from_top() {
    let scores = [("ada", 9), ("bob", 7), ("cy", 7)];
    let history = scores.into_iter().fold(History::default(), |history, (member, score)| {
        history.add_acknowledged("podium:a", Operation::Score { member: member.into(), score })
    });
    let history = history.add_acknowledged("podium:a", Operation::Seal);
    let add_ranking = |scores| history.add_final("podium:a", build_ranking(scores));
    add_rank(&add_ranking(&scores[..2]), "podium:a", "cy", Answer::Never).assert_valid();
    add_ranking(&scores).assert_violates(Check::RepliesAreWellFormed);
    add_ranking(&scores[..1]).assert_violates(Check::OutcomesIncludeAcknowledged);
    add_ranking(&[("ada", 9), ("cy", 7)]).assert_violates(Check::OutcomesIncludeAcknowledged);
}

#[test]
fn compares_nested_final_value_with_updates() {
    let history = History::default()
        .add_acknowledged("players:p/ada/badges", Operation::Add { member: "gold".into() })
        .add_acknowledged("players:p", Operation::Seal);
    let add_player = |lap, badges: &[&str]| {
        let badges = FinalValue::List(badges.iter().map(|&badge| badge.into()).collect());
        let player = FinalValue::Entries(vec![("lap".into(), lap), ("badges".into(), badges)]);
        history.add_final("players:p", Answer::Final(FinalValue::Entries(vec![("ada".into(), player)])))
    };
    add_player(FinalValue::Empty, &["gold"]).add_final("players:p/bob/badges", build_list(&[])).assert_valid();
    add_player(FinalValue::Empty, &[]).assert_violates(Check::OutcomesIncludeAcknowledged);
    add_player(FinalValue::Integer(40), &["gold"]).assert_violates(Check::AnswersAreJustified);
}
