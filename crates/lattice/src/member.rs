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

impl Member {
    /// Returns the zero-padded bytes and then the length, which compare like the member without a call to `memcmp`.
    #[inline]
    fn get_inline_words(&self) -> Option<(u128, u64)> {
        let Storage::Inline { length, bytes } = &self.0 else { return None };
        let last_word = u64::from_be_bytes(*bytes.last_chunk()?) << 8 | u64::from(*length);
        Some((u128::from_be_bytes(*bytes.first_chunk()?), last_word))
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
        match (self.get_inline_words(), other.get_inline_words()) {
            (Some(left), Some(right)) => left.cmp(&right),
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
