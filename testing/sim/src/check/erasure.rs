//! What is deleted leaves every file by the deadline, whatever came before, and though the power fails now.

use std::collections::BTreeSet;

use shoal_base::{Batch, BatchHeader, BrokerId, Date, Now, Offset, PartitionId};
use shoal_disk::{Disk, MemoryDisk};
use shoal_records::Records;
use shoal_storage::Store;

use super::audit::read;
use super::remains::{Remains, end_of_damage};
use crate::promise::broken;
use crate::world::{Drive, World};
use crate::{TopicPartition, ms, secs};

/// Only an operator removes files with these words in their names.
const KEPT_FOR_THE_OPERATOR: [&str; 3] = ["set-aside", ".lost", ".damaged"];

impl World {
    /// Lets a copy of the disk run idle until the deadline, and then searches all its bytes for batches.
    pub(super) fn audit_erasure(&mut self, broker: BrokerId) {
        let Remains { mut store, disk, rot, .. } = self.remains_of(broker);
        // A write that the power cut has torn was not deleted.
        let uncut = self.machine(broker).device(Drive::Logs).disk.copy();
        let torn = served_batches(
            &mut Store::recover_with(&uncut, self.setup.storage).expect("a disk that works recovers"),
            &uncut,
            |id| store.log(id).map_or(0, |log| log.end()),
        );
        self.tally.add("deletion: torn batches that are not taken for deleted", torn.len() as u64);
        let (deadline, mut now, mut jobs) = (secs(15), Now::default(), Vec::new());
        store.set_erasure_deadline(deadline);
        while now.at - Now::default().at < deadline {
            store.set_date(Date::by_own_clock(now));
            store.poll(now, &mut jobs);
            if jobs.is_empty() && store.deadline().is_none_or(|due| due > now.at) {
                now = Now { at: now.at + ms(250), unix_ms: now.unix_ms + 250 };
            }
            jobs.drain(..).for_each(|job| store.handle_done(now, job.run(&disk)));
        }
        let (files, copy) = (disk.files(), disk.copy());
        let mut store = Store::recover_with(&copy, self.setup.storage).expect("likewise");
        let served = &served_batches(&mut store, &copy, |_| 0) | &torn;
        let has_damage =
            rot.is_any() && store.partitions().any(|id| store.log(id).is_some_and(|it| it.is_damaged()));
        // A batch does not name its partition, so in the journal's files its first value must tell, or else its epoch.
        let is_damaged = |name: &str, batch: &Batch| {
            let (header, sent_to) = (batch.header(), self.destination_of(batch));
            let owners = store
                .partitions()
                .filter(|id| {
                    name.starts_with("journal-")
                        || name.starts_with("bundle-")
                        || name.starts_with(&format!("{id}-"))
                })
                .filter(|&id| sent_to.is_none_or(|partition| self.id_of(partition) == Some(id)));
            owners.filter(|_| has_damage).filter_map(|id| store.log(id)).any(|log| {
                log.damage_at(header.base_offset()).is_some()
                    && log
                        .epoch_entry_at(header.base_offset())
                        .is_some_and(|it| it.epoch == header.leader_epoch())
            })
        };
        // Without peers nothing is repaired, so a harmed file stays, and so do the shared files that it points into.
        let is_exempt = |name: &String| {
            rot.0.contains(name)
                || has_damage && name.starts_with("journal-shared")
                || KEPT_FOR_THE_OPERATOR.iter().any(|word| name.contains(word))
        };
        for (name, size) in files.iter().filter(|it| !is_exempt(&it.0)) {
            let mut bytes = vec![0; *size as usize];
            disk.open(name).and_then(|file| file.read_at(0, &mut bytes)).expect("a sound disk can be read");
            let is_deleted = |batch: &Batch| {
                batch.header().record_count() > 0
                    && !served.contains(&batch.header().checksum())
                    && !is_damaged(name, batch)
            };
            if let Some(batch) = batches_in(&bytes).find(is_deleted) {
                broken!(
                    Deletion,
                    "{name} of broker {broker} keeps a deleted batch at offset {}",
                    batch.header().base_offset()
                );
            }
        }
        self.tally.add("deletion: disks searched for deleted records", 1);
    }

    /// The ledger knows no transactional record, though the value of one may look like its own.
    fn destination_of(&self, batch: &Batch) -> Option<&TopicPartition> {
        let mut records = Records::of(batch).ok().filter(|_| !batch.header().is_transactional())?;
        self.checks.ledger.partition_of(records.next_record().ok()??.value?)
    }
}

/// The checksums of the batches from an offset on that have no record before their log's start.
fn served_batches(
    store: &mut Store,
    disk: &MemoryDisk,
    from: impl Fn(PartitionId) -> Offset,
) -> BTreeSet<u32> {
    let mut served = BTreeSet::new();
    for id in Vec::from_iter(store.partitions()) {
        let (start, end) = store.log(id).map_or((0, 0), |log| (log.start(), log.end()));
        let mut position = start.max(from(id));
        while position < end {
            let batches = read(store, disk, id, position, end).unwrap_or_default();
            if batches.is_empty() {
                position = end_of_damage(store, id, position).unwrap_or(end);
            }
            for batch in batches {
                position = batch.header().end_offset();
                let first = Records::of(&batch).and_then(|mut it| Ok(it.next_record()?.map(|it| it.offset)));
                served.extend(
                    first.ok().flatten().is_none_or(|it| it >= start).then(|| batch.header().checksum()),
                );
            }
        }
    }
    served
}

/// No header lies within another batch, although a checksum there may match by chance.
fn batches_in(bytes: &[u8]) -> impl Iterator<Item = Batch> {
    const MAGIC: usize = 16;
    let places = bytes.windows(BatchHeader::SIZE).enumerate().filter(|(_, header)| header[MAGIC] == 2);
    let mut end_of_last = 0;
    places.filter_map(move |(at, header)| {
        let end = at + BatchHeader::read(header).ok().filter(|_| at + MAGIC >= end_of_last)?.size();
        Batch::copy_from(bytes.get(at..end)?).ok().inspect(|_| end_of_last = end)
    })
}

#[cfg(test)]
mod tests {
    use shoal_base::LeaderEpoch;
    use shoal_records::{BatchBuilder, Codec};

    use super::*;

    fn batch(offset: i64, value: &[u8]) -> Batch {
        let mut builder = BatchBuilder::default();
        builder.push(0, None, Some(value));
        builder.finish(Codec::None, None).place(offset, LeaderEpoch(0))
    }

    /// Seed 150113309 of 2e6e3dc2.
    #[test]
    fn a_batch_is_found_though_another_has_overwritten_its_offset_but_not_within_another() {
        let (outer, next) = (batch(1, &batch(7, b"inner")), batch(2, b"next"));
        let bytes = [&[2; 5], &outer[..], &next[4..]].concat();
        let found = Vec::from_iter(batches_in(&bytes).map(|it| it.header().checksum()));
        assert_eq!(found, [outer.header().checksum(), next.header().checksum()]);
    }
}
