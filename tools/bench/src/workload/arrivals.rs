//! Evenly spaced arrivals, divided among lanes.

use std::ops::Range;

use super::SplitMix;

/// Arrival number `index` is scheduled at `index / rate`. Each block of `lane_count` consecutive arrivals is rotated
/// by a random amount over the lanes, so a lane finds its own arrivals without scanning those of the others.
#[derive(Clone, Copy, Debug)]
pub struct Arrivals {
    /// Infinite if the rate is 0.
    period_us: f64,
    lane_count: u64,
    seed: u64,
}

impl Arrivals {
    pub fn new(rate: f64, lane_count: usize, seed: u64) -> Arrivals {
        Arrivals { period_us: 1e6 / rate, lane_count: lane_count.max(1) as u64, seed }
    }

    pub fn get_time_us(&self, index: u64) -> u64 {
        (index as f64 * self.period_us) as u64
    }

    /// Returns the number of arrivals before `time_us`.
    pub fn count_before(&self, time_us: u64) -> u64 {
        (time_us as f64 / self.period_us).ceil() as u64
    }

    /// Returns an upper bound on the arrivals at one lane during `window_us`: the number of its blocks.
    pub fn count_lane_arrivals(&self, window_us: Range<u64>) -> u64 {
        self.count_before(window_us.end).div_ceil(self.lane_count)
            - self.count_before(window_us.start) / self.lane_count
    }

    /// Returns the lane and the block of arrival `index`.
    pub fn locate_arrival(&self, index: u64) -> (usize, u64) {
        let block = index / self.lane_count;
        (((index + self.lane_count - self.get_rotation(block)) % self.lane_count) as usize, block)
    }

    /// Returns the block and the index of each arrival at `lane` during `window_us`.
    pub fn list_arrivals(self, lane: usize, window_us: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
        let indexes = self.count_before(window_us.start)..self.count_before(window_us.end);
        (indexes.start / self.lane_count..indexes.end.div_ceil(self.lane_count)).filter_map(move |block| {
            let offset = lane as u64 + self.get_rotation(block);
            let index = block * self.lane_count + offset.checked_sub(self.lane_count).unwrap_or(offset);
            indexes.contains(&index).then_some((block, index))
        })
    }

    fn get_rotation(&self, block: u64) -> u64 {
        SplitMix::new(self.seed, block).draw_below(self.lane_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_arrival_belongs_to_one_lane_and_one_window() {
        let arrivals = Arrivals::new(12_345.6, 7, 3);
        let mut indexes = Vec::new();
        for lane in 0..7 {
            for tick in 0..1_000 {
                for (block, index) in arrivals.list_arrivals(lane, tick * 1_000..(tick + 1) * 1_000) {
                    assert_eq!(arrivals.locate_arrival(index), (lane, block));
                    indexes.push(index);
                }
            }
        }
        indexes.sort_unstable();
        assert_eq!(indexes, Vec::from_iter(0..12_346));
    }

    #[test]
    fn rate_zero_has_no_arrivals() {
        assert_eq!(Arrivals::new(0.0, 3, 1).list_arrivals(0, 0..u64::MAX).count(), 0);
    }
}
