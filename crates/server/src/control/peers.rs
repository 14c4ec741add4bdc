//! Everything that happens on the peer port, turned into the control plane's inputs and into links
//! for the data thread.

use std::io;
use std::net::SocketAddr;

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use mio::net::UdpSocket;
use shoal_base::failover::CONNECT_TIMEOUT;
use shoal_base::{Moment, RoundTrip, Sender, earliest};
use shoal_node::{ControlInput, DataInput, Knock};

use super::datagrams::Datagrams;
use super::knocks::Knocks;
use super::messenger::Messenger;
use super::operators::Operators;
use super::peer_acceptor::{Outcome, PeerAcceptor, Proven, Trouble, give_up_after};
use super::reception::{Openness, Reception};
use crate::certificates::Certificates;
use crate::events::{Mailbox, Source};
use crate::log_throttle::LogThrottle;
use crate::mail::DataMail;
use crate::net::{Listener, Port, Scratch};
use crate::peer::{Failure, Lane, ReplayWindow, Secret};

/// Both sides of the peer port.
pub struct PeerPort {
    pub tcp: Port,
    udp: UdpSocket,
}

impl PeerPort {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let tcp = Port::bind(address)?;
        Ok(Self { udp: UdpSocket::bind(tcp.address)?, tcp })
    }
}

pub struct Peers {
    pub reception: Reception,
    pub operators: Operators,
    registry: Registry,
    listener: Listener,
    peer_acceptor: PeerAcceptor,
    messenger: Messenger,
    datagrams: Datagrams,
    knocks: Knocks,
    data: Mailbox<DataMail>,
    scratch: Scratch,
    inputs: Vec<ControlInput>,
    rejected_us: LogThrottle,
    rejected_them: LogThrottle,
    unencrypted: LogThrottle,
}

impl Peers {
    pub fn listen(
        registry: &Registry,
        port: PeerPort,
        me: Sender,
        secret: Secret,
        certificates: Option<Certificates>,
        reception: Reception,
        data: Mailbox<DataMail>,
    ) -> io::Result<Self> {
        Ok(Self {
            peer_acceptor: PeerAcceptor::new(
                secret.clone(),
                certificates,
                me.incarnation,
                reception.openness == Openness::Locked,
            ),
            reception,
            operators: Operators::new(),
            registry: registry.try_clone()?,
            listener: port.tcp.listen(registry)?,
            datagrams: Datagrams::new(registry, port.udp, ReplayWindow::new(&secret, me.address))?,
            messenger: Messenger::new(),
            knocks: Knocks::default(),
            data,
            scratch: Scratch::default(),
            inputs: Vec::new(),
            rejected_us: LogThrottle::default(),
            rejected_them: LogThrottle::default(),
            unencrypted: LogThrottle::default(),
        })
    }

    pub fn note(&mut self, now: Moment, source: Source, id: u64, event: &Event) {
        match source {
            Source::Listener => self.listener.note(),
            Source::Datagrams => self.datagrams.note(),
            Source::Knock => self.knocks.note(id, &mut self.inputs),
            Source::Handshake => self.peer_acceptor.note(now, &self.registry, id, event),
            Source::Channel => self.messenger.note(id, event),
            Source::Operator => self.operators.note(id, event),
            Source::Mail | Source::Signals | Source::Client => {}
        }
    }

    pub fn read(&mut self, now: Moment, inputs: &mut Vec<ControlInput>) {
        inputs.append(&mut self.inputs);
        self.datagrams.read(now, inputs);
        self.messenger.read(now, &mut self.scratch, inputs);
        self.operators.read(&mut self.scratch, inputs);
        let alive = self.messenger.take_acknowledged_probes(now).into_iter();
        let unheard = alive.filter(|&address| self.knocks.is_unanswered(address));
        inputs.extend(unheard.map(|address| ControlInput::Knocked(address, Knock::Accepted)));
        self.knocks.expire(now);
        for (stream, from) in self.listener.accept(now) {
            self.peer_acceptor.admit(now, &self.registry, stream, from);
        }
        self.peer_acceptor.poll(now, &self.registry);
        for outcome in self.peer_acceptor.take_outcomes() {
            match outcome {
                Outcome::Dialled { to, lane, result } => self.handle_dialled(now, to, lane, result, inputs),
                Outcome::Accepted { from, result } => self.handle_accepted(from, result),
            }
        }
    }

    pub fn set_round_trip(&mut self, round_trip: RoundTrip) {
        let before = std::mem::replace(&mut self.peer_acceptor.round_trip, round_trip);
        self.knocks.round_trip = round_trip;
        if before.longest != round_trip.longest {
            self.messenger.give_up_after(give_up_after(Lane::Control, round_trip));
        }
    }

