//! A cluster under the recorded workload.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use futures::future::join_all;
use latchdb_checker::{Check, Report, check_files};
use latchdb_client::Finality;
use latchdb_cluster::{ClusterOptions, TestCluster, WAIT_TIMEOUT, wait_until};
use latchdb_command::admin::{Counters, Status};
use latchdb_workload::{Workload, WorkloadError, WorkloadOptions, build_schema};

pub const BINARY: &str = env!("CARGO_BIN_EXE_latchdb");

/// The keyspaces for `wait_for_seal`, which are outside the history.
pub const GLOBAL_PROBES: &str = "probes";
pub const HOME_PROBES: &str = "home_probes";

/// Small enough that a few seconds of load cause checkpoints, log truncation and state deltas.
const SMALL_SETTINGS: &[&str] = &[
    "settings.checkpoint_interval_ms = 500",
    "settings.log_segment_bytes = 65536",
    "settings.replication.cache_bytes_per_region = 16384",
    "settings.replication.state_delta_threshold_bytes = 16384",
];

/// The number of updates that must be acknowledged in each phase, which shows that the fault did not stop all writes.
const UPDATES_PER_PHASE: u64 = 200;

/// The checks that a short run does not always exercise.
const OPTIONAL_CHECKS: &[Check] = &[
    Check::RulingsDecideConflicts,
    Check::RaceWinnersAreIdentical,
    Check::OldEventsAreExcluded,
    Check::RetirementPreservesEvents,
    Check::RetirementIsJustified,
    Check::RetirementPersists,
];

/// `regions` are in alphabetical order, and the first is the home region.
pub fn build_cluster_options(regions: &[&str], replicas_per_region: usize) -> ClusterOptions {
    let home_region = regions[0];
    let probe_keyspaces = format!(
        "[keyspaces.{GLOBAL_PROBES}]\ntype = 'slots(1)'\n[keyspaces.{HOME_PROBES}]\ntype = 'slots(1)'\nhome_region = '{home_region}'"
    );
    let mut options = ClusterOptions::new(regions, &(build_schema("check", home_region) + &probe_keyspaces));
    options.replicas_per_region = replicas_per_region;
    options.conditions.round_trip_ms = 40;
    options.conditions.loss_percent = 0.1;
    options.config_overrides = SMALL_SETTINGS.iter().map(|&line| line.to_owned()).collect();
    options
}

pub struct Run {
    pub cluster: TestCluster,
    pub names: Vec<String>,
    workload: Option<Workload>,
    /// Holds the history and copies of data directories.
    pub output_directory: PathBuf,
}

impl Run {
    /// Starts three replicas in each of `regions`.
    pub async fn start_in_regions(regions: &[&str]) -> Run {
        Run::start_with_options(&build_cluster_options(regions, 3), |_| {}).await
    }

    pub async fn start_with_options(
        options: &ClusterOptions,
        adjust_workload: impl FnOnce(&mut WorkloadOptions),
    ) -> Run {
        let cluster = TestCluster::start(BINARY, options).await;
        let names = cluster.list_names().unwrap();
        let output_directory =
            tempfile::TempDir::with_prefix_in("faults-", env!("CARGO_TARGET_TMPDIR")).unwrap().keep();
        let mut options =
            WorkloadOptions::new(cluster.get_client_options(&names).unwrap(), output_directory.join("history.jsonl"));
        adjust_workload(&mut options);
        let mut run = Run { cluster, names, workload: None, output_directory };
        run.workload = Some(Workload::start_recording(options).await.unwrap());
        run.apply_load(2).await;
        run
    }

    pub fn get_workload(&self) -> &Workload {
        self.workload.as_ref().expect("the workload has started")
    }

    /// Lets the workload run for `seconds`, and until some updates have been acknowledged.
    pub async fn apply_load(&self, seconds: u64) {
        self.apply_updates(seconds, UPDATES_PER_PHASE).await;
    }

    /// Lets the workload run for `seconds`, and until `update_count` updates have been acknowledged.
    pub async fn apply_updates(&self, seconds: u64, update_count: u64) {
        let expected_count = self.get_workload().get_acknowledged_count() + update_count;
        tokio::time::sleep(Duration::from_secs(seconds)).await;
        let check_count = async || match self.get_workload().get_acknowledged_count() {
            count if count >= expected_count => Ok(()),
            count => Err(format!("{count} of {expected_count} updates are acknowledged")),
        };
        wait_until("the workload makes progress", check_count).await;
    }

    pub fn kill_replicas(&self, names: &[impl AsRef<str>]) {
        self.record_fault("kill", names);
        self.cluster.kill_replicas(names).unwrap();
    }

    pub fn pause_replicas(&self, names: &[impl AsRef<str>]) {
        self.record_fault("pause", names);
        self.cluster.pause_replicas(names).unwrap();
    }

    pub async fn partition_network(&self, sides: &[impl AsRef<str>]) {
        self.record_fault("partition", sides);
        self.cluster.partition_network(sides).await.unwrap();
    }

    pub async fn partition_network_one_way(&self, sides: &[impl AsRef<str>]) {
        self.record_fault("one-way partition", sides);
        self.cluster.partition_network_one_way(sides).await.unwrap();
    }

