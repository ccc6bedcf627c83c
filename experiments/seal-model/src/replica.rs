//! Replication, client writes, process lifecycle and invariant checks, common to both protocols.

use crate::log_event;
use crate::state::*;

impl World {
    pub fn new(rules: Rules, node_count: usize, genesis_count: usize) -> World {
        let sentinel = Batch {
            previous: EMPTY_LOG,
            sequence: 0,
            timestamp: 0,
            watermark: 0,
            is_admitted: false,
            record: Record::Heartbeat,
        };
        let mut world = World {
            rules,
            genesis_count,
            batches: vec![sentinel],
            nodes: vec![Node::default(); node_count],
            ..World::default()
        };
        for node in 0..genesis_count {
            world.nodes[node].is_running = true;
        }
        for node in 0..genesis_count {
            world.open_stream(node);
        }
        for node in 0..node_count {
            world.load_genesis(node);
        }
        world
    }

    fn load_genesis(&mut self, node: NodeId) {
        for stream_view in &mut self.nodes[node].view.streams[..self.genesis_count] {
            stream_view.is_known = true;
            stream_view.is_counted = true;
        }
    }

    pub fn report_violation(&mut self, violation: Violation) {
        if self.violation.is_none() {
            log_event!(self, "VIOLATION {violation:?}");
            self.violation = Some(violation);
        }
    }

    pub fn get_length(&self, head: BatchId) -> u32 {
        self.batches[head].sequence
    }

    pub fn get_prefix(&self, mut head: BatchId, length: u32) -> BatchId {
        while self.get_length(head) > length {
            head = self.batches[head].previous;
        }
        head
    }

    pub fn is_active(&self, node: NodeId) -> bool {
        self.nodes[node].is_running && !self.nodes[node].is_paused
    }

    pub fn is_alive(&self, process: Process) -> bool {
        self.nodes[process.node].is_running && self.nodes[process.node].incarnation == process.incarnation
    }

    pub fn get_holder_index(&self, node: NodeId, stream: StreamId) -> Option<usize> {
        self.descriptors[stream].holders.iter().position(|holder| holder.node == node)
    }

    /// Whether `node` still runs the incarnation that the descriptor of `stream` names.
    pub fn is_original_holder(&self, node: NodeId, stream: StreamId) -> bool {
        self.descriptors[stream].holders.contains(&Process { node, incarnation: self.nodes[node].incarnation })
    }

    pub fn get_current_stream(&self, node: NodeId) -> Option<StreamId> {
        self.nodes[node].writer.as_ref().map(|writer| writer.stream)
    }

    pub fn is_fully_applied(&self, node: NodeId, stream: StreamId) -> bool {
        let stream_view = &self.nodes[node].view.streams[stream];
        stream_view.close.is_some_and(|close| close.head == stream_view.head)
    }

    /// In the revised protocol, `Close` counts as the last entry of its stream.
    pub fn get_frontier(&self, node: NodeId) -> Vec<u32> {
        let streams = &self.nodes[node].view.streams;
        streams
            .iter()
            .map(|entry| self.get_length(entry.head) + u32::from(!self.rules.use_draft && entry.close.is_some()))
            .collect()
    }

    pub fn dominates_frontier(&self, node: NodeId, frontier: &[u32]) -> bool {
        self.get_frontier(node).iter().zip(frontier).all(|(own, required)| own >= required)
    }

    /// Selects two mirrors outside the failure group of `origin`, preferring running nodes.
    pub fn select_holders(&self, origin: NodeId) -> [Process; 3] {
        let node_count = self.nodes.len();
        let mut candidates: Vec<NodeId> = (1..node_count)
            .map(|offset| (origin + offset) % node_count)
            .filter(|node| node % GROUP_COUNT != origin % GROUP_COUNT)
            .collect();
        candidates.sort_by_key(|&node| !self.nodes[node].is_running);
        let first = candidates[0];
        let in_same_group = candidates[1..]
            .iter()
            .find(|&&node| node % GROUP_COUNT == first % GROUP_COUNT && self.nodes[node].is_running);
        let in_other_group = candidates[1..].iter().find(|&&node| node % GROUP_COUNT != first % GROUP_COUNT);
        let second = *in_same_group.filter(|_| self.rules.allow_mirrors_in_one_group).or(in_other_group).unwrap();
        [origin, first, second].map(|node| Process { node, incarnation: self.nodes[node].incarnation })
    }

    /// Whether a mirror of `stream` has failed and a new stream would have more live mirrors.
    pub fn has_replaceable_mirror(&self, stream: StreamId) -> bool {
        let count_alive = |holders: [Process; 3]| holders.iter().filter(|&&holder| self.is_alive(holder)).count();
        let holders = self.descriptors[stream].holders;
        count_alive(holders) < count_alive(self.select_holders(holders[0].node))
    }

