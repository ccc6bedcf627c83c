//! The bulk sections that the stream table has applied, and the store has not.
//!
//! A section is **claimed** if this replica's session tokens cover it, so that queries must wait for it. The claimed
//! sections of a stream are a prefix of its queue.

use std::collections::{BTreeMap, VecDeque};

use latchdb_command::{Frontier, RegionId, RegionSet, StreamId};
use latchdb_store::Sections;
use latchdb_stream::{Batch, BatchOutcome, StreamTable, get_urgent_alias};

/// A queue of up to this length is joined within milliseconds. Claiming it keeps tokens at one position for each stream.
const MAX_CLAIMED_LENGTH: usize = 16;

/// Which sections may be joined.
#[derive(Clone, Copy)]
pub(super) enum Selection {
    All,
    LocalOrClaimed,
    None,
}

/// It is never empty.
struct StreamQueue {
    region: RegionId,
    batches: VecDeque<Batch>,
    /// For each of `batches`, the value of `BulkQueue::appended_bytes` when it was queued.
    appended_offsets: VecDeque<u64>,
    claimed_count: usize,
    /// Tokens imply a retired stream without naming it, so every frontier counts as covering a closed one. The same
    /// holds for a stale one, which they name under an alias.
    is_closed: bool,
    /// The state delta that is being installed has all of `batches`, so none may be joined.
    is_replaced: bool,
}

impl StreamQueue {
    fn close_stream(&mut self) {
        (self.is_closed, self.claimed_count) = (true, self.batches.len());
    }

    fn is_sequence_queued(&self, sequence: u64) -> bool {
        self.is_closed || self.batches[0].sequence <= sequence
    }
}

#[derive(Default)]
pub(super) struct BulkQueue {
    queues: BTreeMap<StreamId, StreamQueue>,
    /// The number of queued sections that change each keyspace.
    section_counts: BTreeMap<u32, usize>,
    byte_count: usize,
    /// The total size of the bulk sections that this replica has appended to its own streams.
    appended_bytes: u64,
    /// The total size of the sections that have left the queue.
    popped_bytes: u64,
    version: u64,
}

impl BulkQueue {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub fn record_append(&mut self, payload: &[u8]) {
        self.appended_bytes += Sections::split_payload(payload).bulk.len() as u64;
    }

    pub fn get_appended_bytes(&self) -> u64 {
        self.appended_bytes
    }

    /// It includes the sections of this replica's own streams, which are not queued.
    pub fn get_joined_bytes(&self) -> u64 {
        self.popped_bytes + self.appended_bytes
    }

    /// Returns the greatest difference between the timestamps of two queued sections of one stream.
    pub fn get_longest_duration(&self) -> u64 {
        let get_duration = |batches: &VecDeque<Batch>| batches[batches.len() - 1].timestamp - batches[0].timestamp;
        self.queues.values().map(|queue| get_duration(&queue.batches)).max().unwrap_or(0)
    }

    /// Returns the size of the bulk sections that this replica has appended since the oldest one of `regions` was queued.
    pub fn count_overtaking_bytes(&self, regions: RegionSet) -> u64 {
        let queues = self.queues.values().filter(|queue| regions.contains(queue.region));
        queues.map(|queue| self.appended_bytes - queue.appended_offsets[0]).max().unwrap_or(0)
    }

    /// Returns a number that increases with every change that the stream table does not share.
    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn has_keyspace(&self, keyspace_index: u32) -> bool {
        self.section_counts.contains_key(&keyspace_index)
    }

    pub fn has_any_region(&self, regions: RegionSet) -> bool {
        self.queues.values().any(|queue| regions.contains(queue.region))
    }

    /// Whether `regions` have a section that is not replaced.
    pub fn has_joinable_region(&self, regions: RegionSet) -> bool {
        self.queues.values().any(|queue| regions.contains(queue.region) && !queue.is_replaced)
    }

    /// Stops joining each stream of `regions` that has no section left within `base`.
    pub fn replace_sections(&mut self, regions: RegionSet, base: &Frontier) {
        for (&stream, queue) in self.queues.iter_mut().filter(|(_, queue)| regions.contains(queue.region)) {
            queue.is_replaced |= queue.batches[0].sequence > base.get_sequence(stream);
        }
    }

