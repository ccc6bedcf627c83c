//! Requests, answers, errors and session tokens shared by every interface.
//!
//! RESP, HTTP and the client libraries all translate to a [`Request`], whose items are in one packed encoding.

pub mod admin;
pub mod byte_string;
mod error;
pub mod explanation;
mod frontier;
mod ids;
mod item;
pub mod limits;
mod packed;
mod query_codec;
mod ranked;
mod refusal;
mod request;
pub mod rule_status;
mod ruling;
mod sharded_token;
pub mod shards;
mod token;
mod update_codec;
pub mod update_order;
mod update_tokens;

pub use error::{
    ACCESS_TOKEN_PREFIX, CommandError, ErrorCode, NO_RULING_HAS_WON, NOT_FINAL, WireText, quote_bytes,
    redact_access_tokens,
};
pub use frontier::Frontier;
pub use ids::{
    ClusterId, CreatorId, Dot, RegionId, RegionSet, ReplicaId, SPANNING_REGION_NAME, StreamId, Timestamp, WriterId,
};
pub use item::{Condition, Operation, Path, PathBuffer, Query, StandingsQuery, Threshold, Update, get_keyspace};
pub use packed::{PackedQueries, PackedUpdates, QueryPacker, UpdatePacker};
pub use ranked::{FIRST_PAGE_CURSOR, RankedQuery, format_standings_cursor, parse_standings_cursor};
pub use refusal::{BACKLOGGED, LINK_FULL, LOG_NEARLY_FULL, MEMORY_FULL, QUEUE_FULL, QUEUE_TIMED_OUT, ReasonCode};
pub use request::{Answer, FeedEvent, FinalValue, Request, Response, ResponseBody};
pub use ruling::Ruling;
pub use sharded_token::ShardedToken;
pub use token::SessionToken;
pub use update_order::{EARLIER_UPDATE_FAILED, RetryBarrier, RetryBarriers};
pub use update_tokens::UpdateTokens;
