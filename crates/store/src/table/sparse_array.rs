//! An array in which a write to any index initializes at most one chunk.

use allocator_api2::vec::Vec as Chunk;

use super::allocator::{BLOCK_BYTES, BlockAllocator};

/// An element that was never set has the value `T::default()`.
#[derive(Default)]
pub struct SparseArray<T> {
    /// Each chunk ends at the highest of its elements that was set.
    chunks: Vec<Chunk<T, BlockAllocator>>,
}

impl<T: Copy + Default> SparseArray<T> {
    const CHUNK_LENGTH: usize = BLOCK_BYTES / size_of::<T>();

    /// Returns `None` if the element is not stored.
    #[inline(always)]
    pub fn find_element(&self, index: u32) -> Option<&T> {
        self.chunks.get(index as usize / Self::CHUNK_LENGTH)?.get(index as usize % Self::CHUNK_LENGTH)
    }

    #[inline(always)]
    pub fn get_element(&self, index: u32) -> T {
        self.find_element(index).copied().unwrap_or_default()
    }

    pub fn set_element(&mut self, index: u32, element: T) {
        let (chunk_index, offset) = (index as usize / Self::CHUNK_LENGTH, index as usize % Self::CHUNK_LENGTH);
        if chunk_index >= self.chunks.len() {
            self.chunks.resize_with(chunk_index + 1, || Chunk::new_in(BlockAllocator));
        }
        let chunk = &mut self.chunks[chunk_index];
        if offset >= chunk.capacity() {
            // The first chunk doubles until it is full-size, so that a small array stays small.
            let capacity = if chunk_index == 0 { (offset + 1).next_power_of_two() } else { Self::CHUNK_LENGTH };
            chunk.reserve_exact(capacity - chunk.len());
        }
        if offset >= chunk.len() {
            chunk.resize(offset + 1, T::default());
        }
        chunk[offset] = element;
    }

    /// Returns the old element. Unlike `set_element`, it allocates nothing for an unchanged one.
    #[inline(always)]
    pub fn replace_element(&mut self, index: u32, element: T) -> T
    where
        T: PartialEq,
    {
        let old_element = self.get_element(index);
        if old_element != element {
            self.set_element(index, element);
        }
        old_element
    }

    /// Resets the elements from `length` on, and frees the chunks that have no other.
    pub fn truncate_elements(&mut self, length: usize) {
        self.chunks.truncate(length.div_ceil(Self::CHUNK_LENGTH));
        if let Some(chunk) = self.chunks.get_mut(length / Self::CHUNK_LENGTH) {
            chunk.truncate(length % Self::CHUNK_LENGTH);
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.chunks.iter().map(|chunk| size_of_val(chunk.as_slice())).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHUNK_LENGTH: u32 = SparseArray::<u64>::CHUNK_LENGTH as u32;

    #[test]
    fn write_to_a_high_index_initializes_only_its_chunk() {
        let mut array = SparseArray::<u64>::default();
        array.set_element(40 * CHUNK_LENGTH + 2, 7);
        assert_eq!(array.get_memory_bytes(), 3 * size_of::<u64>());
        let indexes = [0, 40 * CHUNK_LENGTH, 40 * CHUNK_LENGTH + 2, u32::MAX];
        assert_eq!(indexes.map(|index| array.get_element(index)), [0, 0, 7, 0]);
    }

    #[test]
    fn truncation_resets_only_the_later_elements() {
        let indexes = [5, CHUNK_LENGTH - 1, CHUNK_LENGTH, CHUNK_LENGTH + 1, 3 * CHUNK_LENGTH];
        for length in indexes {
            let mut array = SparseArray::<u64>::default();
            indexes.iter().for_each(|&index| array.set_element(index, 7));
            array.truncate_elements(length as usize);
            let expected = indexes.map(|index| if index < length { 7 } else { 0 });
            assert_eq!(indexes.map(|index| array.get_element(index)), expected, "length {length}");
        }
    }
}
