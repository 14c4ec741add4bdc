//! Asks about the transactions that stay open in the logs that we lead, and aborts those that no marker will ever end.

use std::collections::BTreeMap;
use std::time::Duration;

use shoal_base::{About, LeaderEpoch, Moment, Now, Offset, PartitionId, ProducerEpoch, Ruling, mark};
use shoal_metadata::Topic;
use shoal_replication::{Leading, Replicas};

use super::{ask, markers};

/// A transaction is asked about at each review but the first that finds it.
const BETWEEN_REVIEWS: Duration = Duration::from_secs(2);

pub(super) struct Overdue {
    /// The logs that may have open transactions, with their ends at the last review.
    watched: BTreeMap<PartitionId, Offset>,
    due: Option<Moment>,
    /// Those of the last review, by their serials.
    questions: BTreeMap<u64, Question>,
    serial: u64,
}

/// The answer holds only while all of this does. A later batch may be of a transaction that the coordinator does know.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Question {
    id: PartitionId,
    leader_epoch: LeaderEpoch,
    producer: ProducerEpoch,
    first: Offset,
    last_end: Option<Offset>,
}

impl Question {
    fn about(id: PartitionId, producer: i64, leading: &Leading<'_>) -> Option<Self> {
        let open = leading.log.transactions().open().get(&producer)?;
        Some(Self {
            id,
            leader_epoch: leading.epoch,
            producer: ProducerEpoch { id: producer, epoch: open.epoch },
            first: open.first,
            last_end: leading.log.end_of_producer(producer),
        })
    }

    fn abort(self, now: Now, replicas: &mut Replicas) {
        let Self { id, producer, first, .. } = self;
        let Ok(leading) = replicas.leading(id) else { return };
        let number = leading.log.transactions().last_number(producer.id);
        if Self::about(id, producer.id, &leading) == Some(self)
            && markers::abort(now, id, producer, number, replicas).is_ok()
        {
            tracing::warn!(
                "aborting the transaction of producer {} at offset {first} of {id}: no coordinator knows of it",
                producer.id
            );
        }
    }
}

impl Overdue {
    pub fn new(serial: u64) -> Self {
        Self { watched: BTreeMap::new(), due: None, questions: BTreeMap::new(), serial }
    }

    pub fn deadline(&self) -> Option<Moment> {
        self.due
    }

    pub fn watch(&mut self, now: Moment, id: PartitionId) {
        self.watched.entry(id).or_default();
        self.due.get_or_insert(now + BETWEEN_REVIEWS);
    }

    /// What is open in this watched log is asked about at the next review, though that be the first to find it.
    pub fn hasten(&mut self, id: PartitionId) {
        self.watched.entry(id).and_modify(|end_then| *end_then = Offset::MAX);
    }

    pub fn poll(&mut self, now: Now, replicas: &mut Replicas) {
        if self.due.is_none_or(|due| now.at < due) {
            return;
        }
        let mut overdue = Vec::new();
        self.watched.retain(|&id, end_then| {
            let Some(log) = replicas.log(id).filter(|log| !log.transactions().open().is_empty()) else {
                return false;
            };
            // Their coordinator is the source's. A promotion is an election, after which they are watched again.
            if replicas.image().topic(id.topic).is_some_and(Topic::is_mirrored) {
                return false;
            }
            // A leader that is cut off goes on later, and is not elected again.
            let Ok(leading) = replicas.leading(id) else { return replicas.is_cut_off() };
            let old = log.transactions().open().iter().filter(|(_, open)| open.first < *end_then);
            overdue.extend(old.filter_map(|(&producer, _)| Question::about(id, producer, &leading)));
            *end_then = log.end();
            true
        });
        self.due = (!self.watched.is_empty()).then_some(now.at + BETWEEN_REVIEWS);
        self.questions.clear();
        for question in overdue {
            mark!("api: a leader asks about an overdue transaction");
            // A copied transaction's coordinator is the source's, and ours would take it for one that it has lost.
            let log = replicas.log(question.id).expect("it is led");
            if question.first < markers::copied_until(replicas.image(), question.id, log) {
                question.abort(now, replicas);
                continue;
            }
            self.serial += 1;
            self.questions.insert(self.serial, question);
            let key = (question.id, question.producer);
            ask(now, self.serial, key, About::Overdue, replicas);
            if replicas.leading(question.id).is_ok_and(|it| question.first < it.obstructed_until) {
                ask(now, self.serial, key, About::obstructs(replicas.image().version), replicas);
            }
            // Whoever permitted a transaction of this cluster knew of that topic, and we were elected no earlier.
            if replicas.image().topic_named(Topic::OF_TRANSACTIONS).is_none() {
                question.abort(now, replicas);
            }
        }
    }

    pub fn handle_answer(&mut self, now: Now, serial: u64, ruling: &Ruling, replicas: &mut Replicas) {
        if let (Some(question), Ruling::NotOpen) = (self.questions.remove(&serial), ruling) {
            question.abort(now, replicas);
        }
    }
}
