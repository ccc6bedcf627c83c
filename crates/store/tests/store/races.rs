//! Triggers with `first`.

use std::sync::Arc;

use latchdb_command::{ErrorCode, Operation, RegionId, RegionSet, Timestamp};
use latchdb_disk::MemoryFileSystem;
use latchdb_schema::SchemaChange;
use latchdb_store::{MoveCursor, PayloadBuilder, ValidationOutcome};

use crate::harness::{
    Batch, Outcome, Replica, TestUpdate, create_feed_query, create_increment, create_tally, create_update,
};

const SCHEMA: &str = r#"
    [keyspaces.laps]
    type = "tally"
    triggers.race = { at_least = 2, first = 2, groups = ["payer"] }
    [keyspaces.laps_eu]
    type = "max"
    home_region = "eu"
    triggers.race_eu = { at_least = 2, first = 2, groups = ["payer"] }
"#;
const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "race", group: "payer" };

/// Returns a replica at which the keys with `names` have reached the threshold, in that order.
fn create_replica(names: &[&str]) -> Replica {
    let mut replica = Replica::new(0);
    replica.extend_schema(SCHEMA, None);
    names.iter().for_each(|name| finish_without_claim(&mut replica, &format!("laps:{name}"), 1));
    replica
}

/// A finisher that is alone in its request gets its claim in a later batch.
fn finish_without_claim(replica: &mut Replica, key: &str, timestamp: Timestamp) {
    for lap in ["1", "2"] {
        replica.commit_updates(&[create_update(key, create_tally(lap))], timestamp);
    }
}

fn prepare_claims(replica: &Replica, timestamp: Timestamp) -> Batch {
    let mut builder = PayloadBuilder::default();
    replica.prepare_claims(|_| true, &mut builder);
    assert!(builder.has_sealable_update());
    Batch { region: RegionId(0), timestamp, payload: builder.take_payload() }
}

/// Returns the names of the winners in order of position.
fn list_winners(replica: &mut Replica) -> Vec<String> {
    let (_, mut events) = replica.read_page(&create_feed_query("race", "payer", &[], 100));
    events.sort_by_key(|event| event.position);
    assert!((1..).zip(&events).all(|(position, event)| event.position == Some(position)), "{events:?}");
    events.into_iter().map(|event| String::from_utf8(event.key["laps:".len()..].to_vec()).unwrap()).collect()
}

#[test]
fn lowest_claims_win_in_any_order_once_the_watermark_has_reached_them() {
    let claims = [(&["cy", "ada"][..], 9), (&["di"], 7), (&["bob"], 7), (&["cy"], 6), (&["cy"], 5)];
    let batches = claims.map(|(names, timestamp)| prepare_claims(&create_replica(names), timestamp));
    for order in [[0, 1, 2, 3, 4], [4, 3, 2, 1, 0], [2, 0, 4, 1, 3]] {
        let mut replica = create_replica(&["ada", "bob", "cy", "di"]);
        let validate_acknowledgements = |replica: &mut Replica| {
            ["laps:bob", "laps:di"].map(|key| replica.validate_update(create_update(key, ACKNOWLEDGEMENT)))
        };
        for index in order {
            replica.apply_batches([&batches[index]]);
            replica.finalize_keys(4);
            assert_eq!(validate_acknowledgements(&mut replica), [Outcome::Rejected(ErrorCode::Lagging); 2]);
        }
        assert!(list_winners(&mut replica).is_empty() && !replica.has_due_claims(|_| true));
        replica.finalize_keys(6);
        assert_eq!(list_winners(&mut replica), ["cy"]);
        replica.finalize_keys(9);
        assert_eq!(list_winners(&mut replica), ["cy", "bob"]);
        assert_eq!(validate_acknowledgements(&mut replica), [Outcome::Added, Outcome::Rejected(ErrorCode::Malformed)]);

        let mut copy = create_replica(&[]);
        copy.install_snapshot(&replica.take_snapshot(0), RegionSet::ALL);
        copy.finalize_keys(9);
        assert_eq!(list_winners(&mut copy), ["cy", "bob"]);
        assert_eq!(copy.compute_digest(), replica.compute_digest());
    }
}

#[test]
fn claims_of_one_batch_keep_the_order_in_which_their_keys_reached_the_threshold() {
    let mut replica = create_replica(&["zed", "bob", "ada"]);
    let batch = prepare_claims(&replica, 5);
    replica.apply_batches([&batch]);
    replica.finalize_keys(5);
    assert_eq!(list_winners(&mut replica), ["zed", "bob"]);
}

