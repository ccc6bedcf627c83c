//! Connects the parts of the protocol, and routes messages and timers to them.

use bytes::Bytes;
use latchdb_command::{Frontier, RegionId, RegionSet, ReplicaId, StreamId, Timestamp};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::broadcast::Broadcaster;
use crate::cache::BatchCache;
use crate::catch_up::CatchUp;
use crate::clock::{HybridClock, Micros};
use crate::closer::Closer;
use crate::context::{Context, MILLISECOND, SECOND};
use crate::detector::{FailureDetector, send_probes};
use crate::entry::{Batch, Descriptor, Entry, Holder};
use crate::holder::{HeldStreams, Record};
use crate::inbox::Inbox;
use crate::membership::Membership;
use crate::message::{Gossip, Message, PeerStatus};
use crate::origin::{Origin, Refusal};
use crate::outbox::{Outbox, Output, SyncTicket};
use crate::repair::{FetchReply, PeerProgress, Repairer, build_gossip_reply};
use crate::report::ReplicationCounters;
use crate::settings::ReplicationSettings;
use crate::table::{StreamState, StreamTable};
use crate::truncation::Truncator;
use crate::watermark::Scope;

/// How long a replica may apply without a break before it stops holding seals back, and before it sheds updates.
const PROMISE_TIMEOUT: Micros = 100 * MILLISECOND;
const BACKLOG_TIMEOUT: Micros = 500 * MILLISECOND;
const LOG_RETRY_INTERVAL: Micros = SECOND;
/// A longer interval between two timer runs means that this process was paused.
const STALL_THRESHOLD: Micros = 300 * MILLISECOND;
/// Spreads retirements so that a region writes about one every two seconds.
const RETIREMENT_INTERVAL_PER_MEMBER: Micros = 500 * MILLISECOND;

pub struct ReplicatorOptions {
    pub replica: ReplicaId,
    pub membership: Membership,
    /// The number of regions at the cluster's genesis.
    pub initial_region_count: usize,
    pub may_vote_on_genesis: bool,
    pub settings: ReplicationSettings,
    pub seed: [u8; 32],
    pub wall_clock: Timestamp,
}

/// A log that cannot be written.
struct LogFailure {
    retry_at: Micros,
    /// The record whose sync ends the failure.
    probe_ticket: Option<SyncTicket>,
}

/// The replication protocol of one process.
///
/// In each turn, call `set_time`, the `handle_*` methods, `apply_entries`, optionally `append_batch`, `run_timers`, and
/// `poll_output` until `None`.
pub struct Replicator {
    context: Context,
    origin: Origin,
    held: HeldStreams,
    closer: Closer,
    broadcaster: Broadcaster,
    inbox: Inbox,
    cache: BatchCache,
    repairer: Repairer,
    catch_up: CatchUp,
    truncator: Truncator,
    log_failure: Option<LogFailure>,
    /// Heartbeats may exceed the log limit, so that seals continue, but only by half. The mirrors then close the stream.
    is_log_overfull: bool,
    /// The record of the newest removal, until it is synced.
    removal_ticket: Option<SyncTicket>,
    /// The applied bytes of this region when a majority of it was last reachable.
    majority_bytes: Option<u64>,
    /// Since when `apply_entries` has always left work.
    backlogged_since: Option<Micros>,
    next_timer_at: Micros,
    next_retirement_at: Micros,
    counters: ReplicationCounters,
}

impl Replicator {
    pub fn new(options: ReplicatorOptions, now: Micros) -> Replicator {
        let mut random = ChaCha8Rng::from_seed(options.seed);
        let incarnation = random.random_range(1..=u64::MAX);
        let mut context = Context {
            now,
            replica: options.replica,
            region: options.membership.get_region(options.replica),
            status: PeerStatus {
                incarnation,
                active_generation: 0,
                can_vote: true,
                can_mirror: true,
                is_leaving: false,
            },
            settings: options.settings,
            table: StreamTable::new(&options.membership, options.initial_region_count),
            membership: options.membership,
            grids: Vec::new(),
            checkpoint: Frontier::default(),
            checkpoint_urgent_until: 0,
            detector: FailureDetector::default(),
            outbox: Outbox::new(options.replica),
            random,
        };
        context.update_grids();
        let mut broadcaster = Broadcaster::default();
        broadcaster.update_membership(&context);
        Replicator {
            context,
            origin: Origin::new(HybridClock::new(options.wall_clock, now)),
            held: HeldStreams::new(options.may_vote_on_genesis),
            closer: Closer::default(),
            broadcaster,
            inbox: Inbox::default(),
            cache: BatchCache::default(),
            repairer: Repairer::default(),
            catch_up: CatchUp::new(now),
            truncator: Truncator::default(),
            log_failure: None,
            is_log_overfull: false,
            removal_ticket: None,
            majority_bytes: None,
            backlogged_since: None,
            next_timer_at: now,
            next_retirement_at: now,
            counters: ReplicationCounters::default(),
        }
    }

