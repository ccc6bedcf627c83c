//! Creation of a cluster's identity and of its replicas' directories.

mod authority;
mod cluster_directory;
mod restore;
mod topology;

pub use cluster_directory::{ClusterDirectory, InitOptions, JoinOptions, initialize_cluster};
pub use topology::{Topology, TopologyReplica};
