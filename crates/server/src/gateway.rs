//! The command layer that RESP and HTTP share: authorization, token checks and submission to the engine.

use std::borrow::Cow;
use std::sync::Arc;
use std::time::Instant;

use latchdb_command::admin::{AdminRequest, AdminResponse, Status};
use latchdb_command::{
    Answer, CommandError, ErrorCode, PackedQueries, Query, QueryPacker, ReasonCode, Request, Response, ResponseBody,
    SessionToken, ShardedToken, UpdatePacker,
};
use latchdb_protocol::{ReplicaIdentity, SessionStart};
use latchdb_replica::RequestId;
use tokio::sync::{Semaphore, mpsc};
use tokio_util::sync::CancellationToken;

use crate::budget::{ByteBudget, Reservation};
use crate::engine::{Completion, Delivery, EngineHandle, ReplySender};
use crate::metrics::{Listener, Metrics};
use crate::security::{Identity, Rights, Security};
use crate::shards::{OwnershipCheck, ShardDirectory};
use crate::status_requests::StatusRequests;

const MAX_CONCURRENT_LARGE_REPLIES: usize = 4;
/// The results of a request up to this size need no share of `Gateway::client_buffers`.
const SMALL_RESULT_BYTES: usize = 64 << 10;

pub(crate) struct Gateway {
    pub identity: ReplicaIdentity,
    /// `None` in a deployment with one shard.
    pub shards: Option<Arc<ShardDirectory>>,
    pub started_at: Instant,
    pub engine: Arc<EngineHandle>,
    pub security: Arc<Security>,
    pub metrics: Arc<Metrics>,
    pub client_buffers: Arc<ByteBudget>,
    /// Bounds the large HTTP replies that are being built at once.
    pub large_reply_permits: Semaphore,
    /// Cancelled when connections must stop reading, send their last replies, and close.
    pub draining: CancellationToken,
    status_requests: StatusRequests,
}

/// A submitted request. Its response must pass through `Gateway::complete_request`.
pub(crate) struct Ticket {
    pub id: RequestId,
    /// The items that were removed, as for lack of a right or for their shard, in order of index.
    denied_items: Vec<(u32, CommandError)>,
    allowed_count: u32,
    is_update: bool,
    /// The allowed queries, which are authorized again if the tokens are reloaded before the response, or if one is a
    /// `FEED`, whose trigger may have become known or moved to another keyspace.
    authorization: Option<Box<(Identity, PackedQueries)>>,
    /// Whether one of them names a trigger that this replica did not know, and is therefore not authorized yet.
    has_unknown_trigger: bool,
}

/// Cancels a request when its future is dropped.
struct CancelGuard<'a> {
    engine: &'a EngineHandle,
    id: Option<RequestId>,
}

impl Drop for CancelGuard<'_> {
    fn drop(&mut self) {
        if self.id.is_some() {
            self.engine.cancel_requests(self.id);
        }
    }
}

impl Gateway {
    pub fn new(
        identity: ReplicaIdentity,
        engine: Arc<EngineHandle>,
        security: Arc<Security>,
        metrics: Arc<Metrics>,
    ) -> Gateway {
        Gateway {
            identity,
            shards: None,
            started_at: Instant::now(),
            client_buffers: engine.client_buffers.clone(),
            engine,
            security,
            metrics,
            large_reply_permits: Semaphore::new(MAX_CONCURRENT_LARGE_REPLIES),
            draining: CancellationToken::new(),
            status_requests: StatusRequests::default(),
        }
    }

    pub fn authenticate_client(&self, secret: Option<&[u8]>) -> Result<Identity, CommandError> {
        let result = self.security.authenticate_client(secret);
        if result.is_err() && secret.is_some() {
            self.metrics.failed_authentications.inc();
        }
        result
    }

