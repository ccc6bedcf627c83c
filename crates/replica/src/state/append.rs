//! Validates updates and appends their batch in one step.
//!
//! A batch carries the watermark of its origin. If entries were applied between its validation and its append, that
//! watermark could pass the close timestamp of a key that the batch still changes.

use bytes::Bytes;
use latchdb_command::{
    CreatorId, ErrorCode, Frontier, PackedUpdates, RegionId, StreamId, Timestamp, UpdateTokens, WriterId,
};
use latchdb_replication::{Micros, Replicator, SECOND};
use latchdb_store::{
    ConnectionSchema, FinisherRanks, MemoryPressure, OriginContext, PayloadBuilder, PreparedUpdates, RaceContext,
    RankGroup, Ranking, Store, StreamSuccession, ValidationOutcome,
};
use latchdb_stream::{BatchOutcome, Scope, StreamTable};

use super::ReplicatedState;
use super::bulk_queue::BulkQueue;
use super::claims::RankGroups;
use crate::catalog::proposals::list_possible_races;
use crate::updates::ObservedPositions;

/// A working stream commits a heartbeat within a fraction of this time after any update.
const ALIAS_OWNER_TIMEOUT: Micros = SECOND;
const NUMBER_BLOCK_WIRE_VERSION: u16 = 8;
/// With fewer copies of each batch, packing costs its origin more CPU time than it saves. See `journal/number-blocks.md`.
const MIN_PACKING_MEMBER_COUNT: usize = 12;

/// The batch under construction. It borrows the state, so nothing can be applied while it exists.
pub(crate) struct OpenBatch<'a> {
    table: &'a StreamTable,
    observed_positions: ObservedPositions<'a>,
    catalog_version: u32,
    store: &'a mut Store,
    payload: &'a mut PayloadBuilder,
    context: OriginContext<'a>,
    timestamp: Timestamp,
    /// The earliest group of ranks that the batch may assign.
    rank_group: RankGroup,
    rank_groups: &'a mut RankGroups,
    /// Whether the outcome of some update depends on this batch.
    is_needed: bool,
    region_names: &'a [String],
}

/// What the requester of some updates may do.
pub(crate) struct UpdatePermissions<'a> {
    pub memory_pressure: MemoryPressure,
    pub is_privileged: bool,
    pub is_baseline: bool,
    pub is_import: bool,
    pub is_rule: bool,
    /// See `SubRequest::has_confirmed_copies`.
    pub has_confirmed_copies: bool,
    /// See `UpdateContext::denied_creators`.
    pub denied_creators: &'a [CreatorId],
}

pub(crate) struct Validation {
    /// The offset of each update that was neither added to the batch nor dropped as redundant.
    pub exceptions: Vec<(u32, ValidationOutcome)>,
    /// Whether the other updates may be acknowledged only once the batch is applied.
    pub depends_on_batch: bool,
    /// Set if the updates have got ranks.
    pub rank_group: Option<RankGroup>,
    /// See `PreparedUpdates::ranked_block_end`.
    pub ranked_block_end: u32,
}

struct AppliedStreams<'a> {
    replicator: &'a Replicator,
    bulk: &'a BulkQueue,
    region: RegionId,
    is_restored: bool,
}

impl StreamSuccession for AppliedStreams<'_> {
    fn get_genesis_stream(&self) -> StreamId {
        self.replicator.get_membership().get_genesis_descriptor(self.region).stream
    }

    fn find_open_stream(&self, stream: StreamId) -> Option<StreamId> {
        let table = self.replicator.get_table();
        // A queued section may have dots of the writer.
        table
            .list_successors(stream)
            .find(|&stream| !table.is_closed(stream) || self.bulk.has_section_through(stream, u64::MAX))
    }

    fn has_queued_section(&self, timestamp: Timestamp) -> bool {
        self.bulk.list_oldest_batches().any(|batch| batch.timestamp <= timestamp)
    }

    fn is_region_closed(&self, region: RegionId) -> bool {
        self.replicator.get_membership().get_region_members(region).is_empty()
            && self.replicator.get_table().list_open_streams(region).next().is_none()
            && !self.bulk.has_sections_of_region(region)
    }

    fn is_batch_in_two_sites(&self, origin: latchdb_command::ReplicaId, timestamp: Timestamp) -> bool {
        self.replicator.is_batch_in_two_sites(origin, timestamp)
    }

    fn is_restored(&self) -> bool {
        self.is_restored
    }

    fn has_restored_batch(&self, region: RegionId) -> bool {
        let genesis_stream = self.replicator.get_membership().get_genesis_descriptor(region).stream;
        self.replicator.get_table().get_stream(genesis_stream).is_some_and(|state| state.get_batch_count() > 0)
    }

    fn has_all_restored_batches(&self) -> bool {
        let table = self.replicator.get_table();
        !table.list_regions().any(|region| table.lacks_restored_batch(region))
    }
}

