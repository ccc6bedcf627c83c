//! Adapts snapshot chunks to a cluster with other regions.

use latchdb_command::encoding::put_varint;
use latchdb_lattice::{Counter, inline_counter};

use crate::Store;
use crate::cell::Cell;
use crate::codec::DecodeError;
use crate::codec::chunk::{ChunkReader, ChunkWriter};
use crate::codec::name::NameDecoder;
use crate::keyspace::{Keyspace, Layout};
use crate::table_id::TableId;

impl Store {
    /// Rewrites `chunk`, from a store with this schema, for a new cluster of `region_count` regions. Each counter gets
    /// its total in the first region's column, and every region gets all dots.
    pub fn convert_chunk(&self, chunk: &[u8], region_count: u8) -> Result<Vec<Vec<u8>>, DecodeError> {
        let reject_chunk = || DecodeError::new("snapshot chunk is corrupt");
        let (mut reader, mut writer) = (ChunkReader::new(chunk)?, ChunkWriter::default());
        let mut names = NameDecoder::default();
        while !reader.is_empty() {
            names.begin_group();
            let record = reader.read_record(&mut names).ok_or_else(reject_chunk)?;
            let (table, name, payload) = (record.table, names.get_name(record.name), record.payload);
            match table {
                TableId::Dots => (0..region_count).for_each(|region| writer.put_record(table, &[region], payload)),
                TableId::Group(_) => writer.put_record(table, name, payload),
                TableId::Keyspace(index) => match self.keyspaces.get(index as usize).ok_or_else(reject_chunk)? {
                    keyspace if keyspace.get_type().has_counter() => {
                        writer.put_record(table, name, &merge_columns(keyspace, payload).ok_or_else(reject_chunk)?)
                    }
                    _ => writer.put_record(table, name, payload),
                },
            }
        }
        writer.complete_chunk();
        Ok(std::iter::from_fn(|| writer.take_chunk()).collect())
    }
}

fn merge_columns(keyspace: &Keyspace, payload: &[u8]) -> Option<Vec<u8>> {
    let mut merged = Vec::new();
    if keyspace.layout == Layout::Counter {
        put_varint(&mut merged, inline_counter::get_total(payload));
    } else {
        let mut cell = Cell::default();
        cell.join_payload(payload, &keyspace.definition, Counter::ALL_COLUMNS)?;
        Cell::put_header(cell.get_close_timestamp(), &mut merged);
        cell.value.merge_columns(keyspace.get_type()).encode(&mut merged);
    }
    Some(merged)
}
