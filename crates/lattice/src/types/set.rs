//! A grow-only set of byte strings.

use latchdb_encoding::Reader;

use super::map::MapEntry;
use crate::decode::{DecodeError, read_list};
use crate::lattice::Stamp;
use crate::pieces::{PieceWriter, Position, Split};
use crate::trie::Descent;
use crate::{Lattice, Map, Member};

/// A set of byte strings, joined by union.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Set(Map<Presence>);

/// The lattice `false < true`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Presence(bool);

impl Lattice for Presence {
    type Parameters = ();

    fn join_with(&mut self, other: &Presence, _: &()) -> bool {
        other.0 && !std::mem::replace(&mut self.0, true)
    }

    fn is_bottom(&self) -> bool {
        !self.0
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        self.0.into()
    }

    fn get_heap_size(&self) -> usize {
        0
    }
}

impl Split for Presence {
    fn write_piece(&self, _: &mut PieceWriter<'_>) -> bool {
        true
    }
}

impl Set {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether `member` was absent.
    pub fn insert(&mut self, member: &[u8]) -> bool {
        self.0.update(member, |presence| presence.join(&Presence(true)))
    }

    pub fn contains(&self, member: &[u8]) -> bool {
        self.0.get(member).is_some()
    }

    /// Yields the members in canonical order, which is that of their hashes.
    pub fn iter(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(|(member, _)| member)
    }

    pub(crate) fn preload_members(&self, start: Position, member_count: usize) {
        self.0.preload_members(start, member_count);
    }

    pub(crate) fn iter_from(&self, start: Position) -> impl Iterator<Item = (Position, &Member)> {
        self.0.iter_from(start).map(|(position, member, _)| (position, member))
    }

    #[inline]
    pub(crate) fn begin_descent(&self, member: &[u8]) -> Descent<'_, MapEntry<Presence>> {
        self.0.begin_descent(member)
    }

    /// Calls [`Map::release_leaf`], and returns whether there was a leaf.
    pub(crate) fn release_leaf(&mut self) -> bool {
        self.0.release_leaf().is_some()
    }

    pub(crate) fn decode(input: &mut Reader<'_>) -> Result<Set, DecodeError> {
        let mut set = Set::default();
        read_list(input, |input| {
            input.read_bytes().ok_or(DecodeError::Malformed).map(|member| _ = set.insert(member))
        })?;
        Ok(set)
    }
}

impl Split for Set {
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool {
        self.0.write_piece(writer)
    }
}

impl Lattice for Set {
    type Parameters = ();

    fn join_with(&mut self, other: &Set, _: &()) -> bool {
        self.0.join(&other.0)
    }

    fn is_bottom(&self) -> bool {
        self.is_empty()
    }

    #[inline]
    fn set_stamp(&mut self, stamp: Stamp) {
        self.0.set_stamp(stamp);
    }

    #[inline]
    fn compute_checksum(&self) -> u64 {
        self.0.compute_checksum()
    }

    fn get_heap_size(&self) -> usize {
        self.0.get_heap_size()
    }
}
