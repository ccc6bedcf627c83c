//! Feed pages, cursors, shards, acknowledgements and backfill.

use std::collections::BTreeSet;

use latchdb_command::admin::FeedBacklog;
use latchdb_command::{ErrorCode, Operation, Query, RegionSet};
use latchdb_schema::SchemaChange;
use latchdb_store::UpdateBatch;

use crate::harness::{
    Batch, Outcome, Replica, create_feed_query, create_fill, create_increment, create_tally, create_update,
};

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
fn cursor_of_another_group_skips_nothing() {
    let mut replica = Replica::new(0);
    ["a", "b"].into_iter().for_each(|name| _ = fire_prize(&mut replica, name));
    let (cursor, _) = read_prizes(&mut replica, b"", 9);
    assert_eq!(replica.read_page(&create_feed_query("prize", "auditor", &cursor, 9)).1.len(), 2);
}

#[test]
fn cursor_redelivers_unacknowledged_events_after_new_ones() {
    let (mut replica, mut cursor) = (Replica::new(0), Vec::new());
    let mut read_at = |replica: &mut Replica, seconds: u64, count| {
        replica.set_wall_clock((1000 + seconds) * 1_000_000);
        let (next_cursor, keys) = read_prizes(replica, &cursor, count);
        cursor = next_cursor;
        keys.join(" ")
    };
    ["a", "b", "c"].into_iter().for_each(|name| _ = fire_prize(&mut replica, name));
    assert_eq!(read_at(&mut replica, 0, 9), "wins:a wins:b wins:c");
    replica.commit_update("wins:b", ACKNOWLEDGEMENT, 2);
    fire_prize(&mut replica, "d");
    assert_eq!(read_at(&mut replica, 9, 9), "wins:d");
    fire_prize(&mut replica, "e");
    assert_eq!(read_at(&mut replica, 10, 2), "wins:e wins:a");
    assert_eq!(read_at(&mut replica, 10, 2), "wins:c");
    assert_eq!(read_at(&mut replica, 19, 9), "");
    replica.commit_update("wins:a", ACKNOWLEDGEMENT, 2);
    assert_eq!(read_at(&mut replica, 20, 9), "wins:c wins:d wins:e");
}

#[test]
fn pages_and_backlogs_omit_acknowledged_events_in_either_order() {
    const KEY_COUNT: u64 = 150_000;
    let (mut origin, mut replica, format_key) = (Replica::new(0), Replica::new(1), |index| format!("shots:{index:06}"));
    let (acknowledgement, mut batches) = (Operation::FeedAck { trigger: "veteran", group: "badges" }, Vec::new());
    for indexes in (0..KEY_COUNT).step_by(50_000).map(|start| start..start + 50_000) {
        let increments =
            indexes.clone().map(|index| create_update(format_key(index), create_increment(0, index + 1, 500)));
        batches.push(origin.commit_updates(&Vec::from_iter(increments), 1));
        let acknowledged = indexes.filter(|index| index % 101 != 0);
        let acknowledgements = acknowledged.map(|index| create_update(format_key(index), acknowledgement));
        batches.push(origin.commit_updates(&Vec::from_iter(acknowledgements), 1));
    }
    replica.apply_batches(batches.iter().rev());
    for mut store in [origin, replica] {
        assert!(store.read_feed("veteran", "badges").into_iter().eq((0..KEY_COUNT).step_by(101).map(format_key)));
        let backlogs: Vec<_> = store.list_backlogs().filter(|backlog| backlog.event_count > 0).collect();
        assert_eq!(
            backlogs,
            [FeedBacklog { trigger: "veteran".into(), group: "badges".into(), event_count: KEY_COUNT.div_ceil(101) }]
        );
    }
}

