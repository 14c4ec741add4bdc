//! A tenant that sends a broker all the requests that it will take, and what it must be answered if it has no rights.

use std::collections::VecDeque;
use std::fmt::Debug;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    ApiKey, ApiVersionsRequest, FetchRequest, MetadataRequest, ProduceRequest, ResponseHeader,
};
use kafka_protocol::protocol::{Decodable, HeaderVersion, Request};
use shoal_base::{BrokerId, mark};
use shoal_node::Tenant;
use tracing::info;
use uuid::Uuid;

use super::samples::{self, Visitor};
use super::{Connection, topic_name};
use crate::promise::broken;
use crate::{Sim, ms};

/// No run gives it an ACL.
pub const USER_WITHOUT_RIGHTS: &str = "mallory";

#[derive(Clone, Copy, Debug)]
pub enum Junk {
    /// It is cheap, and even a stranger may send it.
    ApiVersions,
    /// The same with 500 tagged fields, which make it far dearer than any step of a login.
    TaggedApiVersions,
    /// It takes long.
    ManyTopics,
    /// It overlaps with others, and needs room.
    Write,
    /// It waits for its answer.
    LongPoll,
    /// A login as a user that does not exist, which costs the check of a password.
    Guess,
    /// What this version of this API can do to the flood's topic, or to the cluster.
    Sample(ApiKey, i16),
    /// Ten times as many topics. That costs the simulator too much for its seeds, so only scripts send it.
    HugeList,
}

impl Junk {
    /// The kinds of request that the scheduler can tell apart. None of them changes anything.
    pub const HARMLESS: [Self; 4] = [Self::ApiVersions, Self::ManyTopics, Self::Write, Self::LongPoll];

    /// Every version of every API that brokers speak, but for the oldest of Produce, which are only advertised.
    pub fn samples() -> impl Iterator<Item = Self> {
        let all = shoal_api::supported_versions().flat_map(|(key, versions)| {
            let key = ApiKey::try_from(key).expect("it is one of Kafka's");
            versions.map(move |version| Self::Sample(key, version))
        });
        all.filter(|junk| !matches!(junk, Self::Sample(ApiKey::Produce, ..3)))
    }

    /// Returns how many requests that took.
    fn send(self, connection: &mut Connection, topic: &str, id: Uuid) -> usize {
        let none = || topic_name("none");
        match self {
            Self::ApiVersions => connection.send(&ApiVersionsRequest::default(), 0),
            Self::TaggedApiVersions => {
                let tags = (128..628).map(|tag| (tag, Bytes::new())).collect();
                connection.send(&ApiVersionsRequest::default().with_unknown_tagged_fields(tags), 3);
            }
            Self::ManyTopics | Self::HugeList => {
                let count = if matches!(self, Self::HugeList) { 4000 } else { 400 };
                let topics = vec![MetadataRequestTopic::default().with_name(Some(none())); count];
                let request = MetadataRequest::default().with_topics(Some(topics));
                connection.send(&request.with_allow_auto_topic_creation(false), 9);
            }
            Self::Write => {
                let data = PartitionProduceData::default().with_records(Some(Bytes::from_static(&[0; 100])));
                let topic = TopicProduceData::default().with_name(none()).with_partition_data(vec![data]);
                connection.send(&ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]), 9);
            }
            Self::LongPoll => {
                let topic =
                    FetchTopic::default().with_topic(none()).with_partitions(vec![FetchPartition::default()]);
                let request = FetchRequest::default().with_min_bytes(1).with_max_wait_ms(20);
                connection.send(&request.with_topics(vec![topic]), 12);
            }
            Self::Guess => {
                connection.send_login("nobody");
                return 2;
            }
            Self::Sample(key, version) => {
                samples::show(key, version, topic, id, &mut Sending(connection, version))
            }
        }
        1
    }
}

struct Sending<'a>(&'a mut Connection, i16);

