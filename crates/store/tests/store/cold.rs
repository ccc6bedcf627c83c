//! The costs and the failures of cold data. `convergence` checks its answers under random schedules.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use latchdb_command::{Answer, ErrorCode, Operation, Query, QueryPacker, RegionSet, Threshold};
use latchdb_disk::{FileSystem, MemoryFileSystem};
use latchdb_store::{
    ColdJob, ColdLane, FeedWait, MemoryPressure, QueryBudget, SnapshotShard, SnapshotStep, Store, ValidationOutcome,
};

use crate::harness::{
    Outcome, Replica, TestUpdate, create_feed_query, create_fill, create_final_query, create_tally, create_threshold,
    create_update,
};

const RESULT: &str = "a result that is long enough to take more memory than the entry of its key";
const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "round_sealed", group: "brackets" };

pub fn create_replica(threshold_bytes: u64) -> (Replica, Arc<MemoryFileSystem>) {
    let (mut replica, disk) = (Replica::new(0), Arc::new(MemoryFileSystem::new(0)));
    replica.enable_eviction(disk.clone(), threshold_bytes, 1000);
    (replica, disk)
}

fn list_updates(rounds: Range<u64>, operation: Operation<'static>) -> Vec<TestUpdate> {
    rounds.map(|round| create_update(format!("rounds:{round}"), operation)).collect()
}

/// The close timestamp is `rounds.end`.
fn close_rounds(replica: &mut Replica, rounds: Range<u64>) {
    let fills = [0, 1].map(|index| list_updates(rounds.clone(), create_fill(index, RESULT)));
    fills.concat().chunks(10_000).for_each(|updates| drop(replica.commit_updates(updates, rounds.end)));
}

pub fn complete_rounds(replica: &mut Replica, rounds: Range<u64>) {
    close_rounds(replica, rounds.clone());
    replica.finalize_keys(rounds.end);
    replica.commit_updates(&list_updates(rounds.clone(), ACKNOWLEDGEMENT), rounds.end);
    replica.finish_eviction();
}

fn list_events(key: &str, events: Range<u64>) -> Vec<TestUpdate> {
    events.map(|event| create_update(key, create_tally(event.to_string().leak()))).collect()
}

fn sum_sizes(chunks: &[Vec<u8>]) -> usize {
    chunks.iter().map(Vec::len).sum()
}

#[test]
fn memory_and_file_count_stay_flat_while_rounds_accumulate() {
    let ((mut replica, disk), mut reference) = (create_replica(1 << 20), Replica::new(0));
    for start in (0..60_000).step_by(200) {
        complete_rounds(&mut replica, start..start + 200);
        complete_rounds(&mut reference, start..start + 200);
        assert!(replica.measure_memory() < 1200 << 10, "{} bytes after round {start}", replica.measure_memory());
        assert!(disk.list_files().unwrap().len() < 20);
    }
    assert!(reference.measure_memory() > 16 << 20);
    assert!(replica.get_load_count() < 1000, "new keys were read from disk {} times", replica.get_load_count());
    assert_eq!((replica.get_statistics().key_count, replica.compute_digest()), (60_000, reference.compute_digest()));
    assert_eq!(
        replica.run_query(&create_final_query("rounds:1")),
        reference.run_query(&create_final_query("rounds:1"))
    );
    let late_fill = create_update("rounds:2", create_fill(0, "other"));
    assert_eq!(replica.validate_update(late_fill), Outcome::Rejected(ErrorCode::Sealed));
    assert_eq!(replica.validate_update(create_update("rounds:3", create_fill(0, RESULT))), Outcome::Contained);
    assert_eq!(replica.validate_update(create_update("rounds:4", ACKNOWLEDGEMENT)), Outcome::Contained);
    assert_eq!(replica.read_feed("round_sealed", "brackets"), [""; 0]);
}

