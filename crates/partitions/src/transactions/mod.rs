//! A partition's side of transactions: what its leader asks their coordinators, and what it does on their word.
//!
//! - `permits`: a transaction's first batch waits until the coordinator knows that a marker must follow it here.
//! - `writers`: no batch is taken over a connection that its producer has left.
//! - `doubted` and `owed`: nor is one confirmed that would vouch for an aborted or a refused one.
//! - `markers`: each is appended once, however often it comes.
//! - `queries`: a new coordinator is told what is open here.
//! - `overdue`: a transaction that stays open is asked about, so none holds up readers for good.
//! - `traces`: a coordinator that has lost decisions is told what the log has of them.

mod doubted;
mod markers;
mod overdue;
mod owed;
mod permits;
mod queries;
mod room;
mod traces;
mod writers;

use shoal_base::{
    About, BrokerId, Decider, Moment, Now, PartitionId, ProducerEpoch, Ruling, TransactionMessage, earliest,
};
use shoal_metadata::{Image, Topic};
use shoal_replication::Replicas;

use self::doubted::DoubtedRetries;
use self::markers::Markers;
use self::overdue::Overdue;
pub(crate) use self::owed::Owed;
use self::permits::Permits;
pub(crate) use self::queries::tell_last_marker;
use self::writers::Writers;
pub(crate) use self::writers::{Retry, abort_before};
use crate::writes::Writes;

pub(crate) struct Participant {
    pub permits: Permits,
    pub markers: Markers,
    pub writers: Writers,
    pub doubted: DoubtedRetries,
    pub searches: traces::Searches,
    overdue: Overdue,
}

impl Participant {
    pub fn new(decider: Decider, seed: u64) -> Self {
        // An answer to an earlier run's question must not pass for one to ours, and no two deciders use the same serial.
        let first_serial = (seed >> 2) + ((decider.index() as u64) << 48);
        Self {
            permits: Permits::new(decider, first_serial),
            markers: Markers::default(),
            writers: Writers::default(),
            doubted: DoubtedRetries::default(),
            searches: traces::Searches::default(),
            overdue: Overdue::new(first_serial | 1 << 63),
        }
    }

    pub fn deadline(&self) -> Option<Moment> {
        earliest([
            self.permits.deadline(),
            self.doubted.deadline(),
            self.overdue.deadline(),
            self.searches.deadline(),
        ])
    }

    /// Its log may have transactions that no permit of ours has opened.
    pub fn watch(&mut self, now: Now, id: PartitionId, replicas: &Replicas) {
        if replicas.log(id).is_some_and(|log| !log.transactions().open().is_empty()) {
            self.overdue.watch(now.at, id);
            // Readers get committed transactions in part until those that the source has left open are aborted.
            if replicas.image().topic(id.topic).is_some_and(|it| it.mirror.is_some()) {
                self.overdue.hasten(id);
            }
        }
    }
}

impl Writes {
    pub fn handle_answer(
        &mut self,
        now: Now,
        serial: u64,
        partition: PartitionId,
        ruling: Ruling,
        replicas: &mut Replicas,
    ) {
        self.participant.overdue.handle_answer(now, serial, &ruling, replicas);
        self.handle_ruling(now, serial, ruling, replicas);
        self.participant.watch(now, partition, replicas);
    }

    pub fn poll(&mut self, now: Now, replicas: &mut Replicas) {
        self.review_parked(now, replicas);
        self.review_doubted(now, replicas);
        self.participant.overdue.poll(now, replicas);
        self.participant.searches.poll(now, replicas);
    }
}

pub fn coordinator_of(producer: ProducerEpoch, image: &Image) -> Option<BrokerId> {
    let topic = image.topic_named(Topic::OF_TRANSACTIONS)?;
    image.partition(PartitionId { topic: topic.id, index: producer.home() })?.leader
}

/// Returns who was asked, if the producer has a coordinator now.
fn ask(
    now: Now,
    serial: u64,
    (partition, producer): (PartitionId, ProducerEpoch),
    about: About,
    replicas: &mut Replicas,
) -> Option<BrokerId> {
    let coordinator = coordinator_of(producer, replicas.image())?;
    replicas.send_transaction(
        now,
        coordinator,
        TransactionMessage::Ask { serial, producer, partition, about },
    );
    Some(coordinator)
}
