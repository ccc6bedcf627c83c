//! The items of one range of a `ScoreTree`. Only a page sorts them, so an insertion is an append, and one pass applies many removals.

use latchdb_lattice::require_integrity;

use crate::table::EntryId;

pub const SUFFIX_BITS: u32 = u64::BITS + EntryId::BITS;
const BLOCK_LENGTH: usize = 128;
/// A segment buffers between one and two times this fraction of its length as removals, and at least `MIN_REMOVAL_COUNT`.
const REMOVAL_DIVISOR: usize = 16;
const MIN_REMOVAL_COUNT: usize = 16;
/// The number of buckets of a `RemovalTable` for each removal. Nearly every other item thus finds an empty one.
const BUCKETS_PER_REMOVAL: usize = 32;

/// The low `SUFFIX_BITS` of an item.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(C, packed(4))]
pub struct Suffix {
    high: u64,
    id: EntryId,
}

impl Suffix {
    #[inline(always)]
    pub fn from_bits(bits: u128) -> Suffix {
        Suffix { high: (bits >> EntryId::BITS) as u64, id: bits as EntryId }
    }

    #[inline(always)]
    pub fn get_bits(self) -> u128 {
        u128::from(self.high) << EntryId::BITS | u128::from(self.id)
    }

    #[inline(always)]
    fn compute_checksum(self) -> u64 {
        self.high.wrapping_add(self.id.into())
    }
}

fn sum_checksums(suffixes: &[Suffix]) -> u64 {
    suffixes.iter().fold(0, |sum, suffix| sum.wrapping_add(suffix.compute_checksum()))
}

/// A multiset of removals, as a hash table with chaining. A link is the index of a removal plus 1, or 0 at the end of a chain.
struct RemovalTable<'a> {
    removals: &'a [Suffix],
    bucket_links: Vec<u16>,
    next_links: Vec<u16>,
    hash_shift: u32,
}

impl<'a> RemovalTable<'a> {
    fn new(removals: &'a [Suffix]) -> RemovalTable<'a> {
        let bucket_count = (removals.len() * BUCKETS_PER_REMOVAL).next_power_of_two();
        let (bucket_links, next_links) = (vec![0; bucket_count], Vec::with_capacity(removals.len()));
        let mut table =
            RemovalTable { removals, bucket_links, next_links, hash_shift: u64::BITS - bucket_count.ilog2() };
        for (link, &suffix) in (1..).zip(removals) {
            let bucket_index = table.get_bucket_index(suffix);
            table.next_links.push(std::mem::replace(&mut table.bucket_links[bucket_index], link));
        }
        table
    }

    #[inline(always)]
    fn get_bucket_index(&self, suffix: Suffix) -> usize {
        ((suffix.high ^ u64::from(suffix.id).rotate_right(24)).wrapping_mul(0x9E37_79B9_7F4A_7C15) >> self.hash_shift)
            as usize
    }

    /// Deletes one occurrence of `suffix`, and returns whether there was one.
    #[inline(always)]
    fn take_suffix(&mut self, suffix: Suffix) -> bool {
        let bucket_index = self.get_bucket_index(suffix);
        let (mut link, mut previous_index) = (self.bucket_links[bucket_index], None);
        while let Some(index) = usize::from(link).checked_sub(1) {
            link = self.next_links[index];
            if self.removals[index] == suffix {
                match previous_index {
                    Some(previous_index) => self.next_links[previous_index] = link,
                    None => self.bucket_links[bucket_index] = link,
                }
                return true;
            }
            previous_index = Some(index);
        }
        false
    }
}

/// Its items are those of `full_blocks` and `last_block`, without `removals`.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Segment {
    /// A change reads only this cache line.
    last_block: Vec<Suffix>,
    removals: Vec<Suffix>,
    /// The sum of the checksums of the items.
    checksum: u64,
    /// The length of `removals` at which they are applied. It varies, so that the segments do not all do that at one time.
    removal_limit: u32,
    /// Whether the blocks are in ascending order.
    is_sorted: bool,
    #[expect(clippy::vec_box, reason = "allocations of one size do not fragment the heap")]
    full_blocks: Vec<Box<[Suffix; BLOCK_LENGTH]>>,
}

impl Segment {
    pub fn from_suffixes(suffixes: &[Suffix]) -> Segment {
        let mut segment = Segment { checksum: sum_checksums(suffixes), ..Segment::default() };
        segment.write_blocks(suffixes);
        segment
    }

    fn iter_blocks(&self) -> impl Iterator<Item = &[Suffix]> {
        self.full_blocks.iter().map(|block| &block[..]).chain([&self.last_block[..]])
    }

    /// Returns the number of suffixes in the blocks.
    fn get_stored_count(&self) -> usize {
        self.full_blocks.len() * BLOCK_LENGTH + self.last_block.len()
    }

    /// Returns the address that the next insertion or removal writes.
    #[inline(always)]
    pub fn get_change_address(&self, is_insertion: bool) -> *const u8 {
        std::hint::select_unpredictable(is_insertion, &self.last_block, &self.removals).as_ptr_range().end.cast()
    }

    #[inline(always)]
    pub fn insert_suffix(&mut self, suffix: Suffix) {
        if self.last_block.len() == self.last_block.capacity() {
            self.grow_last_block();
        }
        self.last_block.push(suffix);
        (self.checksum, self.is_sorted) = (self.checksum.wrapping_add(suffix.compute_checksum()), false);
    }

