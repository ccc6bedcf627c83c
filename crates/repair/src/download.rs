//! Collects the chunks of one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::ReplicaId;
use latchdb_replication::{MILLISECOND, Micros, SECOND};

use crate::host::Host;
use crate::installation::InstallQueue;
use crate::message::{ChunkGroup, DeltaOffer};

const CHUNK_TIMEOUT: Micros = SECOND;
/// Added for the first chunk from another region, which needs a new connection in each direction.
const CONNECTION_TIMEOUT: Micros = SECOND;
/// A slow owner causes no stall, since it keeps delivering. Once one chunk in `HEDGE_DIVISOR` remains, those that take
/// `HEDGE_DELAY` longer are requested twice.
const HEDGE_DELAY: Micros = 250 * MILLISECOND;
const HEDGE_DIVISOR: usize = 12;
const MAX_STALL_COUNT: usize = 3;
/// Keeps one connection's share below the transport's queue limit.
const WINDOW_PER_SUPPLIER: usize = 128;
/// About 130 MB, which fills a round trip of 260 ms at the rate at which a machine can receive.
const MAX_WINDOW: usize = 512;

pub(crate) struct Download {
    pub offer: DeltaOffer,
    /// The size of the chunks that have arrived.
    pub byte_count: u64,
    /// Empty until the download is complete.
    pub install_queue: InstallQueue,
    /// The owners of stripes in this region, or only the source.
    suppliers: Vec<ReplicaId>,
    chunks: BTreeMap<u32, ChunkGroup>,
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
        let mut suppliers = if host.is_local(source) { vec![source] } else { offer.owners.clone() };
        suppliers.retain(|supplier| members.contains(supplier));
        if suppliers.is_empty() {
            suppliers.push(host.get_id());
        }
        Download {
            offer,
            byte_count: 0,
            install_queue: InstallQueue::default(),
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

    /// Returns whether the download can wait, since it has not begun and this replica owns no stripe.
    pub fn postpone_start(&mut self, host: &impl Host) -> bool {
        let can_wait = self.next_index == 0 && !self.suppliers.contains(&host.get_id());
        if can_wait {
            self.progressed_at = self.progressed_at.max(host.get_time());
        }
        can_wait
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
        let mut owners = self.suppliers.clone();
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
        let Some(chunk_count) = self.chunk_count.filter(|_| self.suppliers.len() > 1) else {
            return false;
        };
        if (chunk_count as usize).saturating_sub(self.chunks.len()) > (chunk_count as usize).div_ceil(HEDGE_DIVISOR) {
            return false;
        }
        let is_due = now >= *self.hedge_at.get_or_insert(now + HEDGE_DELAY);
        if is_due {
            self.hedge_at = Some(Micros::MAX);
        }
        is_due
    }

    /// Returns the suppliers in their order for the chunk `index`. Replicas that disagree on whether one of them is
    /// reachable still agree on all other chunks, and its chunks spread over the rest.
    fn list_stripe_candidates(&self, index: u32) -> impl Iterator<Item = ReplicaId> {
        let (count, index) = (self.suppliers.len(), index as usize);
        let substitute_offsets = (0..count - 1).map(move |step| 1 + (index / count + step) % (count - 1));
        [0].into_iter().chain(substitute_offsets).map(move |offset| self.suppliers[(index + offset) % count])
    }

    pub fn handle_data(&mut self, host: &impl Host, index: u32, chunk: ChunkGroup) {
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

    /// Moves the chunks to `install_queue`.
    pub fn finish_download(&mut self) {
        self.install_queue = InstallQueue::new(std::mem::take(&mut self.chunks).into_values());
    }
}
