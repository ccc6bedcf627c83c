//! The format of each section of a batch payload: a sequence of records, one per update.
//!
//! A record is a header byte (kind, path flag and keyspace index), a front-coded name, the path if any, and the fields
//! of its kind. A record can be skipped without the schema. The log and the transport add the version and a checksum.

use std::collections::BTreeSet;

use latchdb_command::{CreatorId, Dot, Path, RegionId, StreamId, Timestamp, WriterId};
use latchdb_encoding::varint::{HIGH_BITS, gather_septets};
use latchdb_encoding::{Reader, put_bytes, put_fixed, put_signed, put_varint};
use latchdb_lattice::Update;

use super::name::{NameDecoder, NameEncoder, NameHead, NameSpan};
use super::number_block::pack_section;
use super::sections::encode_sections;
use crate::deduplication::writers::{MAX_WRITER_COUNT, UnappliedDots};
use crate::finality::decision::{Proposal, UnappliedIncrements};
use crate::keyspace::Keyspace;

/// An increment whose dot directly follows that of the payload's previous increment.
const INCREMENT: u8 = 0;
/// Only storage version 1 wrote it. Other batches may have the dots of its run too.
const LEGACY_INCREMENT_WITH_DOT: u8 = 1;
const MAX: u8 = 2;
const MIN: u8 = 3;
/// A tally event with amount 1.
const UNIT_TALLY: u8 = 4;
const TALLY: u8 = 5;
const ADD: u8 = 6;
const SCORE: u8 = 7;
const FILL: u8 = 8;
const SEAL: u8 = 9;
const FEED_ACK: u8 = 10;
const INCREMENT_WITH_DOT: u8 = 11;
const REGISTRATION: u8 = 12;
const PROPOSAL: u8 = 13;
const MARK: u8 = 14;
const JOIN: u8 = 15;

const KIND_MASK: u8 = 0x0f;
const PATH_FLAG: u8 = 0x10;
const KEYSPACE_SHIFT: u32 = 5;
/// In the header, it means that a varint with the remainder of the keyspace index follows.
const KEYSPACE_ESCAPE: u32 = 7;
/// No record has this header.
pub(super) const SECTIONS_HEADER: u8 = REGISTRATION | PATH_FLAG;

/// In place of the `issued_at` of a registration, it means that an `alias_stream` follows. Wire version 5 introduces it.
const ALIAS_STREAM_ESCAPE: Timestamp = Timestamp::MAX;
/// Before the `issued_at` of a registration, it means that a `creator` comes first. Wire version 7 introduces it.
const CREATOR_ESCAPE: Timestamp = Timestamp::MAX - 1;

const KEYSPACE_CACHE_LENGTH: usize = 32;

/// The payload of a committed batch.
#[derive(Clone, Copy, Debug)]
pub struct UpdateBatch<'a> {
    /// The region of the batch's origin. It selects the counter column and the writer table.
    pub region: RegionId,
    pub timestamp: Timestamp,
    pub payload: &'a [u8],
}

/// Gives a writer to a stream.
#[derive(Clone, Copy, Debug)]
pub struct Registration {
    pub writer_id: WriterId,
    /// The stream of the batch.
    pub stream: StreamId,
    /// For an alias, the timestamp of the batch that issued its writer. `None` if this batch issues the writer.
    pub issued_at: Option<Timestamp>,
    /// See `Writer::alias_stream`. Only a registration without `issued_at` has one.
    pub alias_stream: Option<StreamId>,
    /// See `Writer::creator`.
    pub creator: Option<CreatorId>,
}

/// The first dot of a run of increments.
#[derive(Clone, Copy)]
pub struct LoggedDot {
    pub dot: Dot,
    pub is_legacy: bool,
}

