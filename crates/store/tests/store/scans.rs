//! Snapshots and digests that span many steps while writes continue.

use std::collections::BTreeSet;

use latchdb_command::{Condition, Operation, Path, Query, RegionId, RegionSet, Threshold};
use latchdb_store::{Epoch, ParallelInstall, Shard, SnapshotSection, SnapshotShard, Store, format_close_key};
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Batch, Replica, create_fill, create_increment, create_tally, create_update};

/// Writes to inline keys, small cells and two large values. Large amounts relocate counters.
struct Writer {
    random: ChaCha8Rng,
    origins: [Replica; 3],
    sequence: u64,
    log: Vec<Batch>,
}

impl Writer {
    fn new(seed: u64) -> Writer {
        Writer {
            random: ChaCha8Rng::seed_from_u64(seed),
            origins: [0, 1, 2].map(Replica::new),
            sequence: 0,
            log: Vec::new(),
        }
    }

    fn write_batch(&mut self, replica: &mut Replica, update_count: usize) {
        let region = self.random.random_range(0..3);
        let create_item = |_| {
            self.sequence += 1;
            let (name, amount) =
                (self.random.random_range(0..30_000).to_string(), 1 << self.random.random_range(0..56));
            let increment = create_increment(region, self.sequence, amount);
            match self.random.random_range(0..8) {
                0..4 => create_update(format!("shots:{name}"), increment),
                4 => create_update(format!("best:{name}"), Operation::Max(amount as i64)),
                5 => {
                    create_update(format!("wins:{name}"), create_tally(["e1", "e2", "e3"][amount.ilog2() as usize % 3]))
                }
                6 => create_update("board:a", Operation::Max(amount as i64)).with_path([name]),
                _ => create_update("season_statistics:a", increment).with_path([&name, "shots"]),
            }
        };
        let updates: Vec<_> = (0..update_count).map(create_item).collect();
        self.log.push(self.origins[usize::from(region)].prepare_batch(&updates, 1).0);
        replica.apply_batches(self.log.last());
    }

    fn create_loaded_replica(&mut self) -> Replica {
        let mut replica = Replica::new(0);
        (0..30).for_each(|_| self.write_batch(&mut replica, 5000));
        replica
    }
}

#[test]
fn sections_of_all_snapshot_shards_have_each_key_once_although_writes_continue() {
    let mut writer = Writer::new(5);
    let mut replica = writer.create_loaded_replica();
    replica.commit_updates(&["e1", "e2", "e3"].map(|event| create_update("wins:a", create_tally(event))), 1);
    replica.commit_update("wins:a", Operation::FeedAck { trigger: "prize", group: "payer" }, 1);
    let expected = (replica.compute_digest(), replica.get_key_count());
    let shards = (0..3).map(|index| SnapshotShard::Lattices(Shard { index, count: 3 }));
    let snapshot_shards = shards.chain([SnapshotShard::Counters]);
    let scans =
        Vec::from_iter(snapshot_shards.flat_map(|snapshot_shard| replica.begin_snapshot_sections(0, snapshot_shard)));
    let (mut copy, mut key_count) = (Replica::new(1), 0);
    for (section, scan) in scans {
        writer.write_batch(&mut replica, 2000);
        let mut chunks = Vec::new();
        replica.finish_snapshot(scan, &mut chunks);
        key_count += Replica::from_snapshot(1, &chunks).get_key_count();
        copy.install_snapshot(
            &chunks,
            if section == SnapshotSection::Counters { RegionSet::ALL } else { RegionSet::EMPTY },
        );
        assert!(!copy.read_feed("prize", "payer").contains(&"wins:a".to_owned()));
    }
    assert_eq!((copy.compute_digest(), key_count), expected);
    assert!(copy.read_feed("prize", "auditor").contains(&"wins:a".to_owned()));
}

#[test]
fn each_snapshot_shard_has_the_close_key_of_a_keyspace() {
    let mut replica = Replica::new(0);
    let keyspace = replica.get_schema().find_keyspace(b"prizes").unwrap().clone();
    replica.context.is_privileged = true;
    replica.commit_updates(&[create_update(format_close_key(&keyspace), create_fill(0, ""))], 5);
    for index in 0..3 {
        let mut chunks = Vec::new();
        for (_, scan) in replica.begin_snapshot_sections(0, SnapshotShard::Lattices(Shard { index, count: 3 })) {
            replica.finish_snapshot(scan, &mut chunks);
        }
        let copy = Replica::from_snapshot(1, &chunks);
        assert_eq!(copy.find_awaited_close_timestamp(&keyspace), Some(5), "shard {index}");
    }
}

