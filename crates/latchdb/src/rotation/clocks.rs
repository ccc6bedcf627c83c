//! A retirement is irreversible, so the clock of one machine must not decide it.

use anyhow::{Context, ensure};
use chrono::{DateTime, Utc};
use latchdb_command::admin::Status;

/// Returns the earlier time of two replicas. It fails unless they are in different failure groups.
pub fn select_earliest_time(status: &Status, witness_status: Option<&Status>) -> anyhow::Result<DateTime<Utc>> {
    let mut time_ms = status.wall_time_ms;
    if let Some(other) = witness_status {
        ensure!(
            (&other.region, &other.failure_group) != (&status.region, &status.failure_group),
            "--witness-address leads to {:?}, which is in the failure group of {:?}: expected another one",
            other.name,
            status.name
        );
        time_ms = time_ms.min(other.wall_time_ms);
    }
    ensure!(time_ms > 0, "a replica's status has no wall_time_ms: finish the upgrade first");
    DateTime::from_timestamp_millis(time_ms.try_into()?).with_context(|| format!("wall_time_ms {time_ms} is invalid"))
}
