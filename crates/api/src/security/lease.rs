//! A broker that hears nothing cannot tell whether a password or a right has been taken back. So it goes by those in its
//! image only for a while after it last asked for a read index that came.
//!
//! The time counts from the question, so a late answer lengthens nothing. Either of the machine's clocks can end it.

use std::time::Duration;

use shoal_base::{Moment, Now, earliest};
use shoal_partitions::{Arrival, ReplicaHandle};

const LASTS: Duration = Duration::from_secs(110);
const RENEW_AFTER: Duration = Duration::from_secs(10);
const ASK_AGAIN: Duration = Duration::from_secs(1);
/// What is left once only the wall clock says that it has ended. The machine may have slept, or the clock merely been set.
const LAST_CHANCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Lease {
    /// The image has every decision from before the first, and is good until the second. The first image has this run's
    /// registration, and so is no older than the first poll.
    term: Option<(Now, Moment)>,
    question: Option<(Arrival, Now)>,
    ask_at: Option<Moment>,
    /// As of the last poll.
    was_held: bool,
}

impl Lease {
    /// `None` at a broker that needs no lease, and so never polls it.
    pub fn end(&self) -> Option<Moment> {
        self.term.map(|(_, end)| end)
    }

    pub fn has_lapsed(&self, now: Moment) -> bool {
        self.end().is_some_and(|end| end <= now)
    }

    /// Returns whether it has just lapsed.
    pub fn poll(&mut self, now: Now, is_registered: bool, replicas: &mut ReplicaHandle) -> bool {
        let answered = self.question.take_if(|(arrival, _)| replicas.read_index_for(*arrival).is_some());
        let (began, end) = match answered {
            Some((_, asked)) => self.term.insert((asked, asked.at + LASTS)),
            None => self.term.get_or_insert((now, now.at + LASTS)),
        };
        if !is_registered {
            return false;
        }
        if self.question.is_none() {
            self.ask_at = Some(began.at + RENEW_AFTER);
        }
        if now.unix_ms.saturating_sub(began.unix_ms) >= LASTS.as_millis() as i64
            && now.at + LAST_CHANCE < *end
        {
            (*end, self.question, self.ask_at) = (now.at + LAST_CHANCE, None, Some(now.at));
        }
        if self.ask_at.is_some_and(|at| at <= now.at) {
            let (arrival, _) = *self.question.get_or_insert_with(|| (replicas.note_arrival(), now));
            replicas.ask_for_read_index(arrival);
            self.ask_at = Some(now.at + ASK_AGAIN);
        }
        let is_held = now.at < *end;
        std::mem::replace(&mut self.was_held, is_held) && !is_held
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([self.ask_at, self.end().filter(|_| self.was_held)])
    }
}
