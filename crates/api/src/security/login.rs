//! SaslHandshake and SaslAuthenticate: how a stranger becomes a caller. It has one try and a few seconds.
//!
//! A login lasts only as long as the credential that it was checked against, or as its token.
//!
//! After version 0 of the handshake the tokens travel bare, in both directions, and a failure can only be told by hanging up.

use std::collections::BTreeMap;
use std::mem;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use shoal_auth::scram::{Challenge, Opening};
use shoal_auth::{Decoys, Hash, Nonces, oauth, plain};
use shoal_base::{Moment, Network, Now, Strangers, earliest};
use shoal_kafka_codec::messages::{
    ApiKey, SaslAuthenticateRequest, SaslAuthenticateResponse, SaslHandshakeRequest, SaslHandshakeResponse,
};
use shoal_kafka_codec::{ErrorCode, Header};
use shoal_metadata::{Access, Admin, Image};

use super::audit::Denials;
use super::password_checks::{CheckedPassword, Judge, PasswordChecks};
use super::policy::Claim;
use super::proof_verdicts::ProofVerdicts;
use super::token_sessions::{KeyDigest, TokenSessions};
use super::{Passwords, Policy, Rights};
use crate::alarms::Alarms;
use crate::connections::{Connections, Reason, Responder};
use crate::handler::{Call, Handler};
use crate::{Api, ConnectionId, Origin, Output};

const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_STRANGERS: usize = 16_384;
const WARN_EVERY: Duration = Duration::from_secs(10);
/// Stands in for the header that such a token lacks. No request has that version.
pub(crate) const BARE_TOKEN: Header = Header { key: ApiKey::SaslAuthenticate, version: -1, correlation: 0 };

pub(crate) fn is_for_strangers(key: ApiKey) -> bool {
    matches!(key, ApiKey::ApiVersions | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate)
}

enum Stage {
    Unannounced,
    Scram(Hash),
    Challenged(Box<Challenge>, Claim),
    Plain,
    Bearer,
    /// Its password or token is being checked.
    Checking(Responder, Proof),
    /// Its proof has been judged, and it waits for its turn to be told.
    Judged(Responder, Result<(Proof, String), shoal_auth::Error>),
}

enum Proof {
    Password(Claim),
    Token { user: String, end: Moment, key: KeyDigest },
}

struct Login {
    stage: Stage,
    expires: Moment,
    /// It began without a lease on the metadata, and the user's password may have been set since the metadata was.
    is_unsure: bool,
}

pub(crate) struct Logins {
    pub policy: Policy,
    /// These two are present if passwords are taken.
    nonces: Option<Nonces>,
    decoys: Option<Decoys>,
    unfinished: BTreeMap<ConnectionId, Login>,
    /// The same connections.
    strangers: Strangers<ConnectionId>,
    /// Of those that have logged in.
    proven: BTreeMap<ConnectionId, Claim>,
    sessions: TokenSessions,
    denials: Arc<Denials>,
    denials_due: Option<Moment>,
    /// As of when those were last looked through.
    access: Access,
    /// What logins and rights are judged by, until this broker has registered.
    pub unconfirmed: Option<Image>,
    alarms: Alarms,
    checks: PasswordChecks,
    proofs: ProofVerdicts,
    failures: u64,
    quiet_until: Moment,
    /// That this broker ignores the cluster's ACLs.
    has_warned: bool,
}

impl Logins {
    pub fn new(policy: Policy) -> Self {
        let nonces = policy.passwords.as_ref().map(|passwords| Nonces::new(&passwords.entropy));
        let decoys = policy.passwords.as_ref().map(|passwords| passwords.decoys(&Access::default()));
        let (
            unfinished,
            strangers,
            proven,
            access,
            alarms,
            checks,
            proofs,
            failures,
            quiet_until,
            has_warned,
        ) = Default::default();
        Self {
            denials: Denials::new(policy.audit.clone()).into(),
            policy,
            nonces,
            decoys,
            sessions: TokenSessions::default(),
            denials_due: None,
            unconfirmed: None,
            unfinished,
            strangers,
            proven,
            access,
            alarms,
            checks,
            proofs,
            failures,
            quiet_until,
            has_warned,
        }
    }

