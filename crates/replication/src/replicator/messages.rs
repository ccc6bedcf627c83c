//! Routes peer messages to the parts of the protocol.

use latchdb_command::{Frontier, ReplicaId, StreamId};
use latchdb_stream::{Entry, Holder, StreamState};

use super::Replicator;
use super::probing::ReportRequest;
use crate::broadcast::router::SharedRouter;
use crate::fetch::gossip::build_gossip_reply;
use crate::fetch::write_ahead::select_durable_positions;
use crate::fetch::{CHUNK_BYTES, FetchRange, FetchReply};
use crate::message::{Gossip, Hop, Message};
use crate::recovery::refill::read_chunk;

impl Replicator {
    /// `source` has the same members as this replica, or fewer.
    pub fn handle_message(&mut self, source: ReplicaId, message: Message) {
        if self.fenced_peers.contains(&source) {
            return;
        }
        if !self.is_routine_message(source, &message) {
            self.record_activity();
        }
        if !message.is_valid(&self.view.membership) {
            tracing::warn!(source = source.0, "dropped an invalid peer message");
        } else if matches!(message, Message::Request(_) | Message::DuplicateRequest(_) | Message::RequestCopy(_))
            && self.is_empty_in_minority()
        {
            tracing::debug!(source = source.0, "dropped a request before the removals were known");
        } else if self.may_copy_from(source)
            || (self.view.membership.is_member(source)
                && !matches!(
                    message,
                    Message::Frame { .. }
                        | Message::FrameWithFrontier { .. }
                        | Message::Fetched { .. }
                        | Message::ReportForgotten(_)
                ))
        {
            self.dispatch_message(source, message);
            self.deliver_loopback();
        }
    }

    fn is_routine_message(&self, source: ReplicaId, message: &Message) -> bool {
        match message {
            Message::Probe { incarnation, .. } => {
                !self.view.is_local(source) || *incarnation == self.view.get_last_incarnation(source)
            }
            Message::ProbeReply { unreachable, .. } => unreachable.is_empty() || !self.view.is_local(source),
            Message::Gossip(_)
            | Message::AnnounceMemoryLimit { .. }
            | Message::ReportMemberChanges { .. }
            | Message::QueryCheckpoint { is_urgent: false, .. } => true,
            _ => false,
        }
    }

    pub fn get_router(&self) -> &SharedRouter {
        self.broadcaster.get_router()
    }

    pub(super) fn deliver_loopback(&mut self) {
        while let Some(message) = self.outbox.pop_loopback() {
            self.dispatch_message(self.view.replica, message);
        }
        self.record_disk_report();
    }

