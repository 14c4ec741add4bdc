//! PLAIN leaves the slow part of checking a password to the broker, and any stranger may ask for it.
//!
//! So the driver does it on another thread, one at a time and with a rest after each wrong guess.
//! Addresses take turns, so a guesser delays mostly itself. A password that fitted is recognised the next
//! time at once, so a crowd that reconnects does not queue.

use std::collections::{BTreeMap, BTreeSet};
use std::net::IpAddr;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use shoal_auth::{Credential, Fingerprint, Password};
use shoal_base::Moment;
use shoal_metadata::Image;

use super::Passwords;
use crate::ConnectionId;

const REST_AFTER_WRONG: Duration = Duration::from_millis(50);
const MAX_RECOGNISED: usize = 1 << 16;

/// For the driver to run, anywhere but on an event loop.
#[derive(Debug)]
pub struct PasswordCheck {
    connection: ConnectionId,
    credential: Credential,
    password: Password,
    fingerprint: Fingerprint,
}

#[derive(Debug)]
pub struct CheckedPassword {
    connection: ConnectionId,
    fingerprint: Fingerprint,
    fits: bool,
}

impl PasswordCheck {
    pub fn run(self) -> CheckedPassword {
        let fits = self.credential.fits(&self.password);
        CheckedPassword { connection: self.connection, fingerprint: self.fingerprint, fits }
    }
}

#[derive(Default)]
pub(super) struct PasswordChecks {
    waiting: BTreeMap<ConnectionId, (IpAddr, PasswordCheck)>,
    turns: BTreeSet<(IpAddr, ConnectionId)>,
    last_served: Option<IpAddr>,
    running: bool,
    rest_until: Moment,
    /// Of passwords together with the credentials that they fitted, so a changed password is not among them.
    recognised: BTreeSet<Fingerprint>,
    verdicts: Vec<(ConnectionId, bool)>,
}

impl PasswordChecks {
    pub fn ask(
        &mut self,
        connection: ConnectionId,
        from: IpAddr,
        passwords: &Passwords,
        image: &Image,
        user: &str,
        password: Password,
    ) {
        let credential = passwords.any_credential(image, user);
        let fingerprint = passwords.entropy.fingerprint(&credential, &password);
        if self.recognised.contains(&fingerprint) {
            return self.verdicts.push((connection, true));
        }
        self.turns.insert((from, connection));
        self.waiting
            .insert(connection, (from, PasswordCheck { connection, credential, password, fingerprint }));
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.take(connection);
    }

    pub fn handle_checked(&mut self, now: Moment, checked: CheckedPassword) {
        self.running = false;
        self.verdicts.push((checked.connection, checked.fits));
        if !checked.fits {
            self.rest_until = now + REST_AFTER_WRONG;
            return;
        }
        if self.recognised.len() == MAX_RECOGNISED {
            self.recognised.clear();
        }
        self.recognised.insert(checked.fingerprint);
    }

    pub fn start_next(&mut self, now: Moment) -> Option<PasswordCheck> {
        while !self.running && now >= self.rest_until {
            let after_last =
                self.last_served.map_or(Unbounded, |last| Excluded((last, ConnectionId(u64::MAX))));
            let &(from, connection) =
                self.turns.range((after_last, Unbounded)).next().or(self.turns.first())?;
            let check = self.take(connection).expect("every turn is of one that waits");
            if !self.recognised.contains(&check.fingerprint) {
                (self.running, self.last_served) = (true, Some(from));
                return Some(check);
            }
            self.verdicts.push((connection, true));
        }
        None
    }

    pub fn next_verdict(&mut self) -> Option<(ConnectionId, bool)> {
        self.verdicts.pop()
    }

    pub fn deadline(&self) -> Option<Moment> {
        (!self.running && !self.waiting.is_empty()).then_some(self.rest_until)
    }

    fn take(&mut self, connection: ConnectionId) -> Option<PasswordCheck> {
        let (from, check) = self.waiting.remove(&connection)?;
        self.turns.remove(&(from, connection));
        Some(check)
    }
}
