//! The store, its schema and its statistics. The modules for updates, queries and scans add its other methods.

use latchdb_command::{ClusterId, CommandError, ErrorCode, RegionId, SPANNING_REGION_NAME, Timestamp, quote_bytes};
use latchdb_lattice::{Lattice, Set, TypeError};
use latchdb_schema::{Group, Schema, SchemaChange, SchemaError};

use crate::apply::Scratch;
use crate::cold::ColdTier;
use crate::deduplication::event_hash::RekeyingPhase;
use crate::deduplication::writers::Writers;
use crate::feed::InactiveGroup;
use crate::finality::gate::FinalityGate;
use crate::keyspace::{CATALOG_INDEX, Keyspace, Keyspaces, Observers};
use crate::maintenance::Maintenance;
use crate::query::watch::WatchId;
use crate::query::{Rankings, UnindexedKeys};
use crate::snapshot::scan::FIRST_EPOCH;

/// A local, increasing change stamp. Each key records the epoch of its last change.
pub type Epoch = u32;

/// The number of keys whose cache misses overlap.
pub const GROUP_LENGTH: usize = 256;

/// The work of one bounded step. A unit is the cost of skipping one table entry, about 3 nanoseconds.
pub const STEP_BUDGET: usize = 60_000;

#[derive(Clone, Copy, Debug, Default)]
pub struct StoreStatistics {
    /// Keys in user keyspaces.
    pub key_count: u64,
    pub memory_bytes: u64,
    /// Keys that are closed and not yet final, or that await the decision of a ruling or a race.
    pub closed_key_count: u64,
    pub writer_count: u64,
    pub applied_update_count: u64,
}

pub struct Store {
    pub(crate) schema: Schema,
    pub(crate) keyspaces: Keyspaces,
    pub(crate) writers: Writers,
    pub(crate) observers: Observers,
    pub(crate) inactive_groups: Vec<InactiveGroup>,
    pub(crate) rankings: Rankings,
    pub(crate) unindexed_keys: UnindexedKeys,
    pub(crate) maintenance: Maintenance,
    pub(crate) cold: ColdTier,
    /// `None` until the first use, and during each use.
    pub(crate) scratch: Option<Box<Scratch>>,
    pub(crate) event_seed: u64,
    /// The schema index of the first keyspace that was added after `enable_keyed_event_hash`.
    pub(crate) first_keyed_index: Option<u32>,
    pub(crate) rekeying_phase: RekeyingPhase,
    /// See `enable_trigger_event_ids`.
    pub(crate) has_trigger_event_ids: bool,
    pub(crate) applied_update_count: u64,
    pub(crate) retired_record_count: usize,
    pub(crate) wall_clock: Timestamp,
    pub(crate) gate: FinalityGate,
    pub(crate) region_names: Vec<String>,
}

#[cold]
pub fn convert_type_error(error: TypeError) -> CommandError {
    let code = if error.is_out_of_range() { ErrorCode::Malformed } else { ErrorCode::WrongType };
    CommandError::new(code, error.to_string())
}

/// `problem` continues a sentence whose subject is the key.
#[cold]
pub fn build_key_error(code: ErrorCode, key: &[u8], problem: &str) -> CommandError {
    CommandError::new(code, format!("key {} {problem}", quote_bytes(key)))
}

impl Store {
    /// `cluster_id` seeds the public hash of names. `event_seed` seeds event hashes and feed event IDs, and survives a
    /// restore.
    pub fn new(cluster_id: ClusterId, event_seed: u64) -> Store {
        let (scans, watches, feeds, decisions, closing_keyspaces) = Default::default();
        Store {
            schema: Schema::default(),
            keyspaces: Keyspaces::new(cluster_id.0),
            writers: Writers::default(),
            observers: Observers {
                epoch: FIRST_EPOCH,
                version: 0,
                scans,
                watches,
                feeds,
                decisions,
                closing_keyspaces,
            },
            inactive_groups: Vec::new(),
            rankings: Rankings::default(),
            unindexed_keys: UnindexedKeys::new(),
            maintenance: Maintenance::default(),
            cold: ColdTier::default(),
            scratch: None,
            event_seed,
            first_keyed_index: None,
            rekeying_phase: RekeyingPhase::NotBegun,
            has_trigger_event_ids: false,
            applied_update_count: 0,
            retired_record_count: 0,
            wall_clock: 0,
            gate: FinalityGate::default(),
            region_names: Vec::new(),
        }
    }

