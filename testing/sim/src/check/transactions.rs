//! Each transaction has one outcome, and all that any client sees must agree with it: the answer to its end, each of its records
//! in each replica, and its group's offset.

use std::collections::BTreeMap;
use std::rc::Rc;

use shoal_base::{Batch, BrokerId, Offset};
use shoal_records::Records;
use shoal_storage::{AbortedBatches, Store};

use super::audit::read;
use crate::TopicPartition;
use crate::promise::broken;
use crate::world::{Drive, World};

pub type TransactionId = usize;

#[derive(Default)]
pub struct Transactions {
    all: Vec<Transaction>,
    writes: Vec<Write>,
    outputs: BTreeMap<TopicPartition, Output>,
    /// By group: what each committed transaction went on from. `None` is the start of the input.
    continued: BTreeMap<(Rc<str>, Option<TransactionId>), TransactionId>,
    /// By group: the committed transaction that has come furthest in the input.
    furthest: BTreeMap<Rc<str>, TransactionId>,
    /// By transactional id.
    pub inits: BTreeMap<Rc<str>, Inits>,
}

/// Each InitProducerId that was sent may take effect at any time, unless it has been answered.
#[derive(Clone, Copy, Default)]
pub struct Inits {
    pub sent: u32,
    pub answered: u32,
}

struct Transaction {
    outcome: Outcome,
    progress: Option<Progress>,
}

/// Each of the last two with how that was first known.
enum Outcome {
    Open,
    CommitSent,
    Committed(String),
    Aborted(String),
}

/// The offset that a transaction commits for its group.
#[derive(Clone)]
pub struct Progress {
    pub group: Rc<str>,
    /// The transaction whose offset it began to read at.
    pub after: Option<TransactionId>,
    pub offset: Offset,
    pub sent_ms: i64,
}

struct Write {
    transaction: TransactionId,
    partition: TopicPartition,
    key: u8,
    is_tombstone: bool,
    offset: Option<Offset>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Cleanup {
    None,
    Compact,
    Delete,
}

struct Output {
    cleanup: Cleanup,
    /// The writes whose offsets are known.
    placed: BTreeMap<Offset, usize>,
}

impl Transactions {
    pub fn add_output(&mut self, partition: &TopicPartition, cleanup: Cleanup) {
        self.outputs.insert(partition.clone(), Output { cleanup, placed: BTreeMap::new() });
    }

    pub fn begin(&mut self) -> TransactionId {
        self.all.push(Transaction { outcome: Outcome::Open, progress: None });
        self.all.len() - 1
    }

    /// Returns the record's number. Its value is to begin with that, and a tombstone is known by its offset.
    pub fn write(
        &mut self,
        transaction: TransactionId,
        partition: &TopicPartition,
        key: u8,
        is_tombstone: bool,
    ) -> usize {
        self.writes.push(Write {
            transaction,
            partition: partition.clone(),
            key,
            is_tombstone,
            offset: None,
        });
        self.writes.len() - 1
    }

    /// It was acknowledged or read there.
    pub fn place(&mut self, number: usize, offset: Offset) {
        let Write { partition, offset: known, .. } = &mut self.writes[number];
        if let Some(known) = known.replace(offset).filter(|&known| known != offset) {
            broken!(
                Idempotence,
                "transactional record {number} of {partition} is at offsets {known} and {offset}"
            );
        }
        let placed = &mut self.outputs.get_mut(partition).expect("it is an output").placed;
        if let Some(other) = placed.insert(offset, number).filter(|&other| other != number) {
            broken!(
                Durability,
                "offset {offset} of {partition} held transactional record {other}, and now {number}"
            );
        }
    }

    pub fn send_offset(&mut self, id: TransactionId, progress: Progress) {
        self.all[id].progress = Some(progress);
    }

    pub fn send_commit(&mut self, id: TransactionId) {
        if let Outcome::Open = self.all[id].outcome {
            self.all[id].outcome = Outcome::CommitSent;
        }
    }

