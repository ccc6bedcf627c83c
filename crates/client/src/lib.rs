//! The asynchronous Rust client.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use latchdb_client::{Client, ClientOptions, Verdict};
//!
//! # async fn record_win() -> Result<(), Box<dyn std::error::Error>> {
//! let client = Client::connect(ClientOptions::new(["127.0.0.1:7000", "127.0.0.1:7001"])).await?;
//! client.tally_event("wins:alice", "match-17", 1).await.into_result()?;
//! match client.check_at_least("wins:alice", 100, Duration::ZERO).await? {
//!     Verdict::Yes => println!("alice has 100 wins"),
//!     Verdict::NotYetKnown => println!("ask again later"),
//!     Verdict::Never => println!("the key is final below 100"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! `docs/rust-client.md` describes retries, hedging and sessions.

mod admin;
mod backpressure;
mod batcher;
mod client;
mod feed;
mod options;
mod query;
mod session;
mod target;
mod transport;
mod update;

pub use client::Client;
pub use feed::{FeedConsumer, FeedOptions};
pub use latchdb_command::admin::{AdminRequest, AdminResponse};
pub use latchdb_command::{
    Answer, CommandError, Condition, Dot, ErrorCode, FeedEvent, FinalValue, Operation, PackedQueries, PackedUpdates,
    Path, Query, QueryPacker, Threshold, Update, WriterId,
};
pub use options::{ClientOptions, TlsOptions};
pub use query::{DisputedSlot, FinalPage, Finality, Outcome, Rank, Verdict};
pub use target::Target;
pub use transport::{ConnectError, Statistics};
pub use update::{BatchOutcome, UpdateBatch, UpdateFailure, UpdateOutcome};
