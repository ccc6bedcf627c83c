//! The TLS configuration for webhooks and PostgreSQL.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use latchdb_client::TlsOptions;
use rustls::{ClientConfig, RootCertStore};

/// Trusts exactly the authorities in `ca_file`, or else those of the operating system.
pub fn build_tls_config(ca_file: Option<&Path>) -> anyhow::Result<ClientConfig> {
    if let Some(path) = ca_file {
        let read_options = || anyhow::Ok(TlsOptions::from_ca_pem(&std::fs::read(path)?)?);
        return Ok(Arc::unwrap_or_clone(read_options().with_context(|| format!("cannot use ca_file {path:?}"))?.0));
    }
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
    let builder = ClientConfig::builder_with_provider(Arc::new(rustls::crypto::aws_lc_rs::default_provider()));
    Ok(builder.with_safe_default_protocol_versions()?.with_root_certificates(roots).with_no_client_auth())
}
