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
    set_subject_and_validity(&mut parameters, &format!("latchdb cluster {cluster_id}"), AUTHORITY_VALIDITY);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    parameters
}

fn set_subject_and_validity(parameters: &mut CertificateParams, common_name: &str, validity: Duration) {
    parameters.distinguished_name = DistinguishedName::new();
    parameters.distinguished_name.push(DnType::CommonName, common_name);
    // A certificate cannot be presented before it exists, so a later start would only reject machines with slow clocks.
    parameters.not_before = OffsetDateTime::UNIX_EPOCH;
    parameters.not_after = OffsetDateTime::now_utc() + validity;
}

#[cfg(test)]
mod tests {
    use rustls::RootCertStore;
    use rustls::client::verify_server_cert_signed_by_trust_anchor;
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};
    use rustls::server::ParsedCertificate;

    use super::*;
    use crate::security::create_provider;

    #[test]
    fn certificate_is_valid_at_any_earlier_time_and_until_it_expires() {
        let parse_pem = |text: &str| CertificateDer::from_pem_slice(text.as_bytes()).unwrap();
        let authority = create_authority(ClusterId(1)).unwrap();
        let issued = issue_certificate(ClusterId(1), &authority.private_key, "eu-1", &[]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(parse_pem(&authority.certificate)).unwrap();
        let (certificate, provider) = (parse_pem(&issued.certificate), create_provider());
        let is_valid_at = |time: OffsetDateTime| {
            let time = UnixTime::since_unix_epoch((time - OffsetDateTime::UNIX_EPOCH).unsigned_abs());
            let parsed = ParsedCertificate::try_from(&certificate).unwrap();
            let algorithms = provider.signature_verification_algorithms.all;
            verify_server_cert_signed_by_trust_anchor(&parsed, &roots, &[], time, algorithms).is_ok()
        };
        let (now, day) = (OffsetDateTime::now_utc(), Duration::days(1));
        assert!(is_valid_at(OffsetDateTime::UNIX_EPOCH));
        assert!(is_valid_at(now - 2 * day));
        assert!(is_valid_at(now + CERTIFICATE_VALIDITY - day));
        assert!(!is_valid_at(now + CERTIFICATE_VALIDITY + day));
    }
}
