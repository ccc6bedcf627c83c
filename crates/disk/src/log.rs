//! The write-ahead log: a sequence of segments, of which only the newest one of this run is appended to.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use crate::file_system::{open_durable_file, replace_file};
use crate::header::HEADER_BYTES;
use crate::quarantine::link_into_quarantine;
use crate::segment::{
    LogRecord, MAX_PAYLOAD_BYTES, RECORD_HEADER_BYTES, encode_record, encode_segment, get_encoded_size, scan_segment,
};
use crate::segment_pool::{
    PreparedSegment, RetiredSegment, SegmentPool, format_segment_name, format_spare_name, parse_segment_name,
};
use crate::{File, FileSystem, LABEL_BYTES};

/// The unit in which a read fails.
const PAGE_BYTES: usize = 4096;
/// Each unreadable page takes seconds, so the remainder of a segment with this many counts as unreadable.
const MAX_UNREADABLE_PAGE_COUNT: usize = 8;

/// The encoding buffer is shrunk to this size after a larger append.
const RETAINED_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub struct LogOptions {
    /// The size that segments grow to. A segment exceeds it if one append does, or if its successor is not ready.
    pub segment_bytes: u64,
}

impl Default for LogOptions {
    fn default() -> LogOptions {
        LogOptions { segment_bytes: 16 << 20 }
    }
}

#[derive(Default)]
struct SegmentSummary {
    size: u64,
    highest_sequences: BTreeMap<u64, u64>,
}

impl SegmentSummary {
    fn add_record(&mut self, record: &LogRecord) {
        let highest_sequence = self.highest_sequences.entry(record.stream).or_default();
        *highest_sequence = record.sequence.max(*highest_sequence);
    }
}

struct ActiveSegment {
    segment: PreparedSegment,
    synced_length: u64,
}

pub struct Log {
    pool: SegmentPool,
    /// Every segment that may hold records, by number. It includes the active one.
    summaries: BTreeMap<u64, SegmentSummary>,
    active: Option<ActiveSegment>,
    buffer: Vec<u8>,
}

impl Log {
    /// Passes every intact record to `visit`, oldest first, and makes what it read durable. Returns a description of
    /// each corrupt range that it skipped. A torn tail is not corruption. A corrupt segment is quarantined, and rewritten
    /// without those ranges, so that the next call reports only new corruption.
    ///
    /// Any subset of the records of an append that failed or was interrupted may be visited, not only a prefix.
    pub fn open(
        file_system: Arc<dyn FileSystem>,
        options: LogOptions,
        mut visit: impl FnMut(LogRecord),
    ) -> io::Result<(Log, Vec<String>)> {
        Log::open_and_verify(file_system, options, |record| {
            visit(record.clone());
            true
        })
    }

    /// Like `open`, but a record is also corrupt if `verify_record` returns `false` for it.
    pub fn open_and_verify(
        file_system: Arc<dyn FileSystem>,
        options: LogOptions,
        mut verify_record: impl FnMut(&LogRecord) -> bool,
    ) -> io::Result<(Log, Vec<String>)> {
        let mut numbers: Vec<u64> = file_system.list_files()?.iter().filter_map(|x| parse_segment_name(x)).collect();
        numbers.sort_unstable();
        let mut summaries = BTreeMap::new();
        let mut corruptions = Vec::new();
        for &number in &numbers {
            let name = format_segment_name(number);
            let Some(file) = open_durable_file(&*file_system, &name)? else { continue };
            let (contents, unreadable_ranges) = read_segment(&*file)?;
            let mut summary = SegmentSummary { size: contents.len() as u64, ..SegmentSummary::default() };
            let (mut records, previous_count) = (Vec::new(), corruptions.len());
            let corrupt_ranges = scan_segment(&name, &contents, |record| {
                if verify_record(&record) {
                    summary.add_record(&record);
                    records.push(record);
                } else {
                    corruptions.push(format!(
                        "a record of stream {} in {name} was corrupt when it was written",
                        record.stream
                    ));
                }
            })?;
            corruptions.extend(corrupt_ranges.iter().map(|range| format!("bytes {range:?} of {name} are corrupt")));
            corruptions
                .extend(unreadable_ranges.iter().map(|range| format!("bytes {range:?} of {name} cannot be read")));
            // After an error, as on a full disk, either version of the segment has the records.
            if corruptions.len() > previous_count
                && let Ok(size) = rewrite_segment(&*file_system, number, &records)
            {
                summary.size = size;
            }
            summaries.insert(number, summary);
        }
        file_system.sync_directory()?;
        let next_number = numbers.last().map_or(1, |number| number.saturating_add(1));
        let pool = SegmentPool::open(file_system, options.segment_bytes, next_number)?;
        Ok((Log { pool, summaries, active: None, buffer: Vec::new() }, corruptions))
    }

