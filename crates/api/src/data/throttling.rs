//! Holds a producer to its quota without making it time out.
//!
//! Each answer says how long the producer should pause, and Java's does. Librdkafka sends on regardless, so the
//! connection is also not read for a while. That pause is a small part of the request's own time-out, since other
//! requests wait behind it. If such pauses cannot keep the debt down, writes are refused with an error that clients
//! retry, which is quick and so empties the socket.
//!
//! A write that wants no answer can be neither told nor refused. The scheduler holds it back until the debt is paid.

use std::time::Duration;

use shoal_base::{Moment, mark};
use shoal_metadata::QuotaKey;

use crate::ConnectionId;
use crate::connections::Connections;
use crate::failure::Failure;
use crate::quotas::Throttle;

/// A time-out is this many pauses long. A producer has five requests in flight, and each may cause one.
const PAUSES_A_TIMEOUT: u32 = 8;
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);
/// The client chooses its time-out, and must not be able to choose how far over its quota it may go.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(30);
/// What was sent behind a refused request is refused too, so that it does not overtake it.
const REFUSAL_LASTS: Duration = Duration::from_millis(50);

/// The quota that holds for one produce request.
pub(super) struct ProduceQuota {
    connection: ConnectionId,
    throttle: Throttle,
    /// `None` if the client waits for no answer.
    timeout: Option<Duration>,
}

impl ProduceQuota {
    pub fn find(
        connections: &Connections,
        connection: ConnectionId,
        timeout: Option<Duration>,
    ) -> Option<Self> {
        let throttle = connections.throttle(connection, QuotaKey::ProducerByteRate)?;
        let timeout = timeout.map(|timeout| timeout.clamp(SHORTEST_TIMEOUT, LONGEST_TIMEOUT));
        Some(Self { connection, throttle, timeout })
    }

    pub fn refusal(&self, now: Moment, connections: &mut Connections) -> Option<Failure> {
        let is_far_over = connections.throttles.debt(now, &self.throttle) > self.timeout? / 2;
        let refused_until = connections.refused_until(self.connection)?;
        if is_far_over {
            *refused_until = now + REFUSAL_LASTS;
        }
        (now < *refused_until).then(|| {
            mark!("api: a write far over its quota is refused");
            connections.throttles.counts.refused += 1;
            Failure::overloaded("This client is far over its producer_byte_rate. Nothing was stored.")
        })
    }

    /// Returns the time until which the client is asked to send nothing. `bytes` is `None` if nothing was stored. That
    /// is free, or anybody could spend a client id's quota with writes that it has no right to make.
    pub fn charge(&self, now: Moment, connections: &mut Connections, bytes: Option<usize>) -> Moment {
        let Some(bytes) = bytes else { return now + connections.throttles.debt(now, &self.throttle) };
        let debt = connections.throttles.charge(now, &self.throttle, bytes);
        if let Some(timeout) = self.timeout.filter(|_| !debt.is_zero()) {
            mark!("api: a producer is paused for its quota");
            connections.mute(self.connection, now + debt.min(timeout / PAUSES_A_TIMEOUT));
        }
        now + debt
    }

    pub fn refund(&self, connections: &mut Connections, bytes: usize) {
        connections.throttles.refund(&self.throttle, bytes);
    }
}
