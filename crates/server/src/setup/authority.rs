//! The certificate authority of a cluster.

use std::error::Error;

use latchdb_command::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyIdMethod,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, SigningKey,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use time::{Duration, OffsetDateTime};
use x509_parser::prelude::{ParsedExtension, X509Certificate, X509Version, parse_x509_certificate};

use super::topology::normalize_host;
use crate::security::{format_peer_name, verify_peer_chain};

const AUTHORITY_VALIDITY: Duration = Duration::days(20 * 365);
const CERTIFICATE_VALIDITY: Duration = Duration::days(10 * 365);
const LOOPBACK_HOSTS: [&str; 3] = ["localhost", "127.0.0.1", "::1"];

/// A certificate and its private key in PEM form. It must not implement `Debug`.
pub(super) struct CertificateWithKey {
    pub certificate: String,
    pub private_key: String,
}

/// The default of `rcgen` is P-384, with which a handshake takes several times the CPU.
fn generate_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

pub(super) fn create_authority(cluster_id: ClusterId) -> Result<CertificateWithKey, rcgen::Error> {
    let (mut parameters, key) = (CertificateParams::default(), generate_key()?);
    set_subject_and_validity(&mut parameters, &format!("latchdb cluster {cluster_id}"), AUTHORITY_VALIDITY);
    parameters.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    parameters.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
    Ok(CertificateWithKey { certificate: parameters.self_signed(&key)?.pem(), private_key: key.serialize_pem() })
}

/// Issues a certificate that identifies `replica_name` to its peers, and `client_hosts` and loopback to clients.
///
/// `authority.certificate` has all trusted certificates, in any order. The issuer is the one for `authority.private_key`.
/// The result is followed by its intermediate certificates. Fails unless a peer would accept it.
pub(super) fn issue_certificate(
    authority: &CertificateWithKey,
    replica_name: &str,
    client_hosts: &[&str],
) -> Result<CertificateWithKey, Box<dyn Error>> {
    // PEM errors are not reported, because they can quote the key.
    let issuer_key = PrivateKeyDer::from_pem_slice(authority.private_key.as_bytes())
        .ok()
        .and_then(|key| KeyPair::try_from(&key).ok())
        .ok_or("expected an unencrypted ECDSA, Ed25519 or RSA private key in PEM form")?;
    let trusted = Result::<Vec<_>, _>::from_iter(CertificateDer::pem_slice_iter(authority.certificate.as_bytes()))
        .map_err(|_| "expected PEM certificates")?;
    let parsed =
        Result::<Vec<_>, _>::from_iter(trusted.iter().map(|der| parse_x509_certificate(der).map(|pair| pair.1)))?;
    let issuer = find_newest(&parsed, |certificate| {
        certificate.public_key().subject_public_key.data == issuer_key.public_key_raw()
    })
    .ok_or("no certificate of that file belongs to this private key")?;
    let intermediates = list_intermediates(&parsed, issuer)?;

    let key = generate_key()?;
    let issue_chain = |hosts: &[&str]| -> Result<_, Box<dyn Error>> {
        let certificate = sign_certificate(build_replica_parameters(replica_name, hosts)?, &key, issuer, &issuer_key)?;
        let chain = [&[certificate], &intermediates[..]].concat();
        verify_peer_chain(&trusted, chain.clone(), PrivateKeyDer::Pkcs8(key.serialize_der().into()), replica_name)?;
        Ok(chain)
    };
    // The name constraints of the authority may exclude loopback.
    let chain = issue_chain(&[client_hosts, &LOOPBACK_HOSTS].concat()).or_else(|_| issue_chain(client_hosts))?;
    let blocks = Vec::from_iter(chain.iter().map(|der| pem::Pem::new("CERTIFICATE", der.to_vec())));
    let certificate = pem::encode_many_config(&blocks, pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF));
    Ok(CertificateWithKey { certificate, private_key: key.serialize_pem() })
}

/// Returns the matching certificate that expires last.
fn find_newest<'a>(
    trusted: &'a [X509Certificate<'a>],
    is_match: impl Fn(&X509Certificate<'_>) -> bool,
) -> Option<&'a X509Certificate<'a>> {
    trusted.iter().filter(|certificate| is_match(certificate)).max_by_key(|certificate| certificate.validity.not_after)
}