    /// `None` for a stranger.
    pub fn greet(&mut self, now: Now, connection: ConnectionId, origin: &Origin) -> Option<Rights> {
        if !self.policy.authenticates() {
            return Some(Rights::UNBOUND);
        }
        let name = origin
            .certificate
            .as_deref()
            .or(origin.may_be_anonymous.then_some(crate::connections::ANONYMOUS));
        if name.is_none() {
            self.login_of(now, connection, origin);
        }
        name.map(|name| Rights::new(&self.policy, &self.denials, name, origin.address.ip(), false))
    }

    /// For a client that has shown another broker who it is. That one ends its connection if its password is changed.
    pub fn rights_of(&self, user: &str, host: std::net::IpAddr) -> Rights {
        match self.policy.authenticates() {
            true => Rights::new(&self.policy, &self.denials, user, host, false),
            false => Rights::UNBOUND,
        }
    }

    pub fn forget(&mut self, connection: ConnectionId) {
        self.end(connection);
        self.proven.remove(&connection);
        self.sessions.forget(connection);
    }

    pub fn handle_unconfirmed_image(&mut self, image: &Image, connections: &mut Connections) {
        self.handle_image(image, connections, |_| false);
        self.unconfirmed = Some(image.clone());
    }

    /// Whoever awaits the controller may have changed its own password, and is told the outcome first.
    pub fn handle_image(
        &mut self,
        image: &Image,
        connections: &mut Connections,
        awaits_controller: impl Fn(ConnectionId) -> bool,
    ) {
        self.unconfirmed = None;
        if let Some(passwords) = &self.policy.passwords
            && !mem::replace(&mut self.access, image.access().clone()).has_same_users(image.access())
        {
            self.decoys = Some(passwords.decoys(image.access()));
            for (connection, _) in self.proven.extract_if(.., |_, claim| !passwords.still_holds(image, claim))
            {
                match awaits_controller(connection) {
                    true => connections.revoke(connection),
                    false => connections.close(connection, Reason::CredentialRevoked),
                }
            }
        }
        if !self.policy.authenticates()
            && image.access().has_acls()
            && !mem::replace(&mut self.has_warned, true)
        {
            tracing::warn!("the cluster has ACLs, and this broker does NOT enforce them; give it --sasl");
        }
    }

    /// What to ask of the controller, if the cluster has users and no key for decoys.
    pub fn proposal_of_decoy_key(&self) -> Option<Admin> {
        let is_missing = self.unconfirmed.is_none()
            && self.access.decoy_key().is_none()
            && self.access.users().next().is_some();
        self.policy.passwords.as_ref().filter(|_| is_missing).map(Passwords::proposal_of_decoy_key)
    }

    pub fn handle_checked(&mut self, now: Now, checked: CheckedPassword) {
        self.checks.handle_checked(now.at, checked);
    }