    pub fn create_stream(&mut self, origin: NodeId) -> StreamId {
        let stream = self.descriptors.len();
        let known_streams = (0..stream).filter(|&other| self.nodes[origin].view.streams[other].is_known);
        let generation = 1 + known_streams.map(|other| self.descriptors[other].generation).max().unwrap_or(0);
        let holders = self.select_holders(origin);
        self.descriptors.push(Descriptor { holders, generation });
        self.histories.push(StreamHistory::default());
        for node in 0..self.nodes.len() {
            self.resize_tables(node);
        }
        self.nodes[origin].view.streams[stream].is_known = true;
        log_event!(self, "n{origin} creates s{stream} with mirrors n{} and n{}", holders[1].node, holders[2].node);
        stream
    }

    fn resize_tables(&mut self, node: NodeId) {
        let stream_count = self.descriptors.len();
        let state = &mut self.nodes[node];
        state.view.streams.resize(stream_count, StreamView::default());
        state.disk.logs.resize(stream_count, HolderState::default());
        state.proposals.resize(stream_count, None);
    }

    pub fn switch_stream(&mut self, node: NodeId, stream: StreamId) {
        self.nodes[node].view.streams[stream].is_counted = true;
        self.nodes[node].writer = Some(Writer { stream, ..Writer::default() });
    }

    pub fn open_stream(&mut self, node: NodeId) {
        let stream = self.create_stream(node);
        self.switch_stream(node, stream);
    }

    pub fn crash_node(&mut self, node: NodeId) {
        if self.nodes[node].is_running {
            log_event!(self, "n{node} crashes");
            let previous = std::mem::take(&mut self.nodes[node]);
            self.nodes[node] = Node { disk: previous.disk, incarnation: previous.incarnation, ..Node::default() };
            self.resize_tables(node);
        }
    }

    pub fn start_node(&mut self, node: NodeId, clock_offset: u64) {
        log_event!(self, "n{node} starts");
        let is_disk_empty = self.nodes[node].disk.logs.is_empty();
        self.last_incarnation += 1;
        let state = &mut self.nodes[node];
        state.is_running = true;
        state.incarnation = self.last_incarnation;
        state.clock_offset = clock_offset;
        state.view = state.disk.checkpoint.clone();
        self.resize_tables(node);
        self.load_genesis(node);
        let state = &mut self.nodes[node];
        for (stream_view, log) in state.view.streams.iter_mut().zip(&state.disk.logs) {
            stream_view.is_known |= log.head != EMPTY_LOG || log.is_fenced();
        }
        if self.rules.reuse_initial_identity && is_disk_empty && node < self.genesis_count {
            self.nodes[node].incarnation = 0;
            self.switch_stream(node, node);
        }
    }

    pub fn send_message(&mut self, source: NodeId, destination: NodeId, stream: StreamId, payload: Payload) {
        self.network.push(Message { source, destination, stream, payload });
    }

    pub fn can_append(&self, node: NodeId) -> bool {
        let state = &self.nodes[node];
        state
            .writer
            .as_ref()
            .is_some_and(|writer| writer.successor.is_none() && !state.disk.logs[writer.stream].is_fenced())
    }

    pub fn is_admitted(&self, node: NodeId) -> bool {
        let Some(stream) = self.get_current_stream(node) else { return false };
        if self.rules.use_draft {
            self.is_admitted_in_draft(node, stream)
        } else {
            self.is_admitted_in_revision(node, stream)
        }
    }

    /// Assigns the sequence number, the timestamp and the watermark in one atomic step.
    pub fn append_batch(&mut self, node: NodeId, record: Record) {
        if !self.can_append(node) {
            return;
        }
        let watermark =
            if self.rules.use_draft { self.update_draft_watermark(node) } else { self.compute_watermark(node) };
        let is_admitted = self.rules.use_draft && self.is_admitted(node);
        let state = &self.nodes[node];
        let writer = state.writer.as_ref().unwrap();
        let (stream, previous) = (writer.stream, writer.head);
        let observed = if self.rules.ignore_remote_timestamps { 0 } else { state.view.max_timestamp };
        let timestamp = (self.time + state.clock_offset).max(observed + 1).max(self.batches[previous].timestamp + 1);
        let sequence = self.get_length(previous) + 1;
        self.batches.push(Batch { previous, sequence, timestamp, watermark, is_admitted, record });
        self.nodes[node].writer.as_mut().unwrap().head = self.batches.len() - 1;
        log_event!(
            self,
            "n{node} appends s{stream}:{sequence} (batch {}) timestamp={timestamp} watermark={watermark} {record:?}",
            self.batches.len() - 1
        );
    }

