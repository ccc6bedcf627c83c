//! The result file of one generator.

use std::cmp::Reverse;
use std::path::Path;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use super::Measurements;
use crate::coordination::ClockError;
use crate::json::parse_json;
use crate::model::{Ledger, Observations, ReadBack, WrongAnswers};
use crate::workload::Plan;

pub const RESULT_FORMAT_VERSION: u32 = 2;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GeneratorResult {
    pub format_version: u32,
    pub generator_index: usize,
    pub generator_count: usize,
    pub plan: Plan,
    /// The start of the warm-up, in microseconds since the Unix epoch on the clock of generator 0.
    pub start_time_us: u64,
    pub send_interval_us: u64,
    pub clock_error: ClockError,
    pub measurements: Measurements,
    pub ledger: Ledger,
    pub observations: Observations,
    pub wrong_answers: WrongAnswers,
    pub read_back: ReadBack,
    pub are_feeds_drained: bool,
    /// Errors after the load, each of which leaves the verification incomplete.
    pub generator_errors: Vec<String>,
    /// The same in every generator's result. `None` if the live replicas did not converge in time.
    pub convergence: Option<Convergence>,
    pub replicas: Vec<ReplicaUsage>,
}

/// Times count from the end of the schedule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Convergence {
    /// When a poll last saw a replica's state change. It excludes the digest scans that later proved the states equal.
    pub last_change_ms: u64,
    /// When the last digest arrived.
    pub confirmation_ms: u64,
    /// The digest of each shard, separated by commas.
    pub digest: String,
    /// Replicas that were down, and whose digests are therefore not compared.
    pub down_replicas: Vec<String>,
}

/// A replica's traffic from the start of the warm-up until convergence, and its size at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaUsage {
    pub name: String,
    #[serde(default)]
    pub shard: usize,
    pub peer_bytes_received: u64,
    pub cross_region_bytes_received: u64,
    pub log_bytes_written: u64,
    pub checkpoint_count: u64,
    pub state_delta_count: u64,
    pub key_count: u64,
    pub memory_bytes: u64,
}

impl ReplicaUsage {
    /// Returns the replica with the most keys of each shard.
    pub fn select_largest_replicas(replicas: &[ReplicaUsage]) -> Vec<&ReplicaUsage> {
        let mut largest = Vec::from_iter(replicas);
        largest.sort_by_key(|usage| (usage.shard, Reverse(usage.key_count)));
        largest.dedup_by_key(|usage| usage.shard);
        largest
    }
}

impl GeneratorResult {
    pub fn read_file(path: &Path) -> anyhow::Result<GeneratorResult> {
        #[derive(Deserialize)]
        struct Version {
            format_version: u32,
        }
        let read = || {
            let text = std::fs::read(path)?;
            let version = parse_json::<Version>(&text)?.format_version;
            ensure!(version == RESULT_FORMAT_VERSION, "format_version is {version}: expected {RESULT_FORMAT_VERSION}");
            parse_json(&text)
        };
        read().with_context(|| format!("cannot read the result file {}", path.display()))
    }
}

pub fn write_json_file(path: &Path, value: &impl Serialize) -> anyhow::Result<()> {
    std::fs::write(path, serde_json::to_vec(value)?).with_context(|| format!("cannot write {}", path.display()))
}
