//! The way to each broker for control messages, which are sent at best effort. A broker dials when it first has
//! something to say, and keeps the connection, so that it hears at once when the other one dies.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use shoal_base::{Moment, earliest};

/// While there is no connection, the oldest messages give way to newer ones.
const MAX_WAITING: usize = 256;
/// A message is worth fresh attempts to connect for this long. It waits for as long as those take.
const WORTH_DIALLING_FOR: Duration = Duration::from_secs(1);
/// A refusal is instant, so without a rest a persistent sender would spin.
const REST: Duration = Duration::from_millis(25);
const SWEEP_EVERY: Duration = Duration::from_secs(60);

enum Route<C> {
    Waiting { queue: VecDeque<(Moment, Bytes)>, is_resting: bool },
    Open { connection: C, used_since_sweep: bool },
}

/// `C` names a connection.
pub struct Routes<C> {
    routes: BTreeMap<SocketAddr, Route<C>>,
    /// The waiting routes that need a look, and from when; in that order.
    due: VecDeque<(Moment, SocketAddr)>,
    next_sweep: Moment,
}

impl<C> Default for Routes<C> {
    fn default() -> Self {
        Self { routes: BTreeMap::new(), due: VecDeque::new(), next_sweep: Moment::START }
    }
}

impl<C: Copy> Routes<C> {
    /// A message is dropped if this much already waits for the same broker.
    pub const MAX_BACKLOG_BYTES: usize = 32 << 20;

    /// Gives the message back if it can be sent at once.
    pub fn send(&mut self, now: Moment, to: SocketAddr, message: Bytes) -> Option<(C, Bytes)> {
        match self.routes.entry(to).or_insert(Route::Waiting { queue: VecDeque::new(), is_resting: false }) {
            Route::Open { connection, used_since_sweep } => {
                *used_since_sweep = true;
                Some((*connection, message))
            }
            Route::Waiting { queue, is_resting } => {
                // Its sender cannot know that the last one has yet to leave.
                queue.retain(|(_, waiting)| *waiting != message);
                let mut bytes: usize = queue.iter().map(|(_, waiting)| waiting.len()).sum();
                while queue.len() >= MAX_WAITING || bytes >= Self::MAX_BACKLOG_BYTES {
                    bytes -= queue.pop_front().map_or(0, |(_, oldest)| oldest.len());
                }
                queue.push_back((now, message));
                if !*is_resting {
                    self.due.push_front((Moment::START, to));
                }
                None
            }
        }
    }

    pub fn connection(&self, to: SocketAddr) -> Option<C> {
        let &Route::Open { connection, .. } = self.routes.get(&to)? else { return None };
        Some(connection)
    }

    /// An address for [`Dials::want`](super::Dials::want), and until when.
    pub fn next_to_dial(&mut self, now: Moment) -> Option<(SocketAddr, Moment)> {
        while let Some((_, address)) = self.due.pop_front_if(|(from, _)| *from <= now) {
            let Some(Route::Waiting { queue, is_resting }) = self.routes.get_mut(&address) else { continue };
            *is_resting = false;
            match queue.back() {
                Some(&(sent, _)) => return Some((address, sent + WORTH_DIALLING_FOR)),
                None => _ = self.routes.remove(&address),
            }
        }
        None
    }

    /// Returns the messages to send. `began` is when the attempt that has succeeded did.
    pub fn handle_opened(&mut self, to: SocketAddr, connection: C, began: Moment) -> Vec<Bytes> {
        let before = self.routes.insert(to, Route::Open { connection, used_since_sweep: true });
        let Some(Route::Waiting { queue, .. }) = before else { return Vec::new() };
        queue.into_iter().filter(|&(sent, _)| began - sent <= WORTH_DIALLING_FOR).map(|(_, it)| it).collect()
    }

    /// Nothing has answered the dial.
    pub fn handle_silence(&mut self, now: Moment, to: SocketAddr) {
        if let Some(Route::Waiting { queue, .. }) = self.routes.get_mut(&to) {
            queue.retain(|&(sent, _)| now - sent < WORTH_DIALLING_FOR);
            self.due.push_front((Moment::START, to));
        }
    }

    /// The connection has ended, or the dial was refused.
    pub fn handle_broken(&mut self, now: Moment, to: SocketAddr) {
        self.routes.insert(to, Route::Waiting { queue: VecDeque::new(), is_resting: true });
        self.due.push_back((now + REST, to));
    }

    /// The connections to close, since they have carried nothing for a minute or two.
    pub fn take_idle(&mut self, now: Moment) -> Vec<C> {
        let mut idle = Vec::new();
        if now >= self.next_sweep {
            self.next_sweep = now + SWEEP_EVERY;
            self.routes.retain(|_, route| {
                let Route::Open { connection, used_since_sweep } = route else { return true };
                idle.extend((!*used_since_sweep).then_some(*connection));
                std::mem::take(used_since_sweep)
            });
        }
        idle
    }

    pub fn has_waiting(&self) -> bool {
        self.routes.values().any(|route| matches!(route, Route::Waiting { queue, .. } if !queue.is_empty()))
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.due.front().map(|&(from, _)| from),
            (!self.routes.is_empty()).then_some(self.next_sweep),
        ])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_is_repeated_while_there_is_no_connection_leaves_once() {
        let (mut routes, to) = (Routes::default(), ([10, 0, 0, 1], 9093).into());
        for message in ["call", "pull", "call", "call"] {
            assert_eq!(routes.send(Moment::START, to, message.into()), None);
        }
        assert_eq!(routes.handle_opened(to, (), Moment::START), ["pull", "call"]);
    }
}
