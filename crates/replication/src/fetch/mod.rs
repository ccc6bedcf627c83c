//! Fetches missing entries from whichever replica has them.

pub(crate) mod cache;
mod early_batches;
pub(crate) mod gossip;
pub(crate) mod growth;
pub(crate) mod inbox;
pub(crate) mod lag;
mod lookahead;
mod pace;
mod range;
mod tree;
pub(crate) mod write_ahead;

use std::collections::BTreeMap;

use latchdb_command::{RegionId, RegionSet, ReplicaId, StreamId};
use latchdb_stream::{Descriptor, HeldStreams};

use self::lookahead::Lookahead;
use self::pace::Pace;
pub(crate) use self::range::{CHUNK_BYTES, FetchRange};
use self::tree::ReplayTree;
use crate::clock::{MILLISECOND, Micros, SECOND};
use crate::fetch::inbox::Inbox;
use crate::message::Message;
use crate::outbox::Outbox;
use crate::view::ClusterView;

/// How long an advertised entry may still be on its way by broadcast, in addition to the ticks of its hops.
const BROADCAST_GRACE: Micros = 40 * MILLISECOND;
/// How long a replica leaves a fetch from another region to the stream's relay, so that entries cross once.
const RELAY_TIMEOUT: Micros = SECOND;
const FETCH_TIMEOUT: Micros = 400 * MILLISECOND;
/// The first chunk of a backlog may need a new connection to another region.
const BACKLOG_FETCH_TIMEOUT: Micros = 1500 * MILLISECOND;
/// How long a gap without a supplier is kept. Each holder is asked within this time.
const ADVERTISEMENT_TIMEOUT: Micros = 2 * BACKLOG_FETCH_TIMEOUT;
/// A gap of more entries is a backlog, which a whole region may lack. It is fetched along the `ReplayTree`.
const MAX_LOST_ENTRY_COUNT: u64 = 64;
/// The size of the replies in flight, over all streams. More would wait at a busy parent until they time out.
const FETCH_WINDOW_BYTES: usize = 12 << 20;
/// The same in a region with forwarders, whose members all replay at once. See `journal/heal-queues.md`.
const LARGE_REGION_FETCH_WINDOW_BYTES: usize = 3 << 20;
/// Bounds the fetches that clients can cause.
const CLIENT_FETCH_INTERVAL: Micros = 100 * MILLISECOND;
const MIN_FETCH_BYTES: usize = 64 << 10;
const MAX_FETCH_BYTES: usize = 8 << 20;
const MAX_SUPPLIER_COUNT: usize = 4;

/// The peers that have applied the next entry of a gap, and do not have it.
#[derive(Default)]
struct Evictions {
    peers: Vec<ReplicaId>,
    /// Whether one of them is in the region of the stream.
    has_home_peer: bool,
    first_reported_at: Option<Micros>,
}

impl Evictions {
    fn add_peer(&mut self, peer: ReplicaId, is_home: bool, now: Micros) {
        if !self.peers.contains(&peer) {
            self.peers.push(peer);
            self.has_home_peer |= is_home;
            self.first_reported_at.get_or_insert(now);
        }
    }

    /// Whether no replica is likely to supply the entry. A peer that has restarted or skipped it by a state delta says
    /// nothing about the logs of the holders, so those get the time of an unanswered fetch and of one more.
    fn is_decisive(&self, now: Micros, has_unheard_holder: bool) -> bool {
        (self.has_home_peer && !has_unheard_holder)
            || self.first_reported_at.is_some_and(|time| now >= time + BACKLOG_FETCH_TIMEOUT + FETCH_TIMEOUT)
    }
}

/// Whom a replica asks for the entries of a gap.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Route {
    /// The gap is no backlog: any supplier, local ones first.
    #[default]
    Direct,
    /// Its neighbor in the `ReplayTree`.
    Tree,
    /// It is the root, and its neighbor lacks the entries too: any supplier, remote ones first.
    Import,
    /// Its parent has not supplied the entries: any supplier, local ones first.
    Fallback,
}

