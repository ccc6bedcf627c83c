//! Writers and dots: who may log an increment, what a retry gets, and what is forgotten.

use std::collections::BTreeSet;

use latchdb_command::{CreatorId, Dot, ErrorCode, Operation, RegionId, RegionSet, ReplicaId, StreamId, WriterId};
use latchdb_store::{PayloadBuilder, StreamSuccession, UpdateBatch, ValidationOutcome, WriterOwner};
use proptest::prelude::*;

use crate::harness::*;

const SUCCESSOR: StreamId = StreamId(2);
const UNKNOWN_WRITER: Outcome = Outcome::Undecided(WriterOwner::Unknown { issuer: ReplicaId(0) });

/// A region in which `SUCCESSOR` has succeeded `STREAM`.
struct ClosedGenesis;

impl StreamSuccession for ClosedGenesis {
    fn get_genesis_stream(&self) -> StreamId {
        STREAM
    }

    fn find_open_stream(&self, _: StreamId) -> Option<StreamId> {
        Some(SUCCESSOR)
    }
}

/// A restored cluster in which region 1 is closed.
struct RestoredCluster {
    has_all_restored_batches: bool,
}

impl StreamSuccession for RestoredCluster {
    fn get_genesis_stream(&self) -> StreamId {
        STREAM
    }

    fn find_open_stream(&self, stream: StreamId) -> Option<StreamId> {
        Some(stream)
    }

    fn is_region_closed(&self, region: RegionId) -> bool {
        region == RegionId(1)
    }

    fn is_restored(&self) -> bool {
        true
    }

    fn has_all_restored_batches(&self) -> bool {
        self.has_all_restored_batches
    }
}

/// Returns an increment of `key` by 1, under a writer of region 0.
fn create_unit_increment(key: &str, writer_number: u64, sequence: u64) -> TestUpdate {
    let dot = Dot { writer_id: WriterId::new(ReplicaId(0), writer_number), sequence };
    create_update(key, Operation::Increment { amount: 1, dot })
}

/// Issues enough writers in `region`, after `timestamp`, that a store with the smallest table forgets all older ones.
fn fill_writer_table(replica: &mut Replica, region: u8, timestamp: u64) {
    replica.limit_writer_memory(Some(0));
    (1..1500).for_each(|index| replica.apply_batches([&create_registration(region, 1000 + index, timestamp + index)]));
}

#[test]
fn acknowledges_a_used_dot_only_for_the_same_keyspace_key_path_and_amount() {
    let create_item = |key: &str, member: Option<&str>, sequence, amount| {
        let path = member.into_iter().flat_map(|member| [member, "shots"]);
        create_update(key, create_increment(0, sequence, amount)).with_path(path)
    };
    let contents = [
        ("shots:a", None, 1),
        ("shots:a", None, 2),
        ("shots:b", None, 1),
        ("spend:a", None, 1),
        ("spend_eu:a", None, 1),
        ("season_statistics:a", Some("ada"), 1),
        ("season_statistics:a", Some("bob"), 1),
    ];
    let updates =
        (1..).zip(contents).map(|(sequence, (key, member, amount))| create_item(key, member, sequence, amount));
    let mut peer = Replica::new(0);
    peer.apply_batches([&Replica::new(0).commit_updates(&Vec::from_iter(updates), 2)]);
    for replica in [&mut Replica::from_snapshot(0, &peer.take_snapshot(0)), &mut peer] {
        for (sequence, original) in (1..).zip(contents) {
            for content @ (key, member, amount) in contents {
                let expected =
                    if content == original { Outcome::Contained } else { Outcome::Rejected(ErrorCode::Malformed) };
                assert_eq!(replica.validate_update(create_item(key, member, sequence, amount)), expected);
            }
        }
    }
}

