//! The contents of a cold record, and the form of a stub in a checkpoint.

use std::borrow::Cow;
use std::sync::Arc;

use latchdb_disk::{ColdError, ColdFile, ColdLookup, ColdRecord};
use latchdb_encoding::{Reader, put_varint};
use latchdb_lattice::{Counter, Lattice, LatticeType, Value};
use latchdb_schema::Keyspace as Definition;

use super::DeferredIncrements;
use super::event_stamps::EventStamps;
use super::manifest::StampMap;
use super::split_record::Head;
use super::stamped_payload::{StampedPiece, find_piece_list, read_pieces};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Keyspaces, Layout, Residency, Summary};

/// A whole key. Its body is a list of `group_indexes`, followed by `payload`.
pub struct Record {
    pub name: Vec<u8>,
    pub stamp: u64,
    /// The groups that have acknowledged a key that may lose its entry, in ascending order. Those of others stay in memory.
    pub group_indexes: Vec<u32>,
    /// The cell, encoded as in a snapshot, in `stamped_payload`, in `event_stamps` or as a `Head`.
    pub payload: Vec<u8>,
}

impl Record {
    pub fn encode_body(&self) -> Vec<u8> {
        let mut body = Vec::with_capacity(self.payload.len() + 8);
        put_varint(&mut body, self.group_indexes.len() as u64);
        self.group_indexes.iter().for_each(|&index| put_varint(&mut body, index.into()));
        body.extend_from_slice(&self.payload);
        body
    }
}

/// The cold files of a keyspace at one point in time. None of them is deleted while this exists.
pub struct Series {
    pub keyspace_index: u32,
    pub definition: Definition,
    pub files: Vec<Arc<ColdFile>>,
    pub(super) name_seed: u64,
    /// Empty, except after `with_deferred_increments`.
    pub deferred_increments: DeferredIncrements,
    /// The hash, the name and the cell of each key that a `ColdScan` completes. Empty, except after `with_partial_keys`.
    pub(super) partial_keys: Vec<(u64, Vec<u8>, Cell)>,
    /// With it, the elements of a decoded cell get the epochs of their stamped pieces.
    stamps: Option<StampMap>,
}

impl Series {
    pub fn new(keyspace: &Keyspace) -> Series {
        let (definition, files) = (keyspace.definition.clone(), keyspace.cold.files.clone());
        Series {
            keyspace_index: keyspace.index,
            definition,
            files,
            name_seed: keyspace.cold.name_seed,
            deferred_increments: Default::default(),
            partial_keys: Vec::new(),
            stamps: None,
        }
    }

    pub fn with_deferred_increments(keyspace: &Keyspace) -> Series {
        Series { deferred_increments: keyspace.cold.deferred_increments.clone(), ..Series::new(keyspace) }
    }

    /// Also has the cells of the keys with deferred increments. If `is_backup`, it has those of all keys whose counters are
    /// partly in memory: a restore sums the columns of each record, so one record must have them all.
    pub fn with_partial_keys(keyspaces: &Keyspaces, keyspace: &Keyspace, is_backup: bool) -> Series {
        let find_partial_key = |name: &[u8]| {
            let key = keyspaces.hash_name(name);
            let (_, entry) = keyspace.table.find_entry(key)?;
            let cell = keyspace.read_entry(entry);
            (keyspace.get_residency(entry) == Residency::Unknown && !cell.value.is_bottom())
                .then(|| (key.hash, name.to_vec(), cell.into_owned()))
        };
        let requests = keyspace.cold.requests.borrow();
        let partial_keys = if is_backup && keyspace.layout == Layout::Cell && keyspace.get_type().has_counter() {
            requests.iter_names().filter_map(find_partial_key).collect()
        } else {
            keyspace.cold.deferred_increments.iter_names().filter_map(find_partial_key).collect()
        };
        Series { partial_keys, ..Series::with_deferred_increments(keyspace) }
    }

    pub(super) fn with_stamps(self, stamps: &StampMap) -> Series {
        Series { stamps: Some(stamps.clone()), ..self }
    }

    /// The loss of any file makes the next start discard them all, so the error need not name the right one.
    pub(super) fn reject_record(&self) -> ColdError {
        self.files[0].build_damage_error("a record of its keyspace does not match the schema")
    }

    pub fn decode_record(&self, ColdRecord { name, stamp, body, .. }: ColdRecord<'_>) -> Result<Record, ColdError> {
        let mut reader = Reader::new(body);
        let group_indexes = reader.read_list(Reader::read_u32).ok_or_else(|| self.reject_record())?;
        Ok(Record { name: name.to_vec(), stamp, group_indexes, payload: reader.get_remainder().to_vec() })
    }

