//! The numbers of a sealed keyspace that is not sealable leave memory, and that changes no answer, digest or snapshot.

use std::sync::Arc;

use latchdb_command::{Operation, RegionSet};
use latchdb_disk::MemoryFileSystem;
use latchdb_schema::SchemaChange;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::harness::{Replica, create_final_query, create_increment, create_update};

const KEYSPACES: [&str; 3] = ["shots", "best", "fastest"];
const ACKNOWLEDGEMENT: Operation<'static> = Operation::FeedAck { trigger: "veteran", group: "badges" };

fn seal_keyspaces(replica: &mut Replica) {
    for keyspace in KEYSPACES {
        replica.apply_schema_change(&SchemaChange::BeginSeal { keyspace: keyspace.to_owned() }).unwrap();
        replica.apply_schema_change(&SchemaChange::FinishSeal { keyspace: keyspace.to_owned() }).unwrap();
    }
}

fn create_evicting_replica(disk: &Arc<MemoryFileSystem>) -> Replica {
    let mut replica = Replica::new(0);
    replica.enable_eviction(disk.clone(), 0, 0);
    replica.enable_sealed_keyspace_eviction();
    replica.enable_sealed_number_eviction();
    seal_keyspaces(&mut replica);
    replica
}

/// Returns a sealed store to which two regions have written, and its snapshot from before the second did.
fn create_reference(key_count: u64) -> (Replica, Vec<Vec<u8>>) {
    let (mut reference, mut outdated_chunks) = (Replica::new(0), Vec::new());
    for region in 0..2 {
        outdated_chunks = reference.take_snapshot(0);
        let list_updates = |key: u64| {
            let offset = key as i64 * i64::from(region);
            [
                create_update(format!("shots:{key}"), create_increment(region, key + 1, 1 + key % 30 * 10)),
                create_update(format!("best:{key}"), Operation::Max(i64::MIN + offset)),
                create_update(format!("fastest:{key}"), Operation::Min(5 - offset)),
            ]
        };
        let updates = Vec::from_iter((0..key_count).flat_map(list_updates));
        reference.apply_batches([&Replica::new(region).commit_updates(&updates, 1)]);
    }
    seal_keyspaces(&mut reference);
    // It then logs a repeated acknowledgement too.
    reference.context.is_state_durable = false;
    (reference, outdated_chunks)
}

#[test]
fn numbers_leave_memory_once_their_events_are_acknowledged() {
    let (mut reference, _) = create_reference(3000);
    let mut replica = create_evicting_replica(&Arc::new(MemoryFileSystem::new(0)));
    replica.install_snapshot(&reference.take_snapshot(0), RegionSet::ALL);
    (0..2).for_each(|_| replica.finish_eviction());
    let pending_keys = reference.read_feed("veteran", "badges");
    assert_eq!((replica.get_key_count(), pending_keys.len()), (500, 500));
    for key in pending_keys {
        replica.apply_batches([&reference.commit_update(&key, ACKNOWLEDGEMENT, 2)]);
    }
    (0..2).for_each(|_| replica.finish_eviction());
    assert_eq!((replica.get_key_count(), replica.get_statistics().key_count), (0, 9000));
    assert_eq!(replica.compute_digest(), reference.compute_digest());
}

#[test]
fn numbers_stay_in_memory_until_their_eviction_is_enabled() {
    let (mut replica, _) = create_reference(10);
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(0)), 0, 0);
    replica.enable_sealed_keyspace_eviction();
    (0..2).for_each(|_| replica.finish_eviction());
    assert_eq!(replica.get_cold_statistics().file_count, 0);
}

#[derive(Clone, Copy, Debug)]
enum Action {
    ExecuteColdJob,
    FinishEviction,
    InstallOutdatedSnapshot,
    Acknowledge,
    Query,
    BeginScans,
    FinishScans,
    Restart,
}

fn generate_action() -> impl Strategy<Value = (Action, Index)> {
    use Action::*;
    let actions = vec![
        ExecuteColdJob,
        FinishEviction,
        InstallOutdatedSnapshot,
        Acknowledge,
        Query,
        BeginScans,
        FinishScans,
        Restart,
    ];
    (prop::sample::select(actions), any::<Index>())
}

proptest! {
    #[test]
    fn cold_numbers_behave_like_those_in_memory(actions in prop::collection::vec(generate_action(), 1..80)) {
        const KEY_COUNT: usize = 30;
        let ((mut reference, outdated_chunks), disk) = (create_reference(KEY_COUNT as u64), Arc::new(MemoryFileSystem::new(0)));
        let (mut replica, mut scans) = (create_evicting_replica(&disk), Vec::new());
        replica.install_snapshot(&reference.take_snapshot(0), RegionSet::ALL);
        let fired_keys = reference.read_feed("veteran", "badges");
        for (action, choice) in actions {
            if matches!(action, Action::FinishScans | Action::Restart) {
                for (snapshot, digest, expected_digest) in scans.drain(..) {
                    let mut chunks = Vec::new();
                    replica.finish_snapshot(snapshot, &mut chunks);
                    prop_assert_eq!(replica.finish_digest(digest), expected_digest);
                    prop_assert_eq!(Replica::from_snapshot(0, &chunks).compute_digest(), expected_digest);
                }
            }
            match action {
                Action::ExecuteColdJob => replica.execute_one_cold_job(choice),
                Action::FinishEviction => replica.finish_eviction(),
                Action::InstallOutdatedSnapshot => replica.install_snapshot(&outdated_chunks, RegionSet::ALL),
                Action::Acknowledge => {
                    replica.apply_batches([&reference.commit_update(choice.get(&fired_keys).as_str(), ACKNOWLEDGEMENT, 2)]);
                }
                Action::Query => {
                    for key in KEYSPACES.map(|keyspace| format!("{keyspace}:{}", choice.index(KEY_COUNT + 2))) {
                        let query = create_final_query(&key);
                        prop_assert_eq!(replica.run_query(&query), reference.run_query(&query));
                    }
                }
                Action::BeginScans => scans.push((replica.begin_snapshot(0), replica.begin_digest(), reference.compute_digest())),
                Action::FinishScans => {}
                Action::Restart => {
                    let checkpoint = replica.take_checkpoint(Vec::new());
                    replica = create_evicting_replica(&disk);
                    replica.load_checkpoint(&disk, &checkpoint).unwrap();
                }
            }
        }
        replica.finish_eviction();
        prop_assert_eq!(replica.read_feed("veteran", "badges"), reference.read_feed("veteran", "badges"));
        prop_assert_eq!(replica.get_statistics().key_count, reference.get_statistics().key_count);
        prop_assert_eq!(replica.compute_digest(), reference.compute_digest());
    }
}