    /// Derives each feed event ID from the names of its trigger and its key alone, as a trigger's name is never reused. The
    /// original name of the keyspace is otherwise part of it, and a restored cluster may not know that of a later keyspace.
    pub fn enable_trigger_event_ids(&mut self) {
        self.has_trigger_event_ids = true;
    }

    pub fn has_trigger_event_ids(&self) -> bool {
        self.has_trigger_event_ids
    }

    /// Replaces the random seed of the key tables' indexes, for a deterministic run. `index_seed` must be secret, and the
    /// store must have no key.
    pub fn set_index_seed(&mut self, index_seed: u64) {
        self.keyspaces.set_index_seed(index_seed);
    }

    /// Sets the time that feed cursors record. It decides only when an unacknowledged event is delivered again.
    pub fn set_wall_clock(&mut self, wall_clock: Timestamp) {
        self.wall_clock = wall_clock;
    }

    /// Makes the store record the fingerprints of the increments of `region`, for which it may validate retries.
    pub fn set_own_region(&mut self, region: RegionId) {
        self.writers.own_region = Some(region);
    }

    /// Under a small memory limit, fewer writers are remembered.
    pub fn limit_writer_memory(&mut self, memory_limit_bytes: Option<u64>) {
        self.writers.set_memory_limit(memory_limit_bytes);
    }

    /// Names the next `RegionId`, for keyspaces with a home region.
    pub fn add_region(&mut self, name: &str) {
        self.region_names.push(name.to_owned());
        self.resolve_home_regions(0);
    }

    pub(crate) fn find_spanning_region(&self) -> Option<RegionId> {
        self.region_names.iter().position(|name| name == SPANNING_REGION_NAME).map(|index| RegionId(index as u8))
    }

    /// Applies to the keyspaces from `first_index` on.
    fn resolve_home_regions(&mut self, first_index: usize) {
        self.keyspaces.modify_resident_from(first_index, |keyspace| {
            let is_home = |name: &String| keyspace.definition.home_region.as_ref() == Some(name);
            keyspace.home_region = self.region_names.iter().position(is_home).map(|index| RegionId(index as u8));
        });
        self.assign_watermarks_from(first_index);
    }

    /// Gives each keyspace the finality watermark of its scope, unless a move or a suspension limits it.
    pub(crate) fn assign_watermarks(&mut self) {
        self.gate.end_restore_if_final(self.get_release_timestamp());
        self.assign_watermarks_from(0);
        self.refresh_keyspace_closes();
    }

    fn assign_watermarks_from(&mut self, first_index: usize) {
        self.keyspaces.modify_resident_from(first_index, |keyspace| {
            let watermark = self.gate.compute_watermark(keyspace);
            (keyspace.lacks_keys, keyspace.watermark) = (watermark.is_none(), watermark.unwrap_or(0));
            keyspace.is_moving = keyspace.lacks_keys || keyspace.definition.moved_to.is_some();
        });
    }

    pub fn get_schema(&self) -> &Schema {
        &self.schema
    }

