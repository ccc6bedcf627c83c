//! Rounds with `requires_seal`, disputes and rulings.

use latchdb_command::{Answer, ErrorCode, FinalValue, Operation, Path, Query, RegionSet, Ruling, Timestamp, Update};
use latchdb_schema::SchemaChange;
use latchdb_store::{KeyState, ValidationOutcome};

use crate::harness::{Batch, Outcome, Replica, create_fill, create_final_query, create_update};
use crate::recovery::acknowledge_old_events;

const SCHEMA: &str = r#"
    [keyspaces.matches]
    type = "slots(2)"
    requires_seal = true
    triggers.dispute = { disputed = true, groups = ["referee"] }
    triggers.result = { outcome = "decided", groups = ["brackets"] }
    [keyspaces.matches_eu]
    type = "slots(1)"
    home_region = "eu"
"#;
const KEY: &str = "matches:a";
const OUTCOME: Query<'static> = Query::Outcome { key: KEY.as_bytes(), cursor: None, count: None };

fn create_replica(region: u8) -> Replica {
    let mut replica = Replica::new(region);
    replica.extend_schema(SCHEMA, None);
    replica
}

/// Returns a replica at which `KEY` is closed at timestamp 5, with two values in slot 1.
fn create_disputed_replica(region: u8) -> Replica {
    let mut replica = create_replica(region);
    for operation in [create_fill(0, "ada"), create_fill(1, "bob"), create_fill(1, "cy"), Operation::Seal] {
        replica.commit_update(KEY, operation, 5);
    }
    replica
}

pub fn create_ruling(slots: &[(u32, &str)]) -> Operation<'static> {
    Operation::Rule(Ruling::pack(slots.iter().copied(), Box::leak(Box::default())))
}

pub fn create_list_answer(values: &[&str]) -> Result<Answer, ErrorCode> {
    Ok(Answer::Final(FinalValue::List(values.iter().map(|value| value.as_bytes().to_vec()).collect())))
}

fn prepare_ruling(replica: &mut Replica, value: &str, timestamp: Timestamp) -> Batch {
    let (batch, exceptions) = replica.prepare_batch(&[create_update(KEY, create_ruling(&[(1, value)]))], timestamp);
    assert_eq!(exceptions, [(0, ValidationOutcome::AwaitsRuling)]);
    batch
}

fn find_ruling_result(replica: &Replica, value: &str) -> Option<Result<(), ErrorCode>> {
    let update = Update { key: KEY.as_bytes(), path: Path::ROOT, operation: create_ruling(&[(1, value)]) };
    replica.find_ruling_result(&update).map(|result| result.map_err(|error| error.code))
}

#[test]
fn round_closes_at_the_later_of_its_earliest_seal_and_its_last_slot() {
    let get_state = |replica: &Replica| replica.describe_key(KEY.as_bytes()).unwrap().state;
    for (fill_timestamp, seal_timestamps, close_timestamp) in [(3, [9, 7], 7), (8, [9, 2], 8)] {
        let mut replica = create_replica(0);
        replica.commit_update(KEY, Operation::Seal, seal_timestamps[0]);
        replica.commit_update(KEY, create_fill(0, "ada"), 1);
        assert_eq!(get_state(&replica), KeyState::Open { missing_slots: vec![1] });
        assert_eq!(replica.run_query(&Query::Filled { key: KEY.as_bytes() }), Ok(Answer::Filled(vec![0])));
        replica.commit_update(KEY, create_fill(1, "bob"), fill_timestamp);
        replica.apply_batches([&create_replica(1).commit_update(KEY, Operation::Seal, seal_timestamps[1])]);
        assert_eq!(get_state(&replica), KeyState::Closed { close_timestamp, home_region: None });
        replica.finalize_keys(close_timestamp);
        assert_eq!(replica.run_query(&create_final_query(KEY)), create_list_answer(&["ada", "bob"]));
        assert_eq!(replica.run_query(&OUTCOME), create_list_answer(&["ada", "bob"]));
        assert_eq!(replica.read_feed("result", "brackets"), [KEY]);
    }
}

