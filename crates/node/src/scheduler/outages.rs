//! Finds out whether an operator's client was out of reach before its request came.
//!
//! Such a request may be one that its client gave up long ago, without closing its socket. Its own packets do not show that,
//! and the kernel forgets its unanswered keep-alive probes as soon as any packet arrives. So they are looked at meanwhile.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_api::{ConnectionId, Request};
use shoal_base::Moment;

use super::{Scheduler, Socket};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// After its last request as an operator.
const WATCHED_FOR: Duration = Duration::from_mins(10);
/// Each look costs a system call.
const MOST_WATCHED: usize = 256;

#[derive(Default)]
pub struct Outages {
    watched: BTreeMap<ConnectionId, Watched>,
    next_look: Option<Moment>,
}

struct Watched {
    until: Moment,
    /// Since its last request.
    was_out_of_reach: bool,
}

impl Outages {
    pub fn note(&mut self, now: Moment, id: ConnectionId, socket: &impl Socket, request: &mut Request) {
        if request.is_about_records() {
            return;
        }
        let until = request.is_of_operator().then_some(now + WATCHED_FOR);
        if let Some(watched) = self.watched.get_mut(&id) {
            request.follows_outage |= std::mem::take(&mut watched.was_out_of_reach);
            watched.until = until.unwrap_or(watched.until);
        } else if let Some(until) = until
            && self.watched.len() < MOST_WATCHED
            && socket.probe_often(true)
        {
            self.watched.insert(id, Watched { until, was_out_of_reach: false });
            self.next_look.get_or_insert(now + LOOK_EVERY);
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.next_look
    }
}

impl<S: Socket> Scheduler<S> {
    pub(super) fn look_for_outages(&mut self, now: Moment) {
        let Self { outages: Outages { watched, next_look }, slots, connections, .. } = self;
        if next_look.is_none_or(|at| now < at) {
            return;
        }
        watched.retain(|id, it| {
            let Some(socket) = slots.get(id).map(|&slot| &connections[slot].socket) else { return false };
            it.was_out_of_reach = it.was_out_of_reach || socket.is_out_of_reach();
            it.was_out_of_reach || now < it.until || !socket.probe_often(false)
        });
        *next_look = (!watched.is_empty()).then_some(now + LOOK_EVERY);
    }
}
