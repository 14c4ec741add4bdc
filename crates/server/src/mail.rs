//! All that other threads can send to the two event loops.

use std::net::SocketAddr;
use std::time::Duration;

use shoal_base::Moment;
use shoal_node::{ConnectionId, ControlInput, DataInput, Parsed};
use shoal_status::{Freshness, Sample};

use crate::Error;
use crate::data::Reports;
use crate::net::Stream;
use crate::peer::Channel;
use crate::tls_acceptor::Permit;

pub enum ControlMail {
    Input(ControlInput),
    Dial(SocketAddr),
    DialBulk(SocketAddr),
    /// From a [`Probe`](crate::Probe).
    Sample(Freshness, Delivery),
    /// Clients are being served.
    Serving,
    /// The data thread has ended: because it was asked to, or because it could not start.
    DataEnded(Result<(), Error>),
}

pub type Delivery = Box<dyn FnOnce(Sample) + Send>;

pub enum DataMail {
    Input(DataInput),
    /// From the pool that parses costly requests, with the time that it took.
    Parsed(Box<Parsed>, Duration),
    /// With the address that was dialled, unless it was accepted.
    Link(Box<Channel>, Option<SocketAddr>),
    Bulk(Box<Channel>, Option<SocketAddr>),
    /// From the TLS acceptor.
    Client(Stream, SocketAddr, crate::listeners::Terms, Permit),
    /// This client's certificate would no longer be taken.
    Untrusted(ConnectionId),
    /// From an I/O thread.
    Reports(Box<Reports>),
    /// A decider has left a report on its desk.
    Decided,
    /// Send what is queued, and end.
    Stop {
        until: Moment,
    },
}
