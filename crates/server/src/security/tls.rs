//! TLS configurations for peer and client connections.

use std::io;
use std::path::Path;
use std::sync::Arc;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{CipherSuite, ClientConfig, RootCertStore, ServerConfig};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, client, server};
use x509_parser::extensions::GeneralName;

use super::expiry::Expiry;
use crate::{ClientTlsConfig, PeerTlsConfig, ServerError, files};

/// The largest IP packet. Without a buffer, rustls makes a system call for every 4 KiB.
const PEER_READ_BUFFER_BYTES: usize = 64 << 10;
/// The default of 64 KiB would split a large message into many system calls, each with a partly filled packet.
const PEER_WRITE_BUFFER_BYTES: usize = 1 << 20;

/// Returns the DNS name by which a certificate identifies `replica_name` to its peers. It is never resolved.
pub(crate) fn format_peer_name(replica_name: &str) -> String {
    format!("{replica_name}.replica.latchdb.internal")
}

/// Mutual TLS 1.3. There is no resumption, so every connection proves a certificate that is valid now.
#[derive(Clone)]
pub(crate) struct PeerTls {
    acceptor: TlsAcceptor,
    connector: TlsConnector,
    pub(super) expiries: Vec<Expiry>,
}

/// A certificate that the cluster's authority has signed.
pub(crate) struct PeerCertificate(CertificateDer<'static>);

impl PeerTls {
    /// Fails unless peers would accept the certificate as that of `replica_name`.
    pub fn load(config: &PeerTlsConfig, replica_name: &str) -> Result<PeerTls, ServerError> {
        let (mut roots, mut expiries) = (RootCertStore::empty(), Vec::new());
        for certificate in read_certificates(&config.ca_file, &mut expiries)? {
            roots.add(certificate).map_err(|error| ServerError::from_file(&config.ca_file, error))?;
        }
        let (chain, key) =
            (read_certificates(&config.certificate_file, &mut expiries)?, read_private_key(&config.private_key_file)?);
        PeerTls::from_certificates(Arc::new(roots), chain, key, replica_name, expiries).map_err(|error| {
            let reason = format!("not usable as the peer certificate of replica {replica_name:?}: {error}");
            ServerError::from_file(&config.certificate_file, reason)
        })
    }

    /// Returns a certificate for `replica_name` from a key that `seed` determines. Those of one seed trust each other, so they
    /// authenticate nobody who knows it.
    pub fn derive_from_seed(seed: &[u8; 32], replica_name: &str) -> Result<PeerTls, Box<dyn std::error::Error>> {
        let document = aws_lc_rs::signature::Ed25519KeyPair::from_seed_unchecked(seed)?.to_pkcs8v1()?;
        let key = PrivateKeyDer::Pkcs8(document.as_ref().to_vec().into());
        let parameters = rcgen::CertificateParams::new([format_peer_name(replica_name)])?;
        let certificate = parameters.self_signed(&rcgen::KeyPair::try_from(&key)?)?.der().clone();
        let mut roots = RootCertStore::empty();
        roots.add(certificate.clone())?;
        PeerTls::from_certificates(Arc::new(roots), vec![certificate], key, replica_name, Vec::new())
    }

    fn from_certificates(
        roots: Arc<RootCertStore>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
        replica_name: &str,
        expiries: Vec<Expiry>,
    ) -> Result<PeerTls, Box<dyn std::error::Error>> {
        let provider = create_provider();
        let server_verifier = WebPkiServerVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let client_verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build()?;
        let (name, now) = (build_server_name(replica_name)?, UnixTime::now());
        server_verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], now)?;
        client_verifier.verify_client_cert(&chain[0], &chain[1..], now)?;

        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(client_verifier)
            .with_single_cert(chain.clone(), key.clone_key())?;
        server.send_tls13_tickets = 0;
        let mut client = ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_webpki_verifier(server_verifier)
            .with_client_auth_cert(chain, key)?;
        client.resumption = Resumption::disabled();
        Ok(PeerTls { acceptor: Arc::new(server).into(), connector: Arc::new(client).into(), expiries })
    }

    pub fn get_server_config(&self) -> Arc<ServerConfig> {
        self.acceptor.config().clone()
    }

    pub fn get_client_config(&self) -> Arc<ClientConfig> {
        self.connector.config().clone()
    }

    pub async fn connect_peer(&self, socket: TcpStream, name: &str) -> io::Result<client::TlsStream<TcpStream>> {
        self.connector
            .connect_with(build_server_name(name)?, socket, |connection| {
                connection.set_buffer_limit(Some(PEER_WRITE_BUFFER_BYTES))
            })
            .await
    }

    /// The caller must check the name in the certificate.
    pub async fn accept_peer(
        &self,
        socket: TcpStream,
    ) -> io::Result<(server::TlsStream<BufReader<TcpStream>>, PeerCertificate)> {
        let stream = self.acceptor.accept(BufReader::with_capacity(PEER_READ_BUFFER_BYTES, socket)).await?;
        let certificate = PeerCertificate::from_chain(stream.get_ref().1.peer_certificates())?;
        Ok((stream, certificate))
    }
}

