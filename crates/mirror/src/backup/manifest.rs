//! What a backup holds, and where. It is written last, so a backup that was interrupted has none and does not count.
//!
//! ```text
//! backups/NAME.json    a manifest on one line, and its hash on the next
//! records/NAME/N       batches of many partitions, as their leaders gave them. Later backups may use them too.
//! running/NAME.json    the objects of earlier backups that one [which is being made](super::pruning) needs
//! ```

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use shoal_base::{BatchHeader, Offset, ProducerEpoch};
use shoal_metadata::{Bound, Lineage};

use crate::catalog::{Catalog, Quota};
use crate::commits::Groups;
use crate::ends::{Bounds, Digest, Key, Open, Outcome};

/// The latest. A manifest names the earliest format that has all that it needs, so that older binaries read what they can.
const FORMAT: u32 = 3;
const TORN: &str = "this backup may hold a transaction in part, since it found no moment at which all were whole; see \
                    docs/guides/backup.md";

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Its number among the backups of its folder, and some random digits.
    pub name: String,
    /// Every write that had been acknowledged by then is in it.
    pub began_unix_ms: i64,
    /// Of a standby's backup. It has every write that the standby's source had acknowledged by then.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cut_unix_ms: Option<i64>,
    pub catalog: Catalog,
    /// Of the cluster, when it had those topics.
    #[serde(default)]
    pub lineage: Option<Lineage>,
    pub settings: BTreeMap<String, String>,
    pub quotas: Vec<Quota>,
    pub groups: Groups,
    /// A sentence for each group that it lacks, which a restore repeats.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uncopied: Vec<String>,
    /// It does not end at a [cut](super::cut), so a transaction may be there in part. Or it has `flaws`.
    #[serde(default)]
    pub may_be_torn: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub flaws: Vec<String>,
    /// Its cluster had an open loss alarm, so earlier backups may have the last copy of something.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_alarm: bool,
    /// Why a mirrored transaction may be there in part. Only release 0.4.0 has written this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub doubt: Option<String>,
    /// The topics that may keep overdue records for a group, as a standby's do, even after a forced promotion.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub holding: BTreeSet<String>,
    /// For each name or prefix of `--topics` that no topic has any more, one that an earlier backup had.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub deleted: BTreeSet<String>,
    /// By topic, and in the order of the partitions.
    pub logs: BTreeMap<String, Vec<Log>>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Log {
    pub bounds: Bounds,
    pub last: Option<Digest>,
    /// In order.
    pub extents: Vec<Extent>,
    /// The producers whose transactions have no marker yet, each with the end of its last batch.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub open: BTreeMap<i64, Offset>,
    /// Of the same, the offset of its first batch and its epoch. Release 0.3.0 did not note those.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub began: BTreeMap<i64, (Offset, i16)>,
    /// Those of the same, with their epochs, that are known to have committed. A restore adds their markers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub committed: Vec<(i64, i16)>,
    /// The offset of its last marker that [aborts every open transaction](BatchHeader::aborts_all).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    abort_of_all: Option<Offset>,
    /// The log as it goes on in a [standby's](super::standby) stage, with only the further extents.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stage: Option<Box<Self>>,
    /// A restore writes an abort in the place of each commit marker that this does not cover.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bound: Option<Bound>,
}

impl Log {
    /// Release 0.3.0 reads only format 1, and 0.4.0 also format 2.
    fn format(&self) -> u32 {
        match self.stage.is_some() || self.abort_of_all >= Some(self.bounds.start) {
            true => 3,
            false if !self.committed.is_empty() => 2,
            false => 1,
        }
    }

    /// `longer` began as a clone of this log.
    pub fn add_stage(&mut self, longer: &Self, bound: Bound) {
        if longer.bounds.end > self.bounds.end {
            let extents = longer.extents.iter().filter(|it| it.end > self.bounds.end).cloned().collect();
            (self.stage, self.bound) = (Some(Self { extents, ..longer.clone() }.into()), Some(bound));
        }
    }

    /// Those of its stage too.
    pub fn all_extents(&self) -> impl Iterator<Item = &Extent> {
        self.extents.iter().chain(self.stage.iter().flat_map(|it| &it.extents))
    }

