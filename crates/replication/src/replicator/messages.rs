//! Routes peer messages to the parts of the protocol.

use std::ops::RangeInclusive;

use latchdb_command::{Frontier, ReplicaId, StreamId};

use super::Replicator;
use crate::entry::{Close, Entry, Holder};
use crate::gossip::build_gossip_reply;
use crate::message::{Gossip, Message};
use crate::repair::FetchReply;
use crate::table::StreamState;
use crate::truncation::Truncator;

/// Larger batches of this replica take turns with other streams. With priority they would starve those streams under
/// overload, and hide the backlog from admission control.
const MAX_PRIORITIZED_PAYLOAD_BYTES: usize = 8 << 10;

impl Replicator {
    /// `source` has the same members as this replica, or fewer.
    pub fn handle_message(&mut self, source: ReplicaId, message: Message) {
        if !self.context.membership.is_valid_message(&message) {
            tracing::warn!(source = source.0, "dropped an invalid peer message");
        } else if self.context.membership.is_member(source) {
            self.dispatch_message(source, message);
            self.deliver_loopback();
        }
    }

    pub(super) fn deliver_loopback(&mut self) {
        while let Some(message) = self.context.outbox.pop_loopback() {
            self.dispatch_message(self.context.replica, message);
        }
    }

    fn dispatch_message(&mut self, source: ReplicaId, message: Message) {
        let context = &mut self.context;
        match message {
            Message::Probe { incarnation, sent_at } => {
                context.detector.handle_probe(source, incarnation, context.now);
                context
                    .outbox
                    .send_message(source, Message::ProbeReply { incarnation, sent_at, status: context.status });
            }
            Message::ProbeReply { incarnation, sent_at, status } => {
                if incarnation == context.status.incarnation {
                    context.detector.handle_reply(source, sent_at, status, context.now);
                }
            }
            Message::Append { descriptor, committed, batch } => {
                self.held.handle_append(context, descriptor, committed, batch);
                self.inbox.schedule_stream(descriptor.stream);
            }
            Message::Appended { stream, sequence } => {
                for batch in self.origin.handle_appended(context, source, stream, sequence) {
                    self.held.raise_committed(stream, batch.sequence);
                    if batch.payload.len() <= MAX_PRIORITIZED_PAYLOAD_BYTES {
                        self.inbox.prioritize_stream(stream);
                    } else {
                        self.inbox.schedule_stream(stream);
                    }
                    if context.get_grid().has_rows() {
                        self.gatherer.publish_batch(Entry::Batch(batch));
                    } else {
                        self.broadcaster.publish_entry(context, Entry::Batch(batch));
                    }
                }
            }
            Message::Fenced { stream, incarnation } => {
                self.origin.handle_fenced(context, &self.held, stream, Holder { replica: source, incarnation });
            }
            Message::Frame { entries, commit } => {
                for entry in entries {
                    if !self.context.get_grid().has_rows() {
                        self.broadcaster.observe_entry(&entry);
                    }
                    self.receive_broadcast(source, entry);
                }
                if let Some((stream, sequence)) = commit {
                    self.held.raise_committed(stream, sequence);
                    self.inbox.schedule_stream(stream);
                    self.check_gap(source, stream, sequence);
                }
            }
            Message::Gather { entries, .. } if !context.get_grid().has_rows() => {
                entries.into_iter().for_each(|entry| self.broadcaster.publish_entry(context, entry));
            }
            Message::Gather { entries, stage, route } => {
                entries.into_iter().for_each(|entry| self.gatherer.collect_entry(stage, route, entry));
            }
            Message::Forward { entries, duty } => {
                self.broadcaster.perform_relay_duty(context, &entries, &duty);
                for entry in entries {
                    self.broadcaster.forward_entry(&entry);
                    self.receive_broadcast(source, entry);
                }
            }
            Message::Relay { entries, rank } => {
                for entry in entries {
                    self.broadcaster.relay_entry(&self.context, entry.clone(), rank);
                    self.receive_broadcast(source, entry);
                }
            }
            Message::Prepare { descriptor, ballot, removed, is_last_vote } => {
                self.remove_members(&removed);
                self.held.handle_prepare(&mut self.context, descriptor, ballot, !removed.is_empty(), is_last_vote);
                // A promise may freeze the stream until its `Close` is logged, and a queued one will not arrive again.
                if let Some(close) = self.inbox.find_close(descriptor.stream) {
                    self.held.record_close(&mut self.context, close);
                    self.inbox.schedule_stream(descriptor.stream);
                }
                if self.origin.get_descriptor() == Some(descriptor) {
                    self.origin.maintain_stream(&mut self.context, &self.held);
                }
            }
            Message::Promise(promise) => self.closer.handle_promise(context, source, *promise),
            Message::Accept { ballot, value, is_last_vote } => {
                self.held.handle_accept(context, ballot, value, is_last_vote)
            }
            Message::Accepted { stream, ballot, is_certain } => {
                if let Some(value) = self.closer.handle_accepted(context, source, stream, ballot, is_certain) {
                    tracing::info!(origin = stream.get_origin().0, length = value.close.length, "closed a stream");
                    for entry in value.tail.into_iter().map(Entry::Batch).chain([Entry::Close(Box::new(value.close))]) {
                        self.broadcaster.publish_entry(&self.context, entry.clone());
                        self.receive_entry(source, entry);
                    }
                }
            }
            Message::Rejected { stream, promised } => self.closer.handle_rejected(context, stream, promised),
            Message::RequestAdmission { descriptor, watermarks } => {
                if self.closer.is_admissible(context, descriptor, watermarks) {
                    self.origin.admit_stream(context, descriptor);
                }
            }
            Message::Gossip(gossip) => self.handle_gossip(source, *gossip),
            Message::Fetch { stream, first, last, committed, max_bytes } => {
                let reply = self.handle_fetch(stream, first..=last, committed, max_bytes as usize);
                self.context.outbox.send_message(source, reply);
            }
            Message::Fetched { stream, first, entries, applied, descriptor } => {
                let reply = FetchReply { source, stream, first, has_entries: !entries.is_empty(), applied, descriptor };
                self.counters.fetched_batches += entries.len() as u64;
                entries.into_iter().for_each(|entry| self.receive_entry(source, entry));
                self.repairer.handle_fetched(&mut self.context, &mut self.inbox, &mut self.held, reply);
            }
            Message::QueryCheckpoint { round, is_urgent } => {
                if self.catch_up.is_voter() {
                    Truncator::handle_query(context, source, round, is_urgent);
                }
            }
            Message::ReportCheckpoint { round, frontier } => self.truncator.handle_report(source, round, frontier),
        }
    }

