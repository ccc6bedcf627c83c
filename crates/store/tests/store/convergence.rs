//! Random schedules of writes, deliveries, snapshots and finality, checked against the reference model.

use std::sync::Arc;

use latchdb_command::{Operation, RegionId, RegionSet};
use latchdb_disk::MemoryFileSystem;
use latchdb_store::{ColdManifest, Epoch, ScanId, Store, ValidationOutcome};
use proptest::prelude::*;
use proptest::sample::{Index, select};

use crate::harness::{Batch, Outcome, Replica, TestUpdate, create_increment, create_update};
use crate::model::Model;

/// They cover shared prefixes, packed digits and literals in the name encoding.
pub const NAMES: [&str; 3] = ["player:7", "player:71234567890123", "a-long-name:with:colons-and-é"];
const MEMBERS: [&str; 3] = ["ada", "bob", ""];
const REGION_COUNT: usize = 3;

/// An increment's dot is assigned by its origin.
pub fn generate_update() -> impl Strategy<Value = TestUpdate> {
    let amounts = select(vec![0, 1, 1, 1, 2, 300, 1 << 40, i64::MAX as u64]);
    let numbers = prop_oneof![4 => -3..4i64, 1 => select(vec![i64::MIN, i64::MAX])];
    let fields =
        (0..22, select(&NAMES[..]), select(&MEMBERS[..]), select(vec!["e1", "e2", "e3", "e4"]), amounts, numbers);
    fields.prop_map(|(kind, name, member, event_id, amount, number)| {
        let (tally, increment) =
            (Operation::Tally { event_id: event_id.as_bytes(), amount }, create_increment(0, 1, amount));
        let fill = Operation::Fill { index: number as u32 % 2, value: member.as_bytes() };
        let (keyspace, path, operation): (_, &[&str], _) = match kind {
            0 => ("wins", &[], tally),
            1 | 2 => ("shots", &[], increment),
            3 => ("best", &[], Operation::Max(number)),
            4 => ("fastest", &[], Operation::Min(number)),
            5 => ("friends", &[], Operation::Add { member: member.as_bytes() }),
            6 => ("board", &[member], Operation::Max(number)),
            7 => ("podium", &[], Operation::Score { member: member.as_bytes(), score: number }),
            8 => ("prizes", &[], tally),
            9 => ("spend", &[], increment),
            10..13 => ("rounds", &[], fill),
            13 => ("season_statistics", &[member, "shots"], increment),
            14 => ("season_statistics", &[member, "wins"], tally),
            15 => ("season_statistics", &[member, "lap"], Operation::Min(number)),
            16 => ("season_statistics", &[member, "items"], Operation::Add { member: event_id.as_bytes() }),
            17 | 18 => {
                let keyspaces = ["board", "podium", "prizes", "spend", "season_statistics"];
                (keyspaces[number.rem_euclid(5) as usize], &[], Operation::Seal)
            }
            19 => ("wins", &[], Operation::FeedAck { trigger: "prize", group: "payer" }),
            20 => ("shots", &[], Operation::FeedAck { trigger: "veteran", group: "badges" }),
            _ => ("rounds", &[], Operation::FeedAck { trigger: "round_sealed", group: "brackets" }),
        };
        create_update(format!("{keyspace}:{name}"), operation).with_path(path)
    })
}

#[derive(Clone, Debug)]
enum Action {
    Write(Vec<TestUpdate>),
    /// Applies any batch, unless it is applied.
    Deliver(Index),
    BeginScans,
    FinishScans,
    /// Installs the changes of another node since the last transfer from it.
    Transfer {
        source: usize,
    },
    /// Delivers every batch to every node, then raises this node's watermarks.
    Finalize {
        lag: u64,
    },
    Check,
    /// Lets the node evict everything, or only idle keys.
    SetEviction(bool),
    TrackRecentEvents(bool),
    ExecuteColdJob(Index),
    FinishEviction,
    /// Compares the digest without finishing any deferred work.
    CheckDigest,
    /// Replaces the node's store by one that is loaded from its checkpoint.
    Restart,
    BeginCheckpoint,
    /// Finishes that checkpoint, and checks a store that is loaded from it.
    CheckCheckpoint,
}

