//! The control thread: gossip, Raft and signals. It shares no lock, socket or disk queue with the
//! data thread, so a broker that is swamped or whose disk hangs can still say so.

mod datagrams;
mod knocks;
mod messenger;
mod operators;
mod peer_acceptor;
mod peers;
mod probes;
mod reception;
mod samples;
#[cfg(test)]
pub mod tests;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Moment, earliest};
use shoal_disk::Disk;
use shoal_node::quorum::Report;
use shoal_node::{ControlInput, ControlOutput, ControlPlane, DataInput, Policy};
use shoal_status::Freshness;
use signal_hook_mio::v1_0::Signals;

pub use self::operators::{Console, NoReport};
pub use self::peers::{PeerPort, Peers};
pub use self::reception::{Openness, Reception};
use self::samples::ConfirmedSamples;
use crate::clock::Stopwatch;
use crate::events::{Mailbox, Reactor, Source};
use crate::floating::{self, Mover, tickle};
use crate::mail::{ControlMail, DataMail, Delivery};
use crate::workers::Workers;
use crate::write_hold::WriteHold;
use crate::{Error, clock, net};

/// How long last words may take to leave.
const FLUSH_WITHIN: Duration = Duration::from_millis(250);
/// A quarter of the silence after which voters give up on their controller.
const LONG_TURN: Duration = Duration::from_millis(250);
/// An address holder may hold several addresses, and a round of tickles for one of them sleeps most of the time.
const TICKLED_AT_ONCE: usize = 4;

/// Lets another thread see how the broker is.
pub struct Probe {
    pub(crate) control: Mailbox<ControlMail>,
    /// Whom the broker lets in, and so who may be shown what is seen.
    pub policy: Policy,
    /// The open files that are set aside for connections of `shoal agent`.
    pub most_agents: usize,
}

impl Probe {
    /// Returns at once. `deliver` runs on the control thread, and must only pass the sample on.
    pub fn request(&self, freshness: Freshness, deliver: Delivery) {
        self.control.send(ControlMail::Sample(freshness, deliver));
    }
}

pub struct ControlLoop {
    pub plane: ControlPlane,
    pub reactor: Reactor<ControlMail>,
    pub peers: Peers,
    pub signals: Signals,
    pub disk: Arc<dyn Disk>,
    pub data: Mailbox<DataMail>,
    /// If the broker has a floating address.
    pub mover: Option<Mover>,
    /// Where it takes clients.
    pub client_ports: Vec<SocketAddr>,
    pub samples: ConfirmedSamples,
}

