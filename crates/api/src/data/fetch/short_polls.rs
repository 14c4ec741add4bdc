//! Keeps long polls short for a few seconds after leaders have moved.
//!
//! A consumer that follows a partition to its new leader has to ask for metadata, check the leader's epoch and add the
//! partition to its next fetch. Each of these waits behind a long poll on the same connection: for half a second with
//! most clients, and for five with franz-go. A fetch names only the longest that it will wait, so it may be answered early.

use std::time::Duration;

use shoal_base::Moment;

/// Sarama pauses for two seconds before it looks for a new leader, and sometimes twice.
const LASTS: Duration = Duration::from_secs(5);
const SHORTEST_POLL: Duration = Duration::from_millis(50);
/// With many consumers the polls are longer, so that they add at most 5,000 requests a second to a broker's work.
const FOR_EACH_CONSUMER: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct ShortPolls {
    until: Option<Moment>,
}

impl ShortPolls {
    /// Returns whether polls were long until now.
    pub fn begin(&mut self, now: Moment) -> bool {
        self.until.replace(now + LASTS).is_none_or(|until| until <= now)
    }

    /// By when a fetch that is waiting now must be answered, if polls are short.
    pub fn limit(&self, now: Moment, consumers: usize) -> Option<Moment> {
        self.until.filter(|&until| now < until)?;
        Some(now + SHORTEST_POLL.max(FOR_EACH_CONSUMER * consumers as u32))
    }
}
