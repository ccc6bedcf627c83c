//! The part of a flush that writes the members of split maps and the rank indexes, to a file of their own.

use std::rc::Rc;

use latchdb_disk::{ColdError, ColdFile, ColdLookup, ColdRecord, ColdWriter};
use latchdb_lattice::{Lattice, Value};

use super::Record;
use super::auxiliary::{AuxiliaryKey, encode_auxiliary_body};
use super::event_stamps::put_event_stamps;
use super::flush::Flush;
use super::rank_index::{DIRECTORY_ID, RankDirectory, build_block_key, encode_rank_index, find_score_type};
use super::split_record::{get_member, iter_members};
use crate::keyspace::cell::Cell;

enum PendingRecord {
    /// What memory has of a map, the stamp of its key, and the length of the member. Copies of the tallies would double it.
    Member(Rc<Cell>, u64, usize),
    RankBlock(Vec<u8>),
}

#[derive(Default)]
pub struct AuxiliaryRecords(Vec<(AuxiliaryKey, PendingRecord)>);

/// Returns `member` of the map in `cell` as a cell of its own.
fn copy_member(cell: &Cell, member: &[u8]) -> Cell {
    let tally = get_member(&cell.value, member);
    // A frozen tally must never arrive at a key that is open.
    let is_frozen = matches!(tally, Value::Tally(tally) if tally.is_frozen());
    let mut member_cell = if is_frozen { cell.copy_close_timestamp() } else { Cell::default() };
    member_cell.value.clone_from(tally);
    member_cell
}

impl Flush {
    pub(super) fn add_members(&self, records: &mut AuxiliaryRecords, head: &Record, cell: &Cell) {
        let shared_cell = Rc::new(cell.clone());
        for (member, _) in iter_members(&cell.value) {
            let record = PendingRecord::Member(shared_cell.clone(), head.stamp, member.len());
            records.0.push((self.series.build_member_key(&head.name, member), record));
        }
    }

    /// Keeps the rank index of the key `name` consistent with `cell`, which is its whole value or its totals.
    pub(super) fn update_rank_index(
        &self,
        records: &mut AuxiliaryRecords,
        lookup: &mut ColdLookup<'_>,
        (name, cell): (&[u8], &Cell),
        is_changed: bool,
    ) -> Result<(), ColdError> {
        let (lattice_type, name_seed) = (&self.series.definition.lattice_type, self.series.name_seed);
        let Some(min_count) = self.min_indexed_member_count.filter(|_| find_score_type(lattice_type).is_some()) else {
            return Ok(());
        };
        let directory_key = build_block_key(name_seed, name, DIRECTORY_ID);
        let has_index = directory_key.find_payload(lookup)?.and_then(RankDirectory::decode).is_some();
        let is_indexable = cell.value.count_members() >= min_count
            && (cell.get_close_timestamp().is_some() || self.is_keyspace_closed);
        if is_indexable && (is_changed || !has_index) {
            let blocks = encode_rank_index(cell, lattice_type).into_iter();
            records.0.extend(
                blocks.map(|(id, payload)| (build_block_key(name_seed, name, id), PendingRecord::RankBlock(payload))),
            );
        } else if has_index && is_changed {
            records.0.push((directory_key, PendingRecord::RankBlock(Vec::new())));
        }
        Ok(())
    }

    /// Returns the stamp and the payload of the member `key`, or `None` if its record contains `cell`.
    fn join_member(
        &self,
        lookup: &mut ColdLookup<'_>,
        key: &AuxiliaryKey,
        mut cell: Cell,
        mut stamp: u64,
    ) -> Result<Option<(u64, Vec<u8>)>, ColdError> {
        let (mut previous, mut payload) = (None, Vec::new());
        if let Some(record) = key.find_record(lookup)? {
            let old_cell = self.series.decode_member(&record.payload, 0)?;
            cell.join_cell(old_cell.clone(), self.series.get_member_type()?);
            if cell == old_cell {
                return Ok(None);
            }
            stamp = stamp.max(record.stamp);
            previous = Some((record, old_cell));
        }
        put_event_stamps(&cell, previous.as_ref().map(|(record, cell)| (record, cell)), |_| stamp, &mut payload);
        Cell::put_header(cell.get_close_timestamp(), &mut payload);
        cell.value.encode(&mut payload);
        Ok((!cell.value.is_bottom()).then_some((stamp, payload)))
    }

    /// Returns `None` if no record has changed.
    pub(super) fn write_auxiliary_file(
        &self,
        AuxiliaryRecords(mut records): AuxiliaryRecords,
    ) -> Result<Option<ColdFile>, ColdError> {
        records.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let (mut lookup, mut writer, record_count) = (ColdLookup::new(&self.series.files), None, records.len() as u64);
        for (key, record) in records {
            let contents = match record {
                PendingRecord::Member(cell, stamp, member_bytes) => {
                    let member = &key.name[key.name.len() - member_bytes..];
                    self.join_member(&mut lookup, &key, copy_member(&cell, member), stamp)?
                }
                // No state delta selects it.
                PendingRecord::RankBlock(payload) => Some((0, payload)),
            };
            if let Some((stamp, payload)) = contents {
                let record =
                    ColdRecord { hash: key.hash, name: &key.name, stamp, body: &encode_auxiliary_body(&payload) };
                self.open_writer(&mut writer, self.auxiliary_file_number, record_count)?.write_record(record)?;
            }
        }
        writer.map(ColdWriter::finish_file).transpose()
    }
}
