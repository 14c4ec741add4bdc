//! Which topics a cluster has. A topic that a list lacks counts as deleted, so no single broker's list is trusted with that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use kafka_protocol::ResponseError;
use kafka_protocol::messages::metadata_response::MetadataResponseTopic;
use kafka_protocol::messages::{MetadataRequest, MetadataResponse};
use shoal_client::{BrokerId, Target};
use tokio::time::sleep;

use super::Cluster;
use crate::catalog::Selection;

/// Two lists outlast one broker or rack that is cut off. The third request spares the wait for a silent broker.
const LISTS_WANTED: usize = 2;
pub(super) const BROKERS_ASKED: usize = 3;
pub(super) const LIST_TIMEOUT: Duration = Duration::from_secs(2);

impl Cluster {
    /// Every topic that any of a few brokers lists. A broker of Kafka that is cut off answers from old metadata.
    pub(super) async fn list_topics(&self, selection: &Selection) -> Result<MetadataResponse> {
        let request = MetadataRequest::default().with_topics(None).with_allow_auto_topic_creation(false);
        let of_kafka = async {
            match self.may_answer_from_the_past().await {
                true => self.ask_witnesses(&request, Ok, |_, _| true).await.map(Some),
                false => Ok(None),
            }
        };
        let (mut list, others) =
            self.needed("list the topics", tokio::try_join!(self.client.metadata(None), of_kafka))?;
        if self.role == super::SOURCE {
            let others = match others {
                Some(others) => others,
                None => self.further_lists(&list, &request).await,
            };
            let others = others.into_iter().filter(|it| it.cluster_id == list.cluster_id);
            list.topics = union(others.flat_map(|it| it.topics).chain(list.topics));
            let listed =
                BTreeSet::from_iter(list.topics.iter().filter_map(|it| Some(it.name.as_ref()?.as_str())));
            let known =
                Vec::from_iter(self.routes.read().expect("nobody panics with the lock").keys().cloned());
            self.refuse_hidden(known.into_iter().filter(|it| selection.has(it) && !listed.contains(&**it)))
                .await?;
        }
        self.learn(&list);
        Ok(list)
    }

    async fn further_lists(
        &self,
        first: &MetadataResponse,
        request: &MetadataRequest,
    ) -> Vec<MetadataResponse> {
        if first.brokers.len() < LISTS_WANTED {
            return Vec::new();
        }
        let asked = across_racks(first).into_iter().take(BROKERS_ASKED);
        let calls =
            FuturesUnordered::from_iter(asked.map(|id| self.client.call_once(Target::Broker(id), request)));
        let answers =
            calls.filter_map(async |answer| answer.ok().filter(|it| it.cluster_id == first.cluster_id));
        answers.take(LISTS_WANTED).take_until(sleep(LIST_TIMEOUT)).collect().await
    }

    /// A list also lacks the topics that its user may not describe. Asked for by name, those are refused.
    pub(crate) async fn refuse_hidden(&self, unlisted: impl Iterator<Item = String>) -> Result<()> {
        let names = Vec::from_iter(unlisted);
        if names.is_empty() {
            return Ok(());
        }
        for topic in self.needed("look topics up", self.client.metadata(Some(&names)).await)?.topics {
            let name = topic.name.as_ref().map_or("", |it| it.as_str());
            match ResponseError::try_from_code(topic.error_code) {
                Some(ResponseError::TopicAuthorizationFailed) => bail!(
                    "{} no longer lets this user describe {name}: give the right back, or add --exclude {name}",
                    self.role
                ),
                Some(ResponseError::UnknownTopicOrPartition) => {
                    self.routes.write().expect("nobody panics with the lock").remove(name);
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Its brokers, with one of each rack first.
pub(super) fn across_racks(view: &MetadataResponse) -> Vec<BrokerId> {
    let (mut brokers, mut racks) = (Vec::from_iter(&view.brokers), BTreeSet::new());
    brokers.sort_by_cached_key(|it| !racks.insert(&it.rack));
    brokers.into_iter().map(|it| it.node_id).collect()
}

/// Each topic once, as the list that is furthest has it.
fn union(topics: impl Iterator<Item = MetadataResponseTopic>) -> Vec<MetadataResponseTopic> {
    let progress = |it: &MetadataResponseTopic| {
        (it.partitions.len(), it.partitions.iter().map(|it| i64::from(it.leader_epoch)).sum::<i64>())
    };
    let mut all = BTreeMap::new();
    for topic in topics {
        let key = (topic.name.clone(), topic.topic_id);
        if all.get(&key).is_none_or(|known| progress(known) < progress(&topic)) {
            all.insert(key, topic);
        }
    }
    all.into_values().collect()
}

#[cfg(test)]
mod tests {
    use shoal_client::topic_name;

    use super::*;

    /// `journal/bugs/unlisted-topic-passes-for-deleted.md`
    #[test]
    fn a_stale_list_hides_no_topic_and_no_partition() {
        let topic = |&(name, partitions): &(&str, usize)| {
            let topic = MetadataResponseTopic::default().with_name(Some(topic_name(name)));
            topic.with_partitions(vec![Default::default(); partitions])
        };
        let (stale, fresh) = ([("t", 1)], [("t", 2), ("u", 1)]);
        for lists in [[&stale[..], &fresh], [&fresh, &stale]] {
            assert_eq!(union(lists.concat().iter().map(topic)), fresh.each_ref().map(topic));
        }
    }
}
