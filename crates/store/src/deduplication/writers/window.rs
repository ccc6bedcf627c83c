//! What one replica remembers of one writer's applied increments. Its size is bounded whatever their sequences are.

use std::collections::VecDeque;
use std::ops::Range;

use latchdb_encoding::{Reader, put_fixed, put_varint};

/// Each skipped range of sequences costs one run, also one that another region logs, at least until that is applied here.
/// An insertion among this many moves at most 128 KiB.
const MAX_RUN_COUNT: usize = 16_000;
/// Covers the resent pipeline of a stock client, and two seconds of a writer of the `peak` workload.
const MAX_FINGERPRINT_COUNT: usize = 16_384;
/// Keeps the encoding of a writer a small part of a snapshot chunk.
const MAX_ENCODED_FINGERPRINT_COUNT: usize = 1024;
/// A list of up to this length is never shortened to make room for other writers.
const RESERVED_LENGTH: usize = 4;

/// Consecutive sequences, both ends included.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Run {
    pub first: u64,
    pub last: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DotState {
    Applied {
        fingerprint: Option<u64>,
    },
    /// The sequences from this one through `last_unused` have not been applied.
    Unused {
        last_unused: u64,
    },
    Forgotten,
}

/// The size of some windows.
#[derive(Clone, Copy, Debug, Default)]
pub struct WindowSize {
    pub run_count: usize,
    pub fingerprint_count: usize,
    pub heap_bytes: usize,
}

impl WindowSize {
    /// Replaces the summand `old` of `self` with `new`.
    #[inline]
    pub fn replace_summand(&mut self, old: WindowSize, new: WindowSize) {
        self.run_count = self.run_count - old.run_count + new.run_count;
        self.fingerprint_count = self.fingerprint_count - old.fingerprint_count + new.fingerprint_count;
        self.heap_bytes = self.heap_bytes - old.heap_bytes + new.heap_bytes;
    }
}

#[derive(Clone, Debug, Default)]
#[repr(C)]
pub struct DotWindow {
    /// Initially it holds the sequence 0, which no dot has, so that a writer without gaps allocates no run.
    newest_run: Run,
    /// An applied sequence that is in no run is at most `floor`.
    floor: u64,
    /// Ascending, and neither overlapping nor adjacent.
    older_runs: VecDeque<Run>,
    /// Pairs of an applied sequence and its fingerprint, ascending.
    fingerprints: VecDeque<(u64, u64)>,
}

/// Removes the first `count` elements of `list`, and frees most of its unused capacity.
fn remove_oldest<T>(list: &mut VecDeque<T>, count: usize) {
    list.drain(..count);
    if list.capacity() > 4 * list.len() {
        list.shrink_to(2 * list.len());
    }
}

fn count_older_half(length: usize) -> usize {
    if length > RESERVED_LENGTH { length / 2 } else { 0 }
}

/// Returns whether each sequence of `run` is applied in one of `windows`.
fn is_run_covered(mut run: Run, windows: &[&DotWindow]) -> bool {
    let find_last_applied = |sequence| {
        let mut runs = windows.iter().map(|window| window.find_nearest_run(sequence));
        runs.find(|run| (run.first..=run.last).contains(&sequence)).map(|run| run.last)
    };
    while let Some(last) = find_last_applied(run.first) {
        if last >= run.last {
            return true;
        }
        run.first = last + 1;
    }
    false
}

impl DotWindow {
    pub fn from_floor(floor: u64) -> DotWindow {
        DotWindow { floor, ..DotWindow::default() }
    }

    pub fn get_floor(&self) -> u64 {
        self.floor
    }

    /// Returns the first run that does not end before `sequence`, or else the newest.
    #[inline]
    fn find_nearest_run(&self, sequence: u64) -> &Run {
        let index = self.older_runs.partition_point(|run| run.last < sequence);
        self.older_runs.get(index).unwrap_or(&self.newest_run)
    }

    pub fn find_dot(&self, sequence: u64) -> DotState {
        let run = self.find_nearest_run(sequence);
        if (run.first..=run.last).contains(&sequence) {
            let position = self.fingerprints.binary_search_by_key(&sequence, |pair| pair.0);
            DotState::Applied { fingerprint: position.ok().map(|position| self.fingerprints[position].1) }
        } else if sequence <= self.floor {
            DotState::Forgotten
        } else {
            DotState::Unused { last_unused: if sequence < run.first { run.first - 1 } else { u64::MAX } }
        }
    }