#[test]
fn denied_token_uses_no_dot_of_a_writer_or_its_alias() {
    const CREATOR: CreatorId = CreatorId(7);
    for (region, key) in [(0, "shots:a"), (1, "spend_eu:a")] {
        let writer_id = WriterId::new(ReplicaId(region.into()), 2);
        let create_item =
            |sequence| create_update(key, Operation::Increment { amount: 1, dot: Dot { writer_id, sequence } });
        let (mut builder, mut origin) = (PayloadBuilder::default(), Replica::new(0));
        builder.register_writer_with_alias_stream(writer_id, STREAM, Some(STREAM), Some(CREATOR));
        origin.apply_batches([&Batch { region: RegionId(region), timestamp: 2, payload: builder.take_payload() }]);
        origin.context.denied_creators = &[CREATOR];
        assert_eq!(origin.validate_update(create_item(1)), Outcome::Rejected(ErrorCode::NoPerm));
        origin.context.denied_creators = &[CreatorId(8)];
        origin.commit_updates(&[create_item(1)], 3);
        for replica in [&mut Replica::from_snapshot(0, &origin.take_snapshot(0)), &mut origin] {
            replica.context.denied_creators = &[CREATOR];
            assert_eq!(replica.validate_update(create_item(2)), Outcome::Rejected(ErrorCode::NoPerm));
            assert_eq!(replica.validate_update(create_unit_increment(key, 1, 1)), Outcome::Added);
        }
        assert_eq!(origin.validate_update(create_item(1)), Outcome::Contained);
    }
}

#[test]
fn logs_a_dot_once_within_one_batch() {
    let updates = [3, 1, 2, 3, 4, 2].map(|sequence| create_unit_increment("shots:a", 1, sequence));
    let mut replica = Replica::new(0);
    let (batch, exceptions) = replica.prepare_batch(&updates, 2);
    assert_eq!(exceptions, [3, 5].map(|index| (index, ValidationOutcome::Undecided(WriterOwner::UnappliedBatch))));
    replica.apply_batches([&batch]);
    replica.assert_total("shots:a", 4);
}

#[test]
fn another_stream_logs_for_a_writer_only_as_the_successor() {
    let mut replica = Replica::new(0);
    replica.context.stream = SUCCESSOR;
    let updates = [create_unit_increment("shots:a", 1, 1), create_update("spend_eu:a", create_increment(1, 1, 1))];
    for update in updates.clone() {
        assert_eq!(replica.validate_update(update), Outcome::Undecided(WriterOwner::Stream(STREAM)));
    }
    replica.context.streams = &ClosedGenesis;
    assert_eq!(updates.map(|update| replica.validate_update(update)), [Outcome::Added; 2]);
    assert_eq!(replica.validate_update(create_unit_increment("shots:a", 7, 1)), UNKNOWN_WRITER);
}

#[test]
fn skipped_and_descending_sequences_take_bounded_memory_and_never_count_twice() {
    let ascending = Vec::from_iter((1..=100_000).map(|index| create_unit_increment("shots:a", 1, index << 40)));
    for updates in [ascending.clone(), ascending.into_iter().rev().collect()] {
        let (mut replica, mut accepted_count) = (Replica::new(0), 0);
        for chunk in updates.chunks(1000) {
            let (batch, exceptions) = replica.prepare_batch(chunk, 2);
            accepted_count += (chunk.len() - exceptions.len()) as i64;
            replica.apply_batches([&batch]);
        }
        assert!(accepted_count >= 4096);
        replica.assert_total("shots:a", accepted_count);
        assert!(replica.get_statistics().memory_bytes < Replica::new(0).get_statistics().memory_bytes + (1 << 20));
        assert!(updates.chunks(1000).all(|chunk| replica.prepare_batch(chunk, 3).0.payload.is_empty()));
        let oldest = create_unit_increment("shots:a", 1, 1 << 40);
        assert_eq!(replica.validate_update(oldest), Outcome::Rejected(ErrorCode::Expired));
    }
}

#[test]
fn many_writers_with_gaps_share_a_bounded_table() {
    let mut replica = Replica::new(0);
    replica.limit_writer_memory(Some(4_000_000));
    for number in 2..200 {
        replica.apply_batches([&create_registration(0, number, number)]);
        let updates = Vec::from_iter((1..2000).map(|index| create_unit_increment("shots:a", number, 2 * index)));
        replica.commit_updates(&updates, number);
        assert!(replica.get_statistics().memory_bytes < 3_000_000);
    }
    assert_eq!(replica.validate_update(create_unit_increment("shots:a", 2, 3998)), Outcome::Contained);
}

