//! Finds missing entries by gossip, and fetches them from whichever replica has them.

use std::collections::BTreeMap;

use latchdb_command::{RegionSet, ReplicaId, StreamId};
use rand::seq::IteratorRandom;

use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::context::Context;
use crate::entry::Descriptor;
use crate::holder::HeldStreams;
use crate::inbox::Inbox;
use crate::message::{Gossip, Message};
use crate::settings::ReplicationSettings;

/// How long an advertised entry may still be on its way by broadcast, in addition to the ticks of its hops.
const BROADCAST_GRACE: Micros = 40 * MILLISECOND;
/// How long a replica leaves a fetch from another region to the stream's relay, so that entries cross once.
const RELAY_TIMEOUT: Micros = SECOND;
const FETCH_TIMEOUT: Micros = 400 * MILLISECOND;
/// While a large reply may be crossing regions, only local peers are asked for the same entries.
const REMOTE_FETCH_TIMEOUT: Micros = 1500 * MILLISECOND;
/// The size of the replies in flight, over all streams.
const FETCH_WINDOW_BYTES: usize = 24 << 20;
/// The typical size of a key in a state delta.
const DELTA_BYTES_PER_KEY: u64 = 12;
/// The fixed cost of a state delta and of the checkpoint that follows it, in bytes of replay.
const MIN_DELTA_COST_BYTES: u64 = 64 << 20;
const MAX_SUPPLIER_COUNT: usize = 4;
/// How long gossip describes its sender.
const PROGRESS_LIFETIME: Micros = 3 * SECOND;

/// What a peer had applied when it last gossiped.
#[derive(Clone, Debug)]
pub struct PeerProgress {
    pub peer: ReplicaId,
    pub region_bytes: Vec<u64>,
    received_at: Micros,
}

/// A stream in which some peer is ahead.
#[derive(Default)]
struct Gap {
    /// The highest advertised sequence.
    target: u64,
    /// The number of batches that are known to be committed; `target` may be the sequence of the `Close`.
    committed: u64,
    /// Peers that advertised entries, newest last, each with its position.
    suppliers: Vec<(ReplicaId, u64)>,
    /// The holders, to ask when the suppliers no longer have the entries.
    descriptor: Option<Descriptor>,
    /// Fetching starts if `due_sequence` is not received by `fetch_at`.
    due_sequence: u64,
    fetch_at: Micros,
    /// No fetch goes to another region before this time.
    remote_fetch_at: Micros,
    received: u64,
    progressed_at: Micros,
    /// The first sequence of the fetch in flight.
    requested: Option<u64>,
    attempt_count: usize,
    /// Peers that have applied the next entry and no longer have it.
    evicted_by: Vec<ReplicaId>,
    is_relayed_here: bool,
}

#[derive(Default)]
pub(crate) struct Repairer {
    gaps: BTreeMap<StreamId, Gap>,
    progress: BTreeMap<ReplicaId, PeerProgress>,
    next_gossip_at: Micros,
    gossip_count: u64,
}

pub(crate) fn build_gossip(context: &Context) -> Box<Gossip> {
    Box::new(Gossip {
        frontier: context.table.get_frontier(),
        region_bytes: context.table.get_region_bytes().to_vec(),
        removed: context.membership.list_removed(),
        is_blocked: false,
        reply_request: None,
        reply_to: None,
    })
}

/// Answers `request` with a frontier that also names each retired stream that the requester lacks. Found only through
/// the batches that retired them, those streams would cost a round trip for each link of their chain.
pub(crate) fn build_gossip_reply(context: &Context, request: &Gossip) -> Box<Gossip> {
    let mut reply = build_gossip(context);
    let known = context.table.expand_frontier(&request.frontier);
    let positions = context.table.get_streams().iter().map(|state| (state.descriptor.stream, state.sequence));
    reply.frontier.join(&positions.filter(|&(stream, sequence)| sequence > known.get_sequence(stream)).collect());
    reply.reply_to = request.reply_request;
    reply
}

