//! SaslHandshake and SaslAuthenticate: how a stranger becomes a caller. It has one try and a few seconds.

use std::collections::BTreeMap;
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use shoal_auth::scram::{Challenge, Opening};
use shoal_auth::{Hash, Nonces, plain};
use shoal_base::{Moment, Now, earliest};
use shoal_metadata::Image;
use shoal_wire::ErrorCode;
use shoal_wire::messages::{
    ApiKey, SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};

use super::password_checks::{CheckedPassword, PasswordChecks};
use super::{Policy, Rights};
use crate::alarms::Alarms;
use crate::connections::{Connections, Responder};
use crate::handler::{Call, Handler};
use crate::{Api, ConnectionId, Origin, Output};

const PATIENCE: Duration = Duration::from_secs(10);
/// When they are taken the oldest goes, so squatters cannot keep a quick client out.
const MAX_STRANGERS: usize = 16_384;
const WARN_EVERY: Duration = Duration::from_secs(10);

pub(crate) fn is_for_strangers(key: ApiKey) -> bool {
    matches!(key, ApiKey::ApiVersions | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate)
}

enum Stage {
    Unannounced,
    Scram(Hash),
    Challenged(Box<Challenge>),
    Plain,
    /// The password of this user is being checked.
    Checking(Responder, String),
}

struct Login {
    stage: Stage,
    expires: Moment,
}

pub(crate) struct Logins {
    pub policy: Policy,
    /// Present if passwords are taken.
    nonces: Option<Nonces>,
    unfinished: BTreeMap<ConnectionId, Login>,
    alarms: Alarms,
    checks: PasswordChecks,
    failures: u64,
    quiet_until: Moment,
    /// That this broker ignores the cluster's ACLs.
    has_warned: bool,
}

impl Logins {
    pub fn new(policy: Policy) -> Self {
        let nonces = policy.passwords.as_ref().map(|passwords| Nonces::new(&passwords.entropy));
        let (unfinished, alarms, checks, failures, quiet_until, has_warned) = Default::default();
        Self { policy, nonces, unfinished, alarms, checks, failures, quiet_until, has_warned }
    }

    /// `None` for a stranger.
    pub fn greet(&mut self, now: Now, connection: ConnectionId, origin: &Origin) -> Option<Rights> {
        if !self.policy.authenticates() {
            return Some(Rights::UNBOUND);
        }
        let certified =
            origin.certificate.as_ref().map(|name| Rights::new(&self.policy, name, origin.address.ip()));
        if certified.is_none() {
            self.login_of(now, connection);
        }
        certified
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.end(connection);
    }

    pub fn handle_image(&mut self, image: &Image) {
        if !self.policy.authenticates()
            && image.access().has_acls()
            && !mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!("the cluster has ACLs, and this broker does NOT enforce them; give it --sasl");
        }
    }

    pub fn handle_checked(&mut self, now: Now, checked: CheckedPassword) {
        self.checks.handle_checked(now.at, checked);
    }

    pub fn poll(&mut self, now: Now, connections: &mut Connections, outputs: &mut Vec<Output>) {
        while let Some(first) = self.alarms.next()
            && let Some(oldest) =
                self.alarms.take_due(if self.unfinished.len() > MAX_STRANGERS { first } else { now.at })
        {
            self.forget(oldest);
            connections.hang_up(oldest, "it did not log in in time");
        }
        outputs.extend(self.checks.start_next(now.at).map(Output::CheckPassword));
        while let Some((connection, fits)) = self.checks.next_verdict() {
            if let Some(Stage::Checking(to, user)) = self.end(connection) {
                let outcome = fits.then(|| (user, String::new())).ok_or(shoal_auth::Error::Wrong);
                self.conclude(now, to, outcome, connections);
            }
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.alarms.next(), self.checks.deadline()])
    }

    fn login_of(&mut self, now: Now, connection: ConnectionId) -> &mut Login {
        self.unfinished.entry(connection).or_insert_with(|| {
            self.alarms.set(now.at + PATIENCE, connection);
            Login { stage: Stage::Unannounced, expires: now.at + PATIENCE }
        })
    }

    fn end(&mut self, connection: ConnectionId) -> Option<Stage> {
        let Login { stage, expires } = self.unfinished.remove(&connection)?;
        self.alarms.cancel(expires, connection);
        self.checks.forget(connection);
        Some(stage)
    }

    /// With the user, and the last thing to tell it.
    fn conclude(
        &mut self,
        now: Now,
        to: Responder,
        outcome: Result<(String, String), shoal_auth::Error>,
        connections: &mut Connections,
    ) {
        let Some(from) = connections.origin(to.connection).map(|origin| origin.address) else { return };
        self.forget(to.connection);
        match outcome {
            Ok((user, last_word)) => {
                let rights = Rights::new(&self.policy, &user, from.ip());
                connections.welcome(to.connection, user, rights);
                connections.respond(to, &saying(last_word));
            }
            Err(why) => {
                self.failures += 1;
                // Without the name, which may be a password typed in the wrong place.
                if now.at >= self.quiet_until {
                    self.quiet_until = now.at + WARN_EVERY;
                    tracing::warn!(
                        "client {from} failed to log in: {why} ({} failures so far)",
                        self.failures
                    );
                }
                let response =
                    failing(ErrorCode::SaslAuthenticationFailed, format!("Authentication failed: {why}."));
                connections.respond_and_hang_up(to, &response);
            }
        }
    }
}