    /// Converts `session` to the `after` field of a request. Fails for a token from another cluster.
    pub fn accept_session(&self, session: SessionStart) -> Result<Option<Arc<SessionToken>>, CommandError> {
        let token = session.into_token();
        token.as_deref().map_or(Ok(()), |token| self.check_cluster(token)).map(|()| token)
    }

    /// Returns the part of `session` that belongs to this shard. Fails if it has a part of an unknown cluster.
    pub fn accept_session_parts(&self, session: &ShardedToken) -> Result<Option<Arc<SessionToken>>, CommandError> {
        for part in session.get_parts() {
            if self.shards.as_ref().is_none_or(|shards| shards.assignment.map.find_cluster(part.cluster_id).is_none()) {
                self.check_cluster(part)?;
            }
        }
        Ok(session.find_part(self.identity.cluster_id).cloned())
    }

    /// Returns `None` in a deployment with one shard.
    pub fn start_ownership_check(&self, listener: Listener) -> Option<OwnershipCheck<'_>> {
        self.shards.as_deref().map(|directory| OwnershipCheck::new(directory, listener))
    }

    fn check_cluster(&self, token: &SessionToken) -> Result<(), CommandError> {
        if token.cluster_id == self.identity.cluster_id {
            return Ok(());
        }
        let (actual, expected) = (token.cluster_id, self.identity.cluster_id);
        Err(CommandError::new_malformed(format!(
            "session token belongs to another cluster: its cluster_id is {actual}, expected {expected}"
        )))
    }

    /// Returns `identity` with the rights that its token has now. Fails if that was revoked.
    fn get_current_identity<'a>(&self, identity: &'a Identity) -> Result<Cow<'a, Identity>, CommandError> {
        Ok(self.security.find_reloaded_identity(identity)?.map_or(Cow::Borrowed(identity), Cow::Owned))
    }

    fn list_denied_queries(&self, rights: &Rights, queries: &PackedQueries, version: u32) -> Vec<(u32, CommandError)> {
        if rights.allows_all_queries() {
            return Vec::new();
        }
        let triggers = self.engine.triggers.read().unwrap().clone();
        list_errors(queries.iter().map(|query| rights.authorize_query(&query, &triggers, version)))
    }

    /// Submits the items of `request` that `identity` may send and that belong to this shard. An error applies to every
    /// item, and none has any effect. A client's token in `request` must come from `accept_session`.
    pub fn submit_request(
        &self,
        identity: &Identity,
        listener: Listener,
        mut request: Request,
        sender: &ReplySender,
        mut delivery: Delivery,
    ) -> Result<Ticket, CommandError> {
        let identity = self.get_current_identity(identity)?;
        let rights = &identity.rights;
        let (mut denied_items, mut has_unknown_trigger) = (Vec::new(), false);
        let mut ownership = self.start_ownership_check(listener);
        let (is_update, allowed_count) = match &mut request {
            Request::Updates(updates) => {
                if ownership.is_some() || !rights.allows_all_updates(updates) || !delivery.refused_indexes.is_empty() {
                    denied_items = list_errors(updates.iter().zip(0..).map(|(update, index)| {
                        rights.authorize_update(&update)?;
                        let is_refused = delivery.refused_indexes.binary_search(&index).is_ok();
                        if is_refused {
                            return Err(latchdb_command::EARLIER_UPDATE_FAILED);
                        }
                        ownership.as_mut().map_or(Ok(()), |ownership| ownership.check_key(update.key))
                    }));
                }
                if !denied_items.is_empty() {
                    let mut packer = UpdatePacker::default();
                    skip_denied_items(updates.iter(), &denied_items).try_for_each(|update| packer.push(&update))?;
                    let tokens = &mut delivery.update_context.tokens;
                    *tokens = tokens.select_tokens(skip_denied_items(0..updates.get_count(), &denied_items));
                    *updates = packer.finish();
                }
                delivery.update_context.denied_creators = rights.denied_creators.clone();
                (true, updates.get_count())
            }
            Request::Queries { queries, after, .. } => {
                let version = after.as_ref().map_or(0, |token| token.catalog_version);
                denied_items = self.list_denied_queries(rights, queries, version);
                // Only the engine can wait until the schema is known to be the newest.
                has_unknown_trigger = denied_items.extract_if(.., |item| item.1.code == ErrorCode::Lagging).count() > 0;
                let mut has_shard_query = false;
                if let Some(ownership) = &mut ownership {
                    denied_items.extend(list_errors(queries.iter().map(|query| {
                        has_shard_query |=
                            matches!(query, Query::Feed { .. } | Query::Ranked { .. } | Query::KeyRank { .. });
                        ownership.check_query(&query)
                    })));
                    denied_items.sort_by_key(|item| item.0);
                    denied_items.dedup_by_key(|item| item.0);
                }
                if has_shard_query || !denied_items.is_empty() {
                    let mut packer = QueryPacker::default();
                    for query in skip_denied_items(queries.iter(), &denied_items) {
                        match &ownership {
                            Some(ownership) => packer.push(&ownership.localize_query(query))?,
                            None => packer.push(&query)?,
                        }
                    }
                    *queries = packer.finish();
                }
                (false, queries.get_count())
            }
        };
        if !denied_items.is_empty() {
            let denials = denied_items.iter().filter(|item| item.1.code == ErrorCode::NoPerm);
            self.metrics.denied_commands.inc_by(denials.count() as u64);
            if allowed_count == 0 && denied_items.iter().all(|item| item.1 == denied_items[0].1) {
                return Err(denied_items.swap_remove(0).1);
            }
        }
        let authorization = match &request {
            Request::Queries { queries, .. } if self.security.requires_token() => {
                Some(Box::new((identity.into_owned(), queries.clone())))
            }
            _ => None,
        };
        let id = self.engine.submit_request(request, sender, delivery)?;
        Ok(Ticket { id, denied_items, allowed_count, is_update, authorization, has_unknown_trigger })
    }

    /// `byte_count` is the size of `request` as the client sent it.
    pub fn submit_admin(
        &self,
        identity: &Identity,
        listener: Listener,
        request: AdminRequest,
        byte_count: usize,
        sender: &ReplySender,
    ) -> Result<RequestId, CommandError> {
        let rights = &self.get_current_identity(identity)?.rights;
        rights.authorize_admin(&request).inspect_err(|_| {
            self.metrics.denied_commands.inc();
        })?;
        if let Some(directory) = &self.shards {
            OwnershipCheck::new(directory, listener).check_admin(&request)?;
            if request == AdminRequest::ListShards {
                return Ok(self.engine.send_admin_response(AdminResponse::Shards(directory.build_listing()), sender));
            }
        }
        self.engine.submit_admin(request, rights.creator, byte_count, sender)
    }

    /// Submits `request` and waits for its response. Dropping the future cancels a query.
    /// The reservation is the share of `client_buffers` that the results of queries take.
    pub async fn execute_request(
        &self,
        identity: &Identity,
        request: Request,
    ) -> Result<(Response, Reservation), CommandError> {
        self.execute_request_with_context(identity, request, Default::default()).await
    }

    pub async fn execute_request_with_context(
        &self,
        identity: &Identity,
        request: Request,
        update_context: latchdb_replica::UpdateContext,
    ) -> Result<(Response, Reservation), CommandError> {
        let delivery = Delivery { update_context, ..Delivery::default() };
        let (sender, mut receiver) = mpsc::unbounded_channel();
        let is_waiting = matches!(request, Request::Queries { wait_ms: 1.., .. });
        let ticket = self.submit_request(identity, Listener::Http, request, &sender, delivery)?;
        let mut guard = CancelGuard { engine: &self.engine, id: (!ticket.is_update).then_some(ticket.id) };
        let completion = tokio::select! {
            biased;
            completion = receiver.recv() => completion,
            () = self.draining.cancelled(), if is_waiting => return Err(build_shutdown_error()),
        };
        guard.id = None;
        let Some((_, Completion::Response(response), reservation)) = completion else {
            unreachable!("a request gets a response")
        };
        let reservation = reservation.unwrap_or_else(|| Reservation::new(&self.client_buffers));
        Ok((self.complete_request(ticket, response.expand()), reservation))
    }

    /// Converts the response to the allowed items into one to all the items that the client sent, without the results
    /// to which it has lost the right meanwhile.
    pub fn complete_request(&self, ticket: Ticket, mut response: Response) -> Response {
        if let Some((identity, queries)) = ticket.authorization.as_deref() {
            match (self.security.find_reloaded_identity(identity), &mut response.body) {
                (Err(error), body) => *body = ResponseBody::Failed(error),
                (Ok(reloaded), ResponseBody::Queries(results))
                    if reloaded.is_some() || depends_on_triggers(&identity.rights, queries) =>
                {
                    let rights = &reloaded.as_ref().unwrap_or(identity).rights;
                    for (index, mut error) in self.list_denied_queries(rights, queries, 0) {
                        let result = &mut results[index as usize];
                        match result.as_ref().err().map(|engine_error| engine_error.code) {
                            // The engine rejects an unknown trigger only under the newest schema.
                            Some(ErrorCode::Malformed) => error.code = ErrorCode::NoPerm,
                            Some(ErrorCode::Lagging) if ticket.has_unknown_trigger => error.code = ErrorCode::Lagging,
                            _ => {}
                        }
                        *result = Err(error);
                    }
                }
                _ => {}
            }
        }
        ticket.restore_denied_items(response)
    }

    pub async fn execute_admin(
        &self,
        identity: &Identity,
        request: AdminRequest,
        byte_count: usize,
    ) -> Result<AdminResponse, CommandError> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.submit_admin(identity, Listener::Http, request, byte_count, &sender)?;
        let Some((_, Completion::Admin(result), _)) = receiver.recv().await else {
            unreachable!("a request gets a response")
        };
        result
    }

    /// Returns the status without a digest, which needs no right.
    pub async fn get_status(&self) -> Arc<Status> {
        self.status_requests.get_status(&self.engine).await
    }
}

