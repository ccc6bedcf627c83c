//! Injects faults within the fault model, and reverts them.
//!
//! The fault model has one limit: a region loses the contents of a second disk only once the first is reported as repaired.

mod disks;
mod kinds;
mod network;
mod sites;

use std::collections::BTreeMap;

use latchdb_disk::MemoryFileSystem;
use latchdb_replica::Lane;

pub use kinds::{DATAGRAM_FAULT_KINDS, FAULT_KINDS, FaultKind};
pub use sites::SiteFault;

use crate::cluster::{Cluster, Conditions, Link, NodeIndex, StopKind, Timer};
use crate::random::Random;
use crate::time::{MILLISECOND, Micros, SECOND};
use crate::violation::Violation;

/// A graceful shutdown that has not finished by then becomes a kill, as in the server.
const SHUTDOWN_TIMEOUT: Micros = 10 * SECOND;

#[derive(Clone, Debug)]
pub struct FaultOptions {
    pub kinds: Vec<(FaultKind, u32)>,
    /// The longest time between the starts of two faults.
    pub max_gap: Micros,
    pub max_duration: Micros,
}

/// Names a scheduled `Action`.
pub struct FaultTimer(u64);

enum Action {
    InjectFault,
    CutLinks {
        links: Vec<Link>,
        duration: Micros,
    },
    RestoreLinks(Vec<Link>),
    ResetConditions,
    Start(NodeIndex),
    Restart(NodeIndex),
    Stop {
        node: NodeIndex,
        downtime: Micros,
    },
    /// Ends a graceful shutdown that is still in progress.
    ForceShutdown(NodeIndex),
    ResetClockRate(NodeIndex),
    ResumeBulkJoins(NodeIndex),
    RepairDisk(NodeIndex),
}

pub struct FaultInjector {
    random: Random,
    options: FaultOptions,
    actions: BTreeMap<u64, Action>,
    action_count: u64,
    /// The time at which the current fault phase ends, or 0 outside of one.
    phase_end: Micros,
    /// The nodes that may lose disk contents, with earlier states of their disks.
    disk_copies: BTreeMap<NodeIndex, Vec<MemoryFileSystem>>,
    is_wipe_forced: bool,
    /// The nodes whose disks fail or are slow, with their normal latency.
    degraded_disks: BTreeMap<NodeIndex, Micros>,
    /// How wrong the wall clock of each machine is, in microseconds.
    wall_clock_errors: BTreeMap<NodeIndex, i64>,
}

impl FaultInjector {
    pub fn new(random: Random, options: FaultOptions) -> FaultInjector {
        FaultInjector {
            random,
            options,
            actions: BTreeMap::new(),
            action_count: 0,
            phase_end: 0,
            disk_copies: BTreeMap::new(),
            is_wipe_forced: false,
            degraded_disks: BTreeMap::new(),
            wall_clock_errors: BTreeMap::new(),
        }
    }

    /// Injects faults for `duration`. Call `end_phase` then.
    pub fn begin_phase(&mut self, cluster: &mut Cluster, duration: Micros) {
        self.phase_end = cluster.get_time() + duration;
        self.schedule_next_fault(cluster);
    }

    /// Reverts every fault, and starts every process that is down.
    pub fn end_phase(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        self.phase_end = 0;
        self.is_wipe_forced = false;
        for action in std::mem::take(&mut self.actions).into_values() {
            if !matches!(action, Action::InjectFault | Action::CutLinks { .. } | Action::Stop { .. }) {
                self.run_action(cluster, action)?;
            }
        }
        // A forced shutdown has scheduled a start, which must not outlive this phase or this cluster.
        self.actions.clear();
        Vec::from_iter(cluster.list_nodes()).into_iter().for_each(|node| cluster.resume_process(node));
        self.start_stopped_nodes(cluster)
    }

    pub fn start_stopped_nodes(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        Vec::from_iter(cluster.list_nodes()).into_iter().try_for_each(|node| self.start_node(cluster, node))
    }

    /// Restarts each process that has discarded a damaged cold file, as its server and its supervisor would.
    pub fn restart_discarding_nodes(&mut self, cluster: &mut Cluster) -> Result<(), Violation> {
        cluster.poll_cold_discards().into_iter().try_for_each(|node| self.stop_node(cluster, node, 100 * MILLISECOND))
    }

    fn schedule_action(&mut self, cluster: &mut Cluster, delay: Micros, action: Action) {
        self.action_count += 1;
        self.actions.insert(self.action_count, action);
        cluster.set_timer(delay, Timer::Fault(FaultTimer(self.action_count)));
    }

