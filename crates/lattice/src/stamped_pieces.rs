//! Splits a value into pieces that keep the stamps of its elements.
//!
//! The value is first divided into **parts**: each field of a record, each large value of a map, and the rest of that map.

use latchdb_encoding::{put_bytes, put_varint};

use crate::Value;
use crate::lattice::Stamp;
use crate::pieces::{Cursor, Omissions, PieceWriter, Position, Split};
use crate::trie::{LeafFilter, SkippedLeaves};

/// About 100 microseconds of the search for the large values of a map.
const MAX_SEARCHED_ENTRY_COUNT: usize = if cfg!(test) { 3 } else { 4096 };
/// The tag of a value that is not bottom, and the length of a list with one item.
const SINGLE_ITEM_HEADER: [u8; 2] = [1, 1];

struct Part {
    /// The start of the encoding of a whole value that has nothing but `value`.
    prefix: Vec<u8>,
    value: Value,
    /// The enclosing maps show that `value` has not changed after this time.
    max_stamp: Stamp,
}

impl Part {
    /// Whether this is a map of values that can be large. Those are parts of their own.
    fn has_nested_parts(&self) -> bool {
        let is_collection = |value: &Value| !matches!(value, Value::Max(_) | Value::Min(_) | Value::Counter(_));
        matches!(&self.value, Value::Map(map) if map.iter().next().is_some_and(|(_, value)| is_collection(value)))
    }

    fn has_stamped_leaves(&self) -> bool {
        match &self.value {
            Value::Set(_) | Value::Map(_) => true,
            Value::Tally(tally) => tally.is_large(),
            _ => false,
        }
    }

    fn create_child(&self, put_segment: impl FnOnce(&mut Vec<u8>), value: &Value, stamp: Stamp) -> Part {
        let mut prefix = [&self.prefix[..], &SINGLE_ITEM_HEADER].concat();
        put_segment(&mut prefix);
        Part { prefix, value: value.clone(), max_stamp: self.max_stamp.min(stamp) }
    }
}

/// Splits a value into pieces that each have a stamp. If every piece is joined under its stamp, in order, no element gets
/// an earlier stamp than it had, and few get a much later one.
///
/// It makes one pass over the parts for each range of stamps, oldest first.
pub struct StampedSplitter {
    value: Value,
    /// The parts that may have further parts within them, each with the hash at which its search continues.
    undivided_parts: Vec<(Part, u64)>,
    parts: Vec<Part>,
    part_index: usize,
    cursor: Cursor,
    /// The first stamp of each remaining pass, in descending order.
    first_stamps: Vec<Stamp>,
    newest_stamp: Stamp,
    /// Those of the current pass.
    skipped_leaves: SkippedLeaves,
}

impl StampedSplitter {
    /// Passes start only at the strictly descending `boundaries`, and the last pass at the first of them.
    pub fn new(value: Value, boundaries: impl Iterator<Item = Stamp>) -> StampedSplitter {
        StampedSplitter {
            first_stamps: boundaries.filter(|&stamp| stamp > 0).chain([0]).collect(),
            undivided_parts: vec![(Part { prefix: Vec::new(), value: value.clone(), max_stamp: Stamp::MAX }, 0)],
            value,
            parts: Vec::new(),
            part_index: 0,
            cursor: Cursor::new(),
            newest_stamp: 0,
            skipped_leaves: SkippedLeaves::NONE,
        }
    }

    /// Whether the remaining pieces, of which there is at least one, have the stamp `Stamp::MAX`.
    pub fn is_in_last_pass(&self) -> bool {
        self.first_stamps.len() == 1
    }

    /// Continues the search for the parts within `part` at `hash`.
    fn divide_part(&mut self, part: Part, hash: u64) {
        match &part.value {
            Value::Record(record) => {
                for (index, value) in (0..).zip(record.get_values()).filter(|(_, value)| **value != Value::Bottom) {
                    let child = part.create_child(|prefix| put_varint(prefix, index), value, Stamp::MAX);
                    self.undivided_parts.push((child, 0));
                }
            }
            Value::Map(map) if part.has_nested_parts() => {
                let next_hash = map.visit_large_values(hash, MAX_SEARCHED_ENTRY_COUNT, |member, value, stamp| {
                    let child = part.create_child(|prefix| put_bytes(prefix, member), value, stamp);
                    self.undivided_parts.push((child, 0));
                });
                match next_hash {
                    Some(hash) => self.undivided_parts.push((part, hash)),
                    None => self.parts.push(part),
                }
            }
            _ => self.parts.push(part),
        }
    }

