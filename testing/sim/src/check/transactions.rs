//! Each transaction has one outcome, and all that any client sees must agree with it: the answer to its end, each of its records
//! in each replica, and its group's offset.

use std::collections::BTreeMap;
use std::rc::Rc;

use shoal_base::{Batch, BrokerId, Offset, ProducerEpoch};
use shoal_records::Records;
use shoal_storage::AbortedBatches;

use crate::TopicPartition;
use crate::promise::broken;
use crate::world::World;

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
    /// Records may have been lost, those of coordinators too. A transaction may then end in part. But its replicas still
    /// agree, and it is not served unless its producer has asked for a commit in that epoch. In the explicit flow that may be
    /// the commit of another transaction, from which only a lost marker had parted it.
    pub is_waived: bool,
    committing: Vec<ProducerEpoch>,
}

/// Each InitProducerId that was sent may take effect at any time, unless it has been answered.
#[derive(Clone, Copy, Default)]
pub struct Inits {
    pub sent: u32,
    pub answered: u32,
}

struct Transaction {
    outcome: Outcome,
    producer: ProducerEpoch,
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
    /// The last write that has done this one again, with the same value.
    redone_as: Option<usize>,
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
    /// The highest last stable offset that a broker has told of.
    stable: Option<(Offset, BrokerId)>,
    given_up: Vec<Offset>,
}

impl Transactions {
    pub fn add_output(&mut self, partition: &TopicPartition, cleanup: Cleanup) {
        self.outputs.insert(
            partition.clone(),
            Output { cleanup, placed: BTreeMap::new(), stable: None, given_up: Vec::new() },
        );
    }

    /// Every copy of the batch at this offset is about to be damaged.
    pub fn give_up(&mut self, partition: &TopicPartition, offset: Offset) {
        self.outputs.get_mut(partition).expect("it is an output").given_up.push(offset);
    }

    pub fn begin(&mut self, producer: ProducerEpoch) -> TransactionId {
        self.all.push(Transaction { outcome: Outcome::Open, producer, progress: None });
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
            redone_as: None,
        });
        self.writes.len() - 1
    }

    /// The write has the value of an earlier one, whose transaction its producer has aborted.
    pub fn redo(&mut self, original: usize, number: usize) {
        self.writes[original].redone_as = Some(number);
    }

    /// It was acknowledged or read there.
    pub fn place(&mut self, number: usize, offset: Offset) {
        if self.is_waived {
            return;
        }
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

    /// It comes too late if a broker has said that one of the transaction's records is stable.
    pub fn send_commit(&mut self, id: TransactionId) {
        let passed = self.writes.iter().filter(|it| it.transaction == id).find_map(
            |Write { partition, offset, .. }| {
                let (stable, broker) = self.outputs[partition].stable?;
                ((*offset)? < stable)
                    .then(|| format!("broker {broker} says that {partition} is stable up to {stable}"))
            },
        );
        self.committing.push(self.all[id].producer);
        if let (Outcome::Open, Some(how)) = (&self.all[id].outcome, passed) {
            self.aborted(id, || how);
        }
        if let Outcome::Open = self.all[id].outcome {
            self.all[id].outcome = Outcome::CommitSent;
        }
    }

    pub fn committed(&mut self, id: TransactionId, how: impl FnOnce() -> String) {
        let transaction = &mut self.all[id];
        match &transaction.outcome {
            _ if self.is_waived && self.committing.contains(&transaction.producer) => return,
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
            _ if self.is_waived => {}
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
        if read.map(|(_, offset)| offset) < known && !self.is_waived {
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
        let passed = output
            .placed
            .range(from..end)
            .filter(|(offset, _)| !served.contains_key(offset) && !output.given_up.contains(offset));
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
                    None if self.is_waived => continue,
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
                let number = self.writes[number].redone_as.unwrap_or(number);
                served.extend((record.offset >= from).then_some((record.offset, number)));
            }
        }
        served
    }

    /// All of the partition has been read. That has placed each committed record whose producer was never told its offset.
    fn check_whole(&self, partition: &TopicPartition) {
        let Output { cleanup, given_up, .. } = &self.outputs[partition];
        if self.is_waived || *cleanup != Cleanup::None || !given_up.is_empty() {
            return;
        }
        for (number, Write { transaction, partition: its, offset, .. }) in self.writes.iter().enumerate() {
            if let (true, None, Outcome::Committed(how)) =
                (its == partition, offset, &self.all[*transaction].outcome)
            {
                broken!(
                    Atomicity,
                    "{partition} lacks record {number}, but transaction {transaction} was committed: {how}"
                );
            }
        }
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
            let Output { placed, given_up, .. } = &self.outputs[partition];
            if given_up.iter().filter_map(|it| placed.get(it)).any(|it| numbers.contains(it)) {
                continue;
            }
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
        let output = self.checks.transactions.outputs.get_mut(partition).expect("it is an output");
        output.stable = output.stable.max(Some((last_stable, broker)));
    }

    /// For a whole cluster in which the partition is stable up to `end`. It reads each replica as a power cut would leave it.
    pub fn audit_transactions(&mut self, partition: &TopicPartition, end: Offset) {
        let id = self.id_of(partition).expect("nobody deletes an output");
        let replicas =
            Vec::from_iter(self.checks.order.newest.partition(id).iter().flat_map(|it| it.brokers()));
        let is_compacted = self.checks.transactions.outputs[partition].cleanup == Cleanup::Compact;
        let mut outcomes = BTreeMap::new();
        for broker in replicas {
            let mut remains = self.remains_of(broker);
            // Compaction may have taken the last batch before `end`, once a later marker had come.
            let held = remains.read(id, partition, end, if is_compacted { Offset::MAX } else { end });
            let Some(reach) = remains.store.log(id).map(|log| log.end().min(end)) else { continue };
            remains.store.commit(id, reach);
            let log = remains.store.log(id).expect("it was just there");
            let stable = log.last_stable().min(end);
            if stable < end && reach == end {
                broken!(
                    StuckReaders,
                    "{partition} is stable up to {end}, but only up to {stable} on broker {broker}"
                );
            }
            let aborted = AbortedBatches::of(log.aborted_within(log.start()..end));
            let transactions = &mut self.checks.transactions;
            for (from, mut batches) in held.stretches {
                batches.retain(|it| it.header().base_offset() < stable);
                for header in batches.iter().map(Batch::header).filter(|it| it.record_count() > 0) {
                    let (offset, is_aborted) = (header.base_offset(), aborted.contains(header));
                    if let Some((other, _)) =
                        outcomes.insert(offset, (broker, is_aborted)).filter(|it| it.1 != is_aborted)
                    {
                        broken!(
                            Atomicity,
                            "only one of brokers {other} and {broker} has aborted offset {offset} of {partition}"
                        );
                    }
                }
                batches.retain(|it| !aborted.contains(it.header()));
                transactions.read(broker, partition, from, &batches);
                if is_compacted && held.is_whole && !transactions.is_waived {
                    transactions.check_table(broker, partition, &batches);
                }
            }
            self.tally.add("transactions: replicas checked", 1);
        }
        self.checks.transactions.check_whole(partition);
    }
}
