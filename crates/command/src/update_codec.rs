//! The byte format of one update: a tag, the key, the path if any, then the operation's fields.
//!
//! An increment carries its dot only if the dot does not directly follow that of the request's previous increment.

use latchdb_encoding::{Reader, put_bytes, put_fixed, put_signed, put_varint};

use crate::{Dot, Operation, Path, Ruling, Update, WriterId};

const TALLY: u8 = 0;
const INCREMENT: u8 = 1;
const INCREMENT_WITH_DOT: u8 = 2;
const MAX: u8 = 3;
const MIN: u8 = 4;
const ADD: u8 = 5;
const SCORE: u8 = 6;
const FILL: u8 = 7;
const SEAL: u8 = 8;
const FEED_ACK: u8 = 9;
const RULE: u8 = 10;
const JOIN_PROPOSAL: u8 = 11;
const CONCURRENT_FILL: u8 = 14;
const JOIN: u8 = 15;

/// Set in the tag of an update or a query whose key is followed by a path.
pub(crate) const PATH_FLAG: u8 = 0x10;

#[inline(always)]
pub(crate) fn put_target(output: &mut Vec<u8>, kind: u8, key: &[u8], path: Path<'_>) {
    output.push(if path.is_root() { kind } else { kind | PATH_FLAG });
    put_bytes(output, key);
    if !path.is_root() {
        put_bytes(output, path.0);
    }
}

#[inline(always)]
pub(crate) fn read_target<'a>(reader: &mut Reader<'a>, tag: u8) -> Option<(&'a [u8], Path<'a>)> {
    let key = reader.read_bytes()?;
    Some((key, if tag & PATH_FLAG == 0 { Path::ROOT } else { Path(reader.read_bytes()?) }))
}

#[inline]
fn get_successor(dot: Dot) -> Dot {
    Dot { sequence: dot.sequence.saturating_add(1), ..dot }
}

#[inline(always)]
pub(crate) fn put_update(output: &mut Vec<u8>, update: &Update<'_>, previous_dot: &mut Option<Dot>) {
    let kind = match update.operation {
        Operation::Tally { .. } => TALLY,
        Operation::Increment { dot, .. } if previous_dot.map(get_successor) == Some(dot) => INCREMENT,
        Operation::Increment { .. } => INCREMENT_WITH_DOT,
        Operation::Max(_) => MAX,
        Operation::Min(_) => MIN,
        Operation::Add { .. } => ADD,
        Operation::Score { .. } => SCORE,
        Operation::Fill { .. } => FILL,
        Operation::ConcurrentFill { .. } => CONCURRENT_FILL,
        Operation::Seal => SEAL,
        Operation::FeedAck { .. } => FEED_ACK,
        Operation::Join { .. } => JOIN,
        Operation::Rule(_) => RULE,
        Operation::JoinProposal { .. } => JOIN_PROPOSAL,
    };
    put_target(output, kind, update.key, update.path);
    match update.operation {
        Operation::Tally { event_id, amount } => {
            put_bytes(output, event_id);
            put_varint(output, amount);
        }
        Operation::Increment { amount, dot } => {
            put_varint(output, amount);
            if kind == INCREMENT_WITH_DOT {
                put_fixed(output, dot.writer_id.0);
                put_fixed(output, dot.sequence);
            }
            *previous_dot = Some(dot);
        }
        Operation::Max(value) | Operation::Min(value) => put_signed(output, value),
        Operation::Add { member } => put_bytes(output, member),
        Operation::Score { member, score } => {
            put_bytes(output, member);
            put_signed(output, score);
        }
        Operation::Fill { index, value } | Operation::ConcurrentFill { index, value } => {
            put_varint(output, index.into());
            put_bytes(output, value);
        }
        Operation::Seal => {}
        Operation::Rule(ruling) => put_bytes(output, ruling.0),
        Operation::Join { payload } | Operation::JoinProposal { payload } => put_bytes(output, payload),
        Operation::FeedAck { trigger, group } => {
            put_bytes(output, trigger.as_bytes());
            put_bytes(output, group.as_bytes());
        }
    }
}

/// Checks syntax only; limits are checked by `validate_update`.
#[inline(always)]
pub(crate) fn read_update<'a>(reader: &mut Reader<'a>, previous_dot: &mut Option<Dot>) -> Option<Update<'a>> {
    let tag = reader.read_byte()?;
    let (key, path) = read_target(reader, tag)?;
    let operation = match tag & !PATH_FLAG {
        TALLY => Operation::Tally { event_id: reader.read_bytes()?, amount: reader.read_varint()? },
        INCREMENT => {
            let dot = get_successor((*previous_dot)?);
            Operation::Increment { amount: reader.read_varint()?, dot: *previous_dot.insert(dot) }
        }
        INCREMENT_WITH_DOT => {
            let amount = reader.read_varint()?;
            let dot = Dot { writer_id: WriterId(reader.read_fixed()?), sequence: reader.read_fixed()? };
            Operation::Increment { amount, dot: *previous_dot.insert(dot) }
        }
        MAX => Operation::Max(reader.read_signed()?),
        MIN => Operation::Min(reader.read_signed()?),
        ADD => Operation::Add { member: reader.read_bytes()? },
        SCORE => Operation::Score { member: reader.read_bytes()?, score: reader.read_signed()? },
        FILL => Operation::Fill { index: reader.read_u32()?, value: reader.read_bytes()? },
        CONCURRENT_FILL => Operation::ConcurrentFill { index: reader.read_u32()?, value: reader.read_bytes()? },
        SEAL => Operation::Seal,
        RULE => Operation::Rule(Ruling(reader.read_bytes()?)),
        JOIN_PROPOSAL => Operation::JoinProposal { payload: reader.read_bytes()? },
        FEED_ACK => Operation::FeedAck { trigger: reader.read_text()?, group: reader.read_text()? },
        JOIN => Operation::Join { payload: reader.read_bytes()? },
        _ => return None,
    };
    Some(Update { key, path, operation })
}
