//! Computes state digests, and compares them between idle replicas.

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::ScanId;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_128;

use crate::interface::RequestId;
use crate::monitoring::alarms::Alarms;
use crate::outbox::Outbox;
use crate::recovery::divergence::DivergenceMonitor;
use crate::state::ReplicatedState;
use crate::timing::draw_deadline;
use crate::wire::PeerMessage;
use crate::wire::encoding::encode_value;

/// How long the frontier must be unchanged before a replica scans its state unasked.
pub(super) const IDLE_PERIOD: Micros = 2 * SECOND;
const REPORT_INTERVAL: Micros = SECOND;

struct DigestScan {
    scan: ScanId,
    store_version: u64,
    requests: Vec<RequestId>,
}

pub(crate) struct DigestChecker {
    running: Option<DigestScan>,
    /// Status requests that need a scan that starts after them.
    queued_requests: Vec<RequestId>,
    /// The last digest, with the store version that it describes.
    digest: Option<(u64, u128)>,
    table_version: u64,
    changed_at: Micros,
    next_report_at: Micros,
    mismatch_count: u64,
    pub divergence: DivergenceMonitor,
    random: ChaCha8Rng,
}

impl DigestChecker {
    pub fn new(divergence: DivergenceMonitor, random: ChaCha8Rng) -> DigestChecker {
        DigestChecker {
            running: None,
            queued_requests: Vec::new(),
            digest: None,
            table_version: 0,
            changed_at: 0,
            next_report_at: 0,
            mismatch_count: 0,
            divergence,
            random,
        }
    }

    pub fn get_current_digest(&self, state: &ReplicatedState) -> Option<u128> {
        self.digest.filter(|digest| digest.0 == state.get_store().get_version()).map(|digest| digest.1)
    }

    /// `run_turn` returns `id` together with a digest of the state as it is now, or later.
    pub fn request_digest(&mut self, state: &ReplicatedState, id: RequestId) {
        match &mut self.running {
            Some(running) if running.store_version == state.get_store().get_version() => running.requests.push(id),
            _ => self.queued_requests.push(id),
        }
    }

    fn begin_scan(&mut self, state: &mut ReplicatedState) {
        let requests = std::mem::take(&mut self.queued_requests);
        self.running =
            Some(DigestScan { scan: state.begin_digest(), store_version: state.get_store().get_version(), requests });
    }

    pub fn get_mismatch_count(&self) -> u64 {
        self.mismatch_count
    }

    pub fn has_work(&self, state: &ReplicatedState) -> bool {
        self.running
            .as_ref()
            .map_or(!self.queued_requests.is_empty(), |running| !state.get_store().is_scan_waiting(running.scan))
    }

    /// Returns a finished digest and the requests for it. While a cold file is damaged, they get no digest.
    pub fn run_turn(&mut self, state: &mut ReplicatedState) -> Option<(Option<u128>, Vec<RequestId>)> {
        let is_needed = self.running.is_some() || !self.queued_requests.is_empty();
        if is_needed && state.get_store().get_cold_damage().is_some() {
            let cancelled = self.running.take().inspect(|running| state.cancel_scan(running.scan));
            let requests = cancelled.into_iter().flat_map(|running| running.requests);
            return Some((None, requests.chain(self.queued_requests.drain(..)).collect()));
        }
        // Only requests use the digest of an earlier state, and its reads of cold records can take a minute.
        let is_obsolete = |running: &mut DigestScan| {
            running.requests.is_empty() && running.store_version != state.get_store().get_version()
        };
        if let Some(obsolete) = self.running.take_if(is_obsolete) {
            state.cancel_scan(obsolete.scan);
        }
        if self.running.is_none() && !self.queued_requests.is_empty() {
            self.begin_scan(state);
        }
        let digest = state.poll_digest(self.running.as_ref()?.scan)?;
        let finished = self.running.take()?;
        self.digest = Some((finished.store_version, digest));
        Some((Some(digest), finished.requests))
    }

    fn is_idle(&self, state: &ReplicatedState) -> bool {
        self.table_version == state.get_table().get_version()
            && state.get_time() >= self.changed_at + IDLE_PERIOD
            && state.is_at_frontier()
    }

    /// Without `may_scan`, no scan starts unasked.
    pub fn run_timers(&mut self, state: &mut ReplicatedState, outbox: &mut Outbox, may_scan: bool) {
        if std::mem::replace(&mut self.table_version, state.get_table().get_version()) != self.table_version {
            self.changed_at = state.get_time();
        }
        if !may_scan || !self.is_idle(state) || self.running.is_some() || state.get_time() < self.next_report_at {
            return;
        }
        let Some(digest) = self.get_current_digest(state) else {
            if state.get_store().get_cold_damage().is_none() {
                self.begin_scan(state);
            }
            return;
        };
        self.next_report_at = draw_deadline(&mut self.random, state.get_time(), REPORT_INTERVAL);
        let position_hash = hash_position(state);
        self.divergence.set_own_digest(state.get_time(), position_hash, digest);
        let destinations = select_peers(state, &mut self.random, self.divergence.is_vote_open());
        send_report(state, outbox, destinations, position_hash, digest);
    }

    /// Compares the `digest` of `peer` with this replica's at the same position, and tells `peer` that one.
    pub fn check_report(
        &mut self,
        state: &ReplicatedState,
        outbox: &mut Outbox,
        alarms: &mut Alarms,
        peer: ReplicaId,
        position_hash: u128,
        digest: u128,
    ) {
        if let Some(own_digest) = self.get_current_digest(state).filter(|_| self.is_idle(state)) {
            self.divergence.set_own_digest(state.get_time(), hash_position(state), own_digest);
        }
        let Some(own_digest) = self.divergence.find_own_digest(position_hash) else { return };
        if self.divergence.record_peer_digest(state.get_time(), peer, digest) {
            send_report(state, outbox, vec![peer], position_hash, own_digest);
        }
        if own_digest != digest {
            self.mismatch_count += 1;
            let name = state.get_member_name(peer);
            alarms.raise_alarm(
                "digest_mismatch",
                format!("the digest differed from that of {name} at the same frontier"),
            );
        }
    }
}

/// Returns every reachable peer for a vote, and otherwise a random one to which a connection is open.
pub(super) fn select_peers(state: &ReplicatedState, random: &mut ChaCha8Rng, is_vote: bool) -> Vec<ReplicaId> {
    if !is_vote {
        return Vec::from_iter(state.get_replicator().list_connected_peers().choose(random).copied());
    }
    let members = state.get_membership().list_regions().flat_map(|region| state.list_reachable_members(region));
    members.filter(|&peer| peer != state.get_id()).collect()
}

fn send_report(state: &ReplicatedState, outbox: &mut Outbox, peers: Vec<ReplicaId>, position_hash: u128, digest: u128) {
    if !peers.is_empty() {
        outbox.multicast_message(state, peers, &PeerMessage::ReportDigest { position_hash, digest });
    }
}

fn hash_position(state: &ReplicatedState) -> u128 {
    xxh3_128(&encode_value(&(state.get_catalog().get_version(), state.get_table().get_frontier())))
}
