//! Holds a producer to its quota without making it time out.
//!
//! Each answer says how long the producer should pause, and Java's does. Librdkafka sends on regardless, so the
//! connection is also not read for a while. That pause is a small part of the request's own time-out, since other
//! requests wait behind it. If such pauses cannot keep the debt down, writes are refused with an error that clients
//! retry, which is quick and so empties the socket.

use std::time::Duration;

use shoal_base::{Moment, mark};
use shoal_metadata::QuotaKey;
use shoal_wire::ErrorCode;

use crate::ConnectionId;
use crate::connections::Connections;
use crate::failure::Failure;

pub const OVER_QUOTA_MESSAGE: &str = "This client is far over its producer_byte_rate. Nothing was stored.";
/// A time-out is this many pauses long. A producer has five requests in flight, and each may cause one.
const PAUSES_A_TIMEOUT: u32 = 8;
const SHORTEST_TIMEOUT: Duration = Duration::from_millis(200);
/// What was sent behind a refused request is refused too, so that it does not overtake it.
const REFUSAL_LASTS: Duration = Duration::from_millis(50);

/// What the quota means for one produce request.
#[derive(Default)]
pub(super) struct Verdict {
    /// The client is asked to send nothing until then.
    pub throttled_until: Moment,
    pub refusal: Option<Failure>,
}

/// `timeout` is `None` if the client waits for no answer, and so can be paused for any time but never refused.
pub(super) fn judge(
    now: Moment,
    connections: &mut Connections,
    id: ConnectionId,
    bytes: usize,
    timeout: Option<Duration>,
) -> Verdict {
    let Some(throttle) = connections.throttle(id, QuotaKey::ProducerByteRate) else {
        return Verdict::default();
    };
    let timeout = timeout.map(|timeout| timeout.max(SHORTEST_TIMEOUT));
    let debt = connections.throttles.debt(now, &throttle);
    if let Some((timeout, refused_until)) = timeout.zip(connections.refused_until(id)) {
        if debt > timeout / 2 {
            *refused_until = now + REFUSAL_LASTS;
        }
        if now < *refused_until {
            mark!("api: a write far over its quota is refused");
            connections.throttles.counts.refused += 1;
            let refusal = Failure::new(ErrorCode::NotEnoughReplicas, OVER_QUOTA_MESSAGE);
            return Verdict { throttled_until: now + debt, refusal: Some(refusal) };
        }
    }
    let debt = connections.throttles.charge(now, &throttle, bytes);
    if !debt.is_zero() {
        mark!("api: a producer is paused for its quota");
        connections.mute(id, now + timeout.map_or(debt, |timeout| debt.min(timeout / PAUSES_A_TIMEOUT)));
    }
    Verdict { throttled_until: now + debt, refusal: None }
}
