//! The settings of a client.

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::ConnectError;

#[derive(Clone)]
pub struct ClientOptions {
    /// The `host:port` RESP addresses of replicas, most preferred first. The client stays connected to all of them.
    /// List at least two failure groups of the nearest region, then any replicas of other regions.
    /// With several shards, it connects to the replicas of every shard in the regions of these addresses.
    pub addresses: Vec<String>,
    pub tls: Option<TlsOptions>,
    pub auth_token: Option<String>,
    /// Bounds a request with all its retries. A query's `wait` is added to it.
    pub request_timeout: Duration,
    /// Bounds one attempt to connect, including the handshake.
    pub connect_timeout: Duration,
    /// A connection that has requests in flight, and receives nothing for this long despite a `PING`, is closed.
    pub silence_timeout: Duration,
    pub max_retry_count: u32,
    /// Whether a slow request is also sent to a replica in another failure group.
    pub is_hedging_enabled: bool,
    /// The lower bound of the hedge delay, which otherwise adapts to the measured latency.
    pub min_hedge_delay: Duration,
    /// Whether updates go to an origin among `addresses`, rather than through the preferred replica, which may forward them.
    pub is_origin_routing_enabled: bool,
    /// Whether each key goes to its shard. Otherwise only the shard that answers first is used, and other keys get `MOVED`.
    pub is_shard_routing_enabled: bool,
    /// Calls wait while the unfinished requests to a shard hold about this much memory.
    /// Waiting queries have an equal, separate limit.
    pub max_pending_bytes: u32,
}

impl ClientOptions {
    pub fn new(addresses: impl IntoIterator<Item = impl ToString>) -> ClientOptions {
        ClientOptions {
            addresses: addresses.into_iter().map(|address| address.to_string()).collect(),
            tls: None,
            auth_token: None,
            request_timeout: Duration::from_secs(10),
            connect_timeout: Duration::from_secs(3),
            silence_timeout: Duration::from_secs(2),
            max_retry_count: 24,
            is_hedging_enabled: true,
            min_hedge_delay: Duration::from_millis(15),
            is_origin_routing_enabled: true,
            is_shard_routing_enabled: true,
            max_pending_bytes: 64 << 20,
        }
    }

    /// Sends each request once, to one replica, so that the caller sees exactly that replica's answers.
    pub fn new_pinned(address: impl ToString) -> ClientOptions {
        let options = ClientOptions::new([address]);
        // With no other replica to fail over to, closing a silent connection early could only lose an answer.
        let silence_timeout = options.request_timeout;
        ClientOptions {
            max_retry_count: 0,
            is_hedging_enabled: false,
            is_shard_routing_enabled: false,
            silence_timeout,
            ..options
        }
    }

    /// Sets `tls` from the PEM file `ca_file`, and `auth_token` from `token_file`, for each file that is given.
    pub fn load_credentials(
        mut self,
        ca_file: Option<&Path>,
        token_file: Option<&Path>,
    ) -> Result<ClientOptions, ConnectError> {
        let read_text = |parameter: &str, path: &Path| {
            std::fs::read_to_string(path).map_err(|error| {
                let message = format!("cannot read {parameter} {path:?}: {error}");
                ConnectError::InvalidOptions(latchdb_command::redact_access_tokens(&message))
            })
        };
        if let Some(path) = ca_file {
            self.tls = Some(TlsOptions::from_ca_pem(read_text("ca_file", path)?.as_bytes())?);
        }
        if let Some(path) = token_file {
            self.auth_token = Some(read_text("token_file", path)?.trim().to_owned());
        }
        Ok(self)
    }
}

/// Omits `auth_token`.
impl fmt::Debug for ClientOptions {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("ClientOptions").field("addresses", &self.addresses).finish_non_exhaustive()
    }
}

/// A TLS configuration. A replica's certificate must be valid for the host of its address.
#[derive(Clone, Debug)]
pub struct TlsOptions(pub Arc<rustls::ClientConfig>);

impl TlsOptions {
    /// Trusts exactly the certificate authorities in `ca_pem`.
    pub fn from_ca_pem(ca_pem: &[u8]) -> Result<TlsOptions, ConnectError> {
        let build_error = |reason: &dyn fmt::Display| ConnectError::InvalidOptions(format!("ca_pem: {reason}"));
        let mut roots = rustls::RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(ca_pem) {
            roots.add(certificate.map_err(|error| build_error(&error))?).map_err(|error| build_error(&error))?;
        }
        if roots.is_empty() {
            return Err(build_error(&"no PEM certificate found"));
        }
        let provider = rustls::crypto::aws_lc_rs::default_provider();
        let builder = rustls::ClientConfig::builder_with_provider(Arc::new(provider))
            .with_safe_default_protocol_versions()
            .map_err(|error| build_error(&error))?;
        Ok(TlsOptions(Arc::new(builder.with_root_certificates(roots).with_no_client_auth())))
    }
}