#[test]
fn forgets_the_least_recently_used_writers() {
    let mut replica = Replica::new(0);
    replica.limit_writer_memory(Some(4_000_000));
    for number in 2..30_000 {
        replica.apply_batches([&create_registration(0, number, number)]);
        let updates = [create_unit_increment("shots:a", number, 1), create_unit_increment("shots:b", 1, number)];
        replica.commit_updates(&updates, number);
    }
    assert!(replica.get_statistics().memory_bytes < 2_000_000);
    assert_eq!(replica.validate_update(create_unit_increment("shots:a", 2, 1)), UNKNOWN_WRITER);
    assert_eq!(replica.validate_update(create_unit_increment("shots:a", 29_000, 1)), Outcome::Contained);
}

#[test]
fn restored_cluster_reports_an_unknown_writer_as_uncounted_only_if_all_tables_are_complete() {
    let issuer = ReplicaId(1);
    let dot = Dot { writer_id: WriterId::new(issuer, 7), sequence: 1 };
    let update = create_update("shots:a", Operation::Increment { amount: 1, dot });
    let undecided = Outcome::Undecided(WriterOwner::Unknown { issuer });
    let mut replica = Replica::new(0);
    replica.context.streams = &RestoredCluster { has_all_restored_batches: false };
    assert_eq!(replica.validate_update(update.clone()), undecided);
    replica.context.streams = &RestoredCluster { has_all_restored_batches: true };
    assert_eq!(replica.validate_update(update.clone()), Outcome::Rejected(ErrorCode::Expired));
    // In the topology of the backup, `issuer` may have been in region 2.
    fill_writer_table(&mut replica, 2, 3);
    assert_eq!(replica.validate_update(update), undecided);
}

#[test]
fn late_registration_does_not_revive_a_forgotten_writer() {
    let (mut origin, mut peer) = (Replica::new(0), Replica::new(0));
    let (registration, update) = (create_registration(0, 2, 2), create_unit_increment("shots:a", 2, 1));
    origin.apply_batches([&registration]);
    peer.apply_batches([&origin.commit_updates(std::slice::from_ref(&update), 3)]);
    fill_writer_table(&mut peer, 0, 3);
    for replica in [&mut Replica::from_snapshot(0, &peer.take_snapshot(0)), &mut peer] {
        replica.apply_batches([&registration]);
        assert_eq!(replica.validate_update(update.clone()), UNKNOWN_WRITER);
    }
}

#[test]
fn adopting_a_snapshot_forgets_the_writers_that_its_source_has_forgotten() {
    let (mut source, mut receiver, update) = (Replica::new(0), Replica::new(0), create_unit_increment("shots:a", 1, 1));
    source.commit_updates(std::slice::from_ref(&update), 2);
    fill_writer_table(&mut source, 0, 2);
    receiver.install_snapshot(&source.take_snapshot(0), RegionSet::ALL);
    assert_eq!(receiver.validate_update(update), UNKNOWN_WRITER);
}

#[test]
fn home_region_does_not_register_a_foreign_writer_again_after_forgetting_it() {
    let (mut replica, update) = (Replica::new(0), create_update("spend_eu:a", create_increment(1, 1, 5)));
    replica.commit_updates(std::slice::from_ref(&update), 2);
    assert_eq!(replica.validate_update(update.clone()), Outcome::Contained);
    replica.limit_writer_memory(Some(0));
    for number in 3..1500 {
        replica.apply_batches([&create_registration(2, number, number)]);
        let dot = Dot { writer_id: WriterId::new(ReplicaId(2), number), sequence: 1 };
        replica.commit_update("spend_eu:b", Operation::Increment { amount: 1, dot }, number);
    }
    for replica in [&mut Replica::from_snapshot(0, &replica.take_snapshot(0)), &mut replica] {
        assert_eq!(replica.validate_update(update.clone()), Outcome::Rejected(ErrorCode::Expired));
    }
}

#[test]
fn writers_of_a_home_region_expire_no_foreign_writer() {
    let [counted, first] = [1, 2].map(|region| create_update("spend_eu:a", create_increment(region, 1, 5)));
    let mut replica = Replica::new(0);
    replica.commit_updates(std::slice::from_ref(&counted), 2);
    fill_writer_table(&mut replica, 0, 2);
    for replica in [&mut Replica::from_snapshot(0, &replica.take_snapshot(0)), &mut replica] {
        assert_eq!(replica.validate_update(counted.clone()), Outcome::Contained);
        replica.commit_updates(std::slice::from_ref(&first), 2000);
        replica.commit_update("spend_eu:a", create_increment(2, 2, 5), 2001);
        replica.assert_total("spend_eu:a", 15);
    }
}