/// A stream in which some peer is ahead.
#[derive(Default)]
struct Gap {
    stream: StreamId,
    /// The highest advertised sequence.
    target: u64,
    /// When `target` last rose.
    extended_at: Micros,
    /// The number of batches that are known to be committed; `target` may be the sequence of the `Close`.
    committed: u64,
    /// Peers that advertised entries, newest last, each with its position.
    suppliers: Vec<(ReplicaId, u64)>,
    /// The holders, to ask when the suppliers no longer have the entries.
    descriptor: Option<Descriptor>,
    /// Fetching starts if `due_sequence` is not received by `fetch_at`.
    due_sequence: u64,
    fetch_at: Micros,
    route: Route,
    received: u64,
    progressed_at: Micros,
    /// When a peer last reported to have applied an entry.
    advertised_at: Micros,
    /// What remains of the fetch in flight.
    requested: Option<FetchRange>,
    lookahead: Lookahead,
    pace: Pace,
    /// Whether a fetch has timed out since the last progress.
    has_timed_out: bool,
    attempt_count: usize,
    evictions: Evictions,
    is_relayed_here: bool,
    has_asked_contact: bool,
    /// Whether a reply has filled a chunk. The gap is then a backlog by its size, however few entries it has.
    has_full_chunk: bool,
    /// The addressee of the last fetch.
    last_supplier: ReplicaId,
    /// The last peer of another site that has supplied entries. Its connection has left its slow start.
    warm_supplier: Option<ReplicaId>,
    /// The time and the sequence of the last entry that a frame carried, even if it was known.
    last_broadcast: Option<(Micros, u64)>,
    /// When a frame last carried the first missing entry.
    advanced_by_broadcast_at: Option<Micros>,
}

#[derive(Default)]
pub(crate) struct Repairer {
    gaps: BTreeMap<StreamId, Gap>,
    /// The fetches of children in the `ReplayTree`, for entries that this replica is fetching itself.
    deferred: BTreeMap<(StreamId, ReplicaId), FetchRange>,
    next_client_fetch_at: Micros,
    /// When the last full chunk of each supplier arrived.
    chunk_arrival_times: BTreeMap<ReplicaId, Micros>,
}

impl Repairer {
    /// Notes that the entry at `sequence` exists.
    fn extend_gap(&mut self, view: &ClusterView, stream: StreamId, sequence: u64) -> &mut Gap {
        // A cut can leave a small gap, which then runs out of routes. The backlog after the heal must start with the tree.
        if self.gaps.get(&stream).is_some_and(|gap| {
            let is_small = gap.route != Route::Direct && gap.target <= gap.received + MAX_LOST_ENTRY_COUNT;
            let is_stale = view.now >= gap.progressed_at + RELAY_TIMEOUT
                && (is_small || view.now >= gap.extended_at + RELAY_TIMEOUT);
            is_stale && sequence > gap.target + MAX_LOST_ENTRY_COUNT
        }) {
            self.gaps.remove(&stream);
        }
        let gap = self.gaps.entry(stream).or_insert_with(|| Gap {
            stream,
            due_sequence: sequence,
            fetch_at: view.now + get_grace(view),
            progressed_at: view.now,
            ..Gap::default()
        });
        if sequence > gap.target {
            (gap.target, gap.extended_at, gap.advertised_at) = (sequence, view.now, view.now);
        }
        gap.committed = gap.committed.max(sequence.saturating_sub(1));
        gap
    }

    /// Notes that the entry at `sequence` exists, and that `supplier` probably has the entries up to it.
    pub fn record_supplier(&mut self, view: &ClusterView, stream: StreamId, sequence: u64, supplier: ReplicaId) {
        let gap = self.extend_gap(view, stream, sequence);
        gap.advertised_at = view.now;
        gap.suppliers.retain(|known| known.0 != supplier);
        gap.suppliers.push((supplier, sequence));
        let is_alike = |known: &(ReplicaId, u64)| view.is_same_site(known.0) == view.is_same_site(supplier);
        if gap.suppliers.iter().filter(|known| is_alike(known)).count() > MAX_SUPPLIER_COUNT {
            let oldest = gap.suppliers.iter().position(is_alike).unwrap_or(0);
            gap.suppliers.remove(oldest);
        }
    }

