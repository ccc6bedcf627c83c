//! Errors that a command returns to a client.

use std::borrow::Cow;
use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use strum::{EnumString, IntoStaticStr};

use crate::refusal::{ReasonCode, SHEDDING_ERRORS};

/// An access token is this text and 64 hexadecimal digits.
pub const ACCESS_TOKEN_PREFIX: &str = "latchdb_";

/// The first word of an error reply. For an update, every code except `Unknown` means that this attempt has no effect.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, EnumString, IntoStaticStr, strum::VariantArray,
)]
#[strum(serialize_all = "UPPERCASE")]
pub enum ErrorCode {
    Refused,
    Unknown,
    Lagging,
    NoSession,
    Never,
    Sealed,
    Conflict,
    Retired,
    WrongType,
    WrongRegion,
    Overloaded,
    NoAuth,
    NoPerm,
    #[strum(serialize = "ERR")]
    Malformed,
    /// The writer of an increment was never issued, or it or the dot has been forgotten.
    Expired,
    /// The dot of an increment has counted, but it is no longer known for which key, path and amount.
    Duplicate,
    /// The key belongs to another shard. The message is its slot and the `host:port` of a replica, as in Redis Cluster.
    Moved,
    /// The keys of one command belong to several shards.
    CrossSlot,
}

impl ErrorCode {
    /// Every code, indexed by its number in a `BATCH` reply.
    pub const ALL: &[ErrorCode] = <ErrorCode as strum::VariantArray>::VARIANTS;

    /// Whether the same request may succeed later or at another replica.
    pub fn is_transient(self) -> bool {
        use ErrorCode::*;
        matches!(self, Refused | Unknown | Lagging | WrongRegion | Overloaded)
    }

    /// Whether the error is an answer about a key's state, which the session's token must therefore cover.
    pub fn reveals_state(self) -> bool {
        use ErrorCode::*;
        matches!(self, Never | Sealed | Conflict | Retired | Duplicate)
    }

    pub fn as_str(self) -> &'static str {
        self.into()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{} {}", code.as_str(), self.get_wire_text())]
pub struct CommandError {
    pub code: ErrorCode,
    /// `None` if `code` says everything, or if the replica is of a release that sends no reason or an unknown one.
    pub reason: Option<ReasonCode>,
    /// For people. Its wording may change.
    pub message: Cow<'static, str>,
}

// The Rust library of 0.3.0 compares the whole wire text of these two. It therefore never changes and has no suffix.
pub const NOT_FINAL: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "the key is closed and not yet final, or not yet read from disk; retry the same update",
)
.with_reason(ReasonCode::AwaitingFinality);
pub const NO_RULING_HAS_WON: CommandError = CommandError::new_static(
    ErrorCode::Unknown,
    "no ruling on the key has won yet, because seals are waiting; retry the same ruling",
)
.with_reason(ReasonCode::AwaitingFinality);

/// The reason follows the message, because the libraries of 0.3.0 match the start of some messages: `key `, `keyspace `,
/// `home region `, `this replica is behind, and` and `this replica does not yet accept`.
const REASON_PREFIX: &str = " [reason=";
const REASON_SUFFIX: &str = "]";

fn is_finality_message(message: &str) -> bool {
    message == NOT_FINAL.message || message == NO_RULING_HAS_WON.message
}

/// The parts of the text that follows an error's code in RESP, in a `BATCH` reply and between replicas.
pub struct WireText<'a>(pub [&'a str; 4]);

impl fmt::Display for WireText<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|part| formatter.write_str(part))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "CommandError")]
struct EncodedError {
    code: ErrorCode,
    message: String,
}

impl Serialize for CommandError {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        EncodedError { code: self.code, message: self.get_wire_text().0.concat() }.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for CommandError {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<CommandError, D::Error> {
        EncodedError::deserialize(deserializer).map(|error| CommandError::from_wire_text(error.code, &error.message))
    }
}

impl CommandError {
    pub fn new(code: ErrorCode, message: impl Into<Cow<'static, str>>) -> CommandError {
        CommandError { code, reason: None, message: message.into() }
    }

    /// Neither this nor a clone of its result allocates, so it suits an error that many updates get.
    pub const fn new_static(code: ErrorCode, message: &'static str) -> CommandError {
        CommandError { code, reason: None, message: Cow::Borrowed(message) }
    }

    pub const fn new_refused(reason: ReasonCode, message: &'static str) -> CommandError {
        CommandError::new_static(ErrorCode::Refused, message).with_reason(reason)
    }

    pub const fn new_overloaded(reason: ReasonCode, message: &'static str) -> CommandError {
        CommandError::new_static(ErrorCode::Overloaded, message).with_reason(reason)
    }

    pub const fn with_reason(mut self, reason: ReasonCode) -> CommandError {
        self.reason = Some(reason);
        self
    }

