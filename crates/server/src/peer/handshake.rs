//! How two brokers show each other that they hold the secret, without sending it.
//!
//! ```text
//! dialler  -> greeting: "SHOAL", version, lane, whether it has a certificate and checks clients, incarnation, nonce
//! acceptor -> greeting
//! dialler  -> proof: a tag over both greetings
//! acceptor -> proof, or zeros to say that the dialler's was wrong
//! ```
//!
//! The dialler proves itself first, so a stranger who connects gets nothing to test guesses against.
//!
//! If both have a certificate they then start TLS, and give both proofs again inside it, now over a key
//! of that session too. So no stranger can ask for a signature, and nobody can sit in the middle.

use bytes::{Buf, BufMut};
use shoal_base::Incarnation;

use super::Secret;
use super::seal::Seal;
use super::secret::{TAG_BYTES, Tag};
use crate::clock;

const MAGIC: &[u8] = b"SHOAL";
/// Of the handshake and the seals. It does not rise with the cluster version, which each message names for itself.
const VERSION: u8 = 9;
const GREETING_BYTES: usize = MAGIC.len() + 3 + 8 + 16;
/// The flags of a greeting.
const WOULD_ENCRYPT: u8 = 1;
const CHECKS_CLIENTS: u8 = 2;
const REJECTION: Tag = [0; TAG_BYTES];

/// Which thread a connection is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Control,
    Data,
    /// The control thread too, but from a command and not from a broker.
    Operator,
    /// A thread of its own, for old data.
    Bulk,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Failure {
    #[error("it does not speak the protocol of a Shoal peer port")]
    Stranger,
    #[error(
        "it speaks version {0} of the peer protocol, and this broker speaks version {VERSION}; upgrade the older one"
    )]
    Version(u8),
    #[error("it has a different SHOAL_CLUSTER_SECRET")]
    Secret,
    #[error("it has no --tls-cert, which --tls-peer-ca demands")]
    Unencrypted,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Encryption {
    Unable,
    Willing,
    Demanded,
}

pub enum Step {
    More,
    /// Start TLS, and then call [`Handshake::bind`].
    Encrypt,
    Agreed(Agreement),
    Failed(Failure),
}

pub struct Agreement {
    pub lane: Lane,
    pub peer: Incarnation,
    /// The broker dialled one of its own addresses.
    pub with_itself: bool,
    /// The other broker's clients must log in, or show a certificate.
    pub checks_clients: bool,
    /// TLS needs none.
    pub(super) seals: Option<Seals>,
}

pub struct Seals {
    pub sending: Seal,
    pub receiving: Seal,
}

#[derive(Clone, Copy)]
enum Side {
    Dialler,
    Acceptor,
}

pub struct Handshake {
    secret: Secret,
    side: Side,
    me: Incarnation,
    them: Option<Incarnation>,
    lane: Lane,
    encryption: Encryption,
    checks_clients: bool,
    their_flags: u8,
    encrypted: bool,
    /// The dialler's, then the acceptor's, then the key of the TLS session.
    greetings: Vec<u8>,
}

impl Handshake {
    pub fn dial(
        secret: Secret,
        me: Incarnation,
        encryption: Encryption,
        lane: Lane,
        say: &mut Vec<u8>,
    ) -> Self {
        Self::accept(secret, me, encryption).into_dialler(lane, say)
    }

    pub fn checking_clients(self, checks_clients: bool) -> Self {
        Self { checks_clients, ..self }
    }

    pub fn into_dialler(self, lane: Lane, say: &mut Vec<u8>) -> Self {
        let mut handshake = Self { side: Side::Dialler, lane, ..self };
        handshake.greet(say);
        handshake
    }

    pub fn accept(secret: Secret, me: Incarnation, encryption: Encryption) -> Self {
        Self {
            secret,
            side: Side::Acceptor,
            me,
            them: None,
            lane: Lane::Control,
            encryption,
            checks_clients: false,
            their_flags: 0,
            encrypted: false,
            greetings: Vec::new(),
        }
    }

    /// The size of the next message to `hear`.
    pub fn wants(&self) -> usize {
        if self.them.is_none() { GREETING_BYTES } else { TAG_BYTES }
    }

