//! The batches of the explicit flow that one connection was told to send again.
//!
//! Librdkafka takes a batch's success for that of all before it. If a refused one had the sequence of an aborted one, the log
//! sees no gap before the next. So that is turned away too, until its client has shown that it owes nothing earlier: it sends
//! either of them again, and it always begins with the earliest.

use rustc_hash::FxHashMap;
use shoal_base::Sequence;

use crate::OwedKey;

const MOST: usize = 4096;

/// The last batch that was refused. One that is not beyond it begins its client's retries, and so has none before it.
#[derive(Default)]
pub(crate) struct Owed(FxHashMap<OwedKey, Sequence>);

impl Owed {
    pub fn note(&mut self, key: OwedKey, batch: Sequence) {
        self.0.insert(key, batch);
    }

    pub fn is_too_much(&self) -> bool {
        self.0.len() > MOST
    }

    /// Whether its client may owe an earlier batch.
    pub fn has_earlier(&self, key: OwedKey, batch: Sequence) -> bool {
        self.0.get(&key).is_some_and(|&last| is_before(last, batch))
    }

    pub fn forget(&mut self, key: OwedKey) {
        self.0.remove(&key);
    }
}

/// Sequences wrap, so half of them count as earlier.
fn is_before(one: Sequence, other: Sequence) -> bool {
    one.epoch == other.epoch && (1..1 << 30).contains(&(other.first.wrapping_sub(one.first) & i32::MAX))
}
