//! The connections that carry control messages, along the [`Routes`].

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use rustc_hash::FxHashMap;
use shoal_base::{Incarnation, Moment, earliest};
use shoal_node::ControlInput;
use shoal_node::peers::Routes;

use super::peer_acceptor::Trouble;
use super::probes::Probes;
use crate::net::Scratch;
use crate::peer::{Arrival, Channel, Channels};

const MAX_MESSAGE_BYTES: usize = 256 << 20;

pub struct Messenger {
    /// Dialled and accepted alike.
    channels: Channels,
    routes: Routes<u64>,
    dialled: FxHashMap<u64, SocketAddr>,
    /// The newest channel that each process has dialled to us.
    accepted: FxHashMap<Incarnation, u64>,
    probes: Probes,
}

impl Messenger {
    pub fn new() -> Self {
        let (routes, dialled, accepted, probes) = Default::default();
        Self { channels: Channels::new(MAX_MESSAGE_BYTES), routes, dialled, accepted, probes }
    }

    pub fn send(&mut self, now: Moment, to: SocketAddr, message: Bytes) {
        if let Some((channel, message)) = self.routes.send(now, to, message)
            && self.channels.unwritten_bytes(channel) < Routes::<u64>::MAX_BACKLOG_BYTES
        {
            self.channels.send(channel, &message.into());
        }
    }

    /// It takes a connection each way, since only one that we dialled tells which process has the address.
    pub fn probe(&mut self, now: Moment, to: SocketAddr) {
        if let Some(channel) = self.routes.connection(to)
            && let Some(&theirs) = self.channels.peer(channel).and_then(|peer| self.accepted.get(&peer))
        {
            self.probes.send(now, to, theirs, &mut self.channels);
        }
    }

    pub fn take_acknowledged_probes(&mut self, now: Moment) -> Vec<SocketAddr> {
        self.probes.take_acknowledged(now, &self.channels)
    }

    pub fn give_up_after(&mut self, patience: Duration) {
        self.channels.give_up_after(patience);
    }

    /// The caller dials it until then, and reports to `handle_dialled`.
    pub fn next_to_dial(&mut self, now: Moment) -> Option<(SocketAddr, Moment)> {
        self.routes.next_to_dial(now)
    }

    /// A channel comes with the moment at which its attempt began.
    pub fn handle_dialled(
        &mut self,
        now: Moment,
        registry: &Registry,
        to: SocketAddr,
        result: Result<(Channel, Moment), Trouble>,
        inputs: &mut Vec<ControlInput>,
    ) {
        match result.and_then(|(channel, began)| Ok((self.channels.add(registry, channel)?, began))) {
            Ok((channel, began)) => {
                self.dialled.insert(channel, to);
                for message in self.routes.handle_opened(to, channel, began) {
                    self.send(now, to, message);
                }
            }
            Err(Trouble::Silence) => self.routes.handle_silence(now, to),
            Err(_) => self.disconnect(now, to, inputs),
        }
    }

    pub fn handle_accepted(&mut self, registry: &Registry, channel: Channel) {
        // If it cannot be watched it is closed, and its dialler tries again.
        let peer = channel.peer;
        self.accepted.extend(self.channels.add(registry, channel).map(|id| (peer, id)));
    }

    pub fn note(&mut self, id: u64, event: &Event) {
        self.channels.note(id, event);
    }

    pub fn read(&mut self, now: Moment, scratch: &mut Scratch, inputs: &mut Vec<ControlInput>) {
        let mut broken = Vec::new();
        self.channels.read(scratch, |id, arrival| match arrival {
            // Only probes come this way.
            Arrival::Frame(_) if self.dialled.contains_key(&id) => {}
            Arrival::Frame(message) => inputs.push(ControlInput::Message(message)),
            Arrival::End => match self.dialled.remove(&id) {
                Some(address) => broken.push(address),
                None => self.accepted.retain(|_, channel| *channel != id),
            },
        });
        broken.into_iter().for_each(|address| self.disconnect(now, address, inputs));
    }

    pub fn flush(&mut self, now: Moment) {
        self.channels.flush();
        for channel in self.routes.take_idle(now) {
            self.channels.close(channel);
            self.dialled.remove(&channel);
        }
    }

    pub fn is_flushed(&self) -> bool {
        self.channels.is_flushed() && !self.routes.has_waiting()
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.channels.deadline(), self.routes.deadline()])
    }

    fn disconnect(&mut self, now: Moment, address: SocketAddr, inputs: &mut Vec<ControlInput>) {
        self.routes.handle_broken(now, address);
        inputs.push(ControlInput::Disconnected(address));
    }
}
