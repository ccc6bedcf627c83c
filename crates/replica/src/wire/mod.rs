//! The encoding of peer messages. The transport adds framing and checksums.
//!
//! No file stores a type of this module. `docs/compatibility.md` has the rules for changing one.

pub(crate) mod encoding;
pub(crate) mod frame_router;
pub(crate) mod version;

use bytes::Bytes;
use latchdb_command::{CommandError, CreatorId, Frontier, ReplicaId, StreamId, Timestamp, WriterId};
use latchdb_replication::{Lane, Message, Micros};
use latchdb_state_transfer::DeltaMessage;
use latchdb_stream::{Batch, Descriptor, Holder, LogId};
use serde::{Deserialize, Serialize};

use crate::catalog::EncodedChange;
use crate::catalog::operations::ClockQuery;
use crate::membership::fences::Fence;
use crate::membership::leaver_poll::LeaverReport;
use crate::membership::tie_pledges::{HeldTiePledge, TiePledgeRequest};
use crate::recovery::disk_losses::{PeerLog, UnverifiedLoss};
use crate::recovery::file_copy::FileMessage;
use crate::recovery::partial_digest_check::{PartialDigestQuery, PartialDigestReport};
use crate::recovery::sample_check::SampleQuery;
use crate::updates::deadlines::Timeouts;
use crate::updates::open_requests::RequestKind;
use crate::wire::encoding::encode_with_prefix;

/// The maximum size of a peer message.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// The first byte of the body of these `PeerMessage` variants.
const REPLICATION_TAG: u8 = 0;
const REQUEST_CATALOG_TAG: u8 = 1;
const CATALOG_TAG: u8 = 2;

/// It has the same encoding in every wire version.
#[derive(Serialize, Deserialize)]
pub(crate) struct MessageHeader<'a> {
    /// The version of the body.
    pub wire_version: u16,
    /// A receiver handles the message only once it has this version, and therefore knows every replica and keyspace
    /// that the message can name.
    pub catalog_version: u32,
    /// The sender's `StreamTable::get_history_ids`. A receiver with another history drops the message.
    pub history_ids: &'a [u8],
}

/// A message whose body is not decoded yet.
pub(crate) struct Envelope<'a> {
    pub header: MessageHeader<'a>,
    body: Bytes,
}

impl Envelope<'_> {
    pub fn decode(encoded: &Bytes) -> postcard::Result<Envelope<'_>> {
        let (header, body) = postcard::take_from_bytes(encoded)?;
        Ok(Envelope { header, body: encoded.slice_ref(body) })
    }

    pub fn is_catalog(&self) -> bool {
        self.body.starts_with(&[CATALOG_TAG])
    }

    pub fn is_versioned(&self) -> bool {
        is_versioned(&self.body)
    }

    /// The caller checks that `header.wire_version` is supported.
    pub fn decode_body(&self) -> postcard::Result<PeerMessage> {
        #[cfg(feature = "test-wire-versions")]
        if self.header.wire_version > crate::WireVersions::SUPPORTED.newest && self.is_versioned() {
            let mut body = self.body.to_vec();
            crate::wire::version::convert_test_body(self.header.wire_version, &mut body);
            return PeerMessage::decode_body(&body.into());
        }
        PeerMessage::decode_body(&self.body)
    }
}

/// Whether `encoded` is a peer message with changes of the catalog.
pub fn is_catalog_message(encoded: &Bytes) -> bool {
    Envelope::decode(encoded).is_ok_and(|envelope| envelope.is_catalog())
}

/// Returns the contents of `encoded` if it is the last report of a removed replica.
pub fn decode_last_updates(encoded: &Bytes) -> Option<Vec<(StreamId, Timestamp)>> {
    match Envelope::decode(encoded).and_then(|envelope| envelope.decode_body()) {
        Ok(PeerMessage::ReportLastUpdates(last_updates)) => Some(last_updates),
        _ => None,
    }
}

