//! The stream table, the store and the catalog, which change only together.
//!
//! Between two calls, the store holds every batch that the table has applied, except for the queued bulk sections, and
//! its finality follows from the table's watermarks. No mutable reference to either leaves this module, so no caller can
//! change one alone.
//!
//! | Module | Job |
//! |---|---|
//! | `sections`, `bulk_queue` | Applies committed batches, urgent sections first |
//! | `advance` | Every other change to the table: snapshots and catalog changes |
//! | `append` | Validates updates and appends their batch, in one step |
//! | `catalog_decisions` | Learns the catalog changes that have become final |
//! | `checkpoint_requests` | The checkpoints that a catalog operation waits for |
//! | `claims` | Logs the claims of triggers with `first` |
//! | `ruling_copies` | Logs a winning ruling again before its rival is refused |
//! | `cold` | Eviction to disk |
//! | `loss` | Holds finality back after a loss of logs |
//! | `merge` | Keeps the increments of two states that are merged |
//! | `orphans` | Spreads the keys that a state delta has brought of lost batches |
//! | `read` | Session tokens, queries and scans |
//! | `protocol` | The inputs of the replication protocol that do not move the frontier |

mod advance;
mod append;
mod backlog_replacement;
mod bulk_queue;
mod catalog_decisions;
mod checkpoint_requests;
mod claims;
mod cold;
mod join_pacer;
mod loss;
mod merge;
mod orphans;
mod protocol;
mod read;
mod ruling_copies;
mod sections;

use std::sync::Arc;

use latchdb_command::{ClusterId, Frontier, RegionId, ReplicaId, SessionToken, StreamId, Timestamp};
use latchdb_replication::{Micros, Replicator, ReplicatorOptions};
use latchdb_store::{PayloadBuilder, Store};
use latchdb_stream::{Membership, Scope, StreamTable};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use self::append::{OpenBatch, UpdatePermissions};
use self::bulk_queue::BulkQueue;
use self::join_pacer::JoinPacer;
use self::loss::LossEvidence;
pub(crate) use self::loss::{LOSS_REPORT_LIFETIME, PairStatus};
use self::merge::PendingMerge;
use self::orphans::OrphanState;
use self::ruling_copies::RulingCopies;
use self::sections::DeferralState;
use crate::catalog::Catalog;
use crate::catalog::genesis::Genesis;
use crate::wire::version::WireVersions;

pub(crate) struct ReplicatedState {
    now: Micros,
    /// When the last pause of this process ended, or 0.
    resumed_at: Micros,
    /// The wall clock minus `now`, modulo 2^64.
    wall_clock_offset: Timestamp,
    id: ReplicaId,
    region: RegionId,
    genesis: Genesis,
    wire_versions: WireVersions,
    issuer: u64,
    replicator: Replicator,
    store: Store,
    catalog: Catalog,
    bulk: BulkQueue,
    deferral: DeferralState,
    join_pacer: JoinPacer,
    /// Positions that are not applied, but whose updates may be in the store: a state delta brings keys from every
    /// region, and positions only for those that it dominates.
    unapplied_positions: Frontier,
    orphans: OrphanState,
    is_installing: bool,
    merges: Vec<PendingMerge>,
    loss_evidence: LossEvidence,
    /// Outside `append_batch`, it holds only the dots of the own batches that are not decided.
    payload: PayloadBuilder,
    /// The position of this replica's last batch with claims.
    last_claim_batch: Option<(StreamId, u64)>,
    rank_groups: claims::RankGroups,
    ruling_copies: RulingCopies,
    /// See `expedite_checkpoint`.
    expedited_frontier: Option<Frontier>,
    /// The last token, with the version that it was made from.
    token: Option<(u64, Arc<SessionToken>)>,
}

impl ReplicatedState {
    /// `store` has the schema of `catalog`, and no key.
    pub fn new(
        mut options: ReplicatorOptions,
        catalog: Catalog,
        mut store: Store,
        genesis: Genesis,
        wire_versions: WireVersions,
        issuer: u64,
        now: Micros,
    ) -> ReplicatedState {
        for (region, voters) in catalog.list_voters() {
            options.membership.set_voters(region, voters);
        }
        store.set_index_seed(xxh3_64(&options.seed));
        let mut state = ReplicatedState {
            now,
            resumed_at: 0,
            wall_clock_offset: options.wall_clock.wrapping_sub(now),
            id: options.replica,
            region: options.membership.get_region(options.replica),
            genesis,
            wire_versions,
            issuer,
            replicator: {
                let is_draining = catalog.is_draining(options.replica);
                let mut replicator = Replicator::new(options, now);
                replicator.set_draining(is_draining);
                replicator.set_restored(catalog.is_restored());
                replicator
            },
            store,
            catalog,
            bulk: BulkQueue::default(),
            deferral: DeferralState::default(),
            join_pacer: JoinPacer::new(None),
            unapplied_positions: Frontier::default(),
            orphans: OrphanState::default(),
            is_installing: false,
            merges: Vec::new(),
            loss_evidence: LossEvidence::default(),
            payload: PayloadBuilder::default(),
            last_claim_batch: None,
            rank_groups: claims::RankGroups::default(),
            ruling_copies: RulingCopies::new(),
            expedited_frontier: None,
            token: None,
        };
        state.replicator.set_drained(state.catalog.is_closing_streams(state.id));
        state.replicator.set_wire_version(state.get_wire_version());
        state
    }

