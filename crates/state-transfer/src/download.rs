//! Collects the chunks of all snapshot shards of one snapshot.

use std::collections::{BTreeMap, BTreeSet};

use latchdb_command::{Frontier, RegionSet, ReplicaId};
use latchdb_replication::{Micros, SECOND};
use latchdb_store::SnapshotSection;

use crate::arrival_timer::ArrivalTimer;
use crate::base::is_base_wasteful;
use crate::host::Host;
use crate::installation::InstallQueue;
use crate::message::{ChunkGroup, DeltaId, DeltaMessage, DeltaOffer, ShardAssignment};
use crate::position::SnapshotPosition;
use crate::saving::{DeltaSaver, SaveState, must_save_delta};
use crate::snapshot_shard::{GROUP_BYTES, get_buffer_length};
use crate::timing::{REPAIR_PERIOD, RESPONSE_TIMEOUT, ROUND_TRIP};

/// A slow owner causes no stall, since it keeps delivering. Once only one owner in this many has chunks outstanding, they
/// are requested twice, which adds at most that fraction to the download.
const HEDGE_DIVISOR: usize = 8;
/// Each stall tries another owner, so this many outlast the loss of a failure group.
const MAX_STALL_COUNT: usize = 3;
/// A secondary source that is unreachable is replaced after this many stalls. A shorter outage costs less than a second
/// scan.
const UNREACHABLE_STALL_COUNT: usize = 2;
/// Each failed download doubles the timeout of the next and halves its range of indexes, this many times at most. A
/// source with a very slow disk or a small buffer thus succeeds in the end.
const MAX_BACKOFF_EXPONENT: u32 = 6;
const WINDOW_PER_SUPPLIER: usize = 128;
/// Keeps the groups that one supplier queues for this replica below the transport's limit of 64 MiB.
const MAX_BYTES_PER_SUPPLIER: usize = 48 << 20;
/// The last chunk of a group can exceed `GROUP_BYTES`.
const EXPECTED_GROUP_BYTES: usize = GROUP_BYTES * 3 / 2;
const MIN_INDEX_RANGE: usize = 4;
/// A receiver that installs nothing for this long lets its snapshot shards expire, because a scan keeps its source from
/// evicting.
const MAX_KEEPALIVE_DURATION: Micros = 60 * SECOND;
/// Sources and owners release a snapshot shard after `REPAIR_PERIOD` without a request.
const KEEPALIVE_INTERVAL: Micros = REPAIR_PERIOD / 4;

/// The indexes to request, by supplier and snapshot shard.
pub(crate) type ChunkRequests = BTreeMap<(ReplicaId, DeltaId), Vec<u32>>;

#[derive(Default)]
struct SnapshotShardProgress {
    /// The index of its shard in `DeltaOffer::secondary_sources`, or `None` for the snapshot shard of the source.
    shard_index: Option<u32>,
    /// 0 for a snapshot shard of the offer. Otherwise, one more than the index of its replica in
    /// `DeltaOffer::list_sources`.
    replacement_number: usize,
    progressed_at: Micros,
    stall_count: usize,
    arrival_timer: ArrivalTimer,
    /// When the groups were first requested, or when the installation last had no room for them.
    awaited_since: Micros,
    /// When the window was last refilled or requested again.
    requested_at: Micros,
    /// The outstanding indexes that a supplier has discarded, with that supplier.
    discarded: BTreeSet<(u32, ReplicaId)>,
    /// The indexes to request again, with their new suppliers.
    retries: Vec<(u32, ReplicaId)>,
    /// The requested indexes that have not arrived, each with the supplier that was asked first.
    outstanding: BTreeMap<u32, ReplicaId>,
    next_index: u32,
    chunk_count: Option<u32>,
    /// One more than the greatest index that has arrived.
    produced_count: u32,
    scan_id: Option<(u64, u64)>,
    received_count: u32,
    has_last_group: bool,
    /// Whether a missing group has arrived from another scan than `scan_id`. Its supplier would keep sending that one.
    has_second_scan: bool,
    /// The owners that hold every chunk that this replica has requested from them, and those that were asked to say so.
    complete_owners: BTreeSet<ReplicaId>,
    queried_owners: BTreeSet<ReplicaId>,
    acknowledgement_count: u32,
    /// The groups that have overtaken acknowledgements.
    withheld_groups: Vec<ChunkGroup>,
}

