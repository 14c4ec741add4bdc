//! A knock is a bare TCP connect, answered by the other machine's kernel whatever its broker is
//! doing. It tells a stalled process (accepted) from a dead one (refused) and a dead machine (silence).

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use mio::Registry;
use rustc_hash::FxHashMap;
use shoal_base::{Moment, RoundTrip};
use shoal_node::{ControlInput, Knock};

use crate::events::Source;
use crate::net::Stream;

/// On a quick network. Just short of the kernel's first retry: whoever still wants to know knocks again.
const KNOCK_TIMEOUT: Duration = Duration::from_millis(900);
const MAX_UNANSWERED: usize = 2048;

struct Unanswered {
    stream: Stream,
    address: SocketAddr,
    expires: Moment,
}

#[derive(Default)]
pub struct Knocks {
    pub round_trip: RoundTrip,
    /// Oldest first.
    unanswered: BTreeMap<u64, Unanswered>,
    /// The last knock at each address, while it is among those.
    latest: FxHashMap<SocketAddr, u64>,
    last_id: u64,
}

impl Knocks {
    pub fn knock(
        &mut self,
        now: Moment,
        registry: &Registry,
        address: SocketAddr,
        inputs: &mut Vec<ControlInput>,
    ) {
        if self.unanswered.len() == MAX_UNANSWERED {
            self.end_oldest();
        }
        self.last_id += 1;
        let started = Stream::dial(address).and_then(|mut stream| {
            stream.reset_on_close();
            stream.register(registry, Source::Knock.token(self.last_id))?;
            Ok(Unanswered { stream, address, expires: now + KNOCK_TIMEOUT + self.round_trip.longest })
        });
        match started {
            Ok(knock) => {
                self.unanswered.insert(self.last_id, knock);
                self.latest.insert(address, self.last_id);
            }
            Err(error) => inputs.extend(answer(address, Err(error))),
        }
    }

    pub fn is_unanswered(&self, address: SocketAddr) -> bool {
        self.latest.contains_key(&address)
    }

    pub fn note(&mut self, id: u64, inputs: &mut Vec<ControlInput>) {
        if let Some(knock) = self.end(id) {
            inputs.extend(answer(knock.address, knock.stream.connected()));
        }
    }

    pub fn expire(&mut self, now: Moment) {
        while self.deadline().is_some_and(|expires| expires <= now) {
            self.end_oldest();
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.unanswered.values().next().map(|oldest| oldest.expires)
    }

    fn end_oldest(&mut self) {
        if let Some(&oldest) = self.unanswered.keys().next() {
            self.end(oldest);
        }
    }

    fn end(&mut self, id: u64) -> Option<Unanswered> {
        let knock = self.unanswered.remove(&id)?;
        if self.latest.get(&knock.address) == Some(&id) {
            self.latest.remove(&knock.address);
        }
        Some(knock)
    }
}

fn answer(address: SocketAddr, connected: io::Result<()>) -> Option<ControlInput> {
    let knock = match connected {
        Ok(()) => Knock::Accepted,
        Err(error) if error.kind() == ErrorKind::ConnectionRefused => Knock::Refused,
        // No route, or trouble of our own, says nothing about the process over there.
        Err(_) => return None,
    };
    Some(ControlInput::Knocked(address, knock))
}
