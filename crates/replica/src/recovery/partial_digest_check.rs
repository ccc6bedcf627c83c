//! Compares the digests of the idle keyspaces while a few updates, such as the heartbeats of a sink, change the others.
//!
//! The frontiers are then never equal. Instead, a peer reports its digest once it has joined the requester's frontier, and the
//! requester compares it once it has joined the peer's, if its idle keyspaces are still unchanged. Each then has every
//! update to them that the other had, so their states are equal.

use std::collections::BTreeMap;

use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::{MemberPoll, Micros, SECOND};
use latchdb_store::ScanId;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use serde::{Deserialize, Serialize};

use crate::monitoring::alarms::Alarms;
use crate::outbox::Outbox;
use crate::recovery::digest_check::{IDLE_PERIOD, select_peers};
use crate::recovery::divergence::DivergenceMonitor;
use crate::recovery::sample_check::count_losses;
use crate::state::ReplicatedState;
use crate::wire::PeerMessage;
use crate::wire::encoding::encode_value;

const ROUND_INTERVAL: Micros = SECOND;
/// With more changes in one `IDLE_PERIOD`, no scan runs, because it would delay updates and eviction.
const MAX_CHANGE_COUNT: u64 = 1000;

/// Only digests with equal scopes are comparable.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct DigestScope {
    catalog_version: u32,
    loss_count: u64,
    /// The keyspaces that have changed in the last `IDLE_PERIOD`.
    excluded_indexes: Vec<u32>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PartialDigestQuery {
    round_id: u64,
    scope: DigestScope,
    frontier: Frontier,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PartialDigestReport {
    round_id: u64,
    digest: u128,
    frontier: Frontier,
}

enum DigestProgress {
    Scanning(ScanId),
    Finished(u128),
}

struct PartialDigest {
    scope: DigestScope,
    /// The result of `count_included_changes` at the start of the scan.
    change_count: u64,
    progress: DigestProgress,
}

/// Returns a number that increases with every change to the store outside the values of `excluded_indexes`.
fn count_included_changes(state: &ReplicatedState, excluded_indexes: &[u32]) -> u64 {
    let excluded =
        state.get_store().list_change_counts().into_iter().filter(|(index, _)| excluded_indexes.contains(index));
    excluded.fold(state.get_store().get_version(), |version, (_, count)| version.wrapping_sub(count))
}

impl PartialDigest {
    fn is_current(&self, state: &ReplicatedState) -> bool {
        self.scope.catalog_version == state.get_catalog().get_version()
            && self.scope.loss_count == count_losses(state)
            && self.change_count == count_included_changes(state, &self.scope.excluded_indexes)
            && state.get_store().get_cold_damage().is_none()
    }
}

pub(crate) struct PartialDigestChecker {
    own: Option<PartialDigest>,
    /// `Store::get_version` and `Store::list_change_counts` at the start of the current `IDLE_PERIOD`.
    period_start: (u64, BTreeMap<u32, u64>),
    period_end_at: Micros,
    poll: MemberPoll<PartialDigestReport>,
    /// Whether the last round has found a difference, so that the next one asks every reachable peer.
    is_vote: bool,
    /// The last query of each peer that is not answerable yet.
    waiting_queries: BTreeMap<ReplicaId, PartialDigestQuery>,
    mismatch_count: u64,
    random: ChaCha8Rng,
}

impl PartialDigestChecker {
    pub fn new(random: ChaCha8Rng) -> PartialDigestChecker {
        PartialDigestChecker {
            own: None,
            period_start: Default::default(),
            period_end_at: 0,
            poll: MemberPoll::default(),
            is_vote: false,
            waiting_queries: BTreeMap::new(),
            mismatch_count: 0,
            random,
        }
    }

    pub fn get_mismatch_count(&self) -> u64 {
        self.mismatch_count
    }

    pub fn handle_query(&mut self, source: ReplicaId, query: PartialDigestQuery) {
        if self.own.as_ref().is_some_and(|own| own.scope == query.scope) {
            self.waiting_queries.insert(source, query);
        }
    }

    pub fn handle_report(&mut self, source: ReplicaId, report: PartialDigestReport) {
        self.poll.record_reply(source, report.round_id, report);
    }

    pub fn has_work(&self, state: &ReplicatedState) -> bool {
        matches!(self.own, Some(PartialDigest { progress: DigestProgress::Scanning(scan), .. })
            if !state.get_store().is_scan_waiting(scan))
    }

    pub fn run_turn(&mut self, state: &mut ReplicatedState) {
        if let Some(own) = &mut self.own
            && let DigestProgress::Scanning(scan) = own.progress
            && let Some(digest) = state.poll_digest(scan)
        {
            own.progress = DigestProgress::Finished(digest);
        }
    }

    /// Without `may_scan`, no scan starts.
    pub fn run_timers(
        &mut self,
        state: &mut ReplicatedState,
        outbox: &mut Outbox,
        alarms: &mut Alarms,
        divergence: &mut DivergenceMonitor,
        may_scan: bool,
    ) {
        if self.own.as_ref().is_some_and(|own| !own.is_current(state)) {
            self.discard_digest(state);
        }
        if state.get_time() >= self.period_end_at {
            self.finish_period(state, may_scan);
        }
        let Some(PartialDigest { scope, progress: DigestProgress::Finished(digest), .. }) = &self.own else { return };
        if !state.is_at_frontier() || state.is_installing() {
            return;
        }
        for (peer, query) in self.waiting_queries.extract_if(.., |_, query| state.has_joined_frontier(&query.frontier))
        {
            let (round_id, frontier) = (query.round_id, state.get_session_frontier());
            let report = PartialDigestReport { round_id, digest: *digest, frontier };
            outbox.send_message(state, peer, PeerMessage::ReportPartialDigest(report));
        }
        if !self.poll.poll_request(state.get_time(), ROUND_INTERVAL) {
            return;
        }
        let round_id = self.random.random();
        let reports = self.poll.begin_round(round_id).into_iter();
        let joined_reports = reports.filter(|(_, report)| state.has_joined_frontier(&report.frontier));
        let votes = Vec::from_iter(joined_reports.map(|(peer, report)| (peer, report.digest == *digest)));
        let differing_peer = votes.iter().find_map(|&(peer, is_equal)| (!is_equal).then_some(peer));
        if let Some(peer) = differing_peer {
            self.mismatch_count += 1;
            let description =
                format!("the digest of the idle keyspaces differed from that of {}", state.get_member_name(peer));
            alarms.raise_alarm("digest_mismatch", description);
        }
        let is_vote_open =
            self.is_vote && divergence.record_sample_votes(state, &encode_value(digest), true, votes.into_iter());
        self.is_vote = is_vote_open || differing_peer.is_some();
        let peers = select_peers(state, &mut self.random, self.is_vote);
        if !peers.is_empty() {
            let query = PartialDigestQuery { round_id, scope: scope.clone(), frontier: state.get_session_frontier() };
            outbox.multicast_message(state, peers, &PeerMessage::QueryPartialDigest(query));
        }
    }

    fn discard_digest(&mut self, state: &mut ReplicatedState) {
        if let Some(PartialDigest { progress: DigestProgress::Scanning(scan), .. }) = self.own.take() {
            state.cancel_scan(scan);
        }
        self.poll.begin_round(self.random.random());
        self.waiting_queries.clear();
        self.is_vote = false;
    }

    /// Starts a scan of the keyspaces that have not changed in the period, unless `own` has exactly those.
    fn finish_period(&mut self, state: &mut ReplicatedState, may_scan: bool) {
        self.period_end_at = state.get_time() + IDLE_PERIOD;
        let (version, counts) = (state.get_store().get_version(), state.get_store().list_change_counts());
        let (start_version, start_counts) =
            std::mem::replace(&mut self.period_start, (version, counts.iter().copied().collect()));
        let count_changes = |&(index, count): &(u32, u64)| count.wrapping_sub(*start_counts.get(&index).unwrap_or(&0));
        let excluded_indexes = Vec::from_iter(counts.iter().filter(|pair| count_changes(pair) > 0).map(|pair| pair.0));
        let change_count = version - start_version;
        // Without any change, `DigestChecker` compares the whole state.
        if !(1..=MAX_CHANGE_COUNT).contains(&change_count) {
            return self.discard_digest(state);
        }
        if self.own.as_ref().is_some_and(|own| own.scope.excluded_indexes == excluded_indexes) {
            return;
        }
        self.discard_digest(state);
        // An acknowledgement or a proposal is no change of a value, and would make the scan obsolete.
        let has_only_value_changes = counts.iter().map(count_changes).fold(0, u64::wrapping_add) == change_count;
        if may_scan
            && has_only_value_changes
            && state.get_replicator().is_caught_up()
            && state.is_at_frontier()
            && state.get_store().get_cold_damage().is_none()
        {
            let change_count = count_included_changes(state, &excluded_indexes);
            let progress = DigestProgress::Scanning(state.begin_partial_digest(&excluded_indexes));
            let (catalog_version, loss_count) = (state.get_catalog().get_version(), count_losses(state));
            let scope = DigestScope { catalog_version, loss_count, excluded_indexes };
            self.own = Some(PartialDigest { scope, change_count, progress });
        }
    }
}