fn depends_on_triggers(rights: &Rights, queries: &PackedQueries) -> bool {
    !rights.allows_all_queries() && queries.iter().any(|query| matches!(query, Query::Feed { .. }))
}

/// Returns `session` with `response_token` in its part of this shard.
pub(crate) fn join_response_token(mut session: ShardedToken, response_token: Arc<SessionToken>) -> ShardedToken {
    let after = session.remove_part(response_token.cluster_id);
    session.join_part(join_tokens(after.as_deref(), response_token));
    session
}

/// Returns a token that covers `after` and `response_token`, which answered a request that was sent with `after`. It
/// therefore describes a later state if one process issued both.
fn join_tokens(after: Option<&SessionToken>, response_token: Arc<SessionToken>) -> Arc<SessionToken> {
    let is_superseded = |after: &SessionToken| after.issuer != 0 && after.issuer == response_token.issuer;
    match after {
        Some(after) if !is_superseded(after) && !response_token.covers(after) => {
            let mut token = Arc::unwrap_or_clone(response_token);
            token.join(after);
            Arc::new(token)
        }
        _ => response_token,
    }
}

/// The answer to a waiting query when its connection drains. The client retries at another replica.
pub(crate) fn build_shutdown_error() -> CommandError {
    CommandError::new_refused(ReasonCode::ShuttingDown, "the replica is shutting down")
}

