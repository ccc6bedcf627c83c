//! The text form of feed cursors: `0` for the start, else unpadded base64url, which is never one character long.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use latchdb_command::CommandError;

use crate::arguments::build_value_error;

pub fn format_feed_cursor(cursor: &[u8]) -> String {
    if cursor.is_empty() { "0".to_owned() } else { URL_SAFE_NO_PAD.encode(cursor) }
}

/// Parses the output of `format_feed_cursor`. Empty text is the start too.
pub fn parse_feed_cursor(text: &[u8]) -> Result<Vec<u8>, CommandError> {
    if text == b"0" {
        return Ok(Vec::new());
    }
    URL_SAFE_NO_PAD.decode(text).map_err(|_| build_value_error("cursor", text, "0 or a cursor that FEED returned"))
}
