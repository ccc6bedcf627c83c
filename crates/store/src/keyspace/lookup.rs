//! Staged lookups. Each stage runs over a whole group of keys and prefetches what the next one reads, so that the
//! cache misses and page walks of the group overlap.

use arrayvec::ArrayVec;
use latchdb_command::Path;
use latchdb_lattice::AccessPlan;

use super::{Keyspaces, Layout, get_cell_index};
use crate::GROUP_LENGTH;
use crate::cell::Cell;
use crate::table::{Candidate, HashedName, PrefetchQueue, Probe, ProbeResult, prefetch_address};

/// A key of a known keyspace.
#[derive(Clone, Copy, Debug)]
pub struct Target<'a> {
    pub key: HashedName<'a>,
    pub keyspace_index: u32,
    /// Set by `find_candidates`.
    pub candidate: Candidate,
}

/// The part of a cell that an operation reads.
#[derive(Clone, Copy)]
pub enum Access<'a> {
    /// At most the size or total of the value.
    Summary,
    /// The events of a tally, or the slots of an array.
    Content,
    /// One member of a map or set.
    Member(&'a [u8]),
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
        let keyspaces = &**self;
        let get_table = |target: &Target<'_>| &keyspaces[target.keyspace_index as usize].table;
        let mut probes = ArrayVec::<(Probe<'_>, usize), GROUP_LENGTH>::new();
        probes.extend(targets.iter().map(|target| get_table(target).begin_probe(target.key)).zip(0..));
        probes.iter().for_each(|(probe, _)| prefetch_address(probe.get_address()));
        let mut pending_probes = probes.as_mut_slice();
        while !pending_probes.is_empty() {
            // `PrefetchQueue` explains why the prefetches have a loop of their own.
            let (mut addresses, mut overflow_count) = (ArrayVec::<_, GROUP_LENGTH>::new(), 0);
            addresses.extend((0..pending_probes.len()).map(|probe_index| {
                let (mut probe, index) = pending_probes[probe_index];
                let target = &mut targets[index];
                let (result, addresses) = get_table(target).continue_probe(target.key, &mut probe);
                match result {
                    ProbeResult::Candidate(id) => target.candidate = Candidate::new(id),
                    ProbeResult::Absent => {}
                    ProbeResult::Overflow => {
                        pending_probes[overflow_count] = (probe, index);
                        overflow_count += 1;
                    }
                }
                addresses
            }));
            addresses.as_flattened().iter().copied().for_each(prefetch_address);
            pending_probes = &mut pending_probes[..overflow_count];
        }
    }

    /// Calls `find_candidates`, and also loads the cells of the targets and what their accesses read in them.
    /// `get_access` takes the index of a target.
    #[inline(always)]
    pub fn prefetch_targets<'a>(&self, targets: &mut [Target<'_>], get_access: impl Fn(usize) -> Access<'a>) {
        self.find_candidates(targets);
        let mut queue = PrefetchQueue::default();
        let mut cells = ArrayVec::<(&Cell, usize), GROUP_LENGTH>::new();
        for (index, target) in targets.iter().enumerate() {
            let keyspace = &self[target.keyspace_index as usize];
            if let (Layout::Cell, Some(id)) = (keyspace.layout, target.candidate.get_id()) {
                let cell = &keyspace.cells[get_cell_index(keyspace.table.get_entry(id))];
                queue.push_address(std::ptr::from_ref(cell).cast());
                cells.push((cell, index));
            }
        }
        queue.issue_prefetches();
        let mut plans = ArrayVec::<AccessPlan<'_>, GROUP_LENGTH>::new();
        for &(cell, index) in &cells {
            let plan = match get_access(index) {
                Access::Summary => continue,
                Access::Content => cell.value.plan_access(None),
                Access::Member(member) => cell.value.plan_access(Some(member)),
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
}
