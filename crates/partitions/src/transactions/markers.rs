//! Appends markers, and tells their coordinators once they are safe. After any failure the coordinator sends them again.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use shoal_base::{
    BrokerId, LeaderEpoch, Marker, Moment, Now, Offset, PartitionId, ProducerEpoch, TransactionMessage, mark,
};
use shoal_metadata::Image;
use shoal_replication::{Owner, Refusal, Replicas, Waiter};
use shoal_storage::Log;
use slab::Slab;

/// A coordinator that has not repeated a marker for this long has its confirmation, or has failed.
const REPEATED_WITHIN: Duration = Duration::from_mins(1);
/// A repeat may cross the confirmation, so a marker is remembered for this much longer.
const CROSSING: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Markers {
    /// What to tell whom. Replication gives each an outcome within seconds.
    waiting: Slab<(BrokerId, PartitionId, Marker)>,
    /// By partition and producer id. A log remembers only so many markers, and any number may be repeated while they wait.
    unconfirmed: BTreeMap<(PartitionId, i64), Unconfirmed>,
    /// Those entries that have been confirmed up to a number, and when. Oldest first.
    confirmed: VecDeque<(Moment, (PartitionId, i64), u64)>,
    sweep_at: Option<Moment>,
}

/// The log has all of a producer's markers up to this number.
struct Unconfirmed {
    leader_epoch: LeaderEpoch,
    number: u64,
    came: Moment,
}

impl Markers {
    pub fn handle_mark(
        &mut self,
        now: Now,
        from: BrokerId,
        partition: PartitionId,
        markers: &[Marker],
        replicas: &mut Replicas,
    ) {
        let Some(&marker) = markers.last() else { return };
        let appended = markers.iter().try_for_each(|&it| self.append_once(now, partition, it, replicas));
        let vacancy = self.waiting.vacant_entry();
        let waiter = Waiter { owner: Owner::Markers, index: vacancy.key() as u64 };
        if appended.and_then(|()| replicas.await_log_end(now, partition, waiter)).is_ok() {
            vacancy.insert((from, partition, marker));
        }
        if self.sweep_at.is_none_or(|at| at <= now.at) {
            self.unconfirmed.retain(|_, it| now.at - it.came < REPEATED_WITHIN);
            self.sweep_at = Some(now.at + REPEATED_WITHIN);
        }
    }

    fn append_once(
        &mut self,
        now: Now,
        id: PartitionId,
        marker: Marker,
        replicas: &mut Replicas,
    ) -> Result<(), Refusal> {
        let (leading, key) = (replicas.leading(id)?, (id, marker.producer.id));
        let leader_epoch = leading.epoch;
        let had =
            self.unconfirmed.get(&key).filter(|it| it.leader_epoch == leader_epoch).map_or(0, |it| it.number);
        if had < marker.number || leading.log.transactions().open().contains_key(&marker.producer.id) {
            append_lacking(now, id, &[marker], replicas)?;
        }
        self.unconfirmed
            .insert(key, Unconfirmed { leader_epoch, number: marker.number.max(had), came: now.at });
        Ok(())
    }

    pub fn handle_written(&mut self, now: Now, waiter: Waiter, is_safe: bool, replicas: &mut Replicas) {
        if let Some((to, partition, marker)) =
            self.waiting.try_remove(waiter.index as usize).filter(|_| is_safe)
        {
            self.confirmed.push_back((now.at, (partition, marker.producer.id), marker.number));
            replicas.send_transaction(now, to, TransactionMessage::Marked { partition, marker });
        }
        while let Some((_, key, number)) = self.confirmed.pop_front_if(|(at, ..)| now.at - *at >= CROSSING) {
            if self.unconfirmed.get(&key).is_some_and(|it| it.number <= number) {
                self.unconfirmed.remove(&key);
            }
        }
    }
}

pub(super) fn append_lacking(
    now: Now,
    id: PartitionId,
    markers: &[Marker],
    replicas: &mut Replicas,
) -> Result<(), Refusal> {
    for &marker in markers {
        abort_if_copied(now, id, marker.producer.id, replicas)?;
        let transactions = replicas.leading(id)?.log.transactions();
        if marker.is_reminder() {
            abort_if_missed(now, id, marker, replicas)?;
        } else if transactions.lacks(marker) {
            replicas.append_marker(now, id, marker, Waiter::NOBODY)?;
        } else {
            mark!("api: a marker comes again");
            mark!("api: a late marker meets a later transaction", if transactions.open().contains_key(&marker.producer.id));
        }
    }
    Ok(())
}

/// What the producer has had open since before a leader was forced or decisions were lost. The log may have missed its marker.
pub(super) fn open_at_override(
    image: &Image,
    id: PartitionId,
    log: &Log,
    producer: i64,
) -> Option<ProducerEpoch> {
    let open = log.transactions().open().get(&producer)?;
    let is_older = image.election_history(id)?.may_have_changed_after(log.epoch_at(open.first));
    is_older.then_some(ProducerEpoch { id: producer, epoch: open.epoch })
}

fn abort_if_missed(
    now: Now,
    id: PartitionId,
    reminder: Marker,
    replicas: &mut Replicas,
) -> Result<(), Refusal> {
    let log = replicas.leading(id)?.log;
    match open_at_override(replicas.image(), id, log, reminder.producer.id) {
        Some(producer) if log.transactions().last_number(producer.id) < reminder.number => {
            abort(now, id, producer, reminder.number, replicas)
        }
        _ => Ok(()),
    }
}

/// A transaction that was open at its topic's promotion is not its producer's present one, and must not share that one's fate.
pub(super) fn abort_if_copied(
    now: Now,
    id: PartitionId,
    producer: i64,
    replicas: &mut Replicas,
) -> Result<(), Refusal> {
    let log = replicas.leading(id)?.log;
    match log.transactions().open().get(&producer) {
        Some(open) if open.first < copied_until(replicas.image(), id, log) => {
            let number = log.transactions().last_number(producer);
            abort(now, id, ProducerEpoch { id: producer, epoch: open.epoch }, number, replicas)
        }
        _ => Ok(()),
    }
}

/// The records before this offset came from a mirror, and are of another cluster's producers.
pub(super) fn copied_until(image: &Image, id: PartitionId, log: &Log) -> Offset {
    let mirror = image.topic(id.topic).and_then(|topic| topic.mirror.as_deref()).filter(|it| it.is_promoted);
    mirror.and_then(|it| log.end_of_epoch(LeaderEpoch(it.first_epoch.0 - 1))).map_or(0, |(_, end)| end)
}

/// Ends whatever the producer has open, on no coordinator's word. Markers up to `number` are then taken for repeats.
pub(super) fn abort(
    now: Now,
    id: PartitionId,
    producer: ProducerEpoch,
    number: u64,
    replicas: &mut Replicas,
) -> Result<(), Refusal> {
    replicas.append_marker(
        now,
        id,
        Marker { producer, number, commits: false, coordinator_epoch: -1 },
        Waiter::NOBODY,
    )
}
