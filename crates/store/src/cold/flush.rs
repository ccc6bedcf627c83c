//! The job that writes selected keys to a new cold file.
//!
//! It joins each key with its previous record. That removes the repeated events of a tally, and makes the new record whole.

use latchdb_disk::{ColdError, ColdFile, ColdLayout, ColdLookup, ColdRecord, ColdWriter, MAX_CHUNK_BYTES};
use latchdb_lattice::{Lattice, LatticeType, Value};
use latchdb_schema::Trigger;

use super::auxiliary_flush::AuxiliaryRecords;
use super::event_stamps::put_event_stamps;
use super::manifest::StampMap;
use super::recent_events::RecentMask;
use super::stamped_payload::{needs_stamped_pieces, put_stamped_pieces};
use super::{ColdDisk, Head, Record, Series};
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
    /// Whether the key is written as a split map.
    pub is_split: bool,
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
    /// The totals of a split map, or bottom.
    pub totals: Value,
}

#[derive(Default)]
pub struct FlushResult {
    /// Empty if no record has changed.
    pub files: Vec<ColdFile>,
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
    pub auxiliary_file_number: u64,
    pub layout: ColdLayout,
    pub series: Series,
    pub triggers: Vec<Trigger>,
    pub deferred_groups: Vec<u32>,
    pub hasher: KeyHasher,
    /// Without it, no record has stamped pieces.
    pub stamps: Option<StampMap>,
    pub can_stamp_events: bool,
    /// `None` if no file may have auxiliary records.
    pub min_indexed_member_count: Option<usize>,
    /// Whether the seal of the keyspace has begun.
    pub is_keyspace_closed: bool,
}

/// The join of a victim and its previous record.
struct JoinedKey {
    record: Record,
    /// The whole value, or the totals of a split map.
    cell: Cell,
    /// `None` if the record is unchanged.
    body: Option<Vec<u8>>,
    is_new: bool,
    digest_increase: u128,
}

impl Flush {
    pub fn write_files(self, mut victims: Vec<Victim>) -> Result<FlushResult, ColdError> {
        victims.sort_unstable_by(|left, right| (left.hash, &left.name).cmp(&(right.hash, &right.name)));
        let (mut lookup, mut writer, mut result) = (ColdLookup::new(&self.series.files), None, FlushResult::default());
        let (mut auxiliary_lookup, mut auxiliary) = (ColdLookup::new(&self.series.files), AuxiliaryRecords::default());
        let victim_count = victims.len() as u64;
        for mut victim in victims {
            let later_cell = victim.is_split.then(|| victim.cell.clone());
            let joined = self.join_victim(&mut lookup, &mut auxiliary_lookup, &mut victim).and_then(|joined| {
                let Some(JoinedKey { record, cell, body, .. }) = &joined else { return Ok(None) };
                self.update_rank_index(&mut auxiliary, &mut auxiliary_lookup, (&record.name, cell), body.is_some())?;
                Ok(joined)
            });
            let Ok(Some(joined)) = joined.map_err(|error| result.lookup_errors.push(error)) else { continue };
            let JoinedKey { record, cell, body, is_new, digest_increase } = joined;
            later_cell.iter().for_each(|later_cell| self.add_members(&mut auxiliary, &record, later_cell));
            if let Some(body) = &body {
                let cold_record = ColdRecord { hash: victim.hash, name: &record.name, stamp: record.stamp, body };
                self.open_writer(&mut writer, self.file_number, victim_count)?.write_record(cold_record)?;
                result.new_key_count += u64::from(is_new);
                result.digest_increase = result.digest_increase.wrapping_add(digest_increase);
            }
            result.keys.push(self.summarize_key(&victim, record, cell));
        }
        result.keys.sort_unstable_by_key(|key| key.entry_id);
        let auxiliary_file = self.write_auxiliary_file(auxiliary)?;
        match writer.map(ColdWriter::finish_file).transpose() {
            Ok(file) => result.files.extend(file.into_iter().chain(auxiliary_file)),
            Err(error) => {
                // Otherwise the next start removes it.
                auxiliary_file.into_iter().for_each(|file| _ = file.remove_file(&*self.disk.file_system));
                return Err(error);
            }
        }
        Ok(result)
    }