    fn dispatch_message(&mut self, source: ReplicaId, message: Message) {
        let (view, outbox) = (&self.view, &mut self.outbox);
        let now = view.now;
        match message {
            Message::Probe { incarnation, sent_at, requests_report } => {
                let request = requests_report.then_some(ReportRequest::Whole);
                self.handle_probe(Holder { replica: source, incarnation }, sent_at, request)
            }
            Message::IncrementalProbe { incarnation, sent_at, base } => {
                self.handle_probe(Holder { replica: source, incarnation }, sent_at, Some(ReportRequest::Changes(base)))
            }
            Message::ReportMemberChanges { incarnation, sent_at, changes } => {
                if incarnation == view.status.incarnation
                    && let Some(reports) = self.prober.report_cache.apply_changes(changes)
                {
                    self.view.handle_member_reports(reports, sent_at);
                }
            }
            Message::ProbeReply { incarnation, sent_at, status, clock, members, unreachable } => {
                if incarnation == view.status.incarnation {
                    self.view.detector.handle_reply(source, sent_at, status, now);
                    self.view.shutdown_records.observe_status(now, source, sent_at, &status);
                    members.inspect(|reports| self.view.handle_member_reports(reports.iter(), sent_at));
                    self.members.handle_reply(source, unreachable);
                    self.memory_limits.handle_probe_reply(source, sent_at);
                    self.prober.record_round_trip(&self.view, source);
                    self.handle_clock_reading(source, &status, clock, sent_at);
                }
            }
            Message::RequestProbe => self.view.detector.request_probe(source, now),
            Message::Request(request) | Message::DuplicateRequest(request) => self.handle_request(source, request),
            Message::Reply(reply) => self.handle_reply(source, reply),
            Message::Frame { hop, entries, commit } => {
                if hop != Hop::Direct {
                    self.get_router().lock_router().route_engine_frame(now, source, hop, &entries, None);
                }
                self.receive_frame(source, entries);
                if let Some((stream, sequence)) = commit {
                    self.held.raise_committed(stream, sequence);
                    self.inbox.schedule_stream(stream);
                    self.check_gap(source, stream, sequence);
                }
            }
            Message::FrameWithFrontier { hop, entries, frontier } => {
                self.record_peer_applied(source, &frontier);
                if hop != Hop::Direct {
                    self.get_router().lock_router().route_engine_frame(now, source, hop, &entries, Some(&frontier));
                }
                self.receive_frame(source, entries);
            }
            Message::RequestAdmission { descriptor, watermarks } => {
                if self.closer.is_admissible(view, descriptor, watermarks) {
                    self.origin.admit_stream(view, descriptor);
                }
            }
            Message::Gossip(gossip) => self.handle_gossip(source, *gossip),
            Message::Fetch { stream, first, last, committed, max_bytes } => {
                self.report_forgotten_streams(source, vec![stream]);
                self.handle_fetch(source, FetchRange { stream, first, last, committed, max_bytes }, true);
            }
            Message::Fetched { stream, first, entries, applied, descriptor } => {
                let (entry_count, byte_count) = (entries.len(), entries.iter().map(Entry::get_size).sum());
                let reply = FetchReply { source, stream, first, entry_count, byte_count, applied, descriptor };
                self.counters.fetched_batches += entry_count as u64;
                let previous_bytes = self.inbox.get_byte_count();
                entries.into_iter().for_each(|entry| self.receive_entry(source, entry));
                self.inbox.discount_fetched_bytes(self.inbox.get_byte_count().saturating_sub(previous_bytes));
                self.repairer.handle_fetched(&self.view, &mut self.outbox, &mut self.inbox, &mut self.held, reply);
            }
            Message::QueryCheckpoint { round, is_urgent } => {
                if self.voting.can_vote_on_truncation() && self.disk.is_voter_change_durable() {
                    if is_urgent {
                        self.disk.request_checkpoint(view);
                    }
                    let frontier = self.disk.get_checkpoint().clone();
                    let report = if self.voting.is_pledged {
                        Message::ReportPledgedCheckpoint { round, frontier }
                    } else {
                        Message::ReportCheckpoint { round, frontier }
                    };
                    outbox.send_message(source, report);
                }
            }
            Message::ReportCheckpoint { round, frontier } => self.truncator.handle_report(source, round, frontier),
            Message::ReportPledgedCheckpoint { round, frontier } => {
                self.truncator.handle_pledged_report(source, round, frontier)
            }
            Message::QueryForgotten(streams) => self.report_forgotten_streams(source, streams),
            Message::ReportForgotten(streams) => self.forgetter.handle_report(view, streams),
            Message::QueryDisk { audit_id } => self.report_disk(source, audit_id),
            Message::ReportDisk { audit_id, report } if audit_id == self.audit_relay.get_round_id() => {
                self.audit_relay.handle_report(source, audit_id, report)
            }
            Message::ReportDisk { audit_id, report } => self.redundancy.handle_report(source, audit_id, report),
            Message::QueryRegionDisks { audit_id } => self.audit_relay.handle_request(source, audit_id),
            Message::ReportRegionDisks { audit_id, reports } => {
                self.redundancy.handle_relayed_reports(view, audit_id, reports)
            }
            Message::StoreShutdownRecord { incarnation, probed_at, shutdown_record } => {
                if incarnation == view.status.incarnation {
                    self.store_shutdown_record(source, probed_at, shutdown_record);
                }
            }
            Message::ReturnShutdownRecord { incarnation, shutdown_record } => {
                self.receive_shutdown_record(source, incarnation, shutdown_record)
            }
            Message::RequestCopy(copy) => self.write_copy(copy),
            Message::ReadLog { .. } if self.catch_up.is_suspended => {}
            Message::ReadLog { descriptor, sequences } => {
                outbox.send_message(source, Message::LogChunk(read_chunk(&self.held, descriptor, sequences)));
            }
            Message::LogChunk(chunk) => {
                self.inbox.schedule_stream(chunk.descriptor.stream);
                self.refiller.handle_chunk(view, outbox, &mut self.held, source, chunk);
            }
            Message::QueryKnownStreams { round_id, removed, streams } => {
                self.remove_members(&removed);
                self.report_known_streams(source, round_id, streams);
            }
            Message::ReportKnownStreams { round_id, incarnation, streams } => {
                self.handle_known_streams(source, round_id, incarnation, &streams)
            }
            Message::QueryDurableLengths(streams) => self.report_durable_lengths(source, streams),
            Message::ReportDurableLengths(lengths) => self.handle_durable_lengths(lengths),
            Message::QueryRegion { survey_id, region, entries, is_deadlocked, ranges } => {
                self.report_region(source, survey_id, region, entries, is_deadlocked, &ranges)
            }
            Message::QueryWitness { incarnation, sent_at, streams } => {
                self.send_witness_reply(Holder { replica: source, incarnation }, sent_at, streams)
            }
            Message::ReportWitness(reply) => self.handle_witness_reply(source, reply),
            Message::AddMergeDependency(merge_dependency) => self.add_merge_dependency(merge_dependency),
            Message::AnnounceMemoryLimit { probed_at, keyspaces } => {
                self.memory_limits.handle_announcement(source, probed_at, keyspaces)
            }
            Message::ReportNarrowLink(report) => {
                let source_region = Some(view.membership.get_region(source)).filter(|&region| region != view.region);
                self.get_router().lock_router().wide_area.handle_report(now, source_region, report);
            }
            Message::AnnounceRotation { incarnation } => self.handle_rotation_announcement(source, incarnation),
            Message::ReportRegion { survey_id, report, batches } => {
                self.handle_region_report(source, survey_id, *report, batches)
            }
        }
    }

