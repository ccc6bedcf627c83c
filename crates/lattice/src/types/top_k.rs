//! The best scores of a bounded number of members.

use std::cmp::Reverse;
use std::sync::Arc;

use latchdb_encoding::{Reader, put_bytes, put_signed};

use crate::decode::{DecodeError, read_list};
use crate::lattice::get_arc_size;
use crate::pieces::{PieceWriter, Split};
use crate::{Lattice, Member};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RankedMember {
    pub member: Member,
    pub score: i64,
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
    /// Returns the entries in rank order.
    pub fn get_entries(&self) -> &[RankedMember] {
        &self.0.entries
    }

    /// Returns the index at which the score enters the ranking, or `None` if it changes nothing.
    fn find_insertion_index(&self, member: &[u8], score: i64, capacity: u32) -> Option<usize> {
        let entries = self.get_entries();
        let index = entries.partition_point(|entry| (Reverse(entry.score), &*entry.member) <= (Reverse(score), member));
        (index < capacity as usize && entries[..index].iter().all(|entry| *entry.member != *member)).then_some(index)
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
            *members_heap_size -= entries.remove(removed_index).member.get_heap_size();
        }
        entries.insert(index, RankedMember { member: member.into(), score });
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
        writer.write_slice(self.get_entries(), |writer, _, entry| {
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

    fn get_heap_size(&self) -> usize {
        get_arc_size::<State>() + size_of_val(self.get_entries()) + self.0.members_heap_size
    }
}
