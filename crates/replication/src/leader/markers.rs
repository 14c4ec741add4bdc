//! Appends the markers that end transactions, and makes up for those that were given up.

use std::ops::Range;

use shoal_base::{BrokerId, Marker, NewBatch, Offset};
use shoal_metadata::{Topic, Unmarked};
use shoal_records::marker_batch;
use shoal_storage::{SequenceCheck, SharedTransactions};

use super::Leader;
use crate::context::Context;
use crate::message::{FromLeader, Position, Session};
use crate::notice::{Notice, Refusal, Waiter};

/// The follower has got these offsets, and its log now ends with them. If any were given up it may have missed a marker, and
/// would give that transaction another outcome. It must be told before it is asked to confirm them.
pub(super) fn tell_transactions(cx: &mut Context, to: BrokerId, session: Session, got: Range<Offset>) {
    let skips = cx.image.skips(session.partition);
    if skips.iter().any(|skip| skip.offsets.start < got.end && got.start < skip.offsets.end) {
        tell_if(cx, to, session, got.end, |transactions| !transactions.is_none());
    }
}

/// A follower that has been cut back to where an election may have lost records may have cut off a commit. It would still take
/// that transaction for committed, however it ends in our log.
pub(super) fn tell_what_is_open_again(cx: &mut Context, to: BrokerId, session: Session, theirs: Position) {
    let history = cx.image.election_history(session.partition);
    let doubted_from = history.and_then(|it| it.doubted_from(theirs.last.map(|it| it.epoch)));
    if theirs.committed == theirs.end && doubted_from.is_some_and(|from| from <= theirs.end) {
        tell_if(cx, to, session, theirs.end, |transactions| !transactions.get().open().is_empty());
    }
}

/// An outdated follower is about to take our batches, among them aborted ones that it had purged and forgotten.
pub(super) fn tell_before_replacing(cx: &mut Context, to: BrokerId, session: Session, end: Offset) {
    tell_if(cx, to, session, end, |transactions| !transactions.is_none());
}

fn tell_if(
    cx: &mut Context,
    to: BrokerId,
    session: Session,
    end: Offset,
    matters: fn(&SharedTransactions) -> bool,
) {
    let log = cx.log(session.partition);
    let (transactions, purged) = (log.transactions_until(end), log.purged());
    if let Some(peer) = cx.broker.links.peer(to).filter(|_| matters(&transactions)) {
        peer.send_on_credit(cx.now.at, session, FromLeader::Transactions { end, transactions, purged });
    }
}

impl Leader {
    pub fn append_marker(&mut self, cx: &mut Context, marker: Marker, waiter: Waiter) -> Result<(), Refusal> {
        let batch = marker_batch(marker, cx.disk.store.timekeeper().time(cx.now).unix_ms);
        // It is decided, and an operator wants its room, without which not all replicas may store the marker.
        if cx
            .log(self.id)
            .transactions()
            .open()
            .get(&marker.producer.id)
            .is_some_and(|it| it.first < cx.log(self.id).shortened_at())
        {
            cx.disk.store.stop_sparing(self.id, marker.producer.id);
        }
        let outcome = cx.may_take(self.id, batch.len()).and_then(|()| {
            // They would open another transaction, about which nobody has asked the coordinator.
            self.writes.give_up_doubted_of(cx, marker.producer.id);
            if self.followers.can_take_writes() || self.writes.stuck || !self.followers.can_commit() {
                return self.take(cx, batch, SequenceCheck::Next, waiter.into());
            }
            // Readers need not wait for the topic's minimum. The coordinator keeps its decision until that has the marker.
            self.watch(cx);
            self.push(cx, batch, cx.log(self.id).end(), None);
            cx.notices.push_back(Notice::Written(waiter, Err(Refusal::TooFewReplicasAfterAppend)));
            Ok(())
        });
        // It may need the very room that retention would make.
        if outcome.is_err() && !marker.commits {
            cx.disk.store.stop_sparing(self.id, marker.producer.id);
        }
        outcome
    }

    /// A log that goes on behind its tier has lost the markers of the tier's last transactions. They are its first batches, and an
    /// earlier leader may have written some. A log that has lost nothing has at least as many batches there.
    pub fn restore_markers(&mut self, cx: &mut Context) {
        let Some(Unmarked { end, outcomes }) = cx.image.tiers.unmarked(self.id).cloned() else { return };
        // A mirror copies them again. And a transaction that is open here may be a later one.
        let is_mirrored = cx.image.topic(self.id.topic).is_some_and(Topic::is_mirrored);
        if is_mirrored || !cx.log(self.id).transactions().open().is_empty() {
            return;
        }
        for (&(producer, commits), offset) in outcomes.iter().zip(end..) {
            if offset == cx.log(self.id).end() {
                let marker = Marker { producer, number: 0, commits, coordinator_epoch: -1 };
                self.push(
                    cx,
                    marker_batch(marker, cx.disk.store.timekeeper().time(cx.now).unix_ms),
                    offset,
                    None,
                );
            }
        }
    }

    /// It waits as a retry of the log's last batch would.
    pub fn await_log_end(&mut self, cx: &mut Context, waiter: Waiter) -> Result<(), Refusal> {
        let end_offset = cx.log(self.id).end();
        let all = SequenceCheck::Duplicate { base_offset: end_offset, end_offset, max_timestamp: -1 };
        self.take(cx, NewBatch::empty(), all, waiter.into())
    }
}
