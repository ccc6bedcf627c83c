//! A dense encoding of the usual bulk records: increments, maxima and minima without a path. See `journal/number-blocks.md`.
//!
//! Most such records of a batch differ only in the decimal suffix of their names and in their operands. A **template** has the
//! rest, and the range of both numbers. A record is the index of its template, and the offsets of its numbers, in as many bits
//! as they need. Increments keep their order, which assigns their dots.
//!
//! A section with a block has `BLOCK_HEADER`, the length-prefixed block, and its other records. A block has the number of its
//! templates, those, its length-prefixed runs of dots, the number of its records, and their bits, lowest first. Wire version 8
//! introduces it.

mod encoder;

use arrayvec::ArrayVec;
use latchdb_command::limits::MAX_KEY_BYTES;
use latchdb_command::{Dot, WriterId};
use latchdb_encoding::{Reader, decode_zigzag};
use latchdb_lattice::Update;

pub(super) use self::encoder::pack_section;
use super::name::{NameDecoder, NamePrefix, NameSpan, load_short_word};
use super::payload::{NumberKind, SECTIONS_HEADER};

/// No record has this header.
const BLOCK_HEADER: u8 = SECTIONS_HEADER | 0x20;
const KINDS: [NumberKind; 3] = [NumberKind::Increment, NumberKind::Max, NumberKind::Min];
const MAX_TEMPLATE_COUNT_PER_KIND: usize = 16;
const MAX_TEMPLATE_COUNT: usize = KINDS.len() * MAX_TEMPLATE_COUNT_PER_KIND;
/// Any earlier digits of a name belong to its prefix.
const MAX_DIGIT_COUNT: u8 = 16;
/// One unaligned word has a field at any bit offset.
const MAX_FIELD_BITS: u8 = 56;
/// Queues and turns are limited in bytes, which must therefore bound the work of a join.
const MIN_RECORD_BITS: u8 = 16;

/// The first byte of a template has its index in `KINDS`, its digit count, and this flag.
const DIGIT_COUNT_SHIFT: u32 = 2;
/// The template omits its prefix, which is that of the previous one.
const SAME_PREFIX_FLAG: u8 = 0x80;

/// Returns the number of bits of the offsets up to `max_offset`.
fn count_bits(max_offset: u64) -> u8 {
    (u64::BITS - max_offset.leading_zeros()) as u8
}

/// The range of one number in the records of a template.
#[derive(Clone, Copy, Default)]
struct Field {
    base: u64,
    bit_count: u8,
}

impl Field {
    fn read(reader: &mut Reader<'_>) -> Option<Field> {
        let (base, bit_count) = (reader.read_varint()?, reader.read_byte()?);
        (bit_count <= MAX_FIELD_BITS).then_some(Field { base, bit_count })
    }
}

#[derive(Clone, Copy)]
struct Template<'a> {
    kind: NumberKind,
    keyspace_index: u32,
    prefix: NamePrefix<'a>,
    digit_count: u8,
    /// The lowest suffix with more than `digit_count` digits.
    suffix_limit: u64,
    suffix: Field,
    operand: Field,
}

impl<'a> Template<'a> {
    fn read(reader: &mut Reader<'a>, previous: Option<&Template<'a>>) -> Option<Template<'a>> {
        let (first_byte, keyspace_index) = (reader.read_byte()?, reader.read_u32()?);
        let kind = *KINDS.get(usize::from(first_byte % (1 << DIGIT_COUNT_SHIFT)))?;
        let digit_count = (first_byte & !SAME_PREFIX_FLAG) >> DIGIT_COUNT_SHIFT;
        let prefix =
            if first_byte & SAME_PREFIX_FLAG == 0 { NamePrefix::new(reader.read_bytes()?) } else { previous?.prefix };
        if digit_count > MAX_DIGIT_COUNT || prefix.get_length() + usize::from(digit_count) > MAX_KEY_BYTES {
            return None;
        }
        let (suffix, operand) = (Field::read(reader)?, Field::read(reader)?);
        let suffix_limit = 10u64.pow(digit_count.into());
        Some(Template { kind, keyspace_index, prefix, digit_count, suffix_limit, suffix, operand })
    }
}

pub struct BlockRecord {
    pub kind: NumberKind,
    pub keyspace_index: u32,
    pub name: NameSpan,
    /// An amount, or the zigzag form of a number.
    pub operand: u64,
    /// Set for an increment whose dot does not directly follow that of the previous one.
    pub first_dot: Option<Dot>,
}

