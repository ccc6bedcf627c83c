//! Adding machines, and starting, pausing and stopping their processes.

use std::collections::VecDeque;
use std::sync::Arc;

use latchdb_command::SPANNING_REGION_NAME;
use latchdb_command::admin::MemberDefinition;
use latchdb_disk::MemoryFileSystem;
use latchdb_replica::{Input, Replica, StartOptions};

use super::node::{Node, Process};
use super::{Cluster, NodeIndex, Notice, ProcessEvent, Reply};
use crate::durability::DiskContents;
use crate::time::{Clock, MILLISECOND, Micros, SECOND};
use crate::violation::{Violation, violation};

/// The wall clock at virtual time 0, in microseconds since the Unix epoch.
const WALL_CLOCK_ORIGIN: u64 = 1_800_000_000 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StopKind {
    /// The kernel keeps the unsynced writes and resets the connections.
    Kill,
    /// Unsynced writes are dropped or torn, and peers notice nothing.
    PowerLoss,
}

/// Returns the index of `name` in `names`.
fn find_or_add_name(names: &mut Vec<String>, name: &str) -> usize {
    names.iter().position(|other| other == name).unwrap_or_else(|| {
        names.push(name.to_owned());
        names.len() - 1
    })
}

impl Cluster {
    pub fn pause_bulk_joins(&mut self, node: NodeIndex, is_paused: bool) {
        if let Some(replica) = self.get_replica_mut(node) {
            replica.pause_bulk_joins(is_paused);
        }
    }

    /// Adds machines without processes. Those of a new region are its initial members.
    pub fn add_nodes(&mut self, definitions: Vec<MemberDefinition>, join_catalog: &[u8]) {
        let known_region_count = self.region_names.len();
        for definition in definitions {
            let region = find_or_add_name(&mut self.region_names, &definition.region);
            let is_spanning = definition.region == SPANNING_REGION_NAME;
            let site_name = if is_spanning { &definition.failure_group } else { &definition.region };
            let site = find_or_add_name(&mut self.site_names, site_name);
            let disk = Arc::new(MemoryFileSystem::new(self.random.draw_u64()));
            self.nodes.push(Node {
                definition,
                region,
                site,
                join_catalog: join_catalog.to_vec(),
                is_initial_member: region >= known_region_count,
                disk,
                contents: DiskContents::default(),
                disk_losses: Vec::new(),
                cold_damage: Vec::new(),
                max_disk_latency: self.random.draw_logarithmic(100..=5 * MILLISECOND),
                start_count: 0,
                process: None,
                recent_messages: VecDeque::new(),
                is_host_up: false,
                is_lost: false,
                is_removal_requested: false,
                is_removed: false,
            });
        }
    }

    pub fn build_start_options(&mut self, node: NodeIndex, wall_clock_error: i64) -> StartOptions {
        StartOptions {
            genesis: self.genesis.clone(),
            name: self.get_name(node).to_owned(),
            join_catalog: self.nodes[node].join_catalog.clone(),
            is_initial_member: self.nodes[node].is_initial_member,
            settings: self.settings.clone(),
            seed: self.random.draw_seed(),
            wall_clock: (WALL_CLOCK_ORIGIN + self.now).saturating_add_signed(wall_clock_error),
        }
    }

    /// Starts a process on `node`, whose wall clock is wrong by `wall_clock_error` microseconds.
    pub fn start_process(&mut self, node: NodeIndex, wall_clock_error: i64) -> Result<(), Violation> {
        self.trace_event(node, || format!("START wall_clock_error {wall_clock_error}"));
        if !self.nodes[node].cold_damage.is_empty() {
            // The start quarantines the checkpoint if one of its cold files was discarded.
            self.damage_disk(node, |_| {});
        }
        let reading = self.random.draw_logarithmic(1..=1_000 * SECOND);
        let result =
            Replica::start(self.build_start_options(node, wall_clock_error), self.nodes[node].disk.clone(), reading);
        self.read_disk(node)?;
        let state = &mut self.nodes[node];
        let started = match result {
            Err(error) if state.is_removal_requested && error.to_string().contains("removed") => return Ok(()),
            result => result.map_err(|error| violation!("start_failed", "n{node} does not start: {error}"))?,
        };
        let process = state.process.insert(Box::new(Process::new(started, Clock::new(self.now, reading))));
        if let Some(model) = self.processor_model {
            process.usage.join_cost_factor = model.join_cost_factor;
            process.usage.cost_percent =
                model.cost_percent * self.random.draw_range(100..=100 + model.cost_spread_percent) / 100;
        }
        state.start_count += 1;
        state.is_host_up = true;
        self.schedule_turn(node, 0);
        Ok(())
    }

