//! Joins the batches of a region into frames.
//!
//! A frame costs about the same whatever its size, so every replica should receive few. Each of a region's two hubs sends
//! one frame a tick. They tick in opposite phases, so a batch waits half a tick at most, and its second copy arrives late
//! enough to be recognized as a duplicate. See `journal/two-hubs.md`.

use latchdb_stream::Entry;

use crate::broadcast::frame_queue::FrameQueue;
use crate::broadcast::grid::HUB_COUNT;
use crate::clock::Micros;

/// This replica acts as either hub for whichever origin addresses it as that hub.
#[derive(Default)]
pub(crate) struct HubQueues {
    queues: [FrameQueue; HUB_COUNT],
    /// Whether the second hub's next frame has been rescheduled. That happens only once, so that a first hub with a
    /// shorter tick cannot postpone it forever.
    is_aligned: bool,
}

impl HubQueues {
    pub fn push_entries(&mut self, hub_index: usize, entries: &[Entry]) {
        entries.iter().for_each(|entry| self.queues[hub_index].push_entry(entry.clone()));
    }

    /// Schedules the second hub's next frame half a `tick` after the first hub's frame, which left at `sent_at`.
    pub fn align_phase(&mut self, sent_at: Micros, tick: Micros) {
        if !std::mem::replace(&mut self.is_aligned, true) {
            self.queues[1].set_flush_time(sent_at.saturating_sub(tick / 2));
        }
    }

    pub fn expedite_frames(&mut self, now: Micros, tick: Micros) {
        self.queues.iter_mut().for_each(|queue| queue.expedite_frame(now, tick));
    }

    pub fn get_deadline(&self, tick: Micros) -> Option<Micros> {
        self.queues.iter().filter_map(|queue| queue.get_deadline(tick)).min()
    }

    pub fn take_due_entries(&mut self, hub_index: usize, now: Micros, tick: Micros) -> Option<Vec<Entry>> {
        let entries = self.queues[hub_index].take_due_entries(now, tick)?;
        self.is_aligned &= hub_index == 0;
        Some(entries)
    }
}
