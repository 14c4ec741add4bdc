//! Every connection between brokers, dialled or accepted, for control or for data, starts here and
//! leaves once both sides have proved themselves. Until then it gets a few dozen bytes, a few
//! seconds, and one of a limited number of places.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind, IoSlice};
use std::mem;
use std::net::SocketAddr;
use std::time::Duration;

use mio::Registry;
use mio::event::Event;
use shoal_base::failover::{CONTROL_UNACKNOWLEDGED, HANDSHAKE_TIMEOUT, LINK_UNACKNOWLEDGED};
use shoal_base::{Incarnation, Moment, RoundTrip, Strangers, earliest};
use shoal_node::peers::{DialStep, Dials};

use crate::certificates::Certificates;
use crate::events::Source;
use crate::net::Stream;
use crate::peer::{Agreement, Channel, Encryption, Failure, Handshake, Lane, Secret, Step};
use crate::process;

/// How long bytes may go unacknowledged.
pub fn give_up_after(lane: Lane, round_trip: RoundTrip) -> Duration {
    round_trip.longest + if lane == Lane::Control { CONTROL_UNACKNOWLEDGED } else { LINK_UNACKNOWLEDGED }
}

/// What is dialled. Bulk connections to one broker each have a number of their own.
type Target = (SocketAddr, Lane, u64);

/// The numbers of accepted visits begin here, and those of attempts never reach it.
const FIRST_ACCEPTED: u64 = 1 << 48;

