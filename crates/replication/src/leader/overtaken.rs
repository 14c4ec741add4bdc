//! The batches that may be sent again under another sequence, because their producer has wound back and written others.
//!
//! KafkaJS has one request in flight to a broker. So an answer that it has missed was for the last batch that some leader took.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{Moment, Offset};
use shoal_storage::Original;

/// Enough for the stock retries, even if some time out.
const KEPT_FOR: Duration = Duration::from_mins(2);
/// Of one partition.
const MOST: usize = 4096;

/// By producer and offset.
#[derive(Default)]
pub struct Overtaken(BTreeMap<(i64, Offset), Noted>);

struct Noted {
    /// `None` once it has come again. It is then not noted anew.
    awaited: Option<Original>,
    until: Moment,
}

impl Overtaken {
    pub fn note(&mut self, now: Moment, producer: i64, originals: impl Iterator<Item = Original>) {
        self.0.retain(|_, it| now < it.until);
        for it in originals.take(MOST - self.0.len()) {
            self.0
                .entry((producer, it.base_offset))
                .or_insert(Noted { awaited: Some(it), until: now + KEPT_FOR });
        }
    }

    pub fn of(&self, now: Moment, producer: i64) -> impl Iterator<Item = Original> {
        let its = self.0.range((producer, Offset::MIN)..=(producer, Offset::MAX));
        its.filter_map(move |(_, it)| it.awaited.filter(|_| now < it.until))
    }

    pub fn settle(&mut self, producer: i64, base_offset: Offset) {
        self.0.get_mut(&(producer, base_offset)).into_iter().for_each(|it| it.awaited = None);
    }
}
