//! What a leader sends next to a follower that is behind.

use shoal_base::{BrokerId, Offset, mark};
use shoal_storage::Lookup;

use super::Leader;
use super::deletion::would_miss_tombstones;
use super::progress::{Feed, Progress};
use crate::context::Context;
use crate::message::{FromLeader, Message, Session};

/// What a batch counts for beyond its bytes when feeding. A megabyte of one-record batches would hold up both
/// brokers' loops for several milliseconds.
pub const BATCH_OVERHEAD: usize = 3 << 10;

/// What came of feeding a follower that is behind.
pub enum Fed {
    Piece { batches: usize, bytes: usize, rebuilding: bool, more: bool },
    Loading,
    Throttled,
    Nothing,
}

impl Leader {
    /// Sends a lagging follower its next piece of the log.
    pub fn feed(&mut self, cx: &mut Context, to: BrokerId, max_bytes: usize, may_rebuild: bool) -> Fed {
        if !self.go_on_matching(cx, to) {
            return Fed::Loading;
        }
        let (id, epoch_start) = (self.id, self.epoch_start);
        let Some(follower) = self.follower(to) else { return Fed::Nothing };
        let rebuilding = follower.arriving && !follower.counts();
        let log = cx.log(id);
        let (end, high_watermark) = (if follower.is_full { epoch_start } else { log.end() }, log.committed());
        let purged = follower.deletions.as_ref().map_or(0, |deletions| deletions.purged);
        let can_go_on = |sent| sent >= log.start() && !would_miss_tombstones(log, sent, purged);
        let (session, sent, told) = match &mut follower.feed {
            Feed::Streaming { session, sent, told } if can_go_on(*sent) => (session, sent, told),
            &mut Feed::Streaming { session, .. } => return restart(cx, follower, session, 0),
            &mut Feed::Restarting { session, not_before } => {
                return restart(cx, follower, session, not_before);
            }
            Feed::None | Feed::Ended { .. } | Feed::Unfit { .. } | Feed::Damaged => return Fed::Nothing,
        };
        if rebuilding && !may_rebuild {
            mark!("replication: a rebuild is throttled");
            return Fed::Throttled;
        }
        let batches = match cx.store.read_with_overhead(id, *sent, end, max_bytes, BATCH_OVERHEAD) {
            Lookup::Found(batches) => batches,
            Lookup::Loading => return Fed::Loading,
            Lookup::Damaged => {
                follower.stranded_at = Some(*sent);
                return Fed::Nothing;
            }
        };
        if let Some(until) = batches.last().map(|last| last.header().end_offset()) {
            let ages = cx.log(id).ages_to_copy(*sent, until, cx.store.timekeeper().time(cx.now));
            cx.links.send(to, &Message::ToFollower(*session, FromLeader::Ages(ages)));
            let provenance = cx.log(id).provenance();
            if *sent < provenance.whole_from() {
                cx.links.send(to, &Message::ToFollower(*session, FromLeader::Basis(provenance.into())));
            }
        }
        let Some(peer) = cx.links.peer(to) else { return Fed::Nothing };
        for batch in &batches {
            peer.send_batch(cx.now.at, *session, high_watermark, batch);
            (*sent, *told) = (batch.header().end_offset(), high_watermark);
        }
        if *sent >= epoch_start && !batches.is_empty() {
            peer.ask_to_confirm(cx.now.at, *session, *sent);
        }
        let bytes = batches.iter().map(|batch| batch.len()).sum();
        let more = *sent < end && !batches.is_empty();
        if follower.is_full && !more {
            follower.feed = Feed::Ended { session: *session, sent: *sent, told: *told };
        }
        Fed::Piece { batches: batches.len(), bytes, rebuilding, more }
    }

    /// Whether producers are waiting for this follower.
    pub fn awaits(&self, broker: BrokerId) -> bool {
        !self.waiting.is_empty() && self.followers.iter().any(|it| it.broker == broker && it.counts())
    }

    pub fn feed_the_stranded(&mut self, cx: &mut Context) {
        for follower in &mut self.followers {
            if let Some((_, peer)) = follower.stranded_at.take().zip(cx.links.peer(follower.broker)) {
                peer.fall_behind(self.id);
            }
        }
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
    let message = FromLeader::Restart { start, history: log.history_for(None), past };
    let Some(peer) = cx.links.peer(follower.broker) else { return Fed::Nothing };
    let bytes = message.credited_bytes();
    peer.send_on_credit(cx.now.at, session, message);
    Fed::Piece { batches: 0, bytes, rebuilding: false, more: false }
}
