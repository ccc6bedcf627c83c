//! Prepares and retires log segments on a background thread.
//!
//! A prepared segment has all its blocks written and its name synced, so that syncing an append changes no metadata.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::thread::{self, JoinHandle};

use crate::file_system::{WRITEBACK_BYTES, install_file};
use crate::header::encode_header;
use crate::{File, FileSystem, segment};

/// Segments start at this size and grow by `GROWTH_FACTOR`, so that a start is quick and an idle log is small.
const INITIAL_SEGMENT_BYTES: u64 = 16 << 10;
const GROWTH_FACTOR: u64 = 4;

/// The maximum number of retired segments that are kept for reuse, which saves writing zeros. One truncation at
/// peak load retires about this many. Segments and spares together never exceed the greatest size that the log has had.
const MAX_SPARE_COUNT: usize = 48;

pub(crate) const SPARE_PREFIX: &str = "spare-";

pub(crate) fn format_segment_name(number: u64) -> String {
    format!("log-{number:012}")
}

pub(crate) fn format_spare_name(number: u64) -> String {
    format!("{SPARE_PREFIX}{number}")
}

pub(crate) fn parse_segment_name(name: &str) -> Option<u64> {
    name.strip_prefix("log-")?.parse().ok().filter(|&number| format_segment_name(number) == name)
}

pub(crate) struct PreparedSegment {
    pub number: u64,
    pub file: Box<dyn File>,
    pub salt: u64,
    pub capacity: u64,
}

struct Preparer {
    file_system: Arc<dyn FileSystem>,
    segment_bytes: u64,
    next_number: u64,
    next_capacity: u64,
    spare_names: Vec<String>,
    /// Segments with a lower number are deleted instead of reused.
    first_reusable_number: u64,
}

impl Preparer {
    fn prepare_segment(&mut self) -> io::Result<PreparedSegment> {
        let number = self.next_number;
        self.next_number += 1;
        let spare_name = self.spare_names.pop().unwrap_or_else(|| format_spare_name(number));
        let result = self.initialize_segment(&spare_name, number);
        match result {
            Ok(_) => self.next_capacity = self.next_capacity.saturating_mul(GROWTH_FACTOR).min(self.segment_bytes),
            Err(_) => {
                // The next `Log::open` cleans up whatever these calls cannot remove.
                let _ = self.file_system.remove_file(&spare_name);
                let _ = self.file_system.remove_file(&format_segment_name(number));
                self.next_capacity = INITIAL_SEGMENT_BYTES.min(self.segment_bytes);
            }
        }
        result
    }

    fn initialize_segment(&self, spare_name: &str, number: u64) -> io::Result<PreparedSegment> {
        let file_system = &*self.file_system;
        let file = file_system.open_file(spare_name)?.map_or_else(|| file_system.create_file(spare_name), Ok)?;
        let mut capacity = file.get_size()?;
        while capacity < self.next_capacity {
            let zeros = vec![0; (self.next_capacity - capacity).min(WRITEBACK_BYTES) as usize];
            file.write_all_at(&zeros, capacity)?;
            file.sync_data()?;
            capacity += zeros.len() as u64;
        }
        let salt = file_system.generate_salt();
        file.write_all_at(&encode_header(segment::MAGIC, salt), 0)?;
        let name = format_segment_name(number);
        install_file(file_system, &*file, spare_name, &name)?;
        // A sync verifies the name under which its file was opened.
        let file = file_system.open_file(&name)?.ok_or(io::ErrorKind::NotFound)?;
        Ok(PreparedSegment { number, file, salt, capacity: capacity.min(self.segment_bytes) })
    }

    fn retire_segments(&mut self, segments: Vec<RetiredSegment>) -> io::Result<()> {
        let mut new_spare_names = Vec::new();
        for RetiredSegment { number, size } in segments {
            let name = format_segment_name(number);
            if size == self.segment_bytes
                && number >= self.first_reusable_number
                && self.spare_names.len() + new_spare_names.len() < MAX_SPARE_COUNT
            {
                let spare_name = format_spare_name(number);
                self.file_system.rename_file(&name, &spare_name)?;
                new_spare_names.push(spare_name);
            } else {
                self.file_system.remove_file(&name)?;
            }
        }
        // A spare must not be overwritten while a power loss can still give it back its old name.
        self.file_system.sync_directory()?;
        self.spare_names.append(&mut new_spare_names);
        Ok(())
    }

    /// The next segment is small, because an append waits for it.
    fn discard_spares(&mut self) -> io::Result<()> {
        self.first_reusable_number = self.next_number;
        self.next_capacity = INITIAL_SEGMENT_BYTES.min(self.segment_bytes);
        self.spare_names.drain(..).try_for_each(|name| self.file_system.remove_file(&name))
    }
}

pub(crate) struct RetiredSegment {
    pub number: u64,
    pub size: u64,
}

