//! The indexes and filters of cold files stay within their cache, whatever the number of keys.

use std::ops::Range;
use std::sync::Arc;

use latchdb_command::ErrorCode;
use latchdb_disk::{FileSystem, MemoryFileSystem};

use crate::cold::{complete_rounds, create_replica};
use crate::cold_harness::Checkpoint;
use crate::harness::{Outcome, Replica, create_fill, create_final_query, create_tally, create_update};

/// It holds the filters of about 4,000 keys.
const CACHE_BYTES: u64 = 8 << 10;

fn add_rounds(replica: &mut Replica, rounds: Range<u64>) {
    rounds.step_by(500).for_each(|start| complete_rounds(replica, start..start + 500));
}

fn restart_replica(disk: &Arc<MemoryFileSystem>, checkpoint: &Checkpoint) -> Replica {
    let mut replica = Replica::new(0);
    replica.limit_filter_cache(CACHE_BYTES);
    replica.load_checkpoint(disk, checkpoint).unwrap();
    replica.finalize_keys(1 << 20);
    replica
}

/// Checks that `replica` has exactly the rounds below `round_count`, and that they stay sealed.
#[track_caller]
fn check_rounds(replica: &mut Replica, round_count: u64) {
    let mut reference = Replica::new(0);
    add_rounds(&mut reference, 0..round_count);
    assert_eq!(
        (replica.get_statistics().key_count, replica.compute_digest()),
        (round_count, reference.compute_digest())
    );
    for round in (0..round_count + 500).step_by(97) {
        let key = format!("rounds:{round}");
        assert_eq!(replica.run_query(&create_final_query(&key)), reference.run_query(&create_final_query(&key)));
        let expected = if round < round_count { Outcome::Rejected(ErrorCode::Sealed) } else { Outcome::Added };
        assert_eq!(replica.validate_update(create_update(key, create_fill(0, "late"))), expected);
    }
}

#[test]
fn index_memory_stays_within_the_cache_while_rounds_accumulate_and_after_a_restart() {
    let (mut replica, disk) = create_replica(0);
    replica.limit_filter_cache(CACHE_BYTES);
    replica.enable_paged_files();
    for start in (0..30_000).step_by(500) {
        add_rounds(&mut replica, start..start + 500);
        assert!(replica.get_cold_statistics().index_bytes <= CACHE_BYTES, "after round {start}");
    }
    check_rounds(&mut replica, 30_000);
    let mut restarted = restart_replica(&disk, &replica.take_checkpoint(Vec::new()));
    assert!((CACHE_BYTES / 8..=CACHE_BYTES).contains(&restarted.get_cold_statistics().index_bytes));
    check_rounds(&mut restarted, 30_000);
}

/// A request is evaluated again after its loads, and is answered only if that needs no further one.
#[test]
fn absent_names_of_the_largest_request_are_remembered_together_and_then_freed() {
    let (mut replica, _) = create_replica(0);
    replica.limit_filter_cache(0);
    replica.enable_paged_files();
    add_rounds(&mut replica, 0..500);
    let (memory_bytes, load_count) = (replica.measure_memory(), replica.get_load_count());
    let keys = Vec::from_iter((0..4_000).map(|index| format!("rounds:{index:x<1000}")));
    for _ in 0..2 {
        keys.iter().for_each(|key| assert!(replica.run_query(&create_final_query(key)).unwrap().is_undecided()));
        assert_eq!(replica.get_load_count() - load_count, keys.len() as u64);
    }
    (0..4).for_each(|_| replica.advance_cold_clock());
    assert!(replica.measure_memory() <= memory_bytes);
}

#[test]
fn large_keyspace_causes_no_reads_for_new_keys_of_a_small_one() {
    let (mut replica, _) = create_replica(0);
    replica.limit_filter_cache(CACHE_BYTES);
    replica.enable_paged_files();
    let create_wins = |players: Range<u64>| {
        let events = ["1", "2", "3", "4", "5", "6", "7", "8"];
        Vec::from_iter(
            players
                .flat_map(|player| events.map(|event| create_update(format!("prizes:{player}"), create_tally(event)))),
        )
    };
    replica.commit_updates(&create_wins(0..1000), 1);
    add_rounds(&mut replica, 0..10_000);
    let load_count = replica.get_load_count();
    assert!(load_count > 1000, "the filters of the rounds should exceed the cache");
    replica.commit_updates(&create_wins(1000..1200), 20_000);
    assert!(replica.get_load_count() < load_count + 5);
}

#[test]
fn unpaged_files_are_converted_once_the_disk_has_room() {
    let (mut replica, disk) = create_replica(0);
    replica.limit_filter_cache(CACHE_BYTES);
    add_rounds(&mut replica, 0..10_000);
    let unpaged_bytes = replica.get_cold_statistics().index_bytes;
    assert!(unpaged_bytes > 2 * CACHE_BYTES);
    replica.enable_paged_files();
    disk.set_available_bytes(2000);
    (0..10).for_each(|_| replica.finish_eviction());
    assert_eq!(replica.get_cold_statistics().index_bytes, unpaged_bytes);
    disk.set_available_bytes(u64::MAX);
    (0..10).for_each(|_| replica.finish_eviction());
    assert!(replica.get_cold_statistics().index_bytes <= CACHE_BYTES);
    check_rounds(&mut replica, 10_000);
}

#[test]
fn power_loss_at_any_step_of_a_conversion_loses_no_round() {
    for operation_count in 0.. {
        let (mut replica, disk) = create_replica(0);
        replica.limit_filter_cache(0);
        add_rounds(&mut replica, 0..1000);
        let checkpoint = replica.take_checkpoint(Vec::new());
        disk.sync_directory().unwrap();
        disk.crash_after_operations(Some(operation_count));
        replica.enable_paged_files();
        (0..4).for_each(|_| replica.finish_eviction());
        let is_converted = replica.get_cold_statistics().index_bytes < 100;
        disk.lose_power();
        check_rounds(&mut restart_replica(&disk, &checkpoint), 1000);
        if is_converted {
            return assert!(operation_count > 4);
        }
        assert!(operation_count < 100, "the conversion never finishes");
    }
}
