//! The requests of `shoal mirror`, and those by which a consumer that comes from the source finds its place.

use kafka_protocol::messages::fetch_request::{FetchPartition, FetchTopic};
use kafka_protocol::messages::list_offsets_request::{ListOffsetsPartition, ListOffsetsTopic};
use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::offset_for_leader_epoch_request::{
    OffsetForLeaderPartition, OffsetForLeaderTopic,
};
use kafka_protocol::messages::produce_request::{PartitionProduceData, TopicProduceData};
use kafka_protocol::messages::{
    EnvelopeRequest, FetchRequest, GroupId, ListOffsetsRequest, ListTransactionsRequest, OffsetCommitRequest,
    OffsetFetchRequest, OffsetForLeaderEpochRequest, ProduceRequest,
};
use shoal_base::{Batch, BrokerId, LeaderEpoch, Offset};
use shoal_metadata::{Copying, MIRROR_TAG, MirrorChange, Stamp, Term, Warrant};
use shoal_status::{Question, Standstill};
use tracing::info;

use super::{Bookmark, Connection, TopicPartition, Trouble, outcome, text};
use crate::{Sim, secs};

/// Its commits are copied.
const GROUP: &str = "mirrored";

impl Sim {
    /// As a backup does.
    pub async fn pause_commits(&self, broker: BrokerId, ms: u32) {
        let tag = ms.to_be_bytes().to_vec().into();
        let request = ListTransactionsRequest::default().with_unknown_tagged_field(Standstill::TAG, tag);
        _ = self.connect(broker).call(&request, 0, secs(1)).await;
    }

    /// A command from before cluster version 12 has no stamp.
    pub async fn change_mirror(&self, change: MirrorChange, stamp: Option<Stamp>) -> Result<(), Trouble> {
        info!("* {change:?} {stamp:?}");
        self.ask_any_broker(&Question::Mirror { change, stamp }).await
    }

    pub async fn copying(&self, change: Copying) -> Result<(), Trouble> {
        info!("* {change:?}");
        self.ask_any_broker(&Question::Copying { change }).await
    }

    async fn ask_any_broker(&self, question: &Question) -> Result<(), Trouble> {
        let json = serde_json::to_vec(question).expect("our own types always encode");
        let request = EnvelopeRequest::default().with_request_data(json.into());
        outcome(self.connect(self.any_broker()).call(&request, 0, secs(3)).await?.error_code)
    }

    async fn coordinator_of_copies(&self, partition: &TopicPartition) -> Connection {
        self.connect(self.coordinator(&Bookmark { group: GROUP.into(), partition: partition.clone() }).await)
    }

    /// Asks once.
    pub async fn copy_commit(&self, partition: &TopicPartition, warrant: Warrant) -> Result<(), Trouble> {
        let request =
            commit(partition, 0, -1).with_unknown_tagged_field(MIRROR_TAG, warrant.to_bytes().into());
        self.send_commit(partition, &request).await
    }

    /// Commits once, as a consumer that has read up to this offset at the source.
    pub async fn commit_as_moved(
        &self,
        partition: &TopicPartition,
        offset: Offset,
        epoch: i32,
    ) -> Result<(), Trouble> {
        self.send_commit(partition, &commit(partition, offset, epoch)).await
    }

    async fn send_commit(
        &self,
        partition: &TopicPartition,
        request: &OffsetCommitRequest,
    ) -> Result<(), Trouble> {
        let answer = self.coordinator_of_copies(partition).await.call(request, 9, secs(3)).await?;
        outcome(answer.topics[0].partitions[0].error_code)
    }

    /// Asks once, as a consumer that has moved.
    pub async fn ask_copied_commit(&self, partition: &TopicPartition) -> Result<(), Trouble> {
        let topic = OffsetFetchRequestTopic::default()
            .with_name(partition.topic_name())
            .with_partition_indexes(vec![partition.index]);
        let request =
            OffsetFetchRequest::default().with_group_id(GroupId(text(GROUP))).with_topics(Some(vec![topic]));
        let answer = self.coordinator_of_copies(partition).await.call(&request, 7, secs(5)).await?;
        outcome(answer.error_code)?;
        outcome(answer.topics[0].partitions[0].error_code)
    }
}

