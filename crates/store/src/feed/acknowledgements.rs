//! The acknowledgements of one consumer group, by the locations of their keys.

use super::events::{Location, PARTITION_COUNT, shrink_sparse_vector};
use crate::Epoch;

/// No change is stamped with it.
const UNACKNOWLEDGED: Epoch = 0;
const WORD_BITS: usize = u64::BITS as usize;

#[derive(Default)]
struct Partition {
    /// The epoch of each key's acknowledgement, by `Location::key_index`.
    epochs: Vec<Epoch>,
    /// The acknowledged events, by `Events::find_event_index`, and their number.
    bitmap: Vec<u64>,
    event_count: usize,
}

#[derive(Default)]
pub struct Acknowledgements {
    /// Empty until the first acknowledgement.
    partitions: Vec<Partition>,
    event_count: u64,
    last_epoch: Option<Epoch>,
    element_bytes: usize,
}

/// Returns `elements[index]` after extending `elements` with zeros, whose size it adds to `element_bytes`.
fn extend_to_index<'a, T: Default>(elements: &'a mut Vec<T>, index: usize, element_bytes: &mut usize) -> &'a mut T {
    if index >= elements.len() {
        *element_bytes += (index + 1 - elements.len()) * size_of::<T>();
        elements.resize_with(index + 1, T::default);
    }
    &mut elements[index]
}

/// Returns the size of the removed elements.
fn truncate_elements<T>(elements: &mut Vec<T>, length: usize) -> usize {
    let removed_bytes = elements.len().saturating_sub(length) * size_of::<T>();
    elements.truncate(length);
    shrink_sparse_vector(elements);
    removed_bytes
}

impl Acknowledgements {
    /// Returns the epoch in which the key at `location` was acknowledged, if it was.
    pub fn find_epoch(&self, location: Location) -> Option<Epoch> {
        let epoch = *self.partitions.get(location.partition)?.epochs.get(location.key_index)?;
        (epoch != UNACKNOWLEDGED).then_some(epoch)
    }

    pub fn get_last_epoch(&self) -> Option<Epoch> {
        self.last_epoch
    }

    /// Returns the number of acknowledged keys that have fired here.
    pub fn get_event_count(&self) -> u64 {
        self.event_count
    }

    pub fn count_partition_events(&self, partition: usize) -> usize {
        self.partitions.get(partition).map_or(0, |partition| partition.event_count)
    }

    /// Returns whether the key at `location` was unacknowledged.
    pub fn add_acknowledgement(&mut self, location: Location, event_index: Option<usize>, epoch: Epoch) -> bool {
        if self.find_epoch(location).is_some() {
            return false;
        }
        self.partitions.resize_with(PARTITION_COUNT, Partition::default);
        let epochs = &mut self.partitions[location.partition].epochs;
        *extend_to_index(epochs, location.key_index, &mut self.element_bytes) = epoch;
        self.last_epoch = self.last_epoch.max(Some(epoch));
        self.exclude_if_acknowledged(location, event_index);
        true
    }

    /// Excludes a key that has both fired and been acknowledged from the pending events. Call it once after each.
    pub fn exclude_if_acknowledged(&mut self, location: Location, event_index: Option<usize>) {
        if let Some(index) = event_index.filter(|_| self.find_epoch(location).is_some()) {
            let partition = &mut self.partitions[location.partition];
            let word = extend_to_index(&mut partition.bitmap, index / WORD_BITS, &mut self.element_bytes);
            *word |= 1 << (index % WORD_BITS);
            partition.event_count += 1;
            self.event_count += 1;
        }
    }

    /// Follows `Events::remove_key`, which has moved the later events of the partition down by one.
    pub fn remove_key(&mut self, location: Location, event_index: Option<usize>) {
        let Some(partition) = self.partitions.get_mut(location.partition) else { return };
        partition.epochs.get_mut(location.key_index).into_iter().for_each(|epoch| *epoch = UNACKNOWLEDGED);
        if let Some(index) = event_index
            && let Some([first, later @ ..]) = partition.bitmap.get_mut(index / WORD_BITS..)
        {
            let shift_word =
                |carry: u64, word: &mut u64| std::mem::replace(word, *word >> 1 | carry) << (WORD_BITS - 1);
            let (carry, removed_bit) = (later.iter_mut().rev().fold(0, shift_word), 1 << (index % WORD_BITS));
            partition.event_count -= usize::from(*first & removed_bit != 0);
            self.event_count -= u64::from(*first & removed_bit != 0);
            *first = *first & (removed_bit - 1) | *first >> 1 & !(removed_bit - 1) | carry;
        }
    }

    /// Follows a compaction of `Events`, which has given the key at `location` the lower index `key_index`.
    pub fn move_key(&mut self, location: Location, key_index: usize) {
        if let Some(Partition { epochs, .. }) = self.partitions.get_mut(location.partition)
            && location.key_index < epochs.len()
        {
            epochs[key_index] = std::mem::replace(&mut epochs[location.key_index], UNACKNOWLEDGED);
        }
    }

    /// Frees the elements of `partition` from `key_index_count` on. It has no more events than that.
    pub fn truncate_partition(&mut self, partition: usize, key_index_count: usize) {
        if let Some(Partition { epochs, bitmap, .. }) = self.partitions.get_mut(partition) {
            self.element_bytes -= truncate_elements(epochs, key_index_count);
            self.element_bytes -= truncate_elements(bitmap, key_index_count.div_ceil(WORD_BITS));
        }
    }

    /// Returns the lowest unacknowledged event index of `partition` from `first_index` on. It may have no event yet.
    pub fn find_pending_index(&self, partition: usize, first_index: usize) -> usize {
        let bitmap = self.partitions.get(partition).map_or(&[][..], |partition| &partition.bitmap);
        let mut index = first_index;
        while let Some(word) = bitmap.get(index / WORD_BITS) {
            match !word >> (index % WORD_BITS) {
                0 => index += WORD_BITS - index % WORD_BITS,
                pending_bits => return index + pending_bits.trailing_zeros() as usize,
            }
        }
        index
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(self.partitions.as_slice()) + self.element_bytes
    }
}
