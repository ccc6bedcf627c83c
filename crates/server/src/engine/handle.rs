//! How other threads reach the engine.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, RwLock};
use std::time::Instant;

use latchdb_command::admin::{AdminRequest, AdminResponse};
use latchdb_command::limits::MAX_CONDITION_THRESHOLDS;
use latchdb_command::{CommandError, ErrorCode, PackedQueries, ReasonCode, Request, Response, SessionToken};
use latchdb_replica::{CompactResponse, FrameRouter, Input, Micros, RequestId, StartError, UpdateContext};
use strum::{EnumCount, IntoStaticStr, VariantArray};
use tokio::sync::{OwnedSemaphorePermit, SetOnce, mpsc};
use tokio_util::sync::CancellationToken;

use super::caller_budget::try_charge_queries;
use super::caller_lock::CallerLock;
use super::driver::Driver;
use super::mailbox::Mailbox;
use super::trigger_index::TriggerIndex;
use crate::budget::{ByteBudget, Reservation};
use crate::memory::UsableMemory;
use crate::shards::ShardRequest;

/// The bytes of unanswered requests of each `RequestKind`, and their divisor for `UsableMemory::fit_limit`. Waiting queries
/// cannot starve updates or operators.
const REQUEST_BUDGETS: [(usize, u64); RequestKind::COUNT] =
    [(256 << 20, 32), (256 << 20, 32), (512 << 20, 16), (64 << 20, 128)];
const MAX_CLIENT_BUFFER_BYTES: usize = 1 << 30;
const CLIENT_BUFFER_DIVISOR: u64 = 8;

/// An estimate of the memory that an unanswered request uses besides its items.
pub(crate) const REQUEST_OVERHEAD_BYTES: usize = 256;

/// Returns a bound on the memory that a wait with `query_bytes` of queries needs for its watches, beyond the few that
/// `REQUEST_OVERHEAD_BYTES` covers. It has one for each threshold of one query.
fn estimate_watch_bytes(query_bytes: usize) -> usize {
    const MIN_THRESHOLD_BYTES: usize = 8;
    const WATCH_BYTES: usize = 80;
    const SINGLE_KEY_QUERY_BYTES: usize = 64;
    (query_bytes.saturating_sub(SINGLE_KEY_QUERY_BYTES) / MIN_THRESHOLD_BYTES).min(MAX_CONDITION_THRESHOLDS)
        * WATCH_BYTES
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub(crate) enum RequestKind {
    Updates,
    Queries,
    WaitingQueries,
    Admin,
}

impl RequestKind {
    pub const ALL: [RequestKind; RequestKind::COUNT] = *RequestKind::VARIANTS.as_array().unwrap();

    /// Returns the kind of `request` and the bytes that it is charged while it is unanswered.
    pub fn classify_request(request: &Request) -> (RequestKind, usize) {
        let (kind, byte_count) = match request {
            Request::Updates(updates) => (RequestKind::Updates, updates.as_bytes().len()),
            Request::Queries { queries, after, wait_ms } => {
                let token_bytes = after.as_ref().map_or(0, |token| size_of_val(token.frontier.get_positions()));
                let byte_count = queries.as_bytes().len();
                match *wait_ms {
                    0 => (RequestKind::Queries, byte_count + token_bytes),
                    _ => (RequestKind::WaitingQueries, byte_count + token_bytes + estimate_watch_bytes(byte_count)),
                }
            }
        };
        (kind, byte_count + REQUEST_OVERHEAD_BYTES)
    }

    pub fn get_name(self) -> &'static str {
        self.into()
    }
}

pub(crate) enum Completion {
    Response(CompactResponse),
    Admin(Result<AdminResponse, CommandError>),
    /// It may precede the response to a request with `UpdateContext::needs_race_report`.
    RacesResolved,
}

/// A large response has a share of `EngineHandle::client_buffers`, which its receiver keeps until it has encoded it.
pub(crate) type Reply = (RequestId, Completion, Option<Reservation>);

/// Its queue holds at most two items per unanswered request of its owner.
pub(crate) type ReplySender = mpsc::UnboundedSender<Reply>;

/// Where the answer to a request goes.
pub(crate) struct Route {
    pub sender: ReplySender,
    pub kind: RequestKind,
    pub charged_bytes: usize,
    pub submitted_at: Instant,
    /// Whether it is a waiting query whose client continues the wait at another replica after an early response.
    pub can_move_wait: bool,
}

/// How the response to a request is delivered.
#[derive(Default)]
pub(crate) struct Delivery {
    /// Whether a wait may end early.
    pub can_fail_over: bool,
    pub update_context: UpdateContext,
    /// The sorted indexes of the updates that get `EARLIER_UPDATE_FAILED`, and are not submitted.
    pub refused_indexes: Vec<u32>,
}

