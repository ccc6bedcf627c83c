//! Sends the probes of a message before its updates, because it may not fit a keyspace that does not exist yet.

use std::collections::HashMap;

use latchdb_command::{PackedUpdates, UpdatePacker, get_keyspace};

use super::mapping::MappedUpdate;
use crate::cluster::Cluster;

/// What the ingester needs to know of a packed update.
#[derive(Clone, Copy)]
pub struct StagedItem {
    pub message_index: usize,
    pub is_probe: bool,
}

/// The updates of one stage.
#[derive(Default)]
pub struct StagedUpdates {
    packers: Vec<UpdatePacker>,
    items: Vec<StagedItem>,
}

impl StagedUpdates {
    fn push_update(&mut self, message_index: usize, &MappedUpdate { ref update, is_probe }: &MappedUpdate<'_>) {
        if self.packers.last().is_none_or(UpdatePacker::is_full) {
            self.packers.push(UpdatePacker::default());
        }
        let packer = self.packers.last_mut().expect("a packer was added");
        packer.push(update).expect("the update is validated, and the packer is not full");
        self.items.push(StagedItem { message_index, is_probe });
    }

    /// Returns the updates, and one item for each of them.
    pub fn finish_packing(mut self) -> (Vec<PackedUpdates>, Vec<StagedItem>) {
        (self.packers.iter_mut().map(UpdatePacker::finish).collect(), self.items)
    }
}

/// The probes, and then the updates, of messages that wait for the same keyspaces in the same shards.
pub type Pipeline = [StagedUpdates; 2];

/// Divides messages into pipelines, so that an unavailable shard or keyspace delays no message that does not need it.
#[derive(Default)]
pub struct PipelineBuilder {
    /// The key has the shard and the keyspace of each probe.
    pipelines: HashMap<Vec<(usize, Vec<u8>)>, Pipeline>,
}

impl PipelineBuilder {
    pub fn add_message(&mut self, cluster: &Cluster, message_index: usize, updates: &[MappedUpdate<'_>]) {
        let dependencies = (updates.iter().filter(|update| update.is_probe))
            .map(|MappedUpdate { update, .. }| (cluster.find_shard(update.key), get_keyspace(update.key).to_vec()));
        let pipeline = self.pipelines.entry(dependencies.collect()).or_default();
        for update in updates {
            pipeline[usize::from(!update.is_probe)].push_update(message_index, update);
        }
    }

    pub fn into_pipelines(self) -> impl Iterator<Item = Pipeline> {
        self.pipelines.into_values()
    }
}
