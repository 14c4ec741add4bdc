//! The batches of the explicit flow that one connection was told to send again.
//!
//! Librdkafka takes a batch's success for that of all before it. If a refused one had the sequence of an aborted one, the log
//! sees no gap before the next. So that is turned away too, until its client has shown that it owes nothing earlier: it sends
//! either of them again, and it always begins with the earliest.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use rustc_hash::FxHashMap;
use shoal_base::Sequence;

use crate::topics::TopicKey;

const MOST: usize = 4096;

/// The last batch that was refused. One that is not beyond it begins its client's retries, and so has none before it.
#[derive(Default)]
pub(crate) struct Owed(FxHashMap<u64, Sequence>);

impl Owed {
    /// False if there is no room to note it.
    #[must_use]
    pub fn note(&mut self, topic: &TopicKey, index: i32, batch: Sequence) -> bool {
        self.0.insert(key(topic, index, batch), batch);
        self.0.len() <= MOST
    }

    /// Whether its client may owe an earlier batch.
    pub fn has_earlier(&self, topic: &TopicKey, index: i32, batch: Sequence) -> bool {
        let refused = || self.0.get(&key(topic, index, batch));
        !self.0.is_empty() && refused().is_some_and(|&last| is_before(last, batch))
    }

    pub fn forget(&mut self, topic: &TopicKey, index: i32, batch: Sequence) {
        if !self.0.is_empty() {
            self.0.remove(&key(topic, index, batch));
        }
    }
}

/// Sequences wrap, so half of them count as earlier.
fn is_before(one: Sequence, other: Sequence) -> bool {
    one.epoch == other.epoch && (1..1 << 30).contains(&(other.first.wrapping_sub(one.first) & i32::MAX))
}

/// It goes by the client's name for the partition, since a broker may refuse one that it does not know yet.
fn key(topic: &TopicKey, index: i32, batch: Sequence) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one((topic, index, batch.producer))
}
