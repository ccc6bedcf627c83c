//! Merges concurrent single calls into batches.

use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use latchdb_command::CommandError;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};

use crate::transport::lock_mutex;

/// With this many batches in flight, the next one collects items until one of them ends, or for `MAX_LINGER`.
const UNDELAYED_BATCH_COUNT: usize = 4;
const MAX_LINGER: Duration = Duration::from_millis(1);
const MAX_ITEM_COUNT: u32 = 2048;

/// A request under construction.
pub(crate) trait Batch: Default + Send + 'static {
    fn get_item_count(&self) -> u32;
    fn is_full(&self) -> bool;
}

struct Contents<B> {
    batch: B,
    permit: OwnedSemaphorePermit,
}

struct SharedBatch<B, R> {
    /// `None` once the batch has been sent.
    contents: Mutex<Option<Contents<B>>>,
    result: SetOnce<R>,
}

/// A caller's claim on the result of its batch.
pub(crate) struct Ticket<B, R> {
    shared: Arc<SharedBatch<B, R>>,
    pub(crate) item_index: u32,
}

impl<B, R> Ticket<B, R> {
    pub(crate) async fn wait_for_result(&self) -> &R {
        self.shared.result.wait().await
    }
}

/// The newest batch of one partition.
struct OpenBatch<B, R> {
    partition: Vec<u8>,
    shared: Weak<SharedBatch<B, R>>,
}

impl<B, R> OpenBatch<B, R> {
    fn is_unsent(&self) -> bool {
        self.shared.upgrade().is_some_and(|shared| lock_mutex(&shared.contents).is_some())
    }
}

pub(crate) struct Batcher<B, R> {
    open_batches: Mutex<Vec<OpenBatch<B, R>>>,
    in_flight_slots: Arc<Semaphore>,
}

impl<B, R> Default for Batcher<B, R> {
    fn default() -> Batcher<B, R> {
        Batcher { open_batches: Mutex::default(), in_flight_slots: Arc::new(Semaphore::new(UNDELAYED_BATCH_COUNT)) }
    }
}

impl<B: Batch, R: Send + Sync + 'static> Batcher<B, R> {
    /// Adds one item with `push_item`, and holds `permit` until its batch ends. Only items with the same
    /// `partition` share a batch.
    ///
    /// If the item opens a batch, the function from `build_executor` runs that batch in a task of its own, so that the
    /// cancellation of one caller does not affect the others.
    pub(crate) fn add_item<E, F>(
        &self,
        partition: &[u8],
        permit: OwnedSemaphorePermit,
        push_item: impl FnOnce(&mut B) -> Result<(), CommandError>,
        build_executor: impl FnOnce() -> E,
    ) -> Result<Ticket<B, R>, CommandError>
    where
        E: FnOnce(B) -> F + Send + 'static,
        F: Future<Output = R> + Send + 'static,
    {
        let mut open_batches = lock_mutex(&self.open_batches);
        let newest_batch = open_batches.iter().find(|open| open.partition == partition);
        if let Some(shared) = newest_batch.and_then(|open| open.shared.upgrade()) {
            let mut guard = lock_mutex(&shared.contents);
            if let Some(contents) = guard.as_mut()
                && !contents.batch.is_full()
                && contents.batch.get_item_count() < MAX_ITEM_COUNT
            {
                let item_index = contents.batch.get_item_count();
                push_item(&mut contents.batch)?;
                contents.permit.merge(permit);
                drop(guard);
                return Ok(Ticket { shared, item_index });
            }
        }
        let mut batch = B::default();
        push_item(&mut batch)?;
        let shared =
            Arc::new(SharedBatch { contents: Mutex::new(Some(Contents { batch, permit })), result: SetOnce::new() });
        open_batches.retain(|open| open.partition != partition && open.is_unsent());
        open_batches.push(OpenBatch { partition: partition.to_vec(), shared: Arc::downgrade(&shared) });
        drop(open_batches);
        tokio::spawn(run_batch(shared.clone(), self.in_flight_slots.clone(), build_executor()));
        Ok(Ticket { shared, item_index: 0 })
    }
}

async fn run_batch<B, R, F: Future<Output = R>>(
    shared: Arc<SharedBatch<B, R>>,
    in_flight_slots: Arc<Semaphore>,
    execute_batch: impl FnOnce(B) -> F,
) {
    // Lets the tasks that are already runnable add their items. A lone call is not delayed by any timer.
    tokio::task::yield_now().await;
    let _slot = tokio::time::timeout(MAX_LINGER, in_flight_slots.acquire()).await;
    let Contents { batch, permit: _permit } =
        lock_mutex(&shared.contents).take().expect("only this task takes the batch");
    let _ = shared.result.set(execute_batch(batch).await);
}
