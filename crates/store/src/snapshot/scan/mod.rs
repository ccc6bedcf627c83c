//! Point-in-time scans that run while updates continue.
//!
//! A scan starts a new epoch and walks the tables in order. It reports the entries that were stamped before its start
//! and skips the others. Before a writer changes an entry that a scan would still report, it gives the scan the old
//! state; the new stamp then makes the walk skip the entry, wherever it is relocated. So each entry is reported once.
//!
//! A scan also reads the cold files that existed at its start. Eviction counts as a change for a checkpoint, and waits for
//! every other scan.
//!
//! Freezing a final value bypasses this rule. It changes no answer and no digest, so a scan may see either form.

mod cold_digest;
mod digest;
mod selection;
mod snapshot;
mod stamp_table;

use std::task::Poll;

use arrayvec::ArrayVec;
use digest::DigestSink;
pub use digest::KeyHasher;
use selection::Selection;
pub use selection::{SnapshotSection, SnapshotShard};
use snapshot::SnapshotSink;
pub use snapshot::SnapshotStep;

use crate::codec::chunk::Stamp;
use crate::feed::Feeds;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Layout, Residency, get_cell_index};
use crate::table::table_id::TableId;
use crate::table::{Entry, EntryId, HashedName, PrefetchQueue};
use crate::{Epoch, GROUP_LENGTH, STEP_BUDGET, Store};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanId(pub u64);

/// The epoch of a new store. The earlier ones are for the entries of a stamped snapshot.
pub const FIRST_EPOCH: Epoch = Stamp::MAX.get() as Epoch + 1;
/// The ordinal of a scan that has walked every table.
const END_ORDINAL: u32 = u32::MAX;

/// Receives the entries of a scan. Each `put` returns its cost in units of `STEP_BUDGET`.
trait Sink {
    fn includes_keyspace(&self, keyspace: &Keyspace) -> bool;
    fn includes_acknowledgements(&self, _: &Keyspace) -> bool {
        true
    }
    /// Applies to keys and to acknowledgements.
    fn includes_name(&self, _: &[u8]) -> bool {
        true
    }
    /// Every snapshot shard has all close keys. A receiver can evict the keys of a closed keyspace only once it has its close key,
    /// and one shard may arrive long before another.
    #[inline(always)]
    fn includes_key(&self, keyspace: &Keyspace, name: &[u8]) -> bool {
        self.includes_name(name) || keyspace.is_close_key(name)
    }
    /// Precedes each `put`, with the epoch of its entry.
    fn set_epoch(&mut self, _: Epoch) {}
    fn put_inline_entry(&mut self, keyspace: &Keyspace, entry: Entry<'_>) -> usize;
    fn put_cell(&mut self, keyspace: &Keyspace, name: &[u8], cell: &Cell) -> usize;
    /// Replaces `put_cell` for a key that may have a cold record.
    fn put_cold_cell(&mut self, keyspace: &Keyspace, name: &[u8], cell: &Cell, residency: Residency) -> usize;
    fn put_acknowledgement(&mut self, group_index: u32, name: &[u8]) -> usize;
    /// Processes one part of a large value, or returns `None` if there is none.
    fn process_large_value(&mut self) -> Option<usize>;
}

#[derive(Clone, Copy)]
struct Walk {
    start_epoch: Epoch,
    since: Epoch,
    /// The table and the entry to visit next.
    ordinal: u32,
    cursor: EntryId,
}

struct Scan<S> {
    id: ScanId,
    walk: Walk,
    sink: S,
}

#[derive(Default)]
pub struct Scans {
    snapshots: Vec<Scan<SnapshotSink>>,
    digests: Vec<Scan<DigestSink>>,
    /// The greatest start epoch of a running scan, or 0. No scan needs an entry that was stamped in it or later.
    newest_start: Epoch,
}

impl Walk {
    #[inline(always)]
    fn is_entry_needed(&self, keyspace_index: u32, id: EntryId, epoch: Epoch) -> bool {
        (self.since..self.start_epoch).contains(&epoch)
            && (TableId::Keyspace(keyspace_index).get_ordinal(), id) >= (self.ordinal, self.cursor)
    }

