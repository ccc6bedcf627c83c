//! The resumable scan of cold records, which snapshots, key moves and sweeps share.

use std::collections::VecDeque;
use std::task::Poll;

use latchdb_disk::{BlockCursor, ColdError, ColdLookup};

use super::auxiliary::AuxiliaryRecord;
use super::{ColdLane, Jobs, Record, Series, Task};
use crate::keyspace::cell::Cell;

/// What one job reads. A scan holds the results of at most two.
const STEP_BYTES: usize = 1 << 20;

type ConvertRecords<T> = dyn Fn(&Series, Vec<Record>) -> Result<Vec<T>, ColdError> + Send;

type NameFilter = dyn Fn(&[u8]) -> bool + Send;

struct Cursor<T> {
    /// The first file of the first series is being read. Finished files are removed.
    series: VecDeque<Series>,
    position: BlockCursor,
    since: u64,
    includes_name: Box<NameFilter>,
    /// See `ColdScan::summarize_split_maps`.
    includes_members: bool,
    convert_records: Box<ConvertRecords<T>>,
}

impl<T> Cursor<T> {
    fn skip_finished_files(&mut self) {
        while let Some(series) = self.series.front_mut() {
            match series.files.first() {
                _ if !series.partial_keys.is_empty() => return,
                None => drop(self.series.pop_front()),
                Some(file) if file.get_newest_stamp() >= self.since && !file.is_at_end(&self.position) => {
                    return;
                }
                Some(_) => drop(series.files.remove(0)),
            }
            self.position = BlockCursor::default();
        }
    }

    /// Reads the records of `Series::partial_keys`, whatever their stamps, and adds what memory had of them.
    fn read_partial_keys(&mut self) -> Result<Vec<T>, ColdError> {
        let (series, mut records, mut byte_count) = (&mut self.series[0], Vec::new(), 0);
        let mut lookup = ColdLookup::new(&series.files);
        while byte_count < STEP_BYTES
            && let Some((hash, name, partial_cell)) = series.partial_keys.pop()
        {
            if (self.includes_name)(&name)
                && let Some((mut record, mut cell)) = series.find_key(&mut lookup, hash, &name)?
            {
                if let Some(increments) = series.deferred_increments.find_increments(&name) {
                    increments.apply_to_record(&mut cell, &series.definition.lattice_type);
                }
                cell.join_cell(partial_cell, &series.definition.lattice_type);
                record.payload.clear();
                Cell::put_header(cell.get_close_timestamp(), &mut record.payload);
                cell.value.encode(&mut record.payload);
                byte_count += record.payload.len();
                records.push(record);
            }
        }
        (self.convert_records)(series, records)
    }

    fn read_step(&mut self) -> Result<Vec<T>, ColdError> {
        if !self.series[0].partial_keys.is_empty() {
            return self.read_partial_keys();
        }
        let series = &self.series[0];
        let (file, mut newer_records) = (&series.files[0], ColdLookup::new(&series.files[1..]));
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while byte_count < STEP_BYTES
            && let Some(block) = file.read_next_block(&mut self.position)?
        {
            byte_count += block.get_size();
            for record in block.iter_records().filter(|record| record.stamp >= self.since) {
                let auxiliary = AuxiliaryRecord::decode(record);
                let is_included = match &auxiliary {
                    Some(auxiliary) => {
                        self.includes_members && auxiliary.member.is_some() && (self.includes_name)(auxiliary.key_name)
                    }
                    None => (self.includes_name)(record.name),
                };
                if !is_included || newer_records.find_record(record.hash, record.name)?.is_some() {
                    continue;
                }
                records.extend(match auxiliary {
                    Some(AuxiliaryRecord { key_name, member: Some(member), payload }) => {
                        Some(series.convert_member((key_name, member), (record.stamp, payload), self.since)?)
                    }
                    _ if self.includes_members => series.decode_record(record)?.remove_totals(),
                    _ => Some(series.decode_record(record)?),
                });
            }
        }
        (self.convert_records)(series, records)
    }
}

/// Yields the converted newest record of each key, as of its creation. It first yields a second record for each key of
/// `Series::partial_keys`, which has its whole value. A split map has several records, whose join is its value.
#[derive(Default)]
pub struct ColdScan<T> {
    /// `None` while a job has it, and after the last block.
    cursor: Option<Cursor<T>>,
    /// A job that has found damage never finishes.
    task: Option<Task<(Cursor<T>, Vec<T>)>>,
    has_failed: bool,
    items: VecDeque<T>,
}

impl<T: Send + 'static> ColdScan<T> {
    /// Selects the records whose stamp is at least `since`. `convert_records` runs in the jobs.
    pub fn new(
        series: impl IntoIterator<Item = Series>,
        since: u64,
        convert_records: impl Fn(&Series, Vec<Record>) -> Result<Vec<T>, ColdError> + Send + 'static,
    ) -> ColdScan<T> {
        let cursor = Cursor {
            series: series.into_iter().collect(),
            position: BlockCursor::default(),
            since,
            includes_name: Box::new(|_| true),
            includes_members: true,
            convert_records: Box::new(convert_records),
        };
        ColdScan { cursor: Some(cursor), task: None, has_failed: false, items: VecDeque::new() }
    }

    /// Skips the records of other names before they are looked up or decoded.
    pub fn filter_names(mut self, includes_name: impl Fn(&[u8]) -> bool + Send + 'static) -> ColdScan<T> {
        if let Some(cursor) = &mut self.cursor {
            cursor.includes_name = Box::new(includes_name);
        }
        self
    }

    /// Yields only the head of each split map.
    pub fn summarize_split_maps(mut self) -> ColdScan<T> {
        self.cursor.iter_mut().for_each(|cursor| cursor.includes_members = false);
        self
    }

    /// Whether `poll_item` returns `Pending` until a job has been executed.
    pub fn is_waiting(&self) -> bool {
        self.items.is_empty() && self.task.as_ref().is_some_and(|task| !task.is_finished())
    }

    /// Whether a read has failed, so that `poll_item` returns `Pending` forever.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Returns an item that a finished `poll_item` has left. It starts no job.
    pub fn take_ready_item(&mut self) -> Option<T> {
        self.items.pop_front()
    }

    pub fn poll_item(&mut self, jobs: &Jobs) -> Poll<Option<T>> {
        self.poll_item_in_lane(jobs, ColdLane::Background)
    }

    pub fn poll_item_in_lane(&mut self, jobs: &Jobs, lane: ColdLane) -> Poll<Option<T>> {
        match self.task.as_ref().filter(|_| self.items.is_empty()).and_then(Task::take_result) {
            Some(Ok((cursor, items))) => (self.cursor, self.task, self.items) = (Some(cursor), None, items.into()),
            Some(Err(_)) => self.has_failed = true,
            None => {}
        }
        if let Some(mut cursor) = self.cursor.take() {
            cursor.skip_finished_files();
            if !cursor.series.is_empty() {
                let read_step = move || cursor.read_step().map(|items| (cursor, items));
                self.task = Some(jobs.spawn_job(lane, read_step));
            }
        }
        match self.items.pop_front() {
            None if self.task.is_some() => Poll::Pending,
            item => Poll::Ready(item),
        }
    }
}