/// The catalog exchange is the same in every wire version, so a replica of any age can learn which one is active.
fn is_versioned(body: &[u8]) -> bool {
    !matches!(body, [REQUEST_CATALOG_TAG | CATALOG_TAG, ..])
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum PeerMessage {
    Replication(Message),
    RequestCatalog,
    /// The changes after `previous_version`, which the requester had.
    Catalog {
        previous_version: u32,
        changes: Vec<EncodedChange>,
    },
    /// No supported wire version sends it. It keeps the positions of the later variants.
    Forward(ForwardedRequest),
    /// `frontier` covers the acknowledged updates.
    ForwardReply {
        issuer: u64,
        id: u64,
        failures: Vec<(u32, CommandError)>,
        frontier: Frontier,
    },
    /// A learner's `WRITER` request.
    RequestWriter {
        id: u64,
    },
    Writer {
        id: u64,
        result: Result<WriterId, CommandError>,
    },
    /// No supported wire version sends it. It keeps the positions of the later variants.
    Delta(DeltaMessage),
    BackupLog(LogMessage),
    /// The digest of a replica that is idle at the frontier and catalog version that `position_hash` stands for.
    ReportDigest {
        position_hash: u128,
        digest: u128,
    },
    /// Asks for a `Report`, after the receiver has removed the members `removed`.
    RequestReport {
        id: u64,
        removed: Vec<ReplicaId>,
    },
    Report {
        id: u64,
        report: PeerReport,
    },
    /// The removal of these replicas has left two copies of every update.
    ConfirmRemoval(Vec<ReplicaId>),
    /// Asks for a `ReportStreams`, after the receiver has synced its catalog and passes `old_event_check`.
    RequestStreams {
        id: u64,
        old_event_check: Option<OldEventCheck>,
    },
    /// No supported wire version sends it. It keeps the positions of the later variants.
    ReportStreams {
        id: u64,
        report: StreamReport,
    },
    /// Asks the receiver to send a `RequestStreams` to `destinations`.
    RelayStreamRequest {
        id: u64,
        old_event_check: Option<OldEventCheck>,
        destinations: Vec<ReplicaId>,
    },
    /// The `ReportStreams` of one of those destinations.
    RelayedStreamReport {
        id: u64,
        reporter: ReplicaId,
        report: StreamReport,
        pairs: PairReport,
    },
    /// Open streams whose logs two holders have lost.
    ReportUnclosedLosses(Vec<StreamId>),
    /// Asks whether the receiver's log is an older copy than that of its earlier process `incarnation`.
    QueryProcess {
        incarnation: u64,
    },
    ReportProcess {
        incarnation: u64,
        is_rolled_back: bool,
    },
    ReportStreams2 {
        id: u64,
        report: StreamReport,
        pairs: PairReport,
    },
    /// Asks whether the receiver has had a `ConfirmRemoval` of this replica.
    QueryRemoval(ReplicaId),
    ReportRemoval {
        removed: ReplicaId,
        is_confirmed: bool,
    },
    /// No supported wire version sends it. It keeps the positions of the later variants.
    ForwardWithTokens {
        request: ForwardedRequest,
        tokens: Bytes,
        token_timeout: Micros,
    },
    DeltaWithTimestamp {
        message: DeltaMessage,
        /// No update in the sender's store has a greater timestamp. The receiver may log claims for the keys of a chunk before
        /// it adopts their streams, so it advances its clock first.
        max_timestamp: Timestamp,
    },
    /// Asks whether the receiver has copied `log` from one of `processes`.
    QueryCopy {
        log: PeerLog,
        processes: Vec<Holder>,
    },
    ReportCopy {
        log: PeerLog,
        is_copied: bool,
    },
    VerifySamples(SampleQuery),
    /// Has `Store::verify_sample` of each sample of the query.
    ReportSampleVerdicts {
        round_id: u64,
        verdicts: Vec<Option<bool>>,
    },
    ForwardWithTimeouts {
        request: ForwardedRequest,
        /// Encoded `UpdateTokens`.
        tokens: Option<Bytes>,
        /// How much longer the updates may wait for `tokens`.
        token_timeout: Micros,
        timeouts: Timeouts,
        ranks: Option<latchdb_store::FinisherRanks>,
        connection_schema: Option<latchdb_store::ConnectionSchema>,
        denied_creators: Option<Vec<CreatorId>>,
        memory_pressure: latchdb_store::MemoryPressure,
    },
    /// A `RequestWriter` for a client with an access token.
    RequestBoundWriter {
        id: u64,
        creator: CreatorId,
    },
    /// Asks for a `ConfirmSync`, after the receiver has synced a new record.
    RequestSync {
        id: u64,
    },
    ConfirmSync {
        id: u64,
    },
    /// Asks the receiver to confirm that it has stored the ID of the sender's log.
    RegisterLog(LogId),
    ConfirmLogRegistration(LogId),
    QueryPartialDigest(PartialDigestQuery),
    ReportPartialDigest(PartialDigestReport),
    QueryLeavers {
        id: u64,
        leavers: Vec<ReplicaId>,
    },
    ReportLeavers {
        id: u64,
        report: LeaverReport,
    },
    /// The `list_last_updates` of a replica that has learned of its removal. Only the handshake reads it.
    ReportLastUpdates(Vec<(StreamId, Timestamp)>),
    /// A `RequestReport` that is answered once `fence` is on disk.
    RequestFence {
        id: u64,
        removed: Vec<ReplicaId>,
        fence: Fence,
    },
    RequestLiftPermit {
        id: u64,
        fence: Fence,
    },
    PermitLift {
        id: u64,
        incarnation: u64,
    },
    RequestTiePledge {
        id: u64,
        request: TiePledgeRequest,
    },
    ReportTiePledge {
        id: u64,
        held: HeldTiePledge,
    },
    QueryMinorityBaseline,
    ReportMinorityBaseline(Option<u64>),
    /// Sent only if the schema has `closes_at` or `seal_after`, which need wire version 8.
    QueryClock(ClockQuery),
    ReportClock {
        query: ClockQuery,
        wall_clock: Timestamp,
    },
    /// Asks for a `ConfirmAudit`, once the receiver has applied `frontier`, and a later audit has found two copies of it.
    /// Since wire version 8.
    RequestAudit {
        id: u64,
        frontier: Frontier,
    },
    ConfirmAudit {
        id: u64,
    },
    FileCopy(FileMessage),
}

/// Packed updates for the process `incarnation`, which is an origin or is in their home region. `id` increases
/// within the process `issuer`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ForwardedRequest {
    pub incarnation: u64,
    pub issuer: u64,
    pub id: u64,
    /// How often the updates have been forwarded, this time included.
    pub hop_count: u8,
    pub kind: RequestKind,
    /// What the sender has applied, and of that only the receiver's region if it is another. It may have closed a key
    /// that these updates change.
    pub after: Frontier,
    pub updates: Bytes,
}

