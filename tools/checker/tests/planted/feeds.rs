use latchdb_checker::Check;
use latchdb_checker::history::{
    Answer, DroppedFeed, Event, FeedEvent, GroupAddition, Operation, Outcome, Request, Retirement,
};

use crate::builder::*;

const PAYER: (&str, &str) = ("prize", "payer");

fn add_shard_page(history: &History, feed: (&str, &str), shard: (u32, u32), events: &[(&str, &str)]) -> History {
    let (trigger, group) = (feed.0.into(), feed.1.into());
    let request = Request::Feed { trigger, group, shard_index: shard.0, shard_count: shard.1, scan_id: 1 };
    let events =
        events.iter().map(|&(key, event_id)| FeedEvent { key: key.into(), event_id: event_id.into(), position: None });
    history.add_query(request, Answer::Feed(events.collect()))
}

fn add_page(history: &History, feed: (&str, &str), events: &[(&str, &str)]) -> History {
    add_shard_page(history, feed, (0, 1), events)
}

fn add_two_wins(history: History, key: &str) -> History {
    history.add_acknowledged(key, build_tally("m1")).add_acknowledged(key, build_tally("m2"))
}

fn add_retirement(history: History, preserves_events: bool) -> History {
    let (keyspace, outcome, (_, invoke_us, complete_us)) =
        ("wins".into(), Outcome::Acknowledged, history.get_next_position());
    history.add_event(Event::Retirement(Retirement {
        keyspace,
        dropped_feed: None,
        preserves_events,
        invoke_us,
        complete_us,
        outcome,
    }))
}

fn add_group_drop(history: History, group: &str, preserves_events: bool) -> History {
    let mut history = add_retirement(history, preserves_events);
    let Some(Event::Retirement(retirement)) = history.events.last_mut() else { unreachable!("it was just added") };
    retirement.dropped_feed = Some(DroppedFeed { trigger: PAYER.0.into(), group: Some(group.into()) });
    history
}

fn add_payer_group(history: History, has_backfill: bool, outcome: Outcome) -> History {
    let (trigger, group, (_, invoke_us, complete_us)) = (PAYER.0.into(), PAYER.1.into(), history.get_next_position());
    history.add_event(Event::GroupAddition(GroupAddition {
        trigger,
        group,
        has_backfill,
        invoke_us,
        complete_us,
        outcome,
    }))
}

fn add_final_scan(history: &History, events: &[(&str, &str)]) -> History {
    add_page(&add_page(&history.clone().begin_final_reads(), PAYER, events), PAYER, &[])
}

fn build_feed_ack() -> Operation {
    Operation::FeedAck { trigger: PAYER.0.into(), group: PAYER.1.into() }
}

#[test]
fn rejects_event_or_acknowledgement_before_trigger_fires() {
    let history = History::default().add_acknowledged("wins:a", build_tally("m1"));
    add_page(&history, PAYER, &[("wins:a", "e1")]).assert_violates(Check::FeedEventsAreJustified);
    add_page(&history, PAYER, &[("best:a", "e1")]).assert_violates(Check::FeedEventsAreJustified);
    history.clone().add_acknowledged("wins:a", build_feed_ack()).assert_violates(Check::FeedEventsAreJustified);
    add_page(&add_two_wins(history, "wins:a"), PAYER, &[("wins:a", "e1")]).assert_passes(Check::FeedEventsAreJustified);
}

#[test]
fn drop_removes_only_its_group_and_keeps_earlier_events() {
    let (fired, retired) = (add_two_wins(History::default(), "wins:a"), || Answer::Error("RETIRED".into()));
    add_group_drop(fired.clone(), "payer", true).assert_violates(Check::RetirementPreservesEvents);
    add_two_wins(add_group_drop(History::default(), "payer", true), "wins:a").assert_valid();
    let dropped = add_group_drop(fired.clone(), "payer", false);
    dropped.clone().add_refused("wins:a", build_feed_ack(), "RETIRED").assert_passes(Check::RetirementIsJustified);
    dropped.add_final("wins:a", retired()).assert_violates(Check::RetirementIsJustified);
    add_final_scan(&dropped, &[]).assert_violates(Check::RetirementPersists);
    add_final_scan(&add_group_drop(fired, "auditor", false), &[]).assert_violates(Check::FeedsAreComplete);
}

#[test]
fn rejects_scan_that_misses_fired_event() {
    let history = add_two_wins(History::default(), "wins:a");
    add_page(&history, PAYER, &[]).assert_valid();
    add_page(&add_page(&history, PAYER, &[("wins:a", "e1")]).begin_final_reads(), PAYER, &[])
        .assert_passes(Check::FeedsAreComplete);
    let first_shard = add_shard_page(&history.begin_final_reads(), PAYER, (0, 2), &[]);
    first_shard.assert_valid();
    add_shard_page(&first_shard, PAYER, (1, 2), &[]).assert_violates(Check::FeedsAreComplete);
}

