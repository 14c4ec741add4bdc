//! The check of one partition: what producers were told, and what a reader saw, against the log as it ended.
//!
//! A write that failed, or was never answered, may be in the log or not. Everything else has one right outcome.

mod reading;
#[cfg(test)]
mod tests;
mod violations;

use rustc_hash::FxHashSet;
use shoal_base::Offset;

pub use self::reading::Reading;
pub use self::violations::{Finding, Violation, Violations};
use crate::record::RecordId;

/// What a partition's producers sent, and what they were told.
pub struct Ledger {
    /// How many records each producer has sent.
    sent: Vec<u32>,
    acknowledged: Vec<Acknowledgement>,
}

struct Acknowledgement {
    offset: Offset,
    first: RecordId,
    count: u32,
}

impl Ledger {
    pub fn new(producers: u32) -> Self {
        Self { sent: vec![0; producers as usize], acknowledged: Vec::new() }
    }

    pub fn sent(&mut self, first: RecordId, count: u32) {
        let sent = &mut self.sent[first.producer as usize];
        *sent = (*sent).max(first.number + count);
    }

    pub fn records_sent(&self) -> u64 {
        self.sent.iter().copied().map(u64::from).sum()
    }

    pub fn acknowledged(&mut self, offset: Offset, first: RecordId, count: u32) {
        self.acknowledged.push(Acknowledgement { offset, first, count });
    }

    /// `tail` was read while the load ran, and `log` after it.
    pub fn check(&self, tail: &Reading, log: &Reading) -> Violations {
        self.check_up_to(Offset::MAX, tail, log)
    }

    /// For a `log` that could not be read to its end. That is a finding, but does not show that the rest is lost.
    pub fn check_start(&self, tail: &Reading, log: &Reading) -> Violations {
        let mut found = self.check_up_to(log.end() - 1, tail, log);
        found.add(Violation::Unreadable, || format!("it was read only as far as offset {}", log.end()));
        found
    }

    fn check_up_to(&self, last: Offset, tail: &Reading, log: &Reading) -> Violations {
        let mut found = Violations::default();
        self.check_acknowledgements(last, log, &mut found);
        self.check_order(log, &mut found);
        tail.check_against(last, log, &mut found);
        log.check(&mut found);
        found
    }

    fn check_acknowledgements(&self, last: Offset, log: &Reading, found: &mut Violations) {
        let mut promised: Vec<_> = self.acknowledged.iter().flat_map(Acknowledgement::records).collect();
        promised.sort_unstable_by_key(|&(offset, id)| (offset, id.producer, id.number));
        // A retry may be acknowledged as well as its original.
        promised.dedup();
        for pair in promised.windows(2) {
            if let &[(offset, one), (same, other)] = pair
                && offset == same
            {
                found.add(Violation::AcknowledgedTwice, || {
                    format!("offset {offset} went to {one} and {other}")
                });
            }
        }
        for (offset, id) in
            promised.into_iter().filter(|&(offset, id)| offset <= last && log.at(offset) != Some(id))
        {
            let now = describe(log.at(offset));
            found.add(Violation::Lost, || format!("offset {offset} was promised to {id}, and holds {now}"));
        }
    }

    fn check_order(&self, log: &Reading, found: &mut Violations) {
        let mut expected = vec![0; self.sent.len()];
        let mut skipped = FxHashSet::default();
        for (offset, id) in log.records().filter(|&(_, id)| id != RecordId::CORRUPT) {
            let place = || format!("offset {offset} holds {id}");
            if self.sent.get(id.producer as usize).is_none_or(|&sent| id.number >= sent) {
                found.add(Violation::NeverSent, place);
                continue;
            }
            let expected = &mut expected[id.producer as usize];
            if id.number >= *expected {
                skipped.extend((*expected..id.number).map(|number| RecordId { number, ..id }));
                *expected = id.number + 1;
            } else if skipped.remove(&id) {
                found.add(Violation::Reordered, place);
            } else {
                found.add(Violation::Duplicate, place);
            }
        }
    }
}

impl Acknowledgement {
    fn records(&self) -> impl Iterator<Item = (Offset, RecordId)> {
        (0..self.count).map(|nth| (self.offset.saturating_add(nth.into()), self.first.plus(nth)))
    }
}

fn describe(record: Option<RecordId>) -> String {
    record.map_or_else(|| "nothing".to_owned(), |id| id.to_string())
}
