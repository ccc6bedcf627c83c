//! Session tokens.

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Frontier};

/// A lower bound on the state that may answer a session's next query.
///
/// The frontier of a token from a replica omits retired streams, because its other positions imply them. A token that
/// answers a query dominates the token sent with that query, and therefore replaces it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionToken {
    pub cluster_id: ClusterId,
    /// A process whose state is known to cover this token, or 0. That process serves the token without a comparison.
    pub issuer: u64,
    pub catalog_version: u32,
    pub frontier: Frontier,
}

impl SessionToken {
    /// Makes this token cover `other` as well. Both must belong to one cluster.
    pub fn join(&mut self, other: &SessionToken) {
        if self.issuer != other.issuer {
            self.issuer = 0;
        }
        self.catalog_version = self.catalog_version.max(other.catalog_version);
        self.frontier.join(&other.frontier);
    }
}
