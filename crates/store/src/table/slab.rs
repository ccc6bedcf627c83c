//! A stack that grows without copying more than one chunk.

use std::ops::{Index, IndexMut};

use allocator_api2::vec::Vec as Chunk;

use super::allocator::{BLOCK_BYTES, BlockAllocator};

pub struct Slab<T> {
    /// Every chunk but the last is full.
    chunks: Vec<Chunk<T, BlockAllocator>>,
}

impl<T> Default for Slab<T> {
    fn default() -> Slab<T> {
        Slab { chunks: Vec::new() }
    }
}

impl<T> Slab<T> {
    const CHUNK_LENGTH: usize = BLOCK_BYTES / size_of::<T>();

    pub fn get_length(&self) -> usize {
        self.chunks.last().map_or(0, |chunk| (self.chunks.len() - 1) * Self::CHUNK_LENGTH + chunk.len())
    }

    #[inline(always)]
    pub fn get(&self, index: u32) -> Option<&T> {
        self.chunks.get(index as usize / Self::CHUNK_LENGTH)?.get(index as usize % Self::CHUNK_LENGTH)
    }

    /// Appends `element` and returns its index.
    #[inline]
    pub fn push(&mut self, element: T) -> u32 {
        let index = u32::try_from(self.get_length()).expect("a slab has fewer than 2^32 elements");
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < Self::CHUNK_LENGTH => chunk.push(element),
            _ => {
                // The first chunk doubles until it is full-size, so that a small slab stays small.
                let capacity = if index == 0 { 1 } else { Self::CHUNK_LENGTH };
                self.chunks.push_mut(Chunk::with_capacity_in(capacity, BlockAllocator)).push(element);
            }
        }
        index
    }

    /// Keeps a chunk that it empties, so that alternating `push` and `pop` never allocate repeatedly.
    pub fn pop(&mut self) -> Option<T> {
        self.chunks.pop_if(|chunk| chunk.is_empty());
        self.chunks.last_mut()?.pop()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.get_length() * size_of::<T>()
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        &self.chunks[index as usize / Slab::<T>::CHUNK_LENGTH][index as usize % Slab::<T>::CHUNK_LENGTH]
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.chunks[index as usize / Slab::<T>::CHUNK_LENGTH][index as usize % Slab::<T>::CHUNK_LENGTH]
    }
}
