//! Knows the retry of a send whose records an idempotent KafkaJS has dealt out anew.
//!
//! Its partitioner takes turns with records that have no key, and runs again for each retry. A partition that had none of the send would
//! store its part as new. But a gateway sees the whole send both times, with the same records at the heads of its batches.
//! It refuses the retry until the turns have come round, which makes it a true one. If they do not soon, the send fails.

use std::time::Duration;

use shoal_base::{Moment, Recent};
use shoal_kafka_codec::ErrorCode;

use crate::ConnectionId;

/// Of a request's sending: its time-out, and the longest pause before a retry.
const RETRIED_WITHIN: Duration = Duration::from_mins(1);
/// KafkaJS retries five times.
const MOST_REFUSALS: u8 = 3;
const MOST_PRODUCERS: usize = 1 << 14;

/// Checksums of one request.
#[derive(Clone, Copy)]
pub(crate) struct Dealing {
    /// Of its batches' first records, in any order.
    pub records: u64,
    /// Of the same, each with its partition.
    pub places: u64,
}

#[derive(Clone, Copy)]
struct Sender {
    connection: ConnectionId,
    last: Option<(Dealing, Moment)>,
    /// The last request of its previous connection, whose answer may be lost, and how often its retry was refused.
    unanswered: Option<(Dealing, Moment, u8)>,
}

/// By producer id.
#[derive(Default)]
pub(crate) struct Dealings(Recent<i64, Sender, MOST_PRODUCERS>);

impl Dealings {
    /// Takes a request with records that have no key, and gives the error with which all of it is to be refused.
    pub fn refusal(
        &mut self,
        now: Moment,
        producer: i64,
        connection: ConnectionId,
        dealing: Dealing,
    ) -> Option<ErrorCode> {
        let mut sender =
            self.0.get(&producer).copied().unwrap_or(Sender { connection, last: None, unanswered: None });
        if std::mem::replace(&mut sender.connection, connection) != connection
            && let Some((last, _)) = sender.last.take().filter(|&(_, at)| now < at + RETRIED_WITHIN)
        {
            sender.unanswered = Some((last, now, 0));
        }
        let retried = sender
            .unanswered
            .take_if(|(it, at, _)| it.records == dealing.records || *at + RETRIED_WITHIN <= now);
        let refusal =
            match retried.filter(|(it, at, _)| it.places != dealing.places && now < *at + RETRIED_WITHIN) {
                Some((_, _, MOST_REFUSALS)) => Some(ErrorCode::UnknownServerError),
                Some((first, at, refusals)) => {
                    sender.unanswered = Some((first, at, refusals + 1));
                    Some(ErrorCode::NotEnoughReplicas)
                }
                None => None,
            };
        sender.last = refusal.is_none().then_some((dealing, now));
        self.0.insert(producer, sender);
        refusal
    }
}
