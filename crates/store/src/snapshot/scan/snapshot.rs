//! The encoding of scanned entries as snapshot chunks.

use std::task::Poll;

use latchdb_command::{RegionId, RegionSet, Timestamp};
use latchdb_disk::ColdError;
use latchdb_lattice::{DotSet, Lattice, Releaser, Splitter, StampedSplitter};

use super::stamp_table::StampTable;
use super::{Selection, Sink, SnapshotSection};
use crate::codec::chunk::{ChunkWriter, Stamp};
use crate::cold::{ColdLane, ColdScan, Jobs, Record, Series, encode_stub};
use crate::deduplication::writers::{DotRecordName, Writers};
use crate::feed::{InactiveGroup, MARK_PAYLOAD};
use crate::finality::decision::ProposalScan;
use crate::keyspace::cell::{Cell, RELEASE_COST};
use crate::keyspace::{Keyspace, Keyspaces, Layout, Residency, Summary};
use crate::table::Entry;
use crate::table::table_id::TableId;
use crate::{Epoch, STEP_BUDGET};

/// A value with a larger heap size is encoded in pieces of about this size.
const PIECE_BYTES: usize = 16 << 10;
const RECORD_COST: usize = 5;
const CELL_COST: usize = 8;
/// The cost of a step of a `StampedSplitter` that yields no piece.
const SEARCH_COST: usize = STEP_BUDGET / 8;

/// The result of one bounded step of a snapshot.
#[derive(Debug)]
pub enum SnapshotStep {
    /// An uncompressed chunk of about 64 KiB, plus at most one slot value. Chunks can be installed in any order.
    Chunk(Vec<u8>),
    InProgress,
    Finished,
}

/// A copy-on-write clone that is being encoded.
enum LargeValue {
    LegacyDots {
        region: RegionId,
        pieces: Splitter<DotSet>,
    },
    Cell {
        table: TableId,
        name: Vec<u8>,
        close_timestamp: Option<Timestamp>,
        pieces: Splitter,
    },
    StampedCell {
        table: TableId,
        name: Vec<u8>,
        close_timestamp: Option<Timestamp>,
        stamp: Stamp,
        pieces: StampedSplitter,
    },
}

pub struct SnapshotSink {
    writer: ChunkWriter,
    /// Only a stamped snapshot has one.
    stamp_table: Option<StampTable>,
    /// `None` selects everything.
    selection: Option<Selection>,
    large_values: Vec<LargeValue>,
    proposals: ProposalScan,
    inactive_groups: Vec<InactiveGroup>,
    payload: Vec<u8>,
    releaser: Releaser,
    /// They follow the chunks of the tables, unless `is_partial_delta`.
    pub cold_chunks: ColdScan<Vec<u8>>,
}

/// Writes the marks of the key `name`. Every record of the key directly follows them, in the same chunk.
#[inline(always)]
fn put_marks(writer: &mut ChunkWriter, groups: &[InactiveGroup], table: TableId, name: &[u8]) {
    for group in groups {
        if table == TableId::Keyspace(group.keyspace_index) && group.marked_keys.contains(name) {
            writer.put_prefix_record(TableId::Group(group.group_index), name, MARK_PAYLOAD);
        }
    }
}

/// Returns the chunks of `records`. The acknowledgements of a key are in the same chunk as each piece of its value.
/// Stamped pieces and events from before `since` are omitted.
fn encode_records(
    series: &Series,
    records: &[Record],
    since: u64,
    groups: &[InactiveGroup],
) -> Result<Vec<Vec<u8>>, ColdError> {
    let (mut writer, table) = (ChunkWriter::default(), TableId::Keyspace(series.keyspace_index));
    let layout = Layout::from_definition(&series.definition);
    for record in records {
        let mut put_piece = |payload: &[u8]| {
            record
                .group_indexes
                .iter()
                .for_each(|&index| writer.put_prefix_record(TableId::Group(index), &record.name, &[]));
            put_marks(&mut writer, groups, table, &record.name);
            writer.put_record(table, &record.name, payload);
        };
        if layout != Layout::Cell {
            put_piece(&layout.encode_number_payload(&series.decode_cell(record)?));
            continue;
        }
        if let Some(pieces) = series.list_stamped_pieces(record)? {
            // The last piece also carries the acknowledgements, which may be newer.
            let start = pieces.partition_point(|piece| piece.stamp < since).min(pieces.len().saturating_sub(1));
            pieces[start..].iter().for_each(|piece| put_piece(piece.payload));
            continue;
        }
        let payload = series.select_payload(record, since)?;
        if payload.len() <= PIECE_BYTES {
            put_piece(&payload);
            continue;
        }
        let cell = series.decode_payload(&payload)?;
        let (close_timestamp, mut pieces) = (cell.get_close_timestamp(), Splitter::new(cell.value));
        while !pieces.is_finished() {
            let mut payload = Vec::new();
            Cell::put_header(close_timestamp, &mut payload);
            pieces.write_next_piece(&mut payload, PIECE_BYTES);
            put_piece(&payload);
        }
    }
    writer.complete_chunk();
    Ok(std::iter::from_fn(|| writer.take_chunk()).collect())
}