#[test]
fn event_memory_does_not_grow_with_groups() {
    let measure_memory = |group_count| {
        let groups: Vec<String> = (0..group_count).map(|index| format!("group{index}")).collect();
        let mut replica = Replica::new(0);
        let schema =
            format!("keyspaces.levels = {{ type = 'max', triggers.top = {{ at_least = 1, groups = {groups:?} }} }}");
        replica.extend_schema(&schema, None);
        (0..100).for_each(|index| _ = replica.commit_update(&format!("levels:{index}"), Operation::Max(1), 1));
        assert!(groups.iter().all(|group| replica.read_feed("top", group).len() == 100));
        replica.get_statistics().memory_bytes
    };
    assert_eq!(measure_memory(1), measure_memory(50));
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
    assert_eq!(replica.find_complete_backlogs(replica.get_schema().find_keyspace(b"shots").unwrap().index), None);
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

fn add_inactive_group(replica: &mut Replica) {
    let schema = "[keyspaces.best]
        type = 'max'
        progress_cap = 100
        triggers.ten = { at_least = 10, groups = ['new'] }";
    replica.extend_schema(schema, Some(false));
}

fn list_old_keys(replica: &mut Replica) -> Vec<String> {
    replica.finish_maintenance();
    let group_indexes = replica.list_marking_groups();
    let updates = std::iter::repeat_with(|| replica.list_old_events(&group_indexes)).flatten().next().unwrap();
    updates.iter().map(|update| String::from_utf8(update.key.to_vec()).unwrap()).collect()
}

#[test]
fn group_without_backfill_receives_the_events_that_fire_before_its_activation() {
    let mut replica = Replica::new(0);
    replica.commit_update("best:old", Operation::Max(10), 1);
    replica.commit_update("best:new", Operation::Max(9), 1);
    add_inactive_group(&mut replica);
    replica.commit_update("best:new", Operation::Max(10), 2);
    let group_indexes = replica.list_marking_groups();
    assert!(replica.list_old_events(&group_indexes).is_none());
    assert_eq!(list_old_keys(&mut replica), ["best:old"]);
    assert_eq!(replica.run_query(&create_feed_query("ten", "new", b"", 1)), Err(ErrorCode::Lagging));
    let acknowledgement = create_update("best:old", Operation::FeedAck { trigger: "ten", group: "new" });
    assert_eq!(replica.validate_update(acknowledgement.clone()), Outcome::Rejected(ErrorCode::Lagging));
    replica.context.is_privileged = true;
    replica.commit_updates(&[acknowledgement], 3);
    assert!(list_old_keys(&mut replica).is_empty());
    replica.apply_schema_change(&SchemaChange::ActivateGroup { trigger: "ten".into(), group: "new".into() }).unwrap();
    assert_eq!(replica.read_feed("ten", "new"), ["best:new"]);
}

#[test]
fn old_event_stays_old_at_a_replica_that_applies_a_later_update_first() {
    let (mut origin, mut replica) = (Replica::new(0), Replica::new(1));
    let old_batch = origin.commit_update("best:old", Operation::Max(10), 1);
    [&mut origin, &mut replica].into_iter().for_each(add_inactive_group);
    replica.apply_batches([&origin.commit_update("best:old", Operation::Max(11), 2), &old_batch]);
    replica.apply_schema_change(&SchemaChange::ActivateGroup { trigger: "ten".into(), group: "new".into() }).unwrap();
    assert!(replica.read_feed("ten", "new").is_empty());
}

fn check_logged_update(is_marked_during_scan: bool) {
    let schema =
        "[keyspaces.shots]\ntype = 'counter'\nprogress_cap = 1000\ntriggers.ten = { at_least = 10, groups = ['new'] }";
    let (mut holder, mut majority) = (Replica::new(0), Replica::new(1));
    let increments = [("shots:old", 1, 6), ("shots:new", 2, 5), ("shots:old", 3, 4), ("shots:new", 4, 4)];
    let updates = increments.map(|(key, sequence, amount)| create_update(key, create_increment(0, sequence, amount)));
    holder.commit_updates(&updates[..2], 1);
    let (logged, _) = holder.prepare_batch(&updates[2..], 2);
    [&mut holder, &mut majority].into_iter().for_each(|replica| replica.extend_schema(schema, Some(false)));
    let batch = UpdateBatch { region: logged.region, timestamp: logged.timestamp, payload: &logged.payload };
    holder.begin_unmarked_values(&Default::default());
    let later = [("shots:old", 1), ("shots:new", 2)]
        .map(|(key, sequence)| create_update(key, create_increment(1, sequence, 1)));
    let marked = majority.commit_updates(&later, 3);
    if is_marked_during_scan {
        holder.install_snapshot(&majority.take_snapshot(0), RegionSet::from_iter([marked.region]));
    }
    holder.track_unmarked_values(&[batch], true);
    if !is_marked_during_scan {
        holder.apply_batches([&marked]);
    }
    holder.apply_batches([&logged]);
    holder.assert_total("shots:new", 10);
    assert_eq!(list_old_keys(&mut holder), ["shots:old"]);
}

#[test]
fn logged_update_that_is_applied_after_a_mark_makes_the_event_old() {
    check_logged_update(false);
}

#[test]
fn logged_update_makes_the_event_old_if_a_state_delta_marks_its_key_during_the_scan_of_the_log() {
    check_logged_update(true);
}

#[test]
fn unmarked_update_is_not_old_while_a_decided_activation_is_deferred() {
    let (mut origin, mut replica) = (Replica::new(0), Replica::new(1));
    [&mut origin, &mut replica].into_iter().for_each(add_inactive_group);
    let activation = SchemaChange::ActivateGroup { trigger: "ten".into(), group: "new".into() };
    origin.apply_schema_change(&activation).unwrap();
    replica.stop_marking("ten", "new");
    replica.apply_batches([&origin.commit_update("best:new", Operation::Max(10), 1)]);
    replica.commit_update("best:new", Operation::Max(11), 2);
    replica.apply_schema_change(&activation).unwrap();
    assert_eq!(replica.read_feed("ten", "new"), ["best:new"]);
}

#[test]
fn no_part_of_a_snapshot_makes_a_new_event_old() {
    let (mut origin, mut chunks) = (Replica::new(0), Vec::new());
    origin.commit_update("best:old", Operation::Max(10), 1);
    add_inactive_group(&mut origin);
    let updates = (0..40_000).map(|index| create_update(format!("best:{index}"), Operation::Max(10 + index)));
    origin.commit_updates(&Vec::from_iter(updates), 2);
    let scan = origin.begin_snapshot(0);
    origin.apply_schema_change(&SchemaChange::ActivateGroup { trigger: "ten".into(), group: "new".into() }).unwrap();
    origin.finish_snapshot(scan, &mut chunks);
    assert!(chunks.len() > 2);
    let old_keys = chunks.chunks(1).flat_map(|chunk| {
        let mut replica = Replica::new(1);
        add_inactive_group(&mut replica);
        replica.install_snapshot(chunk, RegionSet::ALL);
        list_old_keys(&mut replica)
    });
    assert_eq!(Vec::from_iter(old_keys), ["best:old"]);
}

#[test]
fn keyspace_that_is_being_retired_accepts_only_acknowledgements() {
    let mut replica = Replica::new(0);
    fire_prize(&mut replica, "a");
    replica.apply_schema_change(&SchemaChange::BeginRetirement { keyspace: "wins".into() }).unwrap();
    let update = create_update("wins:b", create_tally("e1"));
    assert_eq!(replica.validate_update(update.clone()), Outcome::Rejected(ErrorCode::Refused));
    assert_eq!(replica.validate_update(create_update("wins:a", ACKNOWLEDGEMENT)), Outcome::Added);
    replica.apply_schema_change(&SchemaChange::CancelRetirement { keyspace: "wins".into() }).unwrap();
    assert_eq!(replica.validate_update(update), Outcome::Added);
}

#[test]
fn event_wakes_only_the_consumers_of_its_shard() {
    let mut replica = Replica::new(0);
    let shards = [1, 7, 64, 2000].into_iter().flat_map(|count| (0..count).map(move |index| (index, count)));
    let queries = Vec::from_iter(shards.map(|(shard_index, shard_count)| Query::Feed {
        trigger: "veteran",
        group: "badges",
        shard_index,
        shard_count,
        cursor: b"",
        count: 1,
    }));
    let watches = Vec::from_iter(queries.iter().map(|query| replica.watch_query(query).1[0]));
    replica.commit_update("shots:a", create_increment(0, 1, 500), 1);
    let concerned = queries.iter().zip(watches).filter(|(query, _)| !replica.read_page(query).1.is_empty());
    let mut expected = Vec::from_iter(concerned.map(|(_, watch)| watch));
    expected.reverse();
    assert_eq!((expected.len(), replica.take_triggered_watches()), (4, expected));
}

#[test]
fn cursor_of_a_new_group_skips_no_event_that_only_its_issuer_had_evicted() {
    let build_schema = |groups: &str| {
        format!(
            "keyspaces.matches = {{ type = 'slots(1)', triggers.result = {{ outcome = 'sealed', groups = {groups} }} }}"
        )
    };
    let [mut issuer, mut receiver] = [0, u64::from(u32::MAX)].map(|threshold_bytes| {
        let mut replica = Replica::new(0);
        replica.enable_eviction(std::sync::Arc::new(latchdb_disk::MemoryFileSystem::new(0)), threshold_bytes, 1000);
        replica.extend_schema(&build_schema("['payer']"), None);
        for number in [1, 2] {
            replica.commit_update(&format!("matches:{number}"), create_fill(0, "ada"), number);
            replica.finalize_keys(number);
        }
        replica.commit_update("matches:1", Operation::FeedAck { trigger: "result", group: "payer" }, 3);
        replica.finish_eviction();
        replica.extend_schema(&build_schema("['payer', 'auditor']"), Some(true));
        replica
    });
    let (cursor, events) = issuer.read_page(&create_feed_query("result", "auditor", b"", 1));
    assert_eq!(events[0].key, b"matches:2");
    let (_, events) = receiver.read_page(&create_feed_query("result", "auditor", &cursor, 1));
    assert_eq!(Vec::from_iter(events.iter().map(|event| &event.key[..])), [b"matches:1"]);
}
