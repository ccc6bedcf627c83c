//! The in-memory state of a replica: keys, queries, feeds and snapshots.
//!
//! The store is deterministic and single-threaded. It has no I/O, clock or randomness, and no call does unbounded work.
#![allow(unused_variables)]

use latchdb_command::{Answer, ClusterId, CommandError, PackedQueries, PackedUpdates, RegionId, RegionSet, Timestamp};
use latchdb_schema::{Schema, SchemaChange, SchemaError};

/// A built-in `slots(1)` keyspace whose values may be 1 MiB. Only privileged requests can name it.
pub const CATALOG_KEYSPACE: &str = "$catalog";

/// A local, increasing change stamp. Each key records the epoch of its last change. The first epoch is 1.
pub type Epoch = u32;

/// What the origin knows when it validates updates.
pub struct OriginContext<'a> {
    pub region: RegionId,
    /// The region of each replica, indexed by `ReplicaId`, to check the issuer of a writer ID.
    pub replica_regions: &'a [RegionId],
    /// Whether the stream may carry updates to sealable keyspaces without a home region.
    pub is_admitted_globally: bool,
    /// Whether the stream may carry updates to sealable keyspaces whose home is `region`.
    pub is_admitted_regionally: bool,
    /// Whether updates that allocate memory are refused with `OVERLOADED`.
    pub is_memory_exhausted: bool,
    /// Whether the request comes from the replica itself: it may name `$catalog` and acknowledge inactive groups.
    pub is_privileged: bool,
}

/// Why an update is neither in the delta nor already contained in the state.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Exception {
    Rejected(CommandError),
    /// The key is closed but not final, or the stream is not admitted. The caller submits the update again later.
    Deferred,
    /// The keyspace has another home region.
    Forward(RegionId),
}

/// Accumulates the payload of one batch.
#[derive(Debug, Default)]
pub struct DeltaBuilder {}

impl DeltaBuilder {
    /// Returns the approximate payload size so far. It is 0 exactly when the delta is empty.
    pub fn get_size(&self) -> usize {
        todo!()
    }

    pub fn has_sealable_update(&self) -> bool {
        todo!()
    }

    /// Returns the payload and resets the builder.
    pub fn finish(&mut self) -> Vec<u8> {
        todo!()
    }
}

/// The payload of a committed batch.
#[derive(Clone, Copy, Debug)]
pub struct Delta<'a> {
    /// The region of the batch's origin. It selects the counter column and the dot table.
    pub region: RegionId,
    pub timestamp: Timestamp,
    pub payload: &'a [u8],
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DecodeError(String);

/// Identifies a key or a feed that a pending query depends on. Two keys may share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WatchId(pub u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ScanId(pub u64);

