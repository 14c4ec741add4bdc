//! The timestamps of a produced batch: the broker's own for LogAppendTime, and otherwise Kafka's limits on the
//! client's, `message.timestamp.before.max.ms` and `message.timestamp.after.max.ms`.

use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_base::{NewBatch, Now, Timekeeper};
use shoal_kafka_codec::ErrorCode;
use shoal_metadata::TopicConfig;

use crate::failure::Failure;

/// Stamps the batch, or checks the `timestamps` that it has.
pub fn settle(
    batch: &mut NewBatch,
    timestamps: RangeInclusive<i64>,
    config: &TopicConfig,
    timekeeper: &Timekeeper,
    now: Now,
) -> Result<(), Failure> {
    let objection = match config.log_append_time {
        true => None,
        false => objection(with_base(timestamps, batch), config, timekeeper.possible_ms(now)),
    };
    // A machine that has just booted is the likeliest to have a wrong clock, and the others' word is on its way.
    if timekeeper.is_pending() && (config.log_append_time || objection.is_some()) {
        return Err(Failure::new(ErrorCode::NotEnoughReplicas, "The broker has yet to check its clock."));
    }
    if config.log_append_time {
        batch.set_log_append_time(timekeeper.timestamp(now));
    }
    objection.map_or(Ok(()), |message| Err(Failure::new(ErrorCode::InvalidTimestamp, message)))
}

/// The header's base timestamp need not be any record's. But a log takes it for the latest that an evicted producer
/// can retry, and refuses earlier batches that may be retries. So it may be no further ahead than a record's.
fn with_base(timestamps: RangeInclusive<i64>, batch: &NewBatch) -> RangeInclusive<i64> {
    let (earliest, latest) = timestamps.into_inner();
    earliest..=latest.max(batch.header().base_timestamp())
}

/// A batch is refused only if it is out of bounds by every date that is `possible`, so that one wrong clock,
/// even our own, refuses no good timestamp.
fn objection(
    timestamps: RangeInclusive<i64>,
    config: &TopicConfig,
    possible: RangeInclusive<i64>,
) -> Option<String> {
    let exceeds = |by_ms: i64, limit: Duration| u128::try_from(by_ms).is_ok_and(|ms| ms > limit.as_millis());
    let (earliest, latest) = timestamps.into_inner();
    let (behind_ms, ahead_ms) =
        (possible.start().saturating_sub(earliest), latest.saturating_sub(*possible.end()));
    if exceeds(behind_ms, config.timestamp_lag) {
        Some(format!(
            "Timestamp {earliest} is {behind_ms} ms in the past; see message.timestamp.before.max.ms."
        ))
    } else if exceeds(ahead_ms, config.retention.timestamp_lead) {
        Some(format!(
            "Timestamp {latest} is {ahead_ms} ms in the future; see message.timestamp.after.max.ms."
        ))
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `journal/bugs/first-write-is-judged-by-an-unchecked-clock.md`
    #[test]
    fn a_broker_that_has_no_date_yet_refuses_no_timestamp_for_good() {
        let (config, five_days_ms) = (TopicConfig::default(), 5 * 86_400_000);
        let ahead = five_days_ms..=five_days_ms;
        let settled = settle(&mut NewBatch::empty(), ahead, &config, &Timekeeper::default(), Now::default());
        assert_eq!(settled.unwrap_err().code, ErrorCode::NotEnoughReplicas);
    }
}
