//! The trace file, which has one line of JSON and then records. At half of the size limit, it becomes `FILE.old`.

use std::fs::{self, File};
use std::io::{self, Write};
use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

use crate::record::{Kind, RECORD_BYTES, Record, take_buffer};
use crate::{SAMPLE_DIVISOR, engine, read_clock, seals, syncs};

const WRITE_INTERVAL: Duration = Duration::from_millis(250);
const WRITES_PER_SUMMARY: u64 = 4;

#[derive(Clone, Debug)]
pub struct TraceOptions {
    /// `{name}` stands for the replica's name.
    pub path_template: String,
    /// One batch in this many is sampled.
    pub sample_divisor: NonZeroU64,
    /// The limit of both files together.
    pub max_bytes: u64,
}

struct TraceFile {
    path: PathBuf,
    header: String,
    file: File,
    record_count: usize,
    max_record_count: usize,
}

impl TraceFile {
    fn create(path: PathBuf, header: String, max_bytes: u64) -> io::Result<TraceFile> {
        let max_record_count = ((max_bytes / 2) as usize).saturating_sub(header.len()) / RECORD_BYTES;
        let mut file = File::create(&path)?;
        file.write_all(header.as_bytes())?;
        Ok(TraceFile { path, header, file, record_count: 0, max_record_count: max_record_count.max(1) })
    }

    fn append_records(&mut self, mut records: &[Record]) -> io::Result<()> {
        while !records.is_empty() {
            if self.record_count == self.max_record_count {
                fs::rename(&self.path, self.path.with_added_extension("old"))?;
                (self.file, self.record_count) = (File::create(&self.path)?, 0);
                self.file.write_all(self.header.as_bytes())?;
            }
            let written;
            (written, records) = records.split_at(records.len().min(self.max_record_count - self.record_count));
            self.file.write_all(&Vec::from_iter(written.iter().flat_map(Record::encode)))?;
            self.record_count += written.len();
        }
        Ok(())
    }

    /// Returns only after a failed write.
    fn write_periodically(mut self) -> io::Result<()> {
        for write_index in 0u64.. {
            std::thread::sleep(WRITE_INTERVAL);
            if write_index.is_multiple_of(WRITES_PER_SUMMARY) {
                syncs::record_totals();
                engine::record_intervals();
            }
            let mut buffer = take_buffer();
            if buffer.dropped_count > 0 {
                let value = buffer.dropped_count;
                buffer.records.push(Record { value, ..Record::new(read_clock(), Kind::Dropped, (0, 0)) });
            }
            self.append_records(&buffer.records)?;
        }
        Ok(())
    }
}

/// Starts the trace of this process, and replaces the file of an earlier one. A failed write ends only the trace.
pub fn start_trace(options: &TraceOptions, name: &str, replica: u16, region: &str) -> io::Result<()> {
    SAMPLE_DIVISOR.store(options.sample_divisor.get(), Relaxed);
    let wall_clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64;
    let fields = [
        ("name", format!("{name:?}")),
        ("replica", replica.to_string()),
        ("region", format!("{region:?}")),
        ("pid", std::process::id().to_string()),
        ("sample", options.sample_divisor.to_string()),
        ("seal_interval_us", seals::SEAL_INTERVAL_US.to_string()),
        ("wall_offset_us", (wall_clock - read_clock() as i64).to_string()),
    ];
    let header = fields.map(|(key, value)| format!("{key:?}: {value}")).join(", ");
    let path = PathBuf::from(options.path_template.replace("{name}", name));
    let file = TraceFile::create(path, format!("{{{header}}}\n"), options.max_bytes)?;
    let write_trace = move || {
        if let Err(error) = file.write_periodically() {
            SAMPLE_DIVISOR.store(0, Relaxed);
            tracing::warn!(%error, "cannot write the trace file: the trace has ended");
        }
    };
    std::thread::Builder::new().name("trace".into()).spawn(write_trace).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_the_newest_records_within_the_size_limit() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = TraceFile::create(directory.path().join("a.trace"), "{}\n".into(), 1000).unwrap();
        let records = Vec::from_iter((0..100).map(|time| Record::new(time, Kind::Cut, (1, 2))));
        records.chunks(30).for_each(|chunk| file.append_records(chunk).unwrap());
        let contents = ["a.trace.old", "a.trace"].map(|name| fs::read(directory.path().join(name)).unwrap());
        assert!(contents.iter().all(|content| content.len() <= 500));
        let encoded = contents.iter().flat_map(|content| content.strip_prefix(b"{}\n").unwrap());
        assert!(encoded.copied().eq(records[84..].iter().flat_map(Record::encode)));
    }
}
