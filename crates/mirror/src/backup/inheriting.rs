//! What a backup takes over from the last one, and the checks that it is fit to take that one's place.

use anyhow::{Result, bail};
use kafka_protocol::ResponseError::TopicAuthorizationFailed;
use shoal_base::BatchHeader;
use shoal_metadata::Lineage;
use std::time::Duration;

use super::Store;
use super::absent::Absent;
use super::manifest::{Extent, Log, Manifest};
use super::records::Records;
use crate::catalog::{Topic, backup_of};
use crate::cluster::Cluster;
use crate::ends::{Batches, Cursor, Digest, Key, Limits, Source};
use crate::mirror::News;

impl Store {
    /// A compacted topic begins afresh: the last backup may have values whose tombstones are gone by now. So does a
    /// partition of which the store has lost or changed any byte. One that has no leader keeps what the last backup has.
    pub(super) async fn begin_logs(
        &self,
        source: &Cluster,
        manifest: &mut Manifest,
        last: &Manifest,
        report: &mut impl FnMut(News),
    ) -> Result<Absent> {
        let (mut inherited, mut afresh) = (Vec::new(), Vec::new());
        for (name, topic) in &manifest.catalog.topics {
            let earlier = last.catalog.topics.get(name).filter(|it| it.id == topic.id);
            let mut logs = earlier.and(last.logs.get(name)).cloned().unwrap_or_default();
            grow(&mut logs, name, topic)?;
            manifest.logs.insert(name.clone(), logs);
            let is_compacted = topic.is_compacted() || earlier.is_some_and(|it| it.is_compacted());
            let keys = if is_compacted { &mut afresh } else { &mut inherited };
            keys.extend(topic.keys(name, topic.id));
        }
        let objects = self.objects().await?;
        let extents =
            inherited.iter().flat_map(|key| manifest.log(key).extents.iter().map(move |it| (key, it)));
        let is_sound = async |(_, extent): (&Key, &Extent)| {
            anyhow::Ok(objects.hold(extent) && self.extent(extent).await?.is_some())
        };
        for ((key, extent), is_sound) in extents.clone().zip(crate::at_once(extents, is_sound).await) {
            if !is_sound? && afresh.last() != Some(key) {
                report(News::Warning(format!(
                    "{} is missing or damaged, so earlier backups cannot restore {key}; it is copied afresh",
                    extent.object
                )));
                afresh.push(key.clone());
            }
        }
        // The others are compared as their copies go on.
        afresh.retain(|key| manifest.log(key).bounds.end > 0);
        let mut absent = Absent::default();
        source.ends_of_present(&afresh, &mut absent).await?;
        afresh.retain(|key| !absent.has(key));
        let has_lost = async |key: &Key| source.has_lost(key, manifest.log(key)).await;
        for (key, has_lost) in afresh.iter().zip(crate::at_once(&afresh, has_lost).await) {
            if has_lost.is_err()
                && source.ends_of_present(std::slice::from_ref(key), &mut absent).await?.is_empty()
            {
                continue;
            }
            if has_lost? {
                bail!("{key} has lost records that the last backup has; add --full to go on without them");
            }
            *manifest.log_mut(key) = Log::default();
        }
        Ok(absent)
    }
}

impl Records {
    /// Fails if the cluster has given up records that the `last` backup has, and this one has not taken over.
    pub(super) async fn check_given_up(&self, last: &Manifest) -> Result<()> {
        for (key, offsets) in self.given_up() {
            let is_same =
                last.catalog.topics.get(&key.topic.text).is_some_and(|it| it.id == key.topic.source_id);
            let Some(log) =
                last.logs.get(&key.topic.text).and_then(|it| it.get(key.index as usize)).filter(|_| is_same)
            else {
                continue;
            };
            let (start, end) = (offsets.start.max(log.bounds.start), offsets.end);
            let is_among = |it: BatchHeader<'_>| {
                it.record_count() > 0 && it.base_offset() < end && start < it.end_offset()
            };
            for extent in log.extents.iter().filter(|it| start < it.end) {
                // A damaged one has no records to save.
                let batches = self.store().extent(extent).await?.and_then(|it| Batches::verify(it).ok());
                if batches.is_some_and(|it| it.headers().any(is_among)) {
                    bail!(
                        "{key} has given up records from offset {start} until {end} that the last backup has; add --full to go on without them"
                    );
                }
                if end <= extent.end {
                    break;
                }
            }
        }
        Ok(())
    }
}

/// Gives each partition a log. Only a loss makes a topic shrink.
pub(super) fn grow(logs: &mut Vec<Log>, name: &str, topic: &Topic) -> Result<()> {
    if logs.iter().skip(topic.partitions as usize).any(Log::has_records) {
        bail!(
            "topic {name} has lost partitions whose records were backed up; add --full to go on without them"
        );
    }
    logs.resize(topic.partitions as usize, Log::default());
    Ok(())
}