    pub fn discard_replaced_sections(&mut self) {
        while let Some((&stream, queue)) = self.queues.iter().find(|(_, queue)| queue.is_replaced) {
            (0..queue.batches.len()).for_each(|_| _ = self.pop_stream_batch(stream));
        }
    }

    /// Lowers each stream of `frontier` to before its first section.
    pub fn exclude_queued_sections(&self, frontier: &Frontier) -> Frontier {
        let lower_position = |&(stream, sequence): &(StreamId, u64)| {
            (stream, self.queues.get(&stream).map_or(sequence, |queue| queue.batches[0].sequence - 1))
        };
        frontier.get_positions().iter().map(lower_position).collect()
    }

    /// Whether a section of `stream` up to `sequence` is queued.
    pub fn has_section_through(&self, stream: StreamId, sequence: u64) -> bool {
        self.queues.get(&stream).is_some_and(|queue| queue.batches[0].sequence <= sequence)
    }

    /// Whether `frontier` covers or may imply a queued section.
    pub fn has_section_within(&self, frontier: &Frontier) -> bool {
        self.find_queued_position(frontier).is_some()
    }

    /// Returns a position of `frontier` for which `is_position_queued` holds.
    pub fn find_queued_position(&self, frontier: &Frontier) -> Option<(StreamId, u64)> {
        self.queues.iter().find_map(|(&stream, queue)| {
            let sequence = frontier.get_sequence(stream);
            queue.is_sequence_queued(sequence).then_some((stream, sequence))
        })
    }

    /// Whether a frontier with this position covers or may imply a queued section of `stream`.
    pub fn is_position_queued(&self, (stream, sequence): (StreamId, u64)) -> bool {
        self.queues.get(&stream).is_some_and(|queue| queue.is_sequence_queued(sequence))
    }

    pub fn is_decided(&self, table: &StreamTable, (stream, sequence): (StreamId, u64)) -> bool {
        table.get_batch_outcome(stream, sequence) != BatchOutcome::Undecided
            && !self.has_section_within(&Frontier::from(vec![(stream, sequence)]))
    }

    /// Returns the oldest queued batch of each stream.
    pub fn list_oldest_batches(&self) -> impl Iterator<Item = &Batch> {
        self.queues.values().map(|queue| &queue.batches[0])
    }

    pub fn has_sections_of_region(&self, region: RegionId) -> bool {
        self.queues.values().any(|queue| queue.region == region)
    }

    /// Unless `may_claim`, even a short queue stays unclaimed.
    pub fn push_batch(&mut self, region: RegionId, batch: Batch, may_claim: bool) {
        let sections = Sections::split_payload(&batch.payload);
        sections.list_bulk_keyspaces().for_each(|index| *self.section_counts.entry(index).or_default() += 1);
        self.byte_count += sections.bulk.len() + size_of::<Batch>();
        let queue = self.queues.entry(batch.stream).or_insert_with(|| StreamQueue {
            region,
            batches: VecDeque::new(),
            appended_offsets: VecDeque::new(),
            claimed_count: 0,
            is_closed: false,
            is_replaced: false,
        });
        queue.batches.push_back(batch);
        queue.appended_offsets.push_back(self.appended_bytes);
        if may_claim && queue.batches.len() <= MAX_CLAIMED_LENGTH {
            queue.claimed_count = queue.batches.len();
        }
    }

    pub fn has_section(&self, selection: Selection, own_region: RegionId) -> bool {
        self.find_next_stream(selection, own_region).is_some()
    }

    /// Sections of `own_region` go first, then claimed ones, each oldest first. The members of a region thus join a
    /// backlog in one order, and whichever is ahead can serve the sessions of the others.
    fn find_next_stream(&self, selection: Selection, own_region: RegionId) -> Option<StreamId> {
        let rank_queue = |(&stream, queue): (&StreamId, &StreamQueue)| {
            (queue.region != own_region, queue.claimed_count == 0, queue.batches[0].timestamp, stream)
        };
        let joinable = self.queues.iter().filter(|(_, queue)| !queue.is_replaced);
        let (is_remote, is_unclaimed, _, stream) = joinable.map(rank_queue).min()?;
        match selection {
            Selection::All => Some(stream),
            Selection::LocalOrClaimed => (!is_remote || !is_unclaimed).then_some(stream),
            Selection::None => None,
        }
    }

