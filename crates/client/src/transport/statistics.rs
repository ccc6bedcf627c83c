//! Counts the requests of a client.

use std::sync::atomic::{AtomicU64, Ordering};

/// Totals since the client connected, and its current number of connections.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Statistics {
    pub connection_count: usize,
    /// `BATCH` requests, counting retries and not hedges.
    pub request_count: u64,
    pub retry_count: u64,
    pub hedge_count: u64,
}

/// Shared by the pools of all shards.
#[derive(Default)]
pub(crate) struct RequestCounters {
    pub(super) request_count: AtomicU64,
    pub(super) retry_count: AtomicU64,
    pub(super) hedge_count: AtomicU64,
}

impl RequestCounters {
    pub(crate) fn build_statistics(&self, connection_count: usize) -> Statistics {
        Statistics {
            connection_count,
            request_count: self.request_count.load(Ordering::Relaxed),
            retry_count: self.retry_count.load(Ordering::Relaxed),
            hedge_count: self.hedge_count.load(Ordering::Relaxed),
        }
    }
}
