//! A client that gets no answer to DeleteTopics asks again over a new connection. If it names the topic, the repeat would take the
//! next topic of that name, and no [fence](crate::client_presence) can tell it from a new request.
//!
//! So a broker notes the deletions whose answers may not have been read, and refuses what may be their repeat with an error that
//! no client retries by itself. Whoever means it asks once more. An answer counts as read if its connection goes on, or closes
//! long before its client would have given up. Java numbers its requests across connections, which shows more: whether the
//! client that asks can be the one that asked before. A tool's next run also begins at zero, which the broker that it greets tells all others.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use shoal_base::{BrokerId, Moment};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::{Delta, Image};

use crate::ConnectionId;
use crate::connections::Repeating;
use crate::failure::Failure;

/// Twice as long as Java's admin client goes on by default, which is the longest.
const REPEATED_WITHIN: Duration = Duration::from_mins(2);
/// A controller that fails is replaced within this time.
const FAILOVER: Duration = Duration::from_secs(10);
/// Its successor has then soon committed what it left.
const AFTERMATH: Duration = Duration::from_millis(500);
const SHORTEST_PATIENCE: Duration = Duration::from_secs(1);
const MOST_CONNECTIONS: usize = 4096;

#[derive(Default)]
pub(crate) struct RepeatedDeletions {
    /// The connections whose last request has named topics to delete.
    unread: BTreeMap<ConnectionId, Deletion>,
    /// Those of them that have closed since the last poll.
    closed: Vec<ConnectionId>,
    /// When the image lost each topic, and whether the controller, which clients ask, was replaced about then.
    seen: BTreeMap<String, (Moment, bool)>,
    /// The cluster's version has that message.
    pub hears_of_starts: bool,
    controller: Option<BrokerId>,
    replaced: Option<Moment>,
}

struct Deletion {
    /// A checksum of its client id.
    client: u32,
    names: BTreeSet<String>,
    asked: Moment,
    /// From then on its client may have given it up.
    doubted_from: Moment,
    /// Its correlation id, if that [counts on](Repeating::Numbered).
    number: Option<i32>,
    /// Its connection closed soon after the answer, as that of a tool does, or of a proxy that fails.
    has_closed_early: bool,
}

impl Deletion {
    fn may_be_repeated_by(&self, now: Moment, repeating: Repeating) -> bool {
        match (self.number, repeating) {
            (Some(earlier), Repeating::Numbered { first, .. }) if self.has_closed_early => earlier < first,
            (Some(earlier), Repeating::Numbered { last, .. }) if last <= earlier => false,
            _ => !self.has_closed_early && self.doubted_from <= now,
        }
    }
}

impl RepeatedDeletions {
    /// Notes a request, and gives those of its names for which it may be a repeat.
    pub fn admit(
        &mut self,
        now: Moment,
        (connection, client, repeating): (ConnectionId, u32, Repeating),
        timeout: Duration,
        names: BTreeSet<String>,
    ) -> BTreeSet<String> {
        if repeating == Repeating::Never {
            return BTreeSet::new();
        }
        self.forget_old(now);
        let is_orphan = |name: &&String| self.seen.remove(*name).is_some_and(|(_, is_orphan)| is_orphan);
        let mut repeats = BTreeSet::from_iter(names.iter().filter(is_orphan).cloned());
        for earlier in self.unread.values_mut().filter(|it| it.client == client) {
            let again = Vec::from_iter(earlier.names.intersection(&names).cloned());
            again.iter().for_each(|name| _ = earlier.names.remove(name));
            repeats.extend(again.into_iter().filter(|_| earlier.may_be_repeated_by(now, repeating)));
        }
        if !names.is_empty() {
            if self.unread.len() == MOST_CONNECTIONS {
                self.unread.pop_first();
            }
            let doubted_from = now + (timeout / 2).max(SHORTEST_PATIENCE);
            let number = if let Repeating::Numbered { last, .. } = repeating { Some(last) } else { None };
            let deletion =
                Deletion { client, names, asked: now, doubted_from, number, has_closed_early: false };
            self.unread.insert(connection, deletion);
        }
        repeats
    }

    pub fn refusal() -> Failure {
        let message = "This may repeat the deletion of an earlier topic of that name, whose answer was lost. \
                       Nothing was deleted: if you mean the present topic, ask again.";
        Failure::new(ErrorCode::PolicyViolation, message)
    }

    /// Whether some broker may suspect a client that has closed.
    pub fn are_recent(&mut self, now: Moment) -> bool {
        self.forget_old(now);
        !self.seen.is_empty()
    }

    /// Another client has this checksum of its id now, so one that closed after its answer has ended.
    pub fn handle_started(&mut self, client: u32) {
        self.unread.retain(|_, it| it.client != client || !it.has_closed_early);
    }

    pub fn handle_next_request(&mut self, connection: ConnectionId) {
        self.unread.remove(&connection);
    }

    pub fn handle_closed(&mut self, connection: ConnectionId, was_answered: bool) {
        match self.unread.get_mut(&connection) {
            Some(_) if was_answered => self.closed.push(connection),
            Some(deletion) => deletion.doubted_from = deletion.asked,
            None => {}
        }
    }

    pub fn handle_image(&mut self, now: Moment, image: &Image, delta: &Delta) {
        let deleted = BTreeSet::from_iter(delta.topics.iter().filter(|&&id| image.topic(id).is_none()));
        if !deleted.is_empty() {
            self.forget_old(now);
            let is_orphan = self.replaced.is_some_and(|at| now - at < AFTERMATH);
            let names = image.deleted_names().latest_first().take(deleted.len());
            self.seen.extend(names.map(|name| (name.to_owned(), (now, is_orphan))));
        }
    }

    pub fn poll(&mut self, now: Moment, controller: Option<BrokerId>) {
        for connection in self.closed.drain(..) {
            match self.unread.get_mut(&connection).filter(|it| now < it.doubted_from) {
                Some(Deletion { number: Some(_), has_closed_early, .. }) if self.hears_of_starts => {
                    *has_closed_early = true
                }
                Some(_) => _ = self.unread.remove(&connection),
                None => {}
            }
        }
        if let Some(controller) = controller
            && self.controller.replace(controller).is_some_and(|former| former != controller)
        {
            self.replaced = Some(now);
            self.seen.values_mut().for_each(|(at, is_orphan)| *is_orphan |= now - *at < FAILOVER);
        }
    }

    fn forget_old(&mut self, now: Moment) {
        self.unread.retain(|_, it| now - it.asked < REPEATED_WITHIN && !it.names.is_empty());
        self.seen.retain(|_, (at, _)| now - *at < REPEATED_WITHIN);
    }
}
