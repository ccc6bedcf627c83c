//! A state delta has only the new events of a tally, wherever its source keeps them.

use std::ops::Range;
use std::sync::Arc;

use latchdb_command::RegionSet;
use latchdb_disk::MemoryFileSystem;
use latchdb_store::{Epoch, Store};
use proptest::prelude::*;

use crate::harness::{Replica, create_tally, create_update};
use crate::scans::take_state_delta;

const SCHEMA: &str = "[keyspaces.matches]\ntype = 'tally(100)'\ntriggers.many = { at_least = 100, groups = ['g'] }";
const PLAYER_COUNT: u64 = 200;
/// A name, the headers, and the events that share a bit of the mask with a new one.
const MAX_OVERHEAD_BYTES: usize = 32;

fn create_replica(region: u8, disk: &Arc<MemoryFileSystem>, threshold_bytes: u64) -> Replica {
    let mut replica = Replica::new(region);
    replica.extend_schema(SCHEMA, None);
    replica.enable_eviction(disk.clone(), threshold_bytes, 0);
    replica.enable_stamped_records();
    replica.enable_event_stamps();
    replica
}

/// A source, and a receiver that has what the source had at the start of `since`.
struct Partition {
    source: Replica,
    disk: Arc<MemoryFileSystem>,
    receiver: Replica,
    since: Epoch,
}

impl Partition {
    /// Each player has 60 wins, which are on disk if `is_evicted`, and 5 more in memory.
    fn new(is_evicted: bool) -> Partition {
        let disk = Arc::new(MemoryFileSystem::new(0));
        let source = create_replica(0, &disk, if is_evicted { 0 } else { u64::MAX });
        let receiver = create_replica(1, &Arc::new(MemoryFileSystem::new(0)), 0);
        let mut partition = Partition { source, disk, receiver, since: 0 };
        for events in [0..30, 30..60] {
            partition.add_wins(0..PLAYER_COUNT, events);
            partition.source.finish_eviction();
        }
        partition.add_wins(0..PLAYER_COUNT, 60..65);
        partition.receiver.install_snapshot(&partition.source.take_snapshot(0), RegionSet::ALL);
        partition.receiver.finish_eviction();
        partition.since = partition.source.advance_epoch();
        partition.source.track_recent_events(true);
        partition
    }

    fn add_wins(&mut self, players: Range<u64>, events: Range<u64>) {
        let create_win = |player, event| {
            create_update(format!("matches:{player}"), create_tally(format!("{player}/{event}").leak()))
        };
        let updates = players.flat_map(|player| events.clone().map(move |event| create_win(player, event)));
        self.source.commit_updates(&Vec::from_iter(updates), 1);
    }

    fn restart_source(&mut self) {
        let checkpoint = self.source.take_checkpoint(vec![self.since]);
        self.source = create_replica(0, &self.disk, 0);
        self.source.load_checkpoint(&self.disk, &checkpoint).unwrap();
        self.since = Store::get_restored_epoch(0);
    }

    /// Returns the size of the delta, after checking that it is complete.
    #[track_caller]
    fn heal(&mut self) -> usize {
        let delta = take_state_delta(&mut self.source, self.since);
        self.receiver.install_snapshot(&delta, RegionSet::ALL);
        assert_eq!(self.receiver.compute_digest(), self.source.compute_digest());
        self.since = self.source.advance_epoch();
        delta.concat().len()
    }

    #[track_caller]
    fn check_heal(&mut self, new_event_count: usize) {
        let (byte_count, max_bytes) = (self.heal(), PLAYER_COUNT as usize * (8 * new_event_count + MAX_OVERHEAD_BYTES));
        assert!(byte_count < max_bytes, "the delta has {byte_count} bytes: expected under {max_bytes}");
        assert_eq!(self.receiver.get_load_count(), 0);
    }
}

#[test]
fn tally_in_memory_sends_only_its_new_events() {
    let mut partition = Partition::new(false);
    partition.add_wins(0..PLAYER_COUNT, 65..66);
    partition.check_heal(1);
}