    pub fn get_time(&self) -> Micros {
        self.now
    }

    pub fn get_id(&self) -> ReplicaId {
        self.id
    }

    pub fn get_region(&self) -> RegionId {
        self.region
    }

    pub fn get_cluster_id(&self) -> ClusterId {
        self.genesis.cluster_id
    }

    pub fn get_supported_wire_versions(&self) -> WireVersions {
        self.wire_versions
    }

    /// Returns the active wire version. Nothing that a later one introduces may be sent or stored.
    pub fn get_wire_version(&self) -> u16 {
        self.catalog.get_activated_wire_version().clamp(self.wire_versions.oldest, self.wire_versions.newest)
    }

    /// Identifies this process. Its state never moves backward.
    pub fn get_issuer(&self) -> u64 {
        self.issuer
    }

    pub fn get_replicator(&self) -> &Replicator {
        &self.replicator
    }

    /// Returns a number that increases whenever the table, the joined sections or the token's frontier change.
    pub fn get_version(&self) -> u64 {
        self.get_table().get_version() + self.bulk.get_version()
    }

    /// Its frontier is that of the urgent sections. `is_decided` tells whether the store has a whole batch.
    pub fn get_table(&self) -> &StreamTable {
        self.replicator.get_table()
    }

    pub fn get_membership(&self) -> &Membership {
        self.replicator.get_membership()
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    pub fn get_catalog(&self) -> &Catalog {
        &self.catalog
    }

    pub fn get_member_name(&self, replica: ReplicaId) -> &str {
        &self.catalog.get_member(replica).name
    }

    pub fn is_local(&self, replica: ReplicaId) -> bool {
        self.get_membership().get_region(replica) == self.region
    }

    /// Returns the members of `region` that answer probes.
    pub fn list_reachable_members(&self, region: RegionId) -> Vec<ReplicaId> {
        let members = self.get_membership().get_region_members(region).iter().copied();
        members.filter(|&member| self.replicator.is_reachable(member) == Some(true)).collect()
    }

    /// See `Store::set_requested_seals`.
    pub fn set_requested_seals(&mut self, names: Vec<String>) {
        self.store.set_requested_seals(names);
    }

    /// See `Store::dequeue_sealed_rounds`.
    pub fn dequeue_sealed_rounds(&mut self, schema_index: u32) {
        self.store.dequeue_sealed_rounds(schema_index);
    }

    /// Whether the counter columns match the table's frontier.
    pub fn can_take_snapshot(&self) -> bool {
        !self.is_installing && self.bulk.is_empty()
    }

    pub fn is_installing(&self) -> bool {
        self.is_installing
    }

    /// Whether the store holds exactly the applied frontier, so that its digest is a function of that frontier.
    pub fn is_at_frontier(&self) -> bool {
        self.unapplied_positions.is_empty() && self.can_take_snapshot()
    }

    /// Whether a state delta may have brought keys of batches that the table lacks.
    pub fn has_unapplied_keys(&self) -> bool {
        self.is_installing || !self.unapplied_positions.is_empty()
    }

    /// Returns a frontier that covers everything in the store.
    pub fn get_visible_frontier(&self) -> Frontier {
        self.add_unapplied_positions(self.get_table().get_frontier())
    }

    /// Returns the visible frontier in the form that session tokens have, which omits a backlog of bulk sections.
    pub fn get_session_frontier(&self) -> Frontier {
        self.add_unapplied_positions(self.bulk.exclude_unclaimed_sections(self.get_table().get_session_frontier()))
    }

    fn add_unapplied_positions(&self, mut frontier: Frontier) -> Frontier {
        if !self.unapplied_positions.is_empty() {
            frontier.join(&self.unapplied_positions);
        }
        frontier
    }

    /// Returns the global finality watermark, and that of each region.
    pub fn get_finality_watermarks(&self) -> (Timestamp, Vec<Timestamp>) {
        let table = self.get_table();
        let regions = self.get_membership().list_regions();
        let regional = regions.map(|region| {
            self.limit_finality(table.get_finality_watermark(Scope::Regional, region), Scope::Regional, region)
        });
        let global = table.get_finality_watermark(Scope::Global, self.region);
        (self.limit_finality(global, Scope::Global, self.region), regional.collect())
    }
}
