//! Which machine hears which, and the traffic that promises nothing: datagrams, control messages, knocks.

use std::collections::BTreeMap;
use std::hash::Hasher;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{BrokerId, Incarnation};
use shoal_node::{ControlInput, Knock};

use super::peer_port::Shake;
use super::{Event, World};
use crate::dice::{micros, ms, secs};

/// Datagrams that the kernel keeps for a process that is not reading.
const RECEIVE_BUFFER: usize = 256;

/// What the whole network does to traffic that it does not cut. A stream stalls where a packet is lost.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Weather {
    pub loss: f64,
    pub duplication: f64,
    /// The share of packets that are held up, and so overtaken.
    pub straggling: f64,
    /// How long those are held up, at most.
    pub straggle: Duration,
    /// Added to every packet.
    pub latency: Duration,
}

/// What a cut keeps from passing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cut {
    Everything,
    Tcp,
    Udp,
    /// Packets of more than [`SMALL_PACKET`] bytes, as after a change of MTU. A stream hangs at the first.
    LargePackets,
}

const RETRANSMISSION: Duration = ms(300);
const SMALL_PACKET: usize = 1400;
/// A stream that still hangs has tried again within this.
const STILL_HANGS: Duration = ms(3500);

#[derive(Clone, Copy)]
pub enum Traffic {
    Datagram,
    Tcp { bytes: usize },
}

pub struct Network {
    pub weather: Weather,
    /// By sender: added to all that goes to another broker. Clients are near every broker.
    pub distances: Vec<Duration>,
    /// By sender, then receiver.
    cuts: Vec<Vec<Option<Cut>>>,
    /// When a stream from the one to the other last hung at a cut.
    hung_at: BTreeMap<(BrokerId, BrokerId), Duration>,
    /// By receiver and its run: when the last message arrives that was sent while its metadata lagged.
    lagging: BTreeMap<(BrokerId, Incarnation), Duration>,
}

impl Network {
    pub fn new(brokers: usize) -> Self {
        Self {
            weather: Weather::default(),
            distances: vec![Duration::ZERO; brokers],
            cuts: vec![vec![None; brokers]; brokers],
            hung_at: BTreeMap::new(),
            lagging: BTreeMap::new(),
        }
    }

    pub fn set_cut(&mut self, from: BrokerId, to: BrokerId, cut: Option<Cut>) {
        self.cuts[from.0 as usize][to.0 as usize] = cut.filter(|_| from != to);
    }

    pub fn passes(&self, from: BrokerId, to: BrokerId, traffic: Traffic) -> bool {
        match (self.cuts[from.0 as usize][to.0 as usize], traffic) {
            (Some(Cut::Everything), _)
            | (Some(Cut::Tcp), Traffic::Tcp { .. })
            | (Some(Cut::Udp), Traffic::Datagram) => false,
            (Some(Cut::LargePackets), Traffic::Tcp { bytes }) => bytes <= SMALL_PACKET,
            _ => true,
        }
    }

    /// Whether all of TCP passes, both ways. Brokers must do without UDP.
    pub fn joins(&self, one: BrokerId, other: BrokerId) -> bool {
        let anything = Traffic::Tcp { bytes: usize::MAX };
        self.passes(one, other, anything) && self.passes(other, one, anything)
    }

    pub fn note_hanging(&mut self, now: Duration, from: BrokerId, to: BrokerId) {
        self.hung_at.insert((from, to), now);
    }

    /// Whether a stream between the two is held up by a cut that is still there.
    pub fn hangs(&self, now: Duration, one: BrokerId, other: BrokerId) -> bool {
        [(one, other), (other, one)].into_iter().any(|(from, to)| {
            self.hung_at.get(&(from, to)).is_some_and(|&at| now - at < STILL_HANGS)
                && !self.passes(from, to, Traffic::Tcp { bytes: usize::MAX })
        })
    }

    /// Whether the two can open a connection.
    pub fn connects(&self, one: BrokerId, other: BrokerId) -> bool {
        let greeting = Traffic::Tcp { bytes: 0 };
        self.passes(one, other, greeting) && self.passes(other, one, greeting)
    }
}

pub fn address_of(broker: BrokerId) -> SocketAddr {
    let [high, low] = (broker.0 as u16).to_be_bytes();
    SocketAddrV4::new(Ipv4Addr::new(10, high, low, 1), 9093).into()
}

pub fn broker_at(address: SocketAddr) -> BrokerId {
    let SocketAddr::V4(address) = address else { panic!("nobody has the address {address}") };
    let [_, high, low, _] = address.ip().octets();
    BrokerId(u16::from_be_bytes([high, low]).into())
}

#[derive(Clone)]
pub struct Packet {
    from: BrokerId,
    to: BrokerId,
    cargo: Cargo,
}

/// A kernel's answer goes to the run of the process that asked, and to no later one.
#[derive(Clone)]
pub enum Cargo {
    Datagram(Bytes),
    Message(Incarnation, Bytes),
    /// A message on a connection whose other end has gone.
    Stray(Incarnation),
    Shake(Shake),
    Knock(Incarnation),
    KnockAnswer(Incarnation, Knock),
    Disconnect(Incarnation),
}

