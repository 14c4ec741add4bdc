//! The partitions of one link whose followers have not been sent all of the log.

use std::collections::VecDeque;

use shoal_base::{Moment, PartitionId};

use super::peer::{Link, Peer, WINDOW};
use crate::catch_up::{Hurry, Window};

/// As rounds count their batches. In bytes, the link's own window bounds them.
const LARGEST_WINDOW: usize = 64 << 20;

#[derive(Default)]
pub struct Backlog {
    /// One for each [`Hurry`]. A partition is taken to be urgent until its leader has been asked.
    pub queues: [VecDeque<PartitionId>; 3],
    /// Those whose producers are waiting for this follower.
    pub awaited: VecDeque<PartitionId>,
    /// Each with whether it is awaited.
    pub loading: Vec<(PartitionId, bool)>,
    window: Window,
    rounds: VecDeque<Round>,
}

/// One that the follower has yet to confirm.
struct Round {
    /// The link's total of bytes sent after it.
    end: u64,
    size: usize,
    sent_at: Moment,
}

impl Backlog {
    pub fn queue(&mut self, hurry: Hurry) -> &mut VecDeque<PartitionId> {
        &mut self.queues[hurry as usize]
    }

    pub fn note_round(&mut self, now: Moment, end: u64, size: usize) {
        self.window.in_flight += size;
        self.rounds.push_back(Round { end, size, sent_at: now });
    }

    pub fn note_credit(&mut self, now: Moment, credited: u64) {
        while let Some(round) = self.rounds.pop_front_if(|round| round.end <= credited) {
            self.window.confirm(round.size, now - round.sent_at, LARGEST_WINDOW);
        }
        if self.rounds.is_empty() && self.loading.is_empty() && self.is_empty() {
            self.window = Window::default();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty) && self.awaited.is_empty()
    }
}

impl Link {
    /// Half of the window is left to the partitions that are not behind. They can delay a round, but not prevent it.
    fn has_room_for_round(&self) -> bool {
        self.sent - self.credited < WINDOW.get() / 2 || self.backlog.rounds.is_empty()
    }
}

impl Peer {
    pub fn fall_behind(&mut self, id: PartitionId) {
        self.link.iter_mut().for_each(|link| link.backlog.queue(Hurry::Urgent).push_back(id));
    }

    /// A write that needs this follower has found the window full.
    pub fn overflow(&mut self, id: PartitionId) {
        self.link.iter_mut().for_each(|link| link.backlog.awaited.push_back(id));
    }

    pub fn handle_loaded(&mut self, id: PartitionId) {
        let Some(Link { backlog: Backlog { queues: [.., urgent], awaited, loading, .. }, .. }) =
            &mut self.link
        else {
            return;
        };
        for (_, is_awaited) in loading.extract_if(.., |(loading, _)| *loading == id) {
            if is_awaited { &mut *awaited } else { &mut *urgent }.push_front(id);
        }
    }

    pub fn has_backlog(&self) -> bool {
        self.link.as_ref().is_some_and(|link| !link.backlog.is_empty())
    }

    pub fn is_ready_for_round(&self, least_hurry: Hurry, round_bytes: usize) -> bool {
        self.link.as_ref().is_some_and(|link| {
            link.backlog.queues[least_hurry as usize..].iter().any(|queue| !queue.is_empty())
                && link.backlog.window.has_room(round_bytes)
                && link.has_room_for_round()
        })
    }

    pub fn is_ready_for_awaited(&self) -> bool {
        self.link.as_ref().is_some_and(|link| !link.backlog.awaited.is_empty() && link.has_room_for_round())
    }
}
