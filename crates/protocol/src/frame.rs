//! The parts of RESP framing that requests and replies share.

use latchdb_command::CommandError;
use latchdb_command::limits::{MAX_REQUEST_BYTES, MAX_REQUEST_ITEMS, MAX_TOKEN_TEXT_BYTES};

/// The maximum size of one request on the wire: its items, a session token, and headers.
pub const MAX_FRAME_BYTES: usize = MAX_REQUEST_BYTES + MAX_TOKEN_TEXT_BYTES;
pub const MAX_ARGUMENT_COUNT: usize = MAX_REQUEST_ITEMS as usize;
pub const MAX_INLINE_BYTES: usize = 64 << 10;

/// No length within the limits has more digits, and no number with this many overflows a `u32`.
const MAX_LENGTH_DIGITS: usize = 9;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RespVersion {
    #[default]
    Resp2,
    Resp3,
}

/// An error after which the byte stream cannot be resynchronized, so the connection must be closed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FrameError {
    #[error("protocol error: expected {expected} at byte {offset} of the frame")]
    UnexpectedByte { expected: &'static str, offset: usize },
    #[error("protocol error: {parameter} {value} exceeds the limit of {limit}")]
    LimitExceeded { parameter: &'static str, value: usize, limit: usize },
    #[error("protocol error: unbalanced quotes in an inline command")]
    UnbalancedQuotes,
    #[error("protocol error: received an HTTP request on the RESP port")]
    HttpRequest,
    #[error("protocol error: received a PROXY protocol header: disable it in the load balancer")]
    ProxyHeader,
    #[error("protocol error: BATCH payload has an invalid {field}")]
    InvalidBatch { field: &'static str },
}

impl From<FrameError> for CommandError {
    fn from(error: FrameError) -> CommandError {
        CommandError::new_malformed(error.to_string())
    }
}

#[inline]
pub(crate) fn validate_limit(parameter: &'static str, value: usize, limit: usize) -> Result<(), FrameError> {
    if value > limit { Err(FrameError::LimitExceeded { parameter, value, limit }) } else { Ok(()) }
}

/// Parses the digits and CRLF at `offset`. Returns their value and the offset after them, or `None` if incomplete.
#[inline(always)]
pub(crate) fn parse_length(input: &[u8], offset: usize) -> Result<Option<(usize, usize)>, FrameError> {
    match input.get(offset..) {
        Some(&[ones @ b'0'..=b'9', b'\r', b'\n', ..]) => Ok(Some(((ones - b'0').into(), offset + 3))),
        Some(&[tens @ b'0'..=b'9', ones @ b'0'..=b'9', b'\r', b'\n', ..]) => {
            Ok(Some((((tens - b'0') * 10 + (ones - b'0')).into(), offset + 4)))
        }
        _ => parse_long_length(input, offset),
    }
}

fn parse_long_length(input: &[u8], start_offset: usize) -> Result<Option<(usize, usize)>, FrameError> {
    let mut length = 0;
    for (offset, &byte) in input.iter().enumerate().skip(start_offset) {
        match byte {
            b'0'..=b'9' if offset - start_offset < MAX_LENGTH_DIGITS => length = length * 10 + usize::from(byte - b'0'),
            b'\r' if offset > start_offset => return Ok(parse_line_end(input, offset)?.map(|end| (length, end))),
            _ => return Err(FrameError::UnexpectedByte { expected: "a length of 1 to 9 digits", offset }),
        }
    }
    Ok(None)
}

/// Returns the offset after the CRLF at `offset`, or `None` if `input` ends before it.
#[inline(always)]
pub(crate) fn parse_line_end(input: &[u8], offset: usize) -> Result<Option<usize>, FrameError> {
    match input.get(offset..offset + 2) {
        Some(b"\r\n") => Ok(Some(offset + 2)),
        Some(_) => Err(FrameError::UnexpectedByte { expected: "CRLF", offset }),
        None => Ok(None),
    }
}

/// Appends a type byte, `value` in decimal, and CRLF.
#[inline]
pub(crate) fn put_header(output: &mut Vec<u8>, type_byte: u8, value: i64) {
    if let Ok(digit @ 0..=9) = u8::try_from(value) {
        output.extend_from_slice(&[type_byte, b'0' + digit, b'\r', b'\n']);
    } else {
        output.push(type_byte);
        output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        output.extend_from_slice(b"\r\n");
    }
}

/// Appends one bulk string, the concatenation of `parts`.
#[inline]
pub(crate) fn put_bulk(output: &mut Vec<u8>, parts: &[&[u8]]) {
    put_header(output, b'$', parts.iter().map(|part| part.len() as i64).sum());
    parts.iter().for_each(|part| output.extend_from_slice(part));
    output.extend_from_slice(b"\r\n");
}

/// Appends a request, an array of bulk strings, to `output`.
pub fn write_request<A: AsRef<[u8]>>(output: &mut Vec<u8>, arguments: &[A]) {
    put_header(output, b'*', arguments.len() as i64);
    arguments.iter().for_each(|argument| put_bulk(output, &[argument.as_ref()]));
}
