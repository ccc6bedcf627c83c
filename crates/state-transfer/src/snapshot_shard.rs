//! Scans this replica's snapshot shards of state deltas, and serves their chunks.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::{Frontier, ReplicaId};
use latchdb_replication::{MILLISECOND, Micros};
use latchdb_store::{
    Epoch, ScanId, Shard, SnapshotSection, SnapshotShard, SnapshotStep, find_chunk_keyspace, pack_chunks,
};

use crate::history::EpochHistory;
use crate::host::Host;
use crate::message::{ChunkContent, ChunkGroup, DeltaId, DeltaMessage, ShardAssignment, SnapshotShardBounds};
use crate::pacing::RepairShare;
use crate::selection::MAX_SECONDARY_SOURCE_COUNT;
use crate::timing::{REPAIR_PERIOD, RESPONSE_TIMEOUT, ROUND_TRIP};

/// Each message costs every member a wakeup and a partly filled packet.
pub(crate) const GROUP_BYTES: usize = 256 << 10;
/// The size limit doubles with each of this many first groups. A receiver thus measures a slow link before its timeout.
const SMALL_GROUP_COUNT: u32 = 3;
pub(crate) const FIRST_GROUP_BYTES: usize = GROUP_BYTES >> SMALL_GROUP_COUNT;
/// About two milliseconds of scanning, by which a turn delays requests.
const STEPS_PER_TURN: usize = 12;
const MAX_PACED_STEPS_PER_TURN: usize = 4;

/// While updates arrive, a scan for one replica takes one step in this interval. That leaves over half of the engine
/// thread to clients, and about matches the rate at which the receiver installs.
const PACED_STEP_INTERVAL: Micros = 300;
/// The interval while received batches wait, so that the scan causes no refusal and still finishes.
const BUSY_STEP_INTERVAL: Micros = 2 * MILLISECOND;

/// A scan that a receiver waits for ends a group after this long, even an empty one, so that it does not seem to have failed.
const MAX_GROUP_DURATION: Micros = RESPONSE_TIMEOUT / 2;

/// Returns how many groups a receiver requests or queues, and how many a source keeps on each side of the first one that
/// it has not sent. With cold keys, a delta can be several times the memory.
pub(crate) fn get_buffer_length(host: &impl Host) -> usize {
    // One window holds a group of each section of each snapshot shard.
    (host.get_replicator().get_delta_buffer_bytes() / GROUP_BYTES).max(4 * (1 + MAX_SECONDARY_SOURCE_COUNT))
}

struct RunningScan {
    bounds: Arc<SnapshotShardBounds>,
    sections: VecDeque<(SnapshotSection, ScanId)>,
    open_chunks: Vec<(Option<u32>, Bytes)>,
    acknowledgement_count: u32,
    byte_count: usize,
    started_at: Micros,
    group_started_at: Micros,
}

enum Phase {
    /// This replica does not dominate the source yet, or a request for chunks has overtaken the assignment.
    Waiting(Option<ShardAssignment>),
    Scanning(Box<RunningScan>),
    Scanned,
}

struct SnapshotShardScan {
    phase: Phase,
    groups: BTreeMap<u32, ChunkGroup>,
    produced_count: u32,
    /// The produced groups that no replica has been sent.
    unsent_indexes: BTreeSet<u32>,
    /// Whether the scan waits for a read of a cold file, whose end causes a turn.
    is_reading_disk: bool,
    /// Requests for groups that are not produced yet.
    waiting: BTreeSet<(u32, ReplicaId)>,
    created_at: Micros,
    used_at: Micros,
    /// Whether a whole region waits for it.
    is_remote: bool,
}

impl SnapshotShardScan {
    fn has_work(&self, buffer_length: u32) -> bool {
        self.is_awaited(buffer_length) && !self.is_reading_disk
    }

    /// Whether the scan is unfinished, and its buffer has room.
    fn is_awaited(&self, buffer_length: u32) -> bool {
        matches!(self.phase, Phase::Scanning(_))
            && self.produced_count < self.get_first_unsent_index().saturating_add(buffer_length)
    }

    /// Returns the assignment of a scan that may start, because this replica has applied everything that its source had.
    fn find_startable_assignment(&self, host: &impl Host) -> Option<&ShardAssignment> {
        let Phase::Waiting(Some(assignment)) = &self.phase else { return None };
        (host.get_table().dominates(&assignment.required) && host.can_take_snapshot()).then_some(assignment)
    }

