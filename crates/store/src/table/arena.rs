//! Variable-length entries, stored back to back in blocks.
//!
//! An entry is a 4-byte epoch, a 2-byte shape (name length and capacity class), a parity byte, the name, and a zero-padded
//! value that extends to the next multiple of 8 bytes. The XOR of its bytes is 0, which each read verifies. Entry boundaries never change, so a scan can pause at any of them.
//!
//! A compaction makes every block **old**, moves the entries of those to new blocks, and frees each as it is emptied.

use std::ops::{Deref, DerefMut, Range};

use latchdb_lattice::require_integrity;

use super::allocator::BLOCK_BYTES;
use super::block::Block;
use super::{EntryId, prefetch_address};
use crate::Epoch;
use crate::table::short_slice::{copy_short_slice, is_same_slice};

const UNIT_BYTES: usize = 8;
const BLOCK_UNITS: usize = BLOCK_BYTES / UNIT_BYTES;
const HEADER_BYTES: usize = 7;
const PARITY_OFFSET: usize = 6;
const NAME_LENGTH_BITS: u32 = 12;
const INITIAL_BLOCK_BYTES: usize = 256;
/// How far a scan prefetches ahead. The processor's own prefetcher stops at the end of each small page.
const SCAN_PREFETCH_BYTES: usize = 4 << 10;

const MAX_NAME_BYTES: usize = (1 << NAME_LENGTH_BITS) - 1;

/// The minimum value capacity of each class. The smallest holds a free list link.
const CLASS_CAPACITIES: [u16; 16] = [4, 8, 10, 16, 24, 32, 48, 64, 96, 128, 192, 256, 384, 512, 768, 1024];

/// The epoch of an entry on a free list.
pub const FREE_EPOCH: Epoch = 0;
const END_OF_LIST: EntryId = EntryId::MAX;

#[derive(Clone, Copy)]
pub struct Entry<'a> {
    /// The epoch of the last change.
    pub epoch: Epoch,
    pub name: &'a [u8],
    /// The value and its padding.
    pub value: &'a [u8],
}

impl Entry<'_> {
    #[inline(always)]
    fn get_size(&self) -> usize {
        HEADER_BYTES + self.name.len() + self.value.len()
    }
}

/// Returns the XOR of the bytes of `word`.
#[inline(always)]
fn fold_word(word: u64) -> u8 {
    [32, 16, 8].into_iter().fold(word, |word, shift| word ^ word >> shift) as u8
}

/// Returns the XOR of the `bytes` of an entry.
#[inline(always)]
fn compute_parity(bytes: &[u8]) -> u8 {
    fold_word(bytes.as_chunks().0.iter().fold(0, |parity, word| parity ^ u64::from_le_bytes(*word)))
}

/// The value of an entry that is being modified. Dropping it updates the entry's parity.
pub struct OpenValue<'a> {
    entry_bytes: &'a mut [u8],
    value_offset: usize,
}

impl Deref for OpenValue<'_> {
    type Target = [u8];

    #[inline(always)]
    fn deref(&self) -> &[u8] {
        &self.entry_bytes[self.value_offset..]
    }
}

impl DerefMut for OpenValue<'_> {
    #[inline(always)]
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.entry_bytes[self.value_offset..]
    }
}

impl Drop for OpenValue<'_> {
    #[inline(always)]
    fn drop(&mut self) {
        self.entry_bytes[PARITY_OFFSET] ^= compute_parity(self.entry_bytes);
    }
}

/// The epoch and the first 8 value bytes of an entry that is being modified. They are not verified: a wrong parity
/// stays wrong, and so the next read of the entry detects it.
pub struct OpenWord<'a> {
    parity: &'a mut u8,
    epoch: &'a mut [u8; 4],
    newest_epoch: &'a mut Epoch,
    word: &'a mut [u8; 8],
}

impl OpenWord<'_> {
    #[inline(always)]
    pub fn get_epoch(&self) -> Epoch {
        Epoch::from_le_bytes(*self.epoch)
    }

    #[inline(always)]
    pub fn get_word(&self) -> u64 {
        u64::from_le_bytes(*self.word)
    }

    /// `epoch` is at least that of every entry.
    #[inline(always)]
    pub fn set_word(self, word: u64, epoch: Epoch) {
        *self.parity ^= fold_word(self.get_word() ^ word ^ u64::from(self.get_epoch() ^ epoch));
        (*self.word, *self.epoch, *self.newest_epoch) = (word.to_le_bytes(), epoch.to_le_bytes(), epoch);
    }
}

struct ArenaBlock {
    bytes: Block<u8>,
    used_bytes: usize,
    /// The greatest epoch of any entry, which lets a scan for recent changes skip the block.
    newest_epoch: Epoch,
    /// Whether the running compaction has yet to free it. Its free entries are on no list.
    is_old: bool,
}

