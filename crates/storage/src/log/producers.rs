//! What each idempotent producer last wrote, so that a retry is recognised and a gap is refused.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use shoal_base::{BatchHeader, LeaderEpoch, Moment, Offset, Sequence};

/// As many batches as a Kafka producer may have in flight to one broker.
const REMEMBERED: usize = 5;
/// It may still await that many from each earlier leader, while it goes on writing to the next. Those are
/// kept for a few leaders, and not for a time: a batch's timestamp can come from any clock.
const MOST_AWAITED: usize = 4 * REMEMBERED;
/// A silent producer is forgotten after one to two of these. Kafka's default is one.
const LAP: Duration = Duration::from_secs(24 * 60 * 60);
/// Beyond this many in one log, the half that has been silent longest expires early.
const MOST_PRODUCERS: usize = 50_000;
/// Each start of a broker is a giver of producer ids, and a client can make up any number more.
const MOST_GIVERS: usize = 16_384;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SequenceCheck {
    Next,
    Duplicate { base_offset: Offset, end_offset: Offset, max_timestamp: i64 },
    OutOfOrder,
    StaleEpoch,
}

/// The producers whose state a log may have lost. Any other that it does not know has never written to it.
///
/// The upper half of a producer id names who gave it out and the lower half grows with time, so the
/// highest id lost from each giver says enough. Once the list is full, it covers all of any earlier giver.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Forgotten(BTreeMap<u32, u32>);

impl Forgotten {
    fn add(&mut self, producer: i64) {
        let highest = self.0.entry((producer >> 32) as u32).or_default();
        *highest = (producer as u32).max(*highest);
        if self.0.len() > MOST_GIVERS {
            self.0.pop_first();
        }
    }

    fn covers(&self, producer: i64) -> bool {
        let giver = (producer >> 32) as u32;
        match self.0.get(&giver) {
            Some(&highest) => producer as u32 <= highest,
            None => self.0.len() >= MOST_GIVERS && self.0.range(..giver).next().is_none(),
        }
    }
}

/// What a log that starts afresh cannot learn from the batches that it is yet to be sent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PastProducers {
    /// By producer, and each one's in order.
    sent: Vec<(i64, Sent)>,
    forgotten: Forgotten,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Sent {
    epoch: i16,
    first: i32,
    count: u32,
    leader_epoch: LeaderEpoch,
    base_offset: Offset,
    max_timestamp: i64,
}

impl Sent {
    fn end_offset(&self) -> Offset {
        self.base_offset.saturating_add(self.count.into())
    }

