//! One side of one partition, batch by batch.

use std::collections::BTreeSet;
use std::ops::Range;
use std::slice;
use std::sync::Arc;
use std::time::Duration;

use shoal_base::{Batch, Offset};
use tokio::time::{Instant, sleep};

use crate::cluster::Cluster;
use crate::ends::{Batches, Cursor, Key, Limits, Outcome, Source};

const BYTES: usize = 4 << 20;
const WAIT: Duration = Duration::from_millis(500);
const BACKOFF: Duration = Duration::from_millis(200);

/// What is compared.
pub trait Side: Source {
    fn role(&self) -> &str;
    fn patience(&self) -> Duration;
    fn last_stable(&self, key: &Key) -> impl Future<Output = Outcome<Offset>> + Send;
}

impl Side for Cluster {
    fn role(&self) -> &str {
        self.role()
    }

    fn patience(&self) -> Duration {
        self.client.config().patience
    }

    async fn last_stable(&self, key: &Key) -> Outcome<Offset> {
        Ok(self.last_stable_offsets(slice::from_ref(key)).await.map_err(|error| format!("{error:#}"))?[0])
    }
}

pub struct Reader<S> {
    cluster: Arc<S>,
    cursor: Cursor,
    only_committed: bool,
    /// No batch that begins here or later is given.
    pub end: Offset,
    unread: Batches,
    /// Of the last response, the latest first.
    aborted: Vec<(i64, Offset)>,
    aborting: BTreeSet<i64>,
    /// Retention has taken the records before this from under the reader.
    pub start: Offset,
}

impl<S: Side> Reader<S> {
    pub fn new(cluster: Arc<S>, key: Key, Range { start, end }: Range<Offset>, only_committed: bool) -> Self {
        let (unread, aborted, aborting) = Default::default();
        Self {
            cluster,
            cursor: Cursor { end, ..Cursor::at(key, start) },
            only_committed,
            end,
            unread,
            aborted,
            aborting,
            start,
        }
    }

    /// Where the next batch begins, if there is one.
    pub async fn peek(&mut self) -> Outcome<Option<Offset>> {
        let give_up = Instant::now() + self.cluster.patience();
        while self.unread.is_empty() && self.cursor.offset < self.end {
            let limits = Limits { bytes: BYTES, wait: WAIT, only_committed: self.only_committed };
            let trouble = match self.cluster.read(slice::from_ref(&self.cursor), limits).await.remove(0) {
                Ok(mut fetched) => {
                    self.cursor.density = fetched.density;
                    fetched.aborted.sort_by_key(|&(_, first)| !first);
                    (self.unread, self.aborted, self.aborting) =
                        (fetched.batches, fetched.aborted, BTreeSet::new());
                    self.cursor.offset = self.unread.end().unwrap_or(self.cursor.offset);
                    format!("{} gives no record at {}", self.cluster.role(), self.cursor.offset)
                }
                Err(words) => {
                    sleep(BACKOFF).await;
                    if let Ok(located) =
                        self.cluster.locate(slice::from_ref(&self.cursor.key)).await.remove(0)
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

    /// Whether the batch that was peeked at stands for records that were given up.
    pub fn is_at_placeholder(&self) -> bool {
        self.unread.headers().next().is_some_and(shoal_base::Skip::is_placeholder)
    }

    /// Only after [`Self::peek`] has found one. With `only_committed` it gives no marker and no aborted batch, which Kafka
    /// leaves for its consumers to drop.
    pub fn take(&mut self) -> Option<Batch> {
        let batch = self.unread.pop_front().expect("it has been peeked at");
        let header = batch.header();
        while let Some((producer, _)) = self.aborted.pop_if(|(_, first)| *first < header.end_offset()) {
            self.aborting.insert(producer);
        }
        let Some(producer) = header.transactional_producer().filter(|_| self.only_committed) else {
            return Some(batch);
        };
        if header.is_control() {
            self.aborting.remove(&producer.id);
        }
        (!header.is_control() && !self.aborting.contains(&producer.id)).then_some(batch)
    }
}
