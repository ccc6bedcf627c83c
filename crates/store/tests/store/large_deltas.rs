//! A state delta has only the changed parts of a large value, also after its eviction or a restart.

use latchdb_command::{Operation, RegionSet};
use latchdb_store::{Epoch, Store};

use crate::harness::{Replica, TestUpdate, create_increment, create_tally, create_update};
use crate::memory::create_replica;
use crate::scans::take_state_delta;

const SCHEMA: &str = "[keyspaces]\n\
    profiles = { type = 'record(badges: set, best: max, games: map(tally))', sealable = true }\n\
    teams = { type = 'map(set)', sealable = true }\n\
    laps = { type = 'tally' }";
const CLOSED_KEYS: [&str; 4] = ["profiles:a", "teams:a", "board:a", "season_statistics:a"];
const INITIAL_COUNT: usize = 20_000;

/// Each key gets an element in a large collection. `teams:a` also has 9,000 small sets.
fn create_updates(index: usize) -> [TestUpdate; 9] {
    let member: &str = format!("member-{index}").leak();
    let (add, number) = (Operation::Add { member: member.as_bytes() }, Operation::Max(index as i64));
    [
        create_update("profiles:a", add).with_path(["badges"]),
        create_update("profiles:a", number).with_path(["best"]),
        create_update("profiles:a", create_tally(member)).with_path(["games", "chess"]),
        create_update("teams:a", add).with_path([["red", "blue"][index % 2]]),
        create_update("teams:a", add).with_path([(index % 9000).to_string()]),
        create_update("board:a", number).with_path([member]),
        create_update("season_statistics:a", add).with_path(["ada", "items"]),
        create_update("season_statistics:a", create_increment(0, index as u64 + 1, 1)).with_path(["ada", "shots"]),
        create_update("laps:a", create_tally(member)),
    ]
}

/// The replica, and a snapshot of it from the start of each of its epochs.
struct History {
    replica: Replica,
    epochs: Vec<Epoch>,
    snapshots: Vec<Vec<Vec<u8>>>,
}

impl History {
    fn new(mut replica: Replica) -> History {
        replica.extend_schema(SCHEMA, None);
        let updates = Vec::from_iter((0..INITIAL_COUNT).flat_map(create_updates));
        updates.chunks(9000).for_each(|updates| drop(replica.commit_updates(updates, 1)));
        History { replica, epochs: Vec::new(), snapshots: Vec::new() }
    }

    fn begin_epoch(&mut self) {
        self.snapshots.push(self.replica.take_snapshot(0));
        self.epochs.push(self.replica.advance_epoch());
    }

    fn add_elements(&mut self) {
        self.begin_epoch();
        self.replica.commit_updates(&create_updates(INITIAL_COUNT + self.epochs.len() - 1), 1);
    }

    fn restart_replica(&mut self, disk: &std::sync::Arc<latchdb_disk::MemoryFileSystem>) {
        let checkpoint = self.replica.take_checkpoint(self.epochs.clone());
        self.replica = Replica::new(0);
        self.replica.extend_schema(SCHEMA, None);
        self.replica.enable_stamped_records();
        self.replica.load_checkpoint(disk, &checkpoint).unwrap();
        self.epochs = Vec::from_iter((0..self.epochs.len()).map(Store::get_restored_epoch));
    }

    #[track_caller]
    fn check_deltas(&mut self) {
        let digest = self.replica.compute_digest();
        for (&epoch, snapshot) in self.epochs.iter().zip(&self.snapshots) {
            let delta = take_state_delta(&mut self.replica, epoch);
            let [delta_bytes, total_bytes] = [&delta, snapshot].map(|chunks| chunks.concat().len());
            assert!(delta_bytes < total_bytes / 10, "{delta_bytes} of {total_bytes} bytes since epoch {epoch}");
            let mut receiver = Replica::new(1);
            receiver.extend_schema(SCHEMA, None);
            receiver.install_snapshot(snapshot, RegionSet::ALL);
            receiver.install_snapshot(&delta, RegionSet::ALL);
            assert_eq!(receiver.compute_digest(), digest, "the delta since epoch {epoch} is incomplete");
        }
    }
}

#[test]
fn restart_preserves_which_parts_of_nested_values_changed() {
    let (replica, disk) = create_replica(u64::MAX);
    let mut history = History::new(replica);
    (0..2).for_each(|_| history.add_elements());
    history.restart_replica(&disk);
    history.check_deltas();
}

#[test]
fn eviction_preserves_which_parts_of_large_values_changed() {
    let (mut replica, disk) = create_replica(0);
    replica.enable_stamped_records();
    replica.enable_closed_counter_eviction();
    let mut history = History::new(replica);
    history.add_elements();
    // The later events of the tally then join its record.
    history.replica.finish_eviction();
    history.add_elements();
    let mut origin = Replica::new(0);
    origin.extend_schema(SCHEMA, None);
    let late_batch = origin.commit_updates(&create_updates(2 * INITIAL_COUNT)[..7], 1);
    history.replica.commit_updates(&CLOSED_KEYS.map(|key| create_update(key, Operation::Seal)), 1);
    let evict_keys = |history: &mut History| {
        (0..3).for_each(|_| history.replica.finish_eviction());
        assert_eq!(history.replica.get_key_count(), 2, "only the tally and the key with an event keep a stub");
    };
    evict_keys(&mut history);
    history.check_deltas();

    history.restart_replica(&disk);
    history.begin_epoch();
    history.replica.enable_closed_counter_eviction();
    history.replica.apply_batches([&late_batch]);
    while history.replica.finish_loads() {}
    history.check_deltas();
    evict_keys(&mut history);
    history.check_deltas();
}
