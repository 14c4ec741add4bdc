//! What the ends of streams mean: to a broker, links and clients; to a client, answers.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::BrokerId;
use shoal_base::failover::HANDSHAKE_TIMEOUT;
use shoal_node::{ConnectionId, DataInput, LinkId, Tenant};

use super::network::address_of;
use super::streams::Segment;
use super::{Event, Socket, TaskId, World};
use crate::secs;

const DIAL_TIMEOUT: Duration = secs(1);

pub enum Owner {
    NotYet,
    Gone,
    /// A broker that waits to hear whether it has a link.
    Dialler(SocketAddr),
    Link,
    /// A broker's end of a client's connection.
    Server,
    Client {
        answers: VecDeque<Bytes>,
        reader: Option<TaskId>,
        closed: bool,
        interest: Interest,
    },
}

/// A client can give up a connection whose requests and close the network has yet to deliver.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Interest {
    Waits,
    HasGivenUp,
    /// Bytes have come since, which its kernel does not acknowledge. Its resets are lost.
    HasMissedBytes,
}

impl Owner {
    pub fn is_open(&self) -> bool {
        !matches!(self, Self::NotYet | Self::Gone)
    }
}

impl World {
    pub fn connect_client(&mut self, to: BrokerId, flooder: Option<Tenant>) -> Socket {
        let owner = Owner::Client {
            answers: VecDeque::new(),
            reader: None,
            closed: false,
            interest: Interest::Waits,
        };
        let socket = self.open_stream(None, to, owner);
        self.streams.end(socket.other()).expect("it has just been opened").flooder = flooder;
        socket
    }

    /// `Some(None)` once the broker has closed the connection. On `None` the reader will be woken.
    pub fn read_answer(&mut self, socket: Socket, task: TaskId) -> Option<Option<Bytes>> {
        let Owner::Client { answers, reader, closed, .. } = &mut self.streams.end(socket)?.owner else {
            return None;
        };
        let outcome = answers.pop_front().map(Some).or(closed.then_some(None));
        *reader = outcome.is_none().then_some(task);
        outcome
    }

    /// The client closes its socket now, but what is written from here on stands for what it had sent before.
    pub fn give_up(&mut self, socket: Socket) {
        if let Some(Owner::Client { interest, .. }) = self.streams.end(socket).map(|end| &mut end.owner) {
            *interest = Interest::HasGivenUp;
        }
    }

    pub(super) fn open_link(&mut self, from: BrokerId, to: BrokerId, is_bulk: bool) {
        let socket = self.open_stream(Some(from), to, Owner::Dialler(address_of(to)));
        for end in [socket, socket.other()] {
            self.streams.end(end).expect("it has just been opened").is_bulk = is_bulk;
        }
        let patience = if self.setup.trips_to_connect == 0 { DIAL_TIMEOUT } else { HANDSHAKE_TIMEOUT };
        self.after(patience, Event::DialTimeout(socket));
    }

    pub(super) fn give_up_dialling(&mut self, socket: Socket) {
        if let Some(end) = self.streams.end(socket)
            && let (Some(host), &Owner::Dialler(address)) = (end.host, &end.owner)
        {
            let failure = dial_failure(address, end.is_bulk);
            self.lose_unsent(socket);
            self.close(socket);
            self.tell_data(host, failure);
        }
    }

    pub(super) fn receive_segment(&mut self, socket: Socket, from: Option<BrokerId>, segment: Segment) {
        let Some(end) = self.streams.end(socket) else { return };
        let link = LinkId(socket.number());
        let closes = matches!(segment, Segment::Close);
        let input = match (&mut end.owner, end.host, segment) {
            (Owner::Client { answers, reader, closed, interest }, _, segment) => {
                let has_bytes = matches!(segment, Segment::Data(_) | Segment::Probe { has_new_bytes: true });
                if has_bytes && *interest == Interest::HasGivenUp {
                    *interest = Interest::HasMissedBytes;
                }
                match segment {
                    Segment::Probe { .. } if *interest != Interest::HasMissedBytes => {
                        return self.send_segment(socket, Segment::Acknowledgement);
                    }
                    Segment::Data(answer) if !*closed => answers.push_back(answer),
                    _ => *closed |= closes,
                }
                return self.woken.extend(reader.take());
            }
            (Owner::NotYet, Some(host), Segment::Open) => return self.accept(socket, host, from),
            (Owner::NotYet | Owner::Gone, _, Segment::Close) => return self.abandon(socket),
            (Owner::NotYet | Owner::Gone, ..) => return self.send_segment(socket, Segment::Close),
            (&mut Owner::Dialler(address), _, Segment::Accepted) => {
                end.owner = Owner::Link;
                match end.is_bulk {
                    true => DataInput::BulkDialed(address, Some(link)),
                    false => DataInput::LinkUp { link, dialed: Some(address) },
                }
            }
            (&mut Owner::Dialler(address), _, Segment::Close) => dial_failure(address, end.is_bulk),
            (Owner::Link, _, Segment::Data(frame)) if end.is_bulk => DataInput::BulkFrame(frame),
            (Owner::Link, _, Segment::Data(frame)) => DataInput::LinkFrame(link, frame),
            (Owner::Link, _, Segment::Close) => DataInput::LinkDown(link),
            (Owner::Server, Some(host), Segment::Data(frame)) => {
                return self.receive_request(host, socket, Some(frame));
            }
            (Owner::Server, Some(host), Segment::Acknowledgement) => {
                return self.receive_acknowledgement(host, socket);
            }
            (Owner::Server, Some(host), Segment::Close) => {
                self.abandon(socket);
                return self.receive_request(host, socket, None);
            }
            _ => return,
        };
        let host = end.host.expect("only a broker's end gets here");
        if closes {
            self.abandon(socket);
        }
        self.tell_data(host, input);
    }

    fn accept(&mut self, socket: Socket, host: BrokerId, from: Option<BrokerId>) {
        let (owner, input) = match (self.process(host), from) {
            // The kernel takes the connection, but the handshake needs the process.
            (Some(process), Some(_)) if process.control_thread.paused && self.setup.trips_to_connect == 0 => {
                return;
            }
            (Some(_), Some(_)) => {
                self.send_segment(socket, Segment::Accepted);
                if let Some(end) = self.streams.end(socket).filter(|end| end.is_bulk) {
                    end.owner = Owner::Link;
                    return;
                }
                (Owner::Link, DataInput::LinkUp { link: LinkId(socket.number()), dialed: None })
            }
            (Some(process), None) if process.serving => {
                let flooder = self.streams.end(socket).and_then(|end| end.flooder.take());
                let origin = self.admit_client(host, socket, flooder);
                (Owner::Server, DataInput::ClientConnected(ConnectionId(socket.number()), origin))
            }
            _ => {
                self.send_segment(socket, Segment::Close);
                return self.abandon(socket);
            }
        };
        self.streams.end(socket).expect("it has just received").owner = owner;
        self.tell_data(host, input);
    }
}

pub(super) fn dial_failure(address: SocketAddr, is_bulk: bool) -> DataInput {
    if is_bulk { DataInput::BulkDialed(address, None) } else { DataInput::DialFailed(address) }
}
