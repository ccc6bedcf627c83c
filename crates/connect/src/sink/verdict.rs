//! Decides whether a prize is paid. The sink and any moderator compete for a `slots(1)` key that is named by the event's
//! ID, and only its final value counts, so all of them see one outcome.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use latchdb_client::{Client, ErrorCode, FeedEvent, FinalValue, Finality, Outcome, UpdateOutcome, Verdict};
use latchdb_schema::check_name;
use latchdb_template::{Part, Template, iter_columns};
use serde::Deserialize;

use crate::config::{check_key_template, parse_setting_template};

const PAY: &[u8] = b"pay";
const WITHHOLD: &[u8] = b"withhold";
const FINALITY_WAIT: Duration = Duration::from_secs(5);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct VerdictConfig {
    keyspace: String,
    /// A template for the key that bans the prize's owner once it is at least 1.
    ban_key: Option<String>,
}

/// A part of the event's key, such as `quests:09/ada`.
#[derive(Clone, Copy)]
enum KeyPart {
    /// After the first colon: `09/ada`.
    Name,
    /// After the first slash of the name, or the whole name if it has none: `ada`.
    Suffix,
}

impl KeyPart {
    fn select_bytes(self, key: &[u8]) -> &[u8] {
        match self {
            KeyPart::Name => skip_prefix(key, b':'),
            KeyPart::Suffix => skip_prefix(skip_prefix(key, b':'), b'/'),
        }
    }
}

fn skip_prefix(text: &[u8], delimiter: u8) -> &[u8] {
    text.iter().position(|byte| *byte == delimiter).map_or(text, |index| &text[index + 1..])
}

impl VerdictConfig {
    pub fn build_decider(&self) -> anyhow::Result<VerdictDecider> {
        check_name("verdict keyspace", &self.keyspace)?;
        let resolve_part = |part: Part<String>| match part {
            Part::Text(text) => Ok(Part::Text(text)),
            Part::Column(name) if name == "name" => Ok(Part::Column(KeyPart::Name)),
            Part::Column(name) if name == "suffix" => Ok(Part::Column(KeyPart::Suffix)),
            Part::Column(name) => bail!("it has the placeholder {name:?}: expected {{name}} or {{suffix}}"),
        };
        let parse_ban_key = |text| {
            check_key_template(text)?;
            let template = parse_setting_template(text)?;
            ensure!(
                iter_columns(&template).next().is_some(),
                "it has neither {{name}} nor {{suffix}}, so it names no player"
            );
            template.into_iter().map(resolve_part).collect()
        };
        let ban_key = self.ban_key.as_deref().map(parse_ban_key).transpose().context("verdict.ban_key")?;
        Ok(VerdictDecider { keyspace: self.keyspace.clone(), ban_key })
    }
}

pub struct VerdictDecider {
    keyspace: String,
    ban_key: Option<Template<KeyPart>>,
}

impl VerdictDecider {
    /// Proposes a verdict, and returns whether the final one is `pay`. A conflict withholds the prize.
    pub async fn is_payable(&self, client: &Client, event: &FeedEvent) -> anyhow::Result<bool> {
        let key = format!("{}:{}", self.keyspace, event.event_id);
        let is_banned = self.is_banned(client, event).await.context("cannot read verdict.ban_key")?;
        if let UpdateOutcome::Refused(error) | UpdateOutcome::Unknown { error, .. } =
            client.fill_slot(&key, 0, if is_banned { WITHHOLD } else { PAY }).await
            && error.code != ErrorCode::Sealed
        {
            return Err(error).context("cannot propose its verdict");
        }
        match client.get_final(key.as_str(), FINALITY_WAIT).await.context("cannot read its verdict")? {
            Finality::Final(outcome) => Ok(outcome == Outcome::Sealed(FinalValue::List(vec![PAY.to_vec()]))),
            Finality::Pending => bail!("its verdict is not final: see `latchdb explain {key}`"),
        }
    }

    async fn is_banned(&self, client: &Client, event: &FeedEvent) -> anyhow::Result<bool> {
        let Some(template) = &self.ban_key else { return Ok(false) };
        let mut ban_key = Vec::new();
        for part in template {
            ban_key.extend_from_slice(match part {
                Part::Text(text) => text.as_bytes(),
                Part::Column(key_part) => key_part.select_bytes(&event.key),
            });
        }
        Ok(client.check_at_least(&ban_key[..], 1, Duration::ZERO).await? == Verdict::Yes)
    }
}