fn take_delta(replica: &mut Replica, since: Epoch) -> Vec<Vec<u8>> {
    let mut chunks = Vec::new();
    for (_, scan) in replica.begin_snapshot_sections(since, SnapshotShard::Everything) {
        replica.finish_snapshot(scan, &mut chunks);
    }
    chunks
}

#[test]
fn delta_has_only_the_changed_parts_of_large_values() {
    let mut writer = Writer::new(6);
    let mut source = writer.create_loaded_replica();
    let initial_chunks = source.take_snapshot(0);
    let mut relay = Replica::from_snapshot(1, &initial_chunks);
    let epochs = [source.advance_epoch(), relay.advance_epoch()];
    writer.write_batch(&mut source, 100);
    relay.install_snapshot(&take_delta(&mut source, epochs[0]), RegionSet::ALL);
    for (replica, since) in [&mut source, &mut relay].into_iter().zip(epochs) {
        let (chunks, mut copy) = (take_delta(replica, since), Replica::from_snapshot(2, &initial_chunks));
        let (delta_bytes, whole_bytes) = (chunks.concat().len(), replica.take_snapshot(since).concat().len());
        // Every snapshot has the writer tables.
        let epoch = replica.advance_epoch();
        let fixed_bytes = take_delta(replica, epoch).concat().len();
        assert!(
            delta_bytes - fixed_bytes < (whole_bytes - fixed_bytes) / 10,
            "the delta has {delta_bytes} of {whole_bytes} bytes, and {fixed_bytes} are fixed"
        );
        copy.install_snapshot(&chunks, RegionSet::ALL);
        assert_eq!(copy.compute_digest(), replica.compute_digest());
    }
    assert_eq!(relay.compute_digest(), source.compute_digest());
}

#[test]
fn stamped_snapshot_preserves_what_changed_since_each_epoch() {
    let mut writer = Writer::new(4);
    let mut replica = writer.create_loaded_replica();
    let fire_prize = |replica: &mut Replica, key: &str| {
        replica.commit_updates(&["e1", "e2", "e3"].map(|event| create_update(key, create_tally(event))), 1);
    };
    ["wins:a", "wins:b"].into_iter().for_each(|key| fire_prize(&mut replica, key));
    let mut epochs = Vec::new();
    // In any order of installation, some newer acknowledgement precedes an older one of its key, and of its group.
    for (key, group) in [("wins:b", "payer"), ("wins:a", "auditor"), ("wins:a", "payer"), ("wins:b", "auditor")] {
        epochs.push(replica.advance_epoch());
        writer.write_batch(&mut replica, 500);
        replica.commit_update(key, Operation::FeedAck { trigger: "prize", group }, 1);
    }
    let compute_delta_digest =
        |replica: &mut Replica, since| Replica::from_snapshot(1, &replica.take_snapshot(since)).compute_digest();
    let expected = Vec::from_iter(epochs.iter().map(|&epoch| compute_delta_digest(&mut replica, epoch)));
    let (expected_digest, mut chunks) = (replica.compute_digest(), Vec::new());
    let scan = replica.begin_stamped_snapshot(epochs);
    while !replica.step_snapshot(scan, &mut chunks) {
        writer.write_batch(&mut replica, 500);
    }

    let mut copy = Replica::from_snapshot(0, &chunks);
    assert_eq!(copy.compute_digest(), expected_digest);
    let restored_epochs = (0..expected.len()).map(Store::get_restored_epoch);
    assert_eq!(Vec::from_iter(restored_epochs.map(|epoch| compute_delta_digest(&mut copy, epoch))), expected);
}

pub fn take_state_delta(replica: &mut Replica, since: Epoch) -> Vec<Vec<u8>> {
    let mut chunks = Vec::new();
    for (_, scan) in replica.begin_snapshot_sections(since, SnapshotShard::Everything) {
        replica.finish_snapshot(scan, &mut chunks);
    }
    chunks
}

