//! A short run of a whole cluster, recorded from the view of replica 0. Replaying a prefix puts a new replica into the
//! state in which the next recorded message is meaningful.

use std::collections::VecDeque;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use latchdb_command::admin::{AdminRequest, MemberDefinition};
use latchdb_command::{ClusterId, ReplicaId, Request};
use latchdb_disk::{DataDirectory, MemoryFileSystem};
use latchdb_replica::{
    CheckpointWorker, Genesis, Input, LogWorker, Micros, Output, Replica, ReplicationSettings, Settings, StartError,
    StartOptions, derive_owner,
};

use crate::samples::{QUERIES, REGIONS, SCHEMA, UPDATES, pack_commands};

const CLUSTER_ID: ClusterId = ClusterId(11);
const REGION_SIZE: u16 = 3;
pub(crate) const REPLICA_COUNT: u16 = REGION_SIZE * REGIONS.len() as u16;
const TICK: Micros = 100_000;
const TICK_COUNT: u64 = 64;

#[derive(Clone)]
pub(crate) enum Step {
    AdvanceTime(Micros),
    Message { source: ReplicaId, message: Bytes },
    Request(Request),
    Admin(AdminRequest),
}

/// A replica whose disk commands complete at once.
pub(crate) struct Process {
    pub replica: Replica,
    log: LogWorker,
    checkpoint: CheckpointWorker,
    now: Micros,
    step_count: u64,
}

fn describe_member(index: u16) -> MemberDefinition {
    MemberDefinition {
        name: format!("replica-{index}"),
        region: REGIONS[usize::from(index / REGION_SIZE)].to_owned(),
        failure_group: format!("group-{index}"),
        peer_address: String::new(),
    }
}

fn build_genesis() -> Genesis {
    let members = (0..REPLICA_COUNT).map(describe_member).collect();
    Genesis { cluster_id: CLUSTER_ID, event_seed: 22, members, schema: SCHEMA.to_owned(), shard: None }
}

pub(crate) fn create_disk(index: u16) -> Arc<MemoryFileSystem> {
    Arc::new(MemoryFileSystem::new(index.into()))
}

pub(crate) fn open_data_directory(index: u16, disk: Arc<MemoryFileSystem>) -> Arc<DataDirectory> {
    Arc::new(DataDirectory::open(disk, &derive_owner(&build_genesis(), &describe_member(index).name)).unwrap().0)
}

impl Process {
    pub fn start(index: u16, disk: Arc<MemoryFileSystem>) -> Result<Process, StartError> {
        // No delay within a tick, and limits at which a short partition ends in a state delta.
        let replication = ReplicationSettings {
            broadcast_tick_us: Some(0),
            wide_area_tick_us: Some(0),
            batch_interval_us: Some(0),
            failure_timeout_ms: 300,
            cache_bytes_per_region: 2048,
            state_delta_threshold_bytes: Some(256),
            ..ReplicationSettings::default()
        };
        let options = StartOptions {
            genesis: build_genesis(),
            name: describe_member(index).name,
            join_catalog: Vec::new(),
            is_initial_member: true,
            settings: Settings { checkpoint_interval_ms: 500, replication, ..Settings::default() },
            seed: [index as u8; 32],
            wall_clock: 1 << 20,
        };
        let (replica, log, checkpoint) = Replica::start(options, disk, 0)?;
        Ok(Process { replica, log, checkpoint, now: 0, step_count: 0 })
    }

    /// Returns the messages that the replica sends, with their destinations.
    pub fn execute_step(&mut self, step: Step) -> Vec<(ReplicaId, Bytes)> {
        self.step_count += 1;
        let mut inputs = Vec::new();
        match step {
            Step::AdvanceTime(duration) => self.now += duration,
            Step::Message { source, message } => inputs.push(Input::Message { source, message }),
            Step::Request(request) => inputs.push(Input::Request { id: self.step_count, request }),
            Step::Admin(request) => inputs.push(Input::Admin { id: self.step_count, request }),
        }
        let mut messages = Vec::new();
        loop {
            self.now += 1;
            inputs.drain(..).for_each(|input| self.replica.handle_input(self.now, input));
            self.replica.run_turn(self.now);
            while let Some(output) = self.replica.poll_output() {
                match output {
                    Output::Send { destinations, message, .. } => {
                        messages.extend(destinations.into_iter().map(|destination| (destination, message.clone())))
                    }
                    Output::Log(command) => inputs.push(Input::Disk(self.log.execute(vec![command]))),
                    Output::Checkpoint(command) => inputs.push(Input::Disk(self.checkpoint.execute(command))),
                    _ => {}
                }
            }
            if inputs.is_empty() {
                return messages;
            }
        }
    }