    /// Keeps the fetch of `source` for entries after `received` until they arrive, if they are committed and `source` may
    /// be a child of this replica. Returns whether it did.
    pub fn defer_fetch(&mut self, view: &ClusterView, source: ReplicaId, range: FetchRange, received: u64) -> bool {
        let is_expected = range.committed >= range.first
            || self.gaps.get(&range.stream).is_some_and(|gap| gap.route != Route::Direct);
        let is_deferred = is_expected
            && range.first > received
            && !view.is_local(range.stream.get_origin())
            && build_tree(view, range.stream).may_be_parent(view.replica, source);
        if is_deferred {
            self.extend_gap(view, range.stream, range.committed);
            self.deferred.insert((range.stream, source), range);
        }
        is_deferred
    }

    pub fn list_gap_streams(&self) -> impl Iterator<Item = StreamId> {
        self.gaps.keys().copied()
    }

    pub fn has_gap(&self, stream: StreamId) -> bool {
        self.gaps.contains_key(&stream)
    }

    /// Removes and returns the deferred fetches whose first entry has arrived, or is no longer expected.
    pub fn take_due_fetches(&mut self) -> Vec<(ReplicaId, FetchRange)> {
        let is_due = |range: &FetchRange| self.gaps.get(&range.stream).is_none_or(|gap| gap.received >= range.first);
        self.deferred.extract_if(.., |_, range| is_due(range)).map(|((_, source), range)| (source, range)).collect()
    }

    /// Sends one fetch to the origin, without waiting for gossip, the grace period or the relay. A backlog is
    /// left to its tree, because the clients of a whole region wait for it.
    pub fn request_entries(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        inbox: &mut Inbox,
        held: &HeldStreams,
        stream: StreamId,
        last: u64,
    ) {
        let Some(state) = view.table.get_stream(stream).filter(|_| view.now >= self.next_client_fetch_at) else {
            return;
        };
        let (first, origin) = (inbox.get_received_sequence(view, held, stream) + 1, stream.get_origin());
        let is_backlog = self.gaps.get(&stream).is_some_and(|gap| gap.route != Route::Direct);
        if first <= last && !is_backlog && origin != view.replica && !inbox.get_paused_regions().contains(state.region)
        {
            self.next_client_fetch_at = view.now + CLIENT_FETCH_INTERVAL;
            let fetch = Message::Fetch { stream, first, last, committed: 0, max_bytes: MIN_FETCH_BYTES as u32 };
            outbox.send_message(origin, fetch);
        }
    }

    /// Notes that a frame carried an entry of `stream`. A relay of the stream may fetch from its region at once.
    pub fn record_broadcast(&mut self, now: Micros, stream: StreamId, sequence: u64, is_relay: bool) {
        if let Some(gap) = self.gaps.get_mut(&stream) {
            gap.last_broadcast = Some((now, sequence));
            if sequence == gap.received + 1 {
                gap.advanced_by_broadcast_at = Some(now);
            }
            gap.is_relayed_here |= is_relay;
        }
    }

    /// Returns the regions with a missing entry that only a state delta can replace.
    pub fn find_evicted_regions(&self, view: &ClusterView) -> RegionSet {
        let evicted = self.gaps.iter().filter(|(_, gap)| gap.is_evicted(view) && !gap.is_recovery_dependency());
        evicted.map(|(&stream, _)| view.membership.get_stream_region(stream)).collect()
    }

    pub fn is_gap_evicted(&self, view: &ClusterView, stream: StreamId) -> bool {
        self.gaps.get(&stream).is_some_and(|gap| gap.is_evicted(view))
    }

    /// Returns each peer that has a recovery dependency which this replica lacks, with that recovery dependency.
    pub fn list_recovery_dependency_sources(&self, view: &ClusterView) -> Vec<(ReplicaId, StreamId)> {
        let gaps = self.gaps.values().filter(|gap| gap.is_recovery_dependency());
        let sources = gaps.flat_map(|gap| gap.evictions.peers.iter().map(|&peer| (peer, gap.stream)));
        sources.filter(|&(peer, _)| may_answer(view, peer)).collect()
    }

    /// Whether the backlog of a stream of another region is being fetched, even if none of it arrives.
    pub fn has_remote_backlog(&self) -> bool {
        self.gaps.values().any(Gap::is_remote_backlog)
    }

    /// Whether such a backlog is arriving.
    pub fn is_replaying(&self, now: Micros) -> bool {
        self.gaps.values().any(|gap| gap.is_remote_backlog() && now < gap.progressed_at + FETCH_TIMEOUT)
    }

