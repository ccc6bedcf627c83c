//! The asynchronous Rust client.
//!
//! Start at [`Client`]. `docs/rust-client.md` has examples, and describes retries, hedging and sessions.

mod admin;
mod backpressure;
mod batcher;
mod client;
mod feed;
mod options;
mod query;
mod rounds;
mod session;
mod shards;
mod target;
mod transport;
mod update;

pub use client::Client;
pub use feed::{FeedConsumer, FeedOptions};
pub use latchdb_command::admin::{AdminRequest, AdminResponse};
pub use latchdb_command::{
    Answer, CommandError, Condition, Dot, ErrorCode, FeedEvent, FinalValue, Operation, PackedQueries, PackedUpdates,
    Path, Query, QueryPacker, RankedQuery, ReasonCode, Ruling, StandingsQuery, Threshold, Update, WriterId,
};
pub use options::{ClientOptions, TlsOptions};
pub use query::{DisputedSlot, FinalPage, Finality, Outcome, Progress, Rank, ReachedPage, ScoreOrder, Verdict};
pub use rounds::RoundResult;
pub use target::Target;
pub use transport::{ConnectError, Statistics};
pub use update::{BatchOutcome, UpdateBatch, UpdateFailure, UpdateOutcome};
