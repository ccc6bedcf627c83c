//! Allocates the indexes of an array, lowest first, so that the array can shrink once its high indexes are freed.

const WORD_BITS: usize = u64::BITS as usize;

#[derive(Default)]
pub struct IndexAllocator {
    /// One more than the highest allocated index.
    length: usize,
    /// A bit for each free index below `length`. It is empty if there is none.
    free_words: Vec<u64>,
    free_count: usize,
    /// No earlier word has a set bit.
    first_free_word: usize,
}

impl IndexAllocator {
    pub fn get_length(&self) -> usize {
        self.length
    }

    #[inline(always)]
    pub fn allocate_index(&mut self) -> usize {
        if self.free_count == 0 {
            self.length += 1;
            return self.length - 1;
        }
        while self.free_words[self.first_free_word] == 0 {
            self.first_free_word += 1;
        }
        let word = &mut self.free_words[self.first_free_word];
        let index = self.first_free_word * WORD_BITS + word.trailing_zeros() as usize;
        *word &= *word - 1;
        self.free_count -= 1;
        index
    }

    pub fn free_index(&mut self, index: usize) {
        if index + 1 == self.length {
            self.length = index;
            return self.remove_trailing_indexes();
        }
        let word_index = index / WORD_BITS;
        if word_index >= self.free_words.len() {
            self.free_words.resize(word_index + 1, 0);
        }
        self.free_words[word_index] |= 1 << (index % WORD_BITS);
        self.first_free_word = if self.free_count == 0 { word_index } else { self.first_free_word.min(word_index) };
        self.free_count += 1;
    }

    /// Exchanges the allocated `index` for the lowest free one if that is lower, and returns the result.
    pub fn lower_index(&mut self, index: usize) -> usize {
        let other_index = self.allocate_index();
        self.free_index(index.max(other_index));
        index.min(other_index)
    }

    fn remove_trailing_indexes(&mut self) {
        while self.free_count > 0
            && let Some(word) = self.free_words.get_mut((self.length - 1) / WORD_BITS)
            && let unused_bit_count = self.length.wrapping_neg() % WORD_BITS
            && let trailing_count @ 1.. = (*word << unused_bit_count).leading_ones() as usize
        {
            (self.length, self.free_count) = (self.length - trailing_count, self.free_count - trailing_count);
            *word &= (1 << (self.length % WORD_BITS)) - 1;
        }
        if self.free_count == 0 {
            self.free_words = Vec::new();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn lowest_free_index_is_allocated_and_length_follows_the_highest(
            steps in prop::collection::vec((0..200usize, any::<Index>(), 0..300usize), 1..20),
        ) {
            let (mut allocator, mut allocated) = (IndexAllocator::default(), BTreeSet::new());
            for (allocation_count, start, free_count) in steps {
                for _ in 0..allocation_count {
                    let expected = (0..).find(|index| !allocated.contains(index)).unwrap();
                    prop_assert_eq!(allocator.allocate_index(), expected);
                    allocated.insert(expected);
                }
                let start = start.index(allocator.get_length() + 1);
                for index in Vec::from_iter(allocated.range(start..).take(free_count).copied()) {
                    allocator.free_index(index);
                    allocated.remove(&index);
                    prop_assert_eq!(allocator.get_length(), allocated.last().map_or(0, |last| last + 1));
                }
            }
        }
    }
}