    /// Writes `records` and syncs them. After an error the segment is abandoned, and the next call starts a new one.
    pub fn append_and_sync(&mut self, records: &[LogRecord]) -> io::Result<()> {
        if let Some(length) = records.iter().map(|record| record.payload.len()).find(|&x| x > MAX_PAYLOAD_BYTES) {
            let message = format!("log payload of {length} bytes exceeds the limit of {MAX_PAYLOAD_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        if records.is_empty() {
            return Ok(());
        }
        let record_bytes: usize = records.iter().map(|record| get_encoded_size(record.payload.len())).sum();
        let required_bytes = (record_bytes + RECORD_HEADER_BYTES) as u64;
        let ActiveSegment { segment, synced_length } = self.take_active_segment(required_bytes)?;
        let summary = self.summaries.entry(segment.number).or_default();
        summary.size = summary.size.max(segment.capacity).max(synced_length + required_bytes);

        self.buffer.clear();
        for record in records {
            summary.add_record(record);
            encode_record(&mut self.buffer, segment.salt, synced_length, Some(record));
        }
        segment.file.write_all_at(&self.buffer, synced_length)?;
        segment.file.sync_data()?;
        let synced_length = synced_length + record_bytes as u64;

        // The marker lets recovery tell later corruption of these records from a torn write. It needs no sync, and the
        // next append overwrites it. The records are durable even if it cannot be written.
        self.buffer.clear();
        self.buffer.shrink_to(RETAINED_BUFFER_BYTES);
        encode_record(&mut self.buffer, segment.salt, synced_length, None);
        if segment.file.write_all_at(&self.buffer, synced_length).is_ok() {
            self.active = Some(ActiveSegment { segment, synced_length });
        }
        Ok(())
    }

    /// Returns the segment to append `required_bytes` to. A full one is extended rather than waiting for its successor.
    fn take_active_segment(&mut self, required_bytes: u64) -> io::Result<ActiveSegment> {
        let segment = match self.active.take() {
            None => self.pool.wait_for_segment()?,
            Some(active) if active.synced_length + required_bytes <= active.segment.capacity => return Ok(active),
            Some(active) => match self.pool.poll_segment() {
                Some(segment) => segment,
                None => return Ok(active),
            },
        };
        Ok(ActiveSegment { segment, synced_length: HEADER_BYTES as u64 })
    }

    /// Ends the current segment, and excludes every existing file from reuse. Once `delete_segments` has deleted them, no
    /// file has any byte of the records so far.
    pub fn rotate_files(&mut self) -> io::Result<()> {
        self.active = None;
        self.pool.discard_spares()
    }

    /// Declares that the records of `stream` up to `sequence` are replaced by one that the last successful
    /// `append_and_sync` wrote, so that they keep no earlier segment from deletion. Call it right after that append.
    pub fn supersede_records(&mut self, stream: u64, sequence: u64) {
        for summary in self.summaries.values_mut().rev().skip(1) {
            if summary.highest_sequences.get(&stream).is_some_and(|&highest| highest <= sequence) {
                summary.highest_sequences.remove(&stream);
            }
        }
    }

    /// Deletes each full segment in which `is_obsolete(stream, highest_sequence)` holds for every stream.
    ///
    /// Deletion is asynchronous, so after a crash `open` may visit the records of any subset of these segments again.
    pub fn delete_segments(&mut self, is_obsolete: impl Fn(u64, u64) -> bool) -> io::Result<()> {
        let active_number = self.active.as_ref().map(|active| active.segment.number);
        let retired: Vec<_> = (self.summaries)
            .extract_if(.., |&number, summary| {
                Some(number) != active_number
                    && summary.highest_sequences.iter().all(|(&stream, &sequence)| is_obsolete(stream, sequence))
            })
            .map(|(number, summary)| RetiredSegment { number, size: summary.size })
            .collect();
        if retired.is_empty() { Ok(()) } else { self.pool.retire_segments(retired) }
    }

    /// Whether a record of `stream` may keep its segment from deletion.
    pub fn has_records(&self, stream: u64) -> bool {
        self.summaries.values().any(|summary| summary.highest_sequences.contains_key(&stream))
    }

    /// Returns the bytes in full segments, plus the bytes appended to the current one.
    pub fn get_size(&self) -> u64 {
        let get_used_bytes = |(&number, summary): (&u64, &SegmentSummary)| match &self.active {
            Some(active) if active.segment.number == number => active.synced_length,
            _ => summary.size,
        };
        self.summaries.iter().map(get_used_bytes).sum()
    }
}

/// Returns the contents of `file` with zeros in its permanently unreadable ranges, and those ranges.
fn read_segment(file: &dyn File) -> io::Result<(Vec<u8>, Vec<Range<usize>>)> {
    match file.read_all() {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => {}
        result => return result.map(|contents| (contents, Vec::new())),
    }
    let (mut contents, mut unreadable_ranges, mut start) = (vec![0; file.get_size()? as usize], Vec::new(), 0);
    while start < contents.len() && unreadable_ranges.len() < MAX_UNREADABLE_PAGE_COUNT {
        let end = contents.len().min((LABEL_BYTES + start + 1).next_multiple_of(PAGE_BYTES) - LABEL_BYTES);
        match file.read_exact_at(&mut contents[start..end], start as u64) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                contents[start..end].fill(0);
                unreadable_ranges.push(start..end);
            }
            result => result?,
        }
        start = end;
    }
    unreadable_ranges.extend((start < contents.len()).then_some(start..contents.len()));
    Ok((contents, unreadable_ranges))
}

/// Atomically replaces segment `number` with the intact records in its `contents`, and returns its new size.
fn rewrite_segment(file_system: &dyn FileSystem, number: u64, records: &[LogRecord]) -> io::Result<u64> {
    let name = format_segment_name(number);
    let rewritten = encode_segment(file_system.generate_salt(), records);
    link_into_quarantine(file_system, &name)?;
    replace_file(file_system, &format_spare_name(number), &name, &rewritten).map(|()| rewritten.len() as u64)
}