pub(crate) fn build_buffer_budget_error(reservation: &Reservation) -> CommandError {
    let message = format!("client buffers exceed {} bytes at this replica", reservation.get_budget().get_limit_bytes());
    CommandError::new(ErrorCode::Overloaded, message).with_reason(ReasonCode::BufferBudget)
}

/// Returns a share of `budget` for large results in `body` and their encoding. Without room, it replaces them with an error.
pub(crate) fn reserve_results(budget: &Arc<ByteBudget>, body: &mut ResponseBody) -> Option<Reservation> {
    let ResponseBody::Queries(results) = body else { return None };
    let get_heap_size = |result: &Result<Answer, CommandError>| match result {
        Ok(answer) => answer.get_heap_size(),
        Err(error) => error.message.len(),
    };
    let byte_count = size_of_val(results.as_slice()) + results.iter().map(get_heap_size).sum::<usize>();
    let excess_bytes = byte_count.checked_sub(SMALL_RESULT_BYTES)?;
    let mut reservation = Reservation::new(budget);
    if !reservation.try_resize(2 * excess_bytes) {
        *body = ResponseBody::Failed(build_buffer_budget_error(&reservation));
    }
    Some(reservation)
}

impl Ticket {
    fn restore_denied_items(self, mut response: Response) -> Response {
        if self.denied_items.is_empty() {
            return response;
        }
        let allowed_count = self.allowed_count as usize;
        response.body = match response.body {
            ResponseBody::Queries(results) => ResponseBody::Queries(insert_errors(results, self.denied_items)),
            ResponseBody::Failed(error) if !self.is_update => ResponseBody::Failed(error),
            body => {
                let results = insert_errors(list_update_results(body, allowed_count), self.denied_items);
                ResponseBody::Updates { failures: list_errors(results.into_iter()) }
            }
        };
        response
    }
}

