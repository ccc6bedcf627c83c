//! The move of a keyspace with counters, whose copy must commute with the increments that follow it.

use latchdb_command::{Answer, Condition, ErrorCode, Operation, Path, Query, RegionId, RegionSet, Threshold};
use latchdb_schema::SchemaChange;
use latchdb_store::{MoveCursor, OriginContext, PayloadBuilder};

use crate::harness::{Batch, Outcome, REGION_NAMES, Replica, STREAM, create_increment, create_update};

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
    let batch = Batch { region: context.region, timestamp: 5, payload: builder.finish() };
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
