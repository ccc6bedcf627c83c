//! RESP framing and command syntax, without I/O.
//!
//! A server passes received bytes through [`RequestParser`] and [`CommandParser`], and answers with [`ReplyWriter`]
//! or, for `BATCH`, [`ServerBatchCodec`]. A client uses [`write_request`], [`parse_reply`] and [`ClientBatchCodec`].

mod arguments;
mod batch;
mod command;
mod command_parser;
mod command_table;
mod connection_command;
mod feed_cursor;
mod frame;
mod identity;
mod inline;
mod reply_parser;
mod reply_writer;
mod request_parser;

pub use arguments::Arguments;
pub use batch::{
    BatchReply, BatchReplyDecoder, BatchReplyEncoder, BatchRequest, BatchRequestDecoder, BatchRequestEncoder,
    ClientBatchCodec, ServerBatchCodec,
};
pub use command::{Command, DEFAULT_FEED_COUNT, SessionStart};
pub use command_parser::CommandParser;
pub use command_table::{COMMANDS, CommandDescription};
pub use connection_command::{ClusterReport, ConnectionCommand, Describe, Secret};
pub use feed_cursor::{format_feed_cursor, parse_feed_cursor};
pub use frame::{FrameError, MAX_ARGUMENT_COUNT, MAX_FRAME_BYTES, MAX_INLINE_BYTES, RespVersion, write_request};
pub use identity::ReplicaIdentity;
pub use inline::unquote_text;
pub use reply_parser::{Reply, parse_reply};
pub use reply_writer::ReplyWriter;
pub use request_parser::RequestParser;
