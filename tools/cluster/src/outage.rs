//! Faults of whole regions, or of any set of replicas.

use std::io::ErrorKind;
use std::time::Duration;

use crate::Cluster;
use crate::error::{ClusterError, Context, Result};

/// The messages of isolated replicas that are blocked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Both,
    Inbound,
    Outbound,
}

/// An isolation that repeats.
#[derive(Clone, Copy, Debug)]
pub struct FlapSchedule {
    pub cut_duration: Duration,
    pub healed_duration: Duration,
    pub cut_count: u32,
}

impl Cluster {
    /// Partitions the replicas from all others. It replaces any earlier partition.
    pub async fn isolate_replicas(&self, names: &[impl AsRef<str>], direction: Direction) -> Result<()> {
        let manifest = self.load_manifest()?;
        let selected = manifest.select_replicas(names)?;
        let format_side = |is_selected| {
            let replicas = manifest.replicas.iter().filter(|replica| selected.contains(replica) == is_selected);
            Vec::from_iter(replicas.map(|replica| replica.name.as_str())).join(",")
        };
        let [isolated, others] = [true, false].map(format_side);
        if others.is_empty() {
            return Err(ClusterError::InvalidArgument("the names select every replica: expected only some".into()));
        }
        match direction {
            Direction::Both => self.partition_network(&[isolated, others]).await,
            Direction::Inbound => self.partition_network_one_way(&[others, isolated]).await,
            Direction::Outbound => self.partition_network_one_way(&[isolated, others]).await,
        }
    }

    /// Isolates the replicas and heals the network repeatedly. Returns after the last heal.
    pub async fn flap_replicas(
        &self,
        names: &[impl AsRef<str>],
        direction: Direction,
        schedule: FlapSchedule,
    ) -> Result<()> {
        for cut_index in 0..schedule.cut_count {
            if cut_index > 0 {
                tokio::time::sleep(schedule.healed_duration).await;
            }
            self.isolate_replicas(names, direction).await?;
            tokio::time::sleep(schedule.cut_duration).await;
            self.heal_network().await?;
        }
        Ok(())
    }

    /// Kills the replicas, and deletes their data directories.
    pub fn destroy_replicas(&self, names: &[impl AsRef<str>]) -> Result<()> {
        self.kill_replicas(names)?;
        self.load_manifest()?.select_replicas(names)?.iter().try_for_each(|replica| {
            match std::fs::remove_dir_all(&replica.data_directory) {
                Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
                result => result.with_path("delete", &replica.data_directory),
            }
        })
    }
}
