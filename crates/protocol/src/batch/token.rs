//! Delta encoding of the session tokens that travel in one direction of a connection.

use std::sync::Arc;

use latchdb_command::SessionToken;
use latchdb_encoding::{Reader, put_signed, put_varint};

pub(super) const NO_TOKEN: u8 = 0;
pub(super) const NEW_SESSION: u8 = 1;
const UNCHANGED: u8 = 2;
const DELTA: u8 = 3;
const FULL: u8 = 4;

/// One end's copy of the last token that was transmitted.
#[derive(Debug, Default)]
pub(super) struct TokenCodec {
    previous: Option<Arc<SessionToken>>,
}

impl TokenCodec {
    pub(super) fn get_heap_size(&self) -> usize {
        self.previous.as_ref().map_or(0, |token| size_of_val(token.frontier.get_positions()))
    }

    pub(super) fn put_token(&mut self, output: &mut Vec<u8>, token: &Arc<SessionToken>) {
        match &self.previous {
            Some(previous) if Arc::ptr_eq(previous, token) => return output.push(UNCHANGED),
            Some(previous) if previous == token => output.push(UNCHANGED),
            Some(previous) if has_same_streams(previous, token) => {
                output.push(DELTA);
                put_varint(output, previous.issuer ^ token.issuer);
                put_varint(output, token.catalog_version.into());
                // Signed, because replies may be sent in another order than they were made.
                for (old, new) in previous.frontier.get_positions().iter().zip(token.frontier.get_positions()) {
                    put_signed(output, new.1.wrapping_sub(old.1) as i64);
                }
            }
            _ => {
                output.push(FULL);
                token.encode(output);
            }
        }
        self.previous = Some(token.clone());
    }

    /// Reads the token that follows `tag`. An unchanged token is returned as the same `Arc`.
    pub(super) fn read_token(&mut self, tag: u8, reader: &mut Reader<'_>) -> Option<Arc<SessionToken>> {
        let token = match tag {
            UNCHANGED => return self.previous.clone(),
            DELTA => {
                let previous = self.previous.as_ref()?;
                let (issuer, catalog_version) = (previous.issuer ^ reader.read_varint()?, reader.read_u32()?);
                let mut positions = previous.frontier.get_positions().to_vec();
                for (_, sequence) in &mut positions {
                    *sequence = Some(sequence.wrapping_add_signed(reader.read_signed()?)).filter(|&new| new > 0)?;
                }
                SessionToken { cluster_id: previous.cluster_id, issuer, catalog_version, frontier: positions.into() }
            }
            FULL => SessionToken::decode(reader)?,
            _ => return None,
        };
        Some(self.previous.insert(Arc::new(token)).clone())
    }
}

fn has_same_streams(left: &SessionToken, right: &SessionToken) -> bool {
    left.cluster_id == right.cluster_id && left.frontier.has_same_streams(&right.frontier)
}
