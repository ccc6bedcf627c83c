//! Divides a snapshot among shards, for a restore.
//!
//! A key takes its acknowledgements, marks, ruling and claims along. Every shard gets the catalog keys and the writers, so
//! a retried increment is recognized wherever its key is. It also gets the claims of each race without a `hash_tag`,
//! which would otherwise give out its positions again.

use latchdb_command::RegionSet;
use latchdb_encoding::Reader;
use latchdb_schema::SealState;

use crate::Store;
use crate::codec::DecodeError;
use crate::codec::chunk::{ChunkReader, ChunkRecord, ChunkWriter};
use crate::codec::name::NameDecoder;
use crate::finality::decision::Proposal;
use crate::keyspace::{CATALOG_INDEX, Keyspace};
use crate::table::table_id::TableId;

/// Returns chunks with the records of `chunk` that `select` accepts. That returns `None` for a corrupt record.
fn filter_chunk(
    chunk: &[u8],
    mut select: impl FnMut(&ChunkRecord<'_>, &[u8]) -> Option<bool>,
) -> Result<Vec<Vec<u8>>, DecodeError> {
    let reject_chunk = || DecodeError::new("snapshot chunk is corrupt");
    let (mut reader, mut writer, mut names) =
        (ChunkReader::new(chunk)?, ChunkWriter::default(), NameDecoder::default());
    while !reader.is_empty() {
        names.begin_group();
        let record = reader.read_record(&mut names).ok_or_else(reject_chunk)?;
        let name = names.get_name(record.name);
        if select(&record, name).ok_or_else(reject_chunk)? {
            writer.put_record(record.table, name, record.payload);
        }
    }
    writer.complete_chunk();
    Ok(std::iter::from_fn(|| writer.take_chunk()).collect())
}

impl Keyspace {
    /// Whether the keys of one of its races can belong to several shards.
    fn has_untagged_race(&self) -> bool {
        !self.is_retired()
            && self.definition.hash_tag.is_none()
            && self.triggers.iter().any(|trigger| trigger.winner_count.is_some())
    }
}

impl Store {
    /// Returns the part of `chunk`, from an earlier backup of a chain, that the later backups neither repeat nor retire.
    pub fn remove_superseded_records(&self, chunk: &[u8]) -> Result<Vec<Vec<u8>>, DecodeError> {
        filter_chunk(chunk, |record, _| match record.table {
            TableId::Dots => Some(false),
            TableId::Keyspace(index) => Some(!self.keyspaces.get(index as usize)?.is_retired()),
            TableId::Group(_) | TableId::Proposals => Some(true),
        })
    }

    /// Returns the part of `chunk`, from a store with this schema, for the shard whose keys `owns_key` accepts.
    pub fn divide_chunk(&self, chunk: &[u8], owns_key: impl Fn(&[u8]) -> bool) -> Result<Vec<Vec<u8>>, DecodeError> {
        let (feeds, mut key) = (&self.observers.feeds, Vec::new());
        filter_chunk(chunk, |record, name| {
            let keyspace = match record.table {
                TableId::Dots => return Some(true),
                TableId::Keyspace(index) => self.keyspaces.get(index as usize)?,
                TableId::Group(index) if index as usize >= feeds.get_group_count() => return None,
                TableId::Group(index) => &self.keyspaces[feeds.get_feed(index).keyspace_index],
                TableId::Proposals => {
                    let mut reader = Reader::new(record.payload);
                    let keyspace = self.keyspaces.get(reader.read_u32()? as usize)?;
                    if Proposal::decode(&mut reader, 0)?.trigger_index.is_some() && keyspace.has_untagged_race() {
                        return Some(true);
                    }
                    keyspace
                }
            };
            key.clear();
            [keyspace.definition.name.as_bytes(), b":", name].iter().for_each(|part| key.extend_from_slice(part));
            Some(keyspace.index == CATALOG_INDEX || owns_key(&key))
        })
    }

    /// Installs only the records of `chunk` that `find_division_obstacle` needs.
    pub fn install_races(&mut self, chunk: &[u8]) -> Result<(), DecodeError> {
        let parts = filter_chunk(chunk, |record, _| match record.table {
            TableId::Keyspace(index) => self
                .keyspaces
                .get(index as usize)
                .map(|keyspace| keyspace.has_untagged_race() && keyspace.definition.seal_state == SealState::Sealed),
            table => Some(table == TableId::Proposals),
        })?;
        parts.iter().try_for_each(|part| self.install_chunk(part, RegionSet::ALL))
    }

    /// Whether the keyspace `name` has a race without `hash_tag`, and every position of its races is decided. Each shard then has
    /// the same claims, and no further key can win.
    pub fn have_untagged_races_ended(&self, name: &str) -> bool {
        self.keyspaces.iter_resident().find(|keyspace| keyspace.definition.name == name).is_some_and(|keyspace| {
            keyspace.has_untagged_race()
                && !keyspace.triggers.iter().any(|trigger| self.observers.decisions.is_race_undecided(trigger))
        })
    }

    /// Returns why the snapshot cannot be divided. Call it after `install_races`, with the finality of the snapshot.
    pub fn find_division_obstacle(&self) -> Option<String> {
        if let Some((source, _)) = self.find_unfinished_move() {
            return Some(format!("the move of keyspace {:?} is unfinished. Finish or cancel it", source.name));
        }
        let decisions = &self.observers.decisions;
        self.keyspaces.iter_resident().filter(|keyspace| keyspace.has_untagged_race()).find_map(|keyspace| {
            // No further key of a sealed keyspace can finish, so its race may end with free positions.
            let trigger = keyspace.triggers.iter().find(|trigger| match keyspace.definition.seal_state {
                SealState::Sealed => decisions.has_undecided_positions(trigger),
                _ => decisions.is_race_undecided(trigger),
            })?;
            Some(format!(
                "the race of trigger {:?} is undecided and keyspace {:?} has no hash_tag, so every shard would have its \
                 own winners. Let the race end, or seal or retire the keyspace",
                trigger.name, keyspace.definition.name
            ))
        })
    }
}
