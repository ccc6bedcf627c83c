//! Virtual time, the event queue and the clocks of simulated processes.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

pub use latchdb_replica::{MILLISECOND, Micros, SECOND};

/// Orders events by time, and then by order of insertion.
pub struct EventQueue<T> {
    /// Time, insertion count and index into `slots`. Events stay in `slots`, so the heap moves only small entries.
    heap: BinaryHeap<Reverse<(Micros, u32, u32)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<u32>,
    insertion_count: u32,
}

impl<T> EventQueue<T> {
    pub fn new() -> EventQueue<T> {
        EventQueue { heap: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), insertion_count: 0 }
    }

    pub fn push_event(&mut self, time: Micros, event: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.slots[slot as usize] = Some(event);
        self.insertion_count += 1;
        self.heap.push(Reverse((time, self.insertion_count, slot)));
    }

    pub fn get_event_count(&self) -> usize {
        self.heap.len()
    }

    /// Removes the first event, unless it is due after `limit`.
    pub fn pop_event(&mut self, limit: Micros) -> Option<(Micros, T)> {
        let &Reverse((time, _, slot)) = self.heap.peek().filter(|entry| entry.0.0 <= limit)?;
        self.heap.pop();
        self.free_slots.push(slot);
        Some((time, self.slots[slot as usize].take()?))
    }
}

/// The monotonic clock of one process. It has its own origin and rate, and can jump forward.
#[derive(Clone, Copy)]
pub struct Clock {
    anchor_time: Micros,
    anchor_reading: Micros,
    rate_percent: u64,
}

impl Clock {
    pub fn new(now: Micros, reading: Micros) -> Clock {
        Clock { anchor_time: now, anchor_reading: reading, rate_percent: 100 }
    }

    pub fn get_reading(&self, now: Micros) -> Micros {
        self.anchor_reading + (now - self.anchor_time) * self.rate_percent / 100
    }

    /// Returns the first virtual time at which the clock shows at least `reading`.
    pub fn find_time(&self, reading: Micros) -> Micros {
        let distance = reading.saturating_sub(self.anchor_reading);
        self.anchor_time + distance.saturating_mul(100).div_ceil(self.rate_percent).min(u64::MAX / 2)
    }

    pub fn set_rate(&mut self, now: Micros, rate_percent: u64) {
        *self = Clock { rate_percent, ..Clock::new(now, self.get_reading(now)) };
    }

    pub fn jump_forward(&mut self, now: Micros, distance: Micros) {
        *self = Clock { rate_percent: self.rate_percent, ..Clock::new(now, self.get_reading(now) + distance) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pops_events_by_time_and_then_by_insertion_order() {
        let mut queue = EventQueue::new();
        for (time, event) in [(7, 'c'), (3, 'a'), (9, 'd'), (3, 'b')] {
            queue.push_event(time, event);
        }
        let events: Vec<_> = std::iter::from_fn(|| queue.pop_event(8)).collect();
        assert_eq!(events, [(3, 'a'), (3, 'b'), (7, 'c')]);
    }

    #[test]
    fn finds_first_time_of_reading_at_any_rate() {
        for rate_percent in [30, 100, 270] {
            let mut clock = Clock::new(10, 5_000);
            clock.set_rate(50, rate_percent);
            let time = clock.find_time(6_001);
            assert!(clock.get_reading(time) >= 6_001 && clock.get_reading(time - 1) < 6_001);
        }
    }
}