/// A replica passes once it has applied `frontier`, and knows of no unacknowledged old event of these groups.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct OldEventCheck {
    pub group_indexes: Vec<u32>,
    pub frontier: Frontier,
}

/// The streams in which a member knows that updates may have been accepted.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StreamReport {
    pub frontier: Frontier,
    /// The open streams in its log.
    pub held_streams: Vec<StreamId>,
    /// The last batch of its own stream. It validates later ones under the catalog of this message, or a newer one.
    pub last_appended: Option<(StreamId, u64)>,
}

/// Shows whether two members may have lost the only logs of a stream, which no `StreamReport` then names.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct PairReport {
    /// See `PairStatus::exposed_pairs`.
    pub exposed_pairs: Vec<[Holder; 2]>,
    /// The running process of the member, and the last ones whose records its log has.
    pub incarnations: Vec<u64>,
}

/// The state of a peer at some time after the first `RequestReport`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PeerReport {
    /// Covers every update that the peer has acknowledged. `None` while it catches up after a start.
    pub frontier: Option<Frontier>,
    /// Whether the peer has logged every removal that the request named.
    pub are_removals_durable: bool,
    /// The last batch of each stream in its log, committed or not.
    pub log_lengths: Frontier,
    /// `Replicator::is_awaiting_copies`.
    pub is_awaiting_copies: bool,
    /// `checkpoint_drained_updates`, at a peer in the requester's region.
    pub has_drained_updates: bool,
    pub losses: Vec<UnverifiedLoss>,
    /// The newest wire version that its executable supports.
    pub newest_wire_version: u16,
}

