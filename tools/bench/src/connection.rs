//! One session of the client library, in the terms that the benchmarks use.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use anyhow::{Context, bail};
use clap::Args;
use latchdb_client::{Client, ClientOptions, ConnectError, UpdateBatch};
use latchdb_command::admin::{AdminRequest, AdminResponse, Status};
use latchdb_command::{Answer, CommandError, Operation, PackedQueries, Query, QueryPacker, Update};

use crate::cluster::Replica;
use crate::model::Outcome;
use crate::workload::{Cell, KeyNamer, UpdateBuffer, Write};

const UNKNOWN_RETRY_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Default, Args)]
pub struct Credentials {
    /// Connects with TLS, and trusts the certificate authority in this PEM file
    #[arg(long, env = "LATCHDB_CA_FILE")]
    pub ca_file: Option<PathBuf>,
    /// A file with an access token that has every right
    #[arg(long, env = "LATCHDB_TOKEN_FILE")]
    pub token_file: Option<PathBuf>,
}

impl Credentials {
    pub fn add_to_options(&self, options: ClientOptions) -> Result<ClientOptions, ConnectError> {
        options.load_credentials(self.ca_file.as_deref(), self.token_file.as_deref())
    }
}

/// An update of a request that was not acknowledged.
pub struct Failure {
    pub index: usize,
    pub outcome: Outcome,
    pub error: CommandError,
}

pub struct Connection {
    /// The name of the preferred replica.
    pub name: String,
    pub client: Client,
    /// Identifies the session in a history.
    pub session_id: u64,
    step: AtomicU64,
}

impl Connection {
    /// Prefers the first of `replicas`, and retries and hedges among all of them.
    pub async fn connect(
        replicas: &[&Replica],
        credentials: &Credentials,
        is_origin_routing_enabled: bool,
    ) -> anyhow::Result<Connection> {
        let options = ClientOptions {
            is_origin_routing_enabled,
            is_shard_routing_enabled: false,
            ..ClientOptions::new(replicas.iter().map(|replica| &replica.resp_address))
        };
        Connection::connect_with_options(replicas[0], options, credentials).await
    }

    /// Sends each request once, so that every answer and error is that of `replica`.
    pub async fn connect_pinned(replica: &Replica, credentials: &Credentials) -> anyhow::Result<Connection> {
        Connection::connect_with_options(replica, ClientOptions::new_pinned(&replica.resp_address), credentials).await
    }

    async fn connect_with_options(
        replica: &Replica,
        options: ClientOptions,
        credentials: &Credentials,
    ) -> anyhow::Result<Connection> {
        let options = credentials.add_to_options(options)?;
        // Each benchmark bounds its own requests, and a wait in the client would turn an open loop into a closed one.
        let client = Client::connect(ClientOptions { max_pending_bytes: u32::MAX, ..options }).await;
        let client =
            client.with_context(|| format!("cannot connect to {} at {}", replica.name, replica.resp_address))?;
        Ok(Connection { name: replica.name.clone(), client, session_id: rand::random(), step: 0.into() })
    }

    /// Advances the logical clock that orders the session's requests in a history.
    pub fn advance_step(&self) -> u64 {
        self.step.fetch_add(1, SeqCst)
    }

    /// Lets the client assign the dot of an increment.
    #[inline]
    pub fn push_update(batch: &mut UpdateBatch, update: &Update<'_>) -> Result<(), CommandError> {
        match update.operation {
            Operation::Increment { amount, .. } => batch.push_increment(update.key, update.path, amount),
            _ => batch.push(update),
        }
    }

