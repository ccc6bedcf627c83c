//! A hash index from 32-bit tags to arena entries that grows one small segment at a time (extendible hashing).
//!
//! The high bits of a tag select a segment through the directory, and the low bits a bucket in that segment. A full
//! bucket overflows into the next one. Slots keep the whole tag, so growth never reads the arena.

use std::hint::select_unpredictable;
use std::num::NonZeroU32;

use bytemuck::{Pod, Zeroable};

use super::EntryId;
use super::block::Block;

const BUCKET_SLOTS: usize = 8;
const SEGMENT_BUCKETS: usize = 2048;
/// Two segments are merged, and a sole one is halved, if the result has at most this many entries for each bucket.
const MAX_SHRUNK_LOAD: usize = 5;
const BLOCK_BUCKETS: usize = Block::<Bucket>::FULL_LENGTH;

/// The part of a key's hash that the index stores. Zero marks an empty slot.
pub type Tag = NonZeroU32;

/// Maps uniform bits to a tag whose density falls by half from the lowest value to the highest.
///
/// With uniform tags, all segments would fill and split at about the same key count, and the index would double in one
/// burst. With this skew their loads are spread over a whole doubling, so the index grows at a steady rate.
#[inline(always)]
pub fn compute_tag(bits: u32) -> Tag {
    // For x in [0, 1), the slope of x - x (1 - x) / 3 rises from 2/3 to 4/3.
    let parabola = ((u64::from(bits) * u64::from(!bits)) >> 32) as u32;
    Tag::new(bits - parabola / 3).unwrap_or(Tag::MIN)
}

/// One cache line. Slots fill in order.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
struct Bucket {
    tags: [u32; BUCKET_SLOTS],
    entries: [EntryId; BUCKET_SLOTS],
}

impl Bucket {
    /// Returns one bit for each slot that holds `tag`.
    #[inline(always)]
    fn match_tag(&self, tag: u32) -> u32 {
        let [low, high]: [wide::i32x4; 2] = bytemuck::cast(self.tags);
        let expected = wide::i32x4::splat(tag as i32);
        low.simd_eq(expected).to_bitmask() | high.simd_eq(expected).to_bitmask() << 4
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.tags[BUCKET_SLOTS - 1] != 0
    }
}

/// A search for a tag that has located its first bucket and not read it, so that the bucket can be prefetched.
#[derive(Clone, Copy)]
pub struct Probe<'a> {
    bucket: &'a Bucket,
    tag: Tag,
}

impl Probe<'_> {
    #[inline(always)]
    pub fn get_address(&self) -> *const u8 {
        std::ptr::from_ref(self.bucket).cast()
    }

    /// Returns the addresses of the next two buckets that the search reads, unless it wraps at the end of the segment.
    #[inline(always)]
    pub fn get_overflow_addresses(&self) -> [*const u8; 2] {
        [1, 2].map(|distance| self.get_address().wrapping_add(distance * size_of::<Bucket>()))
    }

    /// Returns the first entry with the tag in the first bucket. Its name may differ.
    #[inline(always)]
    pub fn find_in_bucket(&self) -> Option<EntryId> {
        self.bucket.entries.get(self.bucket.match_tag(self.tag.get()).trailing_zeros() as usize).copied()
    }

    #[inline(always)]
    pub fn is_bucket_full(&self) -> bool {
        self.bucket.is_full()
    }
}

#[derive(Clone, Copy)]
struct Segment {
    entry_count: u16,
    /// The number of high tag bits that all entries of the segment share.
    depth: u8,
}

pub struct Index {
    /// The first bucket of the segment for each value of the high `depth` bits of a tag.
    directory: Vec<u32>,
    depth: u32,
    /// The bucket count of a segment, minus 1. Only the sole segment of a small index is below `SEGMENT_BUCKETS`.
    bucket_mask: usize,
    segments: Vec<Segment>,
    blocks: Vec<Block<Bucket>>,
}

impl Default for Index {
    fn default() -> Index {
        let segments = vec![Segment { entry_count: 0, depth: 0 }];
        Index { directory: vec![0], depth: 0, bucket_mask: 0, segments, blocks: vec![Block::new(1)] }
    }
}

impl Index {
    #[inline(always)]
    fn get_home_bucket(&self, tag: u32) -> usize {
        self.directory[self.get_directory_index(tag)] as usize | tag as usize & self.bucket_mask
    }

