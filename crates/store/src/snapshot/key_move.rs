//! Reads the keys and the acknowledgements of a keyspace as updates to the destination of its move.
//!
//! The source no longer changes, and the updates are joins, so any replica can repeat any part of the copy. The cold
//! files are read last, so that they have whatever was evicted during the walk of the tables.
//!
//! A join into a counter column would not commute with later increments. A destination with counters therefore has a home
//! region, whose column gets every increment, and each copied total goes to another column, which is only ever joined.

use std::ops::ControlFlow;
use std::task::Poll;

use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_command::shards::find_hash_tag;
use latchdb_command::{CommandError, Operation, PackedUpdates, Path, RegionId, Timestamp, Update, UpdatePacker};
use latchdb_lattice::{Counter, Lattice, LatticeType, MAX_TOTAL, Splitter, Value};
use latchdb_schema::{Keyspace as Definition, Trigger};

use crate::cold::{ColdScan, Jobs, Record, Series};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Layout, Requirement, Residency, Summary};
use crate::table::{Entry, EntryId, KeyTable};
use crate::{Epoch, Store};

/// Limits the entries that one step reads.
pub(super) const STEP_ENTRY_COUNT: usize = 4096;
const STEP_BYTES: usize = 512 << 10;
const PIECE_BYTES: usize = 16 << 10;

/// A position in the source of a move. The default is its start.
#[derive(Default)]
pub struct MoveCursor {
    /// 0 for the keys, and then one for each group.
    pub(super) table_index: usize,
    pub(super) entry_id: EntryId,
    /// The number of rulings and claims that are copied. They follow the last group.
    proposal_count: usize,
    /// The key in the destination, the close timestamp and the remaining pieces of a value.
    value: Option<(Vec<u8>, Option<Timestamp>, Splitter)>,
    /// `entry_id` is valid only while the source has this `table_generation`.
    table_generation: u32,
    cold_keys: Option<ColdScan<(Record, Cell)>>,
}

impl MoveCursor {
    pub(super) fn restart_after_compaction(&mut self, keyspace: &Keyspace) {
        if std::mem::replace(&mut self.table_generation, keyspace.cold.table_generation) != self.table_generation {
            self.entry_id = 0;
        }
    }

    pub(super) fn poll_cold_key(&mut self, keyspace: &Keyspace, jobs: &Jobs) -> Poll<Option<(Record, Cell)>> {
        let decode_cells = |series: &Series, records: Vec<Record>| {
            records.into_iter().map(|record| series.decode_cell(&record).map(|cell| (record, cell))).collect()
        };
        self.cold_keys.take_if(|scan| scan.has_failed() && jobs.get_damage().is_none());
        self.cold_keys.get_or_insert_with(|| ColdScan::new([Series::new(keyspace)], 0, decode_cells)).poll_item(jobs)
    }

    pub(super) fn read_entry<'a>(&mut self, table: &'a KeyTable) -> Option<Entry<'a>> {
        let mut found = None;
        if table.visit_entries(&mut self.entry_id, 1..Epoch::MAX, &mut 1, |_, entry| {
            found = Some(entry);
            0
        }) {
            self.finish_table();
        }
        found
    }

    fn finish_table(&mut self) {
        (self.table_index, self.entry_id) = (self.table_index + 1, 0);
    }
}

/// Returns the counter column with the copied totals of a destination whose increments are in that of `home_region`.
pub(super) fn select_copy_column(home_region: RegionId) -> u8 {
    u8::from(home_region.0 == 0)
}

impl Keyspace {
    /// Returns the counter column with the copied totals, if this is the destination of a move and has counters.
    pub(crate) fn find_copy_column(&self) -> Option<u8> {
        let home_region = self.home_region.filter(|_| self.definition.moved_from.is_some())?;
        self.get_type().has_counter().then_some(select_copy_column(home_region))
    }

    /// Returns the pieces that copy `value`, a result of `source.read_entry` or a cold value, to this keyspace.
    fn split_copy(&self, source: &Keyspace, value: Value) -> Splitter {
        Splitter::new(match self.find_copy_column() {
            None => value,
            Some(column) if source.layout == Layout::Counter => {
                let mut counter = Counter::default();
                counter.add(column, value.get_number(&LatticeType::Max).map_or(0, i64::unsigned_abs));
                counter.into()
            }
            Some(column) => value.merge_columns(source.get_type(), column),
        })
    }
}

impl Store {
    fn get_keyspace(&self, definition: &Definition) -> &Keyspace {
        &self.keyspaces[Keyspaces::convert_schema_index(definition.index)]
    }

