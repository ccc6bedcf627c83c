//! Orders the calls of one feed.
//!
//! A standby repeats the first event of a feed if that stays pending, so it must not wait for a backlog. Each feed therefore
//! has only one request in the queue of the sink's semaphore, which serves the feeds in round-robin order. The permit goes to
//! the feed's earliest waiting event, in whatever order the tasks were scheduled and their verdicts have ended.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};

use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

type Waiters = BTreeMap<u64, oneshot::Sender<OwnedSemaphorePermit>>;

#[derive(Default)]
pub struct CallQueue {
    next_sequence_number: AtomicU64,
    waiters: Mutex<Waiters>,
    /// Held while requesting a permit from the semaphore.
    request_lock: tokio::sync::Mutex<()>,
}

impl CallQueue {
    pub fn allocate_sequence_number(&self) -> u64 {
        self.next_sequence_number.fetch_add(1, Ordering::Relaxed)
    }

    fn lock_waiters(&self) -> MutexGuard<'_, Waiters> {
        self.waiters.lock().expect("a panic aborts the process")
    }

    /// Each `sequence_number` must be used once. The future can be dropped at any time.
    pub async fn acquire_permit(&self, permits: &Arc<Semaphore>, sequence_number: u64) -> OwnedSemaphorePermit {
        let (sender, mut receiver) = oneshot::channel();
        self.lock_waiters().insert(sequence_number, sender);
        loop {
            tokio::select! {
                biased;
                permit = &mut receiver => return permit.expect("a sender is removed only to send a permit"),
                () = self.serve_first_waiter(permits) => {}
            }
        }
    }

    async fn serve_first_waiter(&self, permits: &Arc<Semaphore>) {
        let _request_guard = self.request_lock.lock().await;
        let permit = permits.clone().acquire_owned().await.expect("the semaphore is never closed");
        if let Some((_, sender)) = self.lock_waiters().pop_first() {
            // If the waiter was cancelled, this releases the permit.
            drop(sender.send(permit));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn permits_alternate_between_feeds_and_follow_the_sequence_numbers() {
        let (permits, calls) = (Arc::new(Semaphore::new(0)), Arc::new(Mutex::new(Vec::new())));
        let queues: [Arc<CallQueue>; 2] = Default::default();
        let mut tasks = tokio::task::JoinSet::new();
        let handles = [(0, 4), (0, 3), (0, 2), (0, 1), (0, 0), (1, 9)].map(|(feed_index, sequence_number)| {
            let (queue, permits, calls) = (queues[feed_index].clone(), permits.clone(), calls.clone());
            tasks.spawn(async move {
                let _permit = queue.acquire_permit(&permits, sequence_number).await;
                calls.lock().unwrap().push(sequence_number);
            })
        });
        tokio::task::yield_now().await;
        handles[2].abort();
        permits.add_permits(1);
        while tasks.join_next().await.is_some() {}
        assert_eq!(*calls.lock().unwrap(), [0, 9, 1, 3, 4]);
        assert_eq!(permits.available_permits(), 1);
    }
}
