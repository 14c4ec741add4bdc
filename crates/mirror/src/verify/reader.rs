//! One side of one partition, batch by batch, with the fate of each batch's transaction.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Batch, Offset};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::ends::{Batches, Cursor, Key, Limits, Outcome, Source};

const LIMITS: Limits = Limits { bytes: 4 << 20, wait: Duration::from_millis(500), only_committed: true };
const TRANSACTIONAL: i16 = 1 << 4;
const BACKOFF: Duration = Duration::from_millis(200);

pub struct Reader {
    cluster: Arc<Cluster>,
    cursor: Cursor,
    /// No batch that begins here or later is given.
    pub end: Offset,
    unread: Batches,
    /// Of the last response, the latest first.
    aborted: Vec<(i64, Offset)>,
    aborting: BTreeSet<i64>,
    /// Retention has taken the records before this from under the reader.
    pub start: Offset,
}

pub struct Judged {
    pub batch: Batch,
    pub is_aborted: bool,
}

impl Reader {
    pub fn new(cluster: Arc<Cluster>, key: Key, start: Offset, end: Offset) -> Self {
        let (unread, aborted, aborting) = Default::default();
        Self { cluster, cursor: Cursor { key, offset: start, epoch: -1 }, end, unread, aborted, aborting, start }
    }

    /// Where the next batch begins, if there is one.
    pub async fn peek(&mut self) -> Outcome<Option<Offset>> {
        let give_up = Instant::now() + self.cluster.client.config().patience;
        while self.unread.is_empty() && self.cursor.offset < self.end {
            let trouble = match self.cluster.read(slice::from_ref(&self.cursor), LIMITS).await.remove(0) {
                Ok(mut fetched) => {
                    fetched.aborted.sort_by_key(|&(_, first)| !first);
                    (self.unread, self.aborted, self.aborting) = (fetched.batches, fetched.aborted, BTreeSet::new());
                    self.cursor.offset = self.unread.end().unwrap_or(self.cursor.offset);
                    format!("{} gives no record at {}", self.cluster.role(), self.cursor.offset)
                }
                Err(words) => {
                    sleep(BACKOFF).await;
                    if let Ok(located) = self.cluster.locate(slice::from_ref(&self.cursor.key)).await.remove(0)
                        && located.bounds.start > self.cursor.offset
                    {
                        (self.start, self.cursor.offset) = (located.bounds.start, located.bounds.start);
                    }
                    words
                }
            };
            if self.unread.is_empty() && give_up <= Instant::now() {
                return Err(trouble);
            }
        }
        Ok(self.unread.headers().next().map(|it| it.base_offset()).filter(|&base| base < self.end))
    }

    /// Only after [`Self::peek`] has found one.
    pub fn take(&mut self) -> Judged {
        let batch = self.unread.pop_front().expect("it has been peeked at");
        let header = batch.header();
        while let Some((producer, _)) = self.aborted.pop_if(|(_, first)| *first < header.end_offset()) {
            self.aborting.insert(producer);
        }
        let producer = header.sequence().filter(|_| header.attributes() & TRANSACTIONAL != 0).map(|it| it.producer);
        if let Some(producer) = producer.filter(|_| header.is_control()) {
            self.aborting.remove(&producer);
        }
        Judged { is_aborted: producer.is_some_and(|it| self.aborting.contains(&it)), batch }
    }
}
