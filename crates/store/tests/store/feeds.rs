//! Feed pages, cursors, shards, acknowledgements and backfill.

use std::collections::BTreeSet;

use latchdb_command::{ErrorCode, Operation, Query};
use latchdb_schema::SchemaChange;

use crate::harness::{Batch, Outcome, Replica, create_feed_query, create_increment, create_tally, create_update};

const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "prize", group: "payer" };

fn fire_prize(replica: &mut Replica, name: impl std::fmt::Display) -> Batch {
    replica.commit_updates(
        &["e1", "e2", "e3"].map(|event_id| create_update(format!("wins:{name}"), create_tally(event_id))),
        1,
    )
}

fn read_prizes(replica: &mut Replica, cursor: &[u8], count: u32) -> (Vec<u8>, Vec<String>) {
    let (cursor, events) = replica.read_page(&create_feed_query("prize", "payer", cursor, count));
    (cursor, events.into_iter().map(|event| String::from_utf8(event.key).unwrap()).collect())
}

#[test]
fn acknowledgement_requires_the_event_and_applies_to_one_group() {
    let mut replica = Replica::new(0);
    replica.commit_update("wins:a", create_tally("e1"), 1);
    let malformed = Outcome::Rejected(ErrorCode::Malformed);
    let lagging = Outcome::Rejected(ErrorCode::Lagging);
    assert_eq!(replica.validate_update(create_update("wins:a", ACKNOWLEDGEMENT)), lagging);
    fire_prize(&mut replica, "a");
    assert_eq!(replica.validate_update(create_update("shots:a", ACKNOWLEDGEMENT)), malformed);
    assert_eq!(
        replica.validate_update(create_update("wins:a", Operation::FeedAck { trigger: "prize", group: "other" })),
        malformed
    );
    let digest = replica.compute_digest();
    replica.commit_update("wins:a", ACKNOWLEDGEMENT, 2);
    assert_eq!(replica.validate_update(create_update("wins:a", ACKNOWLEDGEMENT)), Outcome::Contained);
    assert_ne!(replica.compute_digest(), digest);
    assert_eq!([replica.read_feed("prize", "payer"), replica.read_feed("prize", "auditor")], [vec![], vec!["wins:a"]]);
}

#[test]
fn acknowledgement_that_precedes_the_crossing_suppresses_the_event() {
    let (mut origin, mut replica) = (Replica::new(0), Replica::new(1));
    let crossing = fire_prize(&mut origin, "a");
    replica.apply_batches([&origin.commit_update("wins:a", ACKNOWLEDGEMENT, 2), &crossing]);
    assert_eq!([replica.read_feed("prize", "payer"), replica.read_feed("prize", "auditor")], [vec![], vec!["wins:a"]]);
}

#[test]
fn event_id_is_the_same_on_every_replica_and_distinct_per_key() {
    let mut origin = Replica::new(0);
    ["a", "b"].into_iter().for_each(|name| _ = fire_prize(&mut origin, name));
    let query = create_feed_query("prize", "payer", b"", 10);
    let (_, events) = origin.read_page(&query);
    assert_eq!(Replica::from_snapshot(1, &origin.take_snapshot(0)).read_page(&query).1, events);
    assert_ne!(events[0].event_id, events[1].event_id);
    // Ledgers store event IDs, so their derivation must never change.
    assert_eq!(events[0].event_id, "353b2903bae67fcf95e14b3968dbd06c");
}

#[test]
fn cursor_delivers_each_new_event_once_and_wakes_its_watch() {
    let mut replica = Replica::new(0);
    ["c", "a", "b"].into_iter().for_each(|name| _ = fire_prize(&mut replica, name));
    let (cursor, keys) = read_prizes(&mut replica, b"0", 2);
    assert_eq!(keys, ["wins:c", "wins:a"]);
    replica.commit_update("wins:a", ACKNOWLEDGEMENT, 2);
    let (cursor, keys) = read_prizes(&mut replica, &cursor, 2);
    assert_eq!(keys, ["wins:b"]);
    let (result, watches) = replica.watch_query(&create_feed_query("prize", "payer", &cursor, 2));
    assert!(result.unwrap().is_undecided());
    fire_prize(&mut replica, "d");
    assert_eq!((replica.take_triggered_watches(), watches.len()), (watches.clone(), 1));
    assert_eq!(read_prizes(&mut replica, &cursor, 2).1, ["wins:d"]);
    assert_eq!(read_prizes(&mut replica, b"", 9).1, ["wins:c", "wins:b", "wins:d"]);
    assert_eq!(replica.run_query(&create_feed_query("prize", "payer", b"\xff", 1)), Err(ErrorCode::Malformed));
}

