//! One socket to one broker. Requests are queued without waiting, and answered in the order sent.
//!
//! A connection has no task and only small buffers, so that one process can hold a hundred thousand.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use anyhow::anyhow;
use bytes::{Buf, BufMut, Bytes, BytesMut};
use kafka_protocol::messages::{ApiKey, ApiVersionsRequest, RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request, StrBytes, VersionRange};
use tokio::io::{AsyncReadExt, AsyncWrite};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::security::Socket;
use crate::{Config, Error, Result, check};

const CLIENT_ID: StrBytes = StrBytes::from_static_str("shoal");
const SIZE_PREFIX: usize = 4;
const MAX_RESPONSE_BYTES: usize = 256 << 20;
const LEAST_READ_BYTES: usize = 256;

pub struct Connection {
    socket: Box<dyn Socket>,
    /// What the broker speaks, by API key.
    versions: Vec<(i16, VersionRange)>,
    unsent: BytesMut,
    unread: BytesMut,
    /// Oldest first.
    unanswered: VecDeque<Sent>,
    next_correlation_id: i32,
}

struct Sent {
    correlation_id: i32,
    key: i16,
    version: i16,
}

impl Connection {
    /// Connects, learns which versions the broker speaks, and logs in.
    pub async fn open(address: &str, config: &Config) -> Result<Self> {
        Self::open_knowing(address, config, Vec::new()).await
    }

    /// Asks for the broker's versions only if given none.
    pub(crate) async fn open_knowing(
        address: &str,
        config: &Config,
        versions: Vec<(i16, VersionRange)>,
    ) -> Result<Self> {
        let socket = connect(address, config)
            .await
            .map_err(|cause| Error::Unreachable { address: address.to_owned(), cause })?;
        timeout(config.request_timeout, Self::greet(socket, address, config, versions))
            .await
            .map_err(|_| Error::TimedOut)?
    }

    async fn greet(
        socket: TcpStream,
        address: &str,
        config: &Config,
        versions: Vec<(i16, VersionRange)>,
    ) -> Result<Self> {
        let mut connection = Self {
            socket: config.security.protect(socket, address).await?,
            versions,
            unsent: BytesMut::new(),
            unread: BytesMut::new(),
            unanswered: VecDeque::new(),
            next_correlation_id: 0,
        };
        if connection.versions.is_empty() {
            connection.negotiate().await?;
        }
        if let Some(login) = &config.security.login {
            login.perform(&mut connection).await?;
        }
        Ok(connection)
    }

    async fn negotiate(&mut self) -> Result<()> {
        // Every broker answers version 0, and it tells all that we need.
        self.send_as(&ApiVersionsRequest::default(), 0)?;
        let response = self.receive::<ApiVersionsRequest>().await?;
        check(response.error_code, None)?;
        // A broker of Kafka on ZooKeeper lists Envelope, and hangs up on a client that sends one. Only such a broker takes LeaderAndIsr.
        const LEADER_AND_ISR: i16 = 4;
        let has_zookeeper = response.api_keys.iter().any(|api| api.api_key == LEADER_AND_ISR);
        let apis =
            response.api_keys.iter().filter(|api| !has_zookeeper || api.api_key != ApiKey::Envelope as i16);
        self.versions = apis
            .map(|api| (api.api_key, VersionRange { min: api.min_version, max: api.max_version }))
            .collect();
        Ok(())
    }

    /// The newest version of `R` that both ends speak.
    fn version<R: Request>(&self) -> Result<i16> {
        let theirs = self.versions.iter().find(|(key, _)| *key == R::KEY);
        let shared = theirs.map(|(_, range)| range.intersect(&R::VERSIONS));
        let newest = shared.filter(|range| !range.is_empty()).ok_or(Error::Unsupported(R::KEY))?.max;
        // Later versions of these two know topics only by their ids.
        let names_topics = [ApiKey::OffsetCommit as i16, ApiKey::OffsetFetch as i16].contains(&R::KEY);
        Ok(if names_topics { newest.min(9) } else { newest })
    }