    fn schedule_next_fault(&mut self, cluster: &mut Cluster) {
        // Many bugs need a second fault while the first is being handled, so some gaps are very short.
        let max_gap = if self.random.draw_percent(20) { 20 * MILLISECOND } else { self.options.max_gap };
        let gap = self.random.draw_range(1..=max_gap);
        self.schedule_action(cluster, gap, Action::InjectFault);
    }

    pub fn handle_timer(&mut self, cluster: &mut Cluster, timer: FaultTimer) -> Result<(), Violation> {
        self.actions.remove(&timer.0).map_or(Ok(()), |action| self.run_action(cluster, action))
    }

    /// Stops or isolates `node`, which has just sent a watched message.
    pub fn handle_watched_send(&mut self, cluster: &mut Cluster, node: NodeIndex) -> Result<(), Violation> {
        if self.phase_end == 0 {
            return Ok(());
        }
        let duration = self.draw_duration();
        if self.random.draw_percent(50) {
            return self.stop_node(cluster, node, duration);
        }
        let links = self.draw_isolation(cluster, node);
        self.cut_links(cluster, links, duration);
        Ok(())
    }

    pub fn handle_shutdown_ready(&mut self, cluster: &mut Cluster, node: NodeIndex) -> Result<(), Violation> {
        cluster.coverage.count_event("protocol.handover");
        self.run_action(cluster, Action::ForceShutdown(node))
    }

    fn run_action(&mut self, cluster: &mut Cluster, action: Action) -> Result<(), Violation> {
        match action {
            Action::InjectFault => {
                let kind = self.random.choose_weighted(&self.options.kinds);
                self.inject_fault(cluster, kind)?;
                self.schedule_next_fault(cluster);
            }
            Action::CutLinks { links, duration } => self.cut_links(cluster, links, duration),
            Action::RestoreLinks(links) => {
                cluster.trace_phase(|| format!("restore {links:?}"));
                cluster.network.restore_links(&links);
            }
            Action::ResetConditions => cluster.network.conditions = Conditions::default(),
            Action::Start(node) => self.start_node(cluster, node)?,
            Action::Restart(node) => {
                cluster.stop_process(node, StopKind::Kill)?;
                self.start_node(cluster, node)?;
            }
            Action::Stop { node, downtime } => self.stop_node(cluster, node, downtime)?,
            Action::ForceShutdown(node) if cluster.is_shutting_down(node) => {
                let downtime = self.draw_duration();
                cluster.stop_process(node, StopKind::Kill)?;
                self.schedule_action(cluster, downtime, Action::Start(node));
            }
            Action::ForceShutdown(_) => {}
            Action::ResetClockRate(node) => cluster.set_clock_rate(node, 100),
            Action::ResumeBulkJoins(node) => cluster.pause_bulk_joins(node, false),
            Action::RepairDisk(node) => self.repair_disk(cluster, node),
        }
        Ok(())
    }

    fn draw_duration(&mut self) -> Micros {
        let max_duration = self.options.max_duration;
        match self.random.draw_percent(50) {
            true => self.random.draw_logarithmic(MILLISECOND..=max_duration),
            false => self.random.draw_range(MILLISECOND..=max_duration),
        }
    }

    fn choose_node(&mut self, cluster: &Cluster) -> NodeIndex {
        self.random.choose_from(cluster.list_nodes()).expect("a cluster has nodes")
    }

