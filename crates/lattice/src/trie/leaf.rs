//! The entries of one leaf, in a single reference-counted allocation.

use std::mem::take;
use std::ops::{Deref, Range};

use triomphe::Arc;

use super::Entry;
use crate::checksum::require_integrity;
use crate::lattice::{Stamp, UNKNOWN_STAMP, get_address_range};

/// A copy-on-write vector. Unlike `Arc<Vec<E>>`, it reaches its elements with one cache miss.
#[derive(Clone)]
pub struct Leaf<E> {
    /// The entries, followed by default values as spare capacity. `None` has no capacity.
    elements: Option<Arc<[E]>>,
    length: u16,
    /// The XOR of `length` and of `get_parity` for each entry.
    parity: u16,
    pub stamp: Stamp,
}

impl<E> Default for Leaf<E> {
    fn default() -> Leaf<E> {
        Leaf { elements: None, length: 0, parity: 0, stamp: UNKNOWN_STAMP }
    }
}

/// Any flipped bit in `checksum` changes the result.
#[inline(always)]
fn get_parity<E: Entry>(checksum: u64) -> u16 {
    let halves = checksum ^ checksum >> 32;
    if E::NEEDS_LEAF_PARITY { (halves ^ halves >> 16) as u16 } else { 0 }
}

#[inline(always)]
fn compute_parity<E: Entry>(entries: &[E]) -> u16 {
    entries.len() as u16 ^ get_parity::<E>(entries.iter().fold(0, |checksum, entry| checksum ^ entry.get_checksum()))
}

impl<E: Entry> Leaf<E> {
    /// Returns the entries, after verifying the parity.
    #[inline]
    pub fn get_verified_entries(&self) -> &[E] {
        require_integrity(self.parity == compute_parity(self));
        self
    }

    /// `difference` is the XOR of the old and the new checksum of an entry that was changed in place.
    #[inline]
    pub fn adjust_parity(&mut self, difference: u64) {
        self.parity ^= get_parity::<E>(difference);
    }

    fn set_length(&mut self, length: usize) {
        self.parity ^= std::mem::replace(&mut self.length, length as u16) ^ self.length;
    }

    /// Moves the verified `entries` to a new leaf that has space for `spare_count` more.
    pub fn take_entries(entries: &mut [E], spare_count: usize, stamp: Stamp) -> Leaf<E> {
        let (length, parity, capacity) = (entries.len() as u16, compute_parity(entries), entries.len() + spare_count);
        let elements = (0..capacity).map(|index| entries.get_mut(index).map(take).unwrap_or_default());
        Leaf { elements: (capacity > 0).then(|| elements.collect()), length, parity, stamp }
    }

    pub fn is_shared(&self) -> bool {
        self.elements.as_ref().is_some_and(|elements| !elements.is_unique())
    }

    /// Returns the entries and the spare capacity, after copying them if a clone shares them.
    #[inline]
    fn get_elements_mut(&mut self) -> &mut [E] {
        let Some(elements) = &mut self.elements else { return &mut [] };
        if !elements.is_unique() {
            *elements = elements.iter().cloned().collect();
        }
        Arc::get_mut(elements).expect("the elements are not shared")
    }

    #[inline]
    pub fn get_entries_mut(&mut self) -> &mut [E] {
        let length = self.len();
        &mut self.get_elements_mut()[..length]
    }

    fn reallocate_entries(&mut self, spare_count: usize) {
        let stamp = self.stamp;
        *self = Leaf::take_entries(self.get_entries_mut(), spare_count, stamp);
    }

    /// A full leaf grows by an eighth.
    pub fn insert_entry(&mut self, index: usize, entry: E) {
        let length = self.len();
        if length == self.get_elements_mut().len() {
            self.reallocate_entries(length / 8 + 1);
        }
        self.set_length(length + 1);
        self.adjust_parity(entry.get_checksum());
        let entries = self.get_entries_mut();
        entries[length] = entry;
        entries[index..].rotate_right(1);
    }

    pub fn remove_entry(&mut self, index: usize) -> E {
        let entries = self.get_entries_mut();
        let entry = take(&mut entries[index]);
        entries[index..].rotate_left(1);
        self.set_length(self.len() - 1);
        self.adjust_parity(entry.get_checksum());
        if self.len() + self.len() / 8 + 1 < self.get_elements_mut().len() {
            self.reallocate_entries(0);
        }
        entry
    }

    /// Returns memory next to the reference count, which every modification reads.
    #[inline]
    pub fn get_header_range(&self) -> Range<*const u8> {
        let range = get_address_range(self);
        range.start..range.end.min(range.start.wrapping_add(1))
    }
}

impl<E> Deref for Leaf<E> {
    type Target = [E];

    #[inline]
    fn deref(&self) -> &[E] {
        self.elements.as_ref().map_or(&[], |elements| &elements[..self.length as usize])
    }
}
