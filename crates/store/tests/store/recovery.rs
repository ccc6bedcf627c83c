//! The hold after a restore, previews of uncommitted batches, and moves.

use std::ops::ControlFlow;

use latchdb_command::{Answer, ErrorCode, FinalValue, Operation};
use latchdb_schema::SchemaChange;
use latchdb_store::{MoveCursor, UpdateBatch};

use crate::harness::{
    Batch, Outcome, REGION_NAMES, Replica, create_feed_query, create_fill, create_final_query, create_increment,
    create_tally, create_update,
};

#[test]
fn hold_accepts_updates_to_closed_keys_until_its_release_key_closes() {
    let mut replica = Replica::new(0);
    replica.commit_update("prizes:final", Operation::Seal, 1);
    replica.finalize_keys(1);
    replica.commit_update("prizes:closed", Operation::Seal, 2);
    let watermarks = replica.list_keyspace_watermarks();
    replica.suspend_finality(1, watermarks);
    replica.finalize_keys(3);
    let read_final = |replica: &mut Replica, key| replica.run_query(&create_final_query(key));
    assert_eq!(read_final(&mut replica, "prizes:final"), Ok(Answer::Final(FinalValue::Integer(0))));
    let validate_tally = |replica: &mut Replica, key| replica.validate_update(create_update(key, create_tally("b")));
    assert_eq!(validate_tally(&mut replica, "prizes:final"), Outcome::Rejected(ErrorCode::Sealed));
    let (replay, _) = replica.prepare_batch(&[create_update("prizes:closed", create_tally("a"))], 4);

    let release_key = String::from_utf8(replica.get_suspension_release_key().unwrap().to_vec()).unwrap();
    replica.context.is_privileged = true;
    replica.commit_update(&release_key, create_fill(0, ""), 6);
    replica.finalize_keys(5);
    assert_eq!(validate_tally(&mut replica, "prizes:closed"), Outcome::Deferred);
    assert_eq!(read_final(&mut replica, "prizes:closed"), Ok(Answer::Pending));
    replica.apply_batches([&replay]);
    replica.finalize_keys(6);
    assert_eq!(read_final(&mut replica, "prizes:closed"), Ok(Answer::Final(FinalValue::Integer(1))));

    // The release key of one hold does not end the next.
    replica.suspend_finality(2, Vec::new());
    replica.finalize_keys(7);
    assert!(replica.get_suspension_release_key().is_some());
}

#[test]
fn hold_with_a_logged_end_ends_only_with_it_and_even_without_its_release_key() {
    let [mut replica, mut survivor] = [0, 1].map(Replica::new);
    for replica in [&mut replica, &mut survivor] {
        replica.suspend_finality(1, Vec::new());
        replica.set_suspension_end(u64::MAX);
        replica.commit_update("prizes:closed", Operation::Seal, 2);
    }
    let release_key = String::from_utf8(replica.get_suspension_release_key().unwrap().to_vec()).unwrap();
    replica.context.is_privileged = true;
    replica.commit_update(&release_key, create_fill(0, ""), 6);
    assert_eq!(replica.find_unrecorded_suspension_end(), None);
    replica.finalize_keys(7);
    assert_eq!(replica.run_query(&create_final_query("prizes:closed")), Ok(Answer::Pending));

    survivor.set_suspension_end(replica.find_unrecorded_suspension_end().unwrap());
    survivor.finalize_keys(5);
    assert_eq!(survivor.validate_update(create_update("prizes:closed", create_tally("a"))), Outcome::Deferred);
    assert_eq!(survivor.run_query(&create_final_query("prizes:closed")), Ok(Answer::Pending));
    survivor.finalize_keys(6);
    assert_eq!(survivor.run_query(&create_final_query("prizes:closed")), Ok(Answer::Final(FinalValue::Integer(0))));
}

