//! Extends the barrier of a failed `SEAL` or `FILL` over the input that was sent before its error, but had not been read.
//!
//! A connection cannot see when its input was sent. It knows that the backlog has ended once it finds no more input, or the
//! retry of a failed update of that key.

use hashbrown::HashMap;

/// More than the send and the receive buffer of a connection hold by default. It ends the barriers of a busy connection.
const MAX_BACKLOG_BYTES: u64 = 12 << 20;
/// The input between two searches for barriers that have ended, unless the backlog ends.
const SWEEP_INTERVAL_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub(super) struct BacklogBarriers {
    /// By the hash of a key, the input offset before which its updates are blocked.
    end_offsets: HashMap<u64, u64>,
    /// Whether a barrier has been inserted since the input was last drained.
    has_open_barrier: bool,
    next_sweep_offset: u64,
}

impl BacklogBarriers {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.end_offsets.is_empty()
    }

    pub fn has_open_barrier(&self) -> bool {
        self.has_open_barrier
    }

    pub fn get_heap_size(&self) -> usize {
        2 * size_of::<(u64, u64)>() * self.end_offsets.len()
    }

    /// Call it when the error is written. `read_bytes` is the size of the input so far.
    pub fn insert_barrier(&mut self, key_hash: u64, read_bytes: u64) {
        self.end_offsets.insert(key_hash, read_bytes + MAX_BACKLOG_BYTES);
        self.has_open_barrier = true;
    }

    /// Records that no input follows the first `read_bytes` yet.
    pub fn record_drained_input(&mut self, read_bytes: u64) {
        self.end_offsets.values_mut().for_each(|end_offset| *end_offset = read_bytes.min(*end_offset));
        (self.has_open_barrier, self.next_sweep_offset) = (false, read_bytes);
    }

    pub fn remove_barrier(&mut self, key_hash: u64) {
        self.end_offsets.remove(&key_hash);
    }

    pub fn is_blocked(&self, key_hash: u64, input_offset: u64) -> bool {
        self.end_offsets.get(&key_hash).is_some_and(|&end_offset| input_offset < end_offset)
    }

    pub fn remove_barriers_before(&mut self, input_offset: u64) {
        if input_offset >= self.next_sweep_offset {
            self.next_sweep_offset = input_offset + SWEEP_INTERVAL_BYTES;
            self.end_offsets.retain(|_, end_offset| input_offset < *end_offset);
            self.end_offsets.shrink_to_fit();
        }
    }
}
