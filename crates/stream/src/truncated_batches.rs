//! Frees the batches of a truncation in steps.

use std::collections::btree_map::{BTreeMap, IntoValues};

use crate::entry::Batch;

/// A step frees this many batches, which takes under a millisecond, or `1 / STEP_DIVISOR` of them if that is more.
const MIN_STEP_BATCH_COUNT: usize = 1024;
const STEP_DIVISOR: usize = 64;

/// Batches that no log needs any more. Each takes several cache misses to free, and one truncation at peak load has tens
/// of thousands.
#[derive(Default)]
pub struct TruncatedBatches(Vec<IntoValues<u64, Batch>>);

impl TruncatedBatches {
    pub(crate) fn add_batches(&mut self, batches: BTreeMap<u64, Batch>) {
        self.0.extend((!batches.is_empty()).then(|| batches.into_values()));
    }

    fn count_batches(&self) -> usize {
        self.0.iter().map(ExactSizeIterator::len).sum()
    }

    /// Does one step. Call it regularly.
    pub fn free_batches(&mut self) {
        let step_count = MIN_STEP_BATCH_COUNT.max(self.count_batches() / STEP_DIVISOR);
        self.0.iter_mut().flatten().take(step_count).for_each(drop);
        self.0.retain(|batches| batches.len() > 0);
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use latchdb_command::StreamId;

    use super::*;

    #[test]
    fn steps_are_bounded_and_free_every_payload() {
        let payload = Bytes::from(vec![0; 8]);
        let create_batch = |sequence| Batch {
            stream: StreamId(1),
            sequence,
            timestamp: 0,
            watermark_lags: [0; 2],
            has_sealable_update: false,
            control: None,
            payload: payload.clone(),
            checksum: None,
        };
        let mut truncated = TruncatedBatches::default();
        for batch_count in [1_000, 0, 1_500] {
            truncated.add_batches((0..batch_count).map(|sequence| (sequence, create_batch(sequence))).collect());
        }
        let remaining_counts = [(); 3].map(|()| {
            truncated.free_batches();
            truncated.count_batches()
        });
        assert_eq!(remaining_counts, [1_476, 452, 0]);
        assert!(payload.is_unique());
    }
}
