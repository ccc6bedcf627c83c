//! Messages between replicas. Any of them may be lost, duplicated or reordered.

use latchdb_command::{Frontier, ReplicaId, StreamId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::clock::Micros;
use crate::entry::{Batch, Close, Descriptor, Entry, Holder};
use crate::fitness::Fitness;

/// Each pair of replicas has one connection per lane and direction, so that repair cannot delay commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Lane {
    /// Mirroring, probes, gossip and closing. Also frames to relays, because probes keep these connections open, and
    /// opening one to another region would delay a frame by a round trip.
    Control,
    /// Committed batches within a region.
    Broadcast,
    /// Fetched batches and state delta chunks.
    Repair,
}

/// Orders the attempts to close a stream. Round 0 is below every real ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ballot {
    pub round: u64,
    pub proposer: Holder,
}

/// A proposed `Close`, with the batches below its length that may be on one disk only.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseValue {
    pub close: Close,
    pub tail: Vec<Batch>,
}

/// An acceptor's reply to `Prepare`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Promise {
    pub stream: StreamId,
    pub ballot: Ballot,
    /// Whether the acceptor has not restarted since the stream opened, so that it cannot have forgotten anything.
    pub is_certain: bool,
    pub length: u64,
    /// The stored batches that the acceptor does not know to be committed. In a forced close, also those beyond a gap
    /// that another acceptor may fill.
    pub tail: Vec<Batch>,
    pub accepted: Option<(Ballot, CloseValue)>,
}

/// What a replica reports about itself in reply to a probe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerStatus {
    pub incarnation: u64,
    /// The replica appends to none of its streams of a lower generation.
    pub active_generation: u64,
    /// Whether its log works.
    pub can_vote: bool,
    /// Whether it accepts new streams to mirror.
    pub can_mirror: bool,
    pub is_leaving: bool,
    /// Whether it cannot apply batches as fast as the cluster commits them.
    pub is_backlogged: bool,
    /// A moving average of the upper quartile of its round trips within its region.
    pub round_trip_us: u32,
    pub fitness: Fitness,
}

/// The role in which a replica receives the batches of its region on their way out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GatherStage {
    Collector,
    Hub,
}

/// Tells the forwarders which of them send a hub's frame to the other regions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayDuty {
    /// Indexed by the rank of the copy.
    pub senders: Vec<ReplicaId>,
    /// Selects one of a sender's relays in each region, modulo their number.
    pub relay_index: u8,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gossip {
    pub frontier: Frontier,
    pub region_bytes: Vec<u64>,
    pub removed: Vec<ReplicaId>,
    /// Whether an entry waits for a retired stream. It asks for gossip in return, which names such streams too.
    pub is_blocked: bool,
    /// Asks for gossip in return, with `reply_to` set to this incarnation of the sender.
    pub reply_request: Option<u64>,
    pub reply_to: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    Probe {
        incarnation: u64,
        sent_at: Micros,
    },
    ProbeReply {
        incarnation: u64,
        sent_at: Micros,
        status: PeerStatus,
    },

    /// From an origin to each holder, itself included.
    Append {
        descriptor: Descriptor,
        committed: u64,
        batch: Batch,
    },
    /// The holder has on disk every batch up to `sequence` that was not committed without it.
    Appended {
        stream: StreamId,
        sequence: u64,
    },
    /// The holder, whose process is `incarnation`, stores no more batches of `stream`.
    Fenced {
        stream: StreamId,
        incarnation: u64,
    },

    /// Committed entries for a peer in the same region. `commit` stands for batches that the peer mirrors.
    Frame {
        #[serde(with = "crate::entry_list")]
        entries: Vec<Entry>,
        commit: Option<(StreamId, u64)>,
    },
    /// Committed batches of this region, on their way to the hub of `route`.
    Gather {
        #[serde(with = "crate::entry_list")]
        entries: Vec<Entry>,
        stage: GatherStage,
        route: u8,
    },
    /// Committed entries for a forwarder in the region's grid, which sends them down its column.
    Forward {
        #[serde(with = "crate::entry_list")]
        entries: Vec<Entry>,
        duty: RelayDuty,
    },
    /// Committed entries for a relay, which fans them out in its region after a delay that grows with `rank`.
    Relay {
        #[serde(with = "crate::entry_list")]
        entries: Vec<Entry>,
        rank: u8,
    },

    /// With a non-empty `removed`, every member of the cluster is an acceptor. `is_last_vote` says that the two other
    /// holders have logged their votes, so that a holder whose log has failed may vote from memory.
    Prepare {
        descriptor: Descriptor,
        ballot: Ballot,
        removed: Vec<ReplicaId>,
        is_last_vote: bool,
    },
    Promise(Box<Promise>),
    Accept {
        ballot: Ballot,
        value: Box<CloseValue>,
        is_last_vote: bool,
    },
    Accepted {
        stream: StreamId,
        ballot: Ballot,
        is_certain: bool,
    },
    Rejected {
        stream: StreamId,
        promised: Ballot,
    },

    /// Asks the origin of a counted stream to admit `descriptor`. `watermarks` are the sender's, by scope.
    RequestAdmission {
        descriptor: Descriptor,
        watermarks: [Timestamp; 2],
    },

    Gossip(Box<Gossip>),
    /// `committed` is the number of batches that the sender knows to be committed.
    Fetch {
        stream: StreamId,
        first: u64,
        last: u64,
        committed: u64,
        max_bytes: u32,
    },
    /// Consecutive entries from `first` on. `applied` is the number of batches that the sender has applied; if it is at
    /// least `first` and there are no entries, the sender no longer has them.
    Fetched {
        stream: StreamId,
        first: u64,
        #[serde(with = "crate::entry_list")]
        entries: Vec<Entry>,
        applied: u64,
        descriptor: Option<Descriptor>,
    },

    /// With `is_urgent`, the sender's log is filling up, and the receiver checkpoints soon.
    QueryCheckpoint {
        round: u64,
        is_urgent: bool,
    },
    /// The frontier of the sender's checkpoint, over the streams of its region.
    ReportCheckpoint {
        round: u64,
        frontier: Frontier,
    },
}

impl Message {
    pub fn get_lane(&self) -> Lane {
        match self {
            Message::Frame { .. } | Message::Forward { .. } | Message::Gather { .. } => Lane::Broadcast,
            Message::Fetched { .. } => Lane::Repair,
            _ => Lane::Control,
        }
    }
}