    /// Whether some entry is overdue.
    pub fn is_fetching(&self) -> bool {
        self.gaps.values().any(Gap::is_fetching)
    }

    pub fn run_timers(&mut self, view: &ClusterView, outbox: &mut Outbox, inbox: &mut Inbox, held: &HeldStreams) {
        // While other streams arrive, a live parent is only busy, and a second fetch would add to its load.
        if self.is_replaying(view.now) {
            let waiting = self.gaps.values_mut().filter(|gap| gap.route == Route::Tree && gap.requested.is_some());
            for gap in waiting.filter(|gap| view.is_live(gap.last_supplier)) {
                gap.fetch_at = gap.fetch_at.max(view.now + FETCH_TIMEOUT);
            }
        }
        let max_bytes = self.get_fetch_size(view);
        self.gaps.retain(|_, gap| gap.advance_fetch(view, outbox, inbox, held, max_bytes));
    }

    fn get_fetch_size(&self, view: &ClusterView) -> u32 {
        let window_bytes =
            if view.get_grid().has_forwarders() { LARGE_REGION_FETCH_WINDOW_BYTES } else { FETCH_WINDOW_BYTES };
        let fetching_count = self.gaps.values().filter(|gap| gap.is_fetching()).count();
        (window_bytes / fetching_count.max(self.gaps.len() / 4).max(1)).clamp(MIN_FETCH_BYTES, MAX_FETCH_BYTES) as u32
    }

    /// The chunks of other fetches may be queued behind the full chunk `reply`.
    fn extend_timeouts(&mut self, view: &ClusterView, reply: &FetchReply) {
        let min_timeout = self.gaps.get(&reply.stream).map_or(0, |gap| gap.pace.get_min_timeout());
        for gap in self.gaps.values_mut().filter(|gap| gap.stream == reply.stream || gap.last_supplier == reply.source)
        {
            if let Some(range) = gap.requested.filter(|_| may_answer(view, gap.last_supplier)) {
                gap.fetch_at = gap.fetch_at.max(view.now + gap.get_timeout(view, range).max(min_timeout));
            }
        }
    }

    pub fn get_chunk_arrival_time(&self, supplier: ReplicaId) -> Option<Micros> {
        self.chunk_arrival_times.get(&supplier).copied()
    }

    /// Continues the repair of `stream` after a reply whose entries are already in the inbox.
    pub fn handle_fetched(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        inbox: &mut Inbox,
        held: &mut HeldStreams,
        reply: FetchReply,
    ) {
        let max_bytes = self.get_fetch_size(view);
        if reply.byte_count >= CHUNK_BYTES {
            self.extend_timeouts(view, &reply);
            self.chunk_arrival_times.insert(reply.source, view.now);
        }
        let Some(gap) = self.gaps.get_mut(&reply.stream) else { return };
        gap.pace.handle_reply(view.now, &reply);
        gap.descriptor = gap.descriptor.or(reply.descriptor);
        gap.has_full_chunk |= reply.byte_count >= CHUNK_BYTES;
        gap.lookahead.handle_reply(&reply);
        if !view.is_same_site(reply.source) && reply.entry_count > 0 {
            gap.warm_supplier = Some(reply.source);
        }
        gap.committed = gap.committed.max(reply.applied);
        gap.target = gap.target.max(reply.applied);
        held.raise_committed(reply.stream, gap.committed);
        inbox.schedule_stream(reply.stream);
        // A parent answers a deferred fetch after its timeout. As a supplier, it would keep the gap of a lost batch forever.
        if reply.entry_count == 0 {
            gap.suppliers.retain(|known| known.0 != reply.source);
        }
        let Some(range) = gap.requested.take_if(|range| range.first == reply.first) else { return };
        if reply.entry_count > 0 && inbox.get_received_sequence(view, held, reply.stream) < reply.first {
            // The inbox is full. Repeating the fetch at once would spin, and every duplicated reply would add a loop.
            gap.fetch_at = view.now + FETCH_TIMEOUT;
        } else if let Some(remainder) = range.skip_chunk(reply.entry_count, reply.byte_count) {
            gap.requested = Some(remainder);
            gap.due_sequence = gap.target;
            gap.fetch_at = view.now + gap.get_timeout(view, remainder);
        } else if reply.entry_count > 0 {
            // The same supplier continues at once, even from another region.
            gap.fetch_at = view.now;
            gap.due_sequence = match gap.route {
                Route::Direct => gap.due_sequence.max(reply.applied.min(gap.target)),
                _ => gap.target,
            };
            gap.is_relayed_here |= !is_near(view, reply.stream, reply.source);
            if matches!(gap.route, Route::Import | Route::Fallback) {
                gap.route = if is_near(view, reply.stream, reply.source) { Route::Fallback } else { Route::Import };
            }
        } else {
            if reply.applied >= reply.first {
                let is_home =
                    view.membership.get_region(reply.source) == view.membership.get_stream_region(reply.stream);
                gap.advertised_at = view.now;
                gap.evictions.add_peer(reply.source, is_home, view.now);
            }
            gap.leave_tree(view);
            gap.fetch_at = view.now + BROADCAST_GRACE * (gap.attempt_count as u64).saturating_sub(1).min(10);
        }
        if !gap.advance_fetch(view, outbox, inbox, held, max_bytes) {
            self.gaps.remove(&reply.stream);
        }
    }
}

