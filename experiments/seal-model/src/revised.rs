//! The revised protocol: one `Close { length, successors }` per stream, decided by single-decree Paxos
//! among its three holders. It replaces `End`, `Fence`, `Open` and heirs.

use crate::log_event;
use crate::state::*;

impl World {
    /// For each stream reachable from genesis through applied `Close` records, returns the value of
    /// `get_field` that it inherits: the maximum along a path, and the minimum over paths.
    fn compute_inherited_values(&self, node: NodeId, get_field: fn(&Batch) -> u64) -> Vec<Option<u64>> {
        let streams = &self.nodes[node].view.streams;
        let mut inherited = vec![None; streams.len()];
        let mut worklist: Vec<(StreamId, u64)> = (0..self.genesis_count).map(|stream| (stream, 0)).collect();
        while let Some((stream, value)) = worklist.pop() {
            if inherited[stream].is_some_and(|old| old <= value) {
                continue;
            }
            inherited[stream] = Some(value);
            if let Some(close) = streams[stream].close {
                let value = value.max(get_field(&self.batches[close.head]));
                worklist.extend(close.successors.into_iter().flatten().map(|successor| (successor, value)));
            }
        }
        inherited
    }

    /// Returns the minimum of `get_field` over the reachable open streams, or 0 if there are none.
    fn compute_minimum(&self, node: NodeId, get_field: fn(&Batch) -> u64) -> u64 {
        let inherited = self.compute_inherited_values(node, get_field);
        let open_streams =
            self.nodes[node].view.streams.iter().zip(inherited).filter(|(entry, _)| entry.close.is_none());
        open_streams
            .filter_map(|(entry, value)| Some(value?.max(get_field(&self.batches[entry.head]))))
            .min()
            .unwrap_or(0)
    }

    pub fn compute_watermark(&self, node: NodeId) -> u64 {
        self.compute_minimum(node, |batch| batch.timestamp)
    }

    pub fn compute_finality_watermark(&self, node: NodeId) -> u64 {
        if self.rules.use_first_order_finality {
            return self.compute_watermark(node);
        }
        self.compute_minimum(node, |batch| batch.watermark)
    }

    pub fn is_admitted_in_revision(&self, node: NodeId, stream: StreamId) -> bool {
        let inherited = self.compute_inherited_values(node, |batch| batch.watermark)[stream];
        inherited
            .is_some_and(|watermark| self.rules.skip_inherited_watermark || self.compute_watermark(node) >= watermark)
    }

    /// A quorum is two holders that have not restarted since the stream opened, or all three holders.
    fn is_quorum(&self, votes: [Option<bool>; 3]) -> bool {
        let certain_count =
            votes.iter().flatten().filter(|&&is_certain| is_certain || self.rules.trust_restarted_holders).count();
        certain_count >= 2 || votes.iter().all(Option::is_some)
    }

    fn send_to_holders(&mut self, node: NodeId, stream: StreamId, payload: Payload) {
        for holder in self.descriptors[stream].holders {
            self.send_message(node, holder.node, stream, payload);
        }
    }

    /// Starts a ballot to close `stream`. The successors are the proposer's current stream, which must
    /// have a higher generation than `stream`, and optionally `joining_stream`.
    pub fn propose_close(&mut self, node: NodeId, stream: StreamId, joining_stream: Option<StreamId>) {
        let is_valid_successor = self.get_current_stream(node).is_some_and(|current| {
            current != stream
                && (self.rules.skip_generation_check
                    || self.descriptors[current].generation > self.descriptors[stream].generation)
        });
        if !is_valid_successor {
            self.open_stream(node);
        }
        let close = Close { head: EMPTY_LOG, successors: [self.get_current_stream(node), joining_stream] };
        let state = &mut self.nodes[node];
        state.max_round = state.max_round.max(state.disk.logs[stream].promised.0) + 1;
        let ballot = (state.max_round, node, state.incarnation);
        state.proposals[stream] =
            Some(Proposal { ballot, close, highest_accepted: None, is_in_accept_phase: false, votes: [None; 3] });
        log_event!(self, "n{node} proposes to close s{stream} with ballot {ballot:?}");
        self.send_to_holders(node, stream, Payload::Prepare { ballot });
    }

    fn apply_close(&mut self, node: NodeId, stream: StreamId, close: Close) {
        self.nodes[node].proposals[stream] = None;
        self.apply_log(node, stream, close.head);
        self.record_close(node, stream, close);
    }

