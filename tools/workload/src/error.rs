//! Reasons why a recording cannot start or finish.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
pub enum WorkloadError {
    #[error("{0}")]
    InvalidOption(String),
    #[error("cannot write history file {path:?}: {cause}")]
    History { path: PathBuf, cause: io::Error },
    /// The cluster did not do what `action` needs in time.
    #[error("cannot {action}: {cause}")]
    Cluster { action: &'static str, cause: String },
}
