//! How brokers know that they are talking to one another: everything that passes between them is
//! signed with a key that comes from the cluster's secret. Brokers that both have a certificate go on
//! to encrypt their connections.

mod channels;
mod envelope;
mod handshake;
mod seal;
mod secret;

pub use channels::{Arrival, Channel, Channels};
pub use envelope::{Envelopes, Opened};
pub use handshake::{Agreement, Encryption, Failure, Handshake, Lane, Step};
pub use secret::Secret;
