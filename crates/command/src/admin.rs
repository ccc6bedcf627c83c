//! Operator requests and their reports. They travel as JSON.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::explanation::Explanation;
use crate::rule_status::{RuleReport, RuleStatus};
use crate::shards::{ShardAssignment, ShardListing};
use crate::{CommandError, ErrorCode};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "request", rename_all = "snake_case", deny_unknown_fields)]
pub enum AdminRequest {
    /// Returns `Status`. The digest costs a scan of every key, unless the state is unchanged since the last scan.
    GetStatus { include_digest: bool },
    /// Returns `Explanation`.
    Explain {
        #[serde(with = "crate::byte_string")]
        key: Vec<u8>,
    },
    /// Returns `Writer`.
    CreateWriter,
    /// Creates a writer at the nearest spanning member, for keyspaces with `survives = "region"` only.
    CreateSpanningWriter,
    /// Returns `Origins`.
    ListOrigins,
    /// Returns `Shards`. It fails in a deployment with one shard.
    ListShards,
    /// Returns `Schema`.
    GetSchema,
    /// Adds the keyspaces, triggers and groups of the TOML text `schema` that do not exist yet. Returns `Done`.
    ApplySchema { schema: String, backfill: Option<bool> },
    /// Validates like `ApplySchema`, and changes nothing. Returns `Done` with one line for each planned change.
    PlanSchema { schema: String, backfill: Option<bool> },
    /// Irreversibly frees a keyspace, unless it has unacknowledged events and `discard_events` is false. Returns `Done`.
    RetireKeyspace {
        keyspace: String,
        #[serde(default)]
        discard_events: bool,
    },
    /// Irreversibly closes every key of a keyspace. Returns `Done` once they are final. Unless it is sealable, that needs every
    /// member.
    SealKeyspace { keyspace: String },
    /// Irreversibly removes a consumer group, unless it has unacknowledged events and `discard_events` is false. Returns `Done`.
    DropGroup {
        trigger: String,
        group: String,
        #[serde(default)]
        discard_events: bool,
        #[serde(default)]
        is_dry_run: bool,
    },
    /// Like `DropGroup`, for a trigger with all its groups and its updates.
    DropTrigger {
        trigger: String,
        #[serde(default)]
        discard_events: bool,
        #[serde(default)]
        is_dry_run: bool,
    },
    /// Moves every key and trigger of `source` to the new keyspace `destination` of the TOML text `schema`, and retires
    /// `source`. Returns `Done`.
    MoveKeyspace { source: String, destination: String, schema: String },
    /// Validates like `MoveKeyspace`, and changes nothing. Returns `Done`.
    PlanMove { source: String, destination: String, schema: String },
    /// Begins a move in one of several shards. Returns `Done` once `source` refuses updates, and all its keys can be moved.
    /// The move then waits for `MoveKeyspace` or `CancelMove`.
    PrepareMove { source: String, destination: String, schema: String },
    /// Reopens `source` if its move has not finished, and retires the destination. Returns `Done`.
    CancelMove { source: String },
    /// Validates like `CancelMove`, and changes nothing. Returns `Done` with the name of the destination, if there is one.
    PlanMoveCancellation { source: String },
    /// Cancels only the move to `destination`, so a delayed request leaves a later move alone. Returns `Done` once
    /// `destination` is retired, and can never receive the keys.
    CancelNamedMove { source: String, destination: String },
    /// Adds replicas, and any region that they name for the first time. Returns `Done`.
    AddReplicas { replicas: Vec<MemberDefinition> },
    /// Gives members another `peer_address`. Returns `Done`.
    SetAddresses { replicas: Vec<MemberDefinition> },
    /// Irreversibly makes the members of `region` refuse updates. Returns `Done` once this replica, which is in another
    /// region, has every update that they accepted. That needs every member.
    DrainRegion { region: String },
    /// Removes the members of a drained region, once two failure groups here have its updates on disk. Returns `Done`.
    RemoveRegion { region: String },
    /// Lets this process vote on the start of its region. Returns `Done` once the region has started. Only `latchdb
    /// bootstrap` may send it, because a region that starts twice has lost its data.
    StartRegion,
    /// Returns `JoinCatalog`.
    GetJoinCatalog,
    /// Removes a replica that has stopped. Returns `Done` once two failure groups have logged the removal, the remaining
    /// replicas have two copies of every update, and they have taken over its vote. That last step is not awaited while seals
    /// are stuck.
    RemoveReplica { name: String },
    /// Declares that the disks of these replicas will never return. Returns `Done` once the removal, and what the reachable
    /// members have applied, are on disk in two failure groups.
    DeclareDestroyed { names: Vec<String> },
    /// Gives up the acknowledged updates that are still missing after a restore or a loss, so that final answers
    /// resume. It includes each loss that is detected meanwhile, unlike `AcceptNamedLosses`. Returns `Done`.
    AcceptLoss,
    /// Like `AcceptLoss`, but fails at a loss of logs that `loss_ids` do not name. They come from an earlier `Status`.
    AcceptNamedLosses { loss_ids: Vec<String> },
    /// Irreversibly makes every replica send the wire version `version`, if all members support it. Returns `Done`.
    ActivateWireVersion { version: u16, is_dry_run: bool },
    /// Starts a snapshot with every update that has been acknowledged. If some may be missing, it fails with `LAGGING`,
    /// or with `allow_incomplete` marks the header. Returns `BackupStarted`.
    BeginBackup {
        #[serde(default)]
        allow_incomplete: bool,
        /// Whether only the keyspaces with `survives = "region"` must be complete.
        #[serde(default)]
        is_spanning_only: bool,
        /// Makes the backup a link of a chain. It is the position in the first chunk of the previous link, or empty.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        base_position: Option<Binary>,
    },
    /// Returns `BackupChunks`. `chunk_index` is the number of chunks that the client has received.
    ReadBackup { backup_id: u64, chunk_index: u64 },
    /// Commits packed updates, each in one batch with the acknowledgements of the events that it fires by itself, so
    /// that no consumer receives those events. Returns `Imported`.
    ImportBaseline { updates: Binary },
    /// Commits packed updates. Like `ImportBaseline`, it ignores `max_amount`. Returns `Imported`.
    ImportUpdates { updates: Binary },
    /// Fails if `keyspace` is part of an unfinished move, which prevents its seal and its retirement. Returns `Done`.
    CheckKeyspace { keyspace: String },
    /// Validates like `AddReplicas`, and changes nothing. Returns `Done`.
    CheckAdditions { replicas: Vec<MemberDefinition> },
    /// Validates like `SetAddresses`, and changes nothing. Returns `Done`.
    CheckAddresses { replicas: Vec<MemberDefinition> },
    /// Validates like `DrainRegion`, which needs every member, and changes nothing. Returns `Done`.
    CheckDrain { region: String },
    /// Returns `Done` once the other holders of this replica's streams have each synced a new record.
    CheckPeerSyncs,
    /// Runs `inner`, if this replica belongs to the shard at index `shard`. See `needs_shard_index`.
    InShard { shard: usize, inner: Box<AdminRequest> },
    /// Returns `ConfirmedSchema`, with every change that was final anywhere before the request, or fails with `LAGGING`.
    GetConfirmedSchema,
    /// Commits packed updates that were prepared for the `ConfirmedSchema` with `group_count`. They fail with
    /// `IMPORT_SCHEMA_CHANGED` if one of their keyspaces has a later group at their origin. Returns `Imported`.
    ImportWithSchema { updates: Binary, mode: ImportMode, group_count: u32 },
    /// Commits the packed updates of a rule in another shard. Only a replica may send it. Returns `Imported`.
    ApplyRuleUpdates { updates: Binary },
    /// Returns `RuleReport`.
    GetRuleReport,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ImportMode {
    /// Ordinary updates other than increments, which need only their own rights.
    Client,
    /// As in `AdminRequest::ImportUpdates`.
    Admin,
    /// As in `AdminRequest::ImportBaseline`.
    Baseline,
}

pub const IMPORT_SCHEMA_CHANGED: CommandError = CommandError::new_static(
    ErrorCode::Malformed,
    "a trigger or a group has been added to the keyspace since the import began",
);

impl AdminRequest {
    /// Whether a shard accepts this request only within `InShard`. It is irreversible, and a sender that does not
    /// know of the other shards would take its success for that of the cluster.
    pub fn needs_shard_index(&self) -> bool {
        use AdminRequest::{CancelMove, MoveKeyspace, RetireKeyspace, SealKeyspace};
        matches!(self, SealKeyspace { .. } | RetireKeyspace { .. } | MoveKeyspace { .. } | CancelMove { .. })
            || self.is_drop()
            || self.is_loss_acceptance()
    }

