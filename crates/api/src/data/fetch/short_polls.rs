//! Keeps long polls short for a few seconds after leaders have moved.
//!
//! A consumer that follows a partition to its new leader has to ask for metadata, check the leader's epoch and add the
//! partition to its next fetch. Each of these waits behind a long poll on the same connection: for half a second with
//! most clients, and for five with franz-go. A fetch names only the longest that it will wait, so it may be answered early.
//!
//! An early answer is not free, least of all for a consumer that pauses between its fetches. So a few moves hurry only
//! the consumers of their own topics, and it takes a fence or many moves to hurry everybody.

use std::time::Duration;

use shoal_base::Moment;
use shoal_metadata::Topic;

use super::session::Session;
use crate::topics::TopicKey;

/// Sarama pauses for two seconds before it looks for a new leader, and sometimes twice.
const LASTS: Duration = Duration::from_secs(5);
const SHORT_POLL: Duration = Duration::from_millis(50);
/// Sarama, which names topics by name, locks a connection for as long as a fetch is out. To ask for metadata it takes the
/// lock of every connection in turn, several times over, so its wait is dozens of polls.
const SHORT_POLL_BY_NAME: Duration = Duration::from_millis(10);
/// With many consumers the polls are longer, so that they add at most 5,000 requests a second to a broker's work.
const FOR_EACH_CONSUMER: Duration = Duration::from_micros(200);
/// A consumer of other topics may be about to add a moved one to its fetch. Most clients ask for no longer than this anyway.
const BYSTANDERS_POLL: Duration = Duration::from_millis(500);
/// Each fetch is compared with each moved topic, so more than these count as all.
const MOST_TOPICS: usize = 16;

#[derive(Clone, Default)]
pub(super) struct ShortPolls {
    for_all_until: Option<Moment>,
    /// Each by its name and its id, with the end of its time.
    topics: Vec<([TopicKey; 2], Moment)>,
    /// Whether some fetch that is already waiting may have to be cut short.
    has_widened: bool,
}

impl ShortPolls {
    pub fn begin_for_all(&mut self, now: Moment) {
        self.has_widened |= !self.is_for_all(now);
        self.for_all_until = Some(now + LASTS);
    }

    pub fn begin_for(&mut self, now: Moment, topic: &Topic) {
        self.topics.retain(|&(_, until)| now < until);
        let id = TopicKey::Id(topic.uuid);
        if let Some((_, until)) = self.topics.iter_mut().find(|([_, known], _)| *known == id) {
            *until = now + LASTS;
        } else if self.topics.len() < MOST_TOPICS {
            self.has_widened |= !self.is_for_all(now);
            self.topics.push(([TopicKey::Name(topic.name.as_str().into()), id], now + LASTS));
        } else {
            self.begin_for_all(now);
        }
    }

    /// Takes over the data thread's. Returns whether some fetch that is already waiting may have to be cut short.
    pub fn follow(&mut self, now: Moment, theirs: Self) -> bool {
        let is_known = |(keys, _): &([TopicKey; 2], _)| {
            self.topics.iter().any(|(known, until)| known == keys && now < *until)
        };
        let has_widened =
            !self.is_for_all(now) && (theirs.is_for_all(now) || !theirs.topics.iter().all(is_known));
        *self = theirs;
        has_widened
    }

    pub fn take_widening(&mut self) -> bool {
        std::mem::take(&mut self.has_widened)
    }

    /// By when this session's fetch must be answered, if polls are short. The broker has so many `consumers` in all.
    pub fn limit(&mut self, now: Moment, session: &Session, consumers: usize) -> Option<Moment> {
        self.topics.retain(|&(_, until)| now < until);
        let by_id = session.topics_by_id;
        let is_read = |(keys, _): &([TopicKey; 2], _)| session.reads(&keys[usize::from(by_id)]);
        let poll = if self.is_for_all(now) || self.topics.iter().any(is_read) {
            if by_id { SHORT_POLL } else { SHORT_POLL_BY_NAME }
        } else if self.topics.is_empty() {
            return None;
        } else {
            BYSTANDERS_POLL
        };
        Some(now + poll.max(FOR_EACH_CONSUMER * consumers as u32))
    }

    fn is_for_all(&self, now: Moment) -> bool {
        self.for_all_until.is_some_and(|until| now < until)
    }
}