#[test]
fn full_round_without_a_seal_reports_a_late_contradiction() {
    let mut replica = create_replica(0);
    replica.commit_update(KEY, create_fill(0, "ada"), 1);
    replica.commit_update(KEY, create_fill(1, "bob"), 2);
    replica.finalize_keys(10);
    let disputed = Query::Disputed { key: KEY.as_bytes() };
    assert_eq!(replica.run_query(&disputed), Ok(Answer::Disputed(vec![])));
    assert_eq!(replica.run_query(&OUTCOME), Ok(Answer::Pending));
    assert_eq!(
        replica.validate_update(create_update(KEY, create_fill(2, ""))),
        Outcome::Rejected(ErrorCode::Malformed)
    );
    replica.commit_update(KEY, create_fill(1, "cy"), 11);
    assert_eq!(replica.run_query(&disputed), Ok(Answer::Disputed(vec![1])));
    assert_eq!(replica.read_feed("dispute", "referee"), [KEY]);
    replica.context.is_admitted_globally = false;
    assert_eq!(replica.validate_update(create_update(KEY, Operation::Seal)), Outcome::Deferred);
}

#[test]
fn ruling_needs_a_final_conflict_its_exact_slots_and_an_admitted_stream() {
    let mut replica = create_disputed_replica(1);
    let validate_ruling = |replica: &mut Replica, key: &str, slots: &[(u32, &str)]| {
        replica.validate_update(create_update(key, create_ruling(slots)))
    };
    assert_eq!(validate_ruling(&mut replica, KEY, &[(1, "cy")]), Outcome::Rejected(ErrorCode::Lagging));
    replica.commit_updates(&[0, 1].map(|index| create_update("rounds:a", create_fill(index, "ada"))), 5);
    replica.finalize_keys(5);
    for (key, slots, expected) in [
        (KEY, &[(0, "cy")][..], Outcome::Rejected(ErrorCode::Malformed)),
        (KEY, &[(0, "ada"), (1, "cy")], Outcome::Rejected(ErrorCode::Malformed)),
        ("rounds:a", &[(1, "ada")], Outcome::Rejected(ErrorCode::Malformed)),
        ("wins:a", &[(1, "cy")], Outcome::Rejected(ErrorCode::WrongType)),
        ("matches_eu:a", &[(0, "cy")], Outcome::Forwarded(0)),
        (KEY, &[(1, "forfeit")], Outcome::AwaitsRuling),
    ] {
        assert_eq!(validate_ruling(&mut replica, key, slots), expected, "{key} {slots:?}");
    }
    replica.context.is_admitted_globally = false;
    assert_eq!(validate_ruling(&mut replica, KEY, &[(1, "cy")]), Outcome::Deferred);
}

#[test]
fn ruling_is_refused_after_the_home_region_is_destroyed() {
    let mut replica = create_replica(0);
    let fills = ["ada", "bob"].map(|value| Operation::ConcurrentFill { index: 0, value: value.as_bytes() });
    replica.commit_updates(&fills.map(|fill| create_update("matches_eu:a", fill)), 5);
    replica.advance_finality(5, &[Timestamp::MAX]);
    let ruling = create_update("matches_eu:a", create_ruling(&[(0, "ada")]));
    assert_eq!(replica.validate_update(ruling), Outcome::Rejected(ErrorCode::Refused));
}

#[test]
fn lowest_ruling_wins_in_any_order_once_the_watermark_has_reached_it() {
    let mut origin = create_disputed_replica(0);
    origin.finalize_keys(5);
    let batches = [("ada", 9), ("eve", 8), ("bob", 8)].map(|(value, time)| prepare_ruling(&mut origin, value, time));
    let acknowledgement = create_update(KEY, Operation::FeedAck { trigger: "result", group: "brackets" });
    let digests = [[0, 1, 2], [2, 1, 0], [1, 0, 2]].map(|order| {
        let mut replica = create_disputed_replica(1);
        replica.finalize_keys(7);
        for index in order {
            replica.apply_batches([&batches[index]]);
            assert_eq!((replica.run_query(&OUTCOME), find_ruling_result(&replica, "bob")), (Ok(Answer::Pending), None));
        }
        assert_eq!(replica.validate_update(acknowledgement.clone()), Outcome::Rejected(ErrorCode::Lagging));
        let (_, watches) = replica.watch_query(&OUTCOME);
        replica.finalize_keys(8);
        assert_eq!(replica.take_triggered_watches(), watches);
        assert_eq!(replica.run_query(&OUTCOME), create_list_answer(&["ada", "bob"]));
        assert_eq!(replica.run_query(&create_final_query(KEY)), Err(ErrorCode::Conflict));
        let results = ["bob", "cy"].map(|value| find_ruling_result(&replica, value));
        assert_eq!(results, [Some(Ok(())), Some(Err(ErrorCode::Sealed))]);
        assert_eq!(replica.read_feed("result", "brackets"), [KEY]);
        assert!(prepare_ruling(&mut replica, "cy", 10).payload.is_empty());
        replica.compute_digest()
    });
    assert_eq!(digests, [digests[0]; 3]);
    assert_ne!(origin.compute_digest(), digests[0]);
}

