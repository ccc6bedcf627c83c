//! Sends requests through the client library, and returns replies as history types.

use std::time::Duration;

use latchdb_checker::history::{Answer, Operation, Outcome, Query, Request};
use latchdb_client::{AdminRequest, AdminResponse, Client, ClientOptions, CommandError, QueryPacker, UpdateBatch};
use latchdb_command::admin::Status;

use crate::convert::{convert_answer, convert_outcome, with_query, with_update};
use crate::generator::PlannedUpdate;
use crate::log::HistoryLog;
use crate::{WorkloadError, WorkloadOptions};

/// The text form of an empty session.
pub(crate) const NEW_TOKEN: &str = "new";
/// The error code of a request that the workload abandoned.
const TIMEOUT_CODE: &str = "TIMEOUT";
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(30);
/// Bounds the retries of a failover client, so that its own timeouts occur during faults.
const FAILOVER_REQUEST_TIMEOUT: Duration = Duration::from_millis(1500);

/// One replica, which gets each request once, or a failover client, which retries and hedges by itself.
pub(crate) struct Endpoint {
    pub name: String,
    pub region: String,
    address: String,
    client: Client,
}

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
    /// `None` if the request failed as a whole.
    pub token: Option<String>,
}

impl Endpoint {
    /// Connects to the replica at `address`. Also returns the regions of its cluster.
    pub async fn connect_replica(
        options: &WorkloadOptions,
        address: &str,
    ) -> Result<(Endpoint, Vec<String>), WorkloadError> {
        let client = connect_client(options, ClientOptions::new_pinned(address)).await?;
        let mut endpoint = Endpoint { name: String::new(), region: String::new(), address: address.to_owned(), client };
        let status = endpoint.fetch_status(false, DISCOVERY_TIMEOUT).await.map_err(|cause| WorkloadError::Cluster {
            action: "read a replica's status",
            cause: format!("{address}: {cause}"),
        })?;
        let regions = status.members.into_iter().map(|member| member.region).chain([status.region.clone()]).collect();
        (endpoint.name, endpoint.region) = (status.name, status.region);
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
            address: replicas[0].address.clone(),
            client,
        })
    }

    /// Returns the outcomes, and a token that covers them. The client assigns a dot to an increment without one.
    pub async fn send_updates(&self, updates: &[PlannedUpdate], timeout: Duration) -> (Vec<Outcome>, String) {
        let mut batch = UpdateBatch::default();
        for planned in updates {
            let result = with_update(planned, |update| match planned.operation {
                Operation::Increment { amount, dot: None } => batch.push_increment(update.key, update.path, amount),
                _ => batch.push(update),
            });
            result.expect("the workload's updates are within the limits");
        }
        let session = self.client.create_session();
        let outcomes = match tokio::time::timeout(timeout, session.submit_updates(batch)).await {
            Ok(outcome) => (0..updates.len() as u32).map(|index| convert_outcome(outcome.get_outcome(index))).collect(),
            Err(_) => vec![Outcome::Unknown(TIMEOUT_CODE.to_owned()); updates.len()],
        };
        (outcomes, session.export_session())
    }

    pub async fn send_queries(&self, log: &HistoryLog, batch: QueryBatch<'_>, timeout: Duration) -> QueryReply {
        let mut packer = QueryPacker::default();
        for request in batch.requests {
            with_query(request, batch.feed_cursor, |query| packer.push(query))
                .expect("the workload's queries are within the limits");
        }
        let session = self.import_session(batch.token);
        let invoke_us = log.get_time_us();
        let result = tokio::time::timeout(timeout, session.submit_queries(packer.finish(), batch.wait)).await;
        let complete_us = log.get_time_us();

        let (mut feed_cursor, mut token) = (None, None);
        let repeat_error = |code: &str| vec![Answer::Error(code.to_owned()); batch.requests.len()];
        let answers = match result {
            Err(_) => repeat_error(TIMEOUT_CODE),
            Ok(Err(error)) => repeat_error(error.code.as_str()),
            Ok(Ok(results)) => {
                token = Some(session.export_session());
                results.into_iter().map(|result| convert_answer(result, &mut feed_cursor)).collect()
            }
        };
        assert_eq!(answers.len(), batch.requests.len(), "the client must return one answer for each query");
        let queries = batch.requests.iter().cloned().zip(answers).map(|(request, answer)| {
            let replica = self.name.clone();
            Query { session: None, replica, invoke_us, complete_us, is_final_read: false, request, answer }
        });
        QueryReply { queries: queries.collect(), feed_cursor, token }
    }

    pub async fn send_admin(&self, request: AdminRequest, timeout: Duration) -> Result<AdminResponse, String> {
        let result = tokio::time::timeout(timeout, self.client.send_admin_request(request)).await;
        result.map_err(|_| TIMEOUT_CODE.to_owned())?.map_err(|error: CommandError| error.to_string())
    }

    pub async fn fetch_status(&self, include_digest: bool, timeout: Duration) -> Result<Status, String> {
        match self.send_admin(AdminRequest::GetStatus { include_digest }, timeout).await? {
            AdminResponse::Status(status) => Ok(*status),
            response => Err(format!("the reply to a status request is {response:?}")),
        }
    }

    /// Returns a token that covers `left` and `right`.
    pub fn join_tokens(&self, left: &str, right: &str) -> String {
        let session = self.import_session(left);
        session.join_session(right).expect("the client must accept a token that it exported");
        session.export_session()
    }

    fn import_session(&self, token: &str) -> Client {
        self.client.import_session(token).expect("the client must accept a token that it exported")
    }
}

async fn connect_client(options: &WorkloadOptions, client_options: ClientOptions) -> Result<Client, WorkloadError> {
    let ClientOptions { tls, auth_token, .. } = options.client_options.clone();
    let result = Client::connect(ClientOptions { tls, auth_token, ..client_options }).await;
    result.map_err(|error| WorkloadError::Cluster { action: "connect", cause: error.to_string() })
}
