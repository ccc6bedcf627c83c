//! Reads the records of a payload one at a time, outside the path that joins them.

use latchdb_command::Path;
use latchdb_encoding::Reader;
use latchdb_lattice::Update;

use super::name::NameDecoder;
use super::payload::{Change, RecordHead, UpdateBatch};

pub struct PayloadRecord<'a, 'n> {
    pub keyspace_index: u32,
    pub name: &'n [u8],
    pub path: Path<'a>,
    pub change: Change<'a>,
    /// Whether this is an increment of storage version 1, whose dot other batches may have too.
    pub may_be_duplicate: bool,
}

impl<'a> UpdateBatch<'a> {
    /// Calls `visit` with each record of this section. Returns `None` at a corrupt one.
    pub(crate) fn visit_records(&self, mut visit: impl FnMut(PayloadRecord<'a, '_>)) -> Option<()> {
        let (mut reader, mut names, mut is_legacy_run) = (Reader::new(self.payload), NameDecoder::default(), false);
        while !reader.is_empty() {
            names.begin_group();
            let head = RecordHead::read(&mut reader, &mut names)?;
            let (path, change, dot) = head.read_body(&mut reader, self)?;
            is_legacy_run = dot.map_or(is_legacy_run, |dot| dot.is_legacy);
            let may_be_duplicate = is_legacy_run && matches!(change, Change::Update(Update::Increment { .. }));
            let (keyspace_index, name) = (head.keyspace_index, names.get_name(head.name));
            visit(PayloadRecord { keyspace_index, name, path, change, may_be_duplicate });
        }
        Some(())
    }
}
