//! Moves the numbers of a finished section into a block.

use latchdb_command::{Dot, RegionId};
use latchdb_encoding::{encode_zigzag, put_bytes, put_fixed, put_varint};
use latchdb_lattice::Update;

use super::{
    BLOCK_HEADER, DIGIT_COUNT_SHIFT, Field, KINDS, MAX_DIGIT_COUNT, MAX_FIELD_BITS, MAX_TEMPLATE_COUNT_PER_KIND,
    MIN_RECORD_BITS, SAME_PREFIX_FLAG, count_bits,
};
use crate::codec::payload::{Change, NumberKind, SectionBuilder, UpdateBatch, get_successor};
use crate::codec::records::PayloadRecord;

/// In a smaller section, the templates take about as many bytes as they save.
const MIN_SECTION_BYTES: usize = 64;

/// The lowest and the highest of some numbers.
#[derive(Clone, Copy)]
struct Bounds(u64, u64);

impl Bounds {
    fn insert_number(&mut self, number: u64) {
        *self = Bounds(self.0.min(number), self.1.max(number));
    }

    /// Omits a base that saves no bit.
    fn to_field(self) -> Field {
        let bit_count = count_bits(self.1 - self.0);
        Field { base: if count_bits(self.1) == bit_count { 0 } else { self.0 }, bit_count }
    }
}

struct TemplateBuilder {
    keyspace_index: u32,
    prefix: Vec<u8>,
    digit_count: u8,
    suffixes: Bounds,
    operands: Bounds,
}

struct NumberRecord {
    kind_index: u8,
    /// Among the templates of its kind.
    template_index: u8,
    suffix: u64,
    operand: u64,
}

/// A block has all records of a kind or none, apart from maxima and minima with a path. Otherwise dots would form no runs.
struct BlockBuilder {
    /// Indexed like `KINDS`. It is `None` for a kind whose records do not fit.
    templates: [Option<Vec<TemplateBuilder>>; KINDS.len()],
    records: Vec<NumberRecord>,
    /// The first dot and the length of each run.
    dot_runs: Vec<(Dot, u64)>,
}

/// Returns the index in `KINDS` and the operand of `change`, if it has such a kind.
fn classify_change(change: &Change<'_>) -> Option<(usize, u64)> {
    match *change {
        Change::Update(Update::Increment { amount, .. }) => Some((0, amount)),
        Change::Update(Update::Max(number)) => Some((1, encode_zigzag(number))),
        Change::Update(Update::Min(number)) => Some((2, encode_zigzag(number))),
        _ => None,
    }
}

/// Returns the prefix of `name`, and the digit count and the value of its decimal suffix.
fn split_name(name: &[u8]) -> (&[u8], u8, u64) {
    let digit_count = name.iter().rev().take(MAX_DIGIT_COUNT.into()).take_while(|byte| byte.is_ascii_digit()).count();
    let (prefix, digits) = name.split_at(name.len() - digit_count);
    (prefix, digit_count as u8, digits.iter().fold(0, |number, digit| 10 * number + u64::from(digit - b'0')))
}

impl BlockBuilder {
    fn new(kinds: [bool; KINDS.len()]) -> BlockBuilder {
        BlockBuilder {
            templates: kinds.map(|has_kind| has_kind.then(Vec::new)),
            records: Vec::new(),
            dot_runs: Vec::new(),
        }
    }

    /// Returns the records of `section` that this block does not take. They are incomplete if a kind stops fitting meanwhile.
    fn add_section(&mut self, section: &[u8]) -> Option<Vec<u8>> {
        let (mut others, mut dot) = (SectionBuilder::default(), None::<Dot>);
        UpdateBatch { region: RegionId(0), timestamp: 0, payload: section }.visit_records(|record| {
            if matches!(record.change, Change::Update(Update::Increment { .. })) {
                dot = record.first_dot.or_else(|| dot.and_then(get_successor));
            }
            if !self.add_record(&record) {
                others.put_record(record.keyspace_index, record.name, record.path, &record.change, dot);
            }
        })?;
        Some(others.payload)
    }

    /// Returns whether this block takes `record`.
    fn add_record(&mut self, record: &PayloadRecord<'_, '_>) -> bool {
        let Some((kind_index, operand)) = classify_change(&record.change) else { return false };
        let (is_increment, is_root) = (KINDS[kind_index] == NumberKind::Increment, record.path.is_root());
        let fits = is_root && self.add_number(kind_index, record, operand).is_some();
        if !fits && (is_root || is_increment) {
            self.templates[kind_index] = None;
        } else if is_increment {
            self.dot_runs.extend(record.first_dot.map(|dot| (dot, 0)));
            self.dot_runs.last_mut().expect("the first increment of a section has a dot").1 += 1;
        }
        fits
    }