    pub fn is_drop(&self) -> bool {
        matches!(self, AdminRequest::DropGroup { .. } | AdminRequest::DropTrigger { .. })
    }

    pub fn is_loss_acceptance(&self) -> bool {
        matches!(self, AdminRequest::AcceptLoss | AdminRequest::AcceptNamedLosses { .. })
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AdminResponse {
    Status(Box<Status>),
    Explanation(Box<Explanation>),
    Writer {
        writer_id: String,
        /// The region that accepts its increments, or `ANY_REGION`.
        region: String,
        /// The name of the replica that was asked. The writer belongs to its stream, or to that of its origin.
        replica: String,
        /// The keyspaces with counters for which `CreateSpanningWriter` gives a better writer.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        spanning_keyspaces: Vec<String>,
    },
    /// The names of the replicas of this region that own streams, first the one that logs this replica's updates.
    Origins(Vec<String>),
    Shards(ShardListing),
    /// The current schema as TOML.
    Schema(String),
    ConfirmedSchema {
        text: String,
        /// The number of consumer groups ever added.
        group_count: u32,
    },
    /// One line for each change that took effect.
    Done(Vec<String>),
    JoinCatalog {
        /// What a replica needs besides the genesis in order to find the current members.
        catalog: Binary,
        /// The replicas that must vote to start a region which has not started yet.
        #[serde(rename = "founders")]
        initial_members: Vec<String>,
    },
    BackupStarted {
        backup_id: u64,
        /// The first chunk of the backup.
        header: Binary,
    },
    BackupChunks {
        chunks: Vec<Binary>,
        is_finished: bool,
    },
    /// Lists the updates that are not acknowledged, by index.
    Imported {
        failures: Vec<(u32, CommandError)>,
    },
    RuleReport(RuleReport),
}

/// Bytes, which are base64 in JSON.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Binary(pub Bytes);

impl Serialize for Binary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&STANDARD.encode(&self.0))
    }
}