/// A `Fetched` message without its entries.
pub(crate) struct FetchReply {
    pub source: ReplicaId,
    pub stream: StreamId,
    pub first: u64,
    pub entry_count: usize,
    pub byte_count: usize,
    pub applied: u64,
    pub descriptor: Option<Descriptor>,
}

/// Whether a fetch of `stream` from `peer` stays within this site, or within the stream's region.
fn is_near(view: &ClusterView, stream: StreamId, peer: ReplicaId) -> bool {
    view.is_same_site(peer) || (view.is_local(peer) && view.is_local(stream.get_origin()))
}

fn may_answer(view: &ClusterView, peer: ReplicaId) -> bool {
    view.membership.is_member(peer) && (view.is_live(peer) || !view.detector.is_probed(peer))
}

/// Returns the preferred origins of `region`, if it has enough learners to spare them. Origins have the least idle CPU.
fn list_busy_members(view: &ClusterView, region: RegionId) -> Vec<ReplicaId> {
    let grid = &view.grids[usize::from(region.0)];
    let count = if grid.has_forwarders() { grid.origin_quota } else { 0 };
    view.membership.list_failure_groups(region).into_iter().flat_map(|group| group.into_iter().take(count)).collect()
}

/// Returns a probed member of another `region`. Its connection is dialed throughout a cut, and so opens first.
fn find_contact(view: &ClusterView, region: RegionId) -> Option<ReplicaId> {
    let busy_members = list_busy_members(view, region);
    let probed = view.membership.get_region_members(region).iter().filter(|&&member| view.detector.is_probed(member));
    let rank_contact = |&member: &ReplicaId| (busy_members.contains(&member), !view.is_live(member));
    probed.copied().min_by_key(rank_contact)
}

fn build_tree(view: &ClusterView, stream: StreamId) -> ReplayTree {
    let members = view.list_local_peers().filter(|&peer| may_answer(view, peer)).chain([view.replica]);
    ReplayTree::new(stream, members, &list_busy_members(view, view.region))
}

/// Returns how long a missing entry is left to broadcast. Each of its four hops may take two round trips, so that overload
/// does not make replicas fetch what is on its way.
fn get_grace(view: &ClusterView) -> Micros {
    BROADCAST_GRACE + 2 * view.get_broadcast_tick() + view.get_wide_area_tick() + 8 * view.round_trip
}

impl Gap {
    fn is_fetching(&self) -> bool {
        self.attempt_count > 0 || self.requested.is_some()
    }

    fn is_remote_backlog(&self) -> bool {
        self.route != Route::Direct && self.target > self.received + MAX_LOST_ENTRY_COUNT
    }

    fn is_recovery_dependency(&self) -> bool {
        self.descriptor
            .is_some_and(|descriptor| descriptor.is_placeholder() && !descriptor.is_merge_dependency(self.target))
    }

    fn has_unheard_holder(&self, view: &ClusterView) -> bool {
        let is_unheard = |holder: &ReplicaId| {
            *holder != view.replica && may_answer(view, *holder) && !self.evictions.peers.contains(holder)
        };
        self.descriptor.is_none_or(|descriptor| descriptor.list_replicas().iter().any(is_unheard))
    }