pub(crate) enum Event {
    Request {
        id: RequestId,
        input: Input,
        route: Route,
    },
    Cancel(Vec<RequestId>),
    /// `permit` is the share of its lane's budget. The engine releases it once the replica has the messages.
    Messages {
        inputs: Vec<Input>,
        permit: OwnedSemaphorePermit,
    },
    Input(Input),
    /// A query on another thread has made the replica's deadline earlier.
    Wake,
}

pub(crate) struct EngineHandle {
    pub(super) mailbox: Mailbox<Event>,
    /// The engine thread holds this lock except between turns. Responses are sent under it, so they stay in order.
    pub(super) driver: OnceLock<CallerLock<Driver>>,
    pub(super) router: OnceLock<FrameRouter>,
    /// The origin of the replica's clock.
    epoch: Instant,
    pub(super) budgets: [ByteBudget; RequestKind::COUNT],
    /// Bounds the large responses, and the large input and output buffers, of all client connections together.
    pub client_buffers: Arc<ByteBudget>,
    next_request_id: AtomicU64,
    /// By shard index, in a deployment with several.
    pub shard_requests: OnceLock<Vec<mpsc::UnboundedSender<ShardRequest>>>,
    pub triggers: RwLock<Arc<TriggerIndex>>,
    /// A recent result of `Replicator::get_commit_deadline`.
    pub(super) commit_deadline: AtomicU64,
    /// Cancelled when the replica has handed over its streams.
    pub shutdown_ready: CancellationToken,
    /// Cancelled when the replica has copied the files of a peer, which only a new process can load.
    pub restart_due: CancellationToken,
    /// Receives the reason why the replica cannot continue.
    pub failure: SetOnce<StartError>,
}

impl EngineHandle {
    /// The replica's clock runs from this call. Call it after loading, so that loading expires no timeout.
    pub fn new(memory: UsableMemory) -> EngineHandle {
        EngineHandle {
            mailbox: Mailbox::new(),
            driver: OnceLock::new(),
            router: OnceLock::new(),
            epoch: Instant::now(),
            budgets: REQUEST_BUDGETS.map(|(max_bytes, divisor)| ByteBudget::new(memory.fit_limit(max_bytes, divisor))),
            client_buffers: Arc::new(ByteBudget::new(memory.fit_limit(MAX_CLIENT_BUFFER_BYTES, CLIENT_BUFFER_DIVISOR))),
            next_request_id: AtomicU64::new(1),
            shard_requests: OnceLock::new(),
            triggers: RwLock::default(),
            commit_deadline: AtomicU64::new(0),
            shutdown_ready: CancellationToken::new(),
            restart_due: CancellationToken::new(),
            failure: SetOnce::new(),
        }
    }

    /// Returns the reading of the replica's clock at `instant`.
    pub fn convert_instant(&self, instant: Instant) -> Micros {
        (instant - self.epoch).as_micros() as Micros
    }

    /// Whether the replica accepts updates, and has recently heard from a peer that can commit them.
    pub fn accepts_updates(&self) -> bool {
        self.convert_instant(Instant::now()) < self.commit_deadline.load(Ordering::Relaxed)
    }

    /// Until the engine has started, it is a router that passes nothing on.
    pub fn get_frame_router(&self) -> FrameRouter {
        self.router.get().cloned().unwrap_or_default()
    }

    /// The engine handles `event` in its next turn, which this call does not cause.
    pub fn defer_event(&self, event: Event) {
        self.mailbox.push_without_wakeup(event);
    }

    pub fn push_event(&self, event: Event) {
        self.mailbox.push_all([event]);
    }

    pub fn submit_request(
        &self,
        request: Request,
        sender: &ReplySender,
        mut delivery: Delivery,
    ) -> Result<RequestId, CommandError> {
        let (kind, charged_bytes) = RequestKind::classify_request(&request);
        let context = std::mem::take(&mut delivery.update_context);
        let charged_bytes = charged_bytes + context.tokens.get_heap_size();
        self.submit_input(kind, charged_bytes, sender, delivery, |id| match request {
            Request::Updates(updates) if context != UpdateContext::default() => {
                Input::UpdatesWithContext { id, updates, context }
            }
            request => Input::Request { id, request },
        })
    }

    /// Evaluates `queries` on the calling thread. Returns `None` if they need `submit_request`.
    pub fn answer_immediately(&self, queries: &PackedQueries, token: Option<Arc<SessionToken>>) -> Option<Response> {
        self.driver.get()?.try_lock_with_spin()?.answer_immediately(queries, token)
    }

