//! The HTTP client under the clouds' libraries. It fails a request that makes no progress, and an answer that does not fit its request.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse,
    HttpResponseBody, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::{Certificate, NoProxy, Proxy};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::azure_batch;

/// A request fails once no byte of it or of its answer has moved for this long. A full socket buffer drains within it at
/// the slowest rate that a call allows.
const STALL_TIMEOUT: Duration = Duration::from_secs(25);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// A body goes to the socket in pieces of this size, and each piece that is taken counts as progress.
const PIECE_BYTES: usize = 256 << 10;

/// `object_store`'s own connector hides how far a body has been sent.
#[derive(Debug)]
pub struct Connector;

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let built = client(options).map(|client| HttpClient::new(Transport(client)));
        built.map_err(|error| object_store::Error::Generic { store: "HTTP", source: error.into() })
    }
}

fn client(options: &ClientOptions) -> reqwest::Result<reqwest::Client> {
    let value = |key| options.get_config_value(&key);
    let is_on =
        |key| value(key).is_some_and(|it| ["1", "true", "on", "yes", "y"].contains(&&*it.to_lowercase()));
    let mut builder = reqwest::Client::builder()
        .user_agent(concat!("shoal/", env!("CARGO_PKG_VERSION")))
        .connect_timeout(CONNECT_TIMEOUT)
        .http1_only()
        .https_only(!is_on(ClientConfigKey::AllowHttp))
        .danger_accept_invalid_certs(is_on(ClientConfigKey::AllowInvalidCertificates));
    if let Some(url) = value(ClientConfigKey::ProxyUrl) {
        let excluded = value(ClientConfigKey::ProxyExcludes).and_then(|it| NoProxy::from_string(&it));
        builder = builder.proxy(Proxy::all(url)?.no_proxy(excluded));
    }
    let authority = value(ClientConfigKey::ProxyCaCertificate).map(|it| Certificate::from_pem(it.as_bytes()));
    match is_on(ClientConfigKey::NoSystemCertificates) {
        true => builder.tls_certs_only(authority.transpose()?).build(),
        false => builder.tls_certs_merge(authority.transpose()?).build(),
    }
}

#[derive(Debug)]
struct Transport(reqwest::Client);

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let deletions = azure_batch::deletions_in(&request);
        let response = self.send(request).await?;
        match deletions.filter(|_| response.status().is_success()) {
            Some(deletions) => azure_batch::checked(response, deletions).await,
            None => Ok(response),
        }
    }
}

impl Transport {
    async fn send(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let progress = Arc::new(Notify::new());
        let request = request.map(|body| match body.content_length() > PIECE_BYTES {
            true => reqwest::Body::wrap(StreamBody::new(in_pieces(body, progress.clone()))),
            false => reqwest::Body::wrap(body),
        });
        let mut answer = std::pin::pin!(self.0.execute(request.try_into().map_err(failed)?));
        let response = loop {
            tokio::select! {
                response = &mut answer => break response.map_err(failed)?,
                moved = timeout(STALL_TIMEOUT, progress.notified()) => moved.map_err(|_| stalled())?,
            }
        };
        let watched = |body: reqwest::Body| {
            stream::try_unfold(body, async |mut body| {
                let frame = timeout(STALL_TIMEOUT, body.frame()).await.map_err(|_| stalled())?;
                Ok(frame.transpose().map_err(failed)?.map(|frame| (frame, body)))
            })
        };
        Ok(hyper::Response::from(response).map(|body| HttpResponseBody::new(StreamBody::new(watched(body)))))
    }
}

fn in_pieces(
    body: HttpRequestBody,
    progress: Arc<Notify>,
) -> impl Stream<Item = Result<Frame<Bytes>, HttpError>> {
    let pieces = body.into_data_stream().map_ok(|mut bytes| {
        let next = move || (!bytes.is_empty()).then(|| bytes.split_to(bytes.len().min(PIECE_BYTES)));
        stream::iter(std::iter::from_fn(next)).map(Frame::data).map(Ok)
    });
    pieces.try_flatten().inspect(move |_| progress.notify_one())
}

/// The library tries these kinds again, which is safe since every call of a bucket may be repeated.
fn failed(error: reqwest::Error) -> HttpError {
    let kind = match () {
        _ if error.is_builder() => HttpErrorKind::InvalidRequest,
        _ if error.is_connect() => HttpErrorKind::Connect,
        _ => HttpErrorKind::Request,
    };
    HttpError::new(kind, error.without_url())
}

fn stalled() -> HttpError {
    let why = format!("no progress in {} s", STALL_TIMEOUT.as_secs());
    HttpError::new(HttpErrorKind::Timeout, io::Error::new(io::ErrorKind::TimedOut, why))
}