#[test]
fn cursor_skips_nothing_at_a_replica_with_another_order() {
    let (mut first, mut second) = (Replica::new(0), Replica::new(1));
    let batches = ["a", "b", "c"].map(|name| fire_prize(&mut first, name));
    let (cursor, _) = read_prizes(&mut first, b"", 2);
    second.apply_batches([&batches[2]]);
    assert_eq!(read_prizes(&mut second, &cursor, 9).1, ["wins:c"]);
    second.apply_batches(&batches);
    assert_eq!(read_prizes(&mut second, &cursor, 9).1, ["wins:c", "wins:a", "wins:b"]);
}

#[test]
fn shards_partition_the_events_and_do_not_share_cursors() {
    let mut replica = Replica::new(0);
    (0..300).for_each(|name| _ = fire_prize(&mut replica, name));
    for shard_count in [1, 3, 7] {
        let (mut keys, mut cursor) = (BTreeSet::new(), Vec::new());
        for shard_index in 0..shard_count {
            let initial_count = keys.len();
            loop {
                let query = Query::Feed {
                    trigger: "prize",
                    group: "payer",
                    shard_index,
                    shard_count,
                    cursor: &cursor,
                    count: 11,
                };
                let (next_cursor, events) = replica.read_page(&query);
                cursor = next_cursor;
                if events.is_empty() {
                    break;
                }
                assert!(events.into_iter().all(|event| keys.insert(event.key)));
            }
            assert!(keys.len() - initial_count > 150 / shard_count as usize);
        }
        assert_eq!(keys.len(), 300);
    }
}

#[test]
fn backfill_finds_every_key_while_entries_are_relocated() {
    const KEY_COUNT: u64 = 20_000;
    let (mut replica, format_key) = (Replica::new(0), |index| format!("shots:{index:05}"));
    let create_updates = |first_sequence, region, amount: fn(u64) -> u64| -> Vec<_> {
        (0..KEY_COUNT)
            .map(|index| {
                create_update(format_key(index), create_increment(region, first_sequence + index, amount(index)))
            })
            .collect()
    };
    replica.commit_updates(&create_updates(1, 0, |index| 1 + index % 2 * 10), 1);
    let schema = "[keyspaces.shots]
        type = 'counter'
        progress_cap = 1000
        triggers.ten = { at_least = 10, groups = ['new'] }";
    replica.extend_schema(schema, Some(true));
    assert!(replica.run_maintenance());
    assert_eq!(replica.list_unacknowledged_keys("ten", "new", 1), None);
    let acknowledgement = Operation::FeedAck { trigger: "ten", group: "new" };
    replica.commit_update(&format_key(KEY_COUNT - 1), acknowledgement, 2);
    for region in [1, 2] {
        let batch =
            Replica::new(region).commit_updates(&create_updates(1, region, |index| u64::from(index % 4 == 1) << 60), 3);
        replica.apply_batches([&batch]);
    }
    replica.finish_maintenance();
    assert!(replica.read_feed("ten", "new").into_iter().eq((1..KEY_COUNT - 1).step_by(2).map(format_key)));
}

#[test]
fn group_without_backfill_is_readable_only_after_activation() {
    let mut replica = Replica::new(0);
    fire_prize(&mut replica, "old");
    let schema = "[keyspaces.wins]
        type = 'tally(3)'
        triggers.prize = { at_least = 3, groups = ['payer', 'auditor', 'new'] }";
    replica.extend_schema(schema, Some(false));
    replica.finish_maintenance();
    assert_eq!(replica.run_query(&create_feed_query("prize", "new", b"", 1)), Err(ErrorCode::Lagging));
    assert_eq!(replica.list_unacknowledged_keys("prize", "new", 10), Some(vec![b"wins:old".to_vec()]));
    let acknowledgement = create_update("wins:old", Operation::FeedAck { trigger: "prize", group: "new" });
    assert_eq!(replica.validate_update(acknowledgement.clone()), Outcome::Rejected(ErrorCode::Lagging));
    replica.context.is_privileged = true;
    replica.commit_updates(&[acknowledgement], 2);
    replica.apply_schema_change(&SchemaChange::ActivateGroup { trigger: "prize".into(), group: "new".into() }).unwrap();
    fire_prize(&mut replica, "fresh");
    assert_eq!(replica.read_feed("prize", "new"), ["wins:fresh"]);
}