    /// Ends every fault, without waiting for the replicas to recover.
    pub async fn heal_faults(&self) {
        let running_names: Vec<_> = self.names.iter().filter(|name| self.cluster.is_running(name)).collect();
        self.cluster.resume_replicas(&running_names).unwrap();
        self.cluster.heal_network().await.unwrap();
        self.cluster.spawn_replicas(&self.names).await.unwrap();
        self.get_workload().record_heal();
    }

    /// Waits until every replica is ready and safe to restart.
    pub async fn wait_until_restartable(&self) {
        self.cluster.wait_until_ready(&self.names, WAIT_TIMEOUT).await.unwrap();
        for name in &self.names {
            self.wait_for_status(name, "is safe to restart", |status| status.restart_blocker.is_none()).await;
        }
    }

    /// Waits until every disk has been repaired and checkpointed, after which another disk may fail.
    pub async fn wait_until_repaired(&self) {
        self.wait_until_restartable().await;
        let wait_for_checkpoint = async |name: &String| {
            let checkpoint_count = self.cluster.get_status(name, false).await.unwrap().counters.checkpoints;
            self.wait_for_status(name, "writes a checkpoint", |status| status.counters.checkpoints > checkpoint_count)
                .await;
        };
        join_all(self.names.iter().map(wait_for_checkpoint)).await;
    }

    /// Asserts that a new key of `keyspace` becomes final at the replica `name`, while the current fault lasts.
    pub async fn wait_for_seal(&self, name: &str, keyspace: &str) {
        let (client, start) = (self.cluster.connect_pinned_client(name).await.unwrap(), Instant::now());
        let key = format!("{keyspace}:{}", rand::random::<u64>());
        wait_until(&format!("{name} fills {key}"), async || client.fill_slot(&key, 0, "value").await.into_result())
            .await;
        let check_finality = async || match client.get_final(&key, Duration::from_secs(1)).await {
            Ok(Finality::Final(_)) => Ok(()),
            result => Err(format!(
                "{result:?}, {:?}",
                self.cluster.get_status(name, false).await.map(|status| status.seal_blockers)
            )),
        };
        wait_until(&format!("{key} is final at {name}"), check_finality).await;
        println!("{name} sealed a key of {keyspace} after {:.2?}", start.elapsed());
    }

    /// Stops the load before the heal, so that the deadline for equal digests counts from the heal.
    pub async fn heal_and_check_history(mut self) -> Vec<Counters> {
        self.workload.as_mut().expect("the workload has started").stop_sessions().await;
        self.heal_faults().await;
        self.check_history().await
    }

    /// Makes the final reads, and checks the history.
    pub async fn finish_recording(&mut self) -> (Report, Result<(), WorkloadError>) {
        let recording_result = self.workload.take().expect("the workload has started").finish_recording().await;
        let report = check_files(&[self.output_directory.join("history.jsonl")]).unwrap();
        println!("{report}");
        (report, recording_result)
    }

    /// Asserts that no guarantee was broken, and returns each replica's counters.
    pub async fn check_history(mut self) -> Vec<Counters> {
        let (report, recording_result) = self.finish_recording().await;
        assert!(report.is_valid(), "the history breaks a guarantee; the recording ended with {recording_result:?}");
        recording_result.unwrap();
        let mut unexercised_checks = report.list_unexercised_checks();
        unexercised_checks.retain(|check| !OPTIONAL_CHECKS.contains(check));
        assert_eq!(unexercised_checks, []);

        // This includes the replicas that joined after the workload started.
        self.cluster.wait_until_converged(WAIT_TIMEOUT).await.unwrap();
        let mut counters = Vec::new();
        for name in &self.names {
            let log = fs::read_to_string(self.cluster.get_log_path(name)).unwrap();
            assert!(!log.contains("panicked"), "{name} panicked");
            let status = self.cluster.get_status(name, false).await.unwrap();
            assert_eq!(status.counters.digest_mismatches, 0, "{name} had to repair a divergence: {:?}", status.alarms);
            counters.push(status.counters);
        }
        counters
    }

    async fn wait_for_status(&self, name: &str, description: &str, predicate: impl Fn(&Status) -> bool) {
        let check_status = async || match self.cluster.get_status(name, false).await {
            Ok(status) if predicate(&status) => Ok(()),
            result => Err(format!("{result:?}")),
        };
        wait_until(&format!("{name} {description}"), check_status).await;
    }

    pub fn record_fault(&self, kind: &str, names: &[impl AsRef<str>]) {
        let description = format!("{kind} {:?}", names.iter().map(AsRef::as_ref).collect::<Vec<_>>());
        println!("{description}");
        self.get_workload().record_fault(&description);
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            return fs::remove_dir_all(&self.output_directory).unwrap();
        }
        for name in &self.names {
            // A second panic would abort the test process.
            let _ = fs::copy(self.cluster.get_log_path(name), self.output_directory.join(format!("{name}.log")));
        }
        eprintln!("the history and the logs are in {}", self.output_directory.display());
    }
}

pub fn count_state_deltas(counters: &[Counters]) -> u64 {
    counters.iter().map(|counters| counters.state_deltas).sum()
}
