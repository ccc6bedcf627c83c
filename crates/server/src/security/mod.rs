//! TLS, access tokens and rights.

mod credentials;
mod expiry;
mod rights;
mod tls;
mod tokens;

pub(crate) use credentials::{Identity, Security};
pub(crate) use rights::Rights;
#[cfg(test)]
pub(crate) use tls::create_provider;
pub(crate) use tls::{PeerCertificate, PeerTls, format_peer_name, verify_peer_chain};
pub(crate) use tokens::compute_sha256;
pub use tokens::{ALL_GROUPS, ALL_KEYSPACES, Right, TokenEntry, TokenSecret, TokensFile, add_token};