    /// Of all that a restore writes, but for the markers that it adds.
    pub fn end(&self) -> Offset {
        self.stage.as_deref().unwrap_or(self).bounds.end
    }

    /// Makes one log of it and its stage, as a restore reads it.
    pub fn join_stage(&mut self) {
        let Some(stage) = self.stage.take() else { return };
        let extents = [std::mem::take(&mut self.extents), stage.extents].concat();
        let bounds = Bounds { end: stage.bounds.end, ..self.bounds };
        *self = Self { bounds, extents, bound: self.bound.take(), ..*stage };
    }

    pub fn has_records(&self) -> bool {
        self.bounds.start < self.bounds.end
    }

    pub fn open_transactions(&self) -> impl Iterator<Item = Open> {
        self.open.iter().map(|(&id, &end)| {
            let (first, epoch) = self.began.get(&id).copied().unwrap_or_default();
            Open { producer: ProducerEpoch { id, epoch }, offsets: first..end }
        })
    }

    pub fn note_transaction(&mut self, batch: BatchHeader<'_>) {
        let Some(producer) = batch.transactional_producer() else { return };
        if batch.aborts_all() {
            self.abort_of_all = Some(batch.base_offset());
            self.open.clear();
            self.began.clear();
        } else if batch.is_control() {
            self.open.remove(&producer.id);
            self.began.remove(&producer.id);
        } else if self.open.insert(producer.id, batch.end_offset()).is_none() {
            self.began.insert(producer.id, (batch.base_offset(), producer.epoch));
        }
    }
}

/// Some batches of one partition, in one object.
#[derive(Clone, Serialize, Deserialize)]
pub struct Extent {
    pub object: String,
    pub position: u64,
    pub bytes: u64,
    /// A batch's own does not cover its offset.
    pub checksum: u32,
    pub end: Offset,
}

#[derive(Serialize, Deserialize)]
struct Seal {
    format: u32,
    blake3: String,
}

impl Manifest {
    /// Whether it can take the place of earlier ones.
    pub fn counts(&self) -> bool {
        !self.may_be_torn && !self.has_alarm
    }

    /// Why it is not whole, if it is not.
    pub fn warning(&self) -> Option<String> {
        match self.flaws.is_empty() {
            true if self.may_be_torn => Some(TORN.into()),
            true => Some(format!("this backup may hold a transaction in part: {}", self.doubt.as_ref()?)),
            false => Some(format!("this backup is not whole: {}", self.flaws.join("; "))),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        let json = serde_json::to_vec(self).expect("our own types always encode");
        let format = self.logs.values().flatten().map(Log::format).max().unwrap_or(1);
        let seal = Seal { format, blake3: blake3::hash(&json).to_string() };
        [json, serde_json::to_vec(&seal).expect("likewise")].join(&b'\n')
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (json, seal) =
            bytes.split_at(bytes.iter().position(|&byte| byte == b'\n').context("it is cut short")?);
        let Seal { format, blake3 } = serde_json::from_slice(seal).context("its end is damaged")?;
        ensure!(format <= FORMAT, "it is of format {format}, which needs a later release of Shoal");
        ensure!(blake3::hash(json).to_string() == blake3, "it is damaged");
        Ok(serde_json::from_slice(json)?)
    }

    pub fn log(&self, key: &Key) -> &Log {
        &self.logs[&key.topic.text][key.index as usize]
    }

    pub fn log_mut(&mut self, key: &Key) -> &mut Log {
        &mut self.logs.get_mut(&key.topic.text).expect("a key is of a listed topic")[key.index as usize]
    }

    /// A copy may still be under way when its topic is found to be gone.
    pub fn log_if_listed(&mut self, key: &Key) -> Outcome<&mut Log> {
        let is_listed =
            self.catalog.topics.get(&key.topic.text).is_some_and(|it| it.id == key.topic.source_id);
        if is_listed { Ok(self.log_mut(key)) } else { Err("the topic has been deleted".into()) }
    }

    pub fn extents(&self) -> impl Iterator<Item = &Extent> {
        self.logs.values().flatten().flat_map(Log::all_extents)
    }
}