    #[inline(never)]
    fn grow_last_block(&mut self) {
        if self.last_block.len() == BLOCK_LENGTH {
            let block = std::mem::take(&mut self.last_block).into_boxed_slice();
            self.full_blocks.extend(block.try_into().ok());
        }
        let capacity = if self.full_blocks.is_empty() { 2 * self.last_block.len() } else { BLOCK_LENGTH };
        self.last_block.reserve_exact(capacity.clamp(1, BLOCK_LENGTH) - self.last_block.len());
    }

    /// The segment must have `suffix`. Returns whether the caller must now call `apply_removals`.
    #[inline(always)]
    pub fn remove_suffix(&mut self, suffix: Suffix) -> bool {
        if self.removals.len() == self.removals.capacity() {
            self.removals.reserve_exact(self.removal_limit as usize / 4 + 1);
        }
        self.removals.push(suffix);
        self.checksum = self.checksum.wrapping_sub(suffix.compute_checksum());
        self.removals.len() >= self.removal_limit as usize
    }

    /// Returns the items in the order of the blocks.
    fn collect_suffixes(&self) -> Vec<Suffix> {
        let mut suffixes = Vec::with_capacity(self.get_stored_count());
        self.iter_blocks().for_each(|block| suffixes.extend_from_slice(block));
        if !self.removals.is_empty() {
            let mut table = RemovalTable::new(&self.removals);
            suffixes.retain(|&suffix| !table.take_suffix(suffix));
            require_integrity(suffixes.len() + self.removals.len() == self.get_stored_count());
        }
        suffixes
    }

    pub fn collect_verified_suffixes(&self) -> Vec<Suffix> {
        let suffixes = self.collect_suffixes();
        require_integrity(sum_checksums(&suffixes) == self.checksum);
        suffixes
    }

    /// Stores `suffixes`, which are the items, and clears the removals.
    fn write_blocks(&mut self, suffixes: &[Suffix]) {
        let (chunks, remainder) = suffixes.as_chunks::<BLOCK_LENGTH>();
        self.full_blocks.truncate(chunks.len());
        self.full_blocks.iter_mut().zip(chunks).for_each(|(block, chunk)| **block = *chunk);
        self.full_blocks.extend(chunks[self.full_blocks.len()..].iter().map(|chunk| Box::new(*chunk)));
        self.last_block.clear();
        self.last_block.reserve_exact(if chunks.is_empty() { remainder.len() } else { BLOCK_LENGTH });
        self.last_block.extend_from_slice(remainder);
        let removal_count = (suffixes.len() / REMOVAL_DIVISOR).max(MIN_REMOVAL_COUNT);
        (self.removals, self.removal_limit) =
            (Vec::new(), (removal_count + self.checksum as usize % removal_count) as u32);
    }

    #[inline(never)]
    pub fn apply_removals(&mut self) {
        self.write_blocks(&self.collect_suffixes());
    }

    /// Afterwards, and until the next change, `get_suffix` and `count_earlier_items` are valid.
    pub fn sort_items(&mut self) {
        if !self.is_sorted || !self.removals.is_empty() {
            let mut suffixes = self.collect_suffixes();
            // The stable sort takes linear time for the part that an earlier page has sorted.
            suffixes.sort_by_key(|suffix| suffix.get_bits());
            self.write_blocks(&suffixes);
            self.is_sorted = true;
        }
    }

    #[inline]
    pub fn get_suffix(&self, index: usize) -> Suffix {
        self.full_blocks.get(index / BLOCK_LENGTH).map_or(&self.last_block[..], |block| &block[..])
            [index % BLOCK_LENGTH]
    }

    /// Returns the number of items that precede the first one for which `is_earlier` fails.
    pub fn count_earlier_items(&self, is_earlier: impl Fn(&Suffix) -> bool) -> usize {
        let index = self.full_blocks.partition_point(|block| is_earlier(&block[BLOCK_LENGTH - 1]));
        let block = self.full_blocks.get(index).map_or(&self.last_block[..], |block| &block[..]);
        index * BLOCK_LENGTH + block.partition_point(is_earlier)
    }

    /// Verifies the segment, which has `item_count` items, and returns the number of those with a higher score than `limit`.
    pub fn count_items_above(&self, limit: Suffix, item_count: u32) -> usize {
        let scan_block = |(count, sum): (usize, u64), block: &[Suffix]| {
            let block_count = block.iter().filter(|suffix| suffix.high > limit.high).count();
            (count + block_count, sum.wrapping_add(sum_checksums(block)))
        };
        let (stored_count, stored_sum) = self.iter_blocks().fold((0, 0), scan_block);
        let (removed_count, removed_sum) = scan_block((0, 0), &self.removals);
        require_integrity(
            stored_sum.wrapping_sub(removed_sum) == self.checksum
                && self.get_stored_count() == item_count as usize + self.removals.len(),
        );
        stored_count - removed_count
    }

    #[cfg(test)]
    pub fn measure_heap_bytes(&self) -> usize {
        let capacity = self.full_blocks.len() * BLOCK_LENGTH + self.last_block.capacity() + self.removals.capacity();
        size_of::<Segment>() + capacity * size_of::<Suffix>() + self.full_blocks.capacity() * size_of::<usize>()
    }

    #[cfg(test)]
    pub fn corrupt_suffix(&mut self) {
        self.full_blocks[0][3].high ^= 1 << 30;
    }
}
