//! Learns how late frames can be, from fetches that a frame then made needless.
//!
//! Under overload every frame is late. With a fixed wait before a fetch, replicas would fetch what is already on its way,
//! and the duplicates would make the frames later still. A frame that is really lost causes no duplicate, so its repair
//! stays prompt.

use latchdb_command::StreamId;
use latchdb_stream::StreamMap;

use crate::clock::{Micros, SECOND};

const MAX_EXTENSION: Micros = SECOND;
/// Overload also lengthens the round trips within a region. Frames that are late while those are short went around a
/// failure, and then repair must stay prompt.
const MAX_EXTENSION_ROUND_TRIP_COUNT: u64 = 16;
/// The extension decays with a time constant of this many timer intervals.
const DECAY_INTERVAL_COUNT: u64 = 256;
/// A frame that follows its fetch by more than this is not waited for.
const FETCH_LIFETIME: Micros = 3 * SECOND;

struct SentFetch {
    sequence: u64,
    sent_at: Micros,
    /// The extension that had passed before this fetch.
    extension: Micros,
}

#[derive(Default)]
pub(crate) struct GraceEstimator {
    extension: Micros,
    /// The oldest recent fetch of each stream.
    fetches: StreamMap<SentFetch>,
}

impl GraceEstimator {
    /// Returns how much longer than usual a missing entry is left to broadcast, given this replica's `round_trip`.
    pub fn get_extension(&self, round_trip: Micros) -> Micros {
        self.extension.min(MAX_EXTENSION_ROUND_TRIP_COUNT * round_trip)
    }

    pub fn record_fetch(&mut self, now: Micros, stream: StreamId, sequence: u64) {
        self.fetches.entry(stream).or_insert(SentFetch { sequence, sent_at: now, extension: self.extension });
    }

    pub fn record_broadcast(&mut self, now: Micros, stream: StreamId, sequence: u64) {
        if let Some(fetch) = self.fetches.get(&stream).filter(|fetch| fetch.sequence == sequence) {
            self.extension = self.extension.max(fetch.extension + 2 * (now - fetch.sent_at)).min(MAX_EXTENSION);
            self.fetches.remove(&stream);
        }
    }

    pub fn run_timers(&mut self, now: Micros) {
        self.extension -= self.extension.div_ceil(DECAY_INTERVAL_COUNT);
        self.fetches.retain(|_, fetch| now < fetch.sent_at + FETCH_LIFETIME);
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::ReplicaId;

    use super::*;

    #[test]
    fn late_frame_extends_the_wait_and_lost_frame_does_not() {
        let (mut estimator, late, lost) =
            (GraceEstimator::default(), StreamId::new(ReplicaId(0), 1), StreamId::new(ReplicaId(1), 1));
        estimator.record_fetch(0, lost, 7);
        estimator.record_broadcast(50_000, lost, 8);
        assert_eq!(estimator.get_extension(SECOND), 0);
        estimator.record_fetch(0, late, 7);
        estimator.record_broadcast(50_000, late, 7);
        assert_eq!(estimator.get_extension(SECOND), 100_000);
        assert_eq!(estimator.get_extension(1_000), 16_000);
        (0..3000).for_each(|_| estimator.run_timers(SECOND));
        assert_eq!(estimator.get_extension(SECOND), 0);
    }
}
