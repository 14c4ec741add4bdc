//! One I/O thread. Its turn is like the data thread's: links first, then replies, and then requests, in a fair order.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use shoal_base::{Moment, earliest};
use shoal_node::clients::Guests;
use shoal_node::{ConnectionId, LinkId};

use super::messages::{LinkOrder, Orders, Reports};
use crate::clock;
use crate::data::connection::Connection;
use crate::events::{Mailbox, Reactor, Source};
use crate::net::Scratch;
use crate::peer::{Arrival, Channels};

const PUBLISH_CPU_EVERY: Duration = Duration::from_millis(5);

pub struct IoThread {
    reactor: Reactor<Orders>,
    links: Channels,
    guests: Guests<Connection>,
    scratch: Scratch,
    pace: Duration,
    reports: Reports,
}

impl IoThread {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            reactor: Reactor::new()?,
            links: Channels::new(shoal_node::LARGEST_FRAME),
            guests: Guests::default(),
            scratch: Scratch::default(),
            pace: Duration::ZERO,
            reports: Reports::default(),
        })
    }

    pub fn mailbox(&self) -> Mailbox<Orders> {
        self.reactor.mailbox()
    }

    /// It adds its CPU time to `cpu_nanos`. Without connections it sleeps, until the process ends.
    pub fn run(mut self, cpu_nanos: Arc<AtomicU64>, mut report: impl FnMut(Reports)) {
        crate::recycling::begin_on_this_thread();
        let (mut cpu, mut published_at) = (Duration::ZERO, Moment::START);
        loop {
            let began = self.turn(self.deadline(), &mut report);
            if began - published_at >= PUBLISH_CPU_EVERY {
                let before = std::mem::replace(&mut cpu, clock::thread_cpu());
                cpu_nanos.fetch_add((cpu - before).as_nanos() as u64, Ordering::Relaxed);
                published_at = began;
            }
            // It sleeps rather than waits for events, so that nobody pays for waking it.
            if self.links.deadline().is_none() && self.guests.deadline().is_none_or(|at| at > began) {
                thread::sleep(began + self.pace - clock::moment());
            }
        }
    }

    fn deadline(&self) -> Option<Moment> {
        earliest([
            self.links.deadline().or_else(|| self.links.next_look_at_windows()),
            self.guests.deadline(),
        ])
    }

    /// Returns when its work began.
    pub fn turn(&mut self, deadline: Option<Moment>, report: &mut impl FnMut(Reports)) -> Moment {
        let mut mail = Vec::new();
        self.reactor.wait(deadline, &mut mail);
        let began = clock::moment();
        self.note_events(began);
        let _until_the_turn_ends = Vec::from_iter(mail.iter_mut().filter_map(|it| it.health_check.take()));
        mail.into_iter().for_each(|orders| self.carry_out(began, orders));

        self.links.flush();
        self.links.read(&mut self.scratch, |id, arrival| self.reports.links.push((LinkId(id), arrival)));
        self.links.take_progress(|id| self.reports.progressed.push(LinkId(id)));
        self.links.flush();
        if !self.reports.links.is_empty() {
            report(std::mem::take(&mut self.reports));
        }

        self.reports.clients = self.guests.serve(&clock::moment, &mut self.scratch);
        if !self.reports.is_empty() {
            report(std::mem::take(&mut self.reports));
        }
        began
    }

    fn note_events(&mut self, now: Moment) {
        let clients = self.reactor.events().filter(|&(source, ..)| source == Source::Client);
        self.guests.expect(clients.map(|(_, id, _)| ConnectionId(id)));
        for (source, id, event) in self.reactor.events() {
            match source {
                Source::Channel => self.links.note(id, event),
                Source::Client => self.guests.note(now, ConnectionId(id), |it| it.note(event.into())),
                _ => {}
            }
        }
    }

    fn carry_out(&mut self, now: Moment, Orders { clients, links, pace, .. }: Orders) {
        self.pace = pace;
        self.guests.carry_out(now, self.reactor.registry(), clients);
        for order in links {
            match order {
                LinkOrder::Adopt(id, channel) => {
                    if self.links.adopt(self.reactor.registry(), id.0, *channel).is_err() {
                        self.reports.links.push((id, Arrival::End));
                    }
                }
                LinkOrder::Send(id, frame) => self.links.send(id.0, &frame),
                // It may have ended meanwhile, which has been reported.
                LinkOrder::Recall(id) => {
                    let channel = self.links.give_up(self.reactor.registry(), id.0);
                    self.reports.returned_links.extend(channel.map(|it| (id, Box::new(it))));
                }
            }
        }
    }
}