    pub fn get_wire_text(&self) -> WireText<'_> {
        WireText(match self.reason.filter(|_| !is_finality_message(&self.message)) {
            Some(reason) => [&self.message, REASON_PREFIX, reason.get_name(), REASON_SUFFIX],
            None => [&self.message, "", "", ""],
        })
    }

    /// The inverse of `get_wire_text`. An unknown reason stays in the message.
    pub fn from_wire_text(code: ErrorCode, mut text: &str) -> CommandError {
        let mut reason = is_finality_message(text).then_some(ReasonCode::AwaitingFinality);
        if (code.is_transient() || code == ErrorCode::Expired)
            && let Some((message, name)) =
                text.strip_suffix(REASON_SUFFIX).and_then(|rest| rest.rsplit_once(REASON_PREFIX))
            && let Ok(known_reason) = name.parse()
            && !is_finality_message(message)
        {
            reason = Some(known_reason);
            text = message;
        }
        let constant = SHEDDING_ERRORS.iter().find(|error| error.message == text);
        CommandError {
            code,
            reason,
            message: constant.map_or_else(|| text.to_owned().into(), |error| error.message.clone()),
        }
    }

    #[cold]
    pub fn new_malformed(message: impl Into<Cow<'static, str>>) -> CommandError {
        CommandError::new(ErrorCode::Malformed, message)
    }

    /// Whether it is an `UNKNOWN` that says that seals wait. Every replica of the region would reply the same.
    pub fn is_awaiting_finality(&self) -> bool {
        self.reason == Some(ReasonCode::AwaitingFinality)
    }

    /// The inverse of `Display`. Text that starts with no known code is `Malformed`.
    pub fn parse_text(text: &str) -> CommandError {
        let (word, message) = text.split_once(' ').unwrap_or((text, ""));
        match word.parse() {
            Ok(code) => CommandError::from_wire_text(code, message),
            Err(_) => CommandError::new_malformed(text.to_owned()),
        }
    }
}

/// Quotes a client's bytes for an error message: escaped to printable ASCII, and truncated to 64 bytes.
pub fn quote_bytes(bytes: &[u8]) -> String {
    const MAX_QUOTED_BYTES: usize = 64;
    let suffix = if bytes.len() > MAX_QUOTED_BYTES { "..." } else { "" };
    let text = bytes[..bytes.len().min(MAX_QUOTED_BYTES)].escape_ascii().to_string();
    format!("\"{}{suffix}\"", redact_access_tokens(&text))
}

/// Removes from `text` the digits of each access token, or of its first part.
pub fn redact_access_tokens(text: &str) -> String {
    /// A name with the prefix, such as `latchdb_data`, has fewer.
    const MIN_DIGIT_COUNT: usize = 16;
    let mut parts = text.split(ACCESS_TOKEN_PREFIX);
    let mut redacted = String::from_iter(parts.next());
    for part in parts {
        let rest = part.trim_start_matches(|character: char| character.is_ascii_hexdigit());
        let is_token = part.len() - rest.len() >= MIN_DIGIT_COUNT;
        redacted.extend(if is_token {
            [ACCESS_TOKEN_PREFIX, "[redacted]", rest]
        } else {
            [ACCESS_TOKEN_PREFIX, "", part]
        });
    }
    redacted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_reason_survives_the_text_form() {
        for reason in ReasonCode::ALL {
            let error = CommandError::new_refused(reason, "key \"a [reason=log_full]\" is unavailable");
            assert_eq!(error.to_string(), format!("REFUSED {} [reason={}]", error.message, reason.get_name()));
            assert_eq!(CommandError::parse_text(&error.to_string()), error);
        }
    }

    #[test]
    fn expired_error_keeps_its_reason() {
        let error = CommandError::new(ErrorCode::Expired, "sequence 1").with_reason(ReasonCode::NotCounted);
        assert_eq!(CommandError::parse_text(&error.to_string()), error);
    }

    #[test]
    fn unknown_reason_and_suffix_of_a_permanent_error_stay_in_the_message() {
        for text in ["REFUSED later [reason=of_a_later_release]", "ERR unknown option [reason=log_full]"] {
            let error = CommandError::parse_text(text);
            assert_eq!((error.reason, error.to_string()), (None, text.to_owned()));
        }
    }

    #[test]
    fn finality_errors_keep_the_text_of_0_3_0() {
        for (error, text) in [
            (
                NOT_FINAL,
                "UNKNOWN the key is closed and not yet final, or not yet read from disk; retry the same update",
            ),
            (
                NO_RULING_HAS_WON,
                "UNKNOWN no ruling on the key has won yet, because seals are waiting; retry the same ruling",
            ),
        ] {
            assert_eq!(error.to_string(), text);
            assert!(CommandError::parse_text(text).is_awaiting_finality());
        }
    }
}
