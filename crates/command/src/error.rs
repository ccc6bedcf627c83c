//! Errors that a command returns to a client.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use strum::{EnumString, IntoStaticStr};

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

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{} {message}", code.as_str())]
pub struct CommandError {
    pub code: ErrorCode,
    pub message: Cow<'static, str>,
}

// The client libraries recognize these two by their messages.
pub const NOT_FINAL: CommandError = CommandError {
    code: ErrorCode::Unknown,
    message: Cow::Borrowed("the key is closed and not yet final, or not yet read from disk; retry the same update"),
};
pub const NO_RULING_HAS_WON: CommandError = CommandError {
    code: ErrorCode::Unknown,
    message: Cow::Borrowed("no ruling on the key has won yet, because seals are waiting; retry the same ruling"),
};

impl CommandError {
    pub fn new(code: ErrorCode, message: impl Into<Cow<'static, str>>) -> CommandError {
        CommandError { code, message: message.into() }
    }

    #[cold]
    pub fn new_malformed(message: impl Into<Cow<'static, str>>) -> CommandError {
        CommandError::new(ErrorCode::Malformed, message)
    }

    /// Whether it is an `UNKNOWN` that says that seals wait. Every replica of the region would reply the same.
    pub fn is_awaiting_finality(&self) -> bool {
        *self == NOT_FINAL || *self == NO_RULING_HAS_WON
    }

    /// The inverse of `Display`. Text that starts with no known code is `Malformed`.
    pub fn parse_text(text: &str) -> CommandError {
        let (word, message) = text.split_once(' ').unwrap_or((text, ""));
        match word.parse() {
            Ok(code) => CommandError::new(code, message.to_owned()),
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