    pub fn send_datagram(&mut self, now: Moment, to: SocketAddr, payload: Bytes) {
        self.datagrams.send(now, to, payload);
    }

    pub fn send_message(&mut self, now: Moment, to: SocketAddr, message: Bytes) {
        self.messenger.send(now, to, message);
    }

    pub fn knock(&mut self, now: Moment, address: SocketAddr) {
        self.messenger.probe(now, address);
        self.knocks.knock(now, &self.registry, address, &mut self.inputs);
    }

    pub fn dial_link(&mut self, now: Moment, to: SocketAddr) {
        self.peer_acceptor.dial(now, to, Lane::Data, now + CONNECT_TIMEOUT);
    }

    pub fn dial_bulk(&mut self, now: Moment, to: SocketAddr) {
        self.peer_acceptor.dial(now, to, Lane::Bulk, now);
    }

    pub fn flush(&mut self, now: Moment) {
        self.messenger.flush(now);
        while let Some((to, until)) = self.messenger.next_to_dial(now) {
            self.peer_acceptor.dial(now, to, Lane::Control, until);
        }
        self.peer_acceptor.poll(now, &self.registry);
    }

    pub fn is_flushed(&self) -> bool {
        self.messenger.is_flushed()
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            (!self.inputs.is_empty()).then_some(Moment::START),
            self.listener.deadline(),
            self.peer_acceptor.deadline(),
            self.messenger.deadline(),
            self.operators.deadline(),
            self.datagrams.deadline(),
            self.knocks.deadline(),
        ])
    }

    fn handle_dialled(
        &mut self,
        now: Moment,
        to: SocketAddr,
        lane: Lane,
        result: Result<Proven, Trouble>,
        inputs: &mut Vec<ControlInput>,
    ) {
        match &result {
            Ok(proven) if proven.is_myself => self.reception.handle_own_address(to),
            Ok(proven) => {
                self.reception.handle_peer(proven.checks_clients);
                if self.peer_acceptor.would_encrypt()
                    && !proven.channel.is_encrypted()
                    && self.unencrypted.is_due()
                {
                    tracing::warn!("traffic with peer {to} is NOT encrypted; give it a --tls-cert too");
                }
            }
            Err(Trouble::Connection(why))
                if why.kind() == io::ErrorKind::InvalidData && self.rejected_us.is_due() =>
            {
                tracing::warn!("cannot start TLS with peer {to}: {why}");
            }
            Err(Trouble::Handshake(failure)) => {
                if *failure == Failure::Secret {
                    self.reception.handle_rejection(to);
                }
                if self.rejected_us.is_due() {
                    tracing::warn!("cannot talk to peer {to}: {failure}");
                }
            }
            Err(trouble) => tracing::debug!("cannot reach peer {to}: {trouble}"),
        }
        match (lane, result.map(|proven| (proven.channel, proven.started))) {
            (Lane::Control, result) => self.messenger.handle_dialled(now, &self.registry, to, result, inputs),
            (Lane::Data, Ok((channel, _))) => self.data.send(DataMail::Link(Box::new(channel), Some(to))),
            (Lane::Data, Err(_)) => self.data.send(DataMail::Input(DataInput::DialFailed(to))),
            (Lane::Bulk, Ok((channel, _))) => self.data.send(DataMail::Bulk(Box::new(channel), Some(to))),
            (Lane::Bulk, Err(_)) => self.data.send(DataMail::Input(DataInput::BulkDialed(to, None))),
            (Lane::Operator, _) => unreachable!("only a command dials that lane"),
        }
    }

    fn handle_accepted(&mut self, from: SocketAddr, result: Result<Proven, Trouble>) {
        match result {
            Ok(Proven { channel, lane, is_myself, checks_clients, .. }) => {
                if !is_myself && lane != Lane::Operator {
                    self.reception.handle_peer(checks_clients);
                }
                match lane {
                    Lane::Control => self.messenger.handle_accepted(&self.registry, channel),
                    Lane::Data => self.data.send(DataMail::Link(Box::new(channel), None)),
                    Lane::Bulk => self.data.send(DataMail::Bulk(Box::new(channel), None)),
                    Lane::Operator => self.operators.handle_accepted(&self.registry, channel),
                }
            }
            Err(Trouble::Handshake(failure)) if self.rejected_them.is_due() => {
                tracing::warn!("turned {} away from the peer port: {failure}", from.ip());
            }
            // Mostly knocks.
            Err(_) => {}
        }
    }
}
