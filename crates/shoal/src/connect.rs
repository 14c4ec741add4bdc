//! The flags by which every command that is a client finds the cluster and gets in.

use std::env;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use shoal_auth::Password;
use shoal_client::{Config, Login, Mechanism, Security};
use shoal_tls::Identity;

/// Only from the environment, since anyone on the machine can read a command line.
const PASSWORD: &str = "SHOAL_PASSWORD";

#[derive(clap::Args)]
pub struct Connect {
    /// Any brokers of the cluster
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_BOOTSTRAP")]
    #[arg(value_name = "HOST:PORT,...", value_delimiter = ',', default_value = "127.0.0.1:9092")]
    bootstrap: Vec<String>,
    /// Use TLS, trusting the system's authorities
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_TLS")]
    tls: bool,
    /// Use TLS, trusting the authorities in this PEM file
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Use TLS, and show this certificate
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_CLIENT_CERT", value_name = "FILE")]
    client_cert: Option<PathBuf>,
    /// Its key, if that is not in the same file
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_CLIENT_KEY", value_name = "FILE")]
    #[arg(requires = "client_cert")]
    client_key: Option<PathBuf>,
    /// Log in as this user, with the password in SHOAL_PASSWORD
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_USER", value_name = "NAME")]
    user: Option<String>,
    /// SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN
    #[arg(long, global = true, help_heading = "Connection", env = "SHOAL_MECHANISM", value_name = "NAME")]
    #[arg(default_value = "SCRAM-SHA-256", value_parser = mechanism)]
    mechanism: Mechanism,
}

impl Connect {
    pub fn config(&self) -> Result<Config> {
        let identity = self.client_cert.as_deref().map(|certificate| {
            Identity::read(certificate, self.client_key.as_deref().unwrap_or(certificate))
        });
        let tls = self.tls || self.tls_ca.is_some() || identity.is_some();
        let identity = identity.transpose()?;
        let tls = tls.then(|| shoal_tls::for_client(self.tls_ca.as_deref(), identity)).transpose()?;
        let login = self.user.as_deref().map(|user| self.login(user, tls.is_some())).transpose()?;
        Ok(Config {
            security: Security { tls: tls.map(Arc::new), login },
            ..Config::new(self.bootstrap.clone())
        })
    }

    fn login(&self, user: &str, encrypted: bool) -> Result<Login> {
        ensure!(
            encrypted || self.mechanism != Mechanism::Plain,
            "PLAIN sends the password itself; add --tls"
        );
        let password =
            env::var_os(PASSWORD).with_context(|| format!("set {PASSWORD} to the password of {user}"))?;
        Ok(Login::new(self.mechanism, user, Password::new(password.as_encoded_bytes())))
    }
}

fn mechanism(name: &str) -> Result<Mechanism> {
    let named = |mechanism: &Mechanism| mechanism.name().eq_ignore_ascii_case(name);
    Mechanism::ALL.into_iter().find(named).context("use SCRAM-SHA-256, SCRAM-SHA-512 or PLAIN")
}
