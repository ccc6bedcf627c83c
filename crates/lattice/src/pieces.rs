//! Resumable encoding. A piece is the encoding of a smaller value, and a complete encoding is a piece without a limit.

use latchdb_encoding::varint::iter_varint_bytes;

use crate::lattice::Stamp;
use crate::trie::LeafFilter;

/// Locates an item of a list: by its index, or by its hash and its index among the items with that hash.
#[derive(Clone, Copy, Debug, Default)]
pub struct Position {
    pub hash: u64,
    pub index: usize,
}

impl Position {
    pub fn from_index(index: usize) -> Position {
        Position { hash: 0, index }
    }
}

/// Where the next piece starts: one position per enclosing list, the outermost last. It is empty at the start and at
/// the end of a value.
pub type Cursor = Vec<Position>;

/// What an encoding leaves out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Omissions {
    /// Writes each tally as if it were frozen.
    pub event_hashes: bool,
    /// Writes a saturated tally without its events, as releases up to 0.4.0 store it.
    pub saturated_events: bool,
    /// Writes slots without timestamps. The output can be hashed but not decoded.
    pub slot_timestamps: bool,
    /// Omits the leaves of sets, maps and tallies whose last change was before this time.
    pub changed_before: Stamp,
}

pub struct PieceWriter<'a> {
    pub output: &'a mut Vec<u8>,
    pub omissions: Omissions,
    /// The outermost collection takes it.
    pub(crate) leaf_filter: Option<&'a LeafFilter>,
    cursor: &'a mut Cursor,
    end_offset: usize,
}

/// A lattice that can be encoded in pieces.
pub trait Split {
    /// Writes the piece that starts at the writer's cursor. Returns whether it is the last one.
    fn write_piece(&self, writer: &mut PieceWriter<'_>) -> bool;
}

/// Appends the piece of `value` that starts at `cursor`, and advances `cursor`. Returns whether it is the last piece.
#[inline]
pub fn append_piece(
    value: &impl Split,
    output: &mut Vec<u8>,
    cursor: &mut Cursor,
    size_limit: usize,
    omissions: Omissions,
) -> bool {
    let end_offset = output.len().saturating_add(size_limit);
    value.write_piece(&mut PieceWriter::new(output, omissions, None, cursor, end_offset))
}

#[inline]
pub fn append_encoding(value: &impl Split, output: &mut Vec<u8>) {
    append_piece(value, output, &mut Cursor::new(), usize::MAX, Omissions::default());
}

impl<'a> PieceWriter<'a> {
    #[inline(always)]
    pub(crate) fn new(
        output: &'a mut Vec<u8>,
        omissions: Omissions,
        leaf_filter: Option<&'a LeafFilter>,
        cursor: &'a mut Cursor,
        end_offset: usize,
    ) -> PieceWriter<'a> {
        PieceWriter { output, omissions, leaf_filter, cursor, end_offset }
    }

    /// Returns whether the cursor is at the start of a value, and `size` more bytes fit in the piece.
    #[inline(always)]
    pub fn can_write_whole(&self, size: usize) -> bool {
        self.cursor.is_empty() && self.output.len() + size <= self.end_offset
    }

    /// Writes a list of the items that `iter_from` yields from the cursor on, until the piece is full. It writes at
    /// least one item, so that every piece makes progress. `write_item` returns whether it wrote the whole item; if
    /// not, the next piece resumes inside that item. Returns whether the list is complete.
    #[inline(always)]
    pub fn write_list<T, I: Iterator<Item = (Position, T)>>(
        &mut self,
        iter_from: impl FnOnce(Position) -> I,
        mut write_item: impl FnMut(&mut Self, T) -> bool,
    ) -> bool {
        let count_offset = self.output.len();
        self.output.push(0);
        let mut item_count = 0;
        let mut is_complete = true;
        for (position, item) in iter_from(self.cursor.pop().unwrap_or_default()) {
            let has_space = item_count == 0 || self.output.len() < self.end_offset;
            item_count += u64::from(has_space);
            if !(has_space && write_item(self, item)) {
                self.cursor.push(position);
                is_complete = false;
                break;
            }
        }
        if item_count < 0x80 {
            self.output[count_offset] = item_count as u8;
        } else {
            self.output.splice(count_offset..=count_offset, iter_varint_bytes(item_count));
        }
        is_complete
    }

    /// Calls [`write_list`](Self::write_list) for the items of a slice. `write_item` also receives the item's index.
    pub fn write_slice<T>(&mut self, items: &[T], mut write_item: impl FnMut(&mut Self, usize, &T) -> bool) -> bool {
        self.write_list(
            |start| (start.index..items.len()).map(|index| (Position::from_index(index), index)),
            |writer, index| write_item(writer, index, &items[index]),
        )
    }
}

/// Splits a [`Value`](crate::Value) or a [`DotSet`](crate::DotSet) into encoded pieces of bounded size.
///
/// Each piece decodes to a value of the same type, and the join of all pieces, in any order, is the whole value.
#[derive(Clone, Debug)]
pub struct Splitter<T = crate::Value> {
    value: T,
    cursor: Cursor,
    is_finished: bool,
    omissions: Omissions,
}

impl<T: Split> Splitter<T> {
    pub fn new(value: T) -> Splitter<T> {
        Splitter::select_changes(value, 0)
    }

    /// The pieces omit most elements that were last changed before `since`, and none that was changed later.
    pub fn select_changes(value: T, since: Stamp) -> Splitter<T> {
        let omissions = Omissions { changed_before: since, ..Omissions::default() };
        Splitter { value, cursor: Cursor::new(), is_finished: false, omissions }
    }

    /// `value` is a set, a map or a tally. The pieces omit its elements whose hash is below `hash`.
    pub fn start_at_hash(value: T, hash: u64) -> Splitter<T> {
        Splitter { cursor: vec![Position { hash, index: 0 }], ..Splitter::new(value) }
    }

    /// Appends the next piece to `output`, or returns `false` if none is left. There is at least one piece.
    ///
    /// A piece exceeds `size_limit` by at most one element, the members on its path and a few bytes for each level.
    pub fn write_next_piece(&mut self, output: &mut Vec<u8>, size_limit: usize) -> bool {
        if self.is_finished {
            return false;
        }
        self.is_finished = append_piece(&self.value, output, &mut self.cursor, size_limit, self.omissions);
        true
    }

    pub fn into_value(self) -> T {
        self.value
    }

    /// Returns whether the last piece has been written.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }
}