#[test]
fn pending_events_survive_the_eviction_of_their_neighbors_and_a_restart() {
    let (mut replica, disk) = create_replica(0);
    close_rounds(&mut replica, 0..100_000);
    replica.finalize_keys(100_000);
    let (pending, acknowledged): (Vec<_>, _) =
        list_updates(0..100_000, ACKNOWLEDGEMENT).into_iter().partition(|update| update.key.ends_with(b"77"));
    acknowledged.chunks(10_000).for_each(|updates| drop(replica.commit_updates(updates, 100_000)));
    let full_bytes = replica.measure_memory();
    replica.finish_eviction();
    assert!(replica.measure_memory() < full_bytes / 20, "the tables keep {} bytes", replica.measure_memory());
    let mut expected = Vec::from_iter(pending.into_iter().map(|update| String::from_utf8(update.key).unwrap()));
    expected.sort();
    assert_eq!(replica.read_feed("round_sealed", "brackets"), expected);

    let (checkpoint, mut restarted) = (replica.take_checkpoint(Vec::new()), Replica::new(0));
    assert!(sum_sizes(&checkpoint.chunks) < 20_000);
    restarted.load_checkpoint(&disk, &checkpoint).unwrap();
    restarted.finalize_keys(100_000);
    assert_eq!((restarted.read_feed("round_sealed", "brackets"), restarted.get_load_count()), (expected, 0));
}

#[test]
fn closed_round_on_disk_joins_a_concurrent_fill_before_it_is_final() {
    let (mut replica, _) = create_replica(0);
    close_rounds(&mut replica, 0..3);
    replica.finish_eviction();
    replica.apply_batches([&Replica::new(1).commit_update("rounds:1", create_fill(0, "other"), 2)]);
    replica.finalize_keys(3);
    assert_eq!(replica.read_feed("round_sealed", "brackets"), ["rounds:0", "rounds:2"]);
    replica.finish_eviction();
    assert_eq!(
        (replica.read_feed("round_disputed", "referee"), replica.get_load_count()),
        (vec!["rounds:1".into()], 1)
    );
}

#[test]
fn redelivered_event_counts_once_and_new_events_cost_no_read() {
    let (mut replica, _) = create_replica(0);
    replica.extend_schema(
        "[keyspaces.matches]\ntype = 'tally'\ntriggers.many = { at_least = 3000, groups = ['g'] }",
        None,
    );
    for start in [0, 1000] {
        replica.commit_updates(&list_events("matches:ada", start..start + 1000), 1);
        replica.finish_eviction();
    }
    replica.assert_total("matches:ada", 2000);
    replica.commit_updates(&list_events("matches:ada", 0..999), 1);
    assert_eq!((replica.check_at_least("matches:ada", 3000), replica.get_load_count()), (Ok(Answer::Pending), 0));
    replica.commit_updates(&list_events("matches:ada", 2000..2999), 1);
    assert_eq!(replica.read_feed("many", "g"), [""; 0]);
    replica.assert_total("matches:ada", 2999);
    replica.finish_eviction();
    replica.commit_updates(&list_events("matches:ada", 2999..3000), 1);
    assert_eq!(replica.read_feed("many", "g"), ["matches:ada"]);
}

#[test]
fn tally_that_changes_during_its_eviction_keeps_only_the_later_events() {
    let (mut replica, _) = create_replica(0);
    replica.commit_updates(&list_events("prizes:pool", 0..10_000), 1);
    replica.advance_cold_clock();
    replica.commit_updates(&list_events("prizes:pool", 10_000..10_005), 1);
    let full_bytes = replica.measure_memory();
    replica.execute_cold_jobs();
    replica.finish_maintenance();
    assert!(replica.measure_memory() < full_bytes - 70_000);
    replica.assert_total("prizes:pool", 10_005);
}

#[test]
fn contains_finds_the_cold_and_the_recent_events_of_a_tally() {
    let (mut replica, _) = create_replica(0);
    replica.commit_updates(&list_events("prizes:pool", 0..10_000), 1);
    replica.finish_eviction();
    replica.commit_updates(&list_events("prizes:pool", 10_000..10_001), 1);
    let queries = ["17", "10000", "10001"].map(|event_id| {
        Query::Condition(crate::harness::create_threshold(
            "prizes:pool",
            latchdb_command::Threshold::Contains(event_id.as_bytes()),
        ))
    });
    assert_eq!(evaluate_once(&mut replica, &queries[0], &mut FeedWait::default()), Err(ErrorCode::Lagging));
    assert_eq!(queries.map(|query| replica.run_query(&query)), [Answer::Yes, Answer::Yes, Answer::Pending].map(Ok));
}

