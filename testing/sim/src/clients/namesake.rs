//! A topic that is deleted and made again under its name, which the ledger cannot follow.
//!
//! The check is this: once the new topic exists, a broker that still goes by the old one confirms nothing.

use bytes::Bytes;
use kafka_protocol::messages::create_topics_request::CreatableTopic;
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    CreateTopicsRequest, GroupId, ListOffsetsRequest, OffsetCommitRequest, OffsetFetchRequest, ProduceRequest,
};
use shoal_base::{BrokerId, TopicId};
use shoal_records::{BatchBuilder, Codec};
use tracing::info;

use super::{Bookmark, Trouble, outcome, text, topic_name};
use crate::promise::broken;
use crate::{Sim, ms, secs};

const LATEST: i64 = -1;

impl Sim {
    /// Asks this broker, once, for a topic of one partition under the name of one that was deleted.
    pub async fn create_again(&self, at: BrokerId, name: &str, copies: i16) -> Result<(), Trouble> {
        info!("* topic {name} is created again");
        let topic = CreatableTopic::default()
            .with_name(topic_name(name))
            .with_num_partitions(1)
            .with_replication_factor(copies);
        let request = CreateTopicsRequest::default().with_topics(vec![topic]);
        outcome(self.connect(at).call(&request, 7, secs(6)).await?.topics[0].error_code)
    }

    /// Asks the broker for a write, an end, a commit and a committed offset, all by the name that `old` had.
    pub async fn ask_by_reused_name(
        &self,
        at: BrokerId,
        old: TopicId,
        Bookmark { group, partition }: &Bookmark,
    ) {
        let (name, group, wait) = (partition.topic_name(), GroupId(text(group)), ms(300));
        let check = |what: &str, error_code: Option<i16>| {
            let known = self.image_of(at).and_then(|image| Some(image.topic_named(&name)?.id));
            self.world().tally.add(
                "clients: questions to a broker that goes by a replaced topic",
                (known == Some(old)).into(),
            );
            // One that an operator has drained is not waited for once it has been removed.
            let was_removed = self.world().checks.order.was_drained(at) && self.image().broker(at).is_none();
            if error_code == Some(0) && known == Some(old) && !was_removed {
                broken!(
                    Durability,
                    "broker {at} confirmed {what} of {partition}, by a topic that has been replaced"
                );
            }
        };

        let mut builder = BatchBuilder::default();
        builder.push(self.world().unix_ms(), Some(b"k"), Some(b"x"));
        let batch = Bytes::copy_from_slice(&builder.finish(Codec::None, None));
        let data = PartitionProduceData::default().with_index(partition.index).with_records(Some(batch));
        let topic = TopicProduceData::default().with_name(name.clone()).with_partition_data(vec![data]);
        let request = ProduceRequest::default().with_acks(-1).with_topic_data(vec![topic]);
        let answer = self.connect(at).call(&request, 10, wait).await.ok();
        check("a write", answer.map(|it| it.responses[0].partition_responses[0].error_code));

        let wanted =
            ListOffsetsPartition::default().with_partition_index(partition.index).with_timestamp(LATEST);
        let topic = ListOffsetsTopic::default().with_name(name.clone()).with_partitions(vec![wanted]);
        let request = ListOffsetsRequest::default().with_topics(vec![topic]);
        let answer = self.connect(at).call(&request, 6, wait).await.ok();
        check("the end", answer.map(|it| it.topics[0].partitions[0].error_code));

        let position = OffsetCommitRequestPartition::default().with_partition_index(partition.index);
        let topic =
            OffsetCommitRequestTopic::default().with_name(name.clone()).with_partitions(vec![position]);
        let request = OffsetCommitRequest::default().with_group_id(group.clone()).with_topics(vec![topic]);
        let answer = self.connect(at).call(&request, 8, wait).await.ok();
        check("a commit", answer.map(|it| it.topics[0].partitions[0].error_code));

        let topic = OffsetFetchRequestTopic::default()
            .with_name(name.clone())
            .with_partition_indexes(vec![partition.index]);
        let request = OffsetFetchRequest::default().with_group_id(group).with_topics(Some(vec![topic]));
        let answer = self.connect(at).call(&request, 7, wait).await.ok();
        check("a committed offset", answer.map(|it| it.error_code));
    }
}