    fn get_first_unsent_index(&self) -> u32 {
        self.unsent_indexes.first().copied().unwrap_or(self.produced_count)
    }

    fn update_disk_wait(&mut self, host: &impl Host) {
        self.is_reading_disk =
            matches!(&self.phase, Phase::Scanning(scan) if host.get_store().is_scan_waiting(scan.sections[0].1));
    }

    fn is_urgent(&self, now: Micros) -> bool {
        self.is_remote && now < self.created_at + REPAIR_PERIOD
    }

    fn begin_scan(&mut self, host: &mut impl Host, (epoch, base): (Epoch, Frontier), snapshot_shard: SnapshotShard) {
        let wait_ms = (host.get_time() - self.created_at) / MILLISECOND;
        tracing::info!(share = ?snapshot_shard, epoch, wait_ms, "taking a snapshot for a state delta");
        let sections = host.begin_snapshot(epoch, snapshot_shard);
        self.phase = Phase::Scanning(Box::new(RunningScan {
            bounds: Arc::new(SnapshotShardBounds {
                base,
                visible: host.get_snapshot_position().visible,
                scan_id: (host.get_replicator().get_incarnation(), sections[0].1.0),
            }),
            sections: sections.into(),
            open_chunks: Vec::new(),
            acknowledgement_count: 0,
            byte_count: 0,
            started_at: host.get_time(),
            group_started_at: host.get_time(),
        }));
    }

    fn advance_scan(&mut self, host: &mut impl Host, step_count: usize) {
        let Phase::Scanning(scan) = &self.phase else { return };
        let (mut scan_ids, mut steps) = (scan.sections.iter().map(|&(_, scan_id)| scan_id).peekable(), Vec::new());
        let poll_chunk = |_| match host.poll_snapshot(*scan_ids.peek()?) {
            SnapshotStep::Chunk(chunk) => {
                steps.push((SnapshotStep::Chunk(Vec::new()), find_chunk_keyspace(&chunk)));
                Some(chunk)
            }
            step => {
                scan_ids.next_if(|_| matches!(step, SnapshotStep::Finished));
                steps.push((step, None));
                None
            }
        };
        let chunks = (0..step_count).filter_map(poll_chunk);
        // Packing costs more than sending once, so it pays only for a whole region.
        let mut chunks = if self.is_remote { pack_chunks(chunks) } else { chunks.collect() }.into_iter();
        for (mut step, keyspace_index) in steps {
            if let SnapshotStep::Chunk(chunk) = &mut step {
                *chunk = chunks.next().expect("each such step has yielded a chunk");
            }
            self.record_step(host, step, keyspace_index);
        }
    }

    fn record_step(&mut self, host: &impl Host, step: SnapshotStep, keyspace_index: Option<u32>) {
        let Phase::Scanning(scan) = &mut self.phase else { return };
        let (section, _) = scan.sections[0];
        let is_group_complete = match step {
            SnapshotStep::InProgress => false,
            SnapshotStep::Chunk(chunk) => {
                scan.open_chunks.push((keyspace_index, chunk.into()));
                // Chunks that compress well must not delay their group for long.
                scan.open_chunks.iter().map(|(_, chunk)| chunk.len().max(GROUP_BYTES / 16)).sum::<usize>()
                    >= FIRST_GROUP_BYTES << self.produced_count.min(SMALL_GROUP_COUNT)
            }
            SnapshotStep::Finished => {
                scan.sections.pop_front();
                !scan.open_chunks.is_empty() || scan.sections.is_empty()
            }
        };
        let is_overdue = !self.waiting.is_empty() && host.get_time() >= scan.group_started_at + MAX_GROUP_DURATION;
        if is_group_complete || is_overdue {
            scan.group_started_at = host.get_time();
            scan.acknowledgement_count += u32::from(section == SnapshotSection::Acknowledgements);
            let group = ChunkGroup {
                bounds: scan.bounds.clone(),
                section,
                is_last: scan.sections.is_empty(),
                acknowledgement_count: scan.acknowledgement_count,
                chunks: std::mem::take(&mut scan.open_chunks),
            };
            scan.byte_count += group.get_size();
            self.groups.insert(self.produced_count, group);
            self.unsent_indexes.insert(self.produced_count);
            self.produced_count += 1;
        }
        if scan.sections.is_empty() {
            let duration_ms = (host.get_time() - scan.started_at) / MILLISECOND;
            tracing::info!(duration_ms, byte_count = scan.byte_count, "scanned a state delta");
            self.phase = Phase::Scanned;
        }
    }

