//! What initialization fixes for a cluster.

use latchdb_command::ClusterId;
use latchdb_command::admin::MemberDefinition;
use serde::{Deserialize, Serialize};

/// Every replica starts from the same value. Later changes are replicated through the catalog.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Genesis {
    pub cluster_id: ClusterId,
    /// Seeds event hashes and feed event IDs. A restored cluster keeps it.
    pub event_seed: u64,
    /// The index of a member is its `ReplicaId`.
    pub members: Vec<MemberDefinition>,
    /// The initial schema as TOML.
    pub schema: String,
}

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(pub(crate) String);

impl From<std::io::Error> for StartError {
    fn from(error: std::io::Error) -> StartError {
        StartError(error.to_string())
    }
}
