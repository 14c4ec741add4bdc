//! An object goes only with its records, and what a replica has trimmed is in the store.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Batch, BrokerId, Offset, PartitionId, Version};
use shoal_records::Records;
use uuid::Uuid;

use super::deletion::TIME_TO_EXPIRE;
use super::excuses::name_of;
use crate::promise::broken;
use crate::world::{Era, World};
use crate::{Sim, TopicPartition, ms, secs};

/// After a job has met trouble: for the time by which that job was delayed, the longest pause, and a listing.
const TIME_FOR_THE_STORE: Duration = secs(45);

/// What a key says of its object.
pub struct Key {
    pub topic: Uuid,
    pub index: i32,
    pub base: Offset,
    pub end: Offset,
}

impl Key {
    /// `None` for a marker, a copy that was set aside, or its receipt.
    pub fn parse(key: &str) -> Option<Self> {
        let [_, topic, index, name] = Vec::from_iter(key.split('/'))[..] else { return None };
        let (end, base) = name.split_once('.')?.0.split_once('-')?;
        Some(Self {
            topic: topic.parse().ok()?,
            index: index.parse().ok()?,
            base: base.parse().ok()?,
            end: end.parse().ok()?,
        })
    }
}

/// All that a consumer is told of each of the object's records at these offsets, but its headers.
fn records_in(mut object: Bytes, offsets: Range<Offset>) -> Vec<impl PartialEq> {
    let mut found = Vec::new();
    while let Ok(batch) = Batch::split_from(&mut object) {
        let mut records = Records::of(&batch).expect("a broker has checked it");
        while let Some(it) = records.next_record().expect("a broker has checked it") {
            let contents = [it.key, it.value].map(|it| it.map(Vec::from));
            let record = (it.offset, batch.header().leader_epoch(), it.timestamp, contents);
            found.extend(offsets.contains(&it.offset).then_some(record));
        }
    }
    found
}

impl World {
    /// What a tiered topic gets on top of its retention, from this time on. It is more than any other's only after trouble.
    pub(super) fn time_for_tiers(&self, since: Duration) -> Duration {
        let left = self.bucket.last_trouble.map(|at| (at + TIME_FOR_THE_STORE).saturating_sub(since));
        left.unwrap_or_default().clamp(TIME_TO_EXPIRE, TIME_FOR_THE_STORE)
    }

    /// How far a replica with this start has deleted, and not only trimmed what the metadata says is uploaded.
    pub fn deleted_before(&self, id: PartitionId, local_start: Offset) -> Offset {
        let (checks, tier) = (&self.checks, self.checks.order.newest.tiers.get(id));
        let forgotten = checks.forgotten_tiers.get(id).filter(|it| local_start <= it.end);
        let is_trimmed = forgotten.is_some() || tier.is_some_and(|it| local_start <= it.end);
        if is_trimmed { tier.unwrap_or_default().start } else { local_start }
    }

    pub fn check_object_alarms(&self) {
        let is_of_claim = |text: &&String| text.contains("has claimed the object store");
        if let Some(alarm) = self.checks.order.newest.losses().texts().find(is_of_claim)
            && !self.bucket.has_rivals
        {
            broken!(Ownership, "there is no copy of the cluster, but an alarm says that {alarm}");
        }
        if let Some(alarm) = self.object_alarm().filter(|_| !self.bucket.has_bad_objects) {
            broken!(NoSilentLoss, "no object was harmed, but an alarm says that {alarm}");
        }
    }

    /// About a partition that has lost nothing.
    fn object_alarm(&self) -> Option<String> {
        let image = &self.checks.order.newest;
        let is_excused =
            |id| name_of(image, id).is_some_and(|it| self.checks.excuses.may_seem_to_have_lost(&it));
        let (id, bad) = image.tiers.bad_objects.iter().find(|(id, _)| !is_excused(**id))?;
        Some(format!("{} in {id}", bad[0]))
    }

    /// No object stands in for other records that the leader's log once had at its offsets.
    pub fn check_epochs_served(&self, leader: BrokerId, partition: &TopicPartition, batches: &[Batch]) {
        let log = || self.process(leader)?.data.replicas().log(self.id_of(partition)?);
        for header in batches.iter().map(Batch::header) {
            let (last, epoch) = (header.end_offset() - 1, header.leader_epoch());
            if let Some(known) = log().and_then(|log| log.epoch_at(last)).filter(|&known| known != epoch) {
                broken!(
                    Offsets,
                    "offset {last} of {partition} is of epoch {known}, and served as of {epoch}"
                );
            }
        }
    }

    /// A cluster that may be a clone deletes nothing from before it began, until an operator has claimed the store for it.
    pub fn check_owner_of(&self, key: &str, deleter: Option<Era>) {
        let Some(era) = deleter else { broken!(Ownership, "{key} is deleted before cluster version 12") };
        if let Some((cluster, _)) = key.split_once("/owner/") {
            let ownership_records = format!("{cluster}/owner/");
            if !self.bucket.objects.keys().any(|it| it.starts_with(&ownership_records)) {
                broken!(Ownership, "{key} was the last card, so a clone that runs 0.4.0 would own the store");
            }
        } else if self.bucket.eras.get(key) != Some(&era) && !self.bucket.claimed_in.contains(&era) {
            broken!(
                Ownership,
                "{key} is from before a blackout, a take-over or the upgrade, and is deleted without a claim"
            );
        }
    }

