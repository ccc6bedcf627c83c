//! A map from byte strings to lattices.

use latchdb_encoding::put_bytes;
use triomphe::Arc;

use crate::checksum::combine_words;
use crate::lattice::{Stamp, get_arc_size};
use crate::map_index::MapIndex;
use crate::member::hash_member;
use crate::pieces::{PieceWriter, Position, Split};
use crate::score_index::ScoreIndex;
use crate::trie::{Descent, Entry, Trie};
use crate::{Lattice, Member, StandingsLimits};

/// A map whose values are joined member by member. A member is present exactly when its value is not bottom.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Map<V: Lattice> {
    contents: Arc<Contents<V>>,
}

#[derive(Clone, Debug, Default)]
struct Contents<V: Lattice> {
    entries: Trie<MapEntry<V>>,
    /// Follows every change to `entries`, once `index_scores` has created it.
    score_index: Option<Box<MapIndex>>,
}

impl<V: Lattice> PartialEq for Contents<V> {
    fn eq(&self, other: &Contents<V>) -> bool {
        self.entries == other.entries
    }
}

impl<V: Lattice> Eq for Contents<V> {}

#[derive(Clone, Debug, Default)]
pub(crate) struct MapEntry<V> {
    hash: u64,
    member: Member,
    value: V,
    checksum: u32,
}

impl<V: Lattice> MapEntry<V> {
    #[inline]
    fn compute_checksum(&self) -> u32 {
        combine_words([self.hash, self.value.compute_checksum()]) as u32
    }
}

impl<V: Lattice> PartialEq for MapEntry<V> {
    fn eq(&self, other: &MapEntry<V>) -> bool {
        self.member == other.member && self.value == other.value
    }
}

impl<V: Lattice> Eq for MapEntry<V> {}

impl<V: Lattice> Entry for MapEntry<V> {
    const LEAF_CAPACITY: usize = 32;
    const NEEDS_LEAF_PARITY: bool = false;

    fn get_hash(&self) -> u64 {
        self.hash
    }

    fn get_key(&self) -> &[u8] {
        &self.member
    }

    fn get_checksum(&self) -> u64 {
        self.checksum.into()
    }

    #[inline]
    fn is_key_intact(&self) -> bool {
        self.hash == hash_member(&self.member)
    }

    #[inline]
    fn is_value_intact(&self) -> bool {
        self.checksum == self.compute_checksum()
    }

    fn get_heap_size(&self) -> usize {
        self.member.get_heap_size() + self.value.get_heap_size()
    }
}

impl<V: Lattice> Map<V> {
    pub fn len(&self) -> usize {
        self.contents.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.contents.entries.is_empty()
    }

    #[inline]
    pub fn get(&self, member: &[u8]) -> Option<&V> {
        self.contents.entries.get(hash_member(member), member).map(|entry| &entry.value)
    }