    /// The caller joins the bulk section of the returned batch.
    pub fn pop_batch(&mut self, selection: Selection, own_region: RegionId) -> Option<(RegionId, Batch)> {
        self.pop_stream_batch(self.find_next_stream(selection, own_region)?)
    }

    fn pop_stream_batch(&mut self, stream: StreamId) -> Option<(RegionId, Batch)> {
        let queue = self.queues.get_mut(&stream)?;
        let (region, batch) = (queue.region, queue.batches.pop_front().expect("a queue is never empty"));
        queue.appended_offsets.pop_front();
        queue.claimed_count = queue.claimed_count.saturating_sub(1);
        if queue.batches.is_empty() {
            self.queues.remove(&stream);
        }
        let sections = Sections::split_payload(&batch.payload);
        for index in sections.list_bulk_keyspaces() {
            let count = self.section_counts.get_mut(&index).expect("push_batch has counted the section");
            *count -= 1;
            if *count == 0 {
                self.section_counts.remove(&index);
            }
        }
        self.byte_count -= sections.bulk.len() + size_of::<Batch>();
        self.popped_bytes += sections.bulk.len() as u64;
        self.version += 1;
        Some((region, batch))
    }

    pub fn close_stream(&mut self, stream: StreamId) {
        if let Some(queue) = self.queues.get_mut(&stream) {
            queue.close_stream();
        }
    }

    /// Call after `table` has changed.
    pub fn close_stale_streams(&mut self, table: &StreamTable) {
        for (_, queue) in self.queues.iter_mut().filter(|(stream, _)| table.is_stale_position(**stream, u64::MAX)) {
            queue.close_stream();
        }
    }

    /// Claims the sections within `frontier`.
    pub fn claim_sections(&mut self, frontier: &Frontier) {
        for (&stream, queue) in self.queues.iter_mut().filter(|(_, queue)| queue.claimed_count < queue.batches.len()) {
            let sequence = frontier.get_sequence(stream);
            let covered_count = queue.batches.partition_point(|batch| batch.sequence <= sequence);
            self.version += u64::from(covered_count > queue.claimed_count);
            queue.claimed_count = queue.claimed_count.max(covered_count);
        }
    }

    pub fn has_unclaimed_sections(&self) -> bool {
        self.queues.values().any(|queue| queue.claimed_count < queue.batches.len())
    }

    /// Lowers each stream of the applied `frontier` to before its first unclaimed section. The position of its urgent
    /// sections then appears under an alias.
    pub fn exclude_unclaimed_sections(&self, frontier: Frontier) -> Frontier {
        let find_unclaimed = |stream| self.queues.get(&stream).and_then(|queue| queue.batches.get(queue.claimed_count));
        if !self.has_unclaimed_sections() {
            return frontier;
        }
        let mut positions = Vec::new();
        for &(stream, sequence) in frontier.get_positions() {
            match find_unclaimed(stream) {
                Some(batch) => positions.extend([(stream, batch.sequence - 1), (get_urgent_alias(stream), sequence)]),
                None => positions.push((stream, sequence)),
            }
        }
        positions.into()
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::ReplicaId;

    use super::*;

    #[test]
    fn replaced_sections_withhold_queries_and_are_never_joined() {
        let (mut queue, stream, region) = (BulkQueue::default(), StreamId::new(ReplicaId(0), 1), RegionId(0));
        for sequence in 1..=3 {
            let batch = Batch {
                stream,
                sequence,
                timestamp: sequence,
                watermark_lags: [0; 2],
                has_sealable_update: false,
                control: None,
                payload: Default::default(),
                checksum: None,
            };
            queue.push_batch(region, batch, true);
        }
        let [base, applied] = [1, 3].map(|sequence| Frontier::from(vec![(stream, sequence)]));
        let joined_sequences = [(); 2].map(|()| {
            queue.replace_sections(RegionSet::ALL, &base);
            queue.pop_batch(Selection::All, region).map(|(_, batch)| batch.sequence)
        });
        assert_eq!(joined_sequences, [Some(1), None]);
        assert!(queue.has_section_within(&applied));
        queue.discard_replaced_sections();
        assert!(queue.is_empty() && queue.get_byte_count() == 0);
    }
}
