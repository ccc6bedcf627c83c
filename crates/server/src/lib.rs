//! Sockets, threads and disks around a replica.

mod config;
mod data_directory;
mod error;
mod files;
mod security;
mod setup;

pub use config::{CONFIG_FILE_NAME, ClientTlsConfig, Config, Limits, ListenConfig, PeerTlsConfig};
pub use data_directory::DataDirectory;
pub use error::ServerError;
pub use files::read_genesis;
pub use security::{ALL_KEYSPACES, Right, TokenEntry, TokenSecret, TokensFile};
pub use setup::{ClusterDirectory, InitOptions, JoinOptions, Topology, TopologyReplica, initialize_cluster};
