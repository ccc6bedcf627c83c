//! A closed key with counters leaves memory before it is final, and loses no later increment.

use std::sync::Arc;

use latchdb_command::{Operation, RegionSet};
use latchdb_disk::{FileSystem, MemoryFileSystem};
use latchdb_schema::SchemaChange;
use latchdb_store::{MoveCursor, OriginContext, PayloadBuilder, UpdateBatch};

use crate::harness::{Batch, REGION_NAMES, Replica, STREAM, create_increment, create_update};
use crate::memory::create_replica;

fn load_incremented_keys(replica: &mut Replica, batch: &Batch) -> bool {
    replica.load_incremented_keys(&[create_batch_view(batch)])
}

/// `spend:a` leaves with its entry. The unacknowledged event of `season_statistics:a` keeps a stub.
#[test]
fn late_increment_waits_for_the_load_of_its_closed_key() {
    let updates = [
        |sequence| create_update("spend:a", create_increment(1, sequence, 5)),
        |sequence| create_update("season_statistics:a", create_increment(1, sequence, 5)).with_path(["ada", "shots"]),
    ];
    for (create_update, is_restarted) in updates.into_iter().flat_map(|update| [(update, false), (update, true)]) {
        let ((mut replica, disk), mut origin) = (create_replica(0), Replica::new(1));
        let [first, late] = [1, 2].map(|sequence| origin.commit_updates(&[create_update(sequence)], 1));
        replica.enable_closed_counter_eviction();
        replica.apply_batches([&first]);
        let seal = replica.commit_update(str::from_utf8(&create_update(1).key).unwrap(), Operation::Seal, 2);
        origin.apply_batches([&seal]);
        replica.finish_eviction();
        if is_restarted {
            let checkpoint = replica.take_checkpoint(Vec::new());
            replica = Replica::new(0);
            replica.enable_closed_counter_eviction();
            replica.load_checkpoint(&disk, &checkpoint).unwrap();
        }

        assert!(!load_incremented_keys(&mut replica, &late));
        // The key is pinned, so this loads it and does not evict it again.
        replica.finish_cold_work();
        assert!(load_incremented_keys(&mut replica, &late));
        replica.apply_batches([&late]);
        replica.finish_eviction();
        assert_eq!(replica.compute_digest(), origin.compute_digest());
    }
}

fn create_batch_view(Batch { region, timestamp, payload }: &Batch) -> UpdateBatch<'_> {
    UpdateBatch { region: *region, timestamp: *timestamp, payload }
}

/// Returns a replica whose only record has `spend:a`, closed with 5 from each of two regions, and the origin of region 1.
/// That has not applied the seal.
fn evict_closed_key() -> (Replica, Arc<MemoryFileSystem>, Replica) {
    let ((mut replica, disk), mut origin) = (create_replica(0), Replica::new(1));
    replica.enable_closed_counter_eviction();
    replica.apply_batches([&origin.commit_update("spend:a", create_increment(1, 1, 5), 1)]);
    replica.commit_update("spend:a", create_increment(0, 1, 5), 1);
    replica.commit_update("spend:a", Operation::Seal, 2);
    replica.finish_eviction();
    assert_eq!(replica.get_cold_statistics().key_count, 1);
    (replica, disk, origin)
}

#[test]
fn increments_of_a_damaged_key_survive_a_restart_and_count_once_it_is_readable() {
    let (mut replica, disk, mut origin) = evict_closed_key();
    let toggle_damage = || disk.list_files().unwrap().iter().for_each(|name| assert!(disk.flip_bit(name, 70, 0)));
    toggle_damage();
    for sequence in 2..4 {
        let late = origin.commit_update("spend:a", create_increment(1, sequence, 1), 1);
        assert!(replica.can_join_batch(create_batch_view(&late)));
        replica.apply_batches([&late]);
        replica.finish_eviction();
    }
    assert!(replica.get_cold_damage().is_some());
    let (checkpoint, mut replica) = (replica.take_checkpoint(Vec::new()), Replica::new(0));
    toggle_damage();
    replica.load_checkpoint(&disk, &checkpoint).unwrap();
    replica.assert_total("spend:a", 12);
}

/// While the filter is not cached, the increment of the new key `spend:b` is deferred. The restart loads the filter.
#[test]
fn deferred_increment_of_a_key_without_a_record_counts_once_after_a_restart() {
    let ((mut replica, disk), mut origin) = (create_replica(0), Replica::new(1));
    replica.enable_closed_counter_eviction();
    replica.enable_paged_files();
    replica.limit_filter_cache(0);
    replica.commit_update("spend:a", Operation::Seal, 1);
    replica.finish_eviction();
    replica.advance_cold_clock();
    replica.apply_batches([&origin.commit_update("spend:b", create_increment(1, 1, 5), 2)]);
    let (checkpoint, mut replica) = (replica.take_checkpoint(Vec::new()), Replica::new(0));
    assert!(!checkpoint.manifest.deferred_increments.is_empty());
    replica.load_checkpoint(&disk, &checkpoint).unwrap();
    replica.finish_cold_work();
    replica.apply_batches([&origin.commit_update("spend:b", Operation::Seal, 3)]);
    replica.finalize_keys(3);
    replica.finish_eviction();
    assert_eq!(replica.get_cold_statistics().key_count, 2);
    replica.assert_total("spend:b", 5);
}