    /// Returns the source and the destination of the unfinished move with the oldest source.
    pub fn find_unfinished_move(&self) -> Option<(&Definition, &Definition)> {
        let mut sources = self.keyspaces.iter_resident().filter(|keyspace| keyspace.definition.moved_to.is_some());
        sources
            .find_map(|source| Some((&source.definition, self.schema.find_move_destination(&source.definition.name)?)))
    }

    /// Returns the trigger of which `trigger` is the copy, if `destination` is that of an unfinished move.
    pub(crate) fn find_source_trigger(&self, destination: &Keyspace, trigger: &Trigger) -> Option<&Trigger> {
        let moved_from = destination.definition.moved_from.filter(|_| destination.definition.is_receiving_keys())?;
        let source = &self.keyspaces[Keyspaces::convert_schema_index(moved_from.keyspace_index)];
        let mut pairs = source.triggers.iter().zip(&destination.triggers);
        pairs.find(|(_, copy)| copy.index == trigger.index).map(|(original, _)| original)
    }

    /// Returns the destination of a finished move whose copy may not all be applied here. Its source is already retired.
    pub fn find_incomplete_destination(&self) -> Option<&Definition> {
        let destinations = self.keyspaces.iter_resident().filter(|keyspace| keyspace.lacks_keys);
        destinations
            .map(|keyspace| &keyspace.definition)
            .find(|definition| !definition.is_retired && !definition.is_receiving_keys())
    }

    /// Whether a move makes this replica refuse updates to the keyspace.
    pub fn is_keyspace_moving(&self, definition: &Definition) -> bool {
        self.get_keyspace(definition).is_moving
    }

    /// Returns about the memory that a copy of the keyspace needs. It can evict its values if the original does.
    pub fn get_keyspace_memory_bytes(&self, definition: &Definition) -> u64 {
        let keyspace = self.get_keyspace(definition);
        (keyspace.get_memory_bytes() - if keyspace.cold.has_files() { keyspace.heap_bytes } else { 0 }) as u64
    }

    /// Does one step of the search for a key of `source` whose value `destination` would change, or whose name does not fit
    /// there. If the cluster `is_sharded`, a name needs a hash tag, because the key would otherwise change its slot.
    pub fn find_inconvertible_key(
        &self,
        source: &Definition,
        destination: &Definition,
        is_sharded: bool,
        cursor: &mut MoveCursor,
    ) -> ControlFlow<Option<Vec<u8>>> {
        let keyspace = self.get_keyspace(source);
        let (source_type, destination_type) = (&source.lattice_type, &destination.lattice_type);
        let has_every_tag = match destination.hash_tag {
            Some(_) => source.hash_tag == destination.hash_tag,
            None => source.hash_tag.is_some() || !is_sharded,
        };
        let is_every_key_convertible =
            has_every_tag && source_type == destination_type && destination.name.len() <= source.name.len();
        let max_name_bytes = MAX_KEY_BYTES - destination.name.len() - ":".len();
        let is_convertible = |name: &[u8], cell: &Cell| {
            name.len() <= max_name_bytes
                && destination.accepts_key(name)
                && (!is_sharded || find_hash_tag(name).is_some())
                && cell.value.is_convertible(source_type, destination_type)
        };
        // A stub that may be inconvertible is loaded, unless its record alone shows that.
        let requirement = match *destination_type {
            LatticeType::Tally { cap } => {
                Requirement::Bound(keyspace.get_tally_cap().min(cap.unwrap_or(MAX_TOTAL) as i64))
            }
            LatticeType::Map(_) => Requirement::Value,
            _ => Requirement::Events,
        };
        if is_every_key_convertible {
            return ControlFlow::Break(None);
        }
        cursor.restart_after_compaction(keyspace);
        let mut first_cold_id = None;
        for _ in 0..STEP_ENTRY_COUNT {
            let entry_id = cursor.entry_id;
            if cursor.table_index > 0 && first_cold_id.is_some() {
                break;
            } else if cursor.table_index > 0 {
                match cursor.poll_cold_key(keyspace, &self.cold.jobs) {
                    Poll::Pending => break,
                    Poll::Ready(Some((record, cell))) if is_convertible(&record.name, &cell) => {}
                    Poll::Ready(found) => {
                        return ControlFlow::Break(found.map(|(record, _)| keyspace.format_key(&record.name)));
                    }
                }
            } else if let Some(entry) = cursor.read_entry(&keyspace.table) {
                // The record of such a stub is the whole key.
                if matches!(keyspace.get_residency(entry), Residency::Stub(Summary::Closed { .. })) {
                    continue;
                }
                if keyspace.request_if_cold(&self.keyspaces.locate_name(keyspace.index, entry.name), requirement) {
                    first_cold_id.get_or_insert(entry_id);
                } else if !is_convertible(entry.name, &keyspace.read_entry(entry)) {
                    return ControlFlow::Break(Some(keyspace.format_key(entry.name)));
                }
            }
        }
        if let Some(entry_id) = first_cold_id {
            (cursor.table_index, cursor.entry_id) = (0, entry_id);
        }
        ControlFlow::Continue(())
    }

