//! An append-only array that grows without copying more than one chunk.

use std::ops::{Index, IndexMut};

const CHUNK_LENGTH: usize = 4096;

pub struct Slab<T> {
    /// Every chunk but the last is full, and none is empty.
    chunks: Vec<Vec<T>>,
}

impl<T> Default for Slab<T> {
    fn default() -> Slab<T> {
        Slab { chunks: Vec::new() }
    }
}

impl<T> Slab<T> {
    pub fn get_length(&self) -> usize {
        self.chunks.last().map_or(0, |chunk| (self.chunks.len() - 1) * CHUNK_LENGTH + chunk.len())
    }

    /// Appends `element` and returns its index.
    pub fn push(&mut self, element: T) -> u32 {
        let index = u32::try_from(self.get_length()).expect("a slab has fewer than 2^32 elements");
        match self.chunks.last_mut() {
            Some(chunk) if chunk.len() < CHUNK_LENGTH => chunk.push(element),
            _ => self.chunks.push(vec![element]),
        }
        index
    }

    pub fn pop(&mut self) -> Option<T> {
        let element = self.chunks.last_mut()?.pop();
        self.chunks.pop_if(|chunk| chunk.is_empty());
        element
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.get_length() * size_of::<T>()
    }
}

impl<T> Index<u32> for Slab<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        &self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }
}

impl<T> IndexMut<u32> for Slab<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        &mut self.chunks[index as usize / CHUNK_LENGTH][index as usize % CHUNK_LENGTH]
    }
}
