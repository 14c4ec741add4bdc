//! With TLS, clients shake hands here, on a thread of their own. A handshake costs a signature, and
//! anyone may ask for one; neither a stranger nor a crowd that reconnects is to hold up those inside.
//!
//! Nor is one address to hold up the others. The kernel's queue is in the order of arrival, so callers are taken from it
//! faster than they can be served, and addresses take turns here. When half of the TLS acceptor waits for a turn, an address
//! with a long line loses its newest caller. If none has, the rest of the crowd is left in the kernel's queue.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use shoal_base::{Moment, Strangers, earliest};
use shoal_node::line_of;

use crate::certificates::Certificates;
use crate::events::{Mailbox, Reactor, Source};
use crate::health_check::HealthCheck;
use crate::log_throttle::LogThrottle;
use crate::net::{Listener, Port, Stream};
use crate::open_files::HANDED_OVER;
use crate::{clock, process};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// While the data thread has yet to take those that were handed to it.
const LOOK_AGAIN: Duration = Duration::from_millis(1);
/// For how long hands are shaken before more callers are taken in.
const TURN: Duration = Duration::from_millis(2);
const LONG_LINE: u64 = 64;

/// Goes with a client to the data thread. Until it is dropped, the client's socket counts against the TLS acceptor.
pub type Permit = Arc<()>;

struct Caller {
    stream: Stream,
    from: SocketAddr,
    expires: Moment,
    is_in_line: bool,
}

/// The callers that have something to say. In each round, one of each [line](line_of) is heard.
#[derive(Default)]
struct Lines {
    /// The round, the caller and its line.
    order: BTreeSet<(u64, u64, u64)>,
    round: u64,
    /// Of each line in which somebody stands.
    last_rounds: BTreeMap<u64, u64>,
}

impl Lines {
    fn push(&mut self, id: u64, line: u64) {
        let last_round = self.last_rounds.entry(line).or_insert(self.round);
        *last_round += 1;
        self.order.insert((*last_round, id, line));
    }

    fn pop(&mut self) -> Option<u64> {
        let (round, id, line) = self.order.pop_first()?;
        if self.last_rounds[&line] == round {
            self.last_rounds.remove(&line);
        }
        self.round = round;
        Some(id)
    }

    /// The last of the longest line, if that is long.
    fn shed(&mut self) -> Option<u64> {
        let &(round, id, line) = self.order.last().filter(|(round, ..)| *round > self.round + LONG_LINE)?;
        self.order.pop_last();
        self.last_rounds.insert(line, round - 1);
        Some(id)
    }
}

pub struct TlsAcceptor {
    reactor: Reactor<HealthCheck>,
    listener: Listener,
    certificates: Certificates,
    /// Oldest first.
    waiting: BTreeMap<u64, Caller>,
    /// The same callers.
    strangers: Strangers<u64>,
    /// The addresses at which clients have since proved who they are.
    proofs: Receiver<IpAddr>,
    max_waiting: usize,
    permits: Permit,
    lines: Lines,
    last_id: u64,
    failure: LogThrottle,
}

impl TlsAcceptor {
    pub fn listen(port: Port, certificates: Certificates, proofs: Receiver<IpAddr>) -> io::Result<Self> {
        let reactor = Reactor::new()?;
        let listener = port.listen(reactor.registry())?;
        let (waiting, strangers, permits, lines, last_id, failure) = Default::default();
        let max_waiting = process::raise_open_file_limit().handshakes();
        Ok(Self {
            reactor,
            listener,
            certificates,
            waiting,
            strangers,
            proofs,
            max_waiting,
            permits,
            lines,
            last_id,
            failure,
        })
    }

    pub fn mailbox(&self) -> Mailbox<HealthCheck> {
        self.reactor.mailbox()
    }

