//! `BATCH` requests.

use bytes::Bytes;
use latchdb_command::admin::AdminRequest;
use latchdb_command::limits::validate_wait_ms;
use latchdb_command::{CommandError, PackedQueries, PackedUpdates, UpdateTokens};
use latchdb_encoding::{Reader, put_varint};

use super::token::{NEW_SESSION, NO_TOKEN, TokenCodec};
use crate::command::parse_admin_request;
use crate::frame::put_bulk;
use crate::{FrameError, SessionStart};

const FORMAT_VERSION: u8 = 1;

const UPDATES: u8 = 0;
const QUERIES: u8 = 1;
const ADMIN: u8 = 2;
const UPDATES_WITH_TOKENS: u8 = 3;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BatchRequest {
    /// `None` selects the session of the connection.
    Updates(PackedUpdates, Option<UpdateTokens>),
    Queries {
        queries: PackedQueries,
        wait_ms: u32,
        /// `None` selects the session that `SESSION` started on the connection.
        session: Option<SessionStart>,
    },
    Admin(AdminRequest),
}

#[derive(Debug, Default)]
pub struct BatchRequestEncoder {
    tokens: TokenCodec,
    header: Vec<u8>,
}

impl BatchRequestEncoder {
    /// Appends a whole `BATCH` command to `output`. The reply carries `request_id`.
    pub fn write_request(&mut self, output: &mut Vec<u8>, request_id: u64, request: &BatchRequest) {
        let header = &mut self.header;
        header.clear();
        header.push(FORMAT_VERSION);
        put_varint(header, request_id);
        let items: &[u8] = match request {
            BatchRequest::Updates(updates, Some(tokens)) => {
                header.push(UPDATES_WITH_TOKENS);
                tokens.encode_with(header, |output, token| match token {
                    None => output.push(NEW_SESSION),
                    Some(token) => self.tokens.put_token(output, token),
                });
                updates.as_bytes()
            }
            BatchRequest::Updates(updates, None) => {
                header.push(UPDATES);
                updates.as_bytes()
            }
            BatchRequest::Queries { queries, wait_ms, session } => {
                header.push(QUERIES);
                put_varint(header, (*wait_ms).into());
                match session {
                    None => header.push(NO_TOKEN),
                    Some(SessionStart::New) => header.push(NEW_SESSION),
                    Some(SessionStart::After(token)) => self.tokens.put_token(header, token),
                }
                queries.as_bytes()
            }
            BatchRequest::Admin(request) => {
                header.push(ADMIN);
                serde_json::to_writer(&mut *header, request).expect("AdminRequest has no map with non-string keys");
                &[]
            }
        };
        output.extend_from_slice(b"*2\r\n$5\r\nBATCH\r\n");
        put_bulk(output, &[header, items]);
    }
}

#[derive(Debug, Default)]
pub struct BatchRequestDecoder {
    tokens: TokenCodec,
}

impl BatchRequestDecoder {
    /// Returns the size of the positions of the last token that it has decoded.
    pub fn get_token_bytes(&self) -> usize {
        self.tokens.get_heap_size()
    }

    /// Returns the request ID, and the request or the error to reply with. The items share the memory of `payload`.
    pub fn decode_request(&mut self, payload: Bytes) -> Result<(u64, Result<BatchRequest, CommandError>), FrameError> {
        let build_error = |field| FrameError::InvalidBatch { field };
        let mut reader = Reader::new(&payload);
        if reader.read_byte() != Some(FORMAT_VERSION) {
            return Err(build_error("format version: expected 1"));
        }
        let request_id = reader.read_varint().ok_or(build_error("request ID"))?;
        let request = match reader.read_byte() {
            Some(kind @ (UPDATES | UPDATES_WITH_TOKENS)) => {
                let read_token = |reader: &mut Reader<'_>| self.read_session(reader)?.map(SessionStart::into_token);
                let tokens = match kind {
                    UPDATES => None,
                    _ => Some(UpdateTokens::decode_with(&mut reader, read_token).ok_or(build_error("session tokens"))?),
                };
                PackedUpdates::parse(payload.slice_ref(reader.get_remainder()))
                    .map(|updates| BatchRequest::Updates(updates, tokens))
            }
            Some(QUERIES) => {
                let wait_ms = reader.read_varint().ok_or(build_error("wait_ms"))?;
                let session = self.read_session(&mut reader).ok_or(build_error("session token"))?;
                validate_wait_ms(wait_ms).and_then(|wait_ms| {
                    let queries = PackedQueries::parse(payload.slice_ref(reader.get_remainder()))?;
                    Ok(BatchRequest::Queries { queries, wait_ms, session })
                })
            }
            Some(ADMIN) => parse_admin_request(reader.get_remainder()).map(BatchRequest::Admin),
            _ => return Err(build_error("request kind")),
        };
        Ok((request_id, request))
    }

    fn read_session(&mut self, reader: &mut Reader<'_>) -> Option<Option<SessionStart>> {
        Some(match reader.read_byte()? {
            NO_TOKEN => None,
            NEW_SESSION => Some(SessionStart::New),
            tag => Some(SessionStart::After(self.tokens.read_token(tag, reader)?)),
        })
    }
}