    fn receive_broadcast(&mut self, source: ReplicaId, entry: Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        self.context.grace.record_broadcast(self.context.now, stream, sequence);
        self.gatherer.confirm_entry(&self.context, source, &entry);
        self.receive_entry(source, entry);
        self.repairer.record_broadcast(self.context.now, stream, sequence, !self.context.is_local(source));
    }

    fn receive_entry(&mut self, source: ReplicaId, entry: Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        match &entry {
            Entry::Close(close) => self.record_close(close),
            Entry::Batch(batch) if self.context.is_local(stream.get_origin()) => self.origin.observe_watermarks(batch),
            Entry::Batch(_) => {}
        }
        self.inbox.insert_entry(&self.context, entry);
        self.check_gap(source, stream, sequence);
    }

    /// The last batches of a failed origin may have been lost with it, and other regions would take a second to fetch
    /// them. Its mirrors therefore broadcast them with the `Close`.
    fn record_close(&mut self, close: &Close) {
        if self.held.record_close(&mut self.context, close) && !self.context.is_running(close.descriptor.holders[0]) {
            for batch in self.held.list_last_batches(close) {
                self.broadcaster.publish_entry(&self.context, Entry::Batch(batch));
            }
        }
    }

    /// Notes a gap if entries of `stream` up to `sequence`, which `source` has seen, are missing here.
    fn check_gap(&mut self, source: ReplicaId, stream: StreamId, sequence: u64) {
        if sequence > self.context.table.get_sequence(stream)
            && sequence > self.inbox.get_received_sequence(&self.context, &self.held, stream)
        {
            self.repairer.record_supplier(&self.context, stream, sequence, source);
        }
    }

    /// Repairs toward `frontier`, which `source` has applied.
    pub fn handle_frontier(&mut self, source: ReplicaId, frontier: &Frontier) {
        for &(stream, sequence) in frontier.get_positions() {
            self.check_gap(source, stream, sequence);
        }
    }