    /// Creates the file `number` at the first call.
    pub(super) fn open_writer<'a>(
        &self,
        writer: &'a mut Option<ColdWriter>,
        number: u64,
        max_record_count: u64,
    ) -> Result<&'a mut ColdWriter, ColdError> {
        Ok(match writer {
            Some(writer) => writer,
            None => {
                self.disk.check_space(0)?;
                writer.insert(ColdWriter::create(self.disk.file_system.clone(), number, max_record_count, self.layout)?)
            }
        })
    }

    /// Takes the name, the cell and the groups of `victim`. Returns `None` if its record would be too large.
    fn join_victim(
        &self,
        lookup: &mut ColdLookup<'_>,
        auxiliary_lookup: &mut ColdLookup<'_>,
        victim: &mut Victim,
    ) -> Result<Option<JoinedKey>, ColdError> {
        let (series, hasher) = (&self.series, &self.hasher);
        let (name, group_indexes) = (std::mem::take(&mut victim.name), std::mem::take(&mut victim.group_indexes));
        let old_record = if victim.may_have_record { series.find_record(lookup, victim.hash, &name)? } else { None };
        let mut record = Record { name, stamp: victim.stamp, group_indexes, payload: Vec::new() };
        let (mut cell, mut old_cell, mut old_digest) = (std::mem::take(&mut victim.cell), None, 0);
        let old_head = old_record.as_ref().filter(|_| victim.is_split).and_then(|record| Head::decode(&record.payload));
        if let Some(old_record) = &old_record {
            record.stamp = record.stamp.max(old_record.stamp);
            record.group_indexes.extend(&old_record.group_indexes);
            old_digest = match &old_head {
                Some(head) => hasher.hash_head(old_record, head),
                None => hasher
                    .hash_record(old_record, old_cell.insert(series.read_whole_cell(auxiliary_lookup, old_record)?)),
            };
        }
        // A join would stamp every element of the record.
        if let Some(old_cell) = old_cell.as_ref().filter(|_| !(victim.is_complete && needs_stamped_pieces(&cell.value)))
        {
            let epoch = self.stamps.as_ref().map_or(Epoch::MAX, |stamps| stamps.convert_stamp(record.stamp));
            cell.join_stamped_cell(old_cell.clone(), epoch, &series.definition.lattice_type);
        }
        record.group_indexes.sort_unstable();
        record.group_indexes.dedup();
        // A load that overlaps this flush is repeated only if the head is written too.
        let has_new_members = victim.is_split && !cell.value.is_bottom();
        let mut digest = None;
        if victim.is_split {
            let (totals, value_digest) =
                series.summarize_map(auxiliary_lookup, &record.name, old_head.as_ref(), &cell)?;
            let mut encoded_totals = Vec::new();
            totals.value.encode(&mut encoded_totals);
            let head = Head { cell: totals.copy_close_timestamp(), value_digest, encoded_totals: &encoded_totals };
            (record.payload, cell, digest) = (head.encode(), totals, Some(hasher.hash_head(&record, &head)));
        } else {
            self.put_payload(&mut record, &cell, old_record.as_ref().zip(old_cell.as_ref()), victim.recent_mask);
        }
        let body = record.encode_body();
        if body.len() > MAX_CHUNK_BYTES / 2 {
            return Ok(None);
        }
        let is_unchanged = |old: &Record| old.payload == record.payload && old.group_indexes == record.group_indexes;
        let body = (has_new_members || !old_record.as_ref().is_some_and(is_unchanged)).then_some(body);
        let digest = body.as_ref().map_or(old_digest, |_| digest.unwrap_or_else(|| hasher.hash_record(&record, &cell)));
        Ok(Some(JoinedKey {
            record,
            cell,
            body,
            is_new: old_record.is_none(),
            digest_increase: digest.wrapping_sub(old_digest),
        }))
    }

    fn put_payload(
        &self,
        record: &mut Record,
        cell: &Cell,
        previous: Option<(&Record, &Cell)>,
        recent_mask: Option<RecentMask>,
    ) {
        match (self.stamps.as_ref().filter(|_| needs_stamped_pieces(&cell.value)), previous) {
            // The division into pieces is not canonical.
            (Some(_), Some((old_record, old_cell))) if old_cell == cell => {
                record.payload.clone_from(&old_record.payload)
            }
            (Some(stamps), _) => put_stamped_pieces(cell, record.stamp, stamps, &mut record.payload),
            (None, _) => {
                self.begin_payload(record, cell, previous, recent_mask);
                Cell::put_header(cell.get_close_timestamp(), &mut record.payload);
                cell.value.encode(&mut record.payload);
            }
        }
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

    fn summarize_key(&self, victim: &Victim, record: Record, mut cell: Cell) -> FlushedKey {
        let (definition, &Victim { entry_id, can_leave, ref lost_trigger_indexes, .. }) =
            (&self.series.definition, victim);
        let summary = match &definition.lattice_type {
            _ if victim.is_split => Some(Summary::Members),
            lattice_type @ LatticeType::Tally { .. } if cell.get_close_timestamp().is_none() => Some(Summary::Tally {
                total: cell.value.get_number(lattice_type).unwrap_or(0).try_into().unwrap_or(u32::MAX),
            }),
            _ if is_round_incomplete(definition, &cell) => None,
            _ => Some(Summary::Closed { has_conflict: cell.has_conflict() }),
        };
        let is_fired = |trigger: &Trigger| {
            !lost_trigger_indexes.contains(&trigger.index) && is_firing_when_sealed(definition, trigger, &cell)
        };
        let is_settled = can_leave
            && are_events_acknowledged(&self.triggers, &record.group_indexes, &self.deferred_groups, is_fired);
        let layout = Layout::from_definition(definition);
        let number = (layout != Layout::Cell).then(|| layout.encode_number(&cell));
        if let Some(limits) = definition.get_standings_limits().filter(|_| victim.is_split) {
            cell.value.update_standings(limits, 0);
        }
        let totals = if victim.is_split { cell.value } else { Value::Bottom };
        FlushedKey {
            entry_id,
            name: record.name,
            summary,
            number,
            group_indexes: record.group_indexes,
            is_settled,
            totals,
        }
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
