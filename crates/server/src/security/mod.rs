//! TLS, access tokens and rights.

mod tls;
mod tokens;

pub(crate) use tls::format_peer_name;
pub use tokens::{ALL_KEYSPACES, Right, TokenEntry, TokenSecret, TokensFile};
