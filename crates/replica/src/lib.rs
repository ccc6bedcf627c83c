//! One replica as a deterministic state machine: replication, store and requests.
//!
//! The driver (the server or the simulator) repeats: `handle_input` for every available input, `run_turn`,
//! `poll_output` until `None`, then wait for an input or for `get_next_deadline`.
#![allow(unused_variables, dead_code)]

use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, AdminResponse, MemberDefinition};
use latchdb_command::{ClusterId, CommandError, ReplicaId, Request, Response};
use latchdb_storage::FileSystem;
use serde::{Deserialize, Serialize};

/// Microseconds on a monotonic clock with an arbitrary origin.
pub type Micros = u64;

/// Chosen by the driver; unique among its unanswered requests, and below 2^63.
pub type RequestId = u64;

/// The maximum size of a peer message.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// What initialization fixes for a cluster. Every replica starts from the same value; later changes are replicated.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub cluster_id: ClusterId,
    /// Seeds event hashes and feed event IDs. A restored cluster keeps it.
    pub event_seed: u64,
    /// The index of a member is its `ReplicaId`.
    pub members: Vec<MemberDefinition>,
    /// The initial schema as TOML.
    pub schema: String,
}

/// Limits and intervals. `Default` gives the production values.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Settings {
    /// Near this size of the store, updates that allocate are refused.
    pub memory_limit_bytes: Option<u64>,
}

pub struct StartOptions {
    pub genesis: Genesis,
    pub name: String,
    /// The encoded catalog at the time when this replica was added. Empty for an initial member.
    pub join_catalog: Vec<u8>,
    pub settings: Settings,
    /// Fresh entropy for every process start.
    pub seed: [u8; 32],
    /// Microseconds since the Unix epoch. It only initializes the hybrid logical clock.
    pub wall_clock: u64,
}

/// Each pair of replicas has one connection per lane and direction, so that repair cannot delay commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Mirroring, probes and closing.
    Control,
    /// Committed batches and gossip.
    Broadcast,
    /// Fetched batches and state delta chunks.
    Repair,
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
    /// The client of a waiting query has disconnected. The request gets no response.
    CancelRequest {
        id: RequestId,
    },
    /// A message from an authenticated peer. Messages may be lost, duplicated and reordered.
    Message {
        source: ReplicaId,
        message: Bytes,
    },
    /// A connection to `peer` was reset or refused. It only speeds up failure detection.
    PeerDisconnected {
        peer: ReplicaId,
    },
    Disk(DiskEvent),
    /// Hand over all streams, then output `ShutdownReady`.
    BeginShutdown,
}

pub enum Output {
    Response {
        id: RequestId,
        response: Response,
    },
    AdminResponse {
        id: RequestId,
        response: Result<AdminResponse, CommandError>,
    },
    /// The transport drops the message if a destination is unreachable or its queue is full.
    Send {
        destinations: Vec<ReplicaId>,
        lane: Lane,
        message: Bytes,
    },
    /// For the `LogWorker`, in order.
    Log(LogCommand),
    /// For the `CheckpointWorker`, in order.
    Checkpoint(CheckpointCommand),
    /// The members indexed by `ReplicaId`, with `None` for removed ones. It is the first output after a start.
    Members(Vec<Option<MemberDefinition>>),
    ShutdownReady,
}

pub struct LogCommand {}
pub struct CheckpointCommand {}
pub struct DiskEvent {}

/// Executes log commands with blocking I/O.
pub struct LogWorker {}

impl LogWorker {
    /// Executes all `commands` with one sync. Pass every queued command, for group commit.
    pub fn execute(&mut self, commands: Vec<LogCommand>) -> DiskEvent {
        todo!()
    }
}

/// Executes checkpoint commands with blocking I/O.
pub struct CheckpointWorker {}

impl CheckpointWorker {
    pub fn execute(&mut self, command: CheckpointCommand) -> DiskEvent {
        todo!()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(String);

/// Marks an empty data directory as allowed to vote on the genesis stream of its region. Call it only when a cluster or
/// a region is created. A replica whose directory was wiped starts without the mark.
pub fn initialize_data_directory(
    file_system: Arc<dyn FileSystem>,
    cluster_id: ClusterId,
    name: &str,
) -> Result<(), StartError> {
    todo!()
}

/// Checks the members and the schema of `genesis`.
pub fn validate_genesis(genesis: &Genesis) -> Result<(), StartError> {
    todo!()
}

pub struct Replica {}

impl Replica {
    /// Loads the checkpoint and the log with blocking I/O.
    pub fn start(
        options: StartOptions,
        file_system: Arc<dyn FileSystem>,
        now: Micros,
    ) -> Result<(Replica, LogWorker, CheckpointWorker), StartError> {
        todo!()
    }

    pub fn get_id(&self) -> ReplicaId {
        todo!()
    }

    pub fn handle_input(&mut self, now: Micros, input: Input) {
        todo!()
    }

    /// Runs timers and about a millisecond of queued work at most.
    pub fn run_turn(&mut self, now: Micros) {
        todo!()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        todo!()
    }

    /// Returns when `run_turn` is next due. It is not in the future while work remains.
    pub fn get_next_deadline(&self) -> Micros {
        todo!()
    }
}