    /// Asks the origin of `stream` for the entries up to `sequence`, for which a client is waiting. The client is not
    /// trusted, so this records no gap.
    pub fn request_entries(&mut self, stream: StreamId, sequence: u64) {
        self.repairer.request_entries(&mut self.context, &mut self.inbox, &self.held, stream, sequence);
    }

    fn handle_gossip(&mut self, source: ReplicaId, gossip: Gossip) {
        self.remove_members(&gossip.removed);
        self.handle_frontier(source, &gossip.frontier);
        if gossip.reply_request.is_some() || gossip.is_blocked {
            let reply = build_gossip_reply(&self.context, &gossip);
            self.context.outbox.send_message(source, Message::Gossip(reply));
        }
        self.gossiper.record_progress(self.context.now, source, gossip.region_bytes);
        if gossip.reply_to == Some(self.context.status.incarnation) {
            self.catch_up.record_frontier(&self.context, source, gossip.frontier);
        }
    }

    /// Returns the reply.
    fn handle_fetch(
        &mut self,
        stream: StreamId,
        range: RangeInclusive<u64>,
        committed: u64,
        max_bytes: usize,
    ) -> Message {
        let (state, first) = (self.context.table.get_stream(stream), *range.start());
        let applied = state.map_or(0, StreamState::get_batch_count);
        // After a restart, the checkpoint may be the only record that a logged batch is committed.
        self.held.raise_committed(stream, committed.max(applied));
        self.inbox.schedule_stream(stream);
        let find_entry = |sequence: u64| {
            let close = state.and_then(|state| state.close).filter(|close| close.length + 1 == sequence);
            (close.map(|close| Entry::Close(Box::new(close))))
                .or_else(|| self.cache.get_batch(stream, sequence).cloned().map(Entry::Batch))
                .or_else(|| self.held.get_committed_entry(stream, sequence))
                .or_else(|| self.inbox.get_entry(stream, sequence).cloned())
        };
        let mut byte_count = 0;
        let mut entries = Vec::new();
        for entry in range.map_while(find_entry) {
            byte_count += entry.get_size();
            entries.push(entry);
            if byte_count >= max_bytes {
                break;
            }
        }
        Message::Fetched { stream, first, entries, applied, descriptor: state.map(|state| state.descriptor) }
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::{RegionId, RegionSet};

    use super::*;
    use crate::message::{Ballot, Promise};
    use crate::proposal::{Proposal, Quorum};
    use crate::{Batch, Control, Descriptor, Membership, Output, Record, ReplicatorOptions};

    const PEER: ReplicaId = ReplicaId(2);

    /// Returns replica 1 of a region of three, and the descriptor of a stream of replica 0.
    fn build_holder() -> (Replicator, Descriptor) {
        let mut membership = Membership::default();
        let [_, holder, _] = ["a", "b", "c"].map(|group| membership.add_member(RegionId(0), group));
        let descriptor = membership.get_genesis_descriptor(RegionId(0));
        let options = ReplicatorOptions {
            replica: holder,
            membership,
            initial_region_count: 1,
            may_vote_on_genesis: true,
            settings: Default::default(),
            seed: [0; 32],
            wall_clock: 0,
        };
        (Replicator::new(options, 0), descriptor)
    }

    fn build_batch(descriptor: Descriptor, sequence: u64) -> Batch {
        Batch {
            stream: descriptor.stream,
            sequence,
            timestamp: 5,
            watermark_lags: [5; 2],
            has_sealable_update: false,
            control: (sequence == 1).then(|| Control { descriptor: Some(descriptor), ..Control::default() }.into()),
            payload: Default::default(),
        }
    }

    /// Syncs every record that `replicator` writes, and returns the promises that it then sends.
    fn collect_promises(replicator: &mut Replicator) -> Vec<Promise> {
        let mut promises = Vec::new();
        while let Some(output) = replicator.poll_output() {
            match output {
                Output::Write { ticket, .. } => replicator.handle_sync(ticket),
                Output::Send { message: Message::Promise(promise), .. } => promises.push(*promise),
                _ => {}
            }
        }
        promises
    }

    fn build_prepare(descriptor: Descriptor, removed: Vec<ReplicaId>, is_last_vote: bool) -> Message {
        let ballot = Ballot { round: 1, proposer: Holder { replica: PEER, incarnation: 1 } };
        Message::Prepare { descriptor, ballot, removed, is_last_vote }
    }

    #[test]
    fn holder_with_a_failed_log_casts_only_the_last_vote() {
        let (mut replicator, descriptor) = build_holder();
        replicator.handle_sync_failure();
        for (is_last_vote, expected_count) in [(false, 0), (true, 1)] {
            replicator.handle_message(PEER, build_prepare(descriptor, Vec::new(), is_last_vote));
            assert_eq!(collect_promises(&mut replicator).len(), expected_count);
        }
    }

    /// Returns the destinations and the `is_last_vote` flag of each pending `Prepare` and `Accept` to a peer.
    fn collect_vote_requests(replicator: &mut Replicator) -> Vec<(Vec<ReplicaId>, bool)> {
        let parse_request = |output| match output {
            Output::Send {
                destinations,
                message: Message::Prepare { is_last_vote, .. } | Message::Accept { is_last_vote, .. },
            } => Some((destinations, is_last_vote)),
            _ => None,
        };
        std::iter::from_fn(|| replicator.poll_output()).filter_map(parse_request).collect()
    }

    #[test]
    fn proposer_requests_the_last_vote_of_each_phase_only_after_two_holders_have_voted() {
        let (mut replicator, descriptor) = build_holder();
        let ballot = Ballot { round: 1, proposer: replicator.context.get_identity() };
        let mut proposal = Proposal::new(ballot, Quorum::Holders, descriptor, None);
        let promise =
            Promise { stream: descriptor.stream, ballot, is_certain: false, length: 0, tail: vec![], accepted: None };
        for is_accept_phase in [false, true] {
            // The second vote is a duplicate of the first.
            for (voter, is_last_vote) in [(0, false), (0, false), (1, true)] {
                let (context, voter) = (&mut replicator.context, ReplicaId(voter));
                if is_accept_phase {
                    assert_eq!(proposal.handle_accepted(context, voter, ballot, false), None);
                } else {
                    proposal.handle_promise(context, voter, promise.clone());
                }
                proposal.send_requests(context);
                let request_count = 1 + usize::from(is_last_vote);
                assert_eq!(collect_vote_requests(&mut replicator), vec![(vec![PEER], is_last_vote); request_count]);
            }
            if !is_accept_phase {
                proposal.handle_promise(&mut replicator.context, PEER, promise.clone());
                assert_eq!(collect_vote_requests(&mut replicator), [(vec![ReplicaId(0), PEER], false)]);
            }
        }
        assert!(proposal.handle_accepted(&mut replicator.context, PEER, ballot, false).is_some());
    }

    #[test]
    fn forced_promise_omits_the_committed_batches_that_it_has_not_applied() {
        let (mut replicator, descriptor) = build_holder();
        for sequence in [1, 2, 3, 5] {
            let batch = build_batch(descriptor, sequence);
            assert!(replicator.replay_record(Record::Batch {
                batch,
                committed: (sequence - 1).min(2),
                descriptor: None
            }));
        }
        replicator.handle_message(PEER, build_prepare(descriptor, vec![ReplicaId(0)], false));
        let promise = collect_promises(&mut replicator).remove(0);
        assert_eq!((promise.length, Vec::from_iter(promise.tail.iter().map(|batch| batch.sequence))), (3, vec![3, 5]));
    }

    #[test]
    fn serves_a_logged_batch_whose_commit_only_the_checkpoint_records() {
        let (mut replicator, descriptor) = build_holder();
        let checkpointed = StreamState::new_restored(replicator.get_membership(), RegionId(0), 5);
        let (batch, stream) = (build_batch(descriptor, 1), descriptor.stream);
        replicator.adopt_streams(&[checkpointed], RegionSet::ALL);
        assert!(replicator.replay_record(Record::Batch { batch: batch.clone(), committed: 0, descriptor: None }));

        replicator.handle_message(PEER, Message::Fetch { stream, first: 1, last: 1, committed: 0, max_bytes: 1024 });
        let Some(Output::Send { message: Message::Fetched { entries, .. }, .. }) = replicator.poll_output() else {
            panic!("the fetch was not answered");
        };
        assert_eq!(entries, [Entry::Batch(batch)]);
    }
}
