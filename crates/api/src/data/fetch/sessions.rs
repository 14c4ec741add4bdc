//! The sessions of one thread, and which of their fetches must be looked at. The data thread and each I/O thread have their own.

use std::collections::{BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use rustc_hash::FxHashMap;
use shoal_base::{Frame, Moment, PartitionId};

use super::bookmarks::Bookmarks;
use super::budget::LargeResponses;
use super::racks::Racks;
use super::session::{Session, cursor_bytes};
use super::short_polls::ShortPolls;
use super::source::Source;
use crate::ConnectionId;
use crate::alarms::Alarms;
use crate::connections::Responder;

/// A cursor's session, and its key there.
pub(super) type Place = (ConnectionId, usize);

/// The way from a notice back to the cursors that it concerns.
#[derive(Default)]
pub(super) struct Watch {
    pub all: BTreeSet<(PartitionId, Place)>,
    /// Those that the read barrier has held up, and has not woken since.
    pub at_barrier: BTreeSet<(PartitionId, Place)>,
}

/// What all cursors work with.
pub(super) struct Context<'a> {
    pub source: Source<'a>,
    pub watch: &'a mut Watch,
    pub racks: &'a mut Racks,
    pub bookmarks: &'a mut Bookmarks,
}

pub(super) struct Sessions {
    all: FxHashMap<ConnectionId, Session>,
    /// The sum of [`Session::gathered_bytes`]. Beyond the most, a fetch does not wait for its minimum.
    gathered_bytes: usize,
    most_gathered_bytes: usize,
    pub large_responses: LargeResponses,
    watch: Watch,
    woken: VecDeque<ConnectionId>,
    alarms: Alarms,
    pub racks: Racks,
    bookmarks: Bookmarks,
    pub short_polls: ShortPolls,
}

/// What has come of a look at a connection's fetch.
pub(super) enum Outcome {
    /// Or it has none.
    Waits,
    Answered(Answer),
    /// Only the logs can answer it.
    NeedsLogs,
}

pub(super) struct Answer {
    pub to: Responder,
    pub frame: Frame,
    /// It left before some partition's end was confirmed.
    pub lacks_an_end: bool,
    /// It has all the records that there were, and all of them were in memory.
    pub is_at_tail: bool,
}

impl Sessions {
    pub fn new(most_gathered_bytes: usize) -> Self {
        Self {
            all: FxHashMap::default(),
            gathered_bytes: 0,
            most_gathered_bytes,
            large_responses: LargeResponses::default(),
            watch: Watch::default(),
            woken: VecDeque::new(),
            alarms: Alarms::default(),
            racks: Racks::default(),
            bookmarks: Bookmarks::default(),
            short_polls: ShortPolls::default(),
        }
    }

    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn get(&self, connection: ConnectionId) -> Option<&Session> {
        self.all.get(&connection)
    }

    /// With the index that its cursors must keep up to date.
    pub fn get_mut(&mut self, connection: ConnectionId) -> Option<(&mut Session, &mut Watch)> {
        Some((self.all.get_mut(&connection)?, &mut self.watch))
    }

    /// A session that is new, or has been [removed](Self::remove) from another thread's. Its fetch arrives anew.
    pub fn insert(&mut self, mut session: Session, source: &mut Source<'_>) {
        session.arrive(&mut self.watch, source);
        assert!(self.all.insert(session.connection, session).is_none(), "a connection has one session");
    }

    pub fn remove(&mut self, connection: ConnectionId) -> Option<Session> {
        let mut session = self.all.remove(&connection)?;
        self.gathered_bytes -= session.gathered_bytes();
        session.leave(&mut self.watch, &mut self.alarms);
        Some(session)
    }

    pub fn wake(&mut self, id: PartitionId) {
        let watchers = self.watch.all.range(watchers_of(id));
        self.woken.extend(watchers.filter_map(|&(_, place)| mark_cursor(&mut self.all, place)));
    }

    pub fn wake_at_barrier(&mut self, id: PartitionId) {
        let watchers = self.watch.at_barrier.extract_if(watchers_of(id), |_| true);
        self.woken.extend(watchers.filter_map(|(_, place)| mark_cursor(&mut self.all, place)));
    }

    pub fn wake_fetch(&mut self, connection: ConnectionId) {
        self.woken.push_back(connection);
    }

    pub fn wake_all(&mut self) {
        self.woken.extend(self.all.keys());
    }

    pub fn wake_due(&mut self, now: Moment) {
        self.woken.extend(std::iter::from_fn(|| self.alarms.take_due(now)));
    }

    pub fn next_woken(&mut self) -> Option<ConnectionId> {
        self.woken.pop_front()
    }

    pub fn has_woken(&self) -> bool {
        !self.woken.is_empty()
    }

    pub fn next_alarm(&self) -> Option<Moment> {
        self.alarms.next()
    }

    /// Answers the connection's fetch if it is time to, and says how many bytes that went through. The broker has so many
    /// `consumers` in all. `charge` gives the throttle time for a response's records.
    pub fn attempt(
        &mut self,
        connection: ConnectionId,
        source: Source<'_>,
        consumers: usize,
        charge: impl FnOnce(usize) -> Duration,
    ) -> (Outcome, usize) {
        let now = source.now();
        let Some(session) = self.all.get_mut(&connection) else { return (Outcome::Waits, 0) };
        self.short_polls.limit(now, session, consumers).inspect(|&limit| session.answer_by(limit));
        let marked_bytes = session.unchecked() * cursor_bytes(0);
        let gathered_before = session.gathered_bytes();
        self.gathered_bytes -= gathered_before;
        let may_hold = self.most_gathered_bytes.saturating_sub(self.gathered_bytes);
        session.set_share(self.large_responses.share(now, self.gathered_bytes));
        let Self { watch, racks, bookmarks, alarms, .. } = self;
        let outcome =
            session.attempt(&mut Context { source, watch, racks, bookmarks }, may_hold, alarms, charge);
        self.gathered_bytes += session.gathered_bytes();
        let new_bytes = match &outcome {
            Outcome::Answered(Answer { frame, .. }) => {
                self.large_responses.note(now, connection, frame.len());
                frame.len()
            }
            _ => session.gathered_bytes().saturating_sub(gathered_before),
        };
        // Without an id it lasts only until its fetch is answered.
        if matches!(outcome, Outcome::Answered(_)) && !session.has_id() {
            self.remove(connection);
        }
        (outcome, marked_bytes + new_bytes)
    }
}

fn watchers_of(id: PartitionId) -> RangeInclusive<(PartitionId, Place)> {
    (id, (ConnectionId(0), 0))..=(id, (ConnectionId(u64::MAX), usize::MAX))
}

/// Gives the connection if this is the first news for its waiting fetch.
fn mark_cursor(
    sessions: &mut FxHashMap<ConnectionId, Session>,
    (connection, key): Place,
) -> Option<ConnectionId> {
    sessions.get_mut(&connection).expect("cursors stop watching when they go").mark(key).then_some(connection)
}
