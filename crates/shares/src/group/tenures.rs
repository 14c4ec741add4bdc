//! A group's progress in each partition, and the one leader that may change it.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use shoal_base::{LeaderEpoch, Offset, PartitionId, TopicId, mark};
use shoal_metadata::Image;

use super::{Host, Key, Refusal};
use crate::progress::Unsettled;
use crate::{Progress, ToLeader};

const ENTRY_BYTES: usize = 128;

#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    progress: Progress,
    /// `None` from an operator's change until a leader opens one.
    tenure: Option<Tenure>,
    /// The highest in which one was opened.
    epoch: LeaderEpoch,
    /// How many the topic had when the group began to read it.
    first_partitions: u32,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Tenure {
    /// Drawn here, so that a late repetition of an opening cannot bring an earlier tenure back.
    id: u64,
    opened_by: u64,
    /// Of the progress. The log's may be lower, if the later ones have changed nothing.
    version: u64,
}

#[derive(Default)]
pub struct Tenures {
    saved: BTreeMap<PartitionId, Saved>,
    /// Those with dead records.
    owing: BTreeSet<PartitionId>,
    bytes: usize,
    /// Until it is resumed: the coordinator's epoch at each partition's last record.
    written_in: BTreeMap<PartitionId, LeaderEpoch>,
}

impl Tenures {
    pub fn is_empty(&self) -> bool {
        self.saved.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A partition that was added to one of its topics counts from its start, though no leader has opened it.
    pub fn progress<'a>(
        &'a self,
        image: &'a Image,
    ) -> impl Iterator<Item = (PartitionId, Cow<'a, Progress>)> {
        let topics = BTreeMap::from_iter(self.saved.iter().map(|(id, it)| (id.topic, it.first_partitions)));
        let added = topics.into_iter().flat_map(|(topic, first)| {
            (first..partitions_of(image, topic)).map(move |index| PartitionId { topic, index })
        });
        let unopened =
            added.filter(|id| !self.saved.contains_key(id)).map(|id| (id, Cow::Owned(Progress::at(0))));
        self.saved.iter().map(|(&id, saved)| (id, Cow::Borrowed(&saved.progress))).chain(unopened)
    }

    pub fn opened(&self) -> impl Iterator<Item = PartitionId> {
        self.saved.iter().filter(|(_, it)| it.tenure.is_some()).map(|(&id, _)| id)
    }

    pub fn owing(&self) -> impl Iterator<Item = PartitionId> {
        self.owing.iter().copied()
    }

    pub fn owes_letters_in(&self, id: PartitionId) -> bool {
        self.owing.contains(&id)
    }

    pub fn restore(&mut self, written_in: LeaderEpoch, id: PartitionId, saved: Option<Saved>) {
        self.written_in.insert(id, written_in);
        self.set(id, saved);
    }

    /// Metadata that has gone back may have forgotten a partition, and would give its id to a new one.
    pub fn drop_forgotten(&mut self, host: &mut Host) {
        let (image, written_in) = (host.image, std::mem::take(&mut self.written_in));
        self.delete_if(host, |id| {
            image.partition(id).is_none() || written_in[&id] < image.first_epochs.of_commits(id)
        });
    }

    pub fn open(
        &mut self,
        host: &mut Host,
        id: PartitionId,
        serial: u64,
        epoch: LeaderEpoch,
        start: Option<Offset>,
    ) -> Option<ToLeader> {
        let known = self.saved.get(&id);
        if epoch < host.image.partition(id)?.epoch || known.is_some_and(|it| epoch < it.epoch) {
            return None;
        }
        let first_partitions = self.first_partitions(host, id.topic);
        let progress = match (known, start) {
            (Some(Saved { tenure: Some(tenure), progress, .. }), _) if tenure.opened_by == serial => {
                return Some(ToLeader::Opened { serial, tenure: tenure.id, progress: progress.clone() });
            }
            (Some(known), _) => known.progress.clone(),
            (None, None) => return Some(ToLeader::New { serial, is_added: id.index >= first_partitions }),
            (None, Some(_)) if host.room < ENTRY_BYTES => return None,
            (None, Some(start)) => Progress { epoch: Some(epoch), ..Progress::at(start) },
        };
        mark!("shares: a tenure ends another", if known.is_some());
        let tenure = Tenure { id: host.random, opened_by: serial, version: 0 };
        self.write(
            host,
            id,
            Saved { progress: progress.clone(), tenure: Some(tenure), epoch, first_partitions },
        );
        Some(ToLeader::Opened { serial, tenure: tenure.id, progress })
    }