    /// What this adds to `say` should be sent even if the step fails, as it tells the other side why.
    pub fn hear(&mut self, message: &[u8], say: &mut Vec<u8>) -> Step {
        assert_eq!(message.len(), self.wants());
        let step = match self.them {
            None => self.hear_greeting(message, say),
            Some(_) => self.hear_proof(message, say),
        };
        step.unwrap_or_else(Step::Failed)
    }

    /// Takes a key that only the two ends of the TLS session know.
    pub fn bind(&mut self, session_key: &[u8], say: &mut Vec<u8>) {
        self.encrypted = true;
        self.greetings.put_slice(session_key);
        if let Side::Dialler = self.side {
            self.prove_first(say);
        }
    }

    fn prove_first(&self, say: &mut Vec<u8>) {
        say.put_slice(&self.secret.derive("dialler's proof", &self.greetings).tag(&[]));
    }

    fn greet(&mut self, say: &mut Vec<u8>) {
        let start = say.len();
        say.put_slice(MAGIC);
        let flags = WOULD_ENCRYPT * u8::from(self.encryption != Encryption::Unable)
            + CHECKS_CLIENTS * u8::from(self.checks_clients);
        say.put_slice(&[VERSION, self.lane as u8, flags]);
        [self.me.0, clock::random(), clock::random()].into_iter().for_each(|word| say.put_u64(word));
        self.greetings.put_slice(&say[start..]);
    }

    fn hear_greeting(&mut self, greeting: &[u8], say: &mut Vec<u8>) -> Result<Step, Failure> {
        let mut fields = greeting.strip_prefix(MAGIC).ok_or(Failure::Stranger)?;
        let (version, lane) = (fields.get_u8(), fields.get_u8());
        self.their_flags = fields.get_u8();
        self.them = Some(Incarnation(fields.get_u64()));
        self.greetings.put_slice(greeting);
        if let Side::Acceptor = self.side {
            self.greet(say);
        }
        if version != VERSION {
            return Err(Failure::Version(version));
        }
        match self.side {
            Side::Dialler => self.prove_first(say),
            Side::Acceptor => {
                let known = [Lane::Control, Lane::Data, Lane::Operator, Lane::Bulk]
                    .into_iter()
                    .find(|&known| known as u8 == lane);
                self.lane = known.ok_or(Failure::Stranger)?;
            }
        }
        Ok(Step::More)
    }

