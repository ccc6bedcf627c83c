//! The move of a keyspace with counters, whose copy must commute with the increments that follow it.

use std::sync::Arc;

use latchdb_command::{
    Answer, Condition, Dot, ErrorCode, Operation, Path, Query, RegionId, RegionSet, ReplicaId, StreamId, Threshold,
    WriterId,
};
use latchdb_disk::MemoryFileSystem;
use latchdb_schema::SchemaChange;
use latchdb_store::{MoveCursor, OriginContext, PayloadBuilder, StreamSuccession};

use crate::harness::{
    Batch, Outcome, REGION_NAMES, Replica, STREAM, create_increment, create_registration, create_update,
};

/// The options of the source and of the destination, and the path of their counter.
const KEYSPACES: [(&str, &[&str]); 3] = [
    ("type = 'counter'", &[]),
    ("type = 'counter', sealable = true", &[]),
    ("type = 'map(record(shots: counter, best: max))', sealable = true", &["ada", "shots"]),
];

fn create_replica(region: u8, options: &str) -> Replica {
    let mut replica = Replica::new(region);
    replica.extend_schema(&format!("keyspaces.old = {{ {options} }}"), None);
    replica
}

fn begin_move(replica: &mut Replica, options: &str, home_region: u8) {
    let text = format!("keyspaces.new = {{ {options}, home_region = '{}' }}", REGION_NAMES[usize::from(home_region)]);
    for change in replica.get_schema().plan_move("old", "new", &text, &REGION_NAMES.map(str::to_owned)).unwrap() {
        replica.apply_schema_change(&change).unwrap();
    }
}

fn copy_keys(replica: &mut Replica) -> Batch {
    let (source, destination) = replica.find_unfinished_move().unwrap();
    let copy = replica.read_moved_keys(source, destination, &mut MoveCursor::default()).unwrap().unwrap();
    let (mut builder, context) = (PayloadBuilder::default(), OriginContext { is_privileged: true, ..replica.context });
    assert!(replica.prepare_updates(&copy, &context, &mut builder, &mut Vec::new()));
    let batch = Batch { region: context.region, timestamp: 5, payload: builder.take_payload() };
    replica.apply_batches([&batch]);
    batch
}

fn finish_move(replica: &mut Replica) {
    replica.apply_schema_change(&SchemaChange::FinishMove { source: "old".into(), copy_timestamp: 5 }).unwrap();
    replica.finalize_keys(5);
}

fn commit_increment(replica: &mut Replica, key: &str, path: &[&str], sequence: u64, amount: u64) -> Batch {
    let update = create_update(key, create_increment(replica.context.region.0, sequence, amount)).with_path(path);
    replica.commit_updates(&[update], 2 + 4 * (sequence - 1))
}

fn has_total(replica: &mut Replica, path: &[&str], total: i64) -> bool {
    let mut buffer = Vec::new();
    let path = Path::pack(path, &mut buffer);
    let has_reached = |bound| {
        let condition = Condition::Threshold { key: b"new:a", path, threshold: Threshold::AtLeast(bound) };
        replica.run_query(&Query::Condition(condition)) == Ok(Answer::Yes)
    };
    [total, total + 1].map(has_reached) == [true, false]
}

#[test]
fn copied_totals_count_once_in_any_order_with_later_increments() {
    for ((options, path), home_region) in KEYSPACES.into_iter().flat_map(|keyspace| [(keyspace, 0), (keyspace, 1)]) {
        let [mut origin, mut reordered, mut receiver] = [(); 3].map(|()| create_replica(home_region, options));
        origin.apply_batches([&commit_increment(&mut create_replica(2, options), "old:a", path, 1, 10)]);
        commit_increment(&mut origin, "old:a", path, 1, 20);
        [&mut origin, &mut reordered, &mut receiver].into_iter().for_each(|x| begin_move(x, options, home_region));
        let copies = [copy_keys(&mut origin), copy_keys(&mut origin)];
        [&mut origin, &mut reordered, &mut receiver].into_iter().for_each(finish_move);
        let increment = commit_increment(&mut origin, "new:a", path, 2, 5);

        reordered.apply_batches([&increment, &copies[1], &copies[0]]);
        receiver.install_snapshot(&origin.take_snapshot(0), RegionSet::from_iter([RegionId(home_region)]));
        for mut replica in [origin, reordered, receiver] {
            assert!(has_total(&mut replica, path, 35), "{options} with home region {home_region}");
        }
    }
}