impl SnapshotShardProgress {
    /// Returns `false` for a duplicate, and for a group of another scan than the earlier ones.
    fn accept_group(&mut self, index: u32, group: &ChunkGroup) -> bool {
        let scan_id = group.bounds.scan_id;
        if *self.scan_id.get_or_insert(scan_id) != scan_id {
            self.has_second_scan |= self.outstanding.contains_key(&index);
            return false;
        }
        if self.outstanding.remove(&index).is_none() {
            return false;
        }
        self.discarded.retain(|pair| pair.0 != index);
        self.produced_count = self.produced_count.max(index + 1);
        self.received_count += 1;
        self.has_last_group |= group.is_last;
        true
    }

    /// Returns the groups that may be installed now that `group` has arrived. Each follows its acknowledgements.
    fn release_groups(&mut self, group: ChunkGroup) -> Vec<ChunkGroup> {
        let mut released = Vec::new();
        if group.section == SnapshotSection::Acknowledgements {
            self.acknowledgement_count += 1;
            released.push(group);
        } else {
            self.withheld_groups.push(group);
        }
        let is_ready = |group: &mut ChunkGroup| self.acknowledgement_count >= group.acknowledgement_count;
        released.extend(self.withheld_groups.extract_if(.., is_ready));
        released
    }

    fn is_complete(&self) -> bool {
        self.has_last_group && self.received_count == self.produced_count
    }

    fn record_arrival(&mut self, time: Micros, byte_count: usize) {
        if self.next_index > 0 && self.arrival_timer.record_group(time, self.awaited_since, byte_count) {
            self.progressed_at = self.progressed_at.max(time);
        }
    }

    fn is_stalled(&self, now: Micros, timeout: Micros) -> bool {
        !self.is_complete() && now >= self.progressed_at + timeout
    }

    fn record_end(&mut self, chunk_count: u32, owners: &[ReplicaId]) {
        self.chunk_count = Some(chunk_count);
        let queried = self.outstanding.split_off(&chunk_count).into_values();
        self.queried_owners.extend(queried.filter(|owner| owners.contains(owner)));
    }

    fn is_fully_requested(&self) -> bool {
        self.chunk_count.is_some_and(|chunk_count| self.next_index >= chunk_count)
    }

    /// Returns how many new indexes to request, so that `window` are outstanding at most, all within `index_range`.
    fn count_new_requests(&self, window: usize, index_range: usize) -> u32 {
        let used_range = self.outstanding.first_key_value().map_or(0, |(first, _)| self.next_index - first);
        let count = window.saturating_sub(self.outstanding.len()).min(index_range.saturating_sub(used_range as usize));
        // Refilling a quarter of the window at a time keeps the requests few.
        if self.is_fully_requested() || count < window.min(index_range).div_ceil(4) { 0 } else { count as u32 }
    }
}

pub(crate) struct Download {
    pub offer: DeltaOffer,
    /// Covers the base of every snapshot shard that has arrived.
    pub base: Frontier,
    /// The size of the chunks that have arrived.
    pub byte_count: u64,
    pub install_queue: InstallQueue,
    /// Exists if `must_save_delta` holds for the source.
    pub saver: Option<DeltaSaver>,
    /// The owners of stripes in this region. There are none if the source is in it.
    owners: Vec<ReplicaId>,
    snapshot_shards: BTreeMap<DeltaId, SnapshotShardProgress>,
    /// The replicas whose snapshot shards have failed.
    pub failed_sources: BTreeSet<ReplicaId>,
    /// Why the download cannot be completed.
    failure_reason: Option<&'static str>,
    backoff_exponent: u32,
    /// The size of the largest recent group. It decays, so that one large value does not slow the rest of the download.
    max_group_bytes: usize,
    /// When the installation last had room for more chunks.
    unblocked_at: Micros,
    /// When the sources, and when the owners, were last asked for chunks or sent a keepalive.
    source_keepalive_at: Micros,
    owner_keepalive_at: Micros,
    /// When the last few chunks are also requested through other owners.
    hedge_at: Option<Micros>,
    /// The time of the last `exclude_outages`.
    polled_at: Micros,
}