    fn includes_keyspace(&self, keyspace: &Keyspace) -> bool {
        keyspace.retirement_epoch.is_none_or(|epoch| epoch >= self.start_epoch)
    }
}

#[inline(always)]
fn put_cell_entry(sink: &mut impl Sink, keyspace: &Keyspace, entry: Entry<'_>, since: Epoch) -> usize {
    let cell = keyspace.get_verified_cell(get_cell_index(entry));
    if let Some(changes) = keyspace.cold.recent_events.select_changes(get_cell_index(entry), cell, since) {
        let filter_cost = 1 + cell.value.get_heap_size() / 16;
        return filter_cost + if changes.is_bottom() { 0 } else { sink.put_cell(keyspace, entry.name, &changes) };
    }
    match keyspace.get_residency(entry) {
        Residency::Unstored => sink.put_cell(keyspace, entry.name, cell),
        residency => sink.put_cold_cell(keyspace, entry.name, cell, residency),
    }
}

/// Gives `sink` the cells of `keyspace` from the cursor of `walk` on, in groups that it prefetches. Returns whether the
/// end of the table was reached.
#[inline(never)]
fn walk_cells(keyspace: &Keyspace, walk: &mut Walk, sink: &mut impl Sink, budget: &mut usize) -> bool {
    let mut queue = PrefetchQueue::default();
    while *budget > 0 {
        let (mut group, mut group_budget) = (ArrayVec::<_, GROUP_LENGTH>::new(), GROUP_LENGTH);
        let epochs = walk.since..walk.start_epoch;
        let is_last_group = keyspace.table.visit_entries(&mut walk.cursor, epochs, &mut group_budget, |id, entry| {
            if !sink.includes_key(keyspace, entry.name) {
                return 0;
            }
            let cell = &keyspace.cells[get_cell_index(entry)];
            queue.push_address(std::ptr::from_ref(cell).cast());
            group.push((id, entry, cell));
            0
        });
        queue.issue_prefetches();
        for mut plan in group.iter().filter_map(|(.., cell)| cell.value.plan_access(None)) {
            plan.advance_level(|range| queue.push_range(range));
        }
        queue.issue_prefetches();
        for &(id, entry, _) in &group {
            if *budget == 0 {
                walk.cursor = id;
                return false;
            }
            sink.set_epoch(entry.epoch);
            *budget = budget.saturating_sub(put_cell_entry(sink, keyspace, entry, walk.since));
        }
        *budget = budget.saturating_sub(GROUP_LENGTH - group_budget);
        if is_last_group {
            return true;
        }
    }
    false
}

impl<S: Sink> Scan<S> {
    fn is_walking(&self, keyspace: &Keyspace) -> bool {
        self.walk.ordinal != END_ORDINAL
            && (self.sink.includes_keyspace(keyspace) || self.sink.includes_acknowledgements(keyspace))
    }

    /// Does one step. Returns whether the sink has received and processed everything.
    fn advance_scan(&mut self, keyspaces: &Keyspaces, feeds: &Feeds) -> bool {
        let mut budget = STEP_BUDGET;
        while budget > 0 {
            if let Some(cost) = self.sink.process_large_value() {
                budget = budget.saturating_sub(cost);
            } else if self.walk.ordinal as usize > 2 * keyspaces.len().max(feeds.get_group_count()) {
                self.walk.ordinal = END_ORDINAL;
                return true;
            } else if self.walk_table(keyspaces, feeds, &mut budget) {
                (self.walk.ordinal, self.walk.cursor) = (self.walk.ordinal + 1, 0);
                budget = budget.saturating_sub(1);
            }
        }
        false
    }

    /// Returns whether the end of the current table was reached.
    fn walk_table(&mut self, keyspaces: &Keyspaces, feeds: &Feeds, budget: &mut usize) -> bool {
        let Scan { walk, sink, .. } = self;
        let epochs = walk.since..walk.start_epoch;
        match TableId::from_ordinal(walk.ordinal) {
            TableId::Dots | TableId::Proposals => true,
            TableId::Keyspace(index) => match keyspaces.get(index as usize) {
                Some(keyspace) if walk.includes_keyspace(keyspace) && sink.includes_keyspace(keyspace) => {
                    if keyspace.layout == Layout::Cell {
                        return walk_cells(keyspace, walk, sink, budget);
                    }
                    keyspace.table.visit_entries(&mut walk.cursor, epochs, budget, |_, entry| {
                        if !sink.includes_name(entry.name) {
                            return 1;
                        }
                        sink.set_epoch(entry.epoch);
                        sink.put_inline_entry(keyspace, entry)
                    })
                }
                _ => true,
            },
            TableId::Group(index) => match feeds.find_feed(index) {
                Some(feed)
                    if walk.includes_keyspace(&keyspaces[feed.keyspace_index])
                        && sink.includes_acknowledgements(&keyspaces[feed.keyspace_index]) =>
                {
                    feed.visit_acknowledgements(&mut walk.cursor, epochs, budget, |name, epoch| {
                        if !sink.includes_name(name) {
                            return 1;
                        }
                        sink.set_epoch(epoch);
                        sink.put_acknowledgement(index, name)
                    })
                }
                _ => true,
            },
        }
    }

