//! A cluster as a source. It is read as any consumer reads it, so only up to the high watermark.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, anyhow};
use kafka_protocol::ResponseError::{InconsistentTopicId, PolicyViolation};
use kafka_protocol::messages::describe_producers_request::TopicRequest;
use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::fetch_response::PartitionData;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::metadata_request::MetadataRequestTopic;
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use kafka_protocol::messages::{
    DescribeProducersRequest, FetchRequest, FetchResponse, ListOffsetsRequest, MetadataRequest,
    OffsetForLeaderEpochRequest, TopicName,
};
use shoal_base::{Offset, ProducerEpoch};
use shoal_client::{BrokerId, Edge, Scope, Target, check};
use shoal_metadata::MIRROR_TAG;
use tokio::time::{Instant, sleep};

use super::{Answer, Asked, Cluster, by_topic};
use crate::catalog::tombstone_life;
use crate::ends::{Batches, Bounds, Cursor, Density, Fetched, Key, Limits, Located, Open, Outcome, Source};

const BACKOFF: Duration = Duration::from_millis(200);
const CONSUMER: BrokerId = BrokerId(-1);
/// Kafka tells this asker where a log really ends.
const DEBUGGER: BrokerId = BrokerId(-2);

impl Source for Cluster {
    async fn open_transactions(&self, key: &Key) -> Outcome<Vec<Open>> {
        self.describe_open(std::slice::from_ref(key)).await.remove(0)
    }

    async fn locate(&self, keys: &[Key]) -> Vec<Outcome<Located>> {
        if let Err(words) = self.refresh(keys).await {
            return vec![Err(words); keys.len()];
        }
        // The start is asked for first, so that it is never beyond the end.
        let starts = self.offsets(keys, Edge::Start, false).await;
        let ends = self.offsets(keys, Edge::End, false).await;
        let located = starts.into_iter().zip(ends).map(|(start, end)| {
            let (end, server, epoch) = end?;
            Ok(Located { server: server.0, epoch, bounds: Bounds { start: start?.0, end } })
        });
        located.collect()
    }

    async fn read(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        // A response tells only of the transactions that were aborted within it.
        match self.is_far() && !limits.only_committed && cursors.iter().any(|it| it.offset < it.end) {
            true => self.read_apart(cursors, limits).await,
            false => self.fetch(cursors, limits).await,
        }
    }

    async fn tombstone_life(&self, key: &Key) -> Outcome<Option<Duration>> {
        let configs = self.client.settings(Scope::Topic(&key.topic.text)).await;
        let configs = configs.map_err(|error| self.in_words(&error))?;
        let configs = configs.into_iter().map(|it| (it.name, it.value)).collect();
        Ok(tombstone_life(&configs))
    }
}

