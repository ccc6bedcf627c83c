//! Inline commands: one line of arguments, quoted as in `redis-cli`.

use crate::FrameError;
use crate::arguments::Span;

/// Replaces `bytes` with the unquoted arguments of `line`, and `spans` with their positions in `bytes`.
pub(crate) fn split_inline(line: &[u8], bytes: &mut Vec<u8>, spans: &mut Vec<Span>) -> Result<(), FrameError> {
    let mut remainder = line.trim_ascii();
    reject_other_protocols(remainder)?;
    bytes.clear();
    spans.clear();
    while let Some(&first_byte) = remainder.first() {
        let start = bytes.len() as u32;
        if let b'"' | b'\'' = first_byte {
            remainder = unquote_argument(&remainder[1..], first_byte, bytes).ok_or(FrameError::UnbalancedQuotes)?;
        } else {
            let length = remainder.iter().position(u8::is_ascii_whitespace).unwrap_or(remainder.len());
            bytes.extend_from_slice(&remainder[..length]);
            remainder = &remainder[length..];
        }
        spans.push(start..bytes.len() as u32);
        remainder = remainder.trim_ascii_start();
    }
    Ok(())
}

/// Recognizes the start of another protocol. Its lines would run as commands, and their replies would shift all others.
fn reject_other_protocols(line: &[u8]) -> Result<(), FrameError> {
    // A web page can make a browser send an HTTP request to this port.
    if [b" HTTP/1.0", b" HTTP/1.1", b" HTTP/2.0"].iter().any(|suffix| line.ends_with(*suffix)) {
        return Err(FrameError::HttpRequest);
    }
    // The signature of version 2 is two empty lines, a line with a zero byte, and the line `QUIT`.
    if line.starts_with(b"PROXY ") || line == b"\0" {
        return Err(FrameError::ProxyHeader);
    }
    Ok(())
}

/// Returns the bytes for which `text` stands: its content if it starts with a double quote, and otherwise itself.
pub fn unquote_text(text: &[u8]) -> Result<Vec<u8>, FrameError> {
    let Some(content) = text.strip_prefix(b"\"") else { return Ok(text.to_vec()) };
    let mut bytes = Vec::new();
    let is_balanced = unquote_argument(content, b'"', &mut bytes).is_some_and(<[u8]>::is_empty);
    is_balanced.then_some(bytes).ok_or(FrameError::UnbalancedQuotes)
}

/// Appends `text` up to the closing `quote` to `output`, and returns what follows that quote.
fn unquote_argument<'a>(mut text: &'a [u8], quote: u8, output: &mut Vec<u8>) -> Option<&'a [u8]> {
    loop {
        let (byte, length) = match *text {
            [] => return None,
            [b'\\', b'\'', ..] => (b'\'', 2),
            [b'\\', b'x', high, low, ..] if quote == b'"' && high.is_ascii_hexdigit() && low.is_ascii_hexdigit() => {
                (u8::from_str_radix(str::from_utf8(&[high, low]).ok()?, 16).ok()?, 4)
            }
            [b'\\', escaped, ..] if quote == b'"' => match escaped {
                b'n' => (b'\n', 2),
                b'r' => (b'\r', 2),
                b't' => (b'\t', 2),
                b'a' => (0x07, 2),
                b'b' => (0x08, 2),
                _ => (escaped, 2),
            },
            [byte, ref remainder @ ..] if byte == quote => {
                return remainder.first().is_none_or(u8::is_ascii_whitespace).then_some(remainder);
            }
            [byte, ..] => (byte, 1),
        };
        output.push(byte);
        text = &text[length..];
    }
}