    fn preserve_entry(&mut self, keyspace: &Keyspace, id: EntryId, entry: Entry<'_>) {
        if self.walk.is_entry_needed(keyspace.index, id, entry.epoch)
            && self.sink.includes_keyspace(keyspace)
            && self.sink.includes_key(keyspace, entry.name)
        {
            self.sink.set_epoch(entry.epoch);
            match keyspace.layout {
                Layout::Cell => put_cell_entry(&mut self.sink, keyspace, entry, self.walk.since),
                _ => self.sink.put_inline_entry(keyspace, entry),
            };
        }
    }
}

impl Scans {
    #[inline(always)]
    fn iter_walks(&self) -> impl Iterator<Item = &Walk> {
        self.snapshots.iter().map(|scan| &scan.walk).chain(self.digests.iter().map(|scan| &scan.walk))
    }

    /// Returns whether a change to the entry `id`, whose stamp is `epoch`, must be preceded by `preserve_entry`.
    #[inline(always)]
    pub fn is_entry_needed(&self, keyspace_index: u32, id: EntryId, epoch: Epoch) -> bool {
        epoch < self.newest_start && self.search_walks(keyspace_index, id, epoch)
    }

    #[inline(never)]
    fn search_walks(&self, keyspace_index: u32, id: EntryId, epoch: Epoch) -> bool {
        self.iter_walks().any(|walk| walk.is_entry_needed(keyspace_index, id, epoch))
    }

    /// `entry` still has its old stamp and value. The caller stamps it afterwards.
    #[inline(never)]
    pub fn preserve_entry(&mut self, keyspace: &Keyspace, id: EntryId, entry: Entry<'_>) {
        self.snapshots.iter_mut().for_each(|scan| scan.preserve_entry(keyspace, id, entry));
        self.digests.iter_mut().for_each(|scan| scan.preserve_entry(keyspace, id, entry));
    }

    /// Whether an unfinished walk reports the keys or the acknowledgements of `keyspace`.
    pub fn is_walking(&self, keyspace: &Keyspace) -> bool {
        self.snapshots.iter().any(|scan| scan.is_walking(keyspace))
            || self.digests.iter().any(|scan| scan.is_walking(keyspace))
    }

    /// Yields those of such walks for which eviction waits. A checkpoint takes the evicted entries at once instead, since
    /// only the local disk paces it, and under load one follows another.
    fn iter_blocking_walks(&self, keyspace: &Keyspace) -> impl Iterator<Item = &Walk> {
        let snapshots = self.snapshots.iter().filter(|scan| !scan.sink.is_stamped() && scan.is_walking(keyspace));
        let digests = self.digests.iter().filter(|scan| scan.is_walking(keyspace));
        snapshots.map(|scan| &scan.walk).chain(digests.map(|scan| &scan.walk))
    }

    /// Whether the entry `id` of `keyspace`, whose stamp is `epoch`, must stay in memory.
    pub fn is_entry_awaited(&self, keyspace: &Keyspace, id: EntryId, epoch: Epoch) -> bool {
        self.iter_blocking_walks(keyspace).any(|walk| walk.is_entry_needed(keyspace.index, id, epoch))
    }

    /// Whether any entry or acknowledgement of `keyspace` may have to stay in memory.
    pub fn is_keyspace_awaited(&self, keyspace: &Keyspace) -> bool {
        self.iter_blocking_walks(keyspace).next().is_some()
    }

    /// Whether a scan may still look up an acknowledgement in `keyspace` that has the stamp `epoch`.
    pub fn is_acknowledgement_awaited(&self, keyspace: &Keyspace, epoch: Epoch) -> bool {
        self.iter_blocking_walks(keyspace).any(|walk| (walk.since..walk.start_epoch).contains(&epoch))
    }

