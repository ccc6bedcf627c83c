//! Bounds the memory of the indexes and filters of cold files. See `journal/paged-cold-files.md`.
//!
//! Hashes are uniform, so no page of a filter is used more than another, and a lookup probes every file of its keyspace.
//! The cache therefore holds whole filters, the smallest first. A key that is absent from memory is loaded if any filter of
//! its keyspace is not cached. That reads one page of each such file.

use std::sync::Arc;

use latchdb_command::Timestamp;
use latchdb_disk::{ColdError, ColdFile, ColdLayout};

use super::{ColdLane, Task};
use crate::Store;

/// A filter is loaded only if it leaves this fraction of the cache free, so that the next flush does not unload it.
const HEADROOM_DIVISOR: usize = 8;
/// Unpaged files are rewritten while their indexes take over this fraction of the cache.
const UNPAGED_DIVISOR: usize = 2;
/// A check leaves this fraction of the cache to the files that are written before the next.
const GROWTH_DIVISOR: usize = 16;
const CHECK_INTERVAL: Timestamp = 1_000_000;

#[derive(Default)]
pub struct FilterCache {
    /// `None` keeps every filter in memory.
    max_bytes: Option<usize>,
    /// See `Store::enable_paged_files`.
    can_page_files: bool,
    next_check_at: Timestamp,
    /// The memory of the files that were written since the last check.
    added_bytes: usize,
    load_task: Option<Task<()>>,
}

impl FilterCache {
    /// Call it for the result of each flush and merge. A check visits every file, so small ones share it.
    pub fn count_new_file(&mut self, file: &ColdFile) {
        self.added_bytes += file.get_memory_bytes();
        if self.added_bytes > self.max_bytes.unwrap_or(usize::MAX) / GROWTH_DIVISOR {
            self.next_check_at = 0;
        }
    }

    /// Returns the layout of a file that replaces `inputs`, of which a flush has none.
    pub fn select_layout(&self, inputs: &[Arc<ColdFile>]) -> ColdLayout {
        let fits_cache =
            inputs.iter().map(|file| file.get_filter_bytes()).sum::<usize>() <= self.max_bytes.unwrap_or(usize::MAX);
        match self.can_page_files {
            true => {
                ColdLayout::Paged { is_filter_loaded: fits_cache && inputs.iter().all(|file| file.is_filter_loaded()) }
            }
            false => ColdLayout::Unpaged,
        }
    }
}

impl Store {
    /// Limits the filters and indexes in memory to about `max_bytes`. Call it before `open_cold_files`.
    pub fn limit_filter_cache(&mut self, max_bytes: u64) {
        self.cold.filter_cache.max_bytes = usize::try_from(max_bytes).ok();
    }

    /// Makes new cold files paged, and rewrites older ones whose indexes are large. Release 0.5.0 would reject such a file.
    pub fn enable_paged_files(&mut self) {
        self.cold.filter_cache.can_page_files = true;
    }

    /// Returns the paged files in the order in which they get a share of the cache. A keyspace needs no read for a new key
    /// if all its filters are loaded, so the smaller keyspaces go first.
    fn rank_paged_files(&self) -> Vec<&Arc<ColdFile>> {
        let mut ranked = Vec::new();
        for keyspace in self.keyspaces.iter_with_cold_files() {
            let total_bytes: usize = keyspace.cold.files.iter().map(|file| file.get_filter_bytes()).sum();
            let files = keyspace.cold.files.iter().filter(|file| file.is_paged());
            ranked.extend(files.map(|file| ((total_bytes, file.get_filter_bytes()), file)));
        }
        ranked.sort_by_key(|&(sizes, _)| sizes);
        ranked.into_iter().map(|(_, file)| file).collect()
    }

    /// Unloads the filters that exceed the cache, and returns the files whose filters should be loaded.
    fn trim_filter_cache(&self) -> Vec<Arc<ColdFile>> {
        let max_bytes = self.cold.filter_cache.max_bytes.map_or(usize::MAX, |bytes| bytes - bytes / GROWTH_DIVISOR);
        let (mut used_bytes, mut unloaded_files) = (0, Vec::new());
        for file in self.keyspaces.iter_with_cold_files().flat_map(|keyspace| &keyspace.cold.files) {
            let is_removable = file.is_paged() && file.is_filter_loaded();
            used_bytes +=
                file.get_memory_bytes().saturating_sub(if is_removable { file.get_filter_bytes() } else { 0 });
        }
        for file in self.rank_paged_files() {
            let headroom_bytes = if file.is_filter_loaded() { 0 } else { max_bytes / HEADROOM_DIVISOR };
            if used_bytes + file.get_filter_bytes() <= max_bytes - headroom_bytes {
                used_bytes += file.get_filter_bytes();
                unloaded_files.extend((!file.is_filter_loaded()).then(|| file.clone()));
            } else if file.is_filter_loaded() {
                let filter = file.unload_filter();
                self.cold.jobs.spawn_job(ColdLane::Background, move || {
                    drop(filter);
                    Ok(())
                });
            }
        }
        unloaded_files
    }

    /// Blocks on I/O. A damaged page is left to the first lookup that needs it, so that the replica starts with its other keys.
    pub(super) fn fill_filter_cache(&self) {
        self.trim_filter_cache().iter().for_each(|file| _ = file.load_filter());
    }

    pub(super) fn maintain_filter_cache(&mut self) {
        let cache = &mut self.cold.filter_cache;
        if let Some(task) = cache.load_task.take_if(|task| task.is_finished())
            && let Some(Ok(())) = task.take_result()
        {
            cache.next_check_at = 0;
        }
        if self.wall_clock < cache.next_check_at {
            return;
        }
        (cache.next_check_at, cache.added_bytes) = (self.wall_clock.saturating_add(CHECK_INTERVAL), 0);
        let now = self.wall_clock;
        self.keyspaces.modify_resident(|keyspace| keyspace.cold.absent_names.expire_names(now));
        let mut files = self.trim_filter_cache();
        files.retain(|file| !self.cold.jobs.is_file_damaged(file));
        if !files.is_empty() && self.cold.filter_cache.load_task.is_none() {
            let load_filters =
                move || -> Result<(), ColdError> { files.iter().try_for_each(|file| file.load_filter()) };
            self.cold.filter_cache.load_task = Some(self.cold.jobs.spawn_job(ColdLane::Background, load_filters));
        }
        self.plan_conversion();
    }

    fn plan_conversion(&mut self) {
        let FilterCache { max_bytes: Some(max_bytes), can_page_files: true, .. } = self.cold.filter_cache else {
            return;
        };
        let mut unpaged = Vec::new();
        for keyspace in self.keyspaces.iter_with_cold_files() {
            let files = keyspace.cold.files.iter().filter(|file| !file.is_paged());
            unpaged.extend(files.map(|file| (keyspace.index as usize, file.clone())));
        }
        if unpaged.iter().map(|(_, file)| file.get_memory_bytes()).sum::<usize>() > max_bytes / UNPAGED_DIVISOR {
            unpaged.sort_by_key(|(_, file)| std::cmp::Reverse(file.get_memory_bytes()));
            self.rewrite_one_file(unpaged);
        }
    }
}
