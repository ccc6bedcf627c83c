//! Waits until this replica has applied every update that any member validated under an older catalog.
//!
//! A watermark cannot tell that, because a cut-off pair of replicas commits updates on a stream that is not counted. So
//! every member syncs the catalog, and then reports every open stream that it holds. Each of those must be applied
//! through its `Close`, or through the last batch that its origin had appended when it reported.
//!
//! No stream is missed, even if one disk is lost: a stream carries updates only after a mirror has synced its empty first
//! batch. That mirror either reports the stream, or has given the catalog to the origin with its reply.
//! An origin omits a stream that it has abandoned before such a reply, since it may reach no mirror that could close it.
//!
//! If both disks are lost, the members that found the two unreachable report that pair. The barrier then waits until one of the
//! two has reported from the log that it had, or until the loss record of their stream is closed.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, ReplicaId, StreamId};
use latchdb_replication::{MILLISECOND, MemberPoll, Micros};
use latchdb_stream::{Holder, LogId, ProcessTag};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::report_requests::RequestSender;
use crate::outbox::Outbox;
use crate::state::ReplicatedState;
use crate::wire::{OldEventCheck, PairReport, PeerMessage, StreamReport};

/// How long a barrier that has every report waits for a reported stream to enter the stream table.
const UNKNOWN_STREAM_TIMEOUT: Micros = 3_000 * MILLISECOND;
/// The number of its earlier processes that a member reports.
const MAX_REPORTED_PROCESS_COUNT: usize = 16;

/// Covers the catalog version of this replica at its creation, and every update that was acknowledged before then.
pub(super) struct Barrier {
    poll: MemberPoll,
    catalog_version: u32,
    old_event_check: Option<OldEventCheck>,
    /// The join of the reported frontiers.
    frontier: Frontier,
    /// The last batch to wait for in each reported stream. It is `u64::MAX` until the origin reports.
    last_sequences: BTreeMap<StreamId, u64>,
    exposed_pairs: BTreeSet<[Holder; 2]>,
    /// The `PairReport::incarnations` of each reporter.
    incarnations: BTreeMap<ReplicaId, Vec<u64>>,
    sender: RequestSender,
    /// When a poll first found the report of every member.
    all_reported_at: Option<Micros>,
}

impl Barrier {
    /// With `old_event_check`, each peer reports only once it passes that check.
    pub fn new(state: &ReplicatedState, random: &mut ChaCha8Rng, old_event_check: Option<OldEventCheck>) -> Barrier {
        Barrier {
            poll: MemberPoll::new(random.random()),
            catalog_version: state.get_catalog().get_version(),
            old_event_check,
            frontier: Frontier::default(),
            last_sequences: BTreeMap::new(),
            exposed_pairs: BTreeSet::new(),
            incarnations: BTreeMap::new(),
            sender: RequestSender::default(),
            all_reported_at: None,
        }
    }

    /// Whether the catalog has changed since the barrier was created.
    pub fn is_outdated(&self, state: &ReplicatedState) -> bool {
        self.catalog_version != state.get_catalog().get_version()
    }

    /// Whether a reported stream is still unknown `UNKNOWN_STREAM_TIMEOUT` after the last report. If only one disk had its
    /// first batch, and is lost, no replica ever closes it. A new barrier gets no report of such a stream, nor of an exposed
    /// pair that has been repaired.
    pub fn has_unknown_stream_timed_out(&self, state: &ReplicatedState) -> bool {
        let is_unknown = |(&stream, &sequence): (&StreamId, &u64)| {
            state.get_table().get_stream(stream).is_none() && !state.is_decided((stream, sequence))
        };
        self.all_reported_at.is_some_and(|time| state.get_time() >= time + UNKNOWN_STREAM_TIMEOUT)
            && (self.last_sequences.iter().any(is_unknown) || self.list_unreported_pairs().next().is_some())
    }

    /// Returns the exposed pairs of which neither member has reported from a log with the records of its named process.
    fn list_unreported_pairs(&self) -> impl Iterator<Item = &[Holder; 2]> {
        let has_reported = |process: &Holder| {
            let is_match = |&incarnation: &u64| {
                let has_tag = |tag| ProcessTag::from_incarnation(incarnation).is_some_and(|own| own.includes_tag(tag));
                LogId::from_incarnation(incarnation) == LogId::from_incarnation(process.incarnation)
                    && ProcessTag::from_incarnation(process.incarnation).is_none_or(has_tag)
            };
            self.incarnations.get(&process.replica).is_some_and(|incarnations| incarnations.iter().any(is_match))
        };
        self.exposed_pairs.iter().filter(move |pair| !pair.iter().any(has_reported))
    }

