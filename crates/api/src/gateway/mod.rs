//! Shows KafkaJS one broker that leads everything, its *gateway*, which passes its requests on. Since cluster version 13.
//!
//! KafkaJS's retry of a `send()` leaves out every broker that has answered, so a send that is split among brokers can lose records.
//! One that goes to a single broker is confirmed or repeated as a whole. Its consumers and admins get the same metadata.
//!
//! - `choice`: which broker that is. No broker remembers it, and any will pass on what it is sent.
//! - `changes`: how a client gets from one to the next.
//! - `job`: one request of a client, cut into a part for each partition, and the response that the parts' answers make.
//! - `callers`: the gateway's side. It has a *tunnel* from each client's connection to each leader that this needs.
//! - `tunnels`: the leader's side. There a tunnel is a connection like any other, with its client's rights, so the same handlers judge it.
//!   A write first passes `lateness` and `admission`.
//!
//! `journal/gateway.md` has the reasons.

mod admission;
mod callers;
mod changes;
mod choice;
mod job;
mod lateness;
mod tunnels;

use std::collections::VecDeque;

use shoal_base::{BrokerId, Moment, Now, Recent, TransactionMessage, TunnelMessage, Version, earliest, mark};
use shoal_metadata::{Delta, Image};
use shoal_partitions::{ConnectionId, ReplicaHandle};

use self::callers::Callers;
use self::changes::Changes;
pub(crate) use self::choice::Choice;
pub(crate) use self::job::Job;
use self::tunnels::Tunnels;
use crate::Api;
use crate::connections::{ClientName, Connections};

pub(crate) const SINCE: Version = Version::V13;
/// One that is forgotten is refused, asks for metadata, and is noted again.
const MOST_SHOWN: usize = 1 << 14;

pub(crate) struct Gateway {
    callers: Callers,
    tunnels: Tunnels,
    post: Post,
    /// The clients that were shown this broker. They are served even if they have only been taken for KafkaJS, and write otherwise.
    shown: Option<Recent<ClientName, (), MOST_SHOWN>>,
    /// The clients of which some connection, at any broker, has begun as only KafkaJS does.
    marked: Option<Recent<ClientName, (), MOST_SHOWN>>,
    changes: Changes,
    /// The time of the last poll, if that left work for the next.
    behind_since: Option<Moment>,
}

/// One end's name for the other end of a tunnel.
#[derive(Clone, Copy)]
pub(crate) struct FarEnd {
    pub broker: BrokerId,
    /// The gateway's number for the tunnel.
    pub tunnel: u64,
    /// Its messages go by way of a third broker.
    pub is_around: bool,
}

/// The messages that the next poll sends.
type Post = VecDeque<(FarEnd, TunnelMessage)>;

impl Gateway {
    pub fn new(seed: u64) -> Self {
        Self {
            callers: Callers::new(seed),
            tunnels: Tunnels::new(seed),
            post: Post::new(),
            shown: None,
            marked: None,
            changes: Changes::default(),
            behind_since: None,
        }
    }

    pub fn handle_image(&mut self, now: Moment, image: &Image, delta: &Delta) {
        self.callers.review_by(now);
        if delta.everything || !delta.brokers.is_empty() {
            self.changes.handle_image(now, image);
        }
    }

    /// Every live broker, and this one too.
    pub fn tell_all(&mut self, said: TunnelMessage, replicas: &ReplicaHandle) {
        self.tell_all_but(None, said, replicas);
    }

    fn tell_all_but(&mut self, spared: Option<BrokerId>, said: TunnelMessage, replicas: &ReplicaHandle) {
        let live = replicas.image().brokers().filter(|it| it.is_live()).map(|it| it.id());
        for broker in live.filter(|&it| Some(it) != spared) {
            let is_around = replicas.lacks_link_to(broker);
            self.post.push_back((FarEnd { broker, tunnel: 0, is_around }, said.clone()));
        }
    }

