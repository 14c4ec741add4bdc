//! The things that Kafka's config APIs address, and their keys. The cluster's settings are Kafka's
//! "default broker"; a single broker shows them too, and has none of its own to change.

use std::collections::BTreeMap;

use shoal_metadata::{Broker, ConfigKey, ConfigKind, Image, Operation, Settings, Topic, TopicConfig};
use shoal_wire::ErrorCode;

use crate::failure::Failure;
use crate::security::Rights;
use crate::topics;

const TOPIC: i8 = 2;
const BROKER: i8 = 4;

#[derive(Clone, Copy)]
pub(crate) enum Resource<'a> {
    Topic(&'a Topic),
    Cluster,
    Broker(&'a Broker),
}

/// Where a value comes from, by Kafka's numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Topic = 1,
    Cluster = 3,
    CommandLine = 4,
    Default = 5,
}

pub(crate) struct Config {
    pub name: &'static str,
    pub kind: ConfigKind,
    pub doc: &'static str,
    pub value: String,
    pub source: Source,
}

impl<'a> Resource<'a> {
    pub fn find(
        image: &'a Image,
        rights: &Rights,
        operation: Operation,
        kind: i8,
        name: &str,
    ) -> Result<Self, Failure> {
        if kind == BROKER {
            rights.on_cluster(image, operation)?;
        }
        match (kind, name) {
            (TOPIC, _) => {
                rights.on_topic(image, operation, name)?;
                Ok(Self::Topic(image.topic_named(name).ok_or_else(|| topics::missing(name))?))
            }
            (BROKER, "") => Ok(Self::Cluster),
            (BROKER, _) => {
                let broker = name.parse().ok().and_then(|id| image.broker(shoal_base::BrokerId(id)));
                broker
                    .map(Self::Broker)
                    .ok_or(Failure::new(ErrorCode::InvalidRequest, "There is no such broker."))
            }
            _ => Err(Failure::new(ErrorCode::InvalidRequest, "Only topics and brokers have configs.")),
        }
    }

    pub fn configs(self, image: &Image) -> Vec<Config> {
        let settings = || list(Settings::KEYS, &image.settings().given, Source::Cluster);
        match self {
            Self::Topic(topic) => list(TopicConfig::KEYS, &topic.config.given, Source::Topic).collect(),
            Self::Cluster => settings().collect(),
            Self::Broker(broker) => {
                let flag =
                    |name, kind, doc, value| Config { name, kind, doc, value, source: Source::CommandLine };
                let id = flag("node.id", ConfigKind::Int, "The broker's --id.", broker.id().to_string());
                let rack =
                    flag("broker.rack", ConfigKind::Text, "The broker's --rack.", broker.rack().into());
                settings().chain([id, rack]).collect()
            }
        }
    }
}

fn list<T>(
    keys: &[ConfigKey<T>],
    given: &BTreeMap<String, String>,
    source: Source,
) -> impl Iterator<Item = Config> {
    keys.iter().map(move |key| {
        let (value, source) =
            given.get(key.name).map_or((key.default, Source::Default), |value| (value, source));
        Config { name: key.name, kind: key.kind, doc: key.doc, value: value.into(), source }
    })
}
