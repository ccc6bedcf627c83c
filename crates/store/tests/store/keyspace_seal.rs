//! The seal of a whole keyspace.

use std::sync::Arc;

use latchdb_command::{Answer, ErrorCode, FinalValue, Operation, Query, QueryPacker, RegionId, Threshold};
use latchdb_disk::MemoryFileSystem;
use latchdb_schema::SchemaChange;
use latchdb_store::{LossWatermarks, ValidationOutcome, format_close_key};

use crate::harness::{
    Outcome, Replica, create_feed_query, create_fill, create_final_query, create_increment, create_tally,
    create_threshold, create_update,
};
use crate::rulings::{create_list_answer, create_ruling};

fn begin_seal(replica: &mut Replica, keyspace: &str) {
    replica.apply_schema_change(&SchemaChange::BeginSeal { keyspace: keyspace.to_owned() }).unwrap();
}

fn finish_seal(replica: &mut Replica, keyspace: &str) {
    replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: keyspace.to_owned() }).unwrap();
}

/// The `SEAL` succeeds without the home region, so it would not wait there for the increment.
#[test]
fn seal_in_a_sealed_keyspace_waits_for_a_forwarded_update_of_its_key() {
    let mut replica = Replica::new(1);
    begin_seal(&mut replica, "spend_eu");
    finish_seal(&mut replica, "spend_eu");
    let updates = [
        create_update("spend_eu:a", create_increment(1, 1, 1)),
        create_update("spend_eu:a", Operation::Seal),
        create_update("spend_eu:b", Operation::Seal),
    ];
    let expected = [(0, ValidationOutcome::Forward(RegionId(0))), (1, ValidationOutcome::Blocked)];
    assert_eq!(replica.prepare_batch(&updates, 2).1, expected);
}

#[test]
fn closed_keyspace_accepts_a_replay_only_above_the_limit_of_a_loss_or_a_restore() {
    for (limit, expected) in [(4, Outcome::Added), (5, Outcome::Rejected(ErrorCode::Refused))] {
        for is_restored in [false, true] {
            let mut replica = Replica::new(0);
            let close_key = format_close_key(replica.get_schema().find_keyspace(b"prizes").unwrap());
            replica.context.is_privileged = true;
            replica.commit_updates(&[create_update(close_key, create_fill(0, ""))], 5);
            replica.context.is_privileged = false;
            if is_restored {
                let keyspace_count = replica.get_schema().get_keyspaces().len();
                replica.suspend_finality(1, vec![limit; keyspace_count]);
            } else {
                replica.set_loss_watermarks(Some(LossWatermarks {
                    global: limit,
                    regional: Vec::new(),
                    may_finish_seals: false,
                    may_finish_moves: false,
                    may_finish_retirements: false,
                }));
            }
            replica.finalize_keys(3);
            assert_eq!(replica.validate_update(create_update("prizes:ada", create_tally("lost"))), expected);
        }
    }
}

/// Unlike `run_query`, this runs no deferred work.
fn assert_feed_lagging(replica: &mut Replica, trigger: &str, group: &str) {
    let (mut packer, mut results) = (QueryPacker::default(), Vec::new());
    packer.push(&create_feed_query(trigger, group, b"", 10)).unwrap();
    replica.evaluate_queries(&packer.finish(), false, &mut results, None);
    assert_eq!(results.remove(0).unwrap_err().code, ErrorCode::Lagging);
}