    /// Returns `None` if `record` does not fit.
    fn add_number(&mut self, kind_index: usize, record: &PayloadRecord<'_, '_>, operand: u64) -> Option<()> {
        let templates = self.templates[kind_index].as_mut()?;
        let (keyspace_index, (prefix, digit_count, suffix)) = (record.keyspace_index, split_name(record.name));
        let is_match = |template: &TemplateBuilder| {
            (template.keyspace_index, template.digit_count, &template.prefix[..])
                == (keyspace_index, digit_count, prefix)
        };
        let template_index = templates.iter().position(is_match).unwrap_or_else(|| {
            let (prefix, suffixes, operands) = (prefix.to_vec(), Bounds(suffix, suffix), Bounds(operand, operand));
            templates.push(TemplateBuilder { keyspace_index, prefix, digit_count, suffixes, operands });
            templates.len() - 1
        });
        let TemplateBuilder { suffixes, operands, .. } = &mut templates[template_index];
        suffixes.insert_number(suffix);
        operands.insert_number(operand);
        let fits =
            template_index < MAX_TEMPLATE_COUNT_PER_KIND && count_bits(operands.1 - operands.0) <= MAX_FIELD_BITS;
        let (kind_index, template_index) = (kind_index as u8, template_index as u8);
        fits.then(|| self.records.push(NumberRecord { kind_index, template_index, suffix, operand }))
    }

    fn count_templates(&self) -> usize {
        self.templates.iter().flatten().map(Vec::len).sum()
    }

    /// Returns `None` if the block has no record.
    fn encode_block(&self) -> Option<Vec<u8>> {
        let template_count = self.count_templates();
        let index_bit_count = count_bits(template_count.checked_sub(1)? as u64);
        let (mut output, mut fields, mut previous_prefix) = (vec![template_count as u8], Vec::new(), None);
        let mut first_indexes = [0; KINDS.len()];
        for (kind_index, templates) in self.templates.iter().enumerate() {
            first_indexes[kind_index] = fields.len();
            for template in templates.iter().flatten() {
                let is_same_prefix = previous_prefix.replace(&template.prefix) == Some(&template.prefix);
                let flag = if is_same_prefix { SAME_PREFIX_FLAG } else { 0 };
                output.push(kind_index as u8 | template.digit_count << DIGIT_COUNT_SHIFT | flag);
                put_varint(&mut output, template.keyspace_index.into());
                if !is_same_prefix {
                    put_bytes(&mut output, &template.prefix);
                }
                let (suffix, mut operand) = (template.suffixes.to_field(), template.operands.to_field());
                let missing_bit_count = MIN_RECORD_BITS.saturating_sub(index_bit_count + suffix.bit_count);
                operand.bit_count = operand.bit_count.max(missing_bit_count);
                for field in fields.push_mut([suffix, operand]) {
                    put_varint(&mut output, field.base);
                    output.push(field.bit_count);
                }
            }
        }
        put_bytes(&mut output, &self.encode_dot_runs());
        put_varint(&mut output, self.records.len() as u64);
        let mut writer = BitWriter { output, pending_bits: 0, pending_count: 0 };
        for record in &self.records {
            let template_index = first_indexes[usize::from(record.kind_index)] + usize::from(record.template_index);
            writer.put_field(Field { base: 0, bit_count: index_bit_count }, template_index as u64);
            writer.put_field(fields[template_index][0], record.suffix);
            writer.put_field(fields[template_index][1], record.operand);
        }
        Some(writer.into_bytes())
    }

    fn encode_dot_runs(&self) -> Vec<u8> {
        let mut output = Vec::new();
        for &(dot, length) in &self.dot_runs {
            put_varint(&mut output, length);
            put_fixed(&mut output, dot.writer_id.0);
            put_varint(&mut output, dot.sequence);
        }
        output
    }
}

struct BitWriter {
    output: Vec<u8>,
    /// The bits of the last byte, if that is incomplete.
    pending_bits: u64,
    pending_count: u8,
}

impl BitWriter {
    fn put_field(&mut self, field: Field, number: u64) {
        let (word, bit_count) =
            (self.pending_bits | (number - field.base) << self.pending_count, self.pending_count + field.bit_count);
        let end = self.output.len() + usize::from(bit_count / 8);
        self.output.extend_from_slice(&word.to_le_bytes());
        self.output.truncate(end);
        (self.pending_bits, self.pending_count) = (word >> (bit_count / 8 * 8), bit_count % 8);
    }

    fn into_bytes(mut self) -> Vec<u8> {
        self.output.extend((self.pending_count > 0).then_some(self.pending_bits as u8));
        self.output
    }
}

/// Returns a smaller section with the same records, if a block yields one. `section` is the output of a `SectionBuilder`.
pub fn pack_section(section: &[u8]) -> Option<Vec<u8>> {
    if section.len() < MIN_SECTION_BYTES {
        return None;
    }
    let mut block = BlockBuilder::new([true; KINDS.len()]);
    let mut others = block.add_section(section)?;
    let fitting_kinds = block.templates.each_ref().map(Option::is_some);
    if fitting_kinds.contains(&false) && block.count_templates() > 0 {
        block = BlockBuilder::new(fitting_kinds);
        others = block.add_section(section)?;
    }
    let mut packed = vec![BLOCK_HEADER];
    put_bytes(&mut packed, &block.encode_block()?);
    packed.extend_from_slice(&others);
    (packed.len() < section.len()).then_some(packed)
}

