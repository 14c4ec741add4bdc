//! Finds out whether an operator's client was out of reach before its request came.
//!
//! Such a request may be one that its client gave up long ago, without closing its socket. Its own packets do not show that,
//! and the kernel forgets its unanswered keep-alive probes as soon as any packet arrives. So they are looked at meanwhile.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use shoal_api::{ConnectionId, Request};
use shoal_base::Moment;

use super::connection::Connection;
use super::{Scheduler, Socket};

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

struct Watched {
    until: Moment,
    /// Otherwise its first such request may yet come, and be the one that is stuck.
    is_operator: bool,
    /// Since its last request.
    was_out_of_reach: bool,
}

impl Outages {
    pub fn note(&mut self, now: Moment, connection: &mut Connection<impl Socket>, request: &mut Request) {
        connection.is_of_application |= request.rules_out_operator();
        if request.is_about_records() {
            return;
        }
        let (is_operator, until) = (request.is_of_operator(), now + WATCHED_FOR);
        let has_room = match is_operator {
            true => self.operators < MOST_WATCHED,
            false => request.may_precede_operator() && self.watched.len() - self.operators < MOST_WATCHED,
        };
        let watched = match self.watched.entry(connection.id) {
            Entry::Occupied(it) => it.into_mut(),
            Entry::Vacant(it) if has_room && connection.socket.probe_often(true) => {
                self.next_look.get_or_insert(now + LOOK_EVERY);
                it.insert(Watched { until, is_operator: false, was_out_of_reach: false })
            }
            Entry::Vacant(_) => return,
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
            let Some(connection) = slots.get(id).map(|&slot| &connections[slot]) else { return false };
            let is_due = now < it.until && (it.is_operator || !connection.is_of_application);
            it.was_out_of_reach = it.was_out_of_reach || connection.socket.is_out_of_reach();
            it.was_out_of_reach || is_due || !connection.socket.probe_often(false)
        });
        *operators = watched.values().filter(|it| it.is_operator).count();
        *next_look = (!watched.is_empty()).then_some(now + LOOK_EVERY);
    }
}
