//! The inputs and outputs of a replica.

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, AdminResponse, MemberDefinition};
use latchdb_command::{CommandError, CreatorId, PackedUpdates, ReplicaId, Request, StreamId, Timestamp, UpdateTokens};
use latchdb_replication::{Lane, Message, Micros};

use crate::persistence::disk::{CheckpointCommand, DiskEvent, LogCommand};
use crate::updates::compact_response::CompactResponse;

/// Chosen by the driver, and unique among its unanswered requests.
pub type RequestId = u64;

/// What a client's connection knows about a request of updates.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct UpdateContext {
    /// Under overload, each ID gets an equal share of the statistics. Requests without a connection of their own have 0.
    pub connection_id: u64,
    /// Whether they have spent a timeout behind earlier commands of their connection, which waited for seals. Those to a
    /// closed key get `NOT_FINAL` at once if its seals are stalled, so
    /// that the timeouts of a pipeline do not add up.
    pub is_overdue: bool,
    /// How long they were held behind earlier commands of their connection, which shortens their timeout.
    pub delay: Micros,
    /// An update that finishes a key ranks it after the finishers that its token covers.
    pub tokens: UpdateTokens,
    /// Earlier updates of their connection that have had a retryable error. Each blocks the `SEAL` of its key, unless
    /// `Store::is_update_settled` holds.
    pub failed_updates: Vec<PackedUpdates>,
    /// Whether their connection holds later finishers until the response, or until `Output::RacesResolved`.
    pub needs_race_report: bool,
    /// Set if earlier updates of their connection are in flight. A finisher of a race that this schema lacks is refused.
    pub connection_schema: Option<latchdb_store::ConnectionSchema>,
    /// The access tokens that may write a keyspace which that of the request may not. It must not use up their writers' dots.
    pub denied_creators: Option<Arc<[CreatorId]>>,
}

pub enum Input {
    Request {
        id: RequestId,
        request: Request,
    },
    Admin {
        id: RequestId,
        request: AdminRequest,
    },
    /// `CreateWriter`, or with `is_spanning` `CreateSpanningWriter`, from a client with an access token.
    CreateBoundWriter {
        id: RequestId,
        is_spanning: bool,
        creator: CreatorId,
    },
    /// A `Request::Updates` whose `context` is not the default.
    UpdatesWithContext {
        id: RequestId,
        updates: PackedUpdates,
        context: UpdateContext,
    },
    /// The client of a waiting query has disconnected. The request gets no response.
    CancelRequest {
        id: RequestId,
    },
    /// The client of a waiting query would be better served by another replica. The request gets its response soon.
    ShortenWait {
        id: RequestId,
    },
    /// The queries of a request were received `delay` before it was submitted, which counts toward the wait for their token.
    BackdateQueries {
        id: RequestId,
        delay: Micros,
    },
    /// A message from an authenticated peer. Messages may be lost, duplicated and reordered.
    Message {
        source: ReplicaId,
        message: Bytes,
    },
    /// A message of `byte_count` bytes that `FrameRouter::route_message` has decoded.
    RoutedMessage {
        source: ReplicaId,
        message: Box<Message>,
        byte_count: usize,
    },
    /// A connection to `peer` was reset or refused. It only speeds up failure detection.
    PeerDisconnected {
        peer: ReplicaId,
    },
    /// The removed member `peer` has connected, and has reported that it accepts updates.
    RemovedPeerAcceptsUpdates {
        peer: ReplicaId,
    },
    /// `peer` has rejected a connection because this replica is removed, and waits for its last report.
    RemovalAnnounced {
        peer: ReplicaId,
    },
    /// The result of a `RemovalAnnounced` at the removed member `peer`.
    RemovedPeerReport {
        peer: ReplicaId,
        last_updates: Vec<(StreamId, Timestamp)>,
    },
    /// `peer` has an empty or old disk, and its catalog of this `version` lacks this replica.
    CatalogRequested {
        peer: ReplicaId,
        version: u32,
    },
    /// The result of a `CatalogRequested` at a replica of this cluster that is not in the catalog here, or cannot be dialed.
    UnknownPeerCatalog {
        message: Bytes,
    },
    /// The result of an `Output::ShardRequest`.
    ShardResponse {
        id: u64,
        response: Box<Result<AdminResponse, CommandError>>,
    },
    Disk(DiskEvent),
    /// Hand over all streams that a peer can take, then output `ShutdownReady`.
    BeginShutdown,
}

pub enum Output {
    Response {
        id: RequestId,
        response: CompactResponse,
    },
    AdminResponse {
        id: RequestId,
        response: Result<AdminResponse, CommandError>,
    },
    /// No update of request `id` can still finish a key in a race, although its response may take longer.
    RacesResolved {
        id: RequestId,
    },
    /// The transport drops the message if a destination is unreachable or its queue is full.
    Send {
        destinations: Vec<ReplicaId>,
        lane: Lane,
        message: Bytes,
    },
    /// For any replica of another shard. It may be lost, and so may its `Input::ShardResponse`.
    ShardRequest {
        id: u64,
        shard: usize,
        request: Box<AdminRequest>,
    },
    /// For the `LogWorker`, in order.
    Log(LogCommand),
    /// For the `CheckpointWorker`, in order.
    Checkpoint(CheckpointCommand),
    /// The members indexed by `ReplicaId`, with `None` for removed ones. It is the first output after a start.
    Members(Vec<Option<MemberDefinition>>),
    ShutdownReady,
}
