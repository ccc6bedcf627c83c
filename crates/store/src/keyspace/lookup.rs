//! Prefetching the keys of a group, and the cells that they refer to.

use arrayvec::ArrayVec;
use latchdb_command::Path;
use latchdb_lattice::AccessPlan;

use super::{Keyspace, Keyspaces, Layout, get_cell_index};
use crate::GROUP_LENGTH;
use crate::keyspace::cell::Cell;
use crate::table::{PrefetchQueue, Target, find_candidates, find_ordered_candidates};

/// The part of a cell that an operation reads.
#[derive(Clone, Copy)]
pub enum Access<'a> {
    /// At most the size or total of the value.
    Summary,
    /// The events of a tally, or the slots of an array.
    Content,
    /// One member of a map or set.
    Member(&'a [u8]),
    /// One member, and its entry in the standings.
    MemberUpdate(&'a [u8]),
    /// The event of a tally that has this hash.
    Event(u64),
}

impl<'a> Access<'a> {
    /// Returns the access to the first segment of `path`, or `root_access` if it has none.
    #[inline(always)]
    pub fn from_path(path: Path<'a>, root_access: Access<'a>) -> Access<'a> {
        path.iter().next().map_or(root_access, Access::Member)
    }
}

impl Keyspaces {
    /// Sets the candidates of up to `GROUP_LENGTH` targets, and starts loading their entries into the cache.
    #[inline(never)]
    pub fn find_candidates(&self, targets: &mut [Target<'_>]) {
        find_candidates(targets, |index| &self[index as usize].table);
    }

    /// Does what `find_candidates` does, faster if the targets are in the order of a scan.
    #[inline(never)]
    pub fn find_ordered_candidates(&self, targets: &mut [Target<'_>]) {
        find_ordered_candidates(targets, |index| &self[index as usize].table);
    }

    /// Calls `find_candidates` and `prefetch_cells`.
    #[inline(always)]
    pub fn prefetch_targets<'a>(&self, targets: &mut [Target<'_>], get_access: impl Fn(usize) -> Access<'a>) {
        self.find_candidates(targets);
        self.prefetch_cells(targets, get_access);
    }

    /// Loads the cells of the candidates of `targets`, and what their accesses read in them. For a target without a
    /// candidate, it loads the filters of the cold files. `get_access` takes the index of a target.
    #[inline(always)]
    pub fn prefetch_cells<'a>(&self, targets: &[Target<'_>], get_access: impl Fn(usize) -> Access<'a>) {
        prefetch_cells(targets, |index| &self[index as usize], get_access);
    }
}

/// See `Keyspaces::prefetch_cells`. `get_keyspace` takes a keyspace index.
#[inline(always)]
pub fn prefetch_cells<'a, 'k>(
    targets: &[Target<'_>],
    get_keyspace: impl Fn(u32) -> &'k Keyspace,
    get_access: impl Fn(usize) -> Access<'a>,
) {
    let mut queue = PrefetchQueue::default();
    let mut cells = ArrayVec::<(&Cell, usize), GROUP_LENGTH>::new();
    for (index, target) in targets.iter().enumerate() {
        let keyspace = get_keyspace(target.keyspace_index);
        if let (Layout::Cell, Some(id)) = (keyspace.layout, target.candidate.get_id()) {
            let cell_index = get_cell_index(keyspace.table.get_entry(id));
            let cell = &keyspace.cells[cell_index];
            queue.push_address(std::ptr::from_ref(cell).cast());
            if let Some(residency) = keyspace.cold.residencies.find_element(cell_index) {
                queue.push_address(std::ptr::from_ref(residency).cast());
            }
            if let Some(checksum) = keyspace.checksums.find_element(cell_index) {
                queue.push_address(std::ptr::from_ref(checksum).cast());
            }
            if let Some(mark) = keyspace.cold.recent_events.find_mark(cell_index) {
                queue.push_address(std::ptr::from_ref(mark).cast());
            }
            cells.push((cell, index));
        } else if target.candidate.get_id().is_none() {
            keyspace.cold.files.iter().for_each(|file| queue.push_address(file.get_filter_address(target.key.hash)));
        }
    }
    queue.issue_prefetches();
    let mut plans = ArrayVec::<AccessPlan<'_>, GROUP_LENGTH>::new();
    for &(cell, index) in &cells {
        let plan = match get_access(index) {
            // The checksum of a small tally or slot array covers its content.
            Access::Summary | Access::Content => cell.value.plan_access(None),
            Access::Member(member) => cell.value.plan_access(Some(member)),
            Access::MemberUpdate(member) => cell.value.plan_member_update(member),
            Access::Event(event_hash) => cell.value.plan_event_access(event_hash),
        };
        if let Some(mut plan) = plan
            && plan.advance_level(|range| queue.push_range(range))
        {
            plans.push(plan);
        }
    }
    queue.issue_prefetches();
    while !plans.is_empty() {
        plans.retain(|plan| plan.advance_level(|range| queue.push_range(range)));
        queue.issue_prefetches();
    }
}
