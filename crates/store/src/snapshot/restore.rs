//! Adapts snapshot chunks to a cluster with other regions.

use latchdb_command::{RegionId, StreamId};
use latchdb_encoding::put_varint;
use latchdb_lattice::{Counter, inline_counter};

use super::key_move::select_copy_column;
use crate::Store;
use crate::codec::DecodeError;
use crate::codec::chunk::{ChunkReader, ChunkWriter};
use crate::codec::name::NameDecoder;
use crate::deduplication::writers::{DotRecordName, WriterTable};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Keyspace, Layout};
use crate::table::table_id::TableId;

impl Store {
    /// Rewrites `chunk`, from a store with this schema, for a new cluster. Counters get the columns of
    /// `build_column_map`. `regions` has the name and the genesis stream of each new region.
    pub fn convert_chunk(&self, chunk: &[u8], regions: &[(String, StreamId)]) -> Result<Vec<Vec<u8>>, DecodeError> {
        let reject_chunk = || DecodeError::new("snapshot chunk is corrupt");
        let (mut reader, mut writer) = (ChunkReader::new(chunk)?, ChunkWriter::default());
        let mut names = NameDecoder::default();
        while !reader.is_empty() {
            names.begin_group();
            let record = reader.read_record(&mut names).ok_or_else(reject_chunk)?;
            let (table, name, payload) = (record.table, names.get_name(record.name), record.payload);
            match table {
                TableId::Dots => self.convert_dots(name, payload, regions, &mut writer).ok_or_else(reject_chunk)?,
                TableId::Group(_) | TableId::Proposals => writer.put_record(table, name, payload),
                TableId::Keyspace(index) => match self.keyspaces.get(index as usize).ok_or_else(reject_chunk)? {
                    // The new cluster repeats the copy, perhaps into another column.
                    keyspace if keyspace.get_type().has_counter() && keyspace.definition.is_receiving_keys() => {}
                    keyspace if keyspace.get_type().has_counter() => {
                        let converted = convert_columns(keyspace, payload, &build_column_map(keyspace, regions));
                        writer.put_record(table, name, &converted.ok_or_else(reject_chunk)?)
                    }
                    _ => writer.put_record(table, name, payload),
                },
            }
        }
        writer.complete_chunk();
        Ok(std::iter::from_fn(|| writer.take_chunk()).collect())
    }

    /// Gives the writers of a region to the new region of the same name, or else to the first.
    fn convert_dots(
        &self,
        name: &[u8],
        payload: &[u8],
        regions: &[(String, StreamId)],
        writer: &mut ChunkWriter,
    ) -> Option<()> {
        match DotRecordName::decode(name)? {
            DotRecordName::LegacyDots(_) => writer.put_record(TableId::Dots, name, payload),
            DotRecordName::Writers(old_region) => {
                let old_name = self.region_names.get(usize::from(old_region.0))?;
                let index = regions.iter().position(|region| region.0 == *old_name).unwrap_or(0);
                let ((new_name, genesis_stream), mut table) = (&regions[index], WriterTable::default());
                table.decode_piece(payload)?;
                table.reassign_writers(*genesis_stream, new_name != old_name);
                let name = DotRecordName::Writers(RegionId(index as u8)).encode();
                table.encode_pieces(|piece| writer.put_record(TableId::Dots, &name, piece));
            }
        }
        Some(())
    }
}

/// Returns the new column of each old one. That is the first, except in the destination of a move. There, one key can have
/// its copied total in a cold record and its increments in a second record, and a join of equal columns would drop one.
fn build_column_map(keyspace: &Keyspace, regions: &[(String, StreamId)]) -> impl Fn(u8) -> u8 {
    let home_index = regions.iter().position(|region| Some(&region.0) == keyspace.definition.home_region.as_ref());
    let columns = keyspace.find_copy_column().zip(home_index.map(|index| RegionId(index as u8)));
    move |column| match columns {
        Some((copy_column, home_region)) if column == copy_column => select_copy_column(home_region),
        Some((_, home_region)) => home_region.0,
        None => 0,
    }
}

fn convert_columns(keyspace: &Keyspace, payload: &[u8], map_column: &impl Fn(u8) -> u8) -> Option<Vec<u8>> {
    let mut converted = Vec::new();
    if keyspace.layout == Layout::Counter {
        let counter = inline_counter::decode(payload).map_columns(map_column);
        counter.get_columns().iter().for_each(|&amount| put_varint(&mut converted, amount));
    } else {
        let mut cell = Cell::default();
        cell.join_payload(payload, &keyspace.definition, Counter::ALL_COLUMNS)?;
        Cell::put_header(cell.get_close_timestamp(), &mut converted);
        cell.value.map_columns(keyspace.get_type(), map_column).encode(&mut converted);
    }
    Some(converted)
}
