//! The things that Kafka's config APIs address, and their keys. The cluster's settings are Kafka's
//! "default broker"; a single broker shows them too, and has none of its own to change.

use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{
    Broker, ConfigKey, ConfigKind, GroupConfig, Image, Operation, Settings, Topic, TopicConfig, TopicDefault,
};

use crate::failure::Failure;
use crate::security::Rights;
use crate::{shares, topics};

pub(crate) const TOPIC: i8 = 2;
pub(crate) const BROKER: i8 = 4;
pub(crate) const GROUP: i8 = 32;

#[derive(Clone, Copy)]
pub(crate) enum Resource<'a> {
    Topic(&'a Topic),
    Cluster,
    Broker(&'a Broker),
    Group(&'a str),
}

/// Where a value comes from, by Kafka's numbers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Source {
    Topic = 1,
    Cluster = 3,
    CommandLine = 4,
    Default = 5,
    Group = 8,
}

pub(crate) struct Config {
    pub name: &'static str,
    pub kind: ConfigKind,
    pub doc: &'static str,
    pub value: String,
    pub source: Source,
    /// For a topic, the cluster's setting from which it has this value, or would have one if it had none of its own.
    pub cluster_default: Option<(&'static str, String)>,
}

impl<'a> Resource<'a> {
    pub fn find(
        image: &'a Image,
        rights: &Rights,
        operation: Operation,
        kind: i8,
        name: &'a str,
    ) -> Result<Self, Failure> {
        if kind == BROKER {
            rights.on_cluster(image, operation)?;
        }
        match (kind, name) {
            (TOPIC, _) => {
                rights.on_topic(image, operation, name)?;
                Ok(Self::Topic(image.topic_named(name).ok_or_else(|| topics::missing(name))?))
            }
            (GROUP, _) => {
                rights.on_group(image, operation, name)?;
                shares::check_group(image, name).map(|()| Self::Group(name))
            }
            (BROKER, "") => Ok(Self::Cluster),
            (BROKER, _) => {
                let broker = name.parse().ok().and_then(|id| image.broker(shoal_base::BrokerId(id)));
                broker
                    .map(Self::Broker)
                    .ok_or(Failure::new(ErrorCode::InvalidRequest, "There is no such broker."))
            }
            _ => {
                Err(Failure::new(ErrorCode::InvalidRequest, "Only topics, brokers and groups have configs."))
            }
        }
    }

    pub fn configs(self, image: &Image) -> Vec<Config> {
        let settings = Settings::KEYS.iter().map(|key| of_cluster(image, key));
        match self {
            Self::Topic(topic) => {
                TopicConfig::KEYS.iter().map(|key| of_topic(image.settings(), topic, key)).collect()
            }
            Self::Group(name) => {
                let config = |key: &ConfigKey<GroupConfig>| match image.group_config(name).given.get(key.name)
                {
                    Some(given) => Config::new(key, given, Source::Group),
                    None => Config::new(key, key.default, Source::Default),
                };
                GroupConfig::KEYS.iter().map(config).collect()
            }
            Self::Cluster => settings.collect(),
            Self::Broker(broker) => settings.chain(fixed(image, broker)).collect(),
        }
    }
}

impl Config {
    fn new<T>(key: &ConfigKey<T>, value: impl Into<String>, source: Source) -> Self {
        Self {
            name: key.name,
            kind: key.kind,
            doc: key.doc,
            value: value.into(),
            source,
            cluster_default: None,
        }
    }
}

fn of_topic(settings: &Settings, topic: &Topic, key: &ConfigKey<TopicConfig>) -> Config {
    let inherited = settings.inherited_by(&topic.name, key);
    let default = inherited.and_then(|_| TopicDefault::in_force(settings, key.name));
    let config = match (topic.config.given.get(key.name), inherited) {
        (Some(own), _) => Config::new(key, own, Source::Topic),
        (None, Some(inherited)) => Config::new(key, inherited, Source::Cluster),
        (None, None) => Config::new(key, key.default, Source::Default),
    };
    Config { cluster_default: default.map(|it| (it.name, settings.given[it.name].clone())), ..config }
}

fn of_cluster(image: &Image, key: &ConfigKey<Settings>) -> Config {
    match image.settings().given.get(key.name) {
        Some(given) => Config::new(key, given, Source::Cluster),
        None if key.name == "default.replication.factor" => {
            Config::new(key, usual_copies(image), Source::Default)
        }
        None => Config::new(key, image.settings().unless_given(key), Source::Default),
    }
}

/// Tools ask for as many copies as they are told, so a small cluster must not tell them more than it can give.
fn usual_copies(image: &Image) -> String {
    image.brokers().filter(|broker| !broker.draining).take(Topic::DEFAULT_COPIES).count().max(1).to_string()
}

/// What tools read of a broker, and no request can change.
fn fixed(image: &Image, broker: &Broker) -> impl Iterator<Item = Config> {
    use ConfigKind::{Int, Text};
    let facts = [
        ("node.id", Int, "The broker's --id.", broker.id().to_string()),
        ("broker.id", Int, "The broker's --id.", broker.id().to_string()),
        ("broker.rack", Text, "The broker's --rack.", broker.rack().into()),
        (
            "offsets.topic.num.partitions",
            Int,
            "Of the topic that holds the groups.",
            shoal_groups::PARTITIONS.to_string(),
        ),
        ("offsets.topic.replication.factor", Int, "Of the topic that holds the groups.", usual_copies(image)),
    ];
    let source = Source::CommandLine;
    facts.into_iter().map(move |(name, kind, doc, value)| Config {
        name,
        kind,
        doc,
        value,
        source,
        cluster_default: None,
    })
}
