//! What an event loop sleeps on: its sockets, its next deadline, and mail from other threads.

use std::io;
use std::mem;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use mio::event::Event;
use mio::{Events, Poll, Registry, Token, Waker};
use shoal_base::Moment;

use crate::clock;

const EVENTS_A_TURN: usize = 1024;

/// The kinds of thing that wake a loop. A token is a kind and a number that is never used again,
/// so a late event for a closed socket finds nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Mail,
    Signals,
    Datagrams,
    Listener,
    Knock,
    Handshake,
    Channel,
    Client,
    Operator,
}

impl Source {
    const ALL: [Self; 9] = [
        Self::Mail,
        Self::Signals,
        Self::Datagrams,
        Self::Listener,
        Self::Knock,
        Self::Handshake,
        Self::Channel,
        Self::Client,
        Self::Operator,
    ];

    pub fn token(self, number: u64) -> Token {
        Token(number as usize * Self::ALL.len() + self as usize)
    }

    fn of(Token(token): Token) -> (Self, u64) {
        (Self::ALL[token % Self::ALL.len()], (token / Self::ALL.len()) as u64)
    }
}

pub struct Reactor<M> {
    poll: Poll,
    events: Events,
    mailbox: Mailbox<M>,
}

impl<M> Reactor<M> {
    pub fn new() -> io::Result<Self> {
        let poll = Poll::new()?;
        let waker = Waker::new(poll.registry(), Source::Mail.token(0))?;
        let slot = Mutex::new(Slot { mail: Vec::new(), asleep: false });
        let mailbox = Mailbox(Arc::new(Shared { slot, waker }));
        Ok(Self { poll, events: Events::with_capacity(EVENTS_A_TURN), mailbox })
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn mailbox(&self) -> Mailbox<M> {
        self.mailbox.clone()
    }

    /// Sleeps until there is an event or mail, or until `deadline`, and appends the mail.
    pub fn wait(&mut self, deadline: Option<Moment>, mail: &mut Vec<M>) {
        let mut timeout = deadline.map(|deadline| deadline - clock::moment());
        {
            let mut slot = self.mailbox.slot();
            if !slot.mail.is_empty() {
                timeout = Some(Duration::ZERO);
            }
            slot.asleep = timeout != Some(Duration::ZERO);
        }
        while let Err(error) = self.poll.poll(&mut self.events, timeout) {
            assert_eq!(error.kind(), io::ErrorKind::Interrupted, "cannot wait for events: {error}");
            // Perhaps the process was stopped and continued. Timers must not run before
            // what arrived in the meantime has been seen.
            timeout = Some(Duration::ZERO);
        }
        let mut slot = self.mailbox.slot();
        slot.asleep = false;
        mail.append(&mut slot.mail);
    }

    /// Appends the mail that has come since, of one kind.
    pub fn take_mail(&self, is_wanted: impl Fn(&M) -> bool, mail: &mut Vec<M>) {
        mail.extend(self.mailbox.slot().mail.extract_if(.., |it| is_wanted(it)));
    }

    /// What the last wait found. Events are edge-triggered: each is reported once.
    pub fn events(&self) -> impl Iterator<Item = (Source, u64, &Event)> {
        self.events.iter().map(|event| {
            let (source, number) = Source::of(event.token());
            (source, number, event)
        })
    }
}

/// The way into a loop from other threads. It is bounded by what they have in flight.
pub struct Mailbox<M>(Arc<Shared<M>>);

struct Shared<M> {
    slot: Mutex<Slot<M>>,
    waker: Waker,
}

struct Slot<M> {
    mail: Vec<M>,
    asleep: bool,
}

impl<M> Mailbox<M> {
    /// Costs a system call only if the loop is asleep and nobody has woken it yet.
    pub fn send(&self, mail: M) {
        let must_wake = {
            let mut slot = self.slot();
            slot.mail.push(mail);
            mem::take(&mut slot.asleep)
        };
        if must_wake {
            self.0.waker.wake().expect("a loop can be woken");
        }
    }

    fn slot(&self) -> MutexGuard<'_, Slot<M>> {
        self.0.slot.lock().expect("a panic ends the process")
    }
}

impl<M> Clone for Mailbox<M> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tokens_give_back_their_kind_and_number() {
        for source in Source::ALL {
            assert_eq!(Source::of(source.token(1 << 40)), (source, 1 << 40));
        }
    }

    /// A lost wake-up would leave both sides asleep for good.
    #[test]
    fn mail_always_wakes_its_loop() {
        fn volley(mut reactor: Reactor<u32>, other: Mailbox<u32>) {
            let mut mail = Vec::new();
            for round in 0..20_000 {
                other.send(round);
                while mail.is_empty() {
                    reactor.wait(None, &mut mail);
                }
                assert_eq!(mail.remove(0), round);
            }
        }
        let (left, right) = (Reactor::new().unwrap(), Reactor::new().unwrap());
        let (to_left, to_right) = (left.mailbox(), right.mailbox());
        let other = std::thread::spawn(move || volley(left, to_right));
        volley(right, to_left);
        other.join().unwrap();
    }
}