impl SnapshotSink {
    /// The writer tables are bounded, so they are encoded at once.
    pub fn new(
        writers: &Writers,
        proposals: ProposalScan,
        inactive_groups: Vec<InactiveGroup>,
        stamp_epochs: Option<Vec<Epoch>>,
        selection: Option<Selection>,
    ) -> SnapshotSink {
        let mut writer = ChunkWriter::default();
        writer.stamp = stamp_epochs.is_some().then_some(Stamp::MIN);
        let has_counters = selection.as_ref().is_none_or(|selection| selection.section == SnapshotSection::Counters);
        let writer_regions = if has_counters { RegionSet::ALL } else { RegionSet::EMPTY };
        for (region, table) in writer_regions.iter().zip(&*writers.tables) {
            table.encode_pieces(|piece| {
                writer.put_record(TableId::Dots, &DotRecordName::Writers(region).encode(), piece)
            });
        }
        let regions = writer_regions.iter().zip(&*writers.legacy_dots).filter(|(_, dots)| !dots.is_bottom());
        let large_values = regions
            .map(|(region, dots)| LargeValue::LegacyDots { region, pieces: Splitter::new(dots.clone()) })
            .collect();
        SnapshotSink {
            writer,
            stamp_table: stamp_epochs.map(StampTable::new),
            selection,
            large_values,
            proposals: if has_counters { proposals } else { ProposalScan::default() },
            inactive_groups,
            payload: Vec::new(),
            releaser: Releaser::default(),
            cold_chunks: ColdScan::default(),
        }
    }

    /// Adds the cold records whose stamp is at least `since`, except to a stamped snapshot, which has a `ColdManifest`.
    pub fn add_cold_files(&mut self, keyspaces: &Keyspaces, since: u64) {
        let is_included = |keyspace: &&Keyspace| !self.is_stamped() && self.includes_keyspace(keyspace);
        let series = keyspaces
            .iter_with_cold_files()
            .filter(is_included)
            .map(|keyspace| Series::with_partial_keys(keyspaces, keyspace, self.selection.is_none()));
        let (selection, groups) = (self.selection.clone(), self.inactive_groups.clone());
        self.cold_chunks =
            ColdScan::new(series, since, move |series, records| encode_records(series, &records, since, &groups))
                .filter_names(move |name| selection.as_ref().is_none_or(|selection| selection.includes_name(name)));
    }

    pub fn is_stamped(&self) -> bool {
        self.stamp_table.is_some()
    }

    /// Whether this is a state delta with a base. Most steps of its walk yield no chunk, so it reads cold files meanwhile.
    pub fn is_partial_delta(&self) -> bool {
        self.selection.as_ref().is_some_and(|selection| selection.since > 0)
    }

    pub fn poll_cold_chunk(&mut self, jobs: &Jobs) -> Poll<Option<Vec<u8>>> {
        let lane = if self.selection.is_some() { ColdLane::Repair } else { ColdLane::Background };
        self.cold_chunks.poll_item_in_lane(jobs, lane)
    }

    /// Returns the cost of the next proposal, or `None` after the last.
    fn put_next_proposal(&mut self) -> Option<usize> {
        let mut proposals = std::mem::take(&mut self.proposals);
        let payload_size = proposals.visit_next(|keyspace_index, epoch, name, payload| {
            self.set_epoch(epoch);
            put_marks(&mut self.writer, &self.inactive_groups, TableId::Keyspace(keyspace_index), name);
            self.writer.put_record(TableId::Proposals, name, payload);
        });
        self.proposals = proposals;
        Some(RECORD_COST + payload_size?)
    }

    /// With `is_finished`, also returns the last, incomplete chunk.
    pub fn take_chunk(&mut self, is_finished: bool) -> Option<Vec<u8>> {
        if is_finished {
            self.writer.complete_chunk();
        }
        self.writer.take_chunk()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.writer.get_memory_bytes()
    }
}

impl Sink for SnapshotSink {
    fn includes_keyspace(&self, keyspace: &Keyspace) -> bool {
        self.selection.as_ref().is_none_or(|selection| selection.includes_table(keyspace, false))
    }

    fn includes_acknowledgements(&self, keyspace: &Keyspace) -> bool {
        self.selection.as_ref().is_none_or(|selection| selection.includes_table(keyspace, true))
    }

    #[inline(always)]
    fn includes_name(&self, name: &[u8]) -> bool {
        self.selection.as_ref().is_none_or(|selection| selection.includes_name(name))
    }

    #[inline(always)]
    fn set_epoch(&mut self, epoch: Epoch) {
        if let Some(stamp_table) = &self.stamp_table {
            self.writer.stamp = Some(stamp_table.get_stamp(epoch));
        }
    }

