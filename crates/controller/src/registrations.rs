//! Registrations of brokers that are down on record. When a rack returns there is one for each of its brokers.
//!
//! Each entry with a registration costs the controller a pass over all partitions, and gives most brokers another parent in
//! the tree that spreads the entries. So the first waits a little, if many are still missing.

use std::time::Duration;

use shoal_base::{Moment, Sender, Threshold, mark, threshold};
use shoal_metadata::{Image, Request};

/// Fewer cannot make many entries.
const FEWEST_AWAITED: Threshold<usize> =
    threshold!("controller: absentees that a registration waits for", 8, 1);
const WAIT_FOR_EACH_ABSENTEE: Duration = Duration::from_millis(3);
const LONGEST_WAIT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Registrations {
    /// One that is repeated is kept once.
    waiting: Vec<(Sender, Request)>,
    due: Option<Moment>,
}

impl Registrations {
    pub fn can_wait(image: &Image, from: Sender, request: &Request) -> bool {
        matches!(request, Request::Register { .. }) && image.broker(from.id).is_some_and(|it| !it.is_live())
    }

    pub fn add(&mut self, now: Moment, image: &Image, from: Sender, request: Request) {
        self.waiting.retain(|&(other, _)| other != from);
        self.waiting.push((from, request));
        let absent = image.brokers().filter(|it| !it.is_live()).count().saturating_sub(self.waiting.len());
        if absent == 0 || absent < FEWEST_AWAITED.get() && self.due.is_none() {
            self.due = Some(now);
        }
        mark!("controller: a registration waits for others", if self.due.is_none());
        self.due.get_or_insert(now + LONGEST_WAIT.min(WAIT_FOR_EACH_ABSENTEE * absent as u32));
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    pub fn take(&mut self, now: Moment) -> Vec<(Sender, Request)> {
        self.due.take_if(|due| *due <= now).map(|_| std::mem::take(&mut self.waiting)).unwrap_or_default()
    }
}
