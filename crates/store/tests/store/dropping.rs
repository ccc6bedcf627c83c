//! Dropped groups and triggers, with batches, scans and cold files from before the drop.

use std::sync::Arc;

use latchdb_command::{ErrorCode, Operation, RegionSet};
use latchdb_disk::MemoryFileSystem;

use crate::harness::{Batch, Outcome, Replica, create_feed_query, create_fill, create_tally, create_update};

const SECOND_GROUP: &str = "[keyspaces.rounds]\ntype = 'slots(2)'\n\
    triggers.round_sealed = { outcome = 'sealed', groups = ['analytics'] }";

fn drop_definition(replica: &mut Replica, trigger: &str, group: Option<&str>) {
    let change = replica.get_schema().plan_drop(trigger, group).unwrap().unwrap();
    replica.apply_schema_change(&change).unwrap();
}

fn create_replica() -> Replica {
    let mut replica = Replica::new(0);
    replica.extend_schema(SECOND_GROUP, Some(true));
    replica
}

/// Finalizes ten rounds, of which `brackets` acknowledges all and `analytics` the even ones.
fn play_rounds(replica: &mut Replica) -> Vec<Batch> {
    let keys = Vec::from_iter((0..10).map(|index| format!("rounds:{index}")));
    let fills = keys.iter().flat_map(|key| [0, 1].map(|index| create_update(key, create_fill(index, "ada"))));
    let mut batches = vec![replica.commit_updates(&Vec::from_iter(fills), 5)];
    replica.finalize_keys(5);
    for (group, step) in [("brackets", 1), ("analytics", 2)] {
        let operation = Operation::FeedAck { trigger: "round_sealed", group };
        let updates = Vec::from_iter(keys.iter().step_by(step).map(|key| create_update(key, operation)));
        batches.push(replica.commit_updates(&updates, 6));
    }
    batches
}

#[test]
fn drop_releases_cold_keys_and_changes_no_digest() {
    for group in [Some("analytics"), None] {
        let (mut replica, disk) = (create_replica(), Arc::new(MemoryFileSystem::new(1)));
        replica.enable_eviction(disk.clone(), 0, 0);
        let batches = play_rounds(&mut replica);
        replica.finish_eviction();
        assert_eq!(replica.get_key_count(), 5);
        let (digest, running_scan) = (replica.compute_digest(), replica.begin_digest());
        drop_definition(&mut replica, "round_sealed", group);
        assert_eq!(replica.finish_digest(running_scan), digest);
        replica.finish_eviction();
        assert_eq!((replica.get_key_count(), replica.compute_digest()), (0, digest));

        let [mut late_receiver, mut repaired, mut restarted] = [(); 3].map(|()| create_replica());
        for other in [&mut late_receiver, &mut repaired, &mut restarted] {
            drop_definition(other, "round_sealed", group);
        }
        late_receiver.apply_batches(&batches);
        repaired.install_snapshot(&replica.take_snapshot(0), RegionSet::ALL);
        restarted.load_checkpoint(&disk, &replica.take_checkpoint(Vec::new())).unwrap();
        for mut other in [late_receiver, repaired, restarted] {
            other.finalize_keys(5);
            assert_eq!(other.compute_digest(), digest);
            let query = create_feed_query("round_sealed", "analytics", b"", 10);
            assert_eq!(other.run_query(&query), Err(ErrorCode::Retired));
        }
    }
}

#[test]
fn new_group_gets_the_cold_events_of_a_trigger_that_had_no_group() {
    let mut replica = create_replica();
    replica.enable_eviction(Arc::new(MemoryFileSystem::new(1)), 0, 0);
    play_rounds(&mut replica);
    for group in ["brackets", "analytics"] {
        drop_definition(&mut replica, "round_sealed", Some(group));
    }
    replica.finish_eviction();
    assert_eq!(replica.get_key_count(), 0);
    replica.extend_schema(&SECOND_GROUP.replace("analytics", "audit"), Some(true));
    replica.finish_eviction();
    assert_eq!(replica.read_feed("round_sealed", "audit").len(), 10);
}

#[test]
fn dropped_trigger_frees_its_events_and_fires_no_more() {
    let mut replica = Replica::new(0);
    let win_prizes = |replica: &mut Replica, prefix: &str| {
        let keys = (0..1000).map(|index| format!("wins:{prefix}{index}"));
        let wins = keys.flat_map(|key| ["1", "2", "3"].map(|event_id| create_update(&key, create_tally(event_id))));
        replica.commit_updates(&Vec::from_iter(wins), 5);
    };
    win_prizes(&mut replica, "early");
    let group_index = replica.get_schema().find_group("prize", "payer").unwrap().index;
    assert_eq!(replica.count_pending_events(group_index), 1000);
    drop_definition(&mut replica, "prize", None);
    win_prizes(&mut replica, "late");
    assert_eq!(replica.count_pending_events(group_index), 0);
    let acknowledgement = create_update("wins:early0", Operation::FeedAck { trigger: "prize", group: "payer" });
    assert_eq!(replica.validate_update(acknowledgement), Outcome::Rejected(ErrorCode::Retired));
}
