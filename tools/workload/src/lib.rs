//! An adversarial workload that records a history for the checker.
//!
//! Sessions contend on a few keys of every type, hop between replicas with their tokens, abandon, retry and hedge
//! updates, dispute slots, race `SEAL` against updates, and consume feeds. Afterwards the recorder times convergence
//! and repeats every query at every replica. The workload injects no faults: its caller does.

mod convert;
mod endpoint;
mod error;
mod final_reads;
mod generator;
mod log;
mod options;
mod plain;
mod plain_syntax;
mod recorder;
mod scan;
mod schema;
mod session;
mod setup;
mod workload;

pub use error::WorkloadError;
pub use options::WorkloadOptions;
pub use schema::build_schema;
pub use workload::Workload;
