use latchdb_checker::Check;
use latchdb_checker::history::{Digest, Event, Operation};

use crate::builder::*;

const SECOND_US: u64 = 1_000_000;

fn build_quiesced_history() -> History {
    History::default().add_event(Event::Quiesce { time_us: SECOND_US, replicas: vec!["a".into(), "b".into()] })
}

/// Adds the digests of replicas `a`, `b` and so on.
fn add_digests(history: &History, time_s: u64, digests: &[&str]) -> History {
    ["a", "b"].into_iter().zip(digests).fold(history.clone(), |history, (replica, &digest)| {
        let (replica, digest, time_us) = (replica.into(), digest.into(), time_s * SECOND_US);
        history.add_event(Event::Digest(Digest { replica, invoke_us: time_us, complete_us: time_us, digest }))
    })
}

#[test]
fn measures_time_until_digests_are_equal() {
    let history = add_digests(&add_digests(&build_quiesced_history(), 2, &["1", "2"]), 11, &["2", "2"]);
    history.assert_passes(Check::DigestsConverge);
    assert_eq!(history.build_report().convergence_times_us, [10 * SECOND_US]);
}

#[test]
fn rejects_late_unequal_missing_or_diverging_digests() {
    let history = build_quiesced_history();
    add_digests(&history, 12, &["2", "2"]).assert_violates(Check::DigestsConverge);
    add_digests(&history, 5, &["1", "2"]).assert_violates(Check::DigestsConverge);
    add_digests(&history, 5, &["2"]).assert_violates(Check::DigestsConverge);
    add_digests(&history, 0, &["2", "2"]).assert_violates(Check::DigestsConverge);
    add_digests(&add_digests(&history, 5, &["2", "2"]), 20, &["3"]).assert_violates(Check::DigestsConverge);
}

#[test]
fn counts_deadline_from_heal() {
    let history = build_quiesced_history().add_event(Event::Fault { time_us: 0, description: "partition".into() });
    add_digests(&history, 5, &["2", "2"]).assert_violates(Check::DigestsConverge);
    let healed = history.add_event(Event::Heal { time_us: 30 * SECOND_US });
    add_digests(&healed, 39, &["2", "2"]).assert_valid();
    add_digests(&healed, 41, &["2", "2"]).assert_violates(Check::DigestsConverge);
}

#[test]
fn counts_deadline_from_last_update() {
    let mut history = build_quiesced_history().add_acknowledged("best:a", Operation::Max(1));
    let Some(Event::Update(update)) = history.events.last_mut() else { unreachable!() };
    (update.invoke_us, update.complete_us) = (7 * SECOND_US, 8 * SECOND_US);
    add_digests(&history, 17, &["2", "2"]).assert_valid();
    add_digests(&history, 19, &["2", "2"]).assert_violates(Check::DigestsConverge);
}