#[test]
fn key_whose_updates_come_from_two_origins_is_claimed_and_fires_only_with_both() {
    let laps = ["1", "2"].map(|lap| create_replica(&[]).commit_update("laps:ada", create_tally(lap), 1));
    let (mut origin, mut replica) = (create_replica(&[]), create_replica(&[]));
    origin.apply_batches(&laps);
    assert!(origin.has_due_claims(|_| true) && !origin.has_due_claims(|_| false));
    replica.apply_batches([&laps[0], &prepare_claims(&origin, 5)]);
    replica.finalize_keys(5);
    assert!(list_winners(&mut replica).is_empty());
    replica.apply_batches([&laps[1]]);
    assert_eq!(list_winners(&mut replica), ["ada"]);
    assert!(!replica.has_due_claims(|_| true));
}

#[test]
fn claims_continue_after_the_seal_of_the_keyspace_but_not_after_the_loss_of_its_home_region() {
    let mut replica = create_replica(&[]);
    replica.commit_update("laps_eu:ada", Operation::Max(2), 1);
    replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: "laps_eu".into() }).unwrap();
    assert!(replica.has_due_claims(|home_region| home_region == Some(RegionId(0))));
    replica.advance_finality(1, &[Timestamp::MAX]);
    assert!(!replica.has_due_claims(|_| true));
}