impl Cluster {
    /// Whether the partition ends before this log of it did, has another batch there, or began a later epoch before there.
    async fn has_lost(&self, key: &Key, log: &Log) -> Result<bool> {
        if let Some(epoch) = log.last.and_then(|it| it.epoch).filter(|_| log.has_records())
            && (0..log.bounds.end)
                .contains(&self.ends_of_epochs(std::slice::from_ref(key), |_| epoch).await?[0])
        {
            return Ok(true);
        }
        let ask = |keys: Vec<Key>| async move {
            let (bounds, end) = (self.locate(&keys).await.remove(0)?.bounds, log.bounds.end);
            let Some(last) = log.last.filter(|_| bounds.start < end && end <= bounds.end) else {
                return Ok(bounds.end < end);
            };
            let limits = Limits { bytes: 64 << 10, wait: Duration::from_millis(500), only_committed: false };
            let batches = self.read(&[Cursor::at(key.clone(), end - 1)], limits).await.remove(0)?.batches;
            let first = batches.headers().next().ok_or("the end of its last backup cannot be read")?;
            Ok(first.base_offset() < end && first.record_count() > 0 && !last.may_be(Digest::of(first)))
        };
        Ok(self.insist(std::slice::from_ref(key), |keys| async { vec![ask(keys).await] }).await?[0])
    }

    /// Fails if a topic of the `last` backup is gone, and may not have been deleted. Gives the cluster's lineage.
    pub(super) async fn check_gone_topics(
        &self,
        last: &Manifest,
        manifest: &Manifest,
    ) -> Result<Option<Lineage>> {
        let Some(deleted) = self.deleted_topics().await? else { return Ok(None) };
        let (present, copies) = (manifest.catalog.outline().0, self.mirrors_if_any().await?);
        for (name, topic) in last.catalog.topics.iter().filter(|(_, it)| !present.contains_key(&it.id)) {
            if last.logs[name].iter().any(Log::has_records)
                && !deleted.surely_have(topic.id, last.lineage)
                && !copies.iter().any(|copy| last.catalog.is_copied_as(topic, copy))
            {
                bail!(
                    "topic {name} of the last backup has been lost, and not deleted; restore it, or add --full to go on without it"
                );
            }
        }
        Ok(Some(deleted.lineage))
    }

    /// Fails if one of the `earlier` topics is only hidden from this user, or if the backup would have a part of a topic.
    pub(super) async fn check_topics(&self, earlier: &[String], manifest: &Manifest) -> Result<()> {
        let topics = &manifest.catalog.topics;
        let gone = Vec::from_iter(earlier.iter().filter(|&name| !topics.contains_key(name)).cloned());
        let told = self.needed("list the topics", self.client.metadata(Some(&gone)).await)?.topics;
        let mut hidden = told.iter().filter(|it| it.error_code == TopicAuthorizationFailed.code());
        if let Some(name) = hidden.find_map(|it| it.name.as_ref()) {
            bail!(
                "this user may no longer describe topic {}, which would be left out; give it that right",
                name.0
            );
        }
        for copy in self.mirrors_if_any().await? {
            if let Some(backup) =
                backup_of(&copy).filter(|_| !copy.mirror.is_promoted && topics.contains_key(&copy.name))
            {
                bail!(
                    "topic {} is being restored from backup {backup}; finish that restore, or delete the topic",
                    copy.name
                );
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::{LeaderEpoch, NewBatch, ProducerEpoch};
    use uuid::Uuid;

    use super::*;
    use crate::ends::{Piece, Sink};
    use crate::flow::stand_in;

    /// `journal/bugs/backup-prunes-the-last-copy-of-given-up-records.md`
    #[tokio::test]
    async fn records_that_were_given_up_fail_a_backup_only_if_the_last_one_has_them() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(folder.path().to_str().unwrap()).unwrap();
        let topic = Topic { partitions: 1, ..Topic::default() };
        let backup_of = async |name: &str, batch| {
            let mut manifest = Manifest { name: name.into(), ..Manifest::default() };
            manifest.catalog.topics.insert("t".into(), topic.clone());
            manifest.logs.insert("t".into(), vec![Log::default()]);
            let (backup, key) =
                (Records::new(store.clone(), manifest), topic.keys("t", Uuid::max()).next().unwrap());
            let piece = Piece { key, from: 0, batches: Batches::from_iter([batch]), is_thinned: false };
            backup.write(&[piece]).await.remove(0).unwrap();
            backup
        };
        let whole = backup_of("1-a", stand_in(ProducerEpoch::ALL, false, 0, LeaderEpoch(0))).await;
        let given_up = backup_of("2-a", NewBatch::empty().place(0, LeaderEpoch(0))).await;
        let (whole, same) = (whole.manifest().clone(), given_up.manifest().clone());
        assert!(given_up.check_given_up(&whole).await.unwrap_err().to_string().contains("--full"));
        given_up.check_given_up(&same).await.unwrap();
    }
}
