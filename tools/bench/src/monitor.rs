//! Polls the status of replicas, for their liveness, their resource usage and their convergence.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use latchdb_command::admin::{Counters, Status};
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::connection::Connection;
use crate::coordination::{Clock, Group};
use crate::history::History;
use crate::report::{Convergence, ReplicaUsage};

/// Every command replies within this time.
const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const LOADED_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Every member is polled, and its status lists every member, so this bounds the work of all polls.
const POLL_INTERVAL_PER_MEMBER_PAIR: Duration = Duration::from_nanos(2_500);
/// A digest scans every key, so it is requested only after no replica has changed for this long, and for three polls.
const QUIET_PERIOD_US: u64 = 300_000;

#[derive(Default)]
struct State {
    /// The last status that the replica returned while it was serving.
    status: Option<Status>,
    is_down: bool,
    last_down_us: u64,
    last_change_us: u64,
    digest: Option<String>,
    usage: ReplicaUsage,
}

impl State {
    /// Returns the interval between polls after the last write, which is the resolution of the convergence time.
    fn get_quiescent_poll_interval(&self) -> Duration {
        let member_count = self.status.as_ref().map_or(0, |status| status.members.len());
        MIN_POLL_INTERVAL.max(POLL_INTERVAL_PER_MEMBER_PAIR * (member_count * member_count) as u32)
    }
}

/// A replica is down while it does not serve, or does not answer a status request in time.
pub struct Monitor {
    pub connection: Connection,
    pub shard: usize,
    clock: Clock,
    state: Mutex<State>,
}

#[derive(Serialize, Deserialize)]
struct Sample {
    name: String,
    shard: usize,
    is_down: bool,
    is_quiet: bool,
    key_count: u64,
    last_change_us: u64,
    digest: Option<String>,
}

/// Returns the status fields of which at least one changes whenever keys or values change.
fn get_progress(status: &Status) -> (u64, u64, u64, bool) {
    (status.counters.applied_updates, status.counters.state_delta_bytes, status.key_count, status.is_repairing)
}

impl Monitor {
    /// `connection` must be pinned to one replica.
    pub async fn new(connection: Connection, shard: usize, clock: Clock) -> Arc<Monitor> {
        let usage = ReplicaUsage { name: connection.name.clone(), shard, ..ReplicaUsage::default() };
        let monitor =
            Arc::new(Monitor { connection, shard, clock, state: Mutex::new(State { usage, ..State::default() }) });
        monitor.poll_status().await;
        monitor
    }

    /// Polls until the handle is dropped: rarely before `writes_end_us`, and often after it.
    pub fn start_polling(self: &Arc<Monitor>, writes_end_us: u64) -> AbortOnDropHandle<()> {
        let monitor = self.clone();
        AbortOnDropHandle::new(tokio::spawn(async move {
            loop {
                monitor.poll_status().await;
                let remaining = monitor.clock.get_duration_until(writes_end_us);
                let quiescent_interval = monitor.lock_state().get_quiescent_poll_interval();
                sleep(remaining.min(LOADED_POLL_INTERVAL).max(quiescent_interval)).await;
            }
        }))
    }

    pub fn was_down_since(&self, time_us: u64) -> bool {
        let state = self.lock_state();
        state.is_down || state.last_down_us >= time_us
    }

    pub fn is_down(&self) -> bool {
        self.lock_state().is_down
    }

    pub fn get_usage(&self) -> ReplicaUsage {
        self.lock_state().usage.clone()
    }

    async fn poll_status(&self) {
        let status = timeout(STATUS_TIMEOUT, self.connection.get_status(false)).await;
        let status = status.ok().and_then(Result::ok).filter(|status| status.is_serving);
        let now_us = self.clock.get_time_us();
        let state = &mut *self.lock_state();
        if state.is_down || status.is_none() {
            state.last_down_us = now_us;
        }
        state.is_down = status.is_none();
        let Some(status) = status else { return };
        if let Some(previous) = &state.status {
            if get_progress(previous) != get_progress(&status) {
                (state.last_change_us, state.digest) = (now_us, None);
            }
            add_usage(&mut state.usage, &previous.counters, &status.counters);
        }
        (state.usage.key_count, state.usage.memory_bytes) = (status.key_count, status.memory_bytes);
        state.status = Some(status);
    }