    fn is_evicted(&self, view: &ClusterView) -> bool {
        self.attempt_count >= 3 && self.evictions.is_decisive(view.now, self.has_unheard_holder(view))
    }

    /// Returns how long the next chunk of `range` may take.
    fn get_timeout(&self, view: &ClusterView, range: FetchRange) -> Micros {
        let min_timeout = if may_answer(view, self.last_supplier) { self.pace.get_min_timeout() } else { 0 };
        self.get_base_timeout(view, range).max(min_timeout)
    }

    /// A backlog gets the time in which it can have been written.
    fn get_base_timeout(&self, view: &ClusterView, range: FetchRange) -> Micros {
        // One retransmission between regions takes longer than `FETCH_TIMEOUT`, and a second fetch would repeat megabytes.
        if self.has_full_chunk && !view.is_local(self.stream.get_origin()) && may_answer(view, self.last_supplier) {
            return BACKLOG_FETCH_TIMEOUT;
        }
        let entry_count = range.last.min(self.target).saturating_sub(range.first);
        let limit =
            if matches!(self.route, Route::Tree | Route::Import) { BACKLOG_FETCH_TIMEOUT } else { FETCH_TIMEOUT };
        entry_count.saturating_mul(view.get_batch_interval()).clamp(FETCH_TIMEOUT, limit)
    }

    fn leave_tree(&mut self, view: &ClusterView) {
        if self.route == Route::Tree {
            let is_root = build_tree(view, self.stream).find_parent(view.replica).is_none();
            self.route = if is_root { Route::Import } else { Route::Fallback };
            self.attempt_count = 0;
        }
    }

    /// Sends a fetch if one is due. Returns whether the gap remains.
    fn advance_fetch(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        inbox: &mut Inbox,
        held: &HeldStreams,
        max_bytes: u32,
    ) -> bool {
        let stream = self.stream;
        let received = inbox.get_received_sequence(view, held, stream);
        let close = held.find_close(&view.table, stream);
        if received >= self.target || close.is_some_and(|close| received > close.length) {
            return false;
        }
        if received > std::mem::replace(&mut self.received, received) {
            self.progressed_at = view.now;
            (self.attempt_count, self.has_timed_out) = (0, false);
            self.evictions = Evictions::default();
            if self.requested.take_if(|range| range.first <= received).is_some() {
                self.fetch_at = view.now + get_grace(view);
            }
        }
        // The entries were lost with the logs of two holders. If some replica has them after all, its gossip says so.
        if view.now >= self.advertised_at + ADVERTISEMENT_TIMEOUT {
            if self.suppliers.iter().all(|known| !view.membership.is_member(known.0) || known.1 <= received) {
                return false;
            }
            // Only its reply removes a supplier, and one that has reported an eviction is otherwise not asked again.
            self.evictions.peers.retain(|&peer| self.suppliers.iter().all(|known| known.0 != peer));
        }
        if received >= self.due_sequence {
            self.due_sequence = self.target;
            self.fetch_at = view.now + get_grace(view);
        }
        if view.now < self.fetch_at || !inbox.accepts_fetches(view, view.membership.get_stream_region(stream)) {
            return true;
        }
        if self.pace.is_late_fetch_arriving(view.now) {
            return true;
        }
        // Frames that are late but complete will bring the entry. A fetch would double the traffic of a slow machine.
        if self.last_broadcast.is_some_and(|(time, sequence)| sequence <= received && view.now < time + get_grace(view))
        {
            return true;
        }
        // So will the first hub's, behind a narrow link on which only some of the second hub's frames have overtaken them.
        if !view.is_local(stream.get_origin())
            && self.advanced_by_broadcast_at.is_some_and(|time| view.now < time + get_grace(view))
        {
            return true;
        }
        self.descriptor = self.descriptor.or(view.table.get_stream(stream).map(|state| state.descriptor));
        let first = received + 1;
        if self.attempt_count > 0 {
            self.lookahead.forget_fetches();
        }
        if let Some((supplier, range)) = self.lookahead.take_fetch(first) {
            self.await_fetch(view, outbox, inbox, supplier, range);
            return true;
        }
        let last = inbox.find_next_sequence(stream, first).map_or(u64::MAX, |next| next - 1);
        // A few entries that no member has supplied for this long are missing in the whole region too.
        let is_backlog =
            last.min(self.target) - received > MAX_LOST_ENTRY_COUNT || view.now >= self.progressed_at + RELAY_TIMEOUT;
        if self.route == Route::Direct && is_backlog && !view.is_local(stream.get_origin()) {
            // The ordinary region in the site of a spanning member imports the same backlog.
            (self.route, self.attempt_count) = (if view.is_spanning() { Route::Fallback } else { Route::Tree }, 0);
        } else if self.attempt_count >= 2 {
            // The root has had the time to ask a second supplier.
            self.leave_tree(view);
        }
        let Some(supplier) = self.take_contact(view).or_else(|| self.select_supplier(view, stream)) else {
            self.fetch_at = view.now + get_grace(view);
            return true;
        };
        if let Some(range) = self.requested {
            self.pace.record_timeout(self.last_supplier, range);
            self.has_timed_out = true;
        }
        // A replica is the root of few streams, and each further fetch would cost it a round trip between regions.
        let max_bytes = if self.route == Route::Import { MAX_FETCH_BYTES as u32 } else { max_bytes };
        // The unanswered fetches of a cut wait for their connections, and are all answered at the heal.
        let is_repeated = self.attempt_count > 0 && self.route != Route::Direct;
        let is_repeated = is_repeated || self.has_timed_out && self.route == Route::Direct;
        let max_bytes = if is_repeated { MIN_FETCH_BYTES as u32 } else { max_bytes };
        // Within a site, the round trip of a further fetch is negligible.
        let is_paced = self.route == Route::Direct && view.is_same_site(supplier);
        let max_bytes = if is_paced { max_bytes.min(self.pace.get_max_fetch_bytes()) } else { max_bytes };
        let last = last.min(self.target + MAX_LOST_ENTRY_COUNT);
        let last = if self.route == Route::Import { last.min(self.lookahead.find_part_end(first)) } else { last };
        let range = FetchRange { stream, first, last, committed: self.committed, max_bytes };
        outbox.send_message(supplier, range.build_message());
        self.await_fetch(view, outbox, inbox, supplier, range);
        true
    }

