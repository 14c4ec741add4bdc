//! Carries control messages, best effort. Each broker sends over connections that it dialled when
//! it first had something to say, and keeps them, so that it hears at once when the other one dies.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use rustc_hash::FxHashMap;
use shoal_base::{Incarnation, Moment, earliest};
use shoal_node::ControlInput;

use super::peer_acceptor::Trouble;
use super::probes::Probes;
use crate::net::Scratch;
use crate::peer::{Arrival, Channel, Channels};

const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// A message is dropped if this much already waits for the same broker.
const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// While there is no connection, the oldest messages give way to newer ones.
const MAX_WAITING: usize = 256;
const STALE_AFTER: Duration = Duration::from_secs(1);
/// A refusal is instant, so without a rest a persistent sender would spin.
const REST: Duration = Duration::from_millis(25);
const SWEEP_EVERY: Duration = Duration::from_secs(60);

enum Route {
    /// Being dialled, or resting before that.
    Waiting(VecDeque<(Moment, Bytes)>),
    Open {
        channel: u64,
        used_since_sweep: bool,
    },
}

pub struct Messenger {
    /// Dialled and accepted alike.
    channels: Channels,
    routes: FxHashMap<SocketAddr, Route>,
    dialled: FxHashMap<u64, SocketAddr>,
    /// The newest channel that each process has dialled to us.
    accepted: FxHashMap<Incarnation, u64>,
    probes: Probes,
    /// Waiting routes that are not being dialled, and from when they may be; in that order.
    resting: VecDeque<(Moment, SocketAddr)>,
    next_sweep: Moment,
}

impl Messenger {
    pub fn new() -> Self {
        let (routes, dialled, accepted, probes, resting, next_sweep) = Default::default();
        Self {
            channels: Channels::new(MAX_MESSAGE_BYTES),
            routes,
            dialled,
            accepted,
            probes,
            resting,
            next_sweep,
        }
    }

    pub fn send(&mut self, now: Moment, to: SocketAddr, message: Bytes) {
        let route = self.routes.entry(to).or_insert_with(|| {
            self.resting.push_front((Moment::START, to));
            Route::Waiting(VecDeque::new())
        });
        match route {
            Route::Open { channel, used_since_sweep } => {
                *used_since_sweep = true;
                if self.channels.unwritten_bytes(*channel) < MAX_BACKLOG_BYTES {
                    self.channels.send(*channel, &message.into());
                }
            }
            Route::Waiting(queue) => {
                let mut bytes: usize = queue.iter().map(|(_, waiting)| waiting.len()).sum();
                while queue.len() >= MAX_WAITING || bytes >= MAX_BACKLOG_BYTES {
                    bytes -= queue.pop_front().map_or(0, |(_, oldest)| oldest.len());
                }
                queue.push_back((now, message));
            }
        }
    }

    /// It takes a connection each way, since only one that we dialled tells which process has the address.
    pub fn probe(&mut self, now: Moment, to: SocketAddr) {
        if let Some(&Route::Open { channel, .. }) = self.routes.get(&to)
            && let Some(&theirs) = self.channels.peer(channel).and_then(|peer| self.accepted.get(&peer))
        {
            self.probes.send(now, to, theirs, &mut self.channels);
        }
    }

    pub fn take_acknowledged_probes(&mut self, now: Moment) -> Vec<SocketAddr> {
        self.probes.take_acknowledged(now, &self.channels)
    }

    /// The caller dials it, and reports to `handle_dialled`.
    pub fn next_to_dial(&mut self, now: Moment) -> Option<SocketAddr> {
        while let Some((_, address)) = self.resting.pop_front_if(|(until, _)| *until <= now) {
            if let Some(Route::Waiting(queue)) = self.routes.get_mut(&address) {
                queue.retain(|&(sent, _)| now - sent < STALE_AFTER);
                if !queue.is_empty() {
                    return Some(address);
                }
            }
            self.routes.remove(&address);
        }
        None
    }

    pub fn handle_dialled(
        &mut self,
        now: Moment,
        registry: &Registry,
        to: SocketAddr,
        result: Result<Channel, Trouble>,
        inputs: &mut Vec<ControlInput>,
    ) {
        match result.and_then(|channel| Ok(self.channels.add(registry, channel)?)) {
            Ok(channel) => {
                self.dialled.insert(channel, to);
                let before = self.routes.insert(to, Route::Open { channel, used_since_sweep: true });
                if let Some(Route::Waiting(queue)) = before {
                    queue.into_iter().for_each(|(_, message)| self.send(now, to, message));
                }
            }
            Err(Trouble::Silence) => self.resting.push_front((Moment::START, to)),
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
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.close_idle();
        }
    }

    pub fn is_flushed(&self) -> bool {
        let waits = |route: &Route| matches!(route, Route::Waiting(queue) if !queue.is_empty());
        self.channels.is_flushed() && !self.routes.values().any(waits)
    }

    pub fn deadline(&self) -> Option<Moment> {
        let sweep = (!self.dialled.is_empty()).then_some(self.next_sweep);
        earliest([self.channels.deadline(), self.resting.front().map(|&(until, _)| until), sweep])
    }

    fn disconnect(&mut self, now: Moment, address: SocketAddr, inputs: &mut Vec<ControlInput>) {
        self.routes.insert(address, Route::Waiting(VecDeque::new()));
        self.resting.push_back((now + REST, address));
        inputs.push(ControlInput::Disconnected(address));
    }

    fn close_idle(&mut self) {
        self.routes.retain(|_, route| {
            let Route::Open { channel, used_since_sweep } = route else { return true };
            let keep = std::mem::take(used_since_sweep);
            if !keep {
                self.channels.close(*channel);
                self.dialled.remove(channel);
            }
            keep
        });
    }
}
