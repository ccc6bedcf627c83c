//! Lends the driver to a socket thread between two turns of the engine thread.
//!
//! A request that finds the lock taken goes to the engine thread, whose next turn then makes further requests find it taken.
//! A socket thread therefore waits for a short turn, and for the query of another socket thread.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

/// Longer than a turn without updates.
const SPIN_TIMEOUT: Duration = Duration::from_micros(40);
/// After a `SPIN_TIMEOUT`, a thread does not spin for this long. Spinning beside a busy engine thus takes under 4% of its time.
const SPIN_BACKOFF: Duration = Duration::from_millis(1);

thread_local!(static NEXT_SPIN_AT: Cell<Option<Instant>> = const { Cell::new(None) });

pub(super) struct CallerLock<T> {
    value: Mutex<T>,
    /// While it is set, no caller takes the lock, so callers cannot starve the engine thread.
    is_engine_waiting: AtomicBool,
}

impl<T> CallerLock<T> {
    pub fn new(value: T) -> CallerLock<T> {
        CallerLock { value: Mutex::new(value), is_engine_waiting: AtomicBool::new(false) }
    }

    pub fn lock_for_engine(&self) -> MutexGuard<'_, T> {
        self.is_engine_waiting.store(true, Ordering::Relaxed);
        let guard = self.value.lock().unwrap();
        self.is_engine_waiting.store(false, Ordering::Relaxed);
        guard
    }

    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        if self.is_engine_waiting.load(Ordering::Relaxed) { None } else { self.value.try_lock().ok() }
    }

    /// Like `try_lock`, but repeats that for up to `SPIN_TIMEOUT`.
    pub fn try_lock_with_spin(&self) -> Option<MutexGuard<'_, T>> {
        self.try_lock().or_else(|| {
            let started_at = Instant::now();
            if NEXT_SPIN_AT.get().is_some_and(|next_spin_at| started_at < next_spin_at) {
                return None;
            }
            while started_at.elapsed() < SPIN_TIMEOUT {
                (0..8).for_each(|_| std::hint::spin_loop());
                if let Some(guard) = self.try_lock() {
                    return Some(guard);
                }
            }
            NEXT_SPIN_AT.set(Some(started_at + SPIN_BACKOFF));
            None
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn caller_gives_up_during_a_turn_and_succeeds_after_it() {
        let lock = CallerLock::new(());
        let turn = lock.lock_for_engine();
        assert!(lock.try_lock_with_spin().is_none());
        drop(turn);
        assert!(lock.try_lock_with_spin().is_some());
    }

    #[test]
    fn waiting_engine_precedes_the_next_caller() {
        let lock = CallerLock::new(0);
        std::thread::scope(|scope| {
            let guard = lock.try_lock().unwrap();
            scope.spawn(|| *lock.lock_for_engine() += 1);
            while !lock.is_engine_waiting.load(Ordering::Relaxed) {
                std::thread::yield_now();
            }
            drop(guard);
            assert_eq!(std::iter::repeat_with(|| lock.try_lock()).flatten().next().as_deref(), Some(&1));
        });
    }
}