/// The queue holds at most one `Prepare`, and each segment is retired once.
enum Job {
    Prepare,
    Retire(Vec<RetiredSegment>),
    DiscardSpares,
}

struct PreparerThread {
    /// `None` only while dropping.
    running: Option<(Sender<Job>, JoinHandle<()>)>,
    /// Exactly one `Job::Prepare` or its result is outstanding at all times.
    prepared: Receiver<io::Result<PreparedSegment>>,
    retire_errors: Receiver<io::Error>,
}

impl PreparerThread {
    fn spawn(mut preparer: Preparer) -> io::Result<PreparerThread> {
        let (job_sender, jobs) = mpsc::channel();
        let (prepared_sender, prepared) = mpsc::channel();
        let (error_sender, retire_errors) = mpsc::sync_channel(1);
        let thread = thread::Builder::new().name("log-segments".into()).spawn(move || {
            for job in jobs {
                let result = match job {
                    Job::Prepare => {
                        let _ = prepared_sender.send(preparer.prepare_segment());
                        continue;
                    }
                    Job::Retire(segments) => preparer.retire_segments(segments),
                    Job::DiscardSpares => preparer.discard_spares(),
                };
                if let Err(error) = result {
                    let _ = error_sender.try_send(error);
                }
            }
        })?;
        let preparer_thread = PreparerThread { running: Some((job_sender, thread)), prepared, retire_errors };
        preparer_thread.submit_job(Job::Prepare);
        Ok(preparer_thread)
    }

    fn submit_job(&self, job: Job) {
        let (jobs, _) = self.running.as_ref().expect("the thread runs until it is dropped");
        jobs.send(job).expect("the log-segments thread panicked");
    }

    fn wait_for_segment(&self) -> io::Result<PreparedSegment> {
        let result = self.prepared.recv().expect("the log-segments thread panicked");
        self.submit_job(Job::Prepare);
        result
    }
}

impl Drop for PreparerThread {
    /// Joins the thread, so that the directory can be reopened.
    fn drop(&mut self) {
        if let Some((jobs, thread)) = self.running.take() {
            drop(jobs);
            let _ = thread.join();
        }
    }
}

enum Executor {
    Inline(Preparer),
    Background(PreparerThread),
}

pub(crate) struct SegmentPool(Executor);

impl SegmentPool {
    /// Removes the spares of earlier runs. New segments are numbered from `next_number`.
    pub fn open(file_system: Arc<dyn FileSystem>, segment_bytes: u64, next_number: u64) -> io::Result<SegmentPool> {
        for name in file_system.list_files()?.iter().filter(|name| name.starts_with(SPARE_PREFIX)) {
            file_system.remove_file(name)?;
        }
        let is_deterministic = file_system.is_deterministic();
        let next_capacity = INITIAL_SEGMENT_BYTES.min(segment_bytes);
        let preparer = Preparer {
            file_system,
            segment_bytes,
            next_number,
            next_capacity,
            spare_names: Vec::new(),
            first_reusable_number: 0,
        };
        Ok(SegmentPool(match is_deterministic {
            true => Executor::Inline(preparer),
            false => Executor::Background(PreparerThread::spawn(preparer)?),
        }))
    }

    pub fn wait_for_segment(&mut self) -> io::Result<PreparedSegment> {
        match &mut self.0 {
            Executor::Inline(preparer) => preparer.prepare_segment(),
            // The first result may be an old error, from before the disk recovered.
            Executor::Background(thread) => thread.wait_for_segment().or_else(|_| thread.wait_for_segment()),
        }
    }

    /// Returns `None` if the next segment is not ready, or could not be prepared.
    pub fn poll_segment(&mut self) -> Option<PreparedSegment> {
        match &mut self.0 {
            Executor::Inline(preparer) => preparer.prepare_segment().ok(),
            Executor::Background(thread) => match thread.prepared.try_recv() {
                Err(TryRecvError::Empty) => None,
                result => {
                    thread.submit_job(Job::Prepare);
                    result.ok()?.ok()
                }
            },
        }
    }

    /// Deletes the spares and the prepared segment, which may be a reused one. No earlier segment is reused afterwards.
    pub fn discard_spares(&mut self) -> io::Result<()> {
        match &mut self.0 {
            Executor::Inline(preparer) => preparer.discard_spares(),
            Executor::Background(thread) => {
                thread.submit_job(Job::DiscardSpares);
                let PreparedSegment { number, capacity: size, .. } = thread.wait_for_segment()?;
                self.retire_segments(vec![RetiredSegment { number, size }])
            }
        }
    }

    /// The error may be that of an earlier call. A segment that could not be removed reappears in the next run.
    pub fn retire_segments(&mut self, segments: Vec<RetiredSegment>) -> io::Result<()> {
        match &mut self.0 {
            Executor::Inline(preparer) => preparer.retire_segments(segments),
            Executor::Background(thread) => {
                thread.submit_job(Job::Retire(segments));
                thread.retire_errors.try_recv().map_or(Ok(()), Err)
            }
        }
    }
}