#[cfg(test)]
mod tests {
    use latchdb_command::{Path, WriterId};
    use proptest::prelude::*;

    use super::*;

    /// A keyspace index, a name, whether it has a path, an update, and the writer of an increment.
    type TestRecord = (u32, String, bool, Update<'static>, u64);

    fn build_section(records: &[TestRecord]) -> Vec<u8> {
        let (mut section, mut buffer, mut sequences) = (SectionBuilder::default(), Vec::new(), [0; 2]);
        for &(keyspace_index, ref name, has_path, update, writer) in records {
            let path = if has_path { Path::pack([b"member"], &mut buffer) } else { Path::ROOT };
            sequences[writer as usize] += u64::from(matches!(update, Update::Increment { .. }));
            let dot = Dot { writer_id: WriterId(writer), sequence: sequences[writer as usize] };
            section.put_record(keyspace_index, name.as_bytes(), path, &Change::Update(update), Some(dot));
        }
        section.payload
    }

    /// Returns the increments in their order, and the other records sorted.
    fn describe_records(payload: &[u8]) -> Option<[Vec<String>; 2]> {
        let mut lists = [Vec::new(), Vec::new()];
        UpdateBatch { region: RegionId(3), timestamp: 1, payload }.visit_records(|record| {
            let PayloadRecord { keyspace_index, name, path, change, first_dot, .. } = record;
            let is_increment = matches!(change, Change::Update(Update::Increment { .. }));
            lists[usize::from(!is_increment)]
                .push(format!("{keyspace_index} {name:?} {path:?} {change:?} {first_dot:?}"));
        })?;
        lists[1].sort();
        Some(lists)
    }

    fn generate_records() -> impl Strategy<Value = Vec<TestRecord>> {
        let name = prop_oneof![
            40 => "player:[0-9]{8}",
            8 => "a-prefix-of-more-than-16-bytes:[0-9]{15,16}",
            4 => "(p1)?[0-9]{0,18}",
            1 => "[a-z]{0,40}"
        ];
        let operand = || prop_oneof![100 => 0..20i64, 50 => 1_000_000..1_001_000i64, 5 => -(1i64 << 55)..1 << 55, 1 => any::<i64>()];
        let update = prop_oneof![
            6 => operand().prop_map(|amount| Update::Increment { column: 0, amount: amount as u64 }),
            2 => operand().prop_map(Update::Max),
            2 => operand().prop_map(Update::Min),
            1 => Just(Update::Add { member: b"member" })
        ];
        let writer = prop::bool::weighted(0.05).prop_map(u64::from);
        prop::collection::vec(
            (prop_oneof![9 => Just(1), 1 => Just(200)], name, prop::bool::weighted(0.01), update, writer),
            0..300,
        )
    }

    proptest! {
        #[test]
        fn packed_section_has_the_same_records(records in generate_records()) {
            let section = build_section(&records);
            if let Some(packed) = pack_section(&section) {
                prop_assert!(packed.len() < section.len());
                prop_assert_eq!(describe_records(&packed).unwrap(), describe_records(&section).unwrap());
            }
        }

        #[test]
        fn corrupt_block_is_rejected_or_has_few_records(records in generate_records(), index: prop::sample::Index, byte: u8) {
            if let Some(mut packed) = pack_section(&build_section(&records)) {
                *index.get_mut(&mut packed) = byte;
                prop_assert!(describe_records(&packed).map_or(0, |lists| lists.concat().len()) <= packed.len() / 2);
            }
        }
    }

    fn build_increments(format_name: impl Fn(u64) -> String) -> Vec<u8> {
        let build_record =
            |index| (1, format_name(index), false, Update::Increment { column: 0, amount: 1 + index % 8 }, 0);
        build_section(&Vec::from_iter((0..1000).map(build_record)))
    }

    #[test]
    fn record_takes_the_bits_of_its_suffix_and_operand() {
        let section = build_increments(|index| format!("player:{:08}", index * 61_803_399 % 100_000_000));
        let packed = pack_section(&section).unwrap();
        assert_eq!((section.len() / 100, packed.len() / 100), (70, (27 + 3) * 1000 / 8 / 100));
        assert_eq!(describe_records(&packed), describe_records(&section));
    }

    #[test]
    fn repeated_record_takes_two_bytes() {
        let packed = pack_section(&build_increments(|_| "total".to_owned())).unwrap();
        assert_eq!((packed.len() / 100, describe_records(&packed).unwrap()[0].len()), (20, 1000));
    }

    #[test]
    fn names_without_a_common_prefix_stay_records() {
        assert_eq!(pack_section(&build_increments(|index| format!("{index}:shots"))), None);
    }
}
