//! The recent sequences of one stream that have been fanned out.

/// A retransmission on a congested link, or the start of a detour, can be two seconds and over 1,000 batches late.
const WINDOW_LENGTH: u64 = 2048;
const WORD_BITS: u64 = u64::BITS as u64;

#[derive(Default)]
pub(crate) struct SequenceWindow {
    highest: u64,
    /// A ring with one bit for each of the last `WINDOW_LENGTH` sequences.
    words: [u64; (WINDOW_LENGTH / WORD_BITS) as usize],
}

/// Returns the index of the word of `sequence`, and its mask.
fn locate_bit(sequence: u64) -> (usize, u64) {
    ((sequence % WINDOW_LENGTH / WORD_BITS) as usize, 1 << (sequence % WORD_BITS))
}

impl SequenceWindow {
    pub fn get_highest(&self) -> u64 {
        self.highest
    }

    /// A sequence that is older than the window is not new, and is left to repair.
    fn is_new(&self, sequence: u64) -> bool {
        let (index, mask) = locate_bit(sequence);
        sequence > self.highest || (self.highest - sequence < WINDOW_LENGTH && self.words[index] & mask == 0)
    }

    /// Returns whether `sequence` is new.
    pub fn insert_sequence(&mut self, sequence: u64) -> bool {
        if !self.is_new(sequence) {
            return false;
        }
        for (index, mask) in (self.highest + 1..sequence).take(WINDOW_LENGTH as usize).map(locate_bit) {
            self.words[index] &= !mask;
        }
        let (index, mask) = locate_bit(sequence);
        self.words[index] |= mask;
        self.highest = self.highest.max(sequence);
        true
    }

    /// Whether `sequence` is not new, and a later one has followed it.
    pub fn is_overtaken(&self, sequence: u64) -> bool {
        sequence < self.highest && !self.is_new(sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_sequence_is_new_once_while_it_is_in_the_window() {
        let mut window = SequenceWindow::default();
        let sequences = [1, 1, 1500, 2, 2, 1, 2 + WINDOW_LENGTH + 1, 2 + WINDOW_LENGTH, 3, 4, 1500];
        let expected = [true, false, true, true, false, false, true, true, false, true, false];
        assert_eq!(sequences.map(|sequence| window.insert_sequence(sequence)), expected);
        assert_eq!([5, 1500, 3 + WINDOW_LENGTH].map(|sequence| window.is_overtaken(sequence)), [false, true, false]);
    }
}
