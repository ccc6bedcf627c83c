//! The keys of one keyspace, and how their values are stored.

mod absent_names;
pub(crate) mod cell;
mod checksums;
mod cold_numbers;
mod directory;
mod join;
mod lookup;
mod residency;
mod split_maps;
mod transfer;

use std::borrow::Cow;
use std::collections::BTreeSet;

pub use directory::{CATALOG_INDEX, CATALOG_KEYSPACE, Keyspaces, SPANNING_CATALOG_PREFIX, find_unknown_name_error};
pub use join::Observers;
use latchdb_command::{CommandError, ErrorCode, ReasonCode, RegionId, Timestamp};
use latchdb_lattice::{LatticeType, Max, Min, Value, inline_counter};
use latchdb_schema::{Keyspace as Definition, Trigger};
pub use lookup::{Access, prefetch_cells};
use residency::ColdKeys;
pub use residency::{Requirement, Residency, Summary};
pub use split_maps::{ChangedMembers, SplitMap};

use crate::Epoch;
use crate::feed::{DroppedFeeds, Feeds};
use crate::finality::full_rounds::FullRounds;
use crate::finality::keyspace_close::KeyspaceClose;
use crate::finality::outcome::can_fire_for_round;
use crate::keyspace::cell::Cell;
use crate::ranked::{ScoreIndex, get_score};
pub use crate::table::Target;
use crate::table::table_id::TableId;
use crate::table::{Entry, EntryId, HashedName, KeyTable, Slab, SparseArray};

static ABSENT_CELL: Cell = Cell::new(Value::Bottom);

/// What the value bytes of a table entry hold. Without cold data, an entry exists exactly when its key is closed or
/// above bottom.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// One varint per region, as in [`inline_counter`].
    Counter,
    /// A little-endian `i64`.
    Max,
    Min,
    /// The little-endian index of a [`Cell`]. Only a compaction relocates such an entry.
    Cell,
}

impl Layout {
    pub fn from_definition(definition: &Definition) -> Layout {
        match definition.lattice_type {
            _ if definition.is_sealable => Layout::Cell,
            LatticeType::Counter => Layout::Counter,
            LatticeType::Max => Layout::Max,
            LatticeType::Min => Layout::Min,
            _ => Layout::Cell,
        }
    }

    /// Returns whether the inline `max` or `min` that holds `value` has reached `number`.
    #[inline(always)]
    pub fn has_reached(self, value: i64, number: i64) -> bool {
        if self == Layout::Max { value >= number } else { value <= number }
    }
}

pub struct Keyspace {
    /// The index in batches and snapshots, which counts the catalog.
    pub index: u32,
    pub definition: Definition,
    /// The triggers that have a group.
    pub triggers: Vec<Trigger>,
    pub dropped: DroppedFeeds,
    /// `None` if the definition names no home region, or one that has not been added.
    pub home_region: Option<RegionId>,
    /// The finality watermark of the keyspace's scope.
    pub watermark: Timestamp,
    /// Whether this is the source of a move, or a destination whose keys may not all be applied here.
    pub is_moving: bool,
    /// Whether this is such a destination.
    pub lacks_keys: bool,
    /// See `Store::set_requested_seals`.
    pub is_seal_requested: bool,
    pub close: KeyspaceClose,
    pub full_rounds: FullRounds,
    /// Scans that started in this epoch or earlier still read the keys of a retired keyspace.
    pub retirement_epoch: Option<Epoch>,
    pub layout: Layout,
    pub table: KeyTable,
    pub cells: Slab<Cell>,
    /// By cell index. See `get_verified_cell`.
    pub checksums: SparseArray<u32>,
    /// The part of `Observers::version` that the changes to the values of these keys have added.
    pub change_count: u64,
    /// The heap size of the values in `cells`.
    pub heap_bytes: usize,
    /// The closed keys whose finality has not been processed, by close timestamp.
    pub closed_keys: BTreeSet<(Timestamp, EntryId)>,
    pub cold: ColdKeys,
    /// `None` unless the keyspace is ranked.
    pub scores: Option<Box<ScoreIndex>>,
}

#[inline(always)]
pub fn get_cell_index(entry: Entry<'_>) -> u32 {
    u32::from_le_bytes(*entry.value.first_chunk().expect("a cell index has 4 bytes"))
}

#[inline(always)]
pub fn get_inline_number(value: &[u8]) -> i64 {
    i64::from_le_bytes(*value.first_chunk().expect("a number has 8 bytes"))
}

/// Returns whether `cell` fires `trigger`, on the assumption that it is final, has any ruling it needs, and wins any race.
#[inline(always)]
pub fn is_firing_when_final(lattice_type: &LatticeType, trigger: &Trigger, cell: &Cell) -> bool {
    let Some(threshold) = trigger.condition.as_threshold() else {
        return match trigger.get_max_rank() {
            Some(_) => get_score(lattice_type, cell).is_some_and(|score| trigger.find_rank(score).is_some()),
            None => can_fire_for_round(&trigger.condition, cell.has_conflict()),
        };
    };
    let mut path = trigger.iter_path().peekable();
    if path.peek().is_none() {
        return cell.value.meets_threshold(lattice_type, &threshold);
    }
    lattice_type.resolve_path(path).is_ok_and(|target_type| {
        cell.value.get_path(lattice_type, trigger.iter_path()).meets_threshold(target_type, &threshold)
    })
}

