//! Merges cold files, reads them for damage, and deletes those that nothing refers to.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use latchdb_command::Timestamp;
use latchdb_disk::{BlockCursor, ColdError, ColdFile, ColdMerger};

use super::{ColdDisk, ColdLane, Task};
use crate::Store;

/// A merge has at least this many files, and this many times the size of its oldest. So the file count, and the number
/// of times that a record is rewritten, grow with the logarithm of the data.
const MERGE_FACTOR: usize = 4;
/// A state delta reads every file that has a record since its base. So no merge joins old files with one that has a record
/// of this many periods of `routine`, which is a quarter of an hour at 30 million keys.
const RECENT_PERIOD_COUNT: usize = 15;
const MERGE_STEP_BYTES: usize = 4 << 20;
/// In each interval, this many blocks are verified: about 90 GB a day.
const SCRUB_INTERVAL: Timestamp = 1_000_000;
const SCRUB_BLOCK_COUNT: usize = 128;

enum MergeStep {
    Unfinished(Box<ColdMerger>),
    Finished(ColdFile),
}

fn advance_merge(mut merger: Box<ColdMerger>) -> Result<MergeStep, ColdError> {
    Ok(if merger.copy_records(MERGE_STEP_BYTES)? {
        MergeStep::Finished(merger.finish_merge()?)
    } else {
        MergeStep::Unfinished(merger)
    })
}

struct Merge {
    keyspace_index: usize,
    /// Adjacent files of that keyspace.
    inputs: Vec<Arc<ColdFile>>,
    task: Task<MergeStep>,
}

impl Merge {
    fn find_input_range(&self, files: &[Arc<ColdFile>]) -> Option<std::ops::Range<usize>> {
        let start = files.iter().position(|file| Arc::ptr_eq(file, &self.inputs[0]))?;
        Some(start..start + self.inputs.len())
    }
}

/// The file number and the block to verify next.
type ScrubPosition = (u64, BlockCursor);

#[derive(Default)]
struct Scrub {
    position: ScrubPosition,
    next_step_at: Timestamp,
    /// Returns the free space of the disk, and the next `position` unless that is the start of the next file.
    task: Option<Task<(u64, Option<ScrubPosition>)>>,
    /// Returns the damaged files that are readable again.
    retry_task: Option<Task<Vec<Arc<ColdFile>>>>,
    next_retry_at: Timestamp,
}

#[derive(Default)]
pub struct FileUpkeep {
    pub next_number: u64,
    /// The files that the checkpoint on disk may name.
    pub checkpointed_numbers: BTreeSet<u64>,
    obsolete_files: Vec<Arc<ColdFile>>,
    merges: Vec<Merge>,
    scrub: Scrub,
    available_bytes: Option<u64>,
}

impl FileUpkeep {
    pub fn allocate_number(&mut self) -> u64 {
        self.next_number += 1;
        self.next_number - 1
    }

    pub fn add_obsolete_files(&mut self, files: impl IntoIterator<Item = Arc<ColdFile>>) {
        self.obsolete_files.extend(files);
    }
}

impl ColdDisk {
    /// Fails unless a file of `size` bytes leaves the reserve free.
    pub fn check_space(&self, size: u64) -> io::Result<()> {
        if self.file_system.get_available_bytes()?.saturating_sub(size) < self.reserve_bytes {
            let message = format!(
                "the disk has less than the {} free bytes that the log and the checkpoint need",
                self.reserve_bytes
            );
            return Err(io::Error::new(io::ErrorKind::StorageFull, message));
        }
        Ok(())
    }
}

fn sum_sizes(files: &[Arc<ColdFile>]) -> u64 {
    files.iter().map(|file| file.get_size()).sum()
}

impl Store {
    /// Returns the free space of the disk, once the store has measured it. With its files, the store must have the size of
    /// `enable_early_disk_check`.
    pub fn get_available_disk_bytes(&self) -> Option<u64> {
        let min_bytes = self.cold.disk_check_bytes.unwrap_or(0);
        let available_bytes = self.cold.files.available_bytes;
        available_bytes.filter(|_| self.cold.memory_bytes + self.get_cold_statistics().file_bytes >= min_bytes)
    }

    /// Whether a new checkpoint would allow a cold file to be deleted.
    pub fn has_obsolete_cold_files(&self) -> bool {
        let files = &self.cold.files;
        files.obsolete_files.iter().any(|file| files.checkpointed_numbers.contains(&file.get_id().number))
    }

