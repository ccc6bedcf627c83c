//! Delivers requests to replicas: connections, replica selection, hedging and retry pacing.

mod attempt;
mod connection;
mod endpoint;
mod exchange;
mod handshake;
mod health;
mod hedge_budget;
mod origins;
mod overload_budget;
mod pool;
mod retry;
mod statistics;
mod token_bucket;

pub(crate) use attempt::{AttemptResult, build_unexpected_reply_error, extract_error, find_failure_token};
pub(crate) use exchange::IndependentPart;
pub use handshake::ConnectError;
pub(crate) use handshake::fetch_replica_name;
pub(crate) use health::LatencyClass;
pub(crate) use pool::{ConnectionId, Pool, Route};
pub(crate) use retry::RetrySchedule;
pub(crate) use statistics::RequestCounters;
pub use statistics::Statistics;

use std::sync::{Mutex, MutexGuard};

pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no critical section of the client panics")
}
