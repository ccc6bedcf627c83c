//! The part of a digest that is on disk.
//!
//! The sum over the newest records is maintained by evictions. So a digest reads only the records of keys that also
//! have something in memory, and replaces their hashes with those of the joined values.

use std::collections::BTreeMap;
use std::sync::Arc;

use latchdb_disk::{ColdError, ColdLookup};
use latchdb_schema::Schema;

use super::digest::KeyHasher;
use crate::Epoch;
use crate::cold::{ColdLane, Head, Jobs, Series, Task};
use crate::feed::Feeds;
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Layout};

/// A job reads its records in the order of the files, so a large one reads few blocks twice. It has this fraction of the
/// keys in memory, which takes about 3% of the store's size.
const JOB_DIVISOR: usize = 64;
const MIN_KEYS_PER_JOB: usize = 64 << 10;
/// A job has fewer keys if their values are larger than this.
const JOB_BYTES_PER_KEY: usize = 128;
const MAX_JOB_COUNT: usize = 2;
const PART_LIST_LENGTH: usize = 4096;

/// What memory has of a key that may have a record.
struct MemoryPart {
    hash: u64,
    name: Vec<u8>,
    cell: Cell,
    /// The scan adds these acknowledgements itself.
    group_indexes: Vec<u32>,
}

fn compute_correction(
    (series, hasher): &(Series, KeyHasher),
    part_lists: Vec<Vec<MemoryPart>>,
) -> Result<u128, ColdError> {
    let mut parts = Vec::from_iter(part_lists.into_iter().flatten());
    parts.sort_unstable_by_key(|part| part.hash);
    let (mut lookup, mut sum) = (ColdLookup::new(&series.files), 0u128);
    for MemoryPart { hash, name, mut cell, group_indexes } in parts {
        if let Some(mut record) = series.find_record(&mut lookup, hash, &name)? {
            record.group_indexes.retain(|index| group_indexes.contains(index));
            if let Some(head) = Head::decode(&record.payload) {
                let (totals, value_digest) = series.summarize_map(&mut lookup, &name, Some(&head), &cell)?;
                let value_hash = hasher.hash_value_digest(&name, &totals, value_digest);
                sum = sum.wrapping_sub(hasher.hash_head(&record, &head)).wrapping_add(value_hash);
                continue;
            }
            let mut stored_cell = series.decode_cell(&record)?;
            sum = sum.wrapping_sub(hasher.hash_record(&record, &stored_cell));
            if let Some(increments) = series.deferred_increments.find_increments(&name) {
                increments.apply_to_record(&mut stored_cell, &series.definition.lattice_type);
            }
            cell.join_cell(stored_cell, &series.definition.lattice_type);
        }
        sum = sum.wrapping_add(hasher.hash_cell(&name, &cell));
    }
    Ok(sum)
}

struct KeyspaceParts {
    series: Arc<(Series, KeyHasher)>,
    /// Lists of up to `PART_LIST_LENGTH`. A single one would copy tens of megabytes in the turn in which it grows.
    part_lists: Vec<Vec<MemoryPart>>,
    part_count: usize,
    heap_bytes: usize,
}

impl KeyspaceParts {
    fn push_part(&mut self, part: MemoryPart) {
        self.heap_bytes += part.cell.value.get_heap_size();
        self.part_count += 1;
        match self.part_lists.last_mut() {
            Some(parts) if parts.len() < PART_LIST_LENGTH => parts.push(part),
            _ => self.part_lists.push(vec![part]),
        }
    }
}

pub struct ColdDigest {
    keyspaces: BTreeMap<u32, KeyspaceParts>,
    /// The keyspace index, the name and the cell of the keys whose acknowledgements are not looked up yet.
    new_keys: Vec<(u32, Vec<u8>, Cell)>,
    /// A job that has found damage never finishes.
    tasks: Vec<Task<u128>>,
    keys_per_job: usize,
    sum: u128,
}

