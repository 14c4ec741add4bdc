//! How a connection is protected, and who it says it is.

use std::collections::HashMap;
use std::io;
use std::num::NonZero;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use kafka_protocol::messages::{SaslAuthenticateRequest, SaslHandshakeRequest};
use shoal_auth::scram::Opening;
use shoal_auth::{Entropy, Hash, Nonces, Password, plain};
use shoal_tls::rustls::ClientConfig;
use shoal_tls::rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use crate::{Connection, Error, Result, check};

pub(crate) trait Socket: AsyncRead + AsyncWrite + Send + Sync + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Sync + Unpin> Socket for T {}

/// The default is neither.
#[derive(Clone, Debug, Default)]
pub struct Security {
    pub tls: Option<Arc<ClientConfig>>,
    pub login: Option<Login>,
}

impl Security {
    pub(crate) async fn protect(&self, socket: TcpStream, address: &str) -> Result<Box<dyn Socket>> {
        let Some(config) = &self.tls else { return Ok(Box::new(socket)) };
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(|why| Error::Tls(io::Error::other(why)))?;
        Ok(Box::new(TlsConnector::from(config.clone()).connect(name, socket).await.map_err(Error::broken)?))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mechanism {
    Scram(Hash),
    Plain,
}

impl Mechanism {
    pub const ALL: [Self; 3] = [Self::Scram(Hash::Sha256), Self::Scram(Hash::Sha512), Self::Plain];

    pub fn name(self) -> &'static str {
        match self {
            Self::Scram(hash) => hash.mechanism(),
            Self::Plain => plain::MECHANISM,
        }
    }
}

#[derive(Clone)]
pub struct Login {
    mechanism: Mechanism,
    user: String,
    password: Password,
    /// By salt and iterations, so that a thousand connections do the slow part once.
    stretched: Arc<Mutex<HashMap<Stretching, Vec<u8>>>>,
}

type Stretching = (Vec<u8>, NonZero<u32>);

impl Login {
    pub fn new(mechanism: Mechanism, user: impl Into<String>, password: Password) -> Self {
        Self { mechanism, user: user.into(), password, stretched: Arc::default() }
    }

    pub fn user(&self) -> &str {
        &self.user
    }

    pub(crate) async fn perform(&self, connection: &mut Connection) -> Result<()> {
        let handshake = SaslHandshakeRequest::default().with_mechanism(self.mechanism.name().into());
        let response = connection.call(&handshake).await?;
        let offered: Vec<_> = response.mechanisms.iter().map(|name| name.as_str()).collect();
        let hint = match &offered[..] {
            [] => "the broker takes no passwords".to_owned(),
            names => format!("the broker takes only {} here", names.join(" and ")),
        };
        check(response.error_code, Some(&hint))?;

        let Mechanism::Scram(hash) = self.mechanism else {
            return exchange(connection, plain::write(&self.user, &self.password)).await.map(drop);
        };
        let mut entropy = Entropy([0; 32]);
        getrandom::fill(&mut entropy.0).expect("the system supplies randomness");
        let opening = Opening::new(&self.user, Nonces::new(&entropy).draw());
        let challenge = exchange(connection, opening.write()).await?;
        let (proof, signature) = opening.prove(hash, &challenge, |salt, iterations| {
            let mut known = self.stretched.lock().unwrap();
            let entry = known.entry((salt.into(), iterations));
            entry.or_insert_with(|| hash.stretch(&self.password, salt, iterations)).clone()
        })?;
        Ok(signature.check(&exchange(connection, proof).await?)?)
    }
}

impl std::fmt::Debug for Login {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "Login({} by {})", self.user, self.mechanism.name())
    }
}

async fn exchange(connection: &mut Connection, message: impl Into<Bytes>) -> Result<Bytes> {
    let response =
        connection.call(&SaslAuthenticateRequest::default().with_auth_bytes(message.into())).await?;
    check(response.error_code, response.error_message.as_deref()).map(|()| response.auth_bytes)
}