#[test]
fn state_delta_has_the_increments_of_a_key_that_is_not_loaded_yet() {
    let (mut replica, _, mut origin) = evict_closed_key();
    let mut receiver = Replica::from_snapshot(2, &replica.take_snapshot(0));
    let since = replica.advance_epoch();
    replica.apply_batches([&origin.commit_update("spend:a", create_increment(1, 2, 1), 1)]);
    receiver.install_snapshot(&replica.take_snapshot(since), RegionSet::ALL);
    receiver.assert_total("spend:a", 11);
}

/// Memory has the column of region 1 from a state delta, and only the record has that of region 0. A restore sums columns.
#[test]
fn restore_has_the_total_of_a_key_that_a_state_delta_has_raised_before_its_load() {
    let (mut replica, _, mut origin) = evict_closed_key();
    let late = origin.commit_update("spend:a", create_increment(1, 2, 1), 1);
    replica.install_snapshot(&origin.take_snapshot(0), RegionSet::from_iter([late.region]));
    let (chunks, regions) = (replica.take_snapshot(0), [("eu".to_owned(), STREAM)]);
    let chunks = Vec::from_iter(chunks.iter().flat_map(|chunk| replica.convert_chunk(chunk, &regions).unwrap()));
    Replica::from_snapshot(0, &chunks).assert_total("spend:a", 11);
}

#[test]
fn move_copies_the_total_of_a_key_that_is_not_loaded_yet() {
    let (mut replica, _, mut origin) = evict_closed_key();
    replica.apply_batches([&origin.commit_update("spend:a", create_increment(1, 2, 1), 1)]);
    let text = format!("keyspaces.new = {{ type = 'counter', sealable = true, home_region = '{}' }}", REGION_NAMES[0]);
    for change in replica.get_schema().plan_move("spend", "new", &text, &REGION_NAMES.map(str::to_owned)).unwrap() {
        replica.apply_schema_change(&change).unwrap();
    }
    let mut cursor = MoveCursor::default();
    while let Some((source, destination)) = replica.find_unfinished_move()
        && let Some(copy) = replica.read_moved_keys(source, destination, &mut cursor).unwrap()
    {
        let (mut builder, context) =
            (PayloadBuilder::default(), OriginContext { is_privileged: true, ..replica.context });
        assert!(copy.get_count() == 0 || replica.prepare_updates(&copy, &context, &mut builder, &mut Vec::new()));
        replica.apply_batches([&Batch { region: context.region, timestamp: 5, payload: builder.take_payload() }]);
        replica.finish_loads();
        replica.execute_cold_jobs();
    }
    replica.apply_schema_change(&SchemaChange::FinishMove { source: "spend".into(), copy_timestamp: 5 }).unwrap();
    replica.finalize_keys(5);
    replica.assert_total("new:a", 11);
}

#[test]
fn event_is_old_if_a_deferred_increment_has_fired_it_before_the_mark() {
    let (mut replica, _, mut origin) = evict_closed_key();
    replica.apply_batches([&origin.commit_update("spend:a", create_increment(1, 2, 1), 1)]);
    let schema =
        "[keyspaces.spend]\ntype = 'counter'\nsealable = true\ntriggers.big = { at_least = 11, groups = ['new'] }";
    [&mut replica, &mut origin].into_iter().for_each(|replica| replica.extend_schema(schema, Some(false)));
    replica.begin_unmarked_values(&Default::default());
    replica.track_unmarked_values(&[], true);
    replica.apply_batches([&origin.commit_update("spend:a", create_increment(1, 3, 1), 1)]);
    replica.finish_cold_work();
    let group_indexes = replica.list_marking_groups();
    assert_eq!(replica.list_old_events(&group_indexes).map(|updates| updates.get_count()), Some(1));
}

#[test]
fn only_increments_of_cold_keys_wait_while_too_many_are_deferred() {
    let ((mut replica, _), mut origin) = (create_replica(0), Replica::new(1));
    replica.enable_closed_counter_eviction();
    replica.commit_update("season_statistics:a", Operation::Seal, 2);
    let mut commit_increments = |key: &str, sequences: std::ops::Range<u64>| {
        let create_late_update = |sequence| {
            create_update(key, create_increment(1, sequence, 1)).with_path([&format!("{sequence:1000}"), "shots"])
        };
        origin.commit_updates(&Vec::from_iter(sequences.map(create_late_update)), 1)
    };
    replica.apply_batches([&commit_increments("season_statistics:a", 1..2)]);
    replica.finish_eviction();
    replica.apply_batches([&commit_increments("season_statistics:a", 2..1100)]);
    let late = commit_increments("season_statistics:a", 1100..1101);
    assert!(!replica.can_join_batch(create_batch_view(&late)));
    assert!(replica.can_join_batch(create_batch_view(&commit_increments("season_statistics:b", 1101..1102))));
    replica.finish_eviction();
    assert!(replica.can_join_batch(create_batch_view(&late)));
}
