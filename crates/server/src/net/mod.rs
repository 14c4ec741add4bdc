//! Sockets that never block, and length-prefixed frames over them.

mod framed;
mod hang_up;
mod inbox;
mod listener;
mod outbox;
mod stream;
mod tls;

pub use framed::{Framed, Scratch};
pub use hang_up::hang_up;
pub use listener::{ACCEPTS_A_TURN, Listener, Port};
pub use stream::{Readiness, Stream};

/// Kafka's four big-endian bytes, used between brokers too.
pub const LENGTH_BYTES: usize = 4;

pub fn length_prefix(length: usize) -> [u8; LENGTH_BYTES] {
    u32::try_from(length).expect("our frames are far below 4 GB").to_be_bytes()
}
