//! Local clusters of replica processes with fault injection, for development and tests.
//!
//! A [`Cluster`] is a directory, one `latchdb serve` process per replica, and a supervisor process whose proxy sits
//! between the replicas. The server has no fault injection code. [`TestCluster`] adds conveniences for tests.

mod clients;
mod cluster;
mod error;
mod manifest;
mod network;
mod observation;
mod outage;
mod ports;
mod process;
mod proxy;
mod setup;
mod supervisor;
mod testing;

pub use cluster::Cluster;
pub use error::ClusterError;
pub use manifest::{FormatVersion, LocalReplica, Manifest};
pub use network::{LinkConditions, NarrowLink, Partition, RegionLink};
pub use observation::WAIT_TIMEOUT;
pub use outage::{Direction, FlapSchedule};
pub use setup::{ClusterOptions, Placement};
pub use supervisor::run_supervisor;
pub use testing::{TestCluster, acquire_test_slot, wait_until};
