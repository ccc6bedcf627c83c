//! Collects the chunks of all shares of one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::ReplicaId;
use latchdb_replication::Micros;
use latchdb_store::SnapshotSection;

use crate::host::Host;
use crate::installation::InstallQueue;
use crate::message::{ChunkGroup, DeltaId, DeltaOffer};
use crate::share::get_buffer_length;
use crate::timing::{RESPONSE_TIMEOUT, ROUND_TRIP};

/// A slow owner causes no stall, since it keeps delivering. Once only one owner in this many has chunks outstanding, they
/// are requested twice, which adds at most that fraction to the download.
const HEDGE_DIVISOR: usize = 8;
/// Each stall tries another owner, so this many outlast the loss of a failure group.
const MAX_STALL_COUNT: usize = 3;
/// Keeps one connection's share below the transport's queue limit.
const WINDOW_PER_SUPPLIER: usize = 128;

/// The indexes to request, by supplier and share.
pub(crate) type ChunkRequests = BTreeMap<(ReplicaId, DeltaId), Vec<u32>>;

#[derive(Default)]
struct ShareProgress {
    /// The requested indexes that have not arrived, each with the supplier that was asked first.
    outstanding: BTreeMap<u32, ReplicaId>,
    next_index: u32,
    chunk_count: Option<u32>,
    /// One more than the greatest index that has arrived.
    produced_count: u32,
    scan_id: Option<(u64, u64)>,
    received_count: u32,
    has_last_group: bool,
    /// The owners that hold every chunk that this replica has requested from them, and those that were asked to say so.
    complete_owners: BTreeSet<ReplicaId>,
    queried_owners: BTreeSet<ReplicaId>,
    acknowledgement_count: u32,
    /// The groups that have overtaken acknowledgements.
    withheld_groups: Vec<ChunkGroup>,
}

impl ShareProgress {
    /// Returns `false` for a duplicate, and for a group of another scan than the earlier ones.
    fn accept_group(&mut self, index: u32, group: &ChunkGroup) -> bool {
        let scan_id = group.bounds.scan_id;
        if *self.scan_id.get_or_insert(scan_id) != scan_id || self.outstanding.remove(&index).is_none() {
            return false;
        }
        self.produced_count = self.produced_count.max(index + 1);
        self.received_count += 1;
        self.has_last_group |= group.is_last;
        true
    }

    fn is_complete(&self) -> bool {
        self.has_last_group && self.received_count == self.produced_count
    }

    fn record_end(&mut self, chunk_count: u32, owners: &[ReplicaId]) {
        self.chunk_count = Some(chunk_count);
        let queried = self.outstanding.split_off(&chunk_count).into_values();
        self.queried_owners.extend(queried.filter(|owner| owners.contains(owner)));
    }

    fn is_fully_requested(&self) -> bool {
        self.chunk_count.is_some_and(|chunk_count| self.next_index >= chunk_count)
    }
}

pub(crate) struct Download {
    pub offer: DeltaOffer,
    /// The size of the chunks that have arrived.
    pub byte_count: u64,
    pub install_queue: InstallQueue,
    /// The owners of stripes in this region. There are none if the source is in it.
    owners: Vec<ReplicaId>,
    shares: BTreeMap<DeltaId, ShareProgress>,
    progressed_at: Micros,
    stall_count: usize,
    /// When the last few chunks are also requested through other owners.
    hedge_at: Option<Micros>,
}

impl Download {
    pub fn new(host: &impl Host, offer: DeltaOffer) -> Download {
        let (is_remote, members) = (!host.is_local(offer.id.source), host.get_local_members());
        let mut owners = Vec::from_iter(offer.owners.iter().copied().filter(|owner| members.contains(owner)));
        if owners.is_empty() && is_remote {
            owners.push(host.get_id());
        }
        Download {
            byte_count: 0,
            install_queue: InstallQueue::default(),
            owners,
            shares: offer.list_sources().map(|source| (DeltaId { source, ..offer.id }, Default::default())).collect(),
            offer,
            // The first chunk from another region may need a new connection in each direction.
            progressed_at: host.get_time() + if is_remote { RESPONSE_TIMEOUT } else { 0 },
            stall_count: 0,
            hedge_at: None,
        }
    }