    #[inline(always)]
    fn get_directory_index(&self, tag: u32) -> usize {
        (u64::from(tag) << self.depth >> 32) as usize
    }

    #[inline(always)]
    fn get_next_bucket(&self, number: usize) -> usize {
        number & !self.bucket_mask | (number + 1) & self.bucket_mask
    }

    #[inline(always)]
    fn get_bucket(&self, number: usize) -> &Bucket {
        &self.blocks[number / BLOCK_BUCKETS][number % BLOCK_BUCKETS]
    }

    #[inline(always)]
    fn get_bucket_mut(&mut self, number: usize) -> &mut Bucket {
        &mut self.blocks[number / BLOCK_BUCKETS][number % BLOCK_BUCKETS]
    }

    #[inline(always)]
    pub fn begin_probe(&self, tag: Tag) -> Probe<'_> {
        Probe { bucket: self.get_bucket(self.get_home_bucket(tag.get())), tag }
    }

    /// Returns the entries in the first bucket that a search for `tag` reads.
    pub fn list_bucket_entries(&self, tag: Tag) -> impl Iterator<Item = EntryId> {
        let Bucket { tags, entries } = *self.get_bucket(self.get_home_bucket(tag.get()));
        tags.into_iter().zip(entries).filter(|&(tag, _)| tag != 0).map(|(_, id)| id)
    }

    /// Returns the bucket number, the slot index and the entry of the first slot with `tag` that satisfies `is_match`.
    #[inline(always)]
    fn find_slot(&self, tag: Tag, mut is_match: impl FnMut(EntryId) -> bool) -> Option<(usize, usize, EntryId)> {
        let mut number = self.get_home_bucket(tag.get());
        loop {
            let bucket = self.get_bucket(number);
            let mut candidates = bucket.match_tag(tag.get());
            while candidates != 0 {
                let slot = candidates.trailing_zeros() as usize % BUCKET_SLOTS;
                if is_match(bucket.entries[slot]) {
                    return Some((number, slot, bucket.entries[slot]));
                }
                candidates &= candidates - 1;
            }
            if !bucket.is_full() {
                return None;
            }
            number = self.get_next_bucket(number);
        }
    }

    #[inline(always)]
    pub fn find_entry(&self, tag: Tag, is_match: impl FnMut(EntryId) -> bool) -> Option<EntryId> {
        self.find_slot(tag, is_match).map(|(_, _, entry)| entry)
    }

    pub fn replace_entry(&mut self, tag: Tag, old_entry: EntryId, new_entry: EntryId) {
        let (number, slot, _) = self.find_slot(tag, |entry| entry == old_entry).expect("old_entry is indexed");
        self.get_bucket_mut(number).entries[slot] = new_entry;
    }

    #[inline(always)]
    pub fn insert_entry(&mut self, tag: Tag, entry: EntryId) {
        let mut number = self.get_home_bucket(tag.get());
        // Above a load of 13/16, probes often leave the prefetched bucket.
        while usize::from(self.segments[number / SEGMENT_BUCKETS].entry_count)
            >= (self.bucket_mask + 1) * BUCKET_SLOTS * 13 / 16
        {
            self.grow_segment(tag.get());
            number = self.get_home_bucket(tag.get());
        }
        self.segments[number / SEGMENT_BUCKETS].entry_count += 1;
        while self.get_bucket(number).is_full() {
            number = self.get_next_bucket(number);
        }
        let bucket = self.get_bucket_mut(number);
        let slot = bucket.match_tag(0).trailing_zeros() as usize % BUCKET_SLOTS;
        (bucket.tags[slot], bucket.entries[slot]) = (tag.get(), entry);
    }

    /// A search ends at the first bucket that is not full, so a slot that has overflowed past the vacancy moves into it.
    pub fn remove_entry(&mut self, tag: Tag, entry: EntryId) {
        let (mut number, mut slot, _) = self.find_slot(tag, |other| other == entry).expect("entry is indexed");
        self.segments[number / SEGMENT_BUCKETS].entry_count -= 1;
        while let Some((source_number, source_slot)) = self.find_overflowed_slot(number) {
            let (source, bucket) = (*self.get_bucket(source_number), self.get_bucket_mut(number));
            (bucket.tags[slot], bucket.entries[slot]) = (source.tags[source_slot], source.entries[source_slot]);
            (number, slot) = (source_number, source_slot);
        }
        let bucket = self.get_bucket_mut(number);
        bucket.tags.copy_within(slot + 1.., slot);
        bucket.entries.copy_within(slot + 1.., slot);
        bucket.tags[BUCKET_SLOTS - 1] = 0;
    }

    /// Returns the bucket number and the index of a slot whose search passes the bucket `passed_number`.
    fn find_overflowed_slot(&self, passed_number: usize) -> Option<(usize, usize)> {
        let mut number = passed_number;
        while self.get_bucket(number).is_full() {
            number = self.get_next_bucket(number);
            let get_distance = |start: usize| number.wrapping_sub(start) & self.bucket_mask;
            let has_passed =
                |&tag: &u32| tag != 0 && get_distance(self.get_home_bucket(tag)) >= get_distance(passed_number);
            if let Some(slot) = self.get_bucket(number).tags.iter().position(has_passed) {
                return Some((number, slot));
            }
        }
        None
    }

    fn get_segment_mut(&mut self, segment_index: usize) -> &mut [Bucket] {
        let first_bucket = segment_index * SEGMENT_BUCKETS;
        &mut self.blocks[first_bucket / BLOCK_BUCKETS][first_bucket % BLOCK_BUCKETS..][..=self.bucket_mask]
    }

    /// Doubles or splits the segment of `tag`, and redistributes its entries.
    #[cold]
    fn grow_segment(&mut self, tag: u32) {
        let segment_index = self.get_home_bucket(tag) / SEGMENT_BUCKETS;
        let Segment { entry_count, depth } = self.segments[segment_index];
        let is_split = self.bucket_mask + 1 == SEGMENT_BUCKETS;
        let sibling_bit = if is_split { 1 << (u32::BITS - 1) >> depth } else { 0 };
        // The slots that stay are collected from the front, and those that move from the back.
        let mut slots = vec![(0, 0); usize::from(entry_count)];
        let (mut kept_end, mut moved_start) = (0, slots.len());
        for bucket in self.get_segment_mut(segment_index) {
            for (&tag, &entry) in bucket.tags.iter().zip(&bucket.entries).take_while(|(tag, _)| **tag != 0) {
                let is_moved = tag & sibling_bit != 0;
                moved_start -= usize::from(is_moved);
                slots[select_unpredictable(is_moved, moved_start, kept_end)] = (tag, entry);
                kept_end += usize::from(!is_moved);
            }
            *bucket = Bucket::zeroed();
        }
        if is_split {
            self.add_sibling_segment(segment_index, tag);
            self.fill_segment(self.segments.len() - 1, &slots[moved_start..]);
        } else {
            self.bucket_mask = 2 * self.bucket_mask + 1;
            self.blocks[0] = Block::new(self.bucket_mask + 1);
        }
        self.fill_segment(segment_index, &slots[..kept_end]);
    }

    /// Inserts `slots`, as `(tag, entry)`, into a segment whose buckets are empty.
    fn fill_segment(&mut self, segment_index: usize, slots: &[(u32, EntryId)]) {
        self.segments[segment_index].entry_count = slots.len() as u16;
        let (bucket_mask, mut slot_counts) = (self.bucket_mask, [0u8; SEGMENT_BUCKETS]);
        let buckets = self.get_segment_mut(segment_index);
        for &(tag, entry) in slots {
            let mut index = tag as usize & bucket_mask;
            while usize::from(slot_counts[index]) == BUCKET_SLOTS {
                index = (index + 1) & bucket_mask;
            }
            let slot = usize::from(slot_counts[index]);
            (buckets[index].tags[slot], buckets[index].entries[slot]) = (tag, entry);
            slot_counts[index] += 1;
        }
    }

    /// Assigns the upper half of the directory range of the segment that contains `tag` to a new segment.
    fn add_sibling_segment(&mut self, segment_index: usize, tag: u32) {
        let depth = self.segments[segment_index].depth + 1;
        if u32::from(depth) > self.depth {
            self.directory = self.directory.iter().flat_map(|&first_bucket| [first_bucket; 2]).collect();
            self.depth += 1;
        }
        let first_bucket = self.segments.len() * SEGMENT_BUCKETS;
        if first_bucket.is_multiple_of(BLOCK_BUCKETS) {
            self.blocks.push(Block::new(BLOCK_BUCKETS));
        } else if first_bucket == self.blocks[0].len() {
            self.blocks[0].grow(2 * first_bucket);
        }
        self.segments[segment_index].depth = depth;
        self.segments.push(Segment { entry_count: 0, depth });
        let half_length = 1 << (self.depth - u32::from(depth));
        let start = self.get_directory_index(tag) & !(2 * half_length - 1) | half_length;
        self.directory[start..start + half_length].fill(first_bucket as u32);
    }

    /// Empties a segment, and returns its slots as `(tag, entry)`.
    fn take_slots(&mut self, segment_index: usize) -> Vec<(u32, EntryId)> {
        let buckets = self.get_segment_mut(segment_index);
        let slots = buckets.iter().flat_map(|bucket| bucket.tags.into_iter().zip(bucket.entries));
        let slots = slots.filter(|&(tag, _)| tag != 0).collect();
        buckets.fill(Bucket::zeroed());
        slots
    }

    /// Returns the indexes of two segments that a split has separated and that fit into one, in ascending order.
    fn find_sparse_siblings(&self) -> Option<[usize; 2]> {
        (0..self.directory.len()).find_map(|position| {
            let index = self.directory[position] as usize / SEGMENT_BUCKETS;
            let Segment { entry_count, depth } = self.segments[index];
            let sibling_position = position ^ 1 << (self.depth - u32::from(depth));
            let sibling_index = *self.directory.get(sibling_position)? as usize / SEGMENT_BUCKETS;
            let sibling = self.segments[sibling_index];
            let fits = usize::from(entry_count + sibling.entry_count) <= SEGMENT_BUCKETS * MAX_SHRUNK_LOAD;
            (index < sibling_index && sibling.depth == depth && fits).then_some([index, sibling_index])
        })
    }

    /// Gives the slots and the directory range of the segment `source_index` to the segment `target_index`.
    fn move_segment(&mut self, source_index: usize, target_index: usize, depth: u8) {
        let slots = [source_index, target_index].map(|index| self.take_slots(index)).concat();
        self.fill_segment(target_index, &slots);
        self.segments[target_index].depth = depth;
        let [source, target] = [source_index, target_index].map(|index| (index * SEGMENT_BUCKETS) as u32);
        self.directory.iter_mut().filter(|bucket| **bucket == source).for_each(|bucket| *bucket = target);
    }

    /// Merges two segments, or halves the only one, if they are sparse. Returns whether it did.
    pub fn shrink_segment(&mut self) -> bool {
        if let [Segment { entry_count, .. }] = self.segments[..] {
            if self.bucket_mask == 0 || usize::from(entry_count) > self.bucket_mask.div_ceil(2) * MAX_SHRUNK_LOAD {
                return false;
            }
            let slots = self.take_slots(0);
            (self.directory, self.depth, self.bucket_mask) = (vec![0], 0, self.bucket_mask / 2);
            self.blocks[0] = Block::new(self.bucket_mask + 1);
            self.fill_segment(0, &slots);
            return true;
        }
        let Some([index, sibling_index]) = self.find_sparse_siblings() else { return false };
        self.move_segment(sibling_index, index, self.segments[index].depth - 1);
        let last_index = self.segments.len() - 1;
        if sibling_index != last_index {
            self.move_segment(last_index, sibling_index, self.segments[last_index].depth);
        }
        self.segments.pop();
        let bucket_count = self.segments.len() * SEGMENT_BUCKETS;
        self.blocks.truncate(bucket_count.div_ceil(BLOCK_BUCKETS));
        if 2 * bucket_count == self.blocks[0].len() {
            let mut block = Block::new(bucket_count);
            block.copy_from_slice(&self.blocks[0][..bucket_count]);
            self.blocks[0] = block;
        }
        true
    }

    pub fn get_memory_bytes(&self) -> usize {
        (self.blocks[0].len() + (self.blocks.len() - 1) * BLOCK_BUCKETS) * size_of::<Bucket>()
            + size_of_val(self.directory.as_slice())
    }

    /// Frees a block unless only one remains, and returns whether it did. The index is unusable afterwards.
    pub fn release_block(&mut self) -> bool {
        self.blocks.len() > 1 && self.blocks.pop().is_some()
    }
}
