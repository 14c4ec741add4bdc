//! The scheduler over sockets that are queues, with a clock that the test moves.

mod hang_ups;
mod outages;
mod places;
mod shedding;
mod time;

use std::collections::VecDeque;
use std::net::IpAddr;

use bytes::Bytes;
use shoal_api::Request;

use super::*;

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// A produce request that names no topic, and costs so much.
fn write_of(cost: usize) -> Bytes {
    let mut frame = vec![0, 0, 0, 3, 0, 0, 0, 1, 0, 0, 255, 255, 255, 255, 0, 0, 0, 9, 0, 0, 0, 0];
    frame.resize(cost - 1024, 0);
    frame.into()
}

fn user(name: impl ToString) -> Tenant {
    Tenant::User(name.to_string())
}

#[derive(Default)]
struct Pipe {
    /// The last part of its address.
    host: u16,
    frames: VecDeque<Bytes>,
    /// Those that take no memory until they are read, piece by piece.
    unread: VecDeque<Bytes>,
    /// How much of the first of those its client has yet to send.
    unsent: usize,
    /// What each of its requests takes on the data thread.
    takes: Duration,
    /// What each takes besides, once it goes in.
    handling: Duration,
    is_costly: bool,
    /// Its quota lets nothing in.
    is_in_debt: bool,
    is_lent: bool,
    has_hung_up: bool,
    is_broken: bool,
    /// Its client acknowledges no answer.
    is_deaf: bool,
    /// It holds memory with a request that it does not finish or replies that it does not read, and may be closed for that.
    is_hoarder: bool,
    held_bytes: usize,
    unwritten_bytes: usize,
    unpaid: Duration,
    keepalive: std::cell::Cell<Option<Keepalive>>,
}

impl Socket for Pipe {
    fn address(&self) -> IpAddr {
        [10, 0, (self.host >> 8) as u8, self.host as u8].into()
    }

    fn has_input(&self) -> bool {
        !self.frames.is_empty()
            || self.unread.front().is_some_and(|next| self.held_bytes + self.unsent < next.len())
            || self.has_hung_up
    }

    fn missing_bytes(&self) -> Option<usize> {
        self.unread.front().filter(|_| self.held_bytes > 0).map(|next| next.len() - self.held_bytes)
    }

    fn is_lent(&self) -> bool {
        self.is_lent
    }

    fn has_hung_up(&self) -> bool {
        self.has_hung_up && !self.is_lent
    }

    fn is_broken(&self) -> bool {
        self.is_broken
    }

    fn is_acknowledged(&self) -> bool {
        !self.is_deaf
    }

    fn keep_alive(&self, how: Keepalive) -> bool {
        self.keepalive.set(Some(how));
        true
    }

    fn unwritten_bytes(&self) -> usize {
        self.unwritten_bytes
    }

    fn held_bytes(&self) -> usize {
        self.held_bytes + self.unwritten_bytes
    }

    fn moved_at(&self) -> Moment {
        Moment::START
    }
}

/// One turn: the requests that went in, each with its cost, and the time that it took.
#[derive(Default)]
struct Turn {
    handled: Vec<(ConnectionId, usize)>,
    given_up: Vec<ConnectionId>,
    acknowledged: Vec<ConnectionId>,
    closed: Vec<ConnectionId>,
    took: Duration,
    /// How many of the requests have been paid for.
    paid: usize,
    indebted: BTreeSet<ConnectionId>,
}

impl Turn {
    fn of(scheduler: &mut Scheduler<Pipe>, now: Moment) -> Self {
        let indebted = scheduler.ids().filter(|&id| scheduler.socket(id).unwrap().is_in_debt).collect();
        let mut turn = Self { indebted, ..Self::default() };
        scheduler.begin_turn(now);
        scheduler.serve(now, &mut turn);
        turn
    }
}

impl Driver<Pipe> for Turn {
    fn read(&mut self, _: ConnectionId, pipe: &mut Pipe, most: usize) -> io::Result<()> {
        if let Some(next) = pipe.unread.front() {
            pipe.held_bytes = (pipe.held_bytes + most).min(next.len() - pipe.unsent);
            if pipe.held_bytes >= next.len() {
                pipe.held_bytes = 0;
                pipe.frames.extend(pipe.unread.pop_front());
            }
            return Ok(());
        }
        assert!(pipe.has_hung_up, "any other pipe that has input has a frame");
        Err(io::ErrorKind::UnexpectedEof.into())
    }

    fn take(&mut self, pipe: &mut Pipe, _: shoal_api::Expected) -> io::Result<Option<Incoming>> {
        Ok(pipe.frames.pop_front().map(|frame| {
            pipe.unpaid += pipe.takes;
            if pipe.is_costly {
                Incoming::Costly(frame)
            } else {
                Incoming::Request(Request::parse(frame).unwrap())
            }
        }))
    }

    fn recompression(&mut self, _: ConnectionId, _: &mut Request) -> Option<shoal_api::Recompression> {
        None
    }

    fn followers_of(&mut self, _: &mut Request, _: &mut Vec<(shoal_base::BrokerId, u64)>) {}

    fn delay(&mut self, id: ConnectionId, _: &Request) -> Duration {
        ms(250) * self.indebted.contains(&id).into()
    }

    fn delay_of_unread(&mut self, _: ConnectionId, pipe: &Pipe) -> Duration {
        ms(250) * pipe.is_in_debt.into()
    }

    fn handle(&mut self, id: ConnectionId, request: Request) {
        self.handled.push((id, request.memory()));
    }

    fn give_up(&mut self, id: ConnectionId) {
        self.given_up.push(id);
    }

    fn acknowledge(&mut self, id: ConnectionId) {
        self.acknowledged.push(id);
    }

    fn disconnect(&mut self, id: ConnectionId, pipe: Pipe, why: io::Error) {
        assert!(
            (pipe.has_hung_up
                || why.kind() == io::ErrorKind::Other
                || pipe.is_hoarder && why.kind() == io::ErrorKind::OutOfMemory)
                && pipe.frames.is_empty(),
            "{why}, with requests unread"
        );
        self.closed.push(id);
    }

    fn lap(&mut self, pipe: &mut Pipe) -> Lap {
        let handled = self.handled.len() - std::mem::replace(&mut self.paid, self.handled.len());
        let here = std::mem::take(&mut pipe.unpaid) + pipe.handling * handled as u32;
        self.took += here;
        Lap { here, elsewhere: Duration::ZERO }
    }
}
