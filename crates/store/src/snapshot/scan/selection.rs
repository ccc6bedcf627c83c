//! Divides the snapshot of a state delta into sections and shards.

use latchdb_schema::Keyspace as Definition;

use super::ScanId;
use crate::feed::Shard;
use crate::keyspace::Keyspace;
use crate::{Epoch, Store};

/// The snapshot shard of a state delta that one replica scans.
#[derive(Clone, Copy, Debug)]
pub enum SnapshotShard {
    Everything,
    /// The writer tables and the keyspaces with counters. They are meaningful only together, at one frontier.
    Counters,
    /// A shard of the keys of all other keyspaces. Every replica assigns a key to the same shard. Each shard has
    /// all close keys.
    Lattices(Shard),
}

/// The sections of a snapshot shard, in the order of their transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum SnapshotSection {
    /// The feed acknowledgements of the snapshot shard's keys. A key that is installed before them can fire a completed
    /// event.
    Acknowledgements,
    /// Keyspaces without counters that are sealable or have triggers.
    UrgentLattices,
    BulkLattices,
    Counters,
}

/// What one scan reports. It does not change with the schema, so that no key moves between two running scans.
#[derive(Clone)]
pub struct Selection {
    /// Ascending.
    keyspace_indexes: Vec<u32>,
    pub section: SnapshotSection,
    shard: Shard,
    /// The parts of a large value that have not changed since this epoch are omitted.
    pub since: Epoch,
}

impl Selection {
    /// Whether the scan reports the keys of `keyspace`, or with `is_feed`, the acknowledgements of its groups.
    pub fn includes_table(&self, keyspace: &Keyspace, is_feed: bool) -> bool {
        is_feed == (self.section == SnapshotSection::Acknowledgements)
            && self.keyspace_indexes.binary_search(&keyspace.index).is_ok()
    }

    #[inline(always)]
    pub fn includes_name(&self, name: &[u8]) -> bool {
        let Shard { index, count } = self.shard;
        count == 1 || ((xxhash_rust::xxh3::xxh3_64(name) >> 32) * u64::from(count)) >> 32 == u64::from(index)
    }
}

fn classify_keyspace(Keyspace { definition, triggers, .. }: &Keyspace) -> SnapshotSection {
    let Definition { lattice_type, is_sealable, .. } = definition;
    if lattice_type.has_counter() {
        SnapshotSection::Counters
    } else if *is_sealable || !triggers.is_empty() {
        SnapshotSection::UrgentLattices
    } else {
        SnapshotSection::BulkLattices
    }
}

impl Store {
    /// Starts one snapshot for each section of `snapshot_shard`, all at one point in time. The sections of
    /// `Everything`, or those of `Counters` and of every shard of `Lattices`, together have the keys of
    /// `begin_snapshot(since)`. Of a large value, they have the parts that changed.
    pub fn begin_snapshot_sections(
        &mut self,
        since: Epoch,
        snapshot_shard: SnapshotShard,
    ) -> Vec<(SnapshotSection, ScanId)> {
        use SnapshotSection::{Acknowledgements, BulkLattices, Counters, UrgentLattices};
        let (sections, shard): (&[_], _) = match snapshot_shard {
            SnapshotShard::Everything => (&[Acknowledgements, UrgentLattices, BulkLattices, Counters], Shard::ALL),
            SnapshotShard::Counters => (&[Acknowledgements, Counters], Shard::ALL),
            SnapshotShard::Lattices(shard) => (&[Acknowledgements, UrgentLattices, BulkLattices], shard),
        };
        let begin_section = |&section: &SnapshotSection| {
            let is_selected = |keyspace: &&Keyspace| match section {
                Acknowledgements => sections.contains(&classify_keyspace(keyspace)),
                _ => section == classify_keyspace(keyspace),
            };
            let selected = self.keyspaces.iter_resident().filter(is_selected);
            let mut keyspace_indexes = Vec::from_iter(selected.map(|keyspace| keyspace.index));
            keyspace_indexes.sort_unstable();
            (section, self.add_snapshot(since, None, Some(Selection { keyspace_indexes, section, shard, since })))
        };
        sections.iter().map(begin_section).collect()
    }
}
