//! Collects the chunks of one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::ReplicaId;
use latchdb_replication::{Health, MILLISECOND, Micros, SECOND};

use crate::compression::EncodedChunk;
use crate::host::Host;
use crate::message::DeltaOffer;

const CHUNK_TIMEOUT: Micros = SECOND;
/// Added for the first chunk from another region, which needs a new connection in each direction.
const CONNECTION_TIMEOUT: Micros = SECOND;
/// A slow owner causes no stall, since it keeps delivering. Once one chunk in `HEDGE_DIVISOR` remains, those that take
/// `HEDGE_DELAY` longer are requested twice.
const HEDGE_DELAY: Micros = 250 * MILLISECOND;
const HEDGE_DIVISOR: usize = 12;
const MAX_STALL_COUNT: usize = 3;
const MIN_OWNER_COUNT: usize = 8;
/// Keeps one connection's share below the transport's queue limit.
const WINDOW_PER_SUPPLIER: usize = 512;
/// About 130 MB, which fills a round trip of 260 ms at the rate at which a machine can receive.
const MAX_WINDOW: usize = 2048;

pub(crate) struct Download {
    pub offer: DeltaOffer,
    /// The size of the chunks that have arrived.
    pub byte_count: u64,
    /// The members of this region, or only the source.
    suppliers: Vec<ReplicaId>,
    /// The suppliers that own stripes. An owner sends as much as it receives, and the region waits for the slowest.
    owners: Vec<ReplicaId>,
    chunks: BTreeMap<u32, EncodedChunk>,
    outstanding: BTreeSet<u32>,
    next_index: u32,
    chunk_count: Option<u32>,
    progressed_at: Micros,
    stall_count: usize,
    /// When the last few chunks are also requested through other owners.
    hedge_at: Option<Micros>,
}

impl Download {
    pub fn new(host: &impl Host, offer: DeltaOffer) -> Download {
        let (source, members) = (offer.id.source, host.get_membership().get_region_members(host.get_region()));
        let suppliers = if host.is_local(source) { vec![source] } else { members.to_vec() };
        // In a small region, every connection to the source is needed for its bandwidth.
        let mut owners = suppliers.clone();
        owners.retain(|&member| host.get_replicator().rate_replica(member) <= Health::Normal);
        Download {
            offer,
            byte_count: 0,
            owners: if owners.len() < MIN_OWNER_COUNT.max(suppliers.len() / 2) { suppliers.clone() } else { owners },
            suppliers,
            chunks: BTreeMap::new(),
            outstanding: BTreeSet::new(),
            next_index: 0,
            chunk_count: None,
            progressed_at: host.get_time() + if host.is_local(source) { 0 } else { CONNECTION_TIMEOUT },
            stall_count: 0,
            hedge_at: None,
        }
    }

    pub fn is_failed(&self) -> bool {
        self.stall_count > MAX_STALL_COUNT
    }

    /// Returns the number of chunks once all of them have arrived.
    pub fn get_complete_count(&self) -> Option<u32> {
        self.chunk_count.filter(|&chunk_count| chunk_count as usize == self.chunks.len())
    }

    /// Returns the indexes to request from each supplier. `transfer_count` transfers share the connections.
    pub fn plan_requests(&mut self, host: &impl Host, transfer_count: usize) -> BTreeMap<ReplicaId, Vec<u32>> {
        let mut indexes = Vec::new();
        if host.get_time() >= self.progressed_at + CHUNK_TIMEOUT {
            self.progressed_at = host.get_time();
            self.stall_count += 1;
            indexes.extend(&self.outstanding);
        }
        let is_hedging = self.poll_hedge(host.get_time()) && indexes.is_empty();
        indexes.extend(self.outstanding.iter().filter(|_| is_hedging));
        let window = (WINDOW_PER_SUPPLIER * self.suppliers.len() / transfer_count).min(MAX_WINDOW);
        // Refilling an eighth of the window at a time keeps the requests few.
        let (first, end) = (self.next_index, self.chunk_count.unwrap_or(u32::MAX));
        if first < end && self.outstanding.len() <= window - window / 8 {
            self.next_index = end.min(first + (window - self.outstanding.len()) as u32);
            self.outstanding.extend(first..self.next_index);
            indexes.extend(first..self.next_index);
        }
        let mut indexes_by_supplier: BTreeMap<ReplicaId, Vec<u32>> = BTreeMap::new();
        if indexes.is_empty() {
            return indexes_by_supplier;
        }
        let mut owners = self.owners.clone();
        owners.retain(|&peer| peer == self.offer.id.source || host.get_replicator().is_reachable(peer) == Some(true));
        // After a stall, a chunk goes through another owner, unless the source may just not have produced it yet.
        let produced_count = self.chunk_count.or(self.chunks.last_key_value().map(|(last, _)| last + 1)).unwrap_or(0);
        for index in indexes {
            let attempt = if index <= produced_count { self.stall_count + usize::from(is_hedging) } else { 0 };
            let supplier = self.list_stripe_candidates(index).filter(|peer| owners.contains(peer)).nth(attempt);
            let fallback = if host.is_local(self.offer.id.source) { self.offer.id.source } else { host.get_id() };
            indexes_by_supplier.entry(supplier.unwrap_or(fallback)).or_default().push(index);
        }
        indexes_by_supplier
    }

    /// Returns `true` once.
    fn poll_hedge(&mut self, now: Micros) -> bool {
        let Some(chunk_count) = self.chunk_count.filter(|_| self.suppliers.len() > 1) else { return false };
        if (chunk_count as usize).saturating_sub(self.chunks.len()) > chunk_count as usize / HEDGE_DIVISOR {
            return false;
        }
        let is_due = now >= *self.hedge_at.get_or_insert(now + HEDGE_DELAY);
        if is_due {
            self.hedge_at = Some(Micros::MAX);
        }
        is_due
    }

    /// Returns the suppliers in their order for the chunk `index`. Replicas that disagree on whether one of them is an
    /// owner still agree on all other chunks, and its chunks spread over the rest.
    fn list_stripe_candidates(&self, index: u32) -> impl Iterator<Item = ReplicaId> {
        let (count, index) = (self.suppliers.len(), index as usize);
        let substitute_offsets = (0..count - 1).map(move |step| 1 + (index / count + step) % (count - 1));
        [0].into_iter().chain(substitute_offsets).map(move |offset| self.suppliers[(index + offset) % count])
    }

    pub fn handle_data(&mut self, host: &impl Host, index: u32, chunk: EncodedChunk) {
        // A stripe owner receives chunks that its peers asked for before it does.
        if self.outstanding.remove(&index) {
            self.byte_count += chunk.get_size() as u64;
            self.chunks.insert(index, chunk);
            self.progressed_at = host.get_time();
            self.stall_count = 0;
        }
    }

    pub fn handle_end(&mut self, chunk_count: u32) {
        self.chunk_count = Some(chunk_count);
        self.outstanding.split_off(&chunk_count);
    }

    pub fn pop_chunk(&mut self) -> Option<EncodedChunk> {
        self.chunks.pop_first().map(|(_, chunk)| chunk)
    }
}
