//! Computes state digests, and compares them between idle replicas.
//!
//! State is a function of the frontier, so two digests at one frontier differ only after corruption, or when a client
//! used one dot for two different increments. Joining the two states repairs that without lowering any value.

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};
use latchdb_store::ScanId;
use rand::seq::IndexedRandom;
use xxhash_rust::xxh3::xxh3_128;

use crate::interface::RequestId;
use crate::node::Node;
use crate::wire::{PeerMessage, encode_value};

/// How long the frontier must be unchanged before a replica scans its state unasked.
const IDLE_PERIOD: Micros = 2 * SECOND;
const REPORT_INTERVAL: Micros = SECOND;

struct DigestScan {
    scan: ScanId,
    store_version: u64,
    requests: Vec<RequestId>,
}

#[derive(Default)]
pub(crate) struct Auditor {
    running: Option<DigestScan>,
    /// Status requests that need a scan that starts after them.
    queued_requests: Vec<RequestId>,
    /// The last digest, with the store version that it describes.
    digest: Option<(u64, u128)>,
    table_version: u64,
    changed_at: Micros,
    next_report_at: Micros,
}

impl Auditor {
    pub fn get_current_digest(&self, node: &Node) -> Option<u128> {
        self.digest.filter(|digest| digest.0 == node.store.get_version()).map(|digest| digest.1)
    }

    /// `run_turn` returns `id` together with a digest of the state as it is now, or later.
    pub fn request_digest(&mut self, node: &Node, id: RequestId) {
        match &mut self.running {
            Some(running) if running.store_version == node.store.get_version() => running.requests.push(id),
            _ => self.queued_requests.push(id),
        }
    }

    fn begin_scan(&mut self, node: &mut Node) {
        let requests = std::mem::take(&mut self.queued_requests);
        self.running =
            Some(DigestScan { scan: node.store.begin_digest(), store_version: node.store.get_version(), requests });
    }

    pub fn has_work(&self) -> bool {
        self.running.is_some() || !self.queued_requests.is_empty()
    }

    /// Returns a finished digest and the requests for it.
    pub fn run_turn(&mut self, node: &mut Node) -> Option<(u128, Vec<RequestId>)> {
        if self.running.is_none() && !self.queued_requests.is_empty() {
            self.begin_scan(node);
        }
        let digest = node.store.poll_digest(self.running.as_ref()?.scan)?;
        let finished = self.running.take()?;
        self.digest = Some((finished.store_version, digest));
        Some((digest, finished.requests))
    }

    fn is_idle(&self, node: &Node) -> bool {
        self.table_version == node.get_table_version()
            && node.now >= self.changed_at + IDLE_PERIOD
            && node.ahead.is_empty()
            && !node.is_installing
    }

    /// Without `may_scan`, no scan starts unasked.
    pub fn run_timers(&mut self, node: &mut Node, may_scan: bool) {
        if std::mem::replace(&mut self.table_version, node.get_table_version()) != self.table_version {
            self.changed_at = node.now;
        }
        if !may_scan || !self.is_idle(node) || self.running.is_some() || node.now < self.next_report_at {
            return;
        }
        let Some(digest) = self.get_current_digest(node) else { return self.begin_scan(node) };
        self.next_report_at = node.draw_deadline(REPORT_INTERVAL);
        let regions = node.replicator.get_membership().list_regions();
        let peers: Vec<ReplicaId> =
            regions.flat_map(|region| node.list_reachable_members(region)).filter(|&peer| peer != node.id).collect();
        if let Some(&peer) = peers.choose(&mut node.random) {
            node.send_message(peer, PeerMessage::ReportDigest { position_hash: hash_position(node), digest });
        }
    }

    /// Returns whether `peer` has another state at the same position.
    pub fn check_report(&self, node: &mut Node, peer: ReplicaId, position_hash: u128, digest: u128) -> bool {
        let own_digest = self.get_current_digest(node).filter(|_| self.is_idle(node));
        let is_mismatch = own_digest.is_some_and(|own| own != digest) && position_hash == hash_position(node);
        if is_mismatch {
            node.counters.digest_mismatches += 1;
            let name = &node.catalog.get_member(peer).name;
            node.raise_alarm(
                "digest_mismatch",
                format!("the digest differed from that of {name} at the same frontier; a client may have reused a dot"),
            );
        }
        is_mismatch
    }
}

fn hash_position(node: &Node) -> u128 {
    xxh3_128(&encode_value(&(node.catalog.get_version(), node.replicator.get_table().get_frontier())))
}
