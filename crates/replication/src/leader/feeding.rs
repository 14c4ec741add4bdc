//! What a leader sends next to a follower that is behind.

use std::time::Duration;

use shoal_base::{BrokerId, Offset, mark};
use shoal_metadata::ReplicaState;
use shoal_storage::Lookup;

use super::Leader;
use super::deletion::would_miss_tombstones;
use super::markers::tell_transactions;
use super::progress::{Feed, LastTransfer, Progress};
use super::retries::tell_checksums;
use crate::catch_up::pace::Hurry;
use crate::catch_up::window::RANGE_BYTES;
use crate::context::Context;
use crate::message::{FromLeader, Message, Session};

/// What a batch counts for beyond its bytes when feeding. A megabyte of one-record batches would hold up both
/// brokers' loops for several milliseconds.
pub const BATCH_OVERHEAD: usize = 1 << 10;
/// A busy log always has more on disk by the time that a transfer ends, and only batches can reach its end.
const BETWEEN_TRANSFERS: Duration = Duration::from_secs(10);

/// What came of feeding a follower that is behind.
pub enum Fed {
    Piece {
        batches: usize,
        bytes: usize,
        hurry: Hurry,
        more: bool,
    },
    /// The caller must begin one, and the follower gets no batch until [`Leader::end_transfer`].
    Transfer {
        session: Session,
        from: Offset,
        hurry: Hurry,
    },
    Loading,
    Later(Hurry),
    Nothing,
}

impl Leader {
    /// Sends a lagging follower its next piece of the log, in which each batch counts for `overhead` beyond its bytes.
    pub fn feed(
        &mut self,
        cx: &mut Context,
        to: BrokerId,
        (max_bytes, overhead): (usize, usize),
        least_hurry: Hurry,
    ) -> Fed {
        if !self.go_on_matching(cx, to) {
            return Fed::Loading;
        }
        let (id, epoch_start, is_needed) = (self.id, self.epoch_start, !self.followers.can_take_writes());
        let Some(follower) = self.follower(to) else { return Fed::Nothing };
        if follower.running_transfer().is_some() {
            return Fed::Nothing;
        }
        let hurry = if is_needed && !follower.arriving { Hurry::Urgent } else { follower.hurry() };
        let is_far_behind = follower.is_worth_a_transfer(cx);
        let log = cx.log(id);
        let (end, high_watermark) = (if follower.is_full { epoch_start } else { log.end() }, log.committed());
        let purged = follower.purged();
        let can_go_on = |sent| sent >= log.start() && !would_miss_tombstones(log, sent, purged);
        let (session, sent, told) = match &mut follower.feed {
            Feed::Streaming { session, sent, told } if can_go_on(*sent) => (session, sent, told),
            &mut Feed::Streaming { session, .. } => return restart(cx, follower, session, 0),
            &mut Feed::Restarting { session, not_before } => {
                return restart(cx, follower, session, not_before);
            }
            Feed::None | Feed::Ended { .. } | Feed::Unfit { .. } | Feed::Damaged => return Fed::Nothing,
        };
        if is_far_behind {
            follower.last_transfer = Some(Box::new(LastTransfer { session: *session, ended_at: None }));
            return Fed::Transfer { session: *session, from: *sent, hurry };
        }
        if hurry < least_hurry {
            return Fed::Later(hurry);
        }
        let batches = match cx.disk.store.read_with_overhead(id, *sent, end, max_bytes, overhead) {
            Lookup::Found(batches) => batches,
            Lookup::Loading => return Fed::Loading,
            Lookup::Damaged => {
                follower.stranded_at = Some(*sent);
                return Fed::Nothing;
            }
        };
        if let Some(until) = batches.last().map(|last| last.header().end_offset()) {
            let ages = cx.log(id).ages_to_copy(*sent, until, cx.disk.store.timekeeper().time(cx.now));
            cx.broker.links.send(to, &Message::ToFollower(*session, FromLeader::Ages(ages)));
            let provenance = cx.log(id).provenance();
            if *sent < provenance.whole_from() {
                cx.broker
                    .links
                    .send(to, &Message::ToFollower(*session, FromLeader::Basis(provenance.into())));
            }
        }
        let Some(peer) = cx.broker.links.peer(to) else { return Fed::Nothing };
        let from = *sent;
        for batch in &batches {
            peer.send_batch(cx.now.at, *session, high_watermark, batch);
            (*sent, *told) = (batch.header().end_offset(), high_watermark);
        }
        let bytes = batches.iter().map(|batch| batch.len()).sum();
        peer.dues.ground.fed += if hurry == Hurry::Paced { bytes as u64 } else { 0 };
        let paid = follower.unsent.min(bytes as u64);
        (follower.unsent, peer.dues.unsent) = (follower.unsent - paid, peer.dues.unsent.saturating_sub(paid));
        tell_transactions(cx, to, *session, from..*sent);
        if batches.iter().any(|it| it.header().is_thinned()) {
            tell_checksums(cx, to, *session, from..*sent);
        }
        if let Some(peer) = cx.broker.links.peer(to).filter(|_| *sent >= epoch_start) {
            peer.ask_to_confirm(cx.now.at, *session, *sent);
        }
        let more = *sent < end && !batches.is_empty();
        if follower.is_full && !more {
            follower.feed = Feed::Ended { session: *session, sent: *sent, told: *told };
        }
        if !more {
            self.watch(cx);
        }
        Fed::Piece { batches: batches.len(), bytes, hurry, more }
    }

