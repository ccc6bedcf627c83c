//! A sorted multiset of the scores of a map, which counts those above a score. See `journal/live-standings.md`.

use arrayvec::ArrayVec;
use triomphe::Arc;

use crate::checksum::{combine_words, require_integrity, sum_words};
use crate::lattice::{get_arc_size, preload_words};

const CHUNK_CAPACITY: usize = 256;

/// The number of changes whose cache misses overlap.
const PENDING_CAPACITY: usize = 32;
const SCORES_PER_CACHE_LINE: usize = 8;

type Chunk = ArrayVec<i64, CHUNK_CAPACITY>;

/// The scores in ascending order, in copy-on-write chunks. No chunk is empty.
#[derive(Clone, Debug, Default)]
pub(crate) struct ScoreCounts {
    chunks: Vec<Arc<Chunk>>,
    /// The last score and the length of each chunk, so that a search reads only one chunk.
    last_scores: Vec<i64>,
    /// A copy of `last_scores`, against which a search verifies its bounds.
    last_score_copies: Vec<i64>,
    lengths: Vec<u16>,
    /// The sum of the scores of each chunk.
    checksums: Vec<u64>,
    /// The sum of `lengths`.
    score_count: usize,
    /// The changes that the chunks lack, each as the old score, if any, and the new one.
    pending: Vec<(Option<i64>, i64)>,
    /// The sum of `compute_change_checksum` over `pending`.
    pending_checksum: u64,
}

fn compute_change_checksum(&(old_score, score): &(Option<i64>, i64)) -> u64 {
    combine_words([old_score.is_some().into(), old_score.unwrap_or(0) as u64, score as u64])
}

fn compute_checksum(chunk: &Chunk) -> u64 {
    sum_words(chunk.iter().map(|&score| score as u64))
}

fn sum_lengths(lengths: &[u16]) -> usize {
    lengths.iter().map(|&length| usize::from(length)).sum()
}

impl ScoreCounts {
    /// Replaces one occurrence of `old_score`, which must have one, or adds `score`.
    pub fn replace_score(&mut self, old_score: Option<i64>, score: i64) {
        let checksum = compute_change_checksum(self.pending.push_mut((old_score, score)));
        self.pending_checksum = self.pending_checksum.wrapping_add(checksum);
        if self.pending.len() == PENDING_CAPACITY {
            self.apply_pending_changes();
        }
    }

    fn get_verified_changes(&self) -> &[(Option<i64>, i64)] {
        require_integrity(self.pending_checksum == sum_words(self.pending.iter().map(compute_change_checksum)));
        &self.pending
    }

    fn apply_pending_changes(&mut self) {
        let changes = ArrayVec::<_, PENDING_CAPACITY>::from_iter(self.get_verified_changes().iter().copied());
        self.pending.clear();
        self.pending_checksum = 0;
        self.preload_chunks(changes.iter().flat_map(|&(old_score, score)| old_score.into_iter().chain([score])));
        for (old_score, score) in changes {
            old_score.inspect(|&old_score| self.remove_score(old_score));
            self.insert_score(score);
        }
    }

    /// Loads the chunks of up to `2 * PENDING_CAPACITY` `scores` into the cache.
    fn preload_chunks(&self, scores: impl Iterator<Item = i64>) {
        let indexes = scores.filter_map(|score| {
            Some(self.last_scores.partition_point(|&last| last < score).min(self.chunks.len().checked_sub(1)?))
        });
        let indexes = ArrayVec::<_, { 2 * PENDING_CAPACITY }>::from_iter(indexes);
        preload_words(&indexes, |&index| self.checksums[index] as usize ^ self.last_score_copies[index] as usize);
        preload_words(&indexes, |&index| self.chunks[index].len() ^ usize::from(self.lengths[index]));
        preload_words(&indexes, |&index| {
            self.chunks[index].iter().step_by(SCORES_PER_CACHE_LINE).fold(0, |sum, score| sum ^ score) as usize
        });
    }

    fn insert_score(&mut self, score: i64) {
        self.score_count += 1;
        if self.chunks.is_empty() {
            return self.insert_chunk(0, Chunk::from_iter([score]));
        }
        let index = self.find_chunk_index(|last| last <= score).min(self.chunks.len() - 1);
        let chunk = Arc::make_mut(&mut self.chunks[index]);
        chunk.insert(chunk.partition_point(|&other| other <= score), score);
        if chunk.is_full() {
            let upper_half = chunk.drain(CHUNK_CAPACITY / 2..).collect();
            self.insert_chunk(index + 1, upper_half);
            self.checksums[index] = self.checksums[index].wrapping_sub(self.checksums[index + 1]);
        }
        self.update_summary(index, score);
    }

    /// Removes one occurrence of `score`, which must have one.
    fn remove_score(&mut self, score: i64) {
        self.score_count -= 1;
        let index = self.find_chunk_index(|last| last < score);
        let chunk = Arc::make_mut(&mut self.chunks[index]);
        chunk.remove(chunk.partition_point(|&other| other <= score) - 1);
        if chunk.is_empty() {
            self.remove_chunk(index);
        } else {
            self.update_summary(index, score.wrapping_neg());
            self.merge_small_chunks(index);
        }
        self.merge_small_chunks(index.saturating_sub(1));
    }