#[test]
fn seal_closes_and_then_finalizes_written_and_unwritten_keys_of_every_layout() {
    for (keyspace, accepted, late, unwritten_value) in [
        ("wins", create_tally("1"), create_tally("2"), FinalValue::Integer(0)),
        ("shots", create_increment(0, 1, 1), create_increment(0, 2, 1), FinalValue::Integer(0)),
        ("best", Operation::Max(1), Operation::Max(2), FinalValue::Empty),
    ] {
        let (mut replica, [key, unwritten_key]) =
            (Replica::new(0), ["a", "b"].map(|name| format!("{keyspace}:{name}")));
        let (batch, _) = replica.prepare_batch(&[create_update(&key, accepted)], 1);
        let updates = [(&key, accepted), (&key, late), (&unwritten_key, late)];
        let validate_updates = |replica: &mut Replica| {
            updates.map(|(key, operation)| replica.validate_update(create_update(key, operation)))
        };
        let build_expected = |code| [Outcome::Contained, Outcome::Rejected(code), Outcome::Rejected(code)];
        begin_seal(&mut replica, keyspace);
        replica.finalize_keys(100);
        replica.apply_batches([&batch]);
        assert_eq!(validate_updates(&mut replica), build_expected(ErrorCode::Refused));
        assert_eq!(replica.run_query(&create_final_query(&key)), Ok(Answer::Pending));
        let (answer, watches) = replica.watch_query(&Query::Condition(create_threshold(&key, Threshold::AtLeast(2))));
        assert_eq!(answer, Ok(Answer::Pending));

        finish_seal(&mut replica, keyspace);
        assert_eq!(replica.take_triggered_watches(), watches);
        assert_eq!(validate_updates(&mut replica), build_expected(ErrorCode::Sealed));
        assert_eq!([1, 2].map(|bound| replica.check_at_least(&key, bound)), [Ok(Answer::Yes), Err(ErrorCode::Never)]);
        assert_eq!(replica.check_at_least(&unwritten_key, 1), Err(ErrorCode::Never));
        assert_eq!(replica.run_query(&create_final_query(&key)), Ok(Answer::Final(FinalValue::Integer(1))));
        assert_eq!(replica.run_query(&create_final_query(&unwritten_key)), Ok(Answer::Final(unwritten_value)));
    }
}

#[test]
fn seal_replaces_the_seal_of_a_full_round_and_a_ruling_still_waits_for_the_watermark() {
    let mut replica = Replica::new(0);
    let trigger = "triggers.result = { outcome = 'decided', groups = ['brackets'] }";
    replica.extend_schema(&format!("[keyspaces.matches]\ntype = 'slots(2)'\nrequires_seal = true\n{trigger}"), None);
    let [first, second, rival] = [create_fill(0, "ada"), create_fill(1, "bob"), create_fill(0, "cy")];
    for (key, operations) in [
        ("matches:full", &[first, second][..]),
        ("matches:disputed", &[first, second, rival]),
        ("matches:incomplete", &[first, rival, Operation::Seal]),
    ] {
        operations.iter().for_each(|&operation| _ = replica.commit_update(key, operation, 1));
    }
    begin_seal(&mut replica, "matches");
    finish_seal(&mut replica, "matches");
    replica.finish_maintenance();
    let build_outcome_query = |key: &'static str| Query::Outcome { key: key.as_bytes(), cursor: None, count: None };
    assert_eq!(replica.run_query(&create_final_query("matches:full")), create_list_answer(&["ada", "bob"]));
    assert_eq!(replica.read_feed("result", "brackets"), ["matches:full"]);
    for key in ["matches:incomplete", "matches:unwritten"] {
        for query in [create_final_query(key), build_outcome_query(key), Query::Conflicts { key: key.as_bytes() }] {
            assert_eq!(replica.run_query(&query), Err(ErrorCode::Never), "{query:?}");
        }
        let ruling = create_update(key, create_ruling(&[(0, "cy")]));
        assert_eq!(replica.validate_update(ruling), Outcome::Rejected(ErrorCode::Never));
    }

    let (batch, exceptions) =
        replica.prepare_batch(&[create_update("matches:disputed", create_ruling(&[(0, "cy")]))], 5);
    assert_eq!(exceptions, [(0, ValidationOutcome::AwaitsRuling)]);
    replica.apply_batches([&batch]);
    assert_eq!(replica.run_query(&build_outcome_query("matches:disputed")), Ok(Answer::Pending));
    replica.finalize_keys(5);
    assert_eq!(replica.run_query(&build_outcome_query("matches:disputed")), create_list_answer(&["cy", "bob"]));
    replica.commit_update("matches:full", Operation::FeedAck { trigger: "result", group: "brackets" }, 6);
    assert_eq!(replica.read_feed("result", "brackets"), ["matches:disputed"]);
}