impl OpenBatch<'_> {
    /// Returns a new writer, which belongs to this batch's stream once the batch is applied.
    pub fn register_writer(&mut self, random_number: u64, creator: Option<CreatorId>) -> WriterId {
        let writer_id = WriterId::new(self.context.stream.get_origin(), random_number);
        let alias_streams = self.list_alias_streams();
        let alias_stream = alias_streams.get(random_number as usize % alias_streams.len().max(1)).copied();
        self.payload.register_writer_with_alias_stream(writer_id, self.context.stream, alias_stream, creator);
        self.is_needed = true;
        writer_id
    }

    /// Returns a working stream of each other home region whose usual owner of aliases is stalled.
    fn list_alias_streams(&self) -> Vec<StreamId> {
        let is_home = |region: RegionId| {
            let (name, keyspaces) =
                (&self.region_names[usize::from(region.0)], self.store.get_schema().get_keyspaces());
            keyspaces.iter().any(|keyspace| !keyspace.is_retired && keyspace.home_region.as_ref() == Some(name))
        };
        let regions = self.table.list_regions().filter(|&region| region != self.context.region);
        let substitutes = regions.filter_map(|region| self.table.find_genesis_substitute(region, ALIAS_OWNER_TIMEOUT));
        substitutes.filter(|state| is_home(state.region)).map(|state| state.descriptor.stream).collect()
    }

    pub fn get_size(&self) -> usize {
        self.payload.get_size()
    }

    /// Until `after` is applied, defers the updates to sealable keys, the finishers of races, and the updates to events that have not fired here.
    pub fn add_updates(
        &mut self,
        updates: &PackedUpdates,
        tokens: &UpdateTokens,
        permissions: UpdatePermissions<'_>,
        after: Option<&Frontier>,
        ranks: Option<&FinisherRanks>,
        connection_schema: Option<ConnectionSchema>,
    ) -> Validation {
        let UpdatePermissions {
            memory_pressure,
            is_privileged,
            is_baseline,
            is_import,
            is_rule,
            has_confirmed_copies,
            denied_creators,
        } = permissions;
        // A disk may have been lost unnoticed, so a client's repetition needs evidence from after its arrival.
        let is_state_durable = has_confirmed_copies || is_privileged && self.context.is_state_durable;
        let mut context = OriginContext {
            memory_pressure,
            is_privileged,
            is_baseline,
            is_import,
            is_rule,
            is_state_durable,
            denied_creators,
            ..self.context
        };
        let is_token_applied = self.observed_positions.build_token_test(tokens);
        context.is_token_applied = &is_token_applied;
        let has_newer_catalog = tokens.iter_tokens().any(|token| token.catalog_version > self.catalog_version);
        let races = if has_newer_catalog { list_possible_races(self.store, self.catalog_version) } else { Vec::new() };
        let may_lack_race = |offset, keyspace: &str| {
            let token_version = tokens.find_token(offset).map_or(0, |token| token.catalog_version);
            races
                .iter()
                .any(|(version, name)| *version <= token_version && name.as_ref().is_none_or(|name| name == keyspace))
        };
        context.may_lack_race = if races.is_empty() { None } else { Some(&may_lack_race) };
        let is_behind_sender = after.is_some_and(|frontier| !self.table.dominates(frontier));
        if is_behind_sender {
            (context.is_admitted_globally, context.is_admitted_regionally) = (false, false);
        }
        // The sender may have applied the claim of an earlier finisher of the same pipeline.
        let lacks_sender_claims = |home_region| {
            after.is_some_and(|after| {
                self.observed_positions.iter_missing_positions(after, home_region).next().is_some()
            })
        };
        let [is_behind_sender_globally, is_behind_sender_regionally] =
            [None, Some(context.region)].map(|home_region| is_behind_sender && lacks_sender_claims(home_region));
        context.is_counted_globally &= !is_behind_sender_globally;
        context.is_counted_regionally &= !is_behind_sender_regionally;
        let unused_group = Some(self.rank_groups.get_unused_group(self.rank_group));
        let race_context = RaceContext {
            ranking: ranks.map(Ranking::Assigned).or(unused_group.map(Ranking::Available)).unwrap_or_default(),
            batch_timestamp: self.timestamp,
            observed_timestamp: self.observed_positions.replicator.get_max_observed_timestamp(),
            is_behind_sender_globally,
            is_behind_sender_regionally,
            connection_schema,
        };
        let mut exceptions = Vec::new();
        let PreparedUpdates { depends_on_batch, rank_group, ranked_block_end } =
            self.store.prepare_ranked_updates(updates, &context, race_context, self.payload, &mut exceptions);
        rank_group.into_iter().for_each(|group| self.rank_groups.record_assignment(group));
        for (_, exception) in exceptions.iter_mut().filter(|_| is_behind_sender) {
            if matches!(exception, ValidationOutcome::Rejected(error) if error.code == ErrorCode::Lagging) {
                *exception = ValidationOutcome::Deferred;
            }
        }
        self.is_needed |= depends_on_batch;
        Validation { exceptions, depends_on_batch, rank_group, ranked_block_end }
    }
}