#[test]
fn hold_does_not_reopen_a_key_that_was_final_in_the_backup() {
    let mut original = Replica::new(0);
    original.commit_update("prizes:final", Operation::Seal, 1);
    original.finalize_keys(1);
    let mut restored = Replica::from_snapshot(0, &original.take_snapshot(0));
    restored.suspend_finality(1, original.list_keyspace_watermarks());
    assert_eq!(restored.validate_update(create_update("prizes:final", create_tally("b"))), Outcome::Deferred);
}

#[test]
fn snapshot_joined_with_preview_equals_the_applied_state() {
    let mut replica = Replica::new(0);
    let create_updates = |first_sequence, event_id, index| {
        [
            create_update("shots:a", create_increment(0, first_sequence, 5)),
            create_update("spend:a", create_increment(0, first_sequence + 1, 7)),
            create_update("wins:a", create_tally(event_id)),
            create_update("rounds:a", create_fill(index, "x")),
            create_update(format!("best:{index}"), Operation::Max(1)),
        ]
    };
    replica.commit_updates(&create_updates(1, "a", 0), 1);
    let (batch, _) = replica.prepare_batch(&create_updates(3, "b", 1), 2);
    let (mut preview, digest) = (Replica::new(0), replica.compute_digest());
    let previewed = UpdateBatch { region: batch.region, timestamp: batch.timestamp, payload: &batch.payload };
    assert_eq!(replica.preview_batches(&[previewed], &mut preview).unwrap(), 1);
    assert_eq!(replica.compute_digest(), digest);
    let mut joined = Replica::from_snapshot(0, &[preview.take_snapshot(0), replica.take_snapshot(0)].concat());
    replica.apply_batches([&batch]);
    assert_eq!(joined.compute_digest(), replica.compute_digest());
    assert_eq!(
        joined.validate_update(create_update("shots:a", create_increment(0, 3, 5))),
        Outcome::Rejected(ErrorCode::Duplicate)
    );
}

fn begin_move(replica: &mut Replica, source: &str, settings: &str) -> Result<(), String> {
    let text = format!("keyspaces.moved = {{ {settings} }}");
    let changes = replica.get_schema().plan_move(source, "moved", &text, &REGION_NAMES.map(str::to_owned));
    replica.apply_schema_change(&changes.map_err(|error| error.to_string())?[0]).unwrap();
    Ok(())
}

/// Returns one batch for each update of the copy.
fn copy_keys(replica: &mut Replica, source: &str, timestamp: u64) -> Vec<Batch> {
    let (schema, mut cursor, mut batches) = (replica.get_schema().clone(), MoveCursor::default(), Vec::new());
    let (destination, source) =
        (schema.find_move_destination(source).unwrap(), schema.find_keyspace(source.as_bytes()));
    replica.context.is_privileged = true;
    while let Some(updates) = replica.read_moved_keys(source.unwrap(), destination, &mut cursor).unwrap() {
        for update in Box::leak(Box::new(updates)).iter() {
            batches.push(replica.commit_updates(&[create_update(update.key, update.operation)], timestamp));
        }
    }
    replica.context.is_privileged = false;
    batches
}

