//! How much more memory the buffer of loads is worth.
//!
//! Consumer groups that have fallen behind together read the same batches within moments of each other. Each load costs
//! a copy and a checksum, so they should share it. The buffer therefore grows when a load repeats one that was evicted
//! early, and shrinks with every other load. A lone replay repeats nothing, and takes no more memory.
//! See journal/replay-copies.md.

use std::collections::{BTreeMap, VecDeque};

use shoal_base::{Moment, Offset, mark};

use super::Key;

/// The size holds steady when one byte is loaded again for so many that are new.
const NEW_FOR_A_REPEAT: usize = 8;
const MOST_EVICTIONS: usize = 4096;

#[derive(Default)]
pub(super) struct Growth {
    pub extra_bytes: usize,
    /// The chunks that more room would have kept until now, each with its end.
    evicted: BTreeMap<Key, Offset>,
    /// The same with their expiries, in the order of their eviction.
    order: VecDeque<(Moment, Key)>,
}

impl Growth {
    /// Returns how many bytes the buffer may have on top of its usual size.
    pub fn note_load(&mut self, key @ (file, time, from): Key, bytes: usize, most_extra: usize) -> usize {
        let last = self.evicted.range(..=key).next_back();
        if last.is_some_and(|(other, &until)| (other.0, other.1) == (file, time) && from < until) {
            mark!("storage: a cold read repeats one that was pushed out");
            self.extra_bytes += bytes;
        } else {
            self.extra_bytes = self.extra_bytes.saturating_sub(bytes / NEW_FOR_A_REPEAT);
        }
        self.extra_bytes = self.extra_bytes.min(most_extra);
        self.extra_bytes
    }

    pub fn note_eviction(&mut self, key: Key, until: Offset, expiry: Moment) {
        if self.order.len() < MOST_EVICTIONS && self.evicted.insert(key, until).is_none() {
            self.order.push_back((expiry, key));
        }
    }

    pub fn expire(&mut self, now: Moment) {
        while let Some((_, key)) = self.order.pop_front_if(|(expiry, _)| *expiry <= now) {
            self.evicted.remove(&key);
        }
    }
}