#[test]
fn unfinished_seal_accepts_replayed_updates_after_a_restore() {
    let mut replica = Replica::new(0);
    begin_seal(&mut replica, "wins");
    replica.suspend_finality(1, Vec::new());
    assert_eq!(replica.validate_update(create_update("wins:a", create_tally("1"))), Outcome::Added);
    replica.context.is_admitted_globally = false;
    assert_eq!(
        replica.validate_update(create_update("wins:a", create_tally("1"))),
        Outcome::Rejected(ErrorCode::Refused)
    );
}

#[test]
fn feed_is_not_empty_before_the_events_of_the_seal_are_evaluated() {
    for is_evicted in [false, true] {
        let mut replica = Replica::new(0);
        (0..2).for_each(|index| _ = replica.commit_update("rounds:1", create_fill(index, "ada"), 2));
        if is_evicted {
            replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 1000);
            replica.finish_eviction();
        }
        replica.apply_batches([&Replica::new(1).commit_update("rounds:1", create_fill(0, "bob"), 1)]);
        begin_seal(&mut replica, "rounds");
        finish_seal(&mut replica, "rounds");
        assert_feed_lagging(&mut replica, "round_disputed", "referee");
        replica.finish_maintenance();
        if is_evicted {
            assert_feed_lagging(&mut replica, "round_disputed", "referee");
            replica.finish_eviction();
        }
        assert_eq!(replica.read_feed("round_disputed", "referee"), ["rounds:1"]);
        assert_eq!(replica.read_feed("round_sealed", "brackets"), [""; 0]);
    }
}

#[test]
fn feed_of_a_new_group_is_not_empty_before_the_cold_keys_are_evaluated() {
    let mut replica = Replica::new(0);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 1000);
    replica.extend_schema("keyspaces.matches.type = 'slots(1)'", None);
    replica.commit_update("matches:1", create_fill(0, "ada"), 1);
    replica.finalize_keys(1);
    replica.finish_eviction();
    let trigger = "triggers.result = { outcome = 'decided', groups = ['brackets'] }";
    replica.extend_schema(&format!("keyspaces.matches = {{ type = 'slots(1)', {trigger} }}"), Some(true));
    replica.finish_maintenance();
    assert_feed_lagging(&mut replica, "result", "brackets");
    replica.finish_eviction();
    assert_eq!(replica.read_feed("result", "brackets"), ["matches:1"]);
}

/// The key would stay pending for as long as the seal of its keyspace waits for a member.
#[test]
fn seal_of_an_open_key_is_refused_until_its_keyspace_is_sealed() {
    for settings in ["type = 'max', sealable = true", "type = 'slots(1)', requires_seal = true"] {
        let mut replica = Replica::new(0);
        replica.extend_schema(&format!("keyspaces.matches = {{ {settings} }}"), None);
        let validate_seal =
            |replica: &mut Replica| replica.validate_update(create_update("matches:1", Operation::Seal));
        begin_seal(&mut replica, "matches");
        assert_eq!(validate_seal(&mut replica), Outcome::Rejected(ErrorCode::Refused));
        finish_seal(&mut replica, "matches");
        assert_eq!(validate_seal(&mut replica), Outcome::Contained);
    }
}

/// After a restore, the replay of an acknowledged `SEAL` precedes `schema seal`.
#[test]
fn sealed_keyspace_rejects_a_seal_whose_replay_would_fire_a_new_event() {
    let mut replica = Replica::new(0);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
    replica.commit_update("prizes:closed", Operation::Seal, 1);
    replica.commit_update("prizes:open", create_tally("a"), 1);
    begin_seal(&mut replica, "prizes");
    finish_seal(&mut replica, "prizes");
    replica.finish_maintenance();
    replica.commit_update("prizes:closed", Operation::FeedAck { trigger: "closed", group: "ledger" }, 2);
    replica.finish_eviction();
    assert_eq!(replica.get_cold_statistics().key_count, 1);
    let mut validate_seal = |key| replica.validate_update(create_update(key, Operation::Seal));
    assert_eq!(validate_seal("prizes:closed"), Outcome::Contained);
    assert_eq!(validate_seal("prizes:open"), Outcome::Contained);
    assert_eq!(validate_seal("prizes:unwritten"), Outcome::Rejected(ErrorCode::Sealed));
}
