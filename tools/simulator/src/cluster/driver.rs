//! Does for each simulated process what the server's engine and disk threads do.

use std::hash::Hasher;

use bytes::Bytes;
use latchdb_command::ReplicaId;
use latchdb_replica::{Input, Lane, Output, RequestId, describe_message};

use super::network::Transmission;
use super::node::Process;
use super::{Cluster, Event, Link, MAX_NODE_COUNT, NodeIndex, Notice, ProcessEvent, ProcessorModel, Reply};
use crate::invariants::check_token;
use crate::time::Micros;
use crate::violation::{Violation, ensure};

/// The time that a turn takes when the next one is due at once.
const TURN_DURATION: Micros = 20;
/// More turns without an input or a pause mean that the replica spins.
const MAX_BUSY_TURN_COUNT: u32 = 5_000;
/// More pending events mean that messages multiply, which would exhaust memory before any timeout.
const MAX_EVENT_COUNT_PER_NODE: usize = 3_000;
const REPLAYED_MESSAGE_COUNT: usize = 16;

impl Cluster {
    pub(super) fn get_process(&mut self, node: NodeIndex) -> &mut Process {
        self.nodes[node].process.as_mut().expect("the caller has checked that the node runs")
    }

    pub(super) fn schedule_event(&mut self, node: NodeIndex, delay: Micros, event: ProcessEvent) {
        let start_count = self.nodes[node].start_count;
        self.queue.push_event(self.now + delay, Event::Process { node, start_count, event });
    }

    /// Ensures that the process runs a turn within `delay`.
    pub(super) fn schedule_turn(&mut self, node: NodeIndex, delay: Micros) {
        let now = self.now;
        let process = self.get_process(node);
        let time = (now + delay).max(process.usage.engine_busy_until);
        if time < process.wake_time {
            process.wake_time = time;
            self.schedule_event(node, time - now, ProcessEvent::Turn);
        }
    }

    pub(crate) fn deliver_input(&mut self, node: NodeIndex, input: Input) {
        let now = self.now;
        let process = self.get_process(node);
        if let Some(inputs) = &mut process.paused_inputs {
            return inputs.push(input);
        }
        process.busy_turn_count = 0;
        let (reading, router) = (process.clock.get_reading(now), process.replica.get_frame_router());
        let (input, needs_turn) = match input {
            Input::Message { source, message } => router.route_message(reading, source, message),
            input => (input, true),
        };
        process.replica.handle_input(reading, input);
        router
            .send_due_frames(reading, |destinations, lane, frame| self.send_message(node, destinations, lane, &frame));
        if !needs_turn {
            return;
        }
        let delay = if self.max_turn_delay == 0 { 0 } else { self.random.draw_range(0..=self.max_turn_delay) };
        self.schedule_turn(node, delay);
    }

    pub(super) fn handle_arrival(&mut self, source: NodeIndex, destination: NodeIndex, mut input: Input) {
        if self.network.is_cut((source, destination)) || self.nodes[destination].process.is_none() {
            return;
        }
        if let Input::Message { message, .. } = &mut input {
            if self.links_without_gossip.contains(&(source, destination))
                && describe_message(message).contains("Replication(Gossip(")
            {
                return;
            }
            self.message_corrupter.iter_mut().for_each(|corrupt_message| corrupt_message(message));
            self.trace_event(destination, || format!("<- n{source} {}", describe_message(message)));
            let recent_messages = &mut self.nodes[destination].recent_messages;
            if recent_messages.len() == REPLAYED_MESSAGE_COUNT {
                recent_messages.pop_front();
            }
            recent_messages.push_back((source, message.clone()));
        }
        self.deliver_input(destination, input);
    }

