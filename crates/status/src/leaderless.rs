//! A partition without a leader, and the price of giving it one by force.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use shoal_base::{BrokerId, LeaderEpoch, PartitionId};
use shoal_metadata::{Image, Partition, words};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Leaderless {
    pub topic: String,
    pub partition: u32,
    pub waiting_for: String,
    /// What forcing a leader may lose. `None` if no copy is up to be forced.
    pub at_risk: Option<String>,
    /// The live brokers with a copy, on which that judgement rests.
    #[serde(default)]
    pub up: Vec<i32>,
}

impl Leaderless {
    pub fn all(image: &Image) -> Vec<Self> {
        let of_topics = image.topics().flat_map(|topic| {
            topic.partitions().filter_map(|(id, partition)| {
                Some(Self {
                    waiting_for: image.waiting_for(id)?,
                    topic: topic.name.clone(),
                    partition: id.index,
                    at_risk: at_risk(image, id, partition),
                    up: Self::holders(image, id).filter(|&it| image.is_live(it)).map(|it| it.0).collect(),
                })
            })
        });
        of_topics.collect()
    }

    /// The brokers whose copies could be forced to lead, whether they are up or not.
    pub fn holders(image: &Image, id: PartitionId) -> impl Iterator<Item = BrokerId> {
        let of = move |partition| Partition::in_sync(partition).chain(image.outsiders(id));
        image.partition(id).into_iter().flat_map(of)
    }
}

fn at_risk(image: &Image, id: PartitionId, partition: &Partition) -> Option<String> {
    let is_live = |broker: &BrokerId| image.is_live(*broker);
    let (up, down): (BTreeSet<_>, BTreeSet<_>) = partition.in_sync().partition(is_live);
    let (blank, up): (Vec<_>, Vec<_>) = up.into_iter().partition(|&up| partition.blank().any(|it| it == up));
    let down = Vec::from_iter(down);
    let behind: Vec<_> = image.outsiders(id).filter(is_live).collect();
    if !up.is_empty() {
        let spare = if down.is_empty() {
            String::new()
        } else {
            format!(", even if it is still on {}", words::brokers(&down))
        };
        let up = words::brokers(&up);
        // The decisions that a take-over has lost may have dropped any member. Each that was found dead since has ended an epoch.
        let lately = LeaderEpoch(partition.epoch.0.saturating_sub(partition.replicas.len() as i32 + 1));
        Some(
            match image
                .election_history(id)
                .is_some_and(|election_history| election_history.has_take_over_after(Some(lately)))
            {
                true => format!(
                    "every write acknowledged since {up} last was in sync, which the take-over has left unknown{spare}"
                ),
                false => format!("any acknowledged write that the disk of {up} has forgotten{spare}"),
            },
        )
    } else if !behind.is_empty() {
        Some(format!(
            "every write acknowledged since {} fell out of sync, and all before that too if the copy there is new or on a new disk",
            words::brokers(&behind)
        ))
    } else if !blank.is_empty() {
        Some(format!("every acknowledged write, since only the new disk of {} is up", words::brokers(&blank)))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::TopicId;
    use shoal_metadata::{Delta, ElectionHistory, Endpoint, Record, Registration};

    use super::*;

    #[test]
    fn after_a_take_over_the_in_sync_set_on_record_does_not_limit_the_risk() {
        let (survivor, id) = (BrokerId(1), PartitionId { topic: TopicId(0), index: 0 });
        let partition = Partition { leader: None, ..Partition::new([survivor, BrokerId(2)]) };
        let registration = Registration {
            id: survivor,
            incarnation: shoal_base::Incarnation(1),
            rack: String::new(),
            client_endpoint: Endpoint { host: "host".into(), port: 9092 },
            peer_address: ([10, 0, 0, 1], 9093).into(),
            disk: None,
            floating_ip: None,
        };
        let mut election_history = ElectionHistory::default();
        election_history.add_take_over(LeaderEpoch(9));
        let mut image = Image::default();
        let mut risk_after = |record| {
            image.apply(record, &mut Delta::default());
            at_risk(&image, id, &partition).unwrap_or_default()
        };
        risk_after(Record::TopicCreated { id: id.topic, uuid: Default::default(), name: "t".into() });
        assert!(risk_after(Record::BrokerRegistered(registration.into())).contains("has forgotten"));
        let risk = risk_after(Record::ElectionHistoryChanged(id, election_history.into()));
        assert!(risk.starts_with("every write acknowledged since broker 1 last was in sync"), "{risk}");
    }
}
