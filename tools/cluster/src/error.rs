//! Errors of cluster operations.

use std::fmt::Display;
use std::path::Path;

use latchdb_server::ServerError;

/// Each message is complete by itself, so no variant has a `source`.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("{0}")]
    InvalidArgument(String),
    #[error("cannot {operation}: {reason}")]
    System { operation: String, reason: String },
    #[error("process {name} is not running; its log ends with:\n{log_tail}")]
    ProcessExited { name: String, log_tail: String },
    #[error("{0}")]
    Timeout(String),
    #[error(transparent)]
    Initialization(#[from] ServerError),
}

pub(crate) type Result<T> = std::result::Result<T, ClusterError>;

pub(crate) trait Context<T> {
    /// `operation` completes the phrase "cannot ...".
    fn with_operation(self, operation: impl Display) -> Result<T>;

    fn with_path(self, verb: &str, path: &Path) -> Result<T>;
}

impl<T, E: Display> Context<T> for std::result::Result<T, E> {
    fn with_operation(self, operation: impl Display) -> Result<T> {
        self.map_err(|reason| ClusterError::System { operation: operation.to_string(), reason: reason.to_string() })
    }

    fn with_path(self, verb: &str, path: &Path) -> Result<T> {
        self.with_operation(format_args!("{verb} {path:?}"))
    }
}