    pub fn poll(
        &mut self,
        now: Now,
        image: &Image,
        connections: &mut Connections,
        outputs: &mut Vec<Output>,
    ) {
        while let Some(late) = self
            .alarms
            .take_due(now.at)
            .or_else(|| self.strangers.next_to_go().filter(|_| self.strangers.count() > MAX_STRANGERS))
        {
            self.forget(late);
            connections.close(late, Reason::LoginTimedOut);
        }
        while let Some(expired) = self.sessions.take_expired(now.at) {
            self.forget(expired);
            connections.close(expired, Reason::TokenExpired);
        }
        for unsigned in
            self.policy.tokens.as_ref().map(|it| self.sessions.take_unsigned(it)).unwrap_or_default()
        {
            self.forget(unsigned);
            connections.close(unsigned, Reason::CredentialRevoked);
        }
        self.denials_due = self.denials.poll(now.at);
        outputs.extend(self.checks.start_next(now.at).map(Output::CheckPassword));
        while let Some((connection, fits)) = self.checks.next_verdict() {
            if let Some(Login { stage: Stage::Checking(to, claim), is_unsure, .. }) = self.end(connection) {
                let outcome = fits.then(|| (claim, String::new())).ok_or(shoal_auth::Error::Wrong);
                self.conclude(now, image, to, outcome, is_unsure, connections);
            }
        }
        while let Some(connection) = self.proofs.next_due(now.at) {
            if let Some(Login { stage: Stage::Judged(to, outcome), is_unsure, .. }) = self.end(connection) {
                self.conclude(now, image, to, outcome, is_unsure, connections);
            }
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.alarms.next(),
            self.checks.deadline(),
            self.proofs.deadline(),
            self.sessions.deadline(),
            self.denials_due,
        ])
    }

    fn login_of(&mut self, now: Now, connection: ConnectionId, origin: &Origin) -> &mut Login {
        self.unfinished.entry(connection).or_insert_with(|| {
            self.strangers.insert(connection, origin.address.ip());
            self.alarms.set(now.at + LOGIN_TIMEOUT, connection);
            Login { stage: Stage::Unannounced, expires: now.at + LOGIN_TIMEOUT, is_unsure: false }
        })
    }

    fn end(&mut self, connection: ConnectionId) -> Option<Login> {
        let login = self.unfinished.remove(&connection)?;
        self.alarms.cancel(login.expires, connection);
        self.strangers.remove(connection);
        self.checks.forget(connection);
        self.proofs.forget(connection);
        Some(login)
    }

    /// Without the name, which may be a password typed in the wrong place.
    fn note_failure(&mut self, now: Now, from: std::net::SocketAddr, why: shoal_auth::Error) {
        self.failures += 1;
        if now.at >= self.quiet_until {
            self.quiet_until = now.at + WARN_EVERY;
            tracing::warn!("client {from} failed to log in: {why} ({} failures so far)", self.failures);
        }
    }

    /// With what the client has proved, and the last thing to tell it.
    fn conclude(
        &mut self,
        now: Now,
        image: &Image,
        to: Responder,
        outcome: Result<(Proof, String), shoal_auth::Error>,
        is_unsure: bool,
        connections: &mut Connections,
    ) {
        let Some(from) = connections.origin(to.connection).map(|origin| origin.address) else { return };
        let is_renewal = self.sessions.user_of(to.connection).is_some();
        self.forget(to.connection);
        let image = self.unconfirmed.as_ref().unwrap_or(image);
        let still_holds =
            |claim| self.policy.passwords.as_ref().is_some_and(|it| it.still_holds(image, claim));
        let is_stale = matches!(&outcome, Ok((Proof::Password(claim), _)) if !still_holds(claim));
        match if is_stale { Err(shoal_auth::Error::Wrong) } else { outcome } {
            Ok((proof, last_word)) => {
                let (Proof::Password(Claim { user, .. }) | Proof::Token { user, .. }) = &proof;
                if !is_renewal {
                    let is_stored = matches!(proof, Proof::Password(_))
                        && !self.policy.passwords.as_ref().is_some_and(|it| it.is_fixed(user));
                    let rights = Rights::new(&self.policy, &self.denials, user, from.ip(), is_stored);
                    connections.welcome(to.connection, user.clone(), rights);
                }
                self.strangers.note_proof(from.ip());
                let mut response = saying(last_word);
                match proof {
                    Proof::Password(claim) => _ = self.proven.insert(to.connection, claim),
                    Proof::Token { user, end, key } => {
                        response.session_lifetime_ms =
                            self.sessions.begin(now.at, to.connection, user, end, key);
                    }
                }
                say(to, response, connections);
            }
            Err(why) => {
                self.note_failure(now, from, why);
                if is_unsure {
                    return connections.close(to.connection, Reason::LoginUndecided);
                }
                fail(
                    to,
                    ErrorCode::SaslAuthenticationFailed,
                    format!("Authentication failed: {why}."),
                    connections,
                );
            }
        }
    }
}

