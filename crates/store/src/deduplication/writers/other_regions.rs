//! The dots that other regions have logged for a writer, whose sequences are divided among the home regions that it uses.

use latchdb_command::{RegionId, WriterId};

use super::table::WriterTable;
use super::validation::ALIAS_FLAG;
use super::window::DotWindow;

/// The writer tables of all regions but one.
#[derive(Clone, Copy)]
pub struct OtherRegions<'a>([&'a [WriterTable]; 2]);

impl<'a> OtherRegions<'a> {
    pub fn new(tables: &'a [WriterTable], region: RegionId) -> OtherRegions<'a> {
        let index = usize::from(region.0);
        OtherRegions([&tables[..index], &tables[index + 1..]])
    }

    /// Returns the table of `region`, and the others.
    #[inline]
    pub fn split_tables(tables: &'a mut [WriterTable], region: RegionId) -> (&'a mut WriterTable, OtherRegions<'a>) {
        let (before, rest) = tables.split_at_mut(usize::from(region.0));
        let (table, after) = rest.split_first_mut().expect("every region has a table");
        (table, OtherRegions([before, after]))
    }

    /// Yields the windows of the aliases of `writer_id`. If that is itself an alias, also the window of its writer.
    #[inline]
    pub fn iter_windows(self, writer_id: WriterId) -> impl Iterator<Item = &'a DotWindow> {
        self.0.into_iter().flatten().filter_map(move |table| {
            let alias = table.has_aliases().then(|| table.find_writer(WriterId(writer_id.0 | ALIAS_FLAG))).flatten();
            let is_alias = writer_id.0 & ALIAS_FLAG != 0;
            let writer = alias.or_else(|| is_alias.then(|| table.find_writer(WriterId(writer_id.0 ^ ALIAS_FLAG)))?);
            writer.map(|writer| &writer.window)
        })
    }
}
