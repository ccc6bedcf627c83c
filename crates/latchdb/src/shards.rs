//! Runs an operation on every shard of a cluster, from the address of any one replica.
//!
//! A cluster without shards counts as one shard, whose output and errors are passed on unchanged.

use std::ops::Range;
use std::sync::OnceLock;
use std::thread;
use std::time::Instant;

use anyhow::{Context, anyhow, bail, ensure};
use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::shards::{ShardListing, ShardMap, ShardReplica};

use crate::connection::{Connection, ConnectionArguments, build_response_error};
use crate::printing::set_thread_prefix;

pub struct Shards<'a> {
    pub arguments: &'a ConnectionArguments,
    /// `None` in a cluster without shards.
    listing: Option<ShardListing>,
    /// By shard, each opened on its first use. The shard of `--address` always uses that replica.
    connections: Vec<OnceLock<Result<Connection, String>>>,
}

impl<'a> Shards<'a> {
    pub fn discover(arguments: &'a ConnectionArguments) -> anyhow::Result<Shards<'a>> {
        let connection = arguments.open_connection()?;
        let listing = match connection
            .get_status()?
            .shard
            .map(|_| connection.retry_request(&AdminRequest::ListShards))
            .transpose()?
        {
            None => None,
            Some(AdminResponse::Shards(listing)) => Some(listing),
            Some(response) => return Err(build_response_error(&response)),
        };
        let shard_count = listing.as_ref().map_or(1, |listing| listing.assignment.map.get_shard_count());
        if let Some(index) = arguments.shard {
            ensure!(index < shard_count, "--shard is {index}: expected less than the shard count, {shard_count}");
        }
        let shards = Shards { arguments, listing, connections: (0..shard_count).map(|_| OnceLock::new()).collect() };
        shards.connections[shards.get_addressed_index()].get_or_init(|| Ok(connection));
        Ok(shards)
    }

    pub fn get_map(&self) -> Option<&ShardMap> {
        self.listing.as_ref().map(|listing| &listing.assignment.map)
    }

    /// Returns the shard of the replica at `--address`.
    pub fn get_addressed_index(&self) -> usize {
        self.listing.as_ref().map_or(0, |listing| listing.assignment.index)
    }

    /// Returns the replicas of which the one at `--address` knows, or none in a cluster without shards.
    pub fn get_replicas(&self) -> &[ShardReplica] {
        self.listing.as_ref().map_or(&[], |listing| &listing.replicas)
    }

    /// Returns the shard that has removed a replica with `name`, if the replica at `--address` knows of one.
    pub fn find_removing_shard(&self, name: &str) -> Option<usize> {
        self.listing.as_ref()?.removed_replicas.get(name).copied()
    }

    pub fn find_shard(&self, key: &[u8]) -> usize {
        self.get_map().map_or(0, |map| map.find_shard(key))
    }

    pub fn list_indexes(&self) -> Range<usize> {
        0..self.connections.len()
    }

    /// Returns the shard of `--shard`, or else all.
    pub fn list_selected(&self) -> Vec<usize> {
        self.arguments.shard.map_or_else(|| self.list_indexes().collect(), |index| vec![index])
    }

    pub fn get_connection(&self, index: usize) -> anyhow::Result<&Connection> {
        let open = || self.open_connection(index).map_err(|error| format!("{error:#}"));
        self.connections[index].get_or_init(open).as_ref().map_err(|reason| anyhow!("{reason}"))
    }

    /// Prefers an ordinary, ready replica in the region of `--address`.
    fn open_connection(&self, index: usize) -> anyhow::Result<Connection> {
        let listing = self.listing.as_ref().expect("the only shard is connected from the start");
        let mut replicas = Vec::from_iter(listing.replicas.iter().filter(|replica| replica.shard == index));
        replicas.sort_by_key(|replica| {
            (replica.is_spanning, replica.region != listing.region, replica.is_ready != Some(true))
        });
        let cluster_id = listing.assignment.map.get_shards()[index].cluster_id.to_string();
        self.connect_to_any_replica(&cluster_id, replicas.iter().map(|replica| replica.resp_address.as_str()))
    }

    /// Connects to the first of `addresses` that serves queries, or else to the first that answers.
    pub fn connect_to_any_replica<'b>(
        &self,
        cluster_id: &str,
        addresses: impl Iterator<Item = &'b str>,
    ) -> anyhow::Result<Connection> {
        let connect = |address: &str| {
            let connection = self.arguments.open_connection_to_address(address)?;
            let status = connection.get_status()?;
            ensure!(
                status.cluster_id == cluster_id,
                "{address} leads to cluster {}: expected {cluster_id}",
                status.cluster_id
            );
            Ok((connection, status.is_serving))
        };
        let (deadline, mut fallback, mut first_error) = (Instant::now() + self.arguments.get_timeout(), None, None);
        for address in addresses.take_while(|_| Instant::now() < deadline) {
            match connect(address) {
                Ok((connection, true)) => return Ok(connection),
                Ok((connection, false)) => fallback = fallback.or(Some(connection)),
                Err(error) => first_error = first_error.or(Some(error)),
            }
        }
        let error = first_error.unwrap_or_else(|| anyhow!("the replica at --address knows no address of one"));
        fallback.ok_or(error).context("no replica answers")
    }

