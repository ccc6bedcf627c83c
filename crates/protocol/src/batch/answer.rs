//! The result of one query in a `BATCH` reply.

use latchdb_command::{Answer, CommandError, ErrorCode, FeedEvent, FinalValue};
use latchdb_encoding::{Reader, put_bytes, put_signed, put_varint};

const PENDING: u8 = 0;
const YES: u8 = 1;
const ERROR: u8 = 2;
const PROGRESS: u8 = 3;
const FILLED: u8 = 4;
const FINAL: u8 = 5;
const FINAL_PAGE: u8 = 6;
const RANK: u8 = 7;
const CONFLICTS: u8 = 8;
const FEED: u8 = 9;
const DISPUTED: u8 = 10;
/// A page whose events have positions.
const RACE_FEED: u8 = 11;
const SCORES: u8 = 12;
const REACHED: u8 = 13;

const VALUE_EMPTY: u8 = 0;
const VALUE_INTEGER: u8 = 1;
const VALUE_LIST: u8 = 2;
const VALUE_ENTRIES: u8 = 3;

/// Bounds the decoder's recursion. It exceeds the nesting of any lattice type.
const MAX_VALUE_DEPTH: usize = 32;

pub(super) fn put_error(output: &mut Vec<u8>, error: &CommandError) {
    output.push(error.code as u8);
    let parts = error.get_wire_text().0;
    put_varint(output, parts.iter().map(|part| part.len() as u64).sum());
    parts.iter().for_each(|part| output.extend_from_slice(part.as_bytes()));
}

pub(super) fn read_error(reader: &mut Reader<'_>) -> Option<CommandError> {
    let code = *ErrorCode::ALL.get(usize::from(reader.read_byte()?))?;
    Some(CommandError::from_wire_text(code, reader.read_text()?))
}

fn put_list<T>(output: &mut Vec<u8>, elements: &[T], put_element: impl Fn(&mut Vec<u8>, &T)) {
    put_varint(output, elements.len() as u64);
    elements.iter().for_each(|element| put_element(output, element));
}

fn put_byte_strings(output: &mut Vec<u8>, elements: &[Vec<u8>]) {
    put_list(output, elements, |output, element| put_bytes(output, element));
}

fn read_byte_string(reader: &mut Reader<'_>) -> Option<Vec<u8>> {
    reader.read_bytes().map(<[u8]>::to_vec)
}

#[inline]
pub(super) fn put_result(output: &mut Vec<u8>, result: &Result<Answer, CommandError>) {
    match result {
        Ok(Answer::Pending) => output.push(PENDING),
        Ok(Answer::Yes) => output.push(YES),
        Err(error) => {
            output.push(ERROR);
            put_error(output, error);
        }
        Ok(Answer::Progress(value)) => {
            output.push(PROGRESS);
            put_signed(output, *value);
        }
        Ok(answer @ (Answer::Filled(indexes) | Answer::Disputed(indexes))) => {
            output.push(if matches!(answer, Answer::Filled(_)) { FILLED } else { DISPUTED });
            put_list(output, indexes, |output, &index| put_varint(output, index.into()));
        }
        Ok(Answer::Scores(scores)) => {
            output.push(SCORES);
            put_list(output, scores, |output, &score| put_signed(output, score));
        }
        Ok(Answer::Reached { members, next_cursor }) => {
            output.push(REACHED);
            put_bytes(output, next_cursor.as_deref().unwrap_or_default().as_bytes());
            put_list(output, members, |output, (member, score)| {
                put_bytes(output, member);
                put_signed(output, *score);
            });
        }
        Ok(Answer::Final(value)) => {
            output.push(FINAL);
            put_final_value(output, value);
        }
        Ok(Answer::FinalPage { next_cursor, page }) => {
            output.push(FINAL_PAGE);
            put_varint(output, *next_cursor);
            put_final_value(output, page);
        }
        Ok(Answer::Rank { rank, score }) => {
            output.push(RANK);
            put_varint(output, *rank);
            put_signed(output, *score);
        }
        Ok(Answer::Conflicts(slots)) => {
            output.push(CONFLICTS);
            put_list(output, slots, |output, (index, candidates)| {
                put_varint(output, (*index).into());
                put_byte_strings(output, candidates);
            });
        }
        Ok(Answer::Feed { cursor, events }) => {
            let has_positions = events.iter().any(|event| event.position.is_some());
            output.push(if has_positions { RACE_FEED } else { FEED });
            put_bytes(output, cursor);
            put_list(output, events, |output, event| {
                put_bytes(output, &event.key);
                put_bytes(output, event.event_id.as_bytes());
                if has_positions {
                    put_varint(output, event.position.unwrap_or(0).into());
                }
            });
        }
    }
}

