//! What brokers tell each other about life and death, one datagram at a time.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, HealthReport, Incarnation, Moment, Stall};

use crate::{Output, Way};

/// What the variable part of a message may take, so that the whole stays under 1,200 bytes.
pub const PAYLOAD_BYTES: usize = 1100;
/// An id encodes to five bytes at most.
pub const IDS_PER_MESSAGE: usize = PAYLOAD_BYTES / 5;

/// Names one run of one broker in a byte or three: see `Broker::ordinal`.
pub type Ordinal = u32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Message {
    /// Of the last metadata entry that the sender applied.
    pub(crate) index: u64,
    pub(crate) body: Body,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Swim(Vec<u8>),
    /// To the voters: look at these.
    Hint(Vec<BrokerId>),
    /// With the highest count of pongs that the monitor has had from the run on record.
    Ping(Reading, (Incarnation, u64)),
    /// Between voters it carries a report.
    Pong {
        echo: Reading,
        /// How many this run has sent.
        count: u64,
        stall: Option<Stall>,
        report: Option<Report>,
    },
    /// A report that cannot wait for the next ping. It echoes the last one.
    Report {
        echo: Reading,
        report: Report,
    },
    /// These have just been fenced, so do not wait for them to pass that on.
    Fenced(Vec<BrokerId>),
    /// What does your wall clock read?
    AskDate(Reading),
    Date {
        echo: Reading,
        unix_ms: i64,
    },
    Health(Box<HealthReport>),
    /// From a monitor: your pongs reach me only by TCP, so use that for whatever you tell me.
    UdpIsBlocked,
    /// Comes before a `Date`, from cluster version 11: what the clocks would read if most had not been set back.
    DateBeforeSetback {
        echo: Reading,
        unix_ms: i64,
        /// For how much longer it is to be passed on.
        lasts_ms: u64,
    },
}

/// A clock reading, which only the process that took it can read. Whatever echoes it is younger.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reading {
    pub incarnation: Incarnation,
    pub at: Moment,
}

/// All that a monitor finds worth saying. It replaces the monitor's earlier reports.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// By the monitor's clock, and only to put its reports in order.
    pub written: Moment,
    /// In order of ordinal.
    pub brokers: Vec<(Ordinal, Grade)>,
    /// Each rack is named by its live broker of the lowest id. A rack that is not listed answers.
    pub racks: Vec<(BrokerId, RackGrade)>,
}

impl Report {
    pub fn grade(&self, ordinal: Ordinal) -> Option<Grade> {
        let found = self.brokers.binary_search_by_key(&ordinal, |&(ordinal, _)| ordinal);
        found.ok().map(|at| self.brokers[at].1)
    }

    pub fn rack_grade(&self, is_in_rack: impl Fn(BrokerId) -> bool) -> Option<RackGrade> {
        self.racks.iter().find(|&&(member, _)| is_in_rack(member)).map(|&(_, grade)| grade)
    }

    /// Keeps the weightiest word that fits a datagram. The rest gets its turn once those are fenced.
    pub fn new(
        written: Moment,
        mut brokers: Vec<(Ordinal, Grade)>,
        mut racks: Vec<(BrokerId, RackGrade)>,
    ) -> Self {
        racks.truncate(8);
        brokers.sort_unstable_by_key(|&(ordinal, grade)| (grade, ordinal));
        let mut bytes = racks.len() * 6;
        brokers.retain(|&(ordinal, _)| {
            bytes += 2 + ordinal.max(1).ilog2() as usize / 7;
            bytes <= PAYLOAD_BYTES
        });
        brokers.sort_unstable();
        Self { written, brokers, racks }
    }
}

/// What a monitor makes of one broker, weightiest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Grade {
    /// Another monitor doubts it, but it answers us. This is a veto.
    Well,
    /// Its port refuses connections.
    Gone,
    /// Another process answers in its place, and has had time to register.
    Replaced,
    /// Not even its machine's kernel has answered for a machine's wait.
    Dark,
    /// It has not answered for the long wait.
    Silent,
    /// Too early to say, but the others should start their clocks.
    Doubted,
}

impl Grade {
    pub fn condemns(self) -> bool {
        !matches!(self, Self::Well | Self::Doubted)
    }

    /// Whether it condemns, and is still worth something some seconds later.
    pub fn keeps(self) -> bool {
        self.condemns() && self != Self::Dark
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RackGrade {
    /// Nothing comes from it, but it is too early to say more.
    Quiet,
    /// Not even a kernel has answered for the rack's wait.
    Dark,
}

/// Collects one poll's outputs, and puts our metadata index on every message.
pub struct Outbox<'a> {
    pub index: u64,
    pub outputs: &'a mut Vec<Output>,
}

impl Outbox<'_> {
    pub fn send(&mut self, to: SocketAddr, body: Body) {
        self.send_by(Way::Udp, to, body);
    }

    pub fn send_by(&mut self, way: Way, to: SocketAddr, body: Body) {
        self.push(Output::Send { to, message: Message { index: self.index, body }, way });
    }

    pub fn push(&mut self, output: Output) {
        self.outputs.push(output);
    }
}