    /// The dialler's secret serves for the whole connection.
    fn hear_proof(&self, proof: &[u8], say: &mut Vec<u8>) -> Result<Step, Failure> {
        let (theirs, sending, receiving) = match self.side {
            Side::Dialler => ("acceptor's proof", "dialler's frames", "acceptor's frames"),
            Side::Acceptor => ("dialler's proof", "acceptor's frames", "dialler's frames"),
        };
        let is_acceptor = matches!(self.side, Side::Acceptor);
        let Some(proven) =
            self.secret.each().find(|it| it.derive(theirs, &self.greetings).verifies(&[], proof))
        else {
            say.extend(is_acceptor.then_some(REJECTION).iter().flatten());
            return Err(Failure::Secret);
        };
        let key = |purpose| proven.derive(purpose, &self.greetings);
        if is_acceptor {
            say.put_slice(&key("acceptor's proof").tag(&[]));
        }
        let both_willing = self.their_flags & WOULD_ENCRYPT != 0 && self.encryption != Encryption::Unable;
        let seals = match (self.encrypted, both_willing) {
            (true, _) => None,
            (false, true) => return Ok(Step::Encrypt),
            (false, false) if self.encryption == Encryption::Demanded => return Err(Failure::Unencrypted),
            (false, false) => {
                Some(Seals { sending: Seal::new(key(sending)), receiving: Seal::new(key(receiving)) })
            }
        };
        let (with_itself, checks_clients) =
            (self.them == Some(self.me), self.their_flags & CHECKS_CLIENTS != 0);
        let peer = self.them.expect("its greeting came first");
        Ok(Step::Agreed(Agreement { lane: self.lane, peer, with_itself, checks_clients, seals }))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;

    fn acceptor() -> Handshake {
        Handshake::accept(Secret::new(b"secret"), Incarnation(2), Encryption::Unable)
    }

    /// Both sides' last steps, and the messages, each of which `meddle` may change on its way.
    fn shake(words: &str, meddle: impl Fn(usize, &mut Vec<u8>)) -> ([Step; 2], Vec<Vec<u8>>) {
        let mut say = Vec::new();
        let dialler = Handshake::dial(
            Secret::new(words.as_bytes()),
            Incarnation(1),
            Encryption::Willing,
            Lane::Data,
            &mut say,
        );
        let (mut sides, mut steps, mut said) = ([dialler, acceptor()], [Step::More, Step::More], Vec::new());
        while !say.is_empty() {
            let (mut message, hearer) = (std::mem::take(&mut say), (said.len() + 1) % 2);
            meddle(said.len(), &mut message);
            if let Step::More = steps[hearer] {
                steps[hearer] = sides[hearer].hear(&message, &mut say);
            }
            said.push(message);
        }
        (steps, said)
    }

    #[test]
    fn holders_of_one_secret_agree_on_a_lane_and_a_key_for_each_direction() {
        let ([Step::Agreed(dialler), Step::Agreed(acceptor)], _) = shake("secret", |_, _| {}) else {
            panic!("no agreement");
        };
        assert_eq!((acceptor.lane, acceptor.with_itself), (Lane::Data, false));
        let (mut dialler, mut acceptor) = (dialler.seals.unwrap(), acceptor.seals.unwrap());
        let sealed = dialler.sending.close(Bytes::from("hello").into()).to_bytes();
        assert_eq!(dialler.receiving.open(sealed.clone()), None, "a reflected frame");
        assert_eq!(acceptor.receiving.open(sealed).unwrap(), "hello");
    }

    #[test]
    fn both_sides_learn_that_their_secrets_differ() {
        let (steps, said) = shake("another", |_, _| {});
        assert!(matches!(steps, [Step::Failed(Failure::Secret), Step::Failed(Failure::Secret)]));
        assert_eq!(said[3], REJECTION);
    }

    #[test]
    fn a_peer_of_another_version_is_turned_away_and_learns_ours() {
        for theirs in [VERSION - 1, VERSION + 1] {
            let ([_, acceptor], said) = shake("secret", |number, bytes| {
                if number == 0 {
                    bytes[MAGIC.len()] = theirs
                }
            });
            assert!(matches!(acceptor, Step::Failed(Failure::Version(version)) if version == theirs));
            assert_eq!(said[1][MAGIC.len()], VERSION);
        }
    }

    #[test]
    fn no_byte_can_be_changed_on_the_way() {
        for (number, message) in shake("secret", |_, _| {}).1.iter().enumerate() {
            for at in 0..message.len() {
                let ([dialler, acceptor], _) = shake("secret", |passing, bytes| {
                    if passing == number {
                        bytes[at] ^= 1
                    }
                });
                assert!(!matches!(dialler, Step::Agreed(_)));
                assert!(!matches!(acceptor, Step::Agreed(_)) || number == 3);
            }
        }
    }

    #[test]
    fn whoever_sits_between_two_tls_sessions_is_found_out() {
        for (acceptors_key, agrees) in [("same", true), ("other", false)] {
            let (secret, mut say) = (Secret::new(b"secret"), Vec::new());
            let dialler =
                Handshake::dial(secret.clone(), Incarnation(1), Encryption::Willing, Lane::Data, &mut say);
            let mut sides = [dialler, Handshake::accept(secret, Incarnation(2), Encryption::Willing)];
            let pass = |hearer: &mut Handshake, say: &mut Vec<u8>| hearer.hear(&std::mem::take(say), say);
            let steps = [1, 0, 1, 0].map(|hearer| pass(&mut sides[hearer], &mut say));
            assert!(matches!(steps, [Step::More, Step::More, Step::Encrypt, Step::Encrypt]));
            sides[0].bind(b"same", &mut say);
            sides[1].bind(acceptors_key.as_bytes(), &mut say);
            let steps = [1, 0].map(|hearer| pass(&mut sides[hearer], &mut say));
            assert!(steps.iter().all(|step| matches!(step, Step::Agreed(_)) == agrees));
        }
    }

    #[test]
    fn neither_side_can_be_replayed() {
        let (_, recorded) = shake("secret", |_, _| {});
        for replayed in 0..2 {
            let (steps, _) = shake("secret", |number, bytes| {
                if number % 2 == replayed {
                    bytes.clone_from(&recorded[number]);
                }
            });
            assert!(matches!(steps[1 - replayed], Step::Failed(Failure::Secret)));
        }
    }
}