    pub fn count_scores_above(&self, score: i64) -> usize {
        let index = self.find_chunk_index(|last| last <= score);
        let lower_count = self.chunks.get(index).map_or(0, |chunk| chunk.partition_point(|&other| other <= score));
        let [earlier_count, later_count] = [&self.lengths[..index], &self.lengths[index..]].map(sum_lengths);
        require_integrity(earlier_count + later_count == self.score_count);
        self.get_verified_changes().iter().fold(later_count - lower_count, |count, &(old_score, new_score)| {
            count + usize::from(new_score > score) - usize::from(old_score > Some(score))
        })
    }

    /// Returns the number of chunks whose last score satisfies `is_earlier`. Verifies the next chunk, or else the last one.
    fn find_chunk_index(&self, is_earlier: impl Fn(i64) -> bool) -> usize {
        let index = self.last_scores.partition_point(|&last| is_earlier(last));
        if let Some(last_index) = self.chunks.len().checked_sub(1) {
            let earlier_index = index.saturating_sub(1);
            require_integrity(self.last_score_copies[earlier_index] == self.last_scores[earlier_index]);
            self.verify_chunk(index.min(last_index));
        }
        index
    }

    fn verify_chunk(&self, index: usize) {
        let chunk = &self.chunks[index];
        require_integrity(
            self.checksums[index] == compute_checksum(chunk) && chunk.last() == Some(&self.last_scores[index]),
        );
    }

    pub fn get_heap_size(&self) -> usize {
        self.chunks.len() * (get_arc_size::<Chunk>() + size_of::<(Arc<Chunk>, [i64; 2], u16, u64)>())
            + PENDING_CAPACITY * size_of::<(Option<i64>, i64)>()
    }

    /// Frees one chunk, and returns whether there was one. The multiset may only be dropped afterwards.
    pub fn release_chunk(&mut self) -> bool {
        self.chunks.pop().is_some()
    }

    /// Merges the chunk at `index` with the next if they fit in half of one. That bounds the unused memory.
    fn merge_small_chunks(&mut self, index: usize) {
        if self.lengths.get(index..index + 2).is_some_and(|pair| usize::from(pair[0] + pair[1]) <= CHUNK_CAPACITY / 2) {
            (index..index + 2).for_each(|index| self.verify_chunk(index));
            let (next_checksum, next_chunk) = (self.checksums[index + 1], self.remove_chunk(index + 1));
            Arc::make_mut(&mut self.chunks[index]).extend(next_chunk.iter().copied());
            self.update_summary(index, next_checksum as i64);
        }
    }

    fn insert_chunk(&mut self, index: usize, chunk: Chunk) {
        self.last_scores.insert(index, chunk[chunk.len() - 1]);
        self.last_score_copies.insert(index, chunk[chunk.len() - 1]);
        self.lengths.insert(index, chunk.len() as u16);
        self.checksums.insert(index, compute_checksum(&chunk));
        self.chunks.insert(index, Arc::new(chunk));
    }

    fn remove_chunk(&mut self, index: usize) -> Arc<Chunk> {
        self.last_scores.remove(index);
        self.last_score_copies.remove(index);
        self.lengths.remove(index);
        self.checksums.remove(index);
        self.chunks.remove(index)
    }

    /// `added_sum` is the change in the sum of the scores of the chunk at `index`.
    fn update_summary(&mut self, index: usize, added_sum: i64) {
        let chunk = &self.chunks[index];
        (self.last_scores[index], self.lengths[index]) = (chunk[chunk.len() - 1], chunk.len() as u16);
        self.last_score_copies[index] = self.last_scores[index];
        self.checksums[index] = self.checksums[index].wrapping_add_signed(added_sum);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn change_that_could_alter_a_count_is_detected() {
        let corruptions: [fn(&mut ScoreCounts); 4] = [
            |counts| Arc::make_mut(&mut counts.chunks[0])[100] ^= 1,
            |counts| counts.last_scores[0] = 0,
            |counts| counts.lengths[2] ^= 1,
            |counts| counts.pending[0].1 ^= 1,
        ];
        for corrupt_counts in corruptions {
            let mut counts = ScoreCounts::default();
            (0..2000).for_each(|score| counts.replace_score(None, score));
            corrupt_counts(&mut counts);
            assert!(is_corruption_reported(|| counts.count_scores_above(100)));
        }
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
                assert!(counts.chunks.len() <= 2 + 4 * scores.len() / CHUNK_CAPACITY);
                for bound in scores.iter().step_by(97).flat_map(|&score| [score - 1, score]).chain([i64::MIN, i64::MAX]) {
                    assert_eq!(counts.count_scores_above(bound), scores.iter().filter(|&&score| score > bound).count());
                }
            }
        }
    }
}
