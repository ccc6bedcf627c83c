//! Reasons why a history cannot be checked.

use std::io;
use std::path::PathBuf;

/// The input is unusable. A broken guarantee is not an error, but a [`crate::Violation`].
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    #[error("invalid schema: {0}")]
    Schema(String),
    #[error("cannot read history file {path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
    /// `location` is `FILE:LINE`, or the index of an in-memory event.
    #[error("{location}: {message}")]
    Event { location: String, message: String },
}