impl PeerCertificate {
    /// `chain` is the one that a TLS handshake has verified.
    pub fn from_chain(chain: Option<&[CertificateDer<'static>]>) -> io::Result<PeerCertificate> {
        let certificate = chain.and_then(<[_]>::first).cloned();
        certificate.map(PeerCertificate).ok_or_else(|| io::Error::other("the peer sent no certificate"))
    }

    /// Fails unless the certificate belongs to a replica, and to none of `known_names`.
    pub fn verify_unknown_name(&self, known_names: &[String]) -> Result<(), String> {
        let suffix = format_peer_name("");
        let names_replica = x509_parser::parse_x509_certificate(&self.0).is_ok_and(|(_, parsed)| {
            let extension = parsed.subject_alternative_name().ok().flatten();
            let mut names = extension.iter().flat_map(|extension| &extension.value.general_names);
            names.any(|name| matches!(name, GeneralName::DNSName(name) if name.ends_with(&suffix)))
        });
        match known_names.iter().find(|name| self.verify_name(name).is_ok()) {
            Some(name) => Err(format!("the certificate belongs to replica {name:?}")),
            None if names_replica => Ok(()),
            None => Err(format!("the certificate has no name that ends in {suffix:?}")),
        }
    }

    pub fn verify_name(&self, replica_name: &str) -> Result<(), String> {
        match (ParsedCertificate::try_from(&self.0), build_server_name(replica_name)) {
            (Ok(certificate), Ok(name)) if verify_server_name(&certificate, &name).is_ok() => Ok(()),
            _ => Err(format!("the certificate does not belong to replica {replica_name:?}")),
        }
    }
}

/// Fails unless replicas that trust `authorities` accept `chain` and `key` as those of `replica_name`.
pub(crate) fn verify_peer_chain(
    authorities: &[CertificateDer<'_>],
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
    replica_name: &str,
) -> Result<(), Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    authorities.iter().try_for_each(|certificate| roots.add(certificate.clone()))?;
    PeerTls::from_certificates(Arc::new(roots), chain, key, replica_name, Vec::new()).map(drop)
}

pub(super) fn load_client_tls(config: &ClientTlsConfig) -> Result<(Arc<ServerConfig>, Vec<Expiry>), ServerError> {
    let mut expiries = Vec::new();
    let (chain, key) =
        (read_certificates(&config.certificate_file, &mut expiries)?, read_private_key(&config.private_key_file)?);
    ServerConfig::builder_with_provider(create_provider())
        .with_safe_default_protocol_versions()
        .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
        .map(|server| (Arc::new(server), expiries))
        .map_err(|error| ServerError::from_file(&config.certificate_file, error))
}

/// Prefers AES-128-GCM, the cheapest suite on a processor with AES instructions.
pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
    Arc::new(provider)
}

fn build_server_name(replica_name: &str) -> io::Result<ServerName<'static>> {
    ServerName::try_from(format_peer_name(replica_name))
        .map_err(|_| io::Error::new(io::ErrorKind::InvalidData, format!("name {replica_name:?} is not a DNS label")))
}

/// Returns at least one certificate, and appends to `expiries` for each. PEM errors are not reported, because they can
/// quote a key in the same file.
fn read_certificates(path: &Path, expiries: &mut Vec<Expiry>) -> Result<Vec<CertificateDer<'static>>, ServerError> {
    let certificates: Option<Vec<_>> =
        CertificateDer::pem_slice_iter(&files::read_bytes(path)?).map(Result::ok).collect();
    let certificates = certificates
        .filter(|chain| !chain.is_empty())
        .ok_or_else(|| ServerError::from_file(path, "expected PEM certificates"))?;
    for certificate in &certificates {
        expiries.push(Expiry::parse(path, certificate)?);
    }
    Ok(certificates)
}

fn read_private_key(path: &Path) -> Result<PrivateKeyDer<'static>, ServerError> {
    PrivateKeyDer::from_pem_slice(&files::read_bytes(path)?)
        .map_err(|_| ServerError::from_file(path, "expected an unencrypted PEM private key"))
}
