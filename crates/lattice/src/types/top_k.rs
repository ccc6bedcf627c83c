//! The best scores of a bounded number of members.

use std::cmp::Reverse;
use std::sync::Arc;

use latchdb_encoding::{Reader, put_bytes, put_signed};

use crate::checksum::{combine_words, require_integrity};
use crate::decode::{DecodeError, read_list};
use crate::lattice::get_arc_size;
use crate::member::hash_member;
use crate::pieces::{PieceWriter, Split};
use crate::{Lattice, Member};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RankedMember {
    pub member: Member,
    pub score: i64,
    checksum: u32,
}

impl RankedMember {
    fn compute_checksum(member: &[u8], score: i64) -> u32 {
        combine_words([hash_member(member), score as u64]) as u32
    }

    fn verify_checksum(&self) {
        require_integrity(self.checksum == RankedMember::compute_checksum(&self.member, self.score));
    }
}

/// The members with the highest best scores; of equal scores, the lesser member ranks first.
///
/// The parameter is the number of members kept. A score that enters the ranking takes time linear in it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TopK(Arc<State>);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct State {
    /// In rank order, with each member at most once.
    entries: Vec<RankedMember>,
    members_heap_size: usize,
}

impl TopK {
    /// Verifies the entries, and returns them in rank order.
    pub fn get_entries(&self) -> &[RankedMember] {
        self.0.entries.iter().for_each(RankedMember::verify_checksum);
        &self.0.entries
    }

    pub fn count_entries(&self) -> usize {
        self.0.entries.len()
    }

    /// Returns the index at which the score enters the ranking, or `None` if it changes nothing.
    fn find_insertion_index(&self, member: &[u8], score: i64, capacity: u32) -> Option<usize> {
        let entries = &self.0.entries;
        let index = entries.partition_point(|entry| (Reverse(entry.score), &*entry.member) <= (Reverse(score), member));
        entries[index.saturating_sub(1)..].iter().take(2).for_each(RankedMember::verify_checksum);
        let find_better_entry = || entries[..index].iter().find(|entry| *entry.member == *member);
        (index < capacity as usize && find_better_entry().inspect(|entry| entry.verify_checksum()).is_none())
            .then_some(index)
    }

    /// Returns whether [`insert`](TopK::insert) would change nothing.
    pub fn contains(&self, member: &[u8], score: i64, capacity: u32) -> bool {
        self.find_insertion_index(member, score, capacity).is_none()
    }

    /// Joins one score of `member`; returns whether `self` changed.
    pub fn insert(&mut self, member: &[u8], score: i64, capacity: u32) -> bool {
        let Some(index) = self.find_insertion_index(member, score, capacity) else { return false };
        let State { entries, members_heap_size } = Arc::make_mut(&mut self.0);
        let old_index = (index..entries.len()).find(|&old_index| *entries[old_index].member == *member);
        if let Some(removed_index) = old_index.or((entries.len() >= capacity as usize).then(|| entries.len() - 1)) {
            entries[removed_index].verify_checksum();
            *members_heap_size -= entries.remove(removed_index).member.get_heap_size();
        }
        let checksum = RankedMember::compute_checksum(member, score);
        entries.insert(index, RankedMember { member: member.into(), score, checksum });
        *members_heap_size += entries[index].member.get_heap_size();
        true
    }

    pub(crate) fn decode(input: &mut Reader<'_>, capacity: u32) -> Result<TopK, DecodeError> {
        let mut top = TopK::default();
        read_list(input, |input| {
            top.insert(
                input.read_bytes().ok_or(DecodeError::Malformed)?,
                input.read_signed().ok_or(DecodeError::Malformed)?,
                capacity,
            );
            Ok(())
        })?;
        Ok(top)
    }
}

impl Split for TopK {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        writer.write_slice(&self.0.entries, |writer, _, entry| {
            entry.verify_checksum();
            put_bytes(writer.output, &entry.member);
            put_signed(writer.output, entry.score);
            true
        })
    }
}

impl Lattice for TopK {
    type Parameters = u32;

    fn join_with(&mut self, other: &TopK, &capacity: &u32) -> bool {
        let entries = other.get_entries().iter();
        entries.fold(false, |is_changed, entry| self.insert(&entry.member, entry.score, capacity) | is_changed)
    }

    fn is_bottom(&self) -> bool {
        self.0.entries.is_empty()
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        self.count_entries() as u64
    }

    fn get_heap_size(&self) -> usize {
        get_arc_size::<State>() + size_of_val(self.0.entries.as_slice()) + self.0.members_heap_size
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn changed_score_is_detected_before_it_is_read_or_displaced() {
        let mut top = TopK::default();
        (0..10).for_each(|score| _ = top.insert(&[score], score.into(), 10));
        Arc::make_mut(&mut top.0).entries[9].score ^= 1;
        assert!(is_corruption_reported(|| top.get_entries()));
        assert!(is_corruption_reported(|| top.contains(b"ada", 0, 10)));
        assert!(is_corruption_reported(|| top.insert(b"ada", 20, 10)));
    }
}
