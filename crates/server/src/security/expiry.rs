//! Decides when the expiry of a certificate is near enough for an alarm.

use std::path::{Path, PathBuf};

use rustls::pki_types::CertificateDer;
use time::{Duration, OffsetDateTime};

use crate::ServerError;

/// A short-lived certificate is reported in the last quarter of its validity, when its automatic renewal is overdue.
const MAX_WARNING_PERIOD: Duration = Duration::days(30);

#[derive(Clone)]
pub(super) struct Expiry {
    path: PathBuf,
    warning_time: OffsetDateTime,
    expiry_time: OffsetDateTime,
}

impl Expiry {
    /// `certificate` was read from the file `path`.
    pub fn parse(path: &Path, certificate: &CertificateDer<'_>) -> Result<Expiry, ServerError> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
            .map_err(|error| ServerError::from_file(path, format!("expected an X.509 certificate: {error}")))?;
        let [start_time, expiry_time] =
            [parsed.validity.not_before, parsed.validity.not_after].map(|time| time.to_datetime());
        let warning_period = ((expiry_time - start_time) / 4u8).clamp(Duration::ZERO, MAX_WARNING_PERIOD);
        Ok(Expiry { path: path.to_owned(), warning_time: expiry_time - warning_period, expiry_time })
    }

    /// Returns `None` before the warning period.
    pub fn format_warning(&self, now: OffsetDateTime) -> Option<String> {
        let (path, date) = (self.path.display(), self.expiry_time.date());
        let verb = if now > self.expiry_time { "expired" } else { "expires" };
        (now >= self.warning_time)
            .then(|| format!("a certificate from {path} {verb} on {date}: replace it and send SIGHUP"))
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{CertificateParams, KeyPair, date_time_ymd};

    use super::*;

    #[test]
    fn warns_for_30_days_or_a_quarter_of_the_validity() {
        for (validity_days, warning_days) in [(3650, 30), (8, 2)] {
            let (mut parameters, expiry_time) = (CertificateParams::default(), date_time_ymd(2030, 1, 1));
            (parameters.not_before, parameters.not_after) = (expiry_time - Duration::days(validity_days), expiry_time);
            let certificate = parameters.self_signed(&KeyPair::generate().unwrap()).unwrap();
            let expiry = Expiry::parse(Path::new("a.pem"), certificate.der()).unwrap();
            let warning_time = expiry_time - Duration::days(warning_days);
            assert_eq!(expiry.format_warning(warning_time - Duration::SECOND), None);
            assert!(expiry.format_warning(warning_time).unwrap().contains("a.pem expires on 2030-01-01"));
            assert!(expiry.format_warning(expiry_time + Duration::SECOND).unwrap().contains("a.pem expired"));
        }
    }
}