impl Cluster {
    pub(super) async fn describe_open(&self, keys: &[Key]) -> Vec<Outcome<Vec<Open>>> {
        let describe = async |leader, mut asked: Vec<Asked<'_, Key>>| {
            let mut answers = Vec::new();
            while !asked.is_empty() {
                let topics = by_topic(&asked).map(|asked| {
                    let indexes = asked.iter().map(|it| it.index).collect();
                    TopicRequest::default().with_name(asked[0].name.clone()).with_partition_indexes(indexes)
                });
                let request = DescribeProducersRequest::default().with_topics(topics.collect());
                let response = self.client.call_once(leader, &request).await?;
                let all = response
                    .topics
                    .iter()
                    .flat_map(|topic| topic.partitions.iter().map(|it| (&topic.name, it)));
                // Shoal refuses the partitions for which its answer has no room.
                let (refused, told): (Vec<_>, Vec<_>) =
                    all.partition(|(_, it)| it.error_code == PolicyViolation.code());
                let (again, told) = if told.is_empty() { (told, refused) } else { (refused, told) };
                answers.extend(told.into_iter().map(|(name, it)| {
                    let open = it.active_producers.iter().filter(|it| it.current_txn_start_offset >= 0);
                    let open = open.map(|it| Open {
                        producer: ProducerEpoch { id: it.producer_id.0, epoch: it.producer_epoch as i16 },
                        offsets: it.current_txn_start_offset..Offset::MAX,
                    });
                    Answer::named(name, it.partition_index, it.error_code, open.collect())
                }));
                let again =
                    BTreeSet::from_iter(again.into_iter().map(|(name, it)| (name, it.partition_index)));
                asked.retain(|it| again.contains(&(&it.name, it.index)));
            }
            Ok(answers)
        };
        self.ask_leaders(keys, |key| key, describe).await
    }

    pub(super) async fn fetch(&self, cursors: &[Cursor], limits: Limits) -> Vec<Outcome<Fetched>> {
        let fetch = async |leader, asked: Vec<Asked<'_, Cursor>>| {
            let topics = by_topic(&asked).map(|asked| {
                let partitions = asked.iter().map(|it| {
                    FetchPartition::default()
                        .with_partition(it.index)
                        .with_current_leader_epoch(it.item.epoch)
                        .with_fetch_offset(it.item.offset)
                        .with_partition_max_bytes(limits.bytes as i32)
                });
                let topic =
                    FetchTopic::default().with_topic(asked[0].name.clone()).with_topic_id(asked[0].id);
                topic.with_partitions(partitions.collect())
            });
            let request = FetchRequest::default()
                .with_max_wait_ms(limits.wait.as_millis() as i32)
                .with_min_bytes(1)
                .with_max_bytes(limits.bytes as i32)
                .with_isolation_level(limits.only_committed.into())
                .with_unknown_tagged_field(MIRROR_TAG, Default::default())
                .with_topics(topics.collect());
            let response = self.client.call_once(leader, &request).await?;
            check(response.error_code, None)?;
            let replaced = self.replaced_topics(leader, &asked, &response).await?;
            // One that is left out has nothing for now.
            let mut answers = Vec::from_iter(
                asked.iter().map(|it| Answer::named(&it.name, it.index, 0, Default::default())),
            );
            for mut topic in response.responses {
                // Before Kafka 3.1 a fetch goes by name, and a topic that is made anew begins in the same leader epoch.
                if replaced.contains(&topic.topic) {
                    topic.partitions.iter_mut().for_each(|it| it.error_code = InconsistentTopicId.code());
                }
                answers.extend(topic.partitions.into_iter().map(|it| {
                    let (index, code) = (it.partition_index, it.error_code);
                    Answer { id: topic.topic_id, ..Answer::named(&topic.topic, index, code, it) }
                }));
            }
            Ok(answers)
        };
        let began = Instant::now();
        let answers = self.ask_leaders(cursors, |cursor| &cursor.key, fetch).await;
        let (bytes, took) =
            (answers.iter().flatten().flat_map(|it| &it.records).map(|it| it.len()).sum(), began.elapsed());
        let fetched = answers.into_iter().map(|data| {
            let data = data?;
            let aborted = data.aborted_transactions.iter().flatten();
            let fetched = Fetched {
                aborted: aborted.map(|it| (it.producer_id.0, it.first_offset)).collect(),
                bounds: Bounds { start: data.log_start_offset, end: data.high_watermark },
                batches: Batches::verify(data.records.unwrap_or_default())?,
                density: None,
            };
            Ok(Fetched { density: Density::of(&fetched, bytes, took), ..fetched })
        });
        fetched.collect()
    }

    /// Of those whose records a leader has given by name, the topics that it does not have by the asked id any more.
    async fn replaced_topics(
        &self,
        leader: Target<'_>,
        asked: &[Asked<'_, Cursor>],
        response: &FetchResponse,
    ) -> shoal_client::Result<BTreeSet<TopicName>> {
        let has_records = |it: &PartitionData| it.records.as_ref().is_some_and(|it| !it.is_empty());
        let named = response
            .responses
            .iter()
            .filter(|it| !it.topic.is_empty() && it.partitions.iter().any(has_records));
        let mut names = BTreeSet::from_iter(named.map(|it| it.topic.clone()));
        if !names.is_empty() {
            let topics = names.iter().map(|it| MetadataRequestTopic::default().with_name(Some(it.clone())));
            let request = MetadataRequest::default()
                .with_topics(Some(topics.collect()))
                .with_allow_auto_topic_creation(false);
            let ids = BTreeSet::from_iter(asked.iter().map(|it| it.id));
            for topic in self.client.call_once(leader, &request).await?.topics {
                topic
                    .name
                    .iter()
                    .filter(|_| ids.contains(&topic.topic_id))
                    .for_each(|it| _ = names.remove(it));
            }
        }
        Ok(names)
    }

    /// Each comes with the leader that gave it, and that leader's epoch.
    pub(crate) async fn offsets(
        &self,
        keys: &[Key],
        edge: Edge,
        only_committed: bool,
    ) -> Vec<Outcome<(Offset, BrokerId, i32)>> {
        self.offsets_for(CONSUMER, keys, edge, only_committed).await
    }

    /// Likewise. Kafka's lie beyond its high watermarks while followers lag.
    pub(crate) async fn log_ends_now(&self, keys: &[Key]) -> Vec<Outcome<(Offset, BrokerId, i32)>> {
        self.offsets_for(DEBUGGER, keys, Edge::End, false).await
    }

    async fn offsets_for(
        &self,
        asker: BrokerId,
        keys: &[Key],
        edge: Edge,
        only_committed: bool,
    ) -> Vec<Outcome<(Offset, BrokerId, i32)>> {
        let list = async |leader, asked: Vec<Asked<'_, Key>>| {
            let topics = by_topic(&asked).map(|asked| {
                let partitions = asked.iter().map(|it| {
                    let partition = ListOffsetsPartition::default().with_partition_index(it.index);
                    partition.with_current_leader_epoch(it.epoch).with_timestamp(edge.timestamp())
                });
                ListOffsetsTopic::default()
                    .with_name(asked[0].name.clone())
                    .with_partitions(partitions.collect())
            });
            let request = ListOffsetsRequest::default()
                .with_replica_id(asker)
                .with_isolation_level(only_committed.into())
                .with_topics(topics.collect());
            let response = self.client.call_once(leader, &request).await?;
            let epochs: std::collections::HashMap<_, _> =
                asked.iter().map(|it| ((&it.name, it.index), it.epoch)).collect();
            let all =
                response.topics.iter().flat_map(|topic| topic.partitions.iter().map(|it| (&topic.name, it)));
            let answers = all.filter_map(|(name, it)| {
                let found = (it.offset, asked[0].leader, *epochs.get(&(name, it.partition_index))?);
                Some(Answer::named(name, it.partition_index, it.error_code, found))
            });
            Ok(answers.collect())
        };
        self.ask_leaders(keys, |key| key, list).await
    }

    /// As [`Source::locate`], through a failover.
    pub(crate) async fn locate_all(&self, keys: &[Key]) -> Result<Vec<Located>> {
        self.insist(keys, |keys| async move { self.locate(&keys).await }).await
    }

    pub(crate) async fn ends(&self, keys: &[Key]) -> Result<Vec<Offset>> {
        self.insist_on_ends(keys, false).await
    }

    /// Kafka may have acknowledged records beyond its high watermark, for as long as it lacks in-sync replicas.
    pub(crate) async fn log_ends(&self, keys: &[Key]) -> Result<Vec<Offset>> {
        let ask = |keys: Vec<Key>| async move {
            _ = self.refresh(&keys).await;
            self.log_ends_now(&keys).await
        };
        Ok(self.insist(keys, ask).await?.into_iter().map(|(end, ..)| end).collect())
    }

    /// Before each of these, no record belongs to an open transaction.
    pub(crate) async fn last_stable_offsets(&self, keys: &[Key]) -> Result<Vec<Offset>> {
        self.insist_on_ends(keys, true).await
    }

    async fn insist_on_ends(&self, keys: &[Key], only_committed: bool) -> Result<Vec<Offset>> {
        self.insist(keys, |keys| async move { self.ends_now(&keys, only_committed).await }).await
    }

    /// In one attempt.
    pub(crate) async fn ends_now(&self, keys: &[Key], only_committed: bool) -> Vec<Outcome<Offset>> {
        _ = self.refresh(keys).await;
        self.offsets(keys, Edge::End, only_committed).await.into_iter().map(|it| Ok(it?.0)).collect()
    }

    /// No record of that leader epoch, or of an earlier one, lies at or after each of these. It is -1 for an unknown epoch.
    pub(crate) async fn ends_of_epochs(
        &self,
        keys: &[Key],
        epoch_of: impl Fn(&Key) -> i32,
    ) -> Result<Vec<Offset>> {
        let ask = async |leader, asked: Vec<Asked<'_, Key>>| {
            let topics = by_topic(&asked).map(|asked| {
                let partitions = asked.iter().map(|it| {
                    let partition = OffsetForLeaderPartition::default().with_partition(it.index);
                    partition.with_current_leader_epoch(it.epoch).with_leader_epoch(epoch_of(it.item))
                });
                OffsetForLeaderTopic::default()
                    .with_topic(asked[0].name.clone())
                    .with_partitions(partitions.collect())
            });
            let request = OffsetForLeaderEpochRequest::default()
                .with_replica_id(CONSUMER)
                .with_topics(topics.collect());
            let response = self.client.call_once(leader, &request).await?;
            let answers = response.topics.iter().flat_map(|topic| {
                topic
                    .partitions
                    .iter()
                    .map(|it| Answer::named(&topic.topic, it.partition, it.error_code, it.end_offset))
            });
            Ok(answers.collect())
        };
        let ask = &ask;
        self.insist(keys, |keys| async move {
            _ = self.refresh(&keys).await;
            self.ask_leaders(&keys, |key| key, ask).await
        })
        .await
    }

    /// Asks again about those that have failed, for as long as the client's patience lasts.
    pub(crate) async fn insist<T, F: Future<Output = Vec<Outcome<T>>>>(
        &self,
        keys: &[Key],
        ask: impl Fn(Vec<Key>) -> F,
    ) -> Result<Vec<T>> {
        let (mut outcomes, give_up) =
            (ask(keys.to_vec()).await, Instant::now() + self.client.config().patience);
        loop {
            let failed = Vec::from_iter((0..keys.len()).filter(|&at| outcomes[at].is_err()));
            if failed.is_empty() || give_up <= Instant::now() {
                let named = outcomes.into_iter().zip(keys);
                return named.map(|(it, key)| it.map_err(|words| anyhow!("{key}: {words}"))).collect();
            }
            sleep(BACKOFF).await;
            let again = ask(failed.iter().map(|&at| keys[at].clone()).collect()).await;
            failed.into_iter().zip(again).for_each(|(at, outcome)| outcomes[at] = outcome);
        }
    }
}
