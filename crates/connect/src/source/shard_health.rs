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

    /// `shard_indexes` have settled an update. It is consumed only while some shard fails.
    pub fn record_successes(&mut self, mut shard_indexes: impl Iterator<Item = usize>, now: Instant) {
        self.0.retain(|_, (_, last_time)| now < *last_time + FAILURE_RETENTION);
        while !self.0.is_empty()
            && let Some(shard_index) = shard_indexes.next()
        {
            self.0.remove(&shard_index);
        }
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
        failures.record_successes([0, 2].into_iter(), now);
        assert_eq!(Vec::from_iter(failures.0.keys()), [&1]);
        failures.record_successes([0].into_iter(), now + FAILURE_RETENTION);
        assert!(failures.0.is_empty());
    }
}