    /// Gives each checkpoint the acknowledgements of `key` that it has yet to report. The caller then removes them.
    pub fn preserve_acknowledgements(&mut self, keyspace: &Keyspace, key: HashedName<'_>, feeds: &Feeds) {
        for Scan { walk, sink, .. } in self.snapshots.iter_mut().filter(|scan| scan.sink.is_stamped()) {
            for (group_index, epoch) in keyspace.iter_acknowledgements(key, feeds) {
                // Within the group's table, the walk may have reported it already. Joining it twice changes nothing.
                if epoch < walk.start_epoch && walk.ordinal <= TableId::Group(group_index).get_ordinal() {
                    sink.set_epoch(epoch);
                    sink.put_acknowledgement(group_index, key.name);
                }
            }
        }
    }

    pub fn is_keyspace_needed(&self, keyspace: &Keyspace) -> bool {
        self.iter_walks().any(|walk| walk.includes_keyspace(keyspace))
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.snapshots.iter().map(|scan| scan.sink.get_memory_bytes()).sum()
    }
}

fn find_scan<S>(scans: &mut [Scan<S>], id: ScanId) -> &mut Scan<S> {
    scans.iter_mut().find(|scan| scan.id == id).unwrap_or_else(|| panic!("{id:?} is not a running scan of this kind"))
}

impl Store {
    /// Starts and returns a new epoch. Every later change is stamped with it or a greater one.
    pub fn advance_epoch(&mut self) -> Epoch {
        self.observers.epoch = self.observers.epoch.checked_add(1).expect("a process uses fewer than 2^32 epochs");
        self.observers.epoch
    }

    fn create_scan<S>(&mut self, since: Epoch, sink: S) -> Scan<S> {
        let start_epoch = self.advance_epoch();
        self.observers.scans.newest_start = start_epoch;
        Scan { id: ScanId(start_epoch.into()), walk: Walk { start_epoch, since, ordinal: 0, cursor: 0 }, sink }
    }

    /// Starts a point-in-time snapshot of the writer tables, and of the keys and feed acknowledgements that changed in
    /// `since` or later; 0 selects everything. Updates continue meanwhile, and several scans may run at once.
    pub fn begin_snapshot(&mut self, since: Epoch) -> ScanId {
        self.add_snapshot(since, None, None)
    }

    /// Starts a snapshot of memory, which records between which of the ascending `epochs` each entry last changed.
    /// It may only be installed into an empty store. There, `get_restored_epoch(index)` selects the entries that
    /// `epochs[index]` selects here, and every later change.
    ///
    /// # Panics
    /// If there are more than 254 `epochs`.
    pub fn begin_stamped_snapshot(&mut self, epochs: Vec<Epoch>) -> ScanId {
        assert!(
            Store::get_restored_epoch(epochs.len()) <= FIRST_EPOCH,
            "{} epochs do not fit in a stamp",
            epochs.len()
        );
        self.add_snapshot(0, Some(epochs), None)
    }

    /// See `begin_stamped_snapshot`. Epoch 1 is for the entries that are older than every one of its `epochs`.
    pub fn get_restored_epoch(index: usize) -> Epoch {
        index as Epoch + 2
    }

    fn add_snapshot(&mut self, since: Epoch, stamp_epochs: Option<Vec<Epoch>>, selection: Option<Selection>) -> ScanId {
        let (groups, proposals) = (self.inactive_groups.clone(), self.scan_proposals(since));
        let mut sink = SnapshotSink::new(&self.writers, proposals, groups, stamp_epochs, selection);
        sink.add_cold_files(&self.keyspaces, self.convert_to_stamp(since));
        let scan = self.create_scan(since, sink);
        self.observers.scans.snapshots.push_mut(scan).id
    }

    /// Does at most about 300 microseconds of work. `Finished` releases the scan.
    ///
    /// # Panics
    /// If `scan` is not a running snapshot.
    pub fn poll_snapshot(&mut self, scan: ScanId) -> SnapshotStep {
        let snapshot = find_scan(&mut self.observers.scans.snapshots, scan);
        if let Some(chunk) = snapshot.sink.take_chunk(false) {
            return SnapshotStep::Chunk(chunk);
        }
        // The walk never waits for cold chunks, because the entries ahead of it cannot be evicted.
        let is_finished = snapshot.advance_scan(&self.keyspaces, &self.observers.feeds);
        match snapshot.sink.take_chunk(is_finished) {
            Some(chunk) => SnapshotStep::Chunk(chunk),
            None if is_finished || snapshot.sink.is_partial_delta() => {
                match snapshot.sink.poll_cold_chunk(&self.cold.jobs) {
                    Poll::Ready(Some(chunk)) => SnapshotStep::Chunk(chunk),
                    Poll::Ready(None) if is_finished => {
                        self.cancel_scan(scan);
                        SnapshotStep::Finished
                    }
                    _ => SnapshotStep::InProgress,
                }
            }
            None => SnapshotStep::InProgress,
        }
    }

