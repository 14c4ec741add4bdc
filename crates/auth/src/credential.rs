//! A password, and what a broker keeps in its place (RFC 5802).

use std::fmt;
use std::num::NonZero;
use std::ops::RangeInclusive;

use constant_time_eq::constant_time_eq;
use ring::{digest, hmac, pbkdf2};
use serde::{Deserialize, Serialize};

#[derive(Clone)]
pub struct Password(pub(crate) Box<[u8]>);

impl Password {
    pub fn new(bytes: impl AsRef<[u8]>) -> Self {
        Self(bytes.as_ref().into())
    }
}

impl fmt::Debug for Password {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Password(..)")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Hash {
    Sha256,
    Sha512,
}

impl Hash {
    pub const ALL: [Self; 2] = [Self::Sha256, Self::Sha512];

    pub const fn mechanism(self) -> &'static str {
        match self {
            Self::Sha256 => "SCRAM-SHA-256",
            Self::Sha512 => "SCRAM-SHA-512",
        }
    }

    /// In Kafka's requests about users.
    pub const fn number(self) -> i8 {
        match self {
            Self::Sha256 => 1,
            Self::Sha512 => 2,
        }
    }

    pub fn output_bytes(self) -> usize {
        self.hmac().digest_algorithm().output_len()
    }

    /// Slow on purpose: a millisecond or more.
    pub fn stretch(self, password: &Password, salt: &[u8], iterations: NonZero<u32>) -> Vec<u8> {
        let algorithm = match self {
            Self::Sha256 => pbkdf2::PBKDF2_HMAC_SHA256,
            Self::Sha512 => pbkdf2::PBKDF2_HMAC_SHA512,
        };
        let mut stretched = vec![0; self.output_bytes()];
        pbkdf2::derive(algorithm, iterations, salt, &password.0, &mut stretched);
        stretched
    }

    pub(crate) fn sign(self, key: &[u8], message: &[u8]) -> Vec<u8> {
        hmac::sign(&hmac::Key::new(self.hmac(), key), message).as_ref().into()
    }

    pub(crate) fn digest(self, message: &[u8]) -> Vec<u8> {
        digest::digest(self.hmac().digest_algorithm(), message).as_ref().into()
    }

    pub(crate) fn client_key(self, stretched: &[u8]) -> Vec<u8> {
        self.sign(stretched, b"Client Key")
    }

    fn hmac(self) -> hmac::Algorithm {
        match self {
            Self::Sha256 => hmac::HMAC_SHA256,
            Self::Sha512 => hmac::HMAC_SHA512,
        }
    }
}

/// Enough to check a password, and not enough to log in.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub hash: Hash,
    pub iterations: NonZero<u32>,
    pub(crate) salt: Vec<u8>,
    pub(crate) stored_key: Vec<u8>,
    pub(crate) server_key: Vec<u8>,
}

impl Credential {
    /// Kafka's bounds.
    pub const ITERATIONS: RangeInclusive<u32> = 4096..=16_384;
    pub const USUAL_ITERATIONS: NonZero<u32> = NonZero::new(4096).unwrap();

    /// Slow: see [`Hash::stretch`].
    pub fn of_password(hash: Hash, password: &Password, salt: &[u8]) -> Self {
        let iterations = Self::USUAL_ITERATIONS;
        Self::of_stretched(hash, &hash.stretch(password, salt, iterations), salt, iterations)
    }

    pub fn of_stretched(hash: Hash, stretched: &[u8], salt: &[u8], iterations: NonZero<u32>) -> Self {
        let stored_key = hash.digest(&hash.client_key(stretched));
        Self {
            hash,
            iterations,
            salt: salt.into(),
            stored_key,
            server_key: hash.sign(stretched, b"Server Key"),
        }
    }

    /// One that no password fits. It stands in for an unknown user's, so that a stranger cannot tell who exists.
    pub fn decoy(hash: Hash, salt: &[u8]) -> Self {
        let nothing = vec![0; hash.output_bytes()];
        let (stored_key, server_key) = (nothing.clone(), nothing);
        Self { hash, iterations: Self::USUAL_ITERATIONS, salt: salt.into(), stored_key, server_key }
    }

    /// For one that a client has sent whole.
    pub fn has_possible_keys(&self) -> bool {
        [&self.stored_key, &self.server_key].iter().all(|key| key.len() == self.hash.output_bytes())
    }

    pub fn salt(&self) -> &[u8] {
        &self.salt
    }

    /// Slow: see [`Hash::stretch`].
    pub fn fits(&self, password: &Password) -> bool {
        self.is_client_key(&self.hash.client_key(&self.hash.stretch(password, &self.salt, self.iterations)))
    }

    pub(crate) fn is_client_key(&self, key: &[u8]) -> bool {
        constant_time_eq(&self.hash.digest(key), &self.stored_key)
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Credential({}, {} iterations)", self.hash.mechanism(), self.iterations)
    }
}