#[test]
fn stamped_snapshot_preserves_which_parts_of_large_values_changed() {
    let keys = ["friends:a", "board:a", "prizes:a", "season_statistics:a"];
    let create_updates = |index: usize| {
        let member: &str = format!("member-{index}").leak();
        [
            create_update(keys[0], Operation::Add { member: member.as_bytes() }),
            create_update(keys[1], Operation::Max(1)).with_path([member]),
            create_update(keys[2], create_tally(member)),
            create_update(keys[3], Operation::Add { member: member.as_bytes() })
                .with_path([&(index % 9000).to_string(), "items"]),
        ]
    };
    let (mut replica, mut epochs, mut states) = (Replica::new(0), Vec::new(), Vec::new());
    replica.commit_updates(&Vec::from_iter((100..16_000).flat_map(create_updates)), 1);
    for index in 0..12 {
        states.push(replica.take_snapshot(0));
        epochs.push(replica.advance_epoch());
        let seal = [create_update(keys[1], Operation::Seal)];
        replica.commit_updates(&if index < 11 { create_updates(index).to_vec() } else { seal.to_vec() }, 1);
    }
    let (scan, mut chunks) = (replica.begin_stamped_snapshot(epochs), Vec::new());
    replica.finish_snapshot(scan, &mut chunks);
    for is_in_order in [true, false] {
        let mut restarted = Replica::new(0);
        chunks.iter().for_each(|chunk| restarted.install_chunk(chunk, RegionSet::ALL).unwrap());
        for (index, state) in states.iter().enumerate() {
            let delta = take_state_delta(&mut restarted, Store::get_restored_epoch(index));
            let [delta_bytes, total_bytes] = [&delta, &chunks].map(|chunks| chunks.concat().len());
            assert!(!is_in_order || delta_bytes < total_bytes / 10, "{delta_bytes} of {total_bytes} bytes");
            let mut receiver = Replica::from_snapshot(1, state);
            receiver.install_snapshot(&delta, RegionSet::ALL);
            assert_eq!(receiver.compute_digest(), replica.compute_digest(), "epoch index {index}");
        }
        chunks.reverse();
    }
}

#[test]
fn parallel_installation_equals_serial_installation_for_any_assignment_of_chunks() {
    ["best", "wins", "season_statistics"].into_iter().for_each(check_parallel_installation);
}

fn check_parallel_installation(worker_keyspace: &str) {
    let mut writer = Writer::new(5);
    let mut source = writer.create_loaded_replica();
    let mut replica = Replica::from_snapshot(1, &source.take_snapshot(0));
    let epoch = source.advance_epoch();
    source.commit_update("best:watched", Operation::Max(7), 1);
    (0..30).for_each(|_| writer.write_batch(&mut source, 5000));
    for key in source.read_feed("prize", "payer").iter().step_by(2) {
        source.commit_update(key, Operation::FeedAck { trigger: "prize", group: "payer" }, 1);
    }
    let chunks = source.take_snapshot(epoch);

    // `shots` has inline values and a trigger, and a running scan must see each change to `best`.
    let keyspaces = replica.get_schema().get_keyspaces();
    let find_index = |name| keyspaces.iter().position(|keyspace| keyspace.name == name).unwrap() as u32 + 1;
    let [wins, shots, best, worker_index] = ["wins", "shots", "best", worker_keyspace].map(find_index);
    let scan = replica.begin_digest();
    assert!(!replica.can_install_in_parallel(best));
    replica.cancel_scan(scan);
    assert_eq!([wins, shots, best].map(|index| replica.can_install_in_parallel(index)), [true, false, true]);

    let condition = Condition::Threshold { key: b"best:watched", path: Path::ROOT, threshold: Threshold::AtLeast(7) };
    let (_, watches) = replica.watch_query(&Query::Condition(condition));
    let mut follower = Replica::from_snapshot(2, &replica.take_snapshot(0));
    let installation_epoch = replica.advance_epoch();
    for step in Vec::from_iter(chunks.iter().map(Vec::as_slice)).chunks(2) {
        let worker_share = Some((worker_index, &step[1..]));
        let work = ParallelInstall { chunks: &step[..1], worker_share, run_shared_work: &|| {} };
        replica.install_in_parallel(&work, RegionSet::ALL).unwrap();
    }
    replica.finish_install(RegionSet::ALL);
    assert_eq!(replica.compute_digest(), source.compute_digest());
    assert_eq!(replica.take_triggered_watches(), watches);
    let [events, expected_events] =
        [&mut replica, &mut source].map(|replica| BTreeSet::from_iter(replica.read_feed("prize", "payer")));
    assert!(events.len() > 100 && events == expected_events);
    follower.install_snapshot(&replica.take_snapshot(installation_epoch), RegionSet::ALL);
    assert_eq!(follower.compute_digest(), source.compute_digest(), "an installed key was not stamped");
}

