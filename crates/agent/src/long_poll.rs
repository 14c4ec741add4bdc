//! Asks one broker for the roster, over a connection that is kept.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::{Request, header};
use hyper_util::rt::TokioIo;
use shoal_metadata::Endpoint;
use shoal_status::Roster;
use shoal_tls::rustls::ClientConfig;
use shoal_tls::rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::task::spawn_local;
use tokio_rustls::TlsConnector;

use crate::decide::Ask;

/// A thousand brokers with one listener each take about 200 KB.
const MAX_ANSWER_BYTES: usize = 16 << 20;

pub type Connection = SendRequest<Empty<Bytes>>;

/// Whose certificates the agent believes.
pub struct Trust {
    file: Option<PathBuf>,
    at_start: Arc<ClientConfig>,
}

impl Trust {
    /// The authorities in `file`, or else the system's.
    pub fn read(file: Option<PathBuf>) -> Result<Self> {
        Ok(Self { at_start: Arc::new(shoal_tls::for_client(file.as_deref(), None)?), file })
    }

    /// The file is read for each connection, so that authorities can be replaced without a restart.
    fn current(&self) -> Result<Arc<ClientConfig>> {
        match &self.file {
            Some(file) => Ok(Arc::new(shoal_tls::for_client(Some(file), None)?)),
            None => Ok(self.at_start.clone()),
        }
    }
}

/// Gives the connection back only if all went well.
pub async fn ask(ask: &Ask, kept: Option<Connection>, trust: Option<&Trust>) -> Result<(Roster, Connection)> {
    let mut connection = match kept {
        Some(connection) => connection,
        None => connect(&ask.source, trust).await?,
    };
    let known = ask.known.map(|digest| format!("&known={digest}")).unwrap_or_default();
    let request = Request::get(format!("{}?wait_ms={}{known}", Roster::PATH, ask.wait.as_millis()))
        .header(header::HOST, ask.source.to_string())
        .body(Empty::new())?;
    connection.ready().await?;
    let response = connection.send_request(request).await.context(match (trust, ask.known) {
        (None, None) => "no HTTP answer (if the brokers have TLS, give the agent --tls or --tls-ca)",
        _ => "no HTTP answer",
    })?;
    let status = response.status();
    let body = Limited::new(response.into_body(), MAX_ANSWER_BYTES).collect().await;
    let body = body.map_err(anyhow::Error::from_boxed)?.to_bytes();
    ensure!(!status.is_client_error(), "{status} (the agent needs brokers of 0.5.0 or later)");
    ensure!(
        status.is_success(),
        "{status}: {}",
        String::from_utf8_lossy(&body[..body.len().min(200)]).trim()
    );
    Ok((serde_json::from_slice(&body).context("its answer is no roster")?, connection))
}

async fn connect(source: &Endpoint, trust: Option<&Trust>) -> Result<Connection> {
    let socket = TcpStream::connect((source.host.as_str(), source.port)).await?;
    socket.set_nodelay(true)?;
    let Some(trust) = trust else { return greet(socket).await };
    let name = ServerName::try_from(source.host.clone())?;
    greet(TlsConnector::from(trust.current()?).connect(name, socket).await.context("TLS")?).await
}

/// The connection's task ends when the [`Connection`] and its request are dropped.
async fn greet(socket: impl AsyncRead + AsyncWrite + Unpin + 'static) -> Result<Connection> {
    let (connection, task) = http1::handshake(TokioIo::new(socket)).await?;
    spawn_local(task);
    Ok(connection)
}