    /// Loads a record from the log of an earlier process. Returns `false` if it is malformed.
    pub fn replay_record(&mut self, record: Record) -> bool {
        if !self.context.membership.is_valid_record(&record) {
            return false;
        }
        match record {
            Record::Removed(removed) => self.remove_members(&removed),
            Record::Probe => {}
            record => {
                self.inbox.schedule_stream(record.get_position().0);
                self.held.apply_record(record);
            }
        }
        true
    }

    pub fn set_time(&mut self, now: Micros) {
        self.context.now = self.context.now.max(now);
    }

    pub fn get_table(&self) -> &StreamTable {
        &self.context.table
    }

    pub fn get_membership(&self) -> &Membership {
        &self.context.membership
    }

    pub fn get_incarnation(&self) -> u64 {
        self.context.status.incarnation
    }

    pub fn get_counters(&self) -> ReplicationCounters {
        self.counters
    }

    /// Returns the size of the untruncated batches of own and mirrored streams.
    pub fn get_held_bytes(&self) -> usize {
        self.held.get_byte_count(|_| true)
    }

    /// Returns the size of the received batches that are not yet applied.
    pub fn get_inbox_bytes(&self) -> usize {
        self.inbox.get_byte_count()
    }

    /// Returns `None` for a replica that is not probed.
    pub fn is_reachable(&self, replica: ReplicaId) -> Option<bool> {
        (replica == self.context.replica || self.context.detector.is_probed(replica))
            .then(|| self.context.is_live(replica))
    }

    /// Returns the incarnation of `replica` if it is reachable.
    pub fn find_incarnation(&self, replica: ReplicaId) -> Option<u64> {
        self.context.get_live_status(replica).map(|status| status.incarnation)
    }

    pub fn is_serving(&self) -> bool {
        self.catch_up.is_serving()
    }

    /// Whether `apply_entries` may have more to do.
    pub fn has_applicable_entries(&self) -> bool {
        self.inbox.has_work()
    }

    /// Whether this replica cannot apply batches as fast as the cluster commits them.
    pub fn is_backlogged(&self) -> bool {
        self.backlogged_since.is_some_and(|since| self.context.now > since + BACKLOG_TIMEOUT)
    }

    pub fn has_single_failure_group(&self) -> bool {
        self.context.has_single_failure_group()
    }

    /// Whether this process has run long enough for `is_reachable` to be meaningful.
    pub fn has_probed_peers(&self) -> bool {
        self.catch_up.has_waited_for_peers(self.context.now)
    }

    pub fn is_fetching(&self) -> bool {
        self.repairer.is_fetching()
    }

