//! Clients' connections. Requests finish in any order, and their replies leave in the order asked.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use rustc_hash::FxHashMap;
use shoal_base::{Frame, Shard};
use shoal_wire::{Encodable, Header, Writer};

use crate::data::Gaps;
use crate::security::{Rights, is_for_strangers};
use crate::shards::Outbox;
use crate::{Output, Request};

/// Chosen by the driver, and never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ConnectionId(pub u64);

impl ConnectionId {
    const SHARD_SHIFT: u32 = 48;

    /// A shard's driver counts up from here, so that an id tells where its connection lives.
    pub fn first_on(shard: Shard) -> Self {
        Self(u64::from(shard.index) << Self::SHARD_SHIFT)
    }

    pub(crate) fn home(self) -> u8 {
        (self.0 >> Self::SHARD_SHIFT) as u8
    }
}

/// What the transport knows of a client.
#[derive(Clone, Debug)]
pub struct Origin {
    pub address: SocketAddr,
    pub encrypted: bool,
    /// The subject of the certificate that it showed, which has been checked.
    pub certificate: Option<String>,
}

impl From<SocketAddr> for Origin {
    fn from(address: SocketAddr) -> Self {
        Self { address, encrypted: false, certificate: None }
    }
}

/// The duty to answer one request. It cannot be copied, so no request is answered twice.
#[must_use]
pub(crate) struct Responder {
    pub connection: ConnectionId,
    pub header: Header,
    pub rights: Rights,
    pub host: IpAddr,
    /// The request's [`Request::memory`].
    pub memory: usize,
    /// How many requests came before it on its connection.
    turn: u64,
}

/// All that is known of a client because of its connection.
struct Connection {
    origin: Origin,
    /// `None` while it is a stranger.
    rights: Option<Rights>,
    has_logged_in: bool,
    gaps: Gaps,
    answered: u64,
    /// A place for each unanswered request. The first is never filled: its reply leaves at once.
    replies: VecDeque<Option<Frame>>,
}

pub(crate) struct Connections {
    pub shard: Shard,
    pub outbox: Outbox,
    open: FxHashMap<ConnectionId, Connection>,
    outputs: Vec<Output>,
    /// Sent in answer to fetches, and not yet metered.
    pub fetched_bytes: u64,
}

impl Connections {
    pub fn new(shard: Shard) -> Self {
        let (outbox, open, outputs) = Default::default();
        Self { shard, outbox, open, outputs, fetched_bytes: 0 }
    }

    pub fn open(&mut self, id: ConnectionId, origin: Origin, rights: Option<Rights>) {
        let (gaps, replies) = (Gaps::default(), VecDeque::new());
        self.open.insert(id, Connection { origin, rights, has_logged_in: false, gaps, answered: 0, replies });
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn forget(&mut self, id: ConnectionId) {
        self.open.remove(&id);
    }

    /// `None` if we have closed the connection since the request was read, or do so now.
    pub fn admit(&mut self, id: ConnectionId, request: &Request) -> Option<Responder> {
        let header = request.header;
        let connection = self.open.get_mut(&id)?;
        let rights = match &connection.rights {
            Some(rights) => rights.clone(),
            None if is_for_strangers(header.key) => Rights::UNBOUND,
            None => {
                self.hang_up(id, "it has not logged in");
                return None;
            }
        };
        let turn = connection.answered + connection.replies.len() as u64;
        connection.replies.push_back(None);
        let host = connection.origin.address.ip();
        Some(Responder { connection: id, header, rights, host, memory: request.memory(), turn })
    }

    pub fn origin(&self, id: ConnectionId) -> Option<&Origin> {
        self.open.get(&id).map(|connection| &connection.origin)
    }

    pub fn has_logged_in(&self, id: ConnectionId) -> bool {
        self.open.get(&id).is_some_and(|connection| connection.has_logged_in)
    }

    pub fn gaps(&mut self, id: ConnectionId) -> Option<&mut Gaps> {
        self.open.get_mut(&id).map(|connection| &mut connection.gaps)
    }

    pub fn welcome(&mut self, id: ConnectionId, user: String, rights: Rights) {
        let Some(connection) = self.open.get_mut(&id) else { return };
        (connection.rights, connection.has_logged_in) = (Some(rights), true);
        self.outputs.push(Output::Welcome(id, user));
    }

    pub fn reply(&mut self, to: Responder, frame: Frame) {
        if to.connection.home() != self.shard.index {
            return self.outbox.send_reply(to, frame);
        }
        let Some(connection) = self.open.get_mut(&to.connection) else { return };
        connection.replies[(to.turn - connection.answered) as usize] = Some(frame);
        while let Some(frame) = connection.replies.front_mut().and_then(Option::take) {
            connection.replies.pop_front();
            connection.answered += 1;
            self.outputs.push(Output::Reply(to.connection, frame));
        }
    }

    /// Replies with a message of the library's.
    pub fn respond(&mut self, to: Responder, response: &impl Encodable) {
        let mut writer = Writer::responding(to.header, 128);
        match writer.message(response) {
            Ok(()) => self.reply(to, writer.finish()),
            Err(why) => self.close(to, &why),
        }
    }

    /// Answers by hanging up.
    pub fn close(&mut self, to: Responder, why: &str) {
        self.hang_up(to.connection, &format!("{why} ({:?})", to.header.key));
    }

    pub fn respond_and_hang_up(&mut self, to: Responder, response: &impl Encodable) {
        let id = to.connection;
        self.respond(to, response);
        self.hang_up(id, "its login failed");
    }

    pub fn hang_up(&mut self, id: ConnectionId, why: &str) {
        if id.home() != self.shard.index {
            let why = why.to_owned();
            self.outbox.run_on(id.home(), move |api, _, _| api.connections.hang_up(id, &why));
        } else if let Some(connection) = self.open.remove(&id) {
            tracing::debug!(client = %connection.origin.address, "closing a connection: {why}");
            self.outputs.push(Output::Close(id));
        }
    }

    pub fn drain(&mut self) -> impl Iterator<Item = Output> {
        self.outputs.drain(..)
    }
}
