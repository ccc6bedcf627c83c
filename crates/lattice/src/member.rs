//! Byte strings that are cheap to clone.

use std::cmp::Ordering;
use std::fmt;
use std::ops::Deref;
use std::sync::Arc;

use crate::lattice::get_arc_size;

const INLINE_CAPACITY: usize = 22;

/// An immutable byte string. Up to 22 bytes are stored inline, and longer strings are shared between clones.
#[derive(Clone, PartialEq, Eq)]
pub struct Member(Storage);

#[derive(Clone, PartialEq, Eq)]
enum Storage {
    Inline { length: u8, bytes: [u8; INLINE_CAPACITY] },
    Shared(Arc<[u8]>),
}

/// Returns the zero-padded bytes and then the length, which compare without a call to `memcmp`.
#[inline]
fn convert_to_words(bytes: &[u8; INLINE_CAPACITY], length: u8) -> (u128, u64) {
    let (first, last) = bytes.first_chunk().zip(bytes.last_chunk()).expect("INLINE_CAPACITY exceeds 16");
    (u128::from_be_bytes(*first), u64::from_be_bytes(*last) << 8 | u64::from(length))
}

impl Member {
    /// Returns words that compare like the member, except that they are equal for long members with a common prefix.
    #[inline(always)]
    pub(crate) fn get_prefix_words(&self) -> (u128, u64) {
        match &self.0 {
            Storage::Inline { length, bytes } => convert_to_words(bytes, *length),
            Storage::Shared(bytes) => convert_to_words(bytes.first_chunk().expect("a shared member is long"), u8::MAX),
        }
    }

    /// Does what `sorted.binary_search(self)` does, with fewer branches.
    #[inline]
    pub(crate) fn search_slice(&self, sorted: &[Member]) -> Result<usize, usize> {
        let words = self.get_prefix_words();
        let index = sorted.partition_point(|other| {
            let (first, last) = other.get_prefix_words();
            (first < words.0) | (first == words.0) & (last < words.1)
        });
        match sorted.get(index).filter(|other| other.get_prefix_words() == words) {
            None => Err(index),
            Some(other) if other == self => Ok(index),
            Some(_) => sorted.binary_search(self),
        }
    }

    pub(crate) fn get_heap_size(&self) -> usize {
        match &self.0 {
            Storage::Inline { .. } => 0,
            Storage::Shared(bytes) => get_arc_size::<()>() + bytes.len(),
        }
    }
}

/// Returns the hash that orders members. It is part of the canonical encoding, so it has no seed.
#[inline]
pub(crate) fn hash_member(member: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64(member)
}

impl Default for Member {
    #[inline]
    fn default() -> Member {
        Member(Storage::Inline { length: 0, bytes: [0; INLINE_CAPACITY] })
    }
}

impl From<&[u8]> for Member {
    fn from(source: &[u8]) -> Member {
        if source.len() > INLINE_CAPACITY {
            return Member(Storage::Shared(source.into()));
        }
        let mut bytes = [0; INLINE_CAPACITY];
        bytes[..source.len()].copy_from_slice(source);
        Member(Storage::Inline { length: source.len() as u8, bytes })
    }
}

impl Deref for Member {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Shared(bytes) => bytes,
        }
    }
}

impl Ord for Member {
    #[inline]
    fn cmp(&self, other: &Member) -> Ordering {
        match (&self.0, &other.0) {
            (Storage::Inline { .. }, Storage::Inline { .. }) => self.get_prefix_words().cmp(&other.get_prefix_words()),
            _ => (**self).cmp(other),
        }
    }
}

impl PartialOrd for Member {
    #[inline]
    fn partial_cmp(&self, other: &Member) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Debug for Member {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\"", self.escape_ascii())
    }
}
