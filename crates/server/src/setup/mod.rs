//! Creation of a cluster's identity and of its replicas' directories.

mod authority;
mod backup_chain;
mod backup_file;
mod cluster_directory;
mod permit;
mod restore;
mod shard_plan;
mod topology;

pub use backup_chain::{BackupManifest, ChainLink, MANIFEST_VERSION as NEWEST_BACKUP_VERSION, ShardChain};
pub use backup_file::{Backup, BackupSnapshot, BackupWriter};
pub use cluster_directory::{ClusterDirectory, InitOptions, JoinOptions, initialize_cluster};
pub use permit::Permit;
pub use topology::{Topology, TopologyReplica};
