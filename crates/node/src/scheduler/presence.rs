//! Whether a client that asks for a change is still there.
//!
//! A client that gives up closes its connection, and may then ask for the opposite elsewhere. The close can be lost or
//! late, so a connection that looks open proves little. Two kinds of request may be older than they look:
//!
//! - One that lay behind others. It waits until the client's kernel has acknowledged their answers, which it does not do
//!   for those that reach a closed socket.
//! - One that ends a silence, and may have spent that in the network. It waits a moment, since a close would follow it
//!   closely.
//!
//! Nothing is refused for this. If the change needs an echo, the wait is part of that for the echo, and is judged as such.

use std::time::Duration;

use shoal_base::Moment;

use super::Socket;

/// A kernel may put off an acknowledgement for 40 ms, so a long row of requests does not wait for each.
const PROOF_LASTS: Duration = Duration::from_millis(500);
/// A later acknowledgement may be a repeat, which a closed socket gives too, for what it took while it was open.
const LONGEST_ROUND_TRIP: Duration = Duration::from_secs(1);
const LONG_SILENCE: Duration = Duration::from_secs(1);
/// TCP sends a lost close again once the request before it is acknowledged, which takes a round trip and those 40 ms.
const WAIT_FOR_CLOSE: Duration = Duration::from_millis(200);

pub struct Presence {
    /// When it was last answered, or else opened.
    answered_at: Moment,
    /// Its client's socket was still open after this, or at most [`LONGEST_ROUND_TRIP`] before.
    proven_at: Moment,
    /// When an acknowledgement was last seen to be missing. It cannot have come before, however late we look again.
    missed_at: Moment,
    /// A close that was sent during the last long silence has come by then.
    close_due: Moment,
}

impl Presence {
    pub fn new(now: Moment) -> Self {
        Self { answered_at: now, proven_at: now, missed_at: now, close_due: now }
    }

    pub fn note_request(&mut self, now: Moment) {
        if now - self.answered_at >= LONG_SILENCE {
            self.close_due = now + WAIT_FOR_CLOSE;
        }
    }

    pub fn note_answer(&mut self, now: Moment) {
        self.answered_at = now;
    }

    pub fn is_in_doubt(&mut self, now: Moment, socket: &impl Socket) -> bool {
        if now - self.proven_at >= PROOF_LASTS {
            if !socket.is_acknowledged() {
                self.missed_at = now;
                return true;
            }
            self.proven_at = self.missed_at.clamp(self.answered_at, self.answered_at + LONGEST_ROUND_TRIP);
        }
        now < self.close_due
    }
}