/// Expands the response to `update_count` updates into one result each.
pub(crate) fn list_update_results(body: ResponseBody, update_count: usize) -> Vec<Result<(), CommandError>> {
    match body {
        ResponseBody::Updates { failures } => insert_errors(vec![Ok(()); update_count - failures.len()], failures),
        ResponseBody::Failed(error) => vec![Err(error); update_count],
        ResponseBody::Queries(_) => unreachable!("updates got the response to queries"),
    }
}

fn list_errors(results: impl Iterator<Item = Result<(), CommandError>>) -> Vec<(u32, CommandError)> {
    (0..).zip(results).filter_map(|(index, result)| Some((index, result.err()?))).collect()
}

fn skip_denied_items<T>(
    items: impl Iterator<Item = T>,
    denied_items: &[(u32, CommandError)],
) -> impl Iterator<Item = T> {
    let mut denied_items = denied_items.iter().peekable();
    (0..)
        .zip(items)
        .filter(move |(index, _)| denied_items.next_if(|item| item.0 == *index).is_none())
        .map(|item| item.1)
}

/// Returns `results` with each of `errors` inserted so that it ends up at its index.
fn insert_errors<T>(
    results: Vec<Result<T, CommandError>>,
    errors: Vec<(u32, CommandError)>,
) -> Vec<Result<T, CommandError>> {
    let mut merged = Vec::with_capacity(results.len() + errors.len());
    let mut results = results.into_iter();
    for (index, error) in errors {
        merged.extend(results.by_ref().take(index as usize - merged.len()));
        merged.push(Err(error));
    }
    merged.extend(results);
    merged
}

/// Returns the error that stands for `update_count` updates: the first `UNKNOWN`, which demands a retry, else the first.
/// Its code speaks for one update only, so its message says how many others took effect.
pub(crate) fn combine_errors<'a>(
    errors: impl Iterator<Item = &'a CommandError> + Clone,
    update_count: usize,
) -> Option<CommandError> {
    let error = errors.clone().min_by_key(|error| error.code != ErrorCode::Unknown)?;
    Some(match update_count - errors.count() {
        0 => error.clone(),
        count => CommandError {
            message: format!("{}; {count} of the {update_count} updates took effect", error.message).into(),
            ..*error
        },
    })
}