    pub fn committed(&mut self, id: TransactionId, how: impl FnOnce() -> String) {
        let transaction = &mut self.all[id];
        match &transaction.outcome {
            Outcome::Open => {
                broken!(AbortedRead, "{}, but nobody has asked to commit transaction {id}", how())
            }
            Outcome::Aborted(first) => {
                broken!(AbortedRead, "{}, but transaction {id} was aborted: {first}", how())
            }
            Outcome::Committed(_) => return,
            Outcome::CommitSent => transaction.outcome = Outcome::Committed(how()),
        }
        let Some(Progress { group, after, offset, .. }) = transaction.progress.clone() else { return };
        if let Some(other) = self.continued.insert((group.clone(), after), id) {
            broken!(
                ExactlyOnce,
                "transactions {other} and {id} of {group} have both committed the input after {after:?}"
            );
        }
        if self.furthest(&group).is_none_or(|(_, furthest)| furthest.offset < offset) {
            self.furthest.insert(group, id);
        }
    }

    pub fn aborted(&mut self, id: TransactionId, how: impl FnOnce() -> String) {
        match &self.all[id].outcome {
            Outcome::Committed(first) => {
                broken!(Atomicity, "{}, but transaction {id} was committed: {first}", how())
            }
            Outcome::Aborted(_) => {}
            Outcome::Open | Outcome::CommitSent => self.all[id].outcome = Outcome::Aborted(how()),
        }
    }

    pub fn furthest(&self, group: &str) -> Option<(TransactionId, Progress)> {
        let &id = self.furthest.get(group)?;
        Some((id, self.all[id].progress.clone()?))
    }

    pub fn first_offset_sent_ms(&self, group: &str) -> Option<i64> {
        self.all
            .iter()
            .filter_map(|it| it.progress.as_ref())
            .find(|it| *it.group == *group)
            .map(|it| it.sent_ms)
    }

    /// A stable offset has come, which that transaction wrote. When it was asked for, the group was known to have come as far as `known`.
    pub fn read_offset(&mut self, group: &str, read: Option<(TransactionId, Offset)>, known: Option<Offset>) {
        if let Some((id, offset)) = read {
            let progress = self.all.get(id).and_then(|it| it.progress.as_ref());
            if progress.is_none_or(|it| (&*it.group, it.offset) != (group, offset)) {
                broken!(Commits, "{group} is at offset {offset}, which transaction {id} did not send");
            }
            self.committed(id, || format!("{group} has its offset {offset}"));
        }
        if read.map(|(_, offset)| offset) < known {
            broken!(ExactlyOnce, "{group} is at {read:?}, but its output up to {known:?} is committed");
        }
    }

    /// Takes what `read_committed` gave from this offset on, and returns the next offset to read.
    pub fn read(
        &mut self,
        broker: BrokerId,
        partition: &TopicPartition,
        from: Offset,
        batches: &[Batch],
    ) -> Offset {
        let end = batches.last().map_or(from, |last| last.header().end_offset());
        let served = self.identify(broker, partition, from, batches);
        for (&offset, &number) in &served {
            self.place(number, offset);
            self.committed(self.writes[number].transaction, || {
                format!("broker {broker} serves offset {offset} of {partition}")
            });
        }
        let output = &self.outputs[partition];
        let passed = output.placed.range(from..end).filter(|(offset, _)| !served.contains_key(offset));
        for (offset, id) in
            Vec::from_iter(passed.map(|(&offset, &number)| (offset, self.writes[number].transaction)))
        {
            if self.outputs[partition].cleanup != Cleanup::Compact {
                self.aborted(id, || format!("broker {broker} passes over offset {offset} of {partition}"));
            }
        }
        end
    }

    fn identify(
        &self,
        broker: BrokerId,
        partition: &TopicPartition,
        from: Offset,
        batches: &[Batch],
    ) -> BTreeMap<Offset, usize> {
        let mut served = BTreeMap::new();
        for batch in batches.iter().filter(|batch| !batch.header().is_control()) {
            let mut records = Records::of(batch).expect("the batch is as it was sent");
            while let Some(record) = records.next_record().expect("the batch is as it was sent") {
                let number = match record.value {
                    Some(value) => value.first_chunk().copied().map(usize::from_le_bytes),
                    None => self.outputs[partition].placed.get(&record.offset).copied(),
                };
                let is_it = |it: &Write| it.partition == *partition && record.key == Some(&[it.key]);
                let Some(number) = number.filter(|&number| self.writes.get(number).is_some_and(is_it)) else {
                    broken!(
                        AbortedRead,
                        "broker {broker} serves offset {} of {partition}, which nobody committed",
                        record.offset
                    )
                };
                served.extend((record.offset >= from).then_some((record.offset, number)));
            }
        }
        served
    }

