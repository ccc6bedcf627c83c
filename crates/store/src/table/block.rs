//! Zero-initialized arrays of plain data.

use std::ops::{Deref, DerefMut};

use allocator_api2::boxed::Box;
use bytemuck::Pod;

use super::allocator::{BLOCK_BYTES, BlockAllocator};

/// A fixed-length array of `T`.
pub struct Block<T: Pod>(Box<[T], BlockAllocator>);

impl<T: Pod> Block<T> {
    /// The number of elements in a full block.
    pub const FULL_LENGTH: usize = BLOCK_BYTES / size_of::<T>();

    pub fn new(length: usize) -> Block<T> {
        // SAFETY: zeroed memory is a valid value of every `Pod` type.
        Block(unsafe { Box::new_zeroed_slice_in(length, BlockAllocator).assume_init() })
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
        &self.0
    }
}

impl<T: Pod> DerefMut for Block<T> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [T] {
        &mut self.0
    }
}