    pub(super) fn handle_process_event(&mut self, node: NodeIndex, event: ProcessEvent) -> Result<(), Violation> {
        let now = self.now;
        let process = self.get_process(node);
        match event {
            ProcessEvent::Turn if process.wake_time == now => {
                process.wake_time = Micros::MAX;
                if process.paused_inputs.is_none() {
                    self.run_turn(node)?;
                }
            }
            ProcessEvent::Turn => {}
            ProcessEvent::WriteLog => {
                let input = self.write_log(node)?;
                self.schedule_disk_event(node, ProcessEvent::LogWritten(input));
            }
            ProcessEvent::WriteCheckpoint => {
                let command = process.checkpoint_queue.pop_front().expect("a command was queued");
                let input = Input::Disk(process.checkpoint_worker.execute(command));
                self.read_disk(node)?;
                self.schedule_disk_event(node, ProcessEvent::CheckpointWritten(input));
            }
            ProcessEvent::ExecuteColdJob => {
                process.busy_turn_count = 0;
                self.execute_cold_job(node);
                self.read_disk(node)?;
                self.schedule_turn(node, 0);
            }
            ProcessEvent::LogWritten(input) => {
                process.is_log_busy = false;
                self.deliver_input(node, input);
                self.start_disk_work(node);
            }
            ProcessEvent::CheckpointWritten(input) => {
                process.is_checkpoint_busy = false;
                self.deliver_input(node, input);
                self.start_disk_work(node);
            }
            ProcessEvent::Received(input) => self.deliver_input(node, input),
            ProcessEvent::Resume => self.resume_process(node),
        }
        Ok(())
    }

    /// Executes the queued log commands, and returns the event for the replica.
    pub(super) fn write_log(&mut self, node: NodeIndex) -> Result<Input, Violation> {
        let commands = std::mem::take(&mut self.get_process(node).log_queue);
        let written = self.invariants.check_log_commands(&self.nodes, node, &commands)?;
        self.logged_batch_count += written.len() as u64;
        let event = self.get_process(node).log_worker.execute(commands);
        self.trace_event(node, || format!("log {written:?}: {event:?}"));
        self.read_disk(node)?;
        Ok(Input::Disk(event))
    }

    /// Executes a random one of the queued jobs.
    pub(super) fn execute_cold_job(&mut self, node: NodeIndex) {
        let job_count = self.get_process(node).cold_jobs.len();
        let index = self.random.draw_index(job_count);
        self.get_process(node).cold_jobs.remove(index).execute();
    }

    /// A write becomes durable at some point within its latency, so each half is scheduled by itself.
    fn schedule_disk_event(&mut self, node: NodeIndex, event: ProcessEvent) {
        let delay = self.random.draw_range(1..=self.nodes[node].max_disk_latency / 2);
        self.schedule_event(node, delay, event);
    }

    fn start_disk_work(&mut self, node: NodeIndex) {
        let process = self.get_process(node);
        if !process.log_queue.is_empty() && !std::mem::replace(&mut process.is_log_busy, true) {
            self.schedule_disk_event(node, ProcessEvent::WriteLog);
        }
        let process = self.get_process(node);
        if !process.checkpoint_queue.is_empty() && !std::mem::replace(&mut process.is_checkpoint_busy, true) {
            self.schedule_disk_event(node, ProcessEvent::WriteCheckpoint);
        }
    }

    fn run_turn(&mut self, node: NodeIndex) -> Result<(), Violation> {
        self.turn_count += 1;
        let (now, model) = (self.now, self.processor_model);
        let process = self.get_process(node);
        let reading = process.clock.get_reading(now);
        process.replica.send_due_messages();
        process.replica.run_turn(reading);
        let deadline = process.replica.get_next_deadline();
        let replicator = process.replica.get_replicator();
        let applied_bytes: u64 = replicator.get_table().get_region_bytes().iter().sum();
        process.usage.charge_turn(now, applied_bytes - replicator.get_bulk_backlog_bytes() as u64, deadline <= reading);
        while let Some(output) = self.get_process(node).replica.poll_output() {
            self.handle_output(node, output)?;
        }
        if self.get_process(node).replica.check_wire_version().is_err() {
            return self.stop_process(node, super::StopKind::Kill);
        }
        if self.get_process(node).replica.is_restart_due() {
            self.coverage.count_event("cold.file_copy");
            self.stop_process(node, super::StopKind::Kill)?;
            return self.start_process(node, 0);
        }
        self.start_disk_work(node);
        for job in self.get_process(node).replica.take_cold_jobs() {
            self.get_process(node).cold_jobs.push(job);
            self.schedule_disk_event(node, ProcessEvent::ExecuteColdJob);
        }
        let event_count = self.queue.get_event_count();
        ensure!(
            event_count < MAX_EVENT_COUNT_PER_NODE * self.nodes.len().max(MAX_NODE_COUNT),
            "message_storm",
            "{event_count} events are pending"
        );
        if model.is_none() && !self.nodes[node].is_lost {
            self.invariants.check_turn(&mut self.nodes, node)?;
            self.check_own_repair(node)?;
        }

        let process = self.get_process(node);
        process.busy_turn_count = if deadline <= reading { process.busy_turn_count + 1 } else { 0 };
        ensure!(process.busy_turn_count < MAX_BUSY_TURN_COUNT, "busy_loop", "n{node} never waits");
        let delay = process.clock.find_time(deadline).saturating_sub(now).max(TURN_DURATION);
        self.schedule_turn(node, delay);
        Ok(())
    }

