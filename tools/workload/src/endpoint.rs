//! Sends requests through the client library or as plain commands, and returns replies as history types.

use std::time::Duration;

use latchdb_checker::history::{Answer, Operation, Outcome, Query, Request};
use latchdb_client::{
    AdminRequest, AdminResponse, Client, ClientOptions, CommandError, ErrorCode, QueryPacker, UpdateBatch,
};
use latchdb_command::admin::Status;
use latchdb_command::shards::ShardAssignment;
use redis::Cmd;

use crate::convert::{convert_answer, convert_error_code, convert_outcome, with_query, with_update};
use crate::generator::PlannedUpdate;
use crate::log::HistoryLog;
use crate::plain::PlainConnections;
use crate::plain_syntax::{decode_answer, encode_query, encode_update};
use crate::{WorkloadError, WorkloadOptions};

/// The text form of an empty session.
pub(crate) const NEW_TOKEN: &str = "new";
/// The error code of a request that the workload abandoned, or whose connection failed.
const NO_REPLY_CODE: &str = "NOREPLY";
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the retries of a failover client, so that its own timeouts occur during faults.
const FAILOVER_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

/// One replica, which gets each request once, or a failover client, which retries and hedges by itself.
pub(crate) struct Endpoint {
    pub name: String,
    pub region: String,
    /// `None` if it serves every key, as a failover client does.
    pub shard: Option<ShardAssignment>,
    address: String,
    client: Client,
    /// Replaces `client` for updates, and for queries other than `FEED`.
    plain: Option<PlainConnections>,
}

/// The answers and the new token, or the error code of the whole request.
type QueryResult = Result<(Vec<Answer>, String), &'static str>;

pub(crate) struct QueryBatch<'a> {
    pub requests: &'a [Request],
    pub feed_cursor: &'a [u8],
    pub token: &'a str,
    pub wait: Duration,
}

pub(crate) struct QueryReply {
    /// One for each request, without a session.
    pub queries: Vec<Query>,
    /// The cursor of the last feed page.
    pub feed_cursor: Option<Vec<u8>>,
    /// Replaces the token that was sent.
    pub token: String,
}

impl Endpoint {
    /// Connects to the replica at `address`. Also returns the regions of its cluster.
    pub async fn connect_replica(
        options: &WorkloadOptions,
        address: &str,
    ) -> Result<(Endpoint, Vec<String>), WorkloadError> {
        let client = connect_client(options, ClientOptions::new_pinned(address)).await?;
        let mut endpoint = Endpoint {
            name: String::new(),
            region: String::new(),
            shard: None,
            address: address.to_owned(),
            client,
            plain: None,
        };
        let status = endpoint.fetch_status(false, DISCOVERY_TIMEOUT).await.map_err(|cause| WorkloadError::Cluster {
            action: "read a replica's status",
            cause: format!("{address}: {cause}"),
        })?;
        let regions = status.members.into_iter().map(|member| member.region).chain([status.region.clone()]).collect();
        (endpoint.name, endpoint.region, endpoint.shard) = (status.name, status.region, status.shard);
        Ok((endpoint, regions))
    }

    /// Connects a client that prefers the replicas of `region`, and fails over to all other `replicas`.
    pub async fn connect_failover(
        options: &WorkloadOptions,
        region: &str,
        replicas: &[Endpoint],
    ) -> Result<Endpoint, WorkloadError> {
        let mut replicas: Vec<_> = replicas.iter().collect();
        replicas.sort_by_key(|replica| replica.region != region);
        let client_options = ClientOptions::new(replicas.iter().map(|replica| &replica.address));
        let client =
            connect_client(options, ClientOptions { request_timeout: FAILOVER_REQUEST_TIMEOUT, ..client_options })
                .await?;
        Ok(Endpoint {
            name: format!("client in {region}"),
            region: region.to_owned(),
            shard: None,
            address: replicas[0].address.clone(),
            client,
            plain: None,
        })
    }

    /// Returns an endpoint that sends plain commands to the same replica. With TLS, it keeps using `BATCH`.
    pub fn to_plain(&self, options: &WorkloadOptions) -> Endpoint {
        let ClientOptions { tls, auth_token, .. } = &options.client_options;
        Endpoint {
            name: format!("{} (plain)", self.name),
            region: self.region.clone(),
            shard: self.shard.clone(),
            address: self.address.clone(),
            client: self.client.clone(),
            plain: tls.is_none().then(|| PlainConnections::new(&self.address, auth_token.clone())),
        }
    }

    pub fn get_shard_index(&self) -> usize {
        self.shard.as_ref().map_or(0, |shard| shard.index)
    }

    pub fn serves_key(&self, key: &str) -> bool {
        self.shard.as_ref().is_none_or(|shard| shard.owns_key(key.as_bytes()))
    }

    /// `request` must have one key.
    pub fn serves_request(&self, request: &Request) -> bool {
        request.get_single_key().is_none_or(|key| self.serves_key(key))
    }

    /// Returns the outcomes, and a token that covers them. The client assigns a dot to an increment without one.
    pub async fn send_updates(&self, updates: &[PlannedUpdate], timeout: Duration) -> (Vec<Outcome>, String) {
        let exchange = async {
            match &self.plain {
                Some(plain) => self.send_plain_updates(plain, updates).await,
                None => Some(self.send_packed_updates(updates).await),
            }
        };
        let reply = tokio::time::timeout(timeout, exchange).await.ok().flatten();
        reply.unwrap_or_else(|| (vec![Outcome::Unknown(NO_REPLY_CODE.to_owned()); updates.len()], NEW_TOKEN.to_owned()))
    }

