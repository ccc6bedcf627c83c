//! Closing, finality and freezing.

use latchdb_command::{Answer, ErrorCode, FinalValue, Operation, Query, RegionId, RegionSet};
use latchdb_store::{KeyState, ValidationOutcome};

use crate::harness::{
    Outcome, Replica, create_fill, create_final_query, create_increment, create_tally, create_update,
};

fn get_state(replica: &Replica, key: &str) -> KeyState {
    replica.describe_key(key.as_bytes()).unwrap().state
}

#[test]
fn late_update_is_deferred_until_final_then_answered_from_the_value() {
    let mut replica = Replica::new(0);
    let hedged_copy = Replica::new(1).commit_update("rounds:a", create_fill(1, "hedged"), 6);
    replica.commit_update("rounds:a", create_fill(0, "x"), 4);
    assert_eq!(get_state(&replica, "rounds:a"), KeyState::Open { missing_slots: vec![1] });
    replica.commit_update("rounds:a", create_fill(1, "y"), 5);
    let validate_fills = |replica: &mut Replica| {
        ["y", "hedged", "late"].map(|value| replica.validate_update(create_update("rounds:a", create_fill(1, value))))
    };
    replica.finalize_keys(4);
    assert_eq!(validate_fills(&mut replica), [Outcome::Contained, Outcome::Deferred, Outcome::Deferred]);
    assert_eq!(replica.run_query(&create_final_query("rounds:a")), Ok(Answer::Pending));

    replica.apply_batches([&hedged_copy]);
    replica.finalize_keys(5);
    assert_eq!(
        validate_fills(&mut replica),
        [Outcome::Contained, Outcome::Contained, Outcome::Rejected(ErrorCode::Sealed)]
    );
    assert_eq!(replica.run_query(&create_final_query("rounds:a")), Err(ErrorCode::Conflict));
    let expected = Answer::Conflicts(vec![(1, vec![b"hedged".to_vec(), b"y".to_vec()])]);
    assert_eq!(replica.run_query(&Query::Conflicts { key: b"rounds:a" }), Ok(expected));
}

#[test]
fn close_timestamp_falls_with_earlier_writes_and_travels_in_snapshots() {
    let (mut replica, create_state) =
        (Replica::new(0), |close_timestamp| KeyState::Closed { close_timestamp, home_region: None });
    replica.commit_update("rounds:a", create_fill(0, "x"), 5);
    replica.commit_update("rounds:a", create_fill(1, "y"), 9);
    assert_eq!(get_state(&replica, "rounds:a"), create_state(9));
    let mut copy = Replica::from_snapshot(1, &replica.take_snapshot(0));
    let epoch = copy.advance_epoch();
    copy.apply_batches([&Replica::new(2).commit_update("rounds:a", create_fill(1, "y"), 3)]);
    assert_eq!(get_state(&copy, "rounds:a"), create_state(5));
    replica.install_snapshot(&copy.take_snapshot(epoch), RegionSet::EMPTY);
    assert_eq!(get_state(&replica, "rounds:a"), create_state(5));
    assert_eq!(replica.get_statistics().closed_key_count, 1);
    replica.finalize_keys(5);
    assert_eq!((get_state(&replica, "rounds:a"), replica.get_statistics().closed_key_count), (KeyState::Final, 0));
}

#[test]
fn each_scope_has_its_own_admission_and_watermark() {
    let mut replica = Replica::new(0);
    let validate_seals = |replica: &mut Replica| {
        ["spend:a", "spend_eu:a"].map(|key| replica.validate_update(create_update(key, Operation::Seal)))
    };
    replica.context.is_admitted_globally = false;
    assert_eq!(validate_seals(&mut replica), [Outcome::Deferred, Outcome::Added]);
    assert_eq!(replica.validate_update(create_update("best:a", Operation::Max(1))), Outcome::Added);
    (replica.context.is_admitted_globally, replica.context.is_admitted_regionally) = (true, false);
    assert_eq!(validate_seals(&mut replica), [Outcome::Added, Outcome::Deferred]);
    replica.context.is_admitted_regionally = true;
    replica.commit_updates(&["spend:a", "spend_eu:a"].map(|key| create_update(key, Operation::Seal)), 5);
    assert_eq!(validate_seals(&mut replica), [Outcome::Contained; 2]);

    replica.advance_finality(9, &[4, 9, 9]);
    assert_eq!(get_state(&replica, "spend:a"), KeyState::Final);
    assert_eq!(
        get_state(&replica, "spend_eu:a"),
        KeyState::Closed { close_timestamp: 5, home_region: Some(RegionId(0)) }
    );
    replica.advance_finality(0, &[5]);
    for key in ["spend:a", "spend_eu:a"] {
        assert_eq!(replica.run_query(&create_final_query(key)), Ok(Answer::Final(FinalValue::Integer(0))));
    }
}

#[test]
fn retried_increment_is_acknowledged_after_the_seal() {
    let mut replica = Replica::new(0);
    replica.commit_updates(
        &[create_update("spend:a", create_increment(0, 1, 5)), create_update("spend:a", Operation::Seal)],
        1,
    );
    replica.finalize_keys(1);
    let outcomes =
        [1, 2].map(|sequence| replica.validate_update(create_update("spend:a", create_increment(0, sequence, 5))));
    assert_eq!(outcomes, [Outcome::Contained, Outcome::Rejected(ErrorCode::Sealed)]);
}