impl World {
    /// Until then the broker hears what was sent to its earlier runs, and so takes dead peers for live ones.
    pub fn hears_the_past_until(&self, broker: BrokerId) -> Duration {
        let run = self.process(broker).map(|it| it.incarnation);
        let earlier = self.network.lagging.iter().filter(|&(&(to, its), _)| to == broker && Some(its) != run);
        earlier.map(|(_, &last)| last).max().unwrap_or_default()
    }

    pub fn past_is_heard_for(&self) -> Duration {
        let running = self.brokers().filter(|&it| self.process(it).is_some());
        running.map(|it| self.hears_the_past_until(it)).max().unwrap_or_default().saturating_sub(self.now)
    }

    /// Whether anything that one of these brokers sent to any other may still arrive.
    pub fn has_packets_from(&self, senders: &[BrokerId]) -> bool {
        self.agenda.events().any(|event| {
            matches!(event, Event::Packet(it) if senders.contains(&it.from) && !senders.contains(&it.to))
        })
    }

    pub(super) fn send_packet(&mut self, from: BrokerId, to: BrokerId, cargo: Cargo) {
        let weather = self.network.weather;
        let (mut lag, loss) = self.machines[from.0 as usize].uplink.pass_packet(self.now);
        lag += self.network.distances[from.0 as usize];
        match &cargo {
            Cargo::Datagram(bytes) => self.fingerprint.write(bytes),
            Cargo::Message(_, bytes) => {
                self.fingerprint.write(bytes);
                let metadata_lag = self.machine(to).metadata_lag;
                if let Some(run) =
                    self.process(to).filter(|_| !metadata_lag.is_zero()).map(|it| it.incarnation)
                {
                    let last = self.network.lagging.entry((to, run)).or_default();
                    *last = (self.now + metadata_lag).max(*last);
                }
                lag += metadata_lag;
            }
            _ => {}
        }
        let is_of_a_stream = matches!(cargo, Cargo::Shake(shake) if shake.trip > 1);
        if self.dice.chance(weather.loss + loss) {
            if !is_of_a_stream {
                return self.tally.add("network: packets lost", 1);
            }
            lag += RETRANSMISSION;
        }
        let may_repeat = !matches!(cargo, Cargo::Shake(_));
        let packet = Packet { from, to, cargo };
        if may_repeat && self.dice.chance(weather.duplication) {
            self.tally.add("network: packets duplicated", 1);
            let delay = self.travel_time() + lag + self.dice.up_to(weather.straggle);
            self.after(delay, Event::Packet(packet.clone()));
        }
        let delay = self.travel_time() + lag;
        self.after(delay, Event::Packet(packet));
    }

    pub(super) fn travel_time(&mut self) -> Duration {
        let weather = self.network.weather;
        let usual = micros(20) + self.dice.up_to(self.setup.network_delay) + weather.latency;
        if !self.dice.chance(weather.straggling) {
            return usual;
        }
        self.tally.add("network: packets held up", 1);
        usual + self.dice.up_to(weather.straggle)
    }

    pub(super) fn deliver_packet(&mut self, packet: Packet) {
        let Packet { from, to, .. } = packet;
        let traffic = match &packet.cargo {
            Cargo::Datagram(_) => Traffic::Datagram,
            Cargo::Message(_, bytes) => Traffic::Tcp { bytes: bytes.len() },
            _ => Traffic::Tcp { bytes: 0 },
        };
        if !self.network.passes(from, to, traffic) || !self.machine(to).powered {
            // Control messages travel by TCP, so some outlast a cut and arrive long out of date.
            if matches!(packet.cargo, Cargo::Message(..)) && self.dice.chance(0.5) {
                let retry = self.dice.span(ms(200), secs(4));
                self.after(retry, Event::Packet(packet));
            } else if matches!(packet.cargo, Cargo::Shake(shake) if shake.trip > 1 && self.is_open(shake)) {
                self.after(RETRANSMISSION, Event::Packet(packet));
            }
            return;
        }
        let process = self.machines[to.0 as usize].process.as_deref_mut();
        let input = match (packet.cargo, process) {
            (Cargo::Knock(asker), process) => {
                let answer = if process.is_some() { Knock::Accepted } else { Knock::Refused };
                return self.send_packet(to, from, Cargo::KnockAnswer(asker, answer));
            }
            (Cargo::Shake(shake), _) => return self.deliver_shake(from, to, shake),
            (Cargo::Message(sender, _), None) | (Cargo::Stray(sender), _) => {
                return self.send_packet(to, from, Cargo::Disconnect(sender));
            }
            (Cargo::Message(sender, bytes), Some(process)) => {
                process.callers.insert(from, sender);
                ControlInput::Message(bytes)
            }
            (Cargo::Datagram(bytes), Some(process)) if process.control_inbox.len() < RECEIVE_BUFFER => {
                ControlInput::Datagram(bytes)
            }
            (Cargo::KnockAnswer(asker, knock), Some(process)) if process.incarnation == asker => {
                ControlInput::Knocked(address_of(from), knock)
            }
            (Cargo::Disconnect(caller), Some(process)) if process.incarnation == caller => {
                self.note_reset(to, from);
                ControlInput::Disconnected(address_of(from))
            }
            _ => return,
        };
        self.tell_control(to, input);
    }
}
