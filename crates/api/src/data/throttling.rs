//! Holds a producer to its quota. It is never refused: an error would spend its retries, and reorder its writes.
//!
//! Each answer says how long the producer should pause, and Java's does. Librdkafka sends on regardless, so the
//! connection is also not read for a while. That pause is a small part of the request's own time-out, since other
//! requests wait behind it. If such pauses cannot keep the debt below half that time-out, the scheduler holds each
//! write back until its turn. A write that wants no answer cannot be told to pause, so it waits until all is paid.

use std::time::Duration;

use shoal_base::{Moment, mark};
use shoal_metadata::QuotaKey;

use crate::connections::Connections;
use crate::quotas::Throttle;
use crate::{ConnectionId, Request};

/// A time-out is this many pauses long. A producer has five requests in flight, and each may cause one.
const PAUSES_A_TIMEOUT: u32 = 8;
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);
/// The client chooses its time-out, and must not be able to choose how far over its quota it may go.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(30);

/// The quota that holds for one produce request.
pub(crate) struct ProduceQuota {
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
        // A tunnel's writes have been charged at its gateway.
        let throttle = connections
            .throttle(connection, QuotaKey::ProducerByteRate)
            .filter(|_| !connection.is_tunnel())?;
        let timeout = timeout.map(|timeout| timeout.clamp(SHORTEST_TIMEOUT, LONGEST_TIMEOUT));
        Some(Self { connection, throttle, timeout })
    }

    /// See [`crate::Api::delay`].
    pub fn delay(
        now: Moment,
        connections: &mut Connections,
        connection: ConnectionId,
        write: &Request,
    ) -> Duration {
        Self::hold(now, connections, connection, &write.client_id, write.write_timeout, write.frame_bytes())
    }

    /// See [`crate::Api::delay_of_unread`].
    pub fn delay_of_unread(
        now: Moment,
        connections: &mut Connections,
        connection: ConnectionId,
        head: &[u8],
        bytes: usize,
    ) -> Duration {
        Request::head_of_write(head).map_or(Duration::ZERO, |(client_id, timeout)| {
            Self::hold(now, connections, connection, client_id, timeout, bytes)
        })
    }

    fn hold(
        now: Moment,
        connections: &mut Connections,
        connection: ConnectionId,
        client_id: &[u8],
        timeout: Option<Duration>,
        bytes: usize,
    ) -> Duration {
        if connections.throttles.are_none() {
            return Duration::ZERO;
        }
        connections.look_up_quotas(connection, client_id);
        Self::find(connections, connection, timeout).map_or(Duration::ZERO, |quota| {
            let credit = quota.timeout.unwrap_or_default() / 2;
            connections.throttles.hold(now, &quota.throttle, connection, bytes, credit)
        })
    }

    /// Returns the time until which the client is asked to send nothing. `bytes` is `None` if nothing was stored. That
    /// is free, or anybody could spend a client id's quota with writes that it has no right to make.
    pub fn charge(&self, now: Moment, connections: &mut Connections, bytes: Option<usize>) -> Moment {
        connections.throttles.release(self.connection);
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