    /// `byte_count` is the size of `request` as the client sent it.
    pub fn submit_admin(
        &self,
        request: AdminRequest,
        creator: Option<latchdb_command::CreatorId>,
        byte_count: usize,
        sender: &ReplySender,
    ) -> Result<RequestId, CommandError> {
        let charged_bytes = byte_count + REQUEST_OVERHEAD_BYTES;
        self.submit_input(RequestKind::Admin, charged_bytes, sender, Delivery::default(), |id| {
            match (creator, &request) {
                (Some(creator), inner @ (AdminRequest::CreateWriter | AdminRequest::CreateSpanningWriter)) => {
                    Input::CreateBoundWriter { id, is_spanning: *inner == AdminRequest::CreateSpanningWriter, creator }
                }
                _ => Input::Admin { id, request },
            }
        })
    }

    /// Delivers `response` as if the engine had answered a request.
    pub fn send_admin_response(&self, response: AdminResponse, sender: &ReplySender) -> RequestId {
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let _ = sender.send((id, Completion::Admin(Ok(response)), None));
        id
    }

    /// Requests the status for a monitoring endpoint, which no budget may refuse. `StatusRequests` bounds these.
    pub fn request_status(&self, sender: ReplySender) {
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let input = Input::Admin { id, request: AdminRequest::GetStatus { include_digest: false } };
        let route = Route {
            sender,
            kind: RequestKind::Admin,
            charged_bytes: 0,
            submitted_at: Instant::now(),
            can_move_wait: false,
        };
        self.push_event(Event::Request { id, input, route });
    }

    /// Returns the number of requests that exceeded a budget.
    pub fn count_refused_requests(&self) -> u64 {
        self.budgets.iter().map(ByteBudget::get_refusal_count).sum()
    }

    /// Abandons queries. A request that the replica has already answered is ignored.
    pub fn cancel_requests(&self, ids: impl IntoIterator<Item = RequestId>) {
        self.mailbox.push_all(Some(Vec::from_iter(ids)).filter(|ids| !ids.is_empty()).map(Event::Cancel));
    }

    pub fn get_unanswered_bytes(&self, kind: RequestKind) -> usize {
        self.budgets[kind as usize].get_used_bytes()
    }

    fn submit_input(
        &self,
        kind: RequestKind,
        charged_bytes: usize,
        sender: &ReplySender,
        Delivery { can_fail_over, .. }: Delivery,
        build_input: impl FnOnce(RequestId) -> Input,
    ) -> Result<RequestId, CommandError> {
        if !self.budgets[kind as usize].try_acquire(charged_bytes) {
            let (name, limit) = (kind.get_name(), self.budgets[kind as usize].get_limit_bytes());
            let message = format!("unanswered requests of kind {name} exceed {limit} bytes at this replica");
            return Err(CommandError::new(ErrorCode::Overloaded, message).with_reason(ReasonCode::RequestBudget));
        }
        let id = self.next_request_id.fetch_add(1, Ordering::Relaxed);
        let (sender, can_move_wait) = (sender.clone(), can_fail_over && kind == RequestKind::WaitingQueries);
        let route = Route { sender, kind, charged_bytes, submitted_at: Instant::now(), can_move_wait };
        let input = build_input(id);
        let is_within_budget = matches!(
            &input,
            Input::Request { request: Request::Queries { queries, .. }, .. } if try_charge_queries(queries.get_count())
        );
        let event = Event::Request { id, input, route };
        // A sleeping engine has no work queued or due, so the caller evaluates no other request.
        if is_within_budget
            && self.mailbox.is_consumer_asleep()
            && let Some(mut driver) = self.driver.get().and_then(CallerLock::try_lock)
        {
            driver.run_query_turn(event);
        } else {
            self.push_event(event);
        }
        Ok(id)
    }

    /// Stands in for the engine thread in a test.
    #[cfg(test)]
    pub fn take_events(&self) -> Vec<Event> {
        let mut events = Vec::new();
        self.mailbox.take_all(&mut events, std::time::Duration::ZERO);
        events
    }
}

#[cfg(test)]
mod tests {
    use latchdb_command::{Condition, Path, Query, QueryPacker, Threshold};

    use super::*;

    #[test]
    fn charges_a_wait_for_the_watch_of_each_threshold() {
        let threshold = Condition::Threshold { key: b"wins:1", path: Path::ROOT, threshold: Threshold::AtLeast(1) };
        let get_charged_bytes = |condition: Condition<'_>, wait_ms| {
            let mut packer = QueryPacker::default();
            packer.push(&Query::Condition(condition)).unwrap();
            RequestKind::classify_request(&Request::Queries { queries: packer.finish(), after: None, wait_ms }).1
        };
        assert_eq!(get_charged_bytes(threshold.clone(), 1), get_charged_bytes(threshold.clone(), 0));
        let any = Condition::AnyOf(vec![threshold; MAX_CONDITION_THRESHOLDS]);
        assert!(get_charged_bytes(any.clone(), 1) >= get_charged_bytes(any, 0) + 64 * MAX_CONDITION_THRESHOLDS);
    }
}