fn generate_action() -> impl Strategy<Value = (usize, Action)> {
    let action = prop_oneof![
            10 => prop::collection::vec(generate_update(), 1..8).prop_map(Action::Write),
            6 => any::<Index>().prop_map(Action::Deliver),
            2 => Just(Action::BeginScans),
            1 => Just(Action::FinishScans),
            3 => (0..REGION_COUNT).prop_map(|source| Action::Transfer { source }),
            1 => (0..10u64).prop_map(|lag| Action::Finalize { lag }),
            1 => Just(Action::Check),
    2 => prop::bool::weighted(0.8).prop_map(Action::SetEviction),
    2 => prop::bool::weighted(0.8).prop_map(Action::TrackRecentEvents),
    6 => any::<Index>().prop_map(Action::ExecuteColdJob),
    4 => Just(Action::FinishEviction),
    2 => Just(Action::CheckDigest),
    1 => Just(Action::Restart),
    2 => Just(Action::BeginCheckpoint),
    1 => Just(Action::CheckCheckpoint),
        ];
    (0..REGION_COUNT, action)
}

struct Node {
    replica: Replica,
    disk: Arc<MemoryFileSystem>,
    is_applied: Vec<bool>,
    watermark: u64,
    last_sequence: u64,
    /// The snapshot, the digest, and the batches that were applied when they began.
    scans: Vec<(ScanId, ScanId, Vec<bool>)>,
    /// The scan and the manifest of a running checkpoint, and the batches that were applied when it began.
    checkpoint: Option<(ScanId, ColdManifest, Vec<bool>)>,
    /// For each source, the epoch from which this node may lack its changes.
    transfer_epochs: [Epoch; REGION_COUNT],
}

struct Cluster {
    nodes: Vec<Node>,
    /// Each batch with the updates that it carries. Its timestamp is its index plus 1.
    log: Vec<(Batch, Vec<TestUpdate>)>,
}

impl Cluster {
    fn new() -> Cluster {
        let create_node = |region| Node {
            replica: Replica::new(region as u8),
            disk: Arc::new(MemoryFileSystem::new(0)),
            is_applied: Vec::new(),
            watermark: 0,
            last_sequence: 0,
            scans: Vec::new(),
            checkpoint: None,
            transfer_epochs: [0; REGION_COUNT],
        };
        Cluster { nodes: (0..REGION_COUNT).map(create_node).collect(), log: Vec::new() }
    }

    fn select_batches<'a>(&'a self, is_selected: &'a [bool]) -> impl Iterator<Item = &'a (Batch, Vec<TestUpdate>)> {
        self.log.iter().zip(is_selected).filter(|(_, is_selected)| **is_selected).map(|(entry, _)| entry)
    }

    fn build_model(&self, is_applied: &[bool], watermark: u64) -> Model {
        let batches = self.select_batches(is_applied);
        let updates =
            batches.flat_map(|(batch, updates)| updates.iter().map(|update| (update.clone(), batch.timestamp)));
        Model { updates: updates.collect(), watermark }
    }

    fn replay_digest(&self, is_applied: &[bool]) -> u128 {
        let mut replica = Replica::new(0);
        replica.apply_batches(self.select_batches(is_applied).map(|(batch, _)| batch));
        replica.compute_digest()
    }

    fn write_updates(&mut self, index: usize, mut updates: Vec<TestUpdate>) {
        let node = &mut self.nodes[index];
        for update in &mut updates {
            if let Operation::Increment { amount, .. } = update.operation {
                node.last_sequence += 1;
                update.operation = create_increment(index as u8, node.last_sequence, amount);
            }
        }
        let (batch, exceptions) = node.replica.prepare_batch(&updates, self.log.len() as u64 + 1);
        for (offset, _) in exceptions.iter().rev().filter(|(_, exception)| *exception == ValidationOutcome::Blocked) {
            updates.remove(*offset as usize);
        }
        updates.retain(|update| node.replica.validate_update(update.clone()) == Outcome::Added);
        self.log.push((batch, updates));
        self.nodes.iter_mut().for_each(|node| node.is_applied.push(false));
        self.deliver_batch(index, self.log.len() - 1);
    }

    fn deliver_batch(&mut self, index: usize, batch_index: usize) {
        if !std::mem::replace(&mut self.nodes[index].is_applied[batch_index], true) {
            self.nodes[index].replica.apply_batches([&self.log[batch_index].0]);
        }
    }