impl Download {
    /// `failure_count` is the number of consecutive downloads that have failed.
    pub fn new(host: &mut impl Host, offer: DeltaOffer, failure_count: u32) -> Download {
        let is_remote = !host.is_local(offer.id.source);
        let saver = must_save_delta(host, offer.id.source).then(|| DeltaSaver::new(host));
        let members = host.get_local_members();
        let mut owners = Vec::from_iter(offer.owners.iter().copied().filter(|owner| members.contains(owner)));
        if owners.is_empty() && is_remote {
            owners.push(host.get_id());
        }
        let shard_indexes = [None].into_iter().chain((0..).map(Some));
        let ids =
            [offer.id].into_iter().chain(offer.secondary_sources.iter().map(|&source| offer.get_shard_id(source)));
        let snapshot_shards = ids.zip(shard_indexes).map(|(id, shard_index)| {
            let progressed_at = get_start_time(host, id.source);
            (id, SnapshotShardProgress { shard_index, progressed_at, ..Default::default() })
        });
        Download {
            base: offer.base.clone(),
            byte_count: 0,
            install_queue: InstallQueue::default(),
            saver,
            owners,
            snapshot_shards: snapshot_shards.collect(),
            offer,
            failed_sources: BTreeSet::new(),
            failure_reason: None,
            backoff_exponent: failure_count.min(MAX_BACKOFF_EXPONENT),
            max_group_bytes: EXPECTED_GROUP_BYTES,
            unblocked_at: host.get_time(),
            source_keepalive_at: host.get_time(),
            owner_keepalive_at: host.get_time(),
            hedge_at: None,
            polled_at: host.get_time(),
        }
    }

    /// Whether chunks of the snapshot shard `id` have yet to arrive.
    pub fn is_waiting_for(&self, id: DeltaId) -> bool {
        self.failure_reason.is_none()
            && self.snapshot_shards.get(&id).is_some_and(|snapshot_shard| !snapshot_shard.is_complete())
    }

    /// Returns whether the download can wait, since it has not begun and this replica owns no stripe.
    pub fn postpone_start(&mut self, host: &impl Host) -> bool {
        let can_wait = self.snapshot_shards.values().all(|snapshot_shard| snapshot_shard.next_index == 0)
            && !self.owners.contains(&host.get_id());
        if can_wait {
            self.restart_stall_timers(host.get_time());
        }
        can_wait
    }

    fn restart_stall_timers(&mut self, now: Micros) {
        for snapshot_shard in self.snapshot_shards.values_mut() {
            (snapshot_shard.progressed_at, snapshot_shard.awaited_since) = (snapshot_shard.progressed_at.max(now), now);
        }
    }

    /// Postpones the stall of each snapshot shard of `source`, whose groups may be queued behind the message that has
    /// arrived. That includes a duplicate, and a group of another snapshot shard or of an abandoned delta.
    pub fn record_arrival(&mut self, host: &impl Host, source: ReplicaId, byte_count: usize) {
        self.exclude_outages(host);
        for (_, snapshot_shard) in self.snapshot_shards.iter_mut().filter(|(id, _)| id.source == source) {
            snapshot_shard.record_arrival(host.get_time(), byte_count);
        }
    }

    /// Keeps a pause of this process, or an outage of a source, from counting as the interval of a slow link.
    fn exclude_outages(&mut self, host: &impl Host) {
        let now = host.get_time();
        let has_paused = now > std::mem::replace(&mut self.polled_at, now) + RESPONSE_TIMEOUT;
        for (id, snapshot_shard) in &mut self.snapshot_shards {
            if has_paused || host.get_replicator().is_reachable(id.source) == Some(false) {
                snapshot_shard.awaited_since = now;
            }
        }
    }

    /// The groups may also be queued behind the replies to a fetch that preceded this delta.
    fn record_fetch_arrivals(&mut self, host: &impl Host) {
        for (id, snapshot_shard) in &mut self.snapshot_shards {
            let arrived_at = host.get_replicator().get_fetch_arrival_time(id.source);
            if let Some(time) = arrived_at.filter(|&time| time > snapshot_shard.arrival_timer.get_arrival_time()) {
                snapshot_shard.record_arrival(time, GROUP_BYTES);
            }
        }
    }