#[test]
fn destination_of_move_gives_no_final_answer_or_event_before_the_whole_copy_is_applied() {
    let mut mover = Replica::new(0);
    let events = (0..10_000).map(|index| create_update("prizes:large", create_tally(index.to_string().leak())));
    mover.commit_updates(&Vec::from_iter(events), 1);
    mover.commit_updates(&["prizes:large", "prizes:unpaid"].map(|key| create_update(key, Operation::Seal)), 2);
    mover.advance_finality(2, &[]);
    mover.commit_update("prizes:large", Operation::FeedAck { trigger: "closed", group: "ledger" }, 3);
    let feed_query = create_feed_query("closed", "ledger", b"", 10);
    let mut expected_events = mover.read_page(&feed_query).1;
    expected_events[0].key = b"moved:unpaid".to_vec();

    let mut follower = Replica::new(1);
    for replica in [&mut mover, &mut follower] {
        begin_move(replica, "prizes", "type = 'tally', sealable = true, home_region = 'us'").unwrap();
    }
    let refused = Outcome::Rejected(ErrorCode::Refused);
    assert_eq!(mover.validate_update(create_update("prizes:late", create_tally("a"))), refused);
    assert_eq!(mover.validate_update(create_update("moved:a", Operation::Join { payload: &[0, 0] })), refused);
    let batches = copy_keys(&mut mover, "prizes", 5);
    assert!(batches.len() > 4);
    follower.apply_schema_change(&SchemaChange::FinishMove { source: "prizes".into(), copy_timestamp: 5 }).unwrap();
    follower.apply_batches(&batches[..2]);
    follower.advance_finality(4, &[9; 3]);
    assert_eq!(follower.run_query(&create_final_query("moved:large")), Err(ErrorCode::Lagging));
    assert_eq!(follower.check_at_least("moved:large", 1), Ok(Answer::Yes));
    assert_eq!(follower.check_at_least("moved:large", 10_000), Err(ErrorCode::Lagging));
    assert_eq!(follower.find_incomplete_destination().unwrap().name, "moved");
    assert_eq!(follower.run_query(&feed_query), Err(ErrorCode::Refused));
    assert_eq!(follower.validate_update(create_update("moved:unpaid", create_tally("a"))), refused);

    follower.apply_batches(&batches);
    follower.finalize_keys(5);
    assert_eq!(follower.run_query(&create_final_query("moved:large")), Ok(Answer::Final(FinalValue::Integer(10_000))));
    assert_eq!(follower.read_page(&feed_query).1, expected_events);
    assert_eq!(follower.check_at_least("moved:absent", 1), Ok(Answer::Pending));
    assert!(follower.find_incomplete_destination().is_none());
    let join = create_update("moved:a", Operation::Join { payload: &[0, 0] });
    assert_eq!(follower.validate_update(join), Outcome::Rejected(ErrorCode::Malformed));
}

#[test]
fn moves_inline_numbers_to_either_layout() {
    for settings in ["type = 'max'", "type = 'max', sealable = true"] {
        let mut replica = Replica::new(0);
        replica.commit_update("best:a", Operation::Max(-7), 1);
        begin_move(&mut replica, "best", settings).unwrap();
        copy_keys(&mut replica, "best", 2);
        replica.apply_schema_change(&SchemaChange::FinishMove { source: "best".into(), copy_timestamp: 2 }).unwrap();
        replica.finalize_keys(2);
        replica.assert_total("moved:a", -7);
    }
}

#[test]
fn rejects_move_that_would_change_an_answer() {
    for (source, settings, expected) in [
        ("shots", "type = 'counter'", "has a counter"),
        ("rounds", "type = 'slots(3)'", "cannot become slots(3)"),
        ("prizes", "type = 'tally'", "needs sealable = true"),
        ("wins", "type = 'tally(2)'", "trigger \"prize\""),
        ("wins", "type = 'tally', triggers.prize = { at_least = 4 }", "cannot change"),
        ("wins", "type = 'tally', triggers.other = { at_least = 4 }", "has a new trigger or group"),
    ] {
        let error = begin_move(&mut Replica::new(0), source, settings).unwrap_err();
        assert!(error.contains(expected), "{error}");
    }
    let mut replica = Replica::new(0);
    let find_key = |replica: &Replica, source: &str, destination_type: &str| {
        let source = replica.get_schema().find_keyspace(source.as_bytes()).unwrap();
        let mut destination = source.clone();
        destination.lattice_type = destination_type.parse().unwrap();
        replica.find_inconvertible_key(source, &destination, false, &mut MoveCursor::default())
    };
    for (name, is_full) in [("a", false), ("b", true)] {
        replica.commit_update("wins:a", Operation::Tally { event_id: name.as_bytes(), amount: 2 }, 1);
        replica.commit_update("podium:a", Operation::Score { member: name.as_bytes(), score: 1 }, 1);
        for (source, destination_type) in [("wins", "tally(5)"), ("podium", "top(3)"), ("podium", "top(1)")] {
            let expected = is_full.then(|| format!("{source}:a").into_bytes());
            assert_eq!(find_key(&replica, source, destination_type), ControlFlow::Break(expected));
        }
    }
}