#[test]
fn dot_that_one_region_has_logged_is_rejected_for_the_keyspaces_of_another() {
    const REJECTED: Outcome = Outcome::Rejected(ErrorCode::Malformed);
    let create_item = |key, sequence| create_update(key, create_increment(1, sequence, 5));
    let (mut home, mut issuer) = (Replica::new(0), Replica::new(1));
    let batch = issuer.commit_updates(&[create_item("shots:a", 1)], 2);
    assert_eq!(issuer.validate_update(create_item("spend_eu:a", 1)), REJECTED);
    home.apply_batches([&batch]);
    assert_eq!(home.validate_update(create_item("spend_eu:a", 1)), REJECTED);
    issuer.apply_batches([&home.commit_updates(&[create_item("spend_eu:a", 3)], 3)]);
    assert_eq!(issuer.validate_update(create_item("spend_eu:a", 3)), Outcome::Forwarded(0));
    let (_, exceptions) = issuer.prepare_batch(&[2, 3, 4].map(|sequence| create_item("shots:a", sequence)), 4);
    assert!(matches!(&exceptions[..], [(1, ValidationOutcome::Rejected(error))] if error.code == ErrorCode::Malformed));
}

#[test]
fn sequences_that_another_region_has_logged_are_no_gaps() {
    const SKIPPED_SEQUENCE: u64 = 7;
    let keys = ["spend_eu:a", "shots:a"];
    let create_item = |sequence: u64| create_update(keys[sequence as usize % 2], create_increment(1, sequence, 1));
    for memory_limit_bytes in [None, Some(0)] {
        let mut replicas = [0, 1].map(Replica::new);
        replicas.iter_mut().for_each(|replica| replica.limit_writer_memory(memory_limit_bytes));
        for (first, region) in (1..100_000).step_by(1000).flat_map(|first| [(first, 0), (first, 1)]) {
            let is_sent = |sequence: &u64| *sequence as usize % 2 == region && *sequence != SKIPPED_SEQUENCE;
            let updates = Vec::from_iter((first..first + 1000).filter(is_sent).map(create_item));
            let batch = replicas[region].commit_updates(&updates, 2);
            replicas[1 - region].apply_batches([&batch]);
        }
        let [home, issuer] = &mut replicas;
        assert_eq!(issuer.validate_update(create_item(1)), Outcome::Rejected(ErrorCode::Duplicate));
        assert_eq!(issuer.validate_update(create_item(SKIPPED_SEQUENCE)), Outcome::Added);
        assert_eq!(issuer.validate_update(create_item(2)), Outcome::Forwarded(0));
        assert_eq!(home.validate_update(create_item(2)), Outcome::Rejected(ErrorCode::Duplicate));
    }
}

#[test]
fn restore_gives_the_writers_of_a_missing_region_to_one_substitute() {
    let create_item = |key, sequence| create_update(key, create_increment(1, sequence, 5));
    let mut source = Replica::new(1);
    source.commit_updates(&[create_item("shots:a", 1)], 2);
    source.apply_batches([&Replica::new(0).commit_updates(&[create_item("spend_eu:a", 2)], 3)]);
    let regions = [("eu".to_owned(), SUCCESSOR)];
    let chunks = source.take_snapshot(0);
    let chunks = Vec::from_iter(chunks.iter().flat_map(|chunk| source.convert_chunk(chunk, &regions).unwrap()));
    let [mut substitute, mut added] = [0, 1].map(|region| Replica::from_snapshot(region, &chunks));
    substitute.context.stream = SUCCESSOR;
    for update in [create_item("shots:a", 1), create_item("spend_eu:a", 2)] {
        assert_eq!(substitute.validate_update(update), Outcome::Rejected(ErrorCode::Duplicate));
    }
    assert_eq!(substitute.validate_update(create_item("shots:a", 3)), Outcome::Added);
    assert_eq!(added.validate_update(create_item("shots:a", 1)), Outcome::Forwarded(0));
}

/// Returns `region` of a cluster with `region_names` that is restored from `source`.
fn restore_replica(source: &mut Replica, region_names: &[&str], region: u8) -> Replica {
    let regions = Vec::from_iter(region_names.iter().map(|&name| (name.to_owned(), STREAM)));
    let chunks = source.take_snapshot(0);
    let chunks = Vec::from_iter(chunks.iter().flat_map(|chunk| source.convert_chunk(chunk, &regions).unwrap()));
    Replica::from_snapshot(region, &chunks)
}