impl Keyspace {
    pub fn new(index: u32, definition: Definition) -> Keyspace {
        let layout = Layout::from_definition(&definition);
        Keyspace {
            index,
            definition,
            triggers: Vec::new(),
            dropped: DroppedFeeds::default(),
            home_region: None,
            watermark: 0,
            is_moving: false,
            lacks_keys: false,
            is_seal_requested: false,
            close: KeyspaceClose::default(),
            full_rounds: FullRounds::default(),
            retirement_epoch: None,
            layout,
            table: KeyTable::default(),
            cells: Slab::default(),
            checksums: SparseArray::default(),
            change_count: 0,
            heap_bytes: 0,
            closed_keys: BTreeSet::new(),
            cold: ColdKeys::default(),
            scores: None,
        }
    }

    #[inline(always)]
    pub fn get_table_id(&self) -> TableId {
        TableId::Keyspace(self.index)
    }

    #[inline(always)]
    pub fn get_type(&self) -> &LatticeType {
        &self.definition.lattice_type
    }

    #[inline(always)]
    pub fn is_retired(&self) -> bool {
        self.retirement_epoch.is_some()
    }

    #[inline(always)]
    pub fn check_not_retired(&self) -> Result<(), CommandError> {
        if self.is_retired() { Err(self.build_retired_error()) } else { Ok(()) }
    }

    #[cold]
    fn build_retired_error(&self) -> CommandError {
        let successor = self.definition.moved_to.as_ref().map(|name| format!(": its keys have moved to {name:?}"));
        let message = format!("keyspace {:?} is retired{}", self.definition.name, successor.unwrap_or_default());
        CommandError::new(ErrorCode::Retired, message)
    }

    #[cold]
    pub fn build_moving_error(&self) -> CommandError {
        let message = format!("keyspace {:?} is part of a move that has not finished here", self.definition.name);
        CommandError::new(ErrorCode::Refused, message).with_reason(ReasonCode::KeyspaceUnavailable)
    }

    /// Returns `keyspace:name`.
    pub fn format_key(&self, name: &[u8]) -> Vec<u8> {
        [self.definition.name.as_bytes(), b":", name].concat()
    }

    /// Returns the state of an entry for queries. An inline counter is presented as a `Max` of its total, which gives
    /// the same answers without allocating columns.
    #[inline(always)]
    pub fn read_entry(&self, entry: Entry<'_>) -> Cow<'_, Cell> {
        Cow::Owned(Cell::new(match self.layout {
            Layout::Cell => return Cow::Borrowed(self.get_verified_cell(get_cell_index(entry))),
            Layout::Counter => Max::new(inline_counter::get_total(entry.value) as i64).into(),
            Layout::Max => Max::new(get_inline_number(entry.value)).into(),
            Layout::Min => Min::new(get_inline_number(entry.value)).into(),
        }))
    }

    #[inline(always)]
    pub fn find_entry(&self, target: &Target<'_>) -> Option<(EntryId, Entry<'_>)> {
        self.table.confirm_entry(target.key, target.candidate)
    }

    /// Calls [`read_entry`](Keyspace::read_entry), or returns an open cell at bottom if the key is absent.
    #[inline(always)]
    pub fn read_key(&self, target: &Target<'_>) -> Cow<'_, Cell> {
        self.find_entry(target).map_or(Cow::Borrowed(&ABSENT_CELL), |(_, entry)| self.read_entry(entry))
    }

    /// Yields each group that has acknowledged `key`, with the epoch of that acknowledgement.
    pub fn iter_acknowledgements(&self, key: HashedName<'_>, feeds: &Feeds) -> impl Iterator<Item = (u32, Epoch)> {
        self.iter_stored_triggers().flat_map(move |trigger| feeds.iter_acknowledgements(trigger.index, key))
    }

    #[inline(always)]
    fn update_closed_keys(&mut self, id: EntryId, old_timestamp: Option<Timestamp>, timestamp: Option<Timestamp>) {
        if let Some(old_timestamp) = old_timestamp {
            self.closed_keys.remove(&(old_timestamp, id));
        }
        self.closed_keys.extend(timestamp.map(|timestamp| (timestamp, id)));
    }

    /// Returns a closed key that is final, but whose finality has not been processed.
    pub fn find_unprocessed_key(&self) -> Option<EntryId> {
        self.closed_keys.first().filter(|(timestamp, _)| *timestamp <= self.watermark).map(|&(_, id)| id)
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.table.get_memory_bytes()
            + self.cells.get_memory_bytes()
            + self.checksums.get_memory_bytes()
            + self.heap_bytes
            + self.full_rounds.get_memory_bytes()
            + self.cold.get_memory_bytes()
            + self.scores.as_ref().map_or(0, |scores| scores.get_memory_bytes())
    }
}
