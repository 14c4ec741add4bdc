//! Parks a transaction's first batches in a partition until its coordinator permits them.
//!
//! A permit may be late, or come from a deposed coordinator. It counts only if the log has no marker of that transaction yet.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{
    About, BrokerId, Decider, LeaderEpoch, Marker, Moment, Now, PartitionId, ProducerEpoch, Ruling,
    TransactionMessage, mark,
};
use shoal_kafka_codec::ErrorCode;
use shoal_replication::{Refusal, Replicas};

use super::room::Room;
use super::{ask, coordinator_of, markers};
use crate::writes::Writes;
use crate::{Rejection, Write};

const ASK_AGAIN: Duration = Duration::from_millis(100);
/// Clients then retry.
const PERMIT_TIMEOUT: Duration = Duration::from_secs(2);
const NO_COORDINATOR: &str = "The transaction's coordinator does not answer.";
const NOT_OPEN: &str = "The partition is not part of an open transaction of this producer.";
const FULL: &str = "The transaction, or its coordinator, has no room for another partition.";

type Key = (PartitionId, ProducerEpoch);

pub(crate) struct Permits {
    parked: BTreeMap<Key, Parked>,
    by_serial: BTreeMap<u64, Key>,
    /// When to ask again, in order. Most are answered before that.
    alarms: VecDeque<(Moment, u64)>,
    serial: u64,
    room: Room,
}

struct Parked {
    about: About,
    leader_epoch: LeaderEpoch,
    since: Moment,
    serial: u64,
    asked: Option<BrokerId>,
    /// In the order in which they came.
    batches: Vec<Write>,
    /// So many had come before the question. A refusal says nothing of later ones, which may be of the next transaction.
    asked_for: usize,
}

impl Permits {
    pub(super) fn new(decider: Decider, serial: u64) -> Self {
        let (parked, by_serial, alarms) = Default::default();
        Self { parked, by_serial, alarms, serial, room: Room::new(decider) }
    }

    pub(super) fn deadline(&self) -> Option<Moment> {
        self.alarms.front().map(|&(at, _)| at)
    }

    /// Gives the batch back if its transaction is open here already. Otherwise it ends in [`Writes::append_parked`] or
    /// [`Writes::refuse_parked`].
    pub fn admit(
        &mut self,
        now: Now,
        key @ (id, producer): Key,
        write: Write,
        replicas: &mut Replicas,
    ) -> Result<Option<Write>, Rejection> {
        markers::abort_if_copied(now, id, producer.id, replicas)?;
        let leading = replicas.leading(id)?;
        if leading.log.transactions().fences(producer) {
            return Err(Refusal::StaleProducerEpoch.into());
        }
        // After an override, what is open may be an aborted transaction, which only a permit can tell.
        if leading.log.transactions().is_open(producer)
            && markers::open_at_override(replicas.image(), id, leading.log, producer.id).is_none()
        {
            return Ok(Some(write));
        }
        if let Some(parked) = self.parked.get_mut(&key) {
            parked.batches.push(write);
            return Ok(None);
        }
        self.room.check(now.at, leading.log, replicas)?;
        let about = write.transaction.as_ref().expect("its batch is transactional").question();
        let (leader_epoch, batches) = (leading.epoch, vec![write]);
        let parked =
            Parked { about, leader_epoch, since: now.at, serial: 0, asked: None, batches, asked_for: 0 };
        self.park(now, key, parked, true, replicas);
        Ok(None)
    }

    pub fn is_awaited(&self, key: Key) -> bool {
        self.parked.contains_key(&key)
    }

    /// With a new question, which goes out at once or else with its first alarm.
    fn park(&mut self, now: Now, key: Key, parked: Parked, asks_at_once: bool, replicas: &mut Replicas) {
        self.serial += 1;
        let serial = self.serial;
        let asked = asks_at_once.then(|| ask(now, serial, key, parked.about.clone(), replicas)).flatten();
        self.parked.insert(key, Parked { serial, asked, asked_for: parked.batches.len(), ..parked });
        self.by_serial.insert(serial, key);
        self.alarms.push_back((now.at + ASK_AGAIN, serial));
    }

    fn take(&mut self, serial: u64) -> Option<(Key, Parked)> {
        let taken = self.parked.remove_entry(&self.by_serial.remove(&serial)?);
        while self.alarms.pop_front_if(|(_, serial)| !self.by_serial.contains_key(serial)).is_some() {}
        taken
    }

    /// Asks the coordinators that have just taken over.
    pub fn handle_image(&mut self, now: Now, replicas: &mut Replicas) {
        for (&key, parked) in &mut self.parked {
            if parked.asked != coordinator_of(key.1, replicas.image()) {
                parked.asked = ask(now, parked.serial, key, parked.about.clone(), replicas);
            }
        }
    }
}

