//! The session token of a deployment with several shards.

use std::sync::Arc;

use latchdb_encoding::{Reader, put_varint};

use crate::limits::MAX_TOKEN_STREAMS;
use crate::shards::MAX_SHARD_COUNT;
use crate::token::{TEXT_VERSION, decode_text, encode_text};
use crate::{ClusterId, CommandError, SessionToken};

const SHARDED_TEXT_VERSION: u8 = 2;

/// One `SessionToken` for each shard that a session has used, in ascending order of `cluster_id`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ShardedToken {
    parts: Vec<Arc<SessionToken>>,
}

impl ShardedToken {
    pub fn get_parts(&self) -> &[Arc<SessionToken>] {
        &self.parts
    }

    pub fn find_part(&self, cluster_id: ClusterId) -> Option<&Arc<SessionToken>> {
        self.search_part(cluster_id).ok().map(|index| &self.parts[index])
    }

    pub fn remove_part(&mut self, cluster_id: ClusterId) -> Option<Arc<SessionToken>> {
        self.search_part(cluster_id).ok().map(|index| self.parts.remove(index))
    }

    /// Makes this token cover `part` as well.
    pub fn join_part(&mut self, part: impl Into<Arc<SessionToken>>) {
        let part = part.into();
        match self.search_part(part.cluster_id) {
            Ok(index) => Arc::make_mut(&mut self.parts[index]).join(&part),
            Err(index) => self.parts.insert(index, part),
        }
    }

    /// Returns this token with `part` instead of its part of the same shard, if any.
    pub fn with_part(mut self, part: Arc<SessionToken>) -> ShardedToken {
        self.remove_part(part.cluster_id);
        self.join_part(part);
        self
    }

    /// Returns a token that covers both `self` and `other`. Fails if it exceeds a limit.
    pub fn join_token(mut self, other: ShardedToken) -> Result<ShardedToken, CommandError> {
        if self.parts.is_empty() {
            return Ok(other);
        }
        self.extend(other.parts);
        if self.count_streams() > MAX_TOKEN_STREAMS || self.parts.len() > MAX_SHARD_COUNT {
            return Err(CommandError::new_malformed(format!(
                "the joined session tokens exceed the limit of {MAX_TOKEN_STREAMS} streams or {MAX_SHARD_COUNT} shards"
            )));
        }
        Ok(self)
    }

    pub fn count_streams(&self) -> usize {
        self.parts.iter().map(|part| part.frontier.get_positions().len()).sum()
    }

    fn search_part(&self, cluster_id: ClusterId) -> Result<usize, usize> {
        self.parts.binary_search_by_key(&cluster_id.0, |part| part.cluster_id.0)
    }

    /// Returns the URL-safe text form. That of a single part is the text of that `SessionToken`. It needs at least one part.
    pub fn format_text(&self) -> String {
        if let [part] = &self.parts[..] {
            return part.format_text();
        }
        let mut bytes = vec![SHARDED_TEXT_VERSION];
        put_varint(&mut bytes, self.parts.len() as u64);
        self.parts.iter().for_each(|part| part.encode(&mut bytes));
        encode_text(bytes)
    }

    /// Parses the argument of `AFTER` or `SESSION`: `new` in any letter case, which has no part, or the text of a token.
    pub fn parse_session(text: &[u8]) -> Result<ShardedToken, CommandError> {
        if text.eq_ignore_ascii_case(b"new") { Ok(ShardedToken::default()) } else { ShardedToken::parse_text(text) }
    }

    /// Parses the output of `format_text`.
    pub fn parse_text(text: impl AsRef<[u8]>) -> Result<ShardedToken, CommandError> {
        decode_text(text.as_ref(), SHARDED_TEXT_VERSION, |version, reader: &mut Reader<'_>| {
            let part_count = match version {
                TEXT_VERSION => 1,
                _ => reader.read_count().filter(|count| (2..=MAX_SHARD_COUNT).contains(count))?,
            };
            let parts: Vec<_> =
                (0..part_count).map(|_| SessionToken::decode(reader).map(Arc::new)).collect::<Option<_>>()?;
            parts.is_sorted_by(|left, right| left.cluster_id.0 < right.cluster_id.0).then_some(ShardedToken { parts })
        })
    }
}

impl<T: Into<Arc<SessionToken>>> Extend<T> for ShardedToken {
    fn extend<I: IntoIterator<Item = T>>(&mut self, parts: I) {
        parts.into_iter().for_each(|part| self.join_part(part));
    }
}

impl<T: Into<Arc<SessionToken>>> FromIterator<T> for ShardedToken {
    fn from_iter<I: IntoIterator<Item = T>>(parts: I) -> ShardedToken {
        let mut token = ShardedToken::default();
        token.extend(parts);
        token
    }
}
