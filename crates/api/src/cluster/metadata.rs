//! Metadata. After a failover every client asks at once, so the large pieces of the answer are encoded
//! once for each version in use, and shared by every response until the image changes them.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_base::{BrokerId, Moment, TopicId};
use shoal_kafka_codec::messages::MetadataRequest;
use shoal_kafka_codec::{ErrorCode, Header, Writer};
use shoal_metadata::{Broker, Delta, Image, Operation, Partition, ResourceKind, Topic};
use shoal_partitions::ReplicaHandle;
use smallvec::SmallVec;
use uuid::Uuid;

use super::stopped_leaders::StoppedLeaders;
use super::{MissingTopics, serves};
use crate::Api;
use crate::connections::{Awaited, Reason};
use crate::data::SplitSends;
use crate::handler::{Call, Handler};
use crate::topics::{self, TopicKey};

/// In place of the operations that the client is authorised for.
const NOT_TOLD: i32 = i32::MIN;
/// By then a run that has died in a blackout is replaced or fenced. One that is still unheard is only cut off from the controller.
const UNHEARD_ARE_DOUBTED_FOR: Duration = Duration::from_secs(5);

impl Handler for MetadataRequest {
    fn handle(self: Box<Self>, api: &mut Api, call: Call<'_>) {
        let Some(Call { now, replicas, to }) = api.unless_cut_off(call) else { return };
        if replicas.may_be_replaced() {
            return api.connections.close(to.connection, Reason::StaleMetadata);
        }
        let (image, header) = (replicas.image(), to.header);
        // librdkafka forgets every broker that is not listed, and may then never find the cluster again.
        if !image.broker(api.me).is_some_and(|me| serves(me, to.listener))
            && !image.brokers().any(|it| serves(it, to.listener))
        {
            return api.connections.close(to.connection, Reason::StaleMetadata);
        }
        let mut writer = Writer::responding(header, 256);
        if header.version >= 3 {
            writer.i32(0); // throttle time
        }
        let controller = api.controller(image, to.listener);
        let stopped_leaders = StoppedLeaders::shown_to(to.connection, replicas, &api.connections);
        let cache = api.metadata.of(now.at, to.listener, stopped_leaders, replicas);
        writer.share(&cache.brokers(header, image));
        if header.version >= 1 {
            writer.i32(controller.0);
        }
        let (rights, tell_operations) = (&to.rights, self.include_topic_authorized_operations);
        let operations = |topic: &Topic| match tell_operations {
            true => rights.operations(image, ResourceKind::Topic, &topic.name),
            false => NOT_TOLD,
        };
        let asked = asked(&self, header.version);
        let found = || asked.iter().flatten().filter_map(|key| key.find(image).ok());
        let stops_a_retry = api.split_sends.stops(now.at, &to, found(), replicas, &mut api.connections);
        let choice = api.gateway.choose(now.at, &to, replicas, &mut api.connections);
        let gateway = choice.map(|it| it.gateway);
        api.lists.told.note(now.at, &to, image, &mut api.connections);
        let mut write_topic = |writer: &mut Writer, topic: &Topic| {
            match gateway {
                None => writer.share(&cache.topic(header, replicas, topic)),
                Some(_) => cache.write_topic(writer, replicas, topic, gateway),
            }
            end_topic(writer, operations(topic));
        };
        match asked {
            Some(keys) if stops_a_retry => {
                writer.length(keys.len());
                keys.iter().for_each(|key| write_missing(&mut writer, key, ErrorCode::UnknownServerError));
            }
            None if rights.is_unbound() && !tell_operations && gateway.is_none() => {
                writer.share(&cache.all_topics(header, replicas))
            }
            None => {
                let visible = Vec::from_iter(image.listed_topics().filter(|topic| rights.sees(image, topic)));
                writer.length(visible.len());
                visible.into_iter().for_each(|topic| write_topic(&mut writer, topic));
            }
            Some(keys) => {
                let create = self.allow_auto_topic_creation && image.settings().auto_create_topics;
                writer.length(keys.len());
                let mut notes = 0..MissingTopics::MOST_AT_ONCE;
                for key in &keys {
                    match (
                        rights.on_topic_key(image, Operation::Describe, key).and_then(|()| key.find(image)),
                        key,
                    ) {
                        (Ok(topic), _) => write_topic(&mut writer, topic),
                        (Err(ErrorCode::UnknownTopicOrPartition), TopicKey::Name(name)) if create => {
                            let refusal = rights.to_create(image, name).err();
                            let error = refusal.unwrap_or_else(|| {
                                api.forwarded_requests.create_on_first_use(&name.as_str().into(), rights)
                            });
                            write_missing(&mut writer, key, error);
                        }
                        (Err(ErrorCode::UnknownTopicOrPartition), TopicKey::Name(name)) => {
                            if Topic::is_legal_name(name)
                                && !topics::is_internal(name)
                                && notes.next().is_some()
                            {
                                api.missing_topics.note(now.at, &name.as_str().into());
                            }
                            write_missing(&mut writer, key, topics::missing(name));
                        }
                        (Err(error), _) => write_missing(&mut writer, key, error),
                    }
                }
            }
        }
        if (8..=10).contains(&header.version) {
            let told = self.include_cluster_authorized_operations.then(|| rights.cluster_operations(image));
            writer.i32(told.unwrap_or(NOT_TOLD));
        }
        if header.version >= 13 {
            writer.error(None);
        }
        writer.no_tags();
        match choice.and_then(|it| it.held_until) {
            _ if stops_a_retry => SplitSends::refuse(now.at, to, writer.finish(), &mut api.connections),
            Some(until) => api.connections.delay(to, Awaited::Time(writer.finish()), Some(until)),
            None => api.connections.reply(to, writer.finish()),
        }
    }
}

