//! Remembers when a rising number passed each of its values, in memory that is logarithmic in time.

/// An age is underestimated by at most the sampling interval plus this fraction of itself.
const PRECISION_DIVISOR: u64 = 16;
const THINNING_INTERVAL_SAMPLE_COUNT: usize = 32;

/// The number rose to `value` between two times, in microseconds.
struct Sample {
    start_time: u64,
    end_time: u64,
    value: u64,
}

#[derive(Default)]
pub struct GrowthHistory {
    /// In ascending order of time and of value.
    samples: Vec<Sample>,
    thinned_count: usize,
}

impl GrowthHistory {
    pub fn add_sample(&mut self, now: u64, value: u64) {
        if value <= self.samples.last().map_or(0, |sample| sample.value) {
            return;
        }
        self.samples.push(Sample { start_time: now, end_time: now, value });
        if self.samples.len() >= self.thinned_count + THINNING_INTERVAL_SAMPLE_COUNT {
            self.thin_samples(now);
        }
    }

    /// Merges the samples that are close to each other, relative to their age.
    fn thin_samples(&mut self, now: u64) {
        self.samples.reverse();
        self.samples.dedup_by(|older, kept| {
            let is_close = kept.end_time - older.start_time <= (now - kept.end_time) / PRECISION_DIVISOR;
            if is_close {
                kept.start_time = older.start_time;
            }
            is_close
        });
        self.samples.reverse();
        self.thinned_count = self.samples.len();
    }

    /// Returns for how long the number has exceeded `value`, or 0 if it does not.
    pub fn measure_time_above(&self, now: u64, value: u64) -> u64 {
        let index = self.samples.partition_point(|sample| sample.value <= value);
        self.samples.get(index).map_or(0, |sample| now - sample.end_time)
    }

    /// Returns the value at `time`.
    pub fn get_value(&self, time: u64) -> u64 {
        self.samples.iter().rfind(|sample| sample.end_time <= time).map_or(0, |sample| sample.value)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_million_samples_take_little_memory_and_keep_their_ages() {
        const NOW: u64 = 1_000_000;
        let mut history = GrowthHistory::default();
        (1..=NOW).for_each(|time| history.add_sample(time, time));
        assert!(history.samples.len() < 400, "{}", history.samples.len());
        for value in 0..NOW {
            let (age, expected) = (history.measure_time_above(NOW, value), NOW - value - 1);
            assert!((expected - expected / PRECISION_DIVISOR..=expected).contains(&age), "{age} for {expected}");
        }
        assert_eq!(history.measure_time_above(2 * NOW, NOW), 0);
    }
}
