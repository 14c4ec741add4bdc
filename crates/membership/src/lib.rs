//! Who is alive, and how sure we are.
//!
//! One time-out cannot be both quick and calm, so this crate grades its evidence. A machine's kernel
//! answers a bare TCP connect, a *knock*, whatever its broker is doing:
//!
//! | pings           | knocks                     | it means                    | verdict after |
//! |-----------------|----------------------------|-----------------------------|---------------|
//! | unanswered      | refused                    | the process is gone         | no wait       |
//! | unanswered      | ignored by a whole rack    | power, or a switch          | 200 ms        |
//! | unanswered      | ignored by one or two      | power, or a frozen machine  | 2.3 s         |
//! | unanswered      | accepted, or anything else | a stall, until it is not    | 3 s           |
//!
//! Every broker runs SWIM (`gossip`) and passes its suspicions to the voters (`hints`). Each voter is a
//! `monitor`: it keeps a `watch` on every broker and on every `rack`, and tells the other voters what it
//! sees. Whichever of them is the controller weighs that word (`monitor_quorum`), so a new controller starts with
//! the evidence in hand. Only a promise of time depends on any of this: a wrong verdict moves leaders,
//! and loses nothing.
//!
//! A broker that answers, but is ill, is for the controller to judge. This crate only carries its reports of health.
//!
//! The same datagrams let every broker compare its wall clock with the voters' (`clocks`). Where a firewall drops
//! them, they go by TCP (`fallback`).

mod clocks;
mod fallback;
mod gossip;
mod hints;
mod machines;
mod membership;
mod message;
mod monitor;
mod monitor_quorum;
mod rack;
mod round_trip;
mod timing;
mod watch;

use std::net::SocketAddr;

use shoal_base::{BrokerId, HealthReport, Sender, Verdict};

pub use clocks::Comparison;
pub use membership::Membership;
pub use message::Message;

/// A kernel's answer to a bare TCP connect. Only a reset is a refusal: an unreachable host is silence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Knock {
    Accepted,
    Refused,
}

/// What the monitors know of a run whose id another process claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    Heard,
    /// It is being asked.
    Unknown,
    Gone,
}

/// How a message travels. Either way it may be lost, or come late.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Udp,
    Tcp,
}

#[derive(Clone, Debug)]
pub enum Output {
    /// It fits one datagram.
    Send { to: SocketAddr, message: Message, way: Way },
    /// Connect to this peer port, report what its kernel says, and hang up.
    Knock(SocketAddr),
    /// Enough evidence to hold an election or to find another source of metadata, but not to fence.
    Lost(BrokerId),
    /// Only at a voter: another broker's writers have long waited for the controller's.
    Overdue(BrokerId),
    /// This peer has applied more of the metadata log than we have.
    NewerIndex { index: u64, at: Sender },
    /// Only at the controller.
    Health(Sender, Box<HealthReport>),
    /// Only at the controller.
    Verdict(Verdict),
}