    pub fn check_deleted_object(&mut self, key: &str) {
        // A rival goes early, once its copy is there.
        if key.contains(".copied/")
            || key.contains("/cards-")
            || key.contains("/owner/")
            || self.bucket.has_rivals
                && self.bucket.objects.contains_key(&key.replacen('/', "/set-aside/", 1))
        {
            return;
        }
        let folder = &key[..key.rfind('/').expect("every key has a folder") + 1];
        let (deleted, key) =
            (key, Key::parse(key).expect("no marker is deleted, and nothing that was set aside"));
        if let Some(topic) = self.checks.order.newest.topic_with_uuid(key.topic) {
            let partition = TopicPartition { topic: topic.name.as_str().into(), index: key.index };
            self.checks.ledger.clocks.unix_ms = self.unix_ms();
            // Records may go early if sound objects have the very same, without a gap up to this one's end.
            let held_from = |end: Offset| {
                let records =
                    |object: &str, from| Some(records_in(self.bucket.sent.get(object)?.clone(), from..end));
                let stands_in = |other: &str, base: Offset| {
                    let from = base.max(key.base);
                    self.bucket.is_as_sent(other) && records(other, from) == records(deleted, from)
                };
                let others =
                    self.bucket.objects.range(folder.to_owned()..).take_while(|it| it.0.starts_with(folder));
                let held = others.filter_map(|(other, _)| {
                    Key::parse(other)
                        .filter(|it| (it.base + 1..=it.end).contains(&end) && stands_in(other, it.base))
                });
                held.map(|it| it.base).min()
            };
            let starts =
                std::iter::successors(Some(key.end), |&end| held_from(end).filter(|_| key.base < end));
            let start = starts.last().expect("there is a first");
            self.checks.ledger.check_start(&partition, start);
        }
    }
}

impl Sim {
    /// How many of the partition's records before this offset can be read in the store.
    pub(crate) fn stored_records_before(&self, topic: Uuid, index: i32, end: Offset) -> usize {
        let bucket = &self.world().bucket;
        let is_meant = |key: &&String| {
            Key::parse(key).is_some_and(|it| (it.topic, it.index) == (topic, index) && it.base <= end)
        };
        let objects = bucket.objects.keys().filter(is_meant).filter_map(|key| bucket.sent.get(key));
        objects.map(|object| records_in(object.clone(), 0..end).len()).sum()
    }

    /// For a healed cluster that takes no more writes. Its tiered topics are uploaded and trimmed, and no alarm is left.
    pub(super) async fn audit_tiers(&self, partitions: &[TopicPartition]) {
        // After a take-over, uploads wait for cluster version 12.
        let may_upload = self.image().version >= Version::V12 || !self.image().lineage().has_branched();
        if !self.world().setup.has_object_store || !may_upload {
            return;
        }
        let is_untrimmed = |partition: &TopicPartition| {
            let (image, world) = (self.image(), self.world());
            let config = &image.topic_named(&partition.topic)?.config;
            let is_brief =
                config.local_part_of(config.retention, None).max_age.is_some_and(|age| age <= secs(10));
            let is_dated_right = world.checks.ledger.clocks.ever_wrong() == 0;
            drop(world);
            let holders = Vec::from_iter(self.state_of(partition)?.brokers());
            let keeps = |&it: &_| self.log_of(it, partition).is_some_and(|log| log.start < log.end);
            let uploads = config.tiering.is_enabled && !config.tiering.is_paused;
            holders.into_iter().find(keeps).filter(|_| uploads && is_brief && is_dated_right)
        };
        let since = self.now();
        let mut limit = since + secs(10) + self.world().time_for_tiers(since);
        let ends = || {
            let keys = self.objects().into_iter().filter_map(|key| Key::parse(&key));
            keys.map(|it| (it.topic, it.index, it.end))
        };
        let (mut uploaded, time_to_upload) =
            (BTreeSet::from_iter(ends()), ms(10) + self.world().setup.disk_delay);
        loop {
            let tiers = self.image().tiers;
            // Objects may be so small that a log makes thousands.
            limit += time_to_upload * ends().filter(|&end| uploaded.insert(end)).count() as u32;
            let untrimmed = partitions.iter().find_map(|it| Some((it, is_untrimmed(it)?)));
            if untrimmed.is_none() && tiers.troubles.is_empty() && self.world().object_alarm().is_none() {
                return;
            }
            if self.now() > limit {
                broken!(
                    Progress,
                    "the store is well, but {untrimmed:?} is not trimmed, or alarms are left: {tiers:?}"
                );
            }
            self.sleep(secs(1) / 4).await;
        }
    }
}