impl ReplicatedState {
    pub fn get_observed_positions(&self) -> ObservedPositions<'_> {
        ObservedPositions { replicator: &self.replicator, unapplied_positions: &self.unapplied_positions }
    }

    /// Call it before the first batch is applied.
    pub fn configure_writers(&mut self, memory_limit_bytes: Option<u64>) {
        self.store.set_own_region(self.region);
        self.store.limit_writer_memory(memory_limit_bytes);
    }

    /// Forgets the retired streams that are due, once the store has all of their batches, and no writer names them.
    pub(super) fn forget_streams(&mut self) {
        if self.replicator.has_streams_to_forget()
            && !self.is_installing
            && !self.bulk.list_oldest_batches().any(|batch| self.get_table().is_closed(batch.stream))
        {
            self.replicator.forget_streams(|region, table| {
                self.store.advance_writer_owners(region, |stream| table.find_open_successor(stream))
            });
        }
    }

    /// Appends the updates that `fill_batch` adds. Returns the position of their batch, or `None` if they need none.
    pub fn append_batch(&mut self, fill_batch: impl FnOnce(&mut OpenBatch<'_>)) -> Option<(StreamId, u64)> {
        let has_claims = self.add_due_claims();
        let copied_keys = self.add_due_ruling_copies();
        let has_congestion_mark = self.find_due_congestion_mark().is_some();
        let table = self.replicator.get_table();
        let is_decided = |stream, sequence| table.get_batch_outcome(stream, sequence) != BatchOutcome::Undecided;
        self.payload.get_unapplied_dots().remove_decided_batches(is_decided);
        self.payload.get_unapplied_gains().remove_decided_batches(is_decided);
        let context = OriginContext {
            region: self.region,
            stream: self.replicator.get_own_stream().expect("a replica with an append time has a stream"),
            streams: &AppliedStreams {
                replicator: &self.replicator,
                bulk: &self.bulk,
                region: self.region,
                is_restored: self.catalog.is_restored(),
            },
            replica_regions: self.replicator.get_membership().get_member_regions(),
            is_admitted_globally: self.replicator.is_admitted(Scope::Global),
            is_admitted_regionally: self.replicator.is_admitted(Scope::Regional),
            is_counted_globally: self.replicator.is_counted(Scope::Global),
            is_counted_regionally: self.replicator.is_counted(Scope::Regional),
            is_token_applied: &|_, _| true,
            may_lack_race: None,
            may_lack_proposal: !self.replicator.is_admitted(Scope::Regional),
            memory_pressure: MemoryPressure::Normal,
            is_privileged: false,
            denied_creators: &[],
            is_baseline: false,
            is_import: false,
            is_rule: false,
            is_state_durable: !self.is_in_replay_period()
                && self.replicator.has_two_copies_of_state(&self.unapplied_positions),
        };
        let timestamp = self.replicator.find_next_timestamp().expect("a replica with an append time has a stream");
        let mut batch = OpenBatch {
            timestamp,
            rank_group: self.get_rank_group(timestamp),
            rank_groups: &mut self.rank_groups,
            catalog_version: self.catalog.get_version(),
            region_names: self.catalog.get_regions(),
            table,
            observed_positions: ObservedPositions {
                replicator: &self.replicator,
                unapplied_positions: &self.unapplied_positions,
            },
            store: &mut self.store,
            payload: &mut self.payload,
            context,
            is_needed: has_claims || has_congestion_mark || !copied_keys.is_empty(),
        };
        fill_batch(&mut batch);
        let position = batch.is_needed.then(|| self.append_payload());
        self.ruling_copies.extend(copied_keys.into_iter().map(|key| (key, position)));
        if has_claims {
            self.last_claim_batch = position;
        }
        position
    }

    fn append_payload(&mut self) -> (StreamId, u64) {
        let has_sealable_update = self.payload.has_sealable_update();
        if self.get_wire_version() >= NUMBER_BLOCK_WIRE_VERSION
            && self.get_membership().get_member_count() >= MIN_PACKING_MEMBER_COUNT
        {
            self.payload.pack_bulk_numbers();
        }
        let mut payload = self.payload.take_payload();
        self.add_due_congestion_mark(&mut payload);
        let payload = Bytes::from(payload);
        self.bulk.record_append(&payload);
        let (stream, sequence) = self.replicator.append_batch(payload, has_sealable_update);
        self.payload.get_unapplied_dots().record_append(stream, sequence);
        self.payload.get_unapplied_gains().record_append(stream, sequence);
        (stream, sequence)
    }
}