/// The result of one bounded step of a snapshot.
#[derive(Debug)]
pub enum SnapshotStep {
    /// An uncompressed chunk of about 256 KiB at most. Chunks can be installed in any order.
    Chunk(Vec<u8>),
    InProgress,
    Finished,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum KeyState {
    NotSealable,
    Open { missing_slots: Vec<u32> },
    Closed { close_timestamp: Timestamp, home_region: Option<RegionId> },
    Final,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyReport {
    pub state: KeyState,
    pub slot_count: Option<u32>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatistics {
    /// Keys in user keyspaces.
    pub key_count: u64,
    pub memory_bytes: u64,
    pub closed_key_count: u64,
    pub writer_count: u64,
    pub applied_update_count: u64,
}

pub struct Store {}

impl Store {
    /// `cluster_id` seeds the key table's hash. `event_seed` seeds event hashes and feed event IDs, and survives a restore.
    pub fn new(cluster_id: ClusterId, event_seed: u64) -> Store {
        todo!()
    }

    /// Names the next `RegionId`, for keyspaces with a home region.
    pub fn add_region(&mut self, name: &str) {
        todo!()
    }

    pub fn get_schema(&self) -> &Schema {
        todo!()
    }

    /// A trigger that is added to existing keys is evaluated by `run_maintenance`.
    pub fn apply_schema_change(&mut self, change: &SchemaChange) -> Result<(), SchemaError> {
        todo!()
    }

    /// Validates `updates` against the current state without changing it, and adds to `delta` those that the state does
    /// not contain. Appends to `exceptions`, in item order, each update that is neither added nor contained.
    /// Returns whether any update depends on `delta` being committed.
    pub fn prepare_updates(
        &mut self,
        updates: &PackedUpdates,
        context: &OriginContext<'_>,
        delta: &mut DeltaBuilder,
        exceptions: &mut Vec<(u32, Exception)>,
    ) -> bool {
        todo!()
    }

    /// Joins `deltas` into the state, prefetching across all of them. Updates to retired keyspaces are skipped.
    pub fn apply_deltas(&mut self, deltas: &[Delta<'_>]) -> Result<(), DecodeError> {
        todo!()
    }

    /// Raises the finality watermarks. `regional` is indexed by `RegionId`. A closed key is final once the watermark of
    /// its scope reaches its close timestamp.
    pub fn advance_finality(&mut self, global: Timestamp, regional: &[Timestamp]) {
        todo!()
    }

    /// Appends one result per query to `results`. With `watches`, also appends what each undecided query depends on.
    pub fn evaluate_queries(
        &mut self,
        queries: &PackedQueries,
        is_privileged: bool,
        results: &mut Vec<Result<Answer, CommandError>>,
        watches: Option<&mut Vec<WatchId>>,
    ) {
        todo!()
    }

    /// Registers `watch` until it is triggered or removed. Registering it again has no effect.
    pub fn add_watch(&mut self, watch: WatchId) {
        todo!()
    }

    pub fn remove_watch(&mut self, watch: WatchId) {
        todo!()
    }

    /// Unregisters and returns the watches whose key changed, became final or was retired, or whose feed gained an event.
    pub fn take_triggered_watches(&mut self) -> Vec<WatchId> {
        todo!()
    }

    pub fn describe_key(&self, key: &[u8]) -> Result<KeyReport, CommandError> {
        todo!()
    }

    /// Returns up to `limit` fired and unacknowledged keys of a group, active or not, or `None` while a new trigger is
    /// still being evaluated.
    pub fn list_unacknowledged_keys(&self, trigger: &str, group: &str, limit: usize) -> Option<Vec<Vec<u8>>> {
        todo!()
    }

    /// Starts and returns a new epoch. Every later change is stamped with it or a greater one.
    pub fn advance_epoch(&mut self) -> Epoch {
        todo!()
    }

    /// Starts a point-in-time snapshot of the dot tables, and of the keys and feed acknowledgements that changed in
    /// `since` or later; 0 selects everything. Updates continue meanwhile, and several scans may run at once.
    pub fn begin_snapshot(&mut self, since: Epoch) -> ScanId {
        todo!()
    }

    /// Does at most about 300 microseconds of work. `Finished` releases the scan.
    pub fn poll_snapshot(&mut self, scan: ScanId) -> SnapshotStep {
        todo!()
    }

    /// Joins a snapshot chunk into the state. Counter columns and dots are joined only for the `adopted` regions: the
    /// caller guarantees that the snapshot's frontier dominates its own there, and applies no batch of those regions
    /// until every chunk is installed. The caller has applied every schema change that the source had.
    pub fn install_chunk(&mut self, chunk: &[u8], adopted: RegionSet) -> Result<(), DecodeError> {
        todo!()
    }

    /// Starts a point-in-time digest of all keys, values and feed acknowledgements. Stores that have applied the same
    /// batches, schema changes and watermarks have equal digests, whatever the order and the route.
    pub fn begin_digest(&mut self) -> ScanId {
        todo!()
    }

    /// Does at most about 300 microseconds of work. `Some` releases the scan.
    pub fn poll_digest(&mut self, scan: ScanId) -> Option<u128> {
        todo!()
    }

    pub fn cancel_scan(&mut self, scan: ScanId) {
        todo!()
    }

    /// Returns a number that increases whenever the digest may have changed.
    pub fn get_version(&self) -> u64 {
        todo!()
    }

    /// Does at most about 300 microseconds of deferred work. Returns whether more remains.
    pub fn run_maintenance(&mut self) -> bool {
        todo!()
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        todo!()
    }
}