    /// Queues a request. It goes out while [`Self::receive`] waits. After any error, drop the connection.
    pub fn send<R: Request>(&mut self, request: &R) -> Result<()> {
        self.send_as(request, self.version::<R>()?)
    }

    pub fn send_as<R: Request>(&mut self, request: &R, version: i16) -> Result<()> {
        let correlation_id = self.next_correlation_id;
        self.next_correlation_id = correlation_id.wrapping_add(1);
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(correlation_id)
            .with_client_id(Some(CLIENT_ID));

        let start = self.unsent.len();
        self.unsent.put_u32(0);
        header.encode(&mut self.unsent, R::header_version(version)).map_err(Error::Protocol)?;
        request.encode(&mut self.unsent, version).map_err(Error::Protocol)?;
        let (prefix, body) = self.unsent[start..].split_at_mut(SIZE_PREFIX);
        prefix.copy_from_slice(&(body.len() as u32).to_be_bytes());
        self.unanswered.push_back(Sent { correlation_id, key: R::KEY, version });
        Ok(())
    }

    /// The answer to the oldest request, which must be an `R`. Safe to cancel.
    ///
    /// With no request outstanding it waits until the broker closes the connection.
    pub async fn receive<R: Request>(&mut self) -> Result<R::Response> {
        let mut frame = poll_fn(|context| self.poll_frame(context)).await?;
        let sent =
            self.unanswered.pop_front().ok_or_else(|| Error::Protocol(anyhow!("nothing was asked")))?;
        assert_eq!(sent.key, R::KEY, "answers come in the order of their requests");
        let header = ResponseHeader::decode(&mut frame, R::Response::header_version(sent.version))
            .map_err(Error::Protocol)?;
        if header.correlation_id != sent.correlation_id {
            return Err(Error::missing("its request's correlation id"));
        }
        R::Response::decode(&mut frame, sent.version).map_err(Error::Protocol)
    }

    pub async fn call<R: Request>(&mut self, request: &R) -> Result<R::Response> {
        self.send(request)?;
        self.receive::<R>().await
    }

    /// Reads while it writes: a broker may stop reading until its answers have been taken.
    fn poll_frame(&mut self, context: &mut Context) -> Poll<Result<Bytes>> {
        while !self.unsent.is_empty()
            && let Poll::Ready(written) = Pin::new(&mut self.socket).poll_write(context, &self.unsent)
        {
            self.unsent.advance(written.map_err(Error::Disconnected)?);
        }
        // TLS takes more than the socket does. Whatever goes wrong here shows in the read.
        _ = Pin::new(&mut self.socket).poll_flush(context);
        loop {
            let size = self.unread.first_chunk().map_or(0, |prefix| u32::from_be_bytes(*prefix) as usize);
            if size > MAX_RESPONSE_BYTES {
                return Poll::Ready(Err(Error::Protocol(anyhow!("an answer claims {size} bytes"))));
            }
            let lacking = (SIZE_PREFIX + size).saturating_sub(self.unread.len());
            if lacking == 0 {
                self.unread.advance(SIZE_PREFIX);
                return Poll::Ready(Ok(self.unread.split_to(size).freeze()));
            }
            // With room to spare a read comes up short, which tells the runtime not to try another.
            self.unread.reserve(lacking + LEAST_READ_BYTES);
            let read = ready!(pin!(self.socket.read_buf(&mut self.unread)).poll(context));
            if read.map_err(Error::broken)? == 0 {
                return Poll::Ready(Err(Error::Disconnected(io::ErrorKind::UnexpectedEof.into())));
            }
        }
    }
}

async fn connect(address: &str, config: &Config) -> io::Result<TcpStream> {
    let socket = timeout(config.connect_timeout, TcpStream::connect(address)).await??;
    socket.set_nodelay(true)?;
    Ok(socket)
}