/// What one record does to its key. The column of an increment and the timestamps come from the [`UpdateBatch`].
#[derive(Clone, Copy, Debug)]
pub enum Change<'a> {
    Update(Update<'a>),
    /// Its record has the keyspace index 0 and an empty name.
    Registration(Registration),
    Seal {
        timestamp: Timestamp,
    },
    FeedAck {
        group_index: u32,
    },
    /// A ruling or a claim.
    Proposal(Proposal<'a>),
    /// An encoded cell, or a piece of one, from the source of a move.
    Join {
        payload: &'a [u8],
    },
    /// The batch changes the key, and its origin knew of this inactive group. See `feed/activation.rs`.
    Mark {
        group_index: u32,
    },
}

/// Accumulates the payload of one batch.
#[derive(Debug, Default)]
pub struct PayloadBuilder {
    urgent: SectionBuilder,
    bulk: SectionBuilder,
    /// Possibly with duplicates.
    bulk_keyspace_indexes: Vec<u32>,
    /// A direct-mapped cache of `bulk_keyspace_indexes`. Index 0 is the catalog, which is urgent.
    cached_keyspace_indexes: [u32; KEYSPACE_CACHE_LENGTH],
    /// The writers that have had an urgent increment. All their later ones are urgent too, because dots that alternate
    /// between sections would form no runs, and overflow the writer's window. They outlive `finish`.
    urgent_writers: BTreeSet<WriterId>,
    /// The writer of the last increment, and whether it is in `urgent_writers`.
    last_writer: (WriterId, bool),
    /// They outlive `finish`.
    unapplied_dots: UnappliedDots,
    /// They outlive `finish`.
    unapplied_gains: UnappliedIncrements,
    has_sealable_update: bool,
    /// The indexes of the triggers whose candidates all have a claim in the payload.
    pub(crate) claimed_trigger_indexes: BTreeSet<u32>,
}

#[derive(Debug, Default)]
pub(super) struct SectionBuilder {
    pub payload: Vec<u8>,
    names: NameEncoder,
    previous_dot: Option<Dot>,
}

#[inline(always)]
pub(super) fn get_successor(dot: Dot) -> Option<Dot> {
    Some(Dot { sequence: dot.sequence.checked_add(1)?, ..dot })
}

impl PayloadBuilder {
    /// Returns the size of the records so far. It is 0 exactly when the batch is empty.
    pub fn get_size(&self) -> usize {
        self.urgent.payload.len() + self.bulk.payload.len()
    }

    pub fn has_sealable_update(&self) -> bool {
        self.has_sealable_update
    }

    /// Moves the numbers of the bulk section into a block, if that is smaller. Call it directly before `take_payload`.
    pub fn pack_bulk_numbers(&mut self) {
        if let Some(packed) = pack_section(&self.bulk.payload) {
            self.bulk.payload.clear();
            self.bulk.payload.extend_from_slice(&packed);
        }
    }

    /// Returns the payload and resets the builder.
    pub fn take_payload(&mut self) -> Vec<u8> {
        self.bulk_keyspace_indexes.sort_unstable();
        self.bulk_keyspace_indexes.dedup();
        let payload = encode_sections(&self.urgent.payload, &self.bulk.payload, &self.bulk_keyspace_indexes);
        for section in [&mut self.urgent, &mut self.bulk] {
            section.payload.clear();
            section.names.reset();
            section.previous_dot = None;
        }
        self.bulk_keyspace_indexes.clear();
        self.claimed_trigger_indexes.clear();
        (self.cached_keyspace_indexes, self.has_sealable_update) = Default::default();
        payload
    }

    /// An origin uses one builder for all its batches, and reports their positions and outcomes here.
    pub fn get_unapplied_dots(&mut self) -> &mut UnappliedDots {
        &mut self.unapplied_dots
    }

    /// They need the same reports as `get_unapplied_dots`.
    pub fn get_unapplied_gains(&mut self) -> &mut UnappliedIncrements {
        &mut self.unapplied_gains
    }

    /// Issues `writer_id`, which must be new. The payload must be appended to `stream`, which then owns the writer.
    pub fn register_writer(&mut self, writer_id: WriterId, stream: StreamId) {
        self.register_writer_with_alias_stream(writer_id, stream, None, None);
    }

    /// Like `register_writer`. Until `alias_stream` is closed, no other stream of its region registers the writer's alias.
    pub fn register_writer_with_alias_stream(
        &mut self,
        writer_id: WriterId,
        stream: StreamId,
        alias_stream: Option<StreamId>,
        creator: Option<CreatorId>,
    ) {
        self.put_registration(Registration { writer_id, stream, issued_at: None, alias_stream, creator });
    }

    #[cold]
    pub(crate) fn put_registration(&mut self, registration: Registration) {
        self.put_record(0, &[], Path::ROOT, &Change::Registration(registration), None);
    }

    pub(crate) fn mark_sealable(&mut self) {
        self.has_sealable_update = true;
    }

    /// Adds a record to the urgent section. `dot` is that of an increment, and `None` for every other change.
    pub(crate) fn put_record(
        &mut self,
        keyspace_index: u32,
        name: &[u8],
        path: Path<'_>,
        change: &Change<'_>,
        dot: Option<Dot>,
    ) {
        self.urgent.put_record(keyspace_index, name, path, change, dot);
    }

    /// Like `put_record`, but selects the section.
    #[inline(always)]
    pub(crate) fn put_update(
        &mut self,
        keyspace: &Keyspace,
        name: &[u8],
        path: Path<'_>,
        update: Update<'_>,
        dot: Option<Dot>,
    ) {
        let is_urgent = match dot {
            Some(dot) => self.classify_writer(dot.writer_id, keyspace.is_urgent()),
            None => keyspace.is_urgent(),
        };
        let cached_index = &mut self.cached_keyspace_indexes[keyspace.index as usize % KEYSPACE_CACHE_LENGTH];
        if !is_urgent && std::mem::replace(cached_index, keyspace.index) != keyspace.index {
            self.bulk_keyspace_indexes.push(keyspace.index);
        }
        let section = if is_urgent { &mut self.urgent } else { &mut self.bulk };
        section.put_record(keyspace.index, name, path, &Change::Update(update), dot);
    }

    /// Returns whether an increment of `writer_id` belongs in the urgent section.
    #[inline(always)]
    fn classify_writer(&mut self, writer_id: WriterId, is_keyspace_urgent: bool) -> bool {
        if self.last_writer.0 != writer_id || is_keyspace_urgent && !self.last_writer.1 {
            if is_keyspace_urgent
                && self.urgent_writers.insert(writer_id)
                && self.urgent_writers.len() > MAX_WRITER_COUNT
            {
                self.urgent_writers = BTreeSet::from([writer_id]);
            }
            self.last_writer = (writer_id, is_keyspace_urgent || self.urgent_writers.contains(&writer_id));
        }
        self.last_writer.1
    }
}

impl SectionBuilder {
    #[inline(always)]
    pub fn put_record(
        &mut self,
        keyspace_index: u32,
        name: &[u8],
        path: Path<'_>,
        change: &Change<'_>,
        dot: Option<Dot>,
    ) {
        let output = &mut self.payload;
        let header_offset = output.len();
        let path_flag = if path.is_root() { 0 } else { PATH_FLAG };
        output.push((keyspace_index.min(KEYSPACE_ESCAPE) << KEYSPACE_SHIFT) as u8 | path_flag);
        if keyspace_index >= KEYSPACE_ESCAPE {
            put_varint(output, (keyspace_index - KEYSPACE_ESCAPE).into());
        }
        self.names.put_name(output, name);
        if !path.is_root() {
            put_bytes(output, path.as_bytes());
        }
        let kind = match *change {
            Change::Update(Update::Increment { amount, .. }) => {
                put_varint(output, amount);
                let dot = dot.expect("an increment has a dot");
                if self.previous_dot.replace(dot).and_then(get_successor) == Some(dot) {
                    INCREMENT
                } else {
                    put_fixed(output, dot.writer_id.0);
                    put_varint(output, dot.sequence);
                    INCREMENT_WITH_DOT
                }
            }
            Change::Update(Update::Max(value)) => {
                put_signed(output, value);
                MAX
            }
            Change::Update(Update::Min(value)) => {
                put_signed(output, value);
                MIN
            }
            Change::Update(Update::Tally { event_hash, amount: 1 }) => {
                put_fixed(output, event_hash);
                UNIT_TALLY
            }
            Change::Update(Update::Tally { event_hash, amount }) => {
                put_fixed(output, event_hash);
                put_varint(output, amount);
                TALLY
            }
            Change::Update(Update::Add { member }) => {
                put_bytes(output, member);
                ADD
            }
            Change::Update(Update::Score { member, score }) => {
                put_bytes(output, member);
                put_signed(output, score);
                SCORE
            }
            Change::Update(Update::Fill { index, value, .. }) => {
                put_varint(output, index.into());
                put_bytes(output, value);
                FILL
            }
            Change::Registration(Registration { writer_id, stream, issued_at, alias_stream, creator }) => {
                put_fixed(output, writer_id.0);
                put_fixed(output, stream.0);
                if let Some(creator) = creator {
                    put_varint(output, CREATOR_ESCAPE);
                    put_fixed(output, creator.0);
                }
                put_varint(output, issued_at.or(alias_stream.and(Some(ALIAS_STREAM_ESCAPE))).unwrap_or(0));
                alias_stream.into_iter().for_each(|stream| put_fixed(output, stream.0));
                REGISTRATION
            }
            Change::Seal { .. } => SEAL,
            Change::Proposal(proposal) => {
                proposal.encode(output);
                PROPOSAL
            }
            Change::FeedAck { group_index } => {
                put_varint(output, group_index.into());
                FEED_ACK
            }
            Change::Join { payload } => {
                put_bytes(output, payload);
                JOIN
            }
            Change::Mark { group_index } => {
                put_varint(output, group_index.into());
                MARK
            }
        };
        output[header_offset] |= kind;
    }
}

/// The usual records, which have no path and whose only field is a varint: the amount of an increment that continues a
/// run of dots, or a signed number.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum NumberKind {
    Increment = INCREMENT,
    Max = MAX,
    Min = MIN,
}