    /// It is never refused for want of room, since a leader bounds what is unsettled. Returns the latest version, unless
    /// the tenure has ended.
    pub fn save(
        &mut self,
        host: &mut Host,
        id: PartitionId,
        tenure: u64,
        version: u64,
        progress: Progress,
    ) -> Option<u64> {
        let Saved { tenure: current, progress: before, epoch, first_partitions } = self.saved.get_mut(&id)?;
        let current = current.as_mut().filter(|it| it.id == tenure)?;
        let latest = current.version.max(version);
        if current.version < version {
            current.version = version;
            if (progress.end, &progress.unsettled) != (before.end, &before.unsettled) {
                let saved = Saved {
                    progress,
                    tenure: Some(*current),
                    epoch: *epoch,
                    first_partitions: *first_partitions,
                };
                self.write(host, id, saved);
            }
        }
        Some(latest)
    }

    pub fn reset(&mut self, host: &mut Host, starts: BTreeMap<PartitionId, Offset>) -> Result<(), Refusal> {
        if starts.keys().filter(|id| !self.saved.contains_key(id)).count() * ENTRY_BYTES > host.room {
            return Err(Refusal::Full);
        }
        // A record cannot both be new and wait for its letter.
        let revives =
            |(&id, &start)| host.has_letters_of(id) && self.dead_in(id).any(|it| start < it.offsets.end);
        if starts.iter().any(revives) {
            return Err(Refusal::OwesLetters);
        }
        for (id, start) in starts {
            let epoch = self.saved.get(&id).map(|it| it.epoch).unwrap_or_default();
            let unsettled = self.dead_in(id).filter(|_| host.has_letters_of(id)).cloned().collect();
            let progress =
                Progress { end: start, unsettled, epoch: host.image.partition(id).map(|it| it.epoch) };
            let first_partitions = self.first_partitions(host, id.topic);
            self.write(host, id, Saved { progress, tenure: None, epoch, first_partitions });
        }
        Ok(())
    }

    pub fn delete_if(
        &mut self,
        host: &mut Host,
        is_doomed: impl Fn(PartitionId) -> bool,
    ) -> BTreeSet<TopicId> {
        let doomed = Vec::from_iter(self.saved.keys().copied().filter(|&id| is_doomed(id)));
        for &id in &doomed {
            (host.write)(Key::Progress(id), None);
            self.set(id, None);
        }
        doomed.into_iter().map(|id| id.topic).collect()
    }

    fn dead_in(&self, id: PartitionId) -> impl Iterator<Item = &Unsettled> {
        self.saved.get(&id).into_iter().flat_map(|it| it.progress.dead())
    }

    fn first_partitions(&self, host: &Host, topic: TopicId) -> u32 {
        let first =
            self.saved.range(PartitionId { topic, index: 0 }..).next().filter(|(id, _)| id.topic == topic);
        first.map_or_else(|| partitions_of(host.image, topic), |(_, saved)| saved.first_partitions)
    }

    fn write(&mut self, host: &mut Host, id: PartitionId, saved: Saved) {
        host.save(Key::Progress(id), &saved);
        self.set(id, Some(saved));
    }

    fn set(&mut self, id: PartitionId, saved: Option<Saved>) {
        let weight = |it: &Saved| ENTRY_BYTES + it.progress.bytes();
        self.bytes += saved.as_ref().map_or(0, weight);
        match saved.as_ref().and_then(|it| it.progress.dead().next()) {
            Some(_) => self.owing.insert(id),
            None => self.owing.remove(&id),
        };
        let before = match saved {
            Some(saved) => self.saved.insert(id, saved),
            None => self.saved.remove(&id),
        };
        self.bytes -= before.as_ref().map_or(0, weight);
    }
}

fn partitions_of(image: &Image, topic: TopicId) -> u32 {
    image.topic(topic).map_or(0, |it| it.partitions.len() as u32)
}
