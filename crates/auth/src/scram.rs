//! SCRAM (RFC 5802) as Kafka speaks it: no channel binding, and passwords as their plain UTF-8.
//!
//! ```text
//! client -> n,,n=USER,r=NONCE                   Opening
//! broker -> r=NONCE+MORE,s=SALT,i=ITERATIONS    Challenge
//! client -> c=biws,r=NONCE+MORE,p=PROOF
//! broker -> v=SIGNATURE                         Signature
//! ```

use std::num::NonZero;

use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use constant_time_eq::constant_time_eq;

use crate::{Credential, Error, Hash};

/// A client's first message.
pub struct Opening {
    pub user: String,
    nonce: String,
    /// Up to the second comma, and after it.
    header: String,
    bare: String,
}

impl Opening {
    pub fn new(user: &str, nonce: String) -> Self {
        let bare = format!("n={},r={nonce}", user.replace('=', "=3D").replace(',', "=2C"));
        Self { user: user.into(), nonce, header: "n,,".into(), bare }
    }

    pub fn write(&self) -> String {
        format!("{}{}", self.header, self.bare)
    }

    pub fn read(message: &[u8]) -> Result<Self, Error> {
        let text = utf8(message)?;
        let ["n" | "y", acting_as, bare] = text.splitn(3, ',').collect::<Vec<_>>()[..] else {
            return Err(Error::Malformed);
        };
        let [user, nonce] = fields(bare, ["n=", "r="])?;
        if !acting_as.is_empty() && acting_as.strip_prefix("a=") != Some(user) {
            return Err(Error::Impersonation);
        }
        let user = user.replace("=2C", ",").replace("=3D", "=");
        Ok(Self {
            user,
            nonce: nonce.into(),
            header: text[..text.len() - bare.len()].into(),
            bare: bare.into(),
        })
    }

    /// The broker's turn: what it sends, and what it must remember.
    pub fn challenge(self, credential: Credential, more_nonce: &str) -> (String, Challenge) {
        let nonce = format!("{}{more_nonce}", self.nonce);
        let said = format!("r={nonce},s={},i={}", BASE64.encode(&credential.salt), credential.iterations);
        (said.clone(), Challenge { opening: self, credential, nonce, said })
    }

    /// The client's turn: its proof, and the signature that must come back. `stretch` is given the salt
    /// and the iterations, and is to do [`Hash::stretch`] or remember having done it.
    pub fn prove(
        &self,
        hash: Hash,
        challenge: &[u8],
        stretch: impl FnOnce(&[u8], NonZero<u32>) -> Vec<u8>,
    ) -> Result<(String, Signature), Error> {
        let challenge = utf8(challenge)?;
        let [nonce, salt, iterations] = fields(challenge, ["r=", "s=", "i="])?;
        let iterations = iterations.parse::<NonZero<u32>>().ok();
        let iterations = iterations.filter(|count| Credential::ITERATIONS.contains(&count.get()));
        let iterations = iterations.filter(|_| nonce.starts_with(&self.nonce)).ok_or(Error::Malformed)?;
        let salt = decode(salt)?;

        let stretched = stretch(&salt, iterations);
        let credential = Credential::of_stretched(hash, &stretched, &salt, iterations);
        let unproven = format!("c={},r={nonce}", BASE64.encode(&self.header));
        let (mask, signature) = self.sign(&credential, challenge, &unproven);
        let proof = BASE64.encode(xor(&hash.client_key(&stretched), &mask));
        Ok((format!("{unproven},p={proof}"), Signature(signature)))
    }

    /// What hides the client's key in its proof, and the broker's last message. Both cover all that was said.
    fn sign(&self, credential: &Credential, challenge: &str, unproven: &str) -> (Vec<u8>, String) {
        let said = [&self.bare, challenge, unproven].join(",");
        let sign = |key| credential.hash.sign(key, said.as_bytes());
        (sign(&credential.stored_key), format!("v={}", BASE64.encode(sign(&credential.server_key))))
    }
}

/// A broker that waits for a proof.
pub struct Challenge {
    opening: Opening,
    credential: Credential,
    nonce: String,
    said: String,
}

