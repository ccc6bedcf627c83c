//! A circuit breaker for each route, which is one keyspace of one shard.
//!
//! The client retries a request until its timeout, and the whole batch of that request holds its share of the window
//! meanwhile. So a route without a reply for `STALL_TIMEOUT` keeps one trial request, and its others fail at once.

use std::collections::{HashMap, HashSet};
use std::pin::pin;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

const STALL_TIMEOUT: Duration = Duration::from_secs(2);
/// It exceeds the timeout of a request. A route without a request for this long is forgotten.
const ROUTE_RETENTION: Duration = Duration::from_secs(60);

/// Which updates of a request have ended without a transient error.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reply {
    All,
    /// As at the memory limit, which refuses only new keys. The breaker then stays closed, so that the other keys count.
    Some,
    None,
}

impl Reply {
    pub fn classify_failures(transient_count: usize, update_count: usize) -> Reply {
        match transient_count {
            0 => Reply::All,
            _ if transient_count < update_count => Reply::Some,
            _ => Reply::None,
        }
    }
}

#[derive(Default)]
struct RouteState {
    success_time: Option<Instant>,
    is_partial: bool,
    is_open: bool,
}

#[derive(Default)]
struct Breaker {
    state: Mutex<RouteState>,
    trial_lock: tokio::sync::Mutex<()>,
}

impl Breaker {
    fn lock_state(&self) -> MutexGuard<'_, RouteState> {
        self.state.lock().expect("a panic aborts the process")
    }

    /// Returns until when a request that began at `start_time` may run without being the trial request.
    fn find_deadline(&self, start_time: Instant) -> Option<Instant> {
        let (mut state, now) = (self.lock_state(), Instant::now());
        let progress_time =
            if state.is_partial { now } else { state.success_time.unwrap_or(start_time).max(start_time) };
        state.is_open |= now >= progress_time + STALL_TIMEOUT;
        (!state.is_open).then_some(progress_time + STALL_TIMEOUT)
    }

    async fn run_request<T>(&self, request: impl Future<Output = (Reply, T)>) -> Option<T> {
        let (mut request, start_time) = (pin!(request), Instant::now());
        let (reply, output) = loop {
            let Some(deadline) = self.find_deadline(start_time) else {
                let _trial_guard = self.trial_lock.try_lock().ok()?;
                break request.await;
            };
            if let Ok(result) = timeout_at(deadline, &mut request).await {
                break result;
            }
        };
        let mut state = self.lock_state();
        state.is_partial = reply == Reply::Some;
        if reply != Reply::None {
            (state.success_time, state.is_open) = (Some(Instant::now()), false);
        }
        Some(output)
    }
}

/// By shard index and keyspace, the breaker and the time of its last request.
type Routes = HashMap<(usize, Vec<u8>), (Arc<Breaker>, Instant)>;

#[derive(Default)]
pub struct RouteBreakers(Mutex<Routes>);

impl RouteBreakers {
    fn lock_routes(&self) -> MutexGuard<'_, Routes> {
        self.0.lock().expect("a panic aborts the process")
    }

    fn find_breaker(&self, shard_index: usize, keyspace: &[u8]) -> Arc<Breaker> {
        let (mut routes, now) = (self.lock_routes(), Instant::now());
        if routes.len() == routes.capacity() {
            routes.retain(|_, (_, request_time)| now < *request_time + ROUTE_RETENTION);
        }
        let route = routes.entry((shard_index, keyspace.to_vec())).or_insert_with(|| (Arc::default(), now));
        route.1 = now;
        route.0.clone()
    }

    /// Returns `None` if `request` was not started, or was dropped, because the route is stalled.
    pub async fn run_request<T>(
        &self,
        shard_index: usize,
        keyspace: &[u8],
        request: impl Future<Output = (Reply, T)>,
    ) -> Option<T> {
        self.find_breaker(shard_index, keyspace).run_request(request).await
    }

    /// Whether each of the `shard_count` shards has a stalled route, and no route has succeeded recently.
    pub fn is_outage(&self, shard_count: usize) -> bool {
        let mut stalled_shards = HashSet::new();
        for ((shard_index, _), (breaker, request_time)) in self.lock_routes().iter() {
            let state = breaker.lock_state();
            if state.is_open && request_time.elapsed() < ROUTE_RETENTION {
                stalled_shards.insert(*shard_index);
            } else if state.success_time.is_some_and(|time| time.elapsed() < STALL_TIMEOUT) {
                return false;
            }
        }
        stalled_shards.len() == shard_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn run_request(breakers: &RouteBreakers, shard_index: usize, seconds: u64, reply: Reply) -> Option<()> {
        let request = async { (reply, tokio::time::sleep(Duration::from_secs(seconds)).await) };
        breakers.run_request(shard_index, b"wins", request).await
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_route_keeps_one_trial_request_until_it_succeeds() {
        let breakers = RouteBreakers::default();
        let run_pair = |seconds, reply| {
            futures::future::join_all([0, 0].map(|index| run_request(&breakers, index, seconds, reply)))
        };
        assert_eq!(run_pair(1, Reply::All).await.iter().flatten().count(), 2);
        assert_eq!(run_pair(10, Reply::None).await.iter().flatten().count(), 1);
        assert_eq!([1, 2].map(|shard_count| breakers.is_outage(shard_count)), [true, false]);
        assert_eq!(run_request(&breakers, 1, 1, Reply::All).await, Some(()));
        assert_eq!(run_pair(1, Reply::Some).await.iter().flatten().count(), 1);
        assert_eq!(run_pair(10, Reply::Some).await.iter().flatten().count(), 2);
    }
}
