//! How brokers know that they are talking to one another: everything that passes between them is
//! signed with a key that comes from the cluster's secret. Brokers that both have a certificate go on
//! to encrypt their connections.

mod channels;
mod handshake;
mod replay_window;
mod seal;
mod secret;

pub use channels::{Arrival, Channel, Channels};
pub use handshake::{Agreement, Encryption, Failure, Handshake, Lane, Step};
pub use replay_window::{Opened, ReplayWindow};
pub use secret::Secret;
