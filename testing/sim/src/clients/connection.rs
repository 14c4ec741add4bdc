//! A client's connection to one broker, in Kafka's own bytes.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use kafka_protocol::messages::{RequestHeader, ResponseHeader};
use kafka_protocol::protocol::{Decodable, Encodable, HeaderVersion, Request};
use shoal_base::BrokerId;
use shoal_node::Tenant;

use crate::Sim;
use crate::world::Socket;

/// Either way, the connection is of no more use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lost {
    Closed,
    TimedOut,
}

pub struct Connection {
    pub broker: BrokerId,
    sim: Sim,
    socket: Socket,
    sent: i32,
    /// The correlation id and version of each request, oldest first.
    unanswered: VecDeque<(i32, i16)>,
}

impl Sim {
    /// A refusal shows when the first answer is awaited.
    pub fn connect(&self, broker: BrokerId) -> Connection {
        self.connect_as(broker, None)
    }

    pub(super) fn connect_as(&self, broker: BrokerId, flooder: Option<Tenant>) -> Connection {
        let socket = self.world().connect_client(broker, flooder);
        Connection { broker, sim: self.clone(), socket, sent: 0, unanswered: VecDeque::new() }
    }
}

impl Connection {
    pub fn send<R: Request>(&mut self, request: &R, version: i16) {
        self.sent += 1;
        let header = RequestHeader::default()
            .with_request_api_key(R::KEY)
            .with_request_api_version(version)
            .with_correlation_id(self.sent);
        let mut bytes = BytesMut::with_capacity(256);
        header.encode(&mut bytes, R::header_version(version)).expect("the header suits the version");
        request.encode(&mut bytes, version).expect("the request suits the version");
        self.unanswered.push_back((self.sent, version));
        self.sim.world().write(self.socket, bytes.freeze());
    }

    /// The answer to the oldest request, which was an `R`. It may be awaited again after a time-out.
    pub async fn receive<R: Request>(&mut self, timeout: Duration) -> Result<R::Response, Lost> {
        let (mut bytes, correlation, version) = self.receive_bytes(timeout).await?;
        let header = ResponseHeader::decode(&mut bytes, R::Response::header_version(version));
        assert_eq!(
            header.expect("answers have a header").correlation_id,
            correlation,
            "answers come in order"
        );
        Ok(R::Response::decode(&mut bytes, version).expect("answers follow the protocol"))
    }

    /// The same undecoded, with its request's correlation id and version.
    pub(super) async fn receive_bytes(&mut self, timeout: Duration) -> Result<(Bytes, i32, i16), Lost> {
        let (socket, task) = (self.socket, self.sim.running_task());
        let arrival =
            self.sim.wait_for(self.sim.now() + timeout, |world| world.read_answer(socket, task)).await;
        let bytes = arrival.ok_or(Lost::TimedOut)?.ok_or(Lost::Closed)?;
        let (correlation, version) = self.unanswered.pop_front().expect("an answer has a request");
        Ok((bytes, correlation, version))
    }

    pub async fn call<R: Request>(
        &mut self,
        request: &R,
        version: i16,
        timeout: Duration,
    ) -> Result<R::Response, Lost> {
        self.send(request, version);
        self.receive::<R>(timeout).await
    }

    /// Its socket is closed from now on. What is sent hereafter, and then the close, stand for what the network delivers late.
    pub fn give_up(&mut self) {
        self.sim.world().give_up(self.socket);
    }

    /// Whatever it has sent that has not arrived by now never will.
    pub fn abort(&mut self) {
        self.sim.world().abort(self.socket);
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.sim.world().close(self.socket);
        }
    }
}
