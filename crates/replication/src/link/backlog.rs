//! The partitions of one link whose followers have not been sent all of the log.

use std::collections::VecDeque;

use shoal_base::{Moment, PartitionId};

use crate::catch_up::pace::Hurry;
use crate::catch_up::window::{Background, Piece, Window};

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
    /// As of the last review, a transfer is under way for a replica that is not being moved.
    pub has_transfer: bool,
    pub(super) window: Window,
    pub(super) rounds: VecDeque<Round>,
}

/// One that the follower has yet to confirm.
pub(super) struct Round {
    /// The link's total of bytes sent after it.
    end: u64,
    pub piece: Piece,
}

impl Backlog {
    pub fn queue(&mut self, hurry: Hurry) -> &mut VecDeque<PartitionId> {
        &mut self.queues[hurry as usize]
    }

    pub fn note_round(&mut self, now: Moment, end: u64, size: usize) {
        self.rounds.push_back(Round { end, piece: self.window.send(now, size) });
    }

    pub fn note_credit(&mut self, now: Moment, credited: u64, background: Background) {
        while let Some(round) = self.rounds.pop_front_if(|round| round.end <= credited) {
            self.window.confirm(now, round.piece, LARGEST_WINDOW, background);
        }
        if self.rounds.is_empty() && self.loading.is_empty() && self.is_empty() {
            self.window = Window::default();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(VecDeque::is_empty) && self.awaited.is_empty()
    }
}