#[test]
fn overlapping_scans_each_see_their_own_point_in_time() {
    let mut writer = Writer::new(1);
    let mut replica = writer.create_loaded_replica();
    let (mut running, mut finished_count) = (Vec::new(), 0);
    for step in 0.. {
        if [0, 3, 10].contains(&step) {
            let expected = replica.compute_digest();
            running.push((
                replica.begin_snapshot(0),
                Vec::new(),
                Some(replica.begin_digest()),
                expected,
                writer.log.len(),
            ));
        }
        writer.write_batch(&mut replica, 500);
        running.retain_mut(|(snapshot, chunks, digest_scan, expected, batch_count)| {
            if let Some(digest) = digest_scan.and_then(|scan| replica.poll_digest(scan)) {
                assert_eq!(digest, *expected);
                *digest_scan = None;
            }
            if !replica.step_snapshot(*snapshot, chunks) {
                return true;
            }
            assert!(digest_scan.is_none_or(|scan| replica.finish_digest(scan) == *expected));
            assert!(chunks.len() > 10 && chunks.iter().all(|chunk| chunk.len() < 100 << 10));
            let mut copy = Replica::from_snapshot(1, chunks);
            assert_eq!(copy.compute_digest(), *expected);
            copy.apply_batches(&writer.log[*batch_count..]);
            assert_eq!(copy.compute_digest(), replica.compute_digest());
            finished_count += 1;
            false
        });
        if finished_count == 3 {
            break;
        }
    }
}

#[test]
fn state_delta_carries_only_changed_keys_and_installing_known_state_changes_none() {
    let mut writer = Writer::new(2);
    let mut source = writer.create_loaded_replica();
    let chunks = source.take_snapshot(0);
    let mut copy = Replica::from_snapshot(1, &chunks);
    let (source_epoch, copy_epoch, version) = (source.advance_epoch(), copy.advance_epoch(), copy.get_version());
    let count_changed_keys = |replica: &mut Replica, since| {
        Replica::from_snapshot(0, &replica.take_snapshot(since)).get_statistics().key_count
    };
    copy.install_snapshot(&chunks, RegionSet::ALL);
    assert_eq!((count_changed_keys(&mut copy, copy_epoch), copy.get_version()), (0, version));

    writer.write_batch(&mut source, 100);
    let changed_count = count_changed_keys(&mut source, source_epoch);
    assert!((30..=100).contains(&changed_count), "{changed_count}");
    copy.install_snapshot(&source.take_snapshot(source_epoch), RegionSet::ALL);
    assert_eq!(
        (count_changed_keys(&mut copy, copy_epoch), copy.compute_digest()),
        (changed_count, source.compute_digest())
    );
}

#[test]
fn columns_that_are_not_adopted_come_from_batches() {
    let mut writer = Writer::new(3);
    let (mut source, mut copy) = (writer.create_loaded_replica(), Replica::new(1));
    copy.install_snapshot(&source.take_snapshot(0), [RegionId(1)].into_iter().collect());
    assert_ne!(copy.compute_digest(), source.compute_digest());
    copy.apply_batches(writer.log.iter().filter(|batch| batch.region != RegionId(1)));
    assert_eq!(copy.compute_digest(), source.compute_digest());
}

#[test]
fn scan_keeps_a_keyspace_that_is_retired_after_its_start() {
    let mut replica = Writer::new(4).create_loaded_replica();
    let (expected, mut chunks) = (replica.compute_digest(), Vec::new());
    let scan = replica.begin_snapshot(0);
    replica.retire_keyspace("shots");
    replica.finish_maintenance();
    let (memory_bytes, retired_digest) = (replica.get_statistics().memory_bytes, replica.compute_digest());
    replica.finish_snapshot(scan, &mut chunks);
    assert_eq!(Replica::from_snapshot(1, &chunks).compute_digest(), expected);
    replica.finish_maintenance();
    assert!(replica.get_statistics().memory_bytes < memory_bytes);
    assert!(retired_digest != expected && replica.compute_digest() == retired_digest);
}

