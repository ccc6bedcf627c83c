//! Sockets, threads and disks around a replica.
//!
//! [`initialize_cluster`] writes a directory for each replica, and [`run_server`] runs one of them. A request flows
//! from `resp` or `http` through `gateway` to the `engine` thread, whose messages to other replicas leave through `peer`.

mod budget;
mod client_listener;
mod client_threads;
mod cluster_files;
mod config;
mod engine;
mod error;
mod files;
mod gateway;
mod http;
mod join_catalog_writer;
mod memory;
mod metrics;
mod peer;
mod resp;
mod security;
mod server;
mod setup;
mod shards;
mod signals;
mod socket;
mod status_requests;
mod system;
#[cfg(test)]
mod testing;

pub use cluster_files::read_genesis;
pub use config::{CONFIG_FILE_NAME, ClientTlsConfig, Config, Limits, ListenConfig, PeerTlsConfig};
pub use error::ServerError;
pub use memory::UsableMemory;
pub use security::{ALL_KEYSPACES, Right, TokenEntry, TokenSecret, TokensFile, add_token};
pub use server::{NextStep, ServeOptions, run_server};
pub use setup::{
    Backup, BackupManifest, BackupSnapshot, BackupWriter, ChainLink, ClusterDirectory, InitOptions, JoinOptions,
    NEWEST_BACKUP_VERSION, Permit, ShardChain, Topology, TopologyReplica, initialize_cluster,
};
pub use signals::Signals;
pub use system::raise_open_file_limit;