    /// A trigger that is added to existing keys is evaluated by `run_maintenance`.
    pub fn apply_schema_change(&mut self, change: &SchemaChange) -> Result<(), SchemaError> {
        let trigger_count = self.schema.get_triggers().len();
        self.schema.apply_change(change)?;
        match change {
            SchemaChange::AddKeyspace { .. }
            | SchemaChange::AddTrigger { .. }
            | SchemaChange::AddGroup { .. }
            | SchemaChange::AddGroupWithBackfill { .. } => self.add_definitions(trigger_count),
            SchemaChange::AddRule { .. } | SchemaChange::RerunRules { .. } => {
                self.apply_drop();
                self.add_definitions(trigger_count);
                self.refresh_definitions();
            }
            SchemaChange::BeginMove { .. } => {
                self.gate
                    .inherit_backup_watermark(self.schema.get_keyspaces().last().expect("a destination was added"));
                self.add_definitions(trigger_count);
                self.refresh_definitions();
            }
            SchemaChange::ActivateGroup { trigger, group } => {
                let &Group { index, trigger_index, .. } =
                    self.schema.find_group(trigger, group).expect("the group was activated");
                self.observers.watches.trigger_feeds(trigger_index);
                self.remove_inactive_groups(|group| group.group_index == index);
            }
            // The trigger has no group yet, so no keyspace has a copy of it.
            SchemaChange::LimitTrigger { .. } => {}
            SchemaChange::DropGroup { .. } | SchemaChange::DropTrigger { .. } => {
                self.apply_drop();
                self.refresh_definitions();
            }
            SchemaChange::SetRanked { keyspace } => {
                let index = self.refresh_definition(keyspace);
                self.create_score_index(index);
            }
            SchemaChange::DecideRanks { trigger, .. } => self.announce_ranks(trigger),
            SchemaChange::FinishRekeying => self.rekeying_phase = RekeyingPhase::Finished,
            SchemaChange::FinishSeal { keyspace } => {
                self.refresh_definitions();
                self.announce_seal(keyspace);
            }
            // A catalog can have thousands of these changes, so they must not visit every keyspace.
            SchemaChange::RequireSeal { keyspace }
            | SchemaChange::SetDerived { keyspace }
            | SchemaChange::FinishRules { keyspace }
            | SchemaChange::SetClosesAt { keyspace, .. }
            | SchemaChange::SetSealAfter { keyspace, .. }
            | SchemaChange::SetHashTag { keyspace, .. }
            | SchemaChange::LimitAmount { keyspace, .. }
            | SchemaChange::AddProgressCap { keyspace, .. }
            | SchemaChange::AddProgressAbove { keyspace, .. }
            | SchemaChange::AddProgressTop { keyspace, .. }
            | SchemaChange::BeginRetirement { keyspace }
            | SchemaChange::CancelRetirement { keyspace } => _ = self.refresh_definition(keyspace),
            SchemaChange::RetireKeyspace { keyspace } => {
                let index = self.refresh_definition(keyspace);
                self.retire_keyspace(index);
                // A replay of the catalog runs no maintenance.
                self.collect_retired_keyspaces();
            }
            SchemaChange::BeginSeal { .. } | SchemaChange::FinishMove { .. } | SchemaChange::CancelMove { .. } => {
                self.refresh_definitions()
            }
        }
        Ok(())
    }

    /// Creates the keyspaces, triggers and groups that are new in the schema, which had `trigger_count` triggers.
    fn add_definitions(&mut self, trigger_count: usize) {
        if let Some(definition) = self.schema.get_keyspaces().get(self.keyspaces.len() - 1) {
            self.keyspaces.add_keyspace(definition.clone());
            let is_ranked = definition.is_ranked;
            self.resolve_home_regions(self.keyspaces.len() - 1);
            if is_ranked {
                self.create_score_index(self.keyspaces.len() - 1);
            }
        }
        for trigger in &self.schema.get_triggers()[trigger_count..] {
            self.observers.feeds.add_trigger(Keyspaces::convert_schema_index(trigger.keyspace_index));
        }
        while self.observers.feeds.get_group_count() < self.schema.get_groups().len() {
            self.add_feed();
        }
    }

    /// Copies the definition of the keyspace `name` from the schema, and returns its index.
    fn refresh_definition(&mut self, name: &str) -> usize {
        let definition = self.schema.find_keyspace(name.as_bytes()).expect("the keyspace was changed");
        let index = Keyspaces::convert_schema_index(definition.index);
        self.keyspaces[index].definition.clone_from(definition);
        index
    }