#[test]
fn tally_that_is_evicted_during_the_partition_sends_only_its_new_events_even_after_a_restart() {
    let mut partition = Partition::new(true);
    for events in [65..68, 68..71] {
        partition.add_wins(0..PLAYER_COUNT, events);
        partition.source.finish_eviction();
    }
    partition.restart_source();
    partition.check_heal(6);
}

#[test]
fn tally_that_is_loaded_during_the_partition_sends_only_its_new_events() {
    let mut partition = Partition::new(true);
    partition.add_wins(0..PLAYER_COUNT, 65..66);
    (0..PLAYER_COUNT).for_each(|player| partition.source.assert_total(&format!("matches:{player}"), 66));
    assert_eq!(partition.source.get_load_count(), PLAYER_COUNT);
    partition.check_heal(1);
}

#[test]
fn prize_with_wins_on_both_sides_fires_after_the_heal() {
    let mut partition = Partition::new(true);
    partition.add_wins(0..2, 65..85);
    partition.source.finish_eviction();
    let wins = Vec::from_iter((0..15).map(|event| create_update("matches:0", create_tally(event.to_string().leak()))));
    let batch = partition.receiver.commit_updates(&wins, 1);
    let delta = take_state_delta(&mut partition.source, partition.since);
    partition.receiver.install_snapshot(&delta, RegionSet::ALL);
    assert_eq!(partition.receiver.read_feed("many", "g"), ["matches:0"]);
    partition.source.apply_batches([&batch]);
    assert_eq!(partition.receiver.compute_digest(), partition.source.compute_digest());
}

#[test]
fn tally_with_more_stamps_than_its_record_can_name_loses_no_event() {
    let mut partition = Partition::new(true);
    for event in 0..600u64 {
        let updates = (0..9).map(|part| create_update("prizes:ada", create_tally(format!("{event}/{part}").leak())));
        partition.source.commit_updates(&Vec::from_iter(updates), 1);
        partition.source.finish_eviction();
        if [100, 598].contains(&event) {
            partition.heal();
        }
    }
    assert!(partition.heal() < 200);
}

#[derive(Clone, Debug)]
enum Action {
    AddWins {
        player: u64,
        first_event: u64,
        event_count: u64,
    },
    /// An event of another size, which may raise that of an earlier one.
    AddAmount {
        event: u64,
        amount: u64,
    },
    Load {
        player: u64,
    },
    Evict,
    Track(bool),
    Restart,
    Heal,
}

fn generate_action() -> impl Strategy<Value = Action> {
    let wins = (0..4u64, 55..95u64, 1..9u64);
    prop_oneof![
        6 => wins.prop_map(|(player, first_event, event_count)| Action::AddWins { player, first_event, event_count }),
        3 => (0..12u64, 1..9u64).prop_map(|(event, amount)| Action::AddAmount { event, amount }),
        2 => (0..4u64).prop_map(|player| Action::Load { player }),
        3 => Just(Action::Evict),
        2 => prop::bool::weighted(0.7).prop_map(Action::Track),
        1 => Just(Action::Restart),
        2 => Just(Action::Heal),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn every_delta_has_all_new_events(is_evicted: bool, actions in prop::collection::vec(generate_action(), 1..60)) {
        let mut partition = Partition::new(is_evicted);
        for action in actions {
            match action {
                Action::AddWins { player, first_event, event_count } => {
                    partition.add_wins(player..player + 1, first_event..first_event + event_count)
                }
                Action::AddAmount { event, amount } => {
                    let operation = latchdb_command::Operation::Tally { event_id: event.to_string().leak().as_bytes(), amount };
                    partition.source.commit_updates(&[create_update("prizes:ada", operation)], 1);
                }
                Action::Load { player } => _ = partition.source.check_at_least(&format!("matches:{player}"), 66),
                Action::Evict => partition.source.finish_eviction(),
                Action::Track(is_tracking) => partition.source.track_recent_events(is_tracking),
                Action::Restart => partition.restart_source(),
                Action::Heal => _ = partition.heal(),
            }
        }
        partition.heal();
    }
}
