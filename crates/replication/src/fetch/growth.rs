//! Tells a backlog that keeps growing from one that is large and shrinks.

use crate::clock::{MILLISECOND, Micros};

/// Much longer than the interval between frames, so that the lowest size in a window does not depend on their phase.
const WINDOW_DURATION: Micros = 250 * MILLISECOND;
/// One burst raises the lowest size of up to two windows in a row.
const MIN_RISE_COUNT: u32 = 3;

#[derive(Default)]
pub(crate) struct GrowthMeter {
    window_end: Micros,
    /// The lowest size of the backlog in the current window, and in the previous one.
    lowest_bytes: usize,
    previous_bytes: usize,
    /// The number of consecutive windows whose lowest size rose, and that size before the first of them.
    rise_count: u32,
    initial_bytes: usize,
    is_growing: bool,
}

impl GrowthMeter {
    /// Forgets all growth up to the current `byte_count`.
    pub fn reset_baseline(&mut self, now: Micros, byte_count: usize) {
        *self = GrowthMeter {
            window_end: now + WINDOW_DURATION,
            lowest_bytes: usize::MAX,
            previous_bytes: byte_count,
            rise_count: 0,
            initial_bytes: byte_count,
            is_growing: false,
        };
    }

    pub fn add_sample(&mut self, now: Micros, byte_count: usize) {
        self.lowest_bytes = self.lowest_bytes.min(byte_count);
        let is_window_complete = now >= self.window_end;
        let has_fallen = is_window_complete && self.lowest_bytes <= self.previous_bytes;
        if byte_count <= self.initial_bytes || has_fallen && !self.is_growing() {
            self.reset_baseline(now, byte_count);
        } else if is_window_complete {
            self.previous_bytes = std::mem::replace(&mut self.lowest_bytes, usize::MAX);
            self.rise_count += 1;
            // A large backlog that is about level rises in many windows by chance.
            self.is_growing |= self.rise_count >= MIN_RISE_COUNT && self.previous_bytes > self.initial_bytes / 4 * 5;
            self.window_end = now + WINDOW_DURATION;
        }
    }

    /// Once true, it stays so until the backlog is back at its initial size. Shedding would otherwise end with its first
    /// effect, and leave a larger backlog each time.
    pub fn is_growing(&self) -> bool {
        self.is_growing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times up to 5 s, in milliseconds, at which the backlog counts as growing.
    fn list_growth_times(get_size: impl Fn(usize) -> usize) -> Vec<usize> {
        let mut meter = GrowthMeter::default();
        let is_growing = |&time_ms: &usize| {
            meter.add_sample(time_ms as u64 * MILLISECOND, get_size(time_ms) + time_ms % 16 * 10);
            meter.is_growing()
        };
        (0..5000).filter(is_growing).collect()
    }

    #[test]
    fn burst_that_drains_slowly_is_not_growth() {
        assert_eq!(list_growth_times(|time_ms| (time_ms.saturating_sub(100) * 500).min(100_000 - time_ms)), []);
    }

    #[test]
    fn growth_lasts_until_the_backlog_has_its_initial_size() {
        let times_ms = list_growth_times(|time_ms| 100 * time_ms.min(4000_usize.saturating_sub(time_ms)));
        assert_eq!(times_ms, Vec::from_iter(750..4000));
    }
}
