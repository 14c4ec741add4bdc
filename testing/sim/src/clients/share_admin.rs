//! What an operator asks about share groups.

use std::collections::BTreeMap;

use kafka_protocol::ResponseError;
use kafka_protocol::messages::{
    AlterShareGroupOffsetsRequest, DeleteGroupsRequest, DescribeShareGroupOffsetsRequest, FetchRequest,
    GroupId, IncrementalAlterConfigsRequest,
};
use shoal_base::{Batch, BrokerId, Offset};
use shoal_records::Records;

use super::samples::{add, of};
use super::transactions::{Coordinator, GROUP};
use super::{Route, text};
use crate::check::Job;
use crate::promise::broken;
use crate::{Sim, TopicPartition, secs};

const GROUP_RESOURCE: i8 = 32;

pub struct DeadLetter {
    pub has_copy: bool,
    pub unix_ms: i64,
}

impl Sim {
    pub async fn configure_group(&self, group: &str, configs: &[(&str, String)]) {
        self.insist(&Self::group_configs(group, configs), 1, |answer| answer.responses[0].error_code == 0)
            .await;
    }

    /// Through this broker, since the one that answers has the change by then.
    pub async fn configure_group_at(&self, at: BrokerId, group: &str, configs: &[(&str, String)]) {
        let answer = self.connect(at).call(&Self::group_configs(group, configs), 1, secs(3)).await;
        assert_eq!(answer.expect("the broker is well").responses[0].error_code, 0);
    }

    fn group_configs(group: &str, configs: &[(&str, String)]) -> IncrementalAlterConfigsRequest {
        of(|it: &mut IncrementalAlterConfigsRequest| {
            let resource = add(&mut it.resources);
            (resource.resource_type, resource.resource_name) = (GROUP_RESOURCE, text(group));
            for (name, value) in configs {
                let config = add(&mut resource.configs);
                (config.name, config.value) = (text(name), Some(text(value)));
            }
        })
    }

    /// The start offset and the lag wherever the group has read.
    pub async fn share_offsets(&self, group: &str) -> BTreeMap<TopicPartition, (Offset, i64)> {
        let request = of(|it: &mut DescribeShareGroupOffsetsRequest| {
            let asked = add(&mut it.groups);
            (asked.group_id, asked.topics) = (GroupId(text(group)), None);
        });
        let answer =
            Coordinator::new(self, GROUP, group).call(&request, 1, |it| it.groups[0].error_code).await;
        let mut told = BTreeMap::new();
        for topic in answer.expect("anybody may ask").groups.remove(0).topics {
            for it in topic.partitions {
                let partition =
                    TopicPartition { topic: topic.topic_name.as_str().into(), index: it.partition_index };
                told.insert(partition, (it.start_offset, it.lag));
            }
        }
        told
    }

    pub fn share_reset(
        group: &str,
        partition: &TopicPartition,
        start: Offset,
    ) -> AlterShareGroupOffsetsRequest {
        of(|it: &mut AlterShareGroupOffsetsRequest| {
            (it.group_id, add(&mut it.topics).topic_name) = (GroupId(text(group)), partition.topic_name());
            let asked = add(&mut it.topics[0].partitions);
            (asked.partition_index, asked.start_offset) = (partition.index, start);
        })
    }

    pub async fn reset_share_group(
        &self,
        group: &str,
        partition: &TopicPartition,
        start: Offset,
    ) -> Result<(), ResponseError> {
        let request = Self::share_reset(group, partition, start);
        Coordinator::new(self, GROUP, group).call(&request, 0, |it| it.error_code).await.map(drop)
    }

    /// The one partition of a topic that takes dead letters.
    pub async fn create_topic_for_letters(&self, name: &str, replicas: &[BrokerId]) -> TopicPartition {
        let partition = self.create_partition(name, replicas).await;
        self.world().checks.ledger.close(name);
        self.configure_topic(name, &[("errors.deadletterqueue.group.enable", "true".into())]).await;
        partition
    }

    /// The last for each record.
    pub async fn dead_letters(&self, partition: &TopicPartition) -> BTreeMap<Job, DeadLetter> {
        self.scan(partition).await.iter().flat_map(letters_in).collect()
    }

    pub async fn delete_share_group(&self, group: &str) -> Result<(), ResponseError> {
        let request = DeleteGroupsRequest::default().with_groups_names(vec![GroupId(text(group))]);
        Coordinator::new(self, GROUP, group).call(&request, 2, |it| it.results[0].error_code).await.map(drop)
    }

    /// All that a plain consumer finds with `read_committed`, as far as the partition is stable.
    pub async fn scan(&self, partition: &TopicPartition) -> Vec<Batch> {
        let (mut route, mut batches, mut from) = (Route::new(self, partition), Vec::<Batch>::new(), 0);
        loop {
            let request = of(|it: &mut FetchRequest| {
                (it.isolation_level, add(&mut it.topics).topic) = (1, partition.topic_name());
                (it.max_wait_ms, it.min_bytes) = (200, 1);
                let asked = add(&mut it.topics[0].partitions);
                (asked.partition, asked.fetch_offset, asked.partition_max_bytes) =
                    (partition.index, from, 1 << 20);
            });
            let answer = route.connection().await.call(&request, 12, secs(2)).await.ok();
            let Some(part) = answer
                .and_then(|it| it.responses.into_iter().next()?.partitions.pop())
                .filter(|it| it.error_code == 0)
            else {
                let start = self.committed_reader(partition).start().await;
                from = from.max(start);
                route.failed(None);
                continue;
            };
            let mut bytes = part.records.unwrap_or_default();
            batches.extend(std::iter::from_fn(|| Batch::split_from(&mut bytes).ok()));
            from = from.max(batches.last().map_or(0, |last| last.header().end_offset()));
            if (0..=from).contains(&part.last_stable_offset) {
                return batches;
            }
        }
    }
}

fn letters_in(batch: &Batch) -> Vec<(Job, DeadLetter)> {
    let (mut records, mut letters) = (Records::of(batch).expect("a broker has made it"), Vec::new());
    while let Some(record) = records.next_record().expect("a broker has made it") {
        let header = |name: &str| match record
            .headers()
            .find(|it| it.0 == format!("__dlq.errors.{name}").as_bytes())
        {
            Some((_, Some(value))) => String::from_utf8_lossy(value).into_owned(),
            _ => broken!(Queues, "a dead letter lacks its {name}"),
        };
        let number = |name| header(name).parse::<i64>().expect("it is a number");
        let partition = TopicPartition { topic: header("topic").into(), index: number("partition") as i32 };
        let job = Job { group: header("group").into(), partition, offset: number("offset") };
        letters.push((job, DeadLetter { has_copy: record.value.is_some(), unix_ms: record.timestamp }));
    }
    letters
}
