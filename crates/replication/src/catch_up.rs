//! Feeding followers that are behind, without starving those that are not.
//!
//! Old records share a link, and the follower's journal, with live writes. So they go in small rounds, and
//! a round starts only when the last has been synced: a live write never queues behind more than one. Each round
//! also carries as much as has been appended since the last, or a steady load could outrun the rounds for ever.
//!
//! Writes that found the link's window full are not old records: their producers are waiting. At one round for each sync,
//! a burst would slow its own partition down to a sixteenth of the window, and be refused. So their rounds overlap.

use std::time::Duration;

use shoal_base::{BrokerId, Moment, Threshold, mark, threshold};

use crate::Replicas;
use crate::leader::{BATCH_OVERHEAD, Fed};
use crate::link::backlog::Backlog;
use crate::role::Role;

const LARGEST_ROUND: usize = 1 << 20;
/// At its lowest a round holds one batch, and then no follower would catch up with a few producers or a long log. So
/// rounds that are smaller than the largest grow by this much whenever [`ROUNDS_OF_A_SIZE`] have not emptied the backlog.
const ROUND_BYTES: Threshold<usize> = threshold!("replication: bytes of a round", LARGEST_ROUND, 2 << 10);
/// With this a round is as large as the window of a follower that is in sync.
const MOST_MADE_UP: usize = 15 << 20;
const ROUNDS_OF_A_SIZE: usize = 16;
const READS_IN_FLIGHT: Threshold<usize> = threshold!("replication: reads for one follower", 4, 1);

/// Spaces out what is sent to replicas that are being rebuilt or moved.
/// The debt is kept in bytes, so a new rate applies to it at once.
#[derive(Default)]
pub struct Throttle {
    owed_bytes: f64,
    paid_at: Moment,
}

impl Throttle {
    /// Time saved up while idle, so that the rate holds although reviews are some way apart.
    const BURST: Duration = Duration::from_millis(50);

    fn allows(&mut self, now: Moment, per_second: u64) -> bool {
        let worth = |time: Duration| time.as_secs_f64() * per_second.max(1) as f64;
        let paid = worth(now - std::mem::replace(&mut self.paid_at, now));
        self.owed_bytes = (self.owed_bytes - paid).max(0.0);
        self.owed_bytes <= worth(Self::BURST)
    }

    fn charge(&mut self, bytes: usize) {
        self.owed_bytes += bytes as f64;
    }
}

impl Replicas {
    pub(crate) fn feed_laggards(&mut self) {
        let ready = self.cx.links.peers().filter(|it| it.is_ready_for_round() || it.is_ready_for_awaited());
        for broker in ready.map(|peer| peer.who.id).collect::<Vec<_>>() {
            if self.cx.links.peer(broker).is_some_and(|peer| peer.is_ready_for_round()) {
                self.feed_round(broker);
            }
            while self.cx.links.peer(broker).is_some_and(|peer| peer.is_ready_for_awaited()) {
                self.feed_awaited(broker);
            }
        }
    }

    fn feed_awaited(&mut self, to: BrokerId) {
        let Some(link) = self.cx.links.peer(to).and_then(|peer| peer.link.as_mut()) else { return };
        let (mut backlog, sent_before, mut left) =
            (std::mem::take(&mut link.backlog), link.sent, ROUND_BYTES.get());
        while let Some(id) = backlog.awaited.pop_front_if(|_| left > 0) {
            let Some(Role::Leader(leader)) = self.roles.get_mut(&id) else { continue };
            if !leader.awaits(to) || backlog.loading.len() >= READS_IN_FLIGHT.get() {
                backlog.queue.push_back(id);
                continue;
            }
            match leader.feed(&mut self.cx, to, left, false) {
                Fed::Piece { batches, bytes, more, .. } => {
                    left = left.saturating_sub(bytes + batches * BATCH_OVERHEAD);
                    backlog.awaited.extend(more.then_some(id));
                }
                Fed::Loading => backlog.loading.push((id, true)),
                Fed::Throttled => backlog.queue.push_back(id),
                Fed::Nothing => {}
            }
        }
        if let Some(link) = self.cx.links.peer(to).and_then(|peer| peer.link.as_mut()) {
            if link.sent > sent_before {
                backlog.awaited_end = link.sent;
                link.answer_times.excuse_a_round(self.cx.now.at);
            }
            link.backlog = backlog;
        }
    }

    fn feed_round(&mut self, to: BrokerId) {
        let Some(link) = self.cx.links.peer(to).and_then(|peer| peer.link.as_mut()) else { return };
        let (mut backlog, now) = (std::mem::take(&mut link.backlog), self.cx.now.at);
        let is_new = link.credited >= backlog.round_end;
        let least =
            ROUND_BYTES.get().saturating_mul(1 + backlog.rounds / ROUNDS_OF_A_SIZE).min(LARGEST_ROUND);
        let size = if is_new { least + backlog.growth(now).min(MOST_MADE_UP) } else { backlog.unspent };
        let mut left = size;
        loop {
            let before = left;
            left = self.feed_each_once(to, &mut backlog, left);
            if left == before {
                break;
            }
        }
        backlog.unspent = if backlog.loading.is_empty() { 0 } else { left };

        if let Some(link) = self.cx.links.peer(to).and_then(|peer| peer.link.as_mut()) {
            mark!("replication: a round of catching up is full", if left == 0);
            if left < size {
                backlog.note_round(link.sent, is_new);
                link.answer_times.excuse_a_round(now);
            }
            link.backlog = backlog;
        }
    }

    /// Sends each partition in the queue one piece, which is no more than one read brings. Returns what is left of the round.
    fn feed_each_once(&mut self, to: BrokerId, backlog: &mut Backlog, mut left: usize) -> usize {
        let (now, rate) = (self.cx.now.at, self.cx.image.settings().rebuild_bytes_per_second);
        for _ in 0..backlog.queue.len() {
            let has_room = left > 0 && backlog.loading.len() < READS_IN_FLIGHT.get();
            let Some(id) = backlog.queue.pop_front_if(|_| has_room) else { break };
            let Some(Role::Leader(leader)) = self.roles.get_mut(&id) else { continue };
            match leader.feed(&mut self.cx, to, left, self.throttle.allows(now, rate)) {
                Fed::Piece { batches, bytes, rebuilding, more } => {
                    left = left.saturating_sub(bytes + batches * BATCH_OVERHEAD);
                    if rebuilding {
                        self.throttle.charge(bytes);
                    }
                    let queue = if leader.awaits(to) { &mut backlog.awaited } else { &mut backlog.queue };
                    queue.extend(more.then_some(id));
                }
                Fed::Loading => backlog.loading.push((id, leader.awaits(to))),
                Fed::Throttled => backlog.queue.push_back(id),
                Fed::Nothing => {}
            }
        }
        left
    }
}