    pub fn pack_updates(updates: &[Update<'_>]) -> Result<UpdateBatch, CommandError> {
        let mut batch = UpdateBatch::default();
        updates.iter().try_for_each(|update| Connection::push_update(&mut batch, update)).map(|()| batch)
    }

    /// `writes` must fit one request.
    pub fn pack_writes(namer: &KeyNamer, writes: impl Iterator<Item = Write>) -> UpdateBatch {
        let (mut batch, mut buffer) = (UpdateBatch::default(), UpdateBuffer::default());
        for write in writes {
            Connection::push_update(&mut batch, &namer.build_update(write, &mut buffer))
                .expect("the writes fit one request");
        }
        batch
    }

    /// `thresholds` must fit one request.
    pub fn pack_thresholds(namer: &KeyNamer, thresholds: impl Iterator<Item = (Cell, u64)>) -> PackedQueries {
        let (mut packer, mut buffer) = (QueryPacker::default(), UpdateBuffer::default());
        for (cell, threshold) in thresholds {
            packer
                .push(&namer.build_threshold_query(cell, threshold, &mut buffer))
                .expect("the queries fit one request");
        }
        packer.finish()
    }

    /// Returns the failures in order of index.
    pub async fn send_updates(&self, batch: UpdateBatch) -> Vec<Failure> {
        self.resolve_updates(batch, || false).await
    }

    /// Like `send_updates`, but while `may_retry` returns true, it retries the unknown updates with their dots.
    pub async fn resolve_updates(&self, batch: UpdateBatch, may_retry: impl Fn() -> bool) -> Vec<Failure> {
        let (mut next_batch, mut failures) = (Some(batch).filter(|batch| !batch.is_empty()), Vec::new());
        // For each update of a retry, its index in `batch`.
        let mut original_indexes: Option<Vec<usize>> = None;
        while let Some(batch) = next_batch {
            let outcome = self.client.submit_updates(batch).await;
            next_batch = may_retry().then(|| outcome.build_retry()).flatten();
            let mut retried_indexes = Vec::new();
            for failure in outcome.get_failures() {
                let index = failure.index as usize;
                let index = original_indexes.as_ref().map_or(index, |indexes| indexes[index]);
                if next_batch.is_some() && failure.needs_retry() {
                    retried_indexes.push(index);
                } else {
                    let outcome = if failure.is_unknown { Outcome::Unknown } else { Outcome::Refused };
                    failures.push(Failure { index, outcome, error: failure.error.clone() });
                }
            }
            original_indexes = Some(retried_indexes);
            if next_batch.is_some() {
                tokio::time::sleep(UNKNOWN_RETRY_DELAY).await;
            }
        }
        failures.sort_by_key(|failure| failure.index);
        failures
    }

    /// Returns one result for each query.
    pub async fn send_queries(&self, queries: PackedQueries, wait: Duration) -> Vec<Result<Answer, CommandError>> {
        match queries.get_count() as usize {
            0 => Vec::new(),
            count => self.client.submit_queries(queries, wait).await.unwrap_or_else(|error| vec![Err(error); count]),
        }
    }

    pub async fn send_query(&self, query: &Query<'_>, wait: Duration) -> Result<Answer, CommandError> {
        let mut packer = QueryPacker::default();
        packer.push(query)?;
        self.send_queries(packer.finish(), wait).await.swap_remove(0)
    }

    /// Returns, for each threshold, whether it is reached by the end of `wait`.
    pub async fn check_thresholds(
        &self,
        namer: &KeyNamer,
        thresholds: &[(Cell, u64)],
        wait: Duration,
    ) -> Result<Vec<bool>, CommandError> {
        let answers = self.send_queries(Connection::pack_thresholds(namer, thresholds.iter().copied()), wait).await;
        answers.into_iter().map(|answer| Ok(answer? == Answer::Yes)).collect()
    }

    pub async fn get_status(&self, include_digest: bool) -> anyhow::Result<Status> {
        match self.client.send_admin_request(AdminRequest::GetStatus { include_digest }).await? {
            AdminResponse::Status(status) => Ok(*status),
            response => bail!("expected a status, received {response:?}"),
        }
    }

    pub async fn fetch_schema(&self) -> anyhow::Result<String> {
        match self.client.send_admin_request(AdminRequest::GetSchema).await? {
            AdminResponse::Schema(schema) => Ok(schema),
            response => bail!("expected a schema, received {response:?}"),
        }
    }
}