/// Returns a replica that has forgotten writers of region 0, and has applied the later issue of writer 2 of region 2.
fn create_replica_with_recent_writer() -> Replica {
    let mut replica = Replica::new(0);
    fill_writer_table(&mut replica, 0, 2);
    replica.apply_batches([&create_registration(2, 2, 2000)]);
    replica
}

fn create_recent_increment(key: &str, sequence: u64) -> TestUpdate {
    let dot = Dot { writer_id: WriterId::new(ReplicaId(2), 2), sequence };
    create_update(key, Operation::Increment { amount: 1, dot })
}

#[test]
fn moved_writer_counts_once_in_any_home_region() {
    for (region, key) in [(0, "spend_eu:a"), (1, "spend_us:a")] {
        let mut replica = restore_replica(&mut create_replica_with_recent_writer(), &["eu", "us"], region);
        replica.extend_schema("keyspaces.spend_us = { type = 'counter', home_region = 'us' }", None);
        replica.commit_updates(&[create_recent_increment(key, 1)], 2001);
        assert_eq!(replica.validate_update(create_recent_increment(key, 1)), Outcome::Contained);
        replica.assert_total(key, 1);
    }
}

#[test]
fn moved_writer_keeps_its_alias_in_a_second_restore() {
    let mut first = restore_replica(&mut create_replica_with_recent_writer(), &["eu"], 0);
    let update = create_recent_increment("spend_eu:a", 1);
    first.commit_updates(std::slice::from_ref(&update), 2001);
    assert_eq!(
        restore_replica(&mut first, &["eu"], 0).validate_update(update),
        Outcome::Rejected(ErrorCode::Duplicate)
    );
}

#[test]
fn moved_writer_gets_no_second_alias_after_the_first_is_forgotten() {
    let (mut source, update) = (create_replica_with_recent_writer(), create_recent_increment("spend_eu:a", 1));
    source.commit_updates(std::slice::from_ref(&update), 2001);
    for number in 2002..3500 {
        source.apply_batches([&create_registration(1, number, number)]);
        let dot = Dot { writer_id: WriterId::new(ReplicaId(1), number), sequence: 1 };
        source.commit_update("spend_eu:b", Operation::Increment { amount: 1, dot }, number);
    }
    assert_eq!(restore_replica(&mut source, &["eu"], 0).validate_update(update), Outcome::Rejected(ErrorCode::Expired));
}

#[test]
fn dot_counts_only_once_for_a_moved_writer_and_its_alias() {
    for keys in [["spend_eu:a", "shots:a"], ["shots:a", "spend_eu:a"]] {
        let mut replica = restore_replica(&mut create_replica_with_recent_writer(), &["eu"], 0);
        let updates = keys.map(|key| create_recent_increment(key, 1));
        let (batch, exceptions) = replica.prepare_batch(&updates, 2001);
        assert_eq!(exceptions, [(1, ValidationOutcome::Undecided(WriterOwner::UnappliedBatch))]);
        replica.apply_batches([&batch]);
        assert_eq!(replica.validate_update(updates[1].clone()), Outcome::Rejected(ErrorCode::Malformed));
        assert_eq!(replica.validate_update(create_recent_increment(keys[1], 2)), Outcome::Added);
    }
}

/// No merge of the survivors' states can therefore be exact. See `journal/bugs/survivors_in_two_regions_drop_lesser_sum.md`.
#[test]
fn survivors_of_histories_with_different_totals_have_equal_snapshots() {
    let [first, second] = [([1, 4, 2], 7), ([2, 3, 1], 6)].map(|(amounts, total)| {
        let mut origin = Replica::new(1);
        let batches = [1, 2, 3].map(|sequence| {
            origin.commit_update("shots:a", create_increment(1, sequence, amounts[sequence as usize - 1]), 2)
        });
        origin.assert_total("shots:a", total);
        [(0, &batches[1]), (2, &batches[2])].map(|(region, batch)| {
            let mut survivor = Replica::new(region);
            survivor.apply_batches([&batches[0], batch]);
            (survivor.take_snapshot(0), batch.payload.len())
        })
    });
    assert_eq!(first, second);
}

