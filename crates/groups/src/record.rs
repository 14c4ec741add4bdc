//! What the log holds: a key for each thing that changes on its own, so that compaction keeps its last value.
//!
//! A crash keeps a prefix of the records, and compaction leaves the keys in any order. So each record must
//! make sense by itself, and whoever writes several puts first the one that makes the others safe.

use serde::{Deserialize, Serialize};
use shoal_base::{PartitionId, Threshold, decode, encode, mark, threshold};
use shoal_records::{BatchBuilder, Codec};

/// Where Kafka's keys have their version. Tools that read Kafka's topic skip a version that they do not know.
const MARK: [u8; 2] = *b"Sh";
/// A batch ends at the first record that takes it past this.
const BATCH_BYTES: Threshold<usize> = threshold!("groups: bytes of a batch", 512 << 10, 32);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Key<'a> {
    Group,
    /// Topic ids never return, so a new topic does not inherit the offsets of a deleted namesake.
    Offset(PartitionId),
    Classic,
    ClassicMember(&'a str),
    Consumer,
    ConsumerMember(&'a str),
    /// Of a member of either protocol.
    Silence(&'a str),
    /// Of the whole partition, under a group without a name.
    Clock,
}

/// The group that a key is about, and what of it.
pub fn read_key(bytes: &[u8]) -> Option<(&str, Key<'_>)> {
    decode(bytes.strip_prefix(&MARK)?).ok()
}

/// Records that have yet to be appended.
#[derive(Default)]
pub struct Unwritten(Vec<BatchBuilder>);

impl Unwritten {
    pub fn push(&mut self, unix_ms: i64, group: &str, key: Key<'_>, value: Option<&[u8]>) {
        mark!("groups: a turn writes several batches", if self.0.len() > 1);
        if self.0.last().is_none_or(|batch| batch.size() > BATCH_BYTES.get()) {
            self.0.push(BatchBuilder::default());
        }
        let key = [&MARK[..], &encode(&(group, key))].concat();
        self.0.last_mut().expect("there is an open batch").push(unix_ms, Some(&key), value);
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(BatchBuilder::size).sum()
    }

    pub fn take(&mut self) -> Vec<shoal_base::NewBatch> {
        self.0.drain(..).map(|batch| batch.finish(Codec::None, None)).collect()
    }
}