/// A record of the usual size, if its `format` turns out to be a [`NumberKind`].
pub struct ShortRecord {
    pub keyspace_index: u32,
    format: u8,
    pub name: NameHead,
    pub operand: u32,
    pub size: usize,
}

impl ShortRecord {
    /// Returns `None` unless the keyspace index takes at most one byte after the header, the name is short, and a varint of
    /// up to 4 bytes follows.
    /// It has no branch on the size of that varint, which would be mispredicted wherever keyspaces alternate.
    #[inline(always)]
    pub fn decode(input: &[u8; 16], previous_name: NameHead) -> Option<ShortRecord> {
        match u32::from(input[0]) >> KEYSPACE_SHIFT {
            KEYSPACE_ESCAPE if input[1] >= 0x80 => None,
            KEYSPACE_ESCAPE => Self::decode_fields(input, KEYSPACE_ESCAPE + u32::from(input[1]), 2, previous_name),
            keyspace_index => Self::decode_fields(input, keyspace_index, 1, previous_name),
        }
    }

    #[inline(always)]
    fn decode_fields(
        input: &[u8; 16],
        keyspace_index: u32,
        name_offset: usize,
        previous_name: NameHead,
    ) -> Option<ShortRecord> {
        let format = input[0] & (KIND_MASK | PATH_FLAG);
        let (name, name_size) = previous_name.decode_next(input[name_offset..].first_chunk()?)?;
        let word = u32::from_le_bytes(*input[name_offset + name_size..].first_chunk()?);
        let last_bytes = !word & HIGH_BITS as u32;
        if last_bytes == 0 {
            return None;
        }
        let operand = gather_septets((word & (last_bytes ^ (last_bytes - 1))).into()) as u32;
        let size = name_offset + name_size + 1 + last_bytes.trailing_zeros() as usize / 8;
        Some(ShortRecord { keyspace_index, format, name, operand, size })
    }