/// Each topic once, or `None` for all, which version 0 says with an empty list.
fn asked(request: &MetadataRequest, version: i16) -> Option<BTreeSet<TopicKey>> {
    let topics = request.topics.as_ref().filter(|topics| version > 0 || !topics.is_empty())?;
    let keys = topics.iter().map(|topic| match &topic.name {
        Some(name) if topic.topic_id.is_nil() => TopicKey::Name(name.as_str().into()),
        _ => TopicKey::Id(topic.topic_id),
    });
    Some(keys.collect())
}

#[derive(Default)]
pub(crate) struct MetadataCache {
    pieces: FxHashMap<(Option<&'static str>, StoppedLeaders), Pieces>,
    first_asked: Option<Moment>,
}

impl MetadataCache {
    pub fn invalidate(&mut self, delta: &Delta) {
        // Every partition lists which of its replicas are offline.
        if delta.everything || !delta.brokers.is_empty() {
            self.pieces.clear();
        }
        for pieces in self.pieces.values_mut() {
            for topic in delta.topics.iter().chain(&delta.stirred_topics) {
                pieces.topics.remove(topic);
                pieces.all_topics.0.clear();
            }
        }
    }

    fn of(
        &mut self,
        now: Moment,
        listener: Option<&'static str>,
        stopped_leaders: StoppedLeaders,
        replicas: &ReplicaHandle,
    ) -> &mut Pieces {
        let beyond_a_cut = replicas.beyond_a_cut();
        let has_just_started = now < *self.first_asked.get_or_insert(now) + UNHEARD_ARE_DOUBTED_FOR;
        let unheard =
            Vec::from_iter(replicas.image().unheard().iter().copied().take_while(|_| has_just_started));
        self.pieces.retain(|_, pieces| pieces.beyond_a_cut == beyond_a_cut && pieces.unheard == unheard);
        let blank = || Pieces {
            listener,
            stopped_leaders,
            beyond_a_cut: beyond_a_cut.to_vec(),
            unheard,
            ..Pieces::default()
        };
        self.pieces.entry((listener, stopped_leaders)).or_insert_with(blank)
    }
}

/// For the clients of one listener. As in Kafka, a broker without that listener is offline to them.
#[derive(Default)]
struct Pieces {
    listener: Option<&'static str>,
    stopped_leaders: StoppedLeaders,
    /// As when the pieces were made.
    beyond_a_cut: Vec<BrokerId>,
    /// They are not named as leaders, since their runs have probably died in the blackout that this one has come out of.
    unheard: Vec<BrokerId>,
    /// Filled on first use.
    live: FxHashSet<BrokerId>,
    brokers: Encodings,
    topics: FxHashMap<TopicId, Encodings>,
    all_topics: Encodings,
}

/// One piece, in each version that has been asked for.
#[derive(Default)]
struct Encodings(SmallVec<[(i16, Bytes); 1]>);

impl Encodings {
    fn get(&mut self, header: Header, write: impl FnOnce(&mut Writer)) -> Bytes {
        if let Some((_, encoded)) = self.0.iter().find(|(version, _)| *version == header.version) {
            return encoded.clone();
        }
        let mut writer = Writer::fragment(header, 0);
        write(&mut writer);
        let encoded = writer.finish().to_bytes();
        self.0.push((header.version, encoded.clone()));
        encoded
    }
}

impl Pieces {
    /// The live brokers, and the cluster's id.
    fn brokers(&mut self, header: Header, image: &Image) -> Bytes {
        self.brokers.get(header, |writer| {
            let live = || image.brokers().filter(|broker| serves(broker, self.listener));
            writer.length(live().count());
            live().for_each(|broker| write_broker(writer, broker, self.listener));
            if header.version >= 2 {
                writer.string(&image.cluster.to_string());
            }
        })
    }