impl<'de> Deserialize<'de> for Binary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Binary, D::Error> {
        let bytes = STANDARD.decode(String::deserialize(deserializer)?).map_err(serde::de::Error::custom)?;
        Ok(Binary(bytes.into()))
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberDefinition {
    pub name: String,
    pub region: String,
    pub failure_group: String,
    /// The `host:port` that other replicas connect to.
    pub peer_address: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Status {
    pub cluster_id: String,
    /// `None` in a deployment with one shard. Every other field concerns this shard only.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub shard: Option<ShardAssignment>,
    pub name: String,
    pub region: String,
    pub failure_group: String,
    /// Whether the replica has caught up since it started, and answers queries.
    pub is_serving: bool,
    /// Whether the replica serves, keeps up with the cluster, and can append or forward updates, sealable ones included.
    pub is_ready: bool,
    /// Whether it refuses updates that would grow the store, although it may be ready.
    #[serde(default)]
    pub has_reached_memory_limit: bool,
    /// Whether the cluster was restored from a backup, and `replica accept-loss` has not succeeded since.
    #[serde(default)]
    pub is_restore_unaccepted: bool,
    /// Whether event IDs are independent of the names of keyspaces, as in a cluster that release 0.5.0 or later has initialized.
    #[serde(default)]
    pub has_trigger_event_ids: bool,
    /// Whether the alarm `logs_lost` is on.
    #[serde(default)]
    pub has_unaccepted_loss: bool,
    /// The names of the replicas whose streams that alarm concerns.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lost_stream_origins: Vec<String>,
    /// Opaque names of those losses and of the removed members, for `AcceptNamedLosses`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub loss_ids: Vec<String>,
    /// The open keyspaces that refuse updates even at a ready replica, each with the reason.
    #[serde(default)]
    pub refusing_keyspaces: BTreeMap<String, String>,
    /// Whether a load balancer should send traffic here. An impaired replica stays routable unless others can replace it.
    pub is_routable: bool,
    pub impairment: Option<ImpairmentReport>,
    /// Whether the replica owns a stream. Otherwise it is a learner, which forwards updates to an origin.
    #[serde(default)]
    pub is_origin: bool,
    /// Why updates are refused, if they are.
    pub refusal_reason: Option<String>,
    /// Why stopping this replica now could stall writes or seals, or losing its disk could lose updates.
    pub restart_blocker: Option<String>,
    /// The age of the oldest report of a member of the region, on which `restart_blocker` rests.
    #[serde(default)]
    pub peer_status_age_ms: u64,
    /// A hash of all keys and values, if it was requested.
    pub digest: Option<String>,
    pub key_count: u64,
    pub memory_bytes: u64,
    /// The value of `memory_bytes` at which updates that allocate are refused.
    pub memory_limit_bytes: Option<u64>,
    /// The part of `key_count` that is only on disk.
    #[serde(default)]
    pub cold_key_count: u64,
    #[serde(default)]
    pub cold_file_count: u64,
    #[serde(default)]
    pub cold_file_bytes: u64,
    /// The part of `memory_bytes` that the filters and indexes of the cold files take.
    #[serde(default)]
    pub cold_index_bytes: u64,
    pub log_bytes: u64,
    pub catalog_version: u32,
    /// The version of the executable.
    #[serde(default)]
    pub release: String,
    /// The active wire version, and the newest one that the executable supports.
    #[serde(default)]
    pub wire_version: u16,
    #[serde(default)]
    pub newest_wire_version: u16,
    /// Keys that are closed and not yet final, or that await the decision of a ruling or a race.
    pub closed_key_count: u64,
    /// How long ago the oldest key closed that is not yet final.
    pub seal_wait_ms: u64,
    /// The time of this replica's machine since the Unix epoch: its wall clock at the start, plus its monotonic clock.
    #[serde(default)]
    pub wall_time_ms: u64,
    pub waiting_request_count: u64,
    pub writer_count: u64,
    pub frontier_stream_count: u64,
    /// Whether the replica is fetching what it lacks, or its region is restoring a second copy.
    pub is_repairing: bool,
    pub redundancy: Redundancy,
    /// The streams that hold the finality watermark back.
    pub seal_blockers: Vec<SealBlocker>,
    /// The regions in which no member is reachable, apart from spanning ones.
    #[serde(default)]
    pub unreachable_regions: Vec<String>,
    /// `None` in a cluster without spanning members.
    #[serde(default)]
    pub spanning: Option<SpanningStatus>,
    pub members: Vec<MemberStatus>,
    /// The open connections from this replica to other regions.
    #[serde(default)]
    pub links: Vec<LinkStatus>,
    /// The regions to which this replica's link is cut or too narrow, each with the region through which it would send frames.
    #[serde(default)]
    pub detours: BTreeMap<String, String>,
    pub feed_backlogs: Vec<FeedStatus>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rules: Vec<RuleStatus>,
    pub alarms: Vec<String>,
    pub counters: Counters,
    /// The updates and query requests that this process has refused, by reason.
    pub refusals: BTreeMap<String, u64>,
}

/// The state of the keyspaces with `survives = "region"`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SpanningStatus {
    /// Whether this replica reaches a spanning member that accepts updates.
    pub accepts_updates: bool,
    /// The streams that hold their seals back.
    pub seal_blockers: Vec<SealBlocker>,
}

/// The `region` of a writer whose increments every region accepts.
pub const ANY_REGION: &str = "*";

/// The worst reason why clients may be better off at another replica.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImpairmentReport {
    pub reason: String,
    pub description: String,
}