    fn next_sequence(&self) -> i32 {
        self.first.wrapping_add_unsigned(self.count) & i32::MAX
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Producer {
    /// Its uncommitted batches and five before them, so that no truncation leaves too few, and the last
    /// five of recent leader epochs. Never empty.
    sent: Vec<Sent>,
}

impl Producer {
    fn end_offset(&self) -> Offset {
        self.sent.last().map_or(0, Sent::end_offset)
    }

    /// Whether the batch is among the last five that its leader took.
    fn closes_an_epoch(&self, at: usize) -> bool {
        self.sent.get(at + REMEMBERED).is_none_or(|later| later.leader_epoch != self.sent[at].leader_epoch)
    }

    /// The batches that it may send again, newest first.
    fn awaited(&self) -> impl Iterator<Item = &Sent> {
        let closing = (0..self.sent.len()).rev().filter(|&at| self.closes_an_epoch(at));
        closing.take(MOST_AWAITED).map(|at| &self.sent[at])
    }

    /// Lets go of the batches that it can no longer send again.
    fn trim(&mut self, committed: Offset) {
        let mut settled = self.sent.partition_point(|sent| sent.end_offset() <= committed);
        let mut at = 0;
        while at + REMEMBERED < settled {
            let may_be_awaited = self.closes_an_epoch(at) && settled - at <= MOST_AWAITED;
            if may_be_awaited {
                at += 1;
            } else {
                self.sent.remove(at);
                settled -= 1;
            }
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Producers {
    /// Shared with a checkpoint while that is encoded, which so takes none of the writers' time.
    known: Arc<FxHashMap<i64, Producer>>,
    forgotten: Forgotten,
    /// When the present lap ends, and the log's end when it began. A restart begins a new one.
    #[serde(skip)]
    lap: Option<(Moment, Offset)>,
}

impl Producers {
    pub fn starting_with(past: &PastProducers) -> Self {
        let mut known = FxHashMap::<_, Producer>::default();
        past.sent.iter().for_each(|&(id, sent)| known.entry(id).or_default().sent.push(sent));
        Self { known: Arc::new(known), forgotten: past.forgotten.clone(), lap: None }
    }

    pub fn check(&self, sequence: Sequence) -> SequenceCheck {
        let next_if = |in_order| if in_order { SequenceCheck::Next } else { SequenceCheck::OutOfOrder };
        let Some(producer) = self.known.get(&sequence.producer) else {
            return next_if(sequence.first == 0 || self.forgotten.covers(sequence.producer));
        };
        let newest = producer.sent.last().expect("a known producer has written");
        if sequence.epoch < newest.epoch {
            return SequenceCheck::StaleEpoch;
        }
        if sequence.epoch > newest.epoch {
            return next_if(sequence.first == 0);
        }
        if sequence.first == newest.next_sequence() {
            return SequenceCheck::Next;
        }
        let asked = (sequence.epoch, sequence.first, sequence.last.wrapping_add(1) & i32::MAX);
        let original =
            producer.awaited().find(|sent| (sent.epoch, sent.first, sent.next_sequence()) == asked);
        original.map_or(SequenceCheck::OutOfOrder, |original| SequenceCheck::Duplicate {
            base_offset: original.base_offset,
            end_offset: original.end_offset(),
            max_timestamp: original.max_timestamp,
        })
    }

    pub fn note(&mut self, header: BatchHeader<'_>, committed: Offset) {
        let Some(Sequence { producer, epoch, first, .. }) = header.sequence() else { return };
        let producer = Arc::make_mut(&mut self.known).entry(producer).or_default();
        producer.trim(committed);
        let sent = &mut producer.sent;
        if sent.len() <= MOST_AWAITED {
            sent.reserve_exact(1);
        }
        let (base_offset, max_timestamp) = (header.base_offset(), header.max_timestamp());
        let count = (header.end_offset() - base_offset) as u32;
        sent.push(Sent {
            epoch,
            first,
            count,
            leader_epoch: header.leader_epoch(),
            base_offset,
            max_timestamp,
        });
        if self.known.len() > MOST_PRODUCERS {
            let mut ends: Vec<_> = self.known.values().map(Producer::end_offset).collect();
            let median = *ends.select_nth_unstable(MOST_PRODUCERS / 2).1;
            self.forget(|producer| producer.end_offset() < median);
        }
    }

    pub fn truncate(&mut self, to: Offset) {
        self.lap = self.lap.map(|(ends, end_then)| (ends, end_then.min(to)));
        Arc::make_mut(&mut self.known).retain(|_, producer| {
            producer.sent.retain(|sent| sent.end_offset() <= to);
            !producer.sent.is_empty()
        });
    }

    /// Forgets those that have written nothing since a lap began, and begins the next. Returns when it ends.
    ///
    /// Laps go by the monotonic clock. If a jump of the wall clock could end one, a retry would be stored twice.
    pub fn expire(&mut self, now: Moment, log_end: Offset) -> Option<Moment> {
        if let Some((_, end_then)) = self.lap.take_if(|(ends, _)| *ends <= now) {
            self.forget(|producer| producer.end_offset() <= end_then);
        }
        (!self.known.is_empty()).then(|| self.lap.get_or_insert((now + LAP, log_end)).0)
    }

    fn forget(&mut self, goes: impl Fn(&Producer) -> bool) {
        let known = Arc::make_mut(&mut self.known);
        known.extract_if(|_, producer| goes(producer)).for_each(|(id, _)| self.forgotten.add(id));
        known.shrink_to_fit();
    }

    /// Their base offsets, in order.
    pub fn remembered_batches(&self) -> Vec<Offset> {
        let all = self.known.values().flat_map(|producer| &producer.sent);
        let mut offsets: Vec<_> = all.map(|sent| sent.base_offset).collect();
        offsets.sort_unstable();
        offsets
    }

    /// What a log would lack if it had only the batches from `start` on.
    pub fn before(&self, start: Offset) -> PastProducers {
        let all = self.known.iter().flat_map(|(&id, it)| it.sent.iter().map(move |&sent| (id, sent)));
        let sent = all.filter(|(_, sent)| sent.end_offset() <= start).collect();
        PastProducers { sent, forgotten: self.forgotten.clone() }
    }
}

#[cfg(test)]
mod tests {
    use shoal_base::NewBatch;

    use super::*;

    /// Of 20 batches that one leader took and 80 that the next did, each `apart_ms` after the last.
    fn recognised(apart_ms: i64) -> Vec<i32> {
        let sequence = |first| Sequence { producer: 1, epoch: 0, first, last: first };
        let mut producers = Producers::default();
        for n in 0..100 {
            let leader_epoch = LeaderEpoch(i32::from(n >= 20));
            let timestamp = i64::from(n) * apart_ms;
            let batch = NewBatch::wrap(b"", 1, timestamp, Some(sequence(n))).place(n.into(), leader_epoch);
            producers.note(batch.header(), n.into());
        }
        let is_known = |n: &i32| matches!(producers.check(sequence(*n)), SequenceCheck::Duplicate { .. });
        (0..100).filter(is_known).collect()
    }

    #[test]
    fn a_retry_is_recognised_after_any_number_of_writes_to_the_next_leader() {
        assert_eq!(recognised(0), [15, 16, 17, 18, 19, 95, 96, 97, 98, 99]);
    }

    #[test]
    fn made_up_producer_ids_take_bounded_room() {
        let sequence =
            |giver: i64, first| Sequence { producer: giver << 32 | 7, epoch: 0, first, last: first };
        let (mut producers, givers) = (Producers::default(), 1..3 * MOST_PRODUCERS as i64);
        for giver in givers.clone() {
            let batch = NewBatch::wrap(b"", 1, 0, Some(sequence(giver, 0))).place(giver, LeaderEpoch(0));
            producers.note(batch.header(), giver);
        }
        assert!(producers.forgotten.0.len() <= MOST_GIVERS);
        assert_eq!(producers.check(sequence(givers.end, 1)), SequenceCheck::OutOfOrder);
        assert!(givers.map(|giver| sequence(giver, 1)).all(|it| producers.check(it) == SequenceCheck::Next));
    }

    #[test]
    fn a_retry_is_recognised_whatever_the_timestamps_say() {
        assert_eq!(recognised(24 * 60 * 60 * 1000), recognised(0));
    }
}
