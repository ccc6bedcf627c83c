//! The job that writes selected keys to a new cold file.
//!
//! It joins each key with its previous record. That removes the repeated events of a tally, and makes the new record whole.

use latchdb_disk::{ColdError, ColdFile, ColdLayout, ColdLookup, ColdRecord, ColdWriter, MAX_CHUNK_BYTES};
use latchdb_lattice::LatticeType;
use latchdb_schema::Trigger;

use super::event_stamps::put_event_stamps;
use super::manifest::StampMap;
use super::recent_events::RecentMask;
use super::stamped_payload::{needs_stamped_pieces, put_stamped_pieces};
use super::{ColdDisk, Record, Series};
use crate::Epoch;
use crate::finality::outcome::{is_firing_when_sealed, is_round_incomplete};
use crate::keyspace::cell::Cell;
use crate::keyspace::{Layout, Summary};
use crate::snapshot::scan::KeyHasher;
use crate::table::EntryId;

/// What memory has of a selected key.
pub struct Victim {
    pub entry_id: EntryId,
    pub hash: u64,
    pub name: Vec<u8>,
    pub stamp: u64,
    pub cell: Cell,
    pub recent_mask: Option<RecentMask>,
    /// Whether `cell` contains the previous record.
    pub is_complete: bool,
    /// If `false`, the lookup of a previous record is skipped.
    pub may_have_record: bool,
    pub group_indexes: Vec<u32>,
    /// Whether the key may lose its entry, which needs it or its keyspace to be closed.
    pub can_leave: bool,
    /// The triggers whose races other keys have won.
    pub lost_trigger_indexes: Vec<u32>,
}

/// A key whose newest record contains its `Victim`.
pub struct FlushedKey {
    /// The entry of the key when it was selected.
    entry_id: EntryId,
    pub name: Vec<u8>,
    /// `None` for an incomplete round, whose outcome no stub can express.
    pub summary: Option<Summary>,
    /// The inline value of the record, unless the keyspace has `Layout::Cell`.
    pub number: Option<Vec<u8>>,
    pub group_indexes: Vec<u32>,
    /// Whether the key may lose its entry, and every event that it has fired or will fire is acknowledged by every group that
    /// is not deferred.
    pub is_settled: bool,
}

#[derive(Default)]
pub struct FlushResult {
    /// `None` if no record has changed.
    pub file: Option<ColdFile>,
    /// In the order of their entries. In that of the file, releasing a key would take several cache misses.
    pub keys: Vec<FlushedKey>,
    pub new_key_count: u64,
    pub digest_increase: u128,
    /// The errors of the victims whose previous records are unreadable. Those stay in memory.
    pub lookup_errors: Vec<ColdError>,
}

pub struct Flush {
    pub disk: ColdDisk,
    pub file_number: u64,
    pub layout: ColdLayout,
    pub series: Series,
    pub triggers: Vec<Trigger>,
    pub deferred_groups: Vec<u32>,
    pub hasher: KeyHasher,
    /// Without it, no record has stamped pieces.
    pub stamps: Option<StampMap>,
    pub can_stamp_events: bool,
}

