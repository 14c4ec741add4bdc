//! A small Kafka client, for the command line, the load generator and tests.
//!
//! A [`Connection`] pipelines typed requests to one broker. A [`Client`] knows the cluster: it keeps
//! the brokers' addresses and each [`Topic`]'s leaders, and retries a call until the right broker answers.
//! All but `operator.rs` works as well against Apache Kafka.

mod admin;
mod changes;
mod client;
mod configs;
mod connection;
mod error;
mod groups;
mod informants;
mod lag;
mod metadata;
mod moves;
mod offsets;
mod operator;
pub mod position;
mod records;
mod security;
mod shares;
mod transactions;

use std::time::Duration;

pub use admin::{NewTopic, topic_name};
pub use client::{Client, Target};
pub use configs::{Scope, Setting};
pub use connection::Connection;
pub use error::{Error, Result, check};
pub use groups::{Detail, Group, Groups, Member, Position};
pub use kafka_protocol::messages::BrokerId;
pub use metadata::Topic;
pub use moves::Moves;
pub use offsets::{Edge, Offsets};
pub use records::Counted;
pub use security::{Login, Mechanism, Security};
pub use transactions::{Transaction, Transactions};

/// A request's tagged fields.
pub type Tags = std::collections::BTreeMap<i32, bytes::Bytes>;

#[derive(Clone, Debug)]
pub struct Config {
    /// `HOST:PORT` of any brokers. One live one is enough.
    pub bootstrap: Vec<String>,
    pub security: Security,
    pub connect_timeout: Duration,
    /// How long one attempt waits for its answer.
    pub request_timeout: Duration,
    pub retry_backoff: Duration,
    /// How long a call goes on retrying.
    pub patience: Duration,
}

impl Config {
    pub fn new(bootstrap: Vec<String>) -> Self {
        Self {
            bootstrap,
            security: Security::default(),
            connect_timeout: Duration::from_secs(1),
            request_timeout: Duration::from_secs(10),
            retry_backoff: Duration::from_millis(50),
            patience: Duration::from_secs(30),
        }
    }
}
