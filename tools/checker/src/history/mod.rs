//! What clients sent and received, and its JSON Lines format.
//!
//! A history consists of one or more files. The first line of a file is a [`Header`], and every other line is an
//! [`Event`]. Events may appear in any order. A history must contain *every* update to each key that it queries,
//! including updates that never got a reply, so a recorder that samples must sample by key.

mod event;
mod query;
mod update;
mod writer;

pub use event::{
    Digest, DroppedFeed, Event, FORMAT_VERSION, GroupAddition, Header, KeyspaceSeal, Retirement, SessionOrder,
};
pub use query::{Answer, Condition, FeedEvent, FinalValue, Query, Request, StandingsQuery, Threshold};
pub use update::{Dot, Operation, Outcome, Update};
pub use writer::HistoryWriter;