#[test]
fn load_that_overlaps_an_eviction_loses_no_event() {
    let (mut replica, _) = create_replica(0);
    replica.commit_updates(&list_events("prizes:pool", 0..10), 1);
    replica.finish_eviction();
    replica.commit_updates(&list_events("prizes:pool", 10..20), 1);
    replica.advance_cold_clock();
    // The load is started with the old files, and finishes after the flush.
    let mut packer = QueryPacker::default();
    let threshold = create_threshold("prizes:pool", Threshold::AtLeast(15));
    packer.push(&Query::Condition(threshold)).unwrap();
    replica.evaluate_queries(&packer.finish(), false, &mut Vec::new(), None);
    let loads = replica.take_cold_jobs();
    replica.finish_eviction();
    replica.cold_jobs.extend(loads);
    assert!(replica.finish_loads());
    replica.assert_total("prizes:pool", 20);
}

#[test]
fn load_is_not_repeated_after_the_eviction_of_another_key() {
    let (mut replica, _) = create_replica(0);
    replica.commit_updates(&list_events("prizes:pool", 0..10), 1);
    replica.finish_eviction();
    replica.commit_updates(&list_events("prizes:pool", 10..20), 1);
    let query = Query::Condition(create_threshold("prizes:pool", Threshold::AtLeast(15)));
    assert_eq!(evaluate_once(&mut replica, &query, &mut FeedWait::default()), Err(ErrorCode::Lagging));
    let loads = replica.take_cold_jobs();
    replica.commit_updates(&list_events("prizes:other", 0..100), 1);
    replica.finish_eviction();
    assert_eq!(replica.get_cold_statistics().file_count, 2);
    loads.into_iter().for_each(ColdJob::execute);
    replica.finish_maintenance();
    assert_eq!(evaluate_once(&mut replica, &query, &mut FeedWait::default()), Ok(Answer::Yes));
}

/// Evaluates `query` as a request with `feed_wait`, and executes no job.
pub fn evaluate_once(replica: &mut Replica, query: &Query<'_>, feed_wait: &mut FeedWait) -> Result<Answer, ErrorCode> {
    let (mut packer, mut results) = (QueryPacker::default(), Vec::new());
    packer.push(query).unwrap();
    let mut budget = QueryBudget { feed_wait: feed_wait.clone(), ..QueryBudget::default() };
    replica.evaluate_query_prefix(&packer.finish(), false, &mut results, None, &mut budget);
    *feed_wait = budget.feed_wait;
    results.remove(0).map_err(|error| error.code)
}

fn count_page_events(
    replica: &mut Replica,
    (trigger, group): (&str, &str),
    wait: &mut FeedWait,
) -> Result<usize, ErrorCode> {
    match evaluate_once(replica, &create_feed_query(trigger, group, b"", 4096), wait)? {
        Answer::Feed { events, .. } => Ok(events.len()),
        answer => panic!("expected a feed page, got {answer:?}"),
    }
}

