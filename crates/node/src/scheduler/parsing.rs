//! The queue for the few threads that parse or recompress what is too costly for the data thread.
//!
//! However many clients send such requests, they take only those threads. No tenant gets the last of them, so one tenant
//! alone keeps no other waiting. A connection that closes takes its waiting request along.

use std::time::Duration;

use shoal_api::{ConnectionId, Malformed, Request};
use shoal_base::{Moment, mark};

use super::connection::{Resource, State};
use super::fair_queue::{Key, Priority};
use super::tenants::TenantId;
use super::{Incoming, Scheduler, Socket};

pub struct ParseJob {
    id: ConnectionId,
    tenant: TenantId,
    work: Incoming,
}

pub struct Parsed {
    pub id: ConnectionId,
    tenant: TenantId,
    request: Result<Request, Malformed>,
}

impl ParseJob {
    /// For any thread. See [`Request::parse_until`].
    pub fn run(self, is_overdue: &dyn Fn() -> bool) -> Parsed {
        let mut request = match self.work {
            Incoming::Costly(frame) => Request::parse_until(frame, is_overdue),
            Incoming::Unconverted(write) => Ok(write.1.run(write.0)),
            Incoming::Request(_) => unreachable!("it needs no parser"),
        };
        request.iter_mut().for_each(|request| request.was_costly = true);
        Parsed { id: self.id, tenant: self.tenant, request }
    }
}

impl<S: Socket> Scheduler<S> {
    /// Work for a thread that is free. Each job must get one [`Self::handle_parsed`].
    pub fn next_parse_job(&mut self, now: Moment) -> Option<ParseJob> {
        if self.busy_parsers == self.limits.parsers {
            return None;
        }
        mark!("node: a costly request waits for a parser", if self.queues[Resource::Parser].len() > 1);
        let Key { tenant, slot } = self.dequeue(now, Resource::Parser)?;
        let connection = &mut self.connections[slot];
        let Some(Ok(work)) = connection.next.take() else {
            unreachable!("only a request waits for a parser")
        };
        connection.state = State::Parsing { bytes: work.memory() };
        let job = ParseJob { id: connection.id, tenant, work };
        self.count_parsers(tenant, 1);
        Some(job)
    }

    pub fn handle_parsed(&mut self, now: Moment, Parsed { id, tenant, request }: Parsed, took: Duration) {
        let cost = took.as_micros() as u64;
        self.queues[Resource::Parser].charge_tenant(tenant, cost);
        self.count_parsers(tenant, -1);
        if let Some(&slot) = self.slots.get(&id)
            && matches!(self.connections[slot].state, State::Parsing { .. })
        {
            let key = self.key(slot);
            self.queues[Resource::Parser].charge_connection(key, cost);
            match request {
                Ok(request) => self.connections[slot].hold(Incoming::Request(request)),
                Err(why) => self.connections[slot].next = Some(Err(why)),
            }
            self.enqueue(now, slot, Resource::Thread, Priority::Urgent);
            self.settle(now, slot);
        }
    }

    fn count_parsers(&mut self, tenant: TenantId, change: isize) {
        let parsers = &mut self.tenants[tenant].parsers;
        for count in [&mut *parsers, &mut self.busy_parsers] {
            *count = count.checked_add_signed(change).expect("only a job that has begun ends");
        }
        self.queues[Resource::Parser].set_suspended(tenant, *parsers + 1 >= self.limits.parsers);
    }
}
