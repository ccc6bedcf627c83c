//! The configuration file of one replica.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use latchdb_replica::Settings;
use serde::{Deserialize, Serialize};

use crate::{ServerError, files};

/// The name of the configuration file in a replica directory.
pub const CONFIG_FILE_NAME: &str = "latchdb.toml";
pub(crate) const JOIN_CATALOG_FILE: &str = "join-catalog.bin";
/// Next to `genesis_file` in a deployment with shards: a topology with this replica, and the first ones that it contacts.
pub(crate) const SHARD_MEMBERS_FILE: &str = "shard-members.toml";

/// Relative paths are relative to the configuration file. It holds no secret.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    pub data_directory: PathBuf,
    pub genesis_file: PathBuf,
    /// The members and schema changes since genesis. The default is `join-catalog.bin`, if it exists.
    pub join_catalog_file: Option<PathBuf>,
    /// The directory of the configuration file.
    #[serde(skip)]
    pub base_directory: PathBuf,
    /// If this file exists, the replica consumes it, and may then vote on the start of its region.
    pub permit_file: Option<PathBuf>,
    /// The hashes and rights of the access tokens. Without it, every client has every right.
    pub tokens_file: Option<PathBuf>,
    pub listen: ListenConfig,
    pub peer_tls: Option<PeerTlsConfig>,
    pub client_tls: Option<ClientTlsConfig>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub limits: Limits,
    #[serde(default, skip_serializing_if = "is_default")]
    pub settings: Settings,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListenConfig {
    pub resp: SocketAddr,
    pub http: SocketAddr,
    /// It differs from the member's `peer_address` behind a proxy or address translation.
    pub peer: SocketAddr,
}

/// Mutual TLS between replicas.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PeerTlsConfig {
    pub ca_file: PathBuf,
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

/// TLS on the RESP and HTTP listeners.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientTlsConfig {
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    pub max_resp_connections: NonZeroUsize,
    /// Separate from the RESP limit, so that health checks work when that is reached.
    pub max_http_connections: NonZeroUsize,
    /// The number of threads for client sockets. Peer sockets get half as many, rounded up. The default is one less
    /// than the available cores, from 1 to 4.
    pub network_threads: Option<NonZeroUsize>,
    /// How long a replica tries to hand over its streams after SIGTERM.
    pub shutdown_timeout_ms: u64,
    /// Uses no QUIC between regions. That saves CPU and the alarm `udp_blocked`, but a lost packet then delays prizes by a round
    /// trip. Set it only where UDP cannot be opened. See `journal/datagram-transport.md`.
    #[serde(skip_serializing_if = "is_default")]
    pub tcp_only: bool,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            max_resp_connections: const { NonZeroUsize::new(14_000).unwrap() },
            max_http_connections: const { NonZeroUsize::new(4_000).unwrap() },
            network_threads: None,
            shutdown_timeout_ms: 10_000,
            tcp_only: false,
        }
    }
}

impl Config {
    /// Reads the configuration file `path`, or the `latchdb.toml` in the directory `path`, and resolves its paths.
    pub fn load(path: &Path) -> Result<Config, ServerError> {
        let path = if path.is_dir() { path.join(CONFIG_FILE_NAME) } else { path.to_owned() };
        let mut config: Config = files::read_toml(&path)?;
        config.settings.validate_intervals().map_err(|reason| ServerError::from_file(&path, reason))?;
        let base_directory = path.parent().unwrap_or(Path::new(""));
        if config.join_catalog_file.is_none() && base_directory.join(JOIN_CATALOG_FILE).exists() {
            config.join_catalog_file = Some(JOIN_CATALOG_FILE.into());
        }
        let mut paths = vec![&mut config.data_directory, &mut config.genesis_file];
        paths.extend(&mut config.join_catalog_file);
        paths.extend(&mut config.permit_file);
        paths.extend(&mut config.tokens_file);
        if let Some(tls) = &mut config.peer_tls {
            paths.extend([&mut tls.ca_file, &mut tls.certificate_file, &mut tls.private_key_file]);
        }
        if let Some(tls) = &mut config.client_tls {
            paths.extend([&mut tls.certificate_file, &mut tls.private_key_file]);
        }
        for path in paths {
            *path = base_directory.join(&*path);
        }
        config.base_directory = base_directory.to_owned();
        Ok(config)
    }

    /// Returns the file that the next start reads, if it exists by then.
    pub(crate) fn get_join_catalog_path(&self) -> PathBuf {
        self.join_catalog_file.clone().unwrap_or_else(|| self.base_directory.join(JOIN_CATALOG_FILE))
    }

    /// Fails if a listener beyond loopback lacks TLS or authentication.
    pub(crate) fn check_listener_security(&self) -> Result<(), ServerError> {
        let requirements = [
            ("peer", self.listen.peer, "peer_tls", self.peer_tls.is_some()),
            ("resp", self.listen.resp, "client_tls", self.client_tls.is_some()),
            ("resp", self.listen.resp, "tokens_file", self.tokens_file.is_some()),
            ("http", self.listen.http, "client_tls", self.client_tls.is_some()),
            ("http", self.listen.http, "tokens_file", self.tokens_file.is_some()),
        ];
        for (listener, address, missing, is_configured) in requirements {
            if !is_configured && !address.ip().to_canonical().is_loopback() {
                return Err(ServerError::InsecureListener { listener, address, missing });
            }
        }
        Ok(())
    }
}

pub(crate) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
