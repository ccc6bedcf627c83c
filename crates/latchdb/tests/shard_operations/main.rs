//! The command line on a cluster with several shards.

#[path = "../common/mod.rs"]
mod common;
mod division;
mod harness;
mod load;
mod members;
mod schema;
mod transfer;
