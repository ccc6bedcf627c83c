//! The JSON body of an event. It holds only answers that never change, so repeated deliveries agree.

use std::time::Duration;

use anyhow::bail;
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use latchdb_client::{Client, FeedEvent, Finality, RoundResult};
use latchdb_schema::{Schema, Trigger, TriggerCondition};
use serde::Serialize;

/// The session that received an event can already read its outcome. This covers a change of replica.
const OUTCOME_WAIT: Duration = Duration::from_secs(5);

#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum ByteString {
    Text(String),
    /// For bytes that are not UTF-8, or contain a NUL, which PostgreSQL cannot store as text.
    Binary {
        base64: String,
    },
}

impl From<&Vec<u8>> for ByteString {
    fn from(bytes: &Vec<u8>) -> ByteString {
        match str::from_utf8(bytes) {
            Ok(text) if !text.contains('\0') => ByteString::Text(text.to_owned()),
            _ => ByteString::Binary { base64: STANDARD.encode(bytes) },
        }
    }
}

#[derive(Debug, Serialize)]
struct Conflict {
    index: u32,
    candidates: Vec<ByteString>,
}

#[derive(Debug, Serialize)]
pub struct EventBody<'a> {
    pub trigger: &'a str,
    pub key: ByteString,
    #[serde(skip)]
    pub key_bytes: &'a [u8],
    pub event_id: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    outcome: Option<Vec<ByteString>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    conflicts: Option<Vec<Conflict>>,
}

impl EventBody<'_> {
    pub fn encode_json(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("the body has only strings, numbers and lists")
    }
}

/// What the events of a round carry besides their key.
#[derive(Clone)]
enum RoundDetail {
    Outcome,
    Conflicts,
}

#[derive(Clone)]
pub struct EventSource {
    pub trigger: String,
    round_detail: Option<RoundDetail>,
}

impl EventSource {
    pub fn new(schema: &Schema, trigger: &Trigger) -> EventSource {
        let is_round = schema.get_keyspaces()[trigger.keyspace_index as usize].get_slot_count().is_some();
        let round_detail = match trigger.condition {
            TriggerCondition::Sealed | TriggerCondition::Decided if is_round => Some(RoundDetail::Outcome),
            TriggerCondition::Conflict => Some(RoundDetail::Conflicts),
            _ => None,
        };
        EventSource { trigger: trigger.name.clone(), round_detail }
    }

    pub async fn build_body<'a>(&'a self, client: &Client, event: &'a FeedEvent) -> anyhow::Result<EventBody<'a>> {
        let FeedEvent { key, event_id, position } = event;
        let encode_values = |values: &[Vec<u8>]| Vec::from_iter(values.iter().map(ByteString::from));
        let (mut outcome, mut conflicts) = (None, None);
        match self.round_detail {
            Some(RoundDetail::Outcome) => match client.get_outcome(key, OUTCOME_WAIT).await? {
                RoundResult::Decided(values) => outcome = Some(encode_values(&values)),
                RoundResult::Never => {}
                RoundResult::NotYetKnown => bail!("the outcome of the round is not readable yet"),
            },
            Some(RoundDetail::Conflicts) => {
                let Finality::Final(slots) = client.get_conflicts(key, OUTCOME_WAIT).await? else {
                    bail!("the conflicts of the round are not readable yet");
                };
                let slots = slots
                    .iter()
                    .map(|slot| Conflict { index: slot.index, candidates: encode_values(&slot.candidates) });
                conflicts = Some(slots.collect());
            }
            None => {}
        }
        let (trigger, position) = (self.trigger.as_str(), *position);
        Ok(EventBody { trigger, key: key.into(), key_bytes: key, event_id, position, outcome, conflicts })
    }
}