    /// Returns a chunk of the cold files of the running snapshot `scan`, if `poll_snapshot` has reached those and a job has
    /// encoded one. That takes no time.
    pub fn take_cold_chunk(&mut self, scan: ScanId) -> Option<Vec<u8>> {
        find_scan(&mut self.observers.scans.snapshots, scan).sink.cold_chunks.take_ready_item()
    }

    /// Returns the size of what the running snapshot `scan` has encoded and not yet returned.
    pub fn get_snapshot_backlog(&mut self, scan: ScanId) -> usize {
        find_scan(&mut self.observers.scans.snapshots, scan).sink.get_memory_bytes()
    }

    /// Starts a point-in-time digest of the keys, values and feed acknowledgements of all user keyspaces. Stores that
    /// have applied the same batches and schema changes have equal digests, whatever the order and the route.
    pub fn begin_digest(&mut self) -> ScanId {
        self.begin_digest_scan(self.hash_proposals(), &[])
    }

    /// Like `begin_digest`, without the proposals, and without the keys and acknowledgements of `excluded_indexes`.
    pub fn begin_partial_digest(&mut self, excluded_indexes: &[u32]) -> ScanId {
        self.begin_digest_scan(0, excluded_indexes)
    }

    fn begin_digest_scan(&mut self, proposal_hash: u128, excluded_indexes: &[u32]) -> ScanId {
        let scan = self.create_scan(0, DigestSink::new(&self.schema, &self.keyspaces, proposal_hash, excluded_indexes));
        self.observers.scans.digests.push_mut(scan).id
    }

    /// Returns what the changes to the values of the keyspace with `schema_index` have added to `get_version`.
    pub fn get_change_count(&self, schema_index: u32) -> u64 {
        self.keyspaces[Keyspaces::convert_schema_index(schema_index)].change_count
    }

    /// Returns the index of each keyspace in memory, and what the changes to its values have added to `get_version`.
    pub fn list_change_counts(&self) -> Vec<(u32, u64)> {
        self.keyspaces.iter_resident().map(|keyspace| (keyspace.index, keyspace.change_count)).collect()
    }

    /// Does at most about 300 microseconds of work. `Some` releases the scan.
    ///
    /// # Panics
    /// If `scan` is not a running digest.
    pub fn poll_digest(&mut self, scan: ScanId) -> Option<u128> {
        let digest = find_scan(&mut self.observers.scans.digests, scan);
        let is_walk_finished =
            !digest.sink.cold.is_waiting(false) && digest.advance_scan(&self.keyspaces, &self.observers.feeds);
        let context = (&self.keyspaces, &self.observers.feeds, &self.cold.jobs);
        let sum = digest
            .sink
            .cold
            .poll_sum(context, digest.walk.start_epoch, is_walk_finished)?
            .wrapping_add(digest.sink.get_sum());
        self.cancel_scan(scan);
        Some(sum)
    }

    /// Whether polling `scan` is futile until a `ColdJob` has been executed.
    pub fn is_scan_waiting(&self, scan: ScanId) -> bool {
        let Scans { snapshots, digests, .. } = &self.observers.scans;
        let mut walked_snapshots = snapshots.iter().filter(|other| other.walk.ordinal == END_ORDINAL);
        walked_snapshots.any(|other| other.id == scan && other.sink.cold_chunks.is_waiting())
            || digests
                .iter()
                .any(|other| other.id == scan && other.sink.cold.is_waiting(other.walk.ordinal == END_ORDINAL))
    }

    /// Whether the snapshot `scan` can never finish, because the read of a cold file has failed.
    pub fn has_snapshot_failed(&self, scan: ScanId) -> bool {
        self.observers.scans.snapshots.iter().any(|other| other.id == scan && other.sink.cold_chunks.has_failed())
    }

    /// Has no effect on a scan that is not running.
    pub fn cancel_scan(&mut self, scan: ScanId) {
        let scans = &mut self.observers.scans;
        scans.snapshots.retain(|other| other.id != scan);
        scans.digests.retain(|other| other.id != scan);
        scans.newest_start = scans.iter_walks().map(|walk| walk.start_epoch).max().unwrap_or(0);
    }
}
