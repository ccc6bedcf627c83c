//! What a replica needs in a deployment with several shards.
//!
//! `ownership` is the only safety rule, and depends only on the genesis. The other modules find the addresses for
//! redirects, which may be outdated or wrong without harm: the replica that a client reaches checks every key again.
//! `rule_link` carries the updates of rules, whose receiver checks that they are for its shard.

mod address_book;
mod directory;
mod exchange;
mod monitor;
mod ownership;
mod removal_file;
mod rule_link;

pub(crate) use address_book::Member;
pub(crate) use directory::{Health, ShardDirectory};
pub(crate) use exchange::{accept_exchange, is_exchange};
pub(crate) use monitor::start_monitors;
pub(crate) use ownership::OwnershipCheck;
pub(crate) use removal_file::RemovalFile;
pub(crate) use rule_link::ShardRequest;