    fn receive_frame(&mut self, source: ReplicaId, entries: Vec<Entry>) {
        // A replica with two roles has already received what it sends to itself.
        if source != self.view.replica {
            entries.into_iter().for_each(|entry| self.receive_broadcast(source, entry));
        }
    }

    fn receive_broadcast(&mut self, source: ReplicaId, entry: Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        self.receive_entry(source, entry);
        self.repairer.record_broadcast(self.view.now, stream, sequence, !self.view.is_same_site(source));
    }

    pub(super) fn receive_entry(&mut self, source: ReplicaId, entry: Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        match &entry {
            Entry::Close(close) => self.receive_close(close),
            Entry::Batch(batch) if self.view.is_local(stream.get_origin()) => self.origin.observe_watermarks(batch),
            Entry::Batch(_) => {}
        }
        self.inbox.insert_entry(&self.view, entry);
        self.check_gap(source, stream, sequence);
    }

    /// Notes a gap if entries of `stream` up to `sequence`, which `source` has seen, are missing here.
    fn check_gap(&mut self, source: ReplicaId, stream: StreamId, sequence: u64) {
        if sequence > self.view.table.get_sequence(stream)
            && sequence > self.inbox.get_received_sequence(&self.view, &self.held, stream)
        {
            self.repairer.record_supplier(&self.view, stream, sequence, source);
        }
    }

    /// Repairs toward `frontier`, which `source` has applied.
    pub fn handle_frontier(&mut self, source: ReplicaId, frontier: &Frontier) {
        for &(stream, sequence) in frontier.get_positions() {
            self.check_gap(source, stream, sequence);
            // A forced `Close` can have the sequence of a queued batch, which then hides that the `Close` is missing.
            if self.held.is_frozen(stream) && self.inbox.get_entry(stream, sequence).is_some() {
                let fetch = Message::Fetch { stream, first: sequence, last: sequence, committed: 0, max_bytes: 1 };
                self.outbox.send_message(source, fetch);
            }
        }
    }

