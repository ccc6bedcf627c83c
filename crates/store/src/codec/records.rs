//! Reads the records of a payload one at a time, outside the path that joins them.

use latchdb_command::{Dot, Path};
use latchdb_encoding::Reader;
use latchdb_lattice::Update;

use super::name::NameDecoder;
use super::number_block::BlockReader;
use super::payload::{Change, RecordHead, UpdateBatch};

pub struct PayloadRecord<'a, 'n> {
    pub keyspace_index: u32,
    pub name: &'n [u8],
    pub path: Path<'a>,
    pub change: Change<'a>,
    /// Set for an increment whose dot does not directly follow that of the previous one.
    pub first_dot: Option<Dot>,
    /// Whether this is an increment of storage version 1, whose dot other batches may have too.
    pub may_be_duplicate: bool,
}

impl<'a> UpdateBatch<'a> {
    /// Calls `visit` with each record of this section. Returns `None` at a corrupt one.
    pub(crate) fn visit_records(&self, mut visit: impl FnMut(PayloadRecord<'a, '_>)) -> Option<()> {
        let (mut block, mut names, mut is_legacy_run) = (BlockReader::default(), NameDecoder::default(), false);
        let mut reader = Reader::new(block.open_section(self.payload)?);
        while block.has_records() {
            names.begin_group();
            let record = block.read_record(&mut names)?;
            visit(PayloadRecord {
                keyspace_index: record.keyspace_index,
                name: names.get_name(record.name),
                path: Path::ROOT,
                change: Change::Update(record.to_update(self.region.0)),
                first_dot: record.first_dot,
                may_be_duplicate: false,
            });
        }
        while !reader.is_empty() {
            names.begin_group();
            let head = RecordHead::read(&mut reader, &mut names)?;
            let (path, change, dot) = head.read_body(&mut reader, self)?;
            is_legacy_run = dot.map_or(is_legacy_run, |dot| dot.is_legacy);
            let may_be_duplicate = is_legacy_run && matches!(change, Change::Update(Update::Increment { .. }));
            let (keyspace_index, name) = (head.keyspace_index, names.get_name(head.name));
            let first_dot = dot.map(|logged| logged.dot);
            visit(PayloadRecord { keyspace_index, name, path, change, first_dot, may_be_duplicate });
        }
        Some(())
    }
}