    /// Yields the members in canonical order, which is that of their hashes.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &V)> {
        self.contents.entries.iter().map(|entry| (&*entry.member, &entry.value))
    }

    pub(crate) fn iter_from(&self, start: Position) -> impl Iterator<Item = (Position, &Member, &V)> {
        self.contents.entries.iter_from(start).map(|(position, entry)| (position, &entry.member, &entry.value))
    }

    /// See [`Trie::visit_large_entries`].
    pub(crate) fn visit_large_values(
        &self,
        hash: u64,
        entry_count: usize,
        mut visit_value: impl FnMut(&[u8], &V, Stamp),
    ) -> Option<u64> {
        self.contents
            .entries
            .visit_large_entries(hash, entry_count, |entry, stamp| visit_value(&entry.member, &entry.value, stamp))
    }

    pub(crate) fn preload_members(&self, start: Position, member_count: usize) {
        self.contents.entries.preload_entries(start, member_count);
    }

    /// Calls `raise_value` with the value of `member`, which is bottom if absent. `raise_value` must not lower the
    /// value, and returns whether it changed it. Returns that result.
    #[inline]
    pub fn update(&mut self, member: &[u8], raise_value: impl FnOnce(&mut V) -> bool) -> bool {
        let hash = hash_member(member);
        let mut is_changed = false;
        let Contents { entries, score_index } = Arc::make_mut(&mut self.contents);
        let stamp = entries.get_stamp();
        entries.upsert(hash, member, |entry| match entry {
            Some(entry) => {
                let indexed = score_index.as_mut().map(|index| (index, entry.value.get_score()));
                entry.value.set_stamp(stamp);
                is_changed = raise_value(&mut entry.value);
                entry.checksum = entry.compute_checksum();
                if let Some((index, old_score)) = indexed.filter(|&(_, old_score)| entry.value.get_score() != old_score)
                {
                    index.raise_score(&entry.member, Some(old_score), entry.value.get_score());
                }
                None
            }
            None => {
                let mut value = V::default();
                is_changed = raise_value(&mut value);
                let mut entry =
                    (!value.is_bottom()).then(|| MapEntry { hash, member: member.into(), value, checksum: 0 })?;
                entry.checksum = entry.compute_checksum();
                if let Some(index) = score_index {
                    index.raise_score(&entry.member, None, entry.value.get_score());
                }
                Some(entry)
            }
        });
        is_changed
    }

    #[inline]
    pub(crate) fn begin_descent(&self, member: &[u8]) -> Descent<'_, MapEntry<V>> {
        self.contents.entries.begin_descent(hash_member(member))
    }

    /// Returns the index of the scores, if it has every member.
    pub(crate) fn get_score_index(&self) -> Option<&MapIndex> {
        self.contents.score_index.as_deref().filter(|index| index.has_every_member())
    }

    /// Creates the index of the scores unless it exists with `limits`, and adds up to `member_count` missing members to it.
    pub(crate) fn index_scores(&mut self, limits: StandingsLimits, member_count: usize) {
        let index = Arc::make_mut(&mut self.contents).score_index.take().filter(|index| index.get_limits() == limits);
        let mut index = index.unwrap_or_else(|| Box::new(MapIndex::Inline(ScoreIndex::new(limits))));
        if let MapIndex::Inline(index) = &mut *index {
            self.copy_scores(index, member_count);
        }
        Arc::make_mut(&mut self.contents).score_index = Some(index);
    }

    /// Adds up to `member_count` members to `index`, from its backfill position on.
    pub(crate) fn copy_scores(&self, index: &mut ScoreIndex, member_count: usize) {
        let Some(mut members) = index.backfill_position.map(|start| self.iter_from(start)) else { return };
        for (_, member, value) in members.by_ref().take(member_count) {
            index.raise_score(member, Some(value.get_score()), value.get_score());
        }
        index.backfill_position = members.next().map(|(position, ..)| position);
    }

    /// Frees a node of the score index, or else calls [`Trie::release_leaf`] and returns the values of the leaf.
    pub(crate) fn release_leaf(&mut self) -> Option<impl Iterator<Item = V> + use<V>> {
        let Contents { entries, score_index } = Arc::get_mut(&mut self.contents)?;
        let has_released_node = score_index.as_mut().is_some_and(|index| index.release_node());
        let leaf = if has_released_node { Vec::new() } else { entries.release_leaf()? };
        Some(leaf.into_iter().map(|entry| entry.value))
    }

    /// Joins `other` into `self`, with `join_values` as the join of each member's values.
    pub(crate) fn join_by(&mut self, other: &Map<V>, mut join_values: impl FnMut(&mut V, &V) -> bool) -> bool {
        other.iter().fold(false, |is_changed, (member, other_value)| {
            self.update(member, |value| join_values(value, other_value)) | is_changed
        })
    }
}

impl<V: Lattice + Split> Split for Map<V> {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        self.contents.entries.write_entries(writer, |writer, entry| {
            put_bytes(writer.output, &entry.member);
            entry.value.write_piece(writer)
        })
    }
}

impl<V: Lattice> Lattice for Map<V> {
    type Parameters = V::Parameters;

    fn join_with(&mut self, other: &Map<V>, parameters: &V::Parameters) -> bool {
        self.join_by(other, |value, other_value| value.join_with(other_value, parameters))
    }

    fn is_bottom(&self) -> bool {
        self.is_empty()
    }

    #[inline]
    fn set_stamp(&mut self, stamp: Stamp) {
        if self.contents.entries.get_stamp() != stamp {
            Arc::make_mut(&mut self.contents).entries.set_stamp(stamp);
        }
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        self.contents.entries.compute_checksum()
    }

    fn get_heap_size(&self) -> usize {
        let index_size = self.contents.score_index.as_ref().map_or(0, |index| index.get_heap_size());
        get_arc_size::<Contents<V>>() + self.contents.entries.get_heap_size() + index_size
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Max;
    use crate::checksum::is_corruption_reported;

    #[test]
    fn change_of_a_member_or_its_value_is_detected_by_each_operation_that_reads_it() {
        let corruptions: [fn(&mut MapEntry<Max>); 4] = [
            |entry| entry.value = Max::new(6),
            |entry| entry.member = b"501"[..].into(),
            |entry| entry.hash ^= 1,
            |entry| entry.hash ^= 1 << 63,
        ];
        for corrupt_entry in corruptions {
            let mut map = Map::<Max>::default();
            (0..1000).for_each(|number| _ = map.update(number.to_string().as_bytes(), |value| value.raise(7)));
            Arc::make_mut(&mut map.contents).entries.corrupt_entry(hash_member(b"500"), b"500", corrupt_entry);
            assert!(is_corruption_reported(|| map.get(b"500")));
            assert!(is_corruption_reported(|| map.iter().count()));
            assert!(is_corruption_reported(|| map.update(b"500", |value| value.raise(8))));
        }
    }
}