    /// Asks the origin of `stream` for the entries up to `sequence`, for which a client is waiting. The client is not
    /// trusted, so this records no gap.
    pub fn request_entries(&mut self, stream: StreamId, sequence: u64) {
        self.repairer.request_entries(&self.view, &mut self.outbox, &mut self.inbox, &self.held, stream, sequence);
    }

    fn handle_gossip(&mut self, source: ReplicaId, gossip: Gossip) {
        let removed = self.view.membership.select_members(&gossip.removed);
        // The roles assume that this replica is a member. Its next handshake with `source` stops the process.
        if removed.contains(&self.view.replica) {
            return;
        }
        self.remove_members(&removed);
        self.catch_up.record_gossip(source);
        if let Some(incarnation) = gossip.reply_request {
            self.return_shutdown_record(Holder { replica: source, incarnation });
        }
        if gossip.reply_request.is_some() || gossip.is_blocked {
            // An empty replica then requests a state delta at once, instead of replaying until it meets such a stream.
            let table = &self.view.table;
            let forgotten = table.list_regions().filter_map(|region| table.find_forgotten_stream(region));
            self.report_forgotten_streams(source, forgotten.collect());
            let reply = build_gossip_reply(&self.view, &gossip);
            self.outbox.send_message(source, Message::Gossip(reply));
        }
        if !self.may_copy_from(source) {
            return;
        }
        self.handle_frontier(source, &gossip.frontier);
        self.record_peer_applied(source, &gossip.frontier);
        self.gossiper.record_progress(&self.view, source, &gossip.frontier, gossip.region_bytes);
        if gossip.reply_to == Some(self.view.status.incarnation) {
            self.catch_up.record_frontier(&self.view, source, gossip.frontier);
        }
    }

    /// What a member of this region has applied is durable in this region.
    fn record_peer_applied(&mut self, source: ReplicaId, frontier: &Frontier) {
        if self.view.is_local(source) {
            let durable = select_durable_positions(&self.view, source, frontier);
            self.inbox.record_durable_positions(&self.view, &durable);
        }
    }

    pub(super) fn serve_deferred_fetches(&mut self) {
        for (source, range) in self.repairer.take_due_fetches() {
            // Deferring it again would recreate an expired gap, so a lost batch would be fetched forever.
            let may_defer = self.repairer.has_gap(range.stream);
            self.handle_fetch(source, range, may_defer);
        }
    }

