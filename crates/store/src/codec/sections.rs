//! The two sections of a batch payload. Each is a sequence of records, and a valid payload by itself.
//!
//! A payload without a bulk section is just its urgent one, as is every payload of storage version 1. Any other has
//! `SECTIONS_HEADER`, the length-prefixed indexes of the bulk section's keyspaces, the length-prefixed urgent section, and
//! the bulk section. From wire version 8 on, `CONGESTION_HEADER` and a varint may precede either form.

use latchdb_encoding::{Reader, put_bytes, put_varint};

use super::payload::{SECTIONS_HEADER, UpdateBatch};

/// No record, and no number block, has this header.
const CONGESTION_HEADER: u8 = SECTIONS_HEADER | 0x40;

#[derive(Clone, Copy, Debug)]
pub struct Sections<'a> {
    pub urgent: &'a [u8],
    pub bulk: &'a [u8],
    /// The bytes of bulk sections per second that its overloaded origin can take. It has no effect on the store.
    pub congestion_mark: Option<u64>,
    bulk_keyspace_indexes: &'a [u8],
}

impl<'a> Sections<'a> {
    /// A payload with a corrupt header counts as an urgent section, whose join fails.
    #[inline]
    pub fn split_payload(payload: &'a [u8]) -> Sections<'a> {
        let mark = payload.strip_prefix(&[CONGESTION_HEADER]).and_then(|input| {
            let mut reader = Reader::new(input);
            Some((Some(reader.read_varint()?), reader.get_remainder()))
        });
        let (congestion_mark, payload) = mark.unwrap_or((None, payload));
        let read_sections = |input| {
            let mut reader = Reader::new(input);
            let (bulk_keyspace_indexes, urgent) = (reader.read_bytes()?, reader.read_bytes()?);
            Some(Sections { urgent, bulk: reader.get_remainder(), congestion_mark, bulk_keyspace_indexes })
        };
        let sections = payload.strip_prefix(&[SECTIONS_HEADER]).and_then(read_sections);
        sections.unwrap_or(Sections { urgent: payload, bulk: &[], congestion_mark, bulk_keyspace_indexes: &[] })
    }

    pub fn add_congestion_mark(payload: &mut Vec<u8>, rate_limit: u64) {
        let mut mark = vec![CONGESTION_HEADER];
        put_varint(&mut mark, rate_limit);
        payload.splice(..0, mark);
    }

    /// Returns the distinct indexes of the keyspaces that the bulk section changes.
    pub fn list_bulk_keyspaces(self) -> impl Iterator<Item = u32> {
        let mut reader = Reader::new(self.bulk_keyspace_indexes);
        std::iter::from_fn(move || reader.read_u32())
    }
}

pub(super) fn encode_sections(urgent: &[u8], bulk: &[u8], bulk_keyspace_indexes: &[u32]) -> Vec<u8> {
    if bulk.is_empty() {
        return urgent.to_vec();
    }
    let (mut header, mut indexes) = (vec![SECTIONS_HEADER], Vec::new());
    bulk_keyspace_indexes.iter().for_each(|&index| put_varint(&mut indexes, index.into()));
    put_bytes(&mut header, &indexes);
    put_varint(&mut header, urgent.len() as u64);
    [&header, urgent, bulk].concat()
}

/// Yields each section of `batches` that is not empty, as a batch of its own.
pub(crate) fn iter_sections<'a>(batches: &[UpdateBatch<'a>]) -> impl Iterator<Item = UpdateBatch<'a>> {
    let sections = batches.iter().flat_map(|batch| {
        let Sections { urgent, bulk, .. } = Sections::split_payload(batch.payload);
        [urgent, bulk].map(|payload| UpdateBatch { payload, ..*batch })
    });
    sections.filter(|section| !section.payload.is_empty())
}
