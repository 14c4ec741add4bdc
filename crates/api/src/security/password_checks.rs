//! PLAIN leaves the slow part of checking a password to the broker, and any stranger may ask for it.
//!
//! So the driver does it on another thread, one at a time, and networks take turns. Those that are [`Guessers`] go last,
//! and rest together after each wrong guess, so they delay only each other. A password that fitted is recognised the
//! next time, so a crowd that reconnects does not queue. But a network that has lately tried another password for the same
//! user learns even that only in its turn.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use shoal_auth::oauth::Signer;
use shoal_auth::{Credential, Fingerprint, Hash, Password};
use shoal_base::{Guessers, Moment, Network};

use super::Passwords;
use crate::ConnectionId;

const REST_AFTER_WRONG: Duration = Duration::from_millis(50);
const MAX_RECOGNISED: usize = 1 << 16;

/// For the driver to run, anywhere but on an event loop.
#[derive(Debug)]
pub struct PasswordCheck {
    connection: ConnectionId,
    judge: Judge,
    password: Password,
    fingerprint: Fingerprint,
}

/// What a password must fit. A token is checked as a password is, and fits the key that signed it.
#[derive(Debug)]
pub(super) enum Judge {
    Credential(Credential),
    Signer(Signer),
}

#[derive(Debug)]
pub struct CheckedPassword {
    connection: ConnectionId,
    fingerprint: Fingerprint,
    fits: bool,
}

impl PasswordCheck {
    pub fn run(self) -> CheckedPassword {
        let fits = match &self.judge {
            Judge::Credential(credential) => credential.fits(&self.password),
            Judge::Signer(signer) => signer.has_signed(&self.password),
        };
        CheckedPassword { connection: self.connection, fingerprint: self.fingerprint, fits }
    }
}

/// Networks that wait for a turn. One may since have lost all its connections.
#[derive(Default)]
struct Turns {
    networks: BTreeSet<Network>,
    last_served: Option<Network>,
}

impl Turns {
    fn pop(&mut self) -> Option<Network> {
        let after_last = self.last_served.map_or(Unbounded, Excluded);
        let &next = self.networks.range((after_last, Unbounded)).next().or(self.networks.first())?;
        self.last_served = Some(next);
        self.networks.take(&next)
    }
}

#[derive(Default)]
pub(super) struct PasswordChecks {
    networks: BTreeMap<ConnectionId, Network>,
    waiting: BTreeMap<(Network, ConnectionId), PasswordCheck>,
    /// Every network that waits is in one of these two, and moves to the second when it is found to be a guesser.
    turns: Turns,
    turns_of_guessers: Turns,
    guessers: Guessers,
    /// The networks that have lately offered an unrecognised password, each with the account that it was for.
    doubted: Guessers<(Network, Fingerprint)>,
    /// Those from which somebody has just left without a verdict.
    deserted: BTreeSet<Network>,
    running: Option<Network>,
    rest_until: Moment,
    /// Whether each password fitted the credential that it was checked against, so a change makes all of them new.
    /// A wrong one that comes again is no guess, but a client that has missed a change.
    recognised: BTreeMap<Fingerprint, bool>,
    verdicts: Vec<(ConnectionId, bool)>,
}

impl PasswordChecks {
    pub fn ask(
        &mut self,
        now: Moment,
        connection: ConnectionId,
        from: IpAddr,
        passwords: &Passwords,
        judge: Judge,
        password: Password,
    ) {
        let credential = match &judge {
            Judge::Credential(credential) => credential.clone(),
            Judge::Signer(signer) => Credential::decoy(Hash::Sha256, signer.digest()),
        };
        let (network, fingerprint) =
            (Network::of(from), passwords.entropy.fingerprint(&credential, &password));
        let attempt = (network, passwords.entropy.fingerprint(&credential, &Password::new("")));
        match self.recognised.get(&fingerprint) {
            None => self.doubted.add(now, attempt),
            Some(true) if self.doubted.contains(now, attempt) => {}
            Some(&fits) => return self.verdicts.push((connection, fits)),
        }
        self.networks.insert(connection, network);
        self.waiting
            .insert((network, connection), PasswordCheck { connection, judge, password, fingerprint });
        self.turns.networks.insert(network);
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        if let Some(network) = self.networks.remove(&connection) {
            self.waiting.remove(&(network, connection));
            self.deserted.insert(network);
            if self.first_of(network).is_none() {
                self.turns.networks.remove(&network);
                self.turns_of_guessers.networks.remove(&network);
            }
        }
    }

    pub fn handle_checked(&mut self, now: Moment, checked: CheckedPassword) {
        let network = self.running.take().expect("one check runs at a time");
        self.verdicts.push((checked.connection, checked.fits));
        if !checked.fits {
            self.guessers.add(now, network);
            self.rest_until = now + REST_AFTER_WRONG;
        }
        if self.recognised.len() == MAX_RECOGNISED {
            self.recognised.clear();
        }
        self.recognised.insert(checked.fingerprint, checked.fits);
    }

    pub fn start_next(&mut self, now: Moment) -> Option<PasswordCheck> {
        while let Some(network) = self.deserted.pop_first() {
            self.guessers.add(now, network);
        }
        while self.running.is_none() {
            let network = self.next_turn(now)?;
            let Some(connection) = self.first_of(network) else { continue };
            self.networks.remove(&connection);
            let check = self.waiting.remove(&(network, connection)).expect("it was just found");
            self.turns.networks.extend(self.first_of(network).map(|_| network));
            let Some(&fits) = self.recognised.get(&check.fingerprint) else {
                self.running = Some(network);
                return Some(check);
            };
            self.verdicts.push((connection, fits));
        }
        None
    }

    pub fn next_verdict(&mut self) -> Option<(ConnectionId, bool)> {
        self.verdicts.pop()
    }

    pub fn deadline(&self) -> Option<Moment> {
        (self.running.is_none() && !self.waiting.is_empty()).then_some(self.rest_until)
    }

    fn next_turn(&mut self, now: Moment) -> Option<Network> {
        while let Some(network) = self.turns.pop() {
            if !self.guessers.contains(now, network) {
                return Some(network);
            }
            self.turns_of_guessers.networks.insert(network);
        }
        if now < self.rest_until { None } else { self.turns_of_guessers.pop() }
    }

    fn first_of(&self, network: Network) -> Option<ConnectionId> {
        let (&(found, connection), _) = self.waiting.range((network, ConnectionId(0))..).next()?;
        (found == network).then_some(connection)
    }
}