    /// Does a bounded step of work. If that appends a piece to `output`, as [`Splitter`](crate::Splitter) does, it returns
    /// the stamp of that piece.
    ///
    /// # Panics
    /// If [`is_finished`](Self::is_finished).
    pub fn write_next_piece(&mut self, output: &mut Vec<u8>, size_limit: usize) -> Option<Stamp> {
        if let Some((part, hash)) = self.undivided_parts.pop() {
            self.divide_part(part, hash);
            return None;
        }
        let (&first_stamp, later) = self.first_stamps.split_last().expect("the last piece has not been written");
        let (part, is_last_pass, start_offset) = (&self.parts[self.part_index], later.is_empty(), output.len());
        let stamps = first_stamp..=later.last().map_or(Stamp::MAX, |stamp| stamp - 1);
        let filter = LeafFilter::new(stamps, part.max_stamp, part.has_nested_parts(), self.skipped_leaves);
        output.extend_from_slice(&part.prefix);
        let (cursor, end_offset) = (&mut self.cursor, start_offset.saturating_add(size_limit));
        let leaf_filter = part.has_stamped_leaves().then_some(&filter);
        let is_complete = if leaf_filter.is_some() || filter.select_whole_value() {
            part.value.write_piece(&mut PieceWriter::new(output, Omissions::default(), leaf_filter, cursor, end_offset))
        } else {
            Value::Bottom.encode(output);
            true
        };
        self.skipped_leaves = filter.get_skipped_leaves();
        match filter.get_resumption_hash() {
            _ if !is_complete => {}
            Some(hash) => self.cursor.push(Position { hash, index: 0 }),
            None => self.part_index += 1,
        }
        let is_pass_finished = self.part_index == self.parts.len();
        if is_pass_finished {
            self.finish_pass();
        }
        let stamp = match filter.get_newest_stamp() {
            newest_stamp if is_last_pass && (is_pass_finished || newest_stamp.is_some()) => Stamp::MAX,
            Some(stamp) => stamp,
            None => {
                output.truncate(start_offset);
                return None;
            }
        };
        self.newest_stamp = self.newest_stamp.max(stamp);
        Some(self.newest_stamp)
    }

    /// The next pass includes the ranges that have no leaf. Each pass traverses all newer leaves, so if those are many, it
    /// also includes up to a third of the other ranges. The oldest range, which often has a bulk load, is never merged.
    fn finish_pass(&mut self) {
        const LEAF_BYTES: usize = 256;
        let skipped = std::mem::replace(&mut self.skipped_leaves, SkippedLeaves::NONE);
        self.part_index = 0;
        self.first_stamps.pop();
        let [_, optional @ .., _] = &self.first_stamps[..] else { return };
        let (used_count, heap_bytes) =
            (optional.partition_point(|&stamp| stamp > skipped.oldest_stamp), self.value.get_heap_size().max(1));
        let merged_count = match self.newest_stamp {
            0 => 0,
            _ => used_count.div_ceil(3) * heap_bytes.min(skipped.count * LEAF_BYTES) / heap_bytes,
        };
        self.first_stamps.drain(1 + used_count - merged_count..=optional.len());
    }

    pub fn is_finished(&self) -> bool {
        self.first_stamps.is_empty()
    }

    pub fn into_value(self) -> Value {
        self.value
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::{Counter, Lattice, LatticeType, Reader, Splitter, Update};

    const UPDATES_PER_STAMP: usize = 300;

    fn join_piece(value: &mut Value, lattice_type: &LatticeType, piece: &[u8]) {
        let mut reader = Reader::new(piece);
        value.join_encoded(lattice_type, &mut reader, Counter::ALL_COLUMNS).unwrap();
        assert!(reader.is_empty());
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn copy_of_a_nested_value_selects_every_change(
            updates in prop::collection::vec((0..4u8, 0..64u8, 0..7u32, any::<u16>()), 1..3000),
            size_limit in 1..2000usize,
        ) {
            let lattice_type: LatticeType = "record(best: max, teams: map(record(items: set, wins: tally, laps: map(max))))".parse().unwrap();
            let (mut value, mut states) = (Value::Bottom, Vec::new());
            for (stamp, updates) in (1..).zip(updates.chunks(UPDATES_PER_STAMP)) {
                states.push(value.clone());
                for &(kind, team, shift, number) in updates {
                    let (team, member) = ([team >> shift], number.to_le_bytes());
                    let (path, update): (&[&[u8]], _) = match kind {
                        0 => (&[b"teams", &team, b"items"], Update::Add { member: &member }),
                        1 => (&[b"teams", &team, b"wins"], Update::Tally { event_hash: u64::from(number) << 48, amount: 1 << 20 }),
                        2 => (&[b"teams", &team, b"laps", &member], Update::Max(shift.into())),
                        _ => (&[b"best"], Update::Max(number.into())),
                    };
                    value.set_stamp(stamp);
                    value.apply_update(&lattice_type, path.iter().copied(), &update).unwrap();
                }
            }
            let last_stamp = states.len() as Stamp;
            let (mut splitter, mut copy) = (StampedSplitter::new(value.clone(), (1..=last_stamp).rev()), Value::Bottom);
            while !splitter.is_finished() {
                let mut piece = Vec::new();
                match splitter.write_next_piece(&mut piece, size_limit) {
                    Some(stamp) => {
                        copy.set_stamp(stamp.min(last_stamp));
                        join_piece(&mut copy, &lattice_type, &piece);
                    }
                    None => prop_assert!(piece.is_empty() && !splitter.is_finished()),
                }
            }
            prop_assert!(copy == value);
            for (since, mut state) in (1..).zip(states) {
                let mut piece = Vec::new();
                Splitter::select_changes(copy.clone(), since).write_next_piece(&mut piece, usize::MAX);
                join_piece(&mut state, &lattice_type, &piece);
                prop_assert!(state == value, "a change since {since} is missing");
            }
        }
    }
}
