//! Appends the markers that end transactions.

use shoal_base::{Marker, NewBatch};
use shoal_records::marker_batch;
use shoal_storage::SequenceCheck;

use super::Leader;
use crate::context::Context;
use crate::notice::{Refusal, Waiter};

impl Leader {
    pub fn append_marker(&mut self, cx: &mut Context, marker: Marker, waiter: Waiter) -> Result<(), Refusal> {
        let batch = marker_batch(marker, cx.store.timekeeper().time(cx.now).unix_ms);
        cx.may_take(batch.len())?;
        // They would open another transaction, about which nobody has asked the coordinator.
        self.writes.give_up_doubted_of(cx, marker.producer.id);
        self.take(cx, batch, SequenceCheck::Next, waiter)
    }

    /// It waits as a retry of the log's last batch would.
    pub fn await_log_end(&mut self, cx: &mut Context, waiter: Waiter) -> Result<(), Refusal> {
        let end_offset = cx.log(self.id).end();
        let all = SequenceCheck::Duplicate { base_offset: end_offset, end_offset, max_timestamp: -1 };
        self.take(cx, NewBatch::empty(), all, waiter)
    }
}
