//! What it costs to connect to another broker. [`Dials`] and [`Routes`] decide, as in the server.
//!
//! A kernel answers the SYN. Each later step of the handshake waits for a turn of a control thread, at either end.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use bytes::Bytes;
use shoal_base::failover::{CONNECT_TIMEOUT, CONTROL_UNACKNOWLEDGED};
use shoal_base::{BrokerId, Incarnation, Moment, earliest};
use shoal_node::ControlInput;
use shoal_node::peers::{Attempt, DialStep, Dials, Routes};

use super::network::{Cargo, address_of, broker_at};
use super::ports::dial_failure;
use super::{Event, Plane, World};

/// After so many the secret is proved, and TLS begins.
const TRIPS_TO_PROVE: u32 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Control,
    Data,
    Bulk(u64),
}

/// One packet of an attempt to connect.
#[derive(Clone, Copy)]
pub struct Shake {
    pub dialler: (BrokerId, Incarnation),
    attempt: Attempt,
    /// Of which round trip, from 1.
    pub trip: u32,
    pub is_answer: bool,
    /// The run whose port has taken the connection. An answer without one is a refusal.
    acceptor: Option<Incarnation>,
}

#[derive(Default)]
pub struct PeerPort {
    dials: Dials<(SocketAddr, Lane)>,
    /// Each to one run.
    routes: Routes<Incarnation>,
    attempts: BTreeMap<Attempt, (BrokerId, Lane, Moment)>,
    bulk_dials: u64,
    /// For the control thread's next turn, and for the end of the present one.
    unread: Vec<(BrokerId, Shake)>,
    read: Vec<(BrokerId, Shake)>,
    /// The brokers whose kernels have yet to acknowledge a message.
    unacknowledged: Vec<BrokerId>,
}

impl PeerPort {
    /// Returns how many inputs that makes.
    pub fn begin_turn(&mut self) -> usize {
        self.read.append(&mut self.unread);
        self.read.len()
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.dials.deadline(), self.routes.deadline(), self.unread.first().map(|_| Moment::START)])
    }
}

impl World {
    fn peer_port(&mut self, broker: BrokerId) -> Option<(Moment, &mut PeerPort)> {
        let now = self.machine(broker).clock.read(self.now).at;
        Some((now, &mut self.process_mut(broker)?.peer_port))
    }

    fn run_of(&self, broker: BrokerId) -> Option<Incarnation> {
        self.process(broker).map(|it| it.incarnation)
    }

    pub(super) fn send_message(&mut self, from: BrokerId, to: BrokerId, message: Bytes) {
        let (Some(run), is_free) = (self.run_of(from), self.setup.trips_to_connect == 0) else { return };
        if is_free {
            return self.send_packet(from, to, Cargo::Message(run, message));
        }
        let Some((now, port)) = self.peer_port(from) else { return };
        let Some((connected_to, message)) = port.routes.send(now, address_of(to), message) else { return };
        let is_open = Some(connected_to) == self.run_of(to);
        self.send_packet(from, to, if is_open { Cargo::Message(run, message) } else { Cargo::Stray(run) });
        if !self.is_acknowledged(from, to)
            && let Some(process) = self.process_mut(from)
            && !process.peer_port.unacknowledged.contains(&to)
        {
            process.peer_port.unacknowledged.push(to);
            let patience = CONTROL_UNACKNOWLEDGED + process.control.round_trip().longest;
            self.after(patience, Event::Unacknowledged(from, to));
        }
    }

    fn is_acknowledged(&self, from: BrokerId, to: BrokerId) -> bool {
        self.network.connects(from, to) && self.machine(to).powered
    }

    pub(super) fn give_up_on_messages(&mut self, from: BrokerId, to: BrokerId) {
        let is_acknowledged = self.is_acknowledged(from, to);
        let Some((now, port)) = self.peer_port(from) else { return };
        let was_waiting = port.unacknowledged.extract_if(.., |it| *it == to).count() > 0;
        if was_waiting && !is_acknowledged && port.routes.connection(address_of(to)).is_some() {
            port.routes.handle_broken(now, address_of(to));
            self.tally.add("network: control connections time out", 1);
            self.tell_control(from, ControlInput::Disconnected(address_of(to)));
        }
    }

    /// A reset that is late must not end a newer connection.
    pub(super) fn note_reset(&mut self, at: BrokerId, by: BrokerId) {
        let run = self.run_of(by);
        if let Some((now, port)) = self.peer_port(at)
            && port.routes.connection(address_of(by)).is_some_and(|it| Some(it) != run)
        {
            port.routes.handle_broken(now, address_of(by));
        }
    }