#[test]
fn applies_acknowledgement_to_its_group_only() {
    let history =
        add_two_wins(History::default(), "wins:a").set_session(1).add_acknowledged("wins:a", build_feed_ack());
    add_page(&history, PAYER, &[("wins:a", "e1")]).assert_violates(Check::ReadYourWrites);
    let converged = history.begin_final_reads();
    add_page(&converged, PAYER, &[]).assert_valid();
    add_page(&converged, PAYER, &[("wins:a", "e1")]).assert_violates(Check::AcknowledgedUpdatesPersist);
    add_page(&converged, ("prize", "auditor"), &[]).assert_violates(Check::FeedsAreComplete);
}

#[test]
fn rejects_event_id_that_changes_or_repeats() {
    let history = add_two_wins(add_two_wins(History::default(), "wins:a"), "wins:b");
    let history = add_page(&history, PAYER, &[("wins:a", "e1")]);
    add_page(&history, PAYER, &[("wins:a", "e1"), ("wins:b", "e2")]).assert_passes(Check::FeedEventIdsAreStable);
    add_page(&history, PAYER, &[("wins:a", "e2")]).assert_violates(Check::FeedEventIdsAreStable);
    add_page(&history, PAYER, &[("wins:b", "e1")]).assert_violates(Check::FeedEventIdsAreStable);
}

#[test]
fn expects_exactly_one_outcome_feed_to_deliver_round() {
    let (sealed_feed, disputed_feed) = (("round_sealed", "brackets"), ("round_disputed", "referee"));
    let history = History::default()
        .add_acknowledged("rounds:a", build_fill(0, "x"))
        .add_acknowledged("rounds:a", build_fill(1, "y"))
        .begin_final_reads();
    add_page(&history, sealed_feed, &[]).assert_violates(Check::FeedsAreComplete);
    add_page(&history, disputed_feed, &[]).assert_valid();
    let disputed = history.clone().add_acknowledged("rounds:a", build_fill(1, "z"));
    add_page(&disputed, disputed_feed, &[]).assert_violates(Check::FeedsAreComplete);
    add_page(&disputed, sealed_feed, &[("rounds:a", "e1")]).assert_violates(Check::OutcomesIncludeAcknowledged);
    let undetermined =
        add_page(&history.add_unknown("rounds:a", build_fill(1, "z")), sealed_feed, &[("rounds:a", "e1")]);
    undetermined.assert_valid();
    add_page(&undetermined, disputed_feed, &[("rounds:a", "e2")]).assert_violates(Check::OutcomesAreIdentical);
}

#[test]
fn expects_retired_exactly_after_retirement() {
    let retired = Answer::Error("RETIRED".into());
    let history = add_two_wins(History::default(), "wins:a").begin_final_reads();
    history.add_at_least("wins:a", 1, retired.clone()).assert_violates(Check::RetirementIsJustified);
    let history = add_retirement(history, false);
    history.add_at_least("wins:a", 1, retired.clone()).assert_passes(Check::RetirementPersists);
    history.add_at_least("wins:a", 1, Answer::Yes).assert_violates(Check::RetirementPersists);
    history.add_at_least("best:a", 1, retired).assert_violates(Check::RetirementIsJustified);
}

#[test]
fn expects_only_new_events_in_a_group_without_backfill() {
    let history = add_payer_group(add_two_wins(History::default(), "wins:old"), false, Outcome::Acknowledged);
    let history = add_two_wins(history, "wins:new");
    add_final_scan(&history, &[("wins:new", "e2")]).assert_passes(Check::OldEventsAreExcluded);
    add_final_scan(&history, &[("wins:old", "e1"), ("wins:new", "e2")]).assert_violates(Check::OldEventsAreExcluded);
    add_final_scan(&history, &[]).assert_violates(Check::FeedsAreComplete);
}

#[test]
fn expects_old_events_once_an_addition_with_backfill_succeeds() {
    let history =
        add_payer_group(add_two_wins(History::default(), "wins:old"), false, Outcome::Unknown("UNKNOWN".into()));
    add_final_scan(&history, &[]).assert_valid();
    add_final_scan(&add_payer_group(history, true, Outcome::Acknowledged), &[])
        .assert_violates(Check::FeedsAreComplete);
}

#[test]
fn rejects_retirement_that_discards_an_event_without_permission() {
    let history = add_two_wins(History::default(), "wins:a").add_acknowledged("wins:a", build_feed_ack());
    add_retirement(history.clone(), false).assert_valid();
    add_retirement(history.clone(), true).assert_violates(Check::RetirementPreservesEvents);
    let history =
        history.add_unknown("wins:a", Operation::FeedAck { trigger: "prize".into(), group: "auditor".into() });
    add_retirement(history, true).assert_passes(Check::RetirementPreservesEvents);
}