impl ArenaBlock {
    /// A block with `length` 0 is a vacancy, which a later block replaces.
    fn new(length: usize) -> ArenaBlock {
        ArenaBlock { bytes: Block::new(length), used_bytes: 0, newest_epoch: FREE_EPOCH, is_old: false }
    }
}

#[derive(Default)]
pub struct Arena {
    blocks: Vec<ArenaBlock>,
    /// The first free entry of each size in units. Its value holds the next.
    free_lists: Vec<EntryId>,
    /// The size of the entries on `free_lists`.
    free_bytes: usize,
    /// The block to which entries are appended.
    tail_index: Option<usize>,
    /// While a compaction runs, the next entry that it examines.
    compaction_cursor: Option<EntryId>,
    memory_bytes: usize,
}

#[inline(always)]
fn split_id(id: EntryId) -> (usize, usize) {
    (id as usize / BLOCK_UNITS, id as usize % BLOCK_UNITS * UNIT_BYTES)
}

/// Returns the offset of the value and the size of an entry.
#[inline(always)]
fn decode_shape(shape: u16) -> (usize, usize) {
    let value_offset = HEADER_BYTES + (usize::from(shape) & MAX_NAME_BYTES);
    let capacity = usize::from(CLASS_CAPACITIES[usize::from(shape >> NAME_LENGTH_BITS)]);
    (value_offset, (value_offset + capacity + UNIT_BYTES - 1) & !(UNIT_BYTES - 1))
}

/// Returns the epoch and the shape.
#[inline(always)]
fn parse_header(&[epoch @ .., s0, s1, _]: &[u8; HEADER_BYTES]) -> (Epoch, u16) {
    (Epoch::from_le_bytes(epoch), u16::from_le_bytes([s0, s1]))
}

#[inline(always)]
fn parse_entry(bytes: &[u8]) -> Entry<'_> {
    let (epoch, shape) = parse_header(bytes.first_chunk().expect("an entry starts with a header"));
    let (value_offset, size) = decode_shape(shape);
    require_integrity(compute_parity(&bytes[..size]) == 0);
    let (head, value) = bytes[..size].split_at(value_offset);
    Entry { epoch, name: &head[HEADER_BYTES..], value }
}