impl Handler for SaslHandshakeRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, to, .. }: Call<'_>) {
        let (logins, connections, connection) = (&mut api.logins, &mut api.connections, to.connection);
        let Some(origin) = connections.origin(connection) else { return };
        let response = SaslHandshakeResponse::default();
        let may_begin = match logins.unfinished.get(&connection) {
            Some(login) => matches!(login.stage, Stage::Unannounced),
            None => !connections.has_logged_in(connection),
        };
        if !may_begin || logins.policy.passwords.is_none() {
            return connections.respond(to, &response.with_error_code(ErrorCode::IllegalSaslState.code()));
        }
        let scram = Hash::ALL.map(|hash| (hash.mechanism(), Stage::Scram(hash)));
        let offered = Vec::from_iter(
            scram.into_iter().chain(origin.encrypted.then_some((plain::MECHANISM, Stage::Plain))),
        );
        let response = response.with_mechanisms(offered.iter().map(|&(name, _)| name.into()).collect());
        let error = match offered.into_iter().find(|(name, _)| self.mechanism == **name) {
            None => ErrorCode::UnsupportedSaslMechanism,
            // What follows version 0 is not framed as requests are.
            Some(_) if to.header.version == 0 => ErrorCode::UnsupportedVersion,
            Some((_, stage)) => {
                logins.login_of(now, connection).stage = stage;
                return connections.respond(to, &response);
            }
        };
        connections.respond_and_hang_up(to, &response.with_error_code(error.code()));
    }
}

impl Handler for SaslAuthenticateRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let (logins, connections, image) = (&mut api.logins, &mut api.connections, replicas.image());
        let (Some(login), Some(passwords), Some(nonces), Some(origin)) = (
            logins.unfinished.get_mut(&to.connection),
            &logins.policy.passwords,
            &mut logins.nonces,
            connections.origin(to.connection),
        ) else {
            return connections
                .respond(to, &failing(ErrorCode::IllegalSaslState, "No login is under way.".into()));
        };
        let outcome = match mem::replace(&mut login.stage, Stage::Unannounced) {
            Stage::Scram(hash) => match Opening::read(&self.auth_bytes) {
                Ok(opening) => {
                    let credential = passwords.credential(image, &opening.user, hash);
                    let (said, challenge) = opening.challenge(credential, &nonces.draw());
                    login.stage = Stage::Challenged(Box::new(challenge));
                    return connections.respond(to, &saying(said));
                }
                Err(why) => Err(why),
            },
            Stage::Challenged(challenge) => challenge.judge(&self.auth_bytes),
            Stage::Plain => match plain::read(&self.auth_bytes) {
                Ok((user, password)) => {
                    logins.checks.ask(to.connection, origin.address.ip(), passwords, image, user, password);
                    login.stage = Stage::Checking(to, user.into());
                    return;
                }
                Err(why) => Err(why),
            },
            Stage::Unannounced | Stage::Checking(..) => {
                let response = failing(ErrorCode::IllegalSaslState, "SaslHandshake comes first.".into());
                return connections.respond_and_hang_up(to, &response);
            }
        };
        logins.conclude(now, to, outcome, connections);
    }
}

fn saying(words: String) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default().with_error_message(None).with_auth_bytes(Bytes::from(words))
}

fn failing(error: ErrorCode, message: String) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default().with_error_code(error.code()).with_error_message(Some(message.into()))
}
