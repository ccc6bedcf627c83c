//! The records of a **split map**: a `map(tally)` whose event IDs are on disk, in one auxiliary record for each member.
//!
//! The record of its key is a **head**: the header of its cell, `HEAD_TAG`, the digest of its value, and the total of each member,
//! encoded as a `map(max)`. The record of a member has the payload of a key of type `tally`.

use std::sync::LazyLock;

use latchdb_disk::{ColdError, ColdLookup};
use latchdb_encoding::{Reader, put_bytes};
use latchdb_lattice::{Counter, Lattice, LatticeType, Map, MapDigester, Update, Value};

use super::auxiliary::{AuxiliaryKey, AuxiliaryKind};
use super::event_stamps::EventStamps;
use super::{Record, Series};
use crate::keyspace::cell::Cell;

/// No encoded value starts with it.
const HEAD_TAG: u8 = 4;
/// The tag of a value that is not bottom, and the length of a map with one member.
const SINGLE_MEMBER_PREFIX: [u8; 2] = [1, 1];

static TOTALS_TYPE: LazyLock<LatticeType> = LazyLock::new(|| LatticeType::Map(LatticeType::Max.into()));

/// Returns the type of the members, if `lattice_type` is a `map(tally)`.
#[inline(always)]
pub fn find_tally_element(lattice_type: &LatticeType) -> Option<&LatticeType> {
    match lattice_type {
        LatticeType::Map(element) if matches!(**element, LatticeType::Tally { .. }) => Some(element),
        _ => None,
    }
}

/// Yields the members of a map, or none of bottom.
pub fn iter_members(value: &Value) -> impl Iterator<Item = (&[u8], &Value)> {
    let map = if let Value::Map(map) = value { Some(map) } else { None };
    map.into_iter().flat_map(Map::iter)
}

pub fn get_member<'a>(value: &'a Value, member: &[u8]) -> &'a Value {
    if let Value::Map(map) = value { map.get(member).unwrap_or(Value::BOTTOM) } else { Value::BOTTOM }
}

pub fn raise_total(totals: &mut Value, member: &[u8], total: i64) {
    totals.apply_update(&TOTALS_TYPE, [member], &Update::Max(total)).expect("the totals are a map(max)");
}

/// The head of a split map, with its totals still encoded.
pub struct Head<'a> {
    /// It has only the close timestamp.
    pub cell: Cell,
    pub value_digest: u128,
    pub encoded_totals: &'a [u8],
}

impl<'a> Head<'a> {
    /// Returns `None` for the payload of another record.
    pub fn decode(payload: &'a [u8]) -> Option<Head<'a>> {
        let (mut reader, mut cell) = (Reader::new(payload), Cell::default());
        cell.close_at(Cell::read_header(&mut reader)?);
        let (digest, encoded_totals) = reader.get_remainder().strip_prefix(&[HEAD_TAG])?.split_first_chunk()?;
        Some(Head { cell, value_digest: u128::from_le_bytes(*digest), encoded_totals })
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut payload = Vec::new();
        Cell::put_header(self.cell.get_close_timestamp(), &mut payload);
        payload.push(HEAD_TAG);
        payload.extend(self.value_digest.to_le_bytes());
        payload.extend_from_slice(self.encoded_totals);
        payload
    }
}

impl Series {
    /// Returns the cell of `head`, with the totals as its value. They meet the same thresholds as the whole value.
    pub fn decode_totals(&self, head: &Head<'_>) -> Result<Cell, ColdError> {
        let mut cell = head.cell.clone();
        cell.value =
            Value::decode(&TOTALS_TYPE, &mut Reader::new(head.encoded_totals)).map_err(|_| self.reject_record())?;
        Ok(cell)
    }

    pub fn get_member_type(&self) -> Result<&LatticeType, ColdError> {
        find_tally_element(&self.definition.lattice_type).ok_or_else(|| self.reject_record())
    }

    pub fn build_member_key(&self, key_name: &[u8], member: &[u8]) -> AuxiliaryKey {
        AuxiliaryKey::new(self.name_seed, key_name, AuxiliaryKind::Member, member)
    }

