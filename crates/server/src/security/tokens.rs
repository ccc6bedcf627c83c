//! The tokens file.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The key of `TokenEntry::rights` that stands for every keyspace.
pub const ALL_KEYSPACES: &str = "*";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Right {
    Read,
    Write,
    Seal,
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokensFile {
    pub tokens: Vec<TokenEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenEntry {
    pub name: String,
    /// A secret has 256 random bits, so an unsalted fast hash protects it.
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    /// Rights by keyspace name or `ALL_KEYSPACES`. A keyspace has the union of both.
    #[serde(default)]
    pub rights: BTreeMap<String, Vec<Right>>,
}

/// The secret of an access token. `Debug` redacts it.
pub struct TokenSecret(String);

impl TokenEntry {
    pub fn generate(name: &str, rights: BTreeMap<String, Vec<Right>>) -> (TokenEntry, TokenSecret) {
        let secret = format!("latchdb_{}", hex::encode(rand::random::<[u8; 32]>()));
        (TokenEntry { name: name.to_owned(), sha256: compute_sha256(secret.as_bytes()), rights }, TokenSecret(secret))
    }
}

impl TokenSecret {
    pub fn expose_secret(&self) -> &str {
        &self.0
    }
}

impl fmt::Debug for TokenSecret {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("TokenSecret(redacted)")
    }
}

pub(crate) fn compute_sha256(bytes: &[u8]) -> [u8; 32] {
    ring::digest::digest(&ring::digest::SHA256, bytes).as_ref().try_into().expect("a SHA-256 digest has 32 bytes")
}