/// Acknowledges the old events of the inactive groups, and returns their keys.
pub fn acknowledge_old_events(replica: &mut Replica, timestamp: u64) -> Vec<String> {
    replica.finish_maintenance();
    let (group_indexes, mut keys) = (replica.list_marking_groups(), Vec::new());
    replica.context.is_privileged = true;
    for _ in 0..100 {
        let Some(updates) = replica.list_old_events(&group_indexes) else { continue };
        let updates = Box::leak(Box::new(updates)).iter();
        let updates = Vec::from_iter(updates.map(|update| create_update(update.key, update.operation)));
        if updates.is_empty() {
            replica.context.is_privileged = false;
            return keys;
        }
        replica.commit_updates(&updates, timestamp);
        keys.extend(updates.into_iter().map(|update| String::from_utf8(update.key).unwrap()));
    }
    panic!("list_old_events does not end during the suspension");
}

#[test]
fn group_without_backfill_skips_the_closed_keys_of_a_suspension_in_any_order_of_arrival() {
    let [mut replica, mut uninformed] = [0, 1].map(Replica::new);
    replica.suspend_finality(1, Vec::new());
    for (timestamp, key_count) in [(2, 9000), (3, 9000), (4, 1)] {
        let seals = (0..key_count).map(|index| create_update(format!("prizes:{timestamp}-{index}"), Operation::Seal));
        replica.commit_updates(&Vec::from_iter(seals), timestamp);
    }
    let group = "keyspaces.prizes = { type = 'tally', sealable = true, triggers.closed = { outcome = 'sealed', groups = ['late'] } }";
    replica.extend_schema(group, Some(false));
    replica.commit_update("prizes:new", Operation::Seal, 5);
    assert_eq!(acknowledge_old_events(&mut replica, 6).len(), 18_001);
    replica.apply_batches([&uninformed.commit_update("prizes:delayed", Operation::Seal, 1)]);
    assert_eq!(acknowledge_old_events(&mut replica, 7), ["prizes:delayed"]);

    let activation = SchemaChange::ActivateGroup { trigger: "closed".into(), group: "late".into() };
    replica.apply_schema_change(&activation).unwrap();
    replica.set_suspension_end(8);
    replica.finalize_keys(8);
    assert_eq!(replica.read_feed("closed", "late"), ["prizes:new"]);
}

#[test]
fn move_during_a_suspension_keeps_final_keys_final_and_closed_keys_replayable() {
    let mut replica = Replica::new(0);
    replica.commit_update("prizes:final", Operation::Seal, 1);
    replica.finalize_keys(1);
    replica.commit_update("prizes:closed", Operation::Seal, 2);
    let watermarks = replica.list_keyspace_watermarks();
    replica.suspend_finality(1, watermarks);
    begin_move(&mut replica, "prizes", "type = 'tally', sealable = true").unwrap();
    copy_keys(&mut replica, "prizes", 3);
    replica.apply_schema_change(&SchemaChange::FinishMove { source: "prizes".into(), copy_timestamp: 3 }).unwrap();
    replica.finalize_keys(4);
    assert_eq!(replica.run_query(&create_final_query("moved:final")), Ok(Answer::Final(FinalValue::Integer(0))));
    let late_update = create_update("moved:final", create_tally("a"));
    assert_eq!(replica.validate_update(late_update), Outcome::Rejected(ErrorCode::Sealed));
    replica.commit_update("moved:closed", create_tally("a"), 5);
    assert_eq!(replica.run_query(&create_final_query("moved:closed")), Ok(Answer::Pending));
    replica.set_suspension_end(6);
    replica.finalize_keys(6);
    assert_eq!(replica.run_query(&create_final_query("moved:closed")), Ok(Answer::Final(FinalValue::Integer(1))));
}