    /// Returns the tally in the `payload` of a member, without the events whose stamp is before `since`.
    pub fn decode_member(&self, payload: &[u8], since: u64) -> Result<Cell, ColdError> {
        let member_type = self.get_member_type()?;
        let decode_cell = || {
            let (stamps, payload) = EventStamps::split_payload(payload)?;
            let (mut reader, mut cell) = (Reader::new(payload), Cell::default());
            cell.close_at(Cell::read_header(&mut reader)?);
            cell.value.join_encoded(member_type, &mut reader, Counter::ALL_COLUMNS).ok()?;
            match stamps.filter(|stamps| stamps.has_stamp_before(since)) {
                Some(stamps) => stamps.select_events(&cell, since),
                None => Some(cell),
            }
        };
        decode_cell().ok_or_else(|| self.reject_record())
    }

    /// Returns the join of the record of `member` and of its tally in `later_value`, which is a map.
    pub fn read_member(
        &self,
        lookup: &mut ColdLookup<'_>,
        key_name: &[u8],
        member: &[u8],
        later_value: &Value,
    ) -> Result<Value, ColdError> {
        let payload = self.build_member_key(key_name, member).find_payload(lookup)?;
        let mut tally = payload.map(|payload| self.decode_member(payload, 0)).transpose()?.unwrap_or_default().value;
        tally.join_with(get_member(later_value, member), self.get_member_type()?);
        Ok(tally)
    }

    /// Returns the whole value of the key `name`.
    pub fn assemble_map(&self, lookup: &mut ColdLookup<'_>, name: &[u8], head: &Head<'_>) -> Result<Cell, ColdError> {
        let (mut cell, mut map) = (self.decode_totals(head)?, Map::default());
        for (member, _) in iter_members(&cell.value) {
            let tally = self.read_member(lookup, name, member, Value::BOTTOM)?;
            map.update(member, |value: &mut Value| std::mem::replace(value, tally).is_bottom());
        }
        cell.value = map.into();
        Ok(cell)
    }

    /// Joins `later_cell` into `head`, if the key `name` has one. Returns the totals with the close timestamp, and the digest of
    /// the value. Only a few members are in memory at a time.
    pub fn summarize_map(
        &self,
        lookup: &mut ColdLookup<'_>,
        name: &[u8],
        head: Option<&Head<'_>>,
        later_cell: &Cell,
    ) -> Result<(Cell, u128), ColdError> {
        let mut totals = head.map(|head| self.decode_totals(head)).transpose()?.unwrap_or_default();
        let was_closed = totals.get_close_timestamp().is_some();
        later_cell.get_close_timestamp().into_iter().for_each(|timestamp| _ = totals.close_at(timestamp));
        let is_closed = totals.get_close_timestamp().is_some();
        if let Some(head) = head.filter(|_| later_cell.value.is_bottom() && is_closed == was_closed) {
            return Ok((totals, head.value_digest));
        }
        iter_members(&later_cell.value).for_each(|(member, _)| raise_total(&mut totals.value, member, 0));
        let (mut digester, members) = (MapDigester::new(is_closed), totals.value.clone());
        for (member, _) in iter_members(&members) {
            let tally = match head {
                Some(_) => self.read_member(lookup, name, member, &later_cell.value)?,
                None => get_member(&later_cell.value, member).clone(),
            };
            if !get_member(&later_cell.value, member).is_bottom() {
                raise_total(&mut totals.value, member, tally.get_score());
            }
            digester.add_member(member, tally);
        }
        Ok((totals, digester.finish_digest()))
    }

    /// Returns the `payload` of a member as a piece of the key `key_name`, without the events from before the stamp `since`.
    pub fn convert_member(
        &self,
        (key_name, member): (&[u8], &[u8]),
        (stamp, payload): (u64, &[u8]),
        since: u64,
    ) -> Result<Record, ColdError> {
        let (tally, mut payload) = (self.decode_member(payload, since)?, Vec::new());
        Cell::put_header(tally.get_close_timestamp(), &mut payload);
        payload.extend(SINGLE_MEMBER_PREFIX);
        put_bytes(&mut payload, member);
        tally.value.encode(&mut payload);
        Ok(Record { name: key_name.to_vec(), stamp, group_indexes: Vec::new(), payload })
    }
}

impl Record {
    /// Converts a head to the piece of its key that no member has. Returns `None` if that is empty.
    pub fn remove_totals(mut self) -> Option<Record> {
        let Some(Head { cell, .. }) = Head::decode(&self.payload) else { return Some(self) };
        self.payload.clear();
        Cell::put_header(cell.get_close_timestamp(), &mut self.payload);
        Value::Bottom.encode(&mut self.payload);
        (!cell.is_bottom() || !self.group_indexes.is_empty()).then_some(self)
    }
}
