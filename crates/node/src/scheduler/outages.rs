//! Finds out whether an operator's client was out of reach before its request came.
//!
//! Such a request may be one that its client gave up long ago, without closing its socket. Its own packets do not show that,
//! and the kernel forgets its unanswered keep-alive probes as soon as any packet arrives. So they are looked at meanwhile.
//!
//! Only so many connections are, and for so long. After that the kernel breaks one in an outage, if its client is known to leave sockets open.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use shoal_api::{ConnectionId, Request};
use shoal_base::Moment;

use super::connection::Connection;
use super::{Keepalive, Scheduler, Socket};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// After its greeting, or its last request as an operator.
const WATCHED_FOR: Duration = Duration::from_mins(10);
/// Each look costs a system call. As many again may be watched that have only greeted.
const MOST_WATCHED: usize = 256;

#[derive(Default)]
pub struct Outages {
    watched: BTreeMap<ConnectionId, Watched>,
    /// How many of those have made an operator's request.
    operators: usize,
    next_look: Option<Moment>,
}

/// What a connection's requests have shown.
#[derive(Default)]
pub struct Suspicion {
    /// See [`Request::may_precede_operator`].
    leaves_socket_open: bool,
    is_of_operator: bool,
    /// See [`Request::rules_out_operator`].
    is_of_application: bool,
    /// Its socket is probed [strictly](Keepalive::Strictly).
    is_strict: bool,
}

impl Suspicion {
    /// For a connection that is not watched. Returns whether it could be set.
    fn leave_to_the_kernel(&mut self, socket: &impl Socket) -> bool {
        let is_strict = self.needs_strictness();
        let is_set = socket.keep_alive(if is_strict { Keepalive::Strictly } else { Keepalive::Rarely });
        if is_set {
            self.is_strict = is_strict;
        }
        is_set
    }

    fn needs_strictness(&self) -> bool {
        self.leaves_socket_open && (self.is_of_operator || !self.is_of_application)
    }
}

struct Watched {
    until: Moment,
    /// Otherwise its first such request may yet come, and be the one that is stuck.
    is_operator: bool,
    /// Since its last request.
    was_out_of_reach: bool,
}

impl Outages {
    pub fn note(&mut self, now: Moment, connection: &mut Connection<impl Socket>, request: &mut Request) {
        let Connection { suspicion, socket, .. } = connection;
        suspicion.is_of_application |= request.rules_out_operator();
        if suspicion.is_strict && !suspicion.needs_strictness() {
            suspicion.leave_to_the_kernel(socket);
        }
        if request.is_about_records() {
            return;
        }
        let (is_operator, until) = (request.is_of_operator(), now + WATCHED_FOR);
        suspicion.is_of_operator |= is_operator;
        suspicion.leaves_socket_open |= request.may_precede_operator();
        let has_room = match is_operator {
            true => self.operators < MOST_WATCHED,
            false => request.may_precede_operator() && self.watched.len() - self.operators < MOST_WATCHED,
        };
        let watched = match self.watched.entry(connection.id) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) if has_room && socket.keep_alive(Keepalive::Often) => {
                suspicion.is_strict = false;
                self.next_look.get_or_insert(now + LOOK_EVERY);
                it.insert(Watched { until, is_operator: false, was_out_of_reach: false })
            }
            Entry::Vacant(_) => {
                if suspicion.needs_strictness() && !suspicion.is_strict {
                    suspicion.leave_to_the_kernel(socket);
                }
                return;
            }
        };
        request.follows_outage |= std::mem::take(&mut watched.was_out_of_reach);
        if is_operator {
            watched.until = until;
            self.operators += usize::from(has_room && !std::mem::replace(&mut watched.is_operator, true));
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.next_look
    }
}

impl<S: Socket> Scheduler<S> {
    pub(super) fn look_for_outages(&mut self, now: Moment) {
        let Self { outages: Outages { watched, operators, next_look }, slots, connections, .. } = self;
        if next_look.is_none_or(|at| now < at) {
            return;
        }
        watched.retain(|id, it| {
            let Some(&slot) = slots.get(id) else { return false };
            let Connection { suspicion, socket, .. } = &mut *connections[slot];
            let is_due = now < it.until && (it.is_operator || !suspicion.is_of_application);
            it.was_out_of_reach = it.was_out_of_reach || socket.is_out_of_reach();
            it.was_out_of_reach || is_due || !suspicion.leave_to_the_kernel(socket)
        });
        *operators = watched.values().filter(|it| it.is_operator).count();
        *next_look = (!watched.is_empty()).then_some(now + LOOK_EVERY);
    }
}