    /// Stops the process on `node`, if there is one, perhaps in the middle of a write.
    pub fn stop_process(&mut self, node: NodeIndex, kind: StopKind) -> Result<(), Violation> {
        self.trace_event(node, || format!("STOP {kind:?}"));
        let disk = self.nodes[node].disk.clone();
        if let Some(replica) = self.get_replica(node) {
            self.nodes[node].is_initial_member &= replica.get_replicator().find_open_genesis().is_some();
            self.record_counters(node);
            disk.crash_after_operations(Some(self.random.draw_range(0..=4)));
            if !self.get_process(node).log_queue.is_empty() {
                self.coverage.count_event("disk.interrupted_write");
                self.write_log(node)?;
            }
            let process = self.get_process(node);
            if let Some(command) = process.checkpoint_queue.pop_front() {
                process.checkpoint_worker.execute(command);
            }
            if !self.get_process(node).cold_jobs.is_empty() {
                // Writing a cold file takes up to 8 operations.
                disk.crash_after_operations(Some(self.random.draw_range(0..=8)));
                self.execute_cold_job(node);
                self.coverage.count_event("disk.interrupted_cold_job");
            }
            // A destructor must not reach the disk, since a killed process runs none.
            disk.crash_after_operations(Some(0));
            for id in
                self.nodes[node].process.take().into_iter().flat_map(|process| process.request_deadlines.into_keys())
            {
                self.notices.push_back(Notice::Reply { id, reply: Reply::ConnectionLost });
            }
            disk.crash_after_operations(None);
        }
        match kind {
            StopKind::Kill => {
                Vec::from_iter(self.list_running_nodes()).into_iter().for_each(|peer| self.send_reset(node, peer))
            }
            StopKind::PowerLoss => disk.lose_power(),
        }
        self.nodes[node].is_host_up = kind == StopKind::Kill;
        self.read_disk(node)
    }

    /// Adds the totals of the process on `node` to the coverage. Call it once, at the end of the process.
    fn record_counters(&mut self, node: NodeIndex) {
        let counters = self.get_process(node).replica.get_status(None).counters;
        let streams = self.get_process(node).replica.get_replicator().get_table().get_streams().iter();
        let forgotten_count =
            streams.filter_map(|state| state.get_forgotten_ids()).flat_map(|ids| ids.list_streams()).count();
        self.coverage.add_count("protocol.forgotten_stream", forgotten_count as u64);
        self.coverage.add_count("cold.load", counters.cold_loads);
        self.coverage.add_count("cold.flushed_bytes", counters.cold_flushed_bytes);
        self.coverage.add_count("cold.merged_bytes", counters.cold_merged_bytes);
        self.coverage.add_count("protocol.checkpoint", counters.checkpoints);
        self.coverage.add_count("protocol.fetched_batch", counters.fetched_batches);
        self.coverage.add_count("protocol.state_delta", counters.state_deltas);
    }

    /// Adds the totals of the running processes and of the whole schedule to the coverage.
    pub fn record_final_counters(&mut self) {
        Vec::from_iter(self.list_running_nodes()).into_iter().for_each(|node| self.record_counters(node));
        self.coverage.add_count("protocol.closed_stream", self.invariants.get_closed_stream_count());
        self.coverage.add_count("total.turns", self.turn_count);
        self.coverage.add_count("total.virtual_ms", self.now / MILLISECOND);
    }

    pub fn begin_shutdown(&mut self, node: NodeIndex) {
        if self.nodes[node]
            .process
            .as_mut()
            .is_some_and(|process| !std::mem::replace(&mut process.is_shutting_down, true))
        {
            self.trace_event(node, || "SHUTDOWN".to_owned());
            self.deliver_input(node, Input::BeginShutdown);
        }
    }

    pub fn is_shutting_down(&self, node: NodeIndex) -> bool {
        self.nodes[node].process.as_ref().is_some_and(|process| process.is_shutting_down)
    }

    /// Stops the engine of `node` for `duration`. Its clock and its disk keep running.
    pub fn pause_process(&mut self, node: NodeIndex, duration: Micros) {
        let now = self.now;
        if let Some(process) = self.nodes[node].process.as_mut().filter(|process| process.paused_inputs.is_none()) {
            process.paused_inputs = Some(Vec::new());
            process.paused_at = process.clock.get_reading(now);
            self.schedule_event(node, duration, ProcessEvent::Resume);
        }
    }

    pub fn resume_process(&mut self, node: NodeIndex) {
        let Some(process) = &mut self.nodes[node].process else { return };
        let Some(inputs) = process.paused_inputs.take() else { return };
        process.extend_request_deadlines(process.clock.get_reading(self.now) - process.paused_at);
        self.trace_event(node, || "RESUME".to_owned());
        inputs.into_iter().for_each(|input| self.deliver_input(node, input));
        self.schedule_turn(node, 0);
    }

    pub fn jump_clock(&mut self, node: NodeIndex, distance: Micros) {
        if let Some(process) = &mut self.nodes[node].process {
            process.clock.jump_forward(self.now, distance);
            process.extend_request_deadlines(distance);
            self.schedule_turn(node, 0);
        }
    }

    pub fn set_clock_rate(&mut self, node: NodeIndex, rate_percent: u64) {
        if let Some(process) = &mut self.nodes[node].process {
            process.clock.set_rate(self.now, rate_percent);
            self.schedule_turn(node, 0);
        }
    }
}