    /// Inserts `run` if it directly follows the newest one, and returns whether it does. The size does not change.
    #[inline]
    pub fn extend_newest_run(&mut self, run: Run) -> bool {
        let is_adjacent = self.newest_run.last.checked_add(1) == Some(run.first);
        if is_adjacent {
            self.newest_run.last = run.last;
        }
        is_adjacent
    }

    /// `other_windows` are those of the same writer in other regions.
    pub fn insert_run<'a>(&mut self, mut run: Run, other_windows: impl IntoIterator<Item = &'a DotWindow>) {
        let runs = &mut self.older_runs;
        runs.push_back(self.newest_run);
        let index = runs.partition_point(|other| other.last.saturating_add(1) < run.first);
        while let Some(other) = runs.get(index).filter(|other| other.first <= run.last.saturating_add(1)) {
            run = Run { first: run.first.min(other.first), last: run.last.max(other.last) };
            runs.remove(index);
        }
        runs.insert(index, run);
        self.newest_run = runs.pop_back().expect("a run was inserted");
        if self.older_runs.len() > MAX_RUN_COUNT {
            self.compact_runs(MAX_RUN_COUNT / 4, &Vec::from_iter(other_windows));
        }
    }

    /// Returns the memory that the next `count` fingerprints are probably written to, for the caller to prefetch.
    #[inline]
    pub fn predict_fingerprint_range(&self, count: usize) -> Range<*const u8> {
        let (newest, count) =
            self.fingerprints.back().map_or((std::ptr::null(), 0), |pair| (&raw const *pair, count + 1));
        newest.cast()..newest.wrapping_add(count).cast()
    }

    /// `fingerprints` has one element for each sequence of `run`.
    pub fn insert_fingerprints(&mut self, run: Run, fingerprints: &[u64]) {
        let list = &mut self.fingerprints;
        let is_newest = list.back().is_none_or(|pair| pair.0 < run.first);
        let newer_count = if is_newest { 0 } else { list.len() - list.partition_point(|pair| pair.0 < run.first) };
        list.rotate_right(newer_count);
        let add_sequence = |(offset, &fingerprint)| (run.first + offset as u64, fingerprint);
        list.extend(fingerprints.iter().enumerate().map(add_sequence));
        list.rotate_left(newer_count);
        remove_oldest(list, list.len().saturating_sub(MAX_FINGERPRINT_COUNT));
    }

    fn forget_runs(&mut self, count: usize) {
        if let Some(last_index) = count.checked_sub(1) {
            self.floor = self.floor.max(self.older_runs[last_index].last);
        }
        remove_oldest(&mut self.older_runs, count);
    }

    /// Closes the gap after each of the oldest `count` runs if its dots have counted in other regions. Forgets those runs
    /// unless that removes half of them.
    #[cold]
    fn compact_runs(&mut self, count: usize, other_windows: &[&DotWindow]) {
        let mut kept_count = 0;
        for index in 0..count {
            let run = self.older_runs[index];
            let next = self.older_runs.get_mut(index + 1).unwrap_or(&mut self.newest_run);
            if is_run_covered(Run { first: run.last + 1, last: next.first - 1 }, other_windows) {
                next.first = run.first;
            } else {
                self.older_runs[kept_count] = run;
                kept_count += 1;
            }
        }
        self.older_runs.drain(kept_count..count);
        self.forget_runs(if kept_count > count / 2 { kept_count } else { 0 });
    }

    /// Compacts the older half of the runs.
    pub fn halve_runs<'a>(&mut self, other_windows: impl IntoIterator<Item = &'a DotWindow>) {
        if let count @ 1.. = count_older_half(self.older_runs.len()) {
            self.compact_runs(count, &Vec::from_iter(other_windows));
        }
    }

    pub fn halve_fingerprints(&mut self) {
        let count = count_older_half(self.fingerprints.len());
        remove_oldest(&mut self.fingerprints, count);
    }

    pub fn clear_fingerprints(&mut self) {
        self.fingerprints = VecDeque::new();
    }

    /// Returns a value that rises with every new dot: the floor, and then the number of dots in the runs.
    pub fn get_progress(&self) -> (u64, u128) {
        let runs = self.older_runs.iter().chain([&self.newest_run]);
        (self.floor, runs.map(|run| u128::from(run.last - run.first) + 1).sum())
    }

    #[inline]
    pub fn get_size(&self) -> WindowSize {
        WindowSize {
            run_count: self.older_runs.len(),
            fingerprint_count: self.fingerprints.len(),
            heap_bytes: self.older_runs.capacity() * size_of::<Run>()
                + self.fingerprints.capacity() * size_of::<(u64, u64)>(),
        }
    }

    /// Each sequence is encoded as its difference from the previous one of its list.
    /// Of the fingerprints, at most the newest `1 / fingerprint_divisor` are encoded.
    pub fn encode(&self, fingerprint_divisor: usize, output: &mut Vec<u8>) {
        put_varint(output, self.floor);
        put_varint(output, self.older_runs.len() as u64);
        let mut previous = 0;
        for sequence in self.older_runs.iter().chain([&self.newest_run]).flat_map(|run| [run.first, run.last]) {
            put_varint(output, sequence.wrapping_sub(std::mem::replace(&mut previous, sequence)));
        }
        let count = self.fingerprints.len().div_ceil(fingerprint_divisor).min(MAX_ENCODED_FINGERPRINT_COUNT);
        put_varint(output, count as u64);
        previous = 0;
        for &(sequence, fingerprint) in self.fingerprints.range(self.fingerprints.len() - count..) {
            put_varint(output, sequence.wrapping_sub(std::mem::replace(&mut previous, sequence)));
            put_fixed(output, fingerprint);
        }
    }

    pub fn decode(reader: &mut Reader<'_>) -> Option<DotWindow> {
        let mut previous = 0_u64;
        let mut read_run = |reader: &mut Reader<'_>| {
            let first = previous.checked_add(reader.read_varint()?)?;
            previous = first.checked_add(reader.read_varint()?)?;
            Some(Run { first, last: previous })
        };
        let floor = reader.read_varint()?;
        let older_runs = (0..reader.read_varint()?).map(|_| read_run(reader)).collect::<Option<_>>()?;
        let newest_run = read_run(reader)?;
        let mut sequence = 0_u64;
        let fingerprints = (0..reader.read_varint()?)
            .map(|_| {
                sequence = sequence.wrapping_add(reader.read_varint()?);
                Some((sequence, reader.read_fixed()?))
            })
            .collect::<Option<_>>()?;
        Some(DotWindow { newest_run, floor, older_runs, fingerprints })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn compaction_reports_only_dots_that_some_region_has_applied(
            region_indexes in prop::collection::vec(0..4usize, 1..200),
            has_gaps: bool,
        ) {
            let mut windows: [DotWindow; 4] = Default::default();
            // No region has logged the dots of the last window.
            let region_indexes = Vec::from_iter(region_indexes.into_iter().filter(|&index| has_gaps || index < 3));
            for (sequence, &index) in (1..).zip(&region_indexes) {
                windows[index].insert_run(Run { first: sequence, last: sequence }, []);
            }
            let [window, second, third, _] = &mut windows;
            (0..8).for_each(|_| window.halve_runs([&*second, &*third]));
            assert!(window.older_runs.len() <= 2 * RESERVED_LENGTH);
            for (sequence, index) in (1..).zip(region_indexes) {
                match window.find_dot(sequence) {
                    DotState::Applied { .. } => assert!(index < 3),
                    DotState::Unused { .. } => assert!(index > 0),
                    DotState::Forgotten => assert!(has_gaps),
                }
            }
        }

        #[test]
        fn reports_the_true_state_of_every_dot_that_it_has_not_forgotten(
            steps in prop::collection::vec((1..300u64, 0..6u64, 0..12u8), 1..80),
        ) {
            let (mut window, mut applied, mut has_forgotten) = (DotWindow::default(), BTreeSet::new(), false);
            for (first, span, action) in steps {
                if let DotState::Unused { last_unused } = window.find_dot(first) {
                    let run = Run { first, last: last_unused.min(first + span) };
                    assert!((run.first..=run.last).all(|sequence| applied.insert(sequence)), "{run:?} was in use");
                    if !window.extend_newest_run(run) {
                        window.insert_run(run, []);
                    }
                    window.insert_fingerprints(run, &Vec::from_iter((run.first..=run.last).map(|sequence| !sequence)));
                }
                match action {
                    0 => window.halve_runs([]),
                    1 => window.halve_fingerprints(),
                    2 => {
                        let mut encoded = Vec::new();
                        window.encode(2, &mut encoded);
                        window = DotWindow::decode(&mut Reader::new(&encoded)).unwrap();
                    }
                    _ => {}
                }
                has_forgotten |= action <= 2;
                for sequence in 1..310 {
                    match window.find_dot(sequence) {
                        DotState::Applied { fingerprint } => {
                            assert!(applied.contains(&sequence));
                            assert!(fingerprint.map_or(has_forgotten, |fingerprint| fingerprint == !sequence));
                        }
                        DotState::Unused { .. } => assert!(!applied.contains(&sequence)),
                        DotState::Forgotten => assert!(has_forgotten),
                    }
                }
            }
        }
    }
}
