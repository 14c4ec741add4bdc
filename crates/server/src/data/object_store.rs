//! Runs the jobs of tiered storage, each on a thread that may wait for the object store as long as that takes.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use shoal_base::Decider;
use shoal_bucket::Bucket;
use shoal_node::DataInput;
use shoal_node::tier::{Job, MOST_JOBS, ObjectStore};

use crate::events::Mailbox;
use crate::mail::DataMail;
use crate::workers::Workers;

pub struct ObjectStoreLane {
    store: Store,
    done: Mailbox<DataMail>,
    workers: Workers,
}

#[derive(Clone)]
struct Store(Bucket);

impl ObjectStoreLane {
    pub fn new(bucket: Bucket, done: Mailbox<DataMail>) -> Self {
        shoal_bucket::start_threads();
        // After an outage, uploads would take every core from the writers.
        Self { store: Store(bucket), done, workers: Workers::of_low_priority("tier", MOST_JOBS) }
    }

    pub fn run(&self, decider: Decider, job: Job) {
        let (store, done) = (self.store.clone(), self.done.clone());
        self.workers.run(move || {
            done.send(DataMail::Input(DataInput::ObjectStore(decider, job.run(&store))));
        });
    }
}

impl ObjectStore for Store {
    fn put(&self, key: &str, bytes: Bytes) -> io::Result<()> {
        self.0.put(key, bytes)
    }

    fn get(&self, key: &str, range: Option<Range<u64>>) -> io::Result<Bytes> {
        range.map_or_else(|| self.0.get(key), |range| self.0.get_range(key, range))
    }

    fn list(&self, folder: &str, after: &str, most: usize) -> io::Result<Vec<(String, u64)>> {
        Ok(self.0.list(folder, after, most)?.into_iter().map(|it| (it.key, it.bytes)).collect())
    }

    fn delete(&self, keys: &[String]) -> io::Result<()> {
        self.0.delete(keys)
    }

    fn discard_unfinished(&self, folder: &str, is_meant: &dyn Fn(&str) -> bool) -> io::Result<()> {
        self.0.discard_unfinished_if(folder, is_meant)
    }
}
