//! Reads the records of requested keys, and joins them into memory.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use latchdb_disk::{ColdError, ColdLookup};
use latchdb_lattice::Lattice;

use super::eviction::ENTRY_BYTES;
use super::{ColdLane, Head, Series, Task};
use crate::Store;
use crate::keyspace::cell::Cell;
use crate::table::HashedName;

/// Limits the jobs of each priority. One job reads one key while others are free, so that the reads overlap.
const MAX_JOB_COUNTS: [usize; 2] = [16, 2];
const MAX_KEYS_PER_JOB: usize = 128;
/// A job stops once it has loaded an eighth of a batch of eviction, or this much if that is more.
const MIN_JOB_BYTES: usize = 256 << 10;
/// The cost of joining one record, in units of `STEP_BUDGET`.
const JOIN_COST: usize = 200;
/// The memory of a request with a short name.
const REQUEST_BYTES: usize = 96;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LoadPriority {
    /// A client or a trigger waits for the key.
    Request,
    Background,
}

/// Set while any keyspace of a store may have a queued load, so that a turn without one visits no keyspace.
#[derive(Clone, Default)]
pub struct QueuedLoadFlag(Arc<AtomicBool>);

impl QueuedLoadFlag {
    fn set_value(&self, has_queued_loads: bool) {
        self.0.store(has_queued_loads, Ordering::Relaxed);
    }

