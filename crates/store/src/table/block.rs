//! Zero-initialized memory blocks. Full-size blocks are backed by a huge page where the system allows it.

use std::ops::{Deref, DerefMut};
use std::ptr::NonNull;

use bytemuck::Pod;

use super::huge_page::{HUGE_PAGE_BYTES, HugePage};

/// The size of a full block.
pub const BLOCK_BYTES: usize = HUGE_PAGE_BYTES;

/// A fixed-length array of `T`.
pub struct Block<T: Pod> {
    /// Points into `_owner`, whose memory does not move. Caching it keeps a branch out of every access.
    elements: NonNull<[T]>,
    _owner: Owner<T>,
}

#[expect(dead_code, reason = "the fields only keep the memory allocated")]
enum Owner<T> {
    Heap(Vec<T>),
    Page(HugePage),
}

// SAFETY: a block exclusively owns the plain data that `elements` points to.
unsafe impl<T: Pod> Send for Block<T> {}
// SAFETY: a shared reference to a block gives only read access.
unsafe impl<T: Pod> Sync for Block<T> {}

impl<T: Pod> Block<T> {
    /// The number of elements in a full block.
    pub const FULL_LENGTH: usize = BLOCK_BYTES / size_of::<T>();

    pub fn new(length: usize) -> Block<T> {
        if length == Self::FULL_LENGTH
            && let Some(mut page) = HugePage::allocate()
        {
            let elements = NonNull::from(bytemuck::cast_slice_mut(page.get_bytes_mut()));
            return Block { elements, _owner: Owner::Page(page) };
        }
        let mut vector = vec![T::zeroed(); length];
        Block { elements: NonNull::from(vector.as_mut_slice()), _owner: Owner::Heap(vector) }
    }

    /// Replaces the block with one of `length` elements that starts with the same content.
    pub fn grow(&mut self, length: usize) {
        let mut grown = Block::new(length);
        grown[..self.len()].copy_from_slice(self);
        *self = grown;
    }
}

impl<T: Pod> Deref for Block<T> {
    type Target = [T];

    #[inline(always)]
    fn deref(&self) -> &[T] {
        // SAFETY: `_owner` keeps the initialized memory alive, and nothing else accesses it.
        unsafe { self.elements.as_ref() }
    }
}

impl<T: Pod> DerefMut for Block<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        // SAFETY: as in `deref`; `&mut self` makes the access exclusive.
        unsafe { self.elements.as_mut() }
    }
}
