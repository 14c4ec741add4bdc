//! The partitions of one link whose followers have not been sent all of the log.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::{Moment, PartitionId};

use super::peer::{Link, Peer, WINDOW};

/// A round makes up for no more than the writes of this time. A follower whose rounds take longer is short of bandwidth or
/// of disk, and larger rounds would only keep the live writes behind them waiting.
const LONGEST_MADE_UP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Backlog {
    pub queue: VecDeque<PartitionId>,
    /// Those whose producers are waiting for this follower.
    pub awaited: VecDeque<PartitionId>,
    /// Each with whether it is awaited.
    pub loading: Vec<(PartitionId, bool)>,
    /// The link's total of bytes sent when the last round ended.
    pub round_end: u64,
    /// The same, of the last round of `awaited`.
    pub awaited_end: u64,
    /// What is left of a round that waits for reads. It goes on when they end, without waiting for the follower.
    pub unspent: usize,
    /// How many rounds in a row have left something to send.
    pub rounds: usize,
    /// What has been appended to these partitions since the last round, as a round counts it, and when that began.
    growth: Option<(usize, Moment)>,
}

impl Backlog {
    pub fn grow(&mut self, now: Moment, weight: usize) {
        let (grown, _) = self.growth.get_or_insert((0, now));
        *grown = grown.saturating_add(weight);
    }

    /// What the next round must carry merely to fall no further behind.
    pub fn growth(&self, now: Moment) -> usize {
        let Some((grown, since)) = self.growth else { return 0 };
        (grown as f64 * LONGEST_MADE_UP.div_duration_f64(LONGEST_MADE_UP.max(now - since))) as usize
    }

    /// A round has begun, or has gone on after a read.
    pub fn note_round(&mut self, sent: u64, is_new: bool) {
        let is_emptied = self.is_empty() && self.loading.is_empty();
        self.rounds = if is_emptied { 0 } else { self.rounds + usize::from(is_new) };
        self.round_end = sent;
        self.growth.take_if(|_| is_new);
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty() && self.awaited.is_empty()
    }

    pub fn handle_loaded(&mut self, id: PartitionId) {
        for (_, is_awaited) in self.loading.extract_if(.., |(loading, _)| *loading == id) {
            if is_awaited { &mut self.awaited } else { &mut self.queue }.push_front(id);
        }
    }
}

impl Peer {
    pub fn fall_behind(&mut self, id: PartitionId) {
        if let Some(link) = &mut self.link {
            link.backlog.queue.push_back(id);
        }
    }

    pub fn fall_further_behind(&mut self, now: Moment, weight: usize) {
        self.link.iter_mut().for_each(|link| link.backlog.grow(now, weight));
    }

    /// A write that needs this follower has found the window full.
    pub fn overflow(&mut self, id: PartitionId) {
        if let Some(link) = &mut self.link {
            link.backlog.awaited.push_back(id);
        }
    }

    pub fn handle_loaded(&mut self, id: PartitionId) {
        if let Some(link) = &mut self.link {
            link.backlog.handle_loaded(id);
        }
    }

    pub fn is_ready_for_round(&self) -> bool {
        self.link.as_ref().is_some_and(|link| {
            !link.backlog.queue.is_empty()
                && (link.credited >= link.backlog.round_end || link.backlog.unspent > 0)
        })
    }

    /// Half of the window is left to the partitions that are not behind. They can delay a round, but not prevent it.
    pub fn is_ready_for_awaited(&self) -> bool {
        self.link.as_ref().is_some_and(|Link { backlog, sent, credited, .. }| {
            !backlog.awaited.is_empty()
                && (sent - credited < WINDOW.get() / 2 || *credited >= backlog.awaited_end)
        })
    }
}