    /// Appends one queued write, or a heartbeat if the queue is empty.
    pub fn append_next_batch(&mut self, node: NodeId) {
        let queued = self.nodes[node].writer.as_mut().and_then(|writer| writer.queued_writes.pop());
        self.append_batch(node, queued.map_or(Record::Heartbeat, |(slot, value)| Record::Write { slot, value }));
    }

    pub fn replicate_log(&mut self, node: NodeId) {
        let Some(writer) = &self.nodes[node].writer else { return };
        let (stream, head) = (writer.stream, writer.head);
        for holder_index in 1..3 {
            self.send_message(
                node,
                self.descriptors[stream].holders[holder_index].node,
                stream,
                Payload::Append { head },
            );
        }
    }

    pub fn sync_log(&mut self, node: NodeId) {
        let state = &mut self.nodes[node];
        let Some(writer) = &state.writer else { return };
        if !state.disk.logs[writer.stream].is_fenced() {
            state.disk.logs[writer.stream].head = writer.head;
            self.commit_batches(node);
        }
    }

    fn commit_batches(&mut self, node: NodeId) {
        let writer = self.nodes[node].writer.as_ref().unwrap();
        let stream = writer.stream;
        let committed_head = self.get_prefix(self.nodes[node].disk.logs[stream].head, writer.mirrored_sequence);
        let mut batch = committed_head;
        while batch != EMPTY_LOG {
            if let Record::Write { slot, value } = self.batches[batch].record {
                self.acknowledged_values[slot] |= 1 << value;
            }
            batch = self.batches[batch].previous;
        }
        self.apply_log(node, stream, committed_head);
    }

    pub fn submit_write(&mut self, node: NodeId, slot: usize, value: u8) {
        if self.nodes[node].view.slot_values[slot] & (1 << value) != 0 {
            self.acknowledged_values[slot] |= 1 << value;
        } else if self.get_close_timestamp(node).is_some() {
            if self.rules.refuse_before_finality || self.is_final(node) {
                log_event!(self, "n{node} refuses slot={slot} value={value}");
                self.refused_values[slot] |= 1 << value;
            }
        } else if self.can_append(node) && (self.rules.skip_admission || self.is_admitted(node)) {
            if self.rules.validate_at_enqueue {
                log_event!(self, "n{node} enqueues slot={slot} value={value}");
                self.nodes[node].writer.as_mut().unwrap().queued_writes.insert(0, (slot, value));
            } else {
                self.append_batch(node, Record::Write { slot, value });
                self.replicate_log(node);
            }
        }
    }

    /// Applies the batches of `stream` up to `head`, in order.
    pub fn apply_log(&mut self, node: NodeId, stream: StreamId, head: BatchId) {
        let applied_length = self.get_length(self.nodes[node].view.streams[stream].head);
        let length = self.get_length(head);
        if length <= applied_length {
            return;
        }
        log_event!(self, "n{node} applies s{stream} through {length}");
        let longest = self.histories[stream].longest_applied_head;
        let common_length = length.min(self.get_length(longest));
        if self.get_prefix(head, common_length) != self.get_prefix(longest, common_length) {
            self.report_violation(Violation::ForkedStream);
        }
        if length > common_length {
            self.histories[stream].longest_applied_head = head;
        }
        self.check_final_length(stream);
        for sequence in applied_length + 1..=length {
            let batch_id = self.get_prefix(head, sequence);
            let batch = self.batches[batch_id];
            let view = &mut self.nodes[node].view;
            view.streams[stream].head = batch_id;
            view.streams[stream].is_counted = true;
            view.max_timestamp = view.max_timestamp.max(batch.timestamp);
            match batch.record {
                Record::Heartbeat => {}
                Record::Write { slot, value } => {
                    view.slot_values[slot] |= 1 << value;
                    view.slot_timestamps[slot] =
                        Some(view.slot_timestamps[slot].map_or(batch.timestamp, |old| old.min(batch.timestamp)));
                }
                _ => self.apply_draft_record(node, stream, batch_id),
            }
        }
    }

    pub fn record_close(&mut self, node: NodeId, stream: StreamId, close: Close) {
        if self.nodes[node].view.streams[stream].close == Some(close) {
            return;
        }
        log_event!(
            self,
            "n{node} closes s{stream} at length {} successors={:?}",
            self.get_length(close.head),
            close.successors
        );
        self.nodes[node].view.streams[stream].close = Some(close);
        for successor in close.successors.into_iter().flatten() {
            self.nodes[node].view.streams[successor].is_known = true;
        }
        if *self.histories[stream].close.get_or_insert(close) != close {
            self.report_violation(Violation::TwoFinalLengths);
        }
        self.check_final_length(stream);
    }

