//! Before KIP-890, nothing in a commit of offsets says which of its producer's transactions it means, so a late one could move
//! an offset back. But a producer that gives a request up hangs up, and goes on over a new connection.

use std::collections::BTreeMap;

use shoal_base::{Threshold, mark, threshold};

use crate::Tick;

const KEPT: Threshold<usize> = threshold!("groups: producers whose connections are remembered", 4096, 1);

/// When the newest connection was opened that each producer has used here.
#[derive(Default)]
pub struct ProducerConnections {
    newer: BTreeMap<i64, Tick>,
    older: BTreeMap<i64, Tick>,
    /// Of all the others, so that forgetting never lets a request through.
    forgotten: Tick,
}

impl ProducerConnections {
    /// Any producer may have used any connection that was opened until then.
    pub fn forget_until(&mut self, tick: Tick) {
        self.forgotten = self.forgotten.max(tick);
    }

    /// False if the producer has left the connection that was opened then.
    pub fn admit(&mut self, producer: i64, opened: Tick) -> bool {
        if opened < *self.newer.get(&producer).or(self.older.get(&producer)).unwrap_or(&self.forgotten) {
            mark!("groups: a transaction's offsets come over a connection that was left");
            return false;
        }
        self.newer.insert(producer, opened);
        if self.newer.len() > KEPT.get() {
            let dropped = std::mem::replace(&mut self.older, std::mem::take(&mut self.newer));
            self.forget_until(dropped.into_values().max().unwrap_or_default());
        }
        true
    }
}
