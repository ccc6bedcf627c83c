//! The times at which the commands of a connection were read. A `WAIT` starts then, even if the parser is blocked.

use std::collections::VecDeque;
use std::time::Instant;

#[derive(Default)]
pub(super) struct ArrivalTimes {
    /// The offset of the next command in the connection's input.
    executed_bytes: u64,
    /// The size of all input that has been read.
    read_bytes: u64,
    /// The end offset and the time of each read that can complete a command.
    reads: VecDeque<(u64, Instant)>,
}

impl ArrivalTimes {
    /// Call it after each read. `unexecuted_bytes` includes the input of earlier reads.
    pub fn record_input(&mut self, unexecuted_bytes: usize, get_time: impl FnOnce() -> Instant) {
        while self.reads.pop_front_if(|(end, _)| *end <= self.executed_bytes).is_some() {}
        let end = self.executed_bytes + unexecuted_bytes as u64;
        self.read_bytes = end.max(self.read_bytes);
        if end > self.reads.back().map_or(self.executed_bytes, |(end, _)| *end) {
            self.reads.push_back((end, get_time()));
        }
    }

    #[inline]
    pub fn record_command(&mut self, byte_count: usize) {
        self.executed_bytes += byte_count as u64;
    }

    pub fn get_executed_bytes(&self) -> u64 {
        self.executed_bytes
    }

    pub fn get_read_bytes(&self) -> u64 {
        self.read_bytes
    }

    /// Call it when the unexecuted input has no complete command.
    pub fn forget_reads(&mut self) {
        self.reads.clear();
        self.reads.shrink_to(1 << 4);
    }

    /// Returns the time of the read that completed the next command, whose size is `byte_count`.
    pub fn get_arrival_time(&self, byte_count: usize) -> Instant {
        self.reads[self.reads.partition_point(|(end, _)| *end < self.executed_bytes + byte_count as u64)].1
    }

    pub fn get_heap_size(&self) -> usize {
        self.reads.capacity() * size_of::<(u64, Instant)>()
    }
}