#[test]
fn retirement_and_activation_wait_for_undecided_claims() {
    let mut replica = create_replica(&["ada"]);
    let keyspace_index = replica.get_schema().find_keyspace(b"laps").unwrap().index;
    assert_eq!(replica.find_complete_backlogs(keyspace_index), None);
    replica.extend_schema(&SCHEMA.replacen(r#"["payer"]"#, r#"["payer", "late"]"#, 1), Some(false));
    let group_indexes = replica.list_marking_groups();
    let batch = prepare_claims(&replica, 5);
    replica.apply_batches([&batch]);
    assert_eq!(replica.list_old_events(&group_indexes), None);
    replica.finalize_keys(5);
    assert_eq!(replica.list_old_events(&group_indexes).map(|updates| updates.get_count()), Some(1));
}

fn create_double_lap(key: &str) -> TestUpdate {
    create_update(key, Operation::Tally { event_id: b"double", amount: 2 })
}

/// A finisher that would be `Deferred` is `Blocked` instead if the batch has an earlier update of its key.
fn list_exceptions(replica: &mut Replica, updates: &[TestUpdate]) -> Vec<(u32, ValidationOutcome)> {
    replica.prepare_batch(updates, 1).1
}

#[test]
fn uncounted_origin_defers_only_the_update_that_would_finish_a_key_of_any_type() {
    let update = |operation| create_update("entries:ada", operation);
    let members = ["a", "b", "c"];
    let cases = [
        ("tally", "at_least = 3", members.map(create_tally).map(update)),
        ("counter", "at_least = 6", [1, 2, 3].map(|sequence| update(create_increment(0, sequence, 2)))),
        ("max", "at_least = 3", [2, 2, 3].map(Operation::Max).map(update)),
        ("min", "at_most = 3", [5, 4, 3].map(Operation::Min).map(update)),
        ("set", "at_least = 3", members.map(|member| update(Operation::Add { member: member.as_bytes() }))),
        ("set", "contains = 'c'", members.map(|member| update(Operation::Add { member: member.as_bytes() }))),
        ("map(max)", "at_least = 3", members.map(|member| update(Operation::Max(9)).with_path([member]))),
        (
            "map(tally)",
            "at = ['b'], at_least = 2",
            [("a", "1"), ("b", "1"), ("b", "2")].map(|(member, id)| update(create_tally(id)).with_path([member])),
        ),
    ];
    for (lattice_type, condition, updates) in cases {
        println!("{lattice_type}: {condition}");
        let mut replica = Replica::new(0);
        let trigger = format!("{{ {condition}, first = 1, groups = ['payer'] }}");
        replica
            .extend_schema(&format!("keyspaces.entries = {{ type = '{lattice_type}', triggers.t = {trigger} }}"), None);
        assert_eq!(list_exceptions(&mut replica, &updates), []);
        replica.context.is_counted_globally = false;
        assert_eq!(list_exceptions(&mut replica, &updates), [(2, ValidationOutcome::Blocked)]);
        replica.commit_updates(&updates[..2], 1);
        assert_eq!(list_exceptions(&mut replica, &updates), [(2, ValidationOutcome::Deferred)]);
    }
}

#[test]
fn uncounted_origin_accepts_a_finisher_once_every_position_has_a_claim() {
    let mut replica = create_replica(&["ada", "bob"]);
    let laps = ["1", "2"].map(|lap| create_update("laps:cy", create_tally(lap)));
    replica.context.is_counted_globally = false;
    assert_eq!(list_exceptions(&mut replica, &laps), [(1, ValidationOutcome::Blocked)]);
    assert_eq!(list_exceptions(&mut replica, &[create_double_lap("laps:cy")]), [(0, ValidationOutcome::Deferred)]);
    assert!(replica.is_awaiting_claim(b"laps:ada") && !replica.is_awaiting_claim(b"laps:cy"));
    let claims = prepare_claims(&replica, 5);
    replica.apply_batches([&claims]);
    assert_eq!(list_exceptions(&mut replica, &laps), []);
    assert!(!replica.is_awaiting_claim(b"laps:ada"));
}

#[test]
fn no_key_finishes_until_the_keys_that_preceded_the_race_have_their_claims() {
    let mut replica = Replica::new(0);
    replica.extend_schema("keyspaces.laps.type = 'tally'", None);
    let create_laps = |key| ["1", "2"].map(|lap| create_update(key, create_tally(lap)));
    replica.commit_updates(&create_laps("laps:old"), 1);
    replica.extend_schema(SCHEMA, Some(true));
    assert_eq!(list_exceptions(&mut replica, &create_laps("laps:new")), [(1, ValidationOutcome::Blocked)]);
    assert_eq!(list_exceptions(&mut replica, &[create_double_lap("laps:new")]), [(0, ValidationOutcome::Deferred)]);
    replica.finish_maintenance();
    assert_eq!(list_exceptions(&mut replica, &create_laps("laps:new")), [(1, ValidationOutcome::Blocked)]);
    assert_eq!(list_exceptions(&mut replica, &[create_double_lap("laps:new")]), [(0, ValidationOutcome::Deferred)]);
    let old_claims = prepare_claims(&replica, 5);
    replica.apply_batches([&old_claims]);
    finish_without_claim(&mut replica, "laps:new", 6);
    let new_claims = prepare_claims(&replica, 7);
    replica.apply_batches([&new_claims]);
    replica.finalize_keys(7);
    assert_eq!(list_winners(&mut replica), ["old", "new"]);
}

#[test]
fn source_of_a_move_claims_its_finishers_and_the_copy_waits_for_their_decision() {
    let mut replica = create_replica(&["zed", "ada"]);
    for change in replica.get_schema().plan_move("laps", "moved", "keyspaces.moved.type = 'tally'", &[]).unwrap() {
        replica.apply_schema_change(&change).unwrap();
    }
    let (mut cursor, mut claimed_keys) = (MoveCursor::default(), Vec::new());
    let mut has_copy_ended = |replica: &Replica| {
        let (source, destination) = replica.find_unfinished_move().unwrap();
        (0..3).any(|_| {
            let updates = replica.read_moved_keys(source, destination, &mut cursor).unwrap();
            let claims = (updates.iter().flat_map(|updates| updates.iter()))
                .filter(|update| matches!(update.operation, Operation::JoinProposal { .. }));
            claimed_keys.extend(claims.map(|update| update.key.to_vec()));
            updates.is_none()
        })
    };
    assert!(!has_copy_ended(&replica));
    let claims = prepare_claims(&replica, 5);
    replica.apply_batches([&claims]);
    assert!(!has_copy_ended(&replica));
    replica.finalize_keys(5);
    assert!(has_copy_ended(&replica));
    assert_eq!(claimed_keys, [b"moved:zed", b"moved:ada"]);
}

/// Returns a replica with `watermark` that has tried to evict a large tally, which is one event short of an open race.
fn evict_during_race(watermark: Timestamp) -> Replica {
    let mut replica = Replica::new(0);
    replica.extend_schema(&SCHEMA.replacen("at_least = 2", "at_least = 101", 1), None);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
    let event_ids = (0..100).map(|event_id| &*event_id.to_string().leak());
    replica.commit_updates(&Vec::from_iter(event_ids.map(|id| create_update("laps:ada", create_tally(id)))), 1);
    replica.finalize_keys(watermark);
    replica.finish_eviction();
    replica
}

#[test]
fn tally_leaves_memory_in_an_open_race_only_while_the_claims_may_be_missing() {
    assert_eq!([0, 1].map(|watermark| evict_during_race(watermark).get_cold_statistics().file_count), [1, 0]);
}

#[test]
fn cold_key_that_may_have_finished_awaits_its_load_and_then_its_claim() {
    let mut replica = evict_during_race(0);
    let lap = create_replica(&[]).commit_update("laps:ada", create_tally("last"), 2);
    replica.apply_batches([&lap]);
    assert!(!replica.has_due_claims(|_| true));
    assert!(replica.has_race_candidates() && replica.is_awaiting_claim(b"laps:ada"));
    replica.finish_cold_work();
    assert!(replica.is_awaiting_claim(b"laps:ada"));
    let claims = prepare_claims(&replica, 5);
    replica.apply_batches([&claims]);
    assert!(!replica.is_awaiting_claim(b"laps:ada"));
}

#[test]
fn sweep_of_an_open_race_ends_without_a_consumer() {
    const KEY_COUNT: u64 = 5000;
    let mut replica = Replica::new(0);
    replica.extend_schema("keyspaces.laps = { type = 'tally', sealable = true }", None);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
    for operation in [create_tally("1"), Operation::Seal] {
        replica.commit_updates(
            &Vec::from_iter((0..KEY_COUNT).map(|key| create_update(format!("laps:{key}"), operation))),
            1,
        );
    }
    replica.finalize_keys(1);
    replica.finish_eviction();
    assert_eq!(replica.get_key_count(), 0);
    let race = "triggers.race = { at_least = 1, first = 9000, groups = ['payer'] }";
    replica.extend_schema(&format!("keyspaces.laps = {{ type = 'tally', sealable = true, {race} }}"), Some(true));
    for timestamp in 2..100 {
        replica.advance_cold_clock();
        replica.execute_cold_jobs();
        if replica.has_due_claims(|_| true) {
            let claims = prepare_claims(&replica, timestamp);
            replica.apply_batches([&claims]);
            replica.finalize_keys(timestamp);
        }
    }
    assert_eq!(replica.validate_update(create_update("laps:new", create_tally("1"))), Outcome::Added);
}

#[test]
fn copy_during_a_hold_waits_for_the_claims_but_not_for_their_decision() {
    let mut replica = create_replica(&["ada"]);
    for change in replica.get_schema().plan_move("laps", "moved", "keyspaces.moved.type = 'tally'", &[]).unwrap() {
        replica.apply_schema_change(&change).unwrap();
    }
    replica.suspend_finality(1, Vec::new());
    let can_copy_end = |replica: &Replica| {
        let ((source, destination), mut cursor) = (replica.find_unfinished_move().unwrap(), MoveCursor::default());
        (0..3).any(|_| replica.read_moved_keys(source, destination, &mut cursor).unwrap().is_none())
    };
    assert!(!can_copy_end(&replica));
    let claims = prepare_claims(&replica, 5);
    replica.apply_batches([&claims]);
    assert!(can_copy_end(&replica));
}

#[test]
fn later_finishers_get_their_claims_after_the_load_of_a_cold_key() {
    let finish = Operation::Tally { event_id: b"all", amount: 101 };
    let [repetition, last_lap] = ["0", "last"].map(create_tally);
    for (operations_of_ada, expected) in [
        ([last_lap, repetition], ["ada", "bob"]),
        ([last_lap, finish], ["ada", "bob"]),
        ([repetition, last_lap], ["bob", "ada"]),
        ([repetition, finish], ["bob", "ada"]),
        ([repetition, repetition], ["bob", "cy"]),
    ] {
        let mut replica = evict_during_race(0);
        let mut origin = Replica::new(0);
        // Without the race, it logs no claim.
        origin.extend_schema("keyspaces.laps.type = 'tally'", None);
        let [first, second] = operations_of_ada;
        let updates = [("laps:ada", first), ("laps:bob", finish), ("laps:ada", second), ("laps:cy", finish)];
        let batch = origin.commit_updates(&updates.map(|(key, operation)| create_update(key, operation)), 2);
        replica.apply_batches([&batch]);
        assert!(!replica.has_due_claims(|_| true));
        replica.finish_cold_work();
        let claims = prepare_claims(&replica, 5);
        replica.apply_batches([&claims]);
        replica.finalize_keys(5);
        assert_eq!(list_winners(&mut replica), expected);
    }
}

#[test]
fn finisher_with_a_claim_in_its_batch_ranks_after_the_candidates() {
    let mut replica = create_replica(&["zed"]);
    replica.commit_updates(&["laps:bob", "laps:ada"].map(create_double_lap), 5);
    replica.finalize_keys(5);
    assert_eq!(list_winners(&mut replica), ["zed", "bob"]);
}

#[test]
fn finisher_waits_while_the_claims_of_the_candidates_exceed_one_batch() {
    let mut replica = Replica::new(0);
    replica.extend_schema(&SCHEMA.replacen("first = 2", "first = 2000", 1), None);
    (0..1001).for_each(|index| _ = replica.commit_updates(&[create_double_lap(&format!("laps:{index}"))], 1));
    let updates = ["laps:bob", "laps:ada"].map(create_double_lap);
    assert_eq!(list_exceptions(&mut replica, &updates), [0, 1].map(|offset| (offset, ValidationOutcome::Loading)));
    assert_eq!(list_exceptions(&mut replica, &updates[..1]), [(0, ValidationOutcome::Loading)]);
    let claims = prepare_claims(&replica, 5);
    replica.apply_batches([&claims]);
    assert_eq!(list_exceptions(&mut replica, &updates), []);
}
