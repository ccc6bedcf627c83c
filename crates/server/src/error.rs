//! Errors that prevent initialization or start-up.

use std::error::Error;
use std::fmt::Display;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use latchdb_replica::StartError;

/// Each message is complete by itself, so no variant has a `source`.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("{}: {reason}", path.display())]
    File { path: PathBuf, reason: String },
    #[error("{0}")]
    InvalidConfiguration(String),
    #[error("cannot listen on listen.{listener} = {address}: {reason}")]
    Listen { listener: &'static str, address: SocketAddr, reason: io::Error },
    #[error(
        "listen.{listener} = {address} is not a loopback address and {missing} is not configured: \
         use the files from `latchdb init`, or pass --allow-insecure on a trusted network"
    )]
    InsecureListener { listener: &'static str, address: SocketAddr, missing: &'static str },
    #[error("cannot {operation}: {reason}")]
    System { operation: &'static str, reason: Box<dyn Error + Send + Sync> },
    #[error(transparent)]
    Replica(#[from] StartError),
}

impl ServerError {
    pub(crate) fn from_file(path: &Path, reason: impl Display) -> ServerError {
        ServerError::File { path: path.to_owned(), reason: reason.to_string() }
    }

    /// Returns an argument for `map_err`.
    pub(crate) fn wrap_system<E: Error + Send + Sync + 'static>(operation: &'static str) -> impl Fn(E) -> ServerError {
        move |reason| ServerError::System { operation, reason: Box::new(reason) }
    }
}