impl ControlLoop {
    pub fn run(mut self, hold: Arc<WriteHold>) -> Result<(), Error> {
        let disk_worker = Workers::new("metadata", 1);
        let hold_of_metadata = hold.clone();
        disk_worker.run(move || hold_of_metadata.wait());
        let tickler = Workers::new("tickles", TICKLED_AT_ONCE);
        let (hanger, client_ports) = (Workers::new("hang-ups", 1), Arc::new(self.client_ports.clone()));
        let (mut inputs, mut outputs, mut exit) = (Vec::new(), Vec::new(), None);
        let (mut deadline, mut stopwatch) = (Some(Moment::START), Stopwatch::default());
        loop {
            let mail = self.wait(deadline);
            let began = clock::moment();
            stopwatch.restart(began);
            self.gather(mail, &mut inputs)?;
            let (now, input_count) = (clock::now(), inputs.len());
            if self.peers.reception.deadline().is_some_and(|give_up| give_up <= now.at) {
                return Err(Error::WrongSecret);
            }
            if self.peers.reception.would_unlock_the_cluster {
                return Err(Error::ClusterIsLocked);
            }
            inputs.drain(..).for_each(|input| self.plane.handle(now, input));
            self.plane.poll(now, &mut outputs);
            hold.review(&self.plane)?;
            self.samples.deliver_due(now.at, &self.plane);
            // The patience of a dial or a knock must not be used up by the turn that asked for it.
            let now = clock::now();
            for output in outputs.drain(..) {
                match output {
                    ControlOutput::Datagram(to, payload) => self.peers.send_datagram(now.at, to, payload),
                    ControlOutput::Message(to, message) => self.peers.send_message(now.at, to, message),
                    ControlOutput::Knock(address) => self.peers.knock(now.at, address),
                    ControlOutput::Data(word) => {
                        if let Some(index) = word.index_if_brokers_changed() {
                            tracing::debug!(index, turn = ?(now.at - began), "a change of brokers is applied");
                        }
                        self.data.send(DataMail::Input(DataInput::Control(word)))
                    }
                    ControlOutput::Disk(job) => {
                        let (disk, mailbox) = (Arc::clone(&self.disk), self.reactor.mailbox());
                        disk_worker.run(move || {
                            mailbox.send(ControlMail::Input(ControlInput::Disk(job.run(&*disk))))
                        });
                    }
                    ControlOutput::Address(job) => {
                        let mover =
                            self.mover.as_ref().expect("only a broker with a floating address has such jobs");
                        let mailbox = self.reactor.mailbox();
                        mover.begin(job, move |outcome| {
                            mailbox.send(ControlMail::Input(ControlInput::Address(job.ip, outcome)))
                        });
                    }
                    ControlOutput::LookForAddress(ip) => {
                        let is_on_this_machine = floating::is_on_this_machine(ip);
                        inputs.push(ControlInput::LookedForAddress { is_on_this_machine });
                    }
                    ControlOutput::Tickle { server, clients } => {
                        tickler.run(move || tickle::send(server, &clients))
                    }
                    // The last job still holds the ports if it has yet to end.
                    ControlOutput::HangUp if Arc::strong_count(&client_ports) > 1 => {}
                    ControlOutput::HangUp => {
                        let ports = Arc::clone(&client_ports);
                        hanger.run(move || match net::hang_up(&ports) {
                            Ok(()) => {
                                tracing::warn!("the data thread is stuck, so its clients were hung up on")
                            }
                            Err(why) => {
                                tracing::warn!("cannot hang up on a stuck data thread's clients: {why}")
                            }
                        });
                    }
                    ControlOutput::Exit(result) => _ = exit.get_or_insert(result),
                }
            }
            let is_starting = self.peers.reception.is_starting;
            self.peers.operators.answer(|| Report { is_starting, ..self.plane.report() });
            self.peers.set_round_trip(self.plane.round_trip());
            self.peers.flush(now.at);
            let took = clock::moment() - began;
            if took >= LONG_TURN {
                // The CPU time tells a broker that had too much to do from one that its machine kept waiting.
                let (turn_ms, cpu_ms) = (took.as_millis(), stopwatch.lap().as_millis());
                tracing::warn!(turn_ms, cpu_ms, inputs = input_count, "the control thread was slow");
            }
            if let Some(result) = exit {
                self.wind_down();
                return result.map_err(Error::Fatal);
            }
            deadline = earliest([
                self.plane.deadline(),
                self.peers.deadline(),
                self.peers.reception.deadline(),
                self.samples.deadline(),
            ]);
        }
    }

    fn wait(&mut self, deadline: Option<Moment>) -> Vec<ControlMail> {
        let mut mail = Vec::new();
        self.reactor.wait(deadline, &mut mail);
        mail
    }

    /// Takes in all that the last wait found. Says whether the data thread ended.
    fn gather(&mut self, mail: Vec<ControlMail>, inputs: &mut Vec<ControlInput>) -> Result<bool, Error> {
        let (now, mut data_ended) = (clock::moment(), false);
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Signals => inputs.extend(self.signals.pending().map(|_| ControlInput::Terminate)),
                _ => self.peers.note(now, source, id, event),
            }
        }
        let now = clock::moment();
        for mail in mail {
            match mail {
                ControlMail::Input(input) => inputs.push(input),
                ControlMail::Dial(to) => self.peers.dial_link(now, to),
                ControlMail::DialBulk(to) => self.peers.dial_bulk(now, to),
                ControlMail::Sample(Freshness::AsKnown, deliver) => deliver(self.plane.sample(now)),
                ControlMail::Sample(Freshness::Confirmed, deliver) => {
                    self.samples.add(clock::now(), &mut self.plane, deliver)
                }
                ControlMail::Serving => self.peers.reception.handle_serving(),
                ControlMail::DataEnded(result) => data_ended = result.map(|()| true)?,
            }
        }
        self.peers.read(now, inputs);
        Ok(data_ended)
    }

    /// Lets both threads send what they have queued, without waiting long for anyone.
    fn wind_down(&mut self) {
        let until = clock::moment() + FLUSH_WITHIN;
        self.data.send(DataMail::Stop { until });
        let mut data_ended = false;
        while !(data_ended && self.peers.is_flushed()) && clock::moment() < until {
            let mail = self.wait(earliest([Some(until), self.peers.deadline()]));
            data_ended |= self.gather(mail, &mut Vec::new()).unwrap_or(true);
            self.peers.flush(clock::moment());
        }
    }
}