    /// Calls `run_on_shards` with the selected shards.
    pub fn run_on_all<T: Send>(
        &self,
        operation: impl Fn(usize, &Connection) -> anyhow::Result<T> + Sync,
    ) -> ShardResults<T> {
        self.run_on_shards(self.list_selected(), operation)
    }

    /// Runs `operation` on the shards `indexes` concurrently. Each line that it prints names its shard.
    pub fn run_on_shards<T: Send>(
        &self,
        indexes: impl IntoIterator<Item = usize>,
        operation: impl Fn(usize, &Connection) -> anyhow::Result<T> + Sync,
    ) -> ShardResults<T> {
        let run_operation = &|index: usize| {
            if self.listing.is_some() {
                set_thread_prefix(format!("shard {index}: "));
            }
            operation(index, self.get_connection(index)?)
        };
        thread::scope(|scope| {
            let threads =
                Vec::from_iter(indexes.into_iter().map(|index| (index, scope.spawn(move || run_operation(index)))));
            self.collect_results(
                threads.into_iter().map(|(index, thread)| (index, thread.join().expect("an operation panicked"))),
            )
        })
    }

    pub fn collect_results<T>(&self, results: impl IntoIterator<Item = (usize, anyhow::Result<T>)>) -> ShardResults<T> {
        let mut collected =
            ShardResults { values: Vec::new(), errors: Vec::new(), shard_count: self.connections.len() };
        for (index, result) in results {
            match result {
                Ok(value) => collected.values.push((index, value)),
                Err(error) => collected.errors.push((index, error)),
            }
        }
        collected
    }
}

/// The outcomes of one operation, each with the index of its shard.
#[must_use]
pub struct ShardResults<T> {
    pub values: Vec<(usize, T)>,
    pub errors: Vec<(usize, anyhow::Error)>,
    shard_count: usize,
}

impl<T> ShardResults<T> {
    pub fn append_results(&mut self, other: ShardResults<T>) {
        self.values.extend(other.values);
        self.errors.extend(other.errors);
    }

    /// Fails with an error that names every failed shard.
    pub fn require_success(mut self) -> anyhow::Result<Vec<(usize, T)>> {
        if self.errors.is_empty() {
            return Ok(self.values);
        }
        if self.shard_count == 1 {
            return Err(self.errors.remove(0).1);
        }
        self.errors.sort_by_key(|(index, _)| *index);
        let lines = String::from_iter(self.errors.iter().map(|(index, error)| format!("\n  shard {index}: {error:#}")));
        bail!("{} of {} shards failed:{lines}", self.errors.len(), self.shard_count)
    }
}

/// Formats `indexes` as `shard 1` or `shards 1, 2`.
pub fn format_shards(indexes: &[usize]) -> String {
    let list = Vec::from_iter(indexes.iter().map(usize::to_string)).join(", ");
    format!("{} {list}", if indexes.len() == 1 { "shard" } else { "shards" })
}