impl Writes {
    pub(super) fn review_parked(&mut self, now: Now, replicas: &mut Replicas) {
        while let Some((_, serial)) = self.participant.permits.alarms.pop_front_if(|(at, _)| *at <= now.at) {
            let permits = &mut self.participant.permits;
            let Some(&key) = permits.by_serial.get(&serial) else { continue };
            let parked = permits.parked.get_mut(&key).expect("each question has its batches");
            if now.at - parked.since < PERMIT_TIMEOUT {
                parked.asked = ask(now, serial, key, parked.about.clone(), replicas);
                if let (Some(coordinator), (partition, producer)) = (parked.asked, key) {
                    let question =
                        TransactionMessage::Ask { serial, producer, partition, about: parked.about.clone() };
                    replicas.send_transaction_around(now, coordinator, question);
                }
                permits.alarms.push_back((now.at + ASK_AGAIN, serial));
            } else {
                mark!("api: a transaction's first batch gets no permit in time");
                self.refuse_all(serial, Rejection::new(ErrorCode::NotEnoughReplicas, NO_COORDINATOR));
            }
        }
    }

    /// We no longer lead the partition.
    pub(crate) fn turn_away_parked(&mut self, id: PartitionId) {
        let later =
            self.participant.permits.parked.range((id, ProducerEpoch { id: i64::MIN, epoch: i16::MIN })..);
        for serial in Vec::from_iter(later.take_while(|(key, _)| key.0 == id).map(|(_, it)| it.serial)) {
            self.refuse_all(serial, Refusal::NotLeader.into());
        }
    }

    fn refuse_all(&mut self, serial: u64, rejection: Rejection) {
        for write in self.participant.permits.take(serial).into_iter().flat_map(|(_, it)| it.batches) {
            self.refuse_parked(&write, rejection);
        }
    }

    pub(super) fn handle_ruling(&mut self, now: Now, serial: u64, ruling: Ruling, replicas: &mut Replicas) {
        if matches!(ruling, Ruling::Unavailable | Ruling::Pending) {
            return;
        }
        let Some((key, mut parked)) = self.participant.permits.take(serial) else { return };
        let (rejection, refused) = match ruling {
            Ruling::Permit { number, earlier } => {
                match prepare(now, key, parked.leader_epoch, number, &earlier, replicas) {
                    Ok(true) => {
                        let append = |write| self.append_parked(now, write, replicas);
                        return parked.batches.into_iter().for_each(append);
                    }
                    Ok(false) => return self.participant.permits.park(now, key, parked, false, replicas),
                    Err(refusal) => (refusal.into(), parked.batches.len()),
                }
            }
            Ruling::Fenced => (Refusal::StaleProducerEpoch.into(), parked.asked_for),
            Ruling::UnknownProducer => (ErrorCode::InvalidProducerIdMapping.into(), parked.asked_for),
            Ruling::Full => (Rejection::new(ErrorCode::PolicyViolation, FULL), parked.asked_for),
            _ => (Rejection::new(ErrorCode::TransactionAbortable, NOT_OPEN), parked.asked_for),
        };
        for write in parked.batches.drain(..refused) {
            self.refuse_parked(&write, rejection);
        }
        if !parked.batches.is_empty() {
            self.participant.permits.park(now, key, parked, true, replicas);
        }
    }
}

/// Ends the producer's earlier transactions in the log. Returns whether the one of this number may begin there.
fn prepare(
    now: Now,
    (id, producer): Key,
    leader_epoch: LeaderEpoch,
    number: u64,
    earlier: &[Marker],
    replicas: &mut Replicas,
) -> Result<bool, Refusal> {
    if replicas.leading(id)?.epoch != leader_epoch {
        return Err(Refusal::NotLeader);
    }
    markers::append_lacking(now, id, earlier, replicas)?;
    let transactions = replicas.leading(id)?.log.transactions();
    if transactions.fences(producer) {
        return Err(Refusal::StaleProducerEpoch);
    }
    if number <= transactions.last_number(producer.id) {
        mark!("api: a permit comes after its transaction's marker");
        return Ok(false);
    }
    if markers::open_at_override(replicas.image(), id, replicas.leading(id)?.log, producer.id)
        == Some(producer)
    {
        return Ok(true);
    }
    if transactions.open().contains_key(&producer.id)
        || transactions.may_have_forgotten(producer.id, number - 1)
    {
        mark!("api: a marker stands in for one that the log may have forgotten");
        markers::abort(now, id, producer, number - 1, replicas)?;
    }
    Ok(true)
}
