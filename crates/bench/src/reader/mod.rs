//! Reads every partition of a topic from its start, with one [`fetcher`] for each leader.

mod fetcher;
mod session;

use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use shoal_base::{Batch, BatchError};
use shoal_client::BrokerId;
use shoal_records::{RecordError, Records};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::context::{Context, Subject};
use crate::history::Reading;
use crate::record::RecordId;

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// Follows the producers, and times how long each record took to arrive.
    Tail,
    Audit,
}

pub struct Reader {
    context: Arc<Context>,
    pub subject: Arc<Subject>,
    purpose: Purpose,
    readings: Vec<Mutex<Reading>>,
}

impl Reader {
    pub fn new(context: Arc<Context>, subject: Arc<Subject>, purpose: Purpose) -> Arc<Self> {
        let readings = subject.partitions().map(|_| Mutex::default()).collect();
        Arc::new(Self { context, subject, purpose, readings })
    }

    pub fn reading(&self, partition: usize) -> MutexGuard<'_, Reading> {
        self.readings[partition].lock().unwrap()
    }

    /// Reads until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let (mut fetchers, mut assigned) = (JoinSet::new(), FxHashMap::default());
        loop {
            let mut by_leader = self.by_leader();
            for &leader in by_leader.keys() {
                assigned.entry(leader).or_insert_with(|| {
                    let (partitions, told) = watch::channel(Vec::new());
                    fetchers.spawn(fetcher::run(self.clone(), leader, told));
                    partitions
                });
            }
            for (leader, partitions) in &assigned {
                partitions.send_replace(by_leader.remove(leader).unwrap_or_default());
            }
            tokio::time::sleep(self.context.client.config().retry_backoff).await;
        }
    }

    fn by_leader(&self) -> FxHashMap<BrokerId, Vec<usize>> {
        let mut by_leader = FxHashMap::<_, Vec<_>>::default();
        for partition in self.subject.partitions() {
            match self.subject.topic.leader(partition as i32) {
                Some(leader) => by_leader.entry(leader).or_default().push(partition),
                None => self.subject.topic.mark_stale(),
            }
        }
        by_leader
    }

    fn take(&self, partition: usize, mut batches: Bytes) {
        let reading = &mut *self.reading(partition);
        loop {
            match Batch::split_from(&mut batches) {
                // A broker may cut the last batch short.
                Err(BatchError::Length) => return,
                Ok(batch) if self.take_batch(partition, &batch, reading).is_ok() => {}
                // Step over one offset, so that the next fetch gets further.
                _ => {
                    reading.push(reading.end(), RecordId::CORRUPT);
                    return;
                }
            }
        }
    }

    fn take_batch(&self, partition: usize, batch: &Batch, reading: &mut Reading) -> Result<(), RecordError> {
        let (mut tally, now) = (self.context.tally(), self.context.clock.now());
        let mut records = Records::of(batch)?;
        while let Some(record) = records.next_record()? {
            let opened = self.subject.seals[partition].open(record.key, record.value);
            let (id, due) = opened.unwrap_or((RecordId::CORRUPT, now));
            if reading.push(record.offset, id) {
                match self.purpose {
                    Purpose::Tail => tally.tailed(due, now),
                    Purpose::Audit => tally.counts.checked += 1,
                }
            }
        }
        Ok(())
    }
}