    pub fn handle_ballot_message(&mut self, message: Message) {
        let Message { source, destination: node, stream, payload } = message;
        let log = self.nodes[node].disk.logs[stream];
        let proposal = self.nodes[node].proposals[stream];
        match payload {
            Payload::Prepare { ballot } | Payload::Accept { ballot, .. } if ballot < log.promised => {
                self.send_message(node, source, stream, Payload::Reject { round: log.promised.0 });
            }
            Payload::Reject { round } => self.nodes[node].max_round = self.nodes[node].max_round.max(round),
            Payload::Prepare { ballot } => {
                log_event!(self, "n{node} promises {ballot:?} for s{stream} with length {}", self.get_length(log.head));
                self.nodes[node].disk.logs[stream].promised = ballot;
                let is_certain = self.is_original_holder(node, stream);
                self.send_message(
                    node,
                    source,
                    stream,
                    Payload::Promise { ballot, is_certain, head: log.head, accepted: log.accepted },
                );
            }
            Payload::Accept { ballot, close } => {
                self.nodes[node].disk.logs[stream] =
                    HolderState { promised: ballot, accepted: Some((ballot, close)), ..log };
                let is_certain = self.is_original_holder(node, stream);
                self.send_message(node, source, stream, Payload::Accepted { ballot, is_certain });
            }
            Payload::Promise { ballot, is_certain, head, accepted } => {
                let Some(mut proposal) = proposal.filter(|own| own.ballot == ballot && !own.is_in_accept_phase) else {
                    return;
                };
                proposal.votes[self.get_holder_index(source, stream).unwrap()] = Some(is_certain);
                if self.get_length(head) > self.get_length(proposal.close.head) {
                    proposal.close.head = head;
                }
                if accepted.map(|entry| entry.0) > proposal.highest_accepted.map(|entry| entry.0) {
                    proposal.highest_accepted = accepted;
                }
                if self.is_quorum(proposal.votes) {
                    let close = proposal.highest_accepted.map_or(proposal.close, |entry| entry.1);
                    if self.rules.skip_accept_phase {
                        return self.apply_close(node, stream, close);
                    }
                    proposal = Proposal { close, is_in_accept_phase: true, votes: [None; 3], ..proposal };
                    self.send_to_holders(node, stream, Payload::Accept { ballot, close });
                }
                self.nodes[node].proposals[stream] = Some(proposal);
            }
            Payload::Accepted { ballot, is_certain } => {
                let Some(mut proposal) = proposal.filter(|own| own.ballot == ballot && own.is_in_accept_phase) else {
                    return;
                };
                proposal.votes[self.get_holder_index(source, stream).unwrap()] = Some(is_certain);
                self.nodes[node].proposals[stream] = Some(proposal);
                if self.is_quorum(proposal.votes) {
                    self.apply_close(node, stream, proposal.close);
                }
            }
            _ => unreachable!("payload {payload:?} is not a ballot message"),
        }
    }

    pub fn run_revised_timers(&mut self, node: NodeId) {
        let is_usable = self.can_append(node)
            && self.get_current_stream(node).is_some_and(|current| {
                self.nodes[node].view.streams[current].close.is_none() && !self.has_replaceable_mirror(current)
            });
        if !is_usable {
            self.open_stream(node);
        }
        // A sponsor admits another replica's stream by closing its own stream with two successors.
        let sponsor_stream = self.get_current_stream(node).unwrap();
        let inherited = self.compute_inherited_values(node, |batch| batch.watermark);
        let joining_stream = (0..self.nodes.len())
            .filter(|&peer| peer != node && !self.blocked_links[peer][node])
            .filter_map(|peer| self.get_current_stream(peer))
            .find(|&stream| self.nodes[node].view.streams[stream].is_known && inherited[stream].is_none())
            .filter(|_| inherited[sponsor_stream].is_some());
        if joining_stream.is_some() {
            self.propose_close(node, sponsor_stream, joining_stream);
        }
        for stream in 0..self.descriptors.len() {
            let entry = self.nodes[node].view.streams[stream];
            let is_already_proposed = joining_stream.is_some() && stream == sponsor_stream;
            if !entry.is_known
                || entry.close.is_some()
                || is_already_proposed
                || self.get_holder_index(node, stream).is_none()
            {
                continue;
            }
            let origin = self.descriptors[stream].holders[0];
            let is_abandoned =
                !self.is_alive(origin) || (origin.node == node && self.get_current_stream(node) != Some(stream));
            if is_abandoned || self.nodes[node].disk.logs[stream].is_fenced() {
                self.propose_close(node, stream, None);
            }
        }
    }
}