impl BlockRecord {
    pub fn to_update(&self, column: u8) -> Update<'static> {
        match self.kind {
            NumberKind::Increment => Update::Increment { column, amount: self.operand },
            NumberKind::Max => Update::Max(decode_zigzag(self.operand)),
            NumberKind::Min => Update::Min(decode_zigzag(self.operand)),
        }
    }
}

/// Reads the block of one section after another.
#[derive(Default)]
pub struct BlockReader<'a> {
    templates: ArrayVec<Template<'a>, MAX_TEMPLATE_COUNT>,
    template_index: Field,
    dot_runs: &'a [u8],
    /// The number of unread increments in the current run of dots.
    run_length: u32,
    /// The number of unread records.
    record_count: usize,
    bits: &'a [u8],
    bit_offset: usize,
}

impl<'a> BlockReader<'a> {
    /// Starts to read the block of `section`, if it has one. Returns its other records, or `None` if it is corrupt.
    #[inline]
    pub fn open_section(&mut self, section: &'a [u8]) -> Option<&'a [u8]> {
        self.record_count = 0;
        let Some(input) = section.strip_prefix(&[BLOCK_HEADER]) else { return Some(section) };
        let mut reader = Reader::new(input);
        self.open_block(Reader::new(reader.read_bytes()?))?;
        Some(reader.get_remainder())
    }

    fn open_block(&mut self, mut reader: Reader<'a>) -> Option<()> {
        self.templates.clear();
        for _ in 0..reader.read_byte()? {
            self.templates.try_push(Template::read(&mut reader, self.templates.last())?).ok()?;
        }
        self.template_index.bit_count = count_bits(self.templates.len().checked_sub(1)? as u64);
        (self.dot_runs, self.run_length) = (reader.read_bytes()?, 0);
        self.record_count = reader.read_u32()? as usize;
        (self.bits, self.bit_offset) = (reader.get_remainder(), 0);
        (self.record_count <= self.bits.len() * 8 / usize::from(MIN_RECORD_BITS)).then_some(())
    }

    #[inline(always)]
    pub fn has_records(&self) -> bool {
        self.record_count > 0
    }

    /// Returns `None` if the next record is corrupt. `names` must have capacity.
    #[inline(always)]
    pub fn read_record(&mut self, names: &mut NameDecoder) -> Option<BlockRecord> {
        let (bits, mut bit_offset) = (self.bits, self.bit_offset);
        let template = self.templates.get(read_field(bits, &mut bit_offset, self.template_index) as usize)?;
        let suffix = read_field(bits, &mut bit_offset, template.suffix);
        let operand = read_field(bits, &mut bit_offset, template.operand);
        if suffix >= template.suffix_limit || bit_offset > bits.len() * 8 {
            return None;
        }
        let (kind, keyspace_index) = (template.kind, template.keyspace_index);
        let name = names.push_numbered_name(&template.prefix, suffix, template.digit_count.into());
        (self.record_count, self.bit_offset) = (self.record_count - 1, bit_offset);
        // Kinds alternate at random, so the only branch is that for a new run.
        let increment_count = u32::from(kind == NumberKind::Increment);
        let first_dot = if self.run_length < increment_count { Some(self.read_dot_run()?) } else { None };
        self.run_length -= increment_count;
        Some(BlockRecord { kind, keyspace_index, name, operand, first_dot })
    }

    #[inline(never)]
    fn read_dot_run(&mut self) -> Option<Dot> {
        let mut reader = Reader::new(self.dot_runs);
        self.run_length = reader.read_u32().filter(|&length| length > 0)?;
        let dot = Dot { writer_id: WriterId(reader.read_fixed()?), sequence: reader.read_varint()? };
        self.dot_runs = reader.get_remainder();
        Some(dot)
    }
}

/// Advances `bit_offset`. Bits beyond the end of `bits` are 0.
#[inline(always)]
fn read_field(bits: &[u8], bit_offset: &mut usize, field: Field) -> u64 {
    let bytes = bits.get(*bit_offset / 8..).unwrap_or_default();
    let word = load_short_word(bytes) >> (*bit_offset % 8);
    *bit_offset += usize::from(field.bit_count);
    field.base.wrapping_add(word & ((1 << field.bit_count) - 1))
}