#[test]
fn final_tally_recognizes_its_events_also_after_a_snapshot() {
    let mut replica = Replica::new(0);
    let create_event = |index: u32| create_update("prizes:a", create_tally(index.to_string().leak()));
    replica.commit_updates(&(0..20_000).map(create_event).collect::<Vec<_>>(), 1);
    replica.commit_update("prizes:a", Operation::Seal, 2);
    let digest = replica.compute_digest();
    replica.finalize_keys(2);
    let mut copy = Replica::from_snapshot(1, &replica.take_snapshot(0));
    assert_eq!(copy.validate_update(create_event(20_000)), Outcome::Deferred);
    copy.finalize_keys(2);
    for store in [&mut replica, &mut copy] {
        let outcomes = [19_999, 20_000].map(|index| store.validate_update(create_event(index)));
        assert_eq!(outcomes, [Outcome::Contained, Outcome::Rejected(ErrorCode::Sealed)]);
        assert_eq!(store.compute_digest(), digest);
    }
}

#[test]
fn keys_that_become_final_together_all_answer_at_once_and_all_fire() {
    let mut replica = Replica::new(0);
    let keys: Vec<_> = (0..5000).map(|index| format!("prizes:{index:04}")).collect();
    replica.commit_updates(&keys.iter().map(|key| create_update(key, Operation::Seal)).collect::<Vec<_>>(), 1);
    let (_, watches) = replica.watch_query(&create_final_query(&keys[4999]));
    replica.advance_finality(1, &[]);
    assert!(keys.iter().all(|key| replica.check_at_least(key, 1) == Err(ErrorCode::Never)));
    assert_eq!(replica.find_complete_backlogs(replica.get_schema().find_keyspace(b"prizes").unwrap().index), None);
    replica.finish_maintenance();
    assert_eq!(replica.take_triggered_watches(), watches);
    assert_eq!(replica.read_feed("closed", "ledger"), keys);
}

#[test]
fn every_piece_of_a_large_sealed_value_closes_the_key() {
    let mut replica = Replica::new(0);
    let create_item = |index: u32| create_update("board:a", Operation::Max(1)).with_path([index.to_string()]);
    replica.commit_updates(&(0..30_000).map(create_item).collect::<Vec<_>>(), 1);
    replica.commit_update("board:a", Operation::Seal, 2);
    let chunks = replica.take_snapshot(0);
    assert!(chunks.len() > 1);
    for chunk in chunks {
        let state = get_state(&Replica::from_snapshot(1, &[chunk]), "board:a");
        assert_eq!(state, KeyState::Closed { close_timestamp: 2, home_region: None });
    }
}

#[test]
fn contained_update_is_repeated_without_effect_while_the_state_is_not_durable() {
    let build_updates = || {
        [
            create_update("rounds:a", create_fill(0, "x")),
            create_update("rounds:a", create_fill(1, "y")),
            create_update("spend:a", Operation::Seal),
        ]
    };
    let mut replica = Replica::new(0);
    replica.commit_updates(&build_updates(), 4);
    replica.finalize_keys(4);
    let digest = replica.compute_digest();

    replica.context.is_state_durable = false;
    let repetition = replica.commit_updates(&build_updates(), 9);
    assert_eq!(replica.compute_digest(), digest);
    let mut restarted = Replica::new(0);
    restarted.apply_batches([&repetition]);
    restarted.finalize_keys(9);
    assert_eq!(["rounds:a", "spend:a"].map(|key| get_state(&restarted, key)), [KeyState::Final, KeyState::Final]);

    replica.context.is_admitted_globally = false;
    assert!(build_updates().into_iter().all(|update| replica.validate_update(update) == Outcome::Deferred));
}

#[test]
fn request_blocks_only_the_updates_after_one_that_closes_their_key() {
    let mut replica = Replica::new(0);
    replica.commit_update("rounds:started", create_fill(0, "x"), 1);
    let cases = [
        ("prizes:a", create_tally("early"), false),
        ("prizes:a", Operation::Seal, false),
        ("prizes:b", create_tally("other"), false),
        ("prizes:a", create_tally("late"), true),
        ("rounds:new", create_fill(0, "x"), false),
        ("rounds:new", create_fill(0, "disputed"), false),
        ("rounds:new", create_fill(1, "y"), false),
        ("rounds:new", Operation::ConcurrentFill { index: 1, value: b"disputed" }, false),
        ("rounds:new", create_fill(1, "late"), true),
        ("rounds:started", create_fill(0, "disputed"), false),
        ("rounds:started", create_fill(1, "y"), false),
        ("rounds:started", create_fill(0, "late"), true),
    ];
    let (_, exceptions) = replica.prepare_batch(&cases.map(|(key, operation, _)| create_update(key, operation)), 2);
    let blocked = (0..).zip(cases).filter(|(_, case)| case.2).map(|(index, _)| (index, ValidationOutcome::Blocked));
    assert_eq!(exceptions, Vec::from_iter(blocked));
}
