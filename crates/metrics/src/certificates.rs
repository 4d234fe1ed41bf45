//! When the certificates that a node uses expire.

use std::path::Path;

use leasehold_net::rustls::pki_types::CertificateDer;
use leasehold_net::{PublicTlsFiles, TlsFiles, load_certificates, load_certified_key};
use x509_cert::Certificate;
use x509_cert::der::Decode;

#[derive(Default)]
pub(crate) struct Certificates {
    /// Of those that a node loads only at its start.
    fixed_times_s: Vec<(&'static str, u64)>,
    public_files: Option<PublicTlsFiles>,
    /// Of the last valid pair, which the node serves while the files are invalid.
    public_time_s: Option<u64>,
}

impl Certificates {
    pub fn new(tls: Option<&TlsFiles>) -> Self {
        let Some(tls) = tls else { return Self::default() };
        let read_time =
            |path: &Path| load_certificates(path).map_or(0, |chain| find_expiry(&chain));
        // A process that has only a public certificate, as the sink does, has no authority.
        let fixed_times_s = match tls.ca.as_os_str().is_empty() {
            true => Vec::new(),
            false => vec![("authority", read_time(&tls.ca)), ("node", read_time(&tls.certificate))],
        };
        Self { fixed_times_s, public_files: tls.public.clone(), public_time_s: None }
    }

    /// Omits a public certificate that the node has never had, since not every node needs one.
    pub fn list_expiry_times(&mut self) -> Vec<(&'static str, u64)> {
        if let Some(PublicTlsFiles { certificate, key }) = &self.public_files {
            self.public_time_s = match load_certified_key(certificate, key) {
                Ok(pair) => Some(find_expiry(&pair.cert)),
                Err(_) => self.public_time_s.or(certificate.exists().then_some(0)),
            };
        }
        let public = self.public_time_s.map(|time_s| ("public", time_s));
        self.fixed_times_s.iter().copied().chain(public).collect()
    }
}

/// Returns the Unix time at which the first of `certificates` expires.
fn find_expiry(certificates: &[CertificateDer<'_>]) -> u64 {
    let read_time = |encoding: &CertificateDer<'_>| {
        let certificate = Certificate::from_der(encoding).ok()?;
        Some(certificate.tbs_certificate.validity.not_after.to_unix_duration().as_secs())
    };
    certificates.iter().map(|encoding| read_time(encoding).unwrap_or(0)).min().unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    const DAY_S: u64 = 24 * 3600;

    /// It expires `day_count` days after the Unix epoch.
    fn write_pair(files: &PublicTlsFiles, day_count: u8) {
        let (mut parameters, key) =
            (rcgen::CertificateParams::default(), rcgen::KeyPair::generate().unwrap());
        parameters.not_after = rcgen::date_time_ymd(1970, 1, 1 + day_count);
        fs::write(&files.certificate, parameters.self_signed(&key).unwrap().pem()).unwrap();
        fs::write(&files.key, key.serialize_pem()).unwrap();
        fs::set_permissions(&files.key, fs::Permissions::from_mode(0o600)).unwrap();
    }

    #[test]
    fn reports_the_certificates_that_are_served_and_not_a_failed_renewal() {
        let directory = tempfile::tempdir().unwrap();
        let [authority, node, public, other] = ["ca", "tls", "public", "other"].map(|name| {
            let path = directory.path().join(name);
            PublicTlsFiles {
                certificate: path.with_extension("pem"),
                key: path.with_extension("key"),
            }
        });
        write_pair(&authority, 1);
        write_pair(&node, 2);
        let PublicTlsFiles { certificate, key } = node.clone();
        let tls =
            TlsFiles { ca: authority.certificate, certificate, key, public: Some(public.clone()) };
        let mut certificates = Certificates::new(Some(&tls));
        write_pair(&node, 9);
        assert_eq!(certificates.list_expiry_times(), [("authority", DAY_S), ("node", 2 * DAY_S)]);
        fs::write(&public.certificate, "truncated").unwrap();
        assert_eq!(certificates.list_expiry_times()[2], ("public", 0));
        write_pair(&public, 3);
        assert_eq!(certificates.list_expiry_times()[2], ("public", 3 * DAY_S));
        write_pair(&PublicTlsFiles { key: other.key, ..public.clone() }, 4);
        assert_eq!(certificates.list_expiry_times()[2], ("public", 3 * DAY_S));
        write_pair(&public, 5);
        assert_eq!(certificates.list_expiry_times()[2], ("public", 5 * DAY_S));
    }
}