    /// Returns the next privileged updates that copy `source` to `destination`, or `None` after the last. They are
    /// empty while the disk is being read, memory is being freed, or a proposal is undecided.
    pub fn read_moved_keys(
        &self,
        source: &Definition,
        destination: &Definition,
        cursor: &mut MoveCursor,
    ) -> Result<Option<PackedUpdates>, CommandError> {
        let (keyspace, destination) = (self.get_keyspace(source), self.get_keyspace(destination));
        let groups: Vec<_> = (self.schema.iter_triggers(source))
            .flat_map(|trigger| self.schema.iter_groups(trigger).map(move |group| (trigger, group)))
            .filter(|(_, group)| !group.is_built_in())
            .collect();
        let (mut packer, mut payload) = (UpdatePacker::default(), Vec::new());
        let mut entry_count = 0;
        while !self.is_eviction_behind() && entry_count < STEP_ENTRY_COUNT && packer.get_byte_count() < STEP_BYTES {
            if let Some((key, close_timestamp, pieces)) = &mut cursor.value {
                payload.clear();
                Cell::put_header(*close_timestamp, &mut payload);
                pieces.write_next_piece(&mut payload, PIECE_BYTES);
                packer.push(&Update { key, path: Path::ROOT, operation: Operation::Join { payload: &payload } })?;
                cursor.value.take_if(|(_, _, pieces)| pieces.is_finished());
                continue;
            }
            if cursor.table_index == 0 {
                let (entry_id, entry) = (cursor.entry_id, cursor.read_entry(&keyspace.table));
                // The total of a counter is not the join of the totals of its cell and of its record.
                let is_partial = |entry: Entry<'_>| {
                    keyspace.get_type().has_counter()
                        && keyspace.get_residency(entry) == Residency::Unknown
                        && !keyspace.read_entry(entry).value.is_bottom()
                        && keyspace.request_if_cold(
                            &self.keyspaces.locate_name(keyspace.index, entry.name),
                            Requirement::Value,
                        )
                };
                if entry.is_some_and(is_partial) {
                    (cursor.table_index, cursor.entry_id) = (0, entry_id);
                    break;
                }
                cursor.value = entry.map(|entry| {
                    let cell = keyspace.read_entry(entry);
                    let pieces = destination.split_copy(keyspace, cell.value.clone());
                    (destination.format_key(entry.name), cell.get_close_timestamp(), pieces)
                });
            } else if let Some((trigger, group)) = groups.get(cursor.table_index - 1) {
                let (feed, mut key) = (self.observers.feeds.get_feed(group.index), None);
                if feed.visit_acknowledgements(&mut cursor.entry_id, 1..Epoch::MAX, &mut 1, |name, _| {
                    key = Some(destination.format_key(name));
                    0
                }) {
                    cursor.finish_table();
                }
                if let Some(key) = &key {
                    let operation = Operation::FeedAck { trigger: &trigger.name, group: &group.name };
                    packer.push(&Update { key, path: Path::ROOT, operation })?;
                }
            } else if cursor.proposal_count == 0 && self.is_deciding_proposals(keyspace) {
                // The destination would claim an unclaimed finisher in table order.
                break;
            } else if let Some(name) =
                self.encode_moved_proposal([keyspace, destination], cursor.proposal_count, &mut payload)
            {
                cursor.proposal_count += 1;
                let (key, operation) = (destination.format_key(name), Operation::JoinProposal { payload: &payload });
                packer.push(&Update { key: &key, path: Path::ROOT, operation })?;
            } else {
                let (record, cell) = match cursor.poll_cold_key(keyspace, &self.cold.jobs) {
                    Poll::Pending => break,
                    Poll::Ready(None) => return Ok((packer.get_count() > 0).then(|| packer.finish())),
                    Poll::Ready(Some(key)) => key,
                };
                let key = destination.format_key(&record.name);
                for (trigger, group) in groups.iter().filter(|(_, group)| record.group_indexes.contains(&group.index)) {
                    let operation = Operation::FeedAck { trigger: &trigger.name, group: &group.name };
                    packer.push(&Update { key: &key, path: Path::ROOT, operation })?;
                }
                cursor.value = Some((key, cell.get_close_timestamp(), destination.split_copy(keyspace, cell.value)));
            }
            entry_count += 1;
        }
        Ok(Some(packer.finish()))
    }
}
