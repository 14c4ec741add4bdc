//! This broker's certificate, and those whom it believes. New connections use whatever the files last
//! held that made sense, so a renewal needs no restart and a half-written or expired one does no harm.

use std::fs;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, RwLock};
use std::time::{Duration, SystemTime};

use shoal_base::{Date, Timekeeper};
use shoal_tls::rustls::pki_types::UnixTime;
use shoal_tls::rustls::time_provider::TimeProvider;
use shoal_tls::rustls::{ClientConfig, ClientConnection, Connection, ServerConfig, ServerConnection};
use shoal_tls::{Authorities, Callers, Identity, Judge};

use crate::{Error, clock};

const LOOK_EVERY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
    /// Whose signature on a client's certificate counts.
    pub client_authorities: Option<PathBuf>,
    /// Whose signature every other broker's certificate must bear.
    pub peer_authorities: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Certificates {
    current: Arc<RwLock<Settings>>,
    date: Arc<AgreedDate>,
    /// A peer without TLS is turned away.
    pub demanded_of_peers: bool,
}

/// Clients' certificates go by the date on which the brokers agree, and not by one machine's clock.
#[derive(Default)]
struct AgreedDate(Mutex<Timekeeper>);

impl TimeProvider for AgreedDate {
    fn current_time(&self) -> Option<UnixTime> {
        let unix_ms = self.0.lock().expect("a panic ends the process").date_for_logins(clock::now());
        Some(UnixTime::since_unix_epoch(Duration::from_millis(unix_ms.max(0) as u64)))
    }
}

impl std::fmt::Debug for AgreedDate {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.current_time().fmt(f)
    }
}

struct Settings {
    judge_of_clients: Arc<Judge>,
    client_port: Arc<ServerConfig>,
    peer_port: Arc<ServerConfig>,
    dialling: Arc<ClientConfig>,
    expires: SystemTime,
}

impl Certificates {
    /// With `sasl`, a client may give a password instead of a certificate.
    pub fn watch(files: TlsFiles, sasl: bool) -> Result<Self, Error> {
        let mut loaded = files.fingerprint();
        let date = Arc::<AgreedDate>::default();
        let (current, its_date) = (Arc::new(RwLock::new(files.read(sasl, &date)?)), date.clone());
        let (shared, demanded_of_peers) = (Arc::downgrade(&current), files.peer_authorities.is_some());
        // A thread of its own, since the files may be on a disk that hangs.
        let watch = move || {
            let mut log_throttle = None;
            while let Some(current) = shared.upgrade() {
                std::thread::sleep(LOOK_EVERY);
                let latest = files.fingerprint();
                let expires = current.read().expect("a panic ends the process").expires;
                // Files that were refused are tried again, since time alone can make a certificate valid.
                if latest == loaded && SystemTime::now() <= expires {
                    log_throttle = None;
                    continue;
                }
                match files.read(sasl, &its_date).map_err(|why| why.to_string()) {
                    Ok(settings) => {
                        *current.write().expect("a panic ends the process") = settings;
                        (loaded, log_throttle) = (latest, None);
                        tracing::info!("reloaded the certificates");
                    }
                    Err(why) if log_throttle.as_ref() == Some(&why) => {}
                    Err(why) => {
                        tracing::warn!("keeping the old certificates: {why}");
                        log_throttle = Some(why);
                    }
                }
            }
        };
        std::thread::Builder::new().name("certificates".into()).spawn(watch).map_err(Error::System)?;
        Ok(Self { current, date, demanded_of_peers })
    }

    pub fn set_date(&self, date: Date) {
        self.date.0.lock().expect("a panic ends the process").set_date(date);
    }

    pub fn date(&self) -> UnixTime {
        self.date.current_time().expect("there is always a best guess")
    }

    /// It is another one whenever the files have been read again.
    pub fn judge_of_clients(&self) -> Arc<Judge> {
        self.with(|settings| settings.judge_of_clients.clone())
    }

    pub fn accept_client(&self) -> Connection {
        Self::accept(self.with(|settings| settings.client_port.clone()))
    }

    pub fn accept_peer(&self) -> Connection {
        Self::accept(self.with(|settings| settings.peer_port.clone()))
    }

    pub fn dial_peer(&self, at: IpAddr) -> Connection {
        let config = self.with(|settings| settings.dialling.clone());
        ClientConnection::new(config, at.into()).expect("the settings are ours").into()
    }

    fn accept(config: Arc<ServerConfig>) -> Connection {
        ServerConnection::new(config).expect("the settings are ours").into()
    }

    fn with<T>(&self, pick: impl FnOnce(&Settings) -> T) -> T {
        pick(&self.current.read().expect("a panic ends the process"))
    }
}

impl TlsFiles {
    fn read(&self, sasl: bool, date: &Arc<AgreedDate>) -> Result<Settings, shoal_tls::Error> {
        let identity = Identity::read(&self.certificate, &self.key)?;
        let of_clients = self.client_authorities.as_deref().map(Authorities::read).transpose()?;
        let of_peers = self.peer_authorities.as_deref().map(Authorities::read).transpose()?;
        let callers = match &of_clients {
            None => Callers::Anyone,
            Some(authorities) if sasl => Callers::MayShow(authorities),
            Some(authorities) => Callers::MustShow(authorities),
        };
        let mut client_port = shoal_tls::for_client_port(&identity, callers);
        client_port.time_provider = date.clone();
        let (dialling, peer_port) = shoal_tls::for_peers(&identity, of_peers.as_ref());
        Ok(Settings {
            judge_of_clients: Judge::of(callers).into(),
            client_port: client_port.into(),
            peer_port: peer_port.into(),
            dialling: dialling.into(),
            expires: identity.expires,
        })
    }

    /// Of the contents, since a swapped link or a restored file need not change any time.
    fn fingerprint(&self) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new();
        let authorities = self.client_authorities.iter().chain(&self.peer_authorities);
        for path in [&self.certificate, &self.key].into_iter().chain(authorities) {
            hasher.update(&fs::read(path).unwrap_or_default());
        }
        hasher.finalize()
    }
}
