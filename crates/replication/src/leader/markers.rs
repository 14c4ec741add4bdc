//! Appends the markers that end transactions, and makes up for those that were given up.

use std::ops::Range;

use shoal_base::{BrokerId, Marker, NewBatch, Offset};
use shoal_records::marker_batch;
use shoal_storage::SequenceCheck;

use super::Leader;
use crate::context::Context;
use crate::message::{FromLeader, Session};
use crate::notice::{Notice, Refusal, Waiter};

/// The follower has got these offsets, and its log now ends with them. If any were given up it may have missed a marker, and
/// would give that transaction another outcome. It must be told before it is asked to confirm them.
pub(super) fn tell_transactions(cx: &mut Context, to: BrokerId, session: Session, got: Range<Offset>) {
    let (log, skips) = (cx.log(session.partition), cx.image.skips(session.partition));
    if skips.iter().any(|skip| skip.offsets.start < got.end && got.start < skip.offsets.end)
        && let transactions = log.transactions_until(got.end)
        && !transactions.is_none()
    {
        let message = FromLeader::Transactions { end: got.end, transactions, purged: log.purged() };
        if let Some(peer) = cx.links.peer(to) {
            peer.send_on_credit(cx.now.at, session, message);
        }
    }
}

impl Leader {
    pub fn append_marker(&mut self, cx: &mut Context, marker: Marker, waiter: Waiter) -> Result<(), Refusal> {
        let batch = marker_batch(marker, cx.store.timekeeper().time(cx.now).unix_ms);
        let outcome = cx.may_take(batch.len()).and_then(|()| {
            // They would open another transaction, about which nobody has asked the coordinator.
            self.writes.give_up_doubted_of(cx, marker.producer.id);
            if self.followers.can_take_writes() || self.writes.stuck || !self.followers.can_commit() {
                return self.take(cx, batch, SequenceCheck::Next, waiter);
            }
            // Readers need not wait for the topic's minimum. The coordinator keeps its decision until that has the marker.
            self.watch(cx);
            self.push(cx, batch, cx.log(self.id).end(), None);
            cx.notices.push_back(Notice::Written(waiter, Err(Refusal::TooFewReplicasAfterAppend)));
            Ok(())
        });
        // It may need the very room that retention would make.
        if outcome.is_err() && !marker.commits {
            cx.store.stop_sparing(self.id, marker.producer.id);
        }
        outcome
    }

    /// It waits as a retry of the log's last batch would.
    pub fn await_log_end(&mut self, cx: &mut Context, waiter: Waiter) -> Result<(), Refusal> {
        let end_offset = cx.log(self.id).end();
        let all = SequenceCheck::Duplicate { base_offset: end_offset, end_offset, max_timestamp: -1 };
        self.take(cx, NewBatch::empty(), all, waiter)
    }
}
