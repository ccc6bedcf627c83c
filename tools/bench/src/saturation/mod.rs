//! Closed-loop benchmarks, each on fresh keys of its own, so that they leave the model of a dataset valid.

mod commands;
mod counters;
mod driver;
mod throughput;
mod waiting;

pub use commands::{CommandsOptions, time_commands};
pub use throughput::{SaturationOptions, saturate_cluster};
pub use waiting::{WaitingOptions, measure_waiting_queries};
