//! The harness of tests against real processes.

use std::fmt::Display;
use std::fs::{self, File};
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::observation::poll_until;
use crate::process::Process;
use crate::{Cluster, ClusterOptions, WAIT_TIMEOUT};

const CORES_PER_CLUSTER: usize = 2;

/// A temporary cluster that prints the end of every log if its test panics.
///
/// Only one runs per two cores, over all test processes of the user. Further tests wait for their turn.
pub struct TestCluster {
    cluster: Cluster,
    /// Declared after `cluster`, so that it is released once the processes have exited.
    slot_lock: Arc<File>,
}

impl TestCluster {
    /// In a test of the `latchdb` package, `binary` is `env!("CARGO_BIN_EXE_latchdb")`. Panics on failure.
    pub async fn start(binary: impl AsRef<Path>, options: &ClusterOptions) -> TestCluster {
        TestCluster::start_in_slot(binary.as_ref(), options, Arc::new(acquire_test_slot().await)).await
    }

    /// Starts another cluster for the same test. A second `start` could wait forever for the slot of the first.
    pub async fn start_sibling(&self, binary: impl AsRef<Path>, options: &ClusterOptions) -> TestCluster {
        TestCluster::start_in_slot(binary.as_ref(), options, self.slot_lock.clone()).await
    }

    async fn start_in_slot(binary: &Path, options: &ClusterOptions, slot_lock: Arc<File>) -> TestCluster {
        match Cluster::start_temporary(binary, options).await {
            Ok(cluster) => TestCluster { cluster, slot_lock },
            Err(error) => panic!("cannot start the cluster: {error}"),
        }
    }
}

/// Waits until the machine has capacity for one more cluster, and reserves it until the result is dropped. A test
/// needs it only for a cluster that is not a `TestCluster`.
pub async fn acquire_test_slot() -> File {
    let directory = std::env::temp_dir().join(format!("latchdb-test-slots-{}", rustix::process::getuid().as_raw()));
    fs::create_dir_all(&directory).expect("cannot create the directory of test slots");
    let slot_count = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(CORES_PER_CLUSTER));
    loop {
        for slot_index in 0..slot_count {
            let file = File::create(directory.join(slot_index.to_string())).expect("cannot create a test slot");
            if file.try_lock().is_ok() {
                return file;
            }
        }
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for process in Process::list_all(self.cluster.get_directory()) {
                let state = if process.is_running() { "running" } else { "not running" };
                eprintln!("--- log of {} ({state}) ---\n{}", process.get_name(), process.read_log_tail());
            }
        }
    }
}

/// Repeats `check` until it succeeds, and returns its value. Panics with the last error after `WAIT_TIMEOUT`.
pub async fn wait_until<T, E: Display>(condition: &str, mut check: impl AsyncFnMut() -> Result<T, E>) -> T {
    poll_until(condition, WAIT_TIMEOUT, async || Ok(check().await)).await.unwrap_or_else(|error| panic!("{error}"))
}
