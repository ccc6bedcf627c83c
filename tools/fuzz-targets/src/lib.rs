//! The properties and seed inputs of the fuzz targets. This crate's README is the manual.
//!
//! `fuzz/` runs each [`Target`] under libFuzzer, and this crate's tests run it on mutated seeds with stable Rust.
//! Linking this crate installs a global allocator that aborts on an oversized allocation.

mod allocator;
mod assertions;
mod client_input;
mod cold_input;
mod datagram_input;
mod disk_input;
mod parts;
mod peer_input;
mod recording;
mod samples;
mod schema_input;
mod store_input;
mod target;

pub use target::{TARGETS, Target, find_target};