    fn check_final_length(&mut self, stream: StreamId) {
        let history = self.histories[stream];
        if history
            .close
            .is_some_and(|close| self.get_length(close.head) < self.get_length(history.longest_applied_head))
        {
            self.report_violation(Violation::AppliedBeyondFinalLength);
        }
    }

    /// Returns `None` if `source` has nothing about `stream` that `destination` lacks.
    pub fn build_gossip(&self, source: NodeId, destination: NodeId, stream: StreamId) -> Option<Message> {
        let (own, peer) = (&self.nodes[source].view.streams[stream], &self.nodes[destination].view.streams[stream]);
        let close = own.close.filter(|_| !self.rules.use_draft);
        let is_ahead = !peer.is_known
            || self.get_length(own.head) > self.get_length(peer.head)
            || (close.is_some() && peer.close.is_none());
        (own.is_known && is_ahead).then_some(Message {
            source,
            destination,
            stream,
            payload: Payload::Gossip { head: own.head, close },
        })
    }

    pub fn can_deliver(&self, message: &Message) -> bool {
        self.is_active(message.destination) && !self.blocked_links[message.source][message.destination]
    }

    pub fn deliver_message(&mut self, message: Message) {
        let Message { source, destination: node, stream, payload } = message;
        self.nodes[node].view.streams[stream].is_known = true;
        match payload {
            Payload::Append { head } => {
                let log = self.nodes[node].disk.logs[stream];
                if self.is_original_holder(node, stream) && !log.is_fenced() {
                    let sequence = self.get_length(head);
                    if sequence > self.get_length(log.head) {
                        log_event!(self, "n{node} mirrors s{stream} through {sequence}");
                        self.nodes[node].disk.logs[stream].head = head;
                    }
                    self.send_message(node, source, stream, Payload::AppendAck { sequence });
                }
            }
            Payload::AppendAck { sequence } => {
                if let Some(writer) = self.nodes[node]
                    .writer
                    .as_mut()
                    .filter(|writer| writer.stream == stream && writer.mirrored_sequence < sequence)
                {
                    writer.mirrored_sequence = sequence;
                    self.commit_batches(node);
                }
            }
            Payload::Gossip { head, close } => {
                self.apply_log(node, stream, head);
                if let Some(close) = close {
                    self.record_close(node, stream, close);
                }
            }
            _ => self.handle_ballot_message(message),
        }
        self.check_outcome(node);
    }

    pub fn get_close_timestamp(&self, node: NodeId) -> Option<u64> {
        let [first, second] = self.nodes[node].view.slot_timestamps;
        Some(first?.max(second?))
    }

    pub fn is_final(&self, node: NodeId) -> bool {
        let Some(close_timestamp) = self.get_close_timestamp(node) else { return false };
        if self.rules.use_draft {
            self.compute_draft_minimum(node, |batch| batch.watermark) >= close_timestamp
        } else {
            self.compute_finality_watermark(node) >= close_timestamp
        }
    }

    /// Reads the round at `node`, and checks the result against the global history.
    pub fn check_outcome(&mut self, node: NodeId) {
        if self.is_final(node) {
            let values = self.nodes[node].view.slot_values;
            if !std::mem::replace(&mut self.nodes[node].has_reported_final, true) {
                log_event!(self, "n{node} reads final outcome {values:?}");
            }
            if self.outcome.is_none() {
                self.final_token = self.get_frontier(node);
            }
            if *self.outcome.get_or_insert(values) != values {
                self.report_violation(Violation::OutcomesDiffer);
            }
        } else if !self.rules.ignore_finality_regression
            && self.outcome.is_some()
            && (self.nodes[node].has_reported_final || self.dominates_frontier(node, &self.final_token))
        {
            log_event!(self, "n{node} reads pending");
            self.report_violation(Violation::FinalityRegressed);
        }
        let Some(outcome) = self.outcome else { return };
        for (slot, values) in outcome.into_iter().enumerate() {
            if self.acknowledged_values[slot] & !values != 0 {
                self.report_violation(Violation::AcknowledgedWriteMissing);
            }
            if self.refused_values[slot] & values != 0 {
                self.report_violation(Violation::RefusedWriteTookEffect);
            }
        }
    }

    /// Runs the periodic tasks of `node` with an accurate failure detector.
    pub fn run_timers(&mut self, node: NodeId) {
        if self.rules.use_draft {
            self.run_draft_timers(node);
        } else {
            self.run_revised_timers(node);
        }
        self.append_next_batch(node);
        self.replicate_log(node);
        self.sync_log(node);
        self.check_outcome(node);
    }
}
