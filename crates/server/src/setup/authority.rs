//! The certificate authority of a cluster.

use latchdb_command::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use time::{Duration, OffsetDateTime};

use crate::security::format_peer_name;

const AUTHORITY_VALIDITY: Duration = Duration::days(20 * 365);
const CERTIFICATE_VALIDITY: Duration = Duration::days(10 * 365);
/// Certificates are valid from before their creation, so that a machine with a slow clock accepts them.
const CLOCK_SKEW_ALLOWANCE: Duration = Duration::days(1);

/// A certificate and its private key in PEM form. It must not implement `Debug`.
pub(super) struct CertificateWithKey {
    pub certificate: String,
    pub private_key: String,
}

pub(super) fn create_authority(cluster_id: ClusterId) -> Result<CertificateWithKey, rcgen::Error> {
    let key = KeyPair::generate()?;
    let certificate = build_authority_parameters(cluster_id).self_signed(&key)?;
    Ok(CertificateWithKey { certificate: certificate.pem(), private_key: key.serialize_pem() })
}

/// Issues a certificate that identifies `replica_name` to its peers, and `client_hosts` and loopback to clients.
pub(super) fn issue_certificate(
    cluster_id: ClusterId,
    authority_private_key: &str,
    replica_name: &str,
    client_hosts: &[&str],
) -> Result<CertificateWithKey, rcgen::Error> {
    let issuer = Issuer::new(build_authority_parameters(cluster_id), KeyPair::from_pem(authority_private_key)?);
    let mut names = vec![format_peer_name(replica_name)];
    for &host in client_hosts.iter().chain(&["localhost", "127.0.0.1", "::1"]) {
        if !names.iter().any(|name| name == host) {
            names.push(host.to_owned());
        }
    }
    let mut parameters = CertificateParams::new(names)?;
    set_subject_and_validity(&mut parameters, replica_name, CERTIFICATE_VALIDITY);
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.use_authority_key_identifier_extension = true;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;
    let certificate = parameters.signed_by(&key, &issuer)?;
    Ok(CertificateWithKey { certificate: certificate.pem(), private_key: key.serialize_pem() })
}

/// The subject depends only on `cluster_id`, so issuing a certificate needs the key but not the CA certificate.
fn build_authority_parameters(cluster_id: ClusterId) -> CertificateParams {
    let mut parameters = CertificateParams::default();
    set_subject_and_validity(&mut parameters, &format!("latchdb cluster {:016x}", cluster_id.0), AUTHORITY_VALIDITY);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

fn set_subject_and_validity(parameters: &mut CertificateParams, common_name: &str, validity: Duration) {
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    let now = OffsetDateTime::now_utc();
    parameters.not_before = now - CLOCK_SKEW_ALLOWANCE;
    parameters.not_after = now + validity;
}
