//! The payload of a large cold record. Its pieces have stamps, so that a state delta can select the changed ones.
//!
//! It has the header of an open cell and `PIECE_LIST_TAG`. Then come, oldest first, the stamp of each piece and its
//! length-prefixed payload, which is encoded as in a snapshot.

use latchdb_encoding::{Reader, put_bytes, put_varint};
use latchdb_lattice::{StampedSplitter, Value};

use super::manifest::StampMap;
use crate::Epoch;
use crate::keyspace::cell::Cell;
use crate::snapshot::scan::FIRST_EPOCH;

/// No encoded value starts with it.
const PIECE_LIST_TAG: u8 = 2;
const PIECE_BYTES: usize = 16 << 10;
/// A value with up to this heap size is written in one piece.
const MAX_UNDIVIDED_BYTES: usize = 4 * PIECE_BYTES;
/// The elements of one pass differ in age by at most this fraction.
const AGE_STEP_DIVISOR: Epoch = 32;

pub struct StampedPiece<'a> {
    /// No element of the piece has changed later.
    pub stamp: u64,
    pub payload: &'a [u8],
}

pub fn needs_stamped_pieces(value: &Value) -> bool {
    value.get_heap_size() > MAX_UNDIVIDED_BYTES && !matches!(value, Value::Slots(_) | Value::Top(_))
}

/// Yields the epochs at which a pass may start, from `newest_epoch` down. Each restored epoch is one of them.
fn iter_boundaries(newest_epoch: Epoch) -> impl Iterator<Item = Epoch> {
    std::iter::successors(Some(newest_epoch), move |&epoch| match epoch {
        ..=FIRST_EPOCH => epoch.checked_sub(1),
        _ => Some(epoch.saturating_sub(1 + (newest_epoch - epoch) / AGE_STEP_DIVISOR).max(FIRST_EPOCH)),
    })
}

/// Appends the payload of `cell`, whose record has `record_stamp`. The last piece has that stamp too.
pub fn put_stamped_pieces(cell: &Cell, record_stamp: u64, stamps: &StampMap, output: &mut Vec<u8>) {
    Cell::put_header(None, output);
    output.push(PIECE_LIST_TAG);
    let boundaries = iter_boundaries(stamps.convert_stamp(record_stamp));
    let (mut splitter, mut payload) = (StampedSplitter::new(cell.value.clone(), boundaries), Vec::new());
    while !splitter.is_finished() {
        payload.clear();
        Cell::put_header(cell.get_close_timestamp(), &mut payload);
        if let Some(epoch) = splitter.write_next_piece(&mut payload, PIECE_BYTES) {
            put_varint(output, record_stamp.min(stamps.convert_epoch(epoch)));
            put_bytes(output, &payload);
        }
    }
}

/// Returns the argument of `read_pieces`, or `None` for the payload of an ordinary cell.
pub fn find_piece_list(payload: &[u8]) -> Option<&[u8]> {
    let mut reader = Reader::new(payload);
    Cell::read_header(&mut reader)?;
    reader.get_remainder().strip_prefix(&[PIECE_LIST_TAG])
}

/// Returns `None` if `list` is corrupt.
pub fn read_pieces(list: &[u8]) -> Option<Vec<StampedPiece<'_>>> {
    let (mut reader, mut pieces) = (Reader::new(list), Vec::new());
    while !reader.is_empty() {
        pieces.push(StampedPiece { stamp: reader.read_varint()?, payload: reader.read_bytes()? });
    }
    Some(pieces)
}
