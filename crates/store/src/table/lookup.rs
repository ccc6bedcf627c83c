//! Staged lookups. Each stage runs over a whole group of keys and prefetches what the next one reads, so that the
//! cache misses and page walks of the group overlap.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;

use super::index::Probe;
use super::{EntryId, HashedName, KeyTable, prefetch_address};
use crate::short_slice::is_same_slice;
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

/// What the next stage reads for one target: the cache lines of its entry, or one bucket.
type Addresses = [*const u8; 2];

impl KeyTable {
    /// Starts a probe for each of the leading `targets` that are in the keyspace of the first. Returns their number.
    #[inline(never)]
    fn begin_probes<'a>(&'a self, targets: &[Target<'_>], probes: &mut [Probe<'a>]) -> usize {
        let keyspace_index = targets[0].keyspace_index;
        let run = targets.iter().zip(probes).take_while(|(target, _)| target.keyspace_index == keyspace_index);
        run.map(|(target, probe)| *probe = self.index.begin_probe(target.key.get_tag())).count()
    }

    /// Reads the first bucket of each probe. Returns whether any probe continues in another bucket.
    #[inline(never)]
    fn read_home_buckets(&self, targets: &mut [Target<'_>], probes: &[Probe<'_>], addresses: &mut [Addresses]) -> bool {
        let mut has_overflow = false;
        for ((target, probe), addresses) in targets.iter_mut().zip(probes).zip(addresses) {
            *addresses = match probe.find_in_bucket() {
                Some(id) => self.set_candidate(target, id),
                None => {
                    has_overflow |= probe.is_bucket_full();
                    [if probe.is_bucket_full() { probe.get_next_address() } else { probe.get_address() }; 2]
                }
            };
        }
        has_overflow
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
    fn set_candidate(&self, target: &mut Target<'_>, id: EntryId) -> Addresses {
        target.candidate = Candidate(id);
        self.arena.get_entry_addresses(id, target.key.name.len())
    }
}

/// Sets the candidates of up to `GROUP_LENGTH` targets, and starts loading their entries into the cache. `get_table`
/// takes a keyspace index. It is fastest if the targets of a keyspace are adjacent.
///
/// `PrefetchQueue` explains why the prefetches have loops of their own.
#[inline(always)]
pub fn find_candidates<'a>(targets: &mut [Target<'_>], get_table: impl Fn(u32) -> &'a KeyTable) {
    let mut probes: ArrayVec<Probe<'_>, GROUP_LENGTH> = targets.iter().map(|_| Probe::EMPTY).collect();
    let (mut runs, mut start) = (ArrayVec::<_, GROUP_LENGTH>::new(), 0);
    while let Some(first) = targets.get(start) {
        let table = get_table(first.keyspace_index);
        let end = start + table.begin_probes(&targets[start..], &mut probes[start..]);
        runs.push((table, std::mem::replace(&mut start, end)..end));
    }
    probes.iter().for_each(|probe| prefetch_address(probe.get_address()));

    let mut addresses: ArrayVec<Addresses, GROUP_LENGTH> = targets.iter().map(|_| [std::ptr::null(); 2]).collect();
    runs.retain(|(table, run)| {
        table.read_home_buckets(&mut targets[run.clone()], &probes[run.clone()], &mut addresses[run.clone()])
    });
    addresses.as_flattened().iter().copied().for_each(prefetch_address);

    addresses.clear();
    for (table, run) in runs {
        for (target, probe) in targets[run.clone()].iter_mut().zip(&probes[run]) {
            if target.candidate.get_id().is_none()
                && probe.is_bucket_full()
                && let Some(id) = table.index.find_entry(target.key.get_tag(), |_| true)
            {
                addresses.push(table.set_candidate(target, id));
            }
        }
    }
    addresses.as_flattened().iter().copied().for_each(prefetch_address);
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