impl Repairer {
    /// Gossips to one peer in the region, and every other time to one relay as well.
    pub fn send_gossip(&mut self, context: &mut Context, relays: &[ReplicaId], is_blocked: bool) {
        if context.now < self.next_gossip_at {
            return;
        }
        self.next_gossip_at = context.now + context.settings.gossip_interval_ms * MILLISECOND;
        self.gossip_count += 1;
        let local: Vec<ReplicaId> = context.list_local_peers().filter(|&peer| context.is_live(peer)).collect();
        let remote: Vec<ReplicaId> = relays.iter().copied().filter(|&relay| context.is_live(relay)).collect();
        let mut destinations: Vec<ReplicaId> = local.into_iter().choose(&mut context.random).into_iter().collect();
        if self.gossip_count.is_multiple_of(2) {
            destinations.extend(remote.into_iter().choose(&mut context.random));
        }
        let mut gossip = build_gossip(context);
        gossip.is_blocked = is_blocked;
        context.outbox.multicast_message(destinations, Message::Gossip(gossip));
    }

    pub fn record_progress(&mut self, now: Micros, peer: ReplicaId, region_bytes: Vec<u64>) {
        self.progress.insert(peer, PeerProgress { peer, region_bytes, received_at: now });
    }

    pub fn list_peer_progress(&self) -> impl Iterator<Item = &PeerProgress> {
        self.progress.values()
    }

    /// Notes that the entry at `sequence` exists, and that `supplier` probably has the entries up to it.
    pub fn record_supplier(&mut self, context: &Context, stream: StreamId, sequence: u64, supplier: ReplicaId) {
        let gap = self.gaps.entry(stream).or_insert_with(|| Gap {
            due_sequence: sequence,
            fetch_at: context.now + get_grace(context),
            progressed_at: context.now,
            ..Gap::default()
        });
        gap.target = gap.target.max(sequence);
        gap.committed = gap.committed.max(sequence.saturating_sub(1));
        gap.suppliers.retain(|known| known.0 != supplier);
        gap.suppliers.push((supplier, sequence));
        let is_alike = |known: &(ReplicaId, u64)| context.is_local(known.0) == context.is_local(supplier);
        if gap.suppliers.iter().filter(|known| is_alike(known)).count() > MAX_SUPPLIER_COUNT {
            let oldest = gap.suppliers.iter().position(is_alike).unwrap_or(0);
            gap.suppliers.remove(oldest);
        }
    }

    /// Notes that this replica is a relay of `stream`, and may fetch from its region at once.
    pub fn mark_relayed(&mut self, stream: StreamId) {
        self.gaps.entry(stream).and_modify(|gap| gap.is_relayed_here = true);
    }

    /// Returns the regions in which this replica, with `key_count` keys, is so far behind that it needs a state delta.
    pub fn find_lagging_regions(&self, context: &Context, key_count: u64) -> RegionSet {
        let evicted = self.gaps.iter().filter(|&(&stream, gap)| gap.is_evicted(context, stream));
        let mut regions: RegionSet = evicted.map(|(&stream, _)| context.membership.get_stream_region(stream)).collect();
        let threshold = get_replay_limit(&context.settings, context.membership.get_region_count(), key_count);
        for (region, &own_bytes) in context.membership.list_regions().zip(context.table.get_region_bytes()) {
            let limit = own_bytes + threshold;
            if self
                .progress
                .values()
                .any(|peer| peer.region_bytes.get(usize::from(region.0)).is_some_and(|&bytes| bytes > limit))
            {
                regions.insert(region);
            }
        }
        regions
    }

    /// Whether some entry is overdue.
    pub fn is_fetching(&self) -> bool {
        self.gaps.values().any(|gap| gap.attempt_count > 0)
    }

    pub fn run_timers(&mut self, context: &mut Context, inbox: &mut Inbox, held: &HeldStreams) {
        self.progress.retain(|_, peer| context.now < peer.received_at + PROGRESS_LIFETIME);
        let max_bytes = self.get_fetch_size();
        self.gaps.retain(|&stream, gap| gap.advance(context, inbox, held, stream, max_bytes));
    }

    fn get_fetch_size(&self) -> u32 {
        let fetching_count = self.gaps.values().filter(|gap| gap.attempt_count > 0 || gap.requested.is_some()).count();
        (FETCH_WINDOW_BYTES / fetching_count.max(self.gaps.len() / 4).max(1)).clamp(64 << 10, 2 << 20) as u32
    }