    /// Makes `range` the fetch whose timeout runs. Unless it is a repetition, a root also requests the parts after it.
    fn await_fetch(
        &mut self,
        view: &ClusterView,
        outbox: &mut Outbox,
        inbox: &Inbox,
        supplier: ReplicaId,
        range: FetchRange,
    ) {
        if self.route == Route::Import && self.attempt_count == 0 && !view.is_local(supplier) {
            let others = self.suppliers.iter().filter(|known| known.0 != supplier && known.1 > range.last);
            let others = others.map(|known| known.0).filter(|&peer| !view.is_local(peer) && may_answer(view, peer));
            let mut suppliers = Vec::from_iter(others.chain([supplier]));
            suppliers.sort_unstable();
            let find_run = |start| {
                let is_missing = |&sequence: &u64| inbox.get_entry(range.stream, sequence).is_none();
                let first = (start..=self.target).find(is_missing).unwrap_or(self.target + 1);
                (
                    first,
                    inbox.find_next_sequence(range.stream, first).map_or(self.target, |next| self.target.min(next - 1)),
                )
            };
            while let Some((supplier, later_range)) = self.lookahead.add_fetch(range, &suppliers, find_run) {
                outbox.send_message(supplier, later_range.build_message());
            }
        }
        (self.requested, self.last_supplier) = (Some(range), supplier);
        self.attempt_count += 1;
        self.pace.record_fetch(view.now);
        self.fetch_at = view.now + self.get_timeout(view, range);
    }

    /// Returns the supplier of a root's first import, if the stream's region has been heard from. No probe has returned yet.
    fn take_contact(&mut self, view: &ClusterView) -> Option<ReplicaId> {
        let region = view.membership.get_stream_region(self.stream);
        let is_heard = self.last_broadcast.is_some()
            || self.suppliers.iter().any(|known| view.membership.get_region(known.0) == region);
        let is_due = self.route == Route::Import && is_heard && !std::mem::replace(&mut self.has_asked_contact, true);
        is_due.then(|| find_contact(view, region))?
    }

