//! What the switchboard and a decider say to each other. Their driver only carries it, in order.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use shoal_base::{BrokerId, ClusterId, Frame, Incarnation, Moment, Sender};
use shoal_metadata::{Issued, Request};

use super::sections::Address;
use crate::asks::Asks;
use crate::link::Timing;
use crate::message::{Inquiry, Message};
use crate::notice::{LinkId, Output};
use crate::seat::Gauges;

/// For [`Replicas::handle_mail`](crate::Replicas::handle_mail).
pub enum Mail {
    Greeted(Box<Greeting>),
    Section(Section),
    /// Of a link, or of a bulk connection that this decider has dialled.
    Down(LinkId),
    DialFailed(SocketAddr),
    BulkDialed(SocketAddr, Option<LinkId>),
    BulkFrame(Bytes),
    Inquiry(Sender, Inquiry),
    ReadIndex {
        round: u64,
        index: u64,
        issued: Issued,
    },
    /// For the first decider, from this other one.
    Timings(usize, Vec<(BrokerId, Timing)>),
    OfTiering(shoal_tier::Word),
    /// Another decider has found that this run has forgotten records.
    Reverted,
}

#[derive(Clone)]
pub struct Greeting {
    pub link: LinkId,
    pub dialed: Option<SocketAddr>,
    pub cluster: ClusterId,
    pub peer: BrokerId,
    pub run: Incarnation,
    /// How many of the link's groups of lanes each of our deciders has.
    pub channels: usize,
    pub gauges: Arc<Gauges>,
}

/// Messages, each `Append` with its batch.
pub struct Section {
    pub link: LinkId,
    /// Which of this decider's groups it is of.
    pub channel: usize,
    pub bytes: Bytes,
    /// All of the frame stays alive while a batch shares its memory.
    pub frame_bytes: usize,
    pub arrived_at: Moment,
}

/// For [`Switchboard::handle_order`](super::Switchboard::handle_order).
pub enum Order {
    Dial(SocketAddr),
    DialBulk(SocketAddr),
    /// On this one of the decider's channels.
    Send(LinkId, usize, Frame),
    /// For what concerns no partition, and another decider than the one at the end of a channel.
    Say(LinkId, Address, Box<Message>),
    SendBulk(LinkId, Frame),
    Hangup(LinkId),
    /// The link is of no more use. It ends once every decider has said its last words, and this.
    Leave(LinkId),
    Suspect(BrokerId),
    Ask(Box<Asks>),
    /// With when the controller last changed.
    WantReadIndex(u64, Moment),
    Timings(Vec<(BrokerId, Timing)>),
    OfTiering(shoal_tier::Word),
    Reverted,
}

impl From<Order> for Output {
    fn from(order: Order) -> Self {
        Self::Switchboard(order)
    }
}

/// What the switchboard asks of its driver.
pub enum LinkOutput {
    Dial(SocketAddr),
    /// A further connection, for old data.
    DialBulk(SocketAddr),
    Send(LinkId, Frame),
    Hangup(LinkId),
    /// The link to this broker broke or went quiet.
    Suspect(BrokerId),
    Ask(Request),
}
