//! Counter writers, and the dots of their increments.
//!
//! A writer belongs to the stream that registered it, and then to the successor in each `Close`. Only the origin of
//! that stream logs the writer's increments, and it logs each dot once. Replicas therefore add every logged increment,
//! and no value depends on the tables here: they serve the replica that owns a writer, now or later. Each replica
//! bounds its tables by itself, and refuses a dot that it can no longer judge.
//!
//! `tools/models` checks these rules. `journal/counter-dots.md` has the alternatives.

mod moves;
mod other_regions;
mod table;
mod unapplied;
mod validation;
mod window;

use latchdb_command::{Dot, Path, RegionId, RegionSet, StreamId, Timestamp, WriterId};
use latchdb_encoding::Reader;
use latchdb_lattice::{DotSet, Lattice};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::other_regions::OtherRegions;
pub use self::table::WriterTable;
pub use self::unapplied::UnappliedDots;
pub use self::validation::{DotValidator, StreamSuccession, WriterOwner};
use self::window::DotState;
pub use self::window::Run;
use crate::keyspace::Target;
use crate::store::Store;

/// The capacity of a hash table of 4 MiB, less the writers that one turn may add. A home region has as many aliases.
/// Seven eighths remain after an eviction, of which at most a ninth were never issued.
pub const MAX_WRITER_COUNT: usize = 28_000;
/// Well above the number of writers that one batch issues, which are forgotten together.
const MIN_WRITER_COUNT: usize = 1024;
/// A region's table gets one writer for this much of the memory limit. A writer takes about 400 bytes.
const MEMORY_LIMIT_BYTES_PER_WRITER: u64 = 2048;

/// Returns a hash of what an increment does. A retry has the fingerprint of the original.
#[inline(always)]
pub fn compute_fingerprint(target: &Target<'_>, path: Path<'_>, amount: u64) -> u64 {
    let keyspace_hash = u64::from(target.keyspace_index).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let hash = (target.key.hash ^ keyspace_hash).wrapping_add(amount);
    if path.is_root() { hash } else { xxh3_64_with_seed(path.as_bytes(), hash) }
}

/// Which table a snapshot record of `TableId::Dots` belongs to. It is encoded as the record's name.
#[derive(Clone, Copy)]
pub enum DotRecordName {
    Writers(RegionId),
    LegacyDots(RegionId),
}

impl DotRecordName {
    pub fn encode(self) -> Vec<u8> {
        match self {
            DotRecordName::Writers(region) => vec![region.0, b'w'],
            DotRecordName::LegacyDots(region) => vec![region.0],
        }
    }

    pub fn decode(name: &[u8]) -> Option<DotRecordName> {
        match *name {
            [region, b'w'] => Some(DotRecordName::Writers(RegionId(region))),
            [region] => Some(DotRecordName::LegacyDots(RegionId(region))),
            _ => None,
        }
    }
}

type ByRegion<T> = Box<[T; RegionId::LIMIT]>;

pub struct Writers {
    pub tables: ByRegion<WriterTable>,
    /// The tables of a snapshot that is being installed.
    staged_tables: ByRegion<WriterTable>,
    /// The dots of the batches of storage version 1, in which several streams could log one dot. Such batches are
    /// deduplicated when they are applied. No new one is written, so these sets do not grow.
    pub legacy_dots: ByRegion<DotSet>,
    /// In a preview, the dots of its batches. A batch that is not committed can repeat those of a successor stream.
    previewed_dots: Option<ByRegion<DotSet>>,
    /// The region whose fingerprints are recorded. Only a replica of that region can own its writers.
    pub own_region: Option<RegionId>,
    max_writer_count: usize,
    /// See `Store::set_backup_timestamp`.
    backup_timestamp: Option<Timestamp>,
    /// The number of keyspaces in the backups of the last two restores, oldest first.
    restored_keyspace_counts: [usize; 2],
}

impl Default for Writers {
    fn default() -> Writers {
        let (tables, staged_tables, legacy_dots) = Default::default();
        Writers {
            tables,
            staged_tables,
            legacy_dots,
            previewed_dots: None,
            own_region: None,
            max_writer_count: MAX_WRITER_COUNT,
            backup_timestamp: None,
            restored_keyspace_counts: [0; 2],
        }
    }
}

impl Writers {
    pub fn set_memory_limit(&mut self, memory_limit_bytes: Option<u64>) {
        let count = memory_limit_bytes.unwrap_or(u64::MAX) / MEMORY_LIMIT_BYTES_PER_WRITER;
        self.max_writer_count = count.max(MIN_WRITER_COUNT as u64).min(self.max_writer_count as u64) as usize;
    }

