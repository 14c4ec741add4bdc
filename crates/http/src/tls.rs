//! A broker that has a certificate serves HTTPS only, and uses TLS to ask the other brokers.

use std::cell::RefCell;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use shoal_tls::rustls::ClientConfig;
use shoal_tls::{Callers, Error, Identity};
use tokio_rustls::TlsAcceptor;

const READ_AGAIN: Duration = Duration::from_secs(10);

pub struct Tls {
    certificate: PathBuf,
    key: PathBuf,
    client: Arc<ClientConfig>,
    current: RefCell<(TlsAcceptor, Instant)>,
}

impl Tls {
    /// `authorities` signed the other brokers' certificates. Without them the system's are trusted, or
    /// where it has none, those in our own chain.
    pub fn read(certificate: PathBuf, key: PathBuf, authorities: Option<PathBuf>) -> Result<Self, Error> {
        let current = RefCell::new((acceptor(&certificate, &key)?, Instant::now()));
        let client = match &authorities {
            Some(file) => shoal_tls::for_client(Some(file), None)?,
            None => shoal_tls::for_client(None, None)
                .or_else(|_| shoal_tls::for_client(Some(&certificate), None))?,
        };
        Ok(Self { certificate, key, client: Arc::new(client), current })
    }

    /// Follows a renewed certificate, and keeps the last good one while the files are being replaced.
    pub(crate) fn acceptor(&self) -> TlsAcceptor {
        let mut current = self.current.borrow_mut();
        if current.1.elapsed() >= READ_AGAIN {
            *current = (acceptor(&self.certificate, &self.key).unwrap_or(current.0.clone()), Instant::now());
        }
        current.0.clone()
    }

    pub(crate) fn for_client(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }
}

fn acceptor(certificate: &Path, key: &Path) -> Result<TlsAcceptor, Error> {
    Ok(Arc::new(shoal_tls::for_client_port(&Identity::read(certificate, key)?, Callers::Anyone)).into())
}