#[test]
fn restore_amid_a_move_counts_the_copy_once() {
    for (options, path) in KEYSPACES {
        let [mut source, mut restored] = [(); 2].map(|()| create_replica(0, options));
        commit_increment(&mut source, "old:a", path, 1, 20);
        [&mut source, &mut restored].into_iter().for_each(|replica| begin_move(replica, options, 0));
        copy_keys(&mut source);
        let (chunks, regions) = (source.take_snapshot(0), [("eu".to_owned(), STREAM)]);
        let chunks = Vec::from_iter(chunks.iter().flat_map(|chunk| source.convert_chunk(chunk, &regions).unwrap()));
        restored.install_snapshot(&chunks, RegionSet::ALL);
        copy_keys(&mut restored);
        finish_move(&mut restored);
        assert!(has_total(&mut restored, path, 20), "{options}");
    }
}

#[test]
fn restore_adds_a_copied_total_to_increments_that_are_in_another_record() {
    for ((options, path), home_region) in KEYSPACES.into_iter().flat_map(|keyspace| [(keyspace, 0), (keyspace, 1)]) {
        let [mut copied, mut incremented] = [(); 2].map(|()| create_replica(home_region, options));
        commit_increment(&mut copied, "old:a", path, 1, 10);
        [&mut copied, &mut incremented].into_iter().for_each(|replica| begin_move(replica, options, home_region));
        copy_keys(&mut copied);
        [&mut copied, &mut incremented].into_iter().for_each(finish_move);
        commit_increment(&mut incremented, "new:a", path, 2, 5);

        let mut restored = create_replica(home_region, options);
        begin_move(&mut restored, options, home_region);
        finish_move(&mut restored);
        let regions = REGION_NAMES.map(|name| (name.to_owned(), STREAM));
        let chunks = [copied.take_snapshot(0), incremented.take_snapshot(0)].concat();
        let chunks = Vec::from_iter(chunks.iter().flat_map(|chunk| copied.convert_chunk(chunk, &regions).unwrap()));
        restored.install_snapshot(&chunks, RegionSet::ALL);
        assert!(has_total(&mut restored, path, 15), "{options} with home region {home_region}");
    }
}

#[test]
fn sealed_counter_stays_sealed() {
    let (options, path) = KEYSPACES[1];
    let mut replica = create_replica(0, options);
    commit_increment(&mut replica, "old:a", path, 1, 20);
    replica.commit_update("old:a", Operation::Seal, 3);
    begin_move(&mut replica, options, 0);
    copy_keys(&mut replica);
    finish_move(&mut replica);
    let outcome = replica.validate_update(create_update("new:a", create_increment(0, 2, 1)));
    assert_eq!(outcome, Outcome::Rejected(ErrorCode::Sealed));
}

#[test]
fn retry_of_an_increment_of_the_source_does_not_count_at_the_destination() {
    let options = KEYSPACES[0].0;
    let create_item = |region, sequence| create_update("new:a", create_increment(region, sequence, 1));
    let mut replicas = [0, 1].map(|region| create_replica(region, options));
    let batches = replicas.each_mut().map(|replica| commit_increment(replica, "old:a", &[], 1, 1));
    for (replica, batch) in replicas.iter_mut().zip(batches.iter().rev()) {
        replica.apply_batches([batch]);
        begin_move(replica, options, 0);
        finish_move(replica);
    }
    let [home, issuer] = &mut replicas;
    assert_eq!(issuer.validate_update(create_item(1, 1)), Outcome::Forwarded(0));
    for region in [0, 1] {
        assert_eq!(home.validate_update(create_item(region, 1)), Outcome::Rejected(ErrorCode::Duplicate));
        home.commit_updates(&[create_item(region, 2)], 6);
    }

    // The home region keeps the alias, and forgets what the region of the writer has logged.
    home.expire_writers(RegionId(1), 6);
    assert_eq!(home.validate_update(create_item(1, 1)), Outcome::Rejected(ErrorCode::Expired));

    home.apply_batches([&create_registration(1, 2, 7)]);
    let dot = Dot { writer_id: WriterId::new(ReplicaId(1), 2), sequence: 1 };
    home.commit_update("new:a", Operation::Increment { amount: 1, dot }, 8);
    let reused = create_update("new:b", Operation::Increment { amount: 1, dot });
    assert_eq!(home.validate_update(reused), Outcome::Rejected(ErrorCode::Malformed));
}