    /// Passes the table of `region` and the other tables to `modify`, and then restores the limits of the first.
    #[inline]
    pub fn modify_table(&mut self, region: RegionId, modify: impl FnOnce(&mut WriterTable, OtherRegions<'_>)) {
        let (table, other_regions) = OtherRegions::split_tables(&mut *self.tables, region);
        modify(table, other_regions);
        table.enforce_limits(self.max_writer_count, other_regions);
    }

    /// Returns a copy that deduplicates every increment, and forgets none of the copied writers.
    pub fn create_preview(&self) -> Writers {
        let mut preview = Writers {
            legacy_dots: self.legacy_dots.clone(),
            previewed_dots: Some(Default::default()),
            max_writer_count: u32::MAX as usize,
            ..Writers::default()
        };
        for (table, copy) in self.tables.iter().zip(&mut *preview.tables) {
            table.encode_pieces(|piece| copy.decode_piece(piece).expect("an encoded piece is valid"));
        }
        preview
    }

    pub fn is_preview(&self) -> bool {
        self.previewed_dots.is_some()
    }

    /// In a preview, returns a set that has every dot of `run` that was applied or previewed before.
    pub fn load_previewed_dots(&mut self, region: RegionId, writer_id: WriterId, run: Run) -> Option<&mut DotSet> {
        let dots = &mut self.previewed_dots.as_mut()?[usize::from(region.0)];
        if let Some(writer) = self.tables[usize::from(region.0)].find_writer(writer_id) {
            let is_applied = |&sequence: &u64| matches!(writer.window.find_dot(sequence), DotState::Applied { .. });
            (run.first..=run.last).filter(is_applied).for_each(|sequence| _ = dots.insert(writer_id.0, sequence));
        }
        Some(dots)
    }

    /// Whether an increment with `dot` has counted, in any region.
    pub fn has_applied_dot(&self, dot: Dot) -> bool {
        let ids = [dot.writer_id, WriterId(dot.writer_id.0 | validation::ALIAS_FLAG)];
        let mut writers = self.tables.iter().flat_map(|table| ids.into_iter().filter_map(|id| table.find_writer(id)));
        writers.any(|writer| matches!(writer.window.find_dot(dot.sequence), DotState::Applied { .. }))
    }

    fn has_legacy_dot(&self, dot: Dot) -> bool {
        self.legacy_dots.iter().any(|dots| dots.contains(dot.writer_id.0, dot.sequence))
    }

    /// Installs a snapshot record if it is of an `adopted` region. Returns `None` if it is corrupt.
    #[cold]
    pub fn install_record(&mut self, name: &[u8], payload: &[u8], adopted: RegionSet) -> Option<()> {
        match DotRecordName::decode(name)? {
            DotRecordName::Writers(region) if adopted.contains(region) => {
                self.staged_tables[usize::from(region.0)].decode_piece(payload)?;
            }
            DotRecordName::LegacyDots(region) if adopted.contains(region) => {
                self.legacy_dots[usize::from(region.0)].join(&DotSet::decode(&mut Reader::new(payload)).ok()?);
            }
            _ => {}
        }
        Some(())
    }

    /// Replaces the tables of the `adopted` regions. A join could hide that the source has forgotten some dots.
    pub fn adopt_staged_tables(&mut self, adopted: RegionSet) {
        for index in adopted.iter().map(|region| usize::from(region.0)) {
            self.tables[index] = std::mem::take(&mut self.staged_tables[index]);
        }
    }

    pub fn get_writer_count(&self) -> usize {
        self.tables.iter().map(WriterTable::get_writer_count).sum()
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.tables.iter().chain(&*self.staged_tables).map(WriterTable::get_memory_bytes).sum::<usize>()
            + self.legacy_dots.iter().map(DotSet::get_heap_size).sum::<usize>()
    }
}

impl Store {
    /// Call before closed streams of `region` are forgotten, so that no writer names one of them.
    pub fn advance_writer_owners(&mut self, region: RegionId, find_open_stream: impl Fn(StreamId) -> Option<StreamId>) {
        self.writers.tables[usize::from(region.0)].advance_owners(find_open_stream);
    }

    /// Forgets every writer of `region`, of which none was used after `timestamp`.
    pub fn expire_writers(&mut self, region: RegionId, timestamp: Timestamp) {
        let (table, mut piece) = (&mut self.writers.tables[usize::from(region.0)], Vec::new());
        *table = WriterTable::default();
        latchdb_encoding::put_varint(&mut piece, timestamp);
        table.decode_piece(&piece).expect("a piece without writers has only the horizon");
    }

    /// Lowers the number of writers of each region that are remembered.
    pub fn limit_writer_count(&mut self, max_writer_count: usize) {
        self.writers.max_writer_count = max_writer_count.clamp(1, self.writers.max_writer_count);
    }
}
