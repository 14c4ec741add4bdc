//! Acknowledged records that are gone or may be, and records that brokers have set aside.

use std::ops::Range;

use imbl::Vector;
use serde::{Deserialize, Serialize};
use shoal_base::{Offset, PartitionId, Retention};

use crate::{Event, Image, Record, Topic};

const LOSSES_KEPT: usize = 100;
const LOCAL_BYTES_WHILE_FILLING: u64 = 32 << 20;
/// Ends each alarm about lost decisions. The words are the mark, so that every cluster version can store it: never change them.
const HOLDS_EXPIRY: &str =
    "; nothing expires or is compacted until this is acknowledged, so check retention first";

/// The alarms that no operator has acknowledged yet. While there is one, the cluster is not healthy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// In words, oldest first. If there are too many, the oldest are only counted.
    newest: Vector<String>,
    /// Since the cluster was founded.
    pub raised: u64,
    acknowledged: u64,
}

/// The gravest of a cluster's open alarms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Alarm {
    #[default]
    None,
    /// It may have lost records or commits.
    Records,
    /// It has lost decisions too, so any config or right may be one that had been replaced.
    Decisions,
}

impl Alarm {
    pub fn gravest<'a>(open: impl IntoIterator<Item = &'a String>) -> Self {
        let of = |text: &String| if text.ends_with(HOLDS_EXPIRY) { Self::Decisions } else { Self::Records };
        open.into_iter().map(of).max().unwrap_or_default()
    }
}

impl Losses {
    pub fn open(&self) -> u64 {
        self.raised.saturating_sub(self.acknowledged)
    }

    pub fn texts(&self) -> impl DoubleEndedIterator<Item = &String> {
        self.newest.iter()
    }

    /// Whether decisions were lost, and no operator has looked since. Any setting may then be one that had been replaced.
    pub fn are_settings_in_doubt(&self) -> bool {
        Alarm::gravest(self.texts()) == Alarm::Decisions
    }

    pub(crate) fn raise(&mut self, text: String) {
        self.raised = self.raised.saturating_add(1);
        self.newest.push_back(text);
        if self.newest.len() > LOSSES_KEPT && self.newest[0].ends_with(HOLDS_EXPIRY) {
            self.newest.remove(1);
        }
        self.trim();
    }

    pub(crate) fn acknowledge(&mut self, through: u64) {
        self.acknowledged = self.acknowledged.max(through.min(self.raised));
        self.trim();
    }

    fn trim(&mut self) {
        while self.newest.len() as u64 > self.open().min(LOSSES_KEPT as u64) {
            self.newest.pop_front();
        }
    }
}

/// The files of records that one broker has set aside in its logs folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SetAside {
    pub committed_files: u32,
    /// Their records lay above the high watermark that the broker knew of.
    pub unconfirmed_files: u32,
    /// The name of the last file of committed records. A new name raises an alarm, unless its number is lower.
    pub newest_committed: Option<String>,
}

impl SetAside {
    /// The number in that name, as in `set-aside.7.orders-0.100-250.committed`. The broker's next file has a higher one.
    pub fn newest_number(&self) -> Option<u32> {
        self.newest_committed.as_ref()?.split('.').nth(1)?.parse().ok()
    }
}

/// What one broker has found damaged, and has yet to repair.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unreadable {
    pub copies: u32,
    /// Some of those, which have caught up with their leaders, and so take writes though nobody vouches for them.
    pub caught_up: Vec<PartitionId>,
    /// Committed offsets that no other replica could supply. A new entry raises an alarm.
    pub lost: Vec<(PartitionId, Range<Offset>)>,
}

impl Record {
    /// The alarm that puts [the settings in doubt](Losses::are_settings_in_doubt).
    pub fn of_lost_decisions(unix_ms: i64, what: &str) -> Self {
        Self::LossRaised(Event::of_trouble(unix_ms, format!("{what}{HOLDS_EXPIRY}")))
    }
}

impl Image {
    /// What the topic may forget now, wherever its records are.
    pub fn retention_of(&self, topic: &Topic) -> Retention {
        let renewed_unix_ms =
            topic.mirror.as_ref().and_then(|_| self.copies.state(topic.uuid)?.renewed_unix_ms);
        let promoted = renewed_unix_ms.and(topic.mirror.as_ref());
        let renewed_epoch = promoted.map(|it| shoal_base::LeaderEpoch(it.first_epoch.0 - 1));
        let retention = Retention {
            grace: self.settings().retention_grace,
            renewed_unix_ms,
            renewed_epoch,
            ..topic.config.retention
        };
        // Nobody can configure the brokers' own topics.
        match self.holds_expiry() && !Topic::is_internal(&topic.name) {
            true => retention.suspended(),
            false => retention,
        }
    }

    /// In a mirrored partition no later record may replace another, since what was made of that one may be missing here.
    /// Nor may any by keener configs than the source had at the cut.
    pub fn compactable_before(&self, topic: &Topic, index: u32) -> Option<Offset> {
        topic.is_mirrored().then(|| {
            let Retention { compaction_lag, tombstone_life, .. } = topic.config.retention;
            let allowance = self.copies.part(topic.uuid).and_then(|it| it.allowance.as_ref()).filter(|it| {
                u128::from(it.lag_ms) <= compaction_lag.as_millis()
                    && u128::from(it.tombstone_life_ms) <= tombstone_life.as_millis()
            });
            allowance.and_then(|it| it.ends.get(index as usize)).copied().unwrap_or(0)
        })
    }

