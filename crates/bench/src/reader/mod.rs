//! Reads every partition of a topic from its start, with one [`fetcher`] for each broker that it reads from.

mod fetcher;
pub mod replay;
mod session;

use std::sync::atomic::Ordering::Relaxed;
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

#[derive(Clone)]
pub enum Purpose {
    /// Follows the producers, and times how long each record took to arrive.
    Tail,
    Replay(Arc<replay::Pace>),
    Audit,
}

pub struct Reader {
    context: Arc<Context>,
    pub subject: Arc<Subject>,
    purpose: Purpose,
    readings: Vec<Mutex<Reading>>,
    /// The followers to which leaders have sent it, by partition.
    followers: Mutex<FxHashMap<usize, BrokerId>>,
}

impl Reader {
    pub fn new(context: Arc<Context>, subject: Arc<Subject>, purpose: Purpose) -> Arc<Self> {
        let readings = subject.partitions().map(|_| Mutex::default()).collect();
        Arc::new(Self { context, subject, purpose, readings, followers: Mutex::default() })
    }

    pub fn reading(&self, partition: usize) -> MutexGuard<'_, Reading> {
        self.readings[partition].lock().unwrap()
    }

    /// Reads until it is dropped.
    pub async fn run(self: Arc<Self>) {
        let (mut fetchers, mut assigned) = (JoinSet::new(), FxHashMap::default());
        loop {
            let mut by_broker = self.by_broker();
            for &broker in by_broker.keys() {
                assigned.entry(broker).or_insert_with(|| {
                    let (partitions, told) = watch::channel(Vec::new());
                    fetchers.spawn(fetcher::run(self.clone(), broker, told));
                    partitions
                });
            }
            for (broker, partitions) in &assigned {
                partitions.send_replace(by_broker.remove(broker).unwrap_or_default());
            }
            tokio::time::sleep(self.context.client.config().retry_backoff).await;
        }
    }

    fn by_broker(&self) -> FxHashMap<BrokerId, Vec<usize>> {
        let (mut by_broker, followers) = (FxHashMap::<_, Vec<_>>::default(), self.followers.lock().unwrap());
        for partition in self.subject.partitions() {
            match followers.get(&partition).copied().or_else(|| self.subject.topic.leader(partition as i32)) {
                Some(broker) => by_broker.entry(broker).or_default().push(partition),
                None => self.subject.topic.mark_stale(),
            }
        }
        by_broker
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
                match &self.purpose {
                    Purpose::Tail => tally.tailed(due, now),
                    Purpose::Replay(pace) => {
                        pace.read.fetch_add(1, Relaxed);
                        tally.counts.replayed += 1;
                    }
                    Purpose::Audit => tally.counts.checked += 1,
                }
            }
        }
        Ok(())
    }
}
