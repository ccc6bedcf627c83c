//! A multiset of the scores of a map, which counts those above a score. See `journal/live-standings.md`.
//!
//! Each chunk has one range of scores. A change is only appended to its chunk, which merges many at once.

use triomphe::Arc;

use crate::checksum::{combine_words, require_integrity, sum_words};
use crate::lattice::get_arc_size;

/// A chunk with more runs is split, and one with fewer than `MIN_RUN_COUNT` is merged with a neighbor.
const MAX_RUN_COUNT: usize = 1024;
const MIN_RUN_COUNT: usize = MAX_RUN_COUNT / 4;
const CHANGE_CAPACITY: usize = 64;

/// A number of equal scores, which is negative in a removal.
#[derive(Clone, Copy, Debug)]
#[repr(C, packed(4))]
struct Run {
    score: i64,
    count: i32,
}

impl Run {
    /// It is linear in `count`, so a sum of checksums does not change when runs are combined.
    fn compute_checksum(&self) -> u64 {
        (combine_words([self.score as u64]) | 1).wrapping_mul(self.count as u64)
    }
}

fn sum_counts<'a>(runs: impl IntoIterator<Item = &'a Run>) -> i32 {
    runs.into_iter().fold(0, |sum, run| sum.wrapping_add(run.count))
}

/// Returns the nonzero sum of `runs` and `changes` for each score, ascending. `runs` is ascending and has distinct scores.
fn merge_runs(runs: &[Run], changes: &mut [Run]) -> Vec<Run> {
    changes.sort_unstable_by_key(|change| change.score);
    let (mut merged, mut remaining) = (Vec::with_capacity(runs.len() + changes.len()), runs);
    for equal_changes in changes.chunk_by(|left, right| { left.score } == { right.score }) {
        let score = equal_changes[0].score;
        let (lower, others) = remaining.split_at(remaining.iter().take_while(|run| { run.score } < score).count());
        let (equal, higher) = others.split_at(usize::from(others.first().is_some_and(|run| { run.score } == score)));
        merged.extend_from_slice(lower);
        let count = sum_counts(equal.iter().chain(equal_changes));
        merged.extend((count != 0).then_some(Run { score, count }));
        remaining = higher;
    }
    merged.extend_from_slice(remaining);
    merged
}

#[derive(Clone, Debug)]
struct Chunk {
    /// The inclusive range of its scores.
    bounds: (i64, i64),
    runs: Arc<[Run]>,
    /// What `runs` lacks, in any order.
    changes: Vec<Run>,
    /// The sum of the checksums of `runs` and `changes`. A change adjusts it, so a wrong one stays wrong.
    checksum: u64,
}

impl Chunk {
    fn new(bounds: (i64, i64), runs: &[Run]) -> Chunk {
        let checksum = sum_words(runs.iter().map(Run::compute_checksum));
        Chunk { bounds, runs: runs.into(), changes: Vec::new(), checksum }
    }

