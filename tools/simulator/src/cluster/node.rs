//! One simulated machine: its disk, and the replica process that runs on it.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, MemberDefinition};
use latchdb_disk::MemoryFileSystem;
use latchdb_replica::{CheckpointCommand, CheckpointWorker, ColdJob, Input, LogCommand, LogWorker, Replica, RequestId};

use super::cold_damage::ColdDamage;
use super::{NodeIndex, ProcessorUsage};
use crate::durability::{DiskContents, DiskLoss};
use crate::invariants::ProcessView;
use crate::time::{Clock, Micros};

pub struct Node {
    pub definition: MemberDefinition,
    pub region: usize,
    /// Selects the delays of its links. It equals `region` in a cluster without spanning members.
    pub site: usize,
    /// What `StartOptions::join_catalog` gets.
    pub join_catalog: Vec<u8>,
    /// What `StartOptions::is_initial_member` gets. A process that sees its region start clears it.
    pub is_initial_member: bool,
    pub disk: Arc<MemoryFileSystem>,
    /// What is durable on `disk`.
    pub contents: DiskContents,
    pub disk_losses: Vec<DiskLoss>,
    pub cold_damage: Vec<ColdDamage>,
    /// The longest time that one write and sync takes.
    pub max_disk_latency: Micros,
    /// Counts process starts. An event for an earlier process is dropped.
    pub start_count: u32,
    pub process: Option<Box<Process>>,
    /// The last messages that arrived, each with its source.
    pub recent_messages: VecDeque<(NodeIndex, Bytes)>,
    /// Whether peers get a connection reset while no process runs, as opposed to silence.
    pub is_host_up: bool,
    /// Whether the node has left the cluster for good.
    pub is_lost: bool,
    /// Whether an operator has tried to remove the node, so that its process may refuse to start.
    pub is_removal_requested: bool,
    /// Whether `replica remove` has succeeded.
    pub is_removed: bool,
}

impl Node {
    /// Returns `contents`, unless the disk no longer belongs to the cluster.
    pub fn get_counted_contents(&self) -> Option<&DiskContents> {
        (!self.is_lost && !self.is_removed).then_some(&self.contents)
    }
}

/// A replica with the threads that the server would give it.
pub struct Process {
    pub replica: Replica,
    pub clock: Clock,
    /// The time of the next scheduled turn.
    pub wake_time: Micros,
    /// The number of consecutive turns that had no input and asked for another turn at once.
    pub busy_turn_count: u32,
    /// Inputs that arrive during a pause, and `None` while the process runs.
    pub paused_inputs: Option<Vec<Input>>,
    /// The reading of `clock` when the last pause began.
    pub paused_at: Micros,
    pub is_shutting_down: bool,
    /// The last `Output::Members`, whose addresses the server would dial.
    pub members: Vec<Option<MemberDefinition>>,

    pub log_worker: LogWorker,
    pub log_queue: Vec<LogCommand>,
    pub is_log_busy: bool,
    pub checkpoint_worker: CheckpointWorker,
    pub checkpoint_queue: VecDeque<CheckpointCommand>,
    pub is_checkpoint_busy: bool,
    /// The ID, the shard and the content of each `Output::ShardRequest` that no script has taken.
    pub shard_requests: Vec<(u64, usize, AdminRequest)>,
    /// Each has one scheduled event, which executes any of them.
    pub cold_jobs: Vec<ColdJob>,

    /// The unanswered requests, each with the reading of `clock` by which it must be answered.
    pub request_deadlines: BTreeMap<RequestId, Micros>,
    pub view: ProcessView,
    pub usage: ProcessorUsage,
}

impl Process {
    pub fn new(started: (Replica, LogWorker, CheckpointWorker), clock: Clock) -> Process {
        let (replica, log_worker, checkpoint_worker) = started;
        Process {
            view: ProcessView::new(&replica),
            replica,
            clock,
            wake_time: Micros::MAX,
            busy_turn_count: 0,
            paused_inputs: None,
            paused_at: 0,
            is_shutting_down: false,
            members: Vec::new(),
            log_worker,
            log_queue: Vec::new(),
            is_log_busy: false,
            checkpoint_worker,
            checkpoint_queue: VecDeque::new(),
            is_checkpoint_busy: false,
            shard_requests: Vec::new(),
            cold_jobs: Vec::new(),
            request_deadlines: BTreeMap::new(),
            usage: ProcessorUsage::default(),
        }
    }

    /// Excuses the unanswered requests for `duration`, in which the process could not run.
    pub fn extend_request_deadlines(&mut self, duration: Micros) {
        self.request_deadlines.values_mut().for_each(|deadline| *deadline += duration);
    }
}
