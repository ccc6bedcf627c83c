//! Load generators that verify every answer. `docs/benchmarking.md` describes their use.
//!
//! An open-loop run has four parts. [`workload`] computes what is sent and when, as a pure function that every
//! generator shares. [`run_workload`] sends and observes one generator's share. [`model`] decides whether an answer is
//! right. [`report`] merges the generators' results. [`saturation`] has the closed-loop benchmarks.

mod cluster;
mod connection;
mod coordination;
mod deployment;
mod history;
mod json;
mod latency;
pub mod model;
mod monitor;
mod preload;
mod progress;
mod registry;
pub mod report;
mod resp;
mod round_trips;
mod router;
mod run;
pub mod saturation;
mod value_search;
pub mod workload;

pub use preload::{PreloadOptions, preload_dataset};
pub use router::Router;
pub use run::{RunOptions, run_workload};
