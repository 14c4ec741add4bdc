//! Feeding a follower with batches, which share the link and its WAL with live writes.
//!
//! A poll sends one round to each follower, so no turn of either broker is long. Rounds do not wait for each other.
//!
//! Writes that found the link's window full are not old records: their producers are waiting, so they obey no pace.

use std::collections::VecDeque;

use shoal_base::{BrokerId, PartitionId, Threshold, mark, threshold};

use super::CatchUp;
use super::pace::Hurry;
use super::sender::Sender;
use crate::context::Context;
use crate::leader::feeding::{BATCH_OVERHEAD, Fed};
use crate::link::backlog::Backlog;
use crate::role::{Role, Roles};

const ROUND_BYTES: Threshold<usize> = threshold!("replication: bytes of a round", 1 << 20, 2 << 10);
const ROUNDS_OF_A_LIMIT: usize = 4;
const READS_IN_FLIGHT: Threshold<usize> = threshold!("replication: reads for one follower", 4, 1);

impl CatchUp {
    pub(super) fn feed_rounds(&mut self, cx: &mut Context, roles: &mut Roles, to: BrokerId) {
        let is_ready = |this: &Self, cx: &mut Context| {
            let least_hurry = least_hurry(cx, to).max(this.least_hurry_of_link(cx, to));
            cx.broker
                .links
                .peer(to)
                .is_some_and(|it| it.is_ready_for_round(least_hurry, ROUND_BYTES.get() / this.feeders))
        };
        if is_ready(self, cx) && self.feed_round(cx, roles, to, next_laggard) && is_ready(self, cx) {
            mark!("replication: rounds of catching up overlap");
            self.due = Some(cx.now.at);
        }
        while cx.broker.links.peer(to).is_some_and(|peer| peer.is_ready_for_awaited()) {
            self.feed_round(cx, roles, to, next_awaited);
        }
    }

    fn least_hurry_of_link(&self, cx: &mut Context, to: BrokerId) -> Hurry {
        let (round_bytes, background) = (self.round_bytes(cx, to), cx.broker.pace.background);
        let has_enough = cx.broker.links.peer(to).is_some_and(|it| it.has_enough(round_bytes, background));
        if has_enough { Hurry::Urgent } else { Hurry::Throttled }
    }

    /// Live writes wait behind a whole round, so it is a small part of what the follower has lately confirmed.
    fn round_bytes(&self, cx: &mut Context, to: BrokerId) -> usize {
        let limit = cx.broker.links.peer(to).map_or(0, |peer| peer.dues.balance.limit as usize);
        (ROUND_BYTES.get().min(limit / ROUNDS_OF_A_LIMIT) / self.feeders).max(1)
    }

    /// Sends each partition in turn one piece, which is no more than one read brings. Returns whether the round was filled.
    fn feed_round(
        &mut self,
        cx: &mut Context,
        roles: &mut Roles,
        to: BrokerId,
        next: fn(Hurry, &Roles, BrokerId, &mut Backlog) -> Option<PartitionId>,
    ) -> bool {
        let (round_bytes, of_link) = (self.round_bytes(cx, to), self.least_hurry_of_link(cx, to));
        // A small round may have as many batches.
        let overhead = BATCH_OVERHEAD * round_bytes * self.feeders / ROUND_BYTES.get();
        let Some(peer) = cx.broker.links.peer(to) else { return false };
        let (who, Some(link_id), Some(link)) = (peer.who, peer.link(), &mut peer.link) else { return false };
        let (mut backlog, mut left) = (std::mem::take(&mut link.backlog), round_bytes);
        let mut size = 0;
        while left > 0
            && let least_hurry = least_hurry(cx, to).max(of_link)
            && let Some(id) = next(least_hurry, roles, to, &mut backlog)
        {
            let Some(Role::Leader(leader)) = roles.get_mut(&id) else { continue };
            match leader.feed(cx, to, (left, overhead), least_hurry) {
                Fed::Piece { batches, bytes, hurry, more } => {
                    // One batch may be larger than a whole round.
                    size += bytes + batches * overhead;
                    left = round_bytes.saturating_sub(size);
                    cx.broker.pace.charge(hurry, bytes);
                    let queue = if leader.awaits(to) { &mut backlog.awaited } else { backlog.queue(hurry) };
                    queue.extend(more.then_some(id));
                }
                Fed::Transfer { session, from, hurry } => {
                    self.transfers_begun += 1;
                    let sender = self.senders.entry(to).or_insert_with(|| Sender::new(who, link_id));
                    sender.begin(cx, session, self.transfers_begun, from, hurry);
                }
                Fed::Loading => backlog.loading.push((id, leader.awaits(to))),
                Fed::Later(hurry) => backlog.queue(hurry).push_back(id),
                Fed::Nothing => {}
            }
        }
        if let Some(link) = cx.broker.links.peer(to).and_then(|peer| peer.link.as_mut()) {
            mark!("replication: a round of catching up is full", if left == 0);
            if left < round_bytes {
                backlog.note_round(cx.now.at, link.sent, size);
                link.answer_times.excuse_a_round(cx.now.at);
            }
            link.backlog = backlog;
        }
        left == 0
    }
}

fn least_hurry(cx: &mut Context, to: BrokerId) -> Hurry {
    let is_resting = cx.broker.links.peer(to).is_some_and(|peer| peer.is_resting(cx.now.at));
    if is_resting { Hurry::Urgent } else { cx.broker.pace.least_hurry() }
}

fn next_laggard(least_hurry: Hurry, _: &Roles, _: BrokerId, backlog: &mut Backlog) -> Option<PartitionId> {
    let may_read = backlog.loading.len() < READS_IN_FLIGHT.get();
    let queues = backlog.queues[least_hurry as usize..].iter_mut().rev();
    queues.filter(|_| may_read).find_map(VecDeque::pop_front)
}

fn next_awaited(_: Hurry, roles: &Roles, to: BrokerId, backlog: &mut Backlog) -> Option<PartitionId> {
    while let Some(id) = backlog.awaited.pop_front() {
        let is_awaited = matches!(roles.get(&id), Some(Role::Leader(leader)) if leader.awaits(to));
        if is_awaited && backlog.loading.len() < READS_IN_FLIGHT.get() {
            return Some(id);
        }
        backlog.queue(Hurry::Urgent).push_back(id);
    }
    None
}