    fn count_scores_above(&self, score: i64) -> i32 {
        let (checksum, count) = self.runs.iter().chain(&self.changes).fold((0, 0), |(checksum, count), run| {
            let added_count = if { run.score } > score { run.count } else { 0 };
            (run.compute_checksum().wrapping_add(checksum), added_count.wrapping_add(count))
        });
        require_integrity(checksum == self.checksum);
        count
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ScoreCounts {
    /// In ascending order. Their bounds cover every score.
    chunks: Vec<Chunk>,
    /// The upper bound and the number of scores of each chunk, so that an operation reads only one chunk.
    upper_bounds: Vec<i64>,
    score_counts: Vec<i32>,
    /// The sum of `score_counts`.
    score_count: i32,
    /// The total length of `Chunk::runs`.
    run_count: usize,
}

impl Default for ScoreCounts {
    fn default() -> ScoreCounts {
        let chunks = vec![Chunk::new((i64::MIN, i64::MAX), &[])];
        ScoreCounts { chunks, upper_bounds: vec![i64::MAX], score_counts: vec![0], score_count: 0, run_count: 0 }
    }
}

impl ScoreCounts {
    /// Replaces one occurrence of `old_score`, which must have one, or adds `score`.
    pub fn replace_score(&mut self, old_score: Option<i64>, score: i64) {
        old_score.inspect(|&score| self.append_change(Run { score, count: -1 }));
        self.append_change(Run { score, count: 1 });
    }

    #[inline]
    fn append_change(&mut self, change: Run) {
        let index = self.find_chunk_index(change.score);
        let chunk = &mut self.chunks[index];
        // Reading the change back from `changes` would wait for the cache miss of its store.
        chunk.checksum = chunk.checksum.wrapping_add(change.compute_checksum());
        chunk.changes.push(change);
        self.score_counts[index] += change.count;
        self.score_count += change.count;
        if chunk.changes.len() == CHANGE_CAPACITY {
            self.merge_changes(index);
        }
    }

    #[inline]
    fn find_chunk_index(&self, score: i64) -> usize {
        let index = self.upper_bounds.partition_point(|&bound| bound < score);
        require_integrity(
            self.chunks.get(index).is_some_and(|chunk| (chunk.bounds.0..=chunk.bounds.1).contains(&score)),
        );
        index
    }

    #[inline(never)]
    fn merge_changes(&mut self, index: usize) {
        let chunk = &mut self.chunks[index];
        let runs = merge_runs(&chunk.runs, &mut chunk.changes);
        self.run_count = self.run_count + runs.len() - chunk.runs.len();
        chunk.runs = runs.as_slice().into();
        chunk.changes.clear();
        if runs.len() > MAX_RUN_COUNT {
            self.divide_chunks(index..index + 1);
        } else if runs.len() < MIN_RUN_COUNT && self.chunks.len() > 1 {
            let first_index = index.min(self.chunks.len() - 2);
            self.divide_chunks(first_index..first_index + 2);
        }
    }

    /// Replaces the chunks at `indexes` by the fewest of equal size that hold their scores.
    #[cold]
    fn divide_chunks(&mut self, indexes: std::ops::Range<usize>) {
        let old_chunks = &mut self.chunks[indexes.clone()];
        let runs = Vec::from_iter(old_chunks.iter_mut().flat_map(|chunk| merge_runs(&chunk.runs, &mut chunk.changes)));
        let (mut lower_bound, last_bound) = (old_chunks[0].bounds.0, old_chunks[old_chunks.len() - 1].bounds.1);
        require_integrity(last_bound == self.upper_bounds[indexes.end - 1]);
        let chunk_count = runs.len().div_ceil(MAX_RUN_COUNT).max(1);
        let chunks = Vec::from_iter((0..chunk_count).map(|index| {
            let (start, end) = (runs.len() * index / chunk_count, runs.len() * (index + 1) / chunk_count);
            let upper_bound = runs.get(end).map_or(last_bound, |next| next.score.wrapping_sub(1));
            Chunk::new(
                (std::mem::replace(&mut lower_bound, upper_bound.wrapping_add(1)), upper_bound),
                &runs[start..end],
            )
        }));
        let sum_checksums = |chunks: &[Chunk]| sum_words(chunks.iter().map(|chunk| chunk.checksum));
        require_integrity(sum_checksums(old_chunks) == sum_checksums(&chunks));
        self.run_count = self.run_count + runs.len() - old_chunks.iter().map(|chunk| chunk.runs.len()).sum::<usize>();
        self.upper_bounds.splice(indexes.clone(), chunks.iter().map(|chunk| chunk.bounds.1));
        self.score_counts.splice(indexes.clone(), chunks.iter().map(|chunk| sum_counts(chunk.runs.iter())));
        self.chunks.splice(indexes, chunks);
    }

    pub fn count_scores_above(&self, score: i64) -> usize {
        let index = self.find_chunk_index(score);
        let (earlier, later) = self.score_counts.split_at(index + 1);
        let [earlier_count, later_count] =
            [earlier, later].map(|counts| counts.iter().copied().fold(0, i32::wrapping_add));
        require_integrity(earlier_count.wrapping_add(later_count) == self.score_count);
        (later_count + self.chunks[index].count_scores_above(score)) as usize
    }

    pub fn get_heap_size(&self) -> usize {
        let chunk_size = size_of::<(Chunk, i64, i32)>() + get_arc_size::<[Run; CHANGE_CAPACITY]>();
        self.chunks.len() * chunk_size + self.run_count * size_of::<Run>()
    }

    /// Frees one chunk, and returns whether there was one. The multiset may only be dropped afterwards.
    pub fn release_chunk(&mut self) -> bool {
        self.chunks.pop().is_some()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn change_that_could_alter_a_count_is_detected() {
        let corruptions: [fn(&mut ScoreCounts); 6] = [
            |counts| Arc::get_mut(&mut counts.chunks[0].runs).unwrap()[100].score ^= 1,
            |counts| Arc::get_mut(&mut counts.chunks[0].runs).unwrap()[100].count ^= 1 << 31,
            |counts| counts.upper_bounds[0] = 0,
            |counts| counts.score_counts[2] ^= 1,
            |counts| counts.chunks[0].changes[0].score ^= 1,
            |counts| {
                counts.chunks[0].changes[0].score ^= 1 << 63;
                counts.merge_changes(0);
            },
        ];
        for corrupt_counts in corruptions {
            let mut counts = ScoreCounts::default();
            (0..2000).chain([7]).for_each(|score| counts.replace_score(None, score));
            assert_eq!(counts.count_scores_above(100), 1899);
            corrupt_counts(&mut counts);
            assert!(is_corruption_reported(|| counts.count_scores_above(100)));
        }
    }

    #[test]
    fn division_does_not_copy_a_changed_upper_bound() {
        let mut counts = ScoreCounts::default();
        (0..2000).for_each(|score| counts.replace_score(None, score));
        let upper_bound = counts.upper_bounds[0];
        counts.chunks[0].bounds.1 += 8;
        assert!(is_corruption_reported(|| {
            counts.divide_chunks(0..1);
            counts.count_scores_above(upper_bound + 4)
        }));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16))]

        #[test]
        fn matches_a_list_of_rising_scores_within_its_memory_bound(
            updates in prop::collection::vec((0..4000usize, 1..1_000_000i64), 30_000),
            max_increment in prop::sample::select(vec![1, 20, 1_000_000]),
        ) {
            let (mut counts, mut scores, mut clones) = (ScoreCounts::default(), vec![None; 4000], Vec::new());
            for (index, (member, number)) in updates.into_iter().enumerate() {
                let score = scores[member].unwrap_or(-3) + 1 + number % max_increment;
                counts.replace_score(scores[member].replace(score), score);
                if index % 999 == 0 {
                    clones.push((counts.clone(), Vec::from_iter(scores.iter().flatten().copied())));
                }
            }
            for (counts, scores) in clones {
                assert!(counts.get_heap_size() <= 2048 + 32 * scores.len());
                assert_eq!(counts.run_count, counts.chunks.iter().map(|chunk| chunk.runs.len()).sum::<usize>());
                for bound in scores.iter().step_by(97).flat_map(|&score| [score - 1, score]).chain([i64::MIN, i64::MAX]) {
                    assert_eq!(counts.count_scores_above(bound), scores.iter().filter(|&&score| score > bound).count());
                }
            }
        }
    }
}
