//! Requests, answers, errors and session tokens shared by every interface.
//!
//! RESP, HTTP and the client libraries all translate to a [`Request`], whose items are in one packed encoding.

pub mod admin;
mod error;
mod frontier;
mod ids;
mod item;
mod packed;
mod request;
mod token;

pub use error::{CommandError, ErrorCode};
pub use frontier::Frontier;
pub use ids::{ClusterId, Dot, RegionId, RegionSet, ReplicaId, StreamId, Timestamp, WriterId};
pub use item::{Condition, Operation, Path, Query, Threshold, Update};
pub use packed::{PackedQueries, PackedUpdates, QueryPacker, UpdatePacker};
pub use request::{Answer, FeedEvent, FinalValue, Request, Response, ResponseBody};
pub use token::SessionToken;
