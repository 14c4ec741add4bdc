//! A broker that has a certificate serves HTTPS only, and uses TLS to ask the other brokers. Both sides follow their
//! files, and keep the last good settings while those are being replaced.

use std::cell::RefCell;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use shoal_tls::rustls::ClientConfig;
use shoal_tls::{Callers, Error, Identity};
use tokio_rustls::TlsAcceptor;

const READ_AGAIN: Duration = Duration::from_secs(1);

pub struct Tls {
    certificate: PathBuf,
    key: PathBuf,
    current: RefCell<(Served, Instant)>,
    /// The file of those whom we believe, unless they are the system's.
    authorities: Option<PathBuf>,
    trust: RefCell<Trust>,
}

#[derive(Clone)]
pub(crate) struct Served {
    pub acceptor: TlsAcceptor,
    pub expires: SystemTime,
}

struct Trust {
    /// How often it has changed.
    edition: u64,
    client: Arc<ClientConfig>,
    /// What the file held just before `client` was made from it.
    text: Option<Vec<u8>>,
    looked_at: Instant,
}

impl Tls {
    /// `authorities` signed the other brokers' certificates. Without them the system's are trusted, or
    /// where it has none, those in our own chain.
    pub fn read(certificate: PathBuf, key: PathBuf, authorities: Option<PathBuf>) -> Result<Self, Error> {
        let current = RefCell::new((Served::read(&certificate, &key)?, Instant::now()));
        let authorities =
            authorities.or_else(|| shoal_tls::for_client(None, None).is_err().then(|| certificate.clone()));
        let text = authorities.as_ref().and_then(|file| fs::read(file).ok());
        let client = Arc::new(shoal_tls::for_client(authorities.as_deref(), None)?);
        let trust = RefCell::new(Trust { edition: 0, client, text, looked_at: Instant::now() });
        Ok(Self { certificate, key, current, authorities, trust })
    }

    pub(crate) fn served(&self) -> Served {
        let mut current = self.current.borrow_mut();
        if current.1.elapsed() >= READ_AGAIN {
            *current =
                (Served::read(&self.certificate, &self.key).unwrap_or(current.0.clone()), Instant::now());
        }
        current.0.clone()
    }

    /// The settings, and a number that changes whenever they do.
    pub(crate) fn for_client(&self) -> (u64, Arc<ClientConfig>) {
        let mut trust = self.trust.borrow_mut();
        if let Some(file) = self.authorities.as_ref().filter(|_| trust.looked_at.elapsed() >= READ_AGAIN) {
            trust.looked_at = Instant::now();
            let text = fs::read(file).ok();
            if text != trust.text
                && let Ok(client) = shoal_tls::for_client(Some(file), None)
            {
                (trust.edition, trust.client, trust.text) = (trust.edition + 1, Arc::new(client), text);
            }
        }
        (trust.edition, trust.client.clone())
    }
}

impl Served {
    fn read(certificate: &Path, key: &Path) -> Result<Self, Error> {
        let identity = Identity::read(certificate, key)?;
        let acceptor = Arc::new(shoal_tls::for_client_port(&identity, Callers::Anyone)).into();
        Ok(Self { acceptor, expires: identity.expires })
    }
}