    pub fn run(mut self, mut let_in: impl FnMut(Stream, SocketAddr, Permit)) {
        loop {
            if !self.may_hand_over() {
                std::thread::sleep(LOOK_AGAIN);
            }
            let oldest = self.waiting.values().next().map(|caller| caller.expires);
            let unheard = (!self.lines.order.is_empty()).then_some(Moment::START);
            let mut health_checks = Vec::new();
            self.reactor.wait(earliest([oldest, unheard, self.listener.deadline()]), &mut health_checks);
            self.proofs.try_iter().for_each(|from| self.strangers.note_proof(from));
            self.note_events();
            self.shake_hands(&mut let_in);
            while self.is_crowded()
                && let Some(id) = self.lines.shed()
            {
                self.dismiss(id);
            }
            let now = clock::moment();
            if !self.is_crowded() {
                for (stream, from) in self.listener.accept(now) {
                    _ = self.admit(Caller {
                        stream,
                        from,
                        expires: now + HANDSHAKE_TIMEOUT,
                        is_in_line: false,
                    });
                }
            }
            while let Some(id) = self.overstayer(now) {
                self.dismiss(id);
            }
        }
    }

    fn overstayer(&self, now: Moment) -> Option<u64> {
        let (&oldest, caller) = self.waiting.first_key_value()?;
        match caller.expires <= now {
            true => Some(oldest),
            false => self.strangers.next_to_go().filter(|_| self.waiting.len() > self.max_waiting),
        }
    }

    fn dismiss(&mut self, id: u64) -> Option<Caller> {
        self.strangers.remove(id);
        self.waiting.remove(&id)
    }

    fn may_hand_over(&self) -> bool {
        Arc::strong_count(&self.permits) <= HANDED_OVER
    }

    fn is_crowded(&self) -> bool {
        self.lines.order.len() > self.max_waiting / 2
    }

    fn admit(&mut self, mut caller: Caller) -> io::Result<()> {
        self.last_id += 1;
        caller.stream.tune()?;
        caller.stream.register(self.reactor.registry(), Source::Handshake.token(self.last_id))?;
        caller.stream.start_tls(self.certificates.accept_client());
        self.strangers.insert(self.last_id, caller.from.ip());
        self.waiting.insert(self.last_id, caller);
        Ok(())
    }

    fn note_events(&mut self) {
        for (source, id, event) in self.reactor.events() {
            if source == Source::Listener {
                self.listener.note();
            } else if let Some(caller) = self.waiting.get_mut(&id) {
                caller.stream.note(event);
                if !mem::replace(&mut caller.is_in_line, true) {
                    self.lines.push(id, line_of(caller.from.ip(), 0));
                }
            }
        }
    }

    fn shake_hands(&mut self, let_in: &mut impl FnMut(Stream, SocketAddr, Permit)) {
        let until = clock::moment() + TURN;
        while clock::moment() < until
            && self.may_hand_over()
            && let Some(id) = self.lines.pop()
        {
            let Some(caller) = self.waiting.get_mut(&id) else { continue };
            caller.is_in_line = false;
            let outcome = caller.stream.shake_hands();
            if matches!(outcome, Ok(false)) {
                continue;
            }
            let Caller { mut stream, from, .. } = self.dismiss(id).expect("it was waiting");
            match outcome {
                Ok(_) if stream.deregister(self.reactor.registry()).is_ok() => {
                    let_in(stream, from, self.permits.clone());
                }
                Err(why) if why.kind() == ErrorKind::InvalidData && self.failure.is_due() => {
                    tracing::warn!("client {from} failed the TLS handshake: {why}");
                }
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter::from_fn;

    use super::*;

    #[test]
    fn a_flood_from_one_address_neither_delays_another_nor_pushes_it_out() {
        let mut lines = Lines::default();
        (0..1000).for_each(|id| lines.push(id, 7));
        assert_eq!([lines.pop(), lines.pop()], [Some(0), Some(1)]);
        lines.push(1000, 8);
        assert!(from_fn(|| lines.shed()).eq((2 + LONG_LINE..1000).rev()));
        assert_eq!([lines.pop(), lines.pop()], [Some(2), Some(1000)]);
    }

    #[test]
    fn a_crowd_from_many_addresses_loses_nobody() {
        let mut lines = Lines::default();
        (0..4000).for_each(|id| lines.push(id, id % 100));
        assert_eq!(lines.shed(), None);
        assert!(from_fn(|| lines.pop()).eq(0..4000));
        assert!(lines.last_rounds.is_empty());
    }
}
