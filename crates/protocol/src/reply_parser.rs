//! Parses RESP2 and RESP3 replies.

use crate::FrameError;
use crate::frame::{parse_length, parse_line_end, validate_limit};

const MAX_REPLY_DEPTH: usize = 32;
/// Bounds a status or error line, which may end with a session token.
const MAX_LINE_BYTES: usize = 2 << 20;

/// A reply that borrows from the buffer that it was parsed from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply<'a> {
    Status(&'a [u8]),
    Error(&'a [u8]),
    Integer(i64),
    Bulk(&'a [u8]),
    Null,
    /// An array, a set, or a map's keys and values in alternation.
    Array(Vec<Reply<'a>>),
}

/// Parses the reply at the start of `input`, and returns it and its size in bytes, or `None` if it is incomplete.
///
/// An incomplete bulk string costs constant time; an incomplete array is parsed again by the next call.
#[inline]
pub fn parse_reply(input: &[u8]) -> Result<Option<(Reply<'_>, usize)>, FrameError> {
    parse_value(input, 0, 0)
}

fn parse_value(input: &[u8], offset: usize, depth: usize) -> Result<Option<(Reply<'_>, usize)>, FrameError> {
    let build_error = |expected| FrameError::UnexpectedByte { expected, offset };
    match input[offset..] {
        [] => Ok(None),
        [b'+' | b'-' | b':' | b'_', ..] | [b'$' | b'*', b'-', ..] => {
            let Some(line_end) = (offset..input.len()).find(|&index| input[index] == b'\r') else {
                return validate_limit("line size", input.len() - offset, MAX_LINE_BYTES).map(|()| None);
            };
            let reply = match &input[offset..line_end] {
                [b'+', text @ ..] => Reply::Status(text),
                [b'-', text @ ..] => Reply::Error(text),
                [b':', text @ ..] => Reply::Integer(
                    str::from_utf8(text).ok().and_then(|text| text.parse().ok()).ok_or(build_error("an integer"))?,
                ),
                b"_" | b"$-1" | b"*-1" => Reply::Null,
                _ => return Err(build_error("a null")),
            };
            Ok(parse_line_end(input, line_end)?.map(|end_offset| (reply, end_offset)))
        }
        [b'$' | b'=', ..] => {
            let Some((length, start)) = parse_length(input, offset + 1)? else { return Ok(None) };
            Ok(parse_line_end(input, start + length)?.map(|end| (Reply::Bulk(&input[start..start + length]), end)))
        }
        [type_byte @ (b'*' | b'~' | b'%'), ..] => {
            validate_limit("reply depth", depth + 1, MAX_REPLY_DEPTH)?;
            let Some((count, mut end_offset)) = parse_length(input, offset + 1)? else { return Ok(None) };
            let mut elements = Vec::new();
            for _ in 0..if type_byte == b'%' { 2 * count } else { count } {
                let Some((element, next_offset)) = parse_value(input, end_offset, depth + 1)? else { return Ok(None) };
                elements.push(element);
                end_offset = next_offset;
            }
            Ok(Some((Reply::Array(elements), end_offset)))
        }
        _ => Err(build_error("a reply type")),
    }
}
