//! The events that this instance is handling, and those whose last attempt has failed.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// A feed returns an unacknowledged event again within this time, with a margin.
pub const REDELIVERY_TIMEOUT: Duration = Duration::from_secs(25);
/// An event is stuck once its attempts have failed for this long.
pub const STUCK_EVENT_TIMEOUT: Duration = Duration::from_secs(30);
/// An event without an attempt for this long is forgotten, because another instance may have acknowledged it.
const FAILURE_RETENTION: Duration = Duration::from_secs(60);

#[derive(Default)]
struct EventState {
    task_count: usize,
    /// The times of the first and the last of its consecutive failures.
    failure_times: Option<(Instant, Instant)>,
}

impl EventState {
    fn has_failed_within(&self, duration: Duration, now: Instant) -> bool {
        self.failure_times.is_some_and(|(_, last_time)| now < last_time + duration)
    }
}

/// By event ID.
#[derive(Default)]
pub struct EventStates(Mutex<HashMap<String, EventState>>);

/// Which other work on an event prevents a task for it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Exclusion {
    None,
    RunningTask,
    /// Also a failure so recent that the task's reader will receive the event again.
    RunningTaskOrRetry,
}

/// Marks an event as being handled until it is dropped.
pub struct EventGuard<'a> {
    states: &'a EventStates,
    event_id: &'a str,
}

impl Drop for EventGuard<'_> {
    fn drop(&mut self) {
        self.states.update_state(self.event_id, |state| state.task_count -= 1);
    }
}

impl EventStates {
    fn lock_states(&self) -> MutexGuard<'_, HashMap<String, EventState>> {
        self.0.lock().expect("a panic aborts the process")
    }

    fn update_state<T>(&self, event_id: &str, update: impl FnOnce(&mut EventState) -> T) -> T {
        let mut states = self.lock_states();
        let state = states.entry(event_id.to_owned()).or_default();
        let result = update(state);
        if state.task_count == 0 && state.failure_times.is_none() {
            states.remove(event_id);
        }
        result
    }

    pub fn begin_task<'a>(&'a self, event_id: &'a str, exclusion: Exclusion, now: Instant) -> Option<EventGuard<'a>> {
        let is_allowed = self.update_state(event_id, |state| {
            let is_excluded = exclusion != Exclusion::None && state.task_count > 0
                || exclusion == Exclusion::RunningTaskOrRetry && state.has_failed_within(REDELIVERY_TIMEOUT, now);
            state.task_count += usize::from(!is_excluded);
            !is_excluded
        });
        is_allowed.then(|| EventGuard { states: self, event_id })
    }

    pub fn record_failure(&self, event_id: &str, now: Instant) {
        self.update_state(event_id, |state| state.failure_times.get_or_insert((now, now)).1 = now);
    }

    pub fn record_acknowledgement(&self, event_id: &str) {
        self.update_state(event_id, |state| state.failure_times = None);
    }

    pub fn forget_failures(&self) {
        self.lock_states().retain(|_, state| {
            state.failure_times = None;
            state.task_count > 0
        });
    }

    /// Returns the ID of an event that has failed for `STUCK_EVENT_TIMEOUT`. It visits all events, and forgets old failures.
    pub fn find_stuck_event(&self, now: Instant) -> Option<String> {
        let mut states = self.lock_states();
        states.retain(|_, state| state.task_count > 0 || state.has_failed_within(FAILURE_RETENTION, now));
        let is_stuck = |(first_time, last_time): (Instant, Instant)| last_time - first_time >= STUCK_EVENT_TIMEOUT;
        states.iter().find(|(_, state)| state.failure_times.is_some_and(is_stuck)).map(|(id, _)| id.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn event_is_stuck_until_it_is_acknowledged_or_no_longer_attempted() {
        let (states, start_time) = (EventStates::default(), Instant::now());
        let now = start_time + STUCK_EVENT_TIMEOUT;
        ["a", "b"].into_iter().for_each(|id| states.record_failure(id, start_time));
        assert_eq!(states.find_stuck_event(now), None);
        ["a", "b"].into_iter().for_each(|id| states.record_failure(id, now));
        states.record_acknowledgement("b");
        assert_eq!(states.find_stuck_event(now).as_deref(), Some("a"));
        assert_eq!(states.find_stuck_event(now + FAILURE_RETENTION), None);
        assert!(states.lock_states().is_empty());
    }

    #[test]
    fn task_is_excluded_by_a_running_one_or_by_a_due_retry() {
        let (states, now) = (EventStates::default(), Instant::now());
        let list_permissions = |now| {
            [Exclusion::None, Exclusion::RunningTask, Exclusion::RunningTaskOrRetry]
                .map(|exclusion| states.begin_task("a", exclusion, now).is_some())
        };
        let guard = states.begin_task("a", Exclusion::None, now);
        assert_eq!(list_permissions(now), [true, false, false]);
        states.record_failure("a", now);
        drop(guard);
        assert_eq!(list_permissions(now), [true, true, false]);
        assert_eq!(list_permissions(now + REDELIVERY_TIMEOUT), [true; 3]);
    }
}