#[inline]
pub(super) fn read_result(reader: &mut Reader<'_>) -> Option<Result<Answer, CommandError>> {
    Some(Ok(match reader.read_byte()? {
        PENDING => Answer::Pending,
        YES => Answer::Yes,
        ERROR => return read_error(reader).map(Err),
        PROGRESS => Answer::Progress(reader.read_signed()?),
        FILLED => Answer::Filled(reader.read_list(Reader::read_u32)?),
        SCORES => Answer::Scores(reader.read_list(Reader::read_signed)?),
        REACHED => Answer::Reached {
            next_cursor: Some(reader.read_text()?).filter(|cursor| !cursor.is_empty()).map(Box::from),
            members: reader.read_list(|reader| Some((read_byte_string(reader)?, reader.read_signed()?)))?,
        },
        FINAL => Answer::Final(read_final_value(reader, 0)?),
        FINAL_PAGE => Answer::FinalPage { next_cursor: reader.read_varint()?, page: read_final_value(reader, 0)? },
        RANK => Answer::Rank { rank: reader.read_varint()?, score: reader.read_signed()? },
        CONFLICTS => Answer::Conflicts(
            reader.read_list(|reader| Some((reader.read_u32()?, reader.read_list(read_byte_string)?)))?,
        ),
        DISPUTED => Answer::Disputed(reader.read_list(Reader::read_u32)?),
        tag @ (FEED | RACE_FEED) => Answer::Feed {
            cursor: read_byte_string(reader)?,
            events: reader.read_list(|reader| {
                let (key, event_id) = (read_byte_string(reader)?, reader.read_text()?.to_owned());
                let position = if tag == RACE_FEED { Some(reader.read_u32()?) } else { None };
                Some(FeedEvent { key, event_id, position })
            })?,
        },
        _ => return None,
    }))
}

fn put_final_value(output: &mut Vec<u8>, value: &FinalValue) {
    match value {
        FinalValue::Empty => output.push(VALUE_EMPTY),
        FinalValue::Integer(value) => {
            output.push(VALUE_INTEGER);
            put_signed(output, *value);
        }
        FinalValue::List(elements) => {
            output.push(VALUE_LIST);
            put_byte_strings(output, elements);
        }
        FinalValue::Entries(entries) => {
            output.push(VALUE_ENTRIES);
            put_list(output, entries, |output, (name, value)| {
                put_bytes(output, name);
                put_final_value(output, value);
            });
        }
    }
}

fn read_final_value(reader: &mut Reader<'_>, depth: usize) -> Option<FinalValue> {
    Some(match reader.read_byte()? {
        VALUE_EMPTY => FinalValue::Empty,
        VALUE_INTEGER => FinalValue::Integer(reader.read_signed()?),
        VALUE_LIST => FinalValue::List(reader.read_list(read_byte_string)?),
        VALUE_ENTRIES if depth < MAX_VALUE_DEPTH => FinalValue::Entries(
            reader.read_list(|reader| Some((read_byte_string(reader)?, read_final_value(reader, depth + 1)?)))?,
        ),
        _ => return None,
    })
}
