//! Reads PEM files. No error quotes one, since it may hold a key.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};
use std::{fs, io};

use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::sign::CertifiedKey;
use rustls::{InconsistentKeys, RootCertStore};
use x509_cert::Certificate;
use x509_cert::der::Decode;
use x509_cert::time::Time;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {0} ({1})")]
    Unreadable(PathBuf, io::Error),
    #[error("{0} holds no usable certificate; give a PEM file of X.509 v3 certificates")]
    NoCertificate(PathBuf),
    #[error("{0} holds no usable key; give an RSA, ECDSA or Ed25519 key as PEM, without a passphrase")]
    NoKey(PathBuf),
    #[error("{key} is not the key of the first certificate in {chain}")]
    WrongKey { chain: PathBuf, key: PathBuf },
    #[error("{0} holds a certificate that expired at {1}; renew it, or check this machine's clock")]
    Expired(PathBuf, Time),
    #[error("{0} holds a certificate that is not valid until {1}; wait, or check this machine's clock")]
    NotYetValid(PathBuf, Time),
    #[error("this system trusts no certificate authority; give --tls-ca")]
    NoSystemAuthorities,
}

/// A chain of certificates that were all valid when it was read, and the key of the first.
pub struct Identity {
    pub(crate) certified: CertifiedKey,
    /// When the first of them to expire does.
    pub expires: SystemTime,
}

impl Identity {
    pub fn read(chain: &Path, key: &Path) -> Result<Self, Error> {
        let certificates = certificates(chain)?;
        let expiries: Result<Vec<_>, _> = certificates.iter().map(|it| valid_until(it, chain)).collect();
        let expires = expiries?.into_iter().min().expect("a chain has a certificate");
        let private = PrivateKeyDer::from_pem_slice(&read(key)?).map_err(|_| Error::NoKey(key.into()))?;
        let certified = CertifiedKey::from_der(certificates, private, &crate::provider());
        certified.map(|certified| Self { certified, expires }).map_err(|why| match why {
            rustls::Error::InconsistentKeys(InconsistentKeys::KeyMismatch) => {
                Error::WrongKey { chain: chain.into(), key: key.into() }
            }
            rustls::Error::InvalidCertificate(_) => Error::NoCertificate(chain.into()),
            _ => Error::NoKey(key.into()),
        })
    }
}

/// Those whose signature on a certificate is believed. There is at least one.
pub struct Authorities(pub(crate) Arc<RootCertStore>);

impl Authorities {
    pub fn read(path: &Path) -> Result<Self, Error> {
        Self::among(certificates(path)?).ok_or_else(|| Error::NoCertificate(path.into()))
    }

    pub(crate) fn of_system() -> Result<Self, Error> {
        Self::among(rustls_native_certs::load_native_certs().certs).ok_or(Error::NoSystemAuthorities)
    }

    pub(crate) fn of_system_and(path: &Path) -> Result<Self, Error> {
        let all = [rustls_native_certs::load_native_certs().certs, certificates(path)?].concat();
        Self::among(all).ok_or_else(|| Error::NoCertificate(path.into()))
    }

    fn among(certificates: Vec<CertificateDer>) -> Option<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(certificates);
        (!roots.is_empty()).then(|| Self(roots.into()))
    }
}

/// Fails unless it is valid now.
fn valid_until(certificate: &CertificateDer, path: &Path) -> Result<SystemTime, Error> {
    let certificate = Certificate::from_der(certificate).map_err(|_| Error::NoCertificate(path.into()))?;
    let validity = certificate.tbs_certificate().validity();
    let (from, until, now) = (validity.not_before, validity.not_after, SystemTime::now());
    if now < UNIX_EPOCH + from.to_unix_duration() {
        return Err(Error::NotYetValid(path.into(), from));
    }
    let expires = UNIX_EPOCH + until.to_unix_duration();
    if now > expires { Err(Error::Expired(path.into(), until)) } else { Ok(expires) }
}

pub(crate) fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Error> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&read(path)?).collect();
    found.ok().filter(|found| !found.is_empty()).ok_or_else(|| Error::NoCertificate(path.into()))
}

fn read(path: &Path) -> Result<Vec<u8>, Error> {
    fs::read(path).map_err(|why| Error::Unreadable(path.into(), why))
}