    /// The sources may share one slow link, so the longest timeout applies to all of them.
    fn get_stall_timeout(&self) -> Micros {
        let timeouts = self.snapshot_shards.values().map(|snapshot_shard| snapshot_shard.arrival_timer.get_timeout());
        timeouts.max().unwrap_or(RESPONSE_TIMEOUT)
    }

    pub fn get_failure_reason(&self) -> Option<&'static str> {
        self.failure_reason
    }

    pub fn set_failure_reason(&mut self, reason: &'static str) {
        self.failure_reason = Some(reason);
    }

    /// Returns the `replacement_number` and the ID of the snapshot shard that can replace `id`. Every receiver computes
    /// the same.
    fn find_replacement(&self, host: &impl Host, id: DeltaId) -> Option<(usize, DeltaId)> {
        let (snapshot_shard, replicator) = (&self.snapshot_shards[&id], host.get_replicator());
        let shard_index = snapshot_shard.shard_index? as usize;
        let (number, source) = (1..)
            .zip(self.offer.list_sources())
            .skip(snapshot_shard.replacement_number)
            .find(|pair| replicator.is_reachable(pair.1) != Some(false) && replicator.may_copy_from(pair.1))?;
        let offset = number * self.offer.secondary_sources.len() + shard_index;
        Some((number, DeltaId { source, number: self.offer.id.number.wrapping_add(offset as u64) }))
    }

    /// Whether `group` is the first of a secondary source whose shard the source could send with far fewer keys.
    pub fn is_snapshot_shard_wasteful(&self, host: &impl Host, id: DeltaId, group: &ChunkGroup) -> bool {
        let is_wasteful = |base| is_base_wasteful(host, base, &self.offer.position);
        self.snapshot_shards
            .get(&id)
            .is_some_and(|snapshot_shard| snapshot_shard.scan_id.is_none() && snapshot_shard.replacement_number == 0)
            && is_wasteful(&group.bounds.base)
            && !is_wasteful(&self.offer.base)
            && self.find_replacement(host, id).is_some()
    }

    /// Downloads the shard of `id` from another replica, and keeps the other snapshot shards. The counters of the
    /// source belong to its one point in time, so the failure of that snapshot shard is the failure of the download.
    pub fn fail_snapshot_shard(&mut self, host: &impl Host, id: DeltaId, reason: &'static str) {
        self.failed_sources.insert(id.source);
        let Some((replacement_number, new_id)) = self.find_replacement(host, id) else {
            return self.set_failure_reason(reason);
        };
        let (failed, replacement) = (host.get_member_name(id.source), host.get_member_name(new_id.source));
        tracing::info!(failed, replacement, reason, "replacing a snapshot shard of a state delta");
        let shard_index = self.snapshot_shards.remove(&id).and_then(|snapshot_shard| snapshot_shard.shard_index);
        let progressed_at = get_start_time(host, new_id.source);
        self.snapshot_shards.insert(
            new_id,
            SnapshotShardProgress { shard_index, replacement_number, progressed_at, ..Default::default() },
        );
    }

    fn fail_stalled_snapshot_shards(&mut self, host: &impl Host) {
        let is_expired = |id: DeltaId, snapshot_shard: &SnapshotShardProgress| {
            let max_count = match host.get_replicator().is_reachable(id.source) {
                Some(false) if self.find_replacement(host, id).is_some() => UNREACHABLE_STALL_COUNT,
                Some(false) => MAX_STALL_COUNT + 1,
                _ => (MAX_STALL_COUNT + 1) << self.backoff_exponent,
            };
            snapshot_shard.stall_count + 1 >= max_count
        };
        let timeout = self.get_stall_timeout();
        let stalled = self
            .snapshot_shards
            .iter()
            .filter(|(_, snapshot_shard)| snapshot_shard.is_stalled(host.get_time(), timeout));
        for id in
            Vec::from_iter(stalled.filter(|(id, snapshot_shard)| is_expired(**id, snapshot_shard)).map(|(id, _)| *id))
        {
            self.fail_snapshot_shard(host, id, "timeout");
        }
    }

    /// Whether further chunks fit neither into memory nor into the spool.
    pub fn is_out_of_space(&self, host: &impl Host) -> bool {
        self.install_queue.is_full(host) && self.install_queue.has_spool_failed()
    }

    /// Returns a frontier that covers the source's snapshot and the chunks that have arrived.
    pub fn get_visible_frontier(&self) -> Frontier {
        let mut visible = self.offer.position.visible.clone();
        visible.join(self.install_queue.get_uncovered_positions());
        visible
    }

    /// Abandons a delta of another region that cannot be saved, or cannot wait for that. It would adopt `regions`.
    pub fn check_saver(&mut self, host: &impl Host, regions: RegionSet) {
        let is_stuck = !self.is_complete() && self.is_out_of_space(host);
        let Some(saver) = &mut self.saver else { return };
        let reason = saver.find_failure_reason(host, &self.offer.position, regions);
        self.failure_reason = self.failure_reason.or(reason).or(is_stuck.then_some("it cannot be spooled"));
    }

    /// Commits the file of a complete delta of another region. Returns whether chunks may be installed.
    pub fn poll_commit(&mut self, host: &mut impl Host, regions: RegionSet) -> bool {
        let Some(saver) = &self.saver else { return true };
        let file_number = saver.file_number;
        if !saver.is_commit_requested && self.is_complete() {
            let streams = self.offer.position.streams.clone();
            host.commit_delta_file(
                file_number,
                SnapshotPosition { streams, visible: self.get_visible_frontier() },
                regions,
            );
            self.saver.iter_mut().for_each(|saver| saver.is_commit_requested = true);
        }
        self.failure_reason.is_none() && host.get_save_state(file_number) == SaveState::Durable
    }

    pub fn is_complete(&self) -> bool {
        self.snapshot_shards.values().all(SnapshotShardProgress::is_complete)
    }

    /// Yields the replica that scans each snapshot shard.
    pub fn list_sources(&self) -> impl Iterator<Item = ReplicaId> {
        self.snapshot_shards.keys().map(|id| id.source)
    }

    /// Whether a group of each snapshot shard has arrived, so that `get_visible_frontier` covers the rest too.
    pub fn has_all_bounds(&self) -> bool {
        self.snapshot_shards.values().all(|snapshot_shard| snapshot_shard.scan_id.is_some())
    }

    /// Whether every missing chunk is at its owner, so that the download would survive another partition.
    pub fn is_stored_in_region(&self) -> bool {
        self.snapshot_shards.values().all(|snapshot_shard| {
            snapshot_shard.is_fully_requested()
                && snapshot_shard.outstanding.values().all(|owner| snapshot_shard.complete_owners.contains(owner))
        })
    }

    /// Keeps the snapshot shards from expiring while a full installation queue or a slow link delays the next request.
    fn plan_keepalives(&mut self, now: Micros, requests: &mut ChunkRequests) {
        // A source that needs room for another snapshot releases one that has been idle for two round trips.
        if now < self.source_keepalive_at + ROUND_TRIP || now >= self.unblocked_at + MAX_KEEPALIVE_DURATION {
            return;
        }
        self.source_keepalive_at = now;
        let mut owners: &[ReplicaId] = &[];
        if now >= self.owner_keepalive_at + KEEPALIVE_INTERVAL {
            (self.owner_keepalive_at, owners) = (now, &self.owners);
        }
        for (&id, _) in self.snapshot_shards.iter().filter(|(_, snapshot_shard)| !snapshot_shard.is_complete()) {
            owners.iter().chain([&id.source]).for_each(|&supplier| _ = requests.entry((supplier, id)).or_default());
        }
    }

    /// Returns how many indexes of one snapshot shard may be outstanding, and within which range.
    fn get_request_limits(&self, host: &impl Host, transfer_count: usize) -> (usize, usize) {
        let is_reachable = |owner: &&ReplicaId| host.get_replicator().is_reachable(**owner) == Some(true);
        let supplier_count = match self.owners.is_empty() {
            true => self.snapshot_shards.len(),
            false => self.owners.iter().filter(is_reachable).count().max(1),
        };
        let (snapshot_shard_count, buffer_length) =
            (transfer_count * self.snapshot_shards.len(), get_buffer_length(host));
        let window = (WINDOW_PER_SUPPLIER * supplier_count).min(buffer_length).div_ceil(snapshot_shard_count);
        // The indexes of a range are spread evenly over the suppliers, however slow one is. A late group must also still
        // be in the buffer of the source, even if another receiver is some way ahead.
        let index_range = (MAX_BYTES_PER_SUPPLIER * supplier_count / self.max_group_bytes / snapshot_shard_count)
            .min((buffer_length / 2) >> self.backoff_exponent);
        (window, index_range.max(MIN_INDEX_RANGE))
    }

    /// `transfer_count` transfers share the connections.
    pub fn plan_requests(&mut self, host: &mut impl Host, transfer_count: usize, requests: &mut ChunkRequests) {
        let now = host.get_time();
        self.exclude_outages(host);
        let queue = &self.install_queue;
        if queue.is_full(host) && (queue.has_early_chunk() || !queue.has_spool_failed())
            || self.saver.as_ref().is_some_and(|saver| saver.is_queue_full(host))
        {
            self.restart_stall_timers(now);
            return self.plan_keepalives(now, requests);
        }
        self.unblocked_at = now;
        for id in Vec::from_iter(
            self.snapshot_shards.iter().filter(|(_, snapshot_shard)| snapshot_shard.has_second_scan).map(|(id, _)| *id),
        ) {
            self.fail_snapshot_shard(host, id, "a snapshot shard was scanned twice");
        }
        self.record_fetch_arrivals(host);
        self.fail_stalled_snapshot_shards(host);
        let timeout = self.get_stall_timeout();
        if self.failure_reason.is_some() {
            return;
        }
        let is_hedge_due = self.poll_hedge(now);
        let (window, index_range) = self.get_request_limits(host, transfer_count);
        for (&id, snapshot_shard) in &mut self.snapshot_shards {
            let is_stalled = snapshot_shard.is_stalled(now, timeout);
            if is_stalled {
                (snapshot_shard.progressed_at, snapshot_shard.stall_count) = (now, snapshot_shard.stall_count + 1);
                snapshot_shard.requested_at = now;
            }
            let may_lack_assignment =
                snapshot_shard.next_index == 0 || (is_stalled && snapshot_shard.scan_id.is_none());
            if let Some(shard_index) =
                snapshot_shard.shard_index.filter(|_| snapshot_shard.replacement_number > 0 && may_lack_assignment)
            {
                let assignment = build_assignment(host, &self.offer, &self.owners, id, shard_index);
                host.send_message(id.source, DeltaMessage::Assign(assignment));
            }
            let is_hedging = is_hedge_due && !is_stalled;
            let mut request_chunk = |index, supplier| requests.entry((supplier, id)).or_default().push(index);
            snapshot_shard.retries.drain(..).for_each(|(index, supplier)| request_chunk(index, supplier));
            // Before the first group, a slow link cannot be told from a lost request. Without owners, a repetition uses
            // the same connection, so it asks for one group instead of the whole window.
            let repeat_count =
                if self.owners.is_empty() && snapshot_shard.received_count == 0 { 1 } else { usize::MAX };
            for &index in snapshot_shard.outstanding.keys().take(repeat_count).take_while(|_| is_stalled || is_hedging)
            {
                // A chunk goes through another owner, unless the source may just not have produced it yet.
                let is_produced = index <= snapshot_shard.chunk_count.unwrap_or(snapshot_shard.produced_count);
                let attempt = if is_produced { snapshot_shard.stall_count + usize::from(is_hedging) } else { 0 };
                request_chunk(index, select_supplier(host, &self.owners, id, index, attempt));
            }
            if let count @ 1.. = snapshot_shard.count_new_requests(window, index_range) {
                let (first, end) = (snapshot_shard.next_index, snapshot_shard.next_index + count);
                snapshot_shard.requested_at = now;
                if first == 0 {
                    snapshot_shard.awaited_since = now;
                }
                snapshot_shard.next_index = end.min(snapshot_shard.chunk_count.unwrap_or(end));
                for index in first..snapshot_shard.next_index {
                    let supplier = select_supplier(host, &self.owners, id, index, 0);
                    snapshot_shard.outstanding.insert(index, supplier);
                    request_chunk(index, supplier);
                }
            }
            if let Some(chunk_count) = snapshot_shard.chunk_count
                && snapshot_shard.is_fully_requested()
                && snapshot_shard.queried_owners.len() < self.owners.len()
            {
                let unqueried = self.owners.iter().filter(|&&owner| snapshot_shard.queried_owners.insert(owner));
                unqueried.for_each(|&owner| request_chunk(chunk_count, owner));
            }
        }
        let may_expire = |snapshot_shard: &SnapshotShardProgress| {
            !snapshot_shard.is_complete() && now >= snapshot_shard.requested_at + KEEPALIVE_INTERVAL
        };
        if self.snapshot_shards.values().any(may_expire) {
            self.plan_keepalives(now, requests);
        }
    }

    /// Returns `true` once.
    fn poll_hedge(&mut self, now: Micros) -> bool {
        if self.hedge_at.is_none()
            && self.owners.len() > 1
            && self.snapshot_shards.values().all(SnapshotShardProgress::is_fully_requested)
        {
            let (mut late_owners, limit) = (BTreeSet::new(), self.owners.len().div_ceil(HEDGE_DIVISOR));
            let mut owners =
                self.snapshot_shards.values().flat_map(|snapshot_shard| snapshot_shard.outstanding.values());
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
    pub fn handle_data(&mut self, host: &mut impl Host, id: DeltaId, index: u32, group: ChunkGroup) -> u64 {
        let Some(snapshot_shard) = self.snapshot_shards.get_mut(&id) else { return 0 };
        if !snapshot_shard.accept_group(index, &group) {
            return 0;
        }
        self.base.join(&group.bounds.base);
        let byte_count = group.get_size() as u64;
        (self.byte_count, snapshot_shard.progressed_at, snapshot_shard.stall_count) =
            (self.byte_count + byte_count, host.get_time(), 0);
        self.max_group_bytes = (self.max_group_bytes / 8 * 7).max(byte_count as usize).max(EXPECTED_GROUP_BYTES);
        if group.is_last {
            snapshot_shard.record_end(index + 1, &self.owners);
        }
        for group in snapshot_shard.release_groups(group) {
            if let Some(saver) = &self.saver {
                for (_, chunk) in &group.chunks {
                    host.append_delta_chunk(saver.file_number, group.section, chunk.clone());
                }
            }
            self.install_queue.push_group(group);
        }
        byte_count
    }

    /// Asks another owner for the group `index`. One that stood in for `supplier` may have it.
    pub fn handle_discard(&mut self, host: &impl Host, supplier: ReplicaId, id: DeltaId, index: u32) {
        let Some(snapshot_shard) =
            self.snapshot_shards.get_mut(&id).filter(|snapshot_shard| snapshot_shard.outstanding.contains_key(&index))
        else {
            return;
        };
        if !snapshot_shard.discarded.insert((index, supplier)) {
            return;
        }
        let mut suppliers =
            (0..=MAX_STALL_COUNT).map(|attempt| select_supplier(host, &self.owners, id, index, attempt));
        match suppliers.find(|&next| !snapshot_shard.discarded.contains(&(index, next))) {
            Some(next) => snapshot_shard.retries.push((index, next)),
            None => self.fail_snapshot_shard(host, id, "chunk discarded"),
        }
    }

    /// `supplier` has no chunk from `chunk_count` on. If it is an owner, it holds the earlier ones that it was asked for.
    pub fn handle_end(&mut self, supplier: ReplicaId, id: DeltaId, chunk_count: u32) {
        let Some(snapshot_shard) = self.snapshot_shards.get_mut(&id) else { return };
        snapshot_shard.record_end(chunk_count, &self.owners);
        snapshot_shard.complete_owners.extend(Some(supplier).filter(|&supplier| supplier != id.source));
    }
}

/// Returns the time from which a new snapshot shard of `source` is expected to deliver.
fn get_start_time(host: &impl Host, source: ReplicaId) -> Micros {
    // The first chunk from another region may need a new connection in each direction.
    host.get_time() + if host.is_local(source) { 0 } else { RESPONSE_TIMEOUT }
}

/// Returns the assignment that starts the snapshot shard `id`, which replaces the one of the secondary source
/// `shard_index`.
fn build_assignment(
    host: &impl Host,
    offer: &DeltaOffer,
    owners: &[ReplicaId],
    id: DeltaId,
    shard_index: u32,
) -> ShardAssignment {
    let streams = offer.position.streams.iter().filter(|state| offer.complete_regions.contains(state.region));
    ShardAssignment {
        number: id.number,
        shard_index,
        shard_count: offer.secondary_sources.len() as u32,
        required: streams.map(|state| (state.descriptor.stream, state.sequence)).collect(),
        base: offer.get_shard_base(&host.get_table().get_full_frontier()),
        owners: owners.to_vec(),
    }
}

/// Returns the replica to ask for the chunk `index` after `attempt` failures. Replicas that disagree on whether one of
/// `owners` is reachable still agree on all other chunks, and its chunks spread over the rest.
fn select_supplier(host: &impl Host, owners: &[ReplicaId], id: DeltaId, index: u32, attempt: usize) -> ReplicaId {
    if owners.is_empty() {
        return id.source;
    }
    // Short snapshot shards start at different owners.
    let (count, position) = (owners.len(), index as usize + usize::from(id.source.0));
    let substitute_offsets = (0..count - 1).map(|step| 1 + (position / count + step) % (count - 1));
    let candidates = [0].into_iter().chain(substitute_offsets).map(|offset| owners[(position + offset) % count]);
    let mut reachable = candidates.filter(|&owner| host.get_replicator().is_reachable(owner) == Some(true));
    reachable.nth(attempt).unwrap_or(host.get_id())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use latchdb_command::StreamId;

    use super::*;
    use crate::message::SnapshotShardBounds;

    fn build_group(section: SnapshotSection, acknowledgement_count: u32, visible: Frontier) -> ChunkGroup {
        let bounds = Arc::new(SnapshotShardBounds { base: Frontier::default(), visible, scan_id: (1, 1) });
        ChunkGroup { bounds, section, is_last: false, acknowledgement_count, chunks: Vec::new() }
    }

    #[test]
    fn keys_wait_for_the_acknowledgements_that_they_have_overtaken() {
        use SnapshotSection::{Acknowledgements, UrgentLattices};
        let mut snapshot_shard = SnapshotShardProgress::default();
        let mut release_sections = |section, acknowledgement_count| {
            let groups =
                snapshot_shard.release_groups(build_group(section, acknowledgement_count, Frontier::default()));
            Vec::from_iter(groups.iter().map(|group| group.section))
        };
        assert_eq!(release_sections(UrgentLattices, 2), []);
        assert_eq!(release_sections(Acknowledgements, 2), [Acknowledgements]);
        assert_eq!(release_sections(Acknowledgements, 1), [Acknowledgements, UrgentLattices]);
    }

    #[test]
    fn uncovered_positions_include_those_of_every_snapshot_shard() {
        let streams = [0, 1].map(|origin| StreamId::new(ReplicaId(origin), 1));
        let mut queue = InstallQueue::default();
        for stream in streams {
            queue.push_group(build_group(SnapshotSection::UrgentLattices, 0, Frontier::from(vec![(stream, 7)])));
        }
        assert_eq!(streams.map(|stream| queue.get_uncovered_positions().get_sequence(stream)), [7, 7]);
    }

    #[test]
    fn snapshot_shard_is_not_completed_by_a_second_scan() {
        let create_group = |incarnation, is_last| ChunkGroup {
            bounds: Arc::new(SnapshotShardBounds {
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
        let mut snapshot_shard = SnapshotShardProgress { outstanding, next_index: 4, ..Default::default() };
        assert!(snapshot_shard.accept_group(0, &create_group(1, false)));
        assert!(!snapshot_shard.accept_group(0, &create_group(2, false)) && !snapshot_shard.has_second_scan);
        assert!(!snapshot_shard.accept_group(1, &create_group(2, true)) && snapshot_shard.has_second_scan);
        assert!(snapshot_shard.accept_group(2, &create_group(1, true)));
        assert!(!snapshot_shard.is_complete());
        assert!(snapshot_shard.accept_group(1, &create_group(1, false)));
        assert!(snapshot_shard.is_complete());
    }
}
