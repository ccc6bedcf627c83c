//! Seeded fault injection, the fair recovery schedule, and counterexample shrinking.

use crate::log_event;
use crate::state::*;

const MAX_RECOVERY_ROUNDS: usize = 60;
const MAX_QUEUED_MESSAGES: usize = 150;
const MAX_STREAMS_DURING_FAULTS: usize = 60;
pub const MAX_STEP_COUNT: usize = 400;

/// SplitMix64.
struct Random(u64);

impl Random {
    fn next_below(&mut self, bound: usize) -> usize {
        self.0 = self.0.wrapping_add(0x9E37_79B9_7F4A_7C15);
        let mut mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
        mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
        ((mixed ^ (mixed >> 31)) % bound as u64) as usize
    }
}

/// Every scenario includes pauses, asymmetric partitions, false suspicion, clock skew, and message
/// loss, reordering and duplication.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scenario {
    /// No other fault.
    NetworkOnly,
    /// Crashes, restarts, joins and whole-cluster power loss.
    Restarts,
    /// As `Restarts`, and one replica may restart with an old or empty disk any number of times.
    Rollback,
    /// One replica or one whole failure group crashes permanently.
    PermanentOutage,
    /// As `Rollback` without client writes, then recovery, then as `PermanentOutage`.
    OutageAfterRecovery,
}

#[derive(Clone, Copy)]
enum Action {
    DeliverOne,
    DeliverBurst,
    DropMessages,
    SubmitWrite,
    AppendBatch,
    SyncLog,
    GossipStream,
    GossipAll,
    RunTimers,
    RunRound,
    SuspectOrigin,
    RotateStream,
    ToggleLink,
    ToggleIsolation,
    TogglePause,
    WriteCheckpoint,
    Crash,
    Restart,
    PowerLoss,
}

const BASE_WEIGHTS: [(Action, usize); 19] = [
    (Action::DeliverOne, 40),
    (Action::DeliverBurst, 16),
    (Action::DropMessages, 3),
    (Action::SubmitWrite, 10),
    (Action::AppendBatch, 8),
    (Action::SyncLog, 8),
    (Action::GossipStream, 12),
    (Action::GossipAll, 12),
    (Action::RunTimers, 12),
    (Action::RunRound, 6),
    (Action::SuspectOrigin, 2),
    (Action::RotateStream, 1),
    (Action::ToggleLink, 3),
    (Action::ToggleIsolation, 1),
    (Action::TogglePause, 1),
    (Action::WriteCheckpoint, 3),
    (Action::Crash, 2),
    (Action::Restart, 4),
    (Action::PowerLoss, 1),
];

pub struct Execution {
    pub world: World,
    pub step_count: usize,
    pub was_final_during_faults: bool,
    actions: Vec<Action>,
    rollback_node: NodeId,
    old_disks: Vec<Disk>,
}

impl Execution {
    /// Delivers every deliverable message, and the replies, in random order.
    fn deliver_all(&mut self, random: &mut Random, loss_percent: usize) {
        let mut delayed = Vec::new();
        while !self.world.network.is_empty() {
            let message = self.world.network.swap_remove(random.next_below(self.world.network.len()));
            if !self.world.can_deliver(&message) {
                delayed.push(message);
            } else if random.next_below(100) >= loss_percent {
                self.world.deliver_message(message);
            }
        }
        self.world.network = delayed;
    }

    fn gossip_all(&mut self, source: NodeId, destination: NodeId) {
        for stream in 0..self.world.descriptors.len() {
            let message = self.world.build_gossip(source, destination, stream);
            self.world.network.extend(message);
        }
    }

    fn run_round(&mut self, random: &mut Random) {
        let node_count = self.world.nodes.len();
        let first_node = random.next_below(node_count);
        for node in (0..node_count).map(|offset| (first_node + offset) % node_count) {
            if self.world.is_active(node) {
                self.world.time += 1;
                self.world.run_timers(node);
                self.deliver_all(random, 0);
                for peer in 0..node_count {
                    if self.world.nodes[peer].is_running {
                        self.gossip_all(node, peer);
                    }
                }
                self.deliver_all(random, 0);
            }
        }
    }

