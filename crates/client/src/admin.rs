//! Operator requests.

use std::ops::ControlFlow;
use std::time::Duration;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::{CommandError, ErrorCode};
use latchdb_protocol::{BatchReply, BatchRequest};
use tokio::time::Instant;

use crate::Client;
use crate::transport::{LatencyClass, Pool, RetrySchedule, Route, build_unexpected_reply_error, extract_error};

impl Client {
    /// Sends `request` to the preferred replica, and to others if that fails. To ask one replica, use a pinned client.
    ///
    /// A request that changes the cluster is not repeated after the error `UNKNOWN`. With several shards, it acts only on
    /// that of the address that answered first, and a seal, move, retirement or acceptance of a loss is rejected.
    pub async fn send_admin_request(&self, request: AdminRequest) -> Result<AdminResponse, CommandError> {
        run_admin_request(&self.shards.get_shared(self.shards.get_default_shard()).pool, request).await
    }

    /// Like `send_admin_request`, but for the shard at `shard_index`, such as that which `find_shard` has returned.
    pub async fn send_shard_request(
        &self,
        shard_index: usize,
        request: AdminRequest,
    ) -> Result<AdminResponse, CommandError> {
        let request = self.build_shard_request(shard_index, request)?;
        run_admin_request(&self.shards.get_shared(shard_index).pool, request).await
    }

    /// Returns the names of the connected replicas of the shard at `shard_index`, most preferred first.
    pub fn list_connected_replicas(&self, shard_index: usize) -> Result<Vec<String>, CommandError> {
        self.check_shard_index(shard_index)?;
        let routes = self.shards.get_shared(shard_index).pool.list_connected_routes();
        Ok(routes.iter().map(|route| route.get_identity().name.clone()).collect())
    }

    /// Like `send_shard_request`, but makes one attempt, at the connected replica `replica_name`.
    pub async fn send_replica_request(
        &self,
        shard_index: usize,
        replica_name: &str,
        request: AdminRequest,
    ) -> Result<AdminResponse, CommandError> {
        let request = self.build_shard_request(shard_index, request)?;
        let pool = &self.shards.get_shared(shard_index).pool;
        let route = (pool.list_connected_routes().into_iter())
            .find(|route| route.get_identity().name == replica_name)
            .ok_or_else(|| CommandError::new(ErrorCode::Refused, format!("replica {replica_name} is not connected")))?;
        exchange_admin_request(pool, route, request, None, Instant::now() + pool.get_options().request_timeout).await
    }

    fn check_shard_index(&self, shard_index: usize) -> Result<(), CommandError> {
        let shard_count = self.get_shard_count();
        if shard_index >= shard_count {
            return Err(CommandError::new_malformed(format!("shard_index {shard_index} is not below {shard_count}")));
        }
        Ok(())
    }

    fn build_shard_request(&self, shard_index: usize, request: AdminRequest) -> Result<AdminRequest, CommandError> {
        self.check_shard_index(shard_index)?;
        Ok(match self.get_shard_count() > 1 && request.needs_shard_index() {
            true => AdminRequest::InShard { shard: shard_index, inner: Box::new(request) },
            false => request,
        })
    }
}

pub(crate) async fn run_admin_request(pool: &Pool, request: AdminRequest) -> Result<AdminResponse, CommandError> {
    use AdminRequest::{CreateSpanningWriter, CreateWriter, Explain, GetJoinCatalog, GetSchema, GetStatus, ListShards};
    let is_repeatable = matches!(
        request,
        GetStatus { .. }
            | Explain { .. }
            | GetSchema
            | GetJoinCatalog
            | CreateWriter
            | CreateSpanningWriter
            | ListShards
    );
    let mut schedule = RetrySchedule::new(pool, Duration::ZERO);
    loop {
        let result = match pool.select_route(&mut schedule, |_| true).await {
            Ok(route) => exchange_admin_request(pool, route, request.clone(), None, schedule.deadline).await,
            Err(error) => Err(error),
        };
        let is_retryable = |code: ErrorCode| code.is_transient() && (is_repeatable || code != ErrorCode::Unknown);
        if !result.as_ref().is_err_and(|error| is_retryable(error.code)) || !schedule.wait_for_retry().await {
            return result;
        }
    }
}

/// Runs one exchange, and returns its first success or its last error.
pub(crate) async fn exchange_admin_request(
    pool: &Pool,
    route: Route,
    request: AdminRequest,
    class: Option<LatencyClass>,
    deadline: Instant,
) -> Result<AdminResponse, CommandError> {
    let mut last_result = Err(build_unexpected_reply_error());
    pool.run_exchange(route, &BatchRequest::Admin(request), class, deadline, |result| {
        last_result = match result {
            Ok(BatchReply::Admin(response)) => Ok(response),
            result => Err(extract_error(result)),
        };
        if last_result.is_ok() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
    .await;
    last_result
}