    /// What its replicas may drop from their own disks now.
    pub fn local_retention_of(&self, topic: &Topic) -> Retention {
        topic.config.local_part_of(self.retention_of(topic), self.local_bytes_while_filling(topic))
    }

    /// For each partition of a tiered copy that has yet to reach its first cut. Records age from their arrival, and a restore
    /// or a new mirror brings weeks of them within hours, so `local.retention.ms` bounds nothing then.
    pub fn local_bytes_while_filling(&self, topic: &Topic) -> Option<u64> {
        let tiering = topic.config.tiering;
        let is_filling = || self.copies.state(topic.uuid).is_none_or(|it| self.copies.cut_of(it).is_none());
        (topic.is_mirrored() && tiering.trims_by_age() && is_filling()).then_some(LOCAL_BYTES_WHILE_FILLING)
    }

    /// The offsets that a replica of this partition has reported as lost.
    pub fn lost_offsets(&self, id: PartitionId) -> impl Iterator<Item = &Range<Offset>> {
        let holders = self.partition(id).into_iter().flat_map(|partition| partition.brokers());
        let lost = holders.filter_map(|holder| self.broker(holder)).flat_map(|it| &it.unreadable.lost);
        lost.filter(move |(of, _)| *of == id).map(|(_, offsets)| offsets)
    }
}

impl Unreadable {
    pub const MOST_LISTED: usize = 16;
}

#[cfg(test)]
mod tests {
    use shoal_base::{TopicId, Version};
    use uuid::Uuid;

    use super::*;
    use crate::CopyNote;
    use crate::Delta;

    fn with_a_topic() -> Image {
        let mut image = Image::default();
        let created = Record::TopicCreated { id: TopicId(0), uuid: Uuid::nil(), name: "t".into() };
        image.apply(created, &mut Delta::default());
        image
    }

    #[test]
    fn nothing_expires_until_lost_decisions_are_acknowledged_however_many_alarms_follow() {
        let mut image = with_a_topic();
        let mut after = |record| {
            let mut delta = Delta::default();
            image.apply(record, &mut delta);
            (image.local_retention_of(image.topic(TopicId(0)).unwrap()), delta.topics.len())
        };
        let (usual, suspended) = (Retention::default(), Retention::default().suspended());
        let other = || Record::LossRaised(Event::of_trouble(0, "another".to_owned()));
        assert_eq!(after(other()), (usual, 0));
        assert_eq!(after(Record::of_lost_decisions(0, "lost")), (suspended, 1));
        (0..300).for_each(|_| assert_eq!(after(other()), (suspended, 0)));
        assert_eq!(after(Record::LossesAcknowledged(1)), (suspended, 0));
        assert_eq!(after(Record::LossesAcknowledged(302)), (usual, 1));
    }

    #[test]
    fn a_raise_of_the_version_concerns_every_topic() {
        let mut delta = Delta::default();
        with_a_topic().apply(Record::VersionRaised(Version::V11), &mut delta);
        assert_eq!(delta.topics, [TopicId(0)]);
    }

    #[test]
    fn a_forgotten_topic_keeps_its_id_and_does_not_pass_for_deleted() {
        let mut image = with_a_topic();
        image.version = Version::V11;
        image.apply(Record::TopicDeleted(TopicId(0)), &mut Delta::default());
        image.leap_past_lost_decisions(0);
        assert!(image.next_topic_id() > TopicId(1000));
        assert!(image.has_deleted(TopicId(0), Uuid::nil()) && !image.has_deleted(TopicId(1), Uuid::max()));
    }

    #[test]
    fn a_copy_is_compacted_only_by_configs_that_its_source_had() {
        let (id, uuid, mut image) = (TopicId(0), Uuid::from_u128(1), Image::default());
        let mirror =
            crate::Mirror { source: "far".into(), first_epoch: Default::default(), is_promoted: false };
        let (name, text) =
            (CopyNote::name_of_ends(CopyNote::COMPACTABLE, 0), format!("70 {}", CopyNote::terms(50, 900)));
        for record in [
            Record::VersionRaised(CopyNote::SINCE),
            Record::TopicCreated { id, uuid, name: "trips".into() },
            Record::TopicMirrored(id, mirror.into()),
            Record::CopyNoted(CopyNote { topic: Some(uuid), name, text: Some(text) }.into()),
        ] {
            image.apply(record, &mut Default::default());
        }
        for (lag, life, limit) in [(50, 900, 70), (60, 1000, 70), (49, 900, 0), (50, 899, 0)] {
            let given = [("min.compaction.lag.ms", lag), ("delete.retention.ms", life)];
            let config =
                crate::TopicConfig::parse(given.map(|(name, ms)| (name.into(), ms.to_string())).into());
            image.apply(Record::TopicConfigured(id, config.unwrap().into()), &mut Default::default());
            let limits = [0, 1].map(|index| image.compactable_before(image.topic(id).unwrap(), index));
            assert_eq!(limits, [Some(limit), Some(0)]);
        }
    }
}
