//! Creation of a cluster's identity and of its replicas' directories.

mod authority;
mod cluster_directory;
mod permit;
mod restore;
mod topology;

pub use cluster_directory::{ClusterDirectory, InitOptions, JoinOptions, initialize_cluster};
pub use permit::Permit;
pub use topology::{Topology, TopologyReplica};
