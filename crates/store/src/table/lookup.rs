//! Staged lookups. Each stage runs over a whole group of keys and prefetches what the next one reads, so that the
//! cache misses and page walks of the group overlap.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrayvec::ArrayVec;

use super::index::Probe;
use super::{EntryId, HashedName, KeyTable, PrefetchQueue, prefetch_address};
use crate::table::short_slice::is_same_slice;
use crate::{Epoch, GROUP_LENGTH};

/// The distance between the targets that `find_ordered_candidates` looks up first.
const ANCHOR_STRIDE: usize = 17;
/// The greatest difference of entry IDs at which reading the entries between two anchors is faster than the index.
const MAX_ANCHOR_DISTANCE: EntryId = 512;

/// The first entry that a staged lookup found under a key's tag, if any. Its name may differ.
#[derive(Clone, Copy, Debug)]
pub struct Candidate(EntryId);

impl Candidate {
    /// No arena is large enough to use this ID.
    pub const NONE: Candidate = Candidate(EntryId::MAX);

    #[inline(always)]
    pub fn get_id(self) -> Option<EntryId> {
        (self.0 != Candidate::NONE.0).then_some(self.0)
    }
}

/// A key of a known keyspace.
#[derive(Clone, Copy, Debug)]
pub struct Target<'a> {
    pub key: HashedName<'a>,
    pub keyspace_index: u32,
    /// Set by `find_candidates`.
    pub candidate: Candidate,
}

impl KeyTable {
    /// Starts a probe for each of the leading `targets` that are in the keyspace of the first.
    #[inline(never)]
    fn begin_probes<'a>(&'a self, targets: &[Target<'_>], probes: &mut ArrayVec<Probe<'a>, GROUP_LENGTH>) {
        let keyspace_index = targets[0].keyspace_index;
        for target in targets.iter().take_while(|target| target.keyspace_index == keyspace_index) {
            probes.push(self.index.begin_probe(target.key.tag));
        }
    }

    /// Reads the first bucket of each probe in `run`, and queues what the next stage reads: the entry, or the following
    /// buckets. In that case it adds the index of the probe to `overflows`.
    #[inline(never)]
    fn read_home_buckets(
        &self,
        run: Range<usize>,
        targets: &mut [Target<'_>],
        probes: &[Probe<'_>],
        queue: &mut PrefetchQueue,
        overflows: &mut ArrayVec<usize, GROUP_LENGTH>,
    ) {
        for (index, (target, probe)) in (run.start..).zip(targets[run.clone()].iter_mut().zip(&probes[run])) {
            if let Some(id) = probe.find_in_bucket() {
                self.set_candidate(target, id, queue);
            } else if probe.is_bucket_full() {
                queue.push_pair(probe.get_overflow_addresses());
                overflows.push(index);
            }
        }
    }

    /// If the candidates of the first and last of `targets` are close, sets the candidates of the targets between
    /// them, up to the first that is out of order. The first target is in this table.
    #[inline(never)]
    fn match_entries(&self, targets: &mut [Target<'_>]) {
        let [first, inner @ .., last] = targets else { return };
        let Some((mut cursor, end)) = first.candidate.get_id().zip(last.candidate.get_id()) else { return };
        if end.wrapping_sub(cursor) > MAX_ANCHOR_DISTANCE {
            return;
        }
        let (mut match_count, mut budget) = (0, usize::MAX);
        self.visit_entries(&mut cursor, 0..Epoch::MAX, &mut budget, |id, entry| match inner.get_mut(match_count) {
            Some(target) if id < end && target.keyspace_index == first.keyspace_index => {
                let is_match = is_same_slice(entry.name, target.key.name);
                target.candidate = select_unpredictable(is_match, Candidate(id), Candidate::NONE);
                match_count += usize::from(is_match);
                0
            }
            _ => usize::MAX,
        });
    }

    #[inline(always)]
    fn set_candidate(&self, target: &mut Target<'_>, id: EntryId, queue: &mut PrefetchQueue) {
        target.candidate = Candidate(id);
        queue.push_pair(self.arena.get_entry_addresses(id, target.key.name.len()));
    }
}

/// Sets the candidates of up to `GROUP_LENGTH` targets, and starts loading their entries into the cache. `get_table`
/// takes a keyspace index. It is fastest if the targets of a keyspace are adjacent.
///
/// `PrefetchQueue` explains why the prefetches have loops of their own.
#[inline(always)]
pub fn find_candidates<'a>(targets: &mut [Target<'_>], get_table: impl Fn(u32) -> &'a KeyTable) {
    let mut probes = ArrayVec::new();
    let mut runs = ArrayVec::<_, GROUP_LENGTH>::new();
    while let Some(first) = targets.get(probes.len()) {
        let (table, start) = (get_table(first.keyspace_index), probes.len());
        table.begin_probes(&targets[start..], &mut probes);
        runs.push((table, start..probes.len()));
    }
    probes.iter().for_each(|probe| prefetch_address(probe.get_address()));

    let mut queue = PrefetchQueue::default();
    let mut overflows = ArrayVec::new();
    for (table, run) in &runs {
        table.read_home_buckets(run.clone(), targets, &probes, &mut queue, &mut overflows);
    }
    queue.issue_prefetches();

    for &index in &overflows {
        let target = &mut targets[index];
        let table = get_table(target.keyspace_index);
        if let Some(id) = table.index.find_entry(target.key.tag, |_| true) {
            table.set_candidate(target, id, &mut queue);
        }
    }
    queue.issue_prefetches();
}

/// Does what `find_candidates` does, faster if the targets are in about the order of their entries.
///
/// A scan reports keys in the order of their creation, which is similar at all replicas for keys that were loaded in
/// bulk or installed from a snapshot. So only some targets, the anchors, are looked up in the index at first. If two
/// anchors are close in the arena, the targets between them are sought among the entries between them.
#[inline(always)]
pub fn find_ordered_candidates<'a>(targets: &mut [Target<'_>], get_table: impl Fn(u32) -> &'a KeyTable) {
    let last_index = targets.len().saturating_sub(1);
    let anchor_indexes = (0..last_index).step_by(ANCHOR_STRIDE).chain(last_index..targets.len());
    let anchor_indexes: ArrayVec<usize, { GROUP_LENGTH / ANCHOR_STRIDE + 2 }> = anchor_indexes.collect();
    find_selected_candidates(targets, &anchor_indexes, &get_table);
    for &[first, last] in anchor_indexes.array_windows() {
        get_table(targets[first].keyspace_index).match_entries(&mut targets[first..=last]);
    }
    let mut other_indexes = ArrayVec::<_, GROUP_LENGTH>::new();
    other_indexes.extend((0..targets.len()).filter(|&index| targets[index].candidate.get_id().is_none()));
    find_selected_candidates(targets, &other_indexes, &get_table);
}

/// Calls `find_candidates` for the targets at `indexes`.
fn find_selected_candidates<'a>(
    targets: &mut [Target<'_>],
    indexes: &[usize],
    get_table: impl Fn(u32) -> &'a KeyTable,
) {
    let mut selected = ArrayVec::<_, GROUP_LENGTH>::new();
    selected.extend(indexes.iter().map(|&index| targets[index]));
    find_candidates(&mut selected, get_table);
    indexes.iter().zip(&selected).for_each(|(&index, target)| targets[index].candidate = target.candidate);
}
