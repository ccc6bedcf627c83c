//! Reads the messages that nats-server accepts and async-nats cannot parse.
//!
//! The library drops its connection at such a message, with all messages behind it, and again at each redelivery. So after
//! each connection, the unacknowledged messages are read through the JSON API, which encodes headers as base64.

use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::Context as _;
use async_nats::HeaderName;
use async_nats::jetstream::response::Response;
use async_nats::jetstream::stream::RawMessage;
use async_nats::jetstream::{Context, ErrorCode, Message};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use futures::StreamExt;
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;

use crate::monitoring::Health;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The message that has ended a connection is among the last that the server has sent.
const MAX_SCAN_LENGTH: usize = 65_536;
const SCAN_CONCURRENCY: usize = 32;

/// The library's own type omits `filter_subjects`.
#[derive(Deserialize)]
struct ConsumerState {
    config: ConsumerFilter,
    delivered: Position,
    ack_floor: Position,
    num_ack_pending: u64,
}

#[derive(Deserialize)]
struct ConsumerFilter {
    deliver_policy: String,
    filter_subject: Option<String>,
    #[serde(default)]
    filter_subjects: Vec<String>,
}

#[derive(Deserialize)]
struct Position {
    consumer_seq: u64,
    stream_seq: u64,
}

#[derive(Deserialize)]
struct StoredMessage {
    message: RawMessage,
}

impl ConsumerFilter {
    fn matches_subject(&self, subject: &str) -> bool {
        let filters = self.filter_subject.iter().chain(&self.filter_subjects).filter(|filter| !filter.is_empty());
        filters.clone().next().is_none() || filters.into_iter().any(|filter| matches_filter(filter, subject))
    }
}

fn matches_filter(filter: &str, subject: &str) -> bool {
    let mut tokens = subject.split('.');
    let matches_token = |pattern| tokens.next().is_some_and(|token| pattern == token || matches!(pattern, "*" | ">"));
    filter.split('.').all(matches_token) && (filter.rsplit('.').next() == Some(">") || tokens.next().is_none())
}

/// It may also be false for a message that the library can parse, which is then applied twice.
fn is_parsable(subject: &str, headers: &[u8]) -> bool {
    let is_header = |line: &str| line.split_once(':').is_some_and(|(name, _)| HeaderName::from_str(name).is_ok());
    let mut lines = str::from_utf8(headers).unwrap_or_default().lines();
    !subject.contains(char::is_whitespace)
        && lines.next() == Some("NATS/1.0")
        && lines.all(|line| line.is_empty() || is_header(line))
}

pub struct UnparsableMessageReader {
    pub context: Context,
    pub stream: String,
    pub consumer: String,
    pub sender: mpsc::Sender<Message>,
    pub health: Arc<Health>,
}

impl UnparsableMessageReader {
    /// Never returns.
    pub async fn scan_after_connections(self) {
        let (statistics, mut scanned_count) = (self.context.client().statistics(), 0);
        loop {
            let connection_count = statistics.connects.load(Ordering::Relaxed);
            if connection_count != scanned_count {
                scanned_count = connection_count;
                // If such a message remains, its redelivery causes another connection and scan.
                if let Err(error) = self.scan_messages().await {
                    self.health.log_warning(&error.context("cannot search for messages with invalid headers"));
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn scan_messages(&self) -> anyhow::Result<()> {
        let subject = format!("CONSUMER.INFO.{}.{}", self.stream, self.consumer);
        let state: ConsumerState = match self.context.request(subject, &json!({})).await? {
            Response::Ok(state) => state,
            Response::Err { error } => return Err(error.into()),
        };
        // With another policy, the range could include messages that the consumer omits.
        let is_range_known = match state.config.deliver_policy.as_str() {
            "all" => true,
            "last_per_subject" => false,
            _ => state.ack_floor.stream_seq > 0,
        };
        if state.num_ack_pending == 0 || !is_range_known {
            return Ok(());
        }
        let sequences = (state.ack_floor.stream_seq + 1..=state.delivered.stream_seq).rev().take(MAX_SCAN_LENGTH);
        let reads = futures::stream::iter(sequences).map(|sequence| self.read_unparsable_message(sequence, &state));
        let mut results = reads.buffer_unordered(SCAN_CONCURRENCY);
        while let Some(result) = results.next().await {
            if let Some(message) = result? {
                self.sender.send(message).await?;
            }
        }
        Ok(())
    }

    /// Returns the message without its headers, and with the reply subject that acknowledges it.
    async fn read_unparsable_message(&self, sequence: u64, state: &ConsumerState) -> anyhow::Result<Option<Message>> {
        let UnparsableMessageReader { context, stream, consumer, .. } = self;
        let message = match context.request(format!("STREAM.MSG.GET.{stream}"), &json!({ "seq": sequence })).await? {
            Response::Ok(StoredMessage { message }) => message,
            Response::Err { error } if error.error_code() == ErrorCode::NO_MESSAGE_FOUND => return Ok(None),
            Response::Err { error } => return Err(error.into()),
        };
        let Some(headers) = &message.headers else { return Ok(None) };
        if is_parsable(&message.subject, &STANDARD.decode(headers)?) || !state.config.matches_subject(&message.subject)
        {
            return Ok(None);
        }
        let payload = STANDARD.decode(&message.payload).context("the payload is not base64")?;
        // With explicit acknowledgements, the server finds the pending message by its sequence number in the stream.
        let (delivery_sequence, time) = (state.delivered.consumer_seq, message.time.unix_timestamp_nanos());
        let reply = format!("$JS.ACK.{stream}.{consumer}.1.{sequence}.{delivery_sequence}.{time}.0");
        let message = async_nats::Message {
            subject: message.subject.into(),
            reply: Some(reply.into()),
            length: payload.len(),
            payload: payload.into(),
            headers: None,
            status: None,
            description: None,
        };
        Ok(Some(Message { message, context: context.clone() }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_the_wildcards_of_a_filter() {
        for filter in ["a.b.c", "a.*.c", "a.>", ">", "a.b.*"] {
            assert!(matches_filter(filter, "a.b.c"), "{filter}");
        }
        for filter in ["a.b", "a.*", "a.b.c.>", "b.>", "a.b.c.d"] {
            assert!(!matches_filter(filter, "a.b.c"), "{filter}");
        }
    }

    #[test]
    fn finds_each_cause_of_a_parse_error() {
        assert!(is_parsable("matches.å", "NATS/1.0\r\nArena: Tromsø\r\n\r\n".as_bytes()));
        assert!(!is_parsable("matches.a\u{3000}b", b"NATS/1.0\r\nId: 1\r\n\r\n"));
        for headers in
            [&b"NATS/1.0\r\nArena: \xf8\r\n\r\n"[..], b"NATS/1.0\r\nMatch Id: 1\r\n\r\n", b"NATS/1.0\r\nId\r\n\r\n"]
        {
            assert!(!is_parsable("matches.all", headers));
        }
    }
}
