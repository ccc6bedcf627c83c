//! Keeps the health of a source failing while the updates of one shard fail, whatever those of the others do.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use crate::monitoring::{Health, TaskFailure};

/// It exceeds the time between two failed attempts of a message. After it, another instance has received that message.
const FAILURE_RETENTION: Duration = Duration::from_secs(30);

/// By shard index, the current failure and the time of its last attempt.
#[derive(Default)]
pub struct ShardFailures(HashMap<usize, (TaskFailure, Instant)>);

impl ShardFailures {
    pub fn record_failure(&mut self, shard_index: usize, health: &Health, now: Instant) {
        self.0.entry(shard_index).or_insert_with(|| (health.begin_task_failure(), now)).1 = now;
    }

    /// Call it when the shard at `shard_index` has settled an update.
    pub fn record_success(&mut self, shard_index: usize, now: Instant) {
        self.0.retain(|index, (_, last_time)| *index != shard_index && now < *last_time + FAILURE_RETENTION);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::monitoring::Monitor;

    #[test]
    fn failure_ends_with_a_success_of_its_shard_or_after_its_retention() {
        let health = Monitor::default().add_component("source".to_owned());
        let (mut failures, now) = (ShardFailures::default(), Instant::now());
        [1, 2].into_iter().for_each(|shard_index| failures.record_failure(shard_index, &health, now));
        [0, 2].into_iter().for_each(|shard_index| failures.record_success(shard_index, now));
        assert_eq!(Vec::from_iter(failures.0.keys()), [&1]);
        failures.record_success(0, now + FAILURE_RETENTION);
        assert!(failures.0.is_empty());
    }
}
