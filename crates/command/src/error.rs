//! Errors that a command returns to a client.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};

/// The first word of an error reply. For an update, every code except `Unknown` means that this attempt has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
    /// Malformed input; `ERR` on the wire.
    Malformed,
}

impl ErrorCode {
    pub fn as_str(self) -> &'static str {
        match self {
            ErrorCode::Refused => "REFUSED",
            ErrorCode::Unknown => "UNKNOWN",
            ErrorCode::Lagging => "LAGGING",
            ErrorCode::NoSession => "NOSESSION",
            ErrorCode::Never => "NEVER",
            ErrorCode::Sealed => "SEALED",
            ErrorCode::Conflict => "CONFLICT",
            ErrorCode::Retired => "RETIRED",
            ErrorCode::WrongType => "WRONGTYPE",
            ErrorCode::WrongRegion => "WRONGREGION",
            ErrorCode::Overloaded => "OVERLOADED",
            ErrorCode::NoAuth => "NOAUTH",
            ErrorCode::NoPerm => "NOPERM",
            ErrorCode::Malformed => "ERR",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{} {message}", code.as_str())]
pub struct CommandError {
    pub code: ErrorCode,
    pub message: Cow<'static, str>,
}

impl CommandError {
    pub fn new(code: ErrorCode, message: impl Into<Cow<'static, str>>) -> CommandError {
        CommandError { code, message: message.into() }
    }
}
