//! Assigns keys to shards. A generator routes by itself, so that each replica gets one request per send interval, and a
//! slow shard delays no request of another.

use anyhow::{Context, ensure};
use latchdb_command::shards::{ShardMap, compute_slot};

use crate::cluster::Cluster;
use crate::connection::{Connection, Credentials};
use crate::workload::{Cell, KeyNamer, ScheduledUpdate, UpdateBuffer, Write};

/// The default is that of a cluster with one shard.
#[derive(Clone, Default)]
pub struct Router(pub Option<ShardMap>);

impl Router {
    /// Reads the shard map from the first replica of `cluster`.
    pub(crate) async fn fetch(cluster: &Cluster, credentials: &Credentials) -> anyhow::Result<Router> {
        let replica = cluster.get_first_replica();
        let status = Connection::connect_pinned(replica, credentials).await?.get_status(false).await;
        let status = status.with_context(|| format!("cannot read the status of {}", replica.name))?;
        let router = Router(status.shard.map(|assignment| assignment.map));
        let (listed_count, expected_count) = (cluster.count_shards(), router.get_shard_count());
        ensure!(
            listed_count == expected_count,
            "--cluster lists {listed_count} shards, but the cluster has {expected_count}: give each replica its `shard`"
        );
        Ok(router)
    }

    pub fn get_shard_count(&self) -> usize {
        self.0.as_ref().map_or(1, ShardMap::get_shard_count)
    }

    #[inline]
    pub fn find_shard(&self, key: &[u8]) -> usize {
        self.0.as_ref().map_or(0, |map| map.find_shard(key))
    }

    /// Returns the updates of each shard, in their order.
    pub fn divide_updates(&self, namer: &KeyNamer, updates: Vec<ScheduledUpdate>) -> Vec<Vec<ScheduledUpdate>> {
        self.divide_items(updates, |update, buffer| match update.write {
            Write::Number { cell, .. } => namer.compute_cell_slot(cell, buffer),
            Write::Step { kind, number, .. } => compute_slot(namer.format_series_key(kind, number, buffer)),
        })
    }

    /// Returns the items of each shard, in their order.
    pub fn divide_cells<T>(&self, namer: &KeyNamer, items: Vec<T>, get_cell: impl Fn(&T) -> Cell) -> Vec<Vec<T>> {
        self.divide_items(items, |item, buffer| namer.compute_cell_slot(get_cell(item), buffer))
    }

    fn divide_items<T>(&self, items: Vec<T>, compute_item_slot: impl Fn(&T, &mut UpdateBuffer) -> u16) -> Vec<Vec<T>> {
        let Some(map) = &self.0 else { return vec![items] };
        let (capacity, mut buffer) = (2 * items.len() / map.get_shard_count(), UpdateBuffer::default());
        let mut parts = Vec::from_iter((0..map.get_shard_count()).map(|_| Vec::with_capacity(capacity)));
        for item in items {
            parts[map.find_slot_owner(compute_item_slot(&item, &mut buffer))].push(item);
        }
        parts
    }
}