/// Returns `issuer` and its ancestors in `trusted`, without the root. Fails unless all of them pass `check_authority`.
fn list_intermediates<'a>(
    trusted: &'a [X509Certificate<'a>],
    issuer: &'a X509Certificate<'a>,
) -> Result<Vec<CertificateDer<'static>>, String> {
    let find_parent = |child: &&X509Certificate<'_>| find_newest(trusted, |parent| parent.subject() == child.issuer());
    let mut intermediates = Vec::new();
    for ancestor in std::iter::successors(Some(issuer), find_parent).take(trusted.len()) {
        check_authority(ancestor, intermediates.len())
            .map_err(|reason| format!("the certificate of {} {reason}", ancestor.subject()))?;
        if ancestor.subject() == ancestor.issuer() {
            break;
        }
        intermediates.push(ancestor.as_raw().to_vec().into());
    }
    Ok(intermediates)
}

/// Checks what OpenSSL requires of an authority above `intermediate_count` others. rustls checks none of it for a trust anchor.
fn check_authority(certificate: &X509Certificate<'_>, intermediate_count: usize) -> Result<(), String> {
    let is_authority = certificate.version == X509Version::V1 || certificate.is_ca();
    if !is_authority || certificate.key_usage().ok().flatten().is_some_and(|usage| !usage.value.key_cert_sign()) {
        return Err("lacks CA:TRUE or the key usage keyCertSign".to_owned());
    }
    if certificate
        .extended_key_usage()
        .ok()
        .flatten()
        .is_some_and(|usage| !(usage.value.server_auth && usage.value.client_auth))
    {
        return Err("lacks the extended key usage serverAuth or clientAuth".to_owned());
    }
    let max_path_length =
        certificate.basic_constraints().ok().flatten().and_then(|constraints| constraints.value.path_len_constraint);
    if let Some(length) = max_path_length.filter(|&length| (length as usize) < intermediate_count) {
        return Err(format!("has pathlen {length}, expected at least {intermediate_count}"));
    }
    if certificate.validity.not_after.to_datetime() < OffsetDateTime::now_utc() {
        return Err(format!("expired on {}", certificate.validity.not_after));
    }
    Ok(())
}

fn build_replica_parameters(replica_name: &str, client_hosts: &[&str]) -> Result<CertificateParams, rcgen::Error> {
    let mut names = vec![format_peer_name(replica_name)];
    for host in client_hosts.iter().map(|host| normalize_host(host)) {
        if !names.contains(&host) {
            names.push(host);
        }
    }
    let mut parameters = CertificateParams::new(names)?;
    set_subject_and_validity(&mut parameters, replica_name, CERTIFICATE_VALIDITY);
    parameters.is_ca = IsCa::ExplicitNoCa;
    parameters.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    Ok(parameters)
}

/// Verifiers compare the issuer field with the subject of `issuer` byte by byte. rcgen cannot represent every subject, such
/// as `DC=com, DC=example`, so its certificate is only a template, in which that field is replaced before the signing.
fn sign_certificate(
    mut parameters: CertificateParams,
    key: &KeyPair,
    issuer: &X509Certificate<'_>,
    issuer_key: &KeyPair,
) -> Result<CertificateDer<'static>, Box<dyn Error>> {
    // Indexes in the `TBSCertificate` of RFC 5280, section 4.1.
    const SIGNATURE_ALGORITHM_INDEX: usize = 2;
    const ISSUER_INDEX: usize = 3;

    let mut issuer_parameters = CertificateParams::default();
    for extension in issuer.iter_extensions() {
        if let ParsedExtension::SubjectKeyIdentifier(identifier) = extension.parsed_extension() {
            issuer_parameters.key_identifier_method = KeyIdMethod::PreSpecified(identifier.0.to_vec());
            parameters.use_authority_key_identifier_extension = true;
        }
    }
    let template = parameters.signed_by(key, &Issuer::new(issuer_parameters, issuer_key))?;
    let mut fields = split_sequence(&split_sequence(template.der())[0]);
    fields[ISSUER_INDEX] = issuer.subject().as_raw().to_vec();
    let signed_fields = join_sequence(&fields);
    let signature = issuer_key.sign(&signed_fields)?;
    let signature = yasna::construct_der(|writer| writer.write_bitvec_bytes(&signature, 8 * signature.len()));
    Ok(join_sequence(&[signed_fields, fields.swap_remove(SIGNATURE_ALGORITHM_INDEX), signature]).into())
}

/// Returns the encoded elements of a DER sequence that rcgen has written.
fn split_sequence(der: &[u8]) -> Vec<Vec<u8>> {
    yasna::parse_der(der, |reader| reader.collect_sequence_of(|element| element.read_der())).expect("rcgen writes DER")
}

