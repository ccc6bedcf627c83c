//! Stores the whole payload of a rejected message, in several parts if the broker accepts no single one.

use super::reader::QueueMessage;
use crate::publisher::{OutgoingMessage, Publisher, is_size_error};

const MAX_REASON_BYTES: usize = 1000;
/// A part of this size is not divided again, so the message is retried.
const MIN_PART_BYTES: usize = 256;

/// `reason` must have no control characters.
pub async fn publish_dead_letter(
    publisher: &Publisher,
    message: &impl QueueMessage,
    reason: &str,
) -> anyhow::Result<()> {
    let (position, payload, mut reason) = (message.format_position(), message.get_payload(), escape_non_ascii(reason));
    reason.truncate(MAX_REASON_BYTES);
    let (mut start, mut part_bytes) = (0, payload.len());
    loop {
        let end = payload.len().min(start + part_bytes);
        let range = (end - start < payload.len()).then(|| format!("{start}-{}/{}", end - 1, payload.len()));
        let mut headers = vec![("Latchdb-Reason", reason.as_str())];
        headers.extend(range.as_deref().map(|range| ("Latchdb-Range", range)));
        let idempotency_key = &range.as_ref().map_or_else(|| position.clone(), |range| format!("{position}/{range}"));
        let part = OutgoingMessage {
            idempotency_key,
            key: message.get_key(),
            headers: &headers,
            payload: &payload[start..end],
        };
        match publisher.publish_message(part).await {
            Ok(()) if end == payload.len() => return Ok(()),
            Ok(()) => start = end,
            Err(error) if is_size_error(&error) && part_bytes > MIN_PART_BYTES => part_bytes = part_bytes.div_ceil(2),
            Err(error) => return Err(error.context(format!("the dead letter of message {position} is not stored"))),
        }
    }
}

/// Some clients decode a header as ASCII.
fn escape_non_ascii(text: &str) -> String {
    let escape_character = |character: char| match character.is_ascii() {
        true => character.to_string(),
        false => character.escape_unicode().to_string(),
    };
    text.chars().map(escape_character).collect()
}