    #[inline(always)]
    pub fn is_number(&self, kind: NumberKind) -> bool {
        self.format == kind as u8
    }
}

/// The fields that every record starts with.
#[derive(Clone, Copy)]
pub struct RecordHead {
    pub keyspace_index: u32,
    pub name: NameSpan,
    /// The kind and the path flag.
    format: u8,
}

impl RecordHead {
    /// Returns `None` if the record is corrupt.
    #[inline(always)]
    pub fn read(reader: &mut Reader<'_>, names: &mut NameDecoder) -> Option<RecordHead> {
        let header = reader.read_byte()?;
        let mut keyspace_index = u32::from(header) >> KEYSPACE_SHIFT;
        if keyspace_index == KEYSPACE_ESCAPE {
            keyspace_index = keyspace_index.checked_add(reader.read_u32()?)?;
        }
        Some(RecordHead { keyspace_index, name: names.read_name(reader)?, format: header & (KIND_MASK | PATH_FLAG) })
    }

    /// If so, the caller may read the record's one field instead of calling `read_body`.
    #[inline(always)]
    pub fn is_number(self, kind: NumberKind) -> bool {
        self.format == kind as u8
    }

    /// Reads the remainder of a record of `batch`, or returns `None` if it is corrupt. An increment without a dot has
    /// the successor of the dot of the payload's previous increment.
    #[inline(always)]
    pub fn read_body<'a>(
        self,
        reader: &mut Reader<'a>,
        batch: &UpdateBatch<'a>,
    ) -> Option<(Path<'a>, Change<'a>, Option<LoggedDot>)> {
        let path = if self.format & PATH_FLAG == 0 { Path::ROOT } else { Path::parse(reader.read_bytes()?)? };
        let (column, timestamp, mut dot) = (batch.region.0, batch.timestamp, None);
        let change = match self.format & KIND_MASK {
            INCREMENT => Change::Update(Update::Increment { column, amount: reader.read_varint()? }),
            kind @ (INCREMENT_WITH_DOT | LEGACY_INCREMENT_WITH_DOT) => {
                let amount = reader.read_varint()?;
                let first_dot = Dot { writer_id: WriterId(reader.read_fixed()?), sequence: reader.read_varint()? };
                dot = Some(LoggedDot { dot: first_dot, is_legacy: kind == LEGACY_INCREMENT_WITH_DOT });
                Change::Update(Update::Increment { column, amount })
            }
            MAX => Change::Update(Update::Max(reader.read_signed()?)),
            MIN => Change::Update(Update::Min(reader.read_signed()?)),
            UNIT_TALLY => Change::Update(Update::Tally { event_hash: reader.read_fixed()?, amount: 1 }),
            TALLY => Change::Update(Update::Tally { event_hash: reader.read_fixed()?, amount: reader.read_varint()? }),
            ADD => Change::Update(Update::Add { member: reader.read_bytes()? }),
            SCORE => Change::Update(Update::Score { member: reader.read_bytes()?, score: reader.read_signed()? }),
            FILL => Change::Update(Update::Fill { index: reader.read_u32()?, value: reader.read_bytes()?, timestamp }),
            REGISTRATION if self.format != SECTIONS_HEADER => {
                let (writer_id, stream) = (WriterId(reader.read_fixed()?), StreamId(reader.read_fixed()?));
                let (creator, issued_at) = match reader.read_varint()? {
                    CREATOR_ESCAPE => (Some(CreatorId(reader.read_fixed()?)), reader.read_varint()?),
                    issued_at => (None, issued_at),
                };
                let (issued_at, alias_stream) = match issued_at {
                    0 => (None, None),
                    ALIAS_STREAM_ESCAPE => (None, Some(StreamId(reader.read_fixed()?))),
                    issued_at => (Some(issued_at), None),
                };
                Change::Registration(Registration { writer_id, stream, issued_at, alias_stream, creator })
            }
            SEAL => Change::Seal { timestamp },
            PROPOSAL => Change::Proposal(Proposal::decode(reader, timestamp)?),
            FEED_ACK => Change::FeedAck { group_index: reader.read_u32()? },
            JOIN => Change::Join { payload: reader.read_bytes()? },
            MARK => Change::Mark { group_index: reader.read_u32()? },
            _ => return None,
        };
        Some((path, change, dot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn short_record_decodes_exactly_the_records_within_its_limits() {
        let names = ["player:", "player:7", "player:123456789", "player:1234567890", "1234567890123", "player:x"];
        let operands = (0..6).flat_map(|size| [(1 << (7 * size)) - 1, 1 << (7 * size)]);
        for (operand, keyspace_index) in operands.flat_map(|operand| [6, 7, 134, 135].map(|index| (operand, index))) {
            for name in names {
                let (mut section, mut decoder) = (SectionBuilder::default(), NameDecoder::default());
                let change = Change::Update(Update::Max(latchdb_encoding::decode_zigzag(operand)));
                section.put_record(1, b"player:99", Path::ROOT, &change, None);
                let start = section.payload.len();
                section.put_record(keyspace_index, name.as_bytes(), Path::ROOT, &change, None);
                RecordHead::read(&mut Reader::new(&section.payload), &mut decoder).unwrap();
                let input = [&section.payload[start..], &[0xff; 16]].concat();
                let record = ShortRecord::decode(input.first_chunk().unwrap(), decoder.get_previous_head());
                let is_short = operand < 1 << 28 && keyspace_index < 135 && name.len() <= 16 && !name.ends_with('x');
                assert_eq!(record.is_some(), is_short, "name {name}, operand {operand}");
                if let Some(record) = record {
                    let span = decoder.push_short_name(record.name);
                    assert_eq!((decoder.get_name(span), u64::from(record.operand)), (name.as_bytes(), operand));
                    assert_eq!((record.keyspace_index, start + record.size), (keyspace_index, section.payload.len()));
                    assert!(record.is_number(NumberKind::Max));
                }
            }
        }
    }
}
