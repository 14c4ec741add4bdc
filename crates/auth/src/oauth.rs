//! OAUTHBEARER (RFC 7628), with JSON Web Tokens that an OIDC provider has signed.
//!
//! Reading a token is quick, and proves nothing. Checking its signature is slow, and so is a step of its own.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, RwLock};

use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use jsonwebtoken::{Algorithm, DecodingKey, Validation};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use crate::{Error, Password};

pub const MECHANISM: &str = "OAUTHBEARER";
/// How far the provider's clock may be from ours. Kafka allows as much.
const CLOCK_SKEW_MS: i64 = 30_000;
const LONGEST_USER: usize = 256;
const ED25519_BYTES: usize = 32;

/// Whose tokens a broker takes.
#[derive(Debug)]
pub struct Provider {
    pub issuer: String,
    audience: String,
    user_claim: String,
    keys: RwLock<Vec<Arc<Key>>>,
    has_missed_a_key: AtomicBool,
}

#[derive(Debug)]
struct Key {
    id: Option<String>,
    algorithm: Option<Algorithm>,
    public: DecodingKey,
    digest: [u8; 32],
}

/// What a token says, and how to find out whether that is true.
pub struct Unchecked {
    pub user: String,
    pub expires_unix_ms: i64,
    pub token: Password,
    pub signer: Signer,
}

#[derive(Debug)]
pub struct Signer(Arc<Key>, Algorithm);

impl Provider {
    /// It has no keys yet.
    pub fn new(issuer: String, audience: String, user_claim: String) -> Self {
        Self { issuer, audience, user_claim, keys: RwLock::default(), has_missed_a_key: false.into() }
    }

    /// Takes a JSON Web Key Set in place of the last. One without a usable key is an error, and withdraws all keys.
    pub fn set_keys(&self, json: &[u8]) -> Result<(), String> {
        #[derive(Deserialize)]
        struct Set {
            keys: Vec<Value>,
        }
        let set: Set =
            serde_json::from_slice(json).map_err(|why| format!("it is no JSON Web Key Set: {why}"))?;
        let keys = Vec::from_iter(set.keys.iter().filter_map(Key::read).map(Arc::new));
        let is_empty = keys.is_empty();
        *self.keys.write().expect("nobody panics with the lock") = keys;
        if is_empty {
            return Err("it has no public key for RSA, ECDSA or EdDSA signatures".into());
        }
        Ok(())
    }

    /// By its [`Signer::digest`].
    pub fn has_key(&self, digest: &[u8; 32]) -> bool {
        self.keys.read().expect("nobody panics with the lock").iter().any(|key| key.digest == *digest)
    }

    /// Whether a token has named an unknown key since the last call.
    pub fn take_miss(&self) -> bool {
        self.has_missed_a_key.swap(false, Ordering::Relaxed)
    }

    /// Reads a client's first message.
    pub fn read(&self, message: &[u8], unix_ms: i64) -> Result<Unchecked, Error> {
        let (acting_as, token) = split(message).ok_or(Error::Malformed)?;
        let read = jsonwebtoken::dangerous::insecure_decode::<Value>(token);
        let jsonwebtoken::TokenData { header, claims } =
            read.map_err(|_| Error::Token("is no signed JWT"))?;
        let demand = |holds: bool, otherwise| holds.then_some(()).ok_or(Error::Token(otherwise));
        let time = |claim| claims[claim].as_f64().map(|seconds| (seconds * 1000.0) as i64);
        let audiences = claims["aud"].as_array().map_or(std::slice::from_ref(&claims["aud"]), Vec::as_slice);
        let user = claims[&self.user_claim].as_str().unwrap_or_default();
        let expires_unix_ms = time("exp").ok_or(Error::Token("has no expiry"))?.saturating_add(CLOCK_SKEW_MS);

        demand(claims["iss"] == *self.issuer, "is not from the broker's --oauth-issuer")?;
        demand(audiences.iter().any(|it| *it == *self.audience), "is not for the broker's --oauth-audience")?;
        demand(unix_ms < expires_unix_ms, "has expired")?;
        demand(time("nbf").is_none_or(|from| from <= unix_ms + CLOCK_SKEW_MS), "is not valid yet")?;
        let is_name = (1..=LONGEST_USER).contains(&user.len()) && !user.contains(char::is_control);
        demand(is_name, "has no user's name in the broker's --oauth-user-claim")?;
        if !acting_as.is_empty() && acting_as.strip_prefix("a=") != Some(user) {
            return Err(Error::Impersonation);
        }

        let keys = self.keys.read().expect("nobody panics with the lock");
        let Some(key) =
            keys.iter().find(|key| key.id == header.kid || header.kid.is_none() && keys.len() == 1)
        else {
            self.has_missed_a_key.store(true, Ordering::Relaxed);
            return Err(Error::UnknownKey);
        };
        let signer = Signer(key.clone(), key.algorithm.unwrap_or(header.alg));
        Ok(Unchecked { user: user.into(), expires_unix_ms, token: Password::new(token), signer })
    }
}

/// Whom the client would act as, and its token. Extensions are ignored.
fn split(message: &[u8]) -> Option<(&str, &str)> {
    let (header, pairs) = str::from_utf8(message).ok()?.split_once(",\x01")?;
    let (scheme, token) = pairs.split('\x01').find_map(|pair| pair.strip_prefix("auth="))?.split_once(' ')?;
    scheme.eq_ignore_ascii_case("bearer").then_some((header.strip_prefix("n,")?, token.trim()))
}

impl Key {
    /// Providers also list keys for encryption. With a symmetric key that is published, anyone could sign.
    fn read(json: &Value) -> Option<Self> {
        let key = Jwk::deserialize(json).ok()?;
        let signs = key.common.public_key_use.as_ref().is_none_or(|it| *it == PublicKeyUse::Signature);
        if !signs || matches!(key.algorithm, AlgorithmParameters::OctetKey(_)) {
            return None;
        }
        let public = DecodingKey::from_jwk(&key).ok()?;
        // The library would panic on a shorter one.
        if matches!(key.algorithm, AlgorithmParameters::OctetKeyPair(_))
            && public.try_get_as_bytes().ok()?.len() != ED25519_BYTES
        {
            return None;
        }
        Some(Self {
            algorithm: json["alg"].as_str().map(str::parse).transpose().ok()?,
            public,
            digest: blake3::hash(json.to_string().as_bytes()).into(),
            id: key.common.key_id,
        })
    }
}

impl Signer {
    /// It differs from key to key.
    pub fn digest(&self) -> &[u8; 32] {
        &self.0.digest
    }

    /// Not for an event loop.
    pub fn has_signed(&self, token: &Password) -> bool {
        // The claims were judged when it was read.
        let mut only_signature = Validation::new(self.1);
        (only_signature.validate_exp, only_signature.validate_aud) = (false, false);
        only_signature.required_spec_claims.clear();
        jsonwebtoken::decode::<IgnoredAny>(&token.0, &self.0.public, &only_signature).is_ok()
    }
}
