//! The controller's answers to brokers that must know whether their metadata is still the newest.
//!
//! An answer is a read and no entry, since brokers ask whenever something has expired, and every entry costs every
//! broker something. It waits for the voters to answer the next of the heartbeats that go out anyway,
//! and only for a client do they go out early.

use std::collections::VecDeque;
use std::iter;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use shoal_base::{Moment, Sender};
use shoal_metadata::Issued;
use shoal_quorum::{Quorum, Read};

/// Beyond this questions are dropped, and their senders repeat them.
const MOST_WAITING: usize = 10_000;
/// Each urgent question puts the next early heartbeat off by this much. So however many brokers ask, the controller answers
/// about 10,000 a second.
const FOR_EACH_URGENT: Duration = Duration::from_micros(100);

/// The metadata had no entry after `index` at some moment after `to` chose `number`.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ReadIndex {
    pub to: Sender,
    pub number: u64,
    pub index: u64,
    pub issued: Issued,
}

struct Question {
    from: Sender,
    via: Sender,
    number: u64,
    read: Read,
}

#[derive(Default)]
pub struct ReadIndexes {
    waiting: VecDeque<Question>,
    /// When the urgent questions so far will have been paid for.
    paid_at: Moment,
}

impl ReadIndexes {
    /// The answer goes back the way that the question came, which may be a detour.
    pub fn hear(&mut self, quorum: &Quorum, from: Sender, via: Sender, number: u64) {
        if self.waiting.len() < MOST_WAITING {
            self.waiting.push_back(Question { from, via, number, read: quorum.begin_read() });
        }
    }

    /// For an urgent question: when its heartbeat is due.
    pub fn pace(&mut self, now: Moment) -> Moment {
        let due = self.paid_at.max(now);
        self.paid_at = due + FOR_EACH_URGENT;
        due
    }

    /// Each comes with whom to give it to.
    pub fn take_due(&mut self, quorum: &Quorum, issued: Issued) -> Vec<(Sender, ReadIndex)> {
        let index = quorum.image().index;
        let due = iter::from_fn(|| self.waiting.pop_front_if(|oldest| quorum.has_read(oldest.read)));
        due.map(|Question { from, via, number, .. }| (via, ReadIndex { to: from, number, index, issued }))
            .collect()
    }
}

/// The read indexes that the control plane asks for itself. The data plane's numbers are all lower.
#[derive(Default)]
pub struct OwnReads {
    asked: u64,
    /// The number and the index of the last answer.
    answered: (u64, u64),
}

impl OwnReads {
    const FIRST: u64 = 1 << 63;

    pub fn next_number(&mut self) -> u64 {
        self.asked += 1;
        Self::FIRST + self.asked
    }

    /// Returns whether the answer was ours.
    pub fn handle_answer(&mut self, number: u64, index: u64) -> bool {
        let is_ours = number >= Self::FIRST;
        if is_ours {
            self.answered = self.answered.max((number, index));
        }
        is_ours
    }

    pub fn has_read(&self, number: u64, image_index: u64) -> bool {
        number <= self.answered.0 && self.answered.1 <= image_index
    }
}