impl Handler for SaslHandshakeRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, to, .. }: Call<'_>) {
        let (logins, connections, connection) = (&mut api.logins, &mut api.connections, to.connection);
        let Some(origin) = connections.origin(connection) else { return };
        let response = SaslHandshakeResponse::default();
        let is_renewal = logins.sessions.user_of(connection).is_some();
        let may_begin = match logins.unfinished.get(&connection) {
            Some(login) => matches!(login.stage, Stage::Unannounced),
            None => is_renewal || !connections.has_logged_in(connection),
        };
        let is_bare = to.header.version == 0;
        if !may_begin || logins.policy.passwords.is_none() || is_renewal && is_bare {
            let response = response.with_error_code(ErrorCode::IllegalSaslState.code());
            // Its next frames would be read as tokens.
            return if is_bare {
                refuse_handshake(to, &response, connections)
            } else {
                connections.respond(to, &response)
            };
        }
        let scram = Hash::ALL.map(|hash| (hash.mechanism(), Stage::Scram(hash)));
        let by_password =
            scram.into_iter().chain(origin.encrypted.then_some((plain::MECHANISM, Stage::Plain)));
        let by_token =
            (origin.encrypted && logins.policy.tokens.is_some()).then_some((oauth::MECHANISM, Stage::Bearer));
        let offered = Vec::from_iter(by_password.filter(|_| !is_renewal).chain(by_token));
        let response = response.with_mechanisms(offered.iter().map(|&(name, _)| name.into()).collect());
        let Some((_, stage)) = offered.into_iter().find(|(name, _)| self.mechanism == **name) else {
            let response = response.with_error_code(ErrorCode::UnsupportedSaslMechanism.code());
            return refuse_handshake(to, &response, connections);
        };
        logins.login_of(now, connection, origin).stage = stage;
        connections.respond(to, &response);
    }
}