    /// These are all of a compacted log's batches, and no transaction is open. Each key must have its last committed value.
    fn check_table(&self, broker: BrokerId, partition: &TopicPartition, batches: &[Batch]) {
        let served = self.identify(broker, partition, 0, batches);
        let table = BTreeMap::from_iter(served.values().map(|&number| (self.writes[number].key, number)));
        let mut latest = BTreeMap::<u8, Vec<usize>>::new();
        for &number in self.outputs[partition].placed.values() {
            let write = &self.writes[number];
            match self.all[write.transaction].outcome {
                Outcome::Committed(_) => _ = latest.insert(write.key, vec![number]),
                // Its tombstone may have been purged before anybody read it.
                Outcome::CommitSent => _ = latest.entry(write.key).and_modify(|it| it.push(number)),
                Outcome::Open | Outcome::Aborted(_) => {}
            }
        }
        for (key, numbers) in latest {
            let has = table.get(&key);
            if !numbers
                .iter()
                .any(|number| has.map_or(self.writes[*number].is_tombstone, |has| has == number))
            {
                broken!(
                    Atomicity,
                    "key {key} of {partition} has record {has:?} on broker {broker}, and not {numbers:?}"
                );
            }
        }
    }
}

impl World {
    /// No transaction before it can still be committed by a request that is yet to be sent.
    pub fn check_last_stable(&mut self, broker: BrokerId, partition: &TopicPartition, last_stable: Offset) {
        let transactions = &mut self.checks.transactions;
        let output = &transactions.outputs[partition];
        let earlier = output.placed.range(..last_stable).rev().take(16);
        for id in Vec::from_iter(earlier.map(|(_, &number)| transactions.writes[number].transaction)) {
            if let Outcome::Open = transactions.all[id].outcome {
                transactions.aborted(id, || {
                    format!("broker {broker} says that {partition} is stable up to {last_stable}")
                });
            }
        }
    }

    /// For a whole cluster in which the partition is stable up to `end`. It reads each replica as a power cut would leave it.
    pub fn audit_transactions(&mut self, partition: &TopicPartition, end: Offset) {
        let id = self.id_of(partition).expect("nobody deletes an output");
        let replicas =
            Vec::from_iter(self.checks.order.newest.partition(id).iter().flat_map(|it| it.brokers()));
        for broker in replicas {
            let device = self.machine(broker).device(Drive::Logs);
            if device.rotten {
                continue;
            }
            let disk = device.disk.copy();
            disk.cut_power(self.dice.seed());
            let mut store = Store::recover_with(&disk, self.setup.storage).expect("a sound disk recovers");
            store.commit(id, end);
            let (start, stable) = store.log(id).map_or((0, 0), |log| (log.start(), log.last_stable()));
            if stable < end {
                broken!(
                    StuckReaders,
                    "{partition} is stable up to {end}, but only up to {stable} on broker {broker}"
                );
            }
            let aborted =
                AbortedBatches::of(store.log(id).iter().flat_map(|log| log.aborted_within(start..end)));
            let (mut position, mut held) = (start, Vec::new());
            // Compaction may have taken the last batch before `end`, once a later marker had come.
            let is_compacted = self.checks.transactions.outputs[partition].cleanup == Cleanup::Compact;
            let until = if is_compacted { Offset::MAX } else { end };
            while position < end {
                let batches = read(&mut store, &disk, id, position, until).unwrap_or_default();
                let Some(last) = batches.last() else {
                    broken!(
                        Durability,
                        "broker {broker} is in sync, but its disk lacks offset {position} of {partition}"
                    )
                };
                position = last.header().end_offset();
                let is_served =
                    |it: &Batch| it.header().base_offset() < end && !aborted.contains(it.header());
                held.extend(batches.into_iter().filter(is_served));
            }
            let transactions = &mut self.checks.transactions;
            transactions.read(broker, partition, start, &held);
            if is_compacted {
                transactions.check_table(broker, partition, &held);
            }
            self.tally.add("transactions: replicas checked", 1);
        }
    }
}