    /// Whether chunks of the share `id` have yet to arrive.
    pub fn is_waiting_for(&self, id: DeltaId) -> bool {
        self.shares.get(&id).is_some_and(|share| !share.is_complete())
    }

    /// Returns whether the download can wait, since it has not begun and this replica owns no stripe.
    pub fn postpone_start(&mut self, host: &impl Host) -> bool {
        let can_wait = self.shares.values().all(|share| share.next_index == 0) && !self.owners.contains(&host.get_id());
        if can_wait {
            self.progressed_at = self.progressed_at.max(host.get_time());
        }
        can_wait
    }

    pub fn is_failed(&self) -> bool {
        self.stall_count > MAX_STALL_COUNT
    }

    pub fn is_complete(&self) -> bool {
        self.shares.values().all(ShareProgress::is_complete)
    }

    /// Whether every missing chunk is at its owner, so that the download would survive another partition.
    pub fn is_stored_in_region(&self) -> bool {
        self.shares.values().all(|share| {
            share.is_fully_requested() && share.outstanding.values().all(|owner| share.complete_owners.contains(owner))
        })
    }

    /// `transfer_count` transfers share the connections.
    pub fn plan_requests(&mut self, host: &impl Host, transfer_count: usize, requests: &mut ChunkRequests) {
        if self.install_queue.is_full(host) && self.install_queue.has_early_chunk() {
            self.progressed_at = host.get_time();
            return;
        }
        let is_stalled = host.get_time() >= self.progressed_at + RESPONSE_TIMEOUT;
        if is_stalled {
            self.progressed_at = host.get_time();
            self.stall_count += 1;
        }
        let is_hedging = self.poll_hedge(host.get_time()) && !is_stalled;
        let supplier_count = if self.owners.is_empty() { self.shares.len() } else { self.owners.len() };
        let window = (WINDOW_PER_SUPPLIER * supplier_count)
            .min(get_buffer_length(host))
            .div_ceil(transfer_count * self.shares.len());
        for (&id, share) in &mut self.shares {
            let mut request_chunk = |index, supplier| requests.entry((supplier, id)).or_default().push(index);
            for &index in share.outstanding.keys().take_while(|_| is_stalled || is_hedging) {
                // A chunk goes through another owner, unless the source may just not have produced it yet.
                let is_produced = index <= share.chunk_count.unwrap_or(share.produced_count);
                let attempt = if is_produced { self.stall_count + usize::from(is_hedging) } else { 0 };
                request_chunk(index, select_supplier(host, &self.owners, id, index, attempt));
            }
            // Refilling a quarter of the window at a time keeps the requests few.
            if !share.is_fully_requested() && share.outstanding.len() <= window * 3 / 4 {
                let first = share.next_index;
                let end = first + (window - share.outstanding.len()) as u32;
                share.next_index = end.min(share.chunk_count.unwrap_or(end));
                for index in first..share.next_index {
                    let supplier = select_supplier(host, &self.owners, id, index, 0);
                    share.outstanding.insert(index, supplier);
                    request_chunk(index, supplier);
                }
            }
            if let Some(chunk_count) = share.chunk_count
                && share.is_fully_requested()
                && share.queried_owners.len() < self.owners.len()
            {
                let unqueried = self.owners.iter().filter(|&&owner| share.queried_owners.insert(owner));
                unqueried.for_each(|&owner| request_chunk(chunk_count, owner));
            }
        }
    }