#[test]
fn preview_skips_the_dots_that_a_successor_has_logged_again() {
    let create_batch = |sequences: [u64; 2]| {
        Replica::new(0).prepare_batch(&sequences.map(|sequence| create_unit_increment("shots:a", 1, sequence)), 2).0
    };
    let (mut source, mut preview) = (Replica::new(0), Replica::new(0));
    source.apply_batches([&create_batch([1, 2])]);
    let batches = [[2, 3], [3, 4]].map(create_batch);
    let batches =
        batches.each_ref().map(|batch| UpdateBatch { region: batch.region, timestamp: 3, payload: &batch.payload });
    source.preview_batches(&batches, &mut preview).unwrap();
    let mut snapshots = [source.take_snapshot(0), preview.take_snapshot(0)];
    for _ in 0..2 {
        let mut restored = Replica::from_snapshot(0, &snapshots.concat());
        restored.assert_total("shots:a", 4);
        assert_eq!(
            restored.validate_update(create_unit_increment("shots:a", 1, 4)),
            Outcome::Rejected(ErrorCode::Duplicate)
        );
        snapshots.reverse();
    }
}

proptest! {
    #[test]
    fn overlapping_runs_count_once_at_the_origin_and_in_batches_of_storage_version_1(
        runs in prop::collection::vec((1..900u64, 1..700u64), 1..6),
        key_indexes in prop::collection::vec(0..4usize, 1..12),
    ) {
        const KEYS: [&str; 3] = ["shots:a", "spend:a", "shots:b"];
        // The last index selects a counter inside a map.
        let get_key = |sequence: u64| KEYS.get(key_indexes[sequence as usize % key_indexes.len()]).copied();
        let create_item = |sequence| {
            let increment = create_increment(0, sequence, 1 + sequence % 100);
            match get_key(sequence) {
                Some(key) => create_update(key, increment),
                None => create_update("season_statistics:a", increment).with_path(["ada", "shots"]),
            }
        };
        let (mut origin, mut receiver, mut legacy_batches) = (Replica::new(0), Replica::new(1), Vec::new());
        for &(first, length) in &runs {
            let updates = Vec::from_iter((first..first + length).map(create_item));
            origin.commit_updates(&updates, 2);
            // Version 1 differs in the kind of a run's first record, which is in the low 4 bits of its first byte.
            let payload = &mut legacy_batches.push_mut(Replica::new(0).prepare_batch(&updates, 2).0).payload;
            payload[0] = payload[0] & 0xf0 | 1;
        }
        receiver.apply_batches(&legacy_batches[..1]);
        let mut receiver = Replica::from_snapshot(1, &receiver.take_snapshot(0));
        receiver.apply_batches(&legacy_batches[1..]);
        let sequences: BTreeSet<u64> = runs.iter().flat_map(|&(first, length)| first..first + length).collect();
        for key in KEYS {
            let counted = sequences.iter().filter(|&&sequence| get_key(sequence) == Some(key));
            receiver.assert_total(key, counted.map(|sequence| 1 + sequence % 100).sum::<u64>() as i64);
        }
        prop_assert_eq!(receiver.compute_digest(), origin.compute_digest());
    }
}

#[test]
fn counted_dot_needs_confirmed_copies_with_or_without_its_fingerprint() {
    let increment = create_update("shots:a", create_increment(0, 1, 5));
    let mut origin = Replica::new(0);
    origin.commit_updates(std::slice::from_ref(&increment), 2);
    let chunks = origin.take_snapshot(0);
    let regions = [("eu".to_owned(), SUCCESSOR)];
    let chunks = Vec::from_iter(chunks.iter().flat_map(|chunk| origin.convert_chunk(chunk, &regions).unwrap()));
    let restored = Replica::from_snapshot(0, &chunks);
    for (mut replica, expected) in [(origin, Outcome::Contained), (restored, Outcome::Rejected(ErrorCode::Duplicate))] {
        assert_eq!(replica.validate_update(increment.clone()), expected);
        replica.context.is_state_durable = false;
        let (batch, exceptions) = replica.prepare_batch(std::slice::from_ref(&increment), 3);
        assert_eq!((batch.payload, exceptions), (Vec::new(), vec![(0, ValidationOutcome::RepeatsIncrement)]));
    }
}
