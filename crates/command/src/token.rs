//! Session tokens.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use latchdb_encoding::{Reader, put_fixed, put_varint};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_TOKEN_STREAMS, MAX_TOKEN_TEXT_BYTES};
use crate::{ClusterId, CommandError, Frontier, StreamId, quote_bytes};

pub(crate) const TEXT_VERSION: u8 = 1;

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

    /// Adds `reply`, which answered a query that was sent with `sent`, an earlier value of this token.
    ///
    /// Unlike `join`, it drops the positions that `reply` implies, so that retired streams leave the session.
    pub fn advance(&mut self, sent: &SessionToken, reply: &SessionToken) {
        if !reply.frontier.dominates(&self.frontier) {
            self.frontier.retain(|stream, sequence| sequence > sent.frontier.get_sequence(stream));
        }
        if reply.covers(self) {
            self.clone_from(reply);
        } else {
            self.join(reply);
        }
    }

    /// Whether this token is at least `other` in every component.
    pub fn covers(&self, other: &SessionToken) -> bool {
        self.catalog_version >= other.catalog_version && self.frontier.dominates(&other.frontier)
    }

    /// Appends the binary form, which has no version and no checksum.
    pub fn encode(&self, output: &mut Vec<u8>) {
        put_fixed(output, self.cluster_id.0);
        put_fixed(output, self.issuer);
        put_varint(output, self.catalog_version.into());
        put_varint(output, self.frontier.get_positions().len() as u64);
        for &(stream, sequence) in self.frontier.get_positions() {
            put_fixed(output, stream.0);
            put_varint(output, sequence);
        }
    }

    /// Reads the binary form. Returns `None` if it is truncated, unsorted or over `MAX_TOKEN_STREAMS`.
    pub fn decode(reader: &mut Reader<'_>) -> Option<SessionToken> {
        let (cluster_id, issuer) = (ClusterId(reader.read_fixed()?), reader.read_fixed()?);
        let catalog_version = reader.read_u32()?;
        let stream_count = reader.read_count().filter(|&count| count <= MAX_TOKEN_STREAMS)?;
        let mut positions = Vec::with_capacity(stream_count);
        for _ in 0..stream_count {
            positions.push((StreamId(reader.read_fixed()?), reader.read_varint().filter(|&sequence| sequence > 0)?));
        }
        let is_sorted = positions.is_sorted_by(|left, right| left.0 < right.0);
        is_sorted.then(|| SessionToken { cluster_id, issuer, catalog_version, frontier: positions.into() })
    }

    /// Returns the URL-safe text form: unpadded base64url of a version byte, the binary form, and a CRC-32 of both.
    pub fn format_text(&self) -> String {
        let mut bytes = vec![TEXT_VERSION];
        self.encode(&mut bytes);
        encode_text(bytes)
    }

    /// Parses the output of `format_text`.
    pub fn parse_text(text: impl AsRef<[u8]>) -> Result<SessionToken, CommandError> {
        decode_text(text.as_ref(), TEXT_VERSION, |_, reader| SessionToken::decode(reader))
    }
}

/// `bytes` starts with the version.
pub(crate) fn encode_text(mut bytes: Vec<u8>) -> String {
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    URL_SAFE_NO_PAD.encode(bytes)
}

/// The inverse of `encode_text`. `decode_content` gets the version, and must read all that follows it.
pub(crate) fn decode_text<T>(
    text: &[u8],
    max_version: u8,
    decode_content: impl FnOnce(u8, &mut Reader<'_>) -> Option<T>,
) -> Result<T, CommandError> {
    let build_error =
        |reason: &str| CommandError::new_malformed(format!("session token {} {reason}", quote_bytes(text)));
    if text.len() > MAX_TOKEN_TEXT_BYTES {
        return Err(build_error(&format!("exceeds the limit of {MAX_TOKEN_TEXT_BYTES} bytes")));
    }
    let bytes = URL_SAFE_NO_PAD.decode(text).map_err(|_| build_error("is not unpadded base64url"))?;
    let (content, _) = bytes
        .split_last_chunk::<4>()
        .filter(|(content, checksum)| crc32fast::hash(content).to_le_bytes() == **checksum)
        .ok_or_else(|| build_error("is truncated or altered: checksum mismatch"))?;
    let mut reader = Reader::new(content);
    let Some(version) = reader.read_byte().filter(|version| (TEXT_VERSION..=max_version).contains(version)) else {
        return Err(build_error(&format!("has an unsupported version: expected at most {max_version}")));
    };
    decode_content(version, &mut reader).filter(|_| reader.is_empty()).ok_or_else(|| build_error("is malformed"))
}