    fn restart_node(&mut self, node: NodeId, scenario: Scenario, random: &mut Random) {
        self.world.crash_node(node);
        if scenario == Scenario::Rollback && node == self.rollback_node && random.next_below(3) > 0 {
            let disk_index = random.next_below(self.old_disks.len());
            log_event!(self.world, "n{node} rolls back to disk snapshot {disk_index} (0 is empty)");
            self.world.nodes[node].disk = self.old_disks[disk_index].clone();
        }
        self.world.start_node(node, random.next_below(3) as u64 * 500);
    }

    fn run_step(&mut self, scenario: Scenario, allow_writes: bool, random: &mut Random) {
        let action = self.actions[random.next_below(self.actions.len())];
        let node_count = self.world.nodes.len();
        let node = random.next_below(node_count);
        let peer = (node + 1 + random.next_below(node_count - 1)) % node_count;
        let allow_restarts = matches!(scenario, Scenario::Restarts | Scenario::Rollback);
        let world = &mut self.world;
        world.time += 1;
        match action {
            Action::DeliverOne if !world.network.is_empty() => {
                let index = random.next_below(world.network.len());
                let message = world.network[index];
                if world.can_deliver(&message) {
                    if random.next_below(10) > 0 {
                        world.network.swap_remove(index);
                    }
                    world.deliver_message(message);
                }
            }
            Action::DeliverBurst => {
                let loss_percent = random.next_below(3) * 15;
                self.deliver_all(random, loss_percent);
            }
            Action::DropMessages => world.network.retain(|_| random.next_below(2) == 0),
            Action::RunRound => self.run_round(random),
            Action::ToggleLink => world.blocked_links[node][peer] ^= true,
            Action::ToggleIsolation if random.next_below(2) == 0 => world.blocked_links = Default::default(),
            Action::ToggleIsolation => {
                for other in (0..node_count).filter(|&other| other != node) {
                    world.blocked_links[other][node] = true;
                    world.blocked_links[node][other] = random.next_below(2) == 0;
                }
            }
            Action::TogglePause => world.nodes[node].is_paused ^= world.nodes[node].is_running,
            Action::Crash if allow_restarts => world.crash_node(node),
            Action::Restart if allow_restarts => {
                let stopped_node = (0..node_count).find(|&other| !world.nodes[other].is_running);
                self.restart_node(stopped_node.unwrap_or(node), scenario, random);
            }
            Action::PowerLoss if allow_restarts => {
                (0..node_count).for_each(|other| world.crash_node(other));
                for other in 0..node_count {
                    if random.next_below(8) > 0 {
                        self.restart_node(other, scenario, random);
                    }
                }
            }
            _ if !world.is_active(node) => {}
            Action::SubmitWrite if allow_writes => {
                world.submit_write(node, random.next_below(2), random.next_below(4) as u8)
            }
            Action::AppendBatch => {
                world.append_next_batch(node);
                world.replicate_log(node);
            }
            Action::SyncLog => world.sync_log(node),
            Action::GossipStream => {
                let message = world.build_gossip(node, peer, random.next_below(world.descriptors.len()));
                world.network.extend(message);
            }
            Action::GossipAll => self.gossip_all(node, peer),
            Action::RunTimers => world.run_timers(node),
            Action::SuspectOrigin => {
                let candidates: Vec<StreamId> = (0..world.descriptors.len())
                    .filter(|&stream| {
                        world.nodes[node].view.streams[stream].is_known
                            && world.nodes[node].view.streams[stream].close.is_none()
                    })
                    .filter(|&stream| world.get_holder_index(node, stream).is_some_and(|index| index > 0))
                    .collect();
                if !candidates.is_empty() {
                    let stream = candidates[random.next_below(candidates.len())];
                    if world.rules.use_draft {
                        world.fence_stream(node, stream);
                    } else {
                        world.propose_close(node, stream, None);
                    }
                }
            }
            Action::RotateStream if world.rules.use_draft => world.append_end(node),
            Action::RotateStream => world.open_stream(node),
            Action::WriteCheckpoint => {
                log_event!(world, "n{node} writes a checkpoint");
                world.nodes[node].disk.checkpoint = world.nodes[node].view.clone();
                if node == self.rollback_node {
                    self.old_disks.push(world.nodes[node].disk.clone());
                }
            }
            _ => {}
        }
        let world = &mut self.world;
        if world.is_active(node) {
            world.check_outcome(node);
        }
        while world.network.len() > MAX_QUEUED_MESSAGES {
            world.network.swap_remove(random.next_below(world.network.len()));
        }
    }

