//! A set of `(writer, sequence)` pairs, stored as intervals.

use std::ops::{Range, RangeInclusive};

use latchdb_encoding::{Reader, put_varint};
use smallvec::{SmallVec, smallvec};

use crate::Lattice;
use crate::decode::{DecodeError, read_bounded, read_list};
use crate::pieces::{PieceWriter, Split, append_encoding};
use crate::trie::{Entry, Trie};

/// The sequence numbers seen from each writer. A writer costs one interval, plus one per gap in its sequence numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct DotSet {
    writers: Trie<WriterDots>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct WriterDots {
    writer: u64,
    /// Ascending, not empty, and neither overlapping nor adjacent.
    intervals: Intervals,
}

/// A writer without gaps needs no allocation.
type Intervals = SmallVec<[Interval; 1]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Interval {
    first: u64,
    last: u64,
}

/// Multiplication by an odd constant is a bijection, so distinct writers have distinct hashes.
#[inline]
fn hash_writer(writer: u64) -> u64 {
    writer.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}

impl Entry for WriterDots {
    const LEAF_CAPACITY: usize = 32;

    fn get_hash(&self) -> u64 {
        hash_writer(self.writer)
    }

    fn get_heap_size(&self) -> usize {
        if self.intervals.len() > 1 { size_of_val(self.intervals.as_slice()) } else { 0 }
    }
}

/// Inserts `run`, and calls `visit_new` with each part of it that was absent.
#[inline]
fn insert_interval(intervals: &mut Intervals, run: Interval, mut visit_new: impl FnMut(RangeInclusive<u64>)) {
    if let Some(newest) = intervals.last_mut().filter(|newest| newest.last.checked_add(1) == Some(run.first)) {
        newest.last = run.last;
        return visit_new(run.first..=run.last);
    }
    let start = intervals.partition_point(|interval| interval.last.saturating_add(1) < run.first);
    let end = intervals.partition_point(|interval| interval.first <= run.last.saturating_add(1));
    let mut merged = run;
    let mut gap_start = Some(run.first);
    for interval in &intervals[start..end] {
        if let Some(first) = gap_start.filter(|&first| first < interval.first) {
            visit_new(first..=interval.first - 1);
        }
        gap_start = interval.last.checked_add(1);
        merged = Interval { first: merged.first.min(interval.first), last: merged.last.max(interval.last) };
    }
    if let Some(first) = gap_start.filter(|&first| first <= run.last) {
        visit_new(first..=run.last);
    }
    intervals.drain(start..end);
    intervals.insert(start, merged);
    if intervals.len() == 1 {
        intervals.shrink_to_fit();
    }
}

impl DotSet {
    /// Returns whether the dot was absent.
    #[inline]
    pub fn insert(&mut self, writer: u64, sequence: u64) -> bool {
        self.insert_run(writer, sequence..=sequence, |_| {})
    }

    /// Inserts `sequences`, and calls `visit_new`, in ascending order, with each maximal part that was absent. Returns
    /// whether there was one. A run that directly follows the writer's newest interval takes constant time.
    #[inline]
    pub fn insert_run(
        &mut self,
        writer: u64,
        sequences: RangeInclusive<u64>,
        mut visit_new: impl FnMut(RangeInclusive<u64>),
    ) -> bool {
        if sequences.is_empty() {
            return false;
        }
        let run = Interval { first: *sequences.start(), last: *sequences.end() };
        let mut is_changed = false;
        let mut record_new = |new_sequences| {
            is_changed = true;
            visit_new(new_sequences);
        };
        self.writers.upsert(hash_writer(writer), &[], |dots| match dots {
            Some(dots) => {
                insert_interval(&mut dots.intervals, run, record_new);
                None
            }
            None => {
                record_new(sequences);
                Some(WriterDots { writer, intervals: smallvec![run] })
            }
        });
        is_changed
    }

    #[inline]
    pub fn contains(&self, writer: u64, sequence: u64) -> bool {
        self.contains_run(writer, sequence..=sequence)
    }

    /// Returns whether every one of `sequences` is present.
    #[inline]
    pub fn contains_run(&self, writer: u64, sequences: RangeInclusive<u64>) -> bool {
        let (first, last) = (*sequences.start(), *sequences.end());
        first > last
            || self.find_interval(writer, first).is_some_and(|found| found.first <= first && last <= found.last)
    }

    /// Returns whether any of `sequences` is present.
    #[inline]
    pub fn intersects_run(&self, writer: u64, sequences: RangeInclusive<u64>) -> bool {
        let (first, last) = (*sequences.start(), *sequences.end());
        first <= last && self.find_interval(writer, first).is_some_and(|found| found.first <= last)
    }

    /// Returns the first interval that ends at or after `sequence`.
    #[inline]
    fn find_interval(&self, writer: u64, sequence: u64) -> Option<Interval> {
        let intervals = &self.writers.get(hash_writer(writer), &[])?.intervals;
        if intervals.last()?.last < sequence {
            return None;
        }
        Some(intervals[intervals.partition_point(|interval| interval.last < sequence)])
    }

    /// Returns the memory that an access to the dots of `writer` probably reads, for the caller to prefetch.
    #[inline]
    pub fn get_search_range(&self, writer: u64) -> Range<*const u8> {
        self.writers.get_search_range(hash_writer(writer))
    }

    pub fn get_writer_count(&self) -> usize {
        self.writers.len()
    }

    /// Yields each maximal run with its writer, in canonical order.
    pub fn iter_runs(&self) -> impl Iterator<Item = (u64, RangeInclusive<u64>)> {
        self.writers.iter().flat_map(|dots| dots.intervals.iter().map(|run| (dots.writer, run.first..=run.last)))
    }

    /// Appends the canonical encoding.
    pub fn encode(&self, output: &mut Vec<u8>) {
        append_encoding(self, output);
    }

    /// Decodes one set or piece from the start of `input`, and advances `input` past it.
    pub fn decode(input: &mut Reader<'_>) -> Result<DotSet, DecodeError> {
        let mut dots = DotSet::default();
        read_list(input, |input| {
            let writer = input.read_fixed().ok_or(DecodeError::Malformed)?;
            read_list(input, |input| {
                let first = input.read_varint().ok_or(DecodeError::Malformed)?;
                let span = match first {
                    0 => input.read_varint().ok_or(DecodeError::Malformed)?,
                    _ => read_bounded(input, "run span", first.wrapping_neg())?,
                };
                dots.insert_run(writer, first..=first + span, |_| {});
                Ok(())
            })
        })?;
        Ok(dots)
    }
}

impl Split for DotSet {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        self.writers.write_entries(writer, |writer, dots| {
            writer.output.extend_from_slice(&dots.writer.to_le_bytes());
            writer.write_slice(&dots.intervals, |writer, _, interval| {
                put_varint(writer.output, interval.first);
                put_varint(writer.output, interval.last - interval.first);
                true
            })
        })
    }
}

impl Lattice for DotSet {
    type Parameters = ();

    fn join_with(&mut self, other: &DotSet, _: &()) -> bool {
        other.iter_runs().fold(false, |is_changed, (writer, run)| self.insert_run(writer, run, |_| {}) | is_changed)
    }

    fn is_bottom(&self) -> bool {
        self.writers.is_empty()
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        self.writers.compute_checksum()
    }

    fn get_heap_size(&self) -> usize {
        self.writers.get_heap_size()
    }
}
