//! Rules and derived keyspaces.

use latchdb_checker::history::*;
use latchdb_checker::{Check, Schema, check_events};

use crate::builder::*;

const RULE_SCHEMA: &str = r#"
[keyspaces.results]
type = "slots(1)"
triggers.count = { outcome = "decided", updates = [{ key = "wins:{value.winner}", event_id = "{name}/{index}" }] }

[keyspaces.wins]
type = "tally"
derived = true
triggers.veteran = { at_least = 1, updates = [{ key = "badges:{name}", member = "veteran" }] }

[keyspaces.badges]
type = "set"
"#;
const ADA: &str = r#"{"winner":"ada"}"#;
const EVE: &str = r#"{"winner":"eve"}"#;

fn list_violated_checks(history: &History) -> Vec<Check> {
    let report = check_events(&Schema::parse(RULE_SCHEMA).unwrap(), &history.events).unwrap();
    report.counts.iter().filter(|counts| counts.violation_count > 0).map(|counts| counts.check).collect()
}

fn build_dispute() -> History {
    History::default()
        .add_acknowledged("results:1", build_fill(0, ADA))
        .add_acknowledged("results:1", build_fill(0, EVE))
}

fn build_ruled_dispute() -> History {
    build_dispute().add_acknowledged("results:1", Operation::Rule { slots: vec![(0, ADA.into())] })
}

fn seal_results(history: History) -> History {
    let (_, invoke_us, complete_us) = history.get_next_position();
    let seal = KeyspaceSeal { keyspace: "results".into(), invoke_us, complete_us, outcome: Outcome::Acknowledged };
    history.add_event(Event::KeyspaceSeal(seal))
}

#[test]
fn only_the_ruled_winner_of_a_dispute_has_a_win() {
    for (history, key, expected) in [
        (build_ruled_dispute(), "wins:ada", &[][..]),
        (build_ruled_dispute(), "badges:ada", &[]),
        (build_ruled_dispute(), "wins:eve", &[Check::AnswersAreJustified]),
        (build_ruled_dispute(), "badges:eve", &[Check::AnswersAreJustified]),
        (build_dispute(), "wins:ada", &[Check::AnswersAreJustified]),
    ] {
        assert_eq!(list_violated_checks(&history.add_at_least(key, 1, Answer::Yes)), expected, "{key}");
    }
}

#[test]
fn repeated_result_counts_once() {
    let history = History::default()
        .add_acknowledged("results:1", build_fill(0, ADA))
        .add_unknown("results:1", build_fill(0, ADA));
    assert!(list_violated_checks(&history.add_at_least("wins:ada", 1, Answer::Yes)).is_empty());
    assert_eq!(list_violated_checks(&history.add_at_least("wins:ada", 2, Answer::Yes)), [Check::AnswersAreJustified]);
}

#[test]
fn derived_value_is_final_only_after_its_source_and_has_every_decided_result() {
    let sealed = seal_results(build_ruled_dispute());
    assert!(list_violated_checks(&sealed.add_final("wins:ada", build_integer(1))).is_empty());
    assert!(!list_violated_checks(&sealed.add_final("wins:ada", build_integer(0))).is_empty());
    assert_eq!(
        list_violated_checks(&build_ruled_dispute().add_final("wins:ada", build_integer(1))),
        [Check::PendingUntilClosed]
    );
}

#[test]
fn derived_keyspace_acknowledges_no_update_of_a_client() {
    let history = History::default().add_acknowledged("wins:ada", build_tally("1"));
    assert_eq!(list_violated_checks(&history), [Check::RepliesAreWellFormed]);
}
