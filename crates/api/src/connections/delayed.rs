//! The table of delayed requests, and one queue for all the timers of connections.
//!
//! Only writes pipeline, so a connection has at most one other request. A delayed one is kept in its connection, and is
//! dropped with that, or when its client gives it up.

use std::collections::{BTreeMap, BTreeSet};

use shoal_base::{Frame, Moment};

use super::{ConnectionId, Connections, Responder};
use crate::data::AskedOffsets;
use crate::groups::AuditWait;
use crate::handler::Handler;

/// What the requests that could be refused instead may take together.
const MOST_MEMORY: usize = 16 << 20;

/// What a delayed request waits for, with what is left to do then.
pub(crate) enum Awaited {
    /// Its client is shown to be there.
    Probe(Box<dyn Handler>),
    /// The partitions answer.
    Lookup(AskedOffsets),
    /// Its line of the audit log is written.
    AuditLine(AuditWait),
    /// Only its time comes. This is its response.
    Time(Frame),
}

pub(crate) struct Delayed {
    pub to: Responder,
    pub awaited: Awaited,
}

impl Delayed {
    /// Of [`MOST_MEMORY`]. Probes and look-ups are part of ordinary work, which must not crowd the others out.
    fn charge(&self) -> usize {
        match self.awaited {
            Awaited::AuditLine(_) => self.to.memory,
            Awaited::Probe(_) | Awaited::Lookup(_) | Awaited::Time(_) => 0,
        }
    }
}

/// A connection has at most one of each.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Timer {
    /// An acknowledged probe ends.
    Probe,
    /// The delayed request is looked at.
    Delayed,
    /// It meant another broker, and has had time to learn where that is.
    Misrouted,
    /// Its coordinator was fenced a while ago. See [`crate::groups::referrals`].
    Stranded,
}

#[derive(Default)]
pub(super) struct Timers {
    queue: BTreeSet<(Moment, ConnectionId, Timer)>,
    set_for: BTreeMap<(ConnectionId, Timer), Moment>,
}

impl Timers {
    pub fn cancel(&mut self, id: ConnectionId, timer: Timer) {
        if let Some(at) = self.set_for.remove(&(id, timer)) {
            self.queue.remove(&(at, id, timer));
        }
    }

    pub fn cancel_all(&mut self, id: ConnectionId) {
        while let Some((&(_, timer), _)) =
            self.set_for.range((id, Timer::Probe)..).next().filter(|(key, _)| key.0 == id)
        {
            self.cancel(id, timer);
        }
    }

    pub fn is_set(&self, id: ConnectionId, timer: Timer) -> bool {
        self.set_for.contains_key(&(id, timer))
    }
}

impl Connections {
    /// With `due`, it comes back by [`Timer::Delayed`].
    pub fn delay(&mut self, to: Responder, awaited: Awaited, due: Option<Moment>) {
        let (id, delayed) = (to.connection, Delayed { to, awaited });
        let Some(connection) = self.open.get_mut(&id) else { return };
        assert!(connection.delayed.is_none(), "a connection has one request that does not pipeline");
        self.delayed_bytes += delayed.charge();
        connection.delayed = Some(Box::new(delayed));
        due.into_iter().for_each(|at| self.set_timer(id, Timer::Delayed, at));
    }

    /// To be asked before a request is delayed that could be refused instead.
    pub fn has_room_to_delay(&self) -> bool {
        self.delayed_bytes <= MOST_MEMORY
    }

    pub fn take_delayed(&mut self, id: ConnectionId) -> Option<Delayed> {
        self.take_delayed_if(id, |_| true)
    }

    pub fn take_delayed_if(
        &mut self,
        id: ConnectionId,
        fits: impl FnOnce(&Awaited) -> bool,
    ) -> Option<Delayed> {
        let delayed = self.open.get_mut(&id)?.delayed.take_if(|it| fits(&it.awaited))?;
        self.delayed_bytes -= delayed.charge();
        self.timers.cancel(id, Timer::Delayed);
        Some(*delayed)
    }

    /// In place of any earlier one of that kind. The connection must be open.
    pub fn set_timer(&mut self, id: ConnectionId, timer: Timer, at: Moment) {
        debug_assert!(self.open.contains_key(&id), "a timer ends with its connection");
        self.timers.cancel(id, timer);
        self.timers.set_for.insert((id, timer), at);
        self.timers.queue.insert((at, id, timer));
    }

    pub fn next_due(&mut self, now: Moment) -> Option<(ConnectionId, Timer)> {
        let &(_, id, timer) = self.timers.queue.first().filter(|(at, ..)| *at <= now)?;
        self.timers.cancel(id, timer);
        Some((id, timer))
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.timers.queue.first().map(|&(at, ..)| at)
    }
}