    /// Returns `None` if `record` has its cell in one piece.
    pub fn list_stamped_pieces<'a>(&self, record: &'a Record) -> Result<Option<Vec<StampedPiece<'a>>>, ColdError> {
        find_piece_list(&record.payload).map(|list| read_pieces(list).ok_or_else(|| self.reject_record())).transpose()
    }

    /// Returns the payload of `record`, which has no stamped pieces, for a snapshot of the changes from the stamp `since` on.
    pub fn select_payload<'a>(&self, record: &'a Record, since: u64) -> Result<Cow<'a, [u8]>, ColdError> {
        let (stamps, payload) = EventStamps::split_payload(&record.payload).ok_or_else(|| self.reject_record())?;
        let Some(stamps) = stamps.filter(|stamps| stamps.has_stamp_before(since)) else { return Ok(payload.into()) };
        let cell = stamps.select_events(&self.decode_payload(payload)?, since).ok_or_else(|| self.reject_record())?;
        let mut selected = Vec::new();
        Cell::put_header(None, &mut selected);
        cell.value.encode(&mut selected);
        Ok(selected.into())
    }

    fn join_payload(&self, cell: &mut Cell, payload: &[u8]) -> Result<bool, ColdError> {
        cell.join_payload(payload, &self.definition, Counter::ALL_COLUMNS).ok_or_else(|| self.reject_record())
    }

    /// `payload` is encoded as in a snapshot.
    pub fn decode_payload(&self, payload: &[u8]) -> Result<Cell, ColdError> {
        let mut cell = Cell::default();
        self.join_payload(&mut cell, payload).map(|_| cell)
    }

    /// Returns only the totals of a head.
    pub fn decode_cell(&self, record: &Record) -> Result<Cell, ColdError> {
        if let Some(head) = Head::decode(&record.payload) {
            return self.decode_totals(&head);
        }
        let Some(pieces) = self.list_stamped_pieces(record)? else {
            return self.decode_payload(&self.select_payload(record, 0)?);
        };
        let mut cell = Cell::default();
        for StampedPiece { stamp, payload } in pieces {
            self.stamps.iter().for_each(|stamps| cell.value.set_stamp(stamps.convert_stamp(stamp)));
            self.join_payload(&mut cell, payload)?;
        }
        Ok(cell)
    }

    /// Returns the newest record of `name`. `lookup` is over `files`.
    pub fn find_record(
        &self,
        lookup: &mut ColdLookup<'_>,
        hash: u64,
        name: &[u8],
    ) -> Result<Option<Record>, ColdError> {
        lookup.find_record(hash, name)?.map(|record| self.decode_record(record)).transpose()
    }

    /// Returns the whole value of the key of `record`, which is its newest.
    pub fn read_whole_cell(&self, lookup: &mut ColdLookup<'_>, record: &Record) -> Result<Cell, ColdError> {
        match Head::decode(&record.payload) {
            Some(head) => self.assemble_map(lookup, &record.name, &head),
            None => self.decode_cell(record),
        }
    }

    /// Returns the results of `find_record` and `read_whole_cell`.
    pub fn find_key(
        &self,
        lookup: &mut ColdLookup<'_>,
        hash: u64,
        name: &[u8],
    ) -> Result<Option<(Record, Cell)>, ColdError> {
        let Some(record) = self.find_record(lookup, hash, name)? else { return Ok(None) };
        self.read_whole_cell(lookup, &record).map(|cell| Some((record, cell)))
    }
}

/// The number of a stub with `Summary::Members`. That of a closed one is 0 or 1.
const MEMBERS_STUB_NUMBER: u32 = 2;

/// Writes a cell without a value, followed by `summary`.
pub fn encode_stub(cell: &Cell, summary: Summary, output: &mut Vec<u8>) {
    Cell::put_header(cell.get_close_timestamp(), output);
    Value::Bottom.encode(output);
    match summary {
        Summary::Tally { total } => put_varint(output, total.into()),
        Summary::Closed { has_conflict } => put_varint(output, has_conflict.into()),
        Summary::Members => put_varint(output, MEMBERS_STUB_NUMBER.into()),
    }
}

/// Returns `None` for the payload of an ordinary cell.
pub fn decode_stub(payload: &[u8], definition: &Definition) -> Option<(Cell, Summary)> {
    let (mut reader, mut cell) = (Reader::new(payload), Cell::default());
    let is_closed = cell.close_at(Cell::read_header(&mut reader)?);
    let is_open_tally = !is_closed && matches!(definition.lattice_type, LatticeType::Tally { .. });
    let number = reader.read_byte().filter(|&value_tag| value_tag == 0).and_then(|_| reader.read_u32())?;
    let summary = match number {
        total if is_open_tally => Summary::Tally { total },
        MEMBERS_STUB_NUMBER => Summary::Members,
        _ => Summary::Closed { has_conflict: number != 0 },
    };
    Some((cell, summary))
}