#[test]
fn short_page_waits_only_for_the_loads_that_were_due_at_its_first_evaluation() {
    let (mut replica, _) = create_replica(0);
    let (feed, keys) = (("many", "g"), ["matches:ada", "matches:bob", "matches:eve"]);
    replica
        .extend_schema("[keyspaces.matches]\ntype = 'tally'\ntriggers.many = { at_least = 100, groups = ['g'] }", None);
    keys.iter().for_each(|key| drop(replica.commit_updates(&list_events(key, 0..99), 1)));
    replica.finish_eviction();
    let mut wait = FeedWait::default();
    replica.commit_updates(&list_events(keys[0], 99..100), 1);
    assert_eq!(count_page_events(&mut replica, feed, &mut wait), Err(ErrorCode::Lagging));
    wait.is_timed_out = true;
    assert_eq!(count_page_events(&mut replica, feed, &mut wait), Err(ErrorCode::Lagging));
    wait.is_timed_out = false;
    replica.finish_loads();
    replica.commit_updates(&list_events(keys[1], 99..100), 1);
    assert_eq!(count_page_events(&mut replica, feed, &mut wait), Ok(1));

    let mut later_wait = FeedWait::default();
    assert_eq!(count_page_events(&mut replica, feed, &mut later_wait), Err(ErrorCode::Lagging));
    later_wait.is_timed_out = true;
    assert_eq!(count_page_events(&mut replica, feed, &mut later_wait), Ok(1));
}

#[test]
fn short_page_waits_until_every_final_key_is_reported() {
    let (mut replica, feed) = (Replica::new(0), ("round_sealed", "brackets"));
    close_rounds(&mut replica, 0..3000);
    replica.advance_finality(3000, &[]);
    assert_eq!(count_page_events(&mut replica, feed, &mut FeedWait::default()), Err(ErrorCode::Lagging));
    replica.finish_maintenance();
    assert_eq!(count_page_events(&mut replica, feed, &mut FeedWait::default()), Ok(3000));
}

#[test]
fn state_delta_has_only_the_cold_keys_that_changed_even_after_a_restart() {
    let (mut replica, disk) = create_replica(0);
    complete_rounds(&mut replica, 0..1000);
    let (mut follower, epoch) = (Replica::from_snapshot(1, &replica.take_snapshot(0)), replica.advance_epoch());
    complete_rounds(&mut replica, 1000..1010);
    let mut restarted = Replica::new(0);
    restarted.load_checkpoint(&disk, &replica.take_checkpoint(vec![epoch])).unwrap();
    let delta = restarted.take_snapshot(Store::get_restored_epoch(0));
    assert!(sum_sizes(&delta) < 3000);
    follower.install_snapshot(&delta, RegionSet::ALL);
    assert_eq!(follower.compute_digest(), replica.compute_digest());
}

/// Acknowledges the events of `group` until it gets an empty page, and returns the number of their keys.
fn drain_archive(replica: &mut Replica, group: &'static str, max_backlog: u64) -> usize {
    let (index, mut keys) = (replica.get_schema().find_keyspace(b"rounds").unwrap().index, BTreeSet::new());
    for _ in 0..1000 {
        replica.finish_eviction();
        assert!(replica.list_keyspace_backlogs(index).iter().all(|backlog| backlog.event_count < max_backlog));
        let events = match replica.run_query(&create_feed_query("archived", group, b"", 4096)) {
            Ok(Answer::Feed { events, .. }) if events.is_empty() => return keys.len(),
            Ok(Answer::Feed { events, .. }) => events,
            result => {
                assert_eq!(result, Err(ErrorCode::Lagging));
                continue;
            }
        };
        let operation = Operation::FeedAck { trigger: "archived", group };
        replica
            .commit_updates(&Vec::from_iter(events.iter().map(|event| create_update(&event.key, operation))), 20_000);
        assert!(events.into_iter().all(|event| keys.insert(event.key)), "an acknowledged event was delivered again");
    }
    panic!("group {group} has received {} events, and no empty page", keys.len());
}

fn add_archive(replica: &mut Replica, groups: &str) {
    let trigger = format!("triggers.archived = {{ outcome = 'sealed', groups = [{groups}] }}");
    replica.extend_schema(&format!("[keyspaces.rounds]\ntype = 'slots(2)'\n{trigger}"), Some(true));
}

#[test]
fn new_group_gets_every_cold_event_without_holding_them_all() {
    let (mut replica, _) = create_replica(0);
    complete_rounds(&mut replica, 0..10_000);
    add_archive(&mut replica, "'archive'");
    let event_count = drain_archive(&mut replica, "archive", 3000);
    assert_eq!((event_count, replica.read_feed("round_sealed", "brackets").len()), (10_000, 0));
    assert!(replica.find_complete_backlogs(replica.get_schema().find_keyspace(b"rounds").unwrap().index).is_some());
}