    /// Starts a merge of adjacent files of the keyspace, if one is due. It includes no damaged file.
    pub(super) fn plan_merge(&mut self, keyspace_index: usize) {
        let all_files = &self.keyspaces[keyspace_index].cold.files;
        let busy_ranges = self.cold.files.merges.iter().filter_map(|merge| merge.find_input_range(all_files));
        let damaged_end =
            all_files.iter().rposition(|file| self.cold.jobs.is_file_damaged(file)).map(|index| index + 1);
        let files = &all_files[busy_ranges.map(|range| range.end).chain(damaged_end).max().unwrap_or(0)..];
        let max_bytes = self.compute_max_merge_bytes();
        let is_due = |inputs: &&[Arc<ColdFile>]| {
            let sizes = MERGE_FACTOR as u64 * inputs[0].get_size()..=max_bytes;
            inputs.len() >= MERGE_FACTOR && sizes.contains(&sum_sizes(inputs))
        };
        let recent_stamp = self.convert_to_stamp(self.cold.routine.get_idle_epoch(RECENT_PERIOD_COUNT));
        let old_count = files.iter().take_while(|file| file.get_newest_stamp() < recent_stamp).count();
        let list_inputs = |start| &files[start..if start < old_count { old_count } else { files.len() }];
        if let Some(inputs) = (0..files.len()).map(list_inputs).find(is_due) {
            self.begin_merge(keyspace_index, inputs.to_vec());
        }
    }

    /// Merges may take half of the space, since their inputs stay until the next checkpoint.
    fn compute_max_merge_bytes(&self) -> u64 {
        let reserve_bytes = self.cold.disk.as_ref().map_or(u64::MAX, |disk| disk.reserve_bytes);
        let running_bytes: u64 = self.cold.files.merges.iter().map(|merge| sum_sizes(&merge.inputs)).sum();
        (self.cold.files.available_bytes.unwrap_or(0).saturating_sub(reserve_bytes) / 2).saturating_sub(running_bytes)
    }

    /// Rewrites the first of `candidates`, each a keyspace index and a file, that is intact, is in no merge and fits on the
    /// disk. Only one file is rewritten at a time.
    pub(super) fn rewrite_one_file(&mut self, candidates: Vec<(usize, Arc<ColdFile>)>) {
        let (merges, max_bytes) = (&self.cold.files.merges, self.compute_max_merge_bytes());
        let is_eligible = |(_, file): &(usize, Arc<ColdFile>)| {
            file.get_size() <= max_bytes
                && !self.cold.jobs.is_file_damaged(file)
                && !merges.iter().flat_map(|merge| &merge.inputs).any(|input| Arc::ptr_eq(input, file))
        };
        if merges.iter().all(|merge| merge.inputs.len() > 1)
            && let Some((keyspace_index, file)) = candidates.into_iter().find(is_eligible)
        {
            self.begin_merge(keyspace_index, vec![file]);
        }
    }

    fn begin_merge(&mut self, keyspace_index: usize, inputs: Vec<Arc<ColdFile>>) {
        let Some(disk) = self.cold.disk.clone() else { return };
        let (number, job_inputs) = (self.cold.files.allocate_number(), inputs.clone());
        let layout = self.cold.filter_cache.select_layout(&inputs);
        let task = self.cold.jobs.spawn_job(ColdLane::Background, move || {
            disk.check_space(sum_sizes(&job_inputs))?;
            advance_merge(Box::new(ColdMerger::create(disk.file_system, number, job_inputs, layout)?))
        });
        self.cold.files.merges.push(Merge { keyspace_index, inputs, task });
    }

    pub(super) fn maintain_files(&mut self) -> Option<usize> {
        self.scrub_files();
        self.retry_failed_reads();
        self.delete_obsolete_files();
        self.maintain_filter_cache();
        if self.cold.pacing.is_deferring() {
            return None;
        }
        let position = self.cold.files.merges.iter().position(|merge| merge.task.is_finished())?;
        let mut merge = self.cold.files.merges.remove(position);
        // The next flush plans a failed merge again.
        match merge.task.take_result()?.ok()? {
            MergeStep::Unfinished(merger) => {
                merge.task = self.cold.jobs.spawn_job(ColdLane::Background, || advance_merge(merger));
                self.cold.files.merges.push(merge);
            }
            MergeStep::Finished(file) => {
                self.cold.counters.merged_bytes += file.get_size();
                self.cold.filter_cache.count_new_file(&file);
                let (file, files) = (Arc::new(file), &mut self.keyspaces[merge.keyspace_index].cold.files);
                match merge.find_input_range(files) {
                    Some(range) => self.cold.files.add_obsolete_files(files.splice(range, [file])),
                    None => self.cold.files.add_obsolete_files([file]),
                }
                self.plan_merge(merge.keyspace_index);
            }
        }
        Some(1)
    }

