//! The events of a small tally.

const INLINE_CAPACITY: usize = 2;
/// The heap capacity grows in steps of this many words, so most insertions do not reach the allocator.
const CAPACITY_STEP: usize = 4;
/// An amount word holds the index of its event in this many low bits, and the amount in the others.
const INDEX_BITS: u32 = 8;

/// Events in ascending order of hash, in 24 bytes plus at most one allocation.
///
/// Equal lists have equal representations: unused elements are zero, the capacity depends only on the content, and a
/// list is `Inline` whenever it fits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum EventList {
    Inline {
        length: u8,
        amounts: [u16; INLINE_CAPACITY],
        hashes: [u64; INLINE_CAPACITY],
    },
    /// `words` holds an amount word for each of the `weighted_count` events whose amount is not 1, in index order, and
    /// then the `length` hashes.
    Heap {
        length: u8,
        weighted_count: u8,
        total: u32,
        words: Box<[u64]>,
    },
}

impl Default for EventList {
    #[inline]
    fn default() -> EventList {
        EventList::Inline { length: 0, amounts: [0; INLINE_CAPACITY], hashes: [0; INLINE_CAPACITY] }
    }
}

#[inline]
fn get_event_index(amount_word: u64) -> usize {
    amount_word as usize % (1 << INDEX_BITS)
}

/// Returns the position in `amount_words` of the word for the event at `index`, or the position at which to insert it.
#[inline]
fn search_amount_words(amount_words: &[u64], index: usize) -> Result<usize, usize> {
    amount_words.binary_search_by_key(&index, |&word| get_event_index(word))
}

/// Inserts `word` at `position` among the first `used_count` of `words`.
#[inline]
fn insert_word(words: &mut Box<[u64]>, used_count: usize, position: usize, word: u64) {
    if used_count == words.len() {
        let mut grown = Vec::with_capacity(used_count + CAPACITY_STEP);
        grown.extend_from_slice(words);
        grown.extend([0; CAPACITY_STEP]);
        *words = grown.into();
    }
    words.copy_within(position..used_count, position + 1);
    words[position] = word;
}

impl EventList {
    pub const MAX_LENGTH: usize = 128;
    pub const MAX_TOTAL: u64 = u32::MAX as u64;

    /// `hashes` is ascending and has at most `MAX_LENGTH` elements. Each event has amount 1.
    pub fn from_unit_events(hashes: impl ExactSizeIterator<Item = u64>) -> EventList {
        let length = hashes.len();
        if length <= INLINE_CAPACITY {
            let mut list = EventList::default();
            hashes.enumerate().for_each(|(index, hash)| list.insert_event(index, hash, 1));
            return list;
        }
        let mut words = Vec::with_capacity(length.next_multiple_of(CAPACITY_STEP));
        words.extend(hashes);
        words.resize(length.next_multiple_of(CAPACITY_STEP), 0);
        EventList::Heap { length: length as u8, weighted_count: 0, total: length as u32, words: words.into() }
    }

    #[inline]
    pub fn get_hashes(&self) -> &[u64] {
        match self {
            EventList::Inline { length, hashes, .. } => &hashes[..usize::from(*length)],
            EventList::Heap { length, weighted_count, words, .. } => {
                &words[usize::from(*weighted_count)..][..usize::from(*length)]
            }
        }
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        let (EventList::Inline { length, .. } | EventList::Heap { length, .. }) = self;
        usize::from(*length)
    }

    #[inline]
    pub fn get_total(&self) -> u64 {
        match self {
            EventList::Inline { amounts, .. } => amounts.iter().copied().map(u64::from).sum(),
            EventList::Heap { total, .. } => (*total).into(),
        }
    }

    /// Returns the amount of the event at `index`.
    #[inline(always)]
    pub fn get_amount(&self, index: usize) -> u64 {
        match self {
            EventList::Inline { amounts, .. } => amounts[index].into(),
            EventList::Heap { weighted_count, words, .. } => {
                let position = search_amount_words(&words[..usize::from(*weighted_count)], index);
                position.map_or(1, |position| words[position] >> INDEX_BITS)
            }
        }
    }

    /// Yields the events from index `start` on, as `(hash, amount)`.
    #[inline(always)]
    pub fn iter_events_from(&self, start: usize) -> impl Iterator<Item = (u64, u64)> {
        let hashes = self.get_hashes();
        (start..hashes.len()).map(move |index| (hashes[index], self.get_amount(index)))
    }

    /// `index` keeps the hashes ascending, `amount` is positive, and the result is within `MAX_LENGTH` and `MAX_TOTAL`.
    #[inline]
    pub fn insert_event(&mut self, index: usize, hash: u64, amount: u64) {
        if let EventList::Inline { length, amounts, hashes } = self
            && usize::from(*length) < INLINE_CAPACITY
            && let Ok(amount) = u16::try_from(amount)
        {
            (amounts[1], hashes[1]) = if index == 0 { (amounts[0], hashes[0]) } else { (0, 0) };
            (amounts[index], hashes[index]) = (amount, hash);
            *length += 1;
        } else {
            self.insert_heap_event(index, hash, amount);
        }
    }

    fn insert_heap_event(&mut self, index: usize, hash: u64, amount: u64) {
        let EventList::Heap { length, weighted_count, total, words } = self else {
            self.move_to_heap();
            return self.insert_heap_event(index, hash, amount);
        };
        let hash_offset = usize::from(*weighted_count);
        words[..hash_offset].iter_mut().for_each(|word| *word += u64::from(get_event_index(*word) >= index));
        insert_word(words, hash_offset + usize::from(*length), hash_offset + index, hash);
        *length += 1;
        *total += 1;
        if amount > 1 {
            self.raise_amount(index, amount);
        }
    }

    /// `amount` is greater than that of the event at `index`, and the result is within `MAX_TOTAL`.
    pub fn raise_amount(&mut self, index: usize, amount: u64) {
        let increase = amount - self.get_amount(index);
        match (&mut *self, u16::try_from(amount)) {
            (EventList::Inline { amounts, .. }, Ok(amount)) => amounts[index] = amount,
            (EventList::Inline { .. }, Err(_)) => {
                self.move_to_heap();
                self.raise_amount(index, amount);
            }
            (EventList::Heap { length, weighted_count, total, words }, _) => {
                let (word, hash_offset) = (amount << INDEX_BITS | index as u64, usize::from(*weighted_count));
                match search_amount_words(&words[..hash_offset], index) {
                    Ok(position) => words[position] = word,
                    Err(position) => {
                        insert_word(words, hash_offset + usize::from(*length), position, word);
                        *weighted_count += 1;
                    }
                }
                *total += increase as u32;
            }
        }
    }

    /// The caller must then make a change that does not fit `Inline`.
    fn move_to_heap(&mut self) {
        let heap = EventList::Heap { length: 0, weighted_count: 0, total: 0, words: Box::new([0; CAPACITY_STEP]) };
        for (index, (hash, amount)) in std::mem::replace(self, heap).iter_events_from(0).enumerate() {
            self.insert_heap_event(index, hash, amount);
        }
    }

    /// Returns the allocation, which is empty for an inline list.
    #[inline]
    pub fn get_heap_words(&self) -> &[u64] {
        if let EventList::Heap { words, .. } = self { words } else { &[] }
    }
}
