//! Bounds the memory of unfinished requests by making callers wait.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// An estimate of the state that the client keeps for each item, beyond its packed bytes.
const ITEM_OVERHEAD_BYTES: usize = 64;

pub(crate) struct ByteLimit {
    semaphore: Arc<Semaphore>,
    max_bytes: u32,
}

impl ByteLimit {
    pub(crate) fn new(max_bytes: u32) -> ByteLimit {
        let max_bytes = max_bytes.clamp(1, u32::MAX >> 3);
        ByteLimit { semaphore: Arc::new(Semaphore::new(max_bytes as usize)), max_bytes }
    }

    /// Waits, in arrival order, until the request fits. A request larger than the limit runs alone.
    pub(crate) async fn acquire_permit(&self, item_count: u32, byte_count: usize) -> OwnedSemaphorePermit {
        let weight = (byte_count + item_count as usize * ITEM_OVERHEAD_BYTES).min(self.max_bytes as usize);
        self.semaphore.clone().acquire_many_owned(weight as u32).await.expect("the semaphore is never closed")
    }
}