#[test]
fn closed_keys_with_copied_totals_leave_memory_before_the_destination_opens() {
    for ((options, path), is_finished) in
        KEYSPACES[1..].iter().flat_map(|&keyspace| [(keyspace, false), (keyspace, true)])
    {
        let [mut origin, mut receiver] = [(); 2].map(|()| create_replica(0, options));
        commit_increment(&mut origin, "old:a", path, 1, 20);
        origin.commit_update("old:a", Operation::Seal, 3);
        [&mut origin, &mut receiver].into_iter().for_each(|replica| begin_move(replica, options, 0));
        let copy = copy_keys(&mut origin);
        finish_move(&mut origin);
        let increment = commit_increment(&mut origin, "new:b", path, 2, 5);
        let later_increment = commit_increment(&mut origin, "new:b", path, 3, 5);
        let seal = origin.commit_update("new:b", Operation::Seal, 11);

        let finish = SchemaChange::FinishMove { source: "old".into(), copy_timestamp: 5 };
        receiver.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
        if is_finished {
            receiver.apply_schema_change(&finish).unwrap();
            // This key has closed after the move, so it must stay for `later_increment`.
            receiver.apply_batches([&increment, &seal]);
        }
        for _ in 0..2 {
            receiver.apply_batches([&copy]);
            receiver.finish_eviction();
            assert_eq!(receiver.get_cold_statistics().key_count, 1, "{options}, is_finished {is_finished}");
        }
        if !is_finished {
            receiver.apply_schema_change(&finish).unwrap();
            receiver.apply_batches([&increment, &seal]);
        }
        receiver.apply_batches([&later_increment]);
        assert_eq!(receiver.compute_digest(), origin.compute_digest(), "{options}, is_finished {is_finished}");
    }
}

/// A cluster whose last restore had these regions.
struct RestoredRegions(&'static [u8]);

impl StreamSuccession for RestoredRegions {
    fn get_genesis_stream(&self) -> StreamId {
        STREAM
    }

    fn find_open_stream(&self, stream: StreamId) -> Option<StreamId> {
        Some(stream)
    }

    fn has_restored_batch(&self, region: RegionId) -> bool {
        self.0.contains(&region.0)
    }
}

#[test]
fn writer_from_before_a_move_expires_only_if_a_restore_may_have_dropped_its_alias() {
    const EXPIRED: Outcome = Outcome::Rejected(ErrorCode::Expired);
    let foreign_home = format!("type = 'counter', home_region = '{}'", REGION_NAMES[1]);
    // The writer is of region 0, which is the home of the destination.
    for (source_options, regions, restore_count, expected) in [
        ("type = 'counter'", &RestoredRegions(&[0]), 2, Outcome::Added),
        ("type = 'counter', home_region = 'eu'", &RestoredRegions(&[0]), 2, Outcome::Added),
        (&foreign_home, &RestoredRegions(&[0, 1]), 1, Outcome::Added),
        (&foreign_home, &RestoredRegions(&[0]), 1, EXPIRED),
        (&foreign_home, &RestoredRegions(&[0, 1]), 2, EXPIRED),
    ] {
        let mut replica = create_replica(0, source_options);
        begin_move(&mut replica, "type = 'counter'", 0);
        finish_move(&mut replica);
        (1..=restore_count).for_each(|id| replica.suspend_finality(id, Vec::new()));
        replica.set_backup_timestamp(6);
        replica.context.streams = regions;
        let outcome = replica.validate_update(create_update("new:a", create_increment(0, 1, 1)));
        assert_eq!(outcome, expected, "{source_options}, regions {:?}, {restore_count} restores", regions.0);
    }
}
