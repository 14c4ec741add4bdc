//! What the ends of streams mean: to a broker, links and clients; to a client, answers.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Frame, Moment, earliest};
use shoal_node::{AccountId, ConnectionId, DataInput, LinkId, Request};

use super::network::address_of;
use super::streams::Segment;
use super::{Event, Socket, TaskId, World};
use crate::secs;

const DIAL_TIMEOUT: Duration = secs(1);
/// Clients are spread over this many accounts.
const ACCOUNTS: usize = 2;

pub enum Owner {
    NotYet,
    Gone,
    /// A broker that waits to hear whether it has a link.
    Dialler(SocketAddr),
    Link,
    Server(Served),
    Client {
        answers: VecDeque<Bytes>,
        reader: Option<TaskId>,
        closed: bool,
    },
}

/// A broker's end of a client's connection. As in the real server, only produce requests overlap.
#[derive(Default)]
pub struct Served {
    unread: VecDeque<Request>,
    /// When each request was passed on, and whether it is a produce request.
    unanswered: VecDeque<(Duration, bool)>,
}

impl Owner {
    pub fn is_open(&self) -> bool {
        !matches!(self, Self::NotYet | Self::Gone)
    }

    pub fn oldest_unanswered_write(&self) -> Option<Duration> {
        let Self::Server(served) = self else { return None };
        served.unanswered.front().filter(|(_, is_write)| *is_write).map(|&(since, _)| since)
    }
}

impl World {
    pub fn connect_client(&mut self, to: BrokerId) -> Socket {
        self.open_stream(None, to, Owner::Client { answers: VecDeque::new(), reader: None, closed: false })
    }

    /// `Some(None)` once the broker has closed the connection. On `None` the reader will be woken.
    pub fn read_answer(&mut self, socket: Socket, task: TaskId) -> Option<Option<Bytes>> {
        let Owner::Client { answers, reader, closed } = &mut self.streams.end(socket)?.owner else {
            return None;
        };
        let outcome = answers.pop_front().map(Some).or(closed.then_some(None));
        *reader = outcome.is_none().then_some(task);
        outcome
    }

    pub(super) fn dial(&mut self, from: BrokerId, to: BrokerId) {
        let socket = self.open_stream(Some(from), to, Owner::Dialler(address_of(to)));
        self.after(DIAL_TIMEOUT, Event::DialTimeout(socket));
    }

    pub(super) fn give_up_dialling(&mut self, socket: Socket) {
        if let Some(end) = self.streams.end(socket)
            && let (Some(host), &Owner::Dialler(address)) = (end.host, &end.owner)
        {
            self.lose_unsent(socket);
            self.close(socket);
            self.tell_data(host, DataInput::DialFailed(address));
        }
    }

    pub(super) fn receive_segment(&mut self, socket: Socket, from: Option<BrokerId>, segment: Segment) {
        let Some(end) = self.streams.end(socket) else { return };
        let (link, connection) = (LinkId(socket.number()), ConnectionId(socket.number()));
        let closes = matches!(segment, Segment::Close);
        let input = match (&mut end.owner, end.host, segment) {
            (Owner::Client { answers, reader, closed }, _, segment) => {
                match segment {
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
                DataInput::LinkUp { link, dialed: Some(address) }
            }
            (&mut Owner::Dialler(address), _, Segment::Close) => DataInput::DialFailed(address),
            (Owner::Link, _, Segment::Data(frame)) => DataInput::LinkFrame(link, frame),
            (Owner::Link, _, Segment::Close) => DataInput::LinkDown(link),
            (Owner::Server(served), _, Segment::Data(frame)) => {
                served.unread.push_back(Request::parse(frame).expect("our clients speak the protocol"));
                return self.pass_requests(socket);
            }
            (Owner::Server(_), _, Segment::Close) => DataInput::ClientGone(connection),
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
            (Some(process), Some(_)) if process.control_thread.paused => return,
            (Some(_), Some(_)) => {
                self.send_segment(socket, Segment::Accepted);
                (Owner::Link, DataInput::LinkUp { link: LinkId(socket.number()), dialed: None })
            }
            (Some(process), None) if process.serving => {
                let client = SocketAddr::from(([10, 1, 0, 1], socket.stream as u16));
                (
                    Owner::Server(Served::default()),
                    DataInput::ClientConnected(ConnectionId(socket.number()), client.into()),
                )
            }
            _ => {
                self.send_segment(socket, Segment::Close);
                return self.abandon(socket);
            }
        };
        self.streams.end(socket).expect("it has just received").owner = owner;
        self.tell_data(host, input);
    }

    pub(super) fn reply(&mut self, host: BrokerId, id: ConnectionId, frame: Frame) {
        let (socket, now) = (Socket::numbered(id.0), self.machine(host).clock.read(self.now).at);
        self.process_mut(host).into_iter().for_each(|process| process.admission.handle_reply(now, id));
        let Some(Owner::Server(served)) = self.streams.end(socket).map(|end| &mut end.owner) else { return };
        served.unanswered.pop_front().expect("a reply answers a request");
        if !frame.is_empty() {
            self.write(socket, frame.to_bytes());
        }
        self.pass_requests(socket);
    }

    pub(super) fn mute(&mut self, host: BrokerId, id: ConnectionId, until: Moment) {
        self.process_mut(host).into_iter().for_each(|process| _ = process.muted.insert((until, id)));
    }

    pub(super) fn dismiss(&mut self, host: BrokerId, id: ConnectionId) {
        self.process_mut(host).into_iter().for_each(|process| process.admission.handle_gone(id));
        self.close(Socket::numbered(id.0));
    }

    /// Ends the pauses that are over, and calls producers from the line. Returns when to do so again.
    pub(super) fn serve_those_who_wait(&mut self, host: BrokerId, now: Moment) -> Option<Moment> {
        self.process_mut(host)?.admission.begin_turn(now);
        while let Some(&(until, id)) = self.process(host)?.muted.first()
            && until <= now
        {
            self.process_mut(host)?.muted.pop_first();
            self.pass_requests(Socket::numbered(id.0));
        }
        while let Some(id) = self.process_mut(host)?.admission.call_next() {
            self.pass_requests(Socket::numbered(id.0));
        }
        let process = self.process(host)?;
        earliest([process.muted.first().map(|&(until, _)| until), process.admission.deadline()])
    }

    fn pass_requests(&mut self, socket: Socket) {
        let id = ConnectionId(socket.number());
        while let Some(end) = self.streams.end(socket)
            && let (Some(host), Owner::Server(served)) = (end.host, &mut end.owner)
            && let machine = &mut self.machines[host.0 as usize]
            && let Some(process) = &mut machine.process
            && process.muted.iter().all(|&(_, muted)| muted != id)
        {
            let now = machine.clock.read(self.now).at;
            let last_was_write = served.unanswered.back().map(|&(_, is_write)| is_write);
            let account = AccountId(socket.stream as usize % ACCOUNTS);
            let may_pass = |request: &mut Request| match request.pipelines() {
                true => {
                    last_was_write != Some(false)
                        && process.admission.offer(now, id, account, request.memory())
                }
                false => last_was_write.is_none(),
            };
            let Some(request) = served.unread.pop_front_if(may_pass) else { return };
            served.unanswered.push_back((self.now, request.pipelines()));
            self.tell_data(host, DataInput::ClientRequest(id, request));
        }
    }
}