    /// Reads every key, and lets each kind of timer expire.
    pub fn exercise_state(&mut self) {
        static QUERY: LazyLock<Request> =
            LazyLock::new(|| Request::Queries { queries: pack_commands(&QUERIES).1, after: None, wait_ms: 0 });
        self.execute_step(Step::Request(QUERY.clone()));
        for duration in [TICK, 3 * TICK, 20 * TICK] {
            self.execute_step(Step::AdvanceTime(duration));
        }
        self.replica.get_status(None);
    }
}

/// A message that some replica received when replica 0 had executed `step_count` steps.
pub(crate) struct Delivery {
    pub step_count: usize,
    pub source: ReplicaId,
    pub destination: ReplicaId,
    pub message: Bytes,
}

pub(crate) struct Recording {
    pub steps: Vec<Step>,
    pub deliveries: Vec<Delivery>,
    /// The disk of replica 0 at the end.
    pub disk: Arc<MemoryFileSystem>,
}

pub(crate) static RECORDING: LazyLock<Recording> = LazyLock::new(record_cluster);

/// Returns the requests that are due in `tick`, with the index of the replica that receives each.
fn list_requests(tick: u64) -> Vec<(u16, Step)> {
    let build_updates = |commands: &[&str]| Step::Request(Request::Updates(pack_commands(commands).0));
    let build_members = |count| (0..count).map(move |number| format!("SADD friends:{tick} member-{number}"));
    match tick {
        4 => vec![(1, build_updates(&UPDATES[..8]))],
        5 => vec![(3, build_updates(&UPDATES[8..10]))],
        9 => (REGION_SIZE..REPLICA_COUNT).map(|index| (index, build_updates(&UPDATES[8..]))).collect(),
        10 => vec![(0, build_updates(&UPDATES))],
        20 => vec![(4, Step::Admin(AdminRequest::SealKeyspace { keyspace: "matches".into() }))],
        21 => vec![(4, build_updates(&["RULE rounds:1 0 forfeit"]))],
        43 => vec![(
            4,
            Step::Admin(AdminRequest::ApplySchema { schema: "keyspaces.later.type = 'max'".into(), backfill: None }),
        )],
        12..=14 | 23..=25 => {
            let updates = pack_commands(&build_members(40).collect::<Vec<_>>()).0;
            vec![(4, Step::Request(Request::Updates(updates)))]
        }
        _ => Vec::new(),
    }
}

/// Partitions the regions, then isolates replica 0 until it needs a state delta, then replica 2 during a schema change.
fn is_connected(tick: u64, source: u16, destination: u16) -> bool {
    match tick {
        11..=17 => source / REGION_SIZE == destination / REGION_SIZE,
        22..=27 => source != 0 && destination != 0,
        42..=56 => source != 2 && destination != 2,
        _ => true,
    }
}

fn record_cluster() -> Recording {
    let disks: Vec<_> = (0..REPLICA_COUNT).map(create_disk).collect();
    let mut processes: Vec<_> =
        (0..).zip(&disks).map(|(index, disk)| Process::start(index, disk.clone()).unwrap()).collect();
    let (mut steps, mut deliveries) = (Vec::new(), Vec::new());
    for tick in 0..TICK_COUNT {
        let advance_clock = |(index, process): (u16, &Process)| {
            (index, Step::AdvanceTime(((tick + 1) * TICK).saturating_sub(process.now)))
        };
        let mut queue: VecDeque<_> = (0..).zip(&processes).map(advance_clock).chain(list_requests(tick)).collect();
        while let Some((index, step)) = queue.pop_front() {
            if let Step::Message { source, message } = step.clone() {
                deliveries.push(Delivery { step_count: steps.len(), source, destination: ReplicaId(index), message });
            }
            if index == 0 {
                steps.push(step.clone());
            }
            for (destination, message) in processes[usize::from(index)].execute_step(step) {
                if is_connected(tick, index, destination.0) {
                    queue.push_back((destination.0, Step::Message { source: ReplicaId(index), message }));
                }
            }
        }
    }
    Recording { steps, deliveries, disk: disks[0].clone() }
}
