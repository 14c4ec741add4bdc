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
pub(crate) const TRUST_ADVICE: &str =
    "Append the certificate of the brokers' authority to each one's --tls-cert.";

pub struct Tls {
    certificate: PathBuf,
    key: PathBuf,
    current: RefCell<(Served, Instant)>,
    /// The file of those whom we believe, unless they are the system's and our own chain.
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
    /// `authorities` signed the other brokers' certificates. Without them the system's are trusted, and
    /// those in our own chain.
    pub fn read(certificate: PathBuf, key: PathBuf, authorities: Option<PathBuf>) -> Result<Self, Error> {
        let current = RefCell::new((Served::read(&certificate, &key)?, Instant::now()));
        let text = fs::read(authorities.as_ref().unwrap_or(&certificate)).ok();
        let client = Arc::new(client_settings(authorities.as_deref(), &certificate)?);
        let trust = RefCell::new(Trust { edition: 0, client, text, looked_at: Instant::now() });
        Ok(Self { certificate, key, current, authorities, trust })
    }

    /// A broker that does not trust its own certificate will hardly trust the others'.
    pub(crate) fn warn_unless_trusted(&self) {
        if !shoal_tls::trusts_own_chain(self.authorities.as_deref(), &self.certificate) {
            tracing::warn!(
                "the dashboard and /metrics/named cannot ask the brokers, since no authority that this broker knows has signed its certificate. {TRUST_ADVICE}"
            );
        }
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
        if trust.looked_at.elapsed() >= READ_AGAIN {
            trust.looked_at = Instant::now();
            let text = fs::read(self.authorities.as_ref().unwrap_or(&self.certificate)).ok();
            if text != trust.text
                && let Ok(client) = client_settings(self.authorities.as_deref(), &self.certificate)
            {
                (trust.edition, trust.client, trust.text) = (trust.edition + 1, Arc::new(client), text);
            }
        }
        (trust.edition, trust.client.clone())
    }
}

fn client_settings(authorities: Option<&Path>, chain: &Path) -> Result<ClientConfig, Error> {
    match authorities {
        Some(_) => shoal_tls::for_client(authorities, None),
        None => shoal_tls::for_own_cluster(chain),
    }
}

impl Served {
    fn read(certificate: &Path, key: &Path) -> Result<Self, Error> {
        let identity = Identity::read(certificate, key)?;
        let acceptor = Arc::new(shoal_tls::for_client_port(&identity, Callers::Anyone)).into();
        Ok(Self { acceptor, expires: identity.expires })
    }
}
