//! The payloads of `BATCH` requests and replies. `docs/batch-format.md` defines the bytes.
//!
//! Session tokens are delta-encoded in each direction, so a codec belongs to one connection, and must see that
//! connection's payloads in wire order.

mod answer;
mod reply;
mod request;
mod token;

pub use reply::{BatchReply, BatchReplyDecoder, BatchReplyEncoder};
pub use request::{BatchRequest, BatchRequestDecoder, BatchRequestEncoder};

#[derive(Debug, Default)]
pub struct ServerBatchCodec {
    pub decoder: BatchRequestDecoder,
    pub encoder: BatchReplyEncoder,
}

#[derive(Debug, Default)]
pub struct ClientBatchCodec {
    pub encoder: BatchRequestEncoder,
    pub decoder: BatchReplyDecoder,
}
