//! The batches that may be sent again under another sequence, because their producer has wound back and written others.
//!
//! KafkaJS has one request in flight to a broker. So an answer that it has missed was for the last batch that some leader took.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use shoal_base::{Moment, Offset};
use shoal_storage::Original;

/// Enough for the stock retries, even if some time out.
const KEPT_FOR: Duration = Duration::from_mins(2);
/// A producer that writes again any later after a refusal may have timed out without reading it.
const READ_WITHIN: Duration = Duration::from_secs(10);
/// Of one partition.
const MOST: usize = 4096;

/// By producer and offset.
#[derive(Default)]
pub struct Overtaken(BTreeMap<(i64, Offset), Noted>);

struct Noted {
    /// `None` once its producer has been told of it. It is then not noted anew.
    awaited: Option<Original>,
    /// When, if it was the last of its producer's to be refused. That answer may have been lost too.
    refused: Option<Moment>,
    until: Moment,
}

impl Overtaken {
    pub fn note(&mut self, now: Moment, producer: i64, originals: impl Iterator<Item = Original>) {
        self.0.retain(|_, it| now < it.until);
        for it in originals.take(MOST - self.0.len()) {
            self.0.entry((producer, it.base_offset)).or_insert(Noted {
                awaited: Some(it),
                refused: None,
                until: now + KEPT_FOR,
            });
        }
    }

    pub fn of(&self, now: Moment, producer: i64) -> impl Iterator<Item = Original> {
        self.0.range(all_of(producer)).filter_map(move |(_, it)| it.awaited.filter(|_| now < it.until))
    }

    pub fn settle(&mut self, producer: i64, base_offset: Offset) {
        self.0.get_mut(&(producer, base_offset)).into_iter().for_each(|it| it.awaited = None);
    }

    pub fn note_refusal(&mut self, now: Moment, producer: i64, base_offset: Offset) {
        for (&(_, offset), it) in self.0.range_mut(all_of(producer)) {
            it.refused = (offset == base_offset).then_some(now);
        }
    }

    pub fn settle_last_refused(&mut self, now: Moment, producer: i64) {
        for (_, it) in self.0.range_mut(all_of(producer)) {
            it.awaited.take_if(|_| it.refused.is_some_and(|at| now - at < READ_WITHIN));
        }
    }
}

fn all_of(producer: i64) -> RangeInclusive<(i64, Offset)> {
    (producer, Offset::MIN)..=(producer, Offset::MAX)
}