    /// The job closes the last handle, which frees the blocks. The next start deletes a file that it fails to delete.
    fn delete_obsolete_files(&mut self) {
        let (FileUpkeep { obsolete_files, checkpointed_numbers, .. }, Some(disk)) =
            (&mut self.cold.files, &self.cold.disk)
        else {
            return;
        };
        let is_unused = |file: &mut Arc<ColdFile>| {
            Arc::strong_count(file) == 1 && !checkpointed_numbers.contains(&file.get_id().number)
        };
        for file in obsolete_files.extract_if(.., is_unused).filter_map(Arc::into_inner) {
            self.cold.jobs.clear_damage(&file);
            let file_system = disk.file_system.clone();
            self.cold.jobs.spawn_job(ColdLane::Background, move || Ok(file.remove_file(&*file_system)?));
        }
    }

    /// An outage of the disk can end. Damage stays reported for at least one interval, so that its scans are cancelled.
    fn retry_failed_reads(&mut self) {
        let FileUpkeep { scrub, obsolete_files, .. } = &mut self.cold.files;
        if self.wall_clock < scrub.next_retry_at || scrub.retry_task.as_ref().is_some_and(|task| !task.is_finished()) {
            return;
        }
        scrub.next_retry_at = self.wall_clock.saturating_add(SCRUB_INTERVAL);
        let recovered_files = scrub.retry_task.take().and_then(|task| task.take_result()?.ok());
        recovered_files.iter().flatten().for_each(|file| self.cold.jobs.clear_damage(file));
        if self.cold.jobs.get_damage().is_some() {
            let files =
                self.keyspaces.iter_resident().flat_map(|keyspace| &keyspace.cold.files).chain(&*obsolete_files);
            let files = Vec::from_iter(files.filter(|file| self.cold.jobs.is_file_damaged(file)).cloned());
            let retry_files = move || Ok(files.into_iter().filter(|file| file.retry_blocks()).collect());
            scrub.retry_task = Some(self.cold.jobs.spawn_job(ColdLane::Background, retry_files));
        }
        self.retry_failed_loads();
    }

    /// Finds damage while other replicas can still repair it, even in blocks that nobody reads.
    pub(super) fn scrub_files(&mut self) {
        let FileUpkeep { scrub, available_bytes, .. } = &mut self.cold.files;
        if let Some(result) = scrub.task.as_ref().and_then(Task::take_result) {
            scrub.task = None;
            if let Ok((byte_count, position)) = result {
                *available_bytes = Some(byte_count);
                position.into_iter().for_each(|position| scrub.position = position);
            }
        }
        let is_due = scrub.task.is_none() && self.wall_clock >= scrub.next_step_at;
        let Some(disk) = self.cold.disk.as_ref().filter(|_| is_due).cloned() else { return };
        let (number, cursor) = std::mem::take(&mut scrub.position);
        let files = self.keyspaces.iter_resident().flat_map(|keyspace| &keyspace.cold.files);
        let range = files.min_by_key(|file| file.get_id().number.wrapping_sub(number)).map(|file| {
            scrub.position.0 = file.get_id().number + 1;
            (file.clone(), if file.get_id().number == number { cursor } else { BlockCursor::default() })
        });
        scrub.next_step_at = self.wall_clock.saturating_add(SCRUB_INTERVAL);
        scrub.task = Some(self.cold.jobs.spawn_job(ColdLane::Background, move || {
            let mut position = None;
            if let Some((file, mut cursor)) = range {
                file.verify_blocks(&mut cursor, SCRUB_BLOCK_COUNT)?;
                position = (!file.is_at_end(&cursor)).then(|| (file.get_id().number, cursor));
            }
            Ok((disk.file_system.get_available_bytes()?, position))
        }));
    }
}