impl Visitor for Sending<'_> {
    fn visit<R: Request>(&mut self, request: R) {
        self.0.send(&request, self.1);
    }
}

/// Turns the answer to a sample into text, which is the only form that all of them share.
struct Reading {
    bytes: Bytes,
    version: i16,
    text: String,
}

impl Visitor for Reading {
    fn visit<R: Request<Response: Debug>>(&mut self, _: R) {
        let Self { bytes, version, text } = self;
        ResponseHeader::decode(bytes, R::Response::header_version(*version)).expect("answers have a header");
        *text = format!("{:?}", R::Response::decode(bytes, *version).expect("answers follow the protocol"));
    }
}

#[derive(Clone, Debug)]
pub struct Flood {
    pub tenant: Tenant,
    pub junk: Vec<Junk>,
    /// The one that samples name.
    pub topic: Rc<str>,
    pub connections: usize,
    /// The requests that each connection keeps unanswered.
    pub pipelined: usize,
    /// The chance that it connects anew after an answer.
    pub reconnecting: f64,
}

impl Sim {
    pub async fn flood(&self, broker: BrokerId, flood: &Flood, lasts: Duration) {
        info!("* b{broker} is flooded: {flood:?}");
        let until = self.now() + lasts;
        let flood = Rc::new(flood.clone());
        let id = self.image().topic_named(&flood.topic).map_or(Uuid::max(), |topic| topic.uuid);
        for _ in 0..flood.connections {
            let flood = Rc::clone(&flood);
            self.spawn(async move |sim| {
                while sim.now() < until {
                    flood.use_one_connection(&sim, broker, id, until).await;
                }
            });
        }
        self.sleep(lasts).await;
    }
}

impl Flood {
    async fn use_one_connection(&self, sim: &Sim, broker: BrokerId, id: Uuid, until: Duration) {
        let (mut connection, mut unanswered) =
            (sim.connect_as(broker, Some(self.tenant.clone())), VecDeque::new());
        while sim.now() < until {
            while unanswered.len() < self.pipelined {
                let junk = sim.roll(|dice| dice.pick(&self.junk));
                unanswered.extend(std::iter::repeat_n(junk, junk.send(&mut connection, &self.topic, id)));
            }
            let Ok((answer, ..)) = connection.receive_bytes(until - sim.now()).await else {
                return sim.sleep(ms(100)).await;
            };
            if let Some(Junk::Sample(key, version)) = unanswered.pop_front()
                && sim.world().setup.has_logins
            {
                self.check_answer(broker, key, version, answer);
            }
            if sim.roll(|dice| dice.chance(self.reconnecting)) {
                return;
            }
        }
    }

    /// Any error will do for a user, since a broker that is behind may not know the topic.
    fn check_answer(&self, broker: BrokerId, key: ApiKey, version: i16, bytes: Bytes) {
        match (&self.tenant, key) {
            (_, ApiKey::ApiVersions | ApiKey::SaslHandshake | ApiKey::SaslAuthenticate) => {}
            (Tenant::Strangers, _) => broken!(Rights, "broker {broker} has answered a stranger's {key:?}"),
            // These need no right, or have no field for an error.
            (_, ApiKey::DescribeCluster | ApiKey::ListGroups | ApiKey::ListTransactions) => {}
            (_, ApiKey::DescribeLogDirs) if version < 3 => {}
            (Tenant::User(user), _) if user == USER_WITHOUT_RIGHTS => {
                let mut answer = Reading { bytes, version, text: String::new() };
                samples::show(key, version, &self.topic, Uuid::nil(), &mut answer);
                if answer.text.split("error_code: ").skip(1).all(|code| code.starts_with('0')) {
                    broken!(Rights, "broker {broker} has not refused {key:?} v{version}: {}", answer.text);
                }
                mark!("flood: a user without rights is refused");
            }
            _ => {}
        }
    }
}
