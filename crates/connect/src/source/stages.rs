//! Orders the updates of each message, so that none counts while another can still invalidate the message.

use std::collections::HashMap;

use latchdb_command::{PackedUpdates, UpdatePacker, get_keyspace};

use super::mapping::MappedUpdate;
use crate::cluster::Cluster;

/// The updates of a stage are sent only after those of the earlier stages of their message have succeeded.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// The message may not fit a keyspace that does not exist yet.
    Probes,
    /// A round may have another result.
    Fills,
    Others,
}

fn select_stage(update: &MappedUpdate<'_>) -> Stage {
    match (update.is_probe, update.is_fill) {
        (true, _) => Stage::Probes,
        (false, true) => Stage::Fills,
        (false, false) => Stage::Others,
    }
}

/// What the ingester needs to know of a packed update.
#[derive(Clone, Copy)]
pub struct StagedItem {
    pub message_index: usize,
    pub is_probe: bool,
    pub is_fill: bool,
}

/// The updates of one stage.
#[derive(Default)]
pub struct StagedUpdates {
    packers: Vec<UpdatePacker>,
    items: Vec<StagedItem>,
}

impl StagedUpdates {
    fn push_update(
        &mut self,
        message_index: usize,
        &MappedUpdate { ref update, is_probe, is_fill }: &MappedUpdate<'_>,
    ) {
        if self.packers.last().is_none_or(UpdatePacker::is_full) {
            self.packers.push(UpdatePacker::default());
        }
        let packer = self.packers.last_mut().expect("a packer was added");
        packer.push(update).expect("the update is validated, and the packer is not full");
        self.items.push(StagedItem { message_index, is_probe, is_fill });
    }

    /// Returns the updates, and one item for each of them.
    pub fn finish_packing(mut self) -> (Vec<PackedUpdates>, Vec<StagedItem>) {
        (self.packers.iter_mut().map(UpdatePacker::finish).collect(), self.items)
    }
}

/// The stages of messages that wait for the same keyspaces in the same shards.
pub type Pipeline = [StagedUpdates; 3];

/// Divides messages into pipelines, so that an unavailable shard or keyspace delays no message that does not need it.
#[derive(Default)]
pub struct PipelineBuilder {
    /// The key has the shard and the keyspace of each update that precedes the last stage.
    pipelines: HashMap<Vec<(usize, Vec<u8>)>, Pipeline>,
}

impl PipelineBuilder {
    pub fn add_message<'a>(
        &mut self,
        cluster: &Cluster,
        message_index: usize,
        updates: impl Iterator<Item = &'a MappedUpdate<'a>> + Clone,
    ) {
        let dependencies = (updates.clone().filter(|update| select_stage(update) < Stage::Others))
            .map(|MappedUpdate { update, .. }| (cluster.find_shard(update.key), get_keyspace(update.key).to_vec()));
        let pipeline = self.pipelines.entry(dependencies.collect()).or_default();
        for update in updates {
            pipeline[select_stage(update) as usize].push_update(message_index, update);
        }
    }

    pub fn into_pipelines(self) -> impl Iterator<Item = Pipeline> {
        self.pipelines.into_values()
    }
}
