//! Passwords, SCRAM and PLAIN, for both ends of a connection, and tokens for the broker. Nothing here does I/O or draws on the
//! system's randomness, and nothing that would help to guess a password can be printed.

mod credential;
mod decoys;
mod nonces;
pub mod oauth;
pub mod plain;
pub mod scram;

pub use credential::{Credential, Hash, Password};
pub use decoys::Decoys;
pub use nonces::{Entropy, Fingerprint, Nonces};

/// Why an exchange failed. It never quotes the other side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the message does not follow the SASL mechanism")]
    Malformed,
    #[error("a user cannot act as another")]
    Impersonation,
    #[error("invalid username or password")]
    Wrong,
    #[error("the broker could not prove that it knows this user")]
    FalseBroker,
    #[error("the token {0}")]
    Token(&'static str),
    #[error("its token names a key that this broker has not had from the provider")]
    UnknownKey,
}