    /// Each step has its own generator, so that skipping one step does not change the others' choices.
    fn run_steps(
        &mut self,
        scenario: Scenario,
        allow_writes: bool,
        seed: u64,
        steps: std::ops::Range<usize>,
        skipped_steps: &[bool],
    ) {
        let stream_limit = self.world.descriptors.len() + MAX_STREAMS_DURING_FAULTS;
        for step in steps.filter(|&step| !skipped_steps[step]) {
            if self.world.violation.is_some() || self.world.descriptors.len() > stream_limit {
                break;
            }
            self.run_step(scenario, allow_writes, &mut Random((seed << 20) + step as u64 + 1));
        }
    }

    fn heal_faults(&mut self, restart_nodes: bool) {
        log_event!(self.world, "faults stop");
        self.world.blocked_links = Default::default();
        for node in 0..self.world.nodes.len() {
            self.world.nodes[node].is_paused = false;
            if restart_nodes && !self.world.nodes[node].is_running {
                self.world.start_node(node, 0);
            }
        }
    }

    /// Runs a fair schedule until every running replica is admitted, every abandoned stream is closed
    /// and, if `complete_round` is true, the round is final on every running replica.
    fn run_recovery(&mut self, complete_round: bool, random: &mut Random) {
        let running: Vec<NodeId> =
            (0..self.world.nodes.len()).filter(|&node| self.world.nodes[node].is_running).collect();
        let has_abandoned_stream = |world: &World| {
            running.iter().any(|&node| {
                world.nodes[node].view.streams.iter().enumerate().any(|(stream, entry)| {
                    let is_current =
                        world.get_current_stream(world.descriptors[stream].holders[0].node) == Some(stream);
                    entry.is_known && entry.close.is_none() && (!is_current || world.has_replaceable_mirror(stream))
                })
            })
        };
        for _ in 0..MAX_RECOVERY_ROUNDS {
            self.run_round(random);
            let world = &mut self.world;
            let is_final = !complete_round || running.iter().all(|&node| world.is_final(node));
            if world.violation.is_some()
                || (is_final && running.iter().all(|&node| world.is_admitted(node)) && !has_abandoned_stream(world))
            {
                return;
            }
            if complete_round {
                for slot in 0..2 {
                    world.submit_write(running[random.next_below(running.len())], slot, 4 + random.next_below(2) as u8);
                }
            }
        }
        let world = &mut self.world;
        // The draft is only required to reach finality. The revision must meet every condition above.
        if world.rules.use_draft && complete_round && running.iter().all(|&node| world.is_final(node)) {
            return;
        }
        let violation = if has_abandoned_stream(world) {
            Violation::StalledOnOpenStream
        } else if !running.iter().any(|&node| world.is_admitted(node)) {
            Violation::StalledWithoutAdmission
        } else {
            Violation::StalledOther
        };
        world.report_violation(violation);
    }
}

