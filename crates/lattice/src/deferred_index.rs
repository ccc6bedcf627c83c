//! Moves the upkeep of an index to another thread. See `journal/deferred-indexes.md`.
//!
//! The owner only lists its changes, and a worker thread applies them in batches. A reader first applies those that remain, so no result
//! depends on the progress of that thread, or on whether it exists.

use std::collections::VecDeque;
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};

/// With more batches than this, the owner applies one itself. That bounds their memory, and the delay of a reader.
const MAX_QUEUED_BATCH_COUNT: usize = 8;

/// An index that a [`DeferredIndex`] can maintain.
pub trait BatchedIndex: Send + 'static {
    type Change: Send;
    /// The number of changes that take about 0.1 ms.
    const BATCH_LENGTH: usize;

    fn apply_changes(&mut self, changes: &[Self::Change]);
}

struct SharedIndex<I: BatchedIndex> {
    index: Mutex<I>,
    /// Only a thread that has locked `index` removes a batch, so they are applied in order.
    batches: Mutex<VecDeque<Vec<I::Change>>>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("an earlier change of this index has failed, as after a mismatch of its checksum")
}

impl<I: BatchedIndex> SharedIndex<I> {
    /// Returns whether there was a batch.
    fn apply_next_batch(&self, index: &mut I) -> bool {
        let batch = lock_mutex(&self.batches).pop_front();
        batch.map(|batch| index.apply_changes(&batch)).is_some()
    }
}

type Job = Box<dyn FnOnce() + Send>;

/// Without a running worker, sending fails, and the owners do the work.
static WORKER: LazyLock<Sender<Job>> = LazyLock::new(|| {
    let (sender, receiver) = channel::<Job>();
    _ = std::thread::Builder::new().name("index".to_owned()).spawn(|| receiver.into_iter().for_each(|job| job()));
    sender
});

pub struct DeferredIndex<I: BatchedIndex> {
    shared: Arc<SharedIndex<I>>,
    /// The changes after the queued batches.
    open_batch: Mutex<Vec<I::Change>>,
}

impl<I: BatchedIndex> DeferredIndex<I> {
    pub fn new(index: I) -> DeferredIndex<I> {
        let shared = Arc::new(SharedIndex { index: Mutex::new(index), batches: Mutex::default() });
        DeferredIndex { shared, open_batch: Mutex::default() }
    }

    #[inline(always)]
    pub fn push_change(&mut self, change: I::Change) {
        let batch = self.open_batch.get_mut().expect("an earlier read of this index has failed");
        batch.push(change);
        if batch.len() == I::BATCH_LENGTH {
            let batch = std::mem::replace(batch, Vec::with_capacity(I::BATCH_LENGTH));
            self.queue_batch(batch);
        }
    }

    #[cold]
    fn queue_batch(&self, batch: Vec<I::Change>) {
        let mut batches = lock_mutex(&self.shared.batches);
        batches.push_back(batch);
        let is_full = batches.len() > MAX_QUEUED_BATCH_COUNT;
        drop(batches);
        if is_full {
            self.shared.apply_next_batch(&mut lock_mutex(&self.shared.index));
        } else {
            let shared = Arc::downgrade(&self.shared);
            _ = WORKER.send(Box::new(move || {
                shared.upgrade().inspect(|shared| _ = shared.apply_next_batch(&mut lock_mutex(&shared.index)));
            }));
        }
    }

    /// Returns the index with every change. Drop the result before the next call.
    pub fn lock_index(&self) -> MutexGuard<'_, I> {
        let mut index = lock_mutex(&self.shared.index);
        while self.shared.apply_next_batch(&mut index) {}
        let mut batch = lock_mutex(&self.open_batch);
        if !batch.is_empty() {
            index.apply_changes(&batch);
            batch.clear();
        }
        index
    }
}

impl<I: BatchedIndex + Default> Default for DeferredIndex<I> {
    fn default() -> DeferredIndex<I> {
        DeferredIndex::new(I::default())
    }
}

impl<I: BatchedIndex + Clone> Clone for DeferredIndex<I> {
    fn clone(&self) -> DeferredIndex<I> {
        DeferredIndex::new(self.lock_index().clone())
    }
}

impl<I: BatchedIndex> std::fmt::Debug for DeferredIndex<I> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("DeferredIndex")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Default)]
    struct ChangeList(Vec<u32>);

    impl BatchedIndex for ChangeList {
        type Change = u32;
        const BATCH_LENGTH: usize = 4;

        fn apply_changes(&mut self, changes: &[u32]) {
            self.0.extend(changes);
        }
    }

    #[test]
    fn reader_and_clone_have_every_change_in_order_and_the_queue_is_bounded() {
        let mut index = DeferredIndex::<ChangeList>::default();
        for change in 0..100_000 {
            index.push_change(change);
            assert!(lock_mutex(&index.shared.batches).len() <= MAX_QUEUED_BATCH_COUNT);
            if change % 1009 == 0 {
                assert!(index.clone().lock_index().0.iter().copied().eq(0..=change));
            }
        }
        assert!(index.lock_index().0.iter().copied().eq(0..100_000));
    }
}