    fn inject_fault(&mut self, cluster: &mut Cluster, kind: FaultKind) -> Result<(), Violation> {
        let (node, duration) = (self.choose_node(cluster), self.draw_duration());
        cluster.trace_phase(|| format!("fault {kind:?}, node n{node}, duration {duration} us"));
        cluster.coverage.count_event(kind.get_name());
        // Any moment may be the one to which a disk is rolled back.
        cluster.list_region_nodes(cluster.get_region(node)).into_iter().for_each(|peer| self.copy_disk(cluster, peer));
        match kind {
            FaultKind::Pause => cluster.pause_process(node, duration),
            FaultKind::Site => {
                let fault = self.random.choose_item(&SiteFault::ALL);
                self.inject_site_fault(cluster, fault, cluster.get_site(node), duration)?;
            }
            FaultKind::BulkBacklog => {
                for victim in self.draw_sides(cluster)[0].clone() {
                    cluster.pause_bulk_joins(victim, true);
                    self.schedule_action(cluster, 4 * duration, Action::ResumeBulkJoins(victim));
                }
            }
            FaultKind::ClockJump => {
                cluster.jump_clock(node, self.random.draw_logarithmic(MILLISECOND..=3_600 * SECOND))
            }
            FaultKind::ClockDrift => {
                cluster.set_clock_rate(node, self.random.draw_logarithmic(20..=300));
                self.schedule_action(cluster, duration, Action::ResetClockRate(node));
            }
            FaultKind::WallClockJump => {
                let distance = self.random.draw_logarithmic(MILLISECOND..=86_400 * SECOND) as i64;
                self.wall_clock_errors.insert(node, distance * self.random.choose_item(&[-1, 1]));
                self.stop_node(cluster, node, duration)?;
            }
            FaultKind::Kill => self.stop_node(cluster, node, duration)?,
            FaultKind::DuplicatesAfterRestart => {
                self.stop_node(cluster, node, MILLISECOND)?;
                cluster.replay_messages(node, self.random.draw_logarithmic(2 * MILLISECOND..=SECOND));
            }
            FaultKind::CrashLoop => {
                let period = self.random.draw_logarithmic(10 * MILLISECOND..=SECOND);
                for index in 0..self.random.draw_range(2..=6) {
                    let downtime = self.random.draw_range(1..=period / 2);
                    self.schedule_action(cluster, index * period, Action::Stop { node, downtime });
                }
            }
            FaultKind::PowerLoss | FaultKind::TotalPowerLoss => {
                let victims = match (kind, self.random.draw_percent(50)) {
                    (FaultKind::PowerLoss, _) => self.draw_sides(cluster)[0].clone(),
                    (_, true) => cluster.list_region_nodes(cluster.get_region(node)),
                    (_, false) => cluster.list_nodes().collect(),
                };
                for victim in victims {
                    cluster.stop_process(victim, StopKind::PowerLoss)?;
                    let downtime = self.random.draw_range(1..=duration);
                    self.schedule_action(cluster, downtime, Action::Start(victim));
                }
            }
            FaultKind::FailureAfterSend => {
                let lane = self.random.choose_item(&[Lane::Control, Lane::Broadcast]);
                cluster.watch_sends(lane, self.random.draw_logarithmic(1..=60) as u32);
            }
            FaultKind::RepairSourceFailure => cluster.watch_sends(Lane::Repair, self.random.draw_range(1..=4) as u32),
            FaultKind::GracefulShutdown => {
                cluster.begin_shutdown(node);
                self.schedule_action(cluster, SHUTDOWN_TIMEOUT, Action::ForceShutdown(node));
            }
            FaultKind::SlowDisk | FaultKind::SyncFailure | FaultKind::FullDisk => {
                self.degrade_disk(cluster, node, kind);
                self.schedule_action(cluster, duration, Action::RepairDisk(node));
            }
            FaultKind::FileOfOtherReplica | FaultKind::FileOfOtherCluster | FaultKind::EditedGenesis => {
                self.check_foreign_start(cluster, node, kind)?;
            }
            _ if kind.is_disk_loss() => self.inject_disk_loss(cluster, node, kind, duration)?,
            _ => self.inject_network_fault(cluster, kind, node, duration),
        }
        Ok(())
    }

    /// Starts a process on `node` unless one runs. A start may fail only while the disk does, and is then retried.
    fn start_node(&mut self, cluster: &mut Cluster, node: NodeIndex) -> Result<(), Violation> {
        if cluster.get_replica(node).is_some() || cluster.get_node(node).is_lost {
            return Ok(());
        }
        let result = cluster.start_process(node, self.wall_clock_errors.get(&node).copied().unwrap_or(0));
        if result.as_ref().is_err_and(|violation| violation.check == "start_failed")
            && self.degraded_disks.contains_key(&node)
        {
            self.schedule_action(cluster, 300 * MILLISECOND, Action::Start(node));
            return Ok(());
        }
        result
    }

    fn stop_node(&mut self, cluster: &mut Cluster, node: NodeIndex, downtime: Micros) -> Result<(), Violation> {
        cluster.stop_process(node, self.random.choose_item(&[StopKind::Kill, StopKind::PowerLoss]))?;
        self.schedule_action(cluster, downtime, Action::Start(node));
        Ok(())
    }

    fn degrade_disk(&mut self, cluster: &mut Cluster, node: NodeIndex, kind: FaultKind) {
        let state = cluster.get_node_mut(node);
        self.degraded_disks.entry(node).or_insert(state.max_disk_latency);
        match kind {
            FaultKind::SyncFailure => state.disk.set_sync_failing(true),
            FaultKind::FullDisk => state.disk.set_full(true),
            _ => state.max_disk_latency = self.random.draw_logarithmic(20 * MILLISECOND..=2 * SECOND),
        }
    }

    fn repair_disk(&mut self, cluster: &mut Cluster, node: NodeIndex) {
        let state = cluster.get_node_mut(node);
        state.max_disk_latency = self.degraded_disks.remove(&node).unwrap_or(state.max_disk_latency);
        state.disk.set_sync_failing(false);
        state.disk.set_full(false);
    }
}