    #[inline(always)]
    fn put_inline_entry(&mut self, keyspace: &Keyspace, entry: Entry<'_>) -> usize {
        put_marks(&mut self.writer, &self.inactive_groups, keyspace.get_table_id(), entry.name);
        self.writer.put_record_with(keyspace.get_table_id(), entry.name, |output| {
            keyspace.layout.put_number_payload(entry.value, output)
        });
        RECORD_COST + entry.name.len() / 16
    }

    #[inline(always)]
    fn put_cell(&mut self, keyspace: &Keyspace, name: &[u8], cell: &Cell) -> usize {
        let (table, close_timestamp) = (keyspace.get_table_id(), cell.get_close_timestamp());
        if cell.value.get_heap_size() > PIECE_BYTES {
            let (name, value) = (name.to_vec(), cell.value.clone());
            self.large_values.push(match self.stamp_table.as_ref().zip(self.writer.stamp) {
                Some((stamp_table, stamp)) => {
                    let reached_epochs = stamp_table.list_first_epochs(stamp);
                    let pieces = StampedSplitter::new(value, reached_epochs.iter().rev().copied());
                    LargeValue::StampedCell { table, name, close_timestamp, stamp, pieces }
                }
                None => {
                    let since = self.selection.as_ref().map_or(0, |selection| selection.since);
                    LargeValue::Cell { table, name, close_timestamp, pieces: Splitter::select_changes(value, since) }
                }
            });
            return CELL_COST + PIECE_BYTES;
        }
        put_marks(&mut self.writer, &self.inactive_groups, table, name);
        let payload_size = self.writer.put_record_with(table, name, |output| {
            Cell::put_header(close_timestamp, output);
            cell.value.encode(output);
        });
        CELL_COST + (name.len() + payload_size) / 4
    }

    /// A stamped snapshot has a record even for an empty cell, so that its key is loaded and fires its events.
    fn put_cold_cell(&mut self, keyspace: &Keyspace, name: &[u8], cell: &Cell, residency: Residency) -> usize {
        let (table, is_stamped) = (keyspace.get_table_id(), self.is_stamped());
        let is_empty = match residency {
            Residency::Stub(summary) => {
                if is_stamped {
                    put_marks(&mut self.writer, &self.inactive_groups, table, name);
                    self.writer.put_record_with(table, name, |output| encode_stub(cell, summary, output));
                }
                // A split map can be closed after its head was written.
                if summary == Summary::Members { cell.is_bottom() } else { cell.value.is_bottom() }
            }
            _ => cell.is_bottom() && !is_stamped,
        };
        CELL_COST + if is_empty { 0 } else { self.put_cell(keyspace, name, cell) }
    }

    fn put_acknowledgement(&mut self, group_index: u32, name: &[u8]) -> usize {
        self.writer.put_record(TableId::Group(group_index), name, &[]);
        RECORD_COST + name.len() / 16
    }

    fn process_large_value(&mut self) -> Option<usize> {
        if self.releaser.poll() {
            return Some(RELEASE_COST);
        }
        if let Some(cost) = self.put_next_proposal() {
            return Some(cost);
        }
        self.payload.clear();
        let is_finished = match self.large_values.last_mut()? {
            LargeValue::LegacyDots { region, pieces } => {
                pieces.write_next_piece(&mut self.payload, PIECE_BYTES);
                self.writer.put_record(TableId::Dots, &DotRecordName::LegacyDots(*region).encode(), &self.payload);
                pieces.is_finished()
            }
            LargeValue::StampedCell { table, name, close_timestamp, stamp, pieces } => {
                // Closing the key may be its last change, which must get its stamp.
                Cell::put_header(close_timestamp.filter(|_| pieces.is_in_last_pass()), &mut self.payload);
                let Some(epoch) = pieces.write_next_piece(&mut self.payload, PIECE_BYTES) else {
                    return Some(SEARCH_COST);
                };
                self.writer.stamp = self.stamp_table.as_ref().map(|table| table.get_stamp(epoch).min(*stamp));
                put_marks(&mut self.writer, &self.inactive_groups, *table, name);
                self.writer.put_record(*table, name, &self.payload);
                pieces.is_finished()
            }
            LargeValue::Cell { table, name, close_timestamp, pieces } => {
                Cell::put_header(*close_timestamp, &mut self.payload);
                pieces.write_next_piece(&mut self.payload, PIECE_BYTES);
                put_marks(&mut self.writer, &self.inactive_groups, *table, name);
                self.writer.put_record(*table, name, &self.payload);
                pieces.is_finished()
            }
        };
        match self.large_values.pop_if(|_| is_finished) {
            Some(LargeValue::Cell { pieces, .. }) => self.releaser.push(pieces.into_value()),
            Some(LargeValue::StampedCell { pieces, .. }) => self.releaser.push(pieces.into_value()),
            Some(LargeValue::LegacyDots { .. }) | None => {}
        }
        Some(CELL_COST + self.payload.len())
    }
}