    /// Continues the repair of `stream` after a reply whose entries are already in the inbox.
    pub fn handle_fetched(
        &mut self,
        context: &mut Context,
        inbox: &mut Inbox,
        held: &mut HeldStreams,
        reply: FetchReply,
    ) {
        let max_bytes = self.get_fetch_size();
        let Some(gap) = self.gaps.get_mut(&reply.stream) else { return };
        gap.descriptor = gap.descriptor.or(reply.descriptor);
        gap.committed = gap.committed.max(reply.applied);
        gap.target = gap.target.max(reply.applied);
        held.raise_committed(reply.stream, gap.committed);
        inbox.schedule_stream(reply.stream);
        if gap.requested.take_if(|first| *first == reply.first).is_none() {
            return;
        }
        gap.remote_fetch_at = if context.is_local(reply.source) { gap.remote_fetch_at } else { 0 };
        if reply.has_entries && inbox.get_received_sequence(context, held, reply.stream) < reply.first {
            // The inbox is full. Repeating the fetch at once would spin, and every duplicated reply would add a loop.
            gap.fetch_at = context.now + FETCH_TIMEOUT;
        } else if reply.has_entries {
            // The same supplier continues at once, even from another region.
            gap.fetch_at = context.now;
            gap.due_sequence = gap.due_sequence.max(reply.applied.min(gap.target));
            gap.is_relayed_here |= !context.is_local(reply.source);
        } else {
            gap.suppliers.retain(|known| known.0 != reply.source);
            if reply.applied >= reply.first && !gap.evicted_by.contains(&reply.source) {
                gap.evicted_by.push(reply.source);
            }
            gap.fetch_at = context.now + BROADCAST_GRACE * (gap.attempt_count as u64).saturating_sub(1).min(10);
        }
        if !gap.advance(context, inbox, held, reply.stream, max_bytes) {
            self.gaps.remove(&reply.stream);
        }
    }
}

/// A `Fetched` message without its entries.
pub(crate) struct FetchReply {
    pub source: ReplicaId,
    pub stream: StreamId,
    pub first: u64,
    pub has_entries: bool,
    pub applied: u64,
    pub descriptor: Option<Descriptor>,
}

/// Returns the largest backlog of one region, in bytes, that is replayed instead of skipped by a state delta.
fn get_replay_limit(settings: &ReplicationSettings, region_count: usize, key_count: u64) -> u64 {
    // After a partition every region has a backlog, and their sum must not cost more than a delta of the whole store.
    let delta_bytes = (key_count * DELTA_BYTES_PER_KEY).max(MIN_DELTA_COST_BYTES);
    // A full inbox takes one entry per fetch, so replay is chosen only for a backlog that fits.
    let total_bytes = delta_bytes.min(settings.inbox_bytes as u64);
    settings.state_delta_threshold_bytes.min(total_bytes / region_count as u64)
}

fn get_grace(context: &Context) -> Micros {
    BROADCAST_GRACE + 2 * context.get_broadcast_tick() + context.get_wide_area_tick()
}

impl Gap {
    /// Whether no replica is likely to supply the next entry. One eviction is not enough, since the holders may have it
    /// in their logs. Nor are evictions in another region than the stream's: after a heal, its replicas have skipped the
    /// same entries by a state delta, and the few that this one lacks cost far less than another delta.
    fn is_evicted(&self, context: &Context, stream: StreamId) -> bool {
        let region = context.membership.get_stream_region(stream);
        let is_decisive = |&peer: &ReplicaId| {
            context.membership.get_region(peer) == region || context.now >= self.progressed_at + REMOTE_FETCH_TIMEOUT
        };
        self.attempt_count >= 3 && self.evicted_by.iter().any(is_decisive)
    }

