//! Watching a consumer group from outside, and killing its coordinator.

use kafka_protocol::messages::offset_fetch_request::OffsetFetchRequestGroup;
use kafka_protocol::messages::{FindCoordinatorRequest, GroupId, OffsetFetchRequest};
use shoal_client::{BrokerId, Client, Result, Target};

use crate::harness::{Cluster, FAILOVER, eventually};

impl Cluster {
    /// The sum of the offsets that a group has committed in a topic. `None` while nobody can tell.
    pub fn committed(&self, group: &'static str, topic: &str) -> Option<i64> {
        self.ask(async |client| committed(&client, coordinator(&client, group).await?, group, topic).await)
    }

    pub fn await_committed(&self, group: &'static str, topic: &str, sum: i64) {
        eventually(&format!("{group} to commit {sum} in {topic}"), || {
            self.committed(group, topic) == Some(sum)
        });
    }

    /// Returns which broker it was, once the others have taken over.
    pub fn kill_coordinator(&mut self, group: &'static str) -> u16 {
        let broker =
            self.ask(async |client| coordinator(&client, group).await).expect("a coordinator").0 as u16;
        self.kill(&[broker]);
        self.await_all("new leaders", FAILOVER, |view| view.is_led_without(&[broker])).unwrap();
        broker
    }
}

pub async fn committed(client: &Client, at: BrokerId, group: &'static str, topic: &str) -> Option<i64> {
    let everything =
        OffsetFetchRequestGroup::default().with_group_id(GroupId(group.into())).with_topics(None);
    let request = OffsetFetchRequest::default().with_groups(vec![everything]);
    let response = client.call_once(Target::Broker(at), &request).await.ok()?;
    let response = response.groups.first().filter(|group| group.error_code == 0)?;
    let topics = response.topics.iter().filter(|each| each.name.as_str() == topic);
    Some(topics.flat_map(|each| &each.partitions).map(|partition| partition.committed_offset).sum())
}

pub async fn coordinator(client: &Client, group: &'static str) -> Option<BrokerId> {
    client.metadata(Some(&[])).await.ok()?;
    let request = FindCoordinatorRequest::default().with_coordinator_keys(vec![group.into()]);
    let found =
        client.call(Target::Any, &request, |response| Result::Ok(response.coordinators)).await.ok()?;
    found.first().filter(|found| found.error_code == 0).map(|found| found.node_id)
}