    /// Copies each keyspace's definition from the schema, and retires those that are retired there.
    fn refresh_definitions(&mut self) {
        let mut retired_indexes = Vec::new();
        self.keyspaces.modify_resident(|keyspace| {
            if let Some(definition) = self.schema.get_keyspaces().get(keyspace.definition.index as usize) {
                keyspace.definition.clone_from(definition);
                retired_indexes.extend(definition.is_retired.then_some(keyspace.index as usize));
            }
        });
        retired_indexes.into_iter().for_each(|index| self.retire_keyspace(index));
        // A replay of the catalog runs no maintenance, and would visit every retired keyspace for each change.
        self.collect_retired_keyspaces();
        self.assign_watermarks();
    }

    /// Creates the feed of the first group that has none. A trigger has no effect until it has a group.
    fn add_feed(&mut self) {
        let group = &self.schema.get_groups()[self.observers.feeds.get_group_count()];
        let trigger = &self.schema.get_triggers()[group.trigger_index as usize];
        let keyspace = &mut self.keyspaces[Keyspaces::convert_schema_index(trigger.keyspace_index)];
        keyspace.definition = self.schema.get_keyspaces()[trigger.keyspace_index as usize].clone();
        let position = keyspace.triggers.binary_search_by_key(&trigger.index, |other| other.index);
        // The only group of a rule may have replaced another.
        let is_first_group = trigger.group_indexes.len() == 1 && position.is_err();
        match position {
            Ok(index) => keyspace.triggers[index].clone_from(trigger),
            Err(index) => keyspace.triggers.insert(index, trigger.clone()),
        }
        keyspace.dropped.triggers.retain(|other| other.index != trigger.index);
        self.observers.feeds.add_group(trigger.index);
        if is_first_group && trigger.winner_count.is_some() {
            self.observers.decisions.begin_race_backfill(trigger.index);
        }
        if is_first_group && keyspace.table.get_key_count() > 0 {
            self.maintenance.add_backfill(trigger.index);
        }
        if !group.is_active {
            self.inactive_groups.push(InactiveGroup {
                group_index: group.index,
                trigger_index: trigger.index,
                keyspace_index: keyspace.index,
                marked_keys: Set::default(),
                checked_sequence: 0,
                unchecked_close_timestamp: 0,
            });
            self.track_suspended_finishers(self.inactive_groups.len() - 1);
        }
    }

    pub(crate) fn remove_inactive_groups(&mut self, is_selected: impl FnMut(&mut InactiveGroup) -> bool) {
        for group in self.inactive_groups.extract_if(.., is_selected) {
            self.observers.feeds.remove_suspended_finishers(group.group_index);
            self.maintenance.release_value(group.marked_keys.into());
        }
    }

    fn retire_keyspace(&mut self, index: usize) {
        let keyspace = &mut self.keyspaces[index];
        if keyspace.is_retired() {
            return;
        }
        keyspace.retirement_epoch = Some(self.observers.epoch);
        self.observers.version += 1;
        self.observers.watches.trigger_table(keyspace.get_table_id());
        self.observers.watches.trigger_retirement();
        for trigger in &keyspace.triggers {
            self.observers.watches.trigger_feeds(trigger.index);
        }
        self.rankings.remove_keyspace(keyspace.index);
        self.maintenance.add_retired_keyspace(index);
        self.remove_inactive_groups(|group| group.keyspace_index as usize == index);
    }