    /// Adopts the regions in which the source dominates, and replays the source's batches of the others.
    fn transfer_state(&mut self, index: usize, source: usize) {
        let source_applied = self.nodes[source].is_applied.clone();
        let is_dominated = |region: &RegionId| {
            let mut batches = self.log.iter().zip(&self.nodes[index].is_applied).zip(&source_applied);
            batches.all(|(((batch, _), &is_here), &is_at_source)| batch.region != *region || is_at_source || !is_here)
        };
        let adopted: RegionSet = (0..REGION_COUNT as u8).map(RegionId).filter(is_dominated).collect();
        let since = self.nodes[index].transfer_epochs[source];
        self.nodes[index].transfer_epochs[source] = self.nodes[source].replica.advance_epoch();
        let chunks = self.nodes[source].replica.take_snapshot(since);
        self.nodes[index].replica.install_snapshot(&chunks, adopted);
        for batch_index in (0..self.log.len()).filter(|&batch_index| source_applied[batch_index]) {
            if adopted.contains(self.log[batch_index].0.region) {
                self.nodes[index].is_applied[batch_index] = true;
            } else {
                self.deliver_batch(index, batch_index);
            }
        }
    }

    fn finish_scans(&mut self, index: usize) {
        for (snapshot, digest, is_applied) in std::mem::take(&mut self.nodes[index].scans) {
            let (expected_digest, mut chunks) = (self.replay_digest(&is_applied), Vec::new());
            self.nodes[index].replica.finish_snapshot(snapshot, &mut chunks);
            assert_eq!(self.nodes[index].replica.finish_digest(digest), expected_digest);
            let mut copy = Replica::from_snapshot(0, &chunks);
            self.build_model(&is_applied, 0).check_replica(&mut copy, &NAMES);
            assert_eq!(copy.compute_digest(), expected_digest);
            let is_missing = Vec::from_iter((0..self.log.len()).map(|index| is_applied.get(index) != Some(&true)));
            copy.apply_batches(self.select_batches(&is_missing).map(|(batch, _)| batch));
            assert_eq!(copy.compute_digest(), self.replay_digest(&vec![true; self.log.len()]));
        }
    }

    fn finalize_keys(&mut self, index: usize, lag: u64) {
        for node_index in 0..REGION_COUNT {
            for batch_index in (0..self.log.len()).rev() {
                if !self.nodes[node_index].is_applied[batch_index] {
                    self.deliver_batch(node_index, batch_index);
                }
            }
        }
        let node = &mut self.nodes[index];
        node.watermark = node.watermark.max((self.log.len() as u64).saturating_sub(lag));
        node.replica.finalize_keys(node.watermark);
    }

    fn check_node(&mut self, index: usize) {
        let node = &self.nodes[index];
        let (model, digest) =
            (self.build_model(&node.is_applied, node.watermark), self.replay_digest(&node.is_applied));
        let replica = &mut self.nodes[index].replica;
        replica.finish_eviction();
        model.check_replica(replica, &NAMES);
        assert_eq!(replica.compute_digest(), digest);
    }

    fn check_checkpoint(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let Some((scan, manifest, is_applied)) = node.checkpoint.take() else { return };
        let (mut copy, mut chunks) = (Replica::new(0), Vec::new());
        node.replica.finish_snapshot(scan, &mut chunks);
        copy.enable_eviction(node.disk.clone(), u64::MAX, 0);
        copy.open_cold_files(&manifest).unwrap();
        chunks.iter().for_each(|chunk| copy.install_chunk(chunk, RegionSet::ALL).unwrap());
        copy.finish_install(RegionSet::ALL);
        copy.finish_cold_work();
        self.build_model(&is_applied, 0).check_replica(&mut copy, &NAMES);
        assert_eq!(copy.compute_digest(), self.replay_digest(&is_applied));
    }