impl Arena {
    #[inline(always)]
    pub fn get_entry(&self, id: EntryId) -> Entry<'_> {
        let (block_index, offset) = split_id(id);
        parse_entry(&self.blocks[block_index].bytes[offset..])
    }

    /// Returns the capacity of the entry's class.
    pub fn get_capacity(&self, id: EntryId) -> usize {
        let (block_index, offset) = split_id(id);
        let header = self.blocks[block_index].bytes[offset..].first_chunk().expect("an entry starts with a header");
        CLASS_CAPACITIES[usize::from(parse_header(header).1 >> NAME_LENGTH_BITS)].into()
    }

    /// Returns an address in each cache line of an entry whose name has `name_length` bytes and whose value is short.
    #[inline(always)]
    pub fn get_entry_addresses(&self, id: EntryId, name_length: usize) -> [*const u8; 2] {
        let (block_index, offset) = split_id(id);
        let start = self.blocks[block_index].bytes.as_ptr().wrapping_add(offset);
        [start, start.wrapping_add(HEADER_BYTES + name_length + 9)]
    }

    /// Opens an entry if it has `name` and is not free. Every value in the arena must have at least 8 bytes.
    #[inline(always)]
    pub fn open_word(&mut self, id: EntryId, name: &[u8]) -> Option<OpenWord<'_>> {
        let (block_index, offset) = split_id(id);
        let ArenaBlock { bytes, newest_epoch, .. } = self.blocks.get_mut(block_index)?;
        let bytes = bytes.get_mut(offset..offset + HEADER_BYTES + (name.len() & MAX_NAME_BYTES) + 8)?;
        let ([epoch @ .., s0, s1, parity], body) = bytes.split_first_chunk_mut::<HEADER_BYTES>()?;
        let (stored_name, word) = body.split_last_chunk_mut()?;
        let is_match = usize::from(u16::from_le_bytes([*s0, *s1])) & MAX_NAME_BYTES == name.len()
            && Epoch::from_le_bytes(*epoch) != FREE_EPOCH
            && is_same_slice(stored_name, name);
        is_match.then_some(OpenWord { parity, epoch, newest_epoch, word })
    }

    /// Stamps an entry with `epoch`, and returns its value for modification.
    #[inline(always)]
    pub fn stamp_entry(&mut self, id: EntryId, epoch: Epoch) -> OpenValue<'_> {
        let (block_index, offset) = split_id(id);
        let block = &mut self.blocks[block_index];
        block.newest_epoch = block.newest_epoch.max(epoch);
        let bytes = &mut block.bytes[offset..];
        let entry = parse_entry(bytes);
        let (value_offset, size) = (HEADER_BYTES + entry.name.len(), entry.get_size());
        bytes[..4].copy_from_slice(&epoch.to_le_bytes());
        OpenValue { entry_bytes: &mut bytes[..size], value_offset }
    }

    /// Returns a new entry and its zeroed value of at least `capacity` bytes.
    #[inline(always)]
    pub fn allocate_entry(&mut self, name: &[u8], capacity: usize, epoch: Epoch) -> (EntryId, OpenValue<'_>) {
        assert!(name.len() <= MAX_NAME_BYTES, "name length {} exceeds {MAX_NAME_BYTES}", name.len());
        let class = CLASS_CAPACITIES.iter().position(|&limit| usize::from(limit) >= capacity);
        let shape = (class.expect("capacity fits the largest class") << NAME_LENGTH_BITS | name.len()) as u16;
        let (value_offset, size) = decode_shape(shape);
        let id = self.reuse_free_entry(size).unwrap_or_else(|| self.append_entry(size));
        let (block_index, offset) = split_id(id);
        let block = &mut self.blocks[block_index];
        block.newest_epoch = block.newest_epoch.max(epoch);
        let bytes = &mut block.bytes[offset..offset + size];
        bytes[..4].copy_from_slice(&epoch.to_le_bytes());
        bytes[4..PARITY_OFFSET].copy_from_slice(&shape.to_le_bytes());
        copy_short_slice(&mut bytes[HEADER_BYTES..value_offset], name);
        (id, OpenValue { entry_bytes: bytes, value_offset })
    }

    #[inline]
    fn reuse_free_entry(&mut self, size: usize) -> Option<EntryId> {
        let id = self.free_lists.get(size / UNIT_BYTES).copied().filter(|&id| id != END_OF_LIST)?;
        let link = self.get_entry(id).value.first_chunk().expect("every capacity holds a link");
        self.free_lists[size / UNIT_BYTES] = EntryId::from_le_bytes(*link);
        self.free_bytes -= size;
        let (block_index, offset) = split_id(id);
        self.blocks[block_index].bytes[offset..offset + size].fill(0);
        Some(id)
    }

    #[inline]
    fn append_entry(&mut self, size: usize) -> EntryId {
        let has_room = |&index: &usize| self.blocks[index].used_bytes + size <= self.blocks[index].bytes.len();
        let block_index = self.tail_index.filter(has_room).unwrap_or_else(|| self.add_capacity(size));
        let block = &mut self.blocks[block_index];
        block.used_bytes += size;
        (block_index * BLOCK_UNITS + (block.used_bytes - size) / UNIT_BYTES) as EntryId
    }

    /// Returns the new `tail_index`. The first block doubles until it is full-size, so that a small table stays small.
    #[cold]
    fn add_capacity(&mut self, size: usize) -> usize {
        let length = match self.tail_index.map(|index| (index, &mut self.blocks[index])) {
            Some((index, block)) if block.used_bytes + size <= BLOCK_BYTES => {
                let length = (block.used_bytes + size).next_power_of_two();
                self.memory_bytes += length - block.bytes.len();
                block.bytes.grow(length);
                return index;
            }
            Some(_) => BLOCK_BYTES,
            None => size.next_power_of_two().max(INITIAL_BLOCK_BYTES),
        };
        let index = self.blocks.iter().position(|block| block.bytes.is_empty()).unwrap_or(self.blocks.len());
        assert!(index < EntryId::MAX as usize / BLOCK_UNITS, "a table exceeds 32 GiB of entries");
        self.blocks.resize_with(self.blocks.len().max(index + 1), || ArenaBlock::new(0));
        self.blocks[index] = ArenaBlock::new(length);
        self.memory_bytes += length;
        *self.tail_index.insert(index)
    }

    pub fn free_entry(&mut self, id: EntryId) {
        if self.blocks[split_id(id).0].is_old {
            self.stamp_entry(id, FREE_EPOCH);
            return;
        }
        let size = self.get_entry(id).get_size();
        if self.free_lists.len() <= size / UNIT_BYTES {
            self.free_lists.resize(size / UNIT_BYTES + 1, END_OF_LIST);
        }
        let next = std::mem::replace(&mut self.free_lists[size / UNIT_BYTES], id);
        self.stamp_entry(id, FREE_EPOCH)[..4].copy_from_slice(&next.to_le_bytes());
        self.free_bytes += size;
    }

    pub fn get_free_bytes(&self) -> usize {
        self.free_bytes
    }

    pub fn is_compacting(&self) -> bool {
        self.compaction_cursor.is_some()
    }

    pub fn begin_compaction(&mut self) {
        self.blocks.iter_mut().for_each(|block| block.is_old = !block.bytes.is_empty());
        (self.free_lists, self.free_bytes, self.tail_index, self.compaction_cursor) = (Vec::new(), 0, None, Some(0));
    }

    /// Does one step of the running compaction. Returns an entry that the caller must replace and free before the next.
    pub fn advance_compaction(&mut self) -> Option<EntryId> {
        let id = self.compaction_cursor?;
        let (block_index, offset) = split_id(id);
        let Some(block) = self.blocks.get_mut(block_index) else {
            self.compaction_cursor = None;
            return None;
        };
        if block.is_old && offset < block.used_bytes {
            let entry = parse_entry(&block.bytes[offset..]);
            if entry.epoch != FREE_EPOCH {
                return Some(id);
            }
            if offset + entry.get_size() < block.used_bytes {
                self.compaction_cursor = Some(id + (entry.get_size() / UNIT_BYTES) as EntryId);
                return None;
            }
        }
        if block.is_old {
            self.memory_bytes -= std::mem::replace(block, ArenaBlock::new(0)).bytes.len();
        }
        self.compaction_cursor = Some(((block_index + 1) * BLOCK_UNITS) as EntryId);
        None
    }

    /// Calls `visit` for the entries from `*cursor` on whose epoch is in `epochs`, until `*budget` is spent.
    /// Each entry costs 1 plus what `visit` returns. Returns whether the end was reached.
    #[inline(always)]
    pub fn visit_entries<'a>(
        &'a self,
        cursor: &mut EntryId,
        epochs: Range<Epoch>,
        budget: &mut usize,
        mut visit: impl FnMut(EntryId, Entry<'a>) -> usize,
    ) -> bool {
        let epochs = epochs.start.max(FREE_EPOCH + 1)..epochs.end;
        let (mut block_index, mut offset) = split_id(*cursor);
        let mut remaining_budget = *budget;
        while let Some(block) = self.blocks.get(block_index) {
            let used_bytes = if block.newest_epoch >= epochs.start { &block.bytes[..block.used_bytes] } else { &[] };
            // Neighbors usually have one shape. Assuming so lets the processor read on without waiting for each header.
            while let Some(header) = used_bytes.get(offset..).and_then(<[u8]>::first_chunk) {
                let shape = parse_header(header).1;
                let (value_offset, size) = decode_shape(shape);
                while let Some(bytes) = used_bytes.get(offset..offset + size)
                    && let Some((epoch, entry_shape)) = bytes.first_chunk().map(parse_header)
                    && entry_shape == shape
                {
                    let id = (block_index * BLOCK_UNITS + offset / UNIT_BYTES) as EntryId;
                    if remaining_budget == 0 {
                        (*cursor, *budget) = (id, 0);
                        return false;
                    }
                    prefetch_address(bytes.as_ptr().wrapping_add(SCAN_PREFETCH_BYTES));
                    remaining_budget -= 1;
                    offset += size;
                    require_integrity(compute_parity(bytes) == 0);
                    if epochs.contains(&epoch) {
                        let (head, value) = bytes.split_at(value_offset);
                        let cost = visit(id, Entry { epoch, name: &head[HEADER_BYTES..], value });
                        remaining_budget = remaining_budget.saturating_sub(cost);
                    }
                }
            }
            (block_index, offset) = (block_index + 1, 0);
        }
        *budget = remaining_budget;
        true
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Frees a block, and returns whether there was one. The arena is unusable afterwards.
    pub fn release_block(&mut self) -> bool {
        self.blocks.pop().is_some()
    }
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn flipped_bit_in_an_epoch_a_name_or_a_number_is_detected_even_after_an_update() {
        for bit in (0..32).chain(PARITY_OFFSET * 8..24 * 8) {
            let mut arena = Arena::default();
            let (id, _) = arena.allocate_entry(b"ada", 8, 1);
            arena.open_word(id, b"ada").unwrap().set_word(7, 2);
            assert_eq!((arena.get_entry(id).value[0], arena.get_entry(id).get_size()), (7, 24));
            arena.blocks[0].bytes[bit / 8] ^= 1 << (bit % 8);
            if let Some(entry) = arena.open_word(id, b"ada") {
                entry.set_word(8, 3);
            }
            let operations: [fn(&mut Arena); 3] = [
                |arena| _ = arena.get_entry(0),
                |arena| _ = arena.visit_entries(&mut 0, 0..Epoch::MAX, &mut 10, |_, _| 0),
                |arena| _ = arena.stamp_entry(0, 4),
            ];
            for operation in operations {
                assert!(catch_unwind(AssertUnwindSafe(|| operation(&mut arena))).is_err(), "bit {bit}");
            }
        }
    }
}
