//! A closed key with counters leaves memory before it is final, and loses no later increment.

use latchdb_command::Operation;
use latchdb_store::UpdateBatch;

use crate::harness::{Batch, Replica, create_increment, create_update};
use crate::memory::create_replica;

fn load_incremented_keys(replica: &mut Replica, Batch { region, timestamp, payload }: &Batch) -> bool {
    replica.load_incremented_keys(&[UpdateBatch { region: *region, timestamp: *timestamp, payload }])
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
