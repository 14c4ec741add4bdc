//! What a visitor asks about, and the right that this takes beyond describing the cluster.

use hyper::Uri;
use shoal_metadata::{Operation, ResourceKind};

use crate::door::Right;

pub enum Subject {
    Overview,
    Metrics,
    Topic { name: String, first: usize },
    Records { topic: String, partition: i32, from: String },
    Group(String),
    Broker(i32),
}

impl Subject {
    pub fn of(uri: &Uri) -> Option<Self> {
        let given = |wanted: &str| {
            let mut pairs = form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes());
            pairs.find(|(name, _)| name == wanted).map(|(_, value)| value.into_owned())
        };
        Some(match uri.path() {
            "/overview.json" => Self::Overview,
            "/metrics/named" => Self::Metrics,
            "/topic.json" => Self::Topic {
                name: given("topic")?,
                first: given("first").map_or(Some(0), |it| it.parse().ok())?,
            },
            "/records.json" => Self::Records {
                topic: given("topic")?,
                partition: given("partition")?.parse().ok()?,
                from: given("from")?,
            },
            "/group.json" => Self::Group(given("group")?),
            "/broker.json" => Self::Broker(given("broker")?.parse().ok()?),
            _ => return None,
        })
    }

    pub fn right(&self) -> Option<Right<'_>> {
        match self {
            Self::Topic { name, .. } => Some((Operation::Describe, ResourceKind::Topic, name)),
            Self::Records { topic, .. } => Some((Operation::Read, ResourceKind::Topic, topic)),
            Self::Group(name) => Some((Operation::Describe, ResourceKind::Group, name)),
            Self::Overview | Self::Metrics | Self::Broker(_) => None,
        }
    }
}