    pub async fn send_queries(&self, log: &HistoryLog, batch: QueryBatch<'_>, timeout: Duration) -> QueryReply {
        let mut feed_cursor = None;
        let exchange = async {
            let encode_all =
                || batch.requests.iter().map(|request| encode_query(request, batch.wait.as_millis() as u64)).collect();
            match self.plain.as_ref().and_then(|plain| Some(plain).zip(encode_all())) {
                Some((plain, commands)) => self.send_plain_queries(plain, commands, &batch).await,
                None => self.send_packed_queries(&batch, &mut feed_cursor).await,
            }
        };
        let invoke_us = log.get_time_us();
        let result = tokio::time::timeout(timeout, exchange).await.unwrap_or(Err(NO_REPLY_CODE));
        let complete_us = log.get_time_us();

        let (answers, token) = result.unwrap_or_else(|code| {
            (vec![Answer::Error(code.to_owned()); batch.requests.len()], batch.token.to_owned())
        });
        assert_eq!(answers.len(), batch.requests.len(), "each query must get one answer");
        let queries = batch.requests.iter().cloned().zip(answers).map(|(request, answer)| {
            let replica = self.name.clone();
            Query { session: None, replica, invoke_us, complete_us, is_final_read: false, request, answer }
        });
        QueryReply { queries: queries.collect(), feed_cursor, token }
    }

    pub async fn send_admin(&self, request: AdminRequest, timeout: Duration) -> Result<AdminResponse, CommandError> {
        let result = tokio::time::timeout(timeout, self.client.send_admin_request(request)).await;
        result.map_err(|_| CommandError::new(ErrorCode::Unknown, format!("no reply within {timeout:?}")))?
    }

    pub async fn fetch_status(&self, include_digest: bool, timeout: Duration) -> Result<Status, String> {
        match self
            .send_admin(AdminRequest::GetStatus { include_digest }, timeout)
            .await
            .map_err(|error| error.to_string())?
        {
            AdminResponse::Status(status) => Ok(*status),
            response => Err(format!("the reply to a status request is {response:?}")),
        }
    }

    /// Returns a token that covers `first` and `others`.
    pub fn join_tokens(&self, first: &str, others: &[String]) -> String {
        let session = self.import_session(first);
        for other in others {
            session.join_session(other).unwrap_or_else(|error| panic!("the client rejects token {other:?}: {error}"));
        }
        session.export_session()
    }

    async fn send_packed_updates(&self, updates: &[PlannedUpdate]) -> (Vec<Outcome>, String) {
        let mut batch = UpdateBatch::default();
        for planned in updates {
            let result = with_update(planned, |update| match planned.operation {
                Operation::Increment { amount, dot: None } => batch.push_increment(update.key, update.path, amount),
                _ => batch.push(update),
            });
            result.expect("the workload's updates are within the limits");
        }
        let session = self.client.create_session();
        let outcome = session.submit_updates(batch).await;
        let outcomes = (0..updates.len() as u32).map(|index| convert_outcome(outcome.get_outcome(index)));
        (outcomes.collect(), session.export_session())
    }

    async fn send_plain_updates(
        &self,
        plain: &PlainConnections,
        updates: &[PlannedUpdate],
    ) -> Option<(Vec<Outcome>, String)> {
        let reply = plain.send_pipeline(updates.iter().map(encode_update).collect(), NEW_TOKEN).await?;
        let outcomes = reply
            .results
            .into_iter()
            .map(|result| result.map_or_else(|code| convert_error_code(&code), |_| Outcome::Acknowledged));
        Some((outcomes.collect(), self.join_tokens(NEW_TOKEN, &reply.tokens)))
    }

    async fn send_packed_queries(&self, batch: &QueryBatch<'_>, feed_cursor: &mut Option<Vec<u8>>) -> QueryResult {
        let mut packer = QueryPacker::default();
        for request in batch.requests {
            let result = with_query(request, batch.feed_cursor, |query| packer.push(query));
            result.expect("the workload's queries are within the limits");
        }
        let session = self.import_session(batch.token);
        let results = session.submit_queries(packer.finish(), batch.wait).await.map_err(|error| error.code.as_str())?;
        Ok((results.into_iter().map(|result| convert_answer(result, feed_cursor)).collect(), session.export_session()))
    }

    async fn send_plain_queries(
        &self,
        plain: &PlainConnections,
        commands: Vec<Cmd>,
        batch: &QueryBatch<'_>,
    ) -> QueryResult {
        let reply = plain.send_pipeline(commands, batch.token).await.ok_or(NO_REPLY_CODE)?;
        let answers = batch.requests.iter().zip(reply.results).map(|(request, result)| match result {
            Ok(value) => decode_answer(request, value.clone()).unwrap_or_else(|| panic!("{request:?} got {value:?}")),
            Err(code) => Answer::from_error_code(&code),
        });
        // Each returned token is documented to cover the one that was sent.
        let token = reply.tokens.split_first().map(|(first, others)| self.join_tokens(first, others));
        Ok((answers.collect(), token.unwrap_or_else(|| batch.token.to_owned())))
    }

    fn import_session(&self, token: &str) -> Client {
        self.client.import_session(token).unwrap_or_else(|error| panic!("the client rejects token {token:?}: {error}"))
    }
}

async fn connect_client(options: &WorkloadOptions, client_options: ClientOptions) -> Result<Client, WorkloadError> {
    let ClientOptions { tls, auth_token, .. } = options.client_options.clone();
    let result = Client::connect(ClientOptions { tls, auth_token, ..client_options }).await;
    result.map_err(|error| WorkloadError::Cluster { action: "connect", cause: error.to_string() })
}