    /// Adds replicas, each with its region and failure group. A new region comes with three failure groups at once.
    pub fn add_members<'a>(&mut self, members: impl IntoIterator<Item = (RegionId, &'a str)>) {
        for (region, failure_group) in members {
            self.context.membership.add_member(region, failure_group);
        }
        self.context.table.add_regions(&self.context.membership);
        self.context.update_grids();
        self.broadcaster.update_membership(&self.context);
    }

    /// Removes replicas for good. Streams that only they could have closed are closed by all remaining members.
    pub fn remove_members(&mut self, replicas: &[ReplicaId]) {
        if replicas.iter().filter(|&&replica| self.context.membership.remove_member(replica)).count() > 0 {
            self.context.update_grids();
            self.broadcaster.update_membership(&self.context);
            // This replica may now have one of the last copies of what the removed ones stored.
            self.context.request_checkpoint();
            self.write_removals();
            self.context.outbox.push_output(Output::MembershipChanged);
        }
    }

    fn write_removals(&mut self) {
        let record = Record::Removed(self.context.membership.list_removed());
        self.removal_ticket = Some(self.context.outbox.write_record(record));
    }

    /// Whether the log has every removal that this replica knows of.
    pub fn are_removals_durable(&self) -> bool {
        self.removal_ticket.is_none()
    }

    pub fn handle_disconnect(&mut self, peer: ReplicaId) {
        self.context.detector.handle_disconnect(peer, self.context.now);
    }

    /// Reports that the records up to `ticket` are on disk, except those whose failure was reported.
    pub fn handle_sync(&mut self, ticket: SyncTicket) {
        if self.log_failure.take_if(|failure| failure.probe_ticket.is_some_and(|probe| probe <= ticket)).is_some() {
            self.context.status.can_vote = true;
            if self.removal_ticket.is_some() {
                self.write_removals();
            }
        }
        self.removal_ticket.take_if(|removal| self.log_failure.is_none() && *removal <= ticket);
        self.context.outbox.handle_sync(ticket);
        self.deliver_loopback();
    }

    /// Reports that a write or sync of the log failed. The disk may now lack records that memory has, which is what a
    /// restart can cause too, so the replica continues as a new incarnation.
    pub fn handle_sync_failure(&mut self) {
        self.context.outbox.handle_sync_failure();
        self.origin.abandon_stream(&mut self.context);
        self.context.status.incarnation = self.context.random.random_range(1..=u64::MAX);
        self.context.status.can_vote = false;
        self.log_failure = Some(LogFailure { retry_at: self.context.now + LOG_RETRY_INTERVAL, probe_ticket: None });
    }

    /// Reports that a checkpoint at `frontier` is on disk.
    pub fn handle_checkpoint(&mut self, frontier: Frontier) {
        self.context.checkpoint = frontier;
    }

    /// Whether the protocol is waiting for a checkpoint of this replica.
    pub fn is_checkpoint_urgent(&self) -> bool {
        self.context.now < self.context.checkpoint_urgent_until
    }

    /// `source` has the same members as this replica, or fewer.
    pub fn handle_message(&mut self, source: ReplicaId, message: Message) {
        if !self.context.membership.is_valid_message(&message) {
            tracing::warn!(source = source.0, "dropped an invalid peer message");
        } else if self.context.membership.is_member(source) {
            self.dispatch_message(source, message);
            self.deliver_loopback();
        }
    }

    fn deliver_loopback(&mut self) {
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
                    context.detector.handle_reply(source, sent_at, status);
                }
            }
            Message::Append { descriptor, committed, batch } => {
                self.held.handle_append(context, descriptor, committed, batch);
                self.inbox.schedule_stream(descriptor.stream);
            }
            Message::Appended { stream, sequence } => {
                for batch in self.origin.handle_appended(context, source, stream, sequence) {
                    self.held.raise_committed(stream, batch.sequence);
                    self.inbox.prioritize_stream(stream);
                    self.broadcaster.publish_entry(context, Entry::Batch(batch));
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
                    self.receive_entry(source, entry);
                }
                if let Some((stream, sequence)) = commit {
                    self.held.raise_committed(stream, sequence);
                    self.inbox.schedule_stream(stream);
                    self.check_gap(source, stream, sequence);
                }
            }
            Message::Forward { entries } => {
                for entry in entries {
                    self.broadcaster.forward_entry(&entry);
                    self.receive_entry(source, entry);
                }
            }
            Message::Relay { entries, rank } => {
                for entry in entries {
                    let stream = entry.get_stream();
                    self.broadcaster.relay_entry(&self.context, entry.clone(), rank);
                    self.receive_entry(source, entry);
                    self.repairer.mark_relayed(stream);
                }
            }
            Message::Prepare { descriptor, ballot, removed } => {
                self.remove_members(&removed);
                self.held.handle_prepare(&mut self.context, descriptor, ballot, !removed.is_empty());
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
            Message::Accept { ballot, value } => self.held.handle_accept(context, ballot, value),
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
            Message::RequestAdmission { descriptor, watermark } => {
                // A replica that lags would hold back every seal.
                if watermark >= self.closer.get_expected_marks(Scope::Global, context.now).watermark {
                    self.origin.admit_stream(context, descriptor);
                }
            }
            Message::Gossip(gossip) => self.handle_gossip(source, *gossip),
            Message::Fetch { stream, first, last, committed, max_bytes } => {
                self.held.raise_committed(stream, committed);
                self.inbox.schedule_stream(stream);
                let reply = self.build_fetch_reply(stream, first, last, max_bytes as usize);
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

    fn receive_entry(&mut self, source: ReplicaId, entry: Entry) {
        let (stream, sequence) = (entry.get_stream(), entry.get_sequence());
        match &entry {
            Entry::Close(close) => self.held.record_close(&mut self.context, close),
            Entry::Batch(batch) if self.context.is_local(stream.get_origin()) => self.origin.observe_watermarks(batch),
            Entry::Batch(_) => {}
        }
        self.inbox.insert_entry(&self.context, entry);
        self.check_gap(source, stream, sequence);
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

    fn handle_gossip(&mut self, source: ReplicaId, gossip: Gossip) {
        self.remove_members(&gossip.removed);
        self.handle_frontier(source, &gossip.frontier);
        if gossip.reply_request.is_some() || gossip.is_blocked {
            let reply = build_gossip_reply(&self.context, &gossip);
            self.context.outbox.send_message(source, Message::Gossip(reply));
        }
        self.repairer.record_progress(self.context.now, source, gossip.region_bytes);
        if gossip.reply_to == Some(self.context.status.incarnation) {
            self.catch_up.record_frontier(&self.context, source, gossip.frontier);
        }
    }

    fn build_fetch_reply(&self, stream: StreamId, first: u64, last: u64, max_bytes: usize) -> Message {
        let state = self.context.table.get_stream(stream);
        let find_entry = |sequence: u64| {
            let close = state.and_then(|state| state.close).filter(|close| close.length + 1 == sequence);
            (close.map(|close| Entry::Close(Box::new(close))))
                .or_else(|| self.cache.get_batch(stream, sequence).cloned().map(Entry::Batch))
                .or_else(|| self.held.get_committed_entry(stream, sequence))
                .or_else(|| self.inbox.get_entry(stream, sequence).cloned())
        };
        let mut byte_count = 0;
        let mut entries = Vec::new();
        for entry in (first..=last).map_while(find_entry) {
            byte_count += entry.get_size();
            entries.push(entry);
            if byte_count >= max_bytes {
                break;
            }
        }
        let applied = state.map_or(0, StreamState::get_batch_count);
        Message::Fetched { stream, first, entries, applied, descriptor: state.map(|state| state.descriptor) }
    }

    /// Applies about `max_bytes` of entries to the stream table, and passes each to `visit` with its region. The caller
    /// joins the payloads into its state before it reads the table again.
    pub fn apply_entries(&mut self, max_bytes: usize, mut visit: impl FnMut(RegionId, Entry)) {
        let mut byte_count = 0;
        while byte_count < max_bytes
            && let Some(entry) = self.inbox.pop_applicable_entry(&self.context, &self.held)
        {
            byte_count += entry.get_size();
            self.context.table.apply_entry(&entry, &self.context.membership);
            let region = self.context.membership.get_stream_region(entry.get_stream());
            match &entry {
                Entry::Batch(batch) => self.cache_batch(region, batch),
                Entry::Close(_) => self.counters.closed_streams += 1,
            }
            visit(region, entry);
        }
        self.context.table.refresh_watermarks();
        self.backlogged_since = self.inbox.has_work().then(|| self.backlogged_since.unwrap_or(self.context.now));
        self.origin.is_promising_ahead = !self.inbox.get_paused_regions().is_empty()
            || self.backlogged_since.is_some_and(|since| self.context.now > since + PROMISE_TIMEOUT);
    }

    fn cache_batch(&mut self, region: RegionId, batch: &Batch) {
        self.cache.insert_batch(region, batch.clone(), self.context.settings.cache_bytes_per_region);
    }

    /// Returns the regions in which this replica is so far behind that it needs a state delta.
    pub fn find_lagging_regions(&self) -> RegionSet {
        self.repairer.find_lagging_regions(&self.context)
    }

    /// Returns the peers that gossiped recently.
    pub fn list_peer_progress(&self) -> impl Iterator<Item = &PeerProgress> {
        self.repairer.list_peer_progress()
    }

    /// Stops applying the streams of `regions`, and resumes all others.
    pub fn set_paused_regions(&mut self, regions: RegionSet) {
        self.inbox.set_paused_regions(regions, &self.held);
    }

    /// Takes over the positions in `regions` from the table of a snapshot that is fully installed.
    pub fn adopt_streams(&mut self, streams: &[StreamState], regions: RegionSet) {
        self.context.table.adopt_streams(streams, regions);
        self.set_paused_regions(self.inbox.get_paused_regions());
    }

    fn is_own_region_paused(&self) -> bool {
        self.inbox.get_paused_regions().contains(self.context.region)
    }

    /// Returns why no batch with updates may be appended, if that is so.
    pub fn find_refusal(&self) -> Option<Refusal> {
        let context = &self.context;
        if self.log_failure.is_some() {
            Some(Refusal::LogFailed)
        } else if context.status.is_leaving {
            Some(Refusal::Leaving)
        } else if !self.catch_up.is_serving() || self.is_own_region_paused() {
            Some(Refusal::CatchingUp)
        } else if self.origin.is_unmirrored() {
            Some(Refusal::SingleFailureGroup)
        } else if !self.origin.has_mirror(context) {
            Some(Refusal::NoMirror)
        } else if self.is_minority_backlog_full() {
            Some(Refusal::MinorityBacklog)
        } else if self.held.get_byte_count(|origin| origin == context.replica) > context.settings.log_limit_bytes / 3 {
            Some(Refusal::LogFull)
        } else {
            None
        }
    }

    fn get_own_region_bytes(&self) -> u64 {
        self.context.table.get_region_bytes()[usize::from(self.context.region.0)]
    }

    fn is_minority_backlog_full(&self) -> bool {
        let limit = self.context.settings.minority_backlog_bytes;
        self.majority_bytes.is_some_and(|bytes| self.get_own_region_bytes() > bytes + limit)
    }

    /// Whether the next batch may carry updates to the sealable keys of `scope`.
    pub fn is_admitted(&self, scope: Scope) -> bool {
        self.origin.is_admitted(&self.context, scope)
    }

    /// Whether this replica has shown a watermark that it has not reached, and therefore accepts no sealable update.
    pub fn is_behind_promise(&self) -> bool {
        Scope::BOTH.into_iter().any(|scope| self.origin.is_behind_promise(&self.context, scope))
    }

    /// Returns when `append_batch` may be called, or `None` until earlier batches commit.
    pub fn get_append_time(&self) -> Option<Micros> {
        self.origin.get_append_time(&self.context)
    }

    /// Appends `payload`, which was validated with no call to `apply_entries` or `adopt_streams` since. Returns the
    /// position to pass to `StreamTable::get_batch_outcome`.
    pub fn append_batch(&mut self, payload: Bytes, has_sealable_update: bool) -> (StreamId, u64) {
        let position = self.origin.append_batch(&mut self.context, payload, has_sealable_update);
        self.deliver_loopback();
        position
    }

    fn get_heartbeat_time(&self) -> Option<Micros> {
        // The source of a state delta must dominate this region's streams, so this one holds still meanwhile.
        let is_silent = self.is_own_region_paused() || self.context.status.is_leaving || self.is_log_overfull;
        self.origin.get_heartbeat_time(&self.context).filter(|_| !is_silent)
    }

    pub fn run_timers(&mut self) {
        if self.context.now >= self.next_timer_at {
            self.run_periodic_work();
        }
        if self.get_heartbeat_time().is_some_and(|time| time <= self.context.now) {
            self.origin.append_batch(&mut self.context, Bytes::new(), false);
        }
        self.origin.hedge_batches(&mut self.context);
        self.deliver_loopback();
        self.broadcaster.flush_frames(&mut self.context, self.origin.get_primary_mirror());
    }

    fn run_periodic_work(&mut self) {
        let is_current =
            self.catch_up.is_caught_up() && self.inbox.get_paused_regions().is_empty() && !self.is_backlogged();
        let own_region_bytes = self.get_own_region_bytes();
        let context = &mut self.context;
        let stall = context.now - self.next_timer_at;
        if stall > STALL_THRESHOLD {
            context.detector.handle_local_stall(stall, context.now);
        }
        self.next_timer_at = context.now + context.settings.timer_interval_ms * MILLISECOND;
        if let Some(failure) = self
            .log_failure
            .as_mut()
            .filter(|failure| failure.probe_ticket.is_none() && context.now >= failure.retry_at)
        {
            failure.probe_ticket = Some(context.outbox.write_record(Record::Probe));
        }
        let (held_bytes, limit_bytes) = (self.held.get_byte_count(|_| true), context.settings.log_limit_bytes);
        let is_log_full = held_bytes > limit_bytes;
        self.is_log_overfull = held_bytes > limit_bytes.saturating_add(limit_bytes / 2);
        context.status.can_mirror = !context.status.is_leaving && !is_log_full;
        if context.membership.is_majority(context.region, |member| context.is_live(member))
            || !self.catch_up.is_serving()
        {
            self.majority_bytes = None;
        } else {
            self.majority_bytes.get_or_insert(own_region_bytes);
        }

        let relays = self.broadcaster.list_probed_relays();
        let partners: Vec<ReplicaId> = self.closer.list_open_streams().flat_map(Descriptor::list_replicas).collect();
        let neighbors = self.broadcaster.list_neighbors(context);
        send_probes(context, &partners, &neighbors, &relays);
        if context.status.is_leaving && !self.origin.has_uncommitted_batches() {
            self.origin.abandon_stream(context);
        }
        if self.catch_up.is_caught_up() || self.origin.get_descriptor().is_some() {
            self.origin.maintain_stream(context, &self.held);
        }
        self.origin.retransmit_batches(context);
        self.closer.run_timers(context, &self.held, &mut self.origin, is_current);
        if is_current {
            self.origin.request_admission(context);
        }
        if context.now >= self.next_retirement_at {
            let member_count = context.membership.get_region_members(context.region).len() as u64;
            self.next_retirement_at = context.draw_deadline(RETIREMENT_INTERVAL_PER_MEMBER * member_count);
            self.origin.retire_closed_streams(context);
            self.broadcaster.prune_closed_streams(context);
        }

        self.repairer.send_gossip(context, &relays, self.inbox.is_blocked());
        self.repairer.run_timers(context, &mut self.inbox, &self.held);
        let has_unclosed_streams = self.closer.list_open_streams().any(|open| !context.is_running(open.holders[0]));
        self.catch_up.run_timers(context, &relays, has_unclosed_streams);
        self.truncator.run_timers(context, &mut self.held);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.context.outbox.pop_output()
    }

    pub fn get_next_deadline(&self) -> Micros {
        let deadlines = [
            self.get_heartbeat_time(),
            self.origin.get_hedge_time(),
            self.broadcaster.get_deadline(&self.context),
            self.inbox.has_work().then_some(0),
        ];
        deadlines.into_iter().flatten().fold(self.next_timer_at, Micros::min)
    }

    /// Stops accepting updates and new streams to mirror, and lets the mirrors close this replica's stream.
    pub fn begin_shutdown(&mut self) {
        self.context.status.is_leaving = true;
        self.context.status.can_mirror = false;
    }

    /// Whether a stream of this replica is open, and a mirror that is not leaving could close it now.
    pub fn is_handover_pending(&self) -> bool {
        let context = &self.context;
        let find_voter = |mirror: &Holder| context.get_live_status(mirror.replica).filter(|status| status.can_vote);
        let mut streams = self.closer.list_open_streams().copied().chain(self.origin.get_descriptor());
        streams.any(|Descriptor { holders: [origin, mirrors @ ..], .. }| {
            let has_quorum = mirrors.iter().any(|&mirror| context.is_running(mirror))
                || mirrors.iter().all(|mirror| find_voter(mirror).is_some());
            let has_proposer = mirrors.iter().filter_map(find_voter).any(|status| !status.is_leaving);
            origin.replica == context.replica && has_quorum && has_proposer
        })
    }

    /// Returns a holder whose state makes it unsafe to stop this replica: their stream could not be closed without it.
    pub fn find_restart_blocker(&self) -> Option<ReplicaId> {
        let shared = self.closer.list_open_streams().filter(|open| open.find_holder(self.context.replica).is_some());
        let mut others = shared.flat_map(|open| open.holders).filter(|holder| holder.replica != self.context.replica);
        others.find(|&holder| !self.context.is_running(holder)).map(|holder| holder.replica)
    }
}
