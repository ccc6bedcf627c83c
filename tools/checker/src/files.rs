//! Checks history files without holding all their events in memory.
//!
//! The first pass parses every line, keeps the shared events, and assigns the position of each other line to a
//! partition by the hash of its key. The second pass reads and checks the partitions in parallel. A rule joins keys of
//! different partitions, so a history with one is checked in memory.

use std::fs::File;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, BufRead, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use latchdb_encoding::locate_json_error;
use rayon::prelude::*;
use serde::de::DeserializeOwned;

use crate::checks::{Checker, check_records};
use crate::claim::get_single_key;
use crate::history::{Event, FORMAT_VERSION, Header};
use crate::ranked::has_ranked_keyspace;
use crate::record::{Record, Source};
use crate::rules::has_rules;
use crate::{CheckError, Report, Schema};

/// The average size of a partition's lines.
const PARTITION_BYTES: u64 = 4 << 20;
/// The size of the lines that the first pass parses in parallel.
const CHUNK_BYTES: usize = 8 << 20;
const MAX_LINE_BYTES: u64 = 256 << 20;

/// Checks the history that the files at `paths` form together.
pub fn check_files(paths: &[PathBuf]) -> Result<Report, CheckError> {
    check_files_with_progress(paths, &|_| {})
}

/// Like [`check_files`]. Calls `report_progress` with the fraction of the work that is done.
pub fn check_files_with_progress(
    paths: &[PathBuf],
    report_progress: &(dyn Fn(f64) + Sync),
) -> Result<Report, CheckError> {
    let mut schema = Schema::default();
    let files = paths.iter().map(|path| HistoryFile::open(path, &mut schema)).collect::<Result<Vec<_>, _>>()?;
    let total_bytes: u64 = files.iter().map(|file| file.size_bytes).sum();
    let processed_bytes = AtomicU64::new(0);
    let count_bytes = |byte_count: u64| {
        let processed_bytes = processed_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        report_progress(processed_bytes as f64 / (2 * total_bytes.max(1)) as f64);
    };

    let partition_count = (total_bytes / PARTITION_BYTES + 1) as usize;
    let mut index = Index { partitions: vec![Vec::new(); partition_count], shared_events: Vec::new() };
    for file in &files {
        index.add_file(file, &count_bytes)?;
    }

    let shared_records: Vec<_> = index.shared_events.iter().map(|(line, event)| line.build_record(event)).collect();
    if has_rules(&schema) || has_ranked_keyspace(&schema) {
        let (lines, mut buffer) = (index.partitions.concat(), Vec::new());
        let events = lines.iter().map(|line| line.read_event(&mut buffer)).collect::<Result<Vec<_>, _>>()?;
        let records = lines.iter().zip(&events).map(|(line, event)| line.build_record(event));
        return check_records(&schema, &Vec::from_iter(records.chain(shared_records)));
    }
    let checker = Checker::new(&schema, &shared_records);
    let mut report = Report::default();
    let mut shared_claims = vec![Vec::new(); partition_count];
    for claim in checker.collect_shared_claims(&mut report) {
        shared_claims[compute_partition_index(claim.key, partition_count)].push(claim);
    }
    let findings = index.partitions.into_par_iter().zip(shared_claims).map(|(lines, claims)| {
        let mut buffer = Vec::new();
        let events = lines.iter().map(|line| line.read_event(&mut buffer)).collect::<Result<Vec<_>, _>>()?;
        let records = lines.iter().zip(&events).map(|(line, event)| line.build_record(event)).collect();
        let findings = checker.check_partition(records, claims);
        count_bytes(lines.iter().map(|line| u64::from(line.byte_count)).sum());
        Ok(findings)
    });
    Ok(checker.finish_report(report, findings.collect::<Result<_, CheckError>>()?))
}

fn compute_partition_index(key: &str, partition_count: usize) -> usize {
    (BuildHasherDefault::<DefaultHasher>::new().hash_one(key) % partition_count as u64) as usize
}

struct HistoryFile {
    path: PathBuf,
    file: File,
    size_bytes: u64,
    header_bytes: u64,
    source: Source,
}

impl HistoryFile {
    /// Reads the header, and merges its schema into `schema`.
    fn open(path: &Path, schema: &mut Schema) -> Result<HistoryFile, CheckError> {
        let convert_error = |cause| CheckError::Io { path: path.to_owned(), cause };
        let file = File::open(path).map_err(convert_error)?;
        let size_bytes = file.metadata().map_err(convert_error)?.len();
        let mut text = Vec::new();
        let header_bytes = read_line(&mut BufReader::new(&file), &mut text).map_err(convert_error)? as u64;

        let mut source = Source { location_prefix: format!("{}:", path.display()), clock_uncertainty_us: 0 };
        let header: Header = parse_line(&text, "header").map_err(|message| source.build_error(1, message))?;
        if header.format_version != FORMAT_VERSION {
            let message = format!("format_version is {}: expected {FORMAT_VERSION}", header.format_version);
            return Err(source.build_error(1, message));
        }
        let describe_error =
            |error| source.build_error(1, format!("in the text of the header's schema field: {error}"));
        schema.merge(Schema::parse(&header.schema).map_err(describe_error)?)?;
        source.clock_uncertainty_us = header.clock_uncertainty_us;
        Ok(HistoryFile { path: path.to_owned(), file, size_bytes, header_bytes, source })
    }

