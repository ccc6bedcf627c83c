//! The event hashes of a small tally.

use std::ops::Deref;

const INLINE_CAPACITY: usize = 2;
/// The heap capacity grows in steps of this many hashes, so most insertions do not reach the allocator.
const CAPACITY_STEP: usize = 4;

/// At most 255 ascending hashes, in 24 bytes plus an allocation for more than `INLINE_CAPACITY`.
///
/// Unused elements are zero and the capacity depends only on the length, so equal lists have equal representations.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum EventList {
    Inline { length: u8, hashes: [u64; INLINE_CAPACITY] },
    Heap { length: u8, hashes: Box<[u64]> },
}

impl Default for EventList {
    fn default() -> EventList {
        EventList::Inline { length: 0, hashes: [0; INLINE_CAPACITY] }
    }
}

impl EventList {
    /// `source` is ascending.
    pub fn from_sorted(source: impl ExactSizeIterator<Item = u64>) -> EventList {
        let length = u8::try_from(source.len()).expect("an event list has at most 255 hashes");
        let mut list = match source.len() {
            0..=INLINE_CAPACITY => EventList::Inline { length, hashes: [0; INLINE_CAPACITY] },
            count => EventList::Heap { length, hashes: vec![0; count.next_multiple_of(CAPACITY_STEP)].into() },
        };
        list.get_parts_mut().1.iter_mut().zip(source).for_each(|(target, hash)| *target = hash);
        list
    }

    #[inline]
    fn get_parts_mut(&mut self) -> (&mut u8, &mut [u64]) {
        match self {
            EventList::Inline { length, hashes } => (length, hashes),
            EventList::Heap { length, hashes } => (length, hashes),
        }
    }

    /// `hash` must be absent.
    #[inline]
    pub fn insert(&mut self, hash: u64) {
        let (index, end) = (self.partition_point(|&other| other < hash), self.len());
        if end == self.get_parts_mut().1.len() {
            let mut hashes = Vec::with_capacity((end + 1).next_multiple_of(CAPACITY_STEP));
            hashes.extend_from_slice(self);
            hashes.resize((end + 1).next_multiple_of(CAPACITY_STEP), 0);
            *self = EventList::Heap { length: end as u8, hashes: hashes.into() };
        }
        let (length, hashes) = self.get_parts_mut();
        *length += 1;
        hashes.copy_within(index..end, index + 1);
        hashes[index] = hash;
    }

    /// Returns the allocation, which is empty for an inline list.
    #[inline]
    pub fn get_heap_hashes(&self) -> &[u64] {
        if let EventList::Heap { hashes, .. } = self { hashes } else { &[] }
    }
}

impl Deref for EventList {
    type Target = [u64];

    #[inline]
    fn deref(&self) -> &[u64] {
        match self {
            EventList::Inline { length, hashes } => &hashes[..usize::from(*length)],
            EventList::Heap { length, hashes } => &hashes[..usize::from(*length)],
        }
    }
}