    fn send_available_groups(&mut self, host: &mut impl Host, id: DeltaId) {
        let chunk_count = self.produced_count;
        for (index, requester) in self.waiting.extract_if(..(chunk_count, ReplicaId(0)), |_| true) {
            let content = match self.groups.get(&index) {
                Some(group) => ChunkContent::Data(group.clone()),
                None => ChunkContent::Discarded,
            };
            host.send_message(requester, DeltaMessage::Chunk { id, index, content });
            self.unsent_indexes.remove(&index);
            self.used_at = host.get_time();
        }
        let first_index = self.get_first_unsent_index().saturating_sub(get_buffer_length(host) as u32);
        self.groups.extract_if(..first_index, |_, _| true).for_each(drop);
        if matches!(self.phase, Phase::Scanned) {
            self.answer_all_requests(host, id, ChunkContent::End { chunk_count });
        }
    }

    fn answer_all_requests(&mut self, host: &mut impl Host, id: DeltaId, content: ChunkContent) {
        let requesters: BTreeSet<ReplicaId> = std::mem::take(&mut self.waiting).iter().map(|pair| pair.1).collect();
        let index = self.produced_count;
        host.multicast_message(Vec::from_iter(requesters), DeltaMessage::Chunk { id, index, content });
    }
}

#[derive(Default)]
pub(crate) struct SnapshotShardServer {
    snapshot_shards: BTreeMap<DeltaId, SnapshotShardScan>,
    buffer_length: u32,
    /// The version of the stream table at the last step, and when it was first seen.
    table_version: (u64, Micros),
    next_step_at: Micros,
}

impl SnapshotShardServer {
    pub fn has_snapshot_shard(&self, id: DeltaId) -> bool {
        self.snapshot_shards.contains_key(&id)
    }

    /// Whether a receiver can still start the download of the snapshot shard `id`.
    pub fn has_all_groups(&self, id: DeltaId) -> bool {
        self.snapshot_shards
            .get(&id)
            .is_some_and(|snapshot_shard| snapshot_shard.groups.len() == snapshot_shard.produced_count as usize)
    }

    /// Returns the number of snapshot shards that hold memory.
    pub fn count_snapshots(&self) -> usize {
        self.snapshot_shards
            .values()
            .filter(|snapshot_shard| !matches!(snapshot_shard.phase, Phase::Waiting(_)))
            .count()
    }

    fn use_snapshot_shard(&mut self, now: Micros, id: DeltaId) -> &mut SnapshotShardScan {
        let snapshot_shard = self.snapshot_shards.entry(id).or_insert_with(|| SnapshotShardScan {
            phase: Phase::Waiting(None),
            groups: BTreeMap::new(),
            produced_count: 0,
            unsent_indexes: BTreeSet::new(),
            is_reading_disk: false,
            waiting: BTreeSet::new(),
            created_at: now,
            used_at: now,
            is_remote: false,
        });
        snapshot_shard.used_at = now;
        snapshot_shard
    }

    /// `base` is the result of `EpochHistory::find_base`.
    pub fn begin_scan(
        &mut self,
        host: &mut impl Host,
        id: DeltaId,
        base: (Epoch, Frontier),
        snapshot_shard: SnapshotShard,
    ) {
        self.use_snapshot_shard(host.get_time(), id).begin_scan(host, base, snapshot_shard);
    }

    pub fn record_offer(&mut self, now: Micros, id: DeltaId, is_remote: bool) {
        self.use_snapshot_shard(now, id).is_remote |= is_remote;
    }

    pub fn handle_assignment(&mut self, host: &mut impl Host, assignment: ShardAssignment) {
        let snapshot_shard =
            self.use_snapshot_shard(host.get_time(), DeltaId { source: host.get_id(), number: assignment.number });
        if matches!(snapshot_shard.phase, Phase::Waiting(None)) {
            snapshot_shard.is_remote = !assignment.owners.is_empty();
            host.multicast_message(assignment.owners.clone(), DeltaMessage::Keepalive { is_bulk: true });
            snapshot_shard.phase = Phase::Waiting(Some(assignment));
        }
    }

    /// Returns for how long the least recently used snapshot without a waiting request has been idle, or 0.
    pub fn find_longest_idle_time(&self, now: Micros) -> Micros {
        let is_idle = |scan: &&SnapshotShardScan| scan.waiting.is_empty() && !matches!(scan.phase, Phase::Waiting(_));
        self.snapshot_shards.values().filter(is_idle).map(|scan| now.saturating_sub(scan.used_at)).max().unwrap_or(0)
    }