#[test]
fn new_groups_get_their_cold_events_in_either_order_and_across_a_restart() {
    for groups in [["first", "second"], ["second", "first"]] {
        let (mut replica, disk) = create_replica(0);
        complete_rounds(&mut replica, 0..20_000);
        add_archive(&mut replica, "'first', 'second'");
        assert_eq!(drain_archive(&mut replica, groups[0], 6000), 20_000);
        let (checkpoint, mut restarted) = (replica.take_checkpoint(Vec::new()), Replica::new(0));
        assert_eq!(drain_archive(&mut replica, groups[1], 6000), 20_000);
        add_archive(&mut restarted, "'first', 'second'");
        restarted.load_checkpoint(&disk, &checkpoint).unwrap();
        restarted.finalize_keys(20_000);
        assert_eq!(groups.map(|group| drain_archive(&mut restarted, group, 6000)), [0, 20_000]);
    }
}

#[test]
fn files_of_a_retired_keyspace_are_deleted_once_no_checkpoint_names_them() {
    let (mut replica, disk) = create_replica(0);
    complete_rounds(&mut replica, 0..10);
    replica.take_checkpoint(Vec::new());
    replica.retire_keyspace("rounds");
    replica.finish_eviction();
    assert!(replica.has_obsolete_cold_files() && !disk.list_files().unwrap().is_empty());
    replica.take_checkpoint(Vec::new());
    replica.finish_eviction();
    assert_eq!(disk.list_files().unwrap(), [""; 0]);
}

#[test]
fn damaged_block_is_reported_and_never_reads_as_absent() {
    let (mut replica, disk) = create_replica(0);
    complete_rounds(&mut replica, 0..1);
    assert!(disk.flip_bit(disk.list_files().unwrap().last().unwrap(), 70, 0));
    replica.finish_eviction();
    replica.finish_eviction();
    assert!(replica.get_cold_damage().unwrap().description.contains("checksum mismatch"));
    assert_eq!(replica.run_query(&create_final_query("rounds:0")), Err(ErrorCode::Lagging));
    assert_eq!(replica.validate_update(create_update("rounds:0", create_fill(0, "other"))), Outcome::Deferred);
    let scan = replica.begin_snapshot(0);
    assert!((0..100).all(|_| !replica.step_snapshot(scan, &mut Vec::new())) && replica.is_scan_waiting(scan));
}

#[test]
fn full_disk_stops_eviction_and_is_named_in_the_refusal() {
    let (mut replica, disk) = create_replica(0);
    disk.set_available_bytes(999);
    complete_rounds(&mut replica, 0..10);
    replica.context.memory_pressure = MemoryPressure::Exhausted;
    let (_, exceptions) = replica.prepare_batch(&list_updates(10..11, create_fill(0, RESULT)), 11);
    assert!(
        matches!(&exceptions[..], [(0, ValidationOutcome::Rejected(error))] if error.message.contains("the disk has less"))
    );
    assert_eq!(replica.get_cold_statistics().file_count, 0);
    disk.set_available_bytes(u64::MAX);
    replica.finish_eviction();
    assert_eq!((replica.get_cold_statistics().key_count, replica.get_eviction_error().is_none()), (10, true));
}

#[test]
fn scan_that_never_ends_keeps_only_its_own_keys_in_memory() {
    let (mut replica, _) = create_replica(1 << 20);
    complete_rounds(&mut replica, 0..1000);
    let (expected, mut chunks) = (replica.compute_digest(), Vec::new());
    let (snapshot, digest) = (replica.begin_snapshot(0), replica.begin_digest());
    // The repeated fills give the scans these keys, but not their acknowledgements.
    replica.context.is_state_durable = false;
    close_rounds(&mut replica, 0..500);
    for start in (1000..20_000).step_by(200) {
        complete_rounds(&mut replica, start..start + 200);
        assert!(replica.measure_memory() < 1200 << 10, "{} bytes after round {start}", replica.measure_memory());
    }
    replica.finish_snapshot(snapshot, &mut chunks);
    assert_eq!([replica.finish_digest(digest), Replica::from_snapshot(1, &chunks).compute_digest()], [expected; 2]);
}

