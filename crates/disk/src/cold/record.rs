//! The records of a block.

use latchdb_encoding::{Reader, put_bytes, put_fixed, put_varint};

const TYPICAL_RECORD_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ColdRecord<'a> {
    pub hash: u64,
    pub name: &'a [u8],
    /// Increases with the time of the record's last change.
    pub stamp: u64,
    pub body: &'a [u8],
}

impl<'a> ColdRecord<'a> {
    /// Returns what orders the records of a file.
    pub fn get_key(&self) -> (u64, &'a [u8]) {
        (self.hash, self.name)
    }

    pub(super) fn encode(&self, output: &mut Vec<u8>) {
        put_fixed(output, self.hash);
        put_bytes(output, self.name);
        put_varint(output, self.stamp);
        put_bytes(output, self.body);
    }

    fn decode(reader: &mut Reader<'a>) -> Option<ColdRecord<'a>> {
        let (hash, name) = (reader.read_fixed()?, reader.read_bytes()?);
        Some(ColdRecord { hash, name, stamp: reader.read_varint()?, body: reader.read_bytes()? })
    }
}

/// A block of which every record can be decoded.
#[derive(Default)]
pub struct ColdBlock {
    bytes: Vec<u8>,
    record_offsets: Vec<usize>,
}

impl ColdBlock {
    pub(super) fn decode(bytes: Vec<u8>) -> Option<ColdBlock> {
        let (mut reader, mut record_offsets) = (Reader::new(&bytes), Vec::with_capacity(TYPICAL_RECORD_COUNT));
        while !reader.is_empty() {
            record_offsets.push(bytes.len() - reader.get_remainder().len());
            ColdRecord::decode(&mut reader)?;
        }
        Some(ColdBlock { bytes, record_offsets })
    }

    /// Returns the uncompressed size.
    pub fn get_size(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn get_record(&self, index: usize) -> Option<ColdRecord<'_>> {
        ColdRecord::decode(&mut Reader::new(&self.bytes[*self.record_offsets.get(index)?..]))
    }

    pub(super) fn find_record(&self, hash: u64, name: &[u8]) -> Option<ColdRecord<'_>> {
        let read_hash = |offset: usize| Reader::new(&self.bytes[offset..]).read_fixed();
        let start = self.record_offsets.partition_point(|&offset| read_hash(offset) < Some(hash));
        let records = (start..).map_while(|index| self.get_record(index));
        records.take_while(|record| record.hash == hash).find(|record| record.name == name)
    }

    pub fn iter_records(&self) -> impl Iterator<Item = ColdRecord<'_>> {
        (0..).map_while(|index| self.get_record(index))
    }
}
