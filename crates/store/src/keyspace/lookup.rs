//! Staged lookups. Each stage runs over a whole group of keys and prefetches what the next one reads, so that the
//! cache misses and page walks of the group overlap.

use arrayvec::ArrayVec;
use latchdb_command::Path;
use latchdb_lattice::AccessPlan;

use super::{Keyspace, Keyspaces, Layout, get_cell_index};
use crate::GROUP_LENGTH;
use crate::cell::Cell;
use crate::table::{Candidate, HashedName, Probe, ProbeResult, prefetch_address, prefetch_range};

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

/// Returns whether the probe continues in another bucket.
#[inline(always)]
fn continue_probe<'a>(keyspaces: &'a [Keyspace], target: &mut Target<'_>, probe: &mut Probe<'a>) -> bool {
    match keyspaces[target.keyspace_index as usize].table.continue_probe(target.key, probe) {
        ProbeResult::Candidate(id) => target.candidate = Candidate::new(id),
        ProbeResult::Absent => {}
        ProbeResult::Overflow => return true,
    }
    false
}

impl Keyspaces {
    /// Sets the candidates of up to `GROUP_LENGTH` targets, and starts loading their entries into the cache.
    #[inline(never)]
    pub fn find_candidates(&self, targets: &mut [Target<'_>]) {
        let keyspaces = &**self;
        let mut probes = ArrayVec::<Probe<'_>, GROUP_LENGTH>::new();
        probes.extend(targets.iter().map(|target| {
            let probe = keyspaces[target.keyspace_index as usize].table.begin_probe(target.key);
            prefetch_address(probe.get_address());
            probe
        }));
        let mut overflow_indexes = ArrayVec::<usize, GROUP_LENGTH>::new();
        for (index, (target, probe)) in targets.iter_mut().zip(&mut probes).enumerate() {
            if continue_probe(keyspaces, target, probe) {
                overflow_indexes.push(index);
            }
        }
        while !overflow_indexes.is_empty() {
            overflow_indexes.retain(|&mut index| continue_probe(keyspaces, &mut targets[index], &mut probes[index]));
        }
    }

    /// Calls `find_candidates`, and also loads the cells of the targets and what their accesses read in them.
    /// `get_access` takes the index of a target.
    #[inline(always)]
    pub fn prefetch_targets<'a>(&self, targets: &mut [Target<'_>], get_access: impl Fn(usize) -> Access<'a>) {
        self.find_candidates(targets);
        let mut cells = ArrayVec::<(&Cell, usize), GROUP_LENGTH>::new();
        for (index, target) in targets.iter().enumerate() {
            let keyspace = &self[target.keyspace_index as usize];
            if let (Layout::Cell, Some(id)) = (keyspace.layout, target.candidate.get_id()) {
                let cell = &keyspace.cells[get_cell_index(keyspace.table.get_entry(id))];
                prefetch_address(std::ptr::from_ref(cell).cast());
                cells.push((cell, index));
            }
        }
        let mut plans = ArrayVec::<AccessPlan<'_>, GROUP_LENGTH>::new();
        for &(cell, index) in &cells {
            let plan = match get_access(index) {
                Access::Summary => continue,
                Access::Content => cell.value.plan_access(None),
                Access::Member(member) => cell.value.plan_access(Some(member)),
            };
            if let Some(mut plan) = plan
                && plan.advance_level(prefetch_range)
            {
                plans.push(plan);
            }
        }
        while !plans.is_empty() {
            plans.retain(|plan| plan.advance_level(prefetch_range));
        }
    }
}
