//! The connections to each shard. A cluster without shards is a table with one entry.

mod discovery;

use std::sync::{Arc, Mutex};

use futures::future::join_all;
use latchdb_command::shards::ShardAssignment;
use latchdb_command::{ClusterId, CommandError};

use self::discovery::Discovery;
use crate::backpressure::ByteLimit;
use crate::batcher::Batcher;
use crate::session::Session;
use crate::transport::{Pool, RequestCounters, lock_mutex};
use crate::update::WriterRegistry;
use crate::{BatchOutcome, ClientOptions, ConnectError, Statistics, UpdateBatch};

/// What all sessions of one `Client::connect` share for one shard. Each has its own limits, so that a failed shard
/// delays no other.
pub(crate) struct Shared {
    pub(crate) pool: Pool,
    pub(crate) writers: WriterRegistry,
    pub(crate) update_batcher: Batcher<UpdateBatch, BatchOutcome>,
    pub(crate) request_limit: ByteLimit,
    /// Separate, so that waiting queries cannot block the updates that they wait for.
    pub(crate) waiting_query_limit: ByteLimit,
}

impl Shared {
    fn new(pool: Pool) -> Arc<Shared> {
        Arc::new(Shared {
            request_limit: ByteLimit::new(pool.get_options().max_pending_bytes),
            waiting_query_limit: ByteLimit::new(pool.get_options().max_pending_bytes),
            pool,
            writers: WriterRegistry::default(),
            update_batcher: Batcher::default(),
        })
    }
}

/// One session's handle to one shard.
#[derive(Clone)]
pub(crate) struct ShardClient {
    pub(crate) shared: Arc<Shared>,
    pub(crate) session: Arc<Session>,
}

pub(crate) struct ShardTable {
    options: ClientOptions,
    /// Indexed by shard. An entry is replaced when the addresses of its shard change.
    entries: Vec<Mutex<Arc<Shared>>>,
    /// That of the replica that answered first. `None` if every key goes to the only entry.
    assignment: Option<ShardAssignment>,
    is_cluster_sharded: bool,
    counters: Arc<RequestCounters>,
}

impl ShardTable {
    /// It needs one replica of any shard.
    pub(crate) async fn connect(options: ClientOptions) -> Result<Arc<ShardTable>, ConnectError> {
        match ShardTable::attempt_connection(options.clone()).await {
            // An attempt uses only the shard that answered first, which can fail before it has listed the others.
            Err(ConnectError::Rejected { error, .. }) if error.code.is_transient() => {
                ShardTable::attempt_connection(options).await
            }
            result => result,
        }
    }

    async fn attempt_connection(options: ClientOptions) -> Result<Arc<ShardTable>, ConnectError> {
        let counters = Arc::<RequestCounters>::default();
        let (pool, identity) = Pool::connect(options.clone(), counters.clone()).await?;
        let is_cluster_sharded = identity.shard.is_some();
        let mut table = ShardTable { options, entries: Vec::new(), assignment: None, is_cluster_sharded, counters };
        if !is_cluster_sharded || !table.options.is_shard_routing_enabled {
            table.entries.push(Mutex::new(Shared::new(pool)));
            return Ok(Arc::new(table));
        }
        let discovery = Discovery::start(pool).await?;
        let assignment = discovery.get_assignment().clone();
        let pools =
            Vec::from_iter((0..assignment.map.get_shard_count()).map(|index| discovery.start_pool(&table, index)));
        join_all(pools.iter().map(Pool::wait_for_preferred_connection)).await;
        table.entries.extend(pools.into_iter().map(|pool| Mutex::new(Shared::new(pool))));
        table.assignment = Some(assignment);
        let table = Arc::new(table);
        tokio::spawn(discovery.follow_addresses(Arc::downgrade(&table)));
        Ok(table)
    }

    /// Returns a table with the current connections, which uses only `replica_name` for the shard at `shard_index`.
    pub(crate) fn pin_replica(&self, shard_index: usize, replica_name: &str) -> ShardTable {
        let build_entry = |index| match self.get_shared(index) {
            shared if index == shard_index => Mutex::new(Shared::new(shared.pool.pin_replica(replica_name))),
            shared => Mutex::new(shared),
        };
        ShardTable {
            options: self.options.clone(),
            entries: (0..self.entries.len()).map(build_entry).collect(),
            assignment: self.assignment.clone(),
            is_cluster_sharded: self.is_cluster_sharded,
            counters: self.counters.clone(),
        }
    }

    pub(crate) fn get_options(&self) -> &ClientOptions {
        &self.options
    }

    pub(crate) fn get_shard_count(&self) -> usize {
        self.entries.len()
    }

    /// Returns the shard of the most preferred address that answered at the start.
    pub(crate) fn get_default_shard(&self) -> usize {
        self.assignment.as_ref().map_or(0, |assignment| assignment.index)
    }

    #[inline]
    pub(crate) fn find_shard(&self, key: &[u8]) -> usize {
        self.assignment.as_ref().map_or(0, |assignment| assignment.map.find_shard(key))
    }

    pub(crate) fn get_shared(&self, shard_index: usize) -> Arc<Shared> {
        lock_mutex(&self.entries[shard_index]).clone()
    }

    /// Returns the shard of a token's part, or `None` if this client only carries that part.
    pub(crate) fn find_token_shard(&self, cluster_id: ClusterId) -> Result<Option<usize>, CommandError> {
        let expected_id = self.get_shared(self.get_default_shard()).pool.get_cluster_id();
        let shard_index = match &self.assignment {
            Some(assignment) => assignment.map.find_cluster(cluster_id),
            None if cluster_id == expected_id => Some(0),
            None if self.is_cluster_sharded => return Ok(None),
            None => None,
        };
        shard_index.map(Some).ok_or_else(|| {
            CommandError::new_malformed(format!(
                "session token belongs to cluster {cluster_id}, expected {expected_id}"
            ))
        })
    }

    pub(crate) fn get_statistics(&self) -> Statistics {
        let connection_counts = (0..self.entries.len()).map(|index| self.get_shared(index).pool.count_connections());
        self.counters.build_statistics(connection_counts.sum())
    }
}