    /// To be called for each request.
    pub fn recognise(&self, connection: ConnectionId, connections: &mut Connections) {
        if let Some(shown) = &self.shown
            && connections.profile(connection).may_have_been_shown_a_gateway()
            && connections.client_name(connection).is_some_and(|it| shown.get(&it).is_some())
        {
            connections.note_shown_a_gateway(connection);
        }
        if let Some(marked) = &self.marked
            && connections.profile(connection).may_share_a_name_of_kafkajs()
            && connections.client_name(connection).is_some_and(|it| marked.get(&it).is_some())
        {
            connections.note_name_of_kafkajs(connection);
        }
    }

    /// The connection has ended.
    pub fn forget(&mut self, connection: ConnectionId) {
        self.callers.forget(connection, &mut self.post);
    }

    /// The connection's client has acknowledged a probe.
    pub fn handle_present(&mut self, connection: ConnectionId) {
        self.callers.handle_present(connection, &mut self.post);
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.behind_since.or(earliest([self.callers.deadline(), self.tunnels.deadline()]))
    }
}

impl Api {
    /// `via` has handed the message over.
    pub(crate) fn handle_tunnel_message(
        &mut self,
        now: Now,
        via: BrokerId,
        message: TransactionMessage,
        replicas: &mut ReplicaHandle,
    ) {
        match message {
            TransactionMessage::Tunnel { from, to, tunnel, said } if to == self.me => {
                self.deliver(now, FarEnd { broker: from, tunnel, is_around: via != from }, *said, replicas)
            }
            TransactionMessage::Tunnel { from, to, .. } if from == via => {
                replicas.send_transaction(now, to, message)
            }
            _ => {}
        }
    }

    fn deliver(&mut self, now: Now, from: FarEnd, said: TunnelMessage, replicas: &mut ReplicaHandle) {
        match said {
            TunnelMessage::ToLeader(said) => self.hear_from_gateway(now, from, said, replicas),
            TunnelMessage::Shown(host, id) => {
                self.gateway.shown.get_or_insert_default().insert((host, id), ())
            }
            TunnelMessage::Contested(id, gateway) => {
                self.gateway.changes.note_contest(now.at, id, gateway != self.me)
            }
            TunnelMessage::OfKafkaJs(host, id) => {
                self.gateway.marked.get_or_insert_default().insert((host, id), ())
            }
            TunnelMessage::Started(client) => self.repeated_deletions.handle_started(client),
            TunnelMessage::ToGateway(said) => self.hear_from_leader(now, from, said, replicas),
        }
    }

    /// Returns whether a message has gone from this broker to itself, which may have given the other parts work.
    pub(crate) fn poll_gateway(&mut self, now: Now, replicas: &mut ReplicaHandle) -> bool {
        self.poll_tunnels(now, replicas);
        self.poll_callers(now, replicas);
        let (from, mut has_delivered) = (self.me, false);
        while let Some((end @ FarEnd { broker: to, tunnel, is_around }, said)) = self.gateway.post.pop_front()
        {
            if to == from {
                has_delivered = true;
                self.deliver(now, end, said, replicas);
                continue;
            }
            mark!("api: a tunnel goes by way of a third broker", if is_around);
            let message = TransactionMessage::Tunnel { from, to, tunnel, said: Box::new(said) };
            match is_around {
                true => replicas.send_transaction_around(now, to, message),
                false => replicas.send_transaction(now, to, message),
            }
        }
        has_delivered
    }

    /// To be called before the connections' outputs leave, since no driver knows a tunnel.
    pub(crate) fn end_poll_of_gateway(&mut self, now: Moment) {
        let Gateway { tunnels, post, behind_since, .. } = &mut self.gateway;
        tunnels.outputs.extend(self.connections.drain_those_of_tunnels());
        *behind_since = (!tunnels.outputs.is_empty() || !post.is_empty()).then_some(now);
    }
}
