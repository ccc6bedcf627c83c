//! The state that the sessions of one recorder share.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use latchdb_checker::history::{Dot, Event, Operation, Outcome, Request, SessionOrder, Update};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::WorkloadOptions;
use crate::endpoint::Endpoint;
use crate::generator::PlannedUpdate;
use crate::log::HistoryLog;

/// The number of recent queries that sessions choose from.
const RECENT_REQUEST_COUNT: usize = 256;
/// A session or scan ID has the recorder's index above this many bits.
const ID_BITS: u32 = 32;

pub(crate) struct Recorder {
    pub options: WorkloadOptions,
    /// One for each replica.
    pub endpoints: Vec<Endpoint>,
    pub plain_endpoints: Vec<Endpoint>,
    /// One for each region.
    pub failover_endpoints: Vec<Endpoint>,
    pub log: HistoryLog,
    pub is_stopping: AtomicBool,
    /// The names of the replicas that have left the cluster.
    pub removed_replicas: Mutex<Vec<String>>,
    next_id: AtomicU64,
    requests: Mutex<Requests>,
    /// The increments with a known dot that may have taken effect.
    increments: Mutex<HashMap<Dot, PlannedUpdate>>,
}

#[derive(Default)]
struct Requests {
    recent: VecDeque<Request>,
    /// Every distinct query that observes an update of this recorder. The final reads repeat them all.
    all: HashSet<Request>,
}

impl Recorder {
    /// Returns the endpoints of the replicas that must converge.
    pub fn list_members(&self) -> Vec<&Endpoint> {
        let removed_replicas = lock_mutex(&self.removed_replicas);
        self.endpoints.iter().filter(|endpoint| !removed_replicas.contains(&endpoint.name)).collect()
    }

    /// Returns `list_members` by shard.
    pub fn list_shards(&self) -> Vec<Vec<&Endpoint>> {
        let mut shards = vec![Vec::new(); self.get_shard_count()];
        self.list_members().into_iter().for_each(|endpoint| shards[endpoint.get_shard_index()].push(endpoint));
        shards
    }

    pub fn get_shard_count(&self) -> usize {
        self.endpoints[0].shard.as_ref().map_or(1, |shard| shard.map.get_shard_count())
    }

    pub fn new(
        options: WorkloadOptions,
        endpoints: Vec<Endpoint>,
        failover_endpoints: Vec<Endpoint>,
        log: HistoryLog,
    ) -> Recorder {
        let next_id = AtomicU64::new(u64::from(options.recorder_index) << ID_BITS);
        Recorder {
            plain_endpoints: endpoints.iter().map(|endpoint| endpoint.to_plain(&options)).collect(),
            endpoints,
            failover_endpoints,
            options,
            log,
            is_stopping: AtomicBool::new(false),
            removed_replicas: Mutex::default(),
            next_id,
            requests: Mutex::default(),
            increments: Mutex::default(),
        }
    }

    /// Returns a session or scan ID that is unique across recorders.
    pub fn allocate_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    /// Prefixes a keyspace or trigger name with the name of the run.
    pub fn qualify_name(&self, name: &str) -> String {
        format!("{}_{name}", self.options.run_name)
    }

    pub fn add_requests(&self, added: &[Request]) {
        let mut requests = lock_mutex(&self.requests);
        requests.all.extend(added.iter().cloned());
        requests.recent.extend(added.iter().cloned());
        let excess_count = requests.recent.len().saturating_sub(RECENT_REQUEST_COUNT);
        requests.recent.drain(..excess_count);
    }

    pub fn choose_recent_request(&self, rng: &mut ChaCha8Rng) -> Option<Request> {
        let requests = lock_mutex(&self.requests);
        requests.recent.get(rng.random_range(0..requests.recent.len().max(1))).cloned()
    }

    pub fn list_all_requests(&self) -> Vec<Request> {
        lock_mutex(&self.requests).all.iter().cloned().collect()
    }

    pub fn list_increments(&self) -> Vec<PlannedUpdate> {
        lock_mutex(&self.increments).values().cloned().collect()
    }

    /// Makes one attempt and records it. Returns for each update whether a retry would be pointless, and the token.
    pub async fn send_updates(
        &self,
        endpoint: &Endpoint,
        session: Option<SessionOrder>,
        updates: &[PlannedUpdate],
        timeout: Duration,
    ) -> (Vec<bool>, String) {
        let invoke_us = self.log.get_time_us();
        let (outcomes, token) = endpoint.send_updates(updates, timeout).await;
        let complete_us = self.log.get_time_us();
        let record_update = |(update, outcome): (&PlannedUpdate, Outcome)| {
            if let Operation::Increment { dot: Some(dot), .. } = update.operation
                && !matches!(outcome, Outcome::Refused(_))
            {
                lock_mutex(&self.increments).entry(dot).or_insert_with(|| update.clone());
            }
            let is_settled = match &outcome {
                Outcome::Acknowledged => true,
                Outcome::Refused(code) => code == "SEALED" || code == "RETIRED",
                Outcome::Unknown(_) => false,
            };
            let (PlannedUpdate { key, path, operation }, replica) = (update.clone(), endpoint.name.clone());
            self.log.append_event(&Event::Update(Update {
                session,
                replica,
                invoke_us,
                complete_us,
                key,
                path,
                operation,
                outcome,
            }));
            is_settled
        };
        (updates.iter().zip(outcomes).map(record_update).collect(), token)
    }
}

/// Ignores poisoning, because the panic of a session is reported when the session is joined.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