    /// Sends the chunks of `range` that are here, and defers the rest if it is on its way.
    fn handle_fetch(&mut self, source: ReplicaId, range: FetchRange, may_defer: bool) {
        let FetchRange { stream, committed, .. } = range;
        let state = self.view.table.get_stream(stream);
        let applied = state.map_or(0, StreamState::get_batch_count);
        // After a restart, the checkpoint may be the only record that a logged batch is committed.
        self.held.raise_committed(stream, committed.max(applied));
        self.inbox.schedule_stream(stream);
        let received = self.inbox.get_received_sequence(&self.view, &self.held, stream);
        let is_paused = self.inbox.get_paused_regions().contains(self.view.membership.get_stream_region(stream));
        let may_defer = may_defer && self.is_serving() && !is_paused;
        let find_entry = |sequence: u64| {
            let close = state.and_then(|state| state.close.as_ref()).filter(|close| close.length + 1 == sequence);
            (close.map(|close| Entry::Close(Box::new(close.clone()))))
                .or_else(|| self.cache.get_batch(stream, sequence).cloned().map(Entry::Batch))
                .or_else(|| self.inbox.get_early_batch(stream, sequence).cloned().map(Entry::Batch))
                .or_else(|| self.held.get_committed_entry(stream, sequence))
                .or_else(|| self.inbox.get_entry(stream, sequence).cloned())
                // The payload may be the corrupt one, and a peer that copied it would vote for it.
                .filter(|entry| {
                    !(self.catch_up.is_suspended && matches!(entry, Entry::Batch(batch) if !batch.payload.is_empty()))
                })
        };
        let mut remainder = Some(range);
        while let Some(range @ FetchRange { first, last, max_bytes, .. }) = remainder {
            let mut byte_count = 0;
            let mut entries = Vec::new();
            for entry in (first..=last).map_while(find_entry) {
                byte_count += entry.get_size();
                entries.push(entry);
                if byte_count >= CHUNK_BYTES.min(max_bytes as usize) {
                    break;
                }
            }
            if entries.is_empty() && may_defer && self.repairer.defer_fetch(&self.view, source, range, received) {
                return;
            }
            remainder = range.skip_chunk(entries.len(), byte_count);
            let descriptor = state.map(|state| state.descriptor);
            self.outbox.send_message(source, Message::Fetched { stream, first, entries, applied, descriptor });
        }
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::{RegionId, RegionSet};
    use latchdb_stream::{Ballot, Descriptor, Holder, Promise, Record, Reply, Request};

    use super::*;
    use crate::Output;
    use crate::replicator::testing::{build_batch, build_replicator};

    const PEER: ReplicaId = ReplicaId(2);

    /// Returns replica 1 of a region of three, and the descriptor of a stream of replica 0.
    fn build_holder() -> (Replicator, Descriptor) {
        let replicator = build_replicator(&[3]);
        let descriptor = replicator.get_membership().get_genesis_descriptor(RegionId(0));
        (replicator, descriptor)
    }

    /// Syncs every record that `replicator` writes, and returns the promises that it then sends.
    fn collect_promises(replicator: &mut Replicator) -> Vec<Promise> {
        let mut promises = Vec::new();
        while let Some(output) = replicator.poll_output() {
            match output {
                Output::Write { ticket, .. } => replicator.handle_sync(ticket),
                Output::Send {
                    message: Message::Reply(Reply::Promise(promise) | Reply::ForcedPromise { promise, .. }),
                    ..
                } => promises.push(*promise),
                _ => {}
            }
        }
        promises
    }

    fn build_prepare(descriptor: Descriptor, removed: Vec<ReplicaId>, is_last_vote: bool) -> Message {
        let ballot = Ballot { round: 1, proposer: Holder { replica: PEER, incarnation: 1 } };
        let forced =
            (!removed.is_empty()).then(|| Box::new(latchdb_stream::ForcedClose { removed, unapplied_close: None }));
        Message::Request(Request::Prepare { descriptor, ballot, forced, is_last_vote })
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
    fn forced_promise_covers_the_queued_batches_of_a_stream_that_it_does_not_freeze() {
        let (mut replicator, descriptor) = build_holder();
        (1..=2).for_each(|sequence| replicator.receive_entry(PEER, Entry::Batch(build_batch(descriptor, sequence))));
        let mut prepare = build_prepare(descriptor, vec![ReplicaId(0)], false);
        if let Message::Request(Request::Prepare { forced: Some(forced), .. }) = &mut prepare {
            forced.unapplied_close = Some(latchdb_stream::Close {
                descriptor,
                length: 3,
                successor: None,
                loss: None,
                is_unverified: false,
                admitted: Vec::new(),
            });
        }
        replicator.handle_message(PEER, prepare);
        assert!(!replicator.held.is_frozen(descriptor.stream));
        assert_eq!(collect_promises(&mut replicator)[0].length, 2);
    }

    #[test]
    fn batch_after_a_forced_promise_waits_until_some_member_has_it_on_disk() {
        let (mut replicator, descriptor) = build_holder();
        let (stream, mut prepare) = (descriptor.stream, build_prepare(descriptor, vec![ReplicaId(0)], false));
        if let Message::Request(Request::Prepare { forced: Some(forced), .. }) = &mut prepare {
            let close = latchdb_stream::Close {
                descriptor,
                length: 3,
                successor: None,
                loss: None,
                is_unverified: false,
                admitted: Vec::new(),
            };
            forced.unapplied_close = Some(close);
        }
        replicator.handle_message(PEER, prepare);
        (1..=2).for_each(|sequence| replicator.receive_entry(PEER, Entry::Batch(build_batch(descriptor, sequence))));
        for durable_length in [0, 1] {
            replicator.handle_message(PEER, Message::ReportDurableLengths(vec![(stream, durable_length)]));
            replicator.apply_entries(usize::MAX, |_, _| 0);
            assert_eq!(replicator.get_table().get_sequence(stream), durable_length);
        }
    }

    #[test]
    fn refuses_a_snapshot_with_batches_that_its_forced_promise_has_not_covered() {
        let (mut replicator, descriptor) = build_holder();
        let snapshot = [StreamState::new_restored(replicator.get_membership(), RegionId(0), 5)];
        let is_adoptable =
            |replicator: &Replicator| replicator.find_dominating_regions(&snapshot).contains(RegionId(0));
        assert!(is_adoptable(&replicator));
        replicator.handle_message(PEER, build_prepare(descriptor, vec![ReplicaId(0)], false));
        assert!(!is_adoptable(&replicator));
        replicator.handle_message(PEER, Message::ReportDurableLengths(vec![(descriptor.stream, 1)]));
        assert!(is_adoptable(&replicator));
    }

    #[test]
    fn close_of_an_unmirrored_stream_may_be_superseded_once_its_only_log_is_lost() {
        let (mut replicator, genesis) = build_holder();
        let mut descriptor = Descriptor { stream: StreamId::new(ReplicaId(0), 1), generation: 1, ..genesis };
        descriptor.holders[0].incarnation = 1;
        let close = latchdb_stream::Close {
            descriptor,
            length: 3,
            successor: None,
            loss: None,
            is_unverified: false,
            admitted: Vec::new(),
        };
        assert!(replicator.replay_record(Record::Close(close.into())));
        for (now, removed) in [(crate::SECOND, vec![]), (2 * crate::SECOND, vec![ReplicaId(0)])] {
            replicator.remove_members(&removed);
            replicator.set_time(now);
            replicator.run_timers();
            assert_eq!(replicator.closer.list_open_streams().any(|open| *open == descriptor), !removed.is_empty());
        }
    }

    #[test]
    fn forced_ballot_ends_once_its_last_missing_voter_is_removed() {
        let (mut replicator, genesis) = build_holder();
        let mut descriptor = Descriptor { stream: StreamId::new(ReplicaId(0), 1), generation: 1, ..genesis };
        descriptor.holders[0].incarnation = 1;
        let close = latchdb_stream::Close {
            descriptor,
            length: 3,
            successor: None,
            loss: None,
            is_unverified: false,
            admitted: Vec::new(),
        };
        assert!(replicator.replay_record(Record::Close(close.into())));
        for (removed, start) in [(ReplicaId(0), 0), (PEER, 10)] {
            assert!(!replicator.get_table().is_closed(descriptor.stream));
            replicator.remove_members(&[removed]);
            for step in 0..100 {
                replicator.set_time(start * crate::SECOND + step * crate::SECOND / 10);
                replicator.run_timers();
                collect_promises(&mut replicator);
                replicator.apply_entries(usize::MAX, |_, _| 0);
            }
        }
        assert!(replicator.get_table().is_closed(descriptor.stream));
    }

    #[test]
    fn fetches_a_forced_close_whose_sequence_a_queued_batch_has() {
        let (mut replicator, descriptor) = build_holder();
        replicator.handle_message(PEER, build_prepare(descriptor, vec![ReplicaId(0)], false));
        replicator.receive_entry(PEER, Entry::Batch(build_batch(descriptor, 1)));
        collect_promises(&mut replicator);

        replicator.handle_frontier(PEER, &Frontier::from(vec![(descriptor.stream, 1)]));
        assert!(matches!(
            replicator.poll_output(),
            Some(Output::Send { message: Message::Fetch { first: 1, .. }, .. })
        ));
    }

    #[test]
    fn ignores_gossip_that_names_it_as_removed() {
        let (mut replicator, _) = build_holder();
        let removed = vec![ReplicaId(0)..ReplicaId(3)];
        let gossip = Gossip { removed, ..*crate::fetch::gossip::build_gossip(&replicator.view) };
        replicator.handle_message(PEER, Message::Gossip(gossip.into()));
        assert_eq!(replicator.get_membership().list_removed(), []);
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
