//! The tokens file.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::fs::OpenOptions;
use std::io::Write;
use std::path::Path;

use latchdb_schema::NamePattern;
use serde::{Deserialize, Serialize};

use crate::{ServerError, files};

const TOKENS_FILE_SYNTAX: &str = "[[tokens]] tables with name, sha256 (64 hexadecimal digits) and rights, \
     a table from keyspace or \"*\" to a list of \"read\", \"write\", \"seal\", \"rule\", \"admin\" \
     and \"consume:GROUP\"";

/// The key of `TokenEntry::rights` that stands for every keyspace.
pub const ALL_KEYSPACES: &str = "*";

/// The group of `Right::Consume` that stands for every group.
pub const ALL_GROUPS: &str = "*";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(try_from = "String", into = "String")]
#[strum(serialize_all = "snake_case")]
pub enum Right {
    Read,
    Write,
    Seal,
    Rule,
    Admin,
    /// Reading and acknowledging the events of one consumer group.
    #[strum(to_string = "consume:{0}")]
    Consume(String),
}

impl Right {
    /// Returns the rights that together allow every command.
    pub(crate) fn list_all() -> Vec<Right> {
        vec![Right::Read, Right::Write, Right::Seal, Right::Rule, Right::Admin, Right::Consume(ALL_GROUPS.to_owned())]
    }
}

impl TryFrom<String> for Right {
    type Error = String;

    fn try_from(text: String) -> Result<Right, String> {
        match text.strip_prefix("consume:") {
            Some(group) if is_name_or_wildcard(group) => Ok(Right::Consume(group.to_owned())),
            _ => (Right::list_all().into_iter().find(|right| right.to_string() == text))
                .ok_or_else(|| format!("right {text:?} is not read, write, seal, rule, admin or consume:GROUP")),
        }
    }
}

impl From<Right> for String {
    fn from(right: Right) -> String {
        right.to_string()
    }
}

/// Rejects what looks like a key, a pattern or a list, since it would silently match nothing.
/// Returns `None` unless `text` is a prefix followed by `*`.
pub(super) fn parse_prefix_pattern(text: &str) -> Option<NamePattern> {
    NamePattern::try_from(text.to_owned()).ok().filter(|pattern| pattern.get_prefix().is_some())
}

fn is_name_or_wildcard(text: &str) -> bool {
    text == "*" || !(text.is_empty() || text.contains([':', '*', ',', ' ']))
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokensFile {
    #[serde(default)]
    pub tokens: Vec<TokenEntry>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TokenEntry {
    pub name: String,
    /// A secret has 256 random bits, so an unsalted fast hash protects it.
    #[serde(with = "hex")]
    pub sha256: [u8; 32],
    /// Rights by keyspace name, by a prefix followed by `*`, or by `ALL_KEYSPACES`. A keyspace has their union.
    #[serde(default)]
    pub rights: BTreeMap<String, Vec<Right>>,
}

/// The secret of an access token. `Debug` redacts it.
pub struct TokenSecret(String);

impl TokensFile {
    pub fn load(path: &Path) -> Result<TokensFile, ServerError> {
        let file: TokensFile = files::read_sensitive_toml(path, TOKENS_FILE_SYNTAX)?;
        let mut hashes = HashSet::new();
        for entry in &file.tokens {
            entry.validate().map_err(|error| ServerError::from_file(path, error))?;
            if !hashes.insert(entry.sha256) {
                return Err(ServerError::from_file(
                    path,
                    format!("token {:?} repeats another token's sha256", entry.name),
                ));
            }
        }
        Ok(file)
    }
}

/// Generates a token and appends its entry to the tokens file `path`, whose comments and layout stay.
pub fn add_token(path: &Path, name: &str, rights: BTreeMap<String, Vec<Right>>) -> Result<TokenSecret, ServerError> {
    if TokensFile::load(path)?.tokens.iter().any(|entry| entry.name == name) {
        return Err(ServerError::from_file(path, format!("a token with the name {name:?} exists")));
    }
    let (entry, secret) = TokenEntry::generate(name, rights);
    entry.validate()?;
    let text = toml::to_string(&TokensFile { tokens: vec![entry] }).expect("a token is serializable");
    let append = || {
        let mut file = OpenOptions::new().append(true).open(path)?;
        file.write_all(format!("\n{text}").as_bytes())?;
        file.sync_all()
    };
    append().map(|()| secret).map_err(|error| ServerError::from_file(path, error))
}

impl TokenEntry {
    pub fn generate(name: &str, rights: BTreeMap<String, Vec<Right>>) -> (TokenEntry, TokenSecret) {
        let secret = format!("{}{}", latchdb_command::ACCESS_TOKEN_PREFIX, hex::encode(rand::random::<[u8; 32]>()));
        (TokenEntry { name: name.to_owned(), sha256: compute_sha256(secret.as_bytes()), rights }, TokenSecret(secret))
    }

    fn validate(&self) -> Result<(), ServerError> {
        match self
            .rights
            .keys()
            .find(|keyspace| !is_name_or_wildcard(keyspace) && parse_prefix_pattern(keyspace).is_none())
        {
            Some(keyspace) => Err(ServerError::InvalidConfiguration(format!(
                "token {:?} has rights on {keyspace:?}: expected a keyspace name or {ALL_KEYSPACES:?}, or a prefix such as \
                 \"quests_*\"",
                self.name
            ))),
            None => Ok(()),
        }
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
    aws_lc_rs::digest::digest(&aws_lc_rs::digest::SHA256, bytes)
        .as_ref()
        .try_into()
        .expect("a SHA-256 digest has 32 bytes")
}