    fn all_topics(&mut self, header: Header, replicas: &ReplicaHandle) -> Bytes {
        let image = replicas.image();
        let mut all = std::mem::take(&mut self.all_topics);
        let encoded = all.get(header, |writer| {
            writer.length(image.listed_topics().count());
            for topic in image.listed_topics() {
                writer.share(&self.topic(header, replicas, topic));
                end_topic(writer, NOT_TOLD);
            }
        });
        self.all_topics = all;
        encoded
    }

    /// Without its end, which may differ from one client to another.
    fn topic(&mut self, header: Header, replicas: &ReplicaHandle, topic: &Topic) -> Bytes {
        let mut encodings = self.topics.remove(&topic.id).unwrap_or_default();
        let encoded = encodings.get(header, |writer| self.write_topic(writer, replicas, topic, None));
        self.topics.insert(topic.id, encodings);
        encoded
    }

    /// The same, with a `gateway` in place of every leader.
    fn write_topic(
        &mut self,
        writer: &mut Writer,
        replicas: &ReplicaHandle,
        topic: &Topic,
        gateway: Option<BrokerId>,
    ) {
        let image = replicas.image();
        if self.live.is_empty() {
            self.live.extend(image.brokers().filter(|broker| serves(broker, self.listener)).map(Broker::id));
        }
        begin_topic(writer, None, Some(&topic.name), topic.uuid);
        writer.length(topic.partitions.len());
        topic.partitions.peek_at_each(|index, partition| {
            let shown = |leader| {
                let named = self.stopped_leaders.in_place_of(leader, partition, replicas);
                named.filter(|it| self.live.contains(it)).map(|it| gateway.unwrap_or(it))
            };
            write_partition(writer, index, partition, &self.live, &self.unheard, shown)
        });
    }
}

/// As Metadata lists a broker, and as the hints of Produce and Fetch do.
pub(crate) fn write_broker(writer: &mut Writer, broker: &Broker, listener: Option<&str>) {
    let endpoint = broker.endpoint(listener).expect("only brokers with the listener are named");
    writer.i32(broker.id().0);
    writer.string(&endpoint.host);
    writer.i32(endpoint.port.into());
    if writer.version() >= 1 {
        writer.nullable_string(Some(broker.rack()).filter(|rack| !rack.is_empty()));
    }
    writer.no_tags();
}

fn write_missing(writer: &mut Writer, key: &TopicKey, error: ErrorCode) {
    match key {
        TopicKey::Name(name) => begin_topic(writer, Some(error), Some(name), Uuid::nil()),
        TopicKey::Id(uuid) => begin_topic(writer, Some(error), (writer.version() < 12).then_some(""), *uuid),
    }
    writer.length(0);
    end_topic(writer, NOT_TOLD);
}

fn begin_topic(writer: &mut Writer, error: Option<ErrorCode>, name: Option<&str>, uuid: Uuid) {
    writer.error(error);
    writer.nullable_string(name);
    if writer.version() >= 10 {
        writer.uuid(uuid);
    }
    if writer.version() >= 1 {
        writer.bool(name.is_some_and(topics::is_internal));
    }
}

fn end_topic(writer: &mut Writer, operations: i32) {
    if writer.version() >= 8 {
        writer.i32(operations);
    }
    writer.no_tags();
}

fn write_partition(
    writer: &mut Writer,
    index: u32,
    partition: &Partition,
    live: &FxHashSet<BrokerId>,
    unheard: &[BrokerId],
    shown: impl FnOnce(BrokerId) -> Option<BrokerId>,
) {
    let leader = partition.leader.filter(|leader| live.contains(leader) && !unheard.contains(leader));
    writer.error(leader.is_none().then_some(ErrorCode::LeaderNotAvailable));
    writer.i32(index as i32);
    writer.i32(leader.and_then(shown).map_or(-1, |leader| leader.0));
    if writer.version() >= 7 {
        writer.i32(partition.epoch.0);
    }
    let replicas = partition.replicas.iter();
    writer.i32s(replicas.clone().map(|replica| replica.broker.0));
    writer.i32s(partition.listed_in_sync().map(|broker| broker.0));
    if writer.version() >= 5 {
        writer
            .i32s(replicas.filter(|replica| !live.contains(&replica.broker)).map(|replica| replica.broker.0));
    }
    writer.no_tags();
}
