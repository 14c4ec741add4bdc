//! All that other threads can send to the two event loops.

use std::net::SocketAddr;

use shoal_base::{Moment, Shard};
use shoal_node::{ControlInput, DataInput};
use shoal_view::Sample;

use crate::Error;
use crate::net::Stream;
use crate::peer::Channel;

pub enum ControlMail {
    Input(ControlInput),
    Dial(SocketAddr, Shard),
    /// From a [`Probe`](crate::Probe).
    Sample(Delivery),
    /// Clients are being served.
    Serving,
    /// The data thread has ended: because it was asked to, or because it could not start.
    DataEnded(Result<(), Error>),
}

pub type Delivery = Box<dyn FnOnce(Sample) + Send>;

pub enum DataMail {
    Input(DataInput),
    /// With the address that was dialled, unless it was accepted.
    Link(Box<Channel>, Option<SocketAddr>),
    /// From whoever takes connections on the client port.
    Client(Stream, SocketAddr),
    /// Send what is queued, and end.
    Stop {
        until: Moment,
    },
}