    pub(super) fn dial(&mut self, from: BrokerId, to: BrokerId, is_bulk: bool) {
        if self.setup.trips_to_connect == 0 {
            return self.open_link(from, to, is_bulk);
        }
        let Some((now, port)) = self.peer_port(from) else { return };
        port.bulk_dials += u64::from(is_bulk);
        match is_bulk {
            true => port.dials.want(now, (address_of(to), Lane::Bulk(port.bulk_dials)), now),
            false => port.dials.want(now, (address_of(to), Lane::Data), now + CONNECT_TIMEOUT),
        }
        self.nudge(from, Plane::Control);
    }

    /// Whether the dialler still has that socket.
    pub(super) fn is_open(&self, shake: Shake) -> bool {
        let process = self.process(shake.dialler.0).filter(|it| it.incarnation == shake.dialler.1);
        process.is_some_and(|it| it.peer_port.attempts.contains_key(&shake.attempt))
    }

    pub(super) fn deliver_shake(&mut self, from: BrokerId, to: BrokerId, shake: Shake) {
        let run = self.run_of(to);
        if !shake.is_answer && (shake.trip == 1 || shake.acceptor != run) {
            let acceptor = run.filter(|_| shake.trip == 1);
            self.send_packet(to, from, Cargo::Shake(Shake { is_answer: true, acceptor, ..shake }));
        } else if let Some((_, port)) = self.peer_port(to) {
            port.unread.push((from, shake));
            self.nudge(to, Plane::Control);
        }
    }

    /// At the end of each turn of the control thread.
    pub(super) fn serve_peer_port(&mut self, broker: BrokerId) {
        let (Some(run), Some((_, port))) = (self.run_of(broker), self.peer_port(broker)) else { return };
        for (from, shake) in std::mem::take(&mut port.read) {
            if !shake.is_answer {
                self.send_packet(broker, from, Cargo::Shake(Shake { is_answer: true, ..shake }));
            } else if self.is_open(shake) {
                self.go_on_dialling(broker, shake);
            }
        }
        let Some((now, port)) = self.peer_port(broker) else { return };
        port.routes.take_idle(now);
        while let Some((to, until)) = port.routes.next_to_dial(now) {
            port.dials.want(now, (to, Lane::Control), until);
        }
        let steps = port.dials.poll(now);
        port.forget_abandoned();
        for step in steps {
            let Some((_, port)) = self.peer_port(broker) else { return };
            match step {
                DialStep::Connect(attempt, (to, lane)) => {
                    port.attempts.insert(attempt, (broker_at(to), lane, now));
                    let syn =
                        Shake { dialler: (broker, run), attempt, trip: 1, is_answer: false, acceptor: None };
                    self.send_packet(broker, broker_at(to), Cargo::Shake(syn));
                }
                DialStep::Silence((to, Lane::Control)) => port.routes.handle_silence(now, to),
                DialStep::Silence((to, lane)) => self.tell_data(broker, dial_failure(to, lane != Lane::Data)),
            }
        }
    }

    fn go_on_dialling(&mut self, broker: BrokerId, shake: Shake) {
        let trips = self.setup.trips_to_connect;
        let Some((now, port)) = self.peer_port(broker) else { return };
        let (to, lane, began) = port.attempts[&shake.attempt];
        // The opening of a link's stream is its last round trip.
        let is_over = shake.acceptor.is_none() || shake.trip + u32::from(lane != Lane::Control) == trips;
        if is_over {
            port.dials.end(shake.attempt);
            port.attempts.remove(&shake.attempt);
        } else if [1, TRIPS_TO_PROVE].contains(&shake.trip) {
            port.dials.handle_progress(now, shake.attempt);
        }
        port.forget_abandoned();
        match (shake.acceptor, lane) {
            _ if !is_over => self.send_packet(
                broker,
                to,
                Cargo::Shake(Shake { trip: shake.trip + 1, is_answer: false, ..shake }),
            ),
            (Some(run), Lane::Control) => {
                let waiting = port.routes.handle_opened(address_of(to), run, began);
                waiting.into_iter().for_each(|message| self.send_message(broker, to, message));
            }
            (None, Lane::Control) => {
                port.routes.handle_broken(now, address_of(to));
                self.tell_control(broker, ControlInput::Disconnected(address_of(to)));
            }
            (Some(_), _) => self.open_link(broker, to, lane != Lane::Data),
            (None, _) => self.tell_data(broker, dial_failure(address_of(to), lane != Lane::Data)),
        }
    }
}

impl PeerPort {
    fn forget_abandoned(&mut self) {
        self.dials.take_abandoned().for_each(|attempt| _ = self.attempts.remove(&attempt));
    }
}