pub fn run_execution(
    rules: Rules,
    scenario: Scenario,
    seed: u64,
    skipped_steps: &[bool],
    enable_trace: bool,
) -> Execution {
    let random = &mut Random(seed << 20);
    let node_count = 3 + random.next_below(3);
    let allow_join = node_count > 3 && !matches!(scenario, Scenario::NetworkOnly | Scenario::PermanentOutage);
    let genesis_count = node_count - usize::from(allow_join && random.next_below(2) == 0);
    let step_count = 20 + random.next_below(MAX_STEP_COUNT - 20);
    // Swarm testing: each execution scales the weight of each action independently.
    let actions = BASE_WEIGHTS
        .iter()
        .flat_map(|&(action, weight)| vec![action; weight * [0, 1, 1, 2, 4, 8][random.next_below(6)]])
        .chain([Action::DeliverOne])
        .collect();
    let mut world = World::new(rules, node_count, genesis_count);
    world.trace = enable_trace.then(Vec::new);
    log_event!(world, "node_count={node_count} genesis_count={genesis_count}");
    world.nodes.iter_mut().for_each(|node| node.clock_offset = random.next_below(3) as u64 * 500);
    let rollback_node = random.next_below(node_count);
    let mut execution = Execution {
        world,
        step_count,
        was_final_during_faults: false,
        actions,
        rollback_node,
        old_disks: vec![Disk::default()],
    };

    let has_outage = matches!(scenario, Scenario::PermanentOutage | Scenario::OutageAfterRecovery);
    let first_step = if scenario == Scenario::OutageAfterRecovery { step_count / 2 } else { 0 };
    let outage_step = first_step + random.next_below(step_count - first_step);
    let (failed_node, is_group_outage) = (random.next_below(node_count), random.next_below(3) > 0);
    if scenario == Scenario::OutageAfterRecovery {
        execution.run_steps(Scenario::Rollback, false, seed, 0..first_step, skipped_steps);
        execution.heal_faults(true);
        execution.run_recovery(false, random);
        // Messages from before the recovery could name streams whose holders have since restarted.
        execution.world.network.clear();
    }
    execution.run_steps(scenario, true, seed, first_step..outage_step, skipped_steps);
    for node in 0..node_count {
        if has_outage && (node == failed_node || (is_group_outage && node % GROUP_COUNT == failed_node % GROUP_COUNT)) {
            execution.world.crash_node(node);
        }
    }
    execution.run_steps(scenario, true, seed, outage_step..step_count, skipped_steps);
    execution.was_final_during_faults = execution.world.outcome.is_some();
    if execution.world.violation.is_none() {
        execution.heal_faults(!has_outage);
        execution.run_recovery(true, random);
    }
    execution
}

/// Skips steps greedily while the execution still ends in `violation`, and returns its trace.
pub fn shrink_counterexample(rules: Rules, scenario: Scenario, seed: u64, violation: Violation) -> Vec<String> {
    let mut skipped_steps = vec![false; MAX_STEP_COUNT];
    let step_count = run_execution(rules, scenario, seed, &skipped_steps, false).step_count;
    for chunk_size in [32, 8, 2, 1, 1, 1] {
        for start in (0..step_count).step_by(chunk_size) {
            let mut candidate = skipped_steps.clone();
            candidate[start..step_count.min(start + chunk_size)].fill(true);
            if candidate != skipped_steps
                && run_execution(rules, scenario, seed, &candidate, false).world.violation == Some(violation)
            {
                skipped_steps = candidate;
            }
        }
    }
    let mut trace = run_execution(rules, scenario, seed, &skipped_steps, true).world.trace.unwrap();
    trace.truncate(trace.iter().position(|line| line.starts_with("VIOLATION")).unwrap() + 1);
    if matches!(
        violation,
        Violation::StalledOnOpenStream | Violation::StalledWithoutAdmission | Violation::StalledOther
    ) {
        // Omit replication events: the recovery rounds of a stalled execution produce about 1,000 of them.
        trace.retain(|line| !["Heartbeat", " mirrors s", " applies "].iter().any(|pattern| line.contains(pattern)));
    }
    trace
}