    fn handle_output(&mut self, node: NodeIndex, output: Output) -> Result<(), Violation> {
        match output {
            Output::Response { id, response } => self.deliver_reply(node, id, Reply::Response(response.expand()))?,
            Output::AdminResponse { id, response } => self.deliver_reply(node, id, Reply::Admin(response))?,
            Output::Send { destinations, lane, message } => self.send_message(node, &destinations, lane, &message),
            Output::RacesResolved { .. } => {}
            Output::ShardRequest { id, shard, request } => {
                self.get_process(node).shard_requests.push((id, shard, *request))
            }
            Output::Log(command) => self.get_process(node).log_queue.push(command),
            Output::Checkpoint(command) => self.get_process(node).checkpoint_queue.push_back(command),
            Output::Members(members) => self.get_process(node).members = members,
            Output::ShutdownReady => self.notices.push_back(Notice::ShutdownReady { node }),
        }
        Ok(())
    }

    fn deliver_reply(&mut self, node: NodeIndex, id: RequestId, reply: Reply) -> Result<(), Violation> {
        self.trace_event(node, || format!("reply {id}: {reply:?}"));
        let now = self.now;
        let process = self.get_process(node);
        if let Reply::Response(response) = &reply {
            check_token(node, &process.replica, &response.token)?;
        }
        // A request may be answered in the turn that follows its cancellation.
        if let Some(deadline) = process.request_deadlines.remove(&id) {
            let excess = process.clock.get_reading(now).saturating_sub(deadline);
            ensure!(excess == 0, "late_reply", "n{node} answered request {id} {excess} us too late: {reply:?}");
            self.reply_fingerprint.write_u64(now);
            match &reply {
                // A status has the memory use, which a refactoring may change.
                Reply::Admin(response) => self.reply_fingerprint.write_u8(response.is_ok().into()),
                _ => self.reply_fingerprint.write(format!("{id} {reply:?}").as_bytes()),
            }
            self.notices.push_back(Notice::Reply { id, reply });
        }
        Ok(())
    }

