//! A consumer group's committed offset of one partition, as a member or a client outside the group keeps it.

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use kafka_protocol::messages::offset_commit_request::{
    OffsetCommitRequestPartition, OffsetCommitRequestTopic,
};
use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestTopic;
use kafka_protocol::messages::{
    DeleteGroupsRequest, FindCoordinatorRequest, GroupId, OffsetCommitRequest, OffsetFetchRequest,
};
use kafka_protocol::protocol::StrBytes;
use shoal_base::{BrokerId, Offset};
use tracing::debug;

use super::{Connection, TopicPartition, Trouble, outcome, text};
use crate::{Sim, secs};

/// Long enough for most commits to get an answer, which is what orders them.
const COMMIT_TIMEOUT: Duration = secs(4);
const FETCH_TIMEOUT: Duration = secs(1);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Bookmark {
    pub group: Rc<str>,
    pub partition: TopicPartition,
}

impl fmt::Display for Bookmark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the offset of group {} in {}", self.group, self.partition)
    }
}

/// How a member names itself when it commits.
pub(super) struct Committer {
    pub member: StrBytes,
    pub instance: Option<StrBytes>,
    pub epoch: i32,
}

impl Committer {
    fn outsider() -> Self {
        Self { member: StrBytes::default(), instance: None, epoch: -1 }
    }
}

impl Sim {
    /// Waits until some broker names one.
    pub async fn coordinator(&self, bookmark: &Bookmark) -> BrokerId {
        let request = FindCoordinatorRequest::default().with_key(text(&bookmark.group));
        BrokerId(self.insist(&request, 3, |answer| answer.error_code == 0).await.node_id.0)
    }

    /// The story has given a reason for its commits so far to go.
    pub fn waive_commits(&self, bookmark: &Bookmark) {
        self.world().checks.bookmarks.doom(bookmark);
    }

    /// Commits, once, an offset higher than any before it.
    pub async fn commit(&self, connection: &mut Connection, bookmark: &Bookmark) -> Result<Offset, Trouble> {
        self.commit_as(connection, bookmark, Committer::outsider()).await
    }

    pub(super) async fn commit_as(
        &self,
        connection: &mut Connection,
        bookmark: &Bookmark,
        committer: Committer,
    ) -> Result<Offset, Trouble> {
        let (offset, request) = self.next_commit(bookmark, committer);
        let answer = connection.call(&request, 9, COMMIT_TIMEOUT).await?;
        let committed = outcome(answer.topics[0].partitions[0].error_code);
        debug!("{bookmark} to {offset} at b{}: {committed:?}", connection.broker);
        let world = &mut *self.world();
        committed?;
        world.checks.bookmarks.acknowledge(bookmark, offset);
        world.tally.add("clients: offset commits acknowledged", 1);
        Ok(offset)
    }

    /// An outsider gives up a commit and its connection now, but the network delivers the commit only after a delay,
    /// and the close as much later again. The connection must have been answered before, and the commit may then undo none.
    pub fn commit_late(&self, mut connection: Connection, bookmark: &Bookmark, delay: Duration) {
        let (_, request) = self.next_commit(bookmark, Committer::outsider());
        connection.give_up();
        self.spawn(async move |sim| {
            sim.sleep(delay).await;
            connection.send(&request, 9);
            sim.sleep(delay).await;
        });
    }

    fn next_commit(&self, bookmark: &Bookmark, committer: Committer) -> (Offset, OffsetCommitRequest) {
        let unix_ms = self.world().unix_ms();
        let offset = self.world().checks.bookmarks.send(bookmark, unix_ms);
        let partition = &bookmark.partition;
        let position = OffsetCommitRequestPartition::default()
            .with_partition_index(partition.index)
            .with_committed_offset(offset);
        let topic = OffsetCommitRequestTopic::default()
            .with_name(partition.topic_name())
            .with_partitions(vec![position]);
        let request = OffsetCommitRequest::default()
            .with_group_id(GroupId(text(&bookmark.group)))
            .with_member_id(committer.member)
            .with_group_instance_id(committer.instance)
            .with_generation_id_or_member_epoch(committer.epoch)
            .with_topics(vec![topic]);
        (offset, request)
    }

    /// Asks once, for a group whose only offset this is, and whose commits have all been answered.
    pub async fn delete_group(
        &self,
        connection: &mut Connection,
        bookmark: &Bookmark,
    ) -> Result<(), Trouble> {
        self.world().checks.bookmarks.doom(bookmark);
        let request = DeleteGroupsRequest::default().with_groups_names(vec![GroupId(text(&bookmark.group))]);
        outcome(connection.call(&request, 2, COMMIT_TIMEOUT).await?.results[0].error_code)?;
        self.world().checks.bookmarks.bury(bookmark);
        Ok(())
    }

    /// Asks once. The answer can be no lower than any that a client had seen by then.
    pub async fn committed(
        &self,
        connection: &mut Connection,
        bookmark: &Bookmark,
    ) -> Result<Option<Offset>, Trouble> {
        let (known, partition) = (self.world().checks.bookmarks.known(bookmark), &bookmark.partition);
        let topic = OffsetFetchRequestTopic::default()
            .with_name(partition.topic_name())
            .with_partition_indexes(vec![partition.index]);
        let request = OffsetFetchRequest::default()
            .with_group_id(GroupId(text(&bookmark.group)))
            .with_topics(Some(vec![topic]));
        let answer = connection.call(&request, 7, FETCH_TIMEOUT).await?;
        outcome(answer.error_code)?;
        let answer = &answer.topics[0].partitions[0];
        outcome(answer.error_code)?;
        let offset = Some(answer.committed_offset).filter(|&offset| offset >= 0);
        debug!("{bookmark} is {offset:?} at b{}", connection.broker);
        let world = &mut *self.world();
        world.checks.bookmarks.read(bookmark, known, offset, &world.checks.ledger);
        world.tally.add("clients: committed offsets checked", 1);
        Ok(offset)
    }
}
