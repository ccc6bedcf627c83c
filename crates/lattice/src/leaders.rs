//! The members of a map with the highest scores, by descending score and then in byte order.

use std::cmp::Reverse;

use crate::Member;
use crate::checksum::require_integrity;
use crate::member::hash_member;

#[derive(Clone, Debug)]
struct Leader {
    /// Two copies, which a read compares.
    scores: [i64; 2],
    member: Member,
    member_hash: u64,
}

impl Leader {
    #[inline]
    fn get_score(&self) -> i64 {
        require_integrity(self.scores[0] == self.scores[1]);
        self.scores[0]
    }

    fn get_member(&self) -> &Member {
        require_integrity(self.member_hash == hash_member(&self.member));
        &self.member
    }

    #[inline]
    fn is_ahead_of(&self, score: i64, member: &Member) -> bool {
        Reverse(self.get_score()).cmp(&Reverse(score)).then_with(|| self.get_member().cmp(member)).is_lt()
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Leaders(Vec<Leader>);

impl Leaders {
    /// Records a rise of `member` from `old_score`, and keeps up to `max_count` members.
    #[inline]
    pub fn raise_score(&mut self, member: &Member, old_score: Option<i64>, score: i64, max_count: usize) {
        let is_full = self.0.len() == max_count;
        if is_full && self.0.last().is_none_or(|last| last.is_ahead_of(score, member)) {
            return;
        }
        let count_ahead = |score| self.0.partition_point(|leader| leader.is_ahead_of(score, member));
        let (mut old_index, index) = (old_score.map_or(self.0.len(), count_ahead), count_ahead(score));
        if old_index == self.0.len() {
            self.0.truncate(max_count - 1);
            old_index = self.0.len();
            self.0.push(Leader { scores: [score; 2], member: member.clone(), member_hash: hash_member(member) });
        }
        require_integrity(self.0[old_index].member == *member);
        self.0[old_index].scores = [score; 2];
        self.0[index..=old_index].rotate_right(1);
    }

    pub fn iter_scores(&self) -> impl Iterator<Item = i64> {
        self.0.iter().map(Leader::get_score)
    }

    pub fn iter_members(&self) -> impl Iterator<Item = (&[u8], i64)> {
        self.0.iter().map(|leader| (&**leader.get_member(), leader.get_score()))
    }

    pub fn count_scores_above(&self, score: i64) -> usize {
        self.0.partition_point(|leader| leader.get_score() > score)
    }

    pub fn get_heap_size(&self) -> usize {
        size_of_val(self.0.as_slice())
    }

    #[cfg(test)]
    pub fn corrupt_first_score(&mut self) {
        self.0[0].scores[0] ^= 1;
    }
}