    fn restart_node(&mut self, index: usize) {
        self.check_checkpoint(index);
        self.finish_scans(index);
        let mut epochs = Vec::from_iter(self.nodes.iter().map(|node| node.transfer_epochs[index]));
        epochs.sort_unstable();
        for Node { transfer_epochs, .. } in &mut self.nodes {
            transfer_epochs[index] = Store::get_restored_epoch(epochs.binary_search(&transfer_epochs[index]).unwrap());
        }
        let node = &mut self.nodes[index];
        let checkpoint = node.replica.take_checkpoint(epochs);
        node.replica = Replica::new(index as u8);
        node.replica.load_checkpoint(&node.disk, &checkpoint).unwrap();
        node.replica.advance_finality(node.watermark, &[node.watermark; REGION_COUNT]);
    }

    fn run_action(&mut self, index: usize, action: Action) {
        match action {
            Action::Write(updates) => self.write_updates(index, updates),
            Action::Deliver(_) if self.log.is_empty() => {}
            Action::Deliver(choice) => self.deliver_batch(index, choice.index(self.log.len())),
            Action::BeginScans => {
                let node = &mut self.nodes[index];
                node.scans.push((node.replica.begin_snapshot(0), node.replica.begin_digest(), node.is_applied.clone()));
            }
            Action::FinishScans => self.finish_scans(index),
            Action::Transfer { source } => self.transfer_state(index, source),
            Action::Finalize { lag } => self.finalize_keys(index, lag),
            Action::Check => self.check_node(index),
            Action::SetEviction(is_enabled) => {
                let Node { replica, disk, .. } = &mut self.nodes[index];
                replica.enable_eviction(disk.clone(), if is_enabled { 0 } else { u64::MAX }, 0);
                replica.enable_sealed_keyspace_eviction();
                // Node 0 evicts as under wire version 6.
                if index > 0 {
                    replica.enable_closed_counter_eviction();
                    replica.enable_stamped_records();
                    replica.enable_event_stamps();
                    replica.enable_paged_files();
                    // Node 2 loads every key that is not in its memory.
                    replica.limit_filter_cache(if index == 2 { 0 } else { u64::MAX });
                }
                replica.enable_routine_eviction(0);
            }
            Action::TrackRecentEvents(is_tracking) => self.nodes[index].replica.track_recent_events(is_tracking),
            Action::ExecuteColdJob(choice) => self.nodes[index].replica.execute_one_cold_job(choice),
            Action::FinishEviction => self.nodes[index].replica.finish_eviction(),
            Action::CheckDigest => {
                let expected = self.replay_digest(&self.nodes[index].is_applied);
                assert_eq!(self.nodes[index].replica.compute_digest(), expected);
            }
            Action::Restart => self.restart_node(index),
            Action::BeginCheckpoint => {
                self.check_checkpoint(index);
                let Node { replica, checkpoint, is_applied, .. } = &mut self.nodes[index];
                let manifest = replica.create_cold_manifest(&[]);
                *checkpoint = Some((replica.begin_stamped_snapshot(Vec::new()), manifest, is_applied.clone()));
            }
            Action::CheckCheckpoint => self.check_checkpoint(index),
        }
    }
}

proptest! {
    #[test]
    fn every_route_gives_the_state_of_the_applied_batches(actions in prop::collection::vec(generate_action(), 1..400)) {
        let mut cluster = Cluster::new();
        actions.into_iter().for_each(|(index, action)| cluster.run_action(index, action));
        for index in 0..REGION_COUNT {
            cluster.check_node(index);
        }
        for index in 0..REGION_COUNT {
            cluster.finalize_keys(index, 0);
            cluster.check_node(index);
            cluster.finish_scans(index);
        }
    }

    #[test]
    fn dropping_contained_updates_loses_nothing(updates in prop::collection::vec(generate_update(), 1..150)) {
        let (mut replica, mut model) = (Replica::new(0), Model::default());
        for (timestamp, mut update) in (1..).zip(updates) {
            if let Operation::Increment { amount, .. } = update.operation {
                update.operation = create_increment(0, timestamp, amount);
            }
            let (batch, exceptions) = replica.prepare_batch(std::slice::from_ref(&update), timestamp);
            replica.apply_batches([&batch]);
            if exceptions.is_empty() {
                prop_assert_eq!(replica.validate_update(update.clone()), Outcome::Contained);
                model.updates.push((update, timestamp));
            }
        }
        model.watermark = 1000;
        replica.finalize_keys(model.watermark);
        model.check_replica(&mut replica, &NAMES);
    }
}
