//! One broker's part of each topic.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TopicLoads {
    /// The topics of which it stores most, in that order.
    pub largest: Vec<TopicLoad>,
    pub left_out: usize,
    /// Of all topics, listed or not.
    pub stored_bytes: u64,
}

impl TopicLoads {
    pub const MOST: usize = 2_000;
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TopicLoad {
    pub name: String,
    pub copies: usize,
    pub leaders: usize,
    /// Of all its copies.
    pub stored_bytes: u64,
    /// Of those that it leads, so that the brokers' figures add up to the topic's size.
    pub led_bytes: u64,
    #[serde(flatten)]
    pub traffic: TopicTraffic,
}

/// Since the broker started.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TopicTraffic {
    /// Acknowledged as leader.
    pub records_in: u64,
    pub bytes_in: u64,
    /// Of the batches that consumers were sent.
    pub bytes_out: u64,
}