#[test]
fn equal_inputs_give_equal_chunks() {
    assert!(
        Writer::new(5).create_loaded_replica().take_snapshot(0)
            == Writer::new(5).create_loaded_replica().take_snapshot(0)
    );
}

#[test]
fn digest_distinguishes_keyspaces_names_values_and_seals() {
    let updates = [
        create_update("best:a", Operation::Max(1)),
        create_update("best:a", Operation::Max(2)),
        create_update("best:b", Operation::Max(1)),
        create_update("fastest:a", Operation::Min(1)),
        create_update("shots:a", create_increment(0, 1, 1)),
        create_update("prizes:a", create_tally("e1")),
        create_update("prizes:a", create_tally("e2")),
        create_update("prizes:a", Operation::Seal),
    ];
    let compute_digest = |updates: &[_]| {
        let mut replica = Replica::new(0);
        replica.commit_updates(updates, 1);
        replica.compute_digest()
    };
    let digests: std::collections::BTreeSet<_> =
        updates.chunks(1).chain([&[][..], &updates[6..]]).map(compute_digest).collect();
    assert_eq!(digests.len(), updates.len() + 2);
}

#[test]
fn scan_is_exact_when_every_key_changes_while_it_is_paused() {
    let mut replica = Replica::new(0);
    let raise_all_keys = |replica: &mut Replica, number| {
        let updates: Vec<_> =
            (0..40_000).map(|name| create_update(format!("best:{name}"), Operation::Max(number))).collect();
        replica.commit_updates(&updates, 1);
    };
    raise_all_keys(&mut replica, 1);
    let expected = replica.compute_digest();
    let (digest, snapshot, mut chunks) = (replica.begin_digest(), replica.begin_snapshot(0), Vec::new());
    assert!(replica.poll_digest(digest).is_none() && !replica.step_snapshot(snapshot, &mut chunks));
    raise_all_keys(&mut replica, 2);
    replica.finish_snapshot(snapshot, &mut chunks);
    assert_eq!([replica.finish_digest(digest), Replica::from_snapshot(1, &chunks).compute_digest()], [expected; 2]);
}

#[test]
fn snapshot_installs_whatever_the_order_in_which_the_receiver_created_its_keys() {
    // Every keyspace has the same names, and a large amount relocates a counter.
    let write_keys = |replica: &mut Replica, region: u8, names: &[u64]| {
        let create_updates = |&name: &u64| {
            [
                create_update(format!("shots:{name}"), create_increment(region, name + 1, 1 << (name % 60))),
                create_update(format!("best:{name}"), Operation::Max((name % (2 + u64::from(region))) as i64)),
                create_update(format!("wins:{name}"), create_tally(["e1", "e2", "e3"][usize::from(region)])),
            ]
        };
        replica.commit_updates(&Vec::from_iter(names.iter().flat_map(create_updates)), 1)
    };
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for (run_length, source_percent, receiver_percent) in
        [(3000, 100, 100), (3000, 30, 100), (3000, 100, 90), (3000, 3, 100), (40, 100, 100), (1, 80, 80)]
    {
        let mut select_names = |percent| Vec::from_iter((0..3000).filter(|_| random.random_ratio(percent, 100)));
        let (source_names, receiver_names) = (select_names(source_percent), select_names(receiver_percent));
        let mut runs = Vec::from_iter(receiver_names.chunks(run_length));
        runs.shuffle(&mut random);
        let (mut source, mut receiver, mut expected) = (Replica::new(1), Replica::new(2), Replica::new(0));
        let batches = [write_keys(&mut source, 1, &source_names), write_keys(&mut receiver, 2, &runs.concat())];
        expected.apply_batches(&batches);
        receiver.install_snapshot(&source.take_snapshot(0), RegionSet::ALL);
        assert_eq!(receiver.compute_digest(), expected.compute_digest(), "runs of {run_length} keys");
    }
}