    /// Returns `true` once.
    fn poll_hedge(&mut self, now: Micros) -> bool {
        if self.hedge_at.is_none()
            && self.owners.len() > 1
            && self.shares.values().all(ShareProgress::is_fully_requested)
        {
            let (mut late_owners, limit) = (BTreeSet::new(), self.owners.len().div_ceil(HEDGE_DIVISOR));
            let mut owners = self.shares.values().flat_map(|share| share.outstanding.values());
            let are_few = owners.all(|owner| !late_owners.insert(owner) || late_owners.len() <= limit);
            self.hedge_at = are_few.then_some(now + ROUND_TRIP);
        }
        let is_due = self.hedge_at.is_some_and(|hedge_at| now >= hedge_at);
        if is_due {
            self.hedge_at = Some(Micros::MAX);
        }
        is_due
    }

    /// Returns the size of `group`, or 0 if it is a duplicate.
    pub fn handle_data(&mut self, now: Micros, id: DeltaId, index: u32, group: ChunkGroup) -> u64 {
        let Some(share) = self.shares.get_mut(&id) else { return 0 };
        if !share.accept_group(index, &group) {
            return 0;
        }
        let byte_count = group.get_size() as u64;
        (self.byte_count, self.progressed_at, self.stall_count) = (self.byte_count + byte_count, now, 0);
        if group.is_last {
            share.record_end(index + 1, &self.owners);
        }
        if group.section == SnapshotSection::Acknowledgements {
            share.acknowledgement_count += 1;
            self.install_queue.push_group(group);
        } else {
            share.withheld_groups.push(group);
        }
        let is_ready = |group: &mut ChunkGroup| share.acknowledgement_count >= group.acknowledgement_count;
        share.withheld_groups.extract_if(.., is_ready).for_each(|group| self.install_queue.push_group(group));
        byte_count
    }

    /// `supplier` has no chunk from `chunk_count` on. If it is an owner, it holds the earlier ones that it was asked for.
    pub fn handle_end(&mut self, supplier: ReplicaId, id: DeltaId, chunk_count: u32) {
        let Some(share) = self.shares.get_mut(&id) else { return };
        share.record_end(chunk_count, &self.owners);
        share.complete_owners.extend(Some(supplier).filter(|&supplier| supplier != id.source));
    }
}

/// Returns the replica to ask for the chunk `index` after `attempt` failures. Replicas that disagree on whether one of
/// `owners` is reachable still agree on all other chunks, and its chunks spread over the rest.
fn select_supplier(host: &impl Host, owners: &[ReplicaId], id: DeltaId, index: u32, attempt: usize) -> ReplicaId {
    if owners.is_empty() {
        return id.source;
    }
    // Short shares start at different owners.
    let (count, position) = (owners.len(), index as usize + usize::from(id.source.0));
    let substitute_offsets = (0..count - 1).map(|step| 1 + (position / count + step) % (count - 1));
    let candidates = [0].into_iter().chain(substitute_offsets).map(|offset| owners[(position + offset) % count]);
    let mut reachable = candidates.filter(|&owner| host.get_replicator().is_reachable(owner) == Some(true));
    reachable.nth(attempt).unwrap_or(host.get_id())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::message::ShareBounds;

    #[test]
    fn share_is_not_completed_by_a_second_scan() {
        let create_group = |incarnation, is_last| ChunkGroup {
            bounds: Arc::new(ShareBounds {
                base: Default::default(),
                visible: Default::default(),
                scan_id: (incarnation, 300),
            }),
            section: SnapshotSection::BulkLattices,
            is_last,
            acknowledgement_count: 0,
            chunks: Vec::new(),
        };
        let outstanding = (0..4).map(|index| (index, ReplicaId(0))).collect();
        let mut share = ShareProgress { outstanding, next_index: 4, ..Default::default() };
        assert!(share.accept_group(0, &create_group(1, false)));
        assert!(!share.accept_group(1, &create_group(2, true)));
        assert!(share.accept_group(2, &create_group(1, true)));
        assert!(!share.is_complete());
        assert!(share.accept_group(1, &create_group(1, false)));
        assert!(share.is_complete());
    }
}