    fn transferring_to(&mut self, to: BrokerId, session: Session) -> Option<&mut Progress> {
        self.follower(to).filter(|it| it.running_transfer() == Some(session))
    }

    /// Whether further ranges may follow, unless the transfer has ended. Those on their way may hold values, even if the
    /// follower's log has none yet.
    pub fn may_transfer(&mut self, cx: &Context, to: BrokerId, session: Session) -> Option<bool> {
        let (log, follower) = (cx.log(self.id), self.transferring_to(to, session)?);
        let Feed::Streaming { sent, .. } = follower.feed else { return None };
        Some(
            !follower.is_throttled_hard(cx)
                && !would_miss_tombstones(log, sent.max(log.start() + 1), follower.purged()),
        )
    }

    /// The follower's log now ends here.
    pub fn note_transferred(&mut self, to: BrokerId, session: Session, end: Offset) {
        if let Some(Progress { feed: Feed::Streaming { sent, .. }, .. }) = self.transferring_to(to, session) {
            *sent = end.max(*sent);
        }
    }

    pub fn end_transfer(&mut self, cx: &mut Context, to: BrokerId, session: Session) {
        if let Some((follower, peer)) = self.transferring_to(to, session).zip(cx.broker.links.peer(to)) {
            follower.last_transfer = Some(Box::new(LastTransfer { session, ended_at: Some(cx.now.at) }));
            peer.fall_behind(session.partition);
            if let Feed::Streaming { sent, .. } = follower.feed {
                tell_transactions(cx, to, session, 0..sent);
                tell_checksums(cx, to, session, 0..sent);
            }
        }
    }

    /// Whether producers are waiting for this follower.
    pub fn awaits(&self, broker: BrokerId) -> bool {
        self.writes.are_waiting() && self.followers.iter().any(|it| it.broker == broker && it.counts())
    }

    /// Writes are refused until one of those that are behind has caught up, so none of them waits for a pace or a rest.
    pub(super) fn hurry_laggards(&self, cx: &mut Context) {
        let end = cx.log(self.id).end();
        for follower in
            self.followers.iter().filter(|it| matches!(it.feed, Feed::Streaming { sent, .. } if sent < end))
        {
            cx.broker.links.peer(follower.broker).into_iter().for_each(|peer| peer.fall_behind(self.id));
        }
    }

    pub fn feed_the_stranded(&mut self, cx: &mut Context) {
        for follower in self.followers.iter_mut() {
            if let Some((_, peer)) = follower.stranded_at.take().zip(cx.broker.links.peer(follower.broker)) {
                peer.fall_behind(self.id);
            }
        }
    }
}

impl Progress {
    fn running_transfer(&self) -> Option<Session> {
        let session = self.last_transfer.as_deref().filter(|last| last.ended_at.is_none())?.session;
        matches!(self.feed, Feed::Streaming { session: open, .. } if open == session).then_some(session)
    }

    pub(super) fn hurry(&self) -> Hurry {
        match (self.counts(), self.arriving) {
            (true, _) => Hurry::Urgent,
            (false, false) => Hurry::Paced,
            (false, true) => Hurry::Throttled,
        }
    }

    fn purged(&self) -> Offset {
        self.deletions.as_ref().map_or(0, |deletions| deletions.purged)
    }

    /// At such a rate a transfer would only leave small segments.
    fn is_throttled_hard(&self, cx: &Context) -> bool {
        self.hurry() == Hurry::Throttled
            && cx.image.settings().rebuild_bytes_per_second < 4 * RANGE_BYTES.get() as u64
    }

    /// A transfer costs round trips, a file and perhaps a checkpoint, which writers should not wait for lightly.
    fn is_worth_a_transfer(&self, cx: &Context) -> bool {
        let Feed::Streaming { session, sent, .. } = self.feed else { return false };
        let is_recent = |last: &LastTransfer| {
            last.session == session && last.ended_at.is_none_or(|at| cx.now.at - at < BETWEEN_TRANSFERS)
        };
        let least = if self.counts() { 32 * RANGE_BYTES.get() } else { RANGE_BYTES.get() / 4 };
        cx.log(session.partition).bytes_on_disk_after(sent) >= least as u64
            && self.replica_state != ReplicaState::Trusted
            && !(self.is_full || self.is_damaged || self.is_throttled_hard(cx))
            && !self.last_transfer.as_deref().is_some_and(is_recent)
    }
}

/// The producer state counts towards the round as batches do, so a follower that must restart thousands of
/// logs is sent no more than it has synced.
fn restart(cx: &mut Context, follower: &mut Progress, session: Session, not_before: Offset) -> Fed {
    mark!("replication: a follower starts over at the leader's log start offset", if not_before == 0);
    follower.feed = Feed::None;
    let log = cx.log(session.partition);
    let start = log.start().max(not_before);
    let past = log.producers_before(start);
    mark!("replication: a follower is restarted with the state of past producers", if past.bytes() > 0);
    let (history, transactions) = (log.history_for(None), past.transactions.clone());
    let message = match transactions.is_none() {
        true => FromLeader::Restart { start, history, past },
        false => FromLeader::RestartWith { start, history, past, transactions },
    };
    let Some(peer) = cx.broker.links.peer(follower.broker) else { return Fed::Nothing };
    let bytes = message.credited_bytes();
    peer.send_on_credit(cx.now.at, session, message);
    Fed::Piece { batches: 0, bytes, hurry: Hurry::Urgent, more: false }
}
