//! The keys and batches of a shard's log.

use serde::{Deserialize, Serialize};
use shoal_base::{NewBatch, Threshold, decode, encode, mark, threshold};
use shoal_records::{BatchBuilder, Codec};

/// Where Kafka's keys have their version. Tools that read Kafka's topics skip a version that they do not know.
const MARK: [u8; 2] = *b"Sh";
/// A batch ends at the first record that takes it past this.
const BATCH_BYTES: Threshold<usize> = threshold!("coordinator: bytes of a batch", 512 << 10, 32);

pub fn read_key<'a, Key: Deserialize<'a>>(bytes: &'a [u8]) -> Option<Key> {
    decode(bytes.strip_prefix(&MARK)?).ok()
}

/// Records that have yet to be appended. A crash keeps a prefix of them.
#[derive(Default)]
pub struct Unwritten(Vec<BatchBuilder>);

impl Unwritten {
    pub fn push(&mut self, unix_ms: i64, key: &impl Serialize, value: Option<&[u8]>) {
        mark!("coordinator: a turn writes several batches", if self.0.len() > 1);
        if self.0.last().is_none_or(|batch| batch.size() > BATCH_BYTES.get()) {
            self.0.push(BatchBuilder::default());
        }
        let key = [&MARK[..], &encode(key)].concat();
        self.0.last_mut().expect("there is an open batch").push(unix_ms, Some(&key), value);
    }

    pub fn bytes(&self) -> usize {
        self.0.iter().map(BatchBuilder::size).sum()
    }

    pub fn take(&mut self) -> Vec<NewBatch> {
        self.0.drain(..).map(|batch| batch.finish(Codec::None, None)).collect()
    }
}