#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    #[error("it did not answer in time")]
    Silence,
    #[error(transparent)]
    Connection(#[from] io::Error),
    #[error(transparent)]
    Handshake(#[from] Failure),
}

pub enum Outcome {
    Dialled { to: SocketAddr, lane: Lane, result: Result<Proven, Trouble> },
    Accepted { from: SocketAddr, result: Result<Proven, Trouble> },
}

pub struct Proven {
    pub channel: Channel,
    pub lane: Lane,
    pub is_myself: bool,
    pub checks_clients: bool,
    /// When the attempt began, if it was dialled.
    pub started: Moment,
}

struct Visit {
    stream: Stream,
    address: SocketAddr,
    dialled: Option<Lane>,
    connected: bool,
    handshake: Handshake,
    /// TLS has started, and its own handshake has not ended.
    encrypting: bool,
    heard: Vec<u8>,
    to_say: Vec<u8>,
    /// If it was accepted, when its present stage began.
    started: Moment,
}

impl Visit {
    fn advance(&mut self, certificates: Option<&Certificates>) -> Result<Option<Agreement>, Trouble> {
        if !self.connected {
            self.stream.connected()?;
            self.connected = true;
            self.stream.tune()?;
            self.stream.give_up_after(LINK_UNACKNOWLEDGED)?;
            self.speak()?;
        }
        while self.finish_encrypting()?
            && let Some(message) = self.listen()?
        {
            let step = self.handshake.hear(&message, &mut self.to_say);
            let spoken = self.speak();
            match step {
                Step::Failed(failure) => return Err(failure.into()),
                Step::More => spoken?,
                Step::Encrypt => {
                    spoken?;
                    let certificates = certificates.expect("we said that we were willing");
                    self.encrypting = true;
                    self.stream.start_tls(match self.dialled {
                        Some(_) => certificates.dial_peer(self.address.ip()),
                        None => certificates.accept_peer(),
                    });
                }
                Step::Agreed(agreement) => return Ok(spoken.map(|()| Some(agreement))?),
            }
        }
        Ok(None)
    }

    /// Whether our own messages can go on.
    fn finish_encrypting(&mut self) -> io::Result<bool> {
        if self.encrypting && self.stream.shake_hands()? {
            self.encrypting = false;
            let session = self.stream.tls().expect("it has started");
            let key = session.export_keying_material([0; 32], b"EXPERIMENTAL shoal peers", None);
            self.handshake.bind(&key.map_err(io::Error::other)?, &mut self.to_say);
            self.speak()?;
        }
        Ok(!self.encrypting)
    }

    /// Reads no byte beyond the next message, since frames may follow it.
    fn listen(&mut self) -> io::Result<Option<Vec<u8>>> {
        let (had, wants) = (self.heard.len(), self.handshake.wants());
        self.heard.resize(wants, 0);
        let count = self.stream.read(&mut self.heard[had..])?;
        self.heard.truncate(had + count);
        Ok((self.heard.len() == wants).then(|| mem::take(&mut self.heard)))
    }

    /// A new socket always has room for these few bytes.
    fn speak(&mut self) -> io::Result<()> {
        let words = mem::take(&mut self.to_say);
        if words.is_empty() || self.stream.write(&[IoSlice::new(&words)]) == words.len() {
            Ok(())
        } else {
            Err(ErrorKind::BrokenPipe.into())
        }
    }

    /// It rises with each stage that gets a time-out of its own. A stranger reaches none before it has proved itself.
    fn stage(&self) -> u8 {
        u8::from(self.connected) + u8::from(self.stream.tls().is_some())
    }

    fn prove(
        self,
        registry: &Registry,
        agreement: Agreement,
        round_trip: RoundTrip,
    ) -> Result<Proven, Trouble> {
        let Self { mut stream, address, started, .. } = self;
        let Agreement { lane, with_itself: is_myself, checks_clients, .. } = agreement;
        stream.deregister(registry)?;
        stream.tune()?;
        stream.give_up_after(give_up_after(lane, round_trip))?;
        Ok(Proven {
            channel: Channel::new(stream, address, agreement),
            lane,
            is_myself,
            checks_clients,
            started,
        })
    }
}

pub struct PeerAcceptor {
    pub round_trip: RoundTrip,
    dials: Dials<Target>,
    secret: Secret,
    certificates: Option<Certificates>,
    me: Incarnation,
    checks_clients: bool,
    visits: BTreeMap<u64, Visit>,
    last_id: u64,
    /// The accepted ones among the visits.
    strangers: Strangers<u64>,
    max_strangers: usize,
    /// Of the accepted ones.
    expiries: BTreeSet<(Moment, u64)>,
    outcomes: Vec<Outcome>,
}

impl PeerAcceptor {
    pub fn new(
        secret: Secret,
        certificates: Option<Certificates>,
        me: Incarnation,
        checks_clients: bool,
    ) -> Self {
        let (visits, strangers, expiries, outcomes) = Default::default();
        let max_strangers = process::raise_open_file_limit().peer_strangers();
        Self {
            round_trip: RoundTrip::default(),
            dials: Dials::default(),
            secret,
            certificates,
            me,
            checks_clients,
            visits,
            last_id: FIRST_ACCEPTED,
            strangers,
            max_strangers,
            expiries,
            outcomes,
        }
    }

    pub fn would_encrypt(&self) -> bool {
        self.certificates.is_some()
    }

    /// Fresh attempts are made until then. One outcome follows, which all who dial the same meanwhile share, but for bulk.
    pub fn dial(&mut self, now: Moment, to: SocketAddr, lane: Lane, until: Moment) {
        self.last_id += 1;
        self.dials.want(now, (to, lane, if lane == Lane::Bulk { self.last_id } else { 0 }), until);
    }

    pub fn admit(&mut self, now: Moment, registry: &Registry, stream: Stream, from: SocketAddr) {
        if self.strangers.count() >= self.max_strangers
            && let Some(displaced) = self.strangers.next_to_go()
        {
            self.end(registry, displaced, Err(Trouble::Silence));
        }
        self.last_id += 1;
        self.strangers.insert(self.last_id, from.ip());
        self.expiries.insert((now + HANDSHAKE_TIMEOUT, self.last_id));
        self.begin(now, registry, self.last_id, stream, from, None);
    }

    pub fn note(&mut self, now: Moment, registry: &Registry, id: u64, event: &Event) {
        let Some(visit) = self.visits.get_mut(&id) else { return };
        visit.stream.note(event);
        let stage = visit.stage();
        match visit.advance(self.certificates.as_ref()).transpose() {
            Some(result) => self.end(registry, id, result),
            None if visit.stage() == stage => {}
            None if visit.dialled.is_some() => self.dials.handle_progress(now, id),
            None => {
                self.expiries.remove(&(mem::replace(&mut visit.started, now) + HANDSHAKE_TIMEOUT, id));
                self.expiries.insert((now + HANDSHAKE_TIMEOUT, id));
            }
        }
        self.abandon_attempts();
    }

    /// Makes the attempts that are due, and ends what has taken too long.
    pub fn poll(&mut self, now: Moment, registry: &Registry) {
        for step in self.dials.poll(now) {
            match step {
                DialStep::Connect(id, (to, lane, _)) => match Stream::dial(to) {
                    Ok(stream) => self.begin(now, registry, id, stream, to, Some(lane)),
                    Err(error) => {
                        self.dials.end(id);
                        self.outcomes.push(Outcome::Dialled { to, lane, result: Err(error.into()) })
                    }
                },
                DialStep::Silence((to, lane, _)) => {
                    self.outcomes.push(Outcome::Dialled { to, lane, result: Err(Trouble::Silence) })
                }
            }
        }
        self.abandon_attempts();
        while let Some(&(expires, id)) = self.expiries.first()
            && expires <= now
        {
            self.end(registry, id, Err(Trouble::Silence));
        }
    }

    fn abandon_attempts(&mut self) {
        let abandoned = self.dials.take_abandoned().filter_map(|id| self.visits.remove(&id));
        abandoned.for_each(|visit| visit.stream.reset_on_close());
    }

    pub fn take_outcomes(&mut self) -> Vec<Outcome> {
        mem::take(&mut self.outcomes)
    }

    pub fn deadline(&self) -> Option<Moment> {
        let outcomes = (!self.outcomes.is_empty()).then_some(Moment::START);
        earliest([outcomes, self.dials.deadline(), self.expiries.first().map(|&(at, _)| at)])
    }

    fn begin(
        &mut self,
        now: Moment,
        registry: &Registry,
        id: u64,
        stream: Stream,
        address: SocketAddr,
        dialled: Option<Lane>,
    ) {
        let (heard, mut to_say) = (Vec::new(), Vec::new());
        let encryption = match &self.certificates {
            None => Encryption::Unable,
            Some(certificates) if certificates.demanded_of_peers => Encryption::Demanded,
            Some(_) => Encryption::Willing,
        };
        let handshake =
            Handshake::accept(self.secret.clone(), self.me, encryption).checking_clients(self.checks_clients);
        let handshake = match dialled {
            Some(lane) => handshake.into_dialler(lane, &mut to_say),
            None => handshake,
        };
        let connected = dialled.is_none();
        let mut visit = Visit {
            stream,
            address,
            dialled,
            connected,
            handshake,
            encrypting: false,
            heard,
            to_say,
            started: now,
        };
        let registered = visit.stream.register(registry, Source::Handshake.token(id));
        self.visits.insert(id, visit);
        if let Err(error) = registered {
            self.end(registry, id, Err(error.into()));
        }
    }

    fn end(&mut self, registry: &Registry, id: u64, result: Result<Agreement, Trouble>) {
        let visit = self.visits.remove(&id).expect("only visits in progress are indexed");
        self.dials.end(id);
        self.strangers.remove(id);
        self.expiries.remove(&(visit.started + HANDSHAKE_TIMEOUT, id));
        match result {
            Ok(_) => self.strangers.note_proof(visit.address.ip()),
            Err(Trouble::Silence) => visit.stream.reset_on_close(),
            Err(_) => {}
        }
        let (address, dialled) = (visit.address, visit.dialled);
        let result = result.and_then(|agreement| visit.prove(registry, agreement, self.round_trip));
        self.outcomes.push(match dialled {
            Some(lane) => Outcome::Dialled { to: address, lane, result },
            None => Outcome::Accepted { from: address, result },
        });
    }
}
