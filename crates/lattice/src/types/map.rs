//! A map from byte strings to lattices.

use latchdb_encoding::put_bytes;
use triomphe::Arc;

use crate::lattice::get_arc_size;
use crate::member::hash_member;
use crate::pieces::{PieceWriter, Position, Split};
use crate::trie::{Descent, Entry, Trie};
use crate::{Lattice, Member};

/// A map whose values are joined member by member. A member is present exactly when its value is not bottom.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Map<V: Lattice> {
    entries: Arc<Trie<MapEntry<V>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct MapEntry<V> {
    hash: u64,
    member: Member,
    value: V,
}

impl<V: Lattice> Entry for MapEntry<V> {
    const LEAF_CAPACITY: usize = 32;

    fn get_hash(&self) -> u64 {
        self.hash
    }

    fn get_key(&self) -> &[u8] {
        &self.member
    }

    fn get_heap_size(&self) -> usize {
        self.member.get_heap_size() + self.value.get_heap_size()
    }
}

impl<V: Lattice> Map<V> {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    #[inline]
    pub fn get(&self, member: &[u8]) -> Option<&V> {
        self.entries.get(hash_member(member), member).map(|entry| &entry.value)
    }

    /// Yields the members in canonical order, which is that of their hashes.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &V)> {
        self.entries.iter().map(|entry| (&*entry.member, &entry.value))
    }

    pub(crate) fn iter_from(&self, start: Position) -> impl Iterator<Item = (Position, &Member, &V)> {
        self.entries.iter_from(start).map(|(position, entry)| (position, &entry.member, &entry.value))
    }

    /// Calls `raise_value` with the value of `member`, which is bottom if absent. `raise_value` must not lower the
    /// value, and returns whether it changed it. Returns that result.
    #[inline]
    pub fn update(&mut self, member: &[u8], raise_value: impl FnOnce(&mut V) -> bool) -> bool {
        let hash = hash_member(member);
        let mut is_changed = false;
        Arc::make_mut(&mut self.entries).upsert(hash, member, |entry| match entry {
            Some(entry) => {
                is_changed = raise_value(&mut entry.value);
                None
            }
            None => {
                let mut value = V::default();
                is_changed = raise_value(&mut value);
                (!value.is_bottom()).then(|| MapEntry { hash, member: member.into(), value })
            }
        });
        is_changed
    }

    #[inline]
    pub(crate) fn begin_descent(&self, member: &[u8]) -> Descent<'_, MapEntry<V>> {
        self.entries.begin_descent(hash_member(member))
    }

    /// Calls [`Trie::release_leaf`], and returns the values of the leaf.
    pub(crate) fn release_leaf(&mut self) -> Option<impl Iterator<Item = V> + use<V>> {
        Some(Arc::get_mut(&mut self.entries)?.release_leaf()?.into_iter().map(|entry| entry.value))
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
        self.entries.write_entries(writer, |writer, entry| {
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

    fn get_heap_size(&self) -> usize {
        get_arc_size::<Trie<MapEntry<V>>>() + self.entries.get_heap_size()
    }
}