#[test]
fn ruling_travels_in_point_in_time_snapshots_and_is_freed_with_its_keyspace() {
    let mut source = create_disputed_replica(0);
    source.finalize_keys(5);
    let (epoch, initial_digest) = (source.advance_epoch(), source.compute_digest());
    let (earlier_scan, mut earlier_chunks) = (source.begin_snapshot(0), Vec::new());
    let batch = prepare_ruling(&mut source, &"x".repeat(60_000), 8);
    source.apply_batches([&batch]);
    source.finish_snapshot(earlier_scan, &mut earlier_chunks);

    let mut copy = create_replica(1);
    copy.install_snapshot(&earlier_chunks, RegionSet::ALL);
    assert_eq!(copy.compute_digest(), initial_digest);
    let initial_bytes = copy.get_statistics().memory_bytes;
    copy.install_snapshot(&source.take_snapshot(epoch), RegionSet::ALL);
    copy.finalize_keys(8);
    assert_eq!(copy.compute_digest(), source.compute_digest());
    assert_eq!(copy.read_feed("result", "brackets"), [KEY]);
    let later_epoch = source.advance_epoch();
    assert!(source.take_snapshot(later_epoch).concat().len() < 60_000);

    assert!(copy.get_statistics().memory_bytes > initial_bytes + 60_000);
    copy.retire_keyspace("matches");
    copy.finish_maintenance();
    assert!(copy.get_statistics().memory_bytes < initial_bytes);
}

#[test]
fn repeated_ruling_is_logged_again_once_it_has_won() {
    let mut replica = create_disputed_replica(0);
    replica.finalize_keys(5);
    let ruling = prepare_ruling(&mut replica, "bob", 7);
    replica.apply_batches([&ruling]);
    replica.context.is_state_durable = false;
    let build_request = |value| [create_update(KEY, create_ruling(&[(1, value)]))];
    let late = ValidationOutcome::Late { close_timestamp: 7, has_home_region: false };
    assert_eq!(replica.prepare_batch(&build_request("bob"), 8).1, [(0, late)]);
    replica.finalize_keys(7);
    assert!(prepare_ruling(&mut replica, "cy", 8).payload.is_empty());
    let (repetition, exceptions) = replica.prepare_batch(&build_request("bob"), 8);
    assert_eq!(exceptions, [(0, ValidationOutcome::RepeatsRuling)]);

    let mut restarted = create_disputed_replica(0);
    restarted.apply_batches([&repetition]);
    restarted.finalize_keys(8);
    assert_eq!(restarted.run_query(&OUTCOME), create_list_answer(&["ada", "bob"]));
}

#[test]
fn ruling_that_outlives_its_results_decides_no_other_dispute() {
    let mut lost = create_disputed_replica(0);
    lost.finalize_keys(5);
    let stale = prepare_ruling(&mut lost, "cy", 6);
    let [mut origin, mut peer] = [0, 1].map(create_replica);
    for replica in [&mut origin, &mut peer] {
        replica.enable_ruling_replacement();
        replica.apply_batches([&stale]);
        for operation in [create_fill(0, "ada"), create_fill(0, "eve"), create_fill(1, "bob"), Operation::Seal] {
            replica.commit_update(KEY, operation, 7);
        }
        replica.finalize_keys(7);
        assert_eq!(replica.run_query(&OUTCOME), Ok(Answer::Pending));
        assert_eq!(replica.read_feed("result", "brackets"), [""; 0]);
    }
    let batches = [(&mut origin, "eve", 8), (&mut peer, "ada", 9)].map(|(replica, value, timestamp)| {
        replica.prepare_batch(&[create_update(KEY, create_ruling(&[(0, value)]))], timestamp).0
    });
    origin.apply_batches(&batches);
    peer.apply_batches(batches.iter().rev());
    for replica in [&mut origin, &mut peer] {
        assert_eq!(replica.run_query(&OUTCOME), Ok(Answer::Pending));
        replica.finalize_keys(9);
        assert_eq!(replica.run_query(&OUTCOME), create_list_answer(&["eve", "bob"]));
        assert_eq!(replica.read_feed("result", "brackets"), [KEY]);
    }
    let update = Update { key: KEY.as_bytes(), path: Path::ROOT, operation: create_ruling(&[(0, "eve")]) };
    assert_eq!(origin.find_ruling_result(&update), Some(Ok(())));
}