    /// Sends a fetch if one is due. Returns whether the gap remains.
    fn advance(
        &mut self,
        context: &mut Context,
        inbox: &mut Inbox,
        held: &HeldStreams,
        stream: StreamId,
        max_bytes: u32,
    ) -> bool {
        let received = inbox.get_received_sequence(context, held, stream);
        let close = held.find_close(context, stream);
        if received >= self.target || close.is_some_and(|close| received > close.length) {
            return false;
        }
        if received > std::mem::replace(&mut self.received, received) {
            self.progressed_at = context.now;
            self.attempt_count = 0;
            self.evicted_by.clear();
            self.remote_fetch_at = 0;
            if self.requested.take_if(|first| *first <= received).is_some() {
                self.fetch_at = context.now + get_grace(context);
            }
        }
        if received >= self.due_sequence {
            self.due_sequence = self.target;
            self.fetch_at = context.now + get_grace(context);
        }
        if context.now < self.fetch_at
            || inbox.get_paused_regions().contains(context.membership.get_stream_region(stream))
        {
            return true;
        }
        self.descriptor = self.descriptor.or(context.table.get_stream(stream).map(|state| state.descriptor));
        let Some(supplier) = self.select_supplier(context, stream) else {
            self.fetch_at = context.now + get_grace(context);
            return true;
        };
        let first = received + 1;
        let last = inbox.find_next_sequence(stream, first).map_or(u64::MAX, |next| next - 1);
        context
            .outbox
            .send_message(supplier, Message::Fetch { stream, first, last, committed: self.committed, max_bytes });
        self.requested = Some(first);
        self.attempt_count += 1;
        self.fetch_at = context.now + FETCH_TIMEOUT;
        // A holder that has advertised nothing is only a guess, and may be the failed origin.
        if !context.is_local(supplier) && self.suppliers.iter().any(|known| known.0 == supplier) {
            self.remote_fetch_at = context.now + REMOTE_FETCH_TIMEOUT;
        }
        true
    }

    /// Rotates through the peers that may have the next entry: local suppliers, remote ones, then the holders.
    fn select_supplier(&self, context: &Context, stream: StreamId) -> Option<ReplicaId> {
        let may_cross_regions = self.is_relayed_here
            || !self.evicted_by.is_empty()
            || context.now >= self.progressed_at + RELAY_TIMEOUT
            || context.rank_relays(stream.get_origin(), context.region).first() == Some(&context.replica);
        let advertised = self.suppliers.iter().rev().filter(|known| known.1 > self.received).map(|known| known.0);
        let (local, remote): (Vec<_>, Vec<_>) = advertised.partition(|&peer| context.is_local(peer));
        let holders =
            self.descriptor.map_or_else(|| vec![stream.get_origin()], |descriptor| descriptor.list_replicas());
        let mut candidates: Vec<ReplicaId> = Vec::new();
        for peer in local.into_iter().chain(remote).chain(holders) {
            let is_reachable = context.is_live(peer) || !context.detector.is_probed(peer);
            let is_allowed = peer != context.replica
                && context.membership.is_member(peer)
                && (context.is_local(peer) || (may_cross_regions && context.now >= self.remote_fetch_at));
            if is_reachable && is_allowed && !candidates.contains(&peer) {
                candidates.push(peer);
            }
        }
        if self.evicted_by.iter().any(|&peer| context.is_local(peer))
            && candidates.iter().any(|&peer| !context.is_local(peer) && !self.evicted_by.contains(&peer))
        {
            candidates.retain(|&peer| !context.is_local(peer) || context.is_local(stream.get_origin()));
        }
        if candidates.iter().any(|peer| !self.evicted_by.contains(peer)) {
            candidates.retain(|peer| !self.evicted_by.contains(peer));
        }
        candidates.get(self.attempt_count % candidates.len().max(1)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replay_of_all_regions_is_limited_by_the_size_of_the_store() {
        let settings = ReplicationSettings { inbox_bytes: 1 << 30, ..ReplicationSettings::default() };
        assert_eq!(get_replay_limit(&settings, 1, 1_000_000), 64 << 20);
        assert_eq!(get_replay_limit(&settings, 5, 1_000_000), (64 << 20) / 5);
        assert_eq!(get_replay_limit(&settings, 5, 10_000_000), 24_000_000);
        assert_eq!(get_replay_limit(&settings, 5, 30_000_000), 64 << 20);
    }
}