impl Challenge {
    /// The user who has proved itself, and the broker's last message.
    pub fn judge(self, message: &[u8]) -> Result<(String, String), Error> {
        let (unproven, proof) = utf8(message)?.rsplit_once(",p=").ok_or(Error::Malformed)?;
        let [header, nonce] = fields(unproven, ["c=", "r="])?;
        // Librdkafka before 2.6.1 puts its own nonce in front once more. Ours is fresh all the same.
        let repeated =
            nonce.strip_suffix(&self.nonce).is_some_and(|rest| ["", &self.opening.nonce].contains(&rest));
        if !repeated || decode(header)? != self.opening.header.as_bytes() {
            return Err(Error::Malformed);
        }
        let (mask, signature) = self.opening.sign(&self.credential, &self.said, unproven);
        let proof = decode(proof)?;
        let proven = proof.len() == mask.len() && self.credential.is_client_key(&xor(&proof, &mask));
        proven.then_some((self.opening.user, signature)).ok_or(Error::Wrong)
    }
}

/// A client that waits for the broker to prove itself in turn.
pub struct Signature(String);

impl Signature {
    pub fn check(self, message: &[u8]) -> Result<(), Error> {
        constant_time_eq(self.0.as_bytes(), message).then_some(()).ok_or(Error::FalseBroker)
    }
}

/// The values of the first fields, none of them empty. Extensions may follow.
fn fields<'a, const N: usize>(text: &'a str, names: [&str; N]) -> Result<[&'a str; N], Error> {
    let named = text.split(',').zip(names).map_while(|(field, name)| field.strip_prefix(name));
    named.filter(|value| !value.is_empty()).collect::<Vec<_>>().try_into().map_err(|_| Error::Malformed)
}

fn utf8(message: &[u8]) -> Result<&str, Error> {
    str::from_utf8(message).map_err(|_| Error::Malformed)
}

fn decode(base64: &str) -> Result<Vec<u8>, Error> {
    BASE64.decode(base64).map_err(|_| Error::Malformed)
}

fn xor(left: &[u8], right: &[u8]) -> Vec<u8> {
    left.iter().zip(right).map(|(left, right)| left ^ right).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Password;

    const PROOF: &str = "c=biws,r=rOprNGfwEbeRWgbNEkqO%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0,\
                         p=dHzbZapWIk4jUhN+Ute9ytag9zjfMHgsqmmiz7AndVQ=";
    const MORE_NONCE: &str = "%hvYDpWUa2RaTCAfuxFIlj)hNlF$k0";

    fn opening() -> Opening {
        Opening::new("user", "rOprNGfwEbeRWgbNEkqO".into())
    }

    fn challenge(more_nonce: &str) -> (String, Challenge) {
        let salt = decode("W22ZaJ0SNY7soEsUEjb6gQ==").unwrap();
        let credential = Credential::of_password(Hash::Sha256, &Password::new("pencil"), &salt);
        Opening::read(opening().write().as_bytes()).unwrap().challenge(credential, more_nonce)
    }

    #[test]
    fn both_ends_say_what_rfc_7677_shows() {
        let ((said, challenge), password) = (challenge(MORE_NONCE), Password::new("pencil"));
        let (proof, expected) = opening()
            .prove(Hash::Sha256, said.as_bytes(), |salt, rounds| {
                Hash::Sha256.stretch(&password, salt, rounds)
            })
            .unwrap();
        assert_eq!(proof, PROOF);
        let (user, signature) = challenge.judge(proof.as_bytes()).unwrap();
        assert_eq!((&*user, &*signature), ("user", "v=6rriTRBi23WpRR/wtup+mMhUZUn/dB5nLTJRsjl95G4="));
        assert_eq!(expected.check(signature.as_bytes()), Ok(()));
    }

    #[test]
    fn a_proof_is_no_good_altered_cut_short_or_replayed() {
        for at in 0..PROOF.len() {
            let mut altered = PROOF.as_bytes().to_vec();
            altered[at] ^= 1;
            assert!(challenge(MORE_NONCE).1.judge(&altered).is_err());
            assert!(challenge(MORE_NONCE).1.judge(&PROOF.as_bytes()[..at]).is_err());
        }
        assert!(challenge("another").1.judge(PROOF.as_bytes()).is_err());
    }

    #[test]
    fn names_survive_their_escapes_and_nobody_acts_as_another() {
        let written = Opening::new("a,b=2C=", "nonce".into()).write();
        assert_eq!(Opening::read(written.as_bytes()).unwrap().user, "a,b=2C=");
        assert_eq!(Opening::read(b"n,a=admin,n=guest,r=nonce").err(), Some(Error::Impersonation));
        assert!(Opening::read(b"n,a=guest,n=guest,r=nonce").is_ok());
    }
}