    fn send_message(&mut self, source: NodeIndex, destinations: &[ReplicaId], lane: Lane, message: &Bytes) {
        self.fingerprint.write_u64(self.now);
        self.fingerprint.write(message);
        // A fault that waits for a repair must not be spent on a keepalive. Formatting a long message would be slow.
        let is_keepalive =
            lane == Lane::Repair && message.len() < 256 && describe_message(message).contains("Keepalive");
        self.repair_message_count += u64::from(lane == Lane::Repair && !is_keepalive);
        if is_keepalive {
            self.keepalive_links.extend(destinations.iter().map(|destination| (source, usize::from(destination.0))));
        } else if let Some(watch) = self.send_watch.as_mut().filter(|watch| watch.lane == lane) {
            watch.remaining_count -= 1;
            if self.send_watch.take_if(|watch| watch.remaining_count == 0).is_some() {
                self.notices.push_back(Notice::WatchedSend { node: source });
            }
        }
        for destination in destinations.iter().map(|destination| usize::from(destination.0)) {
            // A member may be in the catalog before its machine exists.
            let Some(receiver) = self.nodes.get(destination) else { continue };
            let dialed =
                self.nodes[source].process.as_ref().and_then(|process| process.members.get(destination)?.as_ref());
            if dialed.is_some_and(|member| member.peer_address != receiver.definition.peer_address) {
                continue;
            }
            if receiver.process.is_none() && receiver.is_host_up && self.random.draw_percent(30) {
                self.send_reset(destination, source);
            }
            self.traffic.iter_mut().for_each(|traffic| traffic.record_message((source, destination), message));
            let sites = (self.get_site(source), self.get_site(destination));
            let is_second_copy = lane == Lane::Broadcast && self.report_backlog((source, destination), sites);
            let (link, byte_count) = ((source, destination), message.len());
            let transmission = Transmission { link, sites, lane, byte_count, is_second_copy };
            if let Some(model) = self.processor_model {
                self.send_packets(model, transmission, message);
                continue;
            }
            for time in self.network.route_message(self.now, &transmission).into_iter().flatten() {
                let input = Input::Message { source: ReplicaId(source as u16), message: message.clone() };
                self.queue.push_event(time, Event::Arrival { source, destination, input });
            }
        }
    }

    /// Tells the source's router about a narrow link, as the server's transport does. Returns whether the source is a second hub
    /// on such a link.
    fn report_backlog(&mut self, (source, destination): Link, sites: (usize, usize)) -> bool {
        let Some((delay, capacity)) = self.network.find_backlog(self.now, sites) else { return false };
        let Some(process) = &self.nodes[source].process else { return false };
        let (reading, frame_router) = (process.clock.get_reading(self.now), process.replica.get_frame_router());
        let router = frame_router.get_router();
        if !router.is_second_hub() && router.record_backlog(reading, ReplicaId(destination as u16), delay, capacity) {
            self.coverage.count_event("protocol.narrow_link_detour");
        } else if router.is_second_hub() && delay > super::network::MAX_YIELDING_DELAY {
            router.record_dropped_frame(reading, ReplicaId(destination as u16));
        }
        router.is_second_hub()
    }

    /// Sends `message` once the network core has time. Until then, later messages on its connection share its packet.
    fn send_packets(&mut self, model: ProcessorModel, transmission: Transmission, message: &Bytes) {
        let (now, Transmission { link, lane, byte_count, .. }) = (self.now, transmission);
        let is_coalesced = self.network.get_departure_time(link, lane) > now;
        let departure = self.get_process(link.0).usage.charge_message(model, now, lane, byte_count, is_coalesced);
        for time in self.network.route_message(departure, &transmission).into_iter().flatten() {
            self.queue.push_event(time, Event::Packets { model, link, lane, message: message.clone(), is_coalesced });
        }
    }

    pub(super) fn receive_packets(
        &mut self,
        model: ProcessorModel,
        link: Link,
        lane: Lane,
        message: Bytes,
        is_coalesced: bool,
    ) {
        if let Some(process) = self.nodes[link.1].process.as_mut().filter(|_| !self.network.is_cut(link)) {
            let delay = process.usage.charge_message(model, self.now, lane, message.len(), is_coalesced) - self.now;
            let input = Input::Message { source: ReplicaId(link.0 as u16), message };
            self.schedule_event(link.1, delay, ProcessEvent::Received(input));
        }
    }

    /// Delivers the last messages that `destination` has received once more, after `delay`.
    pub fn replay_messages(&mut self, destination: NodeIndex, delay: Micros) {
        for (source, message) in self.nodes[destination].recent_messages.clone() {
            let input = Input::Message { source: ReplicaId(source as u16), message };
            self.queue.push_event(self.now + delay, Event::Arrival { source, destination, input });
        }
    }

    /// Tells `destination` that its connection to `source` was reset.
    pub fn send_reset(&mut self, source: NodeIndex, destination: NodeIndex) {
        let delay = self.network.get_delay(self.get_site(source), self.get_site(destination));
        let input = Input::PeerDisconnected { peer: ReplicaId(source as u16) };
        self.queue.push_event(self.now + delay, Event::Arrival { source, destination, input });
    }
}