fn join_sequence(elements: &[Vec<u8>]) -> Vec<u8> {
    yasna::construct_der(|writer| {
        writer.write_sequence(|sequence| elements.iter().for_each(|element| sequence.next().write_der(element)))
    })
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
    use rustls::client::{verify_server_cert_signed_by_trust_anchor, verify_server_name};
    use rustls::pki_types::UnixTime;
    use rustls::server::ParsedCertificate;

    use super::*;
    use crate::security::create_provider;

    fn parse_pem(text: &str) -> CertificateDer<'static> {
        CertificateDer::from_pem_slice(text.as_bytes()).unwrap()
    }

    #[test]
    fn generates_p256_keys() {
        let authority = create_authority(ClusterId(1)).unwrap();
        for pem in [issue_certificate(&authority, "eu-1", &[]).unwrap().private_key, authority.private_key] {
            assert_eq!(KeyPair::from_pem(&pem).unwrap().algorithm(), &PKCS_ECDSA_P256_SHA256);
        }
    }

    #[test]
    fn certificate_is_valid_for_every_spelling_of_its_hosts() {
        let hosts = ["DB.Example.invalid.", "fe80::1%2"];
        let issued = issue_certificate(&create_authority(ClusterId(1)).unwrap(), "eu-1", &hosts).unwrap();
        let certificate = parse_pem(&issued.certificate);
        for host in ["db.example.invalid", "DB.Example.invalid.", "fe80::1", "localhost"] {
            verify_server_name(&(&certificate).try_into().unwrap(), &host.try_into().unwrap()).expect(host);
        }
    }

    #[test]
    fn rejects_an_authority_whose_certificates_would_not_work() {
        let assert_rejected = |edit_parameters: fn(&mut CertificateParams), has_key: bool, expected: &str| {
            let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            edit_parameters(&mut parameters);
            let certificate = parameters.self_signed(&key).unwrap().pem();
            let private_key = if has_key { key } else { KeyPair::generate().unwrap() }.serialize_pem();
            let error = issue_certificate(&CertificateWithKey { certificate, private_key }, "eu-1", &[]).err().unwrap();
            assert!(error.to_string().contains(expected), "{error}");
        };
        assert_rejected(|_| {}, false, "belongs to this private key");
        assert_rejected(|parameters| parameters.is_ca = IsCa::ExplicitNoCa, true, "CA:TRUE");
        assert_rejected(|parameters| parameters.key_usages = vec![KeyUsagePurpose::CrlSign], true, "keyCertSign");
        assert_rejected(|parameters| parameters.not_after = rcgen::date_time_ymd(2001, 1, 1), true, "expired");
        assert_rejected(
            |parameters| parameters.extended_key_usages = vec![ExtendedKeyUsagePurpose::ClientAuth],
            true,
            "serverAuth",
        );
        let constrain_names = |parameters: &mut CertificateParams| {
            let permitted_subtrees = vec![rcgen::GeneralSubtree::DnsName("example.invalid".to_owned())];
            parameters.name_constraints =
                Some(rcgen::NameConstraints { permitted_subtrees, excluded_subtrees: vec![] });
        };
        assert_rejected(constrain_names, true, "NameConstraintViolation");
    }

    #[test]
    fn omits_loopback_if_the_authority_may_not_sign_for_it() {
        let (mut parameters, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
        let permitted_subtrees = vec![rcgen::GeneralSubtree::DnsName("latchdb.internal".to_owned())];
        parameters.name_constraints = Some(rcgen::NameConstraints { permitted_subtrees, excluded_subtrees: vec![] });
        parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let authority = CertificateWithKey {
            certificate: parameters.self_signed(&key).unwrap().pem(),
            private_key: key.serialize_pem(),
        };
        assert!(issue_certificate(&authority, "eu-1", &["db.latchdb.internal"]).is_ok());
    }

    #[test]
    fn rejects_an_intermediate_that_its_root_does_not_allow() {
        let root = parse_pem(&create_authority(ClusterId(1)).unwrap().certificate);
        assert!(check_authority(&parse_x509_certificate(&root).unwrap().1, 1).unwrap_err().contains("pathlen 0"));
    }

    #[test]
    fn certificate_is_valid_at_any_earlier_time_and_until_it_expires() {
        let authority = create_authority(ClusterId(1)).unwrap();
        let issued = issue_certificate(&authority, "eu-1", &[]).unwrap();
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