#[test]
fn old_event_of_an_evicted_tally_stays_old_after_a_marked_update() {
    let ((mut replica, _), mut origin) = (create_replica(0), Replica::new(1));
    replica.commit_updates(&list_events("prizes:ada", 0..100), 1);
    replica.finish_eviction();
    let schema =
        "keyspaces.prizes = { type = 'tally', sealable = true, triggers.rich = { at_least = 50, groups = ['late'] } }";
    [&mut replica, &mut origin].into_iter().for_each(|replica| replica.extend_schema(schema, Some(false)));
    replica.apply_batches([&origin.commit_updates(&list_events("prizes:ada", 100..101), 2)]);
    replica.finish_eviction();
    let group_indexes = replica.list_marking_groups();
    assert_eq!(replica.list_old_events(&group_indexes).map(|updates| updates.get_count()), Some(1));
}

/// Installs over 16 MiB of rounds as a repair does. Returns the replica, its waits for eviction, and its peak memory.
fn install_rounds(threshold_bytes: u64, max_install_bytes: u64) -> (Replica, usize, u64) {
    let ((mut replica, _), mut source) = (create_replica(threshold_bytes), Replica::new(1));
    close_rounds(&mut source, 0..60_000);
    let (snapshot, mut chunks) = (source.begin_snapshot(0), Vec::new());
    source.finish_snapshot(snapshot, &mut chunks);
    replica.set_max_install_bytes(max_install_bytes);
    let (mut wait_count, mut peak_bytes) = (0, 0);
    for chunk in chunks {
        replica.defer_eviction(true);
        if replica.is_eviction_behind() {
            wait_count += 1;
            replica.finish_eviction();
        }
        replica.install_chunk(&chunk, RegionSet::ALL).unwrap();
        peak_bytes = peak_bytes.max(replica.measure_memory());
    }
    (replica, wait_count, peak_bytes)
}

#[test]
fn eviction_waits_for_a_repair_that_fits_in_memory() {
    let (mut replica, wait_count, peak_bytes) = install_rounds(1 << 20, 64 << 20);
    replica.finish_eviction();
    assert_eq!((wait_count, replica.get_cold_statistics().flushed_bytes), (0, 0));
    replica.defer_eviction(false);
    replica.finish_eviction();
    assert!(replica.measure_memory() < peak_bytes / 2, "{} of {peak_bytes} bytes remain", replica.measure_memory());
}

#[test]
fn repair_that_exceeds_max_install_bytes_waits_for_eviction() {
    let (_, _, unlimited_bytes) = install_rounds(1 << 20, u64::MAX);
    let max_install_bytes = unlimited_bytes - (1 << 20);
    let (_, wait_count, peak_bytes) = install_rounds(1 << 20, max_install_bytes);
    assert!(wait_count > 0 && peak_bytes <= max_install_bytes, "{wait_count} waits, {peak_bytes} bytes");
}

#[test]
fn state_delta_scans_cold_files_without_the_background_lane() {
    let (mut replica, _) = create_replica(0);
    complete_rounds(&mut replica, 0..1000);
    let (expected, mut chunks) = (replica.compute_digest(), Vec::new());
    for (_, scan) in replica.begin_snapshot_sections(0, SnapshotShard::Everything) {
        loop {
            match replica.poll_snapshot(scan) {
                SnapshotStep::Chunk(chunk) => chunks.push(chunk),
                SnapshotStep::InProgress => {}
                SnapshotStep::Finished => break,
            }
            let jobs = replica.take_cold_jobs().into_iter();
            jobs.filter(|job| job.lane == ColdLane::Repair).for_each(ColdJob::execute);
            assert!(!replica.is_scan_waiting(scan));
        }
    }
    assert_eq!(Replica::from_snapshot(1, &chunks).compute_digest(), expected);
}