    fn is_set(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// The keys of one keyspace that are to be loaded.
#[derive(Default)]
pub struct LoadRequests {
    /// The names that are queued or being read. One whose block is damaged stays here.
    requests: BTreeMap<Vec<u8>, LoadRequest>,
    /// By priority.
    queues: [VecDeque<Vec<u8>>; 2],
    /// Every `LoadRequest::trigger_load_number`.
    trigger_load_numbers: BTreeSet<u64>,
    next_trigger_load_number: u64,
    /// Whether a feed page has waited for a load since the last background jobs were started.
    pub is_feed_waiting: bool,
    queued_load_flag: QueuedLoadFlag,
}

struct LoadRequest {
    priority: LoadPriority,
    /// Set if the key may have fired an event that the feeds lack.
    trigger_load_number: Option<u64>,
    /// Whether a split map is loaded with all its members.
    needs_members: bool,
}

impl LoadRequests {
    pub fn new(queued_load_flag: QueuedLoadFlag) -> LoadRequests {
        LoadRequests { queued_load_flag, ..LoadRequests::default() }
    }

    /// The caller adds names to the result.
    fn open_queue(&mut self, priority: LoadPriority) -> &mut VecDeque<Vec<u8>> {
        self.queued_load_flag.set_value(true);
        &mut self.queues[priority as usize]
    }

    /// `may_fire` tells whether the key may have fired an event that the feeds lack.
    pub fn add_name(&mut self, name: &[u8], priority: LoadPriority, may_fire: bool) {
        let old_request = self.requests.get(name);
        if old_request.is_none_or(|request| priority < request.priority) {
            let trigger_load_number = old_request.and_then(|request| request.trigger_load_number);
            let needs_members = old_request.is_some_and(|request| request.needs_members);
            self.requests.insert(name.to_vec(), LoadRequest { priority, trigger_load_number, needs_members });
            self.open_queue(priority).push_back(name.to_vec());
        }
        if may_fire && let Some(LoadRequest { trigger_load_number: number @ None, .. }) = self.requests.get_mut(name) {
            self.trigger_load_numbers.insert(*number.insert(self.next_trigger_load_number));
            self.next_trigger_load_number += 1;
        }
    }

    /// Makes the requested load of `name` bring the whole value of a split map, unless it has begun.
    pub fn require_members(&mut self, name: &[u8]) {
        self.requests.get_mut(name).into_iter().for_each(|request| request.needs_members = true);
    }

    fn remove_name(&mut self, name: &[u8]) {
        if let Some(number) = self.requests.remove(name).and_then(|request| request.trigger_load_number) {
            self.trigger_load_numbers.remove(&number);
        }
    }

    pub fn has_name(&self, name: &[u8]) -> bool {
        self.requests.contains_key(name)
    }

    pub fn iter_names(&self) -> impl Iterator<Item = &[u8]> {
        self.requests.keys().map(Vec::as_slice)
    }

    pub fn count_trigger_loads(&self) -> usize {
        self.trigger_load_numbers.len()
    }

    /// Returns the argument of `has_trigger_loads_before` that selects the loads which have been requested so far.
    pub fn get_cutoff(&self) -> u64 {
        self.next_trigger_load_number
    }

    /// Whether a load that may add an event, and that was requested before `cutoff`, is unfinished.
    pub fn has_trigger_loads_before(&self, cutoff: u64) -> bool {
        self.trigger_load_numbers.first().is_some_and(|&number| number < cutoff)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.requests.len() * REQUEST_BYTES
    }
}

struct Load {
    keyspace_index: usize,
    priority: LoadPriority,
    names: Vec<Vec<u8>>,
    /// Once this differs from `SeriesTotals::flush_count`, a file outside `file_numbers` may have a newer record.
    flush_count: u64,
    file_numbers: Vec<u64>,
    /// Returns the first of `names`, and at least one.
    task: Task<Vec<LoadedKey>>,
}

struct LoadedKey {
    /// The cell and the acknowledging groups of a record, if there is one.
    record: Option<(Cell, Vec<u32>)>,
    /// Whether that cell has only the totals of a split map.
    is_head: bool,
}

fn load_key(
    series: &Series,
    lookup: &mut ColdLookup<'_>,
    (hash, name, needs_members): &(u64, Vec<u8>, bool),
) -> Result<LoadedKey, ColdError> {
    let Some(record) = series.find_record(lookup, *hash, name)? else {
        return Ok(LoadedKey { record: None, is_head: false });
    };
    let is_head = !needs_members && Head::decode(&record.payload).is_some();
    let mut cell = if is_head { series.decode_cell(&record)? } else { series.read_whole_cell(lookup, &record)? };
    if let Some(limits) = series.definition.get_standings_limits().filter(|_| is_head) {
        cell.value.update_standings(limits, 0);
    }
    Ok(LoadedKey { record: Some((cell, record.group_indexes)), is_head })
}

#[derive(Default)]
pub struct Loads {
    running: Vec<Load>,
    /// The keyspace index, the priority and the name of each load that has found damage.
    failed: BTreeSet<(usize, LoadPriority, Vec<u8>)>,
    /// What background loads may add while memory is short. It is half of what eviction frees, so neither starves.
    background_allowance: i64,
}

impl Loads {
    /// Call it when eviction has freed `freed_bytes`.
    pub fn raise_allowance(&mut self, freed_bytes: u64, max_bytes: u64) {
        self.background_allowance = (self.background_allowance + freed_bytes.div_ceil(2) as i64).min(max_bytes as i64);
    }

    pub fn is_busy(&self, priority: LoadPriority) -> bool {
        self.running.iter().any(|load| load.priority == priority)
    }

    fn count_free_jobs(&self, priority: LoadPriority) -> usize {
        MAX_JOB_COUNTS[priority as usize]
            .saturating_sub(self.running.iter().filter(|load| load.priority == priority).count())
    }
}

impl Store {
    pub(super) fn start_loads(&mut self) {
        if !self.keyspaces.queued_load_flag.is_set() {
            return;
        }
        let is_memory_short = self.cold.is_urgent() && self.is_evicting() && self.cold.loads.background_allowance <= 0;
        for priority in [LoadPriority::Request, LoadPriority::Background] {
            // Each pass gives every keyspace one job, so that none waits for another's queue.
            let mut has_started_job = true;
            while std::mem::take(&mut has_started_job)
                && let job_count @ 1.. = self.cold.loads.count_free_jobs(priority)
            {
                for resident_index in 0..self.keyspaces.get_resident_indexes().len() {
                    let keyspace_index = self.keyspaces.get_resident_indexes()[resident_index];
                    let requests = self.keyspaces[keyspace_index].cold.requests.get_mut();
                    // Eviction goes first, except for one job for each evaluation of a waiting feed page.
                    let is_suspended = priority == LoadPriority::Background
                        && !std::mem::take(&mut requests.is_feed_waiting)
                        && is_memory_short;
                    let queue = &mut requests.queues[priority as usize];
                    if !queue.is_empty() && !is_suspended {
                        let names = queue.drain(..queue.len().div_ceil(job_count).min(MAX_KEYS_PER_JOB)).collect();
                        self.spawn_load(keyspace_index, priority, names);
                        has_started_job = true;
                    }
                }
            }
        }
        let has_queued_loads = (self.keyspaces.iter_resident())
            .any(|keyspace| keyspace.cold.requests.borrow().queues.iter().any(|queue| !queue.is_empty()));
        self.keyspaces.queued_load_flag.set_value(has_queued_loads);
    }

    pub(super) fn retry_failed_loads(&mut self) {
        for (keyspace_index, priority, name) in std::mem::take(&mut self.cold.loads.failed) {
            self.keyspaces[keyspace_index].cold.requests.get_mut().open_queue(priority).push_back(name);
        }
    }

    fn spawn_load(&mut self, keyspace_index: usize, priority: LoadPriority, names: Vec<Vec<u8>>) {
        let keyspace = &self.keyspaces[keyspace_index];
        let (series, flush_count) =
            (Series::new(keyspace).with_stamps(&self.cold.stamps), keyspace.cold.totals.flush_count);
        let needs_members = |name: &Vec<u8>| {
            !keyspace.can_split_maps()
                || keyspace.cold.requests.borrow().requests.get(name).is_some_and(|request| request.needs_members)
        };
        let keys = Vec::from_iter(
            names.iter().map(|name| (self.keyspaces.hash_name(name).hash, name.clone(), needs_members(name))),
        );
        let file_numbers = series.files.iter().map(|file| file.get_id().number).collect();
        let max_bytes = MIN_JOB_BYTES.max(self.get_batch_bytes() as usize / 8);
        let task = self.cold.jobs.spawn_job(ColdLane::Read, move || {
            let mut lookup = ColdLookup::new(&series.files);
            let (mut records, mut byte_count) = (Vec::new(), 0);
            while byte_count < max_bytes
                && let Some(key) = keys.get(records.len())
            {
                let loaded = records.push_mut(load_key(&series, &mut lookup, key)?);
                byte_count += loaded.record.as_ref().map_or(0, |(cell, _)| cell.value.get_heap_size());
            }
            Ok(records)
        });
        self.cold.loads.running.push(Load { keyspace_index, priority, names, flush_count, file_numbers, task });
    }

    /// Joins the records of one finished job. A job that waits for the read cache keeps further ones from starting.
    pub(super) fn finish_loads(&mut self) -> Option<usize> {
        let is_due = |load: &Load| {
            load.task.is_finished() && !(load.priority == LoadPriority::Request && self.are_reads_suspended())
        };
        let position = self.cold.loads.running.iter().position(is_due)?;
        let Load { keyspace_index, priority, names, flush_count, file_numbers, task } =
            self.cold.loads.running.remove(position);
        let (keyspace, cost) = (&self.keyspaces[keyspace_index], names.len() * JOIN_COST);
        match task.take_result()? {
            _ if keyspace.is_retired() => {}
            Ok(records) => {
                let (has_flushed, mut outdated_names) = (flush_count != keyspace.cold.totals.flush_count, Vec::new());
                let mut new_files = keyspace.cold.files.clone();
                new_files.retain(|file| has_flushed && !file_numbers.contains(&file.get_id().number));
                let requests = self.keyspaces[keyspace_index].cold.requests.get_mut();
                for name in names[records.len()..].iter().rev() {
                    requests.open_queue(priority).push_front(name.clone());
                }
                for (name, LoadedKey { mut record, is_head }) in names.iter().zip(records) {
                    let key = self.keyspaces.hash_name(name);
                    // An eviction may have moved a part of the value from memory to a newer record.
                    if new_files.iter().any(|file| file.may_contain(key.hash))
                        || is_head && !self.keyspaces[keyspace_index].can_split_maps()
                    {
                        outdated_names.push(name.clone());
                        continue;
                    }
                    // A split map has only triggers on its outcome, which read no value.
                    let head_cell = record.as_ref().filter(|_| is_head).map(|(cell, _)| cell.copy_close_timestamp());
                    let record_cell = head_cell.as_ref().or(record.as_ref().map(|(cell, _)| cell));
                    self.join_unmarked_record(keyspace_index, name, record_cell);
                    let keyspace = &mut self.keyspaces[keyspace_index];
                    keyspace.cold.requests.get_mut().remove_name(name);
                    let increments = keyspace.cold.deferred_increments.take_increments(name);
                    if let Some((increments, (cell, _))) = increments.zip(record.as_mut()) {
                        cell.value.set_stamp(self.observers.epoch);
                        increments.apply_to_record(cell, keyspace.get_type());
                    }
                    let heap_bytes = record.as_ref().map(|(cell, _)| cell.value.get_heap_size());
                    self.observers.decisions.resolve_reservations(
                        keyspace,
                        name,
                        record.as_ref().map(|(cell, _)| cell),
                    );
                    let entry_bytes = if keyspace.table.find_entry(key).is_none() { ENTRY_BYTES } else { 0 };
                    match record {
                        Some(head) if is_head => keyspace.join_head(key, head, &mut self.observers),
                        record => {
                            self.maintenance.release_value(keyspace.cold.split_maps.remove_map(name));
                            keyspace.join_record(key, record, &mut self.observers)
                        }
                    }
                    self.cold.counters.load_count += 1;
                    if let Some(heap_bytes) = heap_bytes {
                        self.count_loaded_key(keyspace_index, priority, key, heap_bytes, entry_bytes);
                    }
                }
                if !outdated_names.is_empty() {
                    self.spawn_load(keyspace_index, priority, outdated_names);
                }
            }
            Err(_) if names.len() == 1 => {
                self.cold.loads.failed.extend(names.into_iter().map(|name| (keyspace_index, priority, name)))
            }
            Err(_) => names.into_iter().for_each(|name| self.spawn_load(keyspace_index, priority, vec![name])),
        }
        Some(cost)
    }

    /// Loads can add much memory between two calls of `measure_memory`.
    fn count_loaded_key(
        &mut self,
        keyspace_index: usize,
        priority: LoadPriority,
        key: HashedName<'_>,
        heap_bytes: usize,
        entry_bytes: usize,
    ) {
        let added_bytes = heap_bytes + entry_bytes;
        self.cold.memory_bytes += added_bytes as u64;
        match priority {
            LoadPriority::Request => self.cache_key(keyspace_index, key, heap_bytes),
            LoadPriority::Background if self.cold.is_urgent() => {
                let min_allowance = -(self.get_batch_bytes() as i64);
                self.cold.loads.background_allowance =
                    min_allowance.max(self.cold.loads.background_allowance - added_bytes as i64);
            }
            LoadPriority::Background => {}
        }
    }
}