fn commit(partition: &TopicPartition, offset: Offset, epoch: i32) -> OffsetCommitRequest {
    let commit = OffsetCommitRequestPartition::default()
        .with_partition_index(partition.index)
        .with_committed_offset(offset)
        .with_committed_leader_epoch(epoch);
    let topic =
        OffsetCommitRequestTopic::default().with_name(partition.topic_name()).with_partitions(vec![commit]);
    OffsetCommitRequest::default().with_group_id(GroupId(text(GROUP))).with_topics(vec![topic])
}

impl Connection {
    /// A mirror's write comes with its term, if it has one, and the log's end.
    pub fn send_batches(
        &mut self,
        partition: &TopicPartition,
        copy: Option<(Option<Term>, Offset)>,
        batches: &[Batch],
    ) {
        let records = Vec::from_iter(batches.iter().map(|batch| &batch[..])).concat();
        let mut data =
            PartitionProduceData::default().with_index(partition.index).with_records(Some(records.into()));
        let tag = copy
            .map(|(term, end)| term.map_or(end.to_be_bytes().to_vec(), |it| Warrant::produce_tag(it, end)));
        data.unknown_tagged_fields.extend(tag.map(|tag| (MIRROR_TAG, tag.into())));
        let topic =
            TopicProduceData::default().with_name(partition.topic_name()).with_partition_data(vec![data]);
        self.send(
            &ProduceRequest::default().with_acks(-1).with_timeout_ms(2000).with_topic_data(vec![topic]),
            11,
        );
    }

    pub async fn await_written(&mut self, timeout: std::time::Duration) -> Result<(), Trouble> {
        outcome(self.receive::<ProduceRequest>(timeout).await?.responses[0].partition_responses[0].error_code)
    }

    pub async fn end_of(
        &mut self,
        partition: &TopicPartition,
        only_committed: bool,
    ) -> Result<Offset, Trouble> {
        let wanted = ListOffsetsPartition::default().with_partition_index(partition.index).with_timestamp(-1);
        let topic =
            ListOffsetsTopic::default().with_name(partition.topic_name()).with_partitions(vec![wanted]);
        let request = ListOffsetsRequest::default()
            .with_isolation_level(only_committed.into())
            .with_topics(vec![topic]);
        let found = self.call(&request, 6, secs(2)).await?.topics.remove(0).partitions.remove(0);
        outcome(found.error_code).map(|()| found.offset)
    }

    pub async fn end_of_epoch(
        &mut self,
        partition: &TopicPartition,
        epoch: LeaderEpoch,
    ) -> Result<Offset, Trouble> {
        let wanted =
            OffsetForLeaderPartition::default().with_partition(partition.index).with_leader_epoch(epoch.0);
        let topic =
            OffsetForLeaderTopic::default().with_topic(partition.topic_name()).with_partitions(vec![wanted]);
        let request = OffsetForLeaderEpochRequest::default().with_topics(vec![topic]);
        let found = self.call(&request, 4, secs(2)).await?.topics.remove(0).partitions.remove(0);
        outcome(found.error_code).map(|()| found.end_offset)
    }

    pub async fn batches_at(
        &mut self,
        partition: &TopicPartition,
        offset: Offset,
    ) -> Result<Vec<Batch>, Trouble> {
        let wanted = FetchPartition::default().with_partition(partition.index).with_fetch_offset(offset);
        let topic = FetchTopic::default().with_topic(partition.topic_name());
        let topic = topic.with_partitions(vec![wanted.with_partition_max_bytes(8 << 10)]);
        let request =
            FetchRequest::default().with_max_wait_ms(300).with_min_bytes(1).with_topics(vec![topic]);
        let response = self.call(&request, 12, secs(2)).await?;
        outcome(response.error_code)?;
        let Some(data) = response.responses.into_iter().flat_map(|it| it.partitions).next() else {
            return Ok(Vec::new());
        };
        outcome(data.error_code)?;
        let mut bytes = data.records.unwrap_or_default();
        Ok(std::iter::from_fn(|| {
            (!bytes.is_empty()).then(|| Batch::split_from(&mut bytes).expect("it is whole"))
        })
        .collect())
    }
}