    /// Rotates through the peers that may have the next entry: local suppliers, remote ones, then the holders.
    fn select_supplier(&self, view: &ClusterView, stream: StreamId) -> Option<ReplicaId> {
        let is_near = |peer| is_near(view, stream, peer);
        let first_relay =
            view.rank_relays(stream.get_origin(), view.region).first().copied().filter(|_| !view.is_spanning());
        let is_importer = match self.route {
            Route::Tree => return build_tree(view, stream).find_neighbor(view.replica).or(Some(stream.get_origin())),
            Route::Direct => self.is_relayed_here || first_relay == Some(view.replica),
            Route::Import => true,
            Route::Fallback => false,
        };
        // Updates wait for a spanning member, and the relay of its site has no direct link to an unreachable region either.
        let is_urgent = view.is_spanning() && !view.is_region_reachable(view.membership.get_stream_region(stream));
        // In a partial cut of this region, its own entries arrive only through another one, and every seal waits for them.
        let is_origin_cut_off = view.is_local(stream.get_origin()) && !may_answer(view, stream.get_origin());
        let may_cross_regions = is_importer
            || is_origin_cut_off
            || is_urgent
            || !self.evictions.peers.is_empty()
            || view.now >= self.progressed_at + RELAY_TIMEOUT;
        let advertised = self.suppliers.iter().rev().filter(|known| known.1 > self.received).map(|known| known.0);
        let (local, remote): (Vec<_>, Vec<_>) = advertised.partition(|&peer| is_near(peer));
        let holders =
            self.descriptor.map_or_else(|| vec![stream.get_origin()], |descriptor| descriptor.list_replicas());
        let mut candidates: Vec<ReplicaId> = Vec::new();
        // Once a cache in the stream's region lacks the entry, the others probably do too.
        let remote = if self.evictions.has_home_peer && self.has_unheard_holder(view) { Vec::new() } else { remote };
        for peer in local.into_iter().chain(remote).chain(holders) {
            let is_allowed = peer != view.replica && (is_near(peer) || may_cross_regions);
            if may_answer(view, peer) && is_allowed && !candidates.contains(&peer) {
                candidates.push(peer);
            }
        }
        if self.evictions.peers.iter().any(|&peer| is_near(peer))
            && candidates.iter().any(|&peer| !is_near(peer) && !self.evictions.peers.contains(&peer))
        {
            candidates.retain(|&peer| !is_near(peer) || view.is_local(stream.get_origin()));
        }
        if candidates.iter().any(|peer| !self.evictions.peers.contains(peer)) {
            candidates.retain(|peer| !self.evictions.peers.contains(peer));
        }
        if self.route == Route::Import {
            candidates.sort_by_key(|&peer| (is_near(peer), Some(peer) != self.warm_supplier));
        }
        candidates.get(self.attempt_count % candidates.len().max(1)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::replicator::testing::build_view;

    #[test]
    fn supplier_that_has_reported_an_eviction_is_asked_again_once_its_advertisements_end() {
        let (mut view, held, mut inbox) = (build_view(&[3]), HeldStreams::new(true), Inbox::default());
        let (stream, supplier) = (StreamId::new(ReplicaId(0), 1), ReplicaId(2));
        let (mut repairer, mut outbox) = (Repairer::default(), Outbox::new(view.replica));
        repairer.record_supplier(&view, stream, 1, supplier);
        repairer.extend_gap(&view, stream, 1).evictions.add_peer(supplier, true, view.now);
        for (delay, expected) in [(SECOND, stream.get_origin()), (ADVERTISEMENT_TIMEOUT, supplier)] {
            view.now += delay;
            repairer.extend_gap(&view, stream, 1).attempt_count = 0;
            repairer.run_timers(&view, &mut outbox, &mut inbox, &held);
            assert_eq!(repairer.gaps[&stream].last_supplier, expected);
        }
    }

    #[test]
    fn evictions_are_decisive_only_after_a_timeout_or_without_an_unheard_holder() {
        let mut evictions = Evictions::default();
        assert!(!evictions.is_decisive(10 * SECOND, true));
        for (peer, is_home) in [(0, true), (1, true), (3, false), (4, false)] {
            evictions.add_peer(ReplicaId(peer), is_home, 10 * SECOND);
        }
        assert!(!evictions.is_decisive(11 * SECOND, true));
        assert!(evictions.is_decisive(11 * SECOND, false));
        assert!(evictions.is_decisive(12 * SECOND, true));
    }
}
