//! The state that the sessions of one recorder share.

use std::collections::{HashSet, VecDeque};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Mutex, MutexGuard, PoisonError};

use latchdb_checker::history::Request;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use crate::WorkloadOptions;
use crate::endpoint::Endpoint;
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
    next_id: AtomicU64,
    requests: Mutex<Requests>,
}

#[derive(Default)]
struct Requests {
    recent: VecDeque<Request>,
    /// Every distinct query that observes an update of this recorder. The final reads repeat them all.
    all: HashSet<Request>,
}

impl Recorder {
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
            next_id,
            requests: Mutex::default(),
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
        let mut requests = self.lock_requests();
        requests.all.extend(added.iter().cloned());
        requests.recent.extend(added.iter().cloned());
        let excess_count = requests.recent.len().saturating_sub(RECENT_REQUEST_COUNT);
        requests.recent.drain(..excess_count);
    }

    pub fn choose_recent_request(&self, rng: &mut ChaCha8Rng) -> Option<Request> {
        let requests = self.lock_requests();
        requests.recent.get(rng.random_range(0..requests.recent.len().max(1))).cloned()
    }

    pub fn list_all_requests(&self) -> Vec<Request> {
        self.lock_requests().all.iter().cloned().collect()
    }

    fn lock_requests(&self) -> MutexGuard<'_, Requests> {
        self.requests.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