impl ColdDigest {
    pub fn new(schema: &Schema, keyspaces: &Keyspaces, excluded_indexes: &[u32]) -> ColdDigest {
        let key_count: u64 = keyspaces.iter_resident().map(|keyspace| keyspace.table.get_key_count()).sum();
        let keys_per_job = MIN_KEYS_PER_JOB.max(key_count as usize / JOB_DIVISOR);
        let mut digest =
            ColdDigest { keyspaces: BTreeMap::new(), new_keys: Vec::new(), tasks: Vec::new(), keys_per_job, sum: 0 };
        for keyspace in keyspaces.iter_with_cold_files().filter(|keyspace| !excluded_indexes.contains(&keyspace.index))
        {
            let series = Arc::new((Series::with_deferred_increments(keyspace), KeyHasher::new(schema, keyspace)));
            digest
                .keyspaces
                .insert(keyspace.index, KeyspaceParts { series, part_lists: Vec::new(), part_count: 0, heap_bytes: 0 });
            digest.sum = digest.sum.wrapping_add(keyspace.cold.totals.digest);
            if keyspace.layout != Layout::Cell {
                // Until its load, a number without an entry can have one acknowledgement in memory and in its record.
                let requests = keyspace.cold.requests.borrow();
                let is_absent = |name: &&[u8]| keyspace.table.find_entry(keyspaces.hash_name(name)).is_none();
                requests
                    .iter_names()
                    .filter(is_absent)
                    .for_each(|name| digest.add_key(keyspace, name, Cell::default()));
            }
        }
        digest
    }

    /// Whether `keyspace` had files at the start of the scan.
    pub fn includes_keyspace(&self, keyspace: &Keyspace) -> bool {
        self.keyspaces.contains_key(&keyspace.index)
    }

    /// `cell` has what the record of the key may lack.
    pub fn add_key(&mut self, keyspace: &Keyspace, name: &[u8], cell: Cell) {
        self.new_keys.push((keyspace.index, name.to_vec(), cell));
    }

    /// Whether the scan can do nothing until a job has been executed.
    pub fn is_waiting(&self, is_walk_finished: bool) -> bool {
        self.tasks.len() >= if is_walk_finished { 1 } else { MAX_JOB_COUNT }
            && !self.tasks.iter().any(Task::is_finished)
    }

    /// Call it after each step of a walk that began in `start_epoch`. Returns the sum once it is complete.
    pub fn poll_sum(
        &mut self,
        (keyspaces, feeds, jobs): (&Keyspaces, &Feeds, &Jobs),
        start_epoch: Epoch,
        is_walk_finished: bool,
    ) -> Option<u128> {
        for (keyspace_index, name, cell) in self.new_keys.drain(..) {
            let key = keyspaces.hash_name(&name);
            let acknowledgements = keyspaces[keyspace_index as usize].iter_acknowledgements(key, feeds);
            let group_indexes =
                Vec::from_iter(acknowledgements.filter(|&(_, epoch)| epoch < start_epoch).map(|pair| pair.0));
            if !(cell.is_bottom() && group_indexes.is_empty()) {
                let pending = self.keyspaces.get_mut(&keyspace_index).expect("includes_keyspace precedes add_key");
                pending.push_part(MemoryPart { hash: key.hash, name, cell, group_indexes });
            }
        }
        for KeyspaceParts { series, part_lists, part_count, heap_bytes } in self.keyspaces.values_mut() {
            if *part_count >= if is_walk_finished { 1 } else { self.keys_per_job }
                || *heap_bytes >= self.keys_per_job * JOB_BYTES_PER_KEY
            {
                let (series, part_lists) = (series.clone(), std::mem::take(part_lists));
                self.tasks.push(jobs.spawn_job(ColdLane::Background, move || compute_correction(&series, part_lists)));
                (*part_count, *heap_bytes) = (0, 0);
            }
        }
        self.tasks.retain(|task| {
            let correction = task.take_result().and_then(Result::ok);
            correction.inspect(|&correction| self.sum = self.sum.wrapping_add(correction)).is_none()
        });
        (is_walk_finished && self.tasks.is_empty()).then_some(self.sum)
    }
}
