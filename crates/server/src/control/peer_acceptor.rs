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
use shoal_base::{Incarnation, Moment, Strangers};

use crate::certificates::Certificates;
use crate::events::Source;
use crate::net::Stream;
use crate::peer::{Agreement, Channel, Encryption, Failure, Handshake, Lane, Secret, Step};
use crate::process;

/// Shorter than the kernel's first retry, so that fresh attempts take the place of its back-off.
const CONNECT_WITHIN: Duration = Duration::from_millis(500);
/// The data plane is promised a prompt answer.
const LINK_WITHIN: Duration = Duration::from_secs(1);
/// Outlasts a stall of the other process.
const PROVE_WITHIN: Duration = Duration::from_secs(5);

/// How long bytes may go unacknowledged. A link is dearer to set up again, so it outlasts a tolerated stall of a machine.
fn give_up_after(lane: Lane) -> Duration {
    match lane {
        Lane::Control => Duration::from_millis(1500),
        Lane::Data | Lane::Bulk | Lane::Operator => Duration::from_secs(3),
    }
}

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
    started: Moment,
}

impl Visit {
    fn expires(&self) -> Moment {
        match self.dialled {
            _ if !self.connected => self.started + CONNECT_WITHIN,
            Some(Lane::Data) => self.started + LINK_WITHIN,
            _ => self.started + PROVE_WITHIN,
        }
    }

    fn advance(&mut self, certificates: Option<&Certificates>) -> Result<Option<Agreement>, Trouble> {
        if !self.connected {
            self.stream.connected()?;
            self.connected = true;
            self.stream.tune()?;
            self.stream.give_up_after(give_up_after(Lane::Control))?;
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

    fn end(self, registry: &Registry, result: Result<Agreement, Trouble>) -> Outcome {
        let Self { mut stream, address, dialled, .. } = self;
        let result = result.and_then(|agreement| {
            let Agreement { lane, with_itself: is_myself, checks_clients, .. } = agreement;
            stream.deregister(registry)?;
            stream.tune()?;
            stream.give_up_after(give_up_after(lane))?;
            Ok(Proven { channel: Channel::new(stream, address, agreement), lane, is_myself, checks_clients })
        });
        match dialled {
            Some(lane) => Outcome::Dialled { to: address, lane, result },
            None => Outcome::Accepted { from: address, result },
        }
    }
}

pub struct PeerAcceptor {
    secret: Secret,
    certificates: Option<Certificates>,
    me: Incarnation,
    checks_clients: bool,
    visits: BTreeMap<u64, Visit>,
    last_id: u64,
    /// The accepted ones among the visits.
    strangers: Strangers<u64>,
    max_strangers: usize,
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
            secret,
            certificates,
            me,
            checks_clients,
            visits,
            last_id: 0,
            strangers,
            max_strangers,
            expiries,
            outcomes,
        }
    }

    pub fn would_encrypt(&self) -> bool {
        self.certificates.is_some()
    }

    /// Exactly one outcome follows.
    pub fn dial(&mut self, now: Moment, registry: &Registry, to: SocketAddr, lane: Lane) {
        match Stream::dial(to) {
            Ok(stream) => self.begin(now, registry, stream, to, Some(lane)),
            Err(error) => self.outcomes.push(Outcome::Dialled { to, lane, result: Err(error.into()) }),
        }
    }

    pub fn admit(&mut self, now: Moment, registry: &Registry, stream: Stream, from: SocketAddr) {
        if self.strangers.count() >= self.max_strangers
            && let Some(displaced) = self.strangers.next_to_go()
        {
            self.end(registry, displaced, Err(Trouble::Silence));
        }
        self.begin(now, registry, stream, from, None);
    }

    pub fn note(&mut self, registry: &Registry, id: u64, event: &Event) {
        let Some(visit) = self.visits.get_mut(&id) else { return };
        visit.stream.note(event);
        self.expiries.remove(&(visit.expires(), id));
        match visit.advance(self.certificates.as_ref()).transpose() {
            Some(result) => self.end(registry, id, result),
            None => _ = self.expiries.insert((visit.expires(), id)),
        }
    }

    pub fn take_outcomes(&mut self, now: Moment, registry: &Registry) -> Vec<Outcome> {
        while let Some(&(expires, id)) = self.expiries.first()
            && expires <= now
        {
            self.end(registry, id, Err(Trouble::Silence));
        }
        mem::take(&mut self.outcomes)
    }

    pub fn deadline(&self) -> Option<Moment> {
        if self.outcomes.is_empty() { self.expiries.first().map(|&(at, _)| at) } else { Some(Moment::START) }
    }

    fn begin(
        &mut self,
        now: Moment,
        registry: &Registry,
        stream: Stream,
        address: SocketAddr,
        dialled: Option<Lane>,
    ) {
        self.last_id += 1;
        let (id, heard, mut to_say) = (self.last_id, Vec::new(), Vec::new());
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
        if let Err(error) = visit.stream.register(registry, Source::Handshake.token(id)) {
            return self.outcomes.push(visit.end(registry, Err(error.into())));
        }
        if dialled.is_none() {
            self.strangers.insert(id, address.ip());
        }
        self.expiries.insert((visit.expires(), id));
        self.visits.insert(id, visit);
    }

    fn end(&mut self, registry: &Registry, id: u64, result: Result<Agreement, Trouble>) {
        let visit = self.visits.remove(&id).expect("only visits in progress are indexed");
        self.strangers.remove(id);
        self.expiries.remove(&(visit.expires(), id));
        match result {
            Ok(_) => self.strangers.note_proof(visit.address.ip()),
            Err(Trouble::Silence) => visit.stream.reset_on_close(),
            Err(_) => {}
        }
        self.outcomes.push(visit.end(registry, result));
    }
}
