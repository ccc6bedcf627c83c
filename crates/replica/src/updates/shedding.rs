//! Tells overload from a burst, so that a burst can queue and overload cannot.

use latchdb_replication::{MILLISECOND, Micros, SECOND};

/// The update queue is overloaded once every batch for this long has left updates in it.
const BURST_DURATION: Micros = 250 * MILLISECOND;
/// Overload lasts this long after the last such batch. Otherwise each pause of the clients would permit a new burst.
const RECOVERY_DURATION: Micros = SECOND;

#[derive(Default)]
pub(crate) struct OverloadDetector {
    /// Since when every batch has left updates in the queue.
    saturated_since: Option<Micros>,
    overloaded_until: Micros,
}

impl OverloadDetector {
    /// Call after each batch, and whenever the queue is found empty.
    pub fn record_queue(&mut self, now: Micros, is_queue_empty: bool) {
        self.saturated_since = (!is_queue_empty).then(|| self.saturated_since.unwrap_or(now));
        if self.saturated_since.is_some_and(|since| now >= since + BURST_DURATION || self.is_queue_saturated(now)) {
            self.overloaded_until = now + RECOVERY_DURATION;
        }
    }

    pub fn is_queue_saturated(&self, now: Micros) -> bool {
        now < self.overloaded_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_batches(detector: &mut OverloadDetector, times_ms: std::ops::Range<u64>, is_queue_empty: bool) {
        times_ms.for_each(|time_ms| detector.record_queue(time_ms * MILLISECOND, is_queue_empty));
    }

    #[test]
    fn bursts_and_stalls_are_not_overload() {
        let mut detector = OverloadDetector::default();
        record_batches(&mut detector, 0..200, false);
        record_batches(&mut detector, 200..201, true);
        record_batches(&mut detector, 900..1100, false);
        assert!(!detector.is_queue_saturated(1100 * MILLISECOND));
    }

    #[test]
    fn overload_outlasts_a_briefly_empty_queue_and_then_ends() {
        let mut detector = OverloadDetector::default();
        record_batches(&mut detector, 0..300, false);
        record_batches(&mut detector, 300..1000, true);
        record_batches(&mut detector, 1000..1001, false);
        record_batches(&mut detector, 1001..1900, true);
        assert!(detector.is_queue_saturated(1900 * MILLISECOND));
        assert!(!detector.is_queue_saturated(2000 * MILLISECOND));
    }
}