    async fn fetch_digest(&self, history: &History) -> Sample {
        let invoke_us = self.clock.get_time_us();
        let digest = match self.is_down() {
            true => None,
            false => self.connection.get_status(true).await.ok().and_then(|status| status.digest),
        };
        if let Some(digest) = &digest {
            history.record_digest(&self.connection.name, invoke_us, digest);
            let mut state = self.lock_state();
            // The state changed although no polled field did.
            if state.digest.replace(digest.clone()).is_some_and(|previous| previous != *digest) {
                state.last_change_us = self.clock.get_time_us();
            }
        }
        Sample { digest, ..self.take_sample() }
    }

    fn take_sample(&self) -> Sample {
        let state = self.lock_state();
        let is_repairing = state.status.as_ref().is_some_and(|status| status.is_repairing);
        let quiet_period_us = QUIET_PERIOD_US.max(3 * state.get_quiescent_poll_interval().as_micros() as u64);
        Sample {
            name: self.connection.name.clone(),
            shard: self.shard,
            is_down: state.is_down,
            is_quiet: !is_repairing && state.last_change_us + quiet_period_us <= self.clock.get_time_us(),
            key_count: state.usage.key_count,
            last_change_us: state.last_change_us,
            digest: None,
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a monitor task panicked")
    }
}

fn add_usage(usage: &mut ReplicaUsage, previous: &Counters, current: &Counters) {
    // A total that has decreased belongs to a new process.
    let subtract =
        |select: fn(&Counters) -> u64| select(current).checked_sub(select(previous)).unwrap_or(select(current));
    usage.peer_bytes_received += subtract(|counters| counters.peer_bytes_received);
    usage.cross_region_bytes_received += subtract(|counters| counters.cross_region_bytes_received);
    usage.log_bytes_written += subtract(|counters| counters.log_bytes_written);
    usage.checkpoint_count += subtract(|counters| counters.checkpoints);
    usage.state_delta_count += subtract(|counters| counters.state_deltas);
}

/// Returns, for each shard, the only distinct value of `select` among its live replicas.
fn find_common_values<'a, T: Ord>(samples: &'a [Sample], select: impl Fn(&'a Sample) -> Option<T>) -> Option<Vec<T>> {
    let mut values_by_shard = BTreeMap::<_, BTreeSet<_>>::new();
    for sample in samples {
        values_by_shard.entry(sample.shard).or_default().extend((!sample.is_down).then(|| select(sample)));
    }
    values_by_shard.into_values().map(|mut values| values.pop_first().filter(|_| values.is_empty())?).collect()
}

/// Waits until the live replicas of all generators have equal digests. Every generator must call it, after its last
/// write has completed and while its `monitors` poll. All generators get the same result.
pub async fn wait_for_convergence(
    group: &mut Group,
    monitors: &[Arc<Monitor>],
    history: &History,
    writes_end_us: u64,
    convergence_timeout: Duration,
) -> anyhow::Result<Option<Convergence>> {
    group.gather_values(()).await?;
    let deadline_us = group.clock.get_time_us() + convergence_timeout.as_micros() as u64;
    let count_ms_until = |time_us: u64| time_us.saturating_sub(writes_end_us) / 1_000;
    while group.broadcast_value(Some(group.clock.get_time_us() < deadline_us)).await? {
        sleep(Duration::from_micros(QUIET_PERIOD_US / 3)).await;
        let samples = Vec::from_iter(monitors.iter().map(|monitor| monitor.take_sample()));
        let samples = Vec::from_iter(group.gather_values(samples).await?.into_iter().flatten());
        if find_common_values(&samples, |sample| sample.is_quiet.then_some(sample.key_count)).is_none() {
            continue;
        }
        let samples = join_all(monitors.iter().map(|monitor| monitor.fetch_digest(history))).await;
        let replies = group.gather_values((samples, group.clock.get_time_us())).await?;
        let confirmation_us = replies.iter().map(|reply| reply.1).max().unwrap_or(0);
        let samples = Vec::from_iter(replies.into_iter().flat_map(|reply| reply.0));
        if let Some(digests) =
            find_common_values(&samples, |sample| sample.digest.as_deref().filter(|_| sample.is_quiet))
        {
            let (down, live): (Vec<_>, Vec<_>) = samples.iter().partition(|sample| sample.is_down);
            return Ok(Some(Convergence {
                last_change_ms: count_ms_until(live.iter().map(|sample| sample.last_change_us).max().unwrap_or(0)),
                confirmation_ms: count_ms_until(confirmation_us),
                digest: digests.join(","),
                down_replicas: down.iter().map(|sample| sample.name.clone()).collect(),
            }));
        }
    }
    Ok(None)
}