    /// Whether the reports of this barrier have passed a check of the same groups as `check`.
    pub fn has_same_groups(&self, check: Option<&OldEventCheck>) -> bool {
        let get_groups =
            |check: Option<&OldEventCheck>| check.map(|check| check.group_indexes.clone()).unwrap_or_default();
        get_groups(self.old_event_check.as_ref()) == get_groups(check)
    }

    pub fn handle_report(&mut self, source: ReplicaId, barrier_id: u64, report: &StreamReport, pairs: &PairReport) {
        if barrier_id != self.poll.get_round_id() {
            return;
        }
        if self.poll.insert_reply(source, ()) {
            self.frontier.join(&report.frontier);
            self.exposed_pairs.extend(&pairs.exposed_pairs);
            self.incarnations.insert(source, pairs.incarnations.clone());
            for &stream in report.held_streams.iter().chain(report.last_appended.iter().map(|(stream, _)| stream)) {
                self.last_sequences.entry(stream).or_insert(u64::MAX);
            }
        }
        // An origin reports again if a mirror has named a stream that was opened after its first report.
        if let Some((stream, sequence)) = report.last_appended {
            self.last_sequences.entry(stream).and_modify(|last| *last = sequence.min(*last));
        }
    }

    /// Sends the requests that are due. Returns the replicas whose report or batches are missing: none once complete.
    pub fn poll_awaited_replicas(&mut self, state: &ReplicatedState, outbox: &mut Outbox) -> BTreeSet<ReplicaId> {
        let (own_id, membership) = (state.get_id(), state.get_membership());
        if let Some(report) = build_report(state, outbox) {
            self.handle_report(own_id, self.poll.get_round_id(), &report, &build_pair_report(state));
        }
        if self.poll.has_all_replies(membership.list_members()) {
            self.all_reported_at.get_or_insert(state.get_time());
        }
        let last_positions = self.last_sequences.iter().map(|(&stream, &sequence)| (stream, sequence));
        let origins = (last_positions.chain(self.frontier.get_positions().iter().copied()))
            .filter(|&position| !state.is_decided(position))
            .map(|(stream, _)| stream.get_origin())
            .chain(self.list_unreported_pairs().flatten().map(|process| process.replica))
            .filter(|&replica| membership.is_known(replica));
        let awaited: BTreeSet<_> =
            membership.list_members().filter(|&member| !self.poll.has_reply(member)).chain(origins).collect();
        let peers =
            Vec::from_iter(awaited.iter().copied().filter(|&peer| peer != own_id && membership.is_member(peer)));
        self.sender.send_requests(state, outbox, peers, &mut self.poll, || self.old_event_check.clone());
        awaited
    }
}

/// Whether this replica may have lost a stream that only one other disk had, and its peers need time to notice that.
fn is_log_loss_recent(state: &ReplicatedState) -> bool {
    let replicator = state.get_replicator();
    let process = Holder { replica: state.get_id(), incarnation: replicator.get_incarnation() };
    let mut streams = state.get_table().get_streams().iter();
    !replicator.has_probed_peers()
        && (!replicator.is_caught_up() || streams.any(|stream| stream.descriptor.has_lost_log(process)))
}

/// Returns `None`, and logs the catalog, while that is not on disk.
fn build_report(state: &ReplicatedState, outbox: &mut Outbox) -> Option<StreamReport> {
    (outbox.sync_catalog(state.get_catalog()) && !is_log_loss_recent(state)).then(|| {
        let held_streams =
            state.get_replicator().get_held_streams().list_streams().chain(state.get_pair_status().loss_record);
        let may_have_updates = |&stream: &StreamId| {
            !state.get_table().is_closed(stream) && !state.get_replicator().has_abandoned_empty_stream(stream)
        };
        StreamReport {
            frontier: state.get_visible_frontier(),
            held_streams: held_streams.filter(may_have_updates).collect(),
            last_appended: state.get_replicator().get_last_appended(),
        }
    })
}

fn build_pair_report(state: &ReplicatedState) -> PairReport {
    PairReport {
        exposed_pairs: state.get_pair_status().list_exposed_pairs(),
        incarnations: state.get_replicator().list_incarnations().take(1 + MAX_REPORTED_PROCESS_COUNT).collect(),
    }
}

/// Answers a request of the barrier `id` if it can. The request is repeated otherwise.
pub(super) fn send_stream_report(state: &ReplicatedState, outbox: &mut Outbox, requester: ReplicaId, id: u64) {
    if let Some(report) = build_report(state, outbox) {
        let message = PeerMessage::ReportStreams2 { id, report, pairs: build_pair_report(state) };
        outbox.send_message(state, requester, message);
    }
}