impl Flush {
    pub fn write_file(self, mut victims: Vec<Victim>) -> Result<FlushResult, ColdError> {
        let Flush { disk, series, hasher, .. } = &self;
        victims.sort_unstable_by(|left, right| (left.hash, &left.name).cmp(&(right.hash, &right.name)));
        let (lattice_type, victim_count) = (&series.definition.lattice_type, victims.len() as u64);
        let (mut lookup, mut writer, mut result) = (ColdLookup::new(&series.files), None, FlushResult::default());
        for Victim {
            entry_id,
            hash,
            name,
            stamp,
            mut cell,
            recent_mask,
            is_complete,
            may_have_record,
            group_indexes,
            can_leave,
            lost_trigger_indexes,
        } in victims
        {
            let (mut record, mut previous) = (Record { name, stamp, group_indexes, payload: Vec::new() }, None);
            let found = if may_have_record { series.find_key(&mut lookup, hash, &record.name) } else { Ok(None) };
            let Ok(found) = found.map_err(|error| result.lookup_errors.push(error)) else { continue };
            if let Some((old_record, old_cell)) = found {
                let old_digest = hasher.hash_record(&old_record, &old_cell);
                record.stamp = record.stamp.max(old_record.stamp);
                record.group_indexes.extend(&old_record.group_indexes);
                // A join would stamp every element of the record.
                if !(is_complete && needs_stamped_pieces(&cell.value)) {
                    let epoch = self.stamps.as_ref().map_or(Epoch::MAX, |stamps| stamps.convert_stamp(record.stamp));
                    cell.join_stamped_cell(old_cell.clone(), epoch, lattice_type);
                }
                previous = Some((old_record, old_cell, old_digest));
            }
            record.group_indexes.sort_unstable();
            record.group_indexes.dedup();
            match (self.stamps.as_ref().filter(|_| needs_stamped_pieces(&cell.value)), &previous) {
                // The division into pieces is not canonical.
                (Some(_), Some((old_record, old_cell, _))) if *old_cell == cell => {
                    record.payload.clone_from(&old_record.payload)
                }
                (Some(stamps), _) => put_stamped_pieces(&cell, record.stamp, stamps, &mut record.payload),
                (None, _) => {
                    let previous = previous.as_ref().map(|(old_record, old_cell, _)| (old_record, old_cell));
                    self.begin_payload(&mut record, &cell, previous, recent_mask);
                    Cell::put_header(cell.get_close_timestamp(), &mut record.payload);
                    cell.value.encode(&mut record.payload);
                }
            }
            let body = record.encode_body();
            if body.len() > MAX_CHUNK_BYTES / 2 {
                continue;
            }
            if previous.as_ref().is_none_or(|(old_record, ..)| old_record.encode_body() != body) {
                let writer = match &mut writer {
                    Some(writer) => writer,
                    None => {
                        disk.check_space(0)?;
                        writer.insert(ColdWriter::create(
                            disk.file_system.clone(),
                            self.file_number,
                            victim_count,
                            self.layout,
                        )?)
                    }
                };
                writer.write_record(ColdRecord { hash, name: &record.name, stamp: record.stamp, body: &body })?;
                result.new_key_count += u64::from(previous.is_none());
                let increase =
                    hasher.hash_record(&record, &cell).wrapping_sub(previous.map_or(0, |(.., digest)| digest));
                result.digest_increase = result.digest_increase.wrapping_add(increase);
            }
            result.keys.push(self.summarize_key(entry_id, record, &cell, can_leave, &lost_trigger_indexes));
        }
        result.keys.sort_unstable_by_key(|key| key.entry_id);
        result.file = writer.map(ColdWriter::finish_file).transpose()?;
        Ok(result)
    }

    /// Writes the stamps of the events, if `cell` is an open tally.
    fn begin_payload(
        &self,
        record: &mut Record,
        cell: &Cell,
        previous: Option<(&Record, &Cell)>,
        recent_mask: Option<RecentMask>,
    ) {
        let Some(stamps) = self.stamps.as_ref().filter(|_| self.can_stamp_events) else { return };
        let get_new_stamp = |event_hash| match recent_mask {
            Some(mask) if !mask.may_be_recent(event_hash) => record.stamp.min(stamps.convert_epoch(mask.earlier_epoch)),
            _ => record.stamp,
        };
        put_event_stamps(cell, previous, get_new_stamp, &mut record.payload);
    }

    fn summarize_key(
        &self,
        entry_id: EntryId,
        record: Record,
        cell: &Cell,
        can_leave: bool,
        lost_trigger_indexes: &[u32],
    ) -> FlushedKey {
        let definition = &self.series.definition;
        let summary = match &definition.lattice_type {
            lattice_type @ LatticeType::Tally { .. } if cell.get_close_timestamp().is_none() => Some(Summary::Tally {
                total: cell.value.get_number(lattice_type).unwrap_or(0).try_into().unwrap_or(u32::MAX),
            }),
            _ if is_round_incomplete(definition, cell) => None,
            _ => Some(Summary::Closed { has_conflict: cell.has_conflict() }),
        };
        let is_fired = |trigger: &Trigger| {
            !lost_trigger_indexes.contains(&trigger.index) && is_firing_when_sealed(definition, trigger, cell)
        };
        let is_settled = can_leave
            && are_events_acknowledged(&self.triggers, &record.group_indexes, &self.deferred_groups, is_fired);
        let layout = Layout::from_definition(definition);
        let number = (layout != Layout::Cell).then(|| layout.encode_number(cell));
        FlushedKey { entry_id, name: record.name, summary, number, group_indexes: record.group_indexes, is_settled }
    }
}

/// Whether the ascending `group_indexes` include every group of each of `triggers` that `is_fired` selects, other than
/// `deferred_groups`.
pub fn are_events_acknowledged(
    triggers: &[Trigger],
    group_indexes: &[u32],
    deferred_groups: &[u32],
    is_fired: impl Fn(&Trigger) -> bool,
) -> bool {
    let mut required = triggers.iter().filter(|trigger| is_fired(trigger)).flat_map(|trigger| &trigger.group_indexes);
    required.all(|index| group_indexes.binary_search(index).is_ok() || deferred_groups.contains(index))
}