/// Whether the updates that a replica has applied from its region are on disk in two failure groups.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Redundancy {
    TwoCopies,
    /// A replica has restarted or is being removed, and the disks have not been compared since.
    #[default]
    Unverified,
    /// The reachable disks have only one copy of some update. An alarm is raised until a second one is written.
    SingleCopy,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub name: String,
    pub region: String,
    pub failure_group: String,
    /// A member of another region counts as reachable if its own region reaches it. `None` until the first probes return.
    pub is_reachable: Option<bool>,
    /// How long this replica has had an update that is newer than the last applied batch of the member's stream.
    pub lag_ms: u64,
}

/// One lane to one peer. Only QUIC has measurements.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    pub peer: String,
    /// The geographic region, also for a spanning member.
    pub peer_region: String,
    pub lane: String,
    pub transport: LinkTransport,
    /// It includes `queue_delay_ms`.
    pub round_trip_ms: Option<f64>,
    pub queue_delay_ms: Option<f64>,
    pub loss_percent: Option<f64>,
    /// The rate to which congestion limits the link, if it does.
    pub capacity_bytes_per_s: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkTransport {
    Quic,
    Tcp,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SealBlocker {
    /// The origin of the stream.
    pub replica: String,
    /// The replicas that can close the stream.
    pub holders: Vec<String>,
    pub lag_ms: u64,
}

/// The number of events that have fired at a replica, and that a group has not acknowledged.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedBacklog {
    pub trigger: String,
    pub group: String,
    pub event_count: u64,
}

/// A `FeedBacklog` with its age.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedStatus {
    pub trigger: String,
    pub group: String,
    pub event_count: u64,
    /// How long this process has had the oldest unacknowledged event.
    pub oldest_age_ms: u64,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub acknowledged_updates: u64,
    pub refused_updates: u64,
    pub unknown_updates: u64,
    pub applied_updates: u64,
    pub queries: u64,
    pub peer_bytes_sent: u64,
    pub peer_bytes_received: u64,
    pub cross_region_bytes_received: u64,
    pub log_bytes_written: u64,
    /// Keys that were looked up in cold files.
    #[serde(default)]
    pub cold_loads: u64,
    /// The size of the cold files that evictions have written, and of those that merges have written.
    #[serde(default)]
    pub cold_flushed_bytes: u64,
    #[serde(default)]
    pub cold_merged_bytes: u64,
    pub checkpoints: u64,
    pub closed_streams: u64,
    pub fetched_batches: u64,
    pub state_deltas: u64,
    pub state_delta_bytes: u64,
    pub digest_mismatches: u64,
    /// The updates of rules that this replica has had acknowledged, and those that a final key has rejected.
    #[serde(default)]
    pub rule_updates: u64,
    #[serde(default)]
    pub rejected_rule_updates: u64,
}
