//! Offset commits that reach a coordinator while it is still reading its log.
//!
//! Kafka refuses them, and clients are meant to try again. But librdkafka soon gives up, and hands the error to the
//! application. Loading mostly takes milliseconds, so a commit waits a moment for it instead.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_base::Moment;

use crate::{Asked, Question, Ticket};

const LONGEST_WAIT: Duration = Duration::from_secs(1);
const MOST_COMMITS: usize = 1000;
/// All waiting commits together name at most this many partitions, which bounds their memory.
const MOST_PARTITIONS: usize = 1000;

struct EarlyCommit {
    asked: Asked<String>,
    until: Moment,
}

/// They are kept in the order of their arrival, so that a later commit is never undone by an earlier one.
#[derive(Default)]
pub struct EarlyCommits {
    waiting: VecDeque<EarlyCommit>,
    partitions: usize,
}

impl EarlyCommits {
    /// Returns whether the question now waits here. If not, the caller must refuse it.
    pub fn keep(&mut self, now: Moment, asked: Asked<&str>) -> bool {
        let Question::Commit(.., positions) = &asked.question else { return false };
        let has_room =
            self.waiting.len() < MOST_COMMITS && self.partitions + positions.len() <= MOST_PARTITIONS;
        if has_room {
            self.partitions += positions.len();
            self.waiting.push_back(EarlyCommit { asked: asked.into_owned(), until: now + LONGEST_WAIT });
        }
        has_room
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Asked<String>> + use<> {
        std::mem::take(self).waiting.into_iter().map(|commit| commit.asked)
    }

    /// Takes one that has waited for as long as it may.
    pub fn take_overdue(&mut self, now: Moment) -> Option<Ticket> {
        let overdue = self.waiting.pop_front_if(|commit| commit.until <= now)?.asked;
        if let Question::Commit(.., positions) = &overdue.question {
            self.partitions -= positions.len();
        }
        Some(overdue.ticket)
    }

    pub fn give_up(&mut self, connection: u64) -> Option<Ticket> {
        let at = self.waiting.iter().position(|commit| commit.asked.sender.connection == connection)?;
        let asked = self.waiting.remove(at)?.asked;
        if let Question::Commit(.., positions) = &asked.question {
            self.partitions -= positions.len();
        }
        Some(asked.ticket)
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.waiting.front().map(|commit| commit.until)
    }
}
