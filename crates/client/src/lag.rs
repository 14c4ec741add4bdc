//! How far groups are behind. A lag of zero means that everything is read, and what cannot be measured has none.

use std::collections::{BTreeMap, BTreeSet};

use kafka_protocol::messages::metadata_response::MetadataResponseTopic;

use crate::{Client, Edge, Group, Offsets, Position, Result, check};

/// A classic member may have made its assignment up.
const MOST_ASSIGNED: usize = 200_000;
const LONGEST_TOPIC: usize = 249;

impl Client {
    pub(crate) async fn measure(&self, groups: &mut [Group]) -> Result<()> {
        let names = topics_of(groups.iter().flat_map(|group| &group.positions));
        let topics = self.metadata(Some(&names)).await?.topics;
        let ends = self.offsets(&topics, Edge::End).await;
        for position in groups.iter_mut().flat_map(|group| &mut group.positions) {
            position.end = position.among(&ends);
            position.lag = position.end.map(|end| end - position.committed).filter(|&lag| lag >= 0);
        }
        self.measure_uncommitted(&mut Vec::from_iter(groups.iter_mut()), &topics).await;
        groups.iter_mut().for_each(|group| group.lag = group.lag_in(|_| true));
        Ok(())
    }

    /// Without a commit, a member may be stuck at the start or waiting at the end, so only an empty partition has a lag.
    /// Members choose these names, so a failure to look them up only leaves their lag unknown.
    pub(crate) async fn measure_uncommitted(
        &self,
        groups: &mut [&mut Group],
        read: &[MetadataResponseTopic],
    ) {
        let sizes = sizes_of(read);
        groups.iter_mut().for_each(|group| group.find_uncommitted(&sizes));
        let names = topics_of(groups.iter().flat_map(|group| &group.uncommitted));
        if names.is_empty() {
            return;
        }
        let Ok(topics) = self.metadata(Some(&names)).await.map(|it| it.topics) else { return };
        let sizes = sizes_of(&topics);
        let (starts, ends) =
            (self.offsets(&topics, Edge::Start).await, self.offsets(&topics, Edge::End).await);
        for Group { uncommitted, .. } in groups {
            uncommitted
                .retain(|it| sizes.get(&*it.topic).is_some_and(|&size| (it.partition as usize) < size));
            for it in uncommitted {
                it.end = it.among(&ends);
                it.lag = (it.end.is_some() && it.end == it.among(&starts)).then_some(0);
            }
        }
    }
}

/// The number of partitions of each topic that is visible.
fn sizes_of(topics: &[MetadataResponseTopic]) -> BTreeMap<&str, usize> {
    let visible = topics.iter().filter(|it| check(it.error_code, None).is_ok());
    visible.filter_map(|it| Some((it.name.as_ref()?.as_str(), it.partitions.len()))).collect()
}

pub(crate) fn topics_of<'a>(positions: impl Iterator<Item = &'a Position>) -> Vec<String> {
    BTreeSet::from_iter(positions.map(|it| &it.topic)).into_iter().cloned().collect()
}

impl Group {
    /// What [`Self::lag`] would be if it read only those topics.
    pub fn lag_in(&self, counts: impl Fn(&str) -> bool) -> Option<i64> {
        let counts = |it: &&Position| counts(&it.topic);
        let sum = self
            .positions
            .iter()
            .filter(counts)
            .try_fold(0, |sum: i64, it| Some(sum.saturating_add(it.lag?)));
        let mut all = self.partitions().filter(counts).peekable();
        sum.filter(|&sum| sum > 0 || all.peek().is_some() && all.all(|it| it.lag.is_some()))
    }

    /// Among the partitions of its members, and all those of the topics in which it has a position, which have these sizes.
    fn find_uncommitted(&mut self, sizes: &BTreeMap<&str, usize>) {
        let topics = self.members.iter().flat_map(|member| &member.assigned);
        let mut left = BTreeSet::new();
        for (topic, partitions) in topics.filter(|(topic, _)| topic.len() <= LONGEST_TOPIC) {
            left.extend(
                partitions.iter().take(MOST_ASSIGNED - left.len()).map(|&partition| (topic, partition)),
            );
        }
        for topic in BTreeSet::from_iter(self.positions.iter().map(|it| &it.topic)) {
            let size = sizes.get(topic.as_str()).copied().unwrap_or(0);
            left.extend((0..size as i32).map(|partition| (topic, partition)));
        }
        self.positions.iter().for_each(|it| _ = left.remove(&(&it.topic, it.partition)));
        let position = |(topic, partition): (&String, _)| Position {
            topic: topic.clone(),
            partition,
            committed: -1,
            ..Position::default()
        };
        self.uncommitted = left.into_iter().map(position).collect();
    }

    /// All that it reads, with a commit or without.
    pub fn partitions(&self) -> impl Iterator<Item = &Position> {
        self.positions.iter().chain(&self.uncommitted)
    }
}

impl Position {
    /// As after a loss of records. The group would skip whatever is written up to its commit.
    pub fn is_past_the_end(&self) -> bool {
        self.end.is_some_and(|end| end < self.committed)
    }

    pub(crate) fn among(&self, offsets: &Offsets) -> Option<i64> {
        offsets.get(&self.topic)?.get(&self.partition).copied()
    }
}