    pub fn has_startable_assignment(&self, host: &impl Host) -> bool {
        self.snapshot_shards.values().any(|snapshot_shard| snapshot_shard.find_startable_assignment(host).is_some())
    }

    /// Starts the scan of one assigned shard, if any may start.
    pub fn begin_assigned_scan(&mut self, host: &mut impl Host, history: &EpochHistory) {
        for snapshot_shard in self.snapshot_shards.values_mut() {
            if let Some(assignment) = snapshot_shard.find_startable_assignment(host) {
                let shard = Shard { index: assignment.shard_index, count: assignment.shard_count };
                return snapshot_shard.begin_scan(
                    host,
                    history.find_base(&assignment.base, 0),
                    SnapshotShard::Lattices(shard),
                );
            }
        }
    }

    pub fn handle_chunk_request(&mut self, host: &mut impl Host, requester: ReplicaId, id: DeltaId, indexes: Vec<u32>) {
        let snapshot_shard = self.use_snapshot_shard(host.get_time(), id);
        snapshot_shard.waiting.extend(indexes.into_iter().map(|index| (index, requester)));
        snapshot_shard.send_available_groups(host, id);
    }

    pub fn is_scanning(&self) -> bool {
        self.snapshot_shards.values().any(|snapshot_shard| snapshot_shard.has_work(self.buffer_length))
    }

    pub fn get_deadline(&self) -> Option<Micros> {
        self.is_scanning().then_some(self.next_step_at)
    }

    /// Whether a whole region waits for a scan, which then goes before this replica's own joins and installation. That
    /// includes its reads of cold files, which need a core too.
    pub fn has_urgent_scan(&self, now: Micros) -> bool {
        self.snapshot_shards
            .values()
            .any(|snapshot_shard| snapshot_shard.is_awaited(self.buffer_length) && snapshot_shard.is_urgent(now))
    }

    pub fn produce_chunks(&mut self, host: &mut impl Host, share: RepairShare) {
        self.buffer_length = get_buffer_length(host) as u32;
        self.snapshot_shards.values_mut().for_each(|snapshot_shard| snapshot_shard.update_disk_wait(host));
        let (now, version) = (host.get_time(), host.get_table().get_version());
        if version != self.table_version.0 {
            self.table_version = (version, now);
        }
        let is_paced = now < self.table_version.1 + ROUND_TRIP && !self.has_urgent_scan(now);
        if is_paced && now < self.next_step_at || share == RepairShare::Nothing {
            return;
        }
        let interval = if host.is_busy() { BUSY_STEP_INTERVAL } else { PACED_STEP_INTERVAL };
        // Under load, a turn can take longer than the interval.
        let due_count = 1 + now.saturating_sub(self.next_step_at) / interval;
        let step_count = match share {
            _ if is_paced => MAX_PACED_STEPS_PER_TURN.min(due_count as usize),
            RepairShare::Full => STEPS_PER_TURN,
            _ => MAX_PACED_STEPS_PER_TURN,
        };
        self.next_step_at = if is_paced { self.next_step_at + due_count * interval } else { now };
        for (&id, snapshot_shard) in
            self.snapshot_shards.iter_mut().filter(|(_, snapshot_shard)| snapshot_shard.has_work(self.buffer_length))
        {
            snapshot_shard.advance_scan(host, step_count);
            snapshot_shard.send_available_groups(host, id);
        }
    }

    /// Also releases the snapshot shards whose scan has failed, or could not start in time.
    pub fn release_idle_snapshot_shards(&mut self, host: &mut impl Host, idle_timeout: Micros) {
        let now = host.get_time();
        let expired = self.snapshot_shards.extract_if(.., |_, snapshot_shard| match &snapshot_shard.phase {
            Phase::Scanning(scan) if host.get_store().has_snapshot_failed(scan.sections[0].1) => true,
            Phase::Waiting(_) => now >= snapshot_shard.created_at + RESPONSE_TIMEOUT,
            _ => {
                now >= snapshot_shard.used_at
                    + if snapshot_shard.waiting.is_empty() { idle_timeout } else { REPAIR_PERIOD }
            }
        });
        for (id, mut snapshot_shard) in Vec::from_iter(expired) {
            snapshot_shard.answer_all_requests(host, id, ChunkContent::Gone);
            if let Phase::Scanning(scan) = snapshot_shard.phase {
                scan.sections.into_iter().for_each(|(_, scan_id)| host.cancel_scan(scan_id));
            }
        }
    }
}
