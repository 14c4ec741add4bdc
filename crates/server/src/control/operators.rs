//! Both ends of the connections over which an operator's command talks to brokers. They go to the peer port, so the
//! secret is their only credential, and they work before there is a cluster to keep users and rights.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use mio::Registry;
use mio::event::Event;
use shoal_base::{Incarnation, Moment, decode, earliest, encode};
use shoal_metadata::Endpoint;
use shoal_node::ControlInput;
use shoal_node::quorum::{Instruction, Report};

use super::peer_acceptor::{Outcome, PeerAcceptor, Trouble};
use crate::certificates::Certificates;
use crate::events::{Reactor, Source};
use crate::net::Scratch;
use crate::peer::{Arrival, Channel, Channels, Lane};
use crate::{Error, Secret, TlsFiles, clock, names};

const MAX_FRAME_BYTES: usize = 1 << 20;
const ANSWER_WITHIN: Duration = Duration::from_secs(6);

/// A broker's end.
pub struct Operators {
    channels: Channels,
    unanswered: Vec<u64>,
}

impl Operators {
    pub fn new() -> Self {
        Self { channels: Channels::of(Source::Operator, MAX_FRAME_BYTES), unanswered: Vec::new() }
    }

    pub fn handle_accepted(&mut self, registry: &Registry, channel: Channel) {
        // If it cannot be watched it is closed, and the command tries again.
        _ = self.channels.add(registry, channel);
    }

    pub fn note(&mut self, id: u64, event: &Event) {
        self.channels.note(id, event);
    }

    pub fn read(&mut self, scratch: &mut Scratch, inputs: &mut Vec<ControlInput>) {
        self.channels.read(scratch, |id, arrival| {
            if let Arrival::Frame(frame) = arrival {
                inputs.extend(decode(&frame).map(ControlInput::Operator));
                self.unanswered.push(id);
            }
        });
    }

    /// A connection carries one instruction, and its answer.
    pub fn answer(&mut self, report: impl Fn() -> Report) {
        for id in self.unanswered.drain(..) {
            self.channels.send(id, &Bytes::from(encode(&report())).into());
            self.channels.close(id);
        }
        self.channels.flush();
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.channels.deadline()
    }
}

/// Why a broker gave no report.
#[derive(Debug, thiserror::Error)]
pub enum NoReport {
    /// Asking again may help.
    #[error("{0}")]
    Absent(String),
    #[error("{0}")]
    Rejected(String),
}

/// The command's end.
pub struct Console {
    secret: Secret,
    certificates: Option<Certificates>,
}

impl Console {
    pub fn new(secret: Option<Secret>, tls: Option<TlsFiles>) -> Result<Self, Error> {
        let certificates = tls.map(|files| Certificates::watch(files, false)).transpose()?;
        Ok(Self { secret: secret.unwrap_or_else(|| Secret::new(b"")), certificates })
    }

    /// Blocks for a few seconds at most.
    pub fn tell(&self, broker: &Endpoint, instruction: &Instruction) -> Result<Report, NoReport> {
        let address = names::look_up(broker).ok_or(NoReport::Absent("its name does not resolve".into()))?;
        match self.exchange(address, encode(instruction).into()) {
            Ok(Some(answer)) => {
                decode(&answer).map_err(|_| NoReport::Rejected("it runs another version of Shoal".into()))
            }
            Ok(None) => {
                Err(NoReport::Absent("it hangs up; if it has --tls-peer-ca, pass a --tls-cert".into()))
            }
            Err(Trouble::Handshake(failure)) => Err(NoReport::Rejected(failure.to_string())),
            Err(trouble) => Err(NoReport::Absent(trouble.to_string())),
        }
    }

    fn exchange(&self, address: SocketAddr, question: Bytes) -> Result<Option<Bytes>, Trouble> {
        let (mut reactor, me) = (Reactor::<()>::new()?, Incarnation(clock::random()));
        let mut peer_acceptor = PeerAcceptor::new(self.secret.clone(), self.certificates.clone(), me, false);
        let (mut channels, mut scratch) = (Channels::new(MAX_FRAME_BYTES), Scratch::default());
        let give_up = clock::moment() + ANSWER_WITHIN;
        peer_acceptor.dial(clock::moment(), address, Lane::Operator, clock::moment());
        while clock::moment() < give_up {
            reactor.wait(
                earliest([Some(give_up), peer_acceptor.deadline(), channels.deadline()]),
                &mut Vec::new(),
            );
            for (source, id, event) in reactor.events() {
                match source {
                    Source::Handshake => peer_acceptor.note(clock::moment(), reactor.registry(), id, event),
                    _ => channels.note(id, event),
                }
            }
            peer_acceptor.poll(clock::moment(), reactor.registry());
            for outcome in peer_acceptor.take_outcomes() {
                let (Outcome::Dialled { result, .. } | Outcome::Accepted { result, .. }) = outcome;
                let id = channels.add(reactor.registry(), result?.channel)?;
                channels.send(id, &question.clone().into());
            }
            let mut first = None;
            channels.read(&mut scratch, |_, arrival| _ = first.get_or_insert(arrival));
            match first {
                Some(Arrival::Frame(answer)) => return Ok(Some(answer)),
                Some(Arrival::End) => return Ok(None),
                None => channels.flush(),
            }
        }
        Err(Trouble::Silence)
    }
}
