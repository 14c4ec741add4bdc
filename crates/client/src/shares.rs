//! Share groups in the terms of consumer groups. The start offset stands for the commit, and the coordinator tells the lag.

use kafka_protocol::messages::alter_share_group_offsets_request::{
    AlterShareGroupOffsetsRequestPartition, AlterShareGroupOffsetsRequestTopic,
};
use kafka_protocol::messages::describe_share_group_offsets_request::DescribeShareGroupOffsetsRequestGroup;
use kafka_protocol::messages::{
    AlterShareGroupOffsetsRequest, BrokerId, DescribeShareGroupOffsetsRequest, ShareGroupDescribeRequest,
};

use crate::admin::topic_name;
use crate::groups::{GROUPS_A_REQUEST, group_id};
use crate::{Client, Edge, Group, Member, Offsets, Position, Result, Target, check};

impl Group {
    pub fn is_share(&self) -> bool {
        self.protocol.eq_ignore_ascii_case("share")
    }
}

impl Client {
    /// Fills in the share groups among these. One that its coordinator does not describe has no lag.
    pub(crate) async fn describe_shares(&self, groups: &mut [Group]) -> Result<()> {
        let mut shares = Vec::from_iter(groups.iter_mut().filter(|it| it.is_share()));
        shares.sort_by_key(|it| it.coordinator);
        for at_one in shares.chunk_by_mut(|a, b| a.coordinator == b.coordinator) {
            for some in at_one.chunks_mut(GROUPS_A_REQUEST) {
                self.describe_some_shares(some).await?;
            }
        }
        let names = crate::lag::topics_of(shares.iter().flat_map(|it| &it.positions));
        let mut topics = Vec::new();
        if !names.is_empty() {
            topics = self.metadata(Some(&names)).await?.topics;
            let ends = self.offsets(&topics, Edge::End).await;
            shares.iter_mut().flat_map(|it| &mut it.positions).for_each(|it| it.end = it.among(&ends));
        }
        self.measure_uncommitted(&mut shares, &topics).await;
        shares.into_iter().for_each(|group| group.lag = group.lag_in(|_| true));
        Ok(())
    }

    async fn describe_some_shares(&self, groups: &mut [&mut Group]) -> Result<()> {
        let there = Target::Broker(BrokerId(groups[0].coordinator));
        let ids = Vec::from_iter(groups.iter().map(|it| group_id(&it.name)));
        let described =
            self.call_once(there, &ShareGroupDescribeRequest::default().with_group_ids(ids.clone())).await?;
        let everything =
            |id| DescribeShareGroupOffsetsRequestGroup::default().with_group_id(id).with_topics(None);
        let request = DescribeShareGroupOffsetsRequest::default()
            .with_groups(ids.into_iter().map(everything).collect());
        let offsets = self.call_once(there, &request).await?;
        for group in groups {
            let members =
                described.groups.iter().filter(|it| **it.group_id == *group.name).flat_map(|it| &it.members);
            group.members = Vec::from_iter(members.map(|it| {
                let topics = it.assignment.topic_partitions.iter();
                Member {
                    id: it.member_id.to_string(),
                    client: it.client_id.to_string(),
                    host: it.client_host.to_string(),
                    assigned: topics.map(|it| (it.topic_name.to_string(), it.partitions.clone())).collect(),
                }
            }));
            for topic in
                offsets.groups.iter().filter(|it| **it.group_id == *group.name).flat_map(|it| &it.topics)
            {
                group.positions.extend(topic.partitions.iter().filter(|it| it.start_offset >= 0).map(|it| {
                    Position {
                        topic: topic.topic_name.to_string(),
                        partition: it.partition_index,
                        committed: it.start_offset,
                        lag: Some(it.lag).filter(|&lag| lag >= 0),
                        ..Position::default()
                    }
                }));
            }
        }
        Ok(())
    }

    /// Refused while the group has members.
    pub async fn reset_share_group(&self, group: &str, offsets: &Offsets) -> Result<()> {
        let topics = offsets.iter().map(|(topic, offsets)| {
            let partitions = offsets.iter().map(|(&index, &offset)| {
                AlterShareGroupOffsetsRequestPartition::default()
                    .with_partition_index(index)
                    .with_start_offset(offset)
            });
            AlterShareGroupOffsetsRequestTopic::default()
                .with_topic_name(topic_name(topic))
                .with_partitions(partitions.collect())
        });
        let request = AlterShareGroupOffsetsRequest::default()
            .with_group_id(group_id(group))
            .with_topics(topics.collect());
        self.change_at_most_once(self.coordinator(group).await?, &request, |response| {
            check(response.error_code, response.error_message.as_deref())?;
            response
                .responses
                .iter()
                .flat_map(|it| &it.partitions)
                .try_for_each(|it| check(it.error_code, None))
        })
        .await
    }
}
