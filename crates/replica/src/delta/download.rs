//! Collects the chunks of one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::ReplicaId;
use latchdb_replication::{Micros, SECOND};

use super::DeltaOffer;
use super::compression::EncodedChunk;
use crate::node::Node;

const CHUNK_TIMEOUT: Micros = SECOND;
/// Added for the first chunk from another region, which needs a new connection in each direction.
const CONNECTION_TIMEOUT: Micros = SECOND;
const MAX_STALL_COUNT: usize = 3;
/// Keeps one connection's share below the transport's queue limit.
const WINDOW_PER_SUPPLIER: usize = 512;
/// About 130 MB, which fills a round trip of 260 ms at the rate at which a machine can receive.
const MAX_WINDOW: usize = 2048;

pub(super) struct Download {
    pub offer: DeltaOffer,
    /// The owners of the stripes, or only the source.
    suppliers: Vec<ReplicaId>,
    chunks: BTreeMap<u32, EncodedChunk>,
    outstanding: BTreeSet<u32>,
    next_index: u32,
    chunk_count: Option<u32>,
    progressed_at: Micros,
    stall_count: usize,
}

impl Download {
    pub fn new(node: &Node, offer: DeltaOffer) -> Download {
        let (source, members) = (offer.id.source, node.replicator.get_membership().get_region_members(node.region));
        Download {
            offer,
            suppliers: if node.is_local(source) { vec![source] } else { members.to_vec() },
            chunks: BTreeMap::new(),
            outstanding: BTreeSet::new(),
            next_index: 0,
            chunk_count: None,
            progressed_at: node.now + if node.is_local(source) { 0 } else { CONNECTION_TIMEOUT },
            stall_count: 0,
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
    pub fn plan_requests(&mut self, node: &Node, transfer_count: usize) -> BTreeMap<ReplicaId, Vec<u32>> {
        let mut indexes = Vec::new();
        if node.now >= self.progressed_at + CHUNK_TIMEOUT {
            self.progressed_at = node.now;
            self.stall_count += 1;
            indexes.extend(&self.outstanding);
        }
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
        let mut reachable = self.suppliers.clone();
        reachable.retain(|&peer| peer == self.offer.id.source || node.replicator.is_reachable(peer) == Some(true));
        for index in indexes {
            // After a stall, each chunk goes through another stripe owner. Replicas that disagree on whether one owner
            // is reachable still agree on the stripes of all others.
            let (stripe_count, position) = (self.suppliers.len(), index as usize + self.stall_count);
            let owner = Some(&self.suppliers[position % stripe_count]).filter(|owner| reachable.contains(owner));
            let substitute = || reachable.get((position / stripe_count + self.stall_count) % reachable.len().max(1));
            if let Some(&supplier) = owner.or_else(substitute) {
                indexes_by_supplier.entry(supplier).or_default().push(index);
            }
        }
        indexes_by_supplier
    }

    pub fn handle_data(&mut self, node: &mut Node, index: u32, chunk: EncodedChunk) {
        // A stripe owner receives chunks that its peers asked for before it does.
        if self.outstanding.remove(&index) {
            node.counters.state_delta_bytes += chunk.get_size() as u64;
            self.chunks.insert(index, chunk);
            self.progressed_at = node.now;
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
