//! `BATCH` replies.

use latchdb_command::admin::AdminResponse;
use latchdb_command::limits::MAX_REQUEST_ITEMS;
use latchdb_command::{CommandError, Response, ResponseBody};
use latchdb_encoding::{Reader, put_varint};

use super::answer::{put_error, put_result, read_error, read_result};
use super::token::{NO_TOKEN, TokenCodec};
use crate::FrameError;
use crate::frame::put_bulk;

const UPDATES: u8 = 0;
const QUERIES: u8 = 1;
const ADMIN: u8 = 2;
const FAILED: u8 = 3;

#[derive(Clone, Debug)]
pub enum BatchReply {
    Response(Response),
    Admin(AdminResponse),
    /// A failure of the whole request that comes with no token.
    Error(CommandError),
}

/// Each method appends a whole RESP reply, which is the same in both protocol versions, to `output`.
#[derive(Debug, Default)]
pub struct BatchReplyEncoder {
    tokens: TokenCodec,
    payload: Vec<u8>,
}

impl BatchReplyEncoder {
    const MAX_RETAINED_BYTES: usize = 64 << 10;

    pub fn write_response(&mut self, output: &mut Vec<u8>, request_id: u64, response: &Response) {
        let payload = &mut self.payload;
        put_varint(payload, request_id);
        self.tokens.put_token(payload, &response.token);
        match &response.body {
            ResponseBody::Updates { failures } => {
                payload.push(UPDATES);
                for run in failures.chunk_by(|left, right| left.0 + 1 == right.0 && left.1 == right.1) {
                    put_varint(payload, run[0].0.into());
                    put_varint(payload, run.len() as u64);
                    put_error(payload, &run[0].1);
                }
            }
            ResponseBody::Queries(results) => {
                payload.push(QUERIES);
                put_varint(payload, results.len() as u64);
                results.iter().for_each(|result| put_result(payload, result));
            }
            ResponseBody::Failed(error) => {
                payload.push(FAILED);
                put_error(payload, error);
            }
        }
        self.flush_payload(output);
    }

    pub fn write_error(&mut self, output: &mut Vec<u8>, request_id: u64, error: &CommandError) {
        put_varint(&mut self.payload, request_id);
        self.payload.extend([NO_TOKEN, FAILED]);
        put_error(&mut self.payload, error);
        self.flush_payload(output);
    }

    pub fn write_admin_response(&mut self, output: &mut Vec<u8>, request_id: u64, response: &AdminResponse) {
        put_varint(&mut self.payload, request_id);
        self.payload.extend([NO_TOKEN, ADMIN]);
        serde_json::to_writer(&mut self.payload, response).expect("AdminResponse has no map with non-string keys");
        self.flush_payload(output);
    }

    fn flush_payload(&mut self, output: &mut Vec<u8>) {
        put_bulk(output, &[&self.payload]);
        self.payload.clear();
        self.payload.shrink_to(Self::MAX_RETAINED_BYTES);
    }
}

#[derive(Debug, Default)]
pub struct BatchReplyDecoder {
    tokens: TokenCodec,
}

impl BatchReplyDecoder {
    /// Decodes the content of a bulk string that answers a `BATCH`. Returns the request ID and the reply.
    pub fn decode_reply(&mut self, payload: &[u8]) -> Result<(u64, BatchReply), FrameError> {
        self.read_reply(&mut Reader::new(payload)).ok_or(FrameError::InvalidBatch { field: "reply" })
    }

    fn read_reply(&mut self, reader: &mut Reader<'_>) -> Option<(u64, BatchReply)> {
        let request_id = reader.read_varint()?;
        let token = match reader.read_byte()? {
            NO_TOKEN => None,
            tag => Some(self.tokens.read_token(tag, reader)?),
        };
        let body = match reader.read_byte()? {
            UPDATES => ResponseBody::Updates { failures: read_failures(reader)? },
            QUERIES => ResponseBody::Queries(reader.read_list(read_result)?),
            FAILED => ResponseBody::Failed(read_error(reader)?),
            ADMIN => {
                return Some((request_id, BatchReply::Admin(serde_json::from_slice(reader.get_remainder()).ok()?)));
            }
            _ => return None,
        };
        let reply = match (body, token) {
            (body, Some(token)) => BatchReply::Response(Response { body, token }),
            (ResponseBody::Failed(error), None) => BatchReply::Error(error),
            _ => return None,
        };
        reader.is_empty().then_some((request_id, reply))
    }
}

/// Reads runs of equal failures to the end of the payload. Their indexes must ascend.
fn read_failures(reader: &mut Reader<'_>) -> Option<Vec<(u32, CommandError)>> {
    let mut failures = Vec::new();
    let mut end_index = 0;
    while !reader.is_empty() {
        let start_index = reader.read_u32().filter(|&index| index >= end_index)?;
        end_index = start_index.checked_add(reader.read_u32()?).filter(|&index| index <= MAX_REQUEST_ITEMS)?;
        let error = read_error(reader)?;
        failures.extend((start_index..end_index).map(|index| (index, error.clone())));
    }
    Some(failures)
}