/// What the source of a backup exchanges with the other members.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LogMessage {
    RequestReport {
        collector_id: u64,
    },
    /// Only wire version 4 sends it, so it is ignored. It keeps the positions of the later variants.
    Report {
        collector_id: u64,
        report: LogReport,
    },
    /// Asks for the logged batches of `stream` from `first_sequence` on, committed or not.
    RequestBatches {
        stream: StreamId,
        first_sequence: u64,
    },
    Batches(Vec<Batch>),
    /// `unsurveyed_members` is `StreamSurvey::list_missing_members`.
    Report2 {
        collector_id: u64,
        report: LogReport,
        unsurveyed_members: Vec<ReplicaId>,
    },
}

/// What one member has. A member reports it also while it catches up.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct LogReport {
    pub incarnation: u64,
    pub applied: Frontier,
    pub logged: Frontier,
    pub descriptors: Vec<Descriptor>,
}

impl PeerMessage {
    pub fn get_lane(&self) -> Lane {
        match self {
            PeerMessage::Replication(message) => message.get_lane(),
            PeerMessage::DeltaWithTimestamp { message, .. } if message.is_bulk() => Lane::Repair,
            PeerMessage::BackupLog(LogMessage::Batches(_)) => Lane::Repair,
            PeerMessage::FileCopy(FileMessage::Listing(_) | FileMessage::Piece { .. }) => Lane::Repair,
            _ => Lane::Control,
        }
    }

    /// `header` is an encoded `MessageHeader`.
    pub fn encode(&self, header: &[u8]) -> Bytes {
        let mut encoded = encode_with_prefix(header, self);
        if let PeerMessage::Replication(message) = self {
            message.encode_payloads(&mut encoded);
        }
        #[cfg(feature = "test-wire-versions")]
        if is_versioned(&encoded[header.len()..]) {
            let MessageHeader { wire_version, .. } = postcard::from_bytes(header).expect("header is a MessageHeader");
            crate::wire::version::convert_test_body(wire_version, &mut encoded[header.len()..]);
        }
        encoded.into()
    }

    fn decode_body(body: &Bytes) -> postcard::Result<PeerMessage> {
        let (mut decoded, payloads) = postcard::take_from_bytes(body)?;
        if let PeerMessage::Replication(message) = &mut decoded {
            message.attach_payloads(&body.slice_ref(payloads)).ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        }
        Ok(decoded)
    }

    /// Decodes `encoded` if it is a `PeerMessage::Replication`. The caller checks its header.
    pub fn decode_replication(encoded: &Bytes) -> Option<Message> {
        let envelope = Envelope::decode(encoded).ok()?;
        match envelope.body.starts_with(&[REPLICATION_TAG]).then(|| envelope.decode_body())? {
            Ok(PeerMessage::Replication(message)) => Some(message),
            _ => None,
        }
    }
}

/// Formats an encoded peer message for a trace.
pub fn describe_message(encoded: &[u8]) -> String {
    let encoded = Bytes::copy_from_slice(encoded);
    match Envelope::decode(&encoded).and_then(|envelope| Ok((envelope.decode_body()?, envelope.header))) {
        Ok((message, header)) => format!("catalog {} {message:?}", header.catalog_version),
        Err(error) => format!("malformed: {error}"),
    }
}