    /// Returns a group of a keyspace that is not retired. Without `is_privileged`, the group must be active.
    pub(crate) fn find_group(
        &self,
        trigger: &str,
        group: &str,
        is_privileged: bool,
    ) -> Result<(&Group, &Keyspace), CommandError> {
        let Some(definition) = self.schema.find_group(trigger, group) else {
            (self.schema.check_not_dropped(trigger, Some(group)))
                .map_err(|error| CommandError::new(ErrorCode::Retired, error.to_string()))?;
            return Err(self.keyspaces.reject_unknown_name(CommandError::new_malformed(
                match self.schema.find_trigger(trigger) {
                    Some(_) => format!("trigger {trigger:?} has no group {group:?}"),
                    None => format!("trigger {trigger:?} is not in the schema"),
                },
            )));
        };
        let keyspace = &self.keyspaces[self.observers.feeds.get_feed(definition.index).keyspace_index];
        keyspace.check_not_retired()?;
        if keyspace.is_moving {
            return Err(keyspace.build_moving_error());
        }
        if !definition.is_active && !is_privileged {
            let message = format!(
                "group {group:?} of trigger {trigger:?} is not active yet: its activation waits for every replica"
            );
            return Err(CommandError::new(ErrorCode::Lagging, message));
        }
        Ok((definition, keyspace))
    }

    /// Whether no replica can have a newer schema. If one can, an unknown name gets `LAGGING` instead of `ERR`.
    pub fn is_schema_current(&self) -> bool {
        self.keyspaces.is_schema_current
    }

    /// Defers the new updates of those `keyspace_names` that are spanning. Another replica may already have their new races.
    pub fn set_proposed_races(&mut self, keyspace_names: Vec<String>) {
        self.keyspaces.proposed_races = keyspace_names;
    }

    pub fn set_schema_current(&mut self, is_current: bool) {
        self.keyspaces.is_schema_current = is_current;
    }

    /// Registers `watch` until it is triggered or removed. Registering it again has no effect.
    pub fn add_watch(&mut self, watch: WatchId) {
        self.observers.watches.add_watch(watch);
    }

    pub fn remove_watch(&mut self, watch: WatchId) {
        self.observers.watches.remove_watch(watch);
    }

    /// Unregisters and returns the watches whose key changed, became final, was ranked or was retired, or whose feed
    /// gained an event.
    pub fn take_triggered_watches(&mut self) -> Vec<WatchId> {
        self.observers.watches.take_triggered()
    }

    /// Returns a number that increases when a keyspace is retired, and when a batch with a record of such a one is joined.
    pub fn get_retirement_version(&self) -> usize {
        self.schema.count_retired_keyspaces() + self.retired_record_count
    }

    /// Returns a number that increases whenever the digest may have changed.
    pub fn get_version(&self) -> u64 {
        self.observers.version
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        let live_keyspaces = || self.keyspaces.iter_resident().filter(|keyspace| !keyspace.is_retired());
        let triggers = self.keyspaces.iter_resident().flat_map(Keyspace::iter_stored_triggers);
        let memory_bytes = self.keyspaces.iter_resident().map(Keyspace::get_memory_bytes).sum::<usize>()
            + triggers.map(|trigger| self.observers.feeds.get_memory_bytes(trigger.index)).sum::<usize>()
            + self.inactive_groups.iter().map(|group| group.marked_keys.get_heap_size()).sum::<usize>()
            + self.writers.get_memory_bytes()
            + self.observers.decisions.get_memory_bytes()
            + self.observers.scans.get_memory_bytes()
            + self.rankings.get_memory_bytes();
        StoreStatistics {
            key_count: self
                .get_key_count()
                .saturating_add_signed(live_keyspaces().map(Keyspace::count_evicted_keys).sum()),
            memory_bytes: memory_bytes as u64,
            closed_key_count: live_keyspaces().map(Keyspace::count_closed_keys).sum::<u64>()
                + self.observers.decisions.count_undecided_keys() as u64,
            writer_count: self.writers.get_writer_count() as u64,
            applied_update_count: self.applied_update_count,
        }
    }

    /// Returns the number of keys in memory, outside the catalog and retired keyspaces.
    pub fn get_key_count(&self) -> u64 {
        let keyspaces =
            self.keyspaces.iter_resident().filter(|keyspace| !keyspace.is_retired() && keyspace.index != CATALOG_INDEX);
        keyspaces.map(|keyspace| keyspace.table.get_key_count()).sum()
    }
}
