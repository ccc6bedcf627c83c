//! The jobs that move the chunks of a state delta to a temporary file and back.

use std::io;
use std::sync::{Arc, Mutex};

use latchdb_disk::{FileSystem, SpoolFile};

use super::{ColdLane, Task};
use crate::Store;

/// Writes leave this much of the disk free for the log, and the size of the store for a checkpoint. The reserve of cold
/// files is the upper limit: it follows the memory limit, which can be far above both.
const LOG_RESERVE_BYTES: u64 = 1 << 30;

/// The first write creates the file.
#[derive(Default)]
struct LazyFile(Mutex<Option<Arc<SpoolFile>>>);

impl LazyFile {
    fn open_file(&self, file_system: &dyn FileSystem) -> io::Result<Arc<SpoolFile>> {
        let mut file = self.0.lock().unwrap();
        let opened = file.take().map_or_else(|| SpoolFile::create(file_system).map(Arc::new), Ok)?;
        Ok(file.insert(opened).clone())
    }
}

#[derive(Default)]
pub struct Spool {
    file: Arc<LazyFile>,
    length: u64,
    /// No write waits for it, so that slow syncs do not delay the download.
    sync_task: Option<Task<()>>,
}

/// The location of the bytes of one successful write.
#[derive(Clone)]
pub struct SpoolRange {
    file: Arc<SpoolFile>,
    offset: u64,
    length: usize,
    checksum: u32,
}

impl Store {
    /// Appends the concatenation of `parts` to `spool`. The task fails if that would take the reserve of the disk.
    pub fn write_spool(&self, spool: &mut Spool, parts: Vec<impl AsRef<[u8]> + Send + 'static>) -> Task<SpoolRange> {
        let length = parts.iter().map(|part| part.as_ref().len()).sum();
        let (disk, file, offset) = (self.cold.disk.clone(), spool.file.clone(), spool.length);
        spool.length += length as u64;
        if spool.sync_task.as_ref().is_none_or(Task::is_finished) {
            let file = file.clone();
            spool.sync_task = Some(self.cold.jobs.spawn_job(ColdLane::Background, move || {
                let opened = file.0.lock().unwrap().clone();
                Ok(opened.map_or(Ok(()), |file| file.sync_data())?)
            }));
        }
        let max_reserve_bytes = self.cold.memory_bytes + LOG_RESERVE_BYTES;
        self.cold.jobs.spawn_job(ColdLane::Repair, move || {
            let mut disk = disk.ok_or_else(|| io::Error::other("the store has no disk"))?;
            disk.reserve_bytes = disk.reserve_bytes.min(max_reserve_bytes);
            disk.check_space(length as u64)?;
            let file = file.open_file(&*disk.file_system)?;
            let checksum = file.write_range(offset, &Vec::from_iter(parts.iter().map(AsRef::as_ref)).concat())?;
            Ok(SpoolRange { file, offset, length, checksum })
        })
    }

    pub fn read_spool(&self, SpoolRange { file, offset, length, checksum }: SpoolRange) -> Task<Vec<u8>> {
        self.cold.jobs.spawn_job(ColdLane::Repair, move || Ok(file.read_range(offset, length, checksum)?))
    }

    /// Closes the file of `spool` on another thread, since that frees its blocks. Drop its ranges first.
    pub fn release_spool(&self, spool: Spool) {
        if spool.length > 0 {
            self.cold.jobs.spawn_job(ColdLane::Background, move || {
                let file = spool.file.0.lock().unwrap().take().and_then(Arc::into_inner);
                Ok(file.map_or(Ok(()), SpoolFile::release_blocks)?)
            });
        }
    }
}
