//! Keeps an OIDC provider's public keys up to date, on a thread of its own. While the provider is away, the last ones stay.

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;
use std::{fs, thread};

use shoal_auth::oauth::Provider;
use ureq::Agent;
use ureq::http::Uri;
use ureq::tls::{RootCerts, TlsConfig};

/// Any stranger can name an unknown key, so the provider is asked no more often than this.
const PAUSE: Duration = Duration::from_secs(2);
/// A key that the provider has withdrawn works for five more minutes at most.
const PAUSES_BETWEEN_FETCHES: usize = 150;
const FETCH_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct OAuth {
    pub provider: Arc<Provider>,
    /// A URL or a file. Otherwise the issuer is asked where its keys are.
    pub keys: Option<String>,
}

impl OAuth {
    /// A provider that is away must not keep brokers from starting, but a mistake in the flags should.
    pub(crate) fn watch(self) -> Result<(), crate::Error> {
        let checked = match self.file() {
            Some(_) => self.fetch(),
            None => check_url(self.source()),
        };
        checked.map_err(|why| crate::Error::OAuth(self.log_throttle(&*why)))?;
        let work = move || {
            let mut last_complaint = None;
            loop {
                let log_throttle = self.fetch().err().map(|why| self.log_throttle(&*why));
                match &log_throttle {
                    _ if log_throttle == last_complaint => {}
                    Some(log_throttle) => tracing::warn!("{log_throttle}"),
                    None => tracing::info!("the keys for tokens have come from {}", self.source()),
                }
                last_complaint = log_throttle;
                (0..PAUSES_BETWEEN_FETCHES).find(|_| {
                    thread::sleep(PAUSE);
                    self.provider.take_miss() || last_complaint.is_some()
                });
            }
        };
        thread::Builder::new().name("oauth-keys".into()).spawn(work).map(drop).map_err(crate::Error::System)
    }

    fn source(&self) -> &str {
        self.keys.as_deref().unwrap_or(&self.provider.issuer)
    }

    fn file(&self) -> Option<&str> {
        self.keys.as_deref().filter(|keys| !keys.contains("://"))
    }

    fn log_throttle(&self, why: &dyn Error) -> String {
        format!("cannot get the keys for tokens from {} ({why})", self.source())
    }

    fn fetch(&self) -> Result<(), Box<dyn Error>> {
        let json = match (self.file(), &self.keys) {
            (Some(file), _) => fs::read(file)?,
            (None, Some(url)) => get(url)?,
            (None, None) => {
                let about = get(&format!(
                    "{}/.well-known/openid-configuration",
                    self.source().trim_end_matches('/')
                ))?;
                let about: serde_json::Value = serde_json::from_slice(&about)?;
                get(about["jwks_uri"].as_str().ok_or("it names no jwks_uri; give --oauth-keys")?)?
            }
        };
        Ok(self.provider.set_keys(&json)?)
    }
}

/// Whoever could change the keys on their way could log in as anyone.
fn check_url(url: &str) -> Result<(), Box<dyn Error>> {
    let url: Uri = url.parse()?;
    match (url.scheme_str(), url.host()) {
        (Some("https"), _) | (Some("http"), Some("localhost" | "127.0.0.1" | "[::1]")) => Ok(()),
        _ => Err(format!("{url} is no https:// address").into()),
    }
}

fn get(url: &str) -> Result<Vec<u8>, Box<dyn Error>> {
    check_url(url)?;
    let tls = TlsConfig::builder().root_certs(RootCerts::PlatformVerifier);
    let tls = tls.unversioned_rustls_crypto_provider(shoal_tls::provider()).build();
    let config = Agent::config_builder().tls_config(tls).timeout_global(Some(FETCH_TIMEOUT));
    // That holds for redirections too.
    let config = config.https_only(!url.to_ascii_lowercase().starts_with("http:"));
    Ok(config.build().new_agent().get(url).call()?.body_mut().read_to_vec()?)
}
