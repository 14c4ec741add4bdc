//! Kafka clients that tell the ledger all that they send and see.

mod access;
mod admin;
mod bookmark;
mod connection;
mod consumer;
mod flooder;
mod going_on;
mod member;
mod mirror;
mod namesake;
mod producer;
mod routing;
#[path = "../../../../crates/api/tests/api/samples.rs"]
mod samples;
mod share_admin;
mod subscriber;
mod transactions;
mod worker;

use std::fmt;
use std::rc::Rc;

pub use admin::NewTopic;
pub use bookmark::Bookmark;
pub use connection::{Connection, Lost};
pub use consumer::Consumer;
pub(crate) use flooder::USER_WITHOUT_RIGHTS;
pub use flooder::{Flood, Junk};
pub use going_on::Way;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::TopicName;
use kafka_protocol::protocol::StrBytes;
pub use member::{Group, Member, Protocol};
pub use producer::Producer;
pub(crate) use routing::Route;
pub(crate) use samples::GROUP as FLOODERS_GROUP;
pub use share_admin::DeadLetter;
pub use subscriber::Subscriber;
pub use transactions::{CommittedReader, Flow, Habit, Position, TransactionalProducer, Work};
pub use worker::{ShareGroup, ShareSession};

/// A partition as clients name it. The ledger follows only the first topic of a name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct TopicPartition {
    pub topic: Rc<str>,
    pub index: i32,
}

impl TopicPartition {
    pub fn topic_name(&self) -> TopicName {
        topic_name(&self.topic)
    }
}

impl fmt::Display for TopicPartition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.topic, self.index)
    }
}

/// Why one attempt came to nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Refused(ResponseError),
    Lost(Lost),
}

impl From<Lost> for Trouble {
    fn from(lost: Lost) -> Self {
        Self::Lost(lost)
    }
}

fn outcome(error_code: i16) -> Result<(), Trouble> {
    ResponseError::try_from_code(error_code).map_or(Ok(()), |error| Err(Trouble::Refused(error)))
}

fn text(text: &str) -> StrBytes {
    StrBytes::from_string(text.to_owned())
}

fn topic_name(name: &str) -> TopicName {
    TopicName(text(name))
}