#[test]
fn group_without_backfill_after_a_restore_skips_a_ruling_only_if_it_is_acknowledged_or_in_the_backup() {
    let mut replica = create_disputed_replica(0);
    let dispute_round = |replica: &mut Replica, key, timestamp| {
        for operation in [create_fill(0, "ada"), create_fill(1, "bob"), create_fill(1, "cy"), Operation::Seal] {
            replica.commit_update(key, operation, timestamp);
        }
    };
    replica.finalize_keys(5);
    let (batch, _) = replica.prepare_batch(&[create_update(KEY, create_ruling(&[(1, "cy")]))], 6);
    replica.apply_batches([&batch]);
    let watermarks = replica.list_keyspace_watermarks();
    replica.suspend_finality(1, watermarks);
    ["matches:ruled-before", "matches:ruled-after"].into_iter().for_each(|key| dispute_round(&mut replica, key, 7));
    replica.extend_schema(&SCHEMA.replace(r#"["brackets"]"#, r#"["brackets", "late"]"#), Some(false));
    assert_eq!(acknowledge_old_events(&mut replica, 8), [KEY]);
    let activation = SchemaChange::ActivateGroup { trigger: "result".into(), group: "late".into() };
    replica.apply_schema_change(&activation).unwrap();
    let acknowledgement = Operation::FeedAck { trigger: "result", group: "late" };
    replica.commit_update("matches:ruled-before", acknowledgement, 9);
    let undisputed = create_update("matches:empty", acknowledgement);
    assert_eq!(replica.validate_update(undisputed), Outcome::Rejected(ErrorCode::Lagging));

    replica.set_suspension_end(10);
    replica.finalize_keys(10);
    let rulings =
        ["matches:ruled-before", "matches:ruled-after"].map(|key| create_update(key, create_ruling(&[(1, "cy")])));
    let (batch, _) = replica.prepare_batch(&rulings, 11);
    replica.apply_batches([&batch]);
    replica.finalize_keys(11);
    assert_eq!(replica.read_feed("result", "late"), ["matches:ruled-after"]);
}

/// Adds the group `late` without backfill after a restore, and rules on a round that was closed before. Returns its events.
fn list_events_of_replayed_dispute(is_disputed_before_group: bool) -> Vec<String> {
    let mut replica = create_replica(0);
    let watermarks = replica.list_keyspace_watermarks();
    replica.suspend_finality(1, watermarks);
    for operation in [create_fill(0, "ada"), create_fill(1, "bob"), Operation::Seal] {
        replica.commit_update(KEY, operation, 5);
    }
    if is_disputed_before_group {
        replica.commit_update(KEY, create_fill(1, "cy"), 6);
    }
    replica.extend_schema(&SCHEMA.replace(r#"["brackets"]"#, r#"["brackets", "late"]"#), Some(false));
    acknowledge_old_events(&mut replica, 7);
    let activation = SchemaChange::ActivateGroup { trigger: "result".into(), group: "late".into() };
    replica.apply_schema_change(&activation).unwrap();
    replica.commit_update(KEY, create_fill(1, "cy"), 8);
    replica.set_suspension_end(10);
    replica.finalize_keys(10);
    let (batch, _) = replica.prepare_batch(&[create_update(KEY, create_ruling(&[(1, "cy")]))], 11);
    replica.apply_batches([&batch]);
    replica.finalize_keys(11);
    assert_eq!(replica.read_feed("result", "brackets"), [KEY]);
    replica.read_feed("result", "late")
}

#[test]
fn group_without_backfill_gets_the_ruling_of_a_dispute_that_is_replayed_before_it() {
    assert_eq!(list_events_of_replayed_dispute(true), [KEY]);
}

#[test]
#[should_panic(expected = "the group lacks the event")]
fn group_without_backfill_gets_the_ruling_of_a_dispute_that_is_replayed_after_it() {
    assert_eq!(list_events_of_replayed_dispute(false), [KEY], "the group lacks the event");
}