impl Handler for SaslAuthenticateRequest {
    fn handle(self: Box<Self>, api: &mut Api, Call { now, replicas, to }: Call<'_>) {
        let (logins, connections) = (&mut api.logins, &mut api.connections);
        let image = logins.unconfirmed.as_ref().unwrap_or(replicas.image());
        let (Some(login), Some(passwords), Some(nonces), Some(decoys), Some(origin)) = (
            logins.unfinished.get_mut(&to.connection),
            &logins.policy.passwords,
            &mut logins.nonces,
            &logins.decoys,
            connections.origin(to.connection),
        ) else {
            return say(
                to,
                failing(ErrorCode::IllegalSaslState, "No login is under way.".into()),
                connections,
            );
        };
        // Clients give up for good on a failed login, and try again after a hang-up.
        let is_unsure =
            |user: &str| (!api.registered || api.lease.has_lapsed(now.at)) && !passwords.is_fixed(user);
        let cannot_judge = |user: &str| is_unsure(user) && !api.registered && logins.unconfirmed.is_none();
        let outcome = match mem::replace(&mut login.stage, Stage::Unannounced) {
            Stage::Scram(hash) => match Opening::read(&self.auth_bytes) {
                Ok(opening) if cannot_judge(&opening.user) => {
                    return connections.close(to.connection, Reason::LoginUndecided);
                }
                Ok(opening) => {
                    login.is_unsure = is_unsure(&opening.user);
                    // The decoy is made in any case, so that the answer takes as long.
                    let decoy = decoys.credential(&opening.user, hash);
                    let credential = passwords.credential(image, &opening.user, hash).unwrap_or(decoy);
                    let claim = Claim { user: opening.user.clone(), credential: credential.clone() };
                    let (said, challenge) = opening.challenge(credential, &nonces.draw());
                    login.stage = Stage::Challenged(Box::new(challenge), claim);
                    return say(to, saying(said), connections);
                }
                Err(why) => Err(why),
            },
            Stage::Challenged(challenge, claim) => {
                let user = passwords.entropy.fingerprint_of_user(&claim.user);
                let attempt = (user, Network::of(origin.address.ip()));
                if now.at >= logins.quiet_until && passwords.has_only_another_hash(image, &claim) {
                    let mechanism = claim.credential.hash.mechanism();
                    logins.quiet_until = now.at + WARN_EVERY;
                    tracing::warn!(
                        "client {} failed to log in: its user has no password for {mechanism}; see `shoal user set --logs-in-by`",
                        origin.address
                    );
                }
                let outcome = challenge
                    .judge(&self.auth_bytes)
                    .map(|(_, last_word)| (Proof::Password(claim), last_word));
                if !logins.proofs.ask(now.at, to.connection, attempt, outcome.is_ok()) {
                    login.stage = Stage::Judged(to, outcome);
                    return;
                }
                outcome
            }
            Stage::Plain => match plain::read(&self.auth_bytes) {
                Ok((user, _)) if cannot_judge(user) => {
                    return connections.close(to.connection, Reason::LoginUndecided);
                }
                Ok((user, password)) => {
                    login.is_unsure = is_unsure(user);
                    let credential = passwords.any_credential(image, user);
                    logins.checks.ask(
                        now.at,
                        to.connection,
                        origin.address.ip(),
                        passwords,
                        Judge::Credential(credential.clone()),
                        password,
                    );
                    login.stage =
                        Stage::Checking(to, Proof::Password(Claim { user: user.into(), credential }));
                    return;
                }
                Err(why) => Err(why),
            },
            Stage::Bearer => {
                let provider = logins.policy.tokens.as_ref().expect("the mechanism was offered");
                let unix_ms = replicas.timekeeper().date_for_logins(now);
                match provider.read(&self.auth_bytes, unix_ms) {
                    // The key may be new, and is now being fetched.
                    Err(why @ shoal_auth::Error::UnknownKey) => {
                        let from = origin.address;
                        logins.note_failure(now, from, why);
                        return connections.close(to.connection, Reason::LoginUndecided);
                    }
                    Err(why) => Err(why),
                    Ok(it) if it.user == Passwords::FIRST_ADMIN => {
                        Err(shoal_auth::Error::Token("names admin, who logs in only with a password"))
                    }
                    Ok(it) if logins.sessions.user_of(to.connection).is_some_and(|user| user != it.user) => {
                        Err(shoal_auth::Error::Impersonation)
                    }
                    Ok(oauth::Unchecked { user, expires_unix_ms, token, signer }) => {
                        let (from, key) = (origin.address.ip(), *signer.digest());
                        logins.checks.ask(
                            now.at,
                            to.connection,
                            from,
                            passwords,
                            Judge::Signer(signer),
                            token,
                        );
                        let end = now.at + TokenSessions::lifetime(unix_ms, expires_unix_ms);
                        login.stage = Stage::Checking(to, Proof::Token { user, end, key });
                        return;
                    }
                }
            }
            Stage::Unannounced | Stage::Checking(..) | Stage::Judged(..) => {
                return fail(
                    to,
                    ErrorCode::IllegalSaslState,
                    "SaslHandshake comes first.".into(),
                    connections,
                );
            }
        };
        let is_unsure = login.is_unsure;
        logins.conclude(now, replicas.image(), to, outcome, is_unsure, connections);
    }
}

fn refuse_handshake(to: Responder, response: &SaslHandshakeResponse, connections: &mut Connections) {
    let connection = to.connection;
    connections.respond(to, response);
    connections.close(connection, Reason::LoginFailed);
}

fn say(to: Responder, response: SaslAuthenticateResponse, connections: &mut Connections) {
    match (to.header == BARE_TOKEN, response.error_code) {
        (false, _) => connections.respond(to, &response),
        (true, 0) => connections.reply(to, response.auth_bytes.into()),
        (true, _) => connections.close(to.connection, Reason::LoginFailed),
    }
}

fn fail(to: Responder, error: ErrorCode, message: String, connections: &mut Connections) {
    let connection = to.connection;
    say(to, failing(error, message), connections);
    connections.close(connection, Reason::LoginFailed);
}

fn saying(words: String) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default().with_error_message(None).with_auth_bytes(Bytes::from(words))
}

fn failing(error: ErrorCode, message: String) -> SaslAuthenticateResponse {
    SaslAuthenticateResponse::default().with_error_code(error.code()).with_error_message(Some(message.into()))
}