    fn convert_error(&self, cause: io::Error) -> CheckError {
        CheckError::Io { path: self.path.clone(), cause }
    }
}

/// Appends one line to `text`, and returns its length, which is 0 at the end of the input.
fn read_line(reader: &mut impl BufRead, text: &mut Vec<u8>) -> io::Result<usize> {
    let byte_count = reader.take(MAX_LINE_BYTES + 1).read_until(b'\n', text)?;
    if byte_count as u64 > MAX_LINE_BYTES {
        return Err(io::Error::other(format!("a line is longer than {MAX_LINE_BYTES} bytes")));
    }
    Ok(byte_count)
}

fn parse_line<T: DeserializeOwned>(text: &[u8], description: &str) -> Result<T, String> {
    let text = text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text);
    serde_json::from_slice(text.trim_ascii_end()).map_err(|error| {
        let (reason, position) = locate_json_error(text, error);
        format!("invalid {description}: {reason} at column {}", position.column)
    })
}

#[derive(Clone, Copy)]
struct Line<'f> {
    file: &'f HistoryFile,
    offset: u64,
    number: u64,
    byte_count: u32,
}

impl<'f> Line<'f> {
    fn build_record(&self, event: &'f Event) -> Record<'f> {
        Record { event, source: &self.file.source, position: self.number }
    }

    fn parse_event(&self, text: &[u8]) -> Result<Event, CheckError> {
        let event = parse_line(text, "event").map_err(|message| self.file.source.build_error(self.number, message))?;
        self.build_record(&event).validate()?;
        Ok(event)
    }

    fn read_event(&self, buffer: &mut Vec<u8>) -> Result<Event, CheckError> {
        buffer.resize(self.byte_count as usize, 0);
        self.file.file.read_exact_at(buffer, self.offset).map_err(|cause| self.file.convert_error(cause))?;
        self.parse_event(buffer)
    }
}

struct Index<'f> {
    partitions: Vec<Vec<Line<'f>>>,
    shared_events: Vec<(Line<'f>, Box<Event>)>,
}

enum Destination {
    Partition(usize),
    Shared(Box<Event>),
}

impl<'f> Index<'f> {
    fn add_file(&mut self, file: &'f HistoryFile, count_bytes: &impl Fn(u64)) -> Result<(), CheckError> {
        let mut reader = BufReader::with_capacity(1 << 20, &file.file);
        io::Seek::seek(&mut reader, io::SeekFrom::Start(file.header_bytes))
            .map_err(|cause| file.convert_error(cause))?;
        let (mut chunk_offset, mut line_number) = (file.header_bytes, 1);
        let (mut text, mut lines) = (Vec::new(), Vec::new());
        loop {
            let start = text.len();
            let byte_count = read_line(&mut reader, &mut text).map_err(|cause| file.convert_error(cause))?;
            line_number += 1;
            if !text[start..].trim_ascii().is_empty() {
                let offset = chunk_offset + start as u64;
                lines.push(Line { file, offset, number: line_number, byte_count: byte_count as u32 });
            }
            if byte_count == 0 || text.len() >= CHUNK_BYTES {
                self.add_chunk(&lines, &text, chunk_offset)?;
                count_bytes(text.len() as u64);
                chunk_offset += text.len() as u64;
                text.clear();
                lines.clear();
            }
            if byte_count == 0 {
                return Ok(());
            }
        }
    }

    /// `text` holds `lines`, and starts at `chunk_offset` in their file.
    fn add_chunk(&mut self, lines: &[Line<'f>], text: &[u8], chunk_offset: u64) -> Result<(), CheckError> {
        let partition_count = self.partitions.len();
        let classify_line = |line: &Line| {
            let event = line.parse_event(&text[(line.offset - chunk_offset) as usize..][..line.byte_count as usize])?;
            Ok(match get_single_key(&event) {
                Some(key) => Destination::Partition(compute_partition_index(key, partition_count)),
                None => Destination::Shared(Box::new(event)),
            })
        };
        let destinations: Vec<Result<_, CheckError>> = lines.par_iter().map(classify_line).collect();
        for (&line, destination) in lines.iter().zip(destinations) {
            match destination? {
                Destination::Partition(index) => self.partitions[index].push(line),
                Destination::Shared(event) => self.shared_events.push((line, event)),
            }
        }
        Ok(())
    }
}
