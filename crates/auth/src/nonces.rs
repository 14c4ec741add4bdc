//! Numbers that nobody can foresee, from a seed that the driver chose: keyed BLAKE3 over a counter.

use std::fmt;

use crate::{Credential, Password};

/// From the system in a real process, and from the run's seed in a simulated one.
#[derive(Clone)]
pub struct Entropy(pub [u8; 32]);

impl Entropy {
    /// The same for the same words, and not to be told from random without the entropy.
    pub fn salt_for(&self, words: &[&str]) -> [u8; 32] {
        self.hash("shoal 2027-01 salts", words.iter().map(|word| word.as_bytes()))
    }

    pub fn fingerprint(&self, credential: &Credential, password: &Password) -> Fingerprint {
        Fingerprint(self.hash(
            "shoal 2027-01 fingerprints",
            [&credential.salt[..], &credential.stored_key, &password.0].into_iter(),
        ))
    }

    pub fn fingerprint_of_user(&self, user: &str) -> Fingerprint {
        Fingerprint(self.hash("shoal 2027-01 users", [user.as_bytes()].into_iter()))
    }

    fn hash<'a>(&self, purpose: &str, parts: impl Iterator<Item = &'a [u8]>) -> [u8; 32] {
        let mut hasher = blake3::Hasher::new_keyed(&blake3::derive_key(purpose, &self.0));
        for part in parts {
            hasher.update(&(part.len() as u64).to_be_bytes()).update(part);
        }
        hasher.finalize().into()
    }
}

/// Of a password along with a credential, or of a name. It is quick to make, and tells nothing without the entropy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint([u8; 32]);

impl fmt::Debug for Entropy {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Entropy(..)")
    }
}

pub struct Nonces {
    key: [u8; 32],
    drawn: u64,
}

impl Nonces {
    pub fn new(Entropy(entropy): &Entropy) -> Self {
        Self { key: blake3::derive_key("shoal 2027-01 nonces", entropy), drawn: 0 }
    }

    /// 128 bits, in hexadecimal.
    pub fn draw(&mut self) -> String {
        self.drawn += 1;
        blake3::keyed_hash(&self.key, &self.drawn.to_be_bytes()).to_hex()[..32].into()
    }
}
